"""The executions of one scenario under its runtime facts."""

from collections.abc import Iterator

from retrycheck.schema.traces import Action, Scenario, Semantics
from retrycheck.semantics.continuations.arrivals import is_past_deadline
from retrycheck.semantics.execution import actions
from retrycheck.semantics.execution.attempt_actions import AttemptActions
from retrycheck.semantics.execution.environment import resolve_environment
from retrycheck.semantics.execution.machine import Machine
from retrycheck.semantics.execution.program import Acquire, Send
from retrycheck.semantics.execution.retention import iter_expirations
from retrycheck.semantics.execution.runtime import InputRuntime, build_runtime_table, resolve_facts
from retrycheck.semantics.execution.state import FAILURE_LIMIT, Attempt, Delivery, State
from retrycheck.semantics.properties import monitors
from retrycheck.semantics.properties.baseline import Baseline
from retrycheck.semantics.properties.counters import CounterMonitor
from retrycheck.semantics.properties.findings import build_masks
from retrycheck.semantics.properties.idempotency import IdempotencyMonitor
from retrycheck.semantics.properties.invariants import InvariantMonitor
from retrycheck.semantics.properties.recoverability import RecoverabilityMonitor
from retrycheck.semantics.properties.serialization import SerializationMonitor
from retrycheck.semantics.races.monitor import RaceMonitor
from retrycheck.slices.slices import Slice

_MONITORS_WITHOUT_BASELINE: dict[str, type[monitors.Monitor]] = {
    "result_replay": monitors.ResultReplayMonitor,
    "ordering": monitors.OrderingMonitor,
    "serialization": SerializationMonitor,
    "race_freedom": RaceMonitor,
    "keeps_identity": monitors.IdentityMonitor,
    "repeat": monitors.RepeatMonitor,
}


