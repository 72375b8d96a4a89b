"""The prose of the OpenAPI document, in Markdown. docs/reference/api.md is generated from it."""

from retrycheck import files
from retrycheck.client import limits
from retrycheck.service.http import throttle

# Each has the status, the codes, and what a client should do.
ERROR_CODES = (
    (400, "invalid_request", "Correct the request."),
    (401, "unauthorized", "Send a token that is known, and neither revoked nor expired."),
    (403, "forbidden", "Use a token with the scope, or of the submitter that the message names."),
    (404, "not_found", "Correct the run, the project or the component."),
    (408, "request_timeout", "Retry."),
    (409, "missing_content", "Upload the blobs in `missing`, and repeat the request."),
    (411, "length_required", "Send `Content-Length`."),
    (413, "limit_exceeded", "Stay within the limit that the message names."),
    (422, "invalid_model", "Correct the errors in the message."),
    (422, "invalid_base", "Compare with a base whose model is valid."),
    (422, "idempotency_key_reused", "Use a new key for a different request."),
    (422, "stale_publication", "A later commit was published. Set `allow_older` to go back."),
    (422, "not_approvable", "The run needs no approval, or breaks the policy."),
    (422, "run_failed", "Submit the files again. If that fails too, the checker has a bug."),
    (422, "outdated_client", "Upgrade the client."),
    (422, "damaged_data", "Stored data is damaged. Tell the operator."),
    (429, "share_exceeded", "Retry. The submitter holds its share of a shared limit."),
    (429, "rate_exceeded", "Retry. The submitter sends too many requests."),
    (500, "internal_error", "Retry."),
    (503, "overloaded", "Retry, also on another server. A shared limit is exhausted."),
    (503, "unavailable", "Retry, also on another server."),
    (503, "data_lost", "Retry, also on another server. The store lacks an acknowledged write."),
)

ROUTE_DESCRIPTIONS = {
    "submit_run": """
To upload only what changed, send `base` with `is_partial`, or else a `manifest`. For a manifest,
sort the files by name in code point order, and split that list into pages in any way. A page is a
JSON array of `[name, digest]` pairs, with SHA-256 digests in lowercase hexadecimal. The reply 409
lists the digests that the service lacks, first pages and then files, and stores nothing. Send all
of them in `blobs` or to `/v1/blobs`, and submit again.

A submission with the files, options and checker version of a finished run finishes at once, with
the same report. That does not apply with `use_cache: false`, if a deadline, a cancellation or a
fault left an unknown in that report, or if the ownership of a project's declarations has to be
checked. Unfinished runs with equal files, options and deadline share one execution: one is
`running`, and the others stay `queued`. Cancelling one of them affects no other.
""",
    "publish_component": """
The first publication creates the project. The publications of a project take effect one at a time,
on whichever servers they arrive. Under a policy, the reply is 503 until the new head is checked.
""",
    "get_project_summary": "The reply is 503 until the head is checked and counted.",
    "get_report": """
With `Accept-Encoding: zstd`, a report or an excerpt arrives as a stream of several Zstandard
frames.
""",
    "get_excerpt": """
An excerpt is a report without the obligations and summaries of the other services. It has only the
entries of `exposed_steps`, `exempt_steps`, `unchecked_steps` and `blocker_set_ids` that concern its
services or differ from the base, and the `blocker_sets` that these cite. Its other members are
those of the whole report. With `base`, each omitted service is equal in the two reports, so a
comparison of the excerpts finds every change.

Send a `User-Agent` of your own. A request with `base` is taken for one of an earlier client if it
has the `User-Agent` of another release of retrycheck, or none and exactly `Accept-Encoding: zstd`.
Those clients miss some regressions, so the server then compares the reports too. For a regression
it adds an unknown obligation of `retrycheck.outdated-client` to the excerpt, and for a weakening
without a policy to that of the base. If `select` would hide it, the reply is 422, as it is for an
invalid base without a `User-Agent`.
""",
    "get_comparison": """
Repeat the same request while the reply is 202. If the base lacks what `select` matches, the reply
is 400.
""",
    "get_page": "Without `base`, the page compares with the run's own base.",
}


