"""Sends idempotent HTTP requests to a set of servers, with failover, retries and Retry-After."""

import contextlib
import math
import random
import time
from collections.abc import Callable, Mapping, Sequence
from http import HTTPStatus
from typing import TYPE_CHECKING, NamedTuple

from retrycheck.client.connection import Connection, Response, TimeoutLimit
from retrycheck.client.deadlines import DeadlineError, ReportDeadline
from retrycheck.client.errors import ConfigurationError, RefusalError, ServiceError

if TYPE_CHECKING:
    from retrycheck.client.protocol import ErrorReply

DEFAULT_RETRY_SECONDS = 300.0
# Raise the number in each release that changes the gate. A server then repeats the comparisons of
# the other releases' clients.
USER_AGENT = "retrycheck/3"
# The URL of the server that replies, and those of the others, separated by commas.
SERVERS_HEADER = "Retrycheck-Servers"

# If no host name has ever resolved, the URL is more likely wrong than the service restarting.
_UNKNOWN_HOST_SECONDS = 10.0
_REPLY_TIMEOUT_SECONDS = 6.0
_MIN_UPLOAD_BYTES_PER_SECOND = 100_000
_FIRST_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0
_RETRIED_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)


class Request(NamedTuple):
    """`wait_seconds` is how long the server may hold the request before it starts to reply.

    The caller handles a reply with `expected_status`, although that is an error. The status 200
    of a request that `is_download` says that its run has ended.
    """

    method: str
    path: str
    headers: Mapping[str, str] = {}
    body: bytes = b""
    wait_seconds: float = 0.0
    expected_status: int | None = None
    is_download: bool = False


class _Server:
    """`retry_time` is the earliest time of the next attempt.

    The server `is_rejected` if the client did not accept its last certificate or reply.
    """

    def __init__(self, url: str, is_configured: bool = True) -> None:
        self.is_configured = is_configured
        self.connection = Connection(url)
        self.url = self.connection.url
        self.retry_time = -math.inf
        self.is_rejected = False
        self.failure_count = 0
        self._timeout_count = 0

    def send_request(
        self, request: Request, headers: Mapping[str, str], limit_timeout: TimeoutLimit
    ) -> Response:
        # The timeout grows, so that a slow server is not given up on again and again.
        timeout_seconds = (
            request.wait_seconds
            + _REPLY_TIMEOUT_SECONDS * (1 + self._timeout_count)
            + len(request.body) / _MIN_UPLOAD_BYTES_PER_SECOND
        )
        headers = {**headers, **request.headers}
        try:
            return self.connection.send_request(
                request.method, request.path, headers, request.body, timeout_seconds, limit_timeout
            )
        except TimeoutError:
            self._timeout_count += 1
            raise

    def postpone(self, retry_after_seconds: float) -> None:
        """Back off. The jitter spreads the retries of clients that were refused together."""
        backoff_seconds = _FIRST_BACKOFF_SECONDS * 2 ** min(self.failure_count, 10)
        delay = max(retry_after_seconds, min(backoff_seconds, _MAX_BACKOFF_SECONDS))
        self.retry_time = time.monotonic() + delay * random.uniform(1.0, 1.5)
        self.failure_count += 1


