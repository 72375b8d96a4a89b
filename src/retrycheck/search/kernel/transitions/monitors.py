"""What the monitors remember, and the violations that a transition can be.

`Transition.monitor` is `NOTHING` while a peer acts, unless the model watches peers. In a baseline,
only totals are kept. `transitions.observer` has the violations that a state is by itself.
"""

from typing import assert_never

from retrycheck.search.kernel.accessors import get_acting_input, is_relaxed
from retrycheck.search.kernel.cells import CellKind, find_cell
from retrycheck.search.kernel.enums import Delivery
from retrycheck.search.kernel.machine import Machine, StepMark
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.races.monitor import record_race_return, record_race_work
from retrycheck.search.kernel.tables import (
    NONE,
    REJECTION_ENTRY,
    Monitor,
    Step,
    Violation,
    get_list,
)
from retrycheck.search.kernel.terms import (
    NULL,
    TRUE,
    TermKind,
    add_member,
    get_element,
    get_elements,
    make_number,
    make_pair,
    pop_term,
    push_operand,
)
from retrycheck.search.kernel.transitions.histories import (
    has_denied_work,
    has_entry,
    record_abandonment,
    record_idempotent_work,
    record_peer_work,
    record_recoverable_work,
)
from retrycheck.search.kernel.transitions.observations import record_observation
from retrycheck.search.kernel.transitions.transition import (
    add_entry,
    mark_step,
    read_cell,
    read_number,
    report_violation,
    write_cell,
)
from retrycheck.search.kernel.values import are_equal, resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def select_monitor(machine: Machine) -> None:
    is_watched = get_acting_input(machine).class_index != NONE or machine.model.watches_peers
    machine.transition.monitor = machine.model.monitor if is_watched else Monitor.NOTHING


@compiled
def is_counted(machine: Machine, step: Step) -> bool:
    """Return whether the monitor must learn of a write or a publish at the commit."""
    if step.is_bookkeeping:
        return False
    if machine.transition.monitor != Monitor.NOTHING or get_acting_input(machine).shares_row:
        return machine.model.counts_steps
    is_watched = step.is_write and machine.model.has_baseline and not machine.scenario.is_baseline
    return is_watched or (step.is_shared and get_acting_input(machine).shared_class != NONE)


@compiled
def is_drop_observed(machine: Machine, input_index: int) -> bool:
    current = machine.scenario.inputs[input_index]
    is_monitored = current.class_index != NONE or current.can_be_copy
    return machine.model.monitor == Monitor.RECOVERABILITY and is_monitored


@compiled
def record_start(machine: Machine) -> None:
    """Start to compare totals at the second attempt of a class. Call it before the delivery."""
    scenario = machine.scenario
    if (
        machine.transition.monitor != Monitor.IDEMPOTENCY
        or scenario.is_baseline
        or is_relaxed(machine)
    ):
        return
    for index in range(scenario.input_count):
        other = scenario.inputs[index]
        if get_acting_input(machine).parent != NONE or (
            other.class_index == get_acting_input(machine).class_index
            and read_number(machine, other.delivery_cell) & Delivery.IS_STARTED
        ):
            record_uncertain_timeout(machine)
            return


@compiled
def record_uncertain_timeout(machine: Machine) -> None:
    scenario = machine.scenario
    has_phase = not scenario.is_baseline and not is_relaxed(machine)
    if machine.transition.monitor == Monitor.IDEMPOTENCY and has_phase:
        write_cell(machine, scenario.phase_cell, TRUE)


@compiled
def _has_later_input_advanced(machine: Machine) -> bool:
    scenario = machine.scenario
    for index in range(machine.actor.input_index + 1, scenario.input_count):
        later = scenario.inputs[index]
        if (
            later.class_index == get_acting_input(machine).class_index
            and read_cell(machine, later.history_cell) == TRUE
        ):
            return True
    return False


@compiled
def record_work(machine: Machine, step_index: int, outcome_index: int) -> None:
    step, monitor = machine.model.steps[step_index], machine.transition.monitor
    match monitor:
        case Monitor.NOTHING:
            if machine.model.has_baseline:
                record_peer_work(machine, step_index, outcome_index)
        case Monitor.IDEMPOTENCY:
            record_idempotent_work(machine, step, outcome_index)
        case Monitor.RECOVERABILITY:
            record_recoverable_work(machine, step, outcome_index)
        case Monitor.RACE_FREEDOM:
            record_race_work(machine, step_index)
        case Monitor.ORDERING:
            if _has_later_input_advanced(machine):
                report_violation(machine, Violation.OUT_OF_ORDER, step.closed_violations)
        case (
            Monitor.SERIALIZATION
            | Monitor.RESULT_REPLAY
            | Monitor.KEEPS_IDENTITY
            | Monitor.REPEAT
            | Monitor.INVARIANTS
        ):
            pass
        case _:
            assert_never(monitor)


