"""Creates the engine of a search, and runs its tasks in this process."""

import heapq
import threading
import time
from collections.abc import Sequence
from typing import NamedTuple, assert_never

from msgspec.structs import replace

from retrycheck.checker.task_trees import TaskTree
from retrycheck.schema.values import compute_digest
from retrycheck.search.engine import SliceLowering
from retrycheck.slices.engines import SearchBudget, SearchEngine, TaskResult
from retrycheck.slices.searches import ScenarioSearch, SearchLimits, SearchTask
from retrycheck.solver.engine import create_solver_engine


class EngineFactory:
    """Searches that differ only in facts, semantics or limits share their lowering."""

    def __init__(self) -> None:
        self._lowerings: dict[bytes, SliceLowering] = {}

    def create_engine(self, search: ScenarioSearch) -> SearchEngine:
        match search.engine:
            case "kernel":
                key = compute_digest((replace(search.slice, facts=()), search.use_reductions))
                if key not in self._lowerings:
                    self._lowerings[key] = SliceLowering(search.slice, search.use_reductions)
                lowering = self._lowerings[key]
                return lowering.lower_search(
                    search.slice.facts, search.semantics, search.limits, search.shares_lists
                )
            case "solver":
                return create_solver_engine(search)
        assert_never(search.engine)


def create_engine(search: ScenarioSearch) -> SearchEngine:
    return EngineFactory().create_engine(search)


class SearchPrefix(NamedTuple):
    """`results`, without their subtasks, and the `tasks` that `tree` still needs."""

    tree: TaskTree
    results: list[TaskResult]
    tasks: list[SearchTask]


def search_in_order(
    engine: SearchEngine,
    limits: SearchLimits,
    budget: SearchBudget,
    known_results: Sequence[TaskResult] = (),
) -> SearchPrefix:
    """Run the tasks of `engine` in this thread, until none is needed or `budget` is spent.

    Each of `known_results` covers a whole list.
    """
    end_time, stop_event = time.monotonic() + budget.seconds, threading.Event()
    tree, results = TaskTree(engine.list_count, limits), list(known_results)
    for known in results:
        tree.add_result(known)
    known_positions = {known.position for known in results}
    pending = [(t.position, t) for t in tree.list_root_tasks() if t.position not in known_positions]
    while pending:
        position, task = pending[0]
        if not tree.is_needed(position):
            heapq.heappop(pending)
            continue
        remaining = SearchBudget(end_time - time.monotonic(), budget.memory_bytes)
        result = engine.search_task(task, remaining, stop_event) if remaining.seconds > 0 else None
        if result is None:
            break
        heapq.heappop(pending)
        tree.add_result(result)
        results.append(replace(result, subtasks=()))
        for subtask in result.subtasks:
            heapq.heappush(pending, (subtask.position, subtask))
    return SearchPrefix(tree, results, [task for _, task in sorted(pending)])
