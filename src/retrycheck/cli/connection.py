"""What the commands of the service share: the connection, progress lines and exit codes."""

from __future__ import annotations

import argparse
import contextlib
import os
import sys
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.cli.numbers import create_number_parser
from retrycheck.cli.progress import format_progress
from retrycheck.client.errors import ConfigurationError, RefusalError, ServiceError
from retrycheck.client.limits import DEFAULT_PORT
from retrycheck.client.runs import RunReference, get_page_url
from retrycheck.client.transport import DEFAULT_RETRY_SECONDS, Transport

if TYPE_CHECKING:
    from retrycheck.client.protocol import RunStatus
    from retrycheck.client.service import ServiceClient

SERVER_VARIABLE = "RETRYCHECK_SERVER"
TOKEN_VARIABLE = "RETRYCHECK_TOKEN"

_DEFAULT_URL = f"http://127.0.0.1:{DEFAULT_PORT}"
# A user who names no server has more likely forgotten to than met a restart.
_DEFAULT_URL_RETRY_SECONDS = 10.0
_NOTICE_INTERVAL_SECONDS = 5.0
# Refusals that the user's input caused. Every other error is a failure of the service.
_INVALID_INPUT_CODES = (
    "invalid_model",
    "invalid_request",
    "idempotency_key_reused",
    "not_approvable",
    "not_found",
    "stale_publication",
)


def add_connection_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--server",
        default=os.environ.get(SERVER_VARIABLE) or None,
        metavar="URL[,URL...]",
        help=f"the servers (default: ${SERVER_VARIABLE}, or {_DEFAULT_URL}); "
        f"the token is read from ${TOKEN_VARIABLE}",
    )
    parser.add_argument(
        "--retry-seconds",
        type=create_number_parser(float, minimum=0),
        metavar="SECONDS",
        help="how long to retry a request that fails or is refused (default: "
        f"{DEFAULT_RETRY_SECONDS:g}, or {_DEFAULT_URL_RETRY_SECONDS:g} for the default server)",
    )


@contextlib.contextmanager
def open_client(arguments: argparse.Namespace) -> Iterator[ServiceClient]:
    with open_transport(arguments) as transport:
        yield create_client(transport)


def create_client(transport: Transport) -> ServiceClient:
    from retrycheck.client.service import ServiceClient

    return ServiceClient(transport, _Notices().print_progress)


def create_progress_printer() -> Callable[[RunReference], None]:
    return _Notices().print_progress


@contextlib.contextmanager
def open_transport(arguments: argparse.Namespace) -> Iterator[Transport]:
    """Convert each `ServiceError` within the context to `CommandError`."""
    has_server, retry_seconds = arguments.server is not None, arguments.retry_seconds
    urls = arguments.server.replace(",", " ").split() if has_server else [_DEFAULT_URL]
    if retry_seconds is None:
        retry_seconds = DEFAULT_RETRY_SECONDS if has_server else _DEFAULT_URL_RETRY_SECONDS
    token = os.environ.get(TOKEN_VARIABLE, "").strip()
    if not token:
        raise CommandError(
            f"the service needs a token: set {TOKEN_VARIABLE}. `retrycheck cluster up` writes one "
            "to cluster.json, and `retrycheck admin create-token` creates others.",
            ExitCode.SERVICE_FAILED,
        )
    try:
        transport = Transport(urls, token, retry_seconds, _Notices().print_retry)
        with contextlib.closing(transport):
            yield transport
    except ServiceError as error:
        is_invalid = isinstance(error, ConfigurationError) or (
            isinstance(error, RefusalError) and error.reply.code in _INVALID_INPUT_CODES
        )
        exit_code = ExitCode.INVALID if is_invalid else ExitCode.SERVICE_FAILED
        raise CommandError(str(error), exit_code) from error


@contextlib.contextmanager
def announce_run(
    transport: Transport, verb: str, run_id: str, base_id: str | None, allow_weakened: bool
) -> Iterator[None]:
    """Print the address of a run, and after Ctrl-C the commands that get or cancel it."""
    try:
        print(
            f"{verb} {run_id}: {get_page_url(transport, run_id, base_id, allow_weakened)}",
            file=sys.stderr,
            flush=True,
        )
        yield
    except KeyboardInterrupt:
        base_option = "" if base_id is None else f" --base {base_id}"
        message = (
            f"\ninterrupted, but {run_id} continues on the service\n"
            f"  to get its report: retrycheck report {run_id}{base_option}\n"
            f"  to cancel it:      retrycheck cancel {run_id}"
        )
        raise CommandError(message, ExitCode.INTERRUPTED) from None


class _Notices:
    """Writes to standard error, at most once in `_NOTICE_INTERVAL_SECONDS`."""

    def __init__(self) -> None:
        self._next_time = 0.0

    def print_retry(self, cause: str) -> None:
        self._print_line(f"retrying: {cause}")

    def print_progress(self, status: RunStatus | RunReference) -> None:
        line = f"{status.id} is {status.state}"
        if status.progress and status.progress.check_count:
            line += f": {format_progress(status.progress)}"
        self._print_line(line)

    def _print_line(self, line: str) -> None:
        if (now := time.monotonic()) >= self._next_time:
            self._next_time = now + _NOTICE_INTERVAL_SECONDS
            print(line, file=sys.stderr, flush=True)
