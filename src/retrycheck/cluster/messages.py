"""The messages between a scheduler and a worker.

A worker has two *short slots* for each server and one *long slot* in all. The scheduler assigns a
batch of checks or of search tasks to a free slot. After a time slice the worker reports the
finished checks, keeps the running one, and hands the rest back, so no check waits behind a slow
one. Servers compete for the long slot: the worker offers it, an assignment consumes the offer, and
a late assignment is declined.

Large values that the scheduler only forwards stay encoded, because one event loop handles them all.
"""

from typing import Annotated

import msgspec

from retrycheck.checker.tasks import CompletedWork, PendingSearch
from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.schema.values import Value
from retrycheck.slices.engines import TaskResult
from retrycheck.slices.results import LocalResult, create_unknown, end_check_early
from retrycheck.slices.searches import EngineName, SearchLimits, SearchTask

HEARTBEAT_SECONDS = 1.0

_MAX_ERROR_LENGTH = 500
# The upper bounds keep the scheduler's counts and estimates from overflowing.
_Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
_Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
_COMPLETED_WORK_DECODER = msgspec.msgpack.Decoder[CompletedWork](CompletedWork)

# The second short slot lets a small run overtake the work of a large one.
SHORT_SLOT_COUNT = 2
# The number of lowered searches that a slot keeps.
LOWERED_SEARCH_COUNT = 8


class Message(Value, frozen=True, tag=True, array_like=True):
    """The base class of the tagged messages."""


class CheckRequest(Value, frozen=True, array_like=True, gc=False):
    """`task` is an encoded `CheckTask`, and each completed search an encoded `CompletedWork`."""

    task: msgspec.Raw
    completed_searches: dict[bytes, msgspec.Raw]


class TasksSearched(Message, frozen=True):
    """The results of a prefix of the tasks. `lowering_seconds` is 0 for a cached engine."""

    results: list[TaskResult]
    lowering_seconds: _Seconds
    search_seconds: _Seconds


class TasksDeclined(Message, frozen=True):
    """Another server took the long slot first."""


class CheckFinished(Message, frozen=True):
    """`result` is an encoded `LocalResult`."""

    result: msgspec.Raw


class CheckSuspended(Message, frozen=True):
    """A `PendingSearch`, with its search encoded and only the new `completed_searches`."""

    key: bytes
    scenario_search: msgspec.Raw
    engine: EngineName
    limits: SearchLimits
    list_count: _Count
    prefix: TasksSearched
    tasks: list[SearchTask]
    completed_searches: dict[bytes, msgspec.Raw]
    interim_result: LocalResult | None = None


class ItemFailed(Message, frozen=True):
    error: str


CheckOutcome = CheckFinished | CheckSuspended | ItemFailed
TasksOutcome = TasksSearched | TasksDeclined | ItemFailed


class RunChecks(Message, frozen=True):
    """Each of `requests` gets `check_seconds` of search."""

    assignment_id: int
    requests: list[CheckRequest]
    check_seconds: float
    slice_seconds: float


class SearchTasks(Message, frozen=True):
    """`scenario_search` is an encoded `ScenarioSearch`. The tasks together get `seconds`."""

    assignment_id: int
    search_key: bytes
    scenario_search: msgspec.Raw
    tasks: list[SearchTask]
    is_long: bool
    seconds: float


class StartLease(Message, frozen=True):
    assignment_id: int


class StopAssignment(Message, frozen=True):
    """Interrupts search tasks, which are then reported as usual, or ends a grant."""

    assignment_id: int


class LeasePayload(Message, frozen=True):
    assignment_id: int
    payload: bytes


class ServerList(Message, frozen=True):
    """The first message of a server, which it repeats when it changes.

    `addresses` has the workers' address of each server of its version, by name.
    """

    own_name: str
    addresses: dict[str, str]


class Notice(Message, frozen=True):
    """A hint for the other servers, which a worker forwards to them. It can be lost."""

    has_queued_runs: bool
    ended_run_ids: list[str]
    slow_task_keys: list[bytes] = []


