"""One worker process, which serves every server that it is given or told of."""

import asyncio
import secrets
import signal
import sys

from retrycheck.cluster.addresses import UNIX_PREFIX, join_address
from retrycheck.cluster.interfaces import WorkerEnvironment, WorkerInfo
from retrycheck.cluster.transport import (
    PEER_HANDSHAKE_TIMEOUT_SECONDS,
    Connection,
    listen,
)
from retrycheck.cluster.worker.batches import BatchRunner
from retrycheck.cluster.worker.core_share import CoreShare
from retrycheck.cluster.worker.long_slot import LongSlot
from retrycheck.cluster.worker.program import WorkerProgram, WorkerSettings
from retrycheck.cluster.worker.servers import ServerLinks
from retrycheck.cluster.worker.session import WorkerResources

# The short slots get at most this much each. The long slot gets the rest after one of them for each
# server, and at least three quarters: a second short slot is rarely in use.
_SHORT_SLOT_BYTES = 128 * 2**20
# Each system call of the event loop can wait this long for a thread that runs Python code.
_THREAD_SWITCH_SECONDS = 0.001
# The servers have given the worker up long before.
_WATCHDOG_CPU_SECONDS = 60.0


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
    info = WorkerInfo(
        secrets.token_hex(8), settings.machine_id, listener.address, long_bytes, settings.core_group
    )
    host = program.create_host(
        WorkerEnvironment(info, settings.credentials, settings.data_directory)
    )
    long_runner = BatchRunner(program, long_bytes, settings.overrun_seconds)
    resources = WorkerResources(info, host, CoreShare(), LongSlot(), long_runner, tasks=set())
    links = ServerLinks(
        settings, resources, lambda: BatchRunner(program, short_bytes, settings.overrun_seconds)
    )
    termination = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, termination.set)
    watchdog = asyncio.create_task(_reset_watchdog_forever())
    await links.serve_servers(termination)
    watchdog.cancel()
    await listener.close()


async def _reset_watchdog_forever() -> None:
    """Have the system end this process if native code keeps its event loop from running."""
    while True:
        signal.setitimer(signal.ITIMER_VIRTUAL, _WATCHDOG_CPU_SECONDS)
        await asyncio.sleep(1)


def _prepare_peer_address(settings: WorkerSettings) -> str:
    if settings.peer_host is not None:
        return join_address(settings.peer_host, 0)
    path = settings.data_directory / "socket"
    path.unlink(missing_ok=True)
    return f"{UNIX_PREFIX}{path}"
