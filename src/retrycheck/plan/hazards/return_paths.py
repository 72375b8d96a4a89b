"""The operations through which a key of one operation's input can reach a write of another.

It reads only footprints, so that `chains.py` visits few operations of a large model.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Write
from retrycheck.plan.index import Relations
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name

# An operation and a field of its input. Without a field, any input can lead to the write.
_Node = tuple[str, str | None]
_SHORT_PATH_LENGTH = 3


class ReturnPaths:
    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._successors: dict[str, set[str]] = defaultdict(set)
        self._distances: dict[str, dict[str, int]] = {}
        self._predecessors: dict[_Node, list[tuple[str, list[_Node]]]] = {}

    def collect_operations(self, source: str, writer: str) -> set[str]:
        """Return the operations after `source` on its paths to `writer`, which is among them.

        A path counts if it is a shortest one, or has at most `_SHORT_PATH_LENGTH` sends.
        """
        distances = self._get_distances(writer)
        if source not in distances:
            return set()
        found, level = set[str](), {source}
        for remaining in reversed(range(max(distances[source], _SHORT_PATH_LENGTH))):
            successors = set[str]().union(*(self._successors[name] for name in level))
            level = {n for n in successors if n == writer or distances.get(n, inf) <= remaining}
            found |= level
        return found

    def _get_profile(self, name: str) -> ServiceProfile:
        return self._relations.profiles[get_service_name(name)]

    def _get_distances(self, writer: str) -> dict[str, int]:
        """Return the least number of sends from each operation that can lead to `writer`."""
        if writer not in self._distances:
            queue: list[_Node] = []
            for step in self._get_profile(writer).footprints[writer].steps:
                if isinstance(step, Write) and not step.bookkeeping:
                    fields = [part.name for part in step.key if isinstance(part, InputField)]
                    is_literal = all(isinstance(part, Constant) for part in step.key)
                    nodes = [(writer, None)] if is_literal else self._list_key_nodes(writer)
                    queue += [(writer, field) for field in fields] or nodes
            depths, distances = dict.fromkeys(queue, 0), self._distances.setdefault(writer, {})
            for node in queue:
                if node not in self._predecessors:
                    self._predecessors[node] = list(self._iter_predecessors(*node))
                for sender, sender_nodes in self._predecessors[node]:
                    distances.setdefault(sender, depths[node] + 1)
                    self._successors[sender].add(node[0])
                    for each in sender_nodes:
                        if each not in depths:
                            depths[each] = depths[node] + 1
                            queue.append(each)
        return self._distances[writer]

    def _list_key_nodes(self, name: str) -> list[_Node]:
        """A value that is no field comes from a row or a call, which some field names."""
        return [(name, field) for field in self._get_profile(name).footprints[name].read_fields]

    def _iter_predecessors(self, name: str, field: str | None) -> Iterator[tuple[str, list[_Node]]]:
        """Yield each operation that feeds `name`, with its fields that can decide `field`."""
        profile = self._get_profile(name)
        if poll := profile.service.operations[name].poll:
            for writer, _ in profile.table_writers.get(poll.table, ()):
                yield writer, self._list_key_nodes(writer) if field else [(writer, None)]
            return
        channel = profile.footprints[name].input_channel
        for service in self._relations.sending_services.get(channel, ()):
            other = self._relations.profiles[service]
            for sender in other.senders[channel]:
                for send in other.footprints[sender].sends[channel]:
                    value = send.values.get(field or "")
                    if field is None or isinstance(value, InputField):
                        yield sender, [(sender, getattr(value, "name", None))]
                    else:
                        is_literal = value is None or isinstance(value, Constant)
                        yield sender, [] if is_literal else self._list_key_nodes(sender)
