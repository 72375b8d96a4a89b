"""Keys and rows that vanish between attempts."""

from retrycheck.search.kernel.accessors import counts_copies, get_operation, has_alternatives
from retrycheck.search.kernel.cells import TARGET_ELEMENT, CellKind, find_cell, find_cell_of
from retrycheck.search.kernel.continuations.arrivals import update_consumer_inputs
from retrycheck.search.kernel.continuations.lineage import are_linked, find_root
from retrycheck.search.kernel.enums import ActionKind, Application, Delivery, Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import NONE, Retention, is_listed
from retrycheck.search.kernel.terms import (
    NULL,
    TRUE,
    get_element,
    get_elements,
    get_payload,
    make_number,
    replace_element,
)
from retrycheck.search.kernel.transitions.stored_rows import set_retainer, store_row
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    find_input_cell,
    is_retained,
    read_cell,
    read_number,
    record_action,
    set_status,
    write_cell,
)
from retrycheck.search.kernel.values import has_null_key
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import compiled


@compiled
def _forget_name(machine: Machine, name: int, kind: int) -> None:
    if kind == CellKind.ROW:
        store_row(machine, name, NULL, NULL)
        return
    cell_index = find_cell(machine.dictionary, name)
    application = read_cell(machine, cell_index)
    write_cell(
        machine,
        cell_index,
        replace_element(machine.terms, application, Application.IS_FORGOTTEN, TRUE),
    )
    set_retainer(machine, name, NONE)


@compiled
def _end_input(machine: Machine, input_index: int, admits_copy: bool) -> None:
    """The retry window of the input has passed, so it is settled for good.

    A copy that has not started has a window of its own.
    """
    current = machine.scenario.inputs[input_index]
    flags = read_number(machine, current.delivery_cell)
    if not flags & Delivery.IS_SETTLED and not (admits_copy and not flags & Delivery.IS_STARTED):
        set_status(machine, Status.DISABLED)
    write_cell(machine, current.redelivery_cell, make_number(machine.model.redelivery_limit))
    write_cell(machine, find_input_cell(machine, CellKind.LATE_CALLS, input_index), NULL)


@compiled
def _is_sender_or_copy(machine: Machine, index: int, input_index: int) -> bool:
    """Return whether `index` has the operation of `input_index`, or of one of its ancestors."""
    inputs, ancestor = machine.scenario.inputs, input_index
    while ancestor != NONE and inputs[ancestor].operation != inputs[index].operation:
        ancestor = inputs[ancestor].parent
    return ancestor != NONE


@compiled
def _end_windows(machine: Machine, retention_index: int) -> None:
    """End the acting input and those linked to it, if their windows are within the retention."""
    input_index, seconds = (
        machine.actor.input_index,
        machine.model.retentions[retention_index].seconds,
    )
    window = get_operation(machine, input_index).retry_window
    if machine.model.is_composed:
        if NONE < window < seconds:
            _end_input(machine, input_index, counts_copies(machine, input_index))
        # May ends the inputs of the same root, whose windows add up. Must ends all that arrived.
        for index in range(machine.scenario.input_count):
            if not has_bit(machine.scenario.active_inputs, index):
                continue
            delivery = read_number(machine, machine.scenario.inputs[index].delivery_cell)
            has_arrived = (
                index >= machine.scenario.root_count or delivery & Delivery.IS_STARTED != 0
            )
            window = get_operation(machine, index).retry_window
            if has_alternatives(machine):
                window = get_operation(machine, index).summed_window
                has_arrived = find_root(machine, index) == find_root(machine, input_index)
            if not _is_sender_or_copy(machine, index, input_index):
                window = get_operation(machine, index).delayed_window
            if has_arrived and NONE < window < seconds:
                _end_input(machine, index, False)
        return
    if not NONE < window < seconds:
        return
    _end_input(machine, input_index, False)
    for index in range(machine.scenario.input_count):
        other = get_operation(machine, index)
        if (
            NONE < other.delayed_window < seconds - window
            and is_listed(machine.model, other.used_retentions, retention_index)
            and are_linked(machine, input_index, index)
        ):
            _end_input(machine, index, False)


@compiled
def _forget_initial_rows(machine: Machine, target: Retention) -> None:
    """Pollers learn of the rows that the inputs name."""
    store, table = machine.terms, make_number(target.target)
    cell_index = find_cell_of(machine.dictionary, CellKind.EXPIRED_TABLE, table)
    if read_cell(machine, cell_index) == TRUE:
        set_status(machine, Status.DISABLED)
        return
    for input_index in range(machine.scenario.input_count):
        is_active = has_bit(machine.scenario.active_inputs, input_index)
        rows = get_elements(store, machine.scenario.inputs[input_index].rows if is_active else NULL)
        for index in range(len(rows)):
            is_in_table = get_element(store, rows[index], TARGET_ELEMENT) == table
            if is_in_table and not (
                has_null_key(machine, rows[index]) or is_retained(machine, rows[index])
            ):
                store_row(machine, rows[index], NULL, NULL)
    write_cell(machine, cell_index, TRUE)
    record_action(machine, ActionKind.FORGET_TABLE, target.name_literal)
    update_consumer_inputs(machine, NONE)


@compiled
def forget_entries(machine: Machine, retention_index: int) -> None:
    """Let all that the acting input has stored at one external or in one table vanish.

    Another path lets the initial rows of that table vanish.
    """
    target = machine.model.retentions[retention_index]
    is_table = target.cell_kind == CellKind.ROW
    can_expire = is_table and machine.model.tables[target.target].is_expiring
    if can_expire and choose_alternative(machine, 2) == 1:
        _forget_initial_rows(machine, target)
        return
    store, input_index, is_enabled = machine.terms, machine.actor.input_index, False
    names = get_elements(
        store, read_cell(machine, find_input_cell(machine, CellKind.RETAINED, input_index))
    )
    for index in range(len(names)):
        name = get_elements(store, names[index])
        if (get_payload(name[0]), get_payload(name[TARGET_ELEMENT])) == (
            target.cell_kind,
            target.target,
        ):
            _forget_name(machine, names[index], target.cell_kind)
            is_enabled = True
    record_action(
        machine, ActionKind.FORGET_ROWS if is_table else ActionKind.FORGET_KEYS, target.name_literal
    )
    if not is_enabled:
        set_status(machine, Status.DISABLED)
    elif not machine.scenario.is_baseline:
        _end_windows(machine, retention_index)
    update_consumer_inputs(machine, NONE)
