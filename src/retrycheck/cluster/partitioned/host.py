"""The adapter that runs the state machine of a worker on sockets, a disk and a clock."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from retrycheck.cluster.interfaces import LeaseChannel, PartitionHost, WorkerEnvironment
from retrycheck.cluster.partitioned import messages
from retrycheck.cluster.partitioned.disk import SearchDirectory, remove_abandoned_directories
from retrycheck.cluster.partitioned.peers import PeerConnections
from retrycheck.cluster.partitioned.ports import Continuation, Disk
from retrycheck.cluster.partitioned.spaces import SearchLowering
from retrycheck.cluster.partitioned.worker import Worker
from retrycheck.cluster.transport import Connection, decode_message
from retrycheck.search.engine import lower_search

SEARCHES_DIRECTORY = "searches"

# The worker polls its sockets after stepping for this long.
_TIME_SLICE_SECONDS = 0.005
# The segments of a search that did not close are kept this long, for a coordinator that resumes it.
_RETENTION_SECONDS = 600.0
_CLEANUP_INTERVAL_SECONDS = 60.0


def create_host(environment: WorkerEnvironment) -> PartitionHost:
    return Host(environment, lower_search)


class Host:
    """A `PartitionHost`. One background thread does its disk I/O, in order."""

    def __init__(self, environment: WorkerEnvironment, lower_search: SearchLowering) -> None:
        self._environment = environment
        self._lower_search = lower_search
        self._executor = ThreadPoolExecutor(1, "partition-disk")
        self._grant: _Grant | None = None
        self._remove_abandoned_directories()

    async def serve_lease(self, channel: LeaseChannel) -> None:
        opening = decode_message(messages.COMMAND_DECODER, await channel.receive_message()).body
        if not isinstance(opening, messages.OpenSearch):
            raise ValueError(f"a grant began with {type(opening).__name__}, not OpenSearch")
        self._grant = grant = _Grant(
            self._environment, self._executor, channel, opening, self._lower_search
        )
        try:
            await grant.serve_commands()
        finally:
            if self._grant is grant:
                self._grant = None

    async def serve_peer(self, connection: Connection) -> None:
        while True:
            message = await connection.receive_message(messages.PEER_DECODER)
            if self._grant is not None:
                self._grant.worker.handle_peer_message(message)
                self._grant.has_work.set()
            del message  # The wait for the next frame must not keep this one in memory.

    def _remove_abandoned_directories(self) -> None:
        root = self._environment.data_directory / SEARCHES_DIRECTORY
        active_name = self._grant.search_key.hex() if self._grant else None
        self._executor.submit(remove_abandoned_directories, root, _RETENTION_SECONDS, active_name)
        loop = asyncio.get_running_loop()
        loop.call_later(_CLEANUP_INTERVAL_SECONDS, self._remove_abandoned_directories)


class _Grant:
    """The `WorkerPort` of one grant."""

    def __init__(
        self,
        environment: WorkerEnvironment,
        executor: ThreadPoolExecutor,
        channel: LeaseChannel,
        opening: messages.OpenSearch,
        lower_search: SearchLowering,
    ) -> None:
        self._environment = environment
        self._executor = executor
        self._channel = channel
        self._tick_seconds = opening.settings.tick_seconds
        self.search_key = opening.search_key
        self._reports: list[messages.Report] = []
        self.has_work = asyncio.Event()
        self.worker = Worker(self, environment.worker, opening, lower_search)
        self._peers = PeerConnections(environment.credentials, self.worker.handle_peer_failure)

    async def serve_commands(self) -> None:
        is_closed = False
        try:
            async with asyncio.TaskGroup() as group:
                tasks = group.create_task(self._run_steps()), group.create_task(self._run_ticks())
                while not is_closed:
                    payload = await self._channel.receive_message()
                    command = decode_message(messages.COMMAND_DECODER, payload)
                    is_closed = isinstance(command.body, messages.CloseSearch)
                    self.worker.handle_command(command)
                    self.has_work.set()
                for task in tasks:
                    task.cancel()
        finally:
            self.worker.close_search(should_remove_segments=is_closed)
            self._peers.close_connections(lambda _: True)

    async def _run_steps(self) -> None:
        while await self.has_work.wait():
            deadline = time.monotonic() + _TIME_SLICE_SECONDS
            while time.monotonic() < deadline:
                if not self.worker.run_step():
                    self.has_work.clear()
                    break
            await self._channel.yield_core()

    async def _run_ticks(self) -> None:
        while True:
            await asyncio.sleep(self._tick_seconds)
            self.worker.handle_tick()

    def send_report(self, report: messages.Report) -> None:
        """The reports of one tick share a frame, since the server pays for each frame."""
        if not self._reports:
            asyncio.get_running_loop().call_soon(self._flush_reports)
        self._reports.append(report)

    def _flush_reports(self) -> None:
        reports, self._reports = self._reports, []
        self._channel.send_message(messages.encode_message(reports))

    def send_peer_message(self, address: str, message: messages.PeerMessage) -> None:
        self._peers.send_frame(address, messages.encode_message(message))

    def disconnect_peers(self, is_stale: Callable[[str], bool]) -> None:
        self._peers.close_connections(is_stale)

    def run_in_background(self, job: Callable[[], Continuation]) -> None:
        loop = asyncio.get_running_loop()

        def continue_job(continuation: Continuation) -> None:
            continuation()
            self.has_work.set()

        def run_job() -> None:
            continuation = job()
            with contextlib.suppress(RuntimeError):  # The event loop has been closed.
                loop.call_soon_threadsafe(continue_job, continuation)

        self._executor.submit(run_job)

    def open_disk(self, search_key: bytes) -> Disk:
        root = self._environment.data_directory / SEARCHES_DIRECTORY
        return SearchDirectory(root / search_key.hex())
