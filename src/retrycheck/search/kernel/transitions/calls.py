"""The send of a call, and the application of a late one.

A request is the name of its application's cell, which holds the key, and its values, which are the
pair of a signature and a tuple. Its third element holds the increments of its counts.
"""

from retrycheck.search.kernel.accessors import (
    get_acting_input,
    get_operation,
    has_alternatives,
    is_relaxed,
)
from retrycheck.search.kernel.cells import CellKind, find_cell
from retrycheck.search.kernel.enums import ActionKind, Application, LateCall, Status
from retrycheck.search.kernel.machine import Machine, StepMark
from retrycheck.search.kernel.points import Point, PointKind
from retrycheck.search.kernel.races.copies import judge_overtaken_call, record_overwrite
from retrycheck.search.kernel.races.monitor import record_race_step
from retrycheck.search.kernel.reductions.eager_calls import (
    check_repeat,
    get_sender,
    has_redundant_faults,
)
from retrycheck.search.kernel.tables import (
    NONE,
    Call,
    CallFlag,
    Mismatch,
    Monitor,
    Outcome,
    Storage,
    get_list,
)
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    Tag,
    TermKind,
    add_member,
    append_element,
    get_element,
    get_elements,
    get_payload,
    make_number,
    make_pair,
    make_triple,
    make_value,
    pop_term,
    push_operand,
    remove_member,
)
from retrycheck.search.kernel.transitions.callees import send_request
from retrycheck.search.kernel.transitions.counts import (
    apply_increments,
    evaluate_counts,
    judge_counters,
)
from retrycheck.search.kernel.transitions.expressions import evaluate_name, evaluate_tuple
from retrycheck.search.kernel.transitions.key_owners import check_key_reuse, create_owner
from retrycheck.search.kernel.transitions.monitors import (
    record_execution,
    record_late_call,
    record_repeat,
    record_send,
    record_work,
)
from retrycheck.search.kernel.transitions.observations import record_observation
from retrycheck.search.kernel.transitions.results import (
    bind_members,
    choose_result,
    generate_result,
)
from retrycheck.search.kernel.transitions.serialization import (
    record_access,
    record_effect,
    record_late_effect,
)
from retrycheck.search.kernel.transitions.stored_rows import set_retainer
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    choose_alternative_action,
    find_input_cell,
    have_faults_stopped,
    is_running,
    mark_step,
    read_cell,
    record_action,
    record_indexed_action,
    set_status,
    write_cell,
)
from retrycheck.search.kernel.values import are_equal, has_null_key, is_null_key, resolve_name
from retrycheck.search.native.primitives import compiled, inlined


@compiled
def allows_call_faults(machine: Machine, call: Call, is_unapplied: bool) -> bool:
    """`is_unapplied` tells that the fault leaves the call without an effect."""
    if call.is_generator or call.is_oracle or has_redundant_faults(machine, call):
        return False
    if not machine.scenario.is_baseline:
        return not have_faults_stopped(machine)
    is_serial = machine.model.monitor == Monitor.RECOVERABILITY
    return call.reconciles or (not is_serial and (is_unapplied or call.is_read_only))


@inlined
def _get_outcome(machine: Machine, point: Point, outcome_index: int) -> Outcome:
    return machine.model.outcomes[machine.model.calls[point.target].first_outcome + outcome_index]


@compiled
def _has_call_flag(machine: Machine, point: Point, flag: CallFlag) -> bool:
    return not machine.scenario.is_baseline and machine.model.call_flags[point.target] & flag != 0


@compiled
def _is_possible_outcome(machine: Machine, point: Point, outcome_index: int) -> bool:
    """Once faults have stopped, the only failure is the rejection by a callee, in may."""
    if not _get_outcome(machine, point, outcome_index).is_failed:
        return True
    calls_operation = machine.model.calls[point.target].calls_operation
    return (calls_operation and has_alternatives(machine)) or not have_faults_stopped(machine)


