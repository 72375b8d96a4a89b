"""The actions that a running attempt offers. One may turn out to wait, or not to apply."""

import contextlib
from collections.abc import Iterator

from retrycheck.model.steps import Insert, Read
from retrycheck.schema.goals import StepReference
from retrycheck.schema.traces import Action
from retrycheck.schema.values import Scalar
from retrycheck.semantics.execution import actions, calls
from retrycheck.semantics.execution.contention import find_key_history
from retrycheck.semantics.execution.environment import Environment
from retrycheck.semantics.execution.evaluation import Evaluator
from retrycheck.semantics.execution.prefix_reads import list_lags
from retrycheck.semantics.execution.program import (
    Acquire,
    Aggregate,
    Branch,
    Commit,
    Emit,
    Point,
    Reply,
    Send,
    Statement,
    uses_connection,
)
from retrycheck.semantics.execution.rows import RowId
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import Attempt, State
from retrycheck.semantics.execution.transition import AttemptFailedError, Transition
from retrycheck.semantics.properties.monitors import Monitor
from retrycheck.slices.slices import INTERNAL_TARGETS


def lacks_snapshot(attempt: Attempt, point: Point) -> bool:
    """Return whether the next `step` of `attempt` takes the snapshot."""
    return (
        isinstance(point, Statement | Aggregate)
        and attempt.transaction.snapshot_tables is None
        and point.needs_snapshot
    )


