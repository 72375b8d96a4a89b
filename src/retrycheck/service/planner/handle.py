"""A server's handle on one planner process."""

import asyncio
import contextlib
import logging
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from types import UnionType
from typing import TypeVar

import msgspec
import psutil

from retrycheck.checker.version import get_checker_version
from retrycheck.model.errors import Diagnostic
from retrycheck.pipeline.events import wait_for_event
from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.channel import CallError, Channel, DisconnectedError, open_channel
from retrycheck.service.planner.checks import CheckNotification, CheckRelay
from retrycheck.service.planner.limits import OVERDUE_FACTOR, PlannerLimits, compute_limits
from retrycheck.service.planner.messages import (
    CancelRun,
    CheckProgress,
    ExecuteRun,
    ForkPlanner,
    GetProgress,
    GetVersion,
    HasSnapshot,
    PlannerRequest,
    PreloadModel,
    RemoveCopies,
    RunPlanned,
    ServerRequest,
    SkipInheritedChecks,
    ValidateModel,
    WaitForSnapshot,
)
from retrycheck.service.planner.sockets import PlannerSockets
from retrycheck.service.process_monitor import WATCH_INTERVAL_SECONDS, ProcessMonitor
from retrycheck.service.storage.leases import Outcome

_PROCESS_MODULE = "retrycheck.service.planner.process"
_POLL_INTERVAL_SECONDS = 0.1
# Loading the largest permitted model from a cold start takes less than this.
_HANG_TIMEOUT_SECONDS = 600.0
_NICENESS_INCREMENT = 4
_REQUEST_DECODER = msgspec.msgpack.Decoder(ServerRequest)
_NOTIFICATION_DECODER = msgspec.msgpack.Decoder(RunPlanned | CheckNotification)
_LOGGER = logging.getLogger(__name__)

_Reply = TypeVar("_Reply")


class InterruptionError(CallError):
    """The planner failed, but not while it was computing for the run."""


