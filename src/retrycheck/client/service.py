"""The operations of the API: submit or publish a model, wait for a report, and find runs."""

from collections.abc import Callable, Iterator, Mapping
from http import HTTPStatus
from typing import Any, TypeVar
from urllib.parse import urlencode

import msgspec

from retrycheck.client.compression import iter_decompressed_blocks, join_blocks
from retrycheck.client.connection import Response
from retrycheck.client.errors import RefusalError, ServiceError
from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS, MAX_LISTED_RUN_COUNT
from retrycheck.client.protocol import (
    ApprovalStatus,
    EncodedExcerpt,
    ErrorReply,
    ExcerptRequest,
    ProjectStatus,
    Publication,
    PublicationStatus,
    RunFiles,
    RunList,
    RunPendingNames,
    RunStatus,
    Submission,
)
from retrycheck.client.runs import POLL_SECONDS, RunReference, get_run_path, quote_name
from retrycheck.client.summaries import ProjectSummary
from retrycheck.client.transport import Request, Transport
from retrycheck.client.uploads import RUNS_PATH, FileSender
from retrycheck.report.header import END_OF_REPORT
from retrycheck.schema.options import RunOptions
from retrycheck.schema.pending import PendingNames
from retrycheck.schema.policy import RunPolicy

# During an upgrade, a server can lack these members of `Publication`.
_ORDER_MEMBERS = ("revision", "allow_older")
_UNKNOWN_ORDER_MESSAGES = tuple(f"unknown field `{name}`" for name in _ORDER_MEMBERS)

_Reply = TypeVar("_Reply")


class _SentOptions(RunOptions, frozen=True, omit_defaults=True):
    """During an upgrade, a server refuses the options that its release lacks."""


