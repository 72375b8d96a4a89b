"""The planners of one server: it gives each call a planner, and replaces planners.

A planner loads and plans one model at a time, so no call queues behind a wide edit while another
planner is free. If none is, a call may share a planner with the long planning of other submitters,
so nobody can hold them all. Only one planner loads a large model from a cold start, and its forks
then replace the others. A planner that has grown too much is replaced by one that has loaded the
model afresh.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from retrycheck.cluster.processes import RestartBackoff
from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.channel import CallError
from retrycheck.service.planner.handle import Planner, start_planner
from retrycheck.service.planner.messages import PreloadModel
from retrycheck.service.storage.blobs import DIGEST_BYTES
from retrycheck.service.storage.runs import StoredModel
from retrycheck.service.tasks import TaskSet

# A model with no more manifest pages than this loads quickly on any planner.
SMALL_PAGE_COUNT = 7
SMALL_MANIFEST_BYTES = SMALL_PAGE_COUNT * DIGEST_BYTES
MIN_MEMORY_LIMIT_BYTES = 2**30

# The limit on a planner's memory, as a multiple of what it used with its model just loaded.
_MEMORY_GROWTH_FACTOR = 3
# A planner that has not answered for this long is evaluating or rendering a wide edit.
_STALL_SECONDS = 0.25
# A call that has planned for this long takes turns with the calls of other submitters.
EXCLUSIVE_SECONDS = 2.0
_POLL_SECONDS = 0.05
_LARGE_RUN_CHECK_COUNT = 200
_LOGGER = logging.getLogger(__name__)


class PlannerCall(NamedTuple):
    """`submitter` is `None` for the service's own calls. `end_time` is that of a run's deadline."""

    manifest: bytes
    submitter: str | None = None
    end_time: float = math.inf

    @property
    def size(self) -> int:
        return _get_size(self.manifest)


@dataclass(eq=False)
class _Slot:
    """`assigned_size` is that of the largest model that the planner was given, in manifest pages.

    `warm_size` is that of the largest whose results it holds. Both are 0 for small models.
    `planning` holds the assignments that have not finished planning.
    """

    planner: Planner
    assigned_size: int = 0
    warm_size: int = 0
    warm_memory_bytes: int = 0
    call_count: int = 0
    planning: set["Assignment"] = field(default_factory=set)
    last_turn: int = 0

    @property
    def has_large_run(self) -> bool:
        """Each evaluation of such a run holds the planner for longer than a small run takes."""
        return self.planner.count_running_checks() >= _LARGE_RUN_CHECK_COUNT

    @property
    def is_loading_cold(self) -> bool:
        return any(_is_cold(self.warm_size, each.call.size) for each in self.planning)

    def can_start_call(self, call: PlannerCall) -> bool:
        """A run whose deadline has passed plans only briefly, so it may join any submitter."""
        now = time.monotonic()
        if self.is_loading_cold or self.planner.get_stalled_seconds() >= _STALL_SECONDS:
            return False
        return all(
            now - each.start_time >= EXCLUSIVE_SECONDS
            and (each.call.submitter != call.submitter or each.call.end_time > now >= call.end_time)
            for each in self.planning
        )

    @property
    def is_bloated(self) -> bool:
        limit = max(_MEMORY_GROWTH_FACTOR * self.warm_memory_bytes, MIN_MEMORY_LIMIT_BYTES)
        is_loading = _is_cold(self.warm_size, self.assigned_size) and self.call_count > 0
        return not is_loading and self.planner.get_memory_bytes() > limit


class Assignment:
    """One call's use of a planner, which keeps other calls away until `finish_planning`."""

    def __init__(self, pool: "PlannerPool", slot: _Slot, call: PlannerCall) -> None:
        self.planner, self.call = slot.planner, call
        self.start_time = time.monotonic()
        self._pool, self._slot = pool, slot
        slot.planning.add(self)
        slot.call_count += 1
        slot.assigned_size = max(slot.assigned_size, call.size)

    @property
    def is_planning(self) -> bool:
        return self in self._slot.planning

    def finish_planning(self) -> None:
        if self.is_planning:
            self._slot.planning.remove(self)
            self._pool._assign_planners()

    def record_results(self) -> None:
        """Record that the planner holds the results of the model."""
        if _is_cold(self._slot.warm_size, self.call.size):
            self._slot.warm_size = self.call.size
            self._slot.warm_memory_bytes = self.planner.get_memory_bytes()

    def close(self) -> None:
        self._slot.call_count -= 1
        self.finish_planning()


