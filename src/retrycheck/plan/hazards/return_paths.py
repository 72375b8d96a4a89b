"""The operations through which a key of one operation's input can reach a write of another.

It reads only `Relations.feeders`, so that `chains.py` visits few operations of a large model.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Write
from retrycheck.plan.footprints import Channel, Footprint
from retrycheck.plan.index import Relations
from retrycheck.schema.requirements import get_service_name

_SHORT_PATH_LENGTH = 3
_MAX_OPERATION_COUNT = 32


class _Node(NamedTuple):
    """A `field` of the input of `operation`. Without one, any input can lead to the write."""

    operation: str
    channel: Channel
    field: str | None


class ReturnPaths:
    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._successors: dict[str, set[str]] = defaultdict(set)
        self._distances: dict[str, dict[str, int]] = {}

    def collect_operations(self, source: str, writer: str) -> set[str]:
        """Return the operations after `source` on its paths to `writer`, which is among them.

        If these are more than `_MAX_OPERATION_COUNT`, a path counts only if it is a shortest one,
        or has at most `_SHORT_PATH_LENGTH` sends.
        """
        distances = self._get_distances(writer)
        if source not in distances:
            return set()
        found = self._follow_paths(source, writer, len(distances) + 1)
        if len(found) <= _MAX_OPERATION_COUNT:
            return found
        return self._follow_paths(source, writer, max(distances[source], _SHORT_PATH_LENGTH))

    def _follow_paths(self, source: str, writer: str, length: int) -> set[str]:
        """Return the operations after `source` on the paths of at most `length` sends."""
        distances, found, level = self._distances[writer], set[str](), {source}
        for remaining in reversed(range(length)):
            successors = set[str]().union(*(self._successors[name] for name in level)) - found
            level = {n for n in successors if n == writer or distances.get(n, inf) <= remaining}
            if not level:
                break
            found |= level
        return found

    def _get_distances(self, writer: str) -> dict[str, int]:
        """Return the least number of sends from each operation that can lead to `writer`."""
        if writer not in self._distances:
            footprint = self._relations.profiles[get_service_name(writer)].footprints[writer]
            queue = [
                _Node(writer, footprint.input_channel, field)
                for field in set(_iter_write_key_fields(footprint))
            ]
            depths, distances = dict.fromkeys(queue, 0), self._distances.setdefault(writer, {})
            visited = set[tuple[Channel, str | None]]()
            for node in queue:
                feeders = self._relations.feeders.get(node.channel, ())
                for feeder in feeders:
                    self._successors[feeder.operation].add(node.operation)
                if (node.channel, node.field) in visited:
                    continue
                visited.add((node.channel, node.field))
                for feeder in feeders:
                    distances.setdefault(feeder.operation, depths[node] + 1)
                    for field in feeder.origins.get(node.field, ()) if node.field else [None]:
                        earlier = _Node(feeder.operation, feeder.input_channel, field)
                        if earlier not in depths:
                            depths[earlier] = depths[node] + 1
                            queue.append(earlier)
        return self._distances[writer]


def _iter_write_key_fields(footprint: Footprint) -> Iterator[str | None]:
    """Yield the fields that can decide the key of a write, and `None` for a key of literals."""
    for step in footprint.steps:
        if isinstance(step, Write) and not step.bookkeeping:
            fields = [part.name for part in step.key if isinstance(part, InputField)]
            is_literal = all(isinstance(part, Constant) for part in step.key)
            yield from [None] if is_literal else fields or footprint.read_fields
