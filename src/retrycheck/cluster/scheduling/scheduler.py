"""Assigns checks to workers, and runs them again when a worker is lost.

The adapter reports each event with a method call, then calls `take_instructions` and executes the
result. A check first runs in a batch with a short budget. If that is spent, `searches.py` spreads
the rest of its search, and the check is queued again with the result.
"""

import itertools
import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterable

import msgspec

from retrycheck.cluster.interfaces import IncidentKind, WorkerInfo
from retrycheck.cluster.messages import (
    HEARTBEAT_SECONDS,
    BatchReport,
    CheckFinished,
    CheckOutcome,
    CheckRequest,
    CheckSuspended,
    Draining,
    ItemFailed,
    LongSlotOffered,
    Notice,
    RunChecks,
    ServerHeartbeat,
    StopAssignment,
    TasksProgress,
    TasksReport,
    TasksSearched,
    WorkerHeartbeat,
    WorkerReport,
    encode_fault,
)
from retrycheck.cluster.scheduling.fairness import FairQueue, Flow
from retrycheck.cluster.scheduling.instructions import (
    DeliverResults,
    DisconnectWorker,
    Instruction,
    KeyedResult,
    KeyedTask,
)
from retrycheck.cluster.scheduling.jobs import CheckBatch, CheckJob, are_results_of
from retrycheck.cluster.scheduling.leases import LeaseTable
from retrycheck.cluster.scheduling.searches import SearchTable
from retrycheck.cluster.scheduling.settings import SchedulerSettings
from retrycheck.cluster.scheduling.slots import SlotTable, Worker
from retrycheck.cluster.scheduling.timings import CheckTotals
from retrycheck.cluster.statistics import PoolStatistics, SearchProgress
from retrycheck.slices.results import LocalResult

_BATCH_BYTES = 2**20
# In a run with this many waiting checks for each worker, a worker claims a range of consecutive
# ones. Those are checks of the same service, which share its memos.
_BACKLOG_CHECKS_PER_WORKER = 8
_CLAIMED_CHECK_COUNT = 32
# A server that has needed a long slot for this long, and holds none, asks one worker for its slot.
_STARVATION_TICKS = 5
# A check that has outlasted its time slice by this much no longer counts as short work.
_BLOCKING_TICKS = 3


