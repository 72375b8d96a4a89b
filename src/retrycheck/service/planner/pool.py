"""The planners of one server: it gives each call a planner.

A planner plans one run at a time. One whose run turns out to be a wide edit leaves the pool with
that run, and its other runs start again. Where that is impossible, a call may share a planner with
the long planning of other submitters, so nobody can hold them all. A planner that has stopped
answering leaves the pool in any case.
"""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import AsyncIterator

from retrycheck.service.planner.backend import PlannerBackend
from retrycheck.service.planner.following import BaseFollower
from retrycheck.service.planner.sizes import count_new_pages, is_cold, is_edit_of
from retrycheck.service.planner.slots import LONG_RUN_FACTOR, Assignment, PlannerCall
from retrycheck.service.planner.supply import PlannerSupply
from retrycheck.service.planner.wide_bases import WideBases
from retrycheck.service.planner.wide_runs import WideRuns
from retrycheck.service.storage.manifests import ManifestIndex
from retrycheck.service.storage.runs import StoredModel
from retrycheck.service.tasks import TaskSet

_WIDE_RUNS_PER_PLANNER = 2
# Beyond this size, forks for the lints of an edit cost more time and memory than they save.
_MAX_FORKED_BYTES = 2 * 2**30
# A run that has waited this long and is past its deadline no longer needs a shared planner.
_MIN_WAIT_TIMEOUT_SECONDS = 120.0
_POLL_SECONDS = 0.05
_LOGGER = logging.getLogger(__name__)


