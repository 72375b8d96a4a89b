"""Reports that are read from their compressed pages, as far as a comparison needs them."""

import functools
from collections.abc import Iterator, Sequence
from weakref import WeakKeyDictionary

import zstandard

from retrycheck.client.protocol import ExcerptRequest
from retrycheck.client.reports import RemoteReport
from retrycheck.report.chunk_views import ChunkView
from retrycheck.report.outlines import ModelOutline, join_outlines
from retrycheck.report.reading import LazyReport, attribute_errors_to_base
from retrycheck.schema.report import ObligationReport
from retrycheck.service.excerpts import iter_excerpt_frames, select_blocker_sets, select_excerpt
from retrycheck.service.report_cache import Chunk, Page

_DECOMPRESSOR = zstandard.ZstdDecompressor()
# The page of an edit shares all but the edited chunks with a page of its base.
_OUTLINES = WeakKeyDictionary[Page, ModelOutline]()
_VIEWS = WeakKeyDictionary[Chunk, ChunkView]()


class _StoredReport(RemoteReport):
    def __init__(self, pages: Sequence[Page], services: set[str], frames: Iterator[bytes]) -> None:
        super().__init__(_decompress_frames(frames), services)
        self._pages = pages

    def read_excerpt(self, request: ExcerptRequest) -> tuple[bytes, set[str]]:
        selection = select_excerpt(request, self._pages, [])
        return _decompress_frames(iter_excerpt_frames(self._pages, selection)), selection.services

    def read_blocks(self) -> Iterator[bytes]:
        chunks = (chunk for page in self._pages for chunk in page.remove_rollout().chunks)
        return (_DECOMPRESSOR.decompress(chunk.frame) for chunk in chunks)

    def _read_unproven_obligations(self) -> dict[str, ObligationReport]:
        frames = iter_excerpt_frames(self._pages, select_blocker_sets(self._pages))
        chunks = (c for page in self._pages for c in page.chunks if c.index.unproven_services)
        obligations = (item for chunk in chunks for item in _get_view(chunk).unproven_obligations)
        return LazyReport(_decompress_frames(frames)).resolve_obligations(obligations)

    def _build_model_outline(self) -> ModelOutline:
        return join_outlines(map(outline_page, self._pages))


def open_stored_reports(
    pages: Sequence[Page], base_pages: Sequence[Page]
) -> tuple[LazyReport, LazyReport | None]:
    """Return a report and any base, ready to be compared."""
    if not base_pages:
        return _open_report(pages), None
    # The report of a run that was not planned differs in every service, and compares with none.
    if not all(map(_has_optional_chunk, (pages, base_pages))):
        report, base = _open_report(pages), _open_report(base_pages)
        if report.is_fault_report or base.is_fault_report:
            return report, base
    selection = select_excerpt(ExcerptRequest(), pages, base_pages)
    report = _StoredReport(pages, selection.services, iter_excerpt_frames(pages, selection))
    with attribute_errors_to_base():
        frames = iter_excerpt_frames(base_pages, selection)
        return report, _StoredReport(base_pages, selection.services, frames)


def outline_page(page: Page) -> ModelOutline:
    if (outline := _OUTLINES.get(page)) is None:
        views = (_get_view(chunk) for chunk in page.chunks if chunk.index.services)
        outline = _OUTLINES[page] = join_outlines(view.outline for view in views)
    return outline


def _get_view(chunk: Chunk) -> ChunkView:
    if (view := _VIEWS.get(chunk)) is None:
        view = _VIEWS[chunk] = ChunkView(functools.partial(_DECOMPRESSOR.decompress, chunk.frame))
    return view


def _open_report(pages: Sequence[Page]) -> LazyReport:
    selection = select_excerpt(ExcerptRequest(), pages, [])
    return _StoredReport(pages, selection.services, iter_excerpt_frames(pages, selection))


def _has_optional_chunk(pages: Sequence[Page]) -> bool:
    return any(len(page.mandatory_chunks) < len(page.chunks) for page in pages)


def _decompress_frames(frames: Iterator[bytes]) -> bytes:
    return b"".join(map(_DECOMPRESSOR.decompress, frames))