@compiled
def _choose_outcome(machine: Machine, point: Point) -> int:
    call = machine.model.calls[point.target]
    outcome_index = choose_alternative(machine, call.outcome_count)
    # No complete total may rest on a callee's rejection that the caller ignores.
    is_unseen = (
        machine.scenario.is_baseline
        and machine.model.monitor == Monitor.RECOVERABILITY
        and _get_outcome(machine, point, outcome_index).is_failed
        and call.ignores_rejection
    )
    if is_unseen or not _is_possible_outcome(machine, point, outcome_index):
        set_status(machine, Status.DISABLED)
    return outcome_index


@compiled
def _find_application_cell(machine: Machine, call: Call, name: int, values: int) -> int:
    """Return `NONE` if the target neither stores the call nor looks it up."""
    if call.calls_operation:
        name = append_element(machine.terms, name, values)
    elif (call.storage_kind == Storage.NOTHING and not call.is_lookup) or is_null_key(
        machine, name
    ):
        return NONE
    return find_cell(machine.dictionary, resolve_name(machine, name, True))


@compiled
def _read_repeated_application(machine: Machine, call: Call, cell_index: int, values: int) -> int:
    """Return the stored application of which the call would be a repeat, or `NULL`."""
    if cell_index == NONE or call.storage_kind == Storage.FOR_LOOKUP:
        return NULL
    application = read_cell(machine, cell_index)
    stored = get_elements(machine.terms, application)
    if application == NULL or stored[Application.IS_FORGOTTEN] == TRUE:
        return NULL
    is_repeat = call.storage_kind == Storage.FIRST or are_equal(
        machine, stored[Application.VALUES], values
    )
    return application if is_repeat else NULL


@compiled
def _is_stored_for_good(machine: Machine, point: Point) -> bool:
    """Return whether, in a composed search, no step changes a key that this call has stored."""
    call = machine.model.calls[point.target]
    return machine.model.is_composed and call.storage_kind == Storage.FIRST and not call.is_retained


@compiled
def _remove_late_repeats(machine: Machine, point: Point, name: int) -> None:
    """A late call from this step can never be applied once its key is stored for good."""
    store, others = machine.terms, NULL
    cell_index = find_input_cell(machine, CellKind.LATE_CALLS, machine.actor.input_index)
    late_calls = get_elements(store, read_cell(machine, cell_index))
    for index in range(len(late_calls)):
        late_call = get_elements(store, late_calls[index])
        if get_payload(late_call[LateCall.POINT]) != machine.model.calls[
            point.target
        ].send_point or not are_equal(
            machine, get_element(store, late_call[LateCall.REQUEST], 0), name
        ):
            others = append_element(store, others, late_calls[index])
    write_cell(machine, cell_index, others)


@compiled
def _store_application(
    machine: Machine, point: Point, request: int, cell_index: int, outcome_index: int, result: int
) -> None:
    store, is_retained = machine.terms, machine.model.calls[point.target].is_retained
    owner = create_owner(machine, point, get_element(store, request, 0))
    retainer = make_value(Tag.INPUT, machine.actor.input_index)
    sender = retainer if is_retained else get_sender(machine, point)
    for element in (
        get_element(store, request, 1),
        make_number(outcome_index),
        result,
        owner,
        sender,
        FALSE,
    ):
        push_operand(store, element)
    application = pop_term(store, TermKind.TUPLE, Application.IS_FORGOTTEN + 1)
    if machine.model.calls[point.target].receives_copies:
        record_overwrite(machine, point.step, cell_index)
    write_cell(machine, cell_index, application)
    if is_retained:
        set_retainer(machine, machine.dictionary.cells[cell_index].name, machine.actor.input_index)
    elif _has_call_flag(machine, point, CallFlag.IS_LATE) and (
        _is_stored_for_good(machine, point)
        or (is_relaxed(machine) and machine.model.calls[point.target].storage_kind == Storage.FIRST)
    ):
        _remove_late_repeats(machine, point, get_element(store, request, 0))


