"""Assembles the aiohttp application: the routes, their guards, and the error replies."""

import logging
import traceback
from contextlib import nullcontext
from http import HTTPStatus

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from retrycheck.client.limits import MAX_REQUEST_BYTES
from retrycheck.client.transport import SERVERS_HEADER
from retrycheck.service.errors import LostDataError, RequestError, UnavailableError
from retrycheck.service.http.authentication import Authenticator
from retrycheck.service.http.bodies import create_json_response, get_body_size
from retrycheck.service.http.handlers import Handlers
from retrycheck.service.http.listener import Listener
from retrycheck.service.http.openapi import ROUTES, Route
from retrycheck.service.http.pages import render_error
from retrycheck.service.http.parameters import TOKEN
from retrycheck.service.http.throttle import RetrySchedule, Throttle
from retrycheck.service.metrics import Metrics
from retrycheck.service.storage.transactions import DamagedDataError, DataLossError, StoreError

# A client that waits this long would lose its idle connection to the clients that arrive meanwhile.
_MIN_CLOSING_HINT_SECONDS = 2
_LOGGER = logging.getLogger(__name__)


def create_application(
    handlers: Handlers, authenticator: Authenticator, metrics: Metrics, listener: Listener
) -> web.Application:
    throttle, retries = (
        Throttle(listener.request_limit),
        RetrySchedule(handlers.get_runs_per_second),
    )

    def guard_handler(route: Route, handler: Handler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            def has_replied() -> bool:
                return request.writer.output_size > 0

            async with handlers.store_waits.guard_request(has_replied):
                return await admit_request(request)

        async def admit_request(request: web.Request) -> web.StreamResponse:
            token = request[TOKEN] = await authenticator.authenticate_request(request)
            with (
                retries.spread_refusal(token.submitter) if route.is_write else nullcontext(),
                throttle.admit_request(token.submitter, get_body_size(request), route.is_write),
            ):
                return await handler(request)

        return handle_request

    @web.middleware
    async def report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            # A start can wait for lost data, which the metrics must show.
            if request.match_info.route.name != "get_metrics":
                handlers.check_started()
            with listener.track_request(request):
                response = await handler(request)
        except Exception as error:
            response = _create_error_response(_convert_error(error), _is_page_request(request))
            _clear_tracebacks(error)
        metrics.requests.labels(request.match_info.route.name or "other", response.status).inc()
        return response

    async def announce_servers(request: web.Request, response: web.StreamResponse) -> None:
        if TOKEN in request and (urls := handlers.list_api_urls()):
            response.headers[SERVERS_HEADER] = ",".join(urls)

    application = web.Application(
        middlewares=[report_errors], client_max_size=MAX_REQUEST_BYTES + 1
    )
    application.on_response_prepare.append(announce_servers)
    for route in ROUTES:
        handler = getattr(handlers, route.name)
        application.router.add_route(
            route.method,
            route.path,
            handler if route.is_public else guard_handler(route, handler),
            name=route.name,
        )
    return application


def _clear_tracebacks(error: BaseException | None) -> None:
    """An exception that crossed a future is in a reference cycle with the request's body."""
    while error is not None:
        traceback.clear_frames(error.__traceback__)
        error.__traceback__ = None
        error = error.__context__


def _convert_error(error: Exception) -> RequestError:
    match error:
        case RequestError():
            return error
        case web.HTTPException():
            status = HTTPStatus(error.status)
            return RequestError(status, status.name.lower(), status.description)
        case DamagedDataError():
            _LOGGER.error("refused a request: %s", error)
            return RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, "damaged_data", str(error))
        case DataLossError():
            return LostDataError(str(error))
        case StoreError():
            _LOGGER.warning("refused a request: %s", error)
            return UnavailableError("the store is unavailable")
    _LOGGER.error("a request failed", exc_info=error)
    message = "the server failed; its log has the details"
    return RequestError(HTTPStatus.INTERNAL_SERVER_ERROR, "internal_error", message, 1)


def _is_page_request(request: web.Request) -> bool:
    """Return whether a browser navigates. Programs get errors as JSON on every route."""
    return request.method == hdrs.METH_GET and "text/html" in request.headers.get(hdrs.ACCEPT, "")


def _create_error_response(error: RequestError, is_page: bool) -> web.Response:
    response = render_error(error) if is_page else create_json_response(error.reply, error.status)
    if error.reply.retry_after_seconds is not None:
        response.headers[hdrs.RETRY_AFTER] = str(error.reply.retry_after_seconds)
        if error.reply.retry_after_seconds >= _MIN_CLOSING_HINT_SECONDS:
            response.force_close()
    if error.status == HTTPStatus.UNAUTHORIZED:
        # Chromium reads only one challenge from each header.
        response.headers.add(hdrs.WWW_AUTHENTICATE, 'Basic realm="retrycheck"')
        response.headers.add(hdrs.WWW_AUTHENTICATE, "Bearer")
    return response
