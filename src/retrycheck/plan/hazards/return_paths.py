"""The operations through which a key of one operation's input can reach a write of another.

It reads only `Relations.feeders`, so that `chains.py` visits few operations of a large model.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Write
from retrycheck.plan.footprints import Channel, Footprint
from retrycheck.plan.index import Relations
from retrycheck.schema.requirements import get_service_name


class _Node(NamedTuple):
    """A `field` of the input of `operation`. Without one, any input can lead to the write."""

    operation: str
    channel: Channel
    field: str | None


class ReturnPaths:
    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._successors: dict[str, set[str]] = defaultdict(set)
        self._ancestors: dict[str, set[str]] = {}

    def collect_operations(self, source: str, writer: str) -> set[str]:
        """Return the operations after `source` on its paths to `writer`, which is among them."""
        ancestors = self._get_ancestors(writer)
        found, level = set[str](), {source} & ancestors
        while level:
            successors = set[str]().union(*(self._successors[name] for name in level)) - found
            level = {name for name in successors if name == writer or name in ancestors}
            found |= level
        return found

    def _get_ancestors(self, writer: str) -> set[str]:
        """Return the operations that can lead to `writer`."""
        if writer not in self._ancestors:
            footprint = self._relations.profiles[get_service_name(writer)].footprints[writer]
            queue = [
                _Node(writer, footprint.input_channel, field)
                for field in set(_iter_write_key_fields(footprint))
            ]
            queued, ancestors = set(queue), self._ancestors.setdefault(writer, set())
            visited = set[tuple[Channel, str | None]]()
            for node in queue:
                feeders = self._relations.feeders.get(node.channel, ())
                for feeder in feeders:
                    self._successors[feeder.operation].add(node.operation)
                if (node.channel, node.field) in visited:
                    continue
                visited.add((node.channel, node.field))
                for feeder in feeders:
                    ancestors.add(feeder.operation)
                    for field in feeder.origins.get(node.field, ()) if node.field else [None]:
                        earlier = _Node(feeder.operation, feeder.input_channel, field)
                        if earlier not in queued:
                            queued.add(earlier)
                            queue.append(earlier)
        return self._ancestors[writer]


def _iter_write_key_fields(footprint: Footprint) -> Iterator[str | None]:
    """Yield the fields that can decide the key of a write, and `None` for a key of literals."""
    for step in footprint.steps:
        if isinstance(step, Write) and not step.bookkeeping:
            fields = [part.name for part in step.key if isinstance(part, InputField)]
            is_literal = all(isinstance(part, Constant) for part in step.key)
            yield from [None] if is_literal else fields or footprint.read_fields