@compiled
def _look_up_call(machine: Machine, point: Point, name: int, cell_index: int) -> int:
    """The last outcome of a lookup is that it found nothing."""
    store, attempt, call = machine.terms, machine.actor, machine.model.calls[point.target]
    record_action(machine, ActionKind.STEP, NULL)
    found = get_elements(store, NULL if cell_index == NONE else read_cell(machine, cell_index))
    if len(found) > 0:
        bind_members(machine, point, found[Application.RESULT])
        return _get_outcome(machine, point, get_payload(found[Application.OUTCOME])).reply_point
    if get_operation(machine, attempt.input_index).keeps_missing_keys:
        name = name if cell_index == NONE else machine.dictionary.cells[cell_index].name
        attempt.missing_keys = add_member(store, attempt.missing_keys, name)
    return _get_outcome(machine, point, call.outcome_count - 1).reply_point


@compiled
def _remove_missing_key(machine: Machine, name: int) -> None:
    attempt = machine.actor
    names = get_elements(machine.terms, attempt.missing_keys)
    for index in range(len(names)):
        if are_equal(machine, names[index], name):
            attempt.missing_keys = remove_member(machine.terms, attempt.missing_keys, names[index])


@compiled
def _record_failure(machine: Machine, point: Point, outcome_index: int) -> None:
    """A call that is no work observes its outcome at the reply, as it does any other."""
    call, step = machine.model.calls[point.target], machine.model.steps[point.step]
    if not step.is_bookkeeping and not call.is_read_only:
        record_observation(machine, _get_outcome(machine, point, outcome_index).entry)
        if not call.calls_operation and machine.transition.monitor == Monitor.RECOVERABILITY:
            record_execution(machine, step, False)


@compiled
def _apply_call(
    machine: Machine, point: Point, request: int, cell_index: int, outcome_index: int, result: int
) -> None:
    """Store the application in `cell_index`, unless that is `NONE`."""
    call, step = machine.model.calls[point.target], machine.model.steps[point.step]
    is_failed = _get_outcome(machine, point, outcome_index).is_failed
    if cell_index != NONE and (call.storage_kind == Storage.FIRST or not is_failed):
        _store_application(machine, point, request, cell_index, outcome_index, result)
    if call.duplicate_point != NONE and step.is_bookkeeping and call.has_binding:
        record_observation(machine, _get_outcome(machine, point, outcome_index).entry)
    if is_failed:
        _record_failure(machine, point, outcome_index)
    elif not step.is_bookkeeping and not call.is_read_only:
        apply_increments(machine, get_element(machine.terms, request, 2))
        record_work(machine, point.step, outcome_index)
        record_execution(machine, step, False)


@compiled
def _answer_call(machine: Machine, point: Point, request: int, cell_index: int) -> int:
    """Apply the call with any outcome and result, and return the point of the reply."""
    outcome_index = _choose_outcome(machine, point)
    outcome = _get_outcome(machine, point, outcome_index)
    is_distinct = not machine.model.calls[point.target].has_shared_values
    own_count = machine.transition.own_values.count
    result = choose_result(machine, point, outcome.literal, is_distinct)
    if is_running(machine):
        bind_members(machine, point, result)
        _apply_call(machine, point, request, cell_index, outcome_index, result)
    if cell_index != NONE and machine.model.calls[point.target].storage_kind == Storage.FIRST:
        machine.transition.own_values.count = own_count  # Each repeat yields the same result.
    return outcome.reply_point


@compiled
def _repeat_call(machine: Machine, point: Point, request: int, application: int) -> int:
    store, call, step = (
        machine.terms,
        machine.model.calls[point.target],
        machine.model.steps[point.step],
    )
    stored = get_elements(store, application)
    outcome_index = get_payload(stored[Application.OUTCOME])
    is_mismatch = not are_equal(machine, stored[Application.VALUES], get_element(store, request, 1))
    is_refused = is_mismatch and call.on_mismatch != Mismatch.REPLAY
    if is_refused and call.on_mismatch == Mismatch.UNKNOWN:
        is_refused = not choose_alternative_action(machine, ActionKind.REPLAY)
    record_action(machine, machine.transition.action_kind, NULL)
    name = get_element(store, request, 0)
    check_key_reuse(machine, point, name, stored[Application.OWNER], is_mismatch)
    if not _get_outcome(machine, point, outcome_index).is_failed:
        if not step.is_bookkeeping:
            record_execution(machine, step, is_refused)
    elif not is_refused:
        _record_failure(machine, point, outcome_index)
    if is_refused:
        return call.refused_point
    if call.duplicate_point != NONE:
        return call.duplicate_point
    bind_members(machine, point, stored[Application.RESULT])
    return _get_outcome(machine, point, outcome_index).reply_point


