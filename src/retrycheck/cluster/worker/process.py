"""One worker process, which serves every server that it is given."""

import asyncio
import contextlib
import logging
import random
import secrets
import signal
import sys

from retrycheck.cluster.addresses import UNIX_PREFIX, join_address
from retrycheck.cluster.interfaces import WorkerEnvironment, WorkerInfo
from retrycheck.cluster.messages import SHORT_SLOT_COUNT
from retrycheck.cluster.transport import (
    PEER_HANDSHAKE_TIMEOUT_SECONDS,
    Connection,
    RefusedError,
    TransportError,
    connect,
    listen,
)
from retrycheck.cluster.worker.batches import BatchRunner
from retrycheck.cluster.worker.core_share import CoreShare
from retrycheck.cluster.worker.long_slot import LongSlot
from retrycheck.cluster.worker.program import WorkerProgram, WorkerSettings
from retrycheck.cluster.worker.session import SERVER_LOGGER, Session, WorkerResources

# The short slots get at most this much each. The long slot gets the rest after one of them for each
# server, and at least three quarters: a second short slot is rarely in use.
_SHORT_SLOT_BYTES = 128 * 2**20
_FIRST_RECONNECT_SECONDS = 0.05
_LAST_RECONNECT_SECONDS = 1.0
# Each system call of the event loop can wait this long for a thread that runs Python code.
_THREAD_SWITCH_SECONDS = 0.001


async def run_worker(settings: WorkerSettings, program: WorkerProgram) -> None:
    """Serve until SIGTERM, then drain. End the process afterwards: threads may still search."""
    sys.setswitchinterval(_THREAD_SWITCH_SECONDS)
    settings.data_directory.mkdir(parents=True, exist_ok=True)
    server_count = len(settings.server_addresses)
    short_bytes = min(_SHORT_SLOT_BYTES, settings.memory_bytes // (4 * server_count))
    long_bytes = settings.memory_bytes - server_count * short_bytes

    async def serve_peer(connection: Connection) -> None:
        await host.serve_peer(connection)

    listener = await listen(
        _prepare_peer_address(settings),
        settings.credentials,
        serve_peer,
        PEER_HANDSHAKE_TIMEOUT_SECONDS,
    )
    info = WorkerInfo(secrets.token_hex(8), settings.machine_id, listener.address, long_bytes)
    host = program.create_host(
        WorkerEnvironment(info, settings.credentials, settings.data_directory)
    )
    long_runner = BatchRunner(program, long_bytes, settings.overrun_seconds)
    resources = WorkerResources(info, host, CoreShare(), LongSlot(), long_runner, tasks=set())
    links = [
        _ServerLink(
            address,
            settings,
            resources,
            [
                BatchRunner(program, short_bytes, settings.overrun_seconds)
                for _ in range(SHORT_SLOT_COUNT)
            ],
        )
        for address in settings.server_addresses
    ]
    termination = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, termination.set)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(link.serve_server()) for link in links]
        await termination.wait()
        for link, task in zip(links, tasks, strict=True):
            if not link.start_draining():
                task.cancel()
        await asyncio.wait(tasks, timeout=settings.drain_seconds)
        for task in tasks:
            task.cancel()
    await listener.close()


def _prepare_peer_address(settings: WorkerSettings) -> str:
    if settings.peer_host is not None:
        return join_address(settings.peer_host, 0)
    path = settings.data_directory / "socket"
    path.unlink(missing_ok=True)
    return f"{UNIX_PREFIX}{path}"


class _ServerLink:
    """Keeps one session with one server open."""

    def __init__(
        self,
        address: str,
        settings: WorkerSettings,
        resources: WorkerResources,
        short_runners: list[BatchRunner],
    ) -> None:
        self._address = address
        self._credentials = settings.credentials
        self._resources = resources
        self._short_runners = asyncio.LifoQueue[BatchRunner]()
        for runner in short_runners:
            self._short_runners.put_nowait(runner)
        self._session: Session | None = None
        self._is_draining = False

    def start_draining(self) -> bool:
        """Say whether there is a session, at whose end `serve_server` returns."""
        self._is_draining = True
        if self._session:
            self._session.start_draining()
        return self._session is not None

    async def serve_server(self) -> None:
        delay_seconds, previous_error = _FIRST_RECONNECT_SECONDS, ""
        while True:
            try:
                connection = await connect(self._address, self._credentials)
            except TransportError as error:
                if str(error) != previous_error:
                    level = logging.ERROR if isinstance(error, RefusedError) else logging.INFO
                    SERVER_LOGGER.log(level, "%s; retrying", error)
                previous_error = str(error)
                delay_seconds = min(2 * delay_seconds, _LAST_RECONNECT_SECONDS)
            else:
                SERVER_LOGGER.info("connected to %s", self._address)
                delay_seconds, previous_error = _FIRST_RECONNECT_SECONDS, ""
                self._session = Session(connection, self._resources, self._short_runners)
                with contextlib.suppress(TransportError):
                    await self._session.serve()
                self._session = None
            if self._is_draining:
                return
            await asyncio.sleep(delay_seconds * random.uniform(0.5, 1.0))
