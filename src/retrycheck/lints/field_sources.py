"""The fields of other channels that can decide a field of a channel, by one send or more.

All fields of a cycle of sends have the same sources. Those of a large cycle are derived once, so a
search that reaches it ends there.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from retrycheck.analysis.footprints import Channel
from retrycheck.graphs import iter_components
from retrycheck.relations.index import Relations
from retrycheck.relations.upstream_operations import UpstreamOperation
from retrycheck.relations.views import derive_relation

# In place of a field, it follows every send, whatever its values.
ANY_FIELD = ""
# The sources are the same for any value. A smaller cycle costs less to search than to share.
MIN_SHARED_CYCLE_SIZE = 32

_Field = tuple[Channel, str]
_Sources = Mapping[Channel, frozenset[str]]


def get_origins(upstream_operation: UpstreamOperation, field: str) -> tuple[str, ...]:
    return upstream_operation.origins.get(field, ()) if field else (ANY_FIELD,)


@derive_relation()
def _summarize_senders(relations: Relations, channel: Channel) -> Mapping[str | None, Any]:
    """Map each field of `channel` to those that can decide it, of channels that have a sender.

    The item `None` has all others.
    """
    sources = defaultdict[str, set[_Field]](set)
    for upstream_operation in relations.upstream_operations.get(channel, ()):
        if upstream_operation.input_channel in relations.upstream_operations:
            for field in (ANY_FIELD, *upstream_operation.origins):
                sources[field].update(
                    (upstream_operation.input_channel, f)
                    for f in get_origins(upstream_operation, field)
                )
    summary: dict[str | None, Any] = {field: frozenset(each) for field, each in sources.items()}
    return {None: summary, **summary}


@derive_relation(level=1)
def _map_cycle_sources(relations: Relations) -> Mapping[_Field, _Sources]:
    """Map each field of a large cycle to its sources."""
    graph = {
        (channel, field): sources
        for channel in relations.fed_channels[None]
        for field, sources in _summarize_senders(relations, channel)[None].items()
    }
    shared: dict[_Field, _Sources] = {}
    for cycle in iter_components(graph, lambda field: graph.get(field, ())):
        if len(cycle) >= MIN_SHARED_CYCLE_SIZE:
            sources = _search_sources(cycle[0], lambda f: graph.get(f, frozenset()), shared)
            shared |= dict.fromkeys(cycle, sources)
    return shared


@derive_relation(level=2)
def map_field_sources(relations: Relations, channel: Channel, field: str) -> _Sources:
    """Map each channel to its fields that can decide `field` of `channel`."""
    get_summary = functools.cache(functools.partial(_summarize_senders, relations))
    return _search_sources(
        (channel, field),
        lambda each: get_summary(each[0]).get(each[1], frozenset()),
        _map_cycle_sources(relations),
    )


def _search_sources(
    start: _Field,
    get_direct_sources: Callable[[_Field], frozenset[_Field]],
    shared: Mapping[_Field, _Sources],
) -> _Sources:
    pending, visited, parts = [start], set[_Field](), dict[int, _Sources]()
    for field in pending:
        if (part := shared.get(field)) is not None:
            parts[id(part)] = part
        else:
            pending += (added := get_direct_sources(field) - visited)
            visited |= added
    own = defaultdict[Channel, set[str]](set)
    for channel, name in visited:
        own[channel].add(name)
    return _join_sources([*parts.values(), {c: frozenset(names) for c, names in own.items()}])


def _join_sources(parts: Iterable[_Sources]) -> _Sources:
    largest, *others = sorted(parts, key=len, reverse=True)
    joined = dict(largest)
    for part in others:
        for channel, names in part.items():
            if not names <= (known := joined.setdefault(channel, names)):
                joined[channel] = known | names
    return joined
