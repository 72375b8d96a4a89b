"""Assembles excerpts of reports from their stored frames, without decompressing them.

A chunk that only one of two reports has adds its services to the excerpt, and a chunk that both
have is in both excerpts or in neither. Two excerpts therefore differ exactly as their reports do.
The entries of the header are selected in the same way, by their position and their content.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import zstandard

from retrycheck.client.protocol import ExcerptRequest
from retrycheck.report.chunks import ENTRY_SEPARATOR
from retrycheck.service.report_cache import Chunk, Page, collect_services

# The digests of the chunks that open the member and the object of a chunk of entries, and its own.
_EntryKey = tuple[bytes, bytes, bytes]

_BASE_MEMBER_FRAME = zstandard.compress(b',"base":')
_END_FRAME = zstandard.compress(b"}\n")


class ExcerptSelection(NamedTuple):
    services: set[str]
    changed_entries: set[_EntryKey]


def select_excerpt(
    request: ExcerptRequest, pages: Sequence[Page], base_pages: Sequence[Page]
) -> ExcerptSelection:
    changed = _collect_entry_keys(pages) ^ _collect_entry_keys(base_pages) if base_pages else set()
    return ExcerptSelection(_select_services(request, pages, base_pages), changed)


def select_blocker_sets(pages: Sequence[Page]) -> ExcerptSelection:
    """Select no service, but the blockers of all."""
    chunks = _iter_keyed_chunks(page for page in pages if page.has_header_chunks)
    return ExcerptSelection(set(), {key for key, chunk in chunks if chunk.index.blocker_sets})


def list_excerpt_frames(
    request: ExcerptRequest, pages: Sequence[Page], base_pages: Sequence[Page]
) -> list[bytes]:
    """Return the frames of an `Excerpt`. `base_pages` is empty if `request` has no base."""
    selection = select_excerpt(request, pages, base_pages)
    members: dict[str, object] = {"services": sorted(selection.services)}
    if base_pages:
        members["base_id"] = request.base
    opening = b'%b,"report":' % msgspec.json.encode(members)[:-1]
    frames = [zstandard.compress(opening), *iter_excerpt_frames(pages, selection)]
    if base_pages:
        frames += [_BASE_MEMBER_FRAME, *iter_excerpt_frames(base_pages, selection)]
    return [*frames, _END_FRAME]


def _select_services(
    request: ExcerptRequest, pages: Sequence[Page], base_pages: Sequence[Page]
) -> set[str]:
    chunks = [chunk for page in (*pages, *base_pages) for chunk in page.mandatory_chunks]
    if base_pages:
        chunks += [*_iter_own_chunks(pages, base_pages), *_iter_own_chunks(base_pages, pages)]
    services = collect_services(chunks).union(request.services)
    if request.include_unproven:
        services.update(*(page.unproven_services for page in pages))
    return services


def _iter_own_chunks(pages: Sequence[Page], other_pages: Sequence[Page]) -> Iterator[Chunk]:
    """Yield the chunks of `pages` that `other_pages` lacks, and skip the pages of both."""
    shared = {page.digest for page in pages} & {page.digest for page in other_pages}
    others = {c.digest for page in other_pages if page.digest not in shared for c in page.chunks}
    for page in pages:
        if page.digest not in shared:
            yield from (chunk for chunk in page.chunks if chunk.digest not in others)


def _iter_keyed_chunks(pages: Iterable[Page]) -> Iterator[tuple[_EntryKey, Chunk]]:
    member_digest = object_digest = b""
    for chunk in (chunk for page in pages for chunk in page.chunks):
        if chunk.index.role != "entries":
            object_digest = chunk.digest
        if chunk.index.role == "member":
            member_digest = chunk.digest
        yield (member_digest, object_digest, chunk.digest), chunk


def _collect_entry_keys(pages: Sequence[Page]) -> set[_EntryKey]:
    chunks = _iter_keyed_chunks(page for page in pages if page.has_header_chunks)
    return {key for key, chunk in chunks if chunk.index.role == "entries"}


def iter_excerpt_frames(pages: Sequence[Page], selection: ExcerptSelection) -> Iterator[bytes]:
    services, changed_entries = selection
    pages = [p for p in pages if p.has_header_chunks or not services.isdisjoint(p.services)]
    chunks = list(_iter_keyed_chunks(pages))
    names = services.union(
        *(
            chunk.index.blocker_sets
            for key, chunk in chunks
            if key in changed_entries or not services.isdisjoint(chunk.index.entry_names)
        )
    )
    follows_entries = False
    for key, chunk in chunks:
        index = chunk.index
        if index.role == "entries":
            if key in changed_entries or not names.isdisjoint(index.entry_names):
                yield chunk.frame if follows_entries else _remove_separator(chunk.frame)
                follows_entries = True
        elif not index.is_optional or not services.isdisjoint(index.services):
            yield chunk.frame
            follows_entries = False


def _remove_separator(frame: bytes) -> bytes:
    return zstandard.compress(zstandard.decompress(frame).removeprefix(ENTRY_SEPARATOR))
