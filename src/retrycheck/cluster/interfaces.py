"""What the scheduler and the workers offer to the partitioned search, and what it offers them.

The coordinator of a partitioned search runs in the scheduler's event loop and holds a *lease*: a
changing set of workers whose long slot, with its memory, belongs to that search alone. Control
messages travel on the scheduler's connections. During one grant of one worker they arrive in order
and at most once, and they are lost only if `WorkerLost` follows.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, Protocol

from retrycheck.cluster.credentials import Credentials
from retrycheck.cluster.transport import Connection
from retrycheck.schema.values import Value
from retrycheck.slices.engines import TaskResult
from retrycheck.slices.searches import ScenarioSearch, SearchTask


class CoreGroup(Value, frozen=True):
    """Workers with an equal group compete for the same `core_count` cores."""

    id: str
    core_count: int


class WorkerInfo(Value, frozen=True):
    """`worker_id` is unique to one process. Workers with equal `machine_id` fail together.

    `peer_address` accepts connections from other workers. `memory_bytes` is the memory that a long
    or partitioned search may use. A worker without a `core_group` has a core of its own.
    """

    worker_id: str
    machine_id: str
    peer_address: str
    memory_bytes: int
    core_group: CoreGroup | None = None


class PartitionedTask(Value, frozen=True):
    """One task of a search. `search_key` hashes `scenario_search` and the key of its check."""

    search_key: bytes
    scenario_search: ScenarioSearch
    search_task: SearchTask


class WorkerGranted(Value, frozen=True):
    """`PartitionHost.serve_lease` has started on `worker`. A worker can be granted again."""

    worker: WorkerInfo


class WorkerLost(Value, frozen=True):
    """The worker died or fell silent. If it is alive, its `serve_lease` is cancelled later."""

    worker_id: str


class WorkerRecalled(Value, frozen=True):
    """The worker is draining, or exceeds the fair share of this lease: release it when possible."""

    worker_id: str


class WorkerMessage(Value, frozen=True):
    worker_id: str
    payload: bytes


LeaseEvent = WorkerGranted | WorkerLost | WorkerRecalled | WorkerMessage


IncidentKind = Literal["restart", "slow_machine", "overdue_checkpoint"]


class WorkerLease(Protocol):
    """The coordinator's end. The lease ends, and frees its workers, when the search returns."""

    def request_workers(self, worker_count: int) -> None:
        """Set the number of workers to hold, initially 0. They are granted as they become free."""

    def release_worker(self, worker_id: str) -> None:
        """Return a worker. No event of this grant is queued afterwards."""

    def send_message(self, worker_id: str, payload: bytes) -> None:
        """Queue `payload` for a worker. It is discarded if the lease does not hold the worker."""

    async def receive_event(self) -> LeaseEvent:
        """Return the next event. Cancellation loses no event."""

    def get_worker_limit(self) -> int:
        """Return the number of connected workers that leases may hold, free or not."""

    def raise_worker_limit(self) -> bool:
        """Add standby workers for their memory, until the lease ends. Return false without any."""

    def report_progress(self, state_count: int, frontier_count: int) -> None: ...

    def report_incident(self, kind: IncidentKind) -> None:
        """Count something that slows the search and that an operator should look into."""


# Returns the records of all partitions. It is cancelled when no check needs the task any more.
PartitionedSearch = Callable[[PartitionedTask, WorkerLease], Awaitable[TaskResult]]


class LeaseChannel(Protocol):
    """The worker's end of one grant."""

    def send_message(self, payload: bytes) -> None: ...

    async def receive_message(self) -> bytes:
        """Return the next payload. Cancellation loses no payload."""

    async def yield_core(self) -> None:
        """Call it between steps. It lets the event loop run, and pauses while short work runs."""


@dataclass(frozen=True)
class WorkerEnvironment:
    """`data_directory` belongs to this process, and to its successor after a restart."""

    worker: WorkerInfo
    credentials: Credentials | None
    data_directory: Path


class PartitionHost(Protocol):
    """The resident part of the partitioned search in a worker process.

    Its methods run in the event loop that sends the heartbeats, so they must not block it.
    """

    async def serve_lease(self, channel: LeaseChannel) -> None:
        """Serve one grant until it is cancelled. The coordinator sees a return as `WorkerLost`."""

    async def serve_peer(self, connection: Connection) -> None:
        """Serve a connection that was made to `WorkerInfo.peer_address`."""
