"""What idempotency and recoverability remember of work, compensations and abandonments."""

from retrycheck.search.kernel.accessors import get_acting_input
from retrycheck.search.kernel.cells import CellKind
from retrycheck.search.kernel.machine import Input, Machine
from retrycheck.search.kernel.tables import (
    ABANDONMENT_ENTRY,
    NONE,
    Monitor,
    Step,
    Violation,
    get_list,
)
from retrycheck.search.kernel.terms import (
    NULL,
    TRUE,
    add_member,
    append_element,
    get_element,
    get_elements,
    get_payload,
    has_member,
    make_number,
    remove_member,
    unite_sets,
)
from retrycheck.search.kernel.transitions.transition import (
    add_entry,
    find_input_cell,
    peek_cell,
    read_cell,
    read_global_cell,
    read_number,
    report_violation,
    write_cell,
    write_global_cell,
)
from retrycheck.search.native.primitives import compiled


@compiled
def _remove_entry(machine: Machine, owner: Input, entry: int) -> bool:
    """Return whether the history had `entry`."""
    entries = read_cell(machine, owner.history_cell)
    write_cell(
        machine, owner.history_cell, remove_member(machine.terms, entries, make_number(entry))
    )
    return has_member(machine.terms, entries, make_number(entry))


@compiled
def has_entry(machine: Machine, owner: Input, entry: int) -> bool:
    return entry != NONE and has_member(
        machine.terms, read_cell(machine, owner.history_cell), make_number(entry)
    )


@compiled
def has_peer_duplicate(machine: Machine) -> bool:
    has_peers = machine.scenario.active_inputs & ~machine.scenario.monitored_inputs != 0
    return has_peers and read_global_cell(machine, CellKind.PEER_DUPLICATE) == TRUE


@compiled
def is_abandoned(machine: Machine) -> bool:
    return machine.model.can_abandon and read_global_cell(machine, CellKind.ABANDONMENT) != NULL


@compiled
def add_abandonment(machine: Machine, missing_keys: int) -> None:
    """The cell holds a tuple of one element: the keys that the lookups of such attempts missed."""
    store, earlier = machine.terms, read_global_cell(machine, CellKind.ABANDONMENT)
    keys = unite_sets(
        store, NULL if earlier == NULL else get_element(store, earlier, 0), missing_keys
    )
    write_global_cell(machine, CellKind.ABANDONMENT, append_element(store, NULL, keys))


@compiled
def record_abandonment(machine: Machine) -> None:
    if machine.transition.monitor == Monitor.RECOVERABILITY:
        add_abandonment(machine, machine.actor.missing_keys)
        add_entry(machine, get_acting_input(machine), ABANDONMENT_ENTRY)


@compiled
def _add_included_labels(machine: Machine, step: Step) -> None:
    for offset in range(1, step.work_entry_count * step.is_write):
        add_entry(machine, get_acting_input(machine), step.work_entry + offset)


@compiled
def has_denied_work(machine: Machine) -> bool:
    """Return whether the acting input has done work that a rejection would deny.

    Without compensations that work only grows, so the step can remain a right mover.
    """
    history = peek_cell(machine, get_acting_input(machine).history_cell)
    machine.transition.is_visible |= machine.model.has_compensations
    entries = get_elements(machine.terms, history)
    for index in range(len(entries)):
        if machine.model.entries[get_payload(entries[index])].is_denied:
            return True
    return False


@compiled
def _record_peer_write(machine: Machine, step_index: int) -> None:
    """Remember the writes of a peer that did work, until one does work twice."""
    store, step = machine.terms, machine.model.steps[step_index]
    cell_index = find_input_cell(machine, CellKind.PEER_WORK, machine.actor.input_index)
    steps, reset_steps = read_cell(machine, cell_index), get_list(machine.model, step.reset_steps)
    if has_member(store, steps, make_number(step_index)):
        write_global_cell(machine, CellKind.PEER_DUPLICATE, TRUE)
        for index in range(machine.scenario.input_count):
            write_cell(machine, find_input_cell(machine, CellKind.PEER_WORK, index), NULL)
        return
    for index in range(len(reset_steps)):
        steps = remove_member(store, steps, make_number(reset_steps[index]))
    write_cell(
        machine,
        cell_index,
        add_member(store, steps, make_number(step_index)) if step.is_write else steps,
    )


@compiled
def record_peer_work(machine: Machine, step_index: int, outcome_index: int) -> None:
    scenario, current, step = (
        machine.scenario,
        get_acting_input(machine),
        machine.model.steps[step_index],
    )
    if current.shares_row:
        _add_included_labels(machine, step)
        add_entry(machine, current, step.work_entry + outcome_index)
    elif step.is_shared and current.shared_class != NONE:
        add_entry(machine, scenario.inputs[current.shared_class], step.work_entry + outcome_index)
    is_watched = (step.is_write or step.reset_steps != 0) and not scenario.is_baseline
    if is_watched and read_global_cell(machine, CellKind.PEER_DUPLICATE) != TRUE:
        _record_peer_write(machine, step_index)


@compiled
def record_idempotent_work(machine: Machine, step: Step, outcome_index: int) -> None:
    current, reset_steps = get_acting_input(machine), get_list(machine.model, step.reset_steps)
    if has_entry(machine, current, step.executed_entry):
        report_violation(machine, Violation.DUPLICATE_WORK, step.closed_violations)
    for index in range(len(reset_steps)):
        _remove_entry(machine, current, machine.model.steps[reset_steps[index]].executed_entry)
    if not step.is_abandoning:
        add_entry(machine, current, step.work_entry + outcome_index)


@compiled
def _undo_work(machine: Machine, step: Step) -> None:
    model, current = machine.model, get_acting_input(machine)
    undone_steps, cancelled_steps = (
        get_list(model, step.undone_steps),
        get_list(model, step.cancelled_steps),
    )
    for index in range(len(undone_steps)):
        undone = model.steps[undone_steps[index]]
        for offset in range(undone.work_entry_count):
            if _remove_entry(machine, current, undone.work_entry + offset):
                add_entry(machine, current, undone.undone_entry + offset)
    for index in range(len(cancelled_steps)):
        add_entry(machine, current, model.steps[cancelled_steps[index]].cancelled_entry)
    if machine.scenario.is_baseline:
        paused_inputs = read_number(machine, machine.scenario.paused_cell) & ~(
            1 << machine.actor.input_index
        )
        write_cell(machine, machine.scenario.paused_cell, make_number(paused_inputs))


@compiled
def record_recoverable_work(machine: Machine, step: Step, outcome_index: int) -> None:
    current = get_acting_input(machine)
    if step.undone_steps != 0:
        _undo_work(machine, step)
    _add_included_labels(machine, step)
    is_cancelled = has_entry(machine, current, step.cancelled_entry)
    add_entry(
        machine, current, (step.undone_entry if is_cancelled else step.work_entry) + outcome_index
    )
    affects_denial = step.undone_steps != 0 or machine.model.entries[step.work_entry].is_denied
    if affects_denial and not machine.scenario.is_baseline:
        machine.actor.follows_work = has_denied_work(machine)
