"""The operations through which a key of one operation's input can reach a write of another.

It follows the fields of channels, on summaries of their senders that all queries share. So
`chains.py` visits few operations of a large model, and an edit seldom changes what it has read.
"""

from collections import defaultdict
from collections.abc import Mapping

from retrycheck.analysis.footprints import Channel, Footprint
from retrycheck.lints.field_sources import ANY_FIELD, get_origins, map_field_sources
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Write
from retrycheck.relations.index import Relations
from retrycheck.relations.upstream_operations import UpstreamOperation, iter_upstream_operations
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name

# Among the operations of a path, it stands for more than `MAX_LISTED_COUNT` that are not listed.
# They are taken to test nothing and to do any work, so a summary can only add hazards.
SUMMARIZED = "(summarized)"
MAX_LISTED_COUNT = 40

_Fields = frozenset[str]


class ReturnPaths:
    def __init__(self, relations: Relations) -> None:
        self._relations = relations
        self._ends: dict[str, tuple[Channel, _Fields]] = {}
        self._outputs: dict[str, list[Channel]] = {}
        self._members: dict[tuple[str, str], set[str]] = {}

    def collect_operations(self, source: str, writer: str) -> set[str]:
        """Return the operations after `source` on its paths to `writer`, which is among them."""
        if writer not in self._ends:
            footprint = self._relations.profiles[get_service_name(writer)].footprints[writer]
            self._ends[writer] = footprint.input_channel, _collect_write_key_fields(footprint)
        found = self._collect_members(source, writer)
        return found and found | self._collect_members(writer, writer)

    def _collect_members(self, source: str, writer: str) -> set[str]:
        if (source, writer) not in self._members:
            self._members[source, writer] = self._find_members(source, writer)
        return self._members[source, writer].copy()

    def _find_members(self, source: str, writer: str) -> set[str]:
        if source not in self._outputs:
            self._outputs[source] = _list_outputs(self._relations, source)[None]
        end, fields = self._ends[writer]
        found = set[str]()
        for channel in self._outputs[source]:
            if _collect_key_sources(self._relations, channel, end, fields):
                found |= _collect_path(self._relations, channel, end, fields)[None] | {writer}
        return found


def _collect_write_key_fields(footprint: Footprint) -> _Fields:
    """Return the fields that can decide the key of a write, and `ANY_FIELD` for one of literals."""
    found = set[str]()
    for step in footprint.steps:
        if isinstance(step, Write) and not step.bookkeeping:
            fields = [part.name for part in step.key if isinstance(part, InputField)]
            is_literal = all(isinstance(part, Constant) for part in step.key)
            found.update([ANY_FIELD] if is_literal else fields or footprint.read_fields)
    return frozenset(found)


@derive_relation()
def _map_upstream_operations(
    relations: Relations, name: str
) -> Mapping[None, list[tuple[Channel, UpstreamOperation]]]:
    return {None: list(iter_upstream_operations(relations.profiles[get_service_name(name)], name))}


@derive_relation(level=1)
def _list_outputs(relations: Relations, name: str) -> Mapping[None, list[Channel]]:
    return {
        None: sorted({channel for channel, _ in _map_upstream_operations(relations, name)[None]})
    }


@derive_relation(level=1)
def _group_receivers(
    relations: Relations, channel: Channel
) -> Mapping[None, dict[Channel, list[UpstreamOperation]]]:
    """Return the receivers on `channel` that feed another, by that other channel."""
    groups = defaultdict[Channel, list[UpstreamOperation]](list)
    for name in relations.subscribers.get(channel.name, ()) if channel.is_topic else [channel.name]:
        for output, upstream_operation in _map_upstream_operations(relations, name)[None]:
            groups[output].append(upstream_operation)
    return {None: dict(groups)}


@derive_relation(level=3)
def list_leading_subscribers(
    relations: Relations, topic: str, ends: frozenset[Channel]
) -> Mapping[None, set[str]]:
    """Return the subscribers of `topic` that lead to an input on one of `ends`, by any sends."""
    sources = [map_field_sources(relations, end, ANY_FIELD) for end in sorted(ends)]
    return {
        None: {
            sender.operation
            for output, senders in _group_receivers(relations, Channel(topic, True))[None].items()
            if output in ends or any(output in each for each in sources)
            for sender in senders
        }
    }


def _collect_key_sources(
    relations: Relations, channel: Channel, end: Channel, fields: _Fields
) -> set[str]:
    """Return the fields of `channel` that are, or can decide, `fields` of `end`."""
    sources = (map_field_sources(relations, end, field).get(channel, ()) for field in fields)
    return set(fields if channel == end else ()).union(*sources)


@derive_relation(level=3)
def _collect_path(
    relations: Relations, start: Channel, end: Channel, fields: _Fields
) -> Mapping[None, frozenset[str]]:
    """Return the operations between `start` and `end` that can decide `fields` of the latter."""
    channels, members = [start], set[str]()
    for channel in channels:
        for output, upstream_operations in _group_receivers(relations, channel)[None].items():
            names = _collect_key_sources(relations, output, end, fields)
            senders = [
                f.operation for f in upstream_operations if any(get_origins(f, n) for n in names)
            ]
            members.update(senders)
            if len(members) > MAX_LISTED_COUNT:
                return {None: frozenset([SUMMARIZED])}
            if senders and output not in channels:
                channels.append(output)
    return {None: frozenset(members)}
