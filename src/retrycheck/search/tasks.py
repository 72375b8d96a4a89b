"""Searches the leaves of one task in this process.

A task does a fixed amount of work and leaves the rest to subtasks, so its result does not depend
on timing. Only the task of a large leaf can run for long, so only it polls the clock.
"""

import threading
import time
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from retrycheck.schema.traces import Trace
from retrycheck.schema.values import Value
from retrycheck.search.decoding import LIMIT_REASONS, UNREALIZED_ROWS_LIMIT
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.exploration.explorer import Progress
from retrycheck.search.kernel.exploration.leaves import Extent
from retrycheck.search.kernel.tables import Reduction
from retrycheck.search.leaves import LeafRunner, list_operation_indexes
from retrycheck.search.lowering.model import LoweredSearch
from retrycheck.search.native.loader import KernelAbortError
from retrycheck.search.native.primitives import Abort
from retrycheck.search.symbolic.cube_queues import CubeQueue
from retrycheck.search.symbolic.images import list_input_orders
from retrycheck.search.symbolic.integers import UndecidedConstraintsError
from retrycheck.search.symbolic.spaces import Leaf, ValueSpace
from retrycheck.search.symbolic.work_lists import LeafMode
from retrycheck.search.visited import DIGEST_MASK
from retrycheck.search.workspace import Workspace
from retrycheck.slices.engines import SearchBudget, TaskResult, create_task_result
from retrycheck.slices.searches import ScenarioSearch, SearchTask

UNDECIDED_CONSTRAINTS_LIMIT = "the constraints on the values of a scenario were too hard to solve"
_MAX_HINT_NAME_COUNT = 5
# After a limited pooled search has failed this late, no part of its cube gets another one.
_MAX_WASTED_EXPANSION_COUNT = 20_000
# With few faults or attempts, the exact search can be much smaller than the pooled one. So a leaf
# of a flow gets this many expansions or a share of the limit on states, and another leaf the third.
_MIN_FLOW_QUOTA = 150_000
_STATES_PER_FLOW_QUOTA = 10
_FEW_ATTEMPTS_QUOTA = 1_000_000
_MAX_FEW_ATTEMPT_COUNT = 12
_REDUCTIONS = {
    Precision.POOLED: Reduction.POOLS,
    Precision.ATOMIC: Reduction.ATOMIC_STARTS,
    Precision.RELAXED: Reduction.RELAXATION,
    Precision.FUSED: Reduction.RELAXATION,
}


class TaskSettings(Value, frozen=True):
    # A task ends after this many cubes or expansions, each of which take about 50 ms.
    cube_count: int = 256
    expansion_count: int = 100_000
    # A leaf that needs more expansions is large. It is also the interval between polls.
    large_expansion_count: int = 20_000
    # A leaf with this many states is worth the cost of its images.
    permuted_state_count: int = 2_000


class _InterruptedError(Exception):
    """The budget is spent, or the task was stopped."""


def list_symmetric_orders(lowered: LoweredSearch, space: ValueSpace) -> list[tuple[int, ...]]:
    if Reduction.INPUT_SYMMETRY not in lowered.reductions:
        return []
    return list_input_orders(space, lowered.model, list_operation_indexes(space))


def create_cube_queue(lowered: LoweredSearch, space: ValueSpace, task: SearchTask) -> CubeQueue:
    precisions = [each for each, needed in _REDUCTIONS.items() if needed in lowered.reductions]
    orders = list_symmetric_orders(lowered, space)
    return CubeQueue(space, task.cube, orders, [*precisions, Precision.EXACT])


def needs_next_precision(mode: LeafMode, reason: Abort) -> bool:
    """A pooled search can reach a limit in an execution that the bounds exclude."""
    is_pooled = mode.precision == Precision.POOLED
    return reason == Abort.IMPRECISE or (is_pooled and reason != Abort.EXCLUDED_ROW)


