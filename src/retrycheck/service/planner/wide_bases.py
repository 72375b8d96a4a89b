"""Plans a wide merge once, although each later run contains it.

Those runs wait while one planner plans the new base. A fork of that planner then becomes the
template, and they continue on its forks. journal/bug-wide-merge-planned-by-each-run.md has figures.
"""

import asyncio
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from retrycheck.service.planner.sizes import is_edit_of, read_stored_files
from retrycheck.service.planner.slots import Assignment, PlannerCall, Slot
from retrycheck.service.planner.supply import PlannerSupply
from retrycheck.service.storage.manifests import ManifestIndex, StoredFile
from retrycheck.service.storage.runs import StoredModel

# After this long, a base is an ordinary wide run, with a low priority.
_MAX_SHARED_SECONDS = 100.0
# The store lists a run as finished within this time after its planner has answered.
_STORE_DELAY_SECONDS = 2.0
_POLL_SECONDS = 0.05


@dataclass(eq=False)
class _WideBase:
    """`changes` has the files that differ from the previous base, and `None` for a deleted one."""

    assignment: Assignment
    changes: dict[str, StoredFile | None]
    is_dependent: dict[bytes, bool] = field(default_factory=dict)

    def is_part_of(self, files: dict[str, StoredFile]) -> bool:
        return all(files.get(name) == file for name, file in self.changes.items())


class WideBases:
    """`adopted` is the base of the template while the store cannot yet name it as the latest.

    `assignments` are those of all shared planners and wide runs.
    """

    def __init__(
        self,
        supply: PlannerSupply,
        assignments: Collection[Assignment],
        list_waiting_calls: Callable[[], Iterable[PlannerCall]],
    ) -> None:
        self.adopted: StoredModel | None = None
        self._supply, self._assignments = supply, assignments
        self._list_waiting_calls = list_waiting_calls
        self._bases: list[_WideBase] = []
        self._candidates: set[Assignment] = set()

    def is_shared(self, assignment: Assignment) -> bool:
        """Tell whether other runs may come to need the plan of `assignment`."""
        return assignment in self._candidates

    def can_use_planner(self, call: PlannerCall, slot: Slot) -> bool:
        """A run that has not been compared with a wide base yet waits for that."""
        return not (call.size and call.restart) or all(
            slot.base_manifest == base.assignment.call.manifest
            or not base.is_dependent.get(call.manifest, True)
            or call.has_ended()
            for base in self._bases
        )

    async def share_base(
        self, assignment: Assignment, model: StoredModel, manifests: ManifestIndex
    ) -> None:
        """Follow the run of the base `model`, and give its plan to all planners if it is wide."""
        self._candidates.add(assignment)
        try:
            is_adopted = await self._share_wide_base(assignment, model, manifests)
        finally:
            self._candidates.remove(assignment)
        if is_adopted:
            while assignment in self._assignments:
                await asyncio.sleep(_POLL_SECONDS)
            await asyncio.sleep(_STORE_DELAY_SECONDS)
        if self.adopted is model:
            self.adopted = None

    async def _share_wide_base(
        self, assignment: Assignment, model: StoredModel, manifests: ManifestIndex
    ) -> bool:
        previous_manifest, template_base = assignment.slot.base_manifest, self._supply.base
        if not (
            template_base
            and template_base.options == model.options
            and all(
                is_edit_of(model.manifest, m) for m in (previous_manifest, template_base.manifest)
            )
            and await _wait_until_wide(assignment)
        ):
            return False
        old = await read_stored_files(manifests, previous_manifest)
        new = await read_stored_files(manifests, model.manifest)
        changes = {name: new.get(name) for name in old | new if old.get(name) != new.get(name)}
        if not (old and new and changes) or any(base.is_part_of(new) for base in self._bases):
            return False
        self._bases.append(base := _WideBase(assignment, changes))
        holding = asyncio.create_task(self._hold_dependent_runs(base, manifests))
        try:
            return await self._adopt_base(assignment, model)
        finally:
            holding.cancel()
            self._bases.remove(base)

    async def _adopt_base(self, assignment: Assignment, model: StoredModel) -> bool:
        end_time = assignment.start_time + _MAX_SHARED_SECONDS
        while assignment.is_planning and time.monotonic() < end_time:
            await asyncio.sleep(_POLL_SECONDS)
        # A fork would inherit a low priority.
        if not assignment.has_plan or assignment.planner.has_low_priority:
            return False
        self.adopted = model
        return await self._supply.adopt_base(assignment.slot, model)

    async def _hold_dependent_runs(self, base: _WideBase, manifests: ManifestIndex) -> None:
        """Those that have started since `base` return to the queue of the planners."""
        start_time, manifest = base.assignment.start_time, base.assignment.call.manifest
        while True:
            later = [each for each in self._assignments if each.start_time > start_time]
            for call in [*self._list_waiting_calls(), *(each.call for each in later)]:
                if call.size and call.manifest not in base.is_dependent:
                    files = await read_stored_files(manifests, call.manifest)
                    base.is_dependent[call.manifest] = base.is_part_of(files)
            for each in later:
                is_repeating = each.is_planning and each.slot.base_manifest != manifest
                is_dependent = base.is_dependent.get(each.call.manifest)
                if (
                    is_repeating
                    and is_dependent
                    and each.call.restart
                    and not each.call.has_ended()
                ):
                    each.call.restart(False)
            await asyncio.sleep(_POLL_SECONDS)


async def _wait_until_wide(assignment: Assignment) -> bool:
    """Return `False` if the planning ends first, unless its forks have hidden how long it is."""
    planner, seconds = assignment.planner, assignment.slot.exclusive_seconds
    end_cpu_seconds = planner.measure_cpu_seconds() + seconds
    while assignment.is_planning:
        if time.monotonic() >= assignment.start_time + seconds:
            return True
        await asyncio.sleep(_POLL_SECONDS)
    return assignment.has_plan and planner.measure_cpu_seconds() >= end_cpu_seconds
