"""The adapter that runs the coordinator on a lease of workers, a store and a clock."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from retrycheck.cluster import interfaces
from retrycheck.cluster.interfaces import PartitionedSearch, PartitionedTask, WorkerLease
from retrycheck.cluster.partitioned import messages
from retrycheck.cluster.partitioned.checkpoints import (
    Checkpoint,
    decode_checkpoint,
    encode_checkpoint,
)
from retrycheck.cluster.partitioned.coordinator import Coordinator, Phase
from retrycheck.cluster.partitioned.settings import Settings
from retrycheck.cluster.partitioned.store import NO_EPOCH, SearchStore
from retrycheck.cluster.transport import decode_message
from retrycheck.schema.values import compute_digest
from retrycheck.slices.engines import TaskResult

_LOGGER = logging.getLogger(__name__)
_STORE_RETRY_SECONDS = 0.5
# The stored checkpoint of a search that was cancelled.
_CANCELLED = b""

_Result = TypeVar("_Result")


def create_partitioned_search(
    store: SearchStore, settings: Settings | None = None
) -> PartitionedSearch:
    return partial(run_search, store, settings or Settings())


async def run_search(
    store: SearchStore, settings: Settings, task: PartitionedTask, lease: WorkerLease
) -> TaskResult:
    """Return the committed result of `task`.

    While another server coordinates the same search, this one holds no worker and waits for its
    records. It resumes the search if that server stops writing to the store.
    """
    search_key = compute_digest((task.search_key, task.search_task))
    opening = messages.OpenSearch(search_key, task, settings)
    is_following = False
    while True:
        stored = await _retry_store_call(partial(store.read_search, search_key))
        checkpoint = Checkpoint()
        if stored is not None and stored.checkpoint:
            checkpoint = decode_checkpoint(stored.checkpoint)
            # A server that takes over a run repeats its search, but not the finished leaves.
            if checkpoint.result and (
                is_following or not checkpoint.result.records[0].summary.fault
            ):
                return checkpoint.result
            if checkpoint.result:
                checkpoint = Checkpoint()
            elif stored.age_seconds < settings.takeover_seconds:
                is_following = True
                lease.request_workers(0)
                lease.report_progress(checkpoint.state_count, 0)
                await _decline_workers(lease, settings.tick_seconds)
                continue
        driver = _Driver(store, lease, opening, stored.epoch if stored else NO_EPOCH, checkpoint)
        if result := await driver.run_coordinator():
            return result
        is_following = True


async def _decline_workers(lease: WorkerLease, seconds: float) -> None:
    """Wait, and release the workers whose grants were under way."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            while True:
                event = await lease.receive_event()
                if isinstance(event, interfaces.WorkerGranted):
                    lease.release_worker(event.worker.worker_id)


async def _retry_store_call(call: Callable[[], Awaitable[_Result]]) -> _Result:
    while True:
        try:
            return await call()
        except Exception as error:
            _LOGGER.warning("the store of the partitioned search failed: %r", error)
            await asyncio.sleep(_STORE_RETRY_SECONDS)


class _Driver:
    """The `CoordinatorPort` of one coordinator."""

    def __init__(
        self,
        store: SearchStore,
        lease: WorkerLease,
        opening: messages.OpenSearch,
        stored_epoch: int,
        checkpoint: Checkpoint,
    ) -> None:
        self._store = store
        self._lease = lease
        self._opening = opening
        self._confirmed_epoch = NO_EPOCH
        self._writes: asyncio.Queue[tuple[int, int, Checkpoint | None]] = asyncio.Queue()
        self._coordinator = Coordinator(self, opening, stored_epoch, checkpoint, time.monotonic())

    async def run_coordinator(self) -> TaskResult | None:
        """Return the committed result, or `None` if another coordinator has taken over."""
        try:
            async with asyncio.TaskGroup() as group:
                tasks = group.create_task(self._run_ticks()), group.create_task(self._run_events())
                await self._run_writes()
                for task in tasks:
                    task.cancel()
        except BaseException:
            # A server that shuts down reaches no worker, and leaves the search to another server.
            if await self._close_search() and self._confirmed_epoch != NO_EPOCH:
                with contextlib.suppress(Exception):  # The row also expires.
                    async with asyncio.timeout(self._opening.settings.close_timeout_seconds):
                        await self._write_row(
                            self._confirmed_epoch, self._confirmed_epoch, _CANCELLED
                        )
            raise
        if self._coordinator.result:
            await self._close_search()
        self._lease.request_workers(0)
        for worker_id in self._coordinator.membership.members:
            self._lease.release_worker(worker_id)
        return self._coordinator.result

    async def _run_writes(self) -> None:
        while self._coordinator.phase is not Phase.ENDED:
            expected_epoch, epoch, checkpoint = await self._writes.get()
            data = None if checkpoint is None else encode_checkpoint(checkpoint)
            is_accepted = await _retry_store_call(
                partial(self._write_row, expected_epoch, epoch, data)
            )
            if is_accepted:
                self._confirmed_epoch = epoch
            self._coordinator.handle_write_result(is_accepted, time.monotonic())

    async def _run_ticks(self) -> None:
        while True:
            self._lease.request_workers(max(1, self._lease.get_worker_limit()))
            await asyncio.sleep(self._opening.settings.tick_seconds)
            self._coordinator.handle_tick(time.monotonic())
            self._lease.report_progress(*self._coordinator.get_progress())

    async def _run_events(self) -> None:
        coordinator = self._coordinator
        while True:
            event = await self._lease.receive_event()
            now = time.monotonic()
            match event:
                case interfaces.WorkerGranted(worker):
                    coordinator.add_worker(worker, now)
                case interfaces.WorkerLost(worker_id):
                    coordinator.remove_worker(worker_id, now)
                case interfaces.WorkerRecalled(worker_id):
                    coordinator.recall_worker(worker_id, now)
                case interfaces.WorkerMessage(worker_id, payload):
                    for report in decode_message(messages.REPORTS_DECODER, payload):
                        coordinator.handle_report(worker_id, report, now)

    async def _close_search(self) -> bool:
        """Have the segments removed. Returns false if there are workers but none has confirmed."""
        self._lease.request_workers(0)
        members = self._coordinator.membership.members
        pending_ids = set(members)
        for worker_id in members:
            self.send_command(worker_id, messages.Command(NO_EPOCH, messages.CloseSearch()))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._opening.settings.close_timeout_seconds):
                while pending_ids:
                    event = await self._lease.receive_event()
                    if isinstance(event, interfaces.WorkerLost):
                        pending_ids.discard(event.worker_id)
        return not members or len(pending_ids) < len(members)

    async def _write_row(self, expected_epoch: int, epoch: int, data: bytes | None) -> bool:
        return await self._store.write_search(self._opening.search_key, expected_epoch, epoch, data)

    def write_search(self, expected_epoch: int, epoch: int, checkpoint: Checkpoint | None) -> None:
        self._writes.put_nowait((expected_epoch, epoch, checkpoint))

    def send_command(self, worker_id: str, command: messages.Command) -> None:
        self._lease.send_message(worker_id, messages.encode_message(command))

    def release_worker(self, worker_id: str) -> None:
        self._lease.release_worker(worker_id)

    def report_incident(self, kind: interfaces.IncidentKind) -> None:
        self._lease.report_incident(kind)

    def raise_worker_limit(self) -> bool:
        return self._lease.raise_worker_limit()

    def get_worker_limit(self) -> int:
        return self._lease.get_worker_limit()