@compiled
def _choose_varying_reply(machine: Machine, point: Point) -> int:
    """A callee that has done its work answers a repeat with any status and values."""
    step, outcome_index = machine.model.steps[point.step], _choose_outcome(machine, point)
    outcome = _get_outcome(machine, point, outcome_index)
    if machine.model.calls[point.target].has_one_result and not outcome.is_failed:
        set_status(machine, Status.DISABLED)  # The path that replays the result is the same.
    if not step.is_bookkeeping:
        record_execution(machine, step, False)
    bind_members(machine, point, choose_result(machine, point, outcome.literal, False))
    if outcome.is_failed:
        _record_failure(machine, point, outcome_index)
    return outcome.reply_point


@compiled
def _repeat_request(machine: Machine, point: Point, request: int, cell_index: int) -> int:
    application = read_cell(machine, cell_index)
    outcome_index = get_payload(get_element(machine.terms, application, Application.OUTCOME))
    is_rejected = _get_outcome(machine, point, outcome_index).is_failed
    is_read = is_rejected or machine.model.calls[point.target].has_binding
    can_vary = is_read and _has_call_flag(machine, point, CallFlag.IS_VARYING)
    if not can_vary or choose_alternative(machine, 2) == 0:
        if not _is_possible_outcome(machine, point, outcome_index):
            set_status(machine, Status.DISABLED)
        reply_point = _repeat_call(machine, point, request, application)
    elif is_rejected:
        reply_point = _answer_call(machine, point, request, cell_index)
    else:
        reply_point = _choose_varying_reply(machine, point)
    if is_running(machine) and not machine.model.steps[point.step].is_bookkeeping:
        record_repeat(machine, point.step)
    return reply_point


@compiled
def _deliver_request(machine: Machine, point: Point, request: int) -> int:
    call, name = machine.model.calls[point.target], get_element(machine.terms, request, 0)
    values = get_element(machine.terms, request, 1)
    cell_index = _find_application_cell(machine, call, name, values)
    if call.is_lookup:
        return _look_up_call(machine, point, name, cell_index)
    application = _read_repeated_application(machine, call, cell_index, values)
    if application == NULL:
        reply_point = _answer_call(machine, point, request, cell_index)
        # Whichever attempt asks the oracle first can choose each answer.
        machine.transition.is_visible = machine.transition.is_visible and not call.is_oracle
        return reply_point
    check_repeat(machine, point, request, application)
    if call.calls_operation:
        return _repeat_request(machine, point, request, cell_index)
    if not call.is_oracle and has_null_key(machine, name):  # Some providers treat it as no key.
        if not has_alternatives(machine):
            set_status(machine, Status.DISABLED)
        elif choose_alternative(machine, 2) == 1:
            return _answer_call(machine, point, request, NONE)
    elif _is_stored_for_good(machine, point):
        machine.transition.is_visible = False
    return _repeat_call(machine, point, request, application)


@compiled
def _keep_late_call(machine: Machine, point: Point, request: int) -> None:
    store, call = machine.terms, machine.model.calls[point.target]
    name, values = get_element(store, request, 0), get_element(store, request, 1)
    if not call.is_stateful:
        is_monitored = get_acting_input(machine).class_index != NONE
        if not is_monitored or machine.model.steps[point.step].is_bookkeeping:
            return
        application_cell = _find_application_cell(machine, call, name, values)
        if _read_repeated_application(machine, call, application_cell, values) != NULL:
            return
    cell_index = find_input_cell(machine, CellKind.LATE_CALLS, machine.actor.input_index)
    late_calls, point_number = read_cell(machine, cell_index), make_number(call.send_point)
    others = get_elements(store, late_calls)
    for index in range(len(others)):
        other = get_elements(store, others[index])
        if other[LateCall.POINT] == point_number and are_equal(
            machine, other[LateCall.REQUEST], request
        ):
            return
    late_call = make_triple(store, point_number, request, FALSE)
    write_cell(machine, cell_index, append_element(store, late_calls, late_call))


