"""Calls: the send, the reply and the call faults."""

from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.steps import Lookup
from retrycheck.semantics.execution import actions, callees
from retrycheck.semantics.execution.counts import apply_increments, evaluate_counts
from retrycheck.semantics.execution.evaluation import Evaluator
from retrycheck.semantics.execution.notes import AlternativeNote, CallNote, CallStatus, FailureNote
from retrycheck.semantics.execution.program import NOT_FOUND, Point, Reply, Send
from retrycheck.semantics.execution.providers import get_provider
from retrycheck.semantics.execution.state import (
    Application,
    CallOwner,
    CallValues,
    Increment,
    LateCall,
    RowId,
    State,
)
from retrycheck.semantics.execution.transition import (
    AttemptFailedError,
    StepDisabledError,
    Transition,
)
from retrycheck.semantics.execution.values import Data, Datum, NamedData, convert_sample
from retrycheck.semantics.properties.labels import TIMEOUT_OUTCOME, create_outcome_label
from retrycheck.semantics.properties.monitors import Monitor
from retrycheck.slices.slices import GENERATOR


class Request(NamedTuple):
    """The evaluated arguments of a call. `source_row` is as in `CallOwner`."""

    key: Data
    values: NamedData
    source_row: Data | None = None
    increments: tuple[Increment, ...] = ()


def evaluate_request(transition: Transition, monitor: Monitor, point: Send) -> Request:
    evaluator = Evaluator(transition, monitor, point.step)
    key, values = evaluator.evaluate_all(point.key), evaluator.evaluate_named(point.values)
    if (cell := point.source_cell) is None:
        increments = evaluate_counts(evaluator, point.step.counts)
        return Request(key, values, None, increments)
    row_key = evaluator.evaluate_all(point.source_row)
    row = transition.context.get_initial_row(RowId(cell.table, row_key))
    columns = list(transition.context.slice.tables[cell.table].columns)
    is_initial = row is not None and row[columns.index(cell.column)] == key[cell.position]
    return Request(key, values, row_key if is_initial else None)


def _get_stored_key(point: Send, request: Request) -> Data | NamedData | None:
    """Return the key under which the target stores the call or looks it up, if it does."""
    if point.step.calls_operation:
        return request.values
    return request.key if (point.storage or point.is_lookup) and request.key != (None,) else None


def _find_application(state: State, point: Send, request: Request) -> Application | None:
    key, target = _get_stored_key(point, request), point.step.target
    return next((a for a in state.applications if a.target == target and a.key == key), None)


def find_repeated_application(state: State, point: Send, request: Request) -> Application | None:
    """Return the stored application of which the call would be a repeat."""
    stored = _find_application(state, point, request)
    if stored is None or stored.is_forgotten:
        return None
    is_unchanged = point.storage == "latest" and stored.values == request.values
    return stored if point.storage == "first" or is_unchanged else None


def is_replayed(transition: Transition, monitor: Monitor, point: Point) -> bool:
    """Tell whether `point` calls a `by_key` external that has stored its key."""
    if not isinstance(point, Send) or point.storage != "first" or point.step.calls_operation:
        return False
    try:
        request = evaluate_request(transition, monitor, point)
    except AttemptFailedError:
        return False
    return find_repeated_application(transition.state, point, request) is not None


