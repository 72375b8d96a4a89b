"""The scheduler's record of a check, of a spread search, and of a batch that a worker runs."""

import heapq
from collections import Counter
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from retrycheck.checker.task_trees import TaskTree
from retrycheck.cluster.messages import CheckSuspended, TasksSearched
from retrycheck.cluster.scheduling.fairness import Flow
from retrycheck.cluster.scheduling.leases import Lease
from retrycheck.cluster.scheduling.slots import Worker
from retrycheck.cluster.scheduling.timings import CheckTiming
from retrycheck.cluster.statistics import SearchProgress
from retrycheck.slices.engines import TaskResult
from retrycheck.slices.results import LocalResult
from retrycheck.slices.searches import SearchTask, TaskPosition

# The estimate of a task until one has ended, and the least estimate.
_INITIAL_TASK_SECONDS = 0.02
_MIN_TASK_SECONDS = 1e-4
_MAX_BATCH_BYTES = 2**20


@dataclass(slots=True, eq=False)
class CheckJob:
    """While a check has `flows`, it is queued, delayed, in a batch, or suspended on a search.

    `worker` is the one that suspended it, whose memos are warm. `interim_result` is the
    disproof that it has found so far.
    """

    key: bytes
    task: msgspec.Raw
    flows: tuple[Flow, ...]
    completed_searches: dict[bytes, msgspec.Raw] = field(default_factory=dict)
    is_queued: bool = True
    scenario_search: "SearchJob | None" = None
    loss_count: int = 0
    worker: Worker | None = None
    interim_result: LocalResult | None = None
    timing: CheckTiming = field(default_factory=CheckTiming)


def are_results_of(results: Sequence[TaskResult], tasks: Sequence[SearchTask]) -> bool:
    """Tell whether `results` are those of a prefix of `tasks`, with the subtasks that they name."""
    return len(results) <= len(tasks) and all(
        (record.list_index, record.path, record.subtask_count)
        == (task.list_index, task.path, len(result.subtasks))
        and all(
            (subtask.list_index, subtask.path) == (task.list_index, (*task.path, index))
            for index, subtask in enumerate(result.subtasks)
        )
        for result, task in zip(results, tasks, strict=False)
        for record in result.records
    )


class TaskQueue:
    """Tasks in the order of their positions. It is true if `tree` needs the first one."""

    def __init__(self, tree: TaskTree) -> None:
        self._tree = tree
        self._heap: list[tuple[TaskPosition, bytes]] = []

    def __bool__(self) -> bool:
        while self._heap and self._tree.is_obsolete(self._heap[0][0]):
            heapq.heappop(self._heap)
        return bool(self._heap) and self._tree.is_needed(self._heap[0][0])

    def count_tasks(self) -> int:
        return len(self._heap) if self else 0

    def add_tasks(self, tasks: Iterable[SearchTask]) -> None:
        for task in tasks:
            heapq.heappush(self._heap, (task.position, task.cube))

    def take_tasks(
        self, max_count: int, isolated: Container[TaskPosition] = ()
    ) -> list[SearchTask]:
        """Remove the first tasks. One of `isolated` is taken alone."""
        tasks: list[SearchTask] = []
        byte_count = 0
        while self and len(tasks) < max_count and byte_count < _MAX_BATCH_BYTES:
            if tasks and (tasks[0].position in isolated or self._heap[0][0] in isolated):
                break
            (list_index, _, path), cube = heapq.heappop(self._heap)
            tasks.append(SearchTask(list_index, path, cube))
            byte_count += len(cube)
        return tasks


@dataclass(slots=True)
class PartitionedJob:
    """The workers keep the segments of an `is_resumable` search when it is cancelled."""

    task: SearchTask
    lease: Lease
    flow: Flow
    is_resumable: bool = False


