"""Spreads the tasks of suspended checks: over short slots, long slots, and then a lease."""

from collections.abc import Callable, Collection

import msgspec

from retrycheck.cluster.interfaces import PartitionedTask
from retrycheck.cluster.messages import (
    HEARTBEAT_SECONDS,
    CheckSuspended,
    ItemFailed,
    SearchTasks,
    StopAssignment,
    TasksOutcome,
    TasksSearched,
    encode_raw,
)
from retrycheck.cluster.scheduling.fairness import FairQueue, Flow, SlotUsage
from retrycheck.cluster.scheduling.instructions import (
    CancelPartitionedSearch,
    Instruction,
    StartPartitionedSearch,
)
from retrycheck.cluster.scheduling.jobs import (
    CheckJob,
    PartitionedJob,
    SearchJob,
    TaskBatch,
    are_results_of,
)
from retrycheck.cluster.scheduling.leases import Lease, LeaseTable
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.cluster.scheduling.slots import SlotTable, Worker
from retrycheck.schema.values import compute_digest
from retrycheck.slices.engines import TaskResult, create_task_result
from retrycheck.slices.searches import ExplorationSummary, ScenarioSearch

# Partitioning restarts a leaf and slows each worker, so it needs this many slots to gain time.
_SLOTS_FOR_PROMOTION = 4
# Each partitioned search needs a large part of the cluster's memory, so few run at a time.
_WORKERS_PER_LEASE = 8
_MAX_LEASE_COUNT = 4
# A batch is sized for one time slice. It may run for this many, so that it is rarely split.
_BATCH_SLACK = 2
# The wait after which a search takes a worker from one that the worker has lowered already.
_MAX_WAITING_TICKS = 3

# Receives each check of a search that has ended, with the encoded result or the text of a fault.
SearchCallback = Callable[[CheckJob, bytes, msgspec.Raw | str], None]


