"""A worker's side of one connection to one server."""

import asyncio
import contextlib
import logging
import random
import threading
from collections.abc import AsyncIterator, Callable, Coroutine
from dataclasses import dataclass, field

from retrycheck.cluster.addresses import UNIX_PREFIX
from retrycheck.cluster.interfaces import PartitionHost, WorkerInfo
from retrycheck.cluster.messages import (
    HEARTBEAT_SECONDS,
    SERVER_MESSAGE_DECODER,
    Draining,
    LeaseAccepted,
    LeaseEnded,
    LeasePayload,
    LeaseRecalled,
    Notice,
    RunChecks,
    SearchTasks,
    ServerHeartbeat,
    ServerList,
    ServerMessage,
    StartLease,
    StopAssignment,
    TasksDeclined,
    TasksReport,
    WorkerHeartbeat,
)
from retrycheck.cluster.transport import Connection
from retrycheck.cluster.worker.batches import BatchRunner
from retrycheck.cluster.worker.core_share import CoreShare, PausingStopEvent
from retrycheck.cluster.worker.long_slot import Claimant, LongSlot

_SERVER_TIMEOUT_TICKS = 8
# The time for which another server must wait for the long slot before a lease is recalled.
_RECALL_DELAY_TICKS = 3
_LOGGER = logging.getLogger(__name__)
# All processes of a node would log the same events here, so only the first enables this logger.
SERVER_LOGGER = logging.getLogger(f"{__name__}.servers")


@dataclass(frozen=True)
class WorkerResources:
    """What the sessions of one process share. `tasks` keeps work alive that outlasts a session."""

    info: WorkerInfo
    host: PartitionHost
    core_share: CoreShare
    long_slot: LongSlot
    long_runner: BatchRunner
    tasks: set[asyncio.Task[None]]
    server_connections: set[Connection] = field(default_factory=set)


class _LeaseChannel:
    def __init__(self, connection: Connection, assignment_id: int, core_share: CoreShare) -> None:
        self._core_share = core_share
        self.assignment_id = assignment_id
        self.payloads = asyncio.Queue[bytes]()
        self._connection = connection

    def send_message(self, payload: bytes) -> None:
        self._connection.send_message(LeasePayload(self.assignment_id, payload))

    async def receive_message(self) -> bytes:
        return await self.payloads.get()

    async def yield_core(self) -> None:
        await asyncio.sleep(0)
        for seconds in self._core_share.iter_pauses():
            await asyncio.sleep(seconds)


