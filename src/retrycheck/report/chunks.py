"""The chunks of a report, and what an excerpt can tell about one from its content alone."""

import contextlib
import hashlib
import zlib
from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple

import msgspec

from retrycheck.report.header import START_OF_ROLLOUT
from retrycheck.report.outlines import (
    ModelOutline,
    ObligationOutline,
    ServiceOutline,
    create_outline,
)
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Value

# Precedes every item of the lists of obligations and summaries, except the first.
ITEM_SEPARATOR = b",\n"
# Precedes every chunk of entries, except the first of its object.
ENTRY_SEPARATOR = b","


class ReportChunk(Value, frozen=True):
    """`digest` is the SHA-256 of `content`."""

    digest: bytes
    content: bytes


def create_chunk(content: bytes) -> ReportChunk:
    return ReportChunk(hashlib.sha256(content).digest(), content)


def create_member_chunk(name: str) -> ReportChunk:
    """Open a member of the report whose value is an object with entries."""
    return create_chunk(b',\n"%b":{' % name.encode())


def iter_entry_contents(
    entries: Iterable[tuple[str, bytes]], mean_group_count: int = 4
) -> Iterator[bytes]:
    """Join names and their encoded values into the contents of chunks.

    A group holds the names of one service, or else one name. Whether it starts a chunk depends
    on its name alone, so an edit changes few chunks.
    """
    parts, previous_group = list[bytes](), None
    for name, value in entries:
        group = get_service_name(name)
        is_boundary = group != previous_group and zlib.crc32(group.encode()) % mean_group_count == 0
        if parts and is_boundary:
            yield b"".join(parts)
            parts = []
        separator = b"" if previous_group is None else ENTRY_SEPARATOR
        parts += (separator, msgspec.json.encode(name), b":", value)
        previous_group = group
    if parts:
        yield b"".join(parts)


class ChunkIndex(NamedTuple):
    """`services` have obligations or a summary in the chunk.

    A report without the chunk is still valid JSON if `is_optional`. That is false for the chunks
    around the lists of obligations and summaries, and for the first chunk of each list.
    A chunk of the role `entries` has the steps of the services `entry_names`, or the `blocker_sets`
    that their obligations cite, or else the sets with those names. It belongs to the object that
    the last chunk of another role has opened.
    """

    services: frozenset[str] = frozenset()
    unproven_services: frozenset[str] = frozenset()
    is_optional: bool = False
    blocker_sets: frozenset[str] = frozenset()
    role: Literal["member", "entries", "rollout", "other"] = "other"
    entry_names: frozenset[str] = frozenset()


class _Obligation(msgspec.Struct):
    id: str
    verdict: str


class _Summary(msgspec.Struct):
    operations: msgspec.Raw


_OBLIGATIONS_DECODER = msgspec.json.Decoder(list[_Obligation])
_SUMMARIES_DECODER = msgspec.json.Decoder(dict[str, _Summary])
_ENTRIES_DECODER = msgspec.json.Decoder(dict[str, list[msgspec.Raw]])


def outline_chunk(content: bytes) -> ModelOutline:
    """`content` has obligations, or the summaries of services."""
    items = content.removeprefix(ITEM_SEPARATOR)
    if items.startswith(b"{"):
        return create_outline(
            (), msgspec.json.decode(b"[%b]" % items, type=list[ObligationOutline])
        )
    services = msgspec.json.decode(b"{%b}" % items, type=dict[str, ServiceOutline])
    return create_outline(services.values(), ())


def index_chunk(content: bytes) -> ChunkIndex:
    if content.startswith(START_OF_ROLLOUT):
        return ChunkIndex(role="rollout")
    items, has_separator = content.removeprefix(ITEM_SEPARATOR), content.startswith(ITEM_SEPARATOR)
    with contextlib.suppress(msgspec.DecodeError):
        obligations = _OBLIGATIONS_DECODER.decode(b"[%b]" % items)
        return ChunkIndex(
            frozenset(get_service_name(o.id) for o in obligations),
            frozenset(get_service_name(o.id) for o in obligations if o.verdict != "proven"),
            has_separator,
        )
    with contextlib.suppress(msgspec.DecodeError):
        summaries = _SUMMARIES_DECODER.decode(b"{%b}" % items)
        return ChunkIndex(frozenset(summaries), is_optional=has_separator)
    if has_separator:
        return ChunkIndex(role="member" if content.endswith(b"{") else "other")
    with contextlib.suppress(msgspec.DecodeError):
        entries = _ENTRIES_DECODER.decode(b"{%b}" % content.removeprefix(ENTRY_SEPARATOR))
        names = frozenset(map(get_service_name, entries))
        cited = (items[0] for name, items in entries.items() if "/" in name and items)
        sets = frozenset(msgspec.json.decode(item, type=str) for item in cited)
        return ChunkIndex(is_optional=True, blocker_sets=sets, role="entries", entry_names=names)
    return ChunkIndex()