class SearchJob:
    """The tasks of a search that a check could not finish within its budget.

    Each task that is not obsolete has its result, or is in exactly one of `untried`, `large`,
    `oversized`, `delayed`, a batch, or `partitioned`.
    """

    def __init__(self, pending: CheckSuspended) -> None:
        self.key = pending.key
        # The copy releases the frame, which holds the other outcomes of its batch too.
        self.encoded_search = pending.scenario_search.copy()
        self.uses_solver = pending.engine == "solver"
        self.has_state_limit = pending.limits.state_count is not None
        self.tree = TaskTree(pending.list_count, pending.limits)
        self.checks: dict[CheckJob, None] = {}
        # The flows in whose queues the job is.
        self.queued_flows: tuple[Flow, ...] = ()
        self.untried = TaskQueue(self.tree)
        # The tasks that exceeded the budget of a short slot, and of a long slot.
        self.large = TaskQueue(self.tree)
        self.oversized = TaskQueue(self.tree)
        # The tasks that have lost several workers, and are queued again at the next tick.
        self.delayed = TaskQueue(self.tree)
        # The tasks that run alone, since their batch has lost a worker or spent its budget.
        self.isolated: set[TaskPosition] = set()
        self.batches: dict[TaskBatch, None] = {}
        self.short_batch_count = 0
        self.waiting_tick_count = 0
        self.partitioned: PartitionedJob | None = None
        self.loss_counts = Counter[TaskPosition]()
        self.worker_seconds = 0.0
        # The part of `worker_seconds` that went to tasks that exceeded their budget.
        self.discarded_seconds = 0.0
        self.violation_tick_count = 0
        # The states that tasks explored before they were stopped, or lost their worker.
        self._discarded_state_count = 0
        self._task_seconds = _INITIAL_TASK_SECONDS
        self.untried.add_tasks(pending.tasks)
        self.add_results(pending.prefix.results)
        self.record_duration(pending.prefix)
        self._explored_state_count = self._previous_state_count = self.tree.state_count
        self._states_per_second = 0.0

    def get_flows(self) -> tuple[Flow, ...]:
        return tuple({flow: None for check in self.checks for flow in check.flows})

    def add_results(self, results: Iterable[TaskResult]) -> None:
        for result in results:
            self.tree.add_result(result)
            self.untried.add_tasks(result.subtasks)

    def record_duration(self, searched: TasksSearched) -> None:
        """The estimate follows recent batches, as later lists have more inputs."""
        if searched.results:
            sample_seconds = searched.search_seconds / len(searched.results)
            self._task_seconds = max(_MIN_TASK_SECONDS, (self._task_seconds + sample_seconds) / 2)

    def take_untried_tasks(self, seconds: float, slot_count: int) -> list[SearchTask]:
        """Take those that are expected to need `seconds`, but leave other slots an even share."""
        even_share = -(-self.untried.count_tasks() // slot_count)
        count = 1 if self.uses_solver else min(even_share, int(seconds / self._task_seconds))
        return self.untried.take_tasks(max(1, count), self.isolated)

    def is_complete(self) -> bool:
        running = [batch.tasks[0] for batch in self.batches]
        running += [self.partitioned.task] if self.partitioned else []
        has_queued_task = self.untried or self.large or self.oversized or self.delayed
        return not (has_queued_task or any(self.tree.is_needed(task.position) for task in running))

    def get_progress(self) -> SearchProgress:
        lease = self.partitioned.lease if self.partitioned else Lease(0)
        worker_ids = {batch.worker.info.worker_id for batch in self.batches} | lease.grants.keys()
        return SearchProgress(
            state_count=self._count_explored_states(),
            states_per_second=self._states_per_second,
            frontier_count=lease.frontier_count,
            worker_count=len(worker_ids),
            scenario_count=self.tree.task_count,
            completed_scenario_count=self.tree.finished_task_count,
        )

    def record_rate(self, elapsed_seconds: float) -> None:
        state_count = self._count_explored_states()
        rate = (state_count - self._previous_state_count) / elapsed_seconds
        self._states_per_second = (self._states_per_second + rate) / 2
        self._previous_state_count = state_count

    def _count_explored_states(self) -> int:
        """Work that is done again counts again, so the count never falls and rarely stalls."""
        count = self.tree.state_count + self._discarded_state_count
        count += sum(batch.state_count for batch in self.batches)
        count += self.partitioned.lease.state_count if self.partitioned else 0
        self._discarded_state_count += max(0, self._explored_state_count - count)
        self._explored_state_count = max(self._explored_state_count, count)
        return self._explored_state_count


@dataclass(slots=True, eq=False)
class CheckBatch:
    """`checks` holds those that the worker has neither reported nor handed back."""

    assignment_id: int
    worker: Worker
    flow: Flow
    checks: list[CheckJob]
    is_reported: bool = False
    overrun_tick_count: int = 0


@dataclass(slots=True, eq=False)
class TaskBatch:
    """The tasks that are handed back return to `source`.

    `is_promoted` says that the batch was stopped in order to be partitioned. `state_count` is the
    last progress that the worker reported.
    """

    assignment_id: int
    worker: Worker
    flow: Flow
    job: SearchJob
    source: TaskQueue
    tasks: list[SearchTask]
    is_long: bool
    is_stopped: bool = False
    is_promoted: bool = False
    tick_count: int = 0
    state_count: int = 0