class Session:
    """Each server has its own `short_runners`, so its checks never wait for another server's."""

    def __init__(
        self,
        connection: Connection,
        resources: WorkerResources,
        short_runners: asyncio.LifoQueue[BatchRunner],
        observe_servers: Callable[[ServerList], None],
    ) -> None:
        self._observe_servers = observe_servers
        self._connection = connection
        self._resources = resources
        self._short_runners = short_runners
        self._claimant = Claimant(connection, rank=random.random())
        self._stop_events: dict[int, threading.Event] = {}
        self._leases: dict[int, tuple[_LeaseChannel, asyncio.Task[None]]] = {}

    async def serve(self) -> None:
        """Serve until the connection ends, which raises `TransportError`, and stop its work."""
        self._connection.send_message(self._resources.info)
        self._resources.long_slot.add_claimant(self._claimant)
        self._resources.server_connections.add(self._connection)
        heartbeats = self._start_task(self._send_heartbeats())
        try:
            while True:
                self._handle_message(await self._connection.receive_message(SERVER_MESSAGE_DECODER))
        finally:
            heartbeats.cancel()
            self._resources.server_connections.remove(self._connection)
            self._connection.close()
            self._resources.long_slot.remove_claimant(self._claimant)
            for assignment_id in [*self._stop_events, *self._leases]:
                self._stop_assignment(assignment_id)

    def start_draining(self) -> None:
        self._connection.send_message(Draining())

    def _handle_message(self, message: ServerMessage) -> None:
        match message:
            case RunChecks(assignment_id):
                self._stop_events[assignment_id] = threading.Event()
                self._start_task(self._run_checks(message))
            case SearchTasks():
                self._start_search(message)
            case LeasePayload(assignment_id, payload) if assignment_id in self._leases:
                channel, _ = self._leases[assignment_id]
                channel.payloads.put_nowait(payload)
            case ServerHeartbeat():
                self._claimant.is_waiting = message.needs_long_slots
                if message.is_starved:
                    self._resources.long_slot.promote_claimant(self._claimant)
            case Notice():
                for connection in self._resources.server_connections - {self._connection}:
                    connection.send_message(message)
            case ServerList():
                self._observe_servers(message)
            case StartLease(assignment_id):
                self._start_lease(assignment_id)
            case StopAssignment(assignment_id):
                self._stop_assignment(assignment_id)

    @contextlib.asynccontextmanager
    async def _occupy_short_slot(self) -> AsyncIterator[BatchRunner]:
        """Only the work of an earlier session can make this wait."""
        runner = await self._short_runners.get()
        try:
            with self._resources.core_share.occupy_short_slot():
                yield runner
        finally:
            self._short_runners.put_nowait(runner)

    async def _run_checks(self, message: RunChecks) -> None:
        stop_event = self._stop_events[message.assignment_id]
        try:
            async with self._occupy_short_slot() as runner:
                await runner.run_checks(message, stop_event, self._connection.send_message)
        finally:
            del self._stop_events[message.assignment_id]

    def _start_search(self, message: SearchTasks) -> None:
        assignment_id, resources = message.assignment_id, self._resources
        if not message.is_long:
            self._stop_events[assignment_id] = threading.Event()
            self._start_task(self._search_short_tasks(message))
        elif resources.long_slot.acquire(self._claimant):
            self._stop_events[assignment_id] = PausingStopEvent(resources.core_share)
            task = self._start_task(self._search_tasks(resources.long_runner, message))
            task.add_done_callback(lambda _: resources.long_slot.release())
        else:
            self._connection.send_message(TasksReport(assignment_id, TasksDeclined()))

    async def _search_short_tasks(self, message: SearchTasks) -> None:
        async with self._occupy_short_slot() as runner:
            await self._search_tasks(runner, message)

    async def _search_tasks(self, runner: BatchRunner, message: SearchTasks) -> None:
        stop_event = self._stop_events[message.assignment_id]
        try:
            await runner.search_tasks(message, stop_event, self._connection.send_message)
        finally:
            del self._stop_events[message.assignment_id]

    def _start_lease(self, assignment_id: int) -> None:
        if not self._resources.long_slot.acquire(self._claimant):
            self._connection.send_message(LeaseEnded(assignment_id))
            return

        def end_lease(_: object) -> None:
            self._leases.pop(assignment_id, None)
            self._connection.send_message(LeaseEnded(assignment_id))
            self._resources.long_slot.release()

        self._connection.send_message(LeaseAccepted(assignment_id))
        channel = _LeaseChannel(self._connection, assignment_id, self._resources.core_share)
        task = self._start_task(self._resources.host.serve_lease(channel))
        task.add_done_callback(end_lease)
        self._leases[assignment_id] = (channel, task)

    def _stop_assignment(self, assignment_id: int) -> None:
        if assignment_id in self._stop_events:
            self._stop_events[assignment_id].set()
        elif assignment_id in self._leases:
            _, task = self._leases.pop(assignment_id)
            task.cancel()

    async def _send_heartbeats(self) -> None:
        """Count intervals instead of seconds, so that a pause of this process is no timeout."""
        silent_tick_count = contested_tick_count = 0
        # `check` is silent while it renders or evaluates, and its exit closes the socket.
        is_local = self._connection.remote_address.startswith(UNIX_PREFIX)
        while is_local or silent_tick_count < _SERVER_TIMEOUT_TICKS:
            byte_count = self._connection.received_byte_count
            self._connection.send_message(WorkerHeartbeat())
            await asyncio.sleep(HEARTBEAT_SECONDS)
            is_silent = self._connection.received_byte_count == byte_count
            silent_tick_count = silent_tick_count + 1 if is_silent else 0
            preferred = self._resources.long_slot.find_preferred_claimant()
            is_contested = preferred is not None and preferred.rank > self._claimant.rank
            contested_tick_count = contested_tick_count + 1 if is_contested else 0
            if contested_tick_count >= _RECALL_DELAY_TICKS:
                for assignment_id in self._leases:
                    self._connection.send_message(LeaseRecalled(assignment_id))
        SERVER_LOGGER.warning("server %s is silent", self._connection.remote_address)
        self._connection.close()

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._resources.tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        """Disconnect after a failure, so that the server runs the assignments elsewhere."""
        self._resources.tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            _LOGGER.error("an assignment failed", exc_info=error)
            self._connection.close()
