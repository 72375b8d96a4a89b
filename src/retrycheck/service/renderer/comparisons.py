"""Renders a comparison or a web report from the pages of a report and its base."""

import gzip
from collections.abc import Sequence

import msgspec
import zstandard

from retrycheck.client.protocol import ComparisonReply
from retrycheck.report.formats.dispatch import render_output
from retrycheck.report.formats.terminal import Terminal
from retrycheck.report.reading import InvalidReportError
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import create_lazy_view
from retrycheck.service.renderer.messages import RenderComparison, Rendering, RenderPage
from retrycheck.service.renderer.reports import open_stored_reports
from retrycheck.service.report_cache import Page


def render_call(
    call: RenderComparison | RenderPage, pages: Sequence[Page], base_pages: Sequence[Page]
) -> Rendering:
    """`base_pages` is empty if there is no base."""
    try:
        if isinstance(call, RenderPage):
            return Rendering(_render_page(call, pages, base_pages))
        content = msgspec.json.encode(_build_reply(call, pages, base_pages))
    except InvalidReportError as error:
        return Rendering(error=str(error))
    return Rendering(zstandard.ZstdCompressor(write_checksum=True).compress(content))


def _render_page(call: RenderPage, pages: Sequence[Page], base_pages: Sequence[Page]) -> bytes:
    settings = ViewSettings(
        notices=call.notices,
        pending_components=call.pending_components,
        policy=call.policy,
        allow_weakened=call.allow_weakened,
        lacks_base_model=call.lacks_base_model,
        has_invalid_base=call.has_invalid_base,
    )
    view = create_lazy_view(*open_stored_reports(pages, base_pages), settings)
    content = b"".join(render_output(view, "html", Terminal(), is_verbose=False).blocks)
    return gzip.compress(content, compresslevel=1) if call.is_compressed else content


def _build_reply(
    call: RenderComparison, pages: Sequence[Page], base_pages: Sequence[Page]
) -> ComparisonReply:
    request = call.request
    settings = ViewSettings(
        request.model_root,
        request.file_prefix,
        request.page_url,
        request.notices,
        request.allow_weakened,
        call.lacks_base_model,
        call.pending_components,
        policy=call.policy,
    )
    view = create_lazy_view(*open_stored_reports(pages, base_pages), settings)
    terminal = Terminal(request.width, request.has_color)
    output = render_output(view, request.format, terminal, request.is_verbose)
    content = view.encode_comparison() if request.format == "json" else b"".join(output.blocks)
    return ComparisonReply(
        request.base, output.outcome, output.summary, output.obligation_count, content.decode()
    )
