"""The asyncio adapter of the scheduler: it owns the sockets, the timer and the futures."""

import asyncio
import contextlib
import itertools
import logging
import secrets
from collections.abc import Callable, Iterable, Iterator

import msgspec

from retrycheck.cluster import transport
from retrycheck.cluster.credentials import Credentials
from retrycheck.cluster.interfaces import (
    IncidentKind,
    LeaseEvent,
    PartitionedSearch,
    PartitionedTask,
    WorkerLease,
)
from retrycheck.cluster.limits import raise_open_file_limit
from retrycheck.cluster.messages import (
    HEARTBEAT_SECONDS,
    WORKER_INFO_DECODER,
    WORKER_REPORT_DECODER,
    Notice,
    ServerList,
    describe_error,
    encode_fault,
)
from retrycheck.cluster.scheduling.fairness import Flow
from retrycheck.cluster.scheduling.instructions import (
    CancelPartitionedSearch,
    DeliverLeaseEvent,
    DeliverResults,
    DisconnectWorker,
    Instruction,
    KeyedResult,
    KeyedTask,
    SendMessage,
    StartPartitionedSearch,
)
from retrycheck.cluster.scheduling.leases import Lease
from retrycheck.cluster.scheduling.scheduler import Scheduler
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.cluster.statistics import PoolStatistics, SearchProgress
from retrycheck.cluster.transport import Connection, Listener, TransportError
from retrycheck.slices.engines import TaskResult
from retrycheck.slices.results import LocalResult

_LOGGER = logging.getLogger(__name__)

ResultCallback = Callable[[list[KeyedResult]], None]