@compiled
def is_replayed(machine: Machine, point: Point) -> bool:
    """Return whether `point` calls a `by_key` external that has stored its key."""
    if point.kind != PointKind.SEND:
        return False
    call, step = machine.model.calls[point.target], machine.model.steps[point.step]
    if call.storage_kind != Storage.FIRST or call.calls_operation:
        return False
    name = evaluate_name(machine, CellKind.APPLICATION, step.target, point.key)
    if not is_running(machine):
        return False
    cell_index = _find_application_cell(machine, call, name, NULL)
    return _read_repeated_application(machine, call, cell_index, NULL) != NULL


@compiled
def send_call(machine: Machine, point: Point) -> int:
    """Take one of the actions of a send, and return the point of the reply."""
    model, store = machine.model, machine.terms
    call, step = model.calls[point.target], model.steps[point.step]
    name = evaluate_name(machine, CellKind.APPLICATION, step.target, point.key)
    values = make_pair(store, make_number(call.signature), evaluate_tuple(machine, point.values, 0))
    if not is_running(machine):
        record_action(machine, ActionKind.STEP, NULL)
        return NONE
    if not call.is_lookup:
        mark_step(machine, point.step, StepMark.REACHED)
        _remove_missing_key(machine, name)
    record_race_step(machine, point, False)
    if not step.is_bookkeeping:
        if call.is_read_only:
            record_access(machine)
        else:
            record_effect(machine, step)
    request = make_triple(store, name, values, evaluate_counts(machine, step.counts))
    bind_members(machine, point, NULL)
    transient_points = get_list(model, call.transient_points)
    fault_count = 1 + len(transient_points) if allows_call_faults(machine, call, True) else 0
    fault = choose_alternative(machine, 1 + fault_count)
    if fault == 0 and call.callee != NONE:
        send_request(machine, call.callee, get_element(store, values, 1))
        return call.awaited_point
    if fault == 0:
        if call.calls_operation:
            record_send(machine, step, get_element(store, values, 1), 0)
        return _deliver_request(machine, point, request)
    if fault == 1:
        record_action(machine, ActionKind.LOSE, NULL)
        if _has_call_flag(machine, point, CallFlag.IS_LATE) and not call.is_lookup:
            _keep_late_call(machine, point, request)
        return call.lost_point
    record_action(
        machine, ActionKind.TRANSIENT, get_list(model, call.transient_outcomes)[fault - 2]
    )
    return transient_points[fault - 2]


@compiled
def apply_late_call(machine: Machine, cell_index: int, position: int) -> None:
    """Apply one of the late calls in `cell_index`. The actor stands for its sender."""
    store, late_calls = machine.terms, get_elements(machine.terms, read_cell(machine, cell_index))
    others = NULL
    for index in range(len(late_calls)):
        others = others if index == position else append_element(store, others, late_calls[index])
    write_cell(machine, cell_index, others)
    late_call = get_elements(store, late_calls[position])
    point, request = (
        machine.model.points[get_payload(late_call[LateCall.POINT])],
        late_call[LateCall.REQUEST],
    )
    call, outcome_index = machine.model.calls[point.target], _choose_outcome(machine, point)
    outcome, name = _get_outcome(machine, point, outcome_index), get_element(store, request, 0)
    values, step = get_element(store, request, 1), machine.model.steps[point.step]
    application_cell = _find_application_cell(machine, call, name, values)
    if (
        outcome.is_failed
        or _read_repeated_application(machine, call, application_cell, values) != NULL
    ):
        set_status(machine, Status.DISABLED)
        return
    record_indexed_action(machine, ActionKind.LATE, outcome.literal, position)
    is_interleaved = late_call[LateCall.IS_INTERLEAVED] == TRUE
    if not step.is_bookkeeping:
        record_late_effect(machine, step, is_interleaved)
    if is_interleaved and machine.transition.monitor == Monitor.RACE_FREEDOM:
        judge_overtaken_call(machine, point.step)
    result = generate_result(machine, call)
    _apply_call(machine, point, request, application_cell, outcome_index, result)
    record_late_call(machine, step)
    judge_counters(machine)
