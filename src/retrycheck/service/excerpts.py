"""Assembles excerpts of reports from their stored frames, without decompressing them.

A chunk that only one of two reports has adds its services to the excerpt, and a chunk that both
have is in both excerpts or in neither. Two excerpts therefore differ exactly as their reports do.
"""

from collections.abc import Iterator, Sequence

import msgspec
import zstandard

from retrycheck.client.protocol import ExcerptRequest
from retrycheck.service.report_cache import Chunk, Page, collect_services

_BASE_MEMBER_FRAME = zstandard.compress(b',"base":')
_END_FRAME = zstandard.compress(b"}\n")


def list_excerpt_frames(
    request: ExcerptRequest, pages: Sequence[Page], base_pages: Sequence[Page]
) -> list[bytes]:
    """Return the frames of an `Excerpt`. `base_pages` is empty if `request` has no base."""
    services = _select_services(request, pages, base_pages)
    members: dict[str, object] = {"services": sorted(services)}
    if base_pages:
        members["base_id"] = request.base
    opening = b'%b,"report":' % msgspec.json.encode(members)[:-1]
    frames = [zstandard.compress(opening), *_iter_frames(pages, services)]
    if base_pages:
        frames += [_BASE_MEMBER_FRAME, *_iter_frames(base_pages, services)]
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


def _iter_frames(pages: Sequence[Page], services: set[str]) -> Iterator[bytes]:
    for page in pages:
        if page.mandatory_chunks or not services.isdisjoint(page.services):
            yield from (
                chunk.frame
                for chunk in page.chunks
                if not chunk.index.is_optional or not services.isdisjoint(chunk.index.services)
            )
