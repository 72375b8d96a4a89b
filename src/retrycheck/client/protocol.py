"""The messages of the HTTP API, version 1, shared by the client and the server.

A reply may gain members in a later release, so only requests forbid unknown members.
"""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from retrycheck.client.limits import (
    DEFAULT_DEADLINE_SECONDS,
    MAX_ANCESTOR_COUNT,
    MAX_DEADLINE_SECONDS,
    MAX_LABEL_COUNT,
    MAX_LISTED_RUN_COUNT,
    MAX_MANIFEST_PAGE_COUNT,
    MAX_TEXT_WIDTH,
    MAX_WAIT_SECONDS,
)
from retrycheck.client.names import check_label, check_name
from retrycheck.files import MAX_FILE_COUNT
from retrycheck.report.settings import DEFAULT_TEXT_WIDTH, Outcome
from retrycheck.schema.options import RunOptions
from retrycheck.schema.pending import PendingNames
from retrycheck.schema.policy import Policy

# The SHA-256 digest of some content, in lowercase hexadecimal. `$` alone accepts a final newline.
HexDigest = Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)]
Blobs = Annotated[dict[HexDigest, bytes], Meta(max_length=MAX_FILE_COUNT)]
Labels = Annotated[dict[str, str], Meta(max_length=MAX_LABEL_COUNT)]
ListedRunCount = Annotated[int, Meta(ge=1, le=MAX_LISTED_RUN_COUNT)]
WaitSeconds = Annotated[float, Meta(ge=0, le=MAX_WAIT_SECONDS)]
ManifestPage = list[tuple[str, HexDigest]]
CommitId = Annotated[str, Meta(pattern=r"^[0-9A-Za-z._-]+$", max_length=64)]

# This label names the commit of a publication that has no `revision`.
COMMIT_LABEL = "commit"

RunState = Literal["queued", "running", "finished", "invalid", "failed"]


