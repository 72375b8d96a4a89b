"""The chunks of a report, and what an excerpt can tell about one from its content alone."""

import contextlib
import hashlib
import itertools
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, TypeVar, cast

import msgspec

from retrycheck.model.linking.indexes import update_sorted
from retrycheck.report.header import START_OF_ROLLOUT
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Value

# Precedes every item of the lists of obligations and summaries, except the first.
ITEM_SEPARATOR = b",\n"
# Precedes every chunk of entries, except the first of its object.
ENTRY_SEPARATOR = b","

_V = TypeVar("_V")


class ReportChunk(Value, frozen=True):
    """`digest` is the SHA-256 of `content`."""

    digest: bytes
    content: bytes


def create_chunk(content: bytes) -> ReportChunk:
    return ReportChunk(hashlib.sha256(content).digest(), content)


def create_member_chunk(name: str) -> ReportChunk:
    """Open a member of the report whose value is an object with entries."""
    return create_chunk(b',\n"%b":{' % name.encode())


def encode_once(value: _V) -> _V:
    """Return what stands for `value` in a record that is only encoded.

    The JSON of the digests of a step takes a quarter of their memory, and is copied, not encoded.
    """
    return cast(_V, msgspec.Raw(msgspec.json.encode(value)).copy())


def iter_entry_contents(
    entries: Iterable[tuple[str, bytes]], mean_group_count: int = 4
) -> Iterator[bytes]:
    """Join names and their encoded values into the contents of chunks."""
    values = dict(entries)
    for index, names in enumerate(_split_names(values, mean_group_count)):
        yield _join_entries(names, values, is_first=not index)


@dataclass(frozen=True)
class EncodedObject:
    """The entries of a JSON object, sorted by name. `batches` has the names in each of `chunks`."""

    mean_group_count: int = 64
    values: dict[str, bytes] = field(default_factory=dict)
    batches: Sequence[tuple[str, ...]] = ()
    chunks: Sequence[ReportChunk] = ()

    def update(self, changes: Mapping[str, bytes | None]) -> "EncodedObject":
        """Return it with `changes`, in which `None` deletes a name. Other chunks are shared."""
        changes = {name: value for name, value in changes.items() if self.values.get(name) != value}
        if not changes:
            return self
        values, batches = update_sorted(self.values, changes), self.batches
        if values.keys() != self.values.keys():
            batches = list(_split_names(values, self.mean_group_count))
        known = dict(zip(enumerate(self.batches[:1]), self.chunks, strict=False))
        known |= {(1, b): c for b, c in zip(self.batches[1:], self.chunks[1:], strict=True)}
        chunks = [
            (changes.keys().isdisjoint(names) and known.get((min(index, 1), names)))
            or create_chunk(_join_entries(names, values, is_first=not index))
            for index, names in enumerate(batches)
        ]
        return EncodedObject(self.mean_group_count, values, batches, chunks)


def _split_names(names: Iterable[str], mean_group_count: int) -> Iterator[tuple[str, ...]]:
    """Yield the names of each chunk.

    A group holds the names of one service, or else one name. Whether it starts a chunk depends
    on its name alone, so an edit changes few chunks.
    """
    batch = list[str]()
    for group, members in itertools.groupby(names, get_service_name):
        if batch and zlib.crc32(group.encode()) % mean_group_count == 0:
            yield tuple(batch)
            batch = []
        batch += members
    if batch:
        yield tuple(batch)


def _join_entries(names: Iterable[str], values: Mapping[str, bytes], is_first: bool) -> bytes:
    content = msgspec.json.encode({name: msgspec.Raw(values[name]) for name in names})[1:-1]
    return content if is_first else ENTRY_SEPARATOR + content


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
