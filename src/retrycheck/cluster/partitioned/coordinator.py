"""The state machine of the coordinator. It does no I/O, and is told the time.

An epoch passes through the phases in order. Any failure or change of workers begins a new one.
"""

import logging
import math
from enum import Enum, auto
from typing import Protocol

from msgspec.structs import replace

from retrycheck.cluster.interfaces import IncidentKind, WorkerInfo
from retrycheck.cluster.partitioned import messages, planning
from retrycheck.cluster.partitioned.backlogs import BacklogMonitor
from retrycheck.cluster.partitioned.checkpoints import Checkpoint, SearchContext
from retrycheck.cluster.partitioned.commits import CommitPort, CommitQueue
from retrycheck.cluster.partitioned.inventories import InventoryRound
from retrycheck.cluster.partitioned.ledger import Ledger
from retrycheck.cluster.partitioned.locality import choose_owner_mask
from retrycheck.cluster.partitioned.membership import Member, Membership
from retrycheck.cluster.partitioned.outliers import OutlierDetector, Outliers
from retrycheck.cluster.partitioned.placement import Holders, is_unbalanced
from retrycheck.cluster.partitioned.reports import InconsistentReportsError, create_partial_result
from retrycheck.cluster.partitioned.supervision import RunningEpoch
from retrycheck.cluster.partitioned.tracing import BrokenPathError, PathSearch
from retrycheck.slices.engines import TaskResult
from retrycheck.slices.searches import ExplorationSummary

_LOGGER = logging.getLogger(__name__)
# Errors that no fault of a machine explains are likely to repeat, so this many end the search.
_MAX_ERROR_COUNT = 5
# Timeouts double whenever one ends an epoch, in case the machines are only overloaded, and halve
# with each checkpoint.
_MAX_TIMEOUT_FACTOR = 8
# Partitions move to new workers after a checkpoint if the workers grow by the first factor. Before
# the first checkpoint, the search starts again if they grow by the second.
_GROWTH_FACTOR = 1.125
_EARLY_GROWTH_FACTOR = 2
# Of this many broken paths in a row, the last starts the search again.
_BROKEN_PATH_CYCLE = 3
# Once one in this many workers is excluded as slow, no further one is.
_SLOW_WORKER_DIVISOR = 4
# The owner mask is given up if a worker has this multiple of its share of the states, or the
# second multiple when the memory is exhausted.
_SKEW_FACTOR = 3.0
_MEMORY_SKEW_FACTOR = 1.25


class CoordinatorPort(CommitPort, Protocol):
    """No method blocks or calls back into the coordinator."""

    def send_command(self, worker_id: str, command: messages.Command) -> None: ...

    def release_worker(self, worker_id: str) -> None: ...

    def report_incident(self, kind: IncidentKind) -> None: ...

    def get_worker_limit(self) -> int:
        """Return the number of workers that the search could get, busy ones included."""

    def raise_worker_limit(self) -> bool:
        """Ask for workers that have memory but no core, and return whether there are any."""


class Phase(Enum):
    # The store has not confirmed the epoch yet.
    FENCING = auto()
    # One worker computes the first context.
    PREPARING = auto()
    # The workers list the partitions that they have.
    INVENTORY = auto()
    RUNNING = auto()
    # The store has not confirmed the records yet.
    FINISHING = auto()
    # The records are committed, or another coordinator has taken over.
    ENDED = auto()


