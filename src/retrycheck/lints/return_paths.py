"""The operations through which a key of one operation's input can reach a write of another.

It reads only `Relations.feeders`, so that `chains.py` visits few operations of a large model.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from retrycheck.analysis.footprints import Channel, Footprint
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Write
from retrycheck.relations.index import Relations
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name

# Stands for the operation at which the paths end.
_WRITER = ""
_Successors = Mapping[str, tuple[frozenset[str], ...]]


class ReturnPaths:
    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._graphs: dict[str, list[_Successors]] = {}

    def collect_operations(self, source: str, writer: str) -> set[str]:
        """Return the operations after `source` on its paths to `writer`, which is among them."""
        if writer not in self._graphs:
            footprint = self._relations.profiles[get_service_name(writer)].footprints[writer]
            self._graphs[writer] = [
                _map_successors(self._relations, footprint.input_channel, field)
                for field in set(_iter_write_key_fields(footprint))
            ]
        found, level = set[str](), {source}
        while level:
            graphs = self._graphs[writer]
            groups = {group for each in graphs for name in level for group in each.get(name, ())}
            level = {name or writer for name in set[str]().union(*groups)} - found
            found |= level
        return found


@derive_relation()
def _map_successors(relations: Relations, channel: Channel, field: str | None) -> _Successors:
    """Map each operation that can lead to `field` of an input on `channel` to the next ones."""
    queue = [(channel, field)]
    queued, receivers = set(queue), defaultdict[Channel, set[str]](set, {channel: {_WRITER}})
    for current, name in queue:
        for feeder in relations.feeders.get(current, ()):
            for origin in feeder.origins.get(name, ()) if name else [None]:
                receivers[feeder.input_channel].add(feeder.operation)
                if (feeder.input_channel, origin) not in queued:
                    queued.add((feeder.input_channel, origin))
                    queue.append((feeder.input_channel, origin))
    successors: dict[str, tuple[frozenset[str], ...]] = {}
    for current in sorted(receivers):
        group = (frozenset(receivers[current]),)
        for feeder in relations.feeders.get(current, ()):
            successors[feeder.operation] = successors.get(feeder.operation, ()) + group
    return successors


def _iter_write_key_fields(footprint: Footprint) -> Iterator[str | None]:
    """Yield the fields that can decide the key of a write, and `None` for a key of literals."""
    for step in footprint.steps:
        if isinstance(step, Write) and not step.bookkeeping:
            fields = [part.name for part in step.key if isinstance(part, InputField)]
            is_literal = all(isinstance(part, Constant) for part in step.key)
            yield from [None] if is_literal else fields or footprint.read_fields