def build_api_description() -> str:
    error_rows = "\n".join(f"| {row[0]} | `{row[1]}` | {row[2]} |" for row in ERROR_CODES)
    limit_rows = "\n".join(f"| {subject} | {value} |" for subject, value in _list_limits())
    return f"""
Any server answers for any run. Bodies are JSON. A request with an unknown member is refused, and a
reply can gain members in a later release. A member with a default can be absent from a reply.

## Authentication

Send `Authorization: Bearer TOKEN`. A `GET` also accepts the token as the password of basic
authentication, with any user name, so that a browser can sign in. Every token may read every run.
Submitting and publishing need a scope, and only the submitter of a run may cancel it.

## Errors

An error has a `code` and a `message`. One that is worth retrying also has `retry_after_seconds` and
the header `Retry-After`. A `GET` that accepts `text/html` gets the error as a page.

| Status | Code | What to do |
|---|---|---|
{error_rows}

## Limits

| Limit | Value |
|---|---|
{limit_rows}

Of a shared limit, a submitter may hold as much as is still free, which is half of it when alone.
Beyond that it gets 429, and when nothing is free everyone gets 503. After a burst of
{throttle.RETRY_BURST_COUNT:,} refused writes, a server lengthens its retry hints, up to
{throttle.MAX_RETRY_AFTER_SECONDS} s. At its limits on connections, a server closes the one that has
been idle or waiting for the longest time, so a client must be ready to connect again.
"""


def _list_limits() -> list[tuple[str, str]]:
    return [
        (
            "Request body",
            f"{_format_size(limits.MAX_REQUEST_BYTES)}, with `Content-Length` and without "
            "`Content-Encoding`",
        ),
        ("JSON strings in a request body", f"{limits.MAX_REQUEST_STRING_COUNT:,}"),
        ("Body of a request for an excerpt", _format_size(limits.MAX_EXCERPT_REQUEST_BYTES)),
        ("Body of a request for a comparison", _format_size(limits.MAX_COMPARISON_REQUEST_BYTES)),
        ("Time to send a body, or to read 256 KiB of a reply", "120 s"),
        ("File", _format_size(files.MAX_FILE_BYTES)),
        ("Model", f"{_format_size(files.MAX_MODEL_BYTES)}, in {files.MAX_FILE_COUNT:,} files"),
        (
            "File name",
            f"{limits.MAX_FILE_NAME_LENGTH:,} characters; relative, without an empty, `.` or `..` "
            "component",
        ),
        (
            "Manifest",
            f"{limits.MAX_MANIFEST_PAGE_COUNT:,} pages of "
            f"{_format_size(limits.MAX_MANIFEST_PAGE_BYTES)}, and "
            f"{_format_size(limits.MAX_MANIFEST_BYTES)} of new pages in one submission",
        ),
        ("`options`", _format_size(limits.MAX_OPTIONS_BYTES)),
        ("`deadline_seconds`", f"{limits.MAX_DEADLINE_SECONDS:,.0f}"),
        ("`width` of a comparison", str(limits.MAX_TEXT_WIDTH)),
        ("`ancestors` of a revision", str(limits.MAX_ANCESTOR_COUNT)),
        (
            "Name of a project, a component or a label",
            f"{limits.MAX_NAME_LENGTH} ASCII letters, digits, `.`, `_` and `-`, starting with a "
            "letter or a digit",
        ),
        (
            "Labels of a run",
            f"{limits.MAX_LABEL_COUNT}, each with a value of {limits.MAX_LABEL_VALUE_LENGTH} "
            "printable characters",
        ),
        (
            "Requests of one submitter to one server",
            f"{throttle.REQUESTS_PER_SECOND:,} a second, in bursts of "
            f"{throttle.REQUEST_BURST_COUNT:,}",
        ),
        ("Connections to one server", "5,120, or half of its limit on open files"),
        ("Comparisons in progress on one server", "512"),
        (
            "Requests in progress on one server (shared)",
            f"{_format_size(throttle.IN_PROGRESS_BYTES)}, each counted as its body plus "
            f"{_format_size(throttle.REQUEST_OVERHEAD_BYTES)}; four fifths of the connections",
        ),
        (
            "Submissions, publications and uploads in progress on one server (shared)",
            str(throttle.IN_PROGRESS_WRITE_COUNT),
        ),
        (
            "Unfinished runs (shared)",
            "as many as the cluster ends in 30 s, and at most `--queue-capacity`. It is at least "
            "200, or at least 20 after a run has waited for 15 s",
        ),
    ]


def _format_size(byte_count: int) -> str:
    return f"{byte_count >> 20} MiB" if byte_count >= 2**20 else f"{byte_count >> 10} KiB"