class ServerHeartbeat(Message, frozen=True):
    """The reply to a `WorkerHeartbeat`. A server that `is_starved` asks for the highest rank."""

    needs_long_slots: bool
    is_starved: bool = False


class WorkerHeartbeat(Message, frozen=True):
    pass


class LongSlotOffered(Message, frozen=True):
    pass


class BatchReport(Message, frozen=True):
    """`outcomes` covers the first unreported checks, and `running_count` more are in progress.

    The checks after those are handed back. `seconds` is the time since the previous report.
    """

    assignment_id: int
    outcomes: list[CheckOutcome]
    running_count: _Count
    seconds: _Seconds


class TasksReport(Message, frozen=True):
    """The only report of a `SearchTasks`. The tasks without a result are handed back."""

    assignment_id: int
    outcome: TasksOutcome


class TasksProgress(Message, frozen=True):
    """The number of states that the running task of an assignment has explored."""

    assignment_id: int
    state_count: _Count


class LeaseAccepted(Message, frozen=True):
    assignment_id: int


class LeaseEnded(Message, frozen=True):
    """The worker declined the grant, or its part of the partitioned search failed."""

    assignment_id: int


class LeaseRecalled(Message, frozen=True):
    """Another server is entitled to the long slot."""

    assignment_id: int


class Draining(Message, frozen=True):
    """The worker takes no more work. The server disconnects it when its slots are free."""


ServerMessage = (
    RunChecks
    | SearchTasks
    | StartLease
    | StopAssignment
    | LeasePayload
    | ServerHeartbeat
    | ServerList
    | Notice
)
WorkerReport = (
    WorkerHeartbeat
    | LongSlotOffered
    | BatchReport
    | TasksReport
    | TasksProgress
    | LeaseAccepted
    | LeaseEnded
    | LeaseRecalled
    | LeasePayload
    | Draining
    | Notice
)

# A worker answers the first `ServerList` with its `WorkerInfo`, unless it serves that server.
SERVER_LIST_DECODER = msgspec.msgpack.Decoder(ServerList)
WORKER_INFO_DECODER = msgspec.msgpack.Decoder(WorkerInfo)
SERVER_MESSAGE_DECODER: msgspec.msgpack.Decoder[ServerMessage] = msgspec.msgpack.Decoder(
    ServerMessage
)
WORKER_REPORT_DECODER: msgspec.msgpack.Decoder[WorkerReport] = msgspec.msgpack.Decoder(WorkerReport)


def encode_raw(value: object) -> msgspec.Raw:
    return msgspec.Raw(msgspec.msgpack.encode(value))


def decode_completed_searches(request: CheckRequest) -> dict[bytes, CompletedWork]:
    return {
        key: _COMPLETED_WORK_DECODER.decode(result)
        for key, result in request.completed_searches.items()
    }


def encode_outcome(request: CheckRequest, result: LocalResult | PendingSearch) -> CheckOutcome:
    if isinstance(result, LocalResult):
        return CheckFinished(encode_raw(result))
    return CheckSuspended(
        key=result.key,
        scenario_search=encode_raw(result.scenario_search),
        engine=result.scenario_search.engine,
        limits=result.scenario_search.limits,
        list_count=result.engine.list_count,
        prefix=TasksSearched(result.results, 0.0, result.search_seconds),
        tasks=result.tasks,
        completed_searches={
            key: encode_raw(completed)
            for key, completed in result.completed_searches.items()
            if key not in request.completed_searches
        },
        interim_result=result.interim_result,
    )


def encode_fault(cause: str, interim_result: LocalResult | None = None) -> msgspec.Raw:
    effect = "prevented a verdict" if interim_result is None else "ended the check"
    unknown = create_unknown("fault", f"A fault {effect}: {cause}.")
    return encode_raw(end_check_early(unknown, interim_result))


def describe_error(error: BaseException) -> str:
    """Name `error` in a short string that is valid UTF-8, whatever its arguments hold."""
    return repr(error)[:_MAX_ERROR_LENGTH]