class SearchTable:
    """Checks that need the same search share its job, which ends when the last one detaches."""

    def __init__(
        self,
        settings: SchedulerSettings,
        slots: SlotTable,
        leases: LeaseTable,
        instructions: list[Instruction],
        resume_check: SearchCallback,
    ) -> None:
        self.jobs: dict[bytes, SearchJob] = {}
        self.batches: dict[int, TaskBatch] = {}
        self.short_batch_count = 0
        self.partitioned_searches_total = 0
        self.explored_states_total = 0
        self._settings = settings
        self._slots = slots
        self._leases = leases
        self._instructions = instructions
        self._resume_check = resume_check
        self.short_queue = FairQueue[SearchJob](slots.short_usage)
        long_usage = SlotUsage()
        # The jobs that wait for a long slot: on any worker, and on an unreserved worker only.
        self._young_queue = FairQueue[SearchJob](long_usage)
        self._old_queue = FairQueue[SearchJob](long_usage)
        self._lease_queue = FairQueue[SearchJob](SlotUsage())
        self._leased_jobs: dict[int, SearchJob] = {}
        # The leases of the cancelled searches that are still removing their segments.
        self._closing_leases: dict[int, Lease] = {}

    def attach_check(self, check: CheckJob, pending: CheckSuspended) -> None:
        if pending.key not in self.jobs:
            self.jobs[pending.key] = SearchJob(pending)
        job = check.scenario_search = self.jobs[pending.key]
        job.checks[check] = None
        self.update_job(job)

    def detach_check(self, check: CheckJob) -> None:
        if job := check.scenario_search:
            check.scenario_search = None
            del job.checks[check]
            self.update_job(job)

    def has_unmet_demand(self) -> bool:
        return bool(self._young_queue or self._old_queue)

    def update_job(self, job: SearchJob) -> None:
        """End `job` if it is over. Otherwise stop its needless work and queue the rest."""
        if not job.checks or job.is_complete():
            self._end_job(job)
            return
        self._stop_needless_work(job, has_ended=False)
        is_long = self._has_left_short_slots(job)
        needs_long_slot = bool(job.large or (job.untried and is_long))
        is_young = needs_long_slot and self._is_young(job)
        flows = job.get_flows()
        departed_flows = [flow for flow in job.queued_flows if flow not in flows]
        job.queued_flows = flows
        for queue, is_member in (
            (self.short_queue, job.untried and not is_long),
            (self._young_queue, is_young),
            (self._old_queue, needs_long_slot and not is_young),
            (self._lease_queue, job.oversized and not job.partitioned),
        ):
            queue.discard_item(job, departed_flows)
            (queue.add_item if is_member else queue.discard_item)(job, flows)

    def dispatch_long_work(self) -> None:
        while self._lease_queue and self._may_open_lease(self._lease_queue.find_next_flow()):
            self._start_partitioned_search(*_select_job(self._lease_queue))
        self._leases.grant_free_slots()
        while queue := self._select_long_queue():
            flow, job = _select_job(queue)
            if queue is self._old_queue:
                # Old searches take turns. Young ones run in order, which keeps them lowered.
                queue.discard_item(job, (flow,))
            self._start_long_batch(flow, job)

    def start_short_batch(self, worker: Worker) -> None:
        """The next flow may use `worker`. A task of the solver runs alone, and to its end."""
        settings, (flow, jobs) = self._settings, self.short_queue.select_flow()
        job, worker = self._select_short_job(jobs, worker)
        # The jobs of a flow take turns, so each gets one worker before another gets a second.
        jobs.move_to_end(job)
        job.waiting_tick_count = 0
        seconds = settings.compute_short_slice(
            flow.worker_seconds, self._slots.count_active_workers()
        )
        tasks = job.take_untried_tasks(seconds, self._slots.count_sharing_workers())
        assignment_id = self._slots.take_short_slot(worker, flow)
        worker.record_lowering(job.key)
        batch = TaskBatch(assignment_id, worker, flow, job, job.untried, tasks, is_long=False)
        limit = settings.solver_task_seconds if job.uses_solver else settings.short_task_seconds
        self._start_batch(batch, seconds, limit)

    def handle_report(self, batch: TaskBatch, outcome: TasksOutcome) -> None:
        job, first = batch.job, batch.tasks[0]
        self._remove_batch(batch)
        if not job.checks:
            return
        if isinstance(outcome, ItemFailed) and job.tree.is_needed(first.position):
            self._end_job(job, f"a search task failed with {outcome.error}")
            return
        if isinstance(outcome, TasksSearched):
            self._handle_searched_tasks(batch, outcome)
        else:
            batch.source.add_tasks(batch.tasks)
        self.update_job(job)

    def handle_loss(self, batch: TaskBatch, is_suspect: bool) -> None:
        """Only a task that ran alone can be blamed, so the tasks of a lost batch are isolated."""
        job, position = batch.job, batch.tasks[0].position
        self._remove_batch(batch)
        if not job.checks:
            return
        job.loss_counts[position] += is_suspect and len(batch.tasks) == 1
        job.isolated.update(task.position for task in batch.tasks)
        loss_count = job.loss_counts[position]
        (job.delayed if loss_count > 1 else batch.source).add_tasks(batch.tasks)
        if job.tree.is_needed(position) and loss_count >= self._settings.maximum_loss_count:
            self._end_job(job, f"{loss_count} workers were lost in one search task")
        else:
            self.update_job(job)

    def mark_searches_resumable(self) -> None:
        for job in self._leased_jobs.values():
            assert job.partitioned is not None
            job.partitioned.is_resumable = True

    def finish_partitioned_search(self, lease_id: int, outcome: TaskResult | str) -> None:
        """The adapter calls this for a cancelled search too."""
        if lease := self._closing_leases.pop(lease_id, None):
            self._leases.close_lease(lease)
        job = self._leased_jobs.get(lease_id)
        if job is None:
            return
        partitioned = self._detach_lease(job)
        self._leases.close_lease(partitioned.lease)
        task = partitioned.task
        if isinstance(outcome, str):
            self._end_job(job, f"a partitioned search failed with {outcome}")
        elif not are_results_of([outcome], [task]):
            self._end_job(job, "a partitioned search returned wrong records")
        else:
            self._add_results(job, [outcome])
            self.update_job(job)

    def handle_tick(self) -> None:
        for batch in self.batches.values():
            batch.tick_count += 1
        demand = 0
        for job in list(self.jobs.values()):
            job.record_rate(HEARTBEAT_SECONDS)
            job.waiting_tick_count = 0 if job.short_batch_count else job.waiting_tick_count + 1
            job.violation_tick_count += job.tree.has_violation
            # An earlier task that reaches the limit on states discards the violation. It does so
            # soon, and the verdict must not depend on that time.
            if (
                job.tree.has_violation
                and not job.has_state_limit
                and job.violation_tick_count > self._settings.violation_wait_ticks
            ):
                self._end_job(job)
                continue
            while job.delayed:
                (job.untried if job.uses_solver else job.large).add_tasks(job.delayed.take_tasks(1))
            demand += job.large.count_tasks()
            demand += sum(batch.is_long and not batch.worker.is_reserved for batch in job.batches)
            if self._has_left_short_slots(job):
                demand += job.untried.count_tasks()
            if job.batches or job.large or job.untried:
                self._promote_task(job)
                self.update_job(job)
        self._leases.handle_tick(demand)

    def _has_left_short_slots(self, job: SearchJob) -> bool:
        return job.discarded_seconds >= self._settings.discarded_search_seconds

    def _select_short_job(
        self, jobs: Collection[SearchJob], default_worker: Worker
    ) -> tuple[SearchJob, Worker]:
        """Prefer a job that a free worker has lowered, unless the first has waited too long."""
        first = next(iter(jobs))
        if first.waiting_tick_count < _MAX_WAITING_TICKS:
            for worker in self._slots.iter_recently_freed_workers():
                for key in reversed(worker.lowered_keys):
                    if (job := self.jobs.get(key)) and job in jobs:
                        return job, worker
        return first, default_worker

    def _start_long_batch(self, flow: Flow, job: SearchJob) -> None:
        settings, source = self._settings, job.large or job.untried
        if source is job.large:
            tasks = source.take_tasks(1)
        else:
            tasks = job.take_untried_tasks(
                settings.long_slice_seconds, self._slots.count_active_workers()
            )
        worker, assignment_id = self._slots.take_long_slot()
        batch = TaskBatch(assignment_id, worker, flow, job, source, tasks, is_long=True)
        # Only a lack of memory may partition a task with a limit, or load would decide its verdict.
        limit = settings.limited_task_seconds if job.has_state_limit else settings.long_task_seconds
        self._start_batch(batch, settings.long_slice_seconds, limit)

    def _start_batch(self, batch: TaskBatch, slice_seconds: float, task_seconds: float) -> None:
        job = batch.job
        self.batches[batch.assignment_id] = batch
        job.batches[batch] = None
        self._count_batch(batch, 1)
        batch_seconds = min(_BATCH_SLACK * slice_seconds, task_seconds)
        message = SearchTasks(
            assignment_id=batch.assignment_id,
            search_key=job.key,
            scenario_search=job.encoded_search,
            tasks=batch.tasks,
            is_long=batch.is_long,
            seconds=task_seconds if len(batch.tasks) == 1 else batch_seconds,
        )
        self._slots.send_message(batch.worker, message)
        self.update_job(job)

    def _handle_searched_tasks(self, batch: TaskBatch, searched: TasksSearched) -> None:
        """A task exceeds its budget only if it ran alone, so an unfinished one is isolated."""
        job, tasks = batch.job, batch.tasks
        job.worker_seconds += searched.search_seconds
        batch.flow.worker_seconds += searched.lowering_seconds + searched.search_seconds
        if batch.source is job.untried:
            job.record_duration(searched)
        self._add_results(job, searched.results)
        if searched.results or (batch.is_stopped and not batch.is_promoted):
            batch.source.add_tasks(tasks[len(searched.results) :])
        elif len(tasks) > 1:
            job.isolated.add(tasks[0].position)
            batch.source.add_tasks(tasks)
        elif job.uses_solver:
            fault = f"a task of the solver ran for {searched.search_seconds:.0f} s"
            self._add_results(job, [create_task_result(tasks[0], ExplorationSummary(fault=fault))])
        else:
            job.discarded_seconds += searched.search_seconds
            (job.oversized if batch.is_long else job.large).add_tasks(tasks)

    def _promote_task(self, job: SearchJob) -> None:
        """Stop the oldest task of `job` if the free slots can search it faster together.

        A search with a limit on its states ends soon, and partitioning changes its counts.
        """
        if job.has_state_limit or job.untried or job.large or job.oversized or job.partitioned:
            return
        running = [batch for batch in job.batches if batch.is_long]
        if not running or any(batch.is_stopped for batch in running):
            return
        slot_count = self._slots.count_free_long_slots(is_reserved=False) + len(running)
        if (
            running[0].tick_count >= self._settings.promotion_ticks
            and slot_count >= _SLOTS_FOR_PROMOTION * len(running)
            and len(self._leased_jobs) < self._compute_lease_limit()
        ):
            running[0].is_promoted = True
            self._stop_batch(running[0])

    def _is_young(self, job: SearchJob) -> bool:
        """Count the running batches too: they may hold their slots for a long time."""
        running_seconds = sum(1 + batch.tick_count for batch in job.batches if batch.is_long)
        seconds = job.worker_seconds + running_seconds * HEARTBEAT_SECONDS
        return seconds < self._settings.reserved_search_seconds

    def _select_long_queue(self) -> FairQueue[SearchJob] | None:
        queues = [queue for queue in (self._young_queue, self._old_queue) if queue]
        if queues and self._slots.count_free_long_slots(is_reserved=False):
            return min(queues, key=FairQueue.compute_next_cost)
        if self._young_queue and self._slots.count_free_long_slots(is_reserved=True):
            return self._young_queue
        return None

    def _compute_lease_limit(self) -> int:
        worker_count = self._slots.count_unreserved_workers()
        return max(1, min(worker_count // _WORKERS_PER_LEASE, _MAX_LEASE_COUNT))

    def _may_open_lease(self, flow: Flow) -> bool:
        """A submitter without a lease need not wait for another's, which can last for hours."""
        limit = self._compute_lease_limit()
        if not self._lease_queue.usage.compute_submitter_cost(flow.submitter):
            limit = max(limit, min(self._slots.count_unreserved_workers(), _MAX_LEASE_COUNT))
        return len(self._leased_jobs) < limit

    def _start_partitioned_search(self, flow: Flow, job: SearchJob) -> None:
        (search_task,) = job.oversized.take_tasks(1)
        lease = self._leases.open_lease()
        job.partitioned = PartitionedJob(search_task, lease, flow)
        self._leased_jobs[lease.lease_id] = job
        self._lease_queue.usage.add_slots(flow, 1)
        self.partitioned_searches_total += 1
        search = msgspec.msgpack.decode(job.encoded_search, type=ScenarioSearch)
        # The store keeps the result. A run without the cache has check keys of its own.
        search_key = compute_digest((job.key, min(check.key for check in job.checks)))
        task = PartitionedTask(search_key, search, search_task)
        self._instructions.append(StartPartitionedSearch(lease.lease_id, task))
        self.update_job(job)

    def _detach_lease(self, job: SearchJob) -> PartitionedJob:
        partitioned, job.partitioned = job.partitioned, None
        assert partitioned is not None
        del self._leased_jobs[partitioned.lease.lease_id]
        self._lease_queue.usage.add_slots(partitioned.flow, -1)
        return partitioned

    def _add_results(self, job: SearchJob, results: list[TaskResult]) -> None:
        previous_count = job.tree.state_count
        job.add_results(results)
        self.explored_states_total += job.tree.state_count - previous_count

    def _count_batch(self, batch: TaskBatch, change: int) -> None:
        if batch.is_long:
            self._young_queue.usage.add_slots(batch.flow, change)
        else:
            self.short_batch_count += change
            batch.job.short_batch_count += change

    def _remove_batch(self, batch: TaskBatch) -> None:
        del self.batches[batch.assignment_id], batch.job.batches[batch]
        self._count_batch(batch, -1)
        self._slots.free_slot(batch.worker, batch.assignment_id)

    def _stop_batch(self, batch: TaskBatch) -> None:
        if not batch.is_stopped:
            batch.is_stopped = True
            self._slots.send_message(batch.worker, StopAssignment(batch.assignment_id))

    def _stop_needless_work(self, job: SearchJob, has_ended: bool) -> None:
        for batch in job.batches:
            if has_ended or not job.tree.is_needed(batch.tasks[0].position):
                self._stop_batch(batch)
        if job.partitioned and (has_ended or not job.tree.is_needed(job.partitioned.task.position)):
            partitioned = self._detach_lease(job)
            if partitioned.is_resumable:
                # Without workers, the search cannot have its segments removed.
                self._leases.close_lease(partitioned.lease)
            else:
                partitioned.lease.requested_count = 0
                self._closing_leases[partitioned.lease.lease_id] = partitioned.lease
            job.oversized.add_tasks([partitioned.task])
            self._instructions.append(CancelPartitionedSearch(partitioned.lease.lease_id))

    def _end_job(self, job: SearchJob, fault: str | None = None) -> None:
        """A known violation outranks `fault`: it disproves the check whatever the rest holds."""
        del self.jobs[job.key]
        self._stop_needless_work(job, has_ended=True)
        for queue in (self.short_queue, self._young_queue, self._old_queue, self._lease_queue):
            queue.discard_item(job, job.queued_flows)
        checks, job.checks = job.checks, {}
        has_result = fault is None or job.tree.has_violation
        outcome = encode_raw(job.tree.build_result(job.uses_solver)) if has_result else str(fault)
        for check in checks:
            check.scenario_search = None
            check.timing.search_seconds += job.worker_seconds
            check.timing.search_count += 1
            self._resume_check(check, job.key, outcome)


def _select_job(queue: FairQueue[SearchJob]) -> tuple[Flow, SearchJob]:
    flow, items = queue.select_flow()
    return flow, next(iter(items))