class AttemptActions:
    """The actions of the attempt in `slot`, by group."""

    __slots__ = ("_context", "_environment", "_state", "attempt", "point", "slot")

    def __init__(
        self, context: ScenarioContext, environment: Environment, state: State, slot: int
    ) -> None:
        self._context = context
        self._environment = environment
        self._state = state
        self.slot = slot
        attempt = state.slots[slot]
        assert attempt is not None
        self.attempt = attempt
        self.point = context.programs[attempt.input_index].points[attempt.point]

    def iter_steps(self) -> Iterator[Action]:
        """Yield the actions that are no faults."""
        point = self.point
        if isinstance(point, Send):
            yield from self._iter_sends(point)
        elif not isinstance(point, Reply) or self._can_receive(point):
            yield from (
                self._create_action(actions.STEP, each) for each in self._list_expired_choices()
            )
        if self._environment.has_alternatives:
            yield from self._iter_alternatives()

    def iter_call_faults(self) -> Iterator[Action]:
        point = self.point
        if _is_internal_call(point):
            return
        if isinstance(point, Send):
            for outcome in point.transient_points:
                yield self._create_action(actions.TRANSIENT, outcome)
            yield self._create_action(actions.LOSE)
        elif isinstance(point, Reply) and point.kind != "transient":
            yield self._create_action(actions.TIMEOUT)
            if point.step.retry and self._state.deliveries[self.attempt.input_index].retries_left:
                yield self._create_action(actions.RESEND)

    def iter_errors(self, includes_effects: bool) -> Iterator[Action]:
        attempt, point = self.attempt, self.point
        if attempt.point not in self._context.programs[attempt.input_index].error_points:
            return
        yield self._create_action(actions.ERROR)
        if includes_effects and _takes_effect_at_once(point):
            for choice in self._list_expired_choices():
                yield self._create_action(actions.ERROR_AFTER, choice)

    def iter_lags(self) -> Iterator[Action]:
        point = self.point
        if isinstance(point, Statement | Aggregate) and point.is_lagging:
            key = point.step.prefix if isinstance(point, Aggregate) else point.step.key
            evaluator = Evaluator(self._create_trial(), self._create_monitor(), point.step)
            with contextlib.suppress(AttemptFailedError):
                prefix = RowId(point.step.table, evaluator.evaluate_all(key))
                for index in range(len(list_lags(self._context, self._state, prefix))):
                    yield from (
                        self._create_action(actions.LAG, each, index)
                        for each in self._list_expired_choices()
                    )

    def iter_disconnections(self) -> Iterator[Action]:
        """Offer the loss of a connection that holds a lock, just before a step that survives it.

        An earlier loss allows other attempts nothing more. A reply is visible only to the monitor
        of serialization. A statement that `on_error` guards survives it too.
        """
        attempt, point = self.attempt, self.point
        operation = self._context.programs[attempt.input_index].operation
        if not self._environment.loses_connections or operation in self._environment.connected:
            return
        survives = (
            (isinstance(point, Send) and not _is_internal_call(point))
            or (isinstance(point, Emit) and point.step.outbox is None)
            or (isinstance(point, Reply) and self._context.checks.monitor == "serialization")
        )
        sessions = [
            i for i, lock in enumerate(attempt.locks) if lock and lock.lifetime == "session"
        ]
        handler = self._context.programs[attempt.input_index].handlers.get(attempt.point)
        if handler is not None and uses_connection(point):
            survives, sessions = True, [index for index in sessions if index < handler.lock_count]
        holds_row = attempt.transaction.row_locks and not uses_connection(point)
        if survives and (sessions or holds_row):
            yield self._create_action(actions.DISCONNECT)

    def _create_action(self, kind: str, choice: Scalar = None, index: int | None = None) -> Action:
        return Action(kind, None, self.slot, choice, index)

    def _create_trial(self) -> Transition:
        trial = Transition(
            self._context, self._environment, self._state, self._create_action(actions.STEP)
        )
        trial.select_attempt(self.slot, self.attempt)
        return trial

    def _create_monitor(self) -> Monitor:
        return Monitor(self._context, self._context.masks)

    def _list_expired_choices(self) -> range | tuple[None]:
        point = self.point
        if not isinstance(point, Branch | Statement | Aggregate) or not point.expired_count:
            return (None,)
        if lacks_snapshot(self.attempt, point):
            return (None,)
        choices = range(1 << point.expired_count)
        return choices[-1:] if self._state.have_faults_stopped else choices

    def _can_receive(self, point: Reply) -> bool:
        if point.kind == "refused" and not self._environment.has_alternatives:
            return self._context.slice.externals[point.step.target].on_mismatch == "fail"
        return point.kind != "lost"

    def _iter_alternatives(self) -> Iterator[Action]:
        attempt, point = self.attempt, self.point
        if isinstance(point, Acquire):
            if len(point.step.key) > 1:
                yield self._create_action(actions.IGNORE_KEY)
            if point.can_take_snapshot and attempt.transaction.snapshot_tables is None:
                yield self._create_action(actions.SNAPSHOT)
        elif isinstance(point, Statement) and not lacks_snapshot(attempt, point):
            if isinstance(point.step, Insert):
                yield self._create_action(actions.IGNORE_KEY)
            for choice in self._list_expired_choices() if attempt.replaced_rows else ():
                yield self._create_action(actions.MISS, choice)
            yield from self._iter_other_versions(point)
        elif isinstance(point, Commit) and point.scope.isolation == "serializable":
            yield self._create_action(actions.COMMIT)

    def _iter_other_versions(self, point: Statement) -> Iterator[Action]:
        ambiguous, step = self._context.checks.ambiguous_reads, point.step
        operation = self._context.programs[self.attempt.input_index].operation
        if StepReference(operation, step.index) in ambiguous.reinserts:
            yield self._create_action(actions.DELETED_ROW)
        if StepReference(operation, step.index) in ambiguous.unchanged_writes:
            yield from (
                self._create_action(actions.NEW_VERSION, c) for c in self._list_expired_choices()
            )
        if step.table in ambiguous.contention_limits and not isinstance(step, Insert):
            trial = self._create_trial()
            with contextlib.suppress(AttemptFailedError):
                key = Evaluator(trial, self._create_monitor(), step).evaluate_all(step.key)
                history = find_key_history(trial, step, RowId(step.table, key))
                for index in range(len(history.rows) if history and history.is_contended else 0):
                    for choice in self._list_expired_choices():
                        yield self._create_action(actions.OTHER_ROW, choice, index)

    def _iter_sends(self, point: Send) -> Iterator[Action]:
        environment = self._environment
        try:
            request = calls.evaluate_request(self._create_trial(), self._create_monitor(), point)
        except AttemptFailedError:
            yield self._create_action(actions.STEP)
            return
        stored = calls.find_repeated_application(self._state, point, request)
        if point.is_lookup or point.awaited_point is not None:
            yield self._create_action(actions.STEP)
        elif stored is None:
            yield from self._iter_outcomes(point)
        elif point.step.calls_operation:
            if self._is_possible_outcome(point, stored.outcome):
                yield self._create_action(actions.STEP)
            is_read = point.step.binding is not None or stored.outcome in point.failed_outcomes
            if is_read and point.step.target in environment.varying_callees:
                yield from self._iter_outcomes(point)
        elif _is_internal_call(point):
            yield self._create_action(actions.STEP)
        elif environment.has_alternatives or None not in request.key:
            yield self._create_action(actions.STEP)
            is_open = environment.has_alternatives and point.on_mismatch is None
            if is_open and request.values != stored.values:
                yield self._create_action(actions.REPLAY)
            if None in request.key:
                yield from self._iter_outcomes(point)

    def _iter_outcomes(self, point: Send) -> Iterator[Action]:
        indexes = self._context.list_result_indexes(self.attempt.input_index, point.step.index)
        for outcome in point.outcomes:
            if self._is_possible_outcome(point, outcome):
                yield from (self._create_action(actions.STEP, outcome, i) for i in (None, *indexes))

    def _is_possible_outcome(self, point: Send, outcome: str) -> bool:
        """Once faults have stopped, the only failure is the rejection by a callee, in may."""
        if not self._state.have_faults_stopped or outcome not in point.failed_outcomes:
            return True
        return point.step.calls_operation and self._environment.has_alternatives


def _is_internal_call(point: Point) -> bool:
    return isinstance(point, Send | Reply) and point.step.target in INTERNAL_TARGETS


def _takes_effect_at_once(point: Point) -> bool:
    if isinstance(point, Statement):
        return point.scope is None and not isinstance(point.step, Read)
    return isinstance(point, Commit) or (isinstance(point, Emit) and not point.is_deferred)
