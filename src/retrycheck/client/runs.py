"""The requests on the path of every pull request, after its submission.

This module does not import msgspec, whose import takes longer than these requests.
"""

import json
from collections.abc import Callable, Mapping
from http import HTTPStatus
from types import SimpleNamespace
from typing import Any, NamedTuple, TypeVar
from urllib.parse import quote

from retrycheck.client.connection import Response
from retrycheck.client.errors import ConfigurationError, RefusalError, ServiceError
from retrycheck.client.transport import Request, Transport

POLL_SECONDS = 2.0


class RunReference(NamedTuple):
    """The members of `RunStatus` with these names."""

    id: str
    state: str
    base: str | None = None
    project: str | None = None
    component: str | None = None
    pending_components: list[str] = []
    progress: Any = None
    has_policy: bool = False
    is_publication: bool = False


class RenderedComparison(NamedTuple):
    """The members of `ComparisonReply` with these names."""

    outcome: str
    summary: str
    obligation_count: int
    output: str


_Reply = TypeVar("_Reply", RunReference, RenderedComparison)


def read_run(response: Response) -> RunReference:
    run = _read_members(response.body, RunReference, "the status of a run")
    if not (isinstance(run.id, str) and isinstance(run.progress, dict | None)):
        raise ServiceError("the server's reply is not the status of a run")
    return run._replace(progress=run.progress and SimpleNamespace(**run.progress))


def get_run(transport: Transport, run_id: str) -> RunReference:
    return read_run(transport.send_request(Request("GET", get_run_path(run_id))))


def wait_for_comparison(
    transport: Transport,
    run_id: str,
    members: Mapping[str, object],
    report_progress: Callable[[RunReference], None],
) -> RenderedComparison | None:
    """Post `members` of a `ComparisonRequest`. Return `None` if this server cannot compare."""
    path, body = f"{get_run_path(run_id)}/comparison?wait={POLL_SECONDS}", json.dumps(members)
    headers = {"Accept-Encoding": "zstd"}
    request = Request("POST", path, headers, body.encode(), POLL_SECONDS, is_download=True)
    try:
        while (response := transport.send_request(request)).status == HTTPStatus.ACCEPTED:
            if (run := read_run(response)).state != "finished":
                report_progress(run)
            if run.state == "finished" or run.id != run_id:
                transport.deadline.record_ended_run()
    except RefusalError as error:
        # During an upgrade, a server can lack the route.
        if error.reply.code in ("not_found", "invalid_base"):
            return None
        raise
    content = response.body
    if response.headers.get("content-encoding") == "zstd":
        from retrycheck.client.compression import decompress_frames

        content = decompress_frames(content)
    comparison = _read_members(content, RenderedComparison, "a comparison")
    if list(map(type, comparison)) != [str, str, int, str]:
        raise ServiceError("the server's reply is not a comparison")
    return comparison


def get_page_url(
    transport: Transport, run_id: str, base_id: str | None = None, allow_weakened: bool = False
) -> str:
    """Return the address of the web report."""
    query = "" if base_id is None else f"?base={quote_name(base_id)}"
    query += f"{'&' if query else '?'}allow_weakened=true" if allow_weakened else ""
    return f"{transport.get_current_url()}{get_run_path(run_id)}/page{query}"


def get_run_path(run_id: str) -> str:
    if not run_id:
        raise ConfigurationError("the run's identifier is empty")
    return f"/v1/runs/{quote_name(run_id)}"


def quote_name(name: str) -> str:
    return quote(name, safe="", errors="surrogateescape")


def _read_members(content: bytes, type_: type[_Reply], description: str) -> _Reply:
    try:
        members: dict[str, Any] = json.loads(content)
        return type_(**{name: members[name] for name in type_._fields if name in members})
    except (ValueError, TypeError, RecursionError) as error:
        raise ServiceError(f"the server's reply is not {description}: {error}") from error