class Interpreter(Machine):
    """A goal is violated by a transition with a `violation`, or a state that `check_state` rejects.

    `baseline` may come from a slice that differs from `slice_` only in its facts and its closed
    findings.
    """

    runtime: tuple[InputRuntime, ...]

    def __init__(
        self,
        slice_: Slice,
        semantics: Semantics,
        scenario: Scenario,
        baseline: Baseline | None = None,
    ) -> None:
        self.baseline = baseline or Baseline(slice_, scenario)
        self._facts = resolve_facts(slice_, semantics)
        self._masks = build_masks(slice_)
        self.new_delivery = Delivery(slice_.bounds.retries, slice_.bounds.redeliveries)
        super().__init__(self.baseline.context, resolve_environment(slice_, semantics))

    def create_monitor(self) -> monitors.Monitor:
        context, masks, is_may = self.context, self._masks, self.environment.has_alternatives
        self.runtime = build_runtime_table(
            self._facts, context.inputs, context.slice.bounds.concurrency
        )
        if context.checks.monitor == "idempotency":
            return IdempotencyMonitor(context, masks, self.baseline)
        if context.checks.monitor == "recoverability":
            return RecoverabilityMonitor(context, masks, self.baseline, self.runtime, is_may)
        if context.slice.composition is not None:
            return CounterMonitor(context, masks, self.runtime, is_may)
        if context.checks.monitor == "invariants":
            return InvariantMonitor(context, masks, self.runtime, is_may)
        return _MONITORS_WITHOUT_BASELINE[context.checks.monitor](context, masks)

    def get_initial_state(self) -> State:
        return self.create_initial_state(self.context.slice.bounds.concurrency)

    def choose_slot(self, state: State, input_index: int) -> int:
        return state.slots.index(None)

    def observes_drop(self, state: State, input_index: int) -> bool:
        is_final = self.runtime[input_index].is_drop_final
        return (is_final and state.deliveries[input_index].is_started) or (
            self.context.checks.monitor == "recoverability"
            and input_index in (*self.context.monitored_inputs, *self.context.possible_copies)
        )

    def iter_candidate_actions(self, state: State) -> Iterator[Action]:
        running = self.list_attempt_actions(state)
        attempts = [acting.attempt for acting in running]
        for acting in running:
            yield from acting.iter_steps()
        for input_index, delivery in enumerate(state.deliveries):
            runs_alone = state.have_faults_stopped and delivery.reply is None
            if len(attempts) < (1 if runs_alone else len(state.slots)):
                kind = self._get_start_kind(state, attempts, input_index)
                if kind is not None and self._can_start(state, attempts, input_index):
                    yield Action(kind, input_index)
                    if kind == actions.REDELIVER and self._can_share_record(state, input_index):
                        yield Action(kind, input_index, index=actions.SAME_RECORD)
        if state.have_faults_stopped:
            return
        if not attempts and self.context.checks.has_recovery and self._can_stop_faults(state):
            yield Action(actions.STOP_FAULTS)
        yield from iter_expirations(self.context, state)
        for acting in running:
            yield from self._iter_faults(acting)
        for input_index, delivery in enumerate(state.deliveries):
            is_idle = not delivery.is_settled and not _is_running(attempts, input_index)
            can_drop = self.runtime[input_index].transitions.can_drop
            if is_idle and can_drop and not self.context.lineage.is_called(input_index):
                yield Action(actions.DROP, input_index)
            for index, call in enumerate(delivery.late_calls):
                point = self.context.programs[input_index].points[call.point]
                assert isinstance(point, Send)
                for outcome in point.outcomes:
                    if outcome not in point.failed_outcomes:
                        yield Action(actions.LATE, input_index, None, outcome, index)

    def _iter_faults(self, acting: AttemptActions) -> Iterator[Action]:
        slot, attempt = acting.slot, acting.attempt
        yield Action(actions.CRASH, None, slot)
        yield from acting.iter_call_faults()
        yield from acting.iter_errors(includes_effects=True)
        yield from acting.iter_disconnections()
        yield from acting.iter_lags()
        if isinstance(acting.point, Acquire):
            yield Action(actions.EXPIRE, None, slot)
            if self.environment.can_deadlock and not self.monitor.masks.is_closed("deadlock"):
                yield Action(actions.DEADLOCK, None, slot)
        if self.runtime[attempt.input_index].can_become_stale and not attempt.is_stale:
            yield Action(actions.STALE, None, slot)

    def _get_start_kind(
        self, state: State, attempts: list[Attempt], input_index: int
    ) -> str | None:
        delivery, admits = state.deliveries[input_index], self.runtime[input_index].transitions
        attempt_count = sum(attempt.input_index == input_index for attempt in attempts)
        if 0 < attempt_count <= delivery.copy_count or not (delivery.is_started or attempt_count):
            return None if delivery.is_settled else actions.DELIVER
        if not delivery.is_started and not self._counts_copies(input_index):
            return None if delivery.is_settled else actions.DELIVER
        if self.context.lineage.is_called(input_index):
            is_resumed = delivery.is_dropped and state.have_faults_stopped
            return actions.RETRY if is_resumed and delivery.failure_count < FAILURE_LIMIT else None
        if delivery.is_settled or _is_running(attempts, input_index):
            if delivery.is_dropped and self.runtime[input_index].is_drop_final:
                is_admitted = False
            elif delivery.is_settled:
                is_admitted = admits.can_redeliver_settled
            else:
                is_admitted = admits.can_redeliver_running
            return actions.REDELIVER if is_admitted and delivery.redeliveries_left else None
        if state.have_faults_stopped:
            has_budget = delivery.failure_count < FAILURE_LIMIT
        else:
            has_budget = delivery.retries_left > 0
        return actions.RETRY if admits.can_retry and has_budget else None

    def _counts_copies(self, input_index: int) -> bool:
        return self.context.programs[input_index].operation in self.environment.copy_counters

    def _can_share_record(self, state: State, input_index: int) -> bool:
        operation = self.context.programs[input_index].operation
        if state.deliveries[input_index].is_settled:
            return operation in self.environment.late_acknowledgers
        return (
            self.environment.observes_records
            and self._counts_copies(input_index)
            and input_index >= self.context.lineage.root_count
            and operation not in self.environment.retry_windows
        )

    def _can_stop_faults(self, state: State) -> bool:
        """In a composition, an input that can start loses nothing by starting first."""
        return (
            self.context.slice.composition is None
            or bool(state.orphaned_locks)
            or all(
                delivery.is_started
                or delivery.is_settled
                or self.runtime[index].awaited_inputs
                or is_past_deadline(self.context, state, index)
                for index, delivery in enumerate(state.deliveries)
            )
        )

    def _can_start(self, state: State, attempts: list[Attempt], input_index: int) -> bool:
        """Return whether the member has room, and no earlier input holds this one back."""
        runtime = self.runtime[input_index]
        current = [attempt for attempt in attempts if not attempt.is_stale]
        occupant_count = sum(attempt.input_index in runtime.member_inputs for attempt in current)
        if runtime.member_limit is not None and occupant_count >= runtime.member_limit:
            return False
        return all(
            state.deliveries[earlier].is_settled
            or (
                _is_running(current, earlier)
                if runtime.blocks_after_failure
                else state.deliveries[earlier].is_started
            )
            for earlier in runtime.earlier_inputs
        )


def _is_running(attempts: list[Attempt], input_index: int) -> bool:
    return any(attempt.input_index == input_index for attempt in attempts)
