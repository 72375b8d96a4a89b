"""The table of routes, from which both the router and the OpenAPI document are built."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec

from retrycheck.client import limits, protocol
from retrycheck.client.protocol import (
    ApprovalStatus,
    ComparisonReply,
    ComparisonRequest,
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
    Upload,
)
from retrycheck.client.summaries import DEFAULT_TREND_SECONDS, ProjectSummary, TrendSeconds
from retrycheck.schema.policy import RunPolicy
from retrycheck.schema.report import Report
from retrycheck.service.http.descriptions import ROUTE_DESCRIPTIONS, build_api_description

_SCHEMA_REFERENCE = "#/components/schemas/{name}"


class Health(msgspec.Struct):
    checker_version: str


class Readiness(msgspec.Struct):
    worker_count: int


class Excerpt(msgspec.Struct):
    """Reports that keep the obligations and summaries of some services, and every other member.

    - `services`: the services that it covers, which can be more than were requested
    - `report`: it can have `rollout`, if the run was submitted with a base
    - `base`: the excerpt of the base, if the request named one
    - `base_id`: the run of `base`: the requested one, or its stand-in
    """

    services: list[str]
    report: Report
    base: Report | None = None
    base_id: str | None = None


class Reply(NamedTuple):
    """`content` is the type of a JSON body, the media type of another body, or `None`."""

    description: str
    content: Any = ErrorReply


class Route(NamedTuple):
    """`name` is the operation's identifier, and the name of its method in `Handlers`."""

    method: str
    path: str
    name: str
    summary: str
    replies: dict[int, Reply]
    body: type | None = None
    parameters: tuple[str, ...] = ()
    is_public: bool = False
    is_write: bool = False