class PlannerPool:
    def __init__(self, backend: PlannerBackend, planner_count: int) -> None:
        self.planner_count = planner_count
        self.outages, self.peer_checks = backend.outages, backend.peer_checks
        self.supply = PlannerSupply(backend, planner_count, self._assign_planners)
        self._wide_runs = WideRuns(_WIDE_RUNS_PER_PLANNER * planner_count)
        # After a kill for lack of memory, the runs of that planner must not each load a copy.
        self._large_isolated_runs = WideRuns(planner_count + 1)
        # The calls that wait for a planner, in the order of arrival.
        self._waiters: dict[asyncio.Future[Assignment | None], PlannerCall] = {}
        self._turns = itertools.count(1)
        self._isolation_slots = asyncio.Semaphore(planner_count + 1)
        # Long runs leave one of the isolation slots to the others.
        self._long_isolation_slots = asyncio.Semaphore(planner_count)
        self._tasks = TaskSet()
        self.follower = BaseFollower(self.supply, self._tasks)
        # Those of the shared planners and of the wide runs.
        self._assignments: set[Assignment] = set()
        self.wide_bases = WideBases(self.supply, self._assignments, self._waiters.values)

    async def start(self) -> None:
        await self.supply.start()
        self._tasks.start_loop(self._resume_stalled_planners, _POLL_SECONDS)
        self._tasks.start_loop(self._add_spare_planner, _POLL_SECONDS)

    async def close(self) -> None:
        await self._tasks.close()
        await self.supply.close()

    def count_wide_runs(self) -> int:
        return self._wide_runs.count_runs()

    def count_cold_planners(self) -> int:
        """Count the planners that get no run of the largest model, because another has it.

        While all load a large model, the temporary planners of small models count as one.
        """
        sizes = [slot.assigned_size for slot in self.supply.slots]
        return sum(is_cold(size, max(sizes)) for size in sizes) or int(self._are_all_loading())

    def share_base(
        self, assignment: Assignment, model: StoredModel, manifests: ManifestIndex
    ) -> None:
        if assignment in self._assignments and not assignment.planner.has_low_priority:
            self._tasks.start_task(self.wide_bases.share_base(assignment, model, manifests))

    def has_cores_for_forks(self, assignment: Assignment) -> bool:
        """Forks shorten one run, but they repeat work, which a busy server cannot afford.

        It can for a base, because the later runs wait for one that needs forks.
        """
        slot = assignment.slot
        is_shared = assignment.call.is_base and not assignment.planner.has_low_priority
        if slot.is_loading_cold or not slot.warm_size or is_shared:
            return True
        busy_count = self._count_planning_slots() + self._wide_runs.count_runs()
        is_idle = busy_count <= max(self.planner_count // 2, 1)
        return is_idle and slot.warm_memory_bytes <= _MAX_FORKED_BYTES

    def _are_all_loading(self) -> bool:
        return bool(self.supply.slots) and all(slot.is_loading_cold for slot in self.supply.slots)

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
                    if call.size:
                        resources.callback(self._large_isolated_runs.release, call)
                        await self._large_isolated_runs.acquire(call)
                slot = await self.supply.create_slot(is_wide or (may_fork and call.size > 0))
                resources.push_async_callback(slot.planner.stop)
                slot.is_isolated = is_isolated
                if is_wide:
                    slot.planner.lower_priority()
                assignment = Assignment(slot, call)
            if not is_isolated:
                self._assignments.add(assignment)
                resources.callback(self._assignments.remove, assignment)
            resources.callback(self._assign_planners)
            resources.callback(assignment.close)
            yield assignment

    async def _wait_for_assignment(self, call: PlannerCall) -> Assignment | None:
        """Return `None` if the call should start a planner of its own."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Assignment | None] = loop.create_future()
        self._waiters[future] = call
        self._assign_planners()

        def end_wait() -> None:
            if not future.done():
                future.set_result(None)

        timeout_seconds = max(call.end_time - time.monotonic(), _MIN_WAIT_TIMEOUT_SECONDS)
        timer = loop.call_later(timeout_seconds, end_wait)
        try:
            return await future
        except asyncio.CancelledError:
            if not future.cancelled() and (assignment := future.result()):
                assignment.close()
            raise
        finally:
            timer.cancel()
            self._waiters.pop(future, None)

    def _assign_planners(self) -> None:
        self._separate_wide_runs()
        slots = [slot for slot in self.supply.slots if slot.planner.is_alive]
        for future, call in list(self._waiters.items()):
            suitable = [s for s in slots if not is_cold(s.assigned_size, call.size)]
            # Otherwise a fork of the template is about to join.
            if is_cold(self.supply.get_template_size(), call.size) and all(
                slot.is_loading_other_model(call) for slot in suitable
            ):
                suitable = slots
            free = [slot for slot in suitable if slot.can_start_call(call)]
            free = [slot for slot in free if self.wide_bases.can_use_planner(call, slot)]
            if self._count_planning_slots() >= self.planner_count:
                free = [slot for slot in free if slot.planning or slot.is_computing]
            if free and not future.done():
                # Those with an equally close base take turns.
                slot = min(
                    free,
                    key=lambda s: (
                        len(s.planning),
                        s.has_large_run,
                        len(s.assignments),
                        call.size > 0 and not is_edit_of(call.manifest, s.last_manifest),
                        call.size and count_new_pages(call.manifest, s.base_manifest),
                        s.last_turn,
                    ),
                )
                slot.last_turn = next(self._turns)
                future.set_result(Assignment(slot, call, self._assign_planners))

    def _count_planning_slots(self) -> int:
        return sum(bool(slot.planning) or slot.is_computing for slot in self.supply.slots)

    async def _add_spare_planner(self) -> None:
        """Keep a run that waits for its checks from waiting for the planning of another too."""
        slots = self.supply.slots
        if all(slot.assignments for slot in slots) and self._count_planning_slots() < len(slots):
            await self.supply.add_spare_planner()

    def _separate_wide_runs(self) -> None:
        """Take each planner with a wide run out of the pool. Without room, that run must wait."""
        for slot in list(self.supply.slots):
            if (wide := next(filter(self._is_wide, slot.planning), None)) is None:
                continue
            may_continue = self._wide_runs.try_acquire(wide.call)
            # A restart wastes the run's work, and that just when the planners are saturated.
            end_time = wide.start_time + LONG_RUN_FACTOR * slot.exclusive_seconds
            may_stay = time.monotonic() < end_time or self.wide_bases.is_shared(wide)
            if not may_continue and may_stay:
                continue
            self.supply.remove_slot(slot)
            for assignment in slot.assignments:
                if assignment.call.restart and not (assignment is wide and may_continue):
                    assignment.call.restart(assignment is wide)
            if may_continue:
                self._tasks.start_task(self._follow_wide_run(wide))
            else:
                self.supply.stop_slot(slot, is_graceful=False)

    def _separate_stalled_planners(self) -> None:
        """Replace each, and end it with its last run. A run stays only as the one suspect."""
        supply = self.supply
        for slot in [
            s for s in supply.slots if s.is_stalled or (supply.template and s.is_holding_runs)
        ]:
            _LOGGER.warning("a planner is stalled, and leaves the pool")
            self.supply.remove_slot(slot)
            self.supply.stop_slot(slot, is_graceful=False)
            slot.planner.lower_priority()
            suspects = slot.planning or list(slot.assignments)
            for assignment in list(slot.assignments):
                call, is_suspect = assignment.call, assignment in suspects
                if call.restart and not (
                    suspects == [assignment] and self._wide_runs.try_acquire(call)
                ):
                    call.restart(is_suspect)

    def _is_wide(self, assignment: Assignment) -> bool:
        """A run of another model than the template's must stay, for the memos that it leaves."""
        slot, call, base = assignment.slot, assignment.call, self.supply.base
        return (
            base is not None
            and call.restart is not None
            and assignment.start_time + slot.exclusive_seconds <= time.monotonic() < call.end_time
            and slot.planner.is_alive
            and not slot.is_loading_cold
            and is_edit_of(call.manifest, base.manifest)
        )

    async def _follow_wide_run(self, wide: Assignment) -> None:
        """Take the planner back after a run that was not very long, as it has memoized much."""
        slot, template = wide.slot, self.supply.template
        end_time = wide.start_time + LONG_RUN_FACTOR * slot.exclusive_seconds
        try:
            while self.wide_bases.is_shared(wide) or (
                slot.assignments and (not wide.is_planning or time.monotonic() < end_time)
            ):
                await asyncio.sleep(_POLL_SECONDS)
            if (
                not slot.assignments
                and template is self.supply.template
                and self.supply.has_room_for_spare()
            ):
                self.supply.add_slot(slot)
        finally:
            if slot not in self.supply.slots:
                slot.planner.lower_priority()
                self.supply.stop_slot(slot)

    async def _resume_stalled_planners(self) -> None:
        self._wide_runs.follow_memory()
        self._large_isolated_runs.follow_memory()
        self._separate_stalled_planners()
        self._assign_planners()
        # One call at a time, so that none waits for a semaphore after the load has ended.
        has_slot = not (self._isolation_slots.locked() or self._long_isolation_slots.locked())
        futures = (future for future, c in self._waiters.items() if not (c.size or future.done()))
        if has_slot and self._are_all_loading() and (future := next(futures, None)):
            future.set_result(None)