def send_call(transition: Transition, monitor: Monitor, point: Send) -> int:
    """Perform an action at a `Send`, and return the point of the reply."""
    step, action = point.step, transition.action
    request = evaluate_request(transition, monitor, point)
    stored = find_repeated_application(transition.state, point, request)
    if not point.is_lookup:
        transition.mark_reached(step)
        _forget_missing_key(transition, point, request)
    monitor.record_step(transition, step)
    if not step.bookkeeping:
        if point.is_read_only:
            monitor.record_access(transition)
        else:
            monitor.record_effect(transition, step)
    _bind_members(transition, point, None)
    if action.kind == actions.LOSE:
        _add_note(transition, point, request, "lost")
        if stored is None or step.target in transition.context.checks.stateful_targets:
            _keep_late_call(transition, point, request)
        return point.lost_point
    if action.kind == actions.TRANSIENT:
        _add_note(transition, point, request, "transient")
        return point.transient_points[str(action.choice)]
    if point.awaited_point is not None:
        callees.send_request(transition, point, request.values)
        return point.awaited_point
    if step.calls_operation:
        monitor.record_send(transition, step, request.values)
    if point.is_lookup:
        return _look_up_call(transition, point, request)
    if stored is not None and not step.calls_operation and None in request.key:
        transition.notes.append(AlternativeNote("null_key", step))
    if stored is not None and action.choice is None:
        return _repeat_call(transition, monitor, point, request, stored)
    outcome = str(action.choice)
    if stored is not None and step.calls_operation:
        transition.notes.append(AlternativeNote("varying_callee", step))
        _record_repeated_request(transition, monitor, point)
        if stored.outcome not in point.failed_outcomes:
            _add_note(transition, point, request, "varied")
            _record_repeat(transition, monitor, point, stored.outcome, is_refused=False)
            _bind_members(transition, point, _choose_result(transition, point, is_distinct=False))
            if outcome in point.failed_outcomes:
                _record_failure(transition, monitor, point, outcome)
            return point.answered_points[outcome]
        transition.update_state(applications=transition.state.applications - {stored})
    _bind_members(transition, point, _apply_call(transition, monitor, point, request, outcome))
    return point.answered_points[outcome]


def apply_late_call(transition: Transition, monitor: Monitor, call: LateCall) -> None:
    """Perform the `late` action. The selected attempt stands for the one that sent `call`."""
    point = transition.program.points[call.point]
    request = Request(call.key, call.values, None, call.increments)
    assert isinstance(point, Send)
    if find_repeated_application(transition.state, point, request) is not None:
        raise StepDisabledError
    if not point.step.bookkeeping:
        monitor.record_effect(transition, point.step)
    _apply_call(transition, monitor, point, request, str(transition.action.choice))
    monitor.record_late_call(transition, point.step)
    if call.is_interleaved:
        monitor.record_overtaken_call(transition, point.step)


def _look_up_call(transition: Transition, point: Send, request: Request) -> int:
    _add_note(transition, point, request, "lookup")
    found = _find_application(transition.state, point, request)
    if found is not None:
        _bind_members(transition, point, found.result)
    elif (
        transition.program.abandoning_points
        and transition.context.checks.monitor == "recoverability"
    ):
        missing_keys = transition.attempt.missing_keys | {(point.step.target, request.key)}
        transition.update_attempt(missing_keys=missing_keys)
    return point.answered_points[NOT_FOUND if found is None else found.outcome]


def _forget_missing_key(transition: Transition, point: Send, request: Request) -> None:
    if missing_keys := transition.attempt.missing_keys:
        transition.update_attempt(missing_keys=missing_keys - {(point.step.target, request.key)})


def _add_note(transition: Transition, point: Send, request: Request, status: CallStatus) -> None:
    transition.notes.append(CallNote(point.step, request.key, request.values, status))


def _keep_late_call(transition: Transition, point: Send, request: Request) -> None:
    input_index = transition.attempt.input_index
    is_monitored = input_index in transition.context.monitored_inputs
    if point.step.target not in transition.environment.late_targets or point.is_lookup:
        return
    late_calls = transition.state.deliveries[input_index].late_calls
    call = LateCall(
        transition.attempt.point, request.key, request.values, False, request.increments
    )
    is_new = all(replace(other, is_interleaved=False) != call for other in late_calls)
    is_stateful = point.step.target in transition.context.checks.stateful_targets
    if is_new and (is_stateful or (is_monitored and not point.step.bookkeeping)):
        transition.update_delivery(input_index, late_calls=(*late_calls, call))


