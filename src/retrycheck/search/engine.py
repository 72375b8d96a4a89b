"""The entry points of the explicit search."""

import threading
from collections.abc import Iterable

from cachetools import LRUCache
from msgspec.structs import replace

from retrycheck.schema.facts import Fact
from retrycheck.schema.traces import Semantics
from retrycheck.search.contexts import decode_context, encode_context
from retrycheck.search.interfaces import StateSpace
from retrycheck.search.kernel.tables import Reduction
from retrycheck.search.lowering.model import LoweredSearch, LoweredSteps
from retrycheck.search.native.loader import load_kernel
from retrycheck.search.state_space import PartitionedLeaf
from retrycheck.search.symbolic.spaces import ValueSpace
from retrycheck.search.symbolic.variables import VariableLayout
from retrycheck.search.tasks import TaskSearch, TaskSettings
from retrycheck.search.workspace import borrow_workspace
from retrycheck.semantics.bounds.input_lists import list_input_lists
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.slices.engines import SearchBudget, TaskResult
from retrycheck.slices.searches import FULL_LIMITS, ScenarioSearch, SearchLimits, SearchTask
from retrycheck.slices.slices import Slice

__all__ = ["KernelEngine", "Reduction", "SliceLowering", "load_kernel", "lower_search"]

_MAX_SPACE_COUNT = 64
_MAX_CACHE_ENTRY_COUNT = 100_000


class _SpaceCache:
    """The value space of each list of inputs."""

    def __init__(self, steps: LoweredSteps, domains: SliceDomains) -> None:
        self._context, self.domains = steps.context, domains
        self.input_lists = list_input_lists(steps.context.slice)
        self._spaces = LRUCache[int, ValueSpace](_MAX_SPACE_COUNT)

    def get_space(self, list_index: int) -> ValueSpace:
        space = self._spaces.get(list_index)
        if space is None or space.count_cache_entries() > _MAX_CACHE_ENTRY_COUNT:
            domain = self.domains.create_scenario_domain(self.input_lists[list_index])
            space = self._spaces[list_index] = ValueSpace(VariableLayout(self._context, domain))
        return space


class KernelEngine:
    """A `SearchEngine`, a `ProgressSource` and a `PartitionableEngine`."""

    def __init__(self, lowered: LoweredSearch, spaces: _SpaceCache) -> None:
        self.lowered, self.get_space = lowered, spaces.get_space
        self.list_count = len(spaces.input_lists)
        self.settings = TaskSettings()
        self.running_state_count = 0

    def search_task(
        self, task: SearchTask, budget: SearchBudget, stop_event: threading.Event
    ) -> TaskResult | None:
        load_kernel()  # The first compilation does not count against the budget.
        space = self.get_space(task.list_index)
        try:
            with borrow_workspace() as workspace:
                search = TaskSearch(self.lowered, space, task, workspace, budget, self.settings)
                return search.search_leaves(stop_event, self._record_progress)
        finally:
            self.running_state_count = 0

    def prepare_context(self, task: SearchTask) -> bytes:
        return encode_context(self._get_leaf(task).prepare_context())

    def open_state_space(self, task: SearchTask, context: bytes) -> StateSpace:
        return self._get_leaf(task).open_state_space(decode_context(context))

    def _get_leaf(self, task: SearchTask) -> PartitionedLeaf:
        """Its state spaces are used by other threads, so it shares no cache."""
        layout = self.get_space(task.list_index).layout
        return PartitionedLeaf(self.lowered, ValueSpace(layout), task)

    def _record_progress(self, state_count: int) -> None:
        self.running_state_count = state_count


class SliceLowering:
    """Lowers the searches of `slice_` under any facts, and does once what no fact affects.

    Its engines share caches, so one thread at a time may use them. `reductions` apply if
    `use_reductions`. Tests and benchmarks select single ones.
    """

    def __init__(
        self, slice_: Slice, use_reductions: bool, reductions: Iterable[Reduction] = Reduction
    ) -> None:
        self._slice = slice_
        self._use_reductions = use_reductions
        self._steps = LoweredSteps(slice_, reductions if use_reductions else ())
        may, must = SliceDomains(slice_, "may"), SliceDomains(slice_, "must")
        # A cube names a literal by its number, which must not depend on the order of the tasks.
        for literal in (*must.list_literals(), *may.list_literals()):
            self._steps.context.codec.encode_value(literal)
        may_spaces = _SpaceCache(self._steps, may)
        self._spaces = {
            "may": may_spaces,
            "must": may_spaces if may.has_scenarios_of(must) else _SpaceCache(self._steps, must),
        }

    def lower_search(
        self,
        facts: tuple[Fact, ...],
        semantics: Semantics,
        limits: SearchLimits = FULL_LIMITS,
        shares_lists: bool = False,
    ) -> KernelEngine:
        slice_ = replace(self._slice, facts=facts)
        scenario_search = ScenarioSearch(
            slice_, semantics, self._use_reductions, "kernel", limits, shares_lists=shares_lists
        )
        return KernelEngine(LoweredSearch(scenario_search, self._steps), self._spaces[semantics])


def lower_search(
    scenario_search: ScenarioSearch, reductions: Iterable[Reduction] = Reduction
) -> KernelEngine:
    slice_ = scenario_search.slice
    lowering = SliceLowering(slice_, scenario_search.use_reductions, reductions)
    return lowering.lower_search(
        slice_.facts,
        scenario_search.semantics,
        scenario_search.limits,
        scenario_search.shares_lists,
    )