def _get_pooled_quota(search: ScenarioSearch, root_count: int) -> int | None:
    """Return the expansions after which a pooled leaf gives way to the next precision."""
    if search.slice.composition is not None:
        return max(_MIN_FLOW_QUOTA, (search.limits.state_count or 0) // _STATES_PER_FLOW_QUOTA)
    bounds = search.slice.bounds
    attempt_count = root_count * (1 + bounds.retries + bounds.redeliveries)
    return _FEW_ATTEMPTS_QUOTA if attempt_count <= _MAX_FEW_ATTEMPT_COUNT else None


class TaskSearch:
    """One call of `SearchEngine.search_task`."""

    def __init__(
        self,
        lowered: LoweredSearch,
        space: ValueSpace,
        task: SearchTask,
        workspace: Workspace,
        budget: SearchBudget,
        settings: TaskSettings,
    ) -> None:
        self._space, self._task, self._settings = space, task, settings
        self._limits = lowered.scenario_search.limits
        self._pooled_quota = _get_pooled_quota(lowered.scenario_search, len(space.layout.fields))
        self._end_time = time.monotonic() + budget.seconds
        self._queue = create_cube_queue(lowered, space, task)
        self._runner = LeafRunner(lowered, space, workspace, budget.memory_bytes)
        self._leaf_count = self._state_count = self._digest = 0
        self._violation: Trace | None = None
        self._limit: str | None = None

    def search_leaves(
        self, stop_event: threading.Event, report_progress: Callable[[int], None]
    ) -> TaskResult | None:
        """`report_progress` gets the number of states that a large leaf has expanded so far."""

        def poll_large_leaf() -> None:
            report_progress(self._runner.expansion_count)
            if stop_event.is_set() or time.monotonic() >= self._end_time:
                raise _InterruptedError

        try:
            for position in range(self._settings.cube_count):
                if not self._can_continue():
                    break
                is_large = position == 0 and self._queue.starts_large
                self._search_next_cube(poll_large_leaf if is_large else None)
        except _InterruptedError:
            return None
        finally:
            self._runner.workspace.measure_dictionary_bytes()
        return self._build_result()

    def _can_continue(self) -> bool:
        return (
            bool(self._queue)
            and self._violation is None
            and self._runner.expansion_count < self._settings.expansion_count
            and self._queue.new_cube_count < self._limits.leaf_count
        )

    def _search_next_cube(self, poll_large_leaf: Callable[[], None] | None) -> None:
        try:
            if taken := self._queue.take_leaf():
                self._search_leaf(*taken, poll_large_leaf)
        except UndecidedConstraintsError:
            self._limit = self._limit or UNDECIDED_CONSTRAINTS_LIMIT

    def _search_leaf(
        self, leaf: Leaf, mode: LeafMode, poll_large_leaf: Callable[[], None] | None
    ) -> None:
        runner, queue = self._runner, self._queue
        first_expansion = runner.expansion_count
        is_pooled = mode.precision == Precision.POOLED
        try:
            runner.load_leaf(leaf, mode, Extent.VERDICT)
            if is_pooled and self._pooled_quota:
                progress = self._run_limited_pools(self._pooled_quota)
            else:
                progress = runner.run_quota(self._settings.large_expansion_count)
            while progress == Progress.PAUSED and poll_large_leaf and not self._find_limit():
                poll_large_leaf()
                progress = runner.run_quota(self._settings.large_expansion_count)
            if progress == Progress.VIOLATED:
                self._violation = runner.build_trace(leaf, runner.find_violating_path())
                if self._violation is None:
                    self._limit = self._limit or UNREALIZED_ROWS_LIMIT
                    queue.split_leaf(leaf, runner.read_trail())
                    return
        except KernelAbortError as error:
            is_late = runner.expansion_count - first_expansion > _MAX_WASTED_EXPANSION_COUNT
            if is_late and is_pooled and self._pooled_quota:
                mode = mode._replace(avoids_pools=True)
            self._handle_abort(leaf, mode, error.reason)
            return
        if progress != Progress.PAUSED:
            # Pooled states have no symmetry.
            pooled_count = is_pooled * (runner.expansion_count - first_expansion)
            self._finish_leaf(leaf, runner.read_trail(), pooled_count)
        elif poll_large_leaf is None:
            queue.delegate_leaf(leaf, runner.read_trail(), mode)
        else:
            self._limit = self._find_limit()

    def _run_limited_pools(self, quota: int) -> Progress:
        progress = self._runner.run_quota(quota)
        if progress == Progress.PAUSED:
            raise KernelAbortError(Abort.IMPRECISE)
        return progress

    def _find_limit(self) -> str | None:
        return self._limits.find_kernel_limit(self._runner.expansion_count, self._runner.work_count)

    def _handle_abort(self, leaf: Leaf, mode: LeafMode, reason: Abort) -> None:
        if reason == Abort.MEMORY_LIMIT:
            raise _InterruptedError
        if reason == Abort.ASYMMETRIC:
            self._queue.restart_leaf(leaf, self._runner.read_trail(), mode)
        elif needs_next_precision(mode, reason):
            self._queue.refine_leaf(leaf, mode)
        else:
            if reason != Abort.EXCLUDED_ROW:
                self._limit = self._limit or LIMIT_REASONS[reason]
            self._queue.split_leaf(leaf, self._runner.read_trail())

    def _finish_leaf(self, leaf: Leaf, trail: list[int], pooled_count: int) -> None:
        state_count, digest = self._runner.finish_leaf()
        self._leaf_count += 1
        self._state_count += state_count
        self._digest = (self._digest + digest) & DIGEST_MASK
        if self._violation is None:
            self._queue.split_leaf(leaf, trail)
            if max(state_count, pooled_count) >= self._settings.permuted_state_count:
                self._queue.add_images(leaf, trail)

    def _build_result(self) -> TaskResult:
        summary = self._runner.build_summary()
        cubes = self._queue.encode_subtasks() if self._violation is None else []
        result = create_task_result(
            self._task,
            replace(summary, violation=self._violation, limit=self._limit),
            cubes,
            self._state_count,
            self._digest,
            self._leaf_count,
        )
        size_hint = self._describe_splits() if cubes and not self._task.path else ""
        return replace(
            result,
            new_cube_count=self._queue.new_cube_count,
            size_hint=size_hint,
            work_count=self._runner.work_count,
        )

    def _describe_splits(self) -> str:
        table, names = self._space.table, self._space.layout.names
        counts = Counter[str]()
        for literal, count in self._queue.split_counts.items():
            for variable in table.atom_variables[literal >> 1]:
                counts[names[table.get_column(variable)]] += count
        listed = [name for name, _ in counts.most_common(_MAX_HINT_NAME_COUNT)]
        other_count = len(counts) - len(listed)
        return ", ".join(listed) + (f" and {other_count} more" if other_count else "")