class WorkerPool:
    """The workers that are connected to one server. Checks wait while there is none."""

    def __init__(
        self, partitioned_search: PartitionedSearch, settings: SchedulerSettings | None = None
    ) -> None:
        self._partitioned_search = partitioned_search
        self._scheduler = Scheduler(settings or SchedulerSettings())
        self._listener: Listener | None = None
        self._connections: dict[str, Connection] = {}
        self._leases: dict[int, _PoolLease] = {}
        self._searches: dict[int, asyncio.Task[None]] = {}
        self._streams: dict[Flow, CheckStream] = {}
        self._timer: asyncio.Task[None] | None = None
        self._is_flush_scheduled = False
        self._closing_result: msgspec.Raw | None = None
        self.handle_notice: Callable[[Notice], None] = lambda _: None
        self._server_list = ServerList(secrets.token_hex(8), {})

    async def listen(self, address: str, credentials: Credentials | None) -> str:
        """Accept workers on `address`, and return it with the actual port."""
        raise_open_file_limit()
        self._listener = await transport.listen(address, credentials, self._serve_worker)
        self._timer = asyncio.create_task(self._send_ticks())
        return self._listener.address

    async def close(self, reason: str = "the scheduler was stopped") -> None:
        """Disconnect the workers. Unfinished and later checks are unknown, naming `reason`."""
        if self._closing_result is not None:
            return
        self._closing_result = encode_fault(reason)
        self._flush_instructions()
        tasks = [*self._searches.values(), *filter(None, [self._timer])]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self._listener:
            await self._listener.close()

    def announce_servers(self, server_list: ServerList) -> None:
        if server_list != self._server_list:
            self._server_list = server_list
            for connection in self._connections.values():
                connection.send_message(server_list)

    def send_notice(self, notice: Notice) -> None:
        """Send it through one worker, an idle one if there is any."""
        idle_workers = self._scheduler.slots.iter_recently_freed_workers()
        worker_ids = itertools.chain((w.info.worker_id for w in idle_workers), self._connections)
        if connection := self._connections.get(next(worker_ids, "")):
            connection.send_message(notice)

    def open_stream(self, submitter: str, deliver_results: ResultCallback) -> "CheckStream":
        """Slots are shared evenly among submitters, and then among the streams of each."""
        return CheckStream(self, Flow(submitter), deliver_results)

    def get_progress(self, task_key: bytes) -> SearchProgress | None:
        """Return the progress of a check whose search is spread over workers, or else `None`."""
        return self._scheduler.get_progress(task_key)

    def get_interim_results(self, task_keys: Iterable[bytes]) -> dict[bytes, LocalResult]:
        """Return the disproofs of the unfinished checks that are searching for further findings."""
        return self._scheduler.get_interim_results(task_keys)

    def get_statistics(self) -> PoolStatistics:
        return self._scheduler.get_statistics()

    def mark_searches_resumable(self) -> None:
        """Have the workers keep the segments of the running partitioned searches if they stop.

        Call it before cancelling the checks of a run that will be executed again.
        """
        self._scheduler.searches.mark_searches_resumable()

    def count_workers(self) -> int:
        return len(self._connections)

    @contextlib.contextmanager
    def open_lease(self) -> Iterator[WorkerLease]:
        """Lease workers directly, to run a partitioned search that belongs to no check."""
        lease = self._scheduler.leases.open_lease()
        try:
            yield self._leases.setdefault(lease.lease_id, _PoolLease(self, lease))
        finally:
            del self._leases[lease.lease_id]
            self._scheduler.leases.close_lease(lease)
            self._schedule_flush()

    async def _serve_worker(self, connection: Connection) -> None:
        connection.send_message(server_list := self._server_list)
        async with asyncio.timeout(transport.HANDSHAKE_TIMEOUT_SECONDS):
            info = await connection.receive_message(WORKER_INFO_DECODER)
        if server_list != self._server_list:
            connection.send_message(self._server_list)
        worker_id = info.worker_id
        self._scheduler.remove_worker(worker_id, "it connected again")
        self._flush_instructions()
        self._connections[worker_id] = connection
        self._scheduler.add_worker(info)
        reason = "the scheduler failed on its message"
        try:
            while True:
                self._schedule_flush()
                message = await connection.receive_message(WORKER_REPORT_DECODER)
                if self._connections.get(worker_id) is not connection:
                    return
                if isinstance(message, Notice):
                    self.handle_notice(message)
                self._scheduler.handle_message(worker_id, message)
        except TransportError as error:
            reason = str(error)
        finally:
            if self._connections.get(worker_id) is connection and self._closing_result is None:
                self._scheduler.remove_worker(worker_id, reason)
                self._schedule_flush()

    async def _send_ticks(self) -> None:
        byte_counts: dict[Connection, int] = {}
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            previous_byte_counts, byte_counts = byte_counts, {}
            for worker_id, connection in self._connections.items():
                byte_counts[connection] = connection.received_byte_count
                if byte_counts[connection] != previous_byte_counts.get(connection):
                    self._scheduler.record_activity(worker_id)
            self._scheduler.handle_tick()
            self._schedule_flush()

    def _schedule_flush(self) -> None:
        """Let the events of this loop iteration accumulate, so that they form batches."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush_instructions)

    def _flush_instructions(self) -> None:
        self._is_flush_scheduled = False
        if self._closing_result is None:
            for instruction in self._scheduler.take_instructions():
                self._execute_instruction(instruction)
            return
        for stream in list(self._streams.values()):
            stream._finish_checks([(key, self._closing_result) for key in stream._pending_keys])

    def _execute_instruction(self, instruction: Instruction) -> None:
        match instruction:
            case DeliverResults(flow, results):
                if stream := self._streams.get(flow):
                    asyncio.get_running_loop().call_soon(stream._finish_checks, results)
            case SendMessage(worker_id, message):
                if connection := self._connections.get(worker_id):
                    try:
                        connection.send_message(message)
                    except ValueError:
                        _LOGGER.exception("cannot send a message to worker %s", worker_id)
                        connection.close()
            case DisconnectWorker(worker_id, reason):
                _LOGGER.info("removed worker %s: %s", worker_id, reason)
                self._connections.pop(worker_id).close()
            case DeliverLeaseEvent(lease_id, event):
                if lease := self._leases.get(lease_id):
                    lease.add_event(event)
            case StartPartitionedSearch(lease_id, task):
                self._start_search(lease_id, task)
            case CancelPartitionedSearch(lease_id):
                if search := self._searches.get(lease_id):
                    search.cancel()

    def _start_search(self, lease_id: int, task: PartitionedTask) -> None:
        def remove_search(_: object) -> None:
            del self._searches[lease_id], self._leases[lease_id]
            # This has no effect on a search that has reported its outcome.
            self._scheduler.searches.finish_partitioned_search(lease_id, "a cancellation")
            self._schedule_flush()

        if lease := self._scheduler.leases.leases.get(lease_id):
            self._leases[lease_id] = _PoolLease(self, lease)
            self._searches[lease_id] = asyncio.create_task(self._run_search(lease_id, task))
            self._searches[lease_id].add_done_callback(remove_search)

    async def _run_search(self, lease_id: int, task: PartitionedTask) -> None:
        outcome: TaskResult | str
        try:
            outcome = await self._partitioned_search(task, self._leases[lease_id])
        except Exception as error:
            _LOGGER.exception("a partitioned search failed")
            outcome = describe_error(error)
        self._scheduler.searches.finish_partitioned_search(lease_id, outcome)


class CheckStream:
    """The checks of one run, which form one flow of a submitter. Tasks and results stay encoded.

    The callback gets the results of one iteration of the event loop together, and never during a
    call of this stream. Each pending task key gets one result.
    """

    def __init__(self, pool: WorkerPool, flow: Flow, deliver_results: ResultCallback) -> None:
        self._pool = pool
        self._flow = flow
        self._deliver_results = deliver_results
        self._pending_keys: set[bytes] = set()

    def submit_checks(self, tasks: Iterable[KeyedTask]) -> None:
        """Checks start in the order of their submission. A pending key is ignored."""
        tasks = list(tasks)
        self._pending_keys.update(task_key for task_key, _ in tasks)
        self._update_registration()
        if self._pool._closing_result is None:
            self._pool._scheduler.add_checks(self._flow, tasks)
        self._pool._schedule_flush()

    def cancel_checks(self, task_keys: Iterable[bytes]) -> None:
        task_keys = self._pending_keys.intersection(task_keys)
        self._pending_keys -= task_keys
        self._update_registration()
        self._pool._scheduler.remove_checks(self._flow, task_keys)
        self._pool._schedule_flush()

    def close(self) -> None:
        """Cancel every pending check."""
        self.cancel_checks(self._pending_keys)

    def _finish_checks(self, results: list[KeyedResult]) -> None:
        """Drop the results of the checks that were cancelled after they had finished."""
        pending_results = []
        for result in results:
            if result[0] in self._pending_keys:
                self._pending_keys.remove(result[0])
                pending_results.append(result)
        self._update_registration()
        if pending_results:
            self._deliver_results(pending_results)

    def _update_registration(self) -> None:
        """The pool refers only to streams with pending checks, so an idle one needs no `close`."""
        if self._pending_keys:
            self._pool._streams[self._flow] = self
        else:
            self._pool._streams.pop(self._flow, None)


class _PoolLease:
    """The `WorkerLease` of one partitioned search."""

    def __init__(self, pool: WorkerPool, lease: Lease) -> None:
        self._pool = pool
        self._lease = lease
        self._events = asyncio.Queue[LeaseEvent]()

    def add_event(self, event: LeaseEvent) -> None:
        self._events.put_nowait(event)

    def request_workers(self, worker_count: int) -> None:
        self._lease.requested_count = worker_count
        self._pool._schedule_flush()

    def release_worker(self, worker_id: str) -> None:
        self._pool._scheduler.leases.release_worker(self._lease, worker_id)
        self._pool._flush_instructions()

    def send_message(self, worker_id: str, payload: bytes) -> None:
        self._pool._scheduler.leases.send_payload(self._lease, worker_id, payload)
        self._pool._schedule_flush()

    async def receive_event(self) -> LeaseEvent:
        return await self._events.get()

    def get_worker_limit(self) -> int:
        return self._pool._scheduler.slots.count_unreserved_workers()

    def raise_worker_limit(self) -> bool:
        self._pool._schedule_flush()
        return self._pool._scheduler.leases.raise_worker_limit(self._lease)

    def report_incident(self, kind: IncidentKind) -> None:
        self._pool._scheduler.incident_counts[kind] += 1

    def report_progress(self, state_count: int, frontier_count: int) -> None:
        self._lease.state_count, self._lease.frontier_count = state_count, frontier_count
