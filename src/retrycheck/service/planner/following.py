"""Keeps the idle planners at the latest base, so that a run plans only its own edit.

A planner that lags plans each merge since its base along with the next run. The template cannot
prevent that: it advances only every few seconds, and a fork of it loses the memos of a planner.
"""

import time

from retrycheck.service.planner.handle import Planner
from retrycheck.service.planner.sizes import count_new_pages, is_cold, is_edit_of
from retrycheck.service.planner.slots import Slot
from retrycheck.service.planner.supply import PlannerSupply
from retrycheck.service.storage.runs import StoredModel
from retrycheck.service.tasks import TaskSet

# At most one planner in this many loads a new base at a time. The others stay free for runs.
_FOLLOWING_SHARE = 4


class BaseFollower:
    """If merges cost more than the planners can follow, those that lag least stay current."""

    def __init__(self, supply: PlannerSupply, tasks: TaskSet) -> None:
        self._supply, self._tasks = supply, tasks
        self._base: StoredModel | None = None
        self._base_time = 0.0
        # Whether a planner has ended while it loaded `_base`, which may be the cause.
        self._has_failed = False
        self._following: set[Slot] = set()

    def follow_base(self, model: StoredModel | None, size: int) -> None:
        """Make `model`, whose size is `size`, the latest base, unless the template is smaller."""
        if model and size and not is_cold(self._supply.get_template_size(), size):
            if model != self._base:
                self._base, self._base_time, self._has_failed = model, time.monotonic(), False
            self._start_preloads()

    async def rewind_planner(self, planner: Planner, manifest: bytes) -> None:
        """If `planner` is idle after a run of `manifest`, load the base, which the next one shares.

        A run otherwise first undoes the previous edit, and may have to wait for a collection.
        """
        slot = next((each for each in self._supply.slots if each.planner is planner), None)
        base = self._supply.base if self._has_failed else self._base
        if (
            not (slot and slot.warm_size and base)
            or slot.assignments
            or self._supply.adoption_count
        ):
            return
        if manifest != base.manifest and is_edit_of(manifest, base.manifest):
            await self._preload_base(slot, base)

    def _start_preloads(self) -> None:
        """A planner that has loaded another base since `_base_time` may be ahead."""
        if (base := self._base) is None or self._has_failed or self._supply.adoption_count:
            return
        slots = [
            slot
            for slot in self._supply.slots
            if slot.base_manifest != base.manifest
            and slot.base_time < self._base_time
            and not (slot.assignments or slot in self._following)
            and is_edit_of(base.manifest, slot.base_manifest)
        ]
        slots.sort(key=lambda slot: count_new_pages(base.manifest, slot.base_manifest))
        limit = max(self._supply.planner_count // _FOLLOWING_SHARE, 1)
        for slot in slots[: limit - len(self._following)]:
            self._following.add(slot)
            self._tasks.start_task(self._advance_planner(slot, base))

    async def _advance_planner(self, slot: Slot, base: StoredModel) -> None:
        try:
            if slot in self._supply.slots and not slot.assignments:
                await self._preload_base(slot, base)
        finally:
            self._following.remove(slot)
        self._start_preloads()

    async def _preload_base(self, slot: Slot, base: StoredModel) -> None:
        if not await self._supply.preload_model(slot, base, slot.warm_size):
            self._has_failed |= base == self._base
