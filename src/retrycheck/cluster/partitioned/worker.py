"""The state machine of a worker during one grant. It does no I/O and reads no clock."""

import contextlib
import logging
from collections.abc import Callable, Iterator
from functools import partial
from typing import TypeVar

from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.partitioned import messages
from retrycheck.cluster.partitioned.assigned import AssignedWork, ExchangeBody, WorkRequest
from retrycheck.cluster.partitioned.liveness import PeerMonitor
from retrycheck.cluster.partitioned.messages import Command, FailureCause, PeerMessage
from retrycheck.cluster.partitioned.ports import Continuation, WorkerPort
from retrycheck.cluster.partitioned.replication import Replication, ReplicationBody
from retrycheck.cluster.partitioned.resident import ResidentSearch
from retrycheck.cluster.partitioned.routing import list_peer_addresses
from retrycheck.cluster.partitioned.segments import SegmentDirectory, SegmentError
from retrycheck.cluster.partitioned.spaces import SearchLowering, SpaceFactory
from retrycheck.search.interfaces import StateSpace

_LOGGER = logging.getLogger(__name__)
_FAILURE_CAUSES: dict[type[Exception], FailureCause] = {
    MemoryError: "memory",
    OSError: "disk",
    SegmentError: "segment",
}

_Result = TypeVar("_Result")


class Worker:
    """The adapter calls `run_step` until it returns false, and again after any other call."""

    def __init__(
        self,
        port: WorkerPort,
        info: WorkerInfo,
        opening: messages.OpenSearch,
        lower_search: SearchLowering,
    ) -> None:
        self._port = port
        self._address = info.peer_address
        self._search_key = opening.search_key
        self._disk = port.open_disk(opening.search_key)
        self._resident = ResidentSearch(
            opening.settings,
            info.memory_bytes,
            SpaceFactory(opening.task, lower_search, opening.settings.beam_width),
            SegmentDirectory(self._disk),
        )
        self._epoch = self._create_epoch(0)

    def handle_command(self, command: Command) -> None:
        if command.epoch > self._epoch.epoch:
            self._epoch.end_epoch()
            self._epoch = self._create_epoch(command.epoch)
        if command.epoch == self._epoch.epoch:
            with self._epoch.report_failure():
                self._epoch.handle_command(command.body)

    def handle_peer_message(self, message: PeerMessage) -> None:
        # The coordinator assigns an epoch only when all its workers have begun it, so no message
        # of a later epoch is worth keeping.
        if (message.search_key, message.epoch) == (self._search_key, self._epoch.epoch):
            with self._epoch.report_failure():
                self._epoch.handle_peer_message(message.sender, message.body)

    def handle_peer_failure(self, address: str) -> None:
        """The connection to `address` has failed, so messages may be lost."""
        self._epoch.handle_peer_failure(address)

    def handle_tick(self) -> None:
        self._epoch.handle_tick()

    def run_step(self) -> bool:
        with self._epoch.report_failure():
            return self._epoch.work is not None and self._epoch.work.run_step()
        return False

    def close_search(self, should_remove_segments: bool) -> None:
        """Free the memory. Segments that remain let another coordinator resume the search."""
        self._epoch.end_epoch()
        self._resident.partitions.clear()

        def remove_segments() -> Continuation:
            with contextlib.suppress(OSError):
                self._disk.remove_directory()
            return lambda: None

        if should_remove_segments:
            self._port.run_in_background(remove_segments)

    def _create_epoch(self, epoch: int) -> "WorkerEpoch":
        return WorkerEpoch(self._port, self._address, self._search_key, epoch, self._resident)