class PlannerPool:
    def __init__(self, backend: PlannerBackend, planner_count: int) -> None:
        self.planner_count = planner_count
        self.outages = backend.outages
        self._backend = backend
        self._slots: list[_Slot] = []
        # The calls that wait for a planner, in the order of arrival.
        self._waiters: dict[asyncio.Future[Assignment | None], PlannerCall] = {}
        self._turns = itertools.count(1)
        self._isolation_slots = asyncio.Semaphore(planner_count + 1)
        # Long runs leave one of the isolation slots to the others.
        self._long_isolation_slots = asyncio.Semaphore(planner_count)
        self._failed_manifest = b""
        self._backoff = RestartBackoff()
        self._tasks = TaskSet()

    async def start(self) -> None:
        async def add_planner() -> None:
            self._add_slot(_Slot(await start_planner(self._backend)))

        await asyncio.gather(*(add_planner() for _ in range(self.planner_count)))
        self._tasks.start_loop(self._resume_stalled_planners, _POLL_SECONDS)

    async def close(self) -> None:
        await self._tasks.close()
        await asyncio.gather(*(slot.planner.stop() for slot in self._slots))

    def count_warm_planners(self) -> int:
        return sum(slot.warm_size > 0 for slot in self._slots)

    def count_cold_planners(self) -> int:
        """Count the planners that get no run of the largest model, because another has it.

        While all load a large model, the temporary planners of small models count as one.
        """
        sizes = [slot.assigned_size for slot in self._slots]
        return sum(_is_cold(size, max(sizes)) for size in sizes) or int(self._are_all_loading())

    def _are_all_loading(self) -> bool:
        return bool(self._slots) and all(slot.is_loading_cold for slot in self._slots)

    @contextlib.asynccontextmanager
    async def use_planner(
        self, call: PlannerCall, is_isolated: bool, is_long: bool = False
    ) -> AsyncIterator[Assignment]:
        """Yield the next free planner that suits `call`, or a new one if `is_isolated`.

        A small model also gets a new planner while all others load a large one from a cold start.
        """
        async with contextlib.AsyncExitStack() as resources:
            assignment = None if is_isolated else await self._wait_for_assignment(call)
            if assignment is None:
                if is_long:
                    await resources.enter_async_context(self._long_isolation_slots)
                await resources.enter_async_context(self._isolation_slots)
                planner = await start_planner(self._backend)
                resources.push_async_callback(planner.stop)
                assignment = Assignment(self, _Slot(planner), call)
            resources.callback(assignment.close)
            yield assignment

    async def rewind_planner(self, planner: Planner, base: StoredModel) -> None:
        """If `planner` is idle, load the base of its last run, which the next edit likely shares.

        A run otherwise first undoes the previous edit, and may have to wait for a collection.
        """
        size = _get_size(base.manifest)
        for slot in self._slots:
            if (
                slot.planner is planner
                and not slot.call_count
                and not _is_cold(slot.warm_size, size)
            ):
                with (
                    contextlib.closing(Assignment(self, slot, PlannerCall(base.manifest))),
                    contextlib.suppress(CallError),
                ):
                    return await planner.preload_model(PreloadModel(*base))
        return None

    async def maintain_planners(self, model: StoredModel | None) -> None:
        """Make every planner warm for `model`, and replace the bloated ones.

        The limit of a successor follows its memory after the preload, so only runs can bloat it.
        """
        size = _get_size(model.manifest) if model else 0
        # A small model gains nothing from a preload, and may be what bloated a planner.
        if model is not None and (not size or model.manifest == self._failed_manifest):
            model = None
        if model and self._slots and all(_is_cold(s.assigned_size, size) for s in self._slots):
            await self._preload_model(min(self._slots, key=lambda slot: slot.call_count), model)
        for slot in list(self._slots):
            source = max(self._slots, key=lambda other: other.warm_size, default=slot)
            if _is_cold(slot.assigned_size, source.warm_size):
                await self._replace_with_fork(slot, source)
            elif slot.is_bloated:
                _LOGGER.info("replacing a planner of %d bytes", slot.planner.get_memory_bytes())
                await self._replace_with_new_planner(slot, model)

    async def _wait_for_assignment(self, call: PlannerCall) -> Assignment | None:
        """Return `None` if the call should start a planner of its own."""
        future: asyncio.Future[Assignment | None] = asyncio.get_running_loop().create_future()
        self._waiters[future] = call
        self._assign_planners()
        try:
            return await future
        except asyncio.CancelledError:
            if not future.cancelled() and (assignment := future.result()):
                assignment.close()
            raise
        finally:
            self._waiters.pop(future, None)

    def _assign_planners(self) -> None:
        slots = [slot for slot in self._slots if slot.planner.is_alive]
        for future, call in list(self._waiters.items()):
            suitable = [s for s in slots if not _is_cold(s.assigned_size, call.size)] or slots
            free = [slot for slot in suitable if slot.can_start_call(call)]
            if free and not future.done():
                # Planners take turns, so that none falls far behind the main branch.
                slot = min(
                    free,
                    key=lambda s: (len(s.planning), s.has_large_run, s.call_count, s.last_turn),
                )
                slot.last_turn = next(self._turns)
                future.set_result(Assignment(self, slot, call))

    async def _resume_stalled_planners(self) -> None:
        self._assign_planners()
        # One call at a time, so that none waits for a semaphore after the load has ended.
        has_slot = not (self._isolation_slots.locked() or self._long_isolation_slots.locked())
        futures = (future for future, c in self._waiters.items() if not (c.size or future.done()))
        if has_slot and self._are_all_loading() and (future := next(futures, None)):
            future.set_result(None)

    async def _preload_model(self, slot: _Slot, model: StoredModel) -> None:
        options = replace(model.options, select=(), use_cache=True)
        with contextlib.closing(Assignment(self, slot, PlannerCall(model.manifest))) as assignment:
            try:
                await slot.planner.preload_model(PreloadModel(model.manifest, options))
            except CallError:
                self._failed_manifest = model.manifest
            else:
                assignment.record_results()

    async def _replace_with_fork(self, slot: _Slot, source: _Slot) -> None:
        try:
            fork = await source.planner.fork_planner()
        except (CallError, OSError, psutil.Error) as error:
            _LOGGER.error("cannot fork a planner: %s", error)
        else:
            size = source.warm_size
            self._replace_slot(slot, _Slot(fork, size, size, source.warm_memory_bytes))

    async def _replace_with_new_planner(self, slot: _Slot, model: StoredModel | None) -> None:
        successor = _Slot(await start_planner(self._backend))
        try:
            if model is not None:
                await self._preload_model(successor, model)
        finally:
            self._replace_slot(slot, successor)

    def _replace_slot(self, slot: _Slot, successor: _Slot) -> None:
        """Discard `successor` if the planner of `slot` has ended, and so is being replaced."""
        if slot in self._slots:
            self._slots.remove(slot)
            self._add_slot(successor)
        else:
            slot = successor
        self._tasks.start_task(_stop_when_idle(slot))

    def _add_slot(self, slot: _Slot) -> None:
        self._slots.append(slot)
        self._backoff.record_start()
        self._tasks.start_task(self._replace_when_ended(slot))
        self._assign_planners()

    async def _replace_when_ended(self, slot: _Slot) -> None:
        await slot.planner.wait_until_ended()
        if slot not in self._slots:
            return None
        self._slots.remove(slot)
        _LOGGER.error("a planner ended", extra={"exit_code": await slot.planner.stop()})
        while True:
            await asyncio.sleep(self._backoff.record_exit())
            try:
                return self._add_slot(_Slot(await start_planner(self._backend)))
            except (CallError, OSError) as error:
                _LOGGER.error("cannot start a planner: %s", error)
                self._backoff.record_start()


def is_large_model(manifest: bytes) -> bool:
    return len(manifest) // DIGEST_BYTES > SMALL_PAGE_COUNT


def _get_size(manifest: bytes) -> int:
    return len(manifest) // DIGEST_BYTES if is_large_model(manifest) else 0


def _is_cold(loaded_size: int, size: int) -> bool:
    return 2 * loaded_size < size


async def _stop_when_idle(slot: _Slot) -> None:
    try:
        while slot.call_count or slot.planner.has_checks:
            await asyncio.sleep(_POLL_SECONDS)
    finally:
        await slot.planner.stop()
