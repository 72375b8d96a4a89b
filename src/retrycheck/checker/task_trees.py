"""The results of the tasks of one search, and which further tasks it needs.

Tasks may finish in any order. The result of the search is that of a single process that takes
them in the order of their positions, so it does not depend on timing.
"""

from dataclasses import dataclass, field

from msgspec.structs import replace

from retrycheck.semantics.bounds.input_lists import MAX_LIST_COUNT
from retrycheck.slices.engines import TaskResult
from retrycheck.slices.searches import (
    CoverageRecord,
    ExplorationSummary,
    SearchLimits,
    SearchResult,
    SearchTask,
    TaskPosition,
    merge_summaries,
)

_TOO_MANY_LISTS = (
    f"the bound has more than {MAX_LIST_COUNT:,} lists of inputs, which multiply with "
    "`bounds.inputs` and the number of peers. Lower `bounds.inputs`"
)


@dataclass(slots=True)
class _ListResults:
    """`end` is the position of the last task that counts, once a result has ended the list."""

    results: dict[TaskPosition, TaskResult] = field(default_factory=dict)
    cube_count: int = 1
    state_count: int = 0
    work_count: int = 0
    end: TaskPosition | None = None
    ends_search: bool = False
    has_violation: bool = False
    limit: str | None = None

    def add_result(self, result: TaskResult) -> None:
        self.results[result.position] = result
        self.cube_count += result.new_cube_count
        self.state_count += sum(record.state_count for record in result.records)
        self.work_count += result.work_count


class TaskTree:
    """The counts cover all results so far, and never decrease."""

    def __init__(self, list_count: int, limits: SearchLimits) -> None:
        self.list_count = self.task_count = list_count
        self.finished_task_count = self.state_count = 0
        self._limits = limits
        self._lists: dict[int, _ListResults] = {}
        self._ending_indexes: set[int] = set()
        self._last_list_index = list_count - 1

    @property
    def has_violation(self) -> bool:
        return any(self._lists[index].has_violation for index in self._ending_indexes)

    def list_root_tasks(self) -> list[SearchTask]:
        return [SearchTask(index) for index in range(self.list_count)]

    def is_obsolete(self, position: TaskPosition) -> bool:
        """Tell whether an earlier task has ended the list of `position`. That is final."""
        results = self._lists.get(position[0])
        return results is not None and results.end is not None and position > results.end

    def is_needed(self, position: TaskPosition) -> bool:
        """A task after a violation is needed again if a limit turns out to precede that one."""
        return position[0] <= self._last_list_index and not self.is_obsolete(position)

    def add_result(self, result: TaskResult) -> None:
        """The caller must run those of `result.subtasks` that are needed."""
        first = result.records[0]
        self.finished_task_count += 1
        self.task_count += first.subtask_count
        self.state_count += sum(record.state_count for record in result.records)
        if self.is_obsolete(result.position):
            return
        results = self._lists.setdefault(first.list_index, _ListResults())
        results.add_result(replace(result, subtasks=()))
        limit = self._find_limit(results, "")
        if limit is not None or self._ends_list(first.summary):
            self._find_end(results)
            indexes = self._ending_indexes
            (indexes.add if results.ends_search else indexes.discard)(first.list_index)
            self._last_list_index = min(indexes, default=self.list_count - 1)

    def build_result(self, keeps_later_lists: bool = False) -> SearchResult:
        """The first record of each list holds the reached steps and repeats of the whole list."""
        records: list[CoverageRecord] = []
        later_records: list[CoverageRecord] = []
        work_counts: list[int] = []
        limit = _TOO_MANY_LISTS if self.list_count > MAX_LIST_COUNT else None
        for list_index, results in sorted(self._lists.items()):
            if list_index <= self._last_list_index:
                records += _list_records(results)
                limit = limit or results.limit
                work_counts.append(results.work_count)
            elif keeps_later_lists:
                later_records += _list_records(results)
        return SearchResult(
            self.list_count, tuple(records), limit, tuple(later_records), tuple(work_counts)
        )

    def _ends_list(self, summary: ExplorationSummary) -> bool:
        """Other cubes may have a violation, so the limit of one does not end a full search."""
        is_trial = self._limits.ends_search or self._limits.state_count is not None
        is_stopped = summary.limit is not None and is_trial
        return is_stopped or summary.violation is not None or summary.fault is not None

    def _find_limit(self, counts: _ListResults, size_hint: str) -> str | None:
        if counts.cube_count > self._limits.leaf_count:
            return self._limits.describe_leaf_limit(size_hint)
        return self._limits.find_kernel_limit(counts.state_count, counts.work_count)

    def _find_end(self, results: _ListResults) -> None:
        """A result that is still missing can only move the end to an earlier position."""
        ordered = sorted(results.results.items())
        size_hint, prefix = ordered[0][1].size_hint, _ListResults()
        for position, result in ordered:
            prefix.add_result(result)
            summary = result.records[0].summary
            has_violation = summary.violation is not None
            limit = None if has_violation else self._find_limit(prefix, size_hint)
            if limit is not None or self._ends_list(summary):
                results.results, results.cube_count = prefix.results, prefix.cube_count
                results.state_count, results.work_count = prefix.state_count, prefix.work_count
                results.end, results.limit, results.has_violation = position, limit, has_violation
                results.ends_search = has_violation or self._limits.ends_search
                return


def _list_records(results: _ListResults) -> list[CoverageRecord]:
    records = [record for _, result in sorted(results.results.items()) for record in result.records]
    total = merge_summaries(record.summary for record in records)
    empty = ExplorationSummary(is_skipped=total.is_skipped)
    return [
        replace(record, summary=empty if index else total) for index, record in enumerate(records)
    ]