class WorkerEpoch:
    """One epoch on one worker, and the `EpochPort` of its parts.

    A worker without an assignment still serves its segments to the others.
    """

    def __init__(
        self,
        port: WorkerPort,
        address: str,
        search_key: bytes,
        epoch: int,
        resident: ResidentSearch,
    ) -> None:
        self._port = port
        self._address = address
        self._search_key = search_key
        self.epoch = epoch
        self._resident = resident
        self._has_ended = False
        self._replication = Replication(self, resident.directory, resident.settings.segment_bytes)
        self._monitor = PeerMonitor(self, resident.settings.peer_timeout_ticks)
        self._recipients: set[str] = set()
        self._early_messages: list[tuple[str, ExchangeBody]] = []
        self._job_count = self._pending_job_count = self._busy_disk_ticks = 0
        self.work: AssignedWork | None = None

    def handle_command(self, body: messages.CommandBody) -> None:
        resident, work = self._resident, self.work
        match body:
            case messages.PrepareContext():
                self.run_in_background(
                    resident.spaces.prepare_context,
                    lambda context: self.send_report(messages.ContextReport(context)),
                )
            case messages.LoadContext(context):
                resident.replace_context(context)
                # Listing the heads verifies the files of an earlier process.
                self.run_in_background(lambda: resident.directory.list_heads(0))
                self.run_in_background(
                    partial(resident.spaces.open_space, context), self._set_space
                )
            case messages.BeginEpoch(first_round, cut, peer_timeout_ticks):
                self._monitor.timeout_ticks = peer_timeout_ticks
                self.run_in_background(
                    lambda: resident.directory.list_heads(first_round),
                    lambda heads: self.send_report(resident.create_inventory(heads, cut)),
                )
            case messages.Assignment():
                # After an outage, TCP would delay its retransmissions to a worker that returns.
                addresses = list_peer_addresses(body) | self._recipients
                self._port.disconnect_peers(lambda address: address not in addresses)
                self.work = AssignedWork(self, resident, self._replication, body)
                self.work.start_restoring()
                while self._early_messages:
                    self.work.handle_message(*self._early_messages.pop())
            case messages.RemoveOldSegments():
                self.run_in_background(
                    lambda: resident.directory.remove_unreachable_segments(self.epoch)
                )
            case _ if work and isinstance(body, WorkRequest):
                work.handle_request(body)

    def handle_peer_message(self, sender: str, body: messages.PeerBody) -> None:
        self._monitor.record_message(sender)
        if isinstance(body, ExchangeBody):
            if self.work is None:
                self._early_messages.append((sender, body))
            else:
                self.work.handle_message(sender, body)
        elif isinstance(body, ReplicationBody):
            self._replication.handle_message(sender, body)
        elif isinstance(body, messages.Ping):
            self.send_peer_message(sender, messages.Pong())

    def handle_peer_failure(self, address: str) -> None:
        if address in self._recipients:
            self._monitor.unreachable.add(address)

    def handle_tick(self) -> None:
        work = self.work
        if work is None:
            return
        self._monitor.handle_tick(work.get_awaited_peers() | self._replication.get_awaited_peers())
        self._replication.repeat_overdue_uploads(self._monitor.timeout_ticks)
        self._busy_disk_ticks += self._pending_job_count > 0 and work.has_started()
        unreachable = tuple(sorted(self._monitor.unreachable))
        step_count = work.step_count + self._job_count
        status = messages.Status(step_count, unreachable, self._busy_disk_ticks)
        self.send_report(work.complete_status(status))
        work.handle_tick()

    def end_epoch(self) -> None:
        self._has_ended = True
        if self.work is not None:
            self.work.release_memory()
        self.work = None
        self._port.disconnect_peers(lambda address: address in self._monitor.unreachable)

    @contextlib.contextmanager
    def report_failure(self) -> Iterator[None]:
        """Turn an exception into a `Failure`. A step may be half done, so the search stops."""
        try:
            yield
        except Exception as error:
            causes = (cause for kind, cause in _FAILURE_CAUSES.items() if isinstance(error, kind))
            cause: FailureCause = next(causes, "error")
            _LOGGER.warning("epoch %d failed: %r", self.epoch, error, exc_info=cause == "error")
            if self.work is not None:
                self.work.stop_search()
            if cause == "error":
                self._resident.partitions.clear()
            self.send_report(messages.Failure(cause, f"{type(error).__name__}: {error}"))

    def _set_space(self, space: StateSpace) -> None:
        if self.work is None:
            self._resident.space = space

    # The methods of `EpochPort`.

    def send_report(self, body: messages.ReportBody) -> None:
        if not self._has_ended:
            self._port.send_report(messages.Report(self.epoch, body))

    def send_peer_message(self, address: str, body: messages.PeerBody) -> None:
        if not self._has_ended:
            self._recipients.add(address)
            message = PeerMessage(self._search_key, self.epoch, self._address, body)
            self._port.send_peer_message(address, message)

    def run_in_background(
        self, function: Callable[[], _Result], callback: Callable[[_Result], None] | None = None
    ) -> None:
        def continue_epoch(result: "_Result | Exception") -> None:
            if self._has_ended:
                return
            self._job_count += 1
            with self.report_failure():
                if isinstance(result, Exception):
                    raise result
                if callback is not None:
                    callback(result)
            self._pending_job_count -= 1
            if not self._pending_job_count:
                self._busy_disk_ticks = 0

        def run_job() -> Continuation:
            if self._has_ended:
                return lambda: None
            try:
                result: _Result | Exception = function()
            except Exception as error:
                result = error
            return lambda: continue_epoch(result)

        self._pending_job_count += 1
        self._port.run_in_background(run_job)