class Planner:
    """Its calls raise `CallError` if the process fails. `progress` has a key for each run."""

    def __init__(
        self,
        process: psutil.Process,
        sockets: PlannerSockets,
        channel: Channel,
        backend: PlannerBackend,
    ) -> None:
        self.progress: dict[str, CheckProgress] = {}
        self.monitor = ProcessMonitor(process)
        self.get_limits: Callable[[], PlannerLimits] = compute_limits
        self.has_low_priority = False
        self._process = process
        self._sockets = sockets
        self._channel = channel
        self._backend = backend
        self._has_work = asyncio.Event()
        self._fork_lock = asyncio.Lock()
        self._poll_start_time: float | None = None
        self._planning_callbacks: dict[str, Callable[[], None]] = {}
        self._relay = CheckRelay(channel, backend.workers, backend.peer_checks)
        self._serving = asyncio.create_task(
            channel.serve_calls(_REQUEST_DECODER, backend.handle_request, self._handle_notification)
        )
        self._serving.add_done_callback(self._finish_serving)
        self._polling = asyncio.create_task(self._poll_progress())
        self._watching = asyncio.create_task(self._enforce_limits())

    @property
    def is_alive(self) -> bool:
        return not self._serving.done()

    @property
    def has_checks(self) -> bool:
        """Whether checks are in progress, which other runs may share."""
        return self._relay.has_checks

    def count_running_checks(self) -> int:
        return sum(progress.running_count for progress in self.progress.values())

    def count_computing_runs(self) -> int:
        """Count the runs that wait for no check. Each opens a stream while it has any."""
        return len(self.progress) - self._relay.count_streams()

    def get_memory_bytes(self) -> int:
        return self.monitor.get_memory_bytes()

    def measure_private_bytes(self) -> int:
        """Return the memory that no fork shares. This takes about 10 ms for each GiB."""
        with contextlib.suppress(psutil.Error):
            return int(self._process.memory_full_info().uss)
        return 0

    def measure_cpu_seconds(self) -> float:
        """Return the user time of the process and of its forks that have ended."""
        with contextlib.suppress(psutil.Error):
            times = self._process.cpu_times()
            return float(times.user + times.children_user)
        return 0.0

    def lower_priority(self) -> None:
        self.has_low_priority = True
        with contextlib.suppress(psutil.Error):
            self._process.nice(self._process.nice() + _NICENESS_INCREMENT)

    def get_stalled_seconds(self) -> float:
        """Return for how long one computation has kept the process from answering."""
        return 0.0 if self._poll_start_time is None else time.monotonic() - self._poll_start_time

    async def execute_run(self, run: ExecuteRun, report_planned: Callable[[], None]) -> Outcome:
        self._planning_callbacks[run.run_key] = report_planned
        self.progress[run.run_key] = CheckProgress()
        self._has_work.set()
        try:
            return await self._channel.call(run, Outcome)
        except DisconnectedError as error:
            # A run that waits for checks can be what fills the planner, so it must be isolated.
            is_waiting = self.progress[run.run_key].running_count > 0
            if self.monitor.was_stopped or (is_waiting and not self.monitor.excessive_bytes):
                raise InterruptionError(str(error)) from error
            raise
        finally:
            del self.progress[run.run_key], self._planning_callbacks[run.run_key]

    async def cancel_run(self, run_key: str) -> None:
        with contextlib.suppress(CallError):
            await self._channel.call(CancelRun(run_key), object)

    async def skip_inherited_checks(self, request: SkipInheritedChecks) -> None:
        with contextlib.suppress(CallError):
            await self._channel.call(request, object)

    async def preload_model(self, request: PreloadModel) -> None:
        """The caller sets the timeout. The process still answers the polls."""
        await self._channel.call(request, object)

    async def has_snapshot(self, model: PreloadModel) -> bool:
        with contextlib.suppress(CallError):
            return await self._call_or_kill(HasSnapshot(model), bool)
        return False

    async def wait_for_snapshot(self) -> None:
        with contextlib.suppress(CallError):
            await self._call_or_kill(WaitForSnapshot(), object)

    async def validate_model(self, request: ValidateModel) -> list[Diagnostic] | None:
        return await self._call_or_kill(request, list[Diagnostic] | None)

    async def remove_copies(self, request: RemoveCopies) -> dict[str, bytes]:
        return await self._call_or_kill(request, dict[str, bytes])

    async def fork_planner(self) -> "Planner":
        """Return a planner with the memos of this one."""
        forking = asyncio.create_task(self._fork_planner())
        try:
            # An abandoned request would leave its sockets to the next one.
            return await asyncio.shield(forking)
        except asyncio.CancelledError:
            forking.add_done_callback(_discard_planner)
            raise

    async def _fork_planner(self) -> "Planner":
        sockets, fork_sockets = PlannerSockets.create_pair()
        try:
            async with self._fork_lock:
                with contextlib.closing(fork_sockets):
                    self._sockets.send_sockets(fork_sockets)
                process = psutil.Process(await self._call_or_kill(ForkPlanner(), int))
            channel = await open_channel(sockets.channel_socket)
        except BaseException:
            sockets.close()
            raise
        return Planner(process, sockets, channel, self._backend)

    async def get_checker_version(self) -> str:
        return await self._channel.call(GetVersion(), str)

    async def wait_until_ended(self) -> None:
        await asyncio.wait([self._serving])

    async def stop(self) -> int | None:
        """End the process, if it has not ended. Return its exit code, unless it is a fork."""
        self.close()
        if isinstance(self._process, psutil.Popen):
            return await asyncio.to_thread(self._process.wait)
        return None

    def close(self) -> None:
        self._polling.cancel()
        self._watching.cancel()
        self._serving.cancel()
        self._channel.close()
        self._sockets.close_side_sockets()
        self._kill_process()

    def _finish_serving(self, serving: asyncio.Task[None]) -> None:
        self._relay.close()
        if not serving.cancelled() and (error := serving.exception()):
            _LOGGER.error(
                "cannot handle a message of planner %d", self._process.pid, exc_info=error
            )

    def _handle_notification(self, content: msgspec.Raw) -> None:
        notification = _NOTIFICATION_DECODER.decode(content)
        if not isinstance(notification, RunPlanned):
            self._relay.handle_notification(notification)
        elif callback := self._planning_callbacks.get(notification.run_key):
            callback()

    async def _call_or_kill(
        self, request: PlannerRequest, reply_type: type[_Reply] | UnionType
    ) -> _Reply:
        """Kill the process if it does not answer within the hang timeout."""
        try:
            async with asyncio.timeout(_HANG_TIMEOUT_SECONDS):
                return await self._channel.call(request, reply_type)
        except TimeoutError:
            _LOGGER.error("planner %d is not responding", self._process.pid)
            self._kill_process()
            raise DisconnectedError() from None

    def _kill_process(self) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            self._process.kill()

    async def _enforce_limits(self) -> None:
        """A run has its own deadline. Any other computation ends with the process."""
        fault = None
        while fault is None:
            await asyncio.sleep(WATCH_INTERVAL_SECONDS)
            limits = self.get_limits()
            fault = self.monitor.find_fault(self.get_stalled_seconds(), limits.memory_bytes)
            seconds = self.monitor.stalled_seconds
            if not self.progress and seconds > OVERDUE_FACTOR * limits.stall_seconds:
                fault = f"has computed for {seconds:.0f} s without a run"
        _LOGGER.error("planner %d %s", self._process.pid, fault)
        self._kill_process()

    async def _poll_progress(self) -> None:
        while True:
            # An idle planner is polled too, since a publication may wait for it.
            await wait_for_event(self._has_work, WATCH_INTERVAL_SECONDS)
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            if not self.progress:
                self._has_work.clear()
            self._poll_start_time = time.monotonic()
            try:
                request = GetProgress(self._backend.outages.measure_seconds())
                reply = await self._call_or_kill(request, dict[str, CheckProgress])
            except CallError:
                return
            self._poll_start_time = None
            self.progress.update((key, reply[key]) for key in reply.keys() & self.progress.keys())


def _discard_planner(forking: asyncio.Task[Planner]) -> None:
    if not (forking.cancelled() or forking.exception()):
        forking.result().close()


async def start_planner(backend: PlannerBackend) -> Planner:
    """Return a planner that has this server's checker version, or raise `CallError`.

    After an upgrade in place, a new planner would cache the results of the old version's workers
    under the keys of the new version. The server stops instead, to be restarted on the new code.
    """
    planner = await _spawn_planner(backend)
    try:
        if await planner.get_checker_version() != get_checker_version():
            _LOGGER.error("the installed checker version has changed, so this server stops")
            signal.raise_signal(signal.SIGTERM)
            raise InterruptionError("the planner has another checker version")
    except BaseException:
        await planner.stop()
        raise
    return planner


async def _spawn_planner(backend: PlannerBackend) -> Planner:
    sockets, planner_sockets = PlannerSockets.create_pair()
    with contextlib.closing(planner_sockets):
        channel = await open_channel(sockets.channel_socket)
        descriptors = planner_sockets.list_descriptors()
        process = psutil.Popen(
            [sys.executable, "-P", "-m", _PROCESS_MODULE, *map(str, descriptors)],
            stdin=subprocess.DEVNULL,
            pass_fds=descriptors,
        )
    return Planner(process, sockets, channel, backend)