def _apply_call(
    transition: Transition, monitor: Monitor, point: Send, request: Request, outcome: str
) -> CallValues:
    step, is_failed = point.step, outcome in point.failed_outcomes
    _add_note(transition, point, request, "failed" if is_failed else "applied")
    result = _choose_result(transition, point, is_distinct=not point.has_shared_values)
    if point.storage == "first" or not is_failed:
        replaced = _find_application(transition.state, point, request)
        is_stored = _store_application(transition, point, request, outcome, result)
        if is_stored and point.storage == "latest":
            monitor.record_overwrite(transition, step, request.key, replaced is not None)
    if point.on_duplicate is not None and step.bookkeeping and step.binding is not None:
        # If the reply is lost, no repeat yields this outcome.
        monitor.record_observation(transition, step, create_outcome_label(step.target, outcome))
    if is_failed:
        _record_failure(transition, monitor, point, outcome)
    elif not step.bookkeeping and not point.is_read_only:
        apply_increments(transition, step.index, request.increments)
        monitor.record_work(transition, step, outcome)
        monitor.record_execution(transition, step, is_refused=False)
    return result


def _store_application(
    transition: Transition, point: Send, request: Request, outcome: str, result: CallValues
) -> bool:
    """Return whether the target stores it."""
    state, target, key = transition.state, point.step.target, _get_stored_key(point, request)
    if key is None or find_repeated_application(state, point, request) is not None:
        return False
    is_retained = get_provider(transition.context.slice, point.step).retention is not None
    input_index = transition.attempt.input_index if is_retained else None
    owner = _create_owner(transition, point, request)
    application = Application(target, key, request.values, outcome, result, owner, input_index)
    others = state.applications - {_find_application(state, point, request)}
    transition.update_state(applications=others | {application})
    if transition.context.slice.composition and point.storage == "first" and not is_retained:
        _remove_late_repeats(transition, point, request)
    return True


def _remove_late_repeats(transition: Transition, point: Send, request: Request) -> None:
    """A late call from this step can never be applied once its key is stored for good."""
    index = transition.attempt.input_index
    late_calls = tuple(
        call
        for call in transition.state.deliveries[index].late_calls
        if transition.program.points[call.point] is not point or call.key != request.key
    )
    transition.update_delivery(index, late_calls=late_calls)


def _choose_result(transition: Transition, point: Send, is_distinct: bool) -> CallValues:
    generated = None if point.site is None else transition.generate_value(point.site)
    index = None if transition.action.kind == actions.LATE else transition.action.index
    if index is None:
        return CallValues(generated)
    members = transition.context.scenario.call_results[index].members
    values = tuple((name, convert_sample(members[name])) for name in sorted(members))
    if is_distinct:
        used = {value for _, value in values}
        is_guessed = point.step.target == GENERATOR and used & collect_started_fields(transition)
        if transition.context.slice.composition is not None and point.step.target != GENERATOR:
            _claim_member_values(transition, point.step.target, values)
        elif is_guessed or used & transition.state.returned_values:
            raise StepDisabledError
        transition.update_state(returned_values=transition.state.returned_values | used)
    return CallValues(generated, values)


def _claim_member_values(transition: Transition, target: str, values: NamedData) -> None:
    """In a composition, a value is distinct only from those of the same member and target."""
    claimed = {(target, name, value) for name, value in values}
    if claimed & transition.state.returned_members:
        raise StepDisabledError
    transition.update_state(returned_members=transition.state.returned_members | claimed)


def collect_started_fields(transition: Transition) -> set[Datum]:
    """A root can name a generated value, in a string field, only if it starts later."""
    context, deliveries = transition.context, transition.state.deliveries
    return {
        context.fields[index][name]
        for index in range(context.lineage.root_count)
        if deliveries[index].is_started
        for name, type_ in context.lineage.operations[index].input.fields.items()
        if type_.kind in ("string", "unique")
    }


def _create_owner(transition: Transition, point: Send, request: Request) -> CallOwner | None:
    context = transition.context
    if point.step.target not in context.checks.collision_targets:
        return None
    reference = transition.get_reference(point.step.index)
    owner_class = context.owner_classes[transition.attempt.input_index]
    assert owner_class is not None
    return CallOwner(reference, owner_class, point.source_cell, request.source_row)


