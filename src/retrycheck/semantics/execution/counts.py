"""The counters of a composed slice, and its one budget of faults."""

from collections.abc import Iterable
from typing import cast

from retrycheck.model.expressions import Expression, InputField
from retrycheck.model.intent import Count
from retrycheck.model.steps import Let
from retrycheck.schema.goals import StepReference
from retrycheck.semantics.execution import actions
from retrycheck.semantics.execution.callees import has_callee_failed
from retrycheck.semantics.execution.evaluation import Evaluator, NotAnIntegerError
from retrycheck.semantics.execution.notes import MonitorViolation
from retrycheck.semantics.execution.program import IMPLICIT_RETURN_INDEX, Reply
from retrycheck.semantics.execution.row_conditions import holds_for_row
from retrycheck.semantics.execution.rows import RowId
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import Increment, State
from retrycheck.semantics.execution.transition import (
    AttemptFailedError,
    StepDisabledError,
    Transition,
)
from retrycheck.semantics.properties.monitors import Monitor

_START_STEP = Let(IMPLICIT_RETURN_INDEX, ())
_FREE_KINDS = (actions.STALE, actions.FORGET_KEYS, actions.FORGET_ROWS, actions.FORGET_TABLE)
_ENDS_OF_LOST_CALL = (actions.TIMEOUT, actions.RESEND, actions.CRASH)


def evaluate_counts(evaluator: Evaluator, counts: Iterable[Count]) -> tuple[Increment, ...]:
    try:
        return tuple(
            Increment(
                RowId(count.flow, evaluator.evaluate_all(count.key)),
                count.counter,
                evaluator.require_integer(evaluator.evaluate(count.amount)),
            )
            for count in counts
            if evaluator.evaluate_condition(count.when)
        )
    except AttemptFailedError:
        raise NotAnIntegerError("a count computes with null") from None


def apply_increments(
    transition: Transition, step_index: int, increments: Iterable[Increment]
) -> None:
    context, composition = transition.context, transition.context.slice.composition
    for increment in increments:
        assert composition is not None
        row_id, state = increment.row_id, transition.state
        names = context.slice.tables[row_id.table].columns
        old_row = context.get_committed_row(state, row_id) or (0,) * len(names)
        for condition in composition.before.get(increment.counter, ()):
            if increment.amount > 0 and not holds_for_row(context, condition, row_id, old_row):
                _report_violation(transition, step_index, row_id, condition)
        row = tuple(
            cast(int, value) + increment.amount * (name == increment.counter)
            for name, value in zip(names, old_row, strict=True)
        )
        transition.update_state(rows=state.rows - {(row_id, old_row)} | {(row_id, row)})
        transition.counted_steps[row_id] = step_index


def judge_counters(transition: Transition) -> None:
    """The counts of one transition take effect together."""
    context, composition = transition.context, transition.context.slice.composition
    for row_id, step_index in transition.counted_steps.items():
        assert composition is not None
        if find_failed_condition(context, transition.state, row_id, composition.assumed_invariant):
            raise StepDisabledError
        invariant = context.slice.tables[row_id.table].invariant
        if condition := find_failed_condition(context, transition.state, row_id, invariant):
            _report_violation(transition, step_index, row_id, condition)


def find_failed_condition(
    context: ScenarioContext, state: State, row_id: RowId, conditions: Iterable[Expression]
) -> Expression | None:
    row = context.get_committed_row(state, row_id)
    return next(
        (item for item in conditions if not holds_for_row(context, item, row_id, row)), None
    )


def _report_violation(
    transition: Transition, step_index: int, row_id: RowId, condition: Expression
) -> None:
    transition.violation = transition.violation or MonitorViolation(
        "broken-invariant",
        row_id.table,
        transition.attempt.input_index,
        StepReference(transition.program.operation, step_index),
        row_id=row_id,
        condition=condition,
    )


def count_start(transition: Transition, monitor: Monitor) -> None:
    """Apply the counts of the operation, if this is the first attempt of its identity."""
    context, composition = transition.context, transition.context.slice.composition
    operation = context.lineage.operations[transition.attempt.input_index]
    if composition is None or operation.name not in composition.start_counts:
        return
    fields = map(InputField, operation.input.identity)
    evaluator = Evaluator(transition, monitor, _START_STEP)
    identity = operation.name, evaluator.evaluate_all(fields)
    if identity not in (identities := transition.state.started_identities):
        transition.update_state(started_identities=identities | {identity})
        counts = composition.start_counts[operation.name]
        increments = evaluate_counts(evaluator, counts)
        apply_increments(transition, _START_STEP.index, increments)


def charge_fault(transition: Transition) -> None:
    """The end of a lost call is no further fault, nor is a drop after a failed attempt.

    A `retention` ends without any failure.
    """
    action, state, limit = transition.action, transition.source, transition.context.fault_limit
    if action.kind == actions.STOP_FAULTS:
        transition.update_state(fault_count=limit)
    if action.kind not in actions.FAULT_KINDS or action.kind in _FREE_KINDS:
        return
    if action.slot is not None and (attempt := state.slots[action.slot]):
        point = transition.context.programs[attempt.input_index].points[attempt.point]
        if isinstance(point, Reply) and point.kind == "lost" and action.kind in _ENDS_OF_LOST_CALL:
            return
        if action.kind == actions.RESEND and has_callee_failed(state, attempt.awaited_input):
            return
    is_started = action.input_index is not None and state.deliveries[action.input_index].is_started
    if action.kind == actions.DROP and is_started:
        return
    if state.fault_count >= limit:
        raise StepDisabledError
    transition.update_state(fault_count=state.fault_count + 1)