class Coordinator:
    """Continues from `checkpoint`, which the store holds under `stored_epoch`.

    In `Phase.ENDED`, `result` is committed, or is `None` if the coordinator was fenced.
    """

    phase: Phase
    _running: RunningEpoch | None

    def __init__(
        self,
        port: CoordinatorPort,
        opening: messages.OpenSearch,
        stored_epoch: int,
        checkpoint: Checkpoint,
        now: float,
    ) -> None:
        self._port = port
        self._opening = opening
        self._settings = opening.settings
        self._now = now
        self._commits = CommitQueue(port, stored_epoch, checkpoint)
        self.membership = Membership(self._settings)
        self.result: TaskResult | None = None
        self._exhausted_capacity = 0.0
        # The time of the last loss of a worker, and of the last one before the previous epoch.
        self._loss_time = self._previous_loss_time = -math.inf
        self._error_count = 0
        self._has_standby_workers = self._has_skew = False
        # Once it has released a recalled worker, it waits for memory without a timeout.
        self._has_yielded_workers = False
        self._timeout_factor = 1
        self._ledger = Ledger(checkpoint)
        # The last verified cut, or `None` if all partitions must go back to their saved logs.
        self._cut: messages.Cut | None = None
        self._state_count = checkpoint.state_count
        self._outliers = OutlierDetector(self._settings, now)
        self._backlogs = BacklogMonitor(self._settings, now)
        self._path = PathSearch(self._send_command)
        self._broken_path_count = 0
        self._participant_ids: set[str] = set()
        self._should_balance = self._is_settling = self._is_overdue = False
        # The time of the last commit of a checkpoint, or of the first assignment.
        self._checkpoint_time = math.inf
        self._running = None
        self._begin_epoch("the coordinator started")

    def get_progress(self) -> tuple[int, int]:
        """Return the numbers of logged states and of frontier states."""
        if self._running is None:
            return self._state_count, 0
        return self._running.get_progress()

    def add_worker(self, worker: WorkerInfo, now: float) -> None:
        self._now = now
        context = self._commits.checkpoint.context if self._running is not None else None
        self.membership.add_member(Member(worker, context), now)
        self._send_command(worker.worker_id, self._opening)
        if context is not None:
            self._send_command(worker.worker_id, messages.LoadContext(context))
        self._advance_phase()

    def remove_worker(self, worker_id: str, now: float) -> None:
        self._now = self._loss_time = now
        member = self.membership.members.pop(worker_id, None)
        if self._running is not None and self._running.depends_on(worker_id):
            self._begin_epoch(f"the worker {worker_id} was lost")
        elif member is not None:
            self._round.forget_worker(member.info)
            self._advance_phase()

    def recall_worker(self, worker_id: str, now: float) -> None:
        """The worker is released once others hold its partitions."""
        if worker_id in self.membership.members:
            self.membership.members[worker_id].is_recalled = True
            self.handle_tick(now)

    def handle_write_result(self, is_accepted: bool, now: float) -> None:
        self._now = now
        if not is_accepted:
            self.phase, self._running = Phase.ENDED, None
        elif self._commits.confirm_write(now):
            self._handle_commit()

    def handle_tick(self, now: float) -> None:
        self._now = now
        if self.phase is Phase.ENDED:
            return
        self._commits.renew_epoch(now, self._settings.renewal_seconds)
        self.membership.end_suspensions(now)
        if self._running is not None:
            limits = self._opening.task.scenario_search.limits
            if not self._path and (limit := limits.find_kernel_limit(self.get_progress()[0], 0)):
                self._stop_search(ExplorationSummary(limit=limit))
            else:
                self._supervise_epoch(self._running)
        self._release_recalled_workers()
        self._advance_phase()

    def handle_report(self, worker_id: str, report: messages.Report, now: float) -> None:
        self._now = now
        body, member = report.body, self.membership.members.get(worker_id)
        if isinstance(body, messages.Failure) and body.cause == "disk":
            self.membership.suspend_worker(worker_id, "disk", now)
        has_result = self.phase in (Phase.FINISHING, Phase.ENDED)
        if member is None or report.epoch != self._commits.epoch or has_result:
            return
        if isinstance(body, messages.Failure):
            self._handle_failure(worker_id, body)
        elif isinstance(body, messages.ContextReport):
            self._adopt_context(body.context)
        elif isinstance(body, messages.Inventory) and self.phase is Phase.INVENTORY:
            if self._round.add_inventory(member.info, body, self._participant_ids):
                self._advance_phase()
        elif self._running is not None:
            try:
                self._handle_running_report(self._running, worker_id, body)
            except InconsistentReportsError as error:
                self._handle_error(str(error))
            except BrokenPathError as error:
                self._handle_broken_path(str(error))

    def _begin_epoch(self, reason: str, keeps_progress: bool = True) -> None:
        """Without `keeps_progress`, all partitions go back to their saved logs."""
        if self._running is not None:
            self._cut = self._running.get_cut()
            self._state_count = self._running.get_progress()[0]
        if not keeps_progress:
            self._cut = None
        self.phase = Phase.FENCING
        self._running = None
        self._round = InventoryRound(self._send_command)
        self._first_round = self._ledger.find_first_round()
        self._is_durable = True
        self._commits.begin_epoch()
        _LOGGER.info("epoch %d begins: %s", self._commits.epoch, reason)

    def _handle_commit(self) -> None:
        """The store has the current epoch and checkpoint."""
        checkpoint = self._commits.checkpoint
        if self.phase is Phase.FINISHING:
            self.phase, self.result = Phase.ENDED, checkpoint.result
        elif self.phase is Phase.FENCING:
            self.phase = Phase.INVENTORY if checkpoint.context else Phase.PREPARING
            self._advance_phase()
        elif self._running is not None:
            _LOGGER.debug("committed %d states", checkpoint.state_count)
            self._timeout_factor = max(1, self._timeout_factor // 2)
            if self._is_settling and not self._running.is_settled:
                self._running.is_settled = True
                for worker_id in self.membership.members:
                    self._send_command(worker_id, messages.RemoveOldSegments())

    def _advance_phase(self) -> None:
        if self.phase is Phase.PREPARING:
            self._round.request_context(self.membership, self._get_stall_timeout(), self._now)
        elif self.phase is Phase.INVENTORY and self._collect_inventories():
            self._start_search()

    def _collect_inventories(self) -> bool:
        """Return whether enough workers have answered.

        After a failure, nobody waits for a worker that took no part and has no only copy.
        """
        ticks = self._settings.peer_timeout_ticks * self._timeout_factor
        command = messages.BeginEpoch(self._first_round, self._cut, ticks)
        awaited_ids = self._round.request_inventories(
            self.membership, command, self._get_stall_timeout(), self._now
        )
        if not awaited_ids:
            return True
        is_urgent = self._cut is not None and not self._should_balance
        if not is_urgent or self._exhausted_capacity or awaited_ids & self._participant_ids:
            return False
        heads = self._ledger.list_heads()
        return not planning.count_missing_partitions(heads, self._find_holders())

    def _find_holders(self) -> list[Holders]:
        slow_workers = self.membership.get_slow_workers()
        return planning.find_holders(
            self._ledger.list_heads(), self._round.inventories, slow_workers
        )

    def _start_search(self) -> None:
        workers, self._is_durable = self.membership.choose_participants()
        if not (workers := [worker for worker in workers if worker in self._round.inventories]):
            return
        context, ledger, settings = self._commits.checkpoint.context, self._ledger, self._settings
        assert context is not None, "the inventory follows the first context"
        wait_seconds = self._round.measure_wait_seconds(self._now)
        holders = self._find_holders() if self._is_durable else []
        missing_count = planning.count_missing_partitions(ledger.list_heads(), holders)
        if wait_seconds < min(
            planning.compute_wait_seconds(missing_count, len(holders), ledger.search_seconds),
            settings.recovery_timeout_seconds,
        ):
            return
        last_rounds = (inventory.last_round for inventory in self._round.inventories.values())
        # Each move prolongs a replay, and no base advances while replays follow each other.
        has_work = self._backlogs.has_median_work() or self._backlogs.has_new_penalties
        may_move = has_work and not ledger.replay_targets
        request = planning.PlanRequest(
            context,
            holders,
            workers,
            max(ledger.last_round, *last_rounds),
            self._state_count,
            self._exhausted_capacity,
            self._should_balance,
            self._backlogs.penalties,
            may_move,
        )
        plan = planning.plan_epoch(request, settings)
        has_all_workers = len(workers) >= self._port.get_worker_limit()
        is_overdue = wait_seconds >= settings.memory_timeout_seconds
        is_overdue &= not self._has_yielded_workers
        # A new start on the same workers would soon exhaust their memory again.
        needs_memory = plan is None or (plan.is_new_start and self._exhausted_capacity > 0)
        is_waiting = not (has_all_workers or is_overdue)
        causes = (member.suspension_cause for member in self.membership.members.values())
        if needs_memory and not self.membership.needs_failed_disks and "disk" in causes:
            self.membership.needs_failed_disks = True
            self._begin_epoch("its states need the memory of workers whose disks have failed")
        elif needs_memory and (recalled_ids := self.membership.list_recalled_ids()):
            # No other worker can take their partitions, which stay on their disks meanwhile.
            for worker_id in recalled_ids:
                self._release_worker(worker_id)
        elif needs_memory and not is_waiting and self._port.raise_worker_limit():
            self._has_standby_workers = True
            self._begin_epoch("its states need the memory of standby workers")
        elif (
            needs_memory and is_waiting and (self._has_standby_workers or self._has_yielded_workers)
        ):
            return
        elif plan is not None:
            self._run_plan(plan)
        elif is_overdue or (
            has_all_workers and self._now - self._loss_time >= settings.recovery_timeout_seconds
        ):
            memory_mib = sum(worker.memory_bytes for worker in workers) // 2**20
            fault = (
                f"its states exceed the {memory_mib} MiB of all {len(workers)} available workers"
            )
            self._stop_search(ExplorationSummary(fault=fault))

    def _run_plan(self, plan: planning.EpochPlan) -> None:
        context, settings, epoch = plan.context, self._settings, self._commits.epoch
        if plan.is_new_start:
            if state_count := self._commits.checkpoint.state_count:
                self._report_incident(
                    "restart", f"it starts again and discards {state_count:,} states"
                )
            self._discard_progress(len(plan.owners))
            masks = () if self._has_skew else context.owner_masks
            value_count = settings.mask_values_per_partition * len(plan.owners)
            self._ledger.owner_mask = choose_owner_mask(masks, value_count)
            _LOGGER.debug("the owner mask is %r", self._ledger.owner_mask.hex())
        if plan.is_new_start or self._checkpoint_time == math.inf:
            self._checkpoint_time = self._now
        lost = plan.find_lost_partitions()
        missing = {index for index in lost if not plan.holders[index].stored}
        if len(missing) == len(plan.owners):
            # No log has a predecessor of the known end of a counterexample.
            self._path = PathSearch(self._send_command)
        restoration = self._ledger.restore_partitions(lost, missing, epoch)
        if self._should_balance or plan.is_new_start:
            self._backlogs = BacklogMonitor(settings, self._now)
        self._should_balance = self._is_settling = self._backlogs.has_new_penalties = False
        self._outliers.begin_epoch(plan.workers, self._now)
        _LOGGER.info(
            "epoch %d runs %d partitions on %d workers from round %d: %d restored, %d empty",
            *(epoch, len(plan.owners), len(plan.workers), plan.round_number),
            *(len(lost), len(missing)),
        )
        members = [self.membership.members[worker.worker_id] for worker in plan.workers]
        contexts = [None if member.context is context else context for member in members]
        has_churn = self._now - self._previous_loss_time < settings.churn_seconds
        assignments = planning.create_assignments(
            plan,
            restoration,
            contexts,
            self._is_durable,
            has_churn,
            self._ledger.owner_mask,
            settings,
        )
        for member, assignment in zip(members, assignments, strict=True):
            member.context = context
            self._send_command(member.info.worker_id, assignment)
        self.phase, self._previous_loss_time = Phase.RUNNING, self._loss_time
        self._running = RunningEpoch(plan, epoch, self._ledger, settings, self._now)
        self._participant_ids = {worker.worker_id for worker in self._running.members}
        worker_ids = [worker.worker_id for worker in plan.workers]
        self._path.begin_epoch(worker_ids, self._ledger.has_losses)

    def _discard_progress(self, partition_count: int = 0) -> None:
        self._commits.checkpoint = Checkpoint(self._commits.checkpoint.context)
        self._ledger = Ledger(self._commits.checkpoint, partition_count)
        self._path = PathSearch(self._send_command)

    def _supervise_epoch(self, running: RunningEpoch) -> None:
        timeout = running.find_timeout(self._get_stall_timeout(), bool(self._path), self._now)
        if timeout is not None:
            self._timeout_factor = min(2 * self._timeout_factor, _MAX_TIMEOUT_FACTOR)
        if timeout is not None and timeout.suspects:
            for worker_id in timeout.suspects:
                self.membership.suspend_worker(worker_id, "unreachable", self._now)
            self._begin_epoch(f"peers cannot reach {', '.join(timeout.suspects)}")
        elif timeout is not None:
            handle = self._handle_error if self._path else self._begin_epoch
            handle("no worker made progress")
        elif self._path:
            return
        elif running.is_skewed(_SKEW_FACTOR, self._settings.skewed_state_count):
            self._restart_without_mask()
        elif outliers := self._find_outliers():
            reason = f"the {outliers.resource} of {', '.join(outliers.machine_ids)} is slow"
            self._report_incident("slow_machine", f"it goes on without those workers: {reason}")
            self.membership.suspend_machines(outliers.machine_ids, self._now)
            self._participant_ids -= {
                worker.worker_id for worker in self.membership.get_slow_workers()
            }
            self._begin_epoch(reason)
        else:
            self._adjust_workers(running)

    def _restart_without_mask(self) -> None:
        self._has_skew = True
        self._report_incident("restart", "it starts again, since its partitions are uneven")
        self._discard_progress()
        self._begin_epoch("the owner mask spreads the states unevenly", keeps_progress=False)

    def _find_outliers(self) -> Outliers | None:
        slow_count = len(self.membership.get_slow_workers())
        has_many_slow = _SLOW_WORKER_DIVISOR * slow_count >= len(self.membership.members)
        if self._exhausted_capacity or has_many_slow:
            return None
        is_recovering, has_work = (
            bool(self._ledger.replay_targets),
            self._backlogs.has_median_work(),
        )
        return self._outliers.find_outliers(is_recovering, has_work, self._now)

    def _adjust_workers(self, running: RunningEpoch) -> None:
        """Move partitions if the workers have changed enough, and else commit the saved logs."""
        plan, worker_count = running.plan, len(self.membership.choose_participants()[0])
        growth = worker_count / len(plan.workers)
        backlogs, is_memory_bound = self._backlogs, self._exhausted_capacity > 0
        if self._ledger.owner_mask and not is_memory_bound:
            backlogs.update_penalties(len(plan.owners) // len(plan.workers) * 3 // 4, self._now)
        penalty = sum(backlogs.penalties[worker.worker_id] for worker in plan.workers)
        is_uneven = not is_memory_bound and is_unbalanced(plan.owners, worker_count, penalty)
        # A new epoch costs about a second, and the next death would bring one anyway.
        is_old = self._now - running.start_time >= self._settings.churn_seconds
        is_stable = is_old and not self._ledger.replay_targets
        should_balance = running.is_settled and (growth >= _GROWTH_FACTOR or is_uneven)
        if self.membership.has_recalled_worker(running.members):
            self._begin_epoch("the scheduler recalled workers")
        elif not self._is_durable:
            return
        elif growth >= _EARLY_GROWTH_FACTOR and not self._commits.checkpoint.partitions:
            self._discard_progress()
            self._begin_epoch("many more workers are available", keeps_progress=False)
        elif should_balance:
            self._should_balance = True
            self._begin_epoch("workers have joined, or their shares are uneven")
        elif backlogs.has_new_penalties and running.is_settled and is_stable:
            self._begin_epoch("some workers have a backlog")
        else:
            self._commit_saved_logs()

    def _commit_saved_logs(self) -> None:
        """A checkpoint is worth a write if its oldest base is newer than that of the last one."""
        previous, epoch = self._commits.checkpoint, self._commits.epoch
        seconds = self._now - self._checkpoint_time
        is_due = seconds >= self._settings.checkpoint_interval_seconds
        checkpoint = self._ledger.create_checkpoint(previous.context, epoch) if is_due else previous
        if checkpoint.search_seconds > previous.search_seconds:
            self._is_settling = self._ledger.are_all_saved_in(epoch)
            self._checkpoint_time, self._is_overdue = self._now, False
            self._commits.commit_checkpoint(checkpoint)
        elif seconds > self._settings.overdue_checkpoint_seconds and not self._is_overdue:
            self._is_overdue = True
            text = f"no checkpoint has committed for {seconds:.0f} s"
            self._report_incident("overdue_checkpoint", text)

    def _report_incident(self, kind: IncidentKind, text: str) -> None:
        _LOGGER.warning("partitioned search %s: %s", self._opening.search_key.hex()[:8], text)
        self._port.report_incident(kind)

    def _release_recalled_workers(self) -> None:
        """Release those that neither search nor may hold the only copy of a partition."""
        recalled_ids, running = self.membership.list_recalled_ids(), self._running
        for worker_id in recalled_ids:
            if running is not None:
                is_needed = not running.can_release(worker_id)
            else:
                has_successor = len(recalled_ids) < len(self.membership.members)
                is_needed = has_successor and any(self._ledger.list_heads())
            if not is_needed:
                self._release_worker(worker_id)

    def _release_worker(self, worker_id: str) -> None:
        self._has_yielded_workers = True
        self._port.release_worker(worker_id)
        self._round.forget_worker(self.membership.members.pop(worker_id).info)

    def _handle_running_report(
        self, running: RunningEpoch, worker_id: str, body: messages.ReportBody
    ) -> None:
        match body:
            case messages.Status():
                running.handle_status(worker_id, body, self._now)
                self._outliers.record_status(running.worker_indexes[worker_id], body)
                self._backlogs.record_frontier(worker_id, body.frontier_count)
            case messages.CutReport():
                running.verify_cuts(worker_id, body, self._now)
            case messages.SaveReport(logs):
                for index, log in logs.items():
                    self._ledger.add_saved_log(index, log, self._commits.epoch)
            case messages.FinalReport():
                task = self._opening.task.search_task
                if result := running.collect_result(worker_id, body, task):
                    self._commit_result(result)
            case messages.PathReport() | messages.NoPredecessor():
                running.record_progress(self._now)
                self._path.handle_report(worker_id, body)
            case messages.TraceReport(trace):
                self._stop_search(ExplorationSummary(violation=trace))

    def _handle_broken_path(self, text: str) -> None:
        """A lost partition took a predecessor with it. The search goes back to derive it again."""
        self._path = PathSearch(self._send_command)
        self._broken_path_count += 1
        if not self._ledger.has_losses:
            self._handle_error(text)
            return
        if self._broken_path_count % _BROKEN_PATH_CYCLE == 0:
            self._report_incident("restart", f"it starts again, since {text}")
            self._discard_progress()
        self._begin_epoch(text, keeps_progress=False)

    def _adopt_context(self, context: SearchContext) -> None:
        previous = self._commits.checkpoint.context
        if self._path:
            return
        if previous is None or previous.layout_id != context.layout_id:
            self._discard_progress()
        self._commits.checkpoint = replace(self._commits.checkpoint, context=context)
        self._begin_epoch("a worker computed a context", keeps_progress=False)

    def _handle_failure(self, worker_id: str, failure: messages.Failure) -> None:
        running = self._running
        if failure.cause == "error":
            self._handle_error(failure.text)
        elif self._path and failure.cause == "limit":
            return
        elif failure.cause == "limit":
            self._stop_search(ExplorationSummary(limit=failure.text))
        elif running is None:
            self._handle_error(failure.text)
        elif failure.cause == "memory" and running.is_skewed(_MEMORY_SKEW_FACTOR, 0):
            self._restart_without_mask()
        elif running.depends_on(worker_id):
            if failure.cause == "memory":
                capacity = running.plan.capacities.get(worker_id, 0.0)
                self._exhausted_capacity = max(self._exhausted_capacity, capacity)
                self.membership.readmit_slow_workers()
            self._begin_epoch(f"the worker {worker_id} failed: {failure.text}")

    def _handle_error(self, text: str) -> None:
        self._error_count += 1
        if self._error_count < _MAX_ERROR_COUNT:
            self._begin_epoch(text, keeps_progress=False)
        else:
            self._stop_search(
                ExplorationSummary(fault=f"it failed {self._error_count} times ({text})")
            )

    def _stop_search(self, summary: ExplorationSummary) -> None:
        task, state_count = self._opening.task.search_task, self.get_progress()[0]
        context, epoch = self._commits.checkpoint.context, self._commits.epoch
        # A limit ends only this leaf. Another leaf of the task may have a violation.
        cubes = context.subtask_cubes if context and summary.limit else ()
        self._commit_result(create_partial_result(task, state_count, summary, epoch, cubes))

    def _commit_result(self, result: TaskResult) -> None:
        self.phase, self._running = Phase.FINISHING, None
        self._commits.commit_checkpoint(Checkpoint(result=result))

    def _get_stall_timeout(self) -> float:
        return self._settings.stall_timeout_seconds * self._timeout_factor

    def _send_command(self, worker_id: str, body: messages.CommandBody) -> None:
        self._port.send_command(worker_id, messages.Command(self._commits.epoch, body))
