"""The requests between a server and its planners. Each docstring names the type of the reply."""

import msgspec

from retrycheck.pipeline.interfaces import CacheEntry
from retrycheck.schema.options import RunOptions
from retrycheck.schema.policy import Owners
from retrycheck.service.storage.reports import ReportPages
from retrycheck.service.storage.runs import Ownership


class Request(msgspec.Struct, frozen=True, tag=True, array_like=True):
    pass


class ExecuteRun(Request, frozen=True):
    """`Outcome`. With a `fault_reason`, every obligation is unknown and nothing is checked.

    The deadline counts from `start_time`, on the monotonic clock that the two processes share.
    `frames` holds the blobs that came with the submission, which saves asking for them. The outcome
    carries those chunks of `damaged_digests` that the report has, which repairs them.
    With `ownership`, a component that declares something for another makes the run invalid.
    `head_manifest` is that of the run's base, which it would replace. Later runs are likely to be
    edits of one that `is_base`. If it `may_fork`, long computations use further cores.
    A run that `is_stand_in` starts no check. If its base lacks one of `overdue_checks`, or of
    `recent_overdue_checks`, which are of any run, it skips each check that the base lacks.
    A run that `is_overdue` has held a planner past its end, and is only loaded, for its report.
    """

    run_key: str
    submitter: str
    manifest: bytes
    options: RunOptions
    deadline_seconds: float
    start_time: float
    is_cancelled: bool
    fault_reason: str | None
    frames: dict[bytes, bytes]
    damaged_digests: frozenset[bytes]
    overdue_checks: bytes
    has_peer_servers: bool
    earlier_outage_seconds: float = 0.0
    ownership: Ownership | None = None
    head_manifest: bytes = b""
    total_outage_seconds: float = 0.0
    is_base: bool = False
    may_use_snapshot: bool = True
    may_fork: bool = True
    is_overdue: bool = False
    owners: Owners = Owners()
    is_stand_in: bool = False
    recent_overdue_checks: bytes = b""


class PreloadModel(Request, frozen=True):
    """`None`. Loads and plans a model and reads its cached results, but runs no check."""

    manifest: bytes
    options: RunOptions


class HasSnapshot(Request, frozen=True):
    """`bool`: whether the store has a snapshot for `model`, or the model needs none."""

    model: PreloadModel


class WaitForSnapshot(Request, frozen=True):
    """`None`, once the planner has stored any snapshot that it is writing."""


class ValidateModel(Request, frozen=True):
    """`list[Diagnostic] | None`: the errors of a model, or `None` if its files are damaged.

    The files that start with one of `restricted_prefixes` are a component that may change only its
    own declarations. `head_manifest` is the model that this one would replace.
    """

    manifest: bytes
    frames: dict[bytes, bytes]
    restricted_prefixes: list[str]
    head_manifest: bytes = b""
    owners: Owners = Owners()


class RemoveCopies(Request, frozen=True):
    """`dict[str, bytes]`: the files of a new head that change, as `copies.list_copies` says."""

    manifest: bytes
    frames: dict[bytes, bytes]
    head_manifest: bytes
    components: list[str]
    owners: dict[str, dict[str, str]]


class ForkPlanner(Request, frozen=True):
    """`int`: the process ID of a copy of the planner, which has its memos but none of its runs.

    The `PlannerSockets` of the copy precede this request, on the descriptor socket.
    """


class SkipInheritedChecks(Request, frozen=True):
    """`None`. The run stops waiting for those of `task_keys` that the model `base` needs too.

    Without `task_keys`, that applies to all its checks.
    """

    run_key: str
    task_keys: set[bytes] | None
    base: PreloadModel


class CancelRun(Request, frozen=True):
    """`None`."""

    run_key: str


class GetVersion(Request, frozen=True):
    """`str`: the checker version."""


class GetProgress(Request, frozen=True):
    """`dict[str, CheckProgress]`, by run key."""

    # The length of all outages of the store that the server has measured.
    outage_seconds: float


class CheckProgress(msgspec.Struct, frozen=True, array_like=True):
    """`task_keys` is a bounded sample of the running checks."""

    check_count: int = 0
    running_count: int = 0
    task_keys: list[bytes] = []


PlannerRequest = (
    ExecuteRun
    | PreloadModel
    | HasSnapshot
    | WaitForSnapshot
    | ValidateModel
    | RemoveCopies
    | ForkPlanner
    | SkipInheritedChecks
    | CancelRun
    | GetVersion
    | GetProgress
)


class RunPlanned(Request, frozen=True):
    """A notification: the run is loaded and planned, so the planner can start another."""

    run_key: str


class GetFrames(Request, frozen=True):
    """`dict[bytes, bytes] | None`: the frames of the blobs `digests`, unless one is damaged."""

    digests: list[bytes]


class GetEntries(Request, frozen=True):
    """`list[CacheEntry]`."""

    keys: list[bytes]


class PutEntries(Request, frozen=True):
    """`dict[int, CacheEntry]`: by index, the committed entries that differ from `entries`."""

    entries: list[CacheEntry]
    should_replace: bool


class FindMissingChunks(Request, frozen=True):
    """`list[bytes]`: the digests of the chunks that are not durably stored."""

    pages: ReportPages


class GetInterimResults(Request, frozen=True):
    """`dict[bytes, LocalResult]`: by task key, the disproofs that unfinished checks have found."""

    task_keys: list[bytes]


ServerRequest = GetFrames | GetEntries | PutEntries | FindMissingChunks | GetInterimResults
