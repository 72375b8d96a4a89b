"""Serves the pages of runs, projects and errors."""

from http import HTTPStatus

import msgspec
from aiohttp import hdrs, web

from retrycheck.client.protocol import ProjectStatus, RunStatus
from retrycheck.client.summaries import ProjectSummary
from retrycheck.report.settings import describe_pending_components
from retrycheck.report.web.documents import PAGE_HEADERS
from retrycheck.report.web.statuses import (
    render_error_page,
    render_status_page,
)
from retrycheck.schema.policy import RunPolicy
from retrycheck.service.errors import RequestError
from retrycheck.service.http.downloads import accepts_encoding
from retrycheck.service.http.parameters import get_number
from retrycheck.service.http.project_page import render_project_page
from retrycheck.service.pending_names import PendingNameCache
from retrycheck.service.renderer.messages import RenderPage
from retrycheck.service.renderer.pool import RendererPool
from retrycheck.service.report_cache import ReportCache
from retrycheck.service.storage.runs import StoredRun


class PageRenderer:
    def __init__(
        self, reports: ReportCache, pending_names: PendingNameCache, renderers: RendererPool
    ) -> None:
        self._pending_names = pending_names
        self._reports = reports
        self._renderers = renderers

    async def render_report(
        self,
        request: web.Request,
        runs: list[StoredRun],
        notices: tuple[str, ...],
        policy: RunPolicy | None,
        lacks_base_model: bool,
        has_invalid_base: bool,
    ) -> web.Response:
        """`runs` holds a finished run, and optionally its finished base."""
        is_compressed = accepts_encoding(request, "gzip")
        pending = await self._pending_names.read_names(runs[0])
        # The run has the submitted files of its own component.
        status = runs[0].status
        pending = {name: names for name, names in pending.items() if name != status.component}
        if pending:
            notices = (describe_pending_components(status.project, pending), *notices)
        pages, *bases = [await self._reports.read_pages(run.report_page_digests) for run in runs]
        base_pages = bases[0] if bases else []
        digests, base_digests = ([page.digest for page in report] for report in (pages, base_pages))
        allow_weakened = bool(get_number(request, "allow_weakened", bool, False))
        call = RenderPage(
            digests,
            base_digests,
            notices,
            pending,
            is_compressed,
            policy,
            allow_weakened,
            lacks_base_model,
            has_invalid_base,
        )
        rendering = await self._renderers.render_page(call, [*pages, *base_pages])
        if rendering.error is not None:
            raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "invalid_base", rendering.error)
        response = web.Response(body=rendering.content, headers=PAGE_HEADERS)
        if is_compressed:
            response.headers[hdrs.CONTENT_ENCODING] = "gzip"
        return response


def render_status(status: RunStatus, *, is_base: bool) -> web.Response:
    progress = msgspec.structs.asdict(status.progress) if status.progress else None
    name = f"The base {status.id}" if is_base else status.id
    is_ending = status.is_cancelled and not status.has_ended
    body = render_status_page(
        name, "being cancelled" if is_ending else status.state, progress, status.error
    )
    return web.Response(body=body, headers=PAGE_HEADERS)


def render_project(
    project: ProjectStatus, runs: list[RunStatus], summary: ProjectSummary | RequestError
) -> web.Response:
    body = render_project_page(project, runs, summary)
    return web.Response(body=body, headers=PAGE_HEADERS)


def render_error(error: RequestError) -> web.Response:
    body = render_error_page(error.status, error.reply.code, error.reply.message)
    return web.Response(body=body, status=error.status, headers=PAGE_HEADERS)
