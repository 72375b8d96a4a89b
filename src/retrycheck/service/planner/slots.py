"""What the pool knows of one planner, and of each call that uses it."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from retrycheck.service.planner.handle import Planner
from retrycheck.service.planner.limits import PlannerLimits, compute_limits
from retrycheck.service.planner.sizes import is_cold, is_edit_of

# A call that has planned for this long is wide, or else takes turns with other submitters' calls.
EXCLUSIVE_SECONDS = 2.0
# A fork costs time in proportion to its memory, so a larger planner is exclusive for longer.
_EXCLUSIVE_SECONDS_PER_GIB = 2.0

# After this many such periods, a wide run gets a low priority, or gives up a shared planner.
LONG_RUN_FACTOR = 5
# After this many, one step no longer holds the other runs of a warm planner.
_HOLDING_FACTOR = 10

# A planner that has not answered for this long is evaluating or rendering a wide edit.
_STALL_SECONDS = 0.25
_LARGE_RUN_CHECK_COUNT = 200
# Models of few files share no page with their edits, so these wait for a cold load at first.
_UNRELATED_LOAD_SECONDS = 20.0


class PlannerCall(NamedTuple):
    """`submitter` is `None` for the service's own calls. A run's deadline ends by `end_time`.

    `restart` makes a run leave its planner and ask for another, with its argument as `is_wide`.
    Later runs are likely to be edits of a model that `is_base`. A run `has_ended` once it is
    cancelled or past its deadline.
    """

    manifest: bytes
    size: int = 0
    submitter: str | None = None
    end_time: float = math.inf
    restart: Callable[[bool], None] | None = None
    is_wide: bool = False
    is_base: bool = False
    has_ended: Callable[[], bool] = lambda: False


@dataclass(eq=False)
class Slot:
    """`assigned_size` is that of the largest model that the planner was given.

    `warm_size` is that of the largest whose results it holds. Both are 0 for small models.
    `planned_seconds` includes those of its ancestors, and stands for what it has memoized.
    `base_manifest` is that of its last base, which may be the latest as of `base_time`.
    """

    planner: Planner
    assigned_size: int = 0
    warm_size: int = 0
    warm_memory_bytes: int = 0
    assignments: set["Assignment"] = field(default_factory=set)
    last_turn: int = 0
    last_manifest: bytes = b""
    planned_seconds: float = 0.0
    base_manifest: bytes = b""
    base_time: float = 0.0
    is_isolated: bool = False

    def __post_init__(self) -> None:
        self.planner.get_limits = self.compute_limits

    def compute_limits(self) -> PlannerLimits:
        size = max((each.call.size for each in self.assignments), default=self.assigned_size)
        is_loading = is_cold(self.warm_size, self.assigned_size)
        return compute_limits(size, self.warm_memory_bytes, is_loading, self.is_isolated)

    @property
    def is_stalled(self) -> bool:
        """Whether one step has held the planner for longer than any of its calls should."""
        seconds = self.planner.monitor.stalled_seconds
        return seconds > _STALL_SECONDS and seconds > self.compute_limits().stall_seconds

    @property
    def is_holding_runs(self) -> bool:
        """Whether a step has held runs for longer than they need to start again on warm forks."""
        is_warm = self.warm_size > 0 and not is_cold(self.warm_size, self.assigned_size)
        limit_seconds = _HOLDING_FACTOR * self.exclusive_seconds
        has_several = len(self.assignments) > 1
        return is_warm and has_several and self.planner.monitor.stalled_seconds > limit_seconds

    @property
    def planning(self) -> list["Assignment"]:
        return [each for each in self.assignments if each.is_planning]

    @property
    def exclusive_seconds(self) -> float:
        return max(EXCLUSIVE_SECONDS, _EXCLUSIVE_SECONDS_PER_GIB * self.warm_memory_bytes / 2**30)

    @property
    def is_computing(self) -> bool:
        """Whether a planned run needs the process, as for its report, and waits for no check."""
        return self.planner.count_computing_runs() > len(self.planning)

    @property
    def has_large_run(self) -> bool:
        """Each evaluation of such a run holds the planner for longer than a small run takes."""
        return self.planner.count_running_checks() >= _LARGE_RUN_CHECK_COUNT

    @property
    def is_loading_cold(self) -> bool:
        return any(is_cold(self.warm_size, each.call.size) for each in self.planning)

    def is_loading_other_model(self, call: PlannerCall) -> bool:
        """Whether a long cold load holds the planner, from which `call` may gain nothing."""
        return self.is_loading_cold and all(
            time.monotonic() - each.start_time > _UNRELATED_LOAD_SECONDS
            and not is_edit_of(call.manifest, each.call.manifest)
            for each in self.planning
        )

    def can_start_call(self, call: PlannerCall) -> bool:
        """A run whose deadline has passed plans only briefly, so it may join any submitter."""
        now = time.monotonic()
        if self.is_loading_cold or self.planner.get_stalled_seconds() >= _STALL_SECONDS:
            return False
        if self.is_computing and any(
            now - each.start_time < self.exclusive_seconds for each in self.assignments
        ):
            return False
        seconds = self.exclusive_seconds * (LONG_RUN_FACTOR if self.warm_size else 1)
        return all(
            now - each.start_time >= seconds
            and (each.call.submitter != call.submitter or each.call.end_time > now >= call.end_time)
            for each in self.planning
        )

    async def create_fork(self) -> "Slot":
        size, planner = self.warm_size, await self.planner.fork_planner()
        return replace(self, planner=planner, assigned_size=size, assignments=set(), last_turn=0)


class Assignment:
    """One call's use of a planner, which keeps other calls away until `finish_planning`."""

    def __init__(
        self, slot: Slot, call: PlannerCall, report_planned: Callable[[], None] = lambda: None
    ) -> None:
        self.slot, self.planner, self.call = slot, slot.planner, call
        self.start_time, self.is_planning = time.monotonic(), True
        # Whether the planner has reported a complete plan, which a run that ends early lacks.
        self.has_plan = False
        self._report_planned = report_planned
        slot.assignments.add(self)
        slot.last_manifest = call.manifest if call.size else slot.last_manifest
        slot.assigned_size = max(slot.assigned_size, call.size)

    def finish_planning(self) -> None:
        if self.is_planning:
            self.is_planning = False
            if self.call.submitter is not None and self.slot.warm_size:
                self.slot.planned_seconds += time.monotonic() - self.start_time
            self._report_planned()

    def record_results(self) -> None:
        """Record that the planner holds the results of the model."""
        if self.call.is_base and self.call.size:
            # The model of a preload was chosen at its start, and a run counts only once it ends.
            base_time = self.start_time if self.call.submitter is None else time.monotonic()
            self.slot.base_manifest, self.slot.base_time = self.call.manifest, base_time
        if is_cold(self.slot.warm_size, self.call.size):
            self.slot.warm_size = self.call.size
            self.slot.warm_memory_bytes = self.planner.get_memory_bytes()

    def close(self) -> None:
        self.slot.assignments.discard(self)
        self.finish_planning()
