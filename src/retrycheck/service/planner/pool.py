"""The planners of one server: it gives each call a planner, and replaces planners.

Only one planner loads a large model from a cold start. A fork of it becomes the *template*, which
takes no run and follows the base of the recent runs. Every further planner is a fork of that.

A planner plans one run at a time. One whose run turns out to be a wide edit leaves the pool with
that run, and its other runs start again. Where that is impossible, a call may share a planner with
the long planning of other submitters, so nobody can hold them all.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import AsyncIterator

import psutil
from msgspec.structs import replace

from retrycheck.cluster.processes import RestartBackoff
from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.channel import CallError
from retrycheck.service.planner.handle import Planner, start_planner
from retrycheck.service.planner.memory import measure_free_fraction
from retrycheck.service.planner.messages import PreloadModel
from retrycheck.service.planner.sizes import is_cold, is_edit_of
from retrycheck.service.planner.slots import Assignment, PlannerCall, Slot
from retrycheck.service.planner.wide_runs import WideRuns
from retrycheck.service.storage.runs import StoredModel
from retrycheck.service.tasks import TaskSet

MIN_MEMORY_LIMIT_BYTES = 2**30

# The limit on a planner's memory, as a multiple of what it used with its model just loaded.
_MEMORY_GROWTH_FACTOR = 2
# With less free memory, a spare planner ends. With less than the second, a planner is replaced.
_MIN_FREE_FRACTION_FOR_SPARES = 0.2
_MIN_FREE_FRACTION = 0.08
_MIN_FREED_BYTES = 2**29
_MEMORY_INTERVAL_SECONDS = 2.0
# The template plans for at most one part in this many of the time.
_TEMPLATE_PAUSE_FACTOR = 10
_MIN_TEMPLATE_PAUSE_SECONDS = 5.0
_WIDE_RUNS_PER_PLANNER = 2
# After this many of its exclusive periods, a wide run yields the CPU, and its planner ends with it.
_LOW_PRIORITY_FACTOR = 3
# The template takes the memos of a planner that has planned for twice as long, and this much more.
_MIN_PROMOTED_SECONDS = 20.0
# Further forks keep runs that wait for their checks from waiting for the planning of others too.
_MAX_PROCESSES_PER_PLANNER = 3
_MIN_FREE_FRACTION_TO_GROW = 0.3
_POLL_SECONDS = 0.05
_LOGGER = logging.getLogger(__name__)


class PlannerPool:
    def __init__(self, backend: PlannerBackend, planner_count: int) -> None:
        self.planner_count = planner_count
        self.outages, self.peer_checks = backend.outages, backend.peer_checks
        self._backend = backend
        self._slots: list[Slot] = []
        self._template: Slot | None = None
        # The model that the template has loaded last, and the earliest time for the next.
        self._base: StoredModel | None = None
        self._next_base_time = 0.0
        self._wide_runs = WideRuns(_WIDE_RUNS_PER_PLANNER * planner_count)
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
            self._add_slot(await self._create_slot())

        await asyncio.gather(*(add_planner() for _ in range(self.planner_count)))
        self._tasks.start_loop(self._resume_stalled_planners, _POLL_SECONDS)
        self._tasks.start_loop(self._add_spare_planner, _POLL_SECONDS)
        self._tasks.start_loop(self._free_memory, _MEMORY_INTERVAL_SECONDS)

    async def close(self) -> None:
        await self._tasks.close()
        slots = filter(None, (*self._slots, self._template))
        await asyncio.gather(*(slot.planner.stop() for slot in slots))

    def count_wide_runs(self) -> int:
        return self._wide_runs.count_runs()

    def count_warm_planners(self) -> int:
        return sum(slot.warm_size > 0 for slot in self._slots)

    def count_cold_planners(self) -> int:
        """Count the planners that get no run of the largest model, because another has it.

        While all load a large model, the temporary planners of small models count as one.
        """
        sizes = [slot.assigned_size for slot in self._slots]
        return sum(is_cold(size, max(sizes)) for size in sizes) or int(self._are_all_loading())

    def _are_all_loading(self) -> bool:
        return bool(self._slots) and all(slot.is_loading_cold for slot in self._slots)

    def needs_preload(self, size: int) -> bool:
        slots = filter(None, (*self._slots, self._template))
        return bool(self._slots) and all(is_cold(slot.assigned_size, size) for slot in slots)

    @contextlib.asynccontextmanager
    async def use_planner(
        self, call: PlannerCall, is_isolated: bool, is_long: bool = False, may_fork: bool = False
    ) -> AsyncIterator[Assignment]:
        """Yield the next free planner that suits `call`, or one of its own if `is_isolated`.

        That one is a fork of the template only if `may_fork`. A small model also gets its own while
        all others load a large one from a cold start.
        """
        async with contextlib.AsyncExitStack() as resources:
            resources.callback(self._wide_runs.release, call)
            is_wide = call.is_wide and await self._wide_runs.acquire(call)
            assignment = None if is_isolated or is_wide else await self._wait_for_assignment(call)
            if assignment is None:
                if not is_wide:
                    if is_long:
                        await resources.enter_async_context(self._long_isolation_slots)
                    await resources.enter_async_context(self._isolation_slots)
                slot = await self._create_slot(is_wide or (may_fork and call.size > 0))
                resources.push_async_callback(slot.planner.stop)
                if is_wide:
                    slot.planner.lower_priority()
                assignment = Assignment(slot, call)
            resources.callback(self._assign_planners)
            resources.callback(assignment.close)
            yield assignment

    async def rewind_planner(self, planner: Planner, manifest: bytes) -> None:
        """If `planner` is idle after a run of `manifest`, load the base, which the next one shares.

        A run otherwise first undoes the previous edit, and may have to wait for a collection.
        """
        slot = next((each for each in self._slots if each.planner is planner), None)
        if not (slot and slot.warm_size and (base := self._base)) or slot.assignments:
            return
        if manifest != base.manifest and is_edit_of(manifest, base.manifest):
            await self._preload_model(slot, base, slot.warm_size)

    async def maintain_planners(
        self, model: StoredModel | None, size: int = 0, needs_snapshot: bool = False
    ) -> None:
        """Make every planner warm for `model`, whose size is `size`, and replace the bloated ones.

        With `needs_snapshot`, cold planners stay cold while the store has no snapshot.
        """
        # A small model gains nothing from a preload, and may be what bloated a planner.
        if model is not None and (not size or model.manifest == self._failed_manifest):
            model = None
        if model and self.needs_preload(size):
            slot = min(self._slots, key=lambda each: len(each.assignments))
            if needs_snapshot and not await slot.planner.has_snapshot(_build_preload(model)):
                return
            await self._preload_model(slot, model, size)
        if self._template and not self._template.planner.is_alive:
            self._replace_template(None, None)
        source = max(self._slots, key=lambda slot: slot.warm_size, default=None)
        if source and is_cold(self._get_template_size(), source.warm_size):
            self._replace_template(await _fork_slot(source), model)
        if model and self._template and not is_cold(self._template.warm_size, size):
            await self._advance_template(self._template, model, size)
        for slot in list(self._slots):
            if is_cold(slot.assigned_size, self._get_template_size()) or _is_bloated(slot):
                await self._replace_slot(slot)

    def _get_template_size(self) -> int:
        return self._template.warm_size if self._template else 0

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
        self._separate_wide_runs()
        slots = [slot for slot in self._slots if slot.planner.is_alive]
        for future, call in list(self._waiters.items()):
            suitable = [s for s in slots if not is_cold(s.assigned_size, call.size)]
            # Otherwise a fork of the template is about to join.
            if not suitable and is_cold(self._get_template_size(), call.size):
                suitable = slots
            free = [slot for slot in suitable if slot.can_start_call(call)]
            if self._count_planning_slots() >= self.planner_count:
                free = [slot for slot in free if slot.planning or slot.is_computing]
            if free and not future.done():
                # Planners take turns, so that none falls far behind the main branch.
                slot = min(
                    free,
                    key=lambda s: (
                        len(s.planning),
                        s.has_large_run,
                        len(s.assignments),
                        call.size > 0 and not is_edit_of(call.manifest, s.last_manifest),
                        s.last_turn,
                    ),
                )
                slot.last_turn = next(self._turns)
                future.set_result(Assignment(slot, call, self._assign_planners))

    def _count_planning_slots(self) -> int:
        return sum(bool(slot.planning) or slot.is_computing for slot in self._slots)

    async def _add_spare_planner(self) -> None:
        if (
            self._template
            and all(slot.assignments for slot in self._slots)
            and self._count_planning_slots() < len(self._slots)
            and self._has_room_for_spare()
            and (fork := await _fork_slot(self._template))
        ):
            self._add_slot(fork)

    def _separate_wide_runs(self) -> None:
        """Take each planner with a wide run out of the pool. Without room, that run must wait."""
        now, base = time.monotonic(), self._base
        for slot in list(self._slots) if base else ():
            for wide in slot.planning if slot.planner.is_alive and not slot.is_loading_cold else ():
                call = wide.call
                if not (base and call.restart and wide.start_time + slot.exclusive_seconds <= now):
                    continue
                if now < call.end_time and is_edit_of(call.manifest, base.manifest):
                    self._slots.remove(slot)
                    self._tasks.start_task(self._add_new_slot())
                    may_continue = self._wide_runs.try_acquire(call)
                    for each in slot.assignments:
                        if each.call.restart and not (each is wide and may_continue):
                            each.call.restart(each is wide)
                    self._tasks.start_task(
                        self._follow_wide_run(wide)
                        if may_continue
                        else _stop_when_idle(slot, is_graceful=False)
                    )
                    break

    async def _follow_wide_run(self, wide: Assignment) -> None:
        """Take the planner back after a run that was not very long, as it has memoized much."""
        slot, template = wide.slot, self._template
        end_time = wide.start_time + _LOW_PRIORITY_FACTOR * slot.exclusive_seconds
        try:
            while slot.assignments and (not wide.is_planning or time.monotonic() < end_time):
                await asyncio.sleep(_POLL_SECONDS)
            if not slot.assignments and template is self._template and self._has_room_for_spare():
                self._add_slot(slot)
        finally:
            if slot not in self._slots:
                slot.planner.lower_priority()
                self._tasks.start_task(_stop_when_idle(slot))

    def _has_room_for_spare(self) -> bool:
        return (
            len(self._slots) < _MAX_PROCESSES_PER_PLANNER * self.planner_count
            and measure_free_fraction() >= _MIN_FREE_FRACTION_TO_GROW
        )

    async def _resume_stalled_planners(self) -> None:
        self._wide_runs.follow_memory()
        self._assign_planners()
        # One call at a time, so that none waits for a semaphore after the load has ended.
        has_slot = not (self._isolation_slots.locked() or self._long_isolation_slots.locked())
        futures = (future for future, c in self._waiters.items() if not (c.size or future.done()))
        if has_slot and self._are_all_loading() and (future := next(futures, None)):
            future.set_result(None)

    async def _preload_model(self, slot: Slot, model: StoredModel, size: int) -> bool:
        call = PlannerCall(model.manifest, size)
        with contextlib.closing(Assignment(slot, call, self._assign_planners)) as assignment:
            try:
                await slot.planner.preload_model(_build_preload(model))
            except CallError:
                # A planner that was warm has more likely been killed than crashed by its model.
                self._failed_manifest = self._failed_manifest if slot.warm_size else model.manifest
                return False
            assignment.record_results()
            return True

    async def _advance_template(self, template: Slot, model: StoredModel, size: int) -> None:
        """Let a successor load `model`, so that the template can be forked meanwhile.

        It is a fork of the planner with the most memos, which later forks then need not build.
        A successor that starts afresh has its own limit on memory, so only runs can bloat it.
        """
        start_time, is_bloated = time.monotonic(), _is_bloated(template)
        min_seconds = 2 * template.planned_seconds + _MIN_PROMOTED_SECONDS
        sources = (s for s in self._slots if s.planned_seconds >= min_seconds and not s.planning)
        source = next((each for each in sources if not _is_bloated(each)), None)
        is_new_base = model != self._base
        if not (is_new_base or is_bloated or source) or start_time < self._next_base_time:
            return
        successor = await _fork_slot(source) if source and not is_bloated else None
        successor = successor or await self._create_slot(may_fork=not is_bloated)
        try:
            if successor and await self._preload_model(successor, model, size):
                self._replace_template(successor, model)
                successor = None
        finally:
            if successor:
                await successor.planner.stop()
        seconds = time.monotonic() - start_time
        pause_seconds = max(_TEMPLATE_PAUSE_FACTOR * seconds, _MIN_TEMPLATE_PAUSE_SECONDS)
        self._next_base_time = time.monotonic() + pause_seconds
        is_wide = is_new_base and seconds > template.exclusive_seconds
        # Each planner would otherwise plan the same wide change, or keep the old template's memory.
        is_outdated = self._template is not template and (is_bloated or is_wide)
        for slot in list(self._slots) if is_outdated else ():
            await self._replace_slot(slot)

    def _replace_template(self, successor: Slot | None, base: StoredModel | None) -> None:
        if self._template:
            self._tasks.start_task(_stop_when_idle(self._template))
        self._template, self._base = successor, base if successor else None

    async def _free_memory(self) -> None:
        """A successor soon copies as many pages, so the pool first shrinks."""
        has_spare = len(self._slots) > self.planner_count
        minimum = _MIN_FREE_FRACTION_FOR_SPARES if has_spare else _MIN_FREE_FRACTION
        if not (self._template and self._slots) or measure_free_fraction() >= minimum:
            return
        if has_spare:
            slot = min(self._slots, key=lambda s: (len(s.assignments), s.planned_seconds))
            self._slots.remove(slot)
            self._tasks.start_task(_stop_when_idle(slot))
            return
        sizes = {
            slot: await asyncio.to_thread(slot.planner.measure_private_bytes)
            for slot in list(self._slots)
        }
        if sizes[slot := max(sizes, key=sizes.__getitem__)] >= _MIN_FREED_BYTES:
            _LOGGER.info("replacing a planner with %d private bytes", sizes[slot])
            await self._replace_slot(slot)

    async def _create_slot(self, may_fork: bool = True) -> Slot:
        fork = await _fork_slot(self._template) if may_fork and self._template else None
        return fork or Slot(await start_planner(self._backend))

    async def _replace_slot(self, slot: Slot) -> None:
        """Discard the successor if `slot` has left the pool meanwhile, and so is being replaced."""
        successor = await self._create_slot()
        if slot in self._slots:
            self._slots.remove(slot)
            self._add_slot(successor)
        else:
            slot = successor
        self._tasks.start_task(_stop_when_idle(slot))

    def _add_slot(self, slot: Slot) -> None:
        self._slots.append(slot)
        self._backoff.record_start()
        self._tasks.start_task(self._replace_when_ended(slot))
        self._assign_planners()

    async def _replace_when_ended(self, slot: Slot) -> None:
        await slot.planner.wait_until_ended()
        if slot in self._slots:
            self._slots.remove(slot)
            _LOGGER.error("a planner ended", extra={"exit_code": await slot.planner.stop()})
            delay_seconds = self._backoff.record_exit()
            await asyncio.sleep(
                min(delay_seconds, _POLL_SECONDS) if self._template else delay_seconds
            )
            await self._add_new_slot()

    async def _add_new_slot(self) -> None:
        while len(self._slots) < self.planner_count:
            try:
                self._add_slot(await self._create_slot())
                return
            except (CallError, OSError) as error:
                _LOGGER.error("cannot start a planner: %s", error)
                self._backoff.record_start()
            await asyncio.sleep(self._backoff.record_exit())


def _build_preload(model: StoredModel) -> PreloadModel:
    return PreloadModel(model.manifest, replace(model.options, select=(), use_cache=True))


def _is_bloated(slot: Slot) -> bool:
    limit = max(_MEMORY_GROWTH_FACTOR * slot.warm_memory_bytes, MIN_MEMORY_LIMIT_BYTES)
    is_loading = is_cold(slot.warm_size, slot.assigned_size) and bool(slot.assignments)
    return not is_loading and slot.planner.get_memory_bytes() > limit


async def _fork_slot(source: Slot) -> Slot | None:
    try:
        return await source.create_fork()
    except (CallError, OSError, psutil.Error) as error:
        _LOGGER.error("cannot fork a planner: %s", error)
        return None


async def _stop_when_idle(slot: Slot, is_graceful: bool = True) -> None:
    """If `is_graceful`, also wait for the checks that other runs may share, and for a snapshot."""
    try:
        while slot.assignments or (is_graceful and slot.planner.has_checks):
            await asyncio.sleep(_POLL_SECONDS)
        if is_graceful:
            await slot.planner.wait_for_snapshot()
    finally:
        await slot.planner.stop()
