"""The execution of one leased run, and what happens to a run that keeps failing.

A run that was computing when its planner failed is executed again on a planner of its own, where it
harms no other run. A run that was only waiting is isolated later. If a run keeps failing, or keeps
losing its server, its report lists every obligation as unknown. So does that of a run whose planner
ignores its deadline or its cancellation, or that alone exceeds the memory of a planner.
Only a model that is damaged or cannot be loaded ends as `failed`, without a report.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from retrycheck.client.limits import DEFAULT_DEADLINE_SECONDS
from retrycheck.client.protocol import RunProgress
from retrycheck.cluster.pool import WorkerPool
from retrycheck.pipeline.outages import OutageTimer
from retrycheck.pipeline.phases import PhaseTimer
from retrycheck.schema.options import RunOptions
from retrycheck.schema.policy import Owners
from retrycheck.service import slow_checks
from retrycheck.service.planner.channel import CallError
from retrycheck.service.planner.handle import Planner
from retrycheck.service.planner.limits import OVERDUE_FACTOR, compute_stall_limit
from retrycheck.service.planner.messages import (
    CheckProgress,
    ExecuteRun,
    PreloadModel,
    SkipInheritedChecks,
)
from retrycheck.service.planner.pool import PlannerPool
from retrycheck.service.planner.sizes import count_pages, measure_size
from retrycheck.service.planner.slots import PlannerCall
from retrycheck.service.queue_timer import is_wait_counted
from retrycheck.service.slow_checks import SlowCheckTracker
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.heads import HeadCache
from retrycheck.service.storage.leases import Lease, Outcome
from retrycheck.service.storage.manifests import ManifestIndex
from retrycheck.service.storage.runs import StoredModel, get_models
from retrycheck.service.storage.transactions import Mode

ISOLATION_INTERRUPTION_COUNT = 3
FAULT_REPORT_CRASH_COUNT = 3
FAULT_REPORT_INTERRUPTION_COUNT = 5
FAILED_CRASH_COUNT = 6

# After repeated takeovers, the new owner still gets time to collect cached results.
_MIN_REMAINING_SECONDS = 10.0
# With the takeover and the report, an interrupted run of a pull request ends within two minutes.
_MAX_INTERRUPTED_SECONDS = 110.0
# After its first overrun, a run is only loaded.
_FAILED_OVERRUN_COUNT = 2
# A planner that still answers may be computing for other runs, so it gets this much more time.
_SHARED_OVERDUE_FACTOR = 6
_DEADLINE_POLL_SECONDS = 0.5
_MEMORY_ERROR = (
    "planning the model needs more than the {:,} MiB that the server could give it; "
    "use servers with more memory, or divide the model"
)
_LOGGER = logging.getLogger(__name__)


class RunExecution:
    """`frames` are blobs of the run that its planner need not fetch. It has waited in the queue
    for `queued_seconds`, which count toward its deadline.

    The run `is_planning` until it stops needing a shared planner for itself. `report_planned` is
    called then.
    """

    def __init__(
        self,
        lease: Lease,
        frames: Mapping[bytes, bytes],
        report_planned: Callable[[], None],
        has_peer_servers: bool,
        outages: OutageTimer,
        queued_seconds: float = 0.0,
        recent_overdue_checks: bytes = b"",
    ) -> None:
        self.lease = lease
        self.is_planning = not self._is_isolated()
        self.is_computed = False
        self.timer = PhaseTimer("planner_queue")
        # Whether the outcome is still open, and not that of a cancellation.
        self.is_transferable = not lease.is_cancelled
        self.size = count_pages(lease.manifest)
        self._frames = frames
        # A run with more than the default deadline is meant to finish such checks.
        may_skip = lease.deadline_seconds <= DEFAULT_DEADLINE_SECONDS and lease.details.base
        uses_cache = lease.options and lease.options.use_cache
        self._recent_overdue_checks = recent_overdue_checks if may_skip and uses_cache else b""
        # Expires to end the use of one planner, or the wait for one.
        self._attempt: asyncio.Timeout | None = None
        self._is_wide = False
        # How many planners the run has held past its deadline, its cancellation or their memory.
        self._overrun_count = 0
        self._memory_error: str | None = None
        self._head_manifest = b""
        self._has_peer_servers = has_peer_servers
        self._outages, self._earlier_outage_seconds = outages, outages.measure_seconds()
        # An interruption discards the unfinished searches, so their time is granted again, once.
        granted_seconds = lease.deadline_seconds
        if lease.deadline_seconds <= DEFAULT_DEADLINE_SECONDS:
            granted_seconds = min(granted_seconds, _MAX_INTERRUPTED_SECONDS - granted_seconds)
        spent_seconds = max(lease.progress.elapsed_seconds - granted_seconds, 0.0)
        maximum_spent_seconds = max(lease.deadline_seconds - _MIN_REMAINING_SECONDS, 0.0)
        self._start_time = time.monotonic() - queued_seconds
        self._deadline_start_time = self._start_time - min(spent_seconds, maximum_spent_seconds)
        # The wait for planners that does not use the deadline. It is limited, because the long runs
        # of others can hold the planners of wide runs for hours.
        self._free_wait_seconds = (
            0.0 if is_wait_counted(lease.deadline_seconds) else lease.deadline_seconds
        )
        self._examined_task_keys: set[bytes] = set()
        self._has_examined_backlog = False
        self._report_planned = report_planned
        self._run_key = secrets.token_hex(16)
        self._is_cancelled = lease.is_cancelled
        self._planner: Planner | None = None
        self._state_count = lease.progress.state_count
        # The last observed count of the current search of each check.
        self._search_state_counts: dict[bytes, int] = {}

    async def compute_outcome(
        self,
        planners: PlannerPool,
        heads: HeadCache,
        manifests: ManifestIndex,
        damaged_digests: frozenset[bytes],
    ) -> Outcome:
        """Raises `CallError` if the planner fails."""
        lease = self.lease
        try:
            if lease.crash_count >= FAILED_CRASH_COUNT:
                message = f"the checker crashed {lease.crash_count} times and cannot load the model"
                outcome = Outcome("failed", error=message)
            elif lease.options is None:
                message = "the stored run is damaged, or of a later release; submit the model again"
                outcome = Outcome("failed", error=message)
            else:
                if lease.details.base is not None:
                    self._head_manifest = await heads.read_manifest(lease.details.base)
                self.size = await measure_size(manifests, lease.manifest)
                outcome = await self._execute_attempts(
                    planners, manifests, lease.options, damaged_digests
                )
        finally:
            self.is_transferable = False
            self._finish_planning()
        self.is_computed = True
        self.timer.start_phase("store")
        return outcome

    def measure_phases(self, outcome: Outcome, total_seconds: float) -> dict[str, float]:
        """Divide the `total_seconds` since the submission of a run that has just ended."""
        self.timer.start_phase("store")
        seconds = {"queue": total_seconds - sum(self.timer.seconds.values()), **self.timer.seconds}
        if "planner_call" in seconds:
            seconds["planner_call"] -= sum(outcome.phase_seconds.values())
        return {
            phase: max(value, 0.0) for phase, value in (seconds | outcome.phase_seconds).items()
        }

    def transfer_to_run(self, lease: Lease) -> None:
        """Continue for `lease`, of an equal run. It inherits the elapsed time, but no states."""
        self._state_count = 0
        self.lease = lease._replace(progress=self.lease.progress)

    async def cancel(self) -> None:
        self.is_transferable = False
        if not self._is_cancelled:
            self._is_cancelled = True
            if self._planner is not None:
                await self._planner.cancel_run(self._run_key)
            elif self._is_wide:
                self._restart_attempt(is_wide=False)

    def list_last_checks(self) -> list[bytes]:
        """Return the task keys of the running checks, or none while there are many."""
        checks = self._get_check_progress()
        return checks.task_keys if len(checks.task_keys) == checks.running_count else []

    def has_backlog(self, tracker: SlowCheckTracker) -> bool:
        """Tell whether the run waits for an overdue check, or has waited long for any."""
        task_keys, lease = self._get_check_progress().task_keys, self.lease
        if self._has_examined_backlog or self.is_planning or not (task_keys and lease.details.base):
            return False
        is_late = time.monotonic() - self._start_time >= slow_checks.BACKLOG_SECONDS
        return is_late or tracker.has_overdue_check(task_keys, lease.deadline_seconds)

    async def skip_inherited_checks(self, slow_keys: set[bytes] | None, database: Database) -> None:
        """Skip those of the running checks `slow_keys`, or of all, that the base needs too.

        A run with more than the default deadline is meant to finish such checks.
        """
        task_keys = None if slow_keys is None else slow_keys - self._examined_task_keys
        self._examined_task_keys |= task_keys or set()
        self._has_examined_backlog |= slow_keys is None
        if task_keys == set() or self.lease.deadline_seconds > DEFAULT_DEADLINE_SECONDS:
            return
        if (base := await self._read_base(database)) and self._planner is not None:
            request = SkipInheritedChecks(self._run_key, task_keys, PreloadModel(*base))
            await self._planner.skip_inherited_checks(request)

    async def find_unfinished_base(
        self, outcome: Outcome, database: Database
    ) -> StoredModel | None:
        """Return the base if the run, which has ended with `outcome`, has skipped checks."""
        return await self._read_base(database) if outcome.has_skipped_checks else None

    async def rewind_planner(self, planners: PlannerPool) -> None:
        # The next submission of a published model is an edit of this run, and not of its base.
        if self._planner is not None and not self._is_base():
            await planners.follower.rewind_planner(self._planner, self.lease.manifest)

    def _is_base(self) -> bool:
        details = self.lease.details
        is_base = details.is_publication or (details.base is None and not details.is_stand_in)
        return self.size > 0 and is_base

    async def _read_base(self, database: Database) -> StoredModel | None:
        """Return the base if it has the options of this run, and so can share its checks."""
        base_id, options = self.lease.details.base, self.lease.options
        if base_id is None or options is None or not options.use_cache:
            return None
        base = (await database.look_up(Mode.READ, get_models, [base_id])).get(base_id)
        return base if base and base.options == options else None

    def get_progress(self, workers: WorkerPool) -> RunProgress:
        checks = self._get_check_progress()
        searches = []
        for task_key in checks.task_keys:
            if search := workers.get_progress(task_key):
                searches.append(search)
                self._count_states(task_key, search.state_count)
        outage_seconds = self._outages.measure_seconds() - self._earlier_outage_seconds
        seconds = max(time.monotonic() - self._start_time - outage_seconds, 0.0)
        return RunProgress(
            elapsed_seconds=self.lease.progress.elapsed_seconds + seconds,
            check_count=checks.check_count,
            completed_check_count=checks.check_count - checks.running_count,
            state_count=self._state_count,
            states_per_second=sum(search.states_per_second for search in searches),
            frontier_count=sum(search.frontier_count for search in searches),
            # A worker has a short and a long slot, which two searches can hold.
            worker_count=min(
                sum(search.worker_count for search in searches), workers.count_workers()
            ),
        )

    async def _execute_attempts(
        self,
        planners: PlannerPool,
        manifests: ManifestIndex,
        options: RunOptions,
        damaged_digests: frozenset[bytes],
    ) -> Outcome:
        while self._overrun_count < _FAILED_OVERRUN_COUNT:
            attempt = self._attempt = asyncio.timeout(None)
            try:
                async with attempt:
                    return await self._execute_on_planner(
                        planners, manifests, options, damaged_digests
                    )
            except TimeoutError:
                if not attempt.expired():
                    raise
            except CallError:
                byte_count = self._planner.monitor.excessive_bytes if self._planner else 0
                if not (byte_count and (self._is_isolated() or self._overrun_count)):
                    raise
                self._memory_error = _MEMORY_ERROR.format(byte_count // 2**20)
                self._overrun_count, self.is_transferable = self._overrun_count + 1, False
            finally:
                self._attempt = None
            self._planner, self._run_key = None, secrets.token_hex(16)
            self.timer.start_phase("planner_queue")
        error = self._memory_error or "the checker cannot load the model within its deadline"
        return Outcome("failed", error=error)

    async def _enforce_deadline(self, planner: Planner) -> None:
        """Leave a planner that does not end the run. It is stopped once no run is left on it."""
        while not self._has_ended():
            await asyncio.sleep(_DEADLINE_POLL_SECONDS)
        monitor, limit_seconds = planner.monitor, OVERDUE_FACTOR * compute_stall_limit(self.size)
        end_seconds = monitor.busy_seconds + _SHARED_OVERDUE_FACTOR * limit_seconds
        while monitor.stalled_seconds <= limit_seconds and monitor.busy_seconds <= end_seconds:
            await asyncio.sleep(_DEADLINE_POLL_SECONDS)
        _LOGGER.warning("a run is overdue", extra={"run_id": self.lease.fence.run_id})
        self._overrun_count, self.is_transferable = self._overrun_count + 1, False
        self._restart_attempt(is_wide=False)

    def _has_ended(self) -> bool:
        outage_seconds = self._outages.measure_seconds() - self._earlier_outage_seconds
        seconds = time.monotonic() - self._deadline_start_time - outage_seconds
        return self._is_cancelled or seconds >= self.lease.deadline_seconds

    def _restart_attempt(self, is_wide: bool) -> None:
        if self._attempt and not self._attempt.expired():
            self._is_wide = is_wide and not self._is_cancelled
            self._attempt.reschedule(0)

    async def _execute_on_planner(
        self,
        planners: PlannerPool,
        manifests: ManifestIndex,
        options: RunOptions,
        damaged_digests: frozenset[bytes],
    ) -> Outcome:
        is_long = self.lease.deadline_seconds > DEFAULT_DEADLINE_SECONDS and not self._overrun_count
        lease, restart, wait_start_time = self.lease, self._restart_attempt, time.monotonic()
        end_time = self._deadline_start_time + lease.deadline_seconds + self._free_wait_seconds
        call = PlannerCall(
            *(lease.manifest, self.size, lease.submitter, end_time, restart),
            is_wide=self._is_wide,
            is_base=self._is_base(),
            has_ended=self._has_ended,
        )
        is_isolated = self._is_isolated() or self._overrun_count > 0
        may_fork = self._may_use_memos()
        async with planners.use_planner(call, is_isolated, is_long, may_fork) as assignment:

            def finish_planning() -> None:
                assignment.has_plan = True
                assignment.finish_planning()
                self._finish_planning()

            free_seconds = min(time.monotonic() - wait_start_time, self._free_wait_seconds)
            self._free_wait_seconds -= free_seconds
            self._deadline_start_time += free_seconds
            self._planner = assignment.planner
            self.timer.start_phase("planner_call")
            request = self._build_request(options, damaged_digests)
            request = replace(request, may_fork=planners.has_cores_for_forks(assignment))
            if call.is_base:
                planners.share_base(assignment, StoredModel(lease.manifest, options), manifests)
            enforcement = asyncio.create_task(self._enforce_deadline(assignment.planner))
            try:
                outcome = await assignment.planner.execute_run(request, finish_planning)
            finally:
                enforcement.cancel()
            if outcome.state == "finished" and not assignment.is_planning:
                assignment.record_results()
            return outcome

    def _finish_planning(self) -> None:
        if self.is_planning:
            self.is_planning = False
            self._report_planned()

    def _count_states(self, task_key: bytes, state_count: int) -> None:
        """The total keeps the states of the searches that have ended or started again."""
        self._state_count += max(state_count - self._search_state_counts.get(task_key, 0), 0)
        self._search_state_counts[task_key] = state_count

    def _get_check_progress(self) -> CheckProgress:
        progress = self._planner.progress.get(self._run_key) if self._planner else None
        return progress or CheckProgress()

    def _is_isolated(self) -> bool:
        lease = self.lease
        return lease.crash_count > 0 or lease.interruption_count >= ISOLATION_INTERRUPTION_COUNT

    def _may_use_memos(self) -> bool:
        """The snapshot or the template may be what crashes the planner."""
        return self.lease.crash_count <= 1

    def _get_fault_reason(self) -> str | None:
        lease = self.lease
        if self._memory_error:
            return f"A fault prevented a verdict: {self._memory_error}."
        if lease.crash_count >= FAULT_REPORT_CRASH_COUNT:
            return f"A fault prevented a verdict: the checker crashed {lease.crash_count} times."
        if lease.interruption_count >= FAULT_REPORT_INTERRUPTION_COUNT:
            return f"A fault prevented a verdict: the run lost {lease.interruption_count} nodes."
        return None

    def _build_request(self, options: RunOptions, damaged_digests: frozenset[bytes]) -> ExecuteRun:
        lease = self.lease
        return ExecuteRun(
            self._run_key,
            lease.submitter,
            lease.manifest,
            options,
            lease.deadline_seconds,
            self._deadline_start_time,
            self._is_cancelled,
            self._get_fault_reason(),
            dict(self._frames),
            damaged_digests,
            lease.overdue_checks,
            self._has_peer_servers,
            self._earlier_outage_seconds,
            lease.details.ownership,
            self._head_manifest,
            self._outages.measure_seconds(),
            self._is_base(),
            self._may_use_memos(),
            is_overdue=self._overrun_count > 0,
            owners=scope.policy.owners if (scope := lease.details.policy_scope) else Owners(),
            is_stand_in=lease.details.is_stand_in,
            recent_overdue_checks=self._recent_overdue_checks,
        )
