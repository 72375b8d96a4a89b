"""Serves the pages of runs, projects and errors."""

import asyncio
import gzip
from collections.abc import Mapping
from http import HTTPStatus

import msgspec
from aiohttp import hdrs, web

from retrycheck.client.protocol import ProjectStatus, RunStatus
from retrycheck.report.reading import InvalidReportError
from retrycheck.report.settings import describe_pending_components
from retrycheck.report.web.documents import PAGE_HEADERS
from retrycheck.report.web.pages import render_run_page
from retrycheck.report.web.statuses import (
    render_error_page,
    render_project_page,
    render_status_page,
)
from retrycheck.schema.pending import PendingNames
from retrycheck.service.errors import RequestError
from retrycheck.service.http.downloads import accepts_encoding
from retrycheck.service.pending_names import PendingNameCache
from retrycheck.service.report_cache import Page, ReportCache, decompress_report
from retrycheck.service.storage.runs import StoredRun

# Rendering holds several copies of an uncompressed report.
_CONCURRENT_RENDER_COUNT = 2


class PageRenderer:
    def __init__(self, reports: ReportCache, pending_names: PendingNameCache) -> None:
        self._pending_names = pending_names
        self._reports = reports
        self._render_slots = asyncio.Semaphore(_CONCURRENT_RENDER_COUNT)

    async def render_report(
        self, request: web.Request, runs: list[StoredRun], notices: tuple[str, ...]
    ) -> web.Response:
        """`runs` holds a finished run, and optionally its finished base."""
        is_compressed = accepts_encoding(request, "gzip")
        pending = await self._pending_names.read_names(runs[0])
        # The run has the submitted files of its own component.
        status = runs[0].status
        pending = {name: names for name, names in pending.items() if name != status.component}
        if pending:
            notices = (describe_pending_components(status.project, pending), *notices)
        async with self._render_slots:
            reports = [await self._reports.read_pages(run.report_page_digests) for run in runs]
            body = await asyncio.to_thread(_render_pages, reports, notices, pending, is_compressed)
        response = web.Response(body=body, headers=PAGE_HEADERS)
        if is_compressed:
            response.headers[hdrs.CONTENT_ENCODING] = "gzip"
        return response


def render_status(status: RunStatus, *, is_base: bool) -> web.Response:
    progress = msgspec.structs.asdict(status.progress) if status.progress else None
    name = f"The base {status.id}" if is_base else status.id
    body = render_status_page(name, status.state, progress, status.error)
    return web.Response(body=body, headers=PAGE_HEADERS)


def render_project(project: ProjectStatus, runs: list[RunStatus]) -> web.Response:
    body = render_project_page(msgspec.to_builtins(project), msgspec.to_builtins(runs))
    return web.Response(body=body, headers=PAGE_HEADERS)


def render_error(error: RequestError) -> web.Response:
    body = render_error_page(error.status, error.reply.code, error.reply.message)
    return web.Response(body=body, status=error.status, headers=PAGE_HEADERS)


def _render_pages(
    reports: list[list[Page]],
    notices: tuple[str, ...],
    pending_components: Mapping[str, PendingNames | None],
    is_compressed: bool,
) -> bytes:
    contents = list(map(decompress_report, reports))
    try:
        base_json = contents[1] if contents[1:] else None
        page = render_run_page(contents[0], base_json, notices, pending_components)
    except InvalidReportError as error:
        raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "invalid_base", str(error)) from error
    return gzip.compress(page, compresslevel=1) if is_compressed else page