def _repeat_call(
    transition: Transition, monitor: Monitor, point: Send, request: Request, stored: Application
) -> int:
    step, is_mismatch = point.step, request.values != stored.values
    is_replayed = point.on_mismatch == "replay" or transition.action.kind == actions.REPLAY
    is_refused = is_mismatch and not is_replayed
    status: CallStatus = "refused" if is_refused else "replayed" if is_mismatch else "repeated"
    _add_note(transition, point, request, status)
    if is_mismatch and point.on_mismatch is None:
        transition.notes.append(AlternativeNote("mismatch", step))
    owner = _create_owner(transition, point, request)
    if owner is not None and stored.owner is not None and not step.bookkeeping:
        monitor.record_key_reuse(transition, step, owner, stored.owner, is_mismatch)
    _record_repeat(transition, monitor, point, stored.outcome, is_refused)
    _record_repeated_request(transition, monitor, point)
    if is_refused:
        assert point.refused_point is not None
        return point.refused_point
    if point.on_duplicate is not None:
        return point.answered_points[point.on_duplicate]
    _bind_members(transition, point, stored.result)
    return point.answered_points[stored.outcome]


def _record_repeat(
    transition: Transition, monitor: Monitor, point: Send, stored_outcome: str, is_refused: bool
) -> None:
    if stored_outcome in point.failed_outcomes:
        if not is_refused:
            _record_failure(transition, monitor, point, stored_outcome)
    elif not point.step.bookkeeping:
        monitor.record_execution(transition, point.step, is_refused)


def _record_repeated_request(transition: Transition, monitor: Monitor, point: Send) -> None:
    if point.step.calls_operation and not point.step.bookkeeping:
        transition.mark_repeated(point.step)
        monitor.record_repeat(transition, point.step)


def _record_failure(transition: Transition, monitor: Monitor, point: Send, outcome: str) -> None:
    """A call that is no work observes its outcome at the reply, as it does any other."""
    if not point.step.bookkeeping and not point.is_read_only:
        label = create_outcome_label(point.step.target, outcome)
        monitor.record_observation(transition, point.step, label)
        if not point.step.calls_operation:
            monitor.record_failed_outcome(transition, point.step)


def _bind_members(transition: Transition, point: Send, result: CallValues | None) -> None:
    for register, member in point.members:
        transition.set_register(register, None if result is None else result.get_member(member))


def receive_reply(transition: Transition, monitor: Monitor, point: Reply) -> int:
    step = point.step
    if point.kind == "awaited":
        return callees.receive_callee_reply(transition, point)
    if not step.bookkeeping and not point.is_read_only:
        monitor.record_effect(transition, step)
    if point.next_point is None or point.outcome is None:
        raise AttemptFailedError(FailureNote("refused"))
    is_lookup = isinstance(transition.program.steps[step.index], Lookup)
    is_observed = (
        step.binding is not None and (point.is_read_only or step.bookkeeping) and not is_lookup
    )
    if is_observed or point.kind == "transient":
        label = create_outcome_label(step.target, point.outcome)
        monitor.record_observation(transition, step, label)
    return point.next_point


def handle_timeout(transition: Transition, monitor: Monitor, point: Reply) -> int:
    callees.stop_waiting(transition)
    if point.timeout_point is None:
        raise AttemptFailedError(FailureNote("timeout"))
    label = create_outcome_label(point.step.target, TIMEOUT_OUTCOME)
    monitor.record_observation(transition, point.step, label)
    if point.kind != "lost":
        monitor.record_uncertain_timeout(transition)
    return point.timeout_point


def resend_call(transition: Transition, monitor: Monitor, point: Reply) -> int:
    callees.stop_waiting(transition)
    if point.kind != "lost":
        monitor.record_uncertain_timeout(transition)
    input_index = transition.attempt.input_index
    retries_left = transition.state.deliveries[input_index].retries_left
    if transition.context.slice.composition is None:
        transition.update_delivery(input_index, retries_left=retries_left - 1)
    return point.send_point
