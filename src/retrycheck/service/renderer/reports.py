"""Reports that are read from their compressed pages, as far as a comparison needs them."""

import functools
from collections.abc import Iterator, Sequence
from weakref import WeakKeyDictionary

import zstandard

from retrycheck.client.protocol import ExcerptRequest
from retrycheck.report.chunk_views import ChunkView
from retrycheck.report.outlines import ModelOutline, join_outlines
from retrycheck.report.reading import LazyReport, attribute_errors_to_base
from retrycheck.schema.intent import EFFECT_REQUIREMENT, FLOW_REQUIREMENT
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.summaries import ServiceSummary
from retrycheck.service.excerpts import (
    ExcerptSelection,
    iter_excerpt_frames,
    select_blocker_sets,
    select_excerpt,
)
from retrycheck.service.report_cache import Chunk, Page

_DECODED_CHUNK_COUNT = 512
_DECOMPRESSOR = zstandard.ZstdDecompressor()
# The page of an edit shares all but the edited chunks with a page of its base.
_OUTLINES = WeakKeyDictionary[Page, ModelOutline]()
_VIEWS = WeakKeyDictionary[Chunk, ChunkView]()


class _StoredReport(LazyReport):
    """The encoded members cover `selection`, and every other member the whole report."""

    def __init__(self, pages: Sequence[Page], selection: ExcerptSelection) -> None:
        super().__init__(_decompress_excerpt(pages, selection))
        self._pages = pages

    def get_whole_report(self) -> LazyReport:
        return self._whole_report

    def iter_content(self) -> Iterator[bytes]:
        chunks = (chunk for page in self._pages for chunk in page.remove_rollout().chunks)
        return (_DECOMPRESSOR.decompress(chunk.frame) for chunk in chunks)

    def get_service(self, name: str) -> ServiceSummary | None:
        if name not in self._services and name not in self.encoded_services:
            for chunk in self._iter_chunks({name}):
                if not _get_view(chunk).outline.obligations:
                    self._services |= _decode_services(chunk)
        return super().get_service(name)

    def _read_obligations(self, operation_name: str) -> dict[str, ObligationReport]:
        if get_service_name(operation_name) in self.encoded_services:
            return super()._read_obligations(operation_name)
        prefix = f"{operation_name}/"
        names = {get_service_name(prefix + name) for name in (EFFECT_REQUIREMENT, FLOW_REQUIREMENT)}
        views = map(_get_view, self._iter_chunks(names))
        encoded = (item for view in views for item in view.list_encoded_obligations(prefix))
        obligations = self._blocker_sets.decode_obligations(encoded)
        self._decoded_obligations |= obligations
        return obligations

    def _read_unproven_obligations(self) -> dict[str, ObligationReport]:
        chunks = (c for page in self._pages for c in page.chunks if c.index.unproven_services)
        obligations = (item for chunk in chunks for item in _get_view(chunk).unproven_obligations)
        return self._blocker_sets.resolve_obligations(obligations)

    def _build_model_outline(self) -> ModelOutline:
        return join_outlines(map(outline_page, self._pages))

    def _iter_chunks(self, names: set[str]) -> Iterator[Chunk]:
        pages = (page for page in self._pages if not names.isdisjoint(page.services))
        return (c for page in pages for c in page.chunks if not names.isdisjoint(c.index.services))

    @functools.cached_property
    def _blocker_sets(self) -> LazyReport:
        return LazyReport(_decompress_excerpt(self._pages, select_blocker_sets(self._pages)))

    @functools.cached_property
    def _whole_report(self) -> LazyReport:
        return LazyReport(b"".join(self.iter_content()))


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
    report = _StoredReport(pages, selection)
    with attribute_errors_to_base():
        return report, _StoredReport(base_pages, selection)


def outline_page(page: Page) -> ModelOutline:
    if (outline := _OUTLINES.get(page)) is None:
        views = (_get_view(chunk) for chunk in page.chunks if chunk.index.services)
        outline = _OUTLINES[page] = join_outlines(view.outline for view in views)
    return outline


@functools.lru_cache(_DECODED_CHUNK_COUNT)
def _decode_services(chunk: Chunk) -> dict[str, ServiceSummary]:
    return _get_view(chunk).decode_services()


def _get_view(chunk: Chunk) -> ChunkView:
    if (view := _VIEWS.get(chunk)) is None:
        view = _VIEWS[chunk] = ChunkView(functools.partial(_DECOMPRESSOR.decompress, chunk.frame))
    return view


def _open_report(pages: Sequence[Page]) -> LazyReport:
    return _StoredReport(pages, select_excerpt(ExcerptRequest(), pages, []))


def _has_optional_chunk(pages: Sequence[Page]) -> bool:
    return any(len(page.mandatory_chunks) < len(page.chunks) for page in pages)


def _decompress_excerpt(pages: Sequence[Page], selection: ExcerptSelection) -> bytes:
    return b"".join(map(_DECOMPRESSOR.decompress, iter_excerpt_frames(pages, selection)))