class Transport:
    """Stays with one server, selected at random, until that server fails or refuses.

    A request is retried for `retry_seconds`. `report_retry` is told the cause of each retry.
    The replies name further servers.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        retry_seconds: float = DEFAULT_RETRY_SECONDS,
        report_retry: Callable[[str], None] = lambda _: None,
    ) -> None:
        if not urls:
            raise ConfigurationError("no server URL was given")
        if not (token.isascii() and token.isprintable()):
            raise ConfigurationError("the token contains characters other than printable ASCII")
        self._servers = [_Server(url) for url in random.sample(urls, len(urls))]
        self._headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "application/json",
            "User-Agent": USER_AGENT,
        }
        self.deadline = ReportDeadline()
        self._retry_seconds = retry_seconds
        self._report_retry = report_retry

    def send_request(self, request: Request) -> Response:
        """Return a response with a status below 300, or raise `ServiceError`."""
        start_time = time.monotonic()
        while True:
            server = self._servers[0]
            time.sleep(self.deadline.limit_timeout(max(server.retry_time - time.monotonic(), 0.0)))
            outcome = self._attempt_request(server, request)
            if isinstance(outcome, Response):
                return outcome
            self._servers.sort(key=lambda server: server.retry_time)
            has_resolved = any(server.connection.has_resolved for server in self._servers)
            limit = min(self._retry_seconds, math.inf if has_resolved else _UNKNOWN_HOST_SECONDS)
            has_tried_all = self._servers[0].retry_time >= start_time
            if has_tried_all and self._servers[0].retry_time > start_time + limit:
                elapsed_seconds = time.monotonic() - start_time
                raise ServiceError(f"{outcome}; gave up after {elapsed_seconds:.0f} s")
            self._report_retry(outcome)

    def get_current_url(self) -> str:
        return self._servers[0].url.rstrip("/")

    def close(self) -> None:
        for server in self._servers:
            server.connection.close()

    def _learn_servers(self, server: _Server, header: str) -> None:
        """A server that does not know the URL that reached it may name others that this cannot."""
        own_url, *urls = header.split(",")
        if server.url.rstrip("/") != own_url:
            return
        self._servers = [s for s in self._servers if s.is_configured or s.url in (own_url, *urls)]
        new_urls = set(urls).difference(known.url.rstrip("/") for known in self._servers)
        for url in random.sample(sorted(new_urls), len(new_urls)):
            # The token is never sent with less protection.
            if url.partition(":")[0] == own_url.partition(":")[0]:
                with contextlib.suppress(ConfigurationError):
                    self._servers.append(_Server(url, is_configured=False))

    def _attempt_request(self, server: _Server, request: Request) -> Response | str:
        """Return the response, or postpone the server and describe its transient failure."""

        def record_status(status: int) -> None:
            if request.is_download and status == HTTPStatus.OK:
                self.deadline.record_ended_run()

        def limit_timeout(status: int, seconds: float) -> float:
            record_status(status)
            return self.deadline.limit_timeout(seconds)

        try:
            response = server.send_request(request, self._headers, limit_timeout)
        except OSError as error:
            server.postpone(0.0)
            return f"cannot reach {server.url}: {error}"
        except DeadlineError:
            raise
        except ServiceError as error:
            # Its certificate may have expired, or lack the name under which it is announced.
            server.is_rejected = True
            if all(each.is_rejected for each in self._servers if each.is_configured):
                raise
            server.postpone(0.0)
            return f"cannot reach {server.url}: {error}"
        server.is_rejected = False
        record_status(response.status)
        self._learn_servers(server, response.headers.get(SERVERS_HEADER.lower(), ""))
        if (
            response.status < HTTPStatus.MULTIPLE_CHOICES
            or response.status == request.expected_status
        ):
            server.failure_count = 0
            return response
        reply = _decode_error(server, response)
        is_server_error = response.status >= HTTPStatus.INTERNAL_SERVER_ERROR
        if not is_server_error and response.status not in _RETRIED_STATUSES:
            raise RefusalError(reply)
        retry_after = response.headers.get("retry-after", "")
        retry_after_seconds = int(retry_after) if retry_after.isdecimal() else 0
        # Status 429 is about the submitter, so another server would answer the same.
        is_global = response.status == HTTPStatus.TOO_MANY_REQUESTS
        for postponed in self._servers if is_global else [server]:
            postponed.postpone(retry_after_seconds)
        return f"{server.url} refused: {reply.message}; retry after {retry_after_seconds} s"


def _decode_error(server: _Server, response: Response) -> "ErrorReply":
    # A submission that succeeds is sent before these slow imports.
    import msgspec

    from retrycheck.client.protocol import ErrorReply

    try:
        return msgspec.json.decode(response.body, type=ErrorReply)
    except (ValueError, RecursionError):
        return ErrorReply("http_error", f"{server.url} answered with status {response.status}")
