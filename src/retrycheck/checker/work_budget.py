"""Limits the work of all searches of one check, so that none keeps its run waiting.

A limit on states does not limit time: it omits baselines and restarted leaves, a state can have
thousands of successors, and a check repeats its search for each finding, fact and variant. A unit
of work takes about a microsecond, and is counted equally on every machine. Searches without a limit
on states, which a model requests with its `bounds`, are exempt, and so are those of `--no-solver`.
See journal/limits-on-work.md.
"""

from msgspec.structs import replace

from retrycheck.slices.searches import EngineName, ScenarioSearch, SearchLimits, SearchResult
from retrycheck.symbolic.budgets import describe_resource_limit

CHECK_WORK_COUNT = 60_000_000
# Each list may take this much, even if the check has spent its budget.
MIN_LIST_WORK_COUNT = 2_000_000
_BASE_LIST_WORK_COUNT = 5_000_000
_WORK_COUNT_PER_STATE = 2
# The lists of a search are assumed to run on this many workers.
_WORKER_COUNT = 16
_SOLVER_UNITS_PER_WORK_UNIT = 8


def has_exhausted_solver(limits: SearchLimits, result: SearchResult) -> bool:
    """The solver's other limits end a task early, and leave the kernel its budget."""
    text = describe_resource_limit(limits.solver_resource_count)
    return any(record.summary.limit == text for record in result.records)


class WorkBudget:
    """The estimated length of the critical path that the further searches of a check may have."""

    def __init__(self, is_limited: bool = True) -> None:
        """Without the solver, the kernel confirms its verdicts, at many times the usual work."""
        self._is_limited, self._remaining_count = is_limited, CHECK_WORK_COUNT

    def restrict_limits(self, engine: EngineName, limits: SearchLimits) -> SearchLimits:
        if not self._is_limited or engine != "kernel" or limits.state_count is None:
            return limits
        work_count = _BASE_LIST_WORK_COUNT + _WORK_COUNT_PER_STATE * limits.state_count
        work_count = min(work_count, max(self._remaining_count, MIN_LIST_WORK_COUNT))
        return replace(limits, work_count=min(work_count, limits.work_count or work_count))

    def charge_search(self, search: ScenarioSearch, result: SearchResult) -> None:
        """A cache can spare the solver its covered lists, so only its limit is repeatable."""
        if has_exhausted_solver(search.limits, result):
            units = search.limits.solver_resource_count
            self._remaining_count -= units // _SOLVER_UNITS_PER_WORK_UNIT
        elif search.limits.work_count is not None:
            counts = result.work_counts
            self._remaining_count -= max(max(counts, default=0), sum(counts) // _WORKER_COUNT)