class RunRequest(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """Files, given either as `files` or as `manifest`, and the settings of the run of them.

    - `files`: the text of each file, by name
    - `manifest`: the SHA-256 digests of the manifest's pages, in order
    - `blobs`: the pages and files that the service lacks, by digest
    - `deadline_seconds`: after this time, unfinished obligations are unknown. Planning counts, and
      outages of the store do not. The wait in the queue counts only toward a deadline below the
      default. An interrupted run gets the lost time again, up to twice the deadline in all, and
      up to 110 s unless the deadline is above the default
    - `labels`: keys and values by which a listing finds the run
    """

    files: Annotated[dict[str, str], Meta(max_length=MAX_FILE_COUNT)] | None = None
    manifest: Annotated[list[HexDigest], Meta(max_length=MAX_MANIFEST_PAGE_COUNT)] | None = None
    blobs: Blobs = {}
    options: RunOptions = RunOptions()
    deadline_seconds: Annotated[float, Meta(gt=0, le=MAX_DEADLINE_SECONDS)] = (
        DEFAULT_DEADLINE_SECONDS
    )
    labels: Labels = {}

    def __post_init__(self) -> None:
        for key, value in self.labels.items():
            check_label(key, value)


class Submission(RunRequest):
    """A model to check. The files are the whole model, unless `project` or `is_partial` is set.

    - `project`, `component`: the files replace those of this component in the project's head at the
      time of admission. The base is then a run of that head, with the same options
    - `base`: the run to compare with. It excludes `project`
    - `is_partial`: the files are added to those of `base`, or replace them
    - `removed`: with `is_partial`, the files of `base` to leave out
    """

    project: str | None = None
    component: str | None = None
    base: str | None = None
    is_partial: bool = False
    removed: Annotated[list[str], Meta(max_length=MAX_FILE_COUNT)] = []

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.project is not None and self.component is not None and self.base is None:
            check_name("project", self.project)
            check_name("component", self.component)
        elif self.project is not None or self.component is not None:
            raise ValueError("`project` and `component` need each other, and exclude `base`")
        if (self.removed and not self.is_partial) or (self.is_partial and self.base is None):
            raise ValueError("`removed` needs `is_partial`, which needs `base`")


class Revision(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A commit, its Unix time, and the nearest `ancestors` that the client knows."""

    commit: CommitId
    committed_at: Annotated[int, Meta(ge=0)]
    ancestors: Annotated[list[CommitId], Meta(max_length=MAX_ANCESTOR_COUNT)] = []


class Publication(RunRequest):
    """The new files of a component.

    - `is_removal`: remove the component from the head. The publication then has no files
    - `revision`: the commit of the files. Without it, the label `commit` names the commit
    - `allow_older`: publish even if a later commit of the component was published
    """

    is_removal: bool = False
    revision: Revision | None = None
    allow_older: bool = False


class Upload(msgspec.Struct, forbid_unknown_fields=True):
    """Manifest pages and files for a later submission, by digest."""

    blobs: Blobs


class ExcerptRequest(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """The services that an excerpt covers, at least.

    - `services`: these services
    - `base`: the services in which the report differs from that of this run
    - `include_unproven`: the services that have an obligation that is not proven
    """

    services: list[str] = []
    base: str | None = None
    include_unproven: bool = False


class EncodedExcerpt(msgspec.Struct):
    """`report` and `base` are reports without the services that are not in `services`.

    `base_id` is the run of `base`: the requested one, or its stand-in.
    """

    services: list[str]
    report: msgspec.Raw
    base: msgspec.Raw = msgspec.Raw(b"null")
    base_id: str | None = None


class ComparisonRequest(msgspec.Struct, forbid_unknown_fields=True):
    """How to show the changes against a base, or without one the report.

    - `base`: the run to compare with. Without it, `format` must be `text` or `markdown`, and
      `is_verbose` false
    - `allow_weakened`: weakenings do not decide the outcome
    - `model_root`, `file_prefix`: `model_root` replaces `file_prefix` in the names of files
    - `page_url`: a link to include
    - `notices`: sentences to include
    - `width`: of text, in columns
    - `has_color`: text has ANSI colors
    - `is_verbose`: text explains every finding
    """

    base: str | None = None
    format: Literal["text", "markdown", "github", "json"] = "text"
    allow_weakened: bool = False
    model_root: str = ""
    file_prefix: str = ""
    page_url: str | None = None
    notices: tuple[str, ...] = ()
    width: Annotated[int, Meta(ge=1, le=MAX_TEXT_WIDTH)] = DEFAULT_TEXT_WIDTH
    has_color: bool = False
    is_verbose: bool = False

    def __post_init__(self) -> None:
        if self.base is None and (self.format in ("github", "json") or self.is_verbose):
            raise ValueError("without `base`, `format` must be text or markdown, and not verbose")


class ComparisonReply(msgspec.Struct):
    """The rendered changes, and the outcome of the gate.

    - `base_id`: the requested base, or its stand-in
    - `outcome`: `proven` if the gate passes. The exit code of the client is 0 for that, 1 for
      `disproven`, 3 for `unknown` and 4 for `incomplete`
    - `summary`: one line
    - `output`: in the format `json`, it encodes an object with `comparison` and any `rollout`
    """

    base_id: str | None
    outcome: Outcome
    summary: str
    obligation_count: int
    output: str


class RunProgress(msgspec.Struct, frozen=True):
    """How far a running run is.

    `state_count` covers its large searches so far, and the later members those that are running.
    """

    elapsed_seconds: float
    check_count: int
    completed_check_count: int
    state_count: int
    states_per_second: float
    frontier_count: int
    worker_count: int


class RunStatus(msgspec.Struct, frozen=True, omit_defaults=True):
    """A run.

    - `state`: `queued` waits for a server or an equal run, also after its server has failed.
      `finished` has a report, which lists every obligation and never changes. `invalid` has an
      invalid model. `failed` has damaged files, or the checker crashed while it loaded them
    - `submitted_at`, `finished_at`: seconds since the Unix epoch
    - `is_cancelled`: such a run still finishes, with its unfinished obligations unknown
    - `model_hash`: identifies the model of a finished run
    - `progress`: of a running run
    - `error`: for `invalid`, all diagnostics, and for `failed`, the reason
    - `base`: the run to compare with: that of the head before this change, or the `base` of the
      submission
    - `pending_components`: those with a publication that the head lacked when the run was submitted
    - `gate`: the outcome against `base`. It is set only in a listing that asks for it
    - `is_weakened`: `gate` is `unknown` only for weakenings, so `--allow-weakened` passes the run
    """

    id: str
    state: RunState
    submitter: str
    checker_version: str
    submitted_at: float
    is_cancelled: bool
    finished_at: float | None = None
    model_hash: str | None = None
    progress: RunProgress | None = None
    error: str | None = None
    labels: dict[str, str] = {}
    base: str | None = None
    project: str | None = None
    component: str | None = None
    is_publication: bool = False
    pending_components: list[str] = []
    has_policy: bool = False
    gate: Outcome | None = None
    is_weakened: bool = False

    @property
    def has_ended(self) -> bool:
        return self.state not in ("queued", "running")

    @property
    def error_code(self) -> str:
        """The code of the refusal to send the report of a run that has `error`."""
        return "invalid_model" if self.state == "invalid" else "run_failed"


def describe_gate(outcome: Outcome, is_weakened: bool) -> str:
    """The service does not know whether a job has allowed the weakenings of its run."""
    if is_weakened:
        return "weakened"
    return {"proven": "passed", "incomplete": "incomplete"}.get(outcome, f"failed: {outcome}")


class RunList(msgspec.Struct, frozen=True):
    """The newest run is first. If `has_more`, pass the last run's `id` as `before` to continue."""

    runs: list[RunStatus]
    has_more: bool


class RunFiles(msgspec.Struct, frozen=True):
    """The content of each file of a run, by name."""

    files: dict[str, bytes]


class RunPendingNames(msgspec.Struct, frozen=True):
    """The names in the files of each pending component, or `null` if they are unavailable."""

    components: dict[str, PendingNames | None]


class ComponentStatus(msgspec.Struct, frozen=True, omit_defaults=True):
    """The latest publication of a component.

    With `error` it is *pending*: it would make the model invalid, so the head keeps the earlier
    files of the component, if any. It enters with the first publication that makes it valid.
    With `review_run` it is valid, but the policy holds it for the regressions of that run.
    """

    name: str
    publisher: str
    published_at: float
    error: str | None = None
    review_run: str | None = None


class ProjectStatus(msgspec.Struct, frozen=True, omit_defaults=True):
    """`version` counts the publications. `run` checks the head, unless the head has no file."""

    name: str
    version: int
    components: list[ComponentStatus]
    run: str | None = None
    policy: Policy | None = None


class PublicationStatus(msgspec.Struct, frozen=True, omit_defaults=True):
    """A saved publication, which gave its project the version `version`.

    With `error` it is pending, as in `ComponentStatus`. Otherwise it is in the head. `run` checks
    the new head, unless that has no file or the publication is pending. `released` are the
    pending components that entered with `run`. The reply to a retry lacks them.
    """

    project: str
    component: str
    version: int
    run: RunStatus | None = None
    error: str | None = None
    review_run: str | None = None
    released: list[str] = []


class ApprovalStatus(msgspec.Struct, frozen=True, omit_defaults=True):
    """`approver` has approved `change_count` changes. `open_changes` need other approvers.

    `publication` is set if the content of the run was pending, and has been decided again.
    """

    run_id: str
    approver: str
    change_count: int
    open_changes: list[str]
    publication: PublicationStatus | None = None


class ErrorReply(msgspec.Struct, frozen=True, omit_defaults=True):
    """`missing` accompanies the code `missing_content`, and lists the digests to upload."""

    code: str
    message: str
    retry_after_seconds: int | None = None
    missing: list[str] = []