@compiled
def record_late_call(machine: Machine, step: Step) -> None:
    """A lost call has been applied, and its work has been recorded."""
    record_uncertain_timeout(machine)
    current = get_acting_input(machine)
    if machine.transition.monitor == Monitor.RECOVERABILITY and has_entry(
        machine, current, REJECTION_ENTRY
    ):
        for entry in range(step.work_entry, step.work_entry + step.work_entry_count):
            if machine.model.entries[entry].is_denied and has_entry(machine, current, entry):
                machine.transition.is_violation = True


@compiled
def record_decision(machine: Machine) -> None:
    """The step has let the attempt learn something, so a rejection would deny the work so far."""
    is_checked = machine.transition.monitor != Monitor.NOTHING and not machine.scenario.is_baseline
    if machine.model.has_denied_work and is_checked and not machine.actor.follows_work:
        machine.actor.follows_work = has_denied_work(machine)


@compiled
def record_execution(machine: Machine, step: Step, is_refused: bool) -> None:
    """Recoverability has an `executed_entry` only for a step that can meet `required`."""
    monitor, current = machine.transition.monitor, get_acting_input(machine)
    if monitor == Monitor.ORDERING:
        write_cell(machine, current.history_cell, TRUE)
    elif step.executed_entry != NONE and not machine.scenario.is_baseline:
        meets_required = monitor == Monitor.RECOVERABILITY or (
            current.shares_row and step.equivalent_entries != 0
        )
        if monitor == Monitor.IDEMPOTENCY or (meets_required and not is_refused):
            add_entry(machine, current, step.executed_entry)


@compiled
def record_repeat(machine: Machine, step_index: int) -> None:
    mark_step(machine, step_index, StepMark.REPEATED)
    step = machine.model.steps[step_index]
    if step.is_goal_repeat and machine.transition.monitor == Monitor.REPEAT:
        report_violation(machine, Violation.REPEATED_MESSAGE, step.closed_violations)


@compiled
def record_send(machine: Machine, step: Step, values: int, start: int) -> None:
    """Compare the goal's field with that of the earlier sends of the same identity.

    The sent values are the elements of the tuple `values` from `start` on.
    """
    if machine.transition.monitor != Monitor.KEEPS_IDENTITY or step.identity == NONE:
        return
    store, indexes = machine.terms, get_list(machine.model, step.identity)
    for item in range(len(indexes)):
        index = indexes[item]
        push_operand(store, NULL if index == NONE else get_element(store, values, start + index))
    field = pop_term(store, TermKind.TUPLE, 1)
    identity = pop_term(store, TermKind.TUPLE, len(indexes) - 1)
    name = resolve_name(machine, make_pair(store, make_number(CellKind.IDENTITY), identity), True)
    cell_index = find_cell(machine.dictionary, name)
    sends = read_cell(machine, cell_index)
    earlier_sends = get_elements(store, sends)
    for item in range(len(earlier_sends)):
        if not are_equal(machine, get_element(store, earlier_sends[item], 0), field):
            report_violation(machine, Violation.IDENTITY_REUSED, step.closed_violations)
    write_cell(machine, cell_index, add_member(store, sends, make_pair(store, field, values)))


@compiled
def _store_constant(machine: Machine, cell_index: int, value: int) -> bool:
    """Store the first `value` of a cell. Return false if the cell holds another."""
    earlier = read_cell(machine, cell_index)
    if earlier == NULL:
        write_cell(machine, cell_index, value)
    return earlier == NULL or are_equal(machine, earlier, value)


@compiled
def record_return(machine: Machine, point: Point, values: int) -> None:
    monitor, history_cell = machine.transition.monitor, get_acting_input(machine).history_cell
    if point.is_abandoned:
        record_abandonment(machine)
    if monitor == Monitor.RESULT_REPLAY and not point.is_failure:
        result = make_pair(machine.terms, make_number(point.target), values)
        if not _store_constant(machine, history_cell, result):
            report_violation(machine, Violation.RESULT_DIFFERS, machine.model.closed_violations)
    elif monitor == Monitor.ORDERING and machine.actor.ran_statement:
        write_cell(machine, history_cell, TRUE)
    elif monitor == Monitor.RACE_FREEDOM:
        record_race_return(machine)
    elif point.is_rejected:
        # The work of a closed target is not denied.
        if machine.actor.follows_work and has_denied_work(machine):
            machine.transition.is_violation = True
        record_observation(machine, REJECTION_ENTRY)