class ServiceClient:
    """A client for one thread. Its methods raise `ServiceError`."""

    def __init__(
        self,
        transport: Transport,
        report_progress: Callable[[RunStatus], None] = lambda _: None,
    ) -> None:
        self._transport = transport
        self._sender = FileSender(transport)
        self._report_progress = report_progress

    def __enter__(self) -> "ServiceClient":
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.close()

    def submit_run(
        self,
        files: Mapping[str, bytes],
        options: RunOptions = RunOptions(),  # noqa: B008
        deadline_seconds: float = DEFAULT_DEADLINE_SECONDS,
        idempotency_key: str | None = None,
        **members: Any,
    ) -> RunStatus:
        """Upload the files that the service lacks, and return the run once it is durable.

        `members` are those of `Submission`.
        """
        options = _SentOptions(**msgspec.structs.asdict(options))
        submission = Submission(options=options, deadline_seconds=deadline_seconds, **members)
        body = msgspec.to_builtins(submission)
        return decode_status(self._sender.send_files(RUNS_PATH, body, files, idempotency_key))

    def publish_component(
        self,
        project: str,
        component: str,
        files: Mapping[str, bytes] | None,
        idempotency_key: str | None = None,
        **members: Any,
    ) -> PublicationStatus:
        """Replace the files of `component`, or remove it if `files` is `None`.

        `members` are those of `Publication`.
        """
        path = f"{_get_project_path(project)}/components/{quote_name(component)}"
        publication = Publication(is_removal=files is None, **members)
        body = msgspec.to_builtins(publication)
        try:
            response = self._sender.send_files(path, body, files, idempotency_key)
        except RefusalError as error:
            if not error.reply.message.endswith(_UNKNOWN_ORDER_MESSAGES):
                raise
            body |= dict.fromkeys(_ORDER_MEMBERS)
            response = self._sender.send_files(path, body, files, idempotency_key)
        return _decode_reply(response, PublicationStatus, "the status of a publication")

    def get_project(self, project: str) -> ProjectStatus:
        response = self._transport.send_request(Request("GET", _get_project_path(project)))
        return _decode_reply(response, ProjectStatus, "the status of a project")

    def get_summary(self, project: str, trend_seconds: float) -> ProjectSummary:
        path = f"{_get_project_path(project)}/summary?since={trend_seconds}"
        response = self._transport.send_request(Request("GET", path))
        return _decode_reply(response, ProjectSummary, "the summary of a project")

    def get_policy(self, run_id: str) -> RunPolicy:
        response = self._transport.send_request(Request("GET", f"{get_run_path(run_id)}/policy"))
        return _decode_reply(response, RunPolicy, "a policy that this client knows")

    def approve_run(self, run_id: str) -> ApprovalStatus:
        response = self._transport.send_request(Request("POST", f"{get_run_path(run_id)}/approval"))
        return _decode_reply(response, ApprovalStatus, "an approval")

    def get_files(self, run_id: str) -> dict[str, bytes]:
        response = self._transport.send_request(Request("GET", f"{get_run_path(run_id)}/files"))
        return _decode_reply(response, RunFiles, "the files of a run").files

    def get_pending_names(self, run: RunStatus | RunReference) -> dict[str, PendingNames | None]:
        request = Request(
            "GET", f"{get_run_path(run.id)}/pending-names", expected_status=HTTPStatus.NOT_FOUND
        )
        names: dict[str, PendingNames | None] = dict.fromkeys(run.pending_components)
        # During an upgrade, a server can lack the route.
        if (response := self._transport.send_request(request)).status != HTTPStatus.NOT_FOUND:
            names |= _decode_reply(response, RunPendingNames, "a list of pending names").components
        return names

    def iter_runs(
        self,
        limit: int,
        project: str | None = None,
        component: str | None = None,
        labels: Mapping[str, str] | None = None,
        has_gate: bool = False,
    ) -> Iterator[RunStatus]:
        """Yield the newest `limit` runs that have all of the given attributes."""
        label_values = [f"{key}={value}" for key, value in (labels or {}).items()]
        query: dict[str, object] = {
            "project": project,
            "component": component,
            "label": label_values,
            "gate": int(has_gate),
        }
        while limit > 0:
            query["limit"] = min(limit, MAX_LISTED_RUN_COUNT)
            encoded = urlencode({name: value for name, value in query.items() if value}, doseq=True)
            response = self._transport.send_request(Request("GET", f"/v1/runs?{encoded}"))
            page = _decode_reply(response, RunList, "a list of runs")
            yield from page.runs
            if not (page.has_more and page.runs):
                return
            limit, query["before"] = limit - len(page.runs), page.runs[-1].id

    def get_status(self, run_id: str) -> RunStatus:
        return decode_status(self._transport.send_request(Request("GET", get_run_path(run_id))))

    def wait_for_run(self, run_id: str) -> None:
        """Return when the run has a report, or raise the refusal of `wait_for_report`."""
        path = f"{get_run_path(run_id)}?wait={POLL_SECONDS}"
        request = Request("GET", path, wait_seconds=POLL_SECONDS)
        while not (status := decode_status(self._transport.send_request(request))).has_ended:
            self._report_progress(status)
        if status.error is not None:
            raise RefusalError(ErrorReply(status.error_code, status.error))

    def wait_for_report(self, run_id: str) -> bytes:
        """Return the JSON report. An invalid model raises the refusal `invalid_model`."""
        return join_blocks(self.stream_report(run_id))

    def stream_report(self, run_id: str) -> Iterator[bytes]:
        """Wait for the report and download it, and return an iterator that decompresses it."""
        return _check_report_end(self._wait_for_content(run_id, "GET", "report"))

    def wait_for_excerpt(self, run_id: str, request: ExcerptRequest) -> EncodedExcerpt:
        path = f"{get_run_path(run_id)}/excerpt"
        blocks = self._wait_for_content(run_id, "POST", "excerpt", msgspec.json.encode(request))
        try:
            excerpt = msgspec.json.decode(join_blocks(blocks), type=EncodedExcerpt)
        except (ValueError, RecursionError) as error:
            raise ServiceError(f"the reply to {path} is not an excerpt: {error}") from error
        if missing_names := set(request.services).difference(excerpt.services):
            raise ServiceError(f"the reply to {path} lacks the service {min(missing_names)!r}")
        return excerpt

    def cancel_run(self, run_id: str) -> RunStatus:
        request = Request("POST", f"{get_run_path(run_id)}/cancel")
        return decode_status(self._transport.send_request(request))

    def _wait_for_content(
        self, run_id: str, method: str, name: str, body: bytes = b""
    ) -> Iterator[bytes]:
        path, headers = (
            f"{get_run_path(run_id)}/{name}?wait={POLL_SECONDS}",
            {"Accept-Encoding": "zstd"},
        )
        request = Request(method, path, headers, body, POLL_SECONDS, is_download=True)
        while (response := self._transport.send_request(request)).status == HTTPStatus.ACCEPTED:
            self._report_progress(status := decode_status(response))
            if status.id != run_id:
                self._transport.deadline.record_ended_run()
        if response.headers.get("content-encoding") != "zstd":
            return iter([response.body])
        return iter_decompressed_blocks(response.body)


def _check_report_end(blocks: Iterator[bytes]) -> Iterator[bytes]:
    """A reply can be cut between two frames, and a proxy may omit Content-Length."""
    tail = b""
    for block in blocks:
        tail = (tail + block[-len(END_OF_REPORT) :])[-len(END_OF_REPORT) :]
        yield block
    if tail != END_OF_REPORT:
        raise ServiceError("the downloaded report is truncated")


def _get_project_path(project: str) -> str:
    return f"/v1/projects/{quote_name(project)}"


def decode_status(response: Response) -> RunStatus:
    return _decode_reply(response, RunStatus, "the status of a run")


def _decode_reply(response: Response, type_: type[_Reply], description: str) -> _Reply:
    try:
        return msgspec.json.decode(response.body, type=type_)
    except (ValueError, RecursionError) as error:
        raise ServiceError(f"the server's reply is not {description}: {error}") from error
