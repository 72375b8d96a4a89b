"""Starts, warms and replaces the planners of one server.

Only one planner loads a large model from a cold start. A fork of it becomes the *template*, which
takes no run and follows the base of the recent runs. Every further planner is a fork of that.

A fork soon copies many of the pages that it shares. As the free memory falls, spare planners end,
then the planner with the most private memory is replaced, one at a time. It finishes its runs,
unless the memory falls further. journal/planner-template.md has the reasons.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable

import psutil
from msgspec.structs import replace

from retrycheck.cluster.processes import RestartBackoff
from retrycheck.memory import measure_free_bytes, measure_free_fraction
from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.channel import CallError
from retrycheck.service.planner.handle import start_planner
from retrycheck.service.planner.limits import compute_stall_limit
from retrycheck.service.planner.messages import PreloadModel
from retrycheck.service.planner.sizes import is_cold
from retrycheck.service.planner.slots import Assignment, PlannerCall, Slot
from retrycheck.service.process_monitor import WATCH_INTERVAL_SECONDS
from retrycheck.service.storage.runs import StoredModel
from retrycheck.service.tasks import TaskSet

MIN_MEMORY_LIMIT_BYTES = 2**30

# The limit on a planner's memory, as a multiple of what it used with its model just loaded.
_MEMORY_GROWTH_FACTOR = 3
# A planner that starts afresh needs this multiple of the same as free memory.
_FRESH_MEMORY_FACTOR = 1.5
# A template leaves its forks room to grow.
_MAX_PROMOTED_LIMIT_FRACTION = 0.7
# With less free memory, a spare planner ends. With less than the second, a planner is replaced.
_MIN_FREE_FRACTION_FOR_SPARES = 0.2
_MIN_FREE_FRACTION = 0.08
# With less, a planner that has been replaced no longer finishes its runs.
_MIN_FREE_FRACTION_TO_DRAIN = 0.05
_MIN_FREED_BYTES = 2**29
_MEMORY_INTERVAL_SECONDS = 1.0
# The template plans for at most one part in this many of the time.
_TEMPLATE_PAUSE_FACTOR = 10
_MIN_TEMPLATE_PAUSE_SECONDS = 5.0
# The template takes the memos of a planner that has planned for twice as long, and this much more.
_MIN_PROMOTED_SECONDS = 20.0
_MAX_PROCESSES_PER_PLANNER = 3
_MIN_FREE_FRACTION_TO_GROW = 0.3
# A preload may compute for this multiple of the limit on one step.
_PRELOAD_FACTOR = 10
_POLL_SECONDS = 0.05
_LOGGER = logging.getLogger(__name__)


class PlannerSupply:
    """`slots` are the shared planners. `report_free` is called when one may have become free.

    `base` is the model that the template has loaded last.
    """

    def __init__(
        self, backend: PlannerBackend, planner_count: int, report_free: Callable[[], None]
    ) -> None:
        self.planner_count = planner_count
        self.slots: list[Slot] = []
        self.template: Slot | None = None
        self.base: StoredModel | None = None
        # The calls of `adopt_base` in progress, during which no planner should load a base.
        self.adoption_count = 0
        self._backend = backend
        self._report_free = report_free
        self._next_base_time = 0.0
        self._failed_manifest = b""
        # The planners that have left the pool, and keep their memory until their runs end.
        self._draining_slots: list[Slot] = []
        self._backoff = RestartBackoff()
        self._tasks = TaskSet()

    async def start(self) -> None:
        async def add_planner() -> None:
            self.add_slot(await self.create_slot())

        await asyncio.gather(*(add_planner() for _ in range(self.planner_count)))
        self._tasks.start_loop(self._free_memory, _MEMORY_INTERVAL_SECONDS)

    async def close(self) -> None:
        await self._tasks.close()
        slots = filter(None, (*self.slots, self.template))
        await asyncio.gather(*(slot.planner.stop() for slot in slots))

    def count_warm_planners(self) -> int:
        return sum(slot.warm_size > 0 for slot in self.slots)

    def remove_slot(self, slot: Slot) -> None:
        """The caller must stop the planner of `slot`, or add it again."""
        self.slots.remove(slot)
        self._tasks.start_task(self._add_new_slot())

    def stop_slot(self, slot: Slot, is_graceful: bool = True) -> None:
        self._tasks.start_task(_stop_when_idle(slot, is_graceful))

    async def add_spare_planner(self) -> None:
        if (
            self.template
            and self.has_room_for_spare()
            and (fork := await _fork_slot(self.template))
        ):
            self.add_slot(fork)

    def needs_preload(self, size: int) -> bool:
        slots = filter(None, (*self.slots, self.template))
        return bool(self.slots) and all(is_cold(slot.assigned_size, size) for slot in slots)

    def _needs_warm_planner(self, size: int) -> bool:
        slots = filter(None, (*self.slots, self.template))
        return all(is_cold(slot.warm_size, size) for slot in slots)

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
            slot = min(self.slots, key=lambda each: len(each.assignments))
            if needs_snapshot and not await slot.planner.has_snapshot(_build_preload(model)):
                return
            await self.preload_model(slot, model, size)
        if self.template and not self.template.planner.is_alive:
            self._replace_template(None, None)
        source = max(self.slots, key=lambda slot: slot.warm_size, default=None)
        if source and is_cold(self.get_template_size(), source.warm_size):
            self._replace_template(await _fork_slot(source), model)
        if model and self.template and not is_cold(self.template.warm_size, size):
            await self._advance_template(self.template, model, size)
        is_template_lean = not (self.template and _is_bloated(self.template))
        for slot in list(self.slots):
            is_bloated = is_template_lean and _is_bloated(slot)
            if is_bloated or is_cold(slot.assigned_size, self.get_template_size()):
                await self._replace_slot(slot)

    def get_template_size(self) -> int:
        return self.template.warm_size if self.template else 0

    def has_room_for_spare(self) -> bool:
        return (
            len(self.slots) < _MAX_PROCESSES_PER_PLANNER * self.planner_count
            and measure_free_fraction() >= _MIN_FREE_FRACTION_TO_GROW
        )

    async def preload_model(self, slot: Slot, model: StoredModel, size: int) -> bool:
        """Return `False` if the planner of `slot` has failed."""
        call = PlannerCall(model.manifest, size, is_base=True)
        with contextlib.closing(Assignment(slot, call, self._report_free)) as assignment:
            try:
                await self._supervise_preload(slot, model, size)
            except CallError:
                # A planner that was warm has more likely been killed than crashed by its model.
                self._failed_manifest = self._failed_manifest if slot.warm_size else model.manifest
                return False
            assignment.record_results()
            return True

    async def _supervise_preload(self, slot: Slot, model: StoredModel, size: int) -> None:
        """End the planner at the deadline, or once runs have made another warm before this one."""
        monitor, is_first = slot.planner.monitor, self._needs_warm_planner(size)
        end_seconds = monitor.busy_seconds + _PRELOAD_FACTOR * compute_stall_limit(size)
        preload = asyncio.ensure_future(slot.planner.preload_model(_build_preload(model)))
        try:
            while not (await asyncio.wait([preload], timeout=WATCH_INTERVAL_SECONDS))[0]:
                is_overtaken = is_first and not self._needs_warm_planner(size)
                if monitor.busy_seconds > end_seconds or (
                    is_overtaken and len(slot.assignments) == 1
                ):
                    _LOGGER.warning("ending a preload that is overdue or no longer needed")
                    slot.planner.close()
            await preload
        finally:
            preload.cancel()

    async def _advance_template(self, template: Slot, model: StoredModel, size: int) -> None:
        """Let a successor load `model`, so that the template can be forked meanwhile.

        It is a fork of the planner with the most memos, which later forks then need not build.
        A successor that starts afresh has its own limit on memory, so only runs can bloat it.
        """
        start_time, is_bloated = time.monotonic(), _is_bloated(template)
        min_seconds = 2 * template.planned_seconds + _MIN_PROMOTED_SECONDS
        sources = (s for s in self.slots if s.planned_seconds >= min_seconds and not s.planning)
        source = next(
            (each for each in sources if not _is_bloated(each, _MAX_PROMOTED_LIMIT_FRACTION)), None
        )
        is_new_base = model != self.base
        is_paused = start_time < self._next_base_time or self.adoption_count
        if not (is_new_base or is_bloated or source) or is_paused:
            return
        # A successor that starts afresh shares no page with the other planners.
        if measure_free_fraction() < _MIN_FREE_FRACTION or (
            is_bloated and measure_free_bytes() < _FRESH_MEMORY_FACTOR * template.warm_memory_bytes
        ):
            return
        successor = await _fork_slot(source) if source and not is_bloated else None
        successor = successor or await self.create_slot(may_fork=not is_bloated)
        try:
            # `adopt_base` may have replaced the template meanwhile.
            if await self.preload_model(successor, model, size) and self.template is template:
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
        is_outdated = self.template is not template and (is_bloated or is_wide)
        for slot in list(self.slots) if is_outdated else ():
            is_current = slot.base_time > start_time or slot.base_manifest == model.manifest
            if is_bloated or not is_current:
                await self._replace_slot(slot)

    async def adopt_base(self, source: Slot, model: StoredModel) -> bool:
        """Replace the template and the other planners with forks of `source`, which has `model`."""
        if _is_bloated(source) or measure_free_fraction() < _MIN_FREE_FRACTION:
            return False
        self.adoption_count += 1
        try:
            if (successor := await _fork_slot(source)) is None:
                return False
            for slot in (source, successor):
                slot.base_manifest, slot.base_time = model.manifest, time.monotonic()
            self._replace_template(successor, model)
            for slot in sorted(self.slots, key=lambda each: len(each.assignments)):
                if slot is not source:
                    await self._replace_slot(slot)
            return True
        finally:
            self.adoption_count -= 1

    def _replace_template(self, successor: Slot | None, base: StoredModel | None) -> None:
        if self.template:
            self.stop_slot(self.template)
        self.template, self.base = successor, base if successor else None

    async def _free_memory(self) -> None:
        """A successor soon copies as many pages, so the pool first shrinks."""
        has_spare, free_fraction = len(self.slots) > self.planner_count, measure_free_fraction()
        self._draining_slots = [slot for slot in self._draining_slots if slot.planner.is_alive]
        if self._draining_slots and free_fraction < _MIN_FREE_FRACTION_TO_DRAIN:
            self._evict_runs(self._draining_slots.pop(0))
            return
        minimum = _MIN_FREE_FRACTION_FOR_SPARES if has_spare else _MIN_FREE_FRACTION
        if not (self.template and self.slots) or free_fraction >= minimum:
            return
        if has_spare:
            slot = min(self.slots, key=lambda s: (len(s.assignments), s.planned_seconds))
            self.slots.remove(slot)
            self._drain_slot(slot)
            return
        if self._draining_slots:
            return
        sizes = {
            slot: await asyncio.to_thread(slot.planner.measure_private_bytes)
            for slot in list(self.slots)
        }
        if sizes[slot := max(sizes, key=sizes.__getitem__)] >= _MIN_FREED_BYTES:
            _LOGGER.info("replacing a planner with %d private bytes", sizes[slot])
            await self._replace_slot(slot)

    def _drain_slot(self, slot: Slot) -> None:
        self._draining_slots.append(slot)
        self.stop_slot(slot)

    def _evict_runs(self, slot: Slot) -> None:
        """They start again as wide runs, which wait for memory, and of which one always runs."""
        _LOGGER.warning(
            "restarting %d runs, to free the memory of a planner", len(slot.assignments)
        )
        for assignment in slot.assignments:
            if assignment.call.restart:
                assignment.call.restart(True)
        self.stop_slot(slot, is_graceful=False)

    async def create_slot(self, may_fork: bool = True) -> Slot:
        fork = await _fork_slot(self.template) if may_fork and self.template else None
        return fork or Slot(await start_planner(self._backend))

    async def _replace_slot(self, slot: Slot) -> None:
        """Discard the successor if `slot` has left the pool meanwhile, and so is being replaced."""
        successor = await self.create_slot()
        if slot in self.slots:
            self.slots.remove(slot)
            self.add_slot(successor)
        else:
            slot = successor
        self._drain_slot(slot)

    def add_slot(self, slot: Slot) -> None:
        self.slots.append(slot)
        self._backoff.record_start()
        self._tasks.start_task(self._replace_when_ended(slot))
        self._report_free()

    async def _replace_when_ended(self, slot: Slot) -> None:
        await slot.planner.wait_until_ended()
        if slot in self.slots:
            self.slots.remove(slot)
            _LOGGER.error("a planner ended", extra={"exit_code": await slot.planner.stop()})
            delay_seconds = self._backoff.record_exit()
            await asyncio.sleep(
                min(delay_seconds, _POLL_SECONDS) if self.template else delay_seconds
            )
            await self._add_new_slot()

    async def _add_new_slot(self) -> None:
        while len(self.slots) < self.planner_count:
            try:
                self.add_slot(await self.create_slot())
                return
            except (CallError, OSError) as error:
                _LOGGER.error("cannot start a planner: %s", error)
                self._backoff.record_start()
            await asyncio.sleep(self._backoff.record_exit())


def _build_preload(model: StoredModel) -> PreloadModel:
    return PreloadModel(model.manifest, replace(model.options, select=(), use_cache=True))


def _is_bloated(slot: Slot, limit_fraction: float = 1.0) -> bool:
    limit = max(_MEMORY_GROWTH_FACTOR * slot.warm_memory_bytes, MIN_MEMORY_LIMIT_BYTES)
    is_loading = is_cold(slot.warm_size, slot.assigned_size) and bool(slot.assignments)
    return not is_loading and slot.planner.get_memory_bytes() > limit_fraction * limit


async def _fork_slot(source: Slot) -> Slot | None:
    try:
        return await source.create_fork()
    except (CallError, OSError, psutil.Error) as error:
        _LOGGER.error("cannot fork a planner: %s", error)
        return None


async def _stop_when_idle(slot: Slot, is_graceful: bool) -> None:
    """If `is_graceful`, also wait for the checks that other runs may share, and for a snapshot."""
    try:
        while slot.assignments or (is_graceful and slot.planner.has_checks):
            await asyncio.sleep(_POLL_SECONDS)
        if is_graceful:
            await slot.planner.wait_for_snapshot()
    finally:
        await slot.planner.stop()