class Scheduler:
    def __init__(self, settings: SchedulerSettings) -> None:
        self._settings = settings
        self._instructions: list[Instruction] = []
        self._results = defaultdict[Flow, list[KeyedResult]](list)
        self._checks: dict[bytes, CheckJob] = {}
        self._batches: dict[int, CheckBatch] = {}
        self._delayed_checks: list[CheckJob] = []
        self.slots = SlotTable(settings.reserved_fraction, self._instructions)
        self._queue = FairQueue[CheckJob](self.slots.short_usage)
        self._claims: dict[Worker, list[CheckJob]] = {}
        self.leases = LeaseTable(self.slots, self._instructions)
        self.searches = SearchTable(
            settings,
            self.slots,
            self.leases,
            self._instructions,
            self._resume_check,
        )
        self.incident_counts = Counter[IncidentKind]()
        self._was_search_last = False
        self._starved_tick_count = 0
        self._completed_checks_total = 0
        self._check_totals = CheckTotals()
        self._shared_checks_total = 0
        self._retried_tasks_total = 0
        self._faulted_checks_total = 0
        self._lost_workers_total = 0
        self._busy_worker_seconds_total = 0.0

    def add_checks(self, flow: Flow, tasks: Iterable[KeyedTask]) -> None:
        """Queue each check for `flow`, or share it if one with its key is unfinished."""
        for task_key, task in tasks:
            flow.check_count += 1
            check = self._checks.get(task_key)
            if check is None:
                check = self._checks[task_key] = CheckJob(task_key, task, (flow,))
            elif flow not in check.flows:
                check.flows += (flow,)
                self._shared_checks_total += 1
            if check.is_queued:
                self._queue.add_item(check, (flow,))
            elif check.scenario_search:
                self.searches.update_job(check.scenario_search)

    def remove_checks(self, flow: Flow, task_keys: Iterable[bytes]) -> None:
        """Withdraw `flow` from each check. A check stops when it has no flow."""
        for task_key in task_keys:
            check = self._checks.get(task_key)
            if check is None or flow not in check.flows:
                continue
            check.flows = tuple(other for other in check.flows if other is not flow)
            self._queue.discard_item(check, (flow,))
            if not check.flows:
                del self._checks[task_key]
                self.searches.detach_check(check)
            elif check.scenario_search:
                self.searches.update_job(check.scenario_search)

    def add_worker(self, info: WorkerInfo) -> None:
        self.remove_worker(info.worker_id, "it connected again")
        self.slots.add_worker(info)

    def remove_worker(self, worker_id: str, reason: str) -> None:
        """Queue the work of a worker again. Its later messages must not reach the scheduler."""
        worker = self.slots.workers.get(worker_id)
        if worker is None:
            return
        self._lost_workers_total += not (worker.is_draining and worker.is_idle)
        # A task is not suspected if its worker drained, or ran a suspected or abandoned check.
        is_explained = worker.is_draining
        self.slots.remove_worker(worker)
        self._instructions.append(DisconnectWorker(worker_id, reason))
        self.leases.handle_worker_loss(worker)
        self._claims.pop(worker, None)
        assignment_ids = [*worker.short_flows, worker.long_assignment_id or 0]
        for batch in filter(None, map(self._batches.get, assignment_ids)):
            is_explained |= any(check.loss_count or not check.flows for check in batch.checks)
            self._handle_lost_batch(batch)
        for task_batch in filter(None, map(self.searches.batches.get, assignment_ids)):
            self._retried_tasks_total += 1
            self.searches.handle_loss(task_batch, is_suspect=not is_explained)

    def record_activity(self, worker_id: str) -> None:
        if worker := self.slots.workers.get(worker_id):
            worker.silent_tick_count = 0

    def handle_message(self, worker_id: str, message: WorkerReport) -> None:
        worker = self.slots.workers.get(worker_id)
        if worker is None:
            return
        worker.silent_tick_count = 0
        match message:
            case BatchReport():
                self._handle_batch_report(worker, message)
            case TasksReport():
                self._handle_tasks_report(worker, message)
            case TasksProgress(assignment_id, state_count):
                if (batch := self.searches.batches.get(assignment_id)) and batch.worker is worker:
                    batch.state_count = state_count
            case WorkerHeartbeat():
                self.slots.send_message(worker, ServerHeartbeat(self._needs_long_slots()))
            case LongSlotOffered():
                self.slots.record_offer(worker)
            case Notice():
                pass  # The adapter delivers it.
            case Draining():
                self.slots.drain_worker(worker)
                self.leases.recall_worker(worker)
            case _:
                self.leases.handle_message(worker, message)
        if worker.is_draining and worker.is_idle:
            self.remove_worker(worker_id, "it has drained")

    def handle_tick(self) -> None:
        """Advance time by one heartbeat interval. A pause of the server counts as one tick."""
        while self._delayed_checks:
            self._queue_again(self._delayed_checks.pop())
        self.searches.handle_tick()
        self._supervise_long_batches()
        self._detect_starvation()
        self._busy_worker_seconds_total += HEARTBEAT_SECONDS * self._count_busy_workers()
        timeout_ticks = self._settings.worker_timeout_ticks
        for worker_id, worker in list(self.slots.workers.items()):
            worker.silent_tick_count += 1
            if worker.silent_tick_count > timeout_ticks:
                self.remove_worker(worker_id, f"it missed {timeout_ticks} heartbeats")

    def take_instructions(self) -> list[Instruction]:
        """Fill the free slots, and return all instructions since the previous call."""
        while self._queue or self.searches.short_queue:
            is_search = self._is_search_next()
            flow = (self.searches.short_queue if is_search else self._queue).find_next_flow()
            if (worker := self.slots.find_short_slot(flow)) is None:
                break
            self._was_search_last = is_search
            (self.searches.start_short_batch if is_search else self._start_batch)(worker)
        self.searches.dispatch_long_work()
        instructions = [
            *self._instructions,
            *itertools.starmap(DeliverResults, self._results.items()),
        ]
        self._instructions.clear()
        self._results.clear()
        return instructions

    def get_progress(self, task_key: bytes) -> SearchProgress | None:
        check = self._checks.get(task_key)
        return check.scenario_search.get_progress() if check and check.scenario_search else None

    def get_interim_results(self, task_keys: Iterable[bytes]) -> dict[bytes, LocalResult]:
        checks = filter(None, map(self._checks.get, task_keys))
        return {check.key: check.interim_result for check in checks if check.interim_result}

    def get_statistics(self) -> PoolStatistics:
        return PoolStatistics(
            worker_count=len(self.slots.workers),
            busy_worker_count=self._count_busy_workers(),
            standby_worker_count=self.slots.count_standby_workers(),
            busy_worker_seconds_total=self._busy_worker_seconds_total,
            unfinished_check_count=len(self._checks),
            search_count=len(self.searches.jobs),
            partitioned_search_count=len(self.leases.leases),
            completed_checks_total=self._completed_checks_total,
            queued_check_seconds_total=self._check_totals.queued_seconds,
            running_check_seconds_total=self._check_totals.running_seconds,
            shared_checks_total=self._shared_checks_total,
            retried_tasks_total=self._retried_tasks_total,
            faulted_checks_total=self._faulted_checks_total,
            lost_workers_total=self._lost_workers_total,
            partitioned_searches_total=self.searches.partitioned_searches_total,
            explored_states_total=self.searches.explored_states_total,
            restarted_searches_total=self.incident_counts["restart"],
            slow_machines_total=self.incident_counts["slow_machine"],
            overdue_checkpoints_total=self.incident_counts["overdue_checkpoint"],
        )

    def _supervise_long_batches(self) -> None:
        """Rules ignore a check's budget. Others may then overtake it, and its worker may end it."""
        for batch in self._batches.values():
            batch.overrun_tick_count += batch.is_reported
            if batch.overrun_tick_count and not any(check.flows for check in batch.checks):
                self.slots.send_message(batch.worker, StopAssignment(batch.assignment_id))
        self.slots.blocked_workers = [
            batch.worker
            for batch in self._batches.values()
            if batch.overrun_tick_count >= _BLOCKING_TICKS
        ]

    def _count_busy_workers(self) -> int:
        return sum(not worker.is_idle for worker in self.slots.workers.values())

    def _needs_long_slots(self) -> bool:
        return self.searches.has_unmet_demand() or self.leases.has_unmet_demand()

    def _detect_starvation(self) -> None:
        """Every worker may rank another server higher. Only the last is asked to change that."""
        workers = self.slots.workers
        is_starved = self._needs_long_slots() and all(
            worker.long_assignment_id is None for worker in workers.values()
        )
        self._starved_tick_count = self._starved_tick_count + 1 if is_starved else 0
        if workers and self._starved_tick_count >= _STARVATION_TICKS:
            self._starved_tick_count = 0
            last_id = max(workers, key=lambda key: (not workers[key].is_standby, key))
            self.slots.send_message(workers[last_id], ServerHeartbeat(True, is_starved=True))

    def _is_search_next(self) -> bool:
        """Between equally entitled flows, search tasks and checks get half the slots each."""
        search_queue = self.searches.short_queue
        if not (self._queue and search_queue):
            return bool(search_queue)
        search_rank = (search_queue.compute_next_cost(), self.searches.short_batch_count)
        check_rank = (self._queue.compute_next_cost(), len(self._batches))
        return not self._was_search_last if search_rank == check_rank else search_rank < check_rank

    def _start_batch(self, worker: Worker) -> None:
        """Send checks of the next flow, which may use `worker`.

        A check that has lost a worker runs alone. A resumed check ends its batch, because its
        records can be large.
        """
        flow, items = self._queue.select_flow()
        first = next(iter(items))
        worker = self.slots.find_short_slot(flow, first.worker) or worker
        even_share = -(-len(items) // self.slots.count_sharing_workers())
        batch_size = min(flow.batch_sizer.size, even_share)
        worker_count = self.slots.count_active_workers()
        is_backlog = len(items) >= _BACKLOG_CHECKS_PER_WORKER * worker_count
        is_claimed = is_backlog and not (first.loss_count or first.completed_searches)
        candidates = self._claim_checks(worker, items, batch_size) if is_claimed else items
        checks: list[CheckJob] = []
        byte_count = 0
        for item in itertools.islice(candidates, batch_size):
            if checks and item.loss_count:
                break
            checks.append(item)
            byte_count += len(item.task)
            if item.loss_count or item.completed_searches or byte_count >= _BATCH_BYTES:
                break
        for check in checks:
            check.is_queued = False
            if not check.completed_searches:
                check.timing.start_time = time.monotonic()
            self._queue.discard_item(check, check.flows)
        assignment_id = self.slots.take_short_slot(worker, flow)
        self._batches[assignment_id] = CheckBatch(assignment_id, worker, flow, checks)
        requests = [CheckRequest(check.task, check.completed_searches) for check in checks]
        settings = self._settings
        slice_seconds = settings.compute_short_slice(flow.worker_seconds, worker_count)
        message = RunChecks(assignment_id, requests, settings.check_seconds, slice_seconds)
        self.slots.send_message(worker, message)

    def _claim_checks(
        self, worker: Worker, items: OrderedDict[CheckJob, None], batch_size: int
    ) -> list[CheckJob]:
        """Return the waiting checks of the worker's range. Other workers reach them last."""
        claimed = [check for check in self._claims.get(worker, ()) if check in items]
        if len(claimed) < batch_size:
            added = list(itertools.islice(items, max(batch_size, _CLAIMED_CHECK_COUNT)))
            claimed = list(dict.fromkeys([*claimed, *added]))
            for check in added:
                items.move_to_end(check)
        self._claims[worker] = claimed
        return claimed

    def _handle_tasks_report(self, worker: Worker, report: TasksReport) -> None:
        batch, outcome = self.searches.batches.get(report.assignment_id), report.outcome
        if batch is None or batch.worker is not worker:
            return
        if isinstance(outcome, TasksSearched) and not are_results_of(outcome.results, batch.tasks):
            self.remove_worker(worker.info.worker_id, "it reported the results of other tasks")
        else:
            self.searches.handle_report(batch, outcome)

    def _handle_batch_report(self, worker: Worker, report: BatchReport) -> None:
        batch = self._batches.get(report.assignment_id)
        if batch is None or batch.worker is not worker:
            return
        checks = batch.checks
        started_count = len(report.outcomes) + report.running_count
        if started_count > len(checks):
            self.remove_worker(worker.info.worker_id, f"it reported more than {len(checks)} checks")
            return
        batch.flow.worker_seconds += report.seconds
        if started_count and not batch.is_reported:
            batch.flow.batch_sizer.record_batch(len(checks), started_count)
        if started_count == 1:
            checks[0].timing.serial_seconds += report.seconds
        batch.is_reported = True
        batch.checks = checks[len(report.outcomes) : started_count]
        if not batch.checks:
            self._remove_batch(batch)
        is_claimed = any(check in self._claims.get(worker, ()) for check in checks[:1])
        for check in checks[started_count:][:: 1 if is_claimed else -1]:
            self._queue_again(check, at_front=not is_claimed)
        for check, outcome in zip(checks, report.outcomes, strict=False):
            if check.flows:
                self._handle_outcome(batch.worker, check, outcome)

    def _handle_outcome(self, worker: Worker, check: CheckJob, outcome: CheckOutcome) -> None:
        match outcome:
            case CheckFinished(result):
                self._finish_check(check, result)
            case CheckSuspended() if outcome.key not in check.completed_searches:
                check.completed_searches |= outcome.completed_searches
                check.loss_count, check.worker = 0, worker
                check.interim_result = outcome.interim_result or check.interim_result
                worker.record_lowering(outcome.key)
                self.searches.attach_check(check, outcome)
            case ItemFailed(error):
                self._fail_check(check, f"the check failed with {error}")
            case _:
                self._fail_check(check, f"the worker replied with {type(outcome).__name__}")

    def _handle_lost_batch(self, batch: CheckBatch) -> None:
        self._remove_batch(batch)
        for check in reversed(batch.checks):
            check.loss_count += 1
            if check.flows and check.loss_count >= self._settings.maximum_loss_count:
                self._fail_check(check, f"{check.loss_count} workers were lost in this check")
                continue
            self._retried_tasks_total += 1
            if check.loss_count > 1:
                self._delayed_checks.append(check)
            else:
                self._queue_again(check)

    def _remove_batch(self, batch: CheckBatch) -> None:
        del self._batches[batch.assignment_id]
        self.slots.free_slot(batch.worker, batch.assignment_id)

    def _queue_again(self, check: CheckJob, at_front: bool = True) -> None:
        check.is_queued = True
        self._queue.add_item(check, check.flows, at_front)

    def _resume_check(self, check: CheckJob, search_key: bytes, outcome: msgspec.Raw | str) -> None:
        if isinstance(outcome, str):
            self._fail_check(check, outcome)
            return
        check.completed_searches[search_key] = outcome
        self._queue_again(check)

    def _fail_check(self, check: CheckJob, cause: str) -> None:
        self._faulted_checks_total += 1
        self._finish_check(check, encode_fault(cause, check.interim_result))

    def _finish_check(self, check: CheckJob, result: msgspec.Raw) -> None:
        del self._checks[check.key]
        self._completed_checks_total += 1
        self._check_totals.record_check(check.task, check.timing)
        for flow in check.flows:
            self._results[flow].append((check.key, result))
        check.flows = ()