GUARD_REPLIES = {
    400: Reply("The request is malformed."),
    401: Reply("The token is absent, unknown, revoked or expired."),
    403: Reply("The token lacks the scope."),
    422: Reply("Stored data is damaged: `damaged_data`."),
    429: Reply("The submitter has exceeded its share. Retry after `Retry-After` seconds."),
    503: Reply("Overloaded, unavailable, or `data_lost`. Retry after `Retry-After` seconds."),
}
BODY_REPLIES = {
    408: Reply("The body did not arrive in time."),
    411: Reply("The request has no Content-Length."),
    413: Reply("A size exceeds its limit."),
}
_UNKNOWN_RUN = Reply("There is no such run.")
_UNKNOWN_PROJECT = Reply("There is no such project.")
PARAMETERS = {
    **{
        name: {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in ("run_id", "project", "component")
    },
    **{
        f"{name}_filter": {"name": name, "in": "query", "description": text, "schema": schema}
        for name, text, schema in (
            ("project", "The project of the runs.", {"type": "string"}),
            ("component", "The component that they change.", {"type": "string"}),
            ("label", "KEY=VALUE. Each must match.", msgspec.json.schema(list[str])),
            ("before", "A run. Only earlier ones are listed.", {"type": "string"}),
            ("gate", "Add `gate` to the runs with a base.", {"type": "boolean"}),
            (
                "limit",
                "The most runs to list.",
                msgspec.json.schema(protocol.ListedRunCount)
                | {"default": limits.DEFAULT_LISTED_RUN_COUNT},
            ),
        )
    },
    "wait": {
        "name": "wait",
        "in": "query",
        "description": "Seconds to wait for the run to end.",
        "schema": msgspec.json.schema(protocol.WaitSeconds) | {"default": 0},
    },
    "since": {
        "name": "since",
        "in": "query",
        "description": "The seconds that the trend covers.",
        "schema": msgspec.json.schema(TrendSeconds) | {"default": DEFAULT_TREND_SECONDS},
    },
    "base": {
        "name": "base",
        "in": "query",
        "description": "The identifier of a run to compare with.",
        "schema": {"type": "string"},
    },
    "allow_weakened": {
        "name": "allow_weakened",
        "in": "query",
        "description": "Show the comparison as `--allow-weakened` does.",
        "schema": {"type": "boolean"},
    },
    "pending_of": {
        "name": "pending_of",
        "in": "query",
        "description": "A project, whose pending components get a notice.",
        "schema": {"type": "string"},
    },
    "idempotency_key": {
        "name": "Idempotency-Key",
        "in": "header",
        "description": "A retry with the same key returns the first result. A key belongs to its "
        "submitter, never expires, and is refused with any other request.",
        "schema": {"type": "string", "maxLength": limits.MAX_IDEMPOTENCY_KEY_LENGTH},
    },
}

ROUTES = (
    Route(
        "POST",
        "/v1/runs",
        "submit_run",
        "Submit a model",
        {
            202: Reply("The run and its files are durable.", RunStatus),
            404: Reply("The project or the base does not exist."),
            409: Reply("The service lacks the blobs in `missing`. No run was created."),
            422: Reply("The idempotency key belongs to a different submission."),
        },
        body=Submission,
        parameters=("idempotency_key",),
        is_write=True,
    ),
    Route(
        "GET",
        "/v1/runs",
        "list_runs",
        "List runs, the newest first",
        {200: Reply("The runs that match.", RunList), 404: _UNKNOWN_RUN},
        parameters=tuple(name for name in PARAMETERS if name.endswith("_filter")),
    ),
    Route(
        "GET",
        "/v1/runs/{run_id}/files",
        "get_files",
        "Get the files of a run",
        {200: Reply("The files.", RunFiles), 404: _UNKNOWN_RUN},
        parameters=("run_id",),
    ),
    Route(
        "GET",
        "/v1/runs/{run_id}/pending-names",
        "get_pending_names",
        "Get the names in the files of the `pending_components` of a run",
        {200: Reply("The names.", RunPendingNames), 404: _UNKNOWN_RUN},
        parameters=("run_id",),
    ),
    Route(
        "POST",
        "/v1/projects/{project}/components/{component}",
        "publish_component",
        "Replace or remove the files of a component in the head of a project",
        {
            200: Reply("The publication is durable.", PublicationStatus),
            404: Reply("There is no such component to remove."),
            409: Reply("The service lacks the blobs in `missing`. Nothing was published."),
            422: Reply(
                "Nothing was published: `stale_publication`, `idempotency_key_reused` or "
                "`run_failed`."
            ),
        },
        body=Publication,
        parameters=("project", "component", "idempotency_key"),
        is_write=True,
    ),
    Route(
        "GET",
        "/v1/projects/{project}",
        "get_project",
        "Get the head and the components of a project",
        {200: Reply("The project.", ProjectStatus), 404: _UNKNOWN_PROJECT},
        parameters=("project",),
    ),
    Route(
        "GET",
        "/v1/projects/{project}/page",
        "get_project_page",
        "Get the page of a project",
        {200: Reply("The page.", "text/html"), 404: _UNKNOWN_PROJECT},
        parameters=("project", "since"),
    ),
    Route(
        "GET",
        "/v1/projects/{project}/summary",
        "get_project_summary",
        "Get the verdicts of a head by owner and by component, and their trend",
        {200: Reply("The summary.", ProjectSummary), 404: _UNKNOWN_PROJECT},
        parameters=("project", "since"),
    ),
    Route(
        "GET",
        "/v1/runs/{run_id}/policy",
        "get_policy",
        "Get the policy that applies to a run, and the approvals of its content",
        {200: Reply("The policy.", RunPolicy), 404: Reply("There is no such run with a policy.")},
        parameters=("run_id",),
    ),
    Route(
        "POST",
        "/v1/runs/{run_id}/approval",
        "approve_run",
        "Approve the weakenings and regressions of a run",
        {
            200: Reply("The approval is durable.", ApprovalStatus),
            403: Reply("The token's submitter is no approver, or submitted the run."),
            404: _UNKNOWN_RUN,
            422: Reply("The run needs no approval, or breaks the policy: `not_approvable`."),
        },
        parameters=("run_id",),
        is_write=True,
    ),
    Route(
        "POST",
        "/v1/blobs",
        "upload_blobs",
        "Upload files and manifest pages for a later submission",
        {204: Reply("The blobs are stored for at least a day.", None)},
        body=Upload,
        is_write=True,
    ),
    Route(
        "GET",
        "/v1/runs/{run_id}",
        "get_run",
        "Get the state and progress of a run",
        {200: Reply("The run.", RunStatus), 404: _UNKNOWN_RUN},
        parameters=("run_id", "wait"),
    ),
    Route(
        "GET",
        "/v1/runs/{run_id}/report",
        "get_report",
        "Get the report of a run",
        {
            200: Reply("The report. Its bytes never change.", Report),
            202: Reply("The run has not ended.", RunStatus),
            404: _UNKNOWN_RUN,
            422: Reply("The run ended without a report: `invalid_model` or `run_failed`."),
        },
        parameters=("run_id", "wait"),
    ),
    Route(
        "POST",
        "/v1/runs/{run_id}/excerpt",
        "get_excerpt",
        "Get some services of a report, such as those that differ from a base",
        {
            200: Reply("The excerpt.", Excerpt),
            202: Reply("This run, or else the base, has not ended.", RunStatus),
            404: Reply("The run or the base does not exist."),
            422: Reply("There is no report: `invalid_model`, `run_failed` or `invalid_base`."),
        },
        body=ExcerptRequest,
        parameters=("run_id", "wait"),
    ),
    Route(
        "POST",
        "/v1/runs/{run_id}/comparison",
        "get_comparison",
        "Get the changes against a base, and the outcome of the gate",
        {
            200: Reply("The rendered changes.", ComparisonReply),
            202: Reply("This run, the base or their comparison has not ended.", RunStatus),
            404: Reply("The run or the base does not exist."),
            422: Reply("There is no report: `invalid_model`, `run_failed` or `invalid_base`."),
        },
        body=ComparisonRequest,
        parameters=("run_id", "wait"),
    ),
    Route(
        "GET",
        "/v1/runs/{run_id}/page",
        "get_page",
        "Get the web report of a run, or a page with its progress",
        {
            200: Reply("The page.", "text/html"),
            404: _UNKNOWN_RUN,
            422: Reply("The two reports cannot be compared."),
        },
        parameters=("run_id", "base", "allow_weakened", "pending_of"),
    ),
    Route(
        "POST",
        "/v1/runs/{run_id}/cancel",
        "cancel_run",
        "Cancel a run, which then reports its unfinished obligations as unknown",
        {
            200: Reply("The run. One that had already ended is unchanged.", RunStatus),
            403: Reply("The run belongs to another submitter."),
            404: _UNKNOWN_RUN,
        },
        parameters=("run_id",),
    ),
    Route(
        "GET",
        "/v1/metrics",
        "get_project_metrics",
        "Get the Prometheus metrics of the projects and their components",
        {200: Reply("The metrics.", "text/plain")},
    ),
    Route(
        "GET",
        "/healthz",
        "get_health",
        "Check that the server responds",
        {200: Reply("The server responds.", Health), 503: Reply("The server is starting.")},
        is_public=True,
    ),
    Route(
        "GET",
        "/readyz",
        "get_readiness",
        "Check that the server can execute runs",
        {
            200: Reply("The server is ready.", Readiness),
            503: Reply("The server is draining, cannot commit, or has no worker."),
        },
        is_public=True,
    ),
    Route(
        "GET",
        "/metrics",
        "get_metrics",
        "Get the Prometheus metrics of the server",
        {200: Reply("The metrics.", "text/plain")},
        is_public=True,
    ),
    Route(
        "GET",
        "/openapi.json",
        "get_openapi",
        "Get this document",
        {200: Reply("The OpenAPI document.", dict)},
        is_public=True,
    ),
)


def build_document() -> dict[str, Any]:
    types = list(dict.fromkeys(_iter_json_types()))
    schema_list, components = msgspec.json.schema_components(types, ref_template=_SCHEMA_REFERENCE)
    schemas = dict(zip(types, schema_list, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in ROUTES:
        paths.setdefault(route.path, {})[route.method.lower()] = _build_operation(route, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "retrycheck", "version": "1", "description": build_api_description()},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _iter_json_types() -> Iterator[type]:
    yield ErrorReply
    for route in ROUTES:
        contents = (route.body, *(reply.content for reply in route.replies.values()))
        yield from (content for content in contents if isinstance(content, type))


def _build_operation(route: Route, schemas: dict[type, Any]) -> dict[str, Any]:
    def describe_content(content: type | str | None) -> dict[str, Any]:
        if isinstance(content, str):
            return {"content": {content: {"schema": {"type": "string"}}}}
        if content is None:
            return {}
        # A browser gets an error as a page.
        is_page = content is ErrorReply and route.method == "GET"
        page = describe_content("text/html")["content"] if is_page else {}
        return {"content": {"application/json": {"schema": schemas[content]}, **page}}

    replies = ({} if route.is_public else GUARD_REPLIES) | (BODY_REPLIES if route.body else {})
    operation = {
        "operationId": route.name,
        "summary": route.summary,
        "security": [] if route.is_public else [{"token": []}],
        "parameters": [PARAMETERS[name] for name in route.parameters],
        "responses": {
            str(status): {"description": reply.description, **describe_content(reply.content)}
            for status, reply in sorted((replies | route.replies).items())
        },
    }
    if route.name in ROUTE_DESCRIPTIONS:
        operation["description"] = ROUTE_DESCRIPTIONS[route.name].strip()
    if route.body:
        operation["requestBody"] = {"required": True, **describe_content(route.body)}
    return operation
