"""How the inputs of a state are related through rows and messages."""

from retrycheck.search.kernel.accessors import (
    get_acting_input,
    get_operation,
    is_poller,
    pack_fields,
)
from retrycheck.search.kernel.cells import CellKind
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import NONE, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    TRUE,
    add_member,
    get_elements,
    get_payload,
    intersect_sets,
    make_number,
)
from retrycheck.search.kernel.transitions.transition import (
    find_input_cell,
    read_cell,
    read_global_cell,
    write_cell,
    write_global_cell,
)
from retrycheck.search.kernel.values import are_equal
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import compiled


@compiled
def find_root(machine: Machine, input_index: int) -> int:
    parent = machine.scenario.inputs[input_index].parent
    return input_index if parent == NONE else find_root(machine, parent)


@compiled
def is_same_message(machine: Machine, first_index: int, second_index: int) -> bool:
    """Return whether two inputs of one subscriber have the same identity."""
    inputs = machine.scenario.inputs
    if inputs[first_index].operation != inputs[second_index].operation:
        return False
    identity = get_list(machine.model, get_operation(machine, first_index).identity)
    return not is_poller(machine, first_index) and are_equal(
        machine,
        pack_fields(machine, first_index, identity, 0, 1),
        pack_fields(machine, second_index, identity, 0, 1),
    )


@compiled
def are_linked(machine: Machine, first_index: int, second_index: int) -> bool:
    """Return whether inputs of two operations work for one polled row or message."""
    first, second = machine.scenario.inputs[first_index], machine.scenario.inputs[second_index]
    if first.operation == second.operation or not machine.model.has_consumers:
        return False
    has_poller = is_poller(machine, first_index) or is_poller(machine, second_index)
    if has_poller and intersect_sets(machine.terms, first.rows, second.rows) != NULL:
        return True
    return find_root(machine, first_index) == find_root(machine, second_index)


@compiled
def find_descendant_classes(machine: Machine, input_index: int) -> int:
    """Return the mask of the classes of an input and of the inputs that continue it."""
    inputs, descendants, classes = machine.scenario.inputs, 1 << input_index, 0
    for index in range(input_index, machine.scenario.input_count):
        if inputs[index].parent != NONE and has_bit(descendants, inputs[index].parent):
            descendants |= 1 << index
        if has_bit(descendants, index) and inputs[index].class_index != NONE:
            classes |= 1 << inputs[index].class_index
    return classes


@compiled
def read_returned_inputs(machine: Machine) -> int:
    return get_payload(read_global_cell(machine, CellKind.RETURNED_INPUTS))


@compiled
def _has_mark(machine: Machine, kind: CellKind, input_index: int) -> bool:
    return read_cell(machine, find_input_cell(machine, kind, input_index)) == TRUE


@compiled
def mark_acting_input(machine: Machine, kind: CellKind) -> None:
    """A baseline marks an input as faulted or early. Each mark only excludes later steps."""
    cell_index = find_input_cell(machine, kind, machine.actor.input_index)
    machine.dictionary.cells[cell_index].is_budget = True
    write_cell(machine, cell_index, TRUE)


@compiled
def has_returned(machine: Machine, input_index: int) -> bool:
    """A composed search has a cell for each input, so that the memo of one ignores the others."""
    if machine.model.is_composed:
        return _has_mark(machine, CellKind.RETURNED_INPUTS, input_index)
    return has_bit(read_returned_inputs(machine), input_index)


@compiled
def record_returned_input(machine: Machine) -> None:
    if machine.model.is_composed:
        cell_index = find_input_cell(machine, CellKind.RETURNED_INPUTS, machine.actor.input_index)
        write_cell(machine, cell_index, TRUE)
    else:
        inputs = read_returned_inputs(machine) | 1 << machine.actor.input_index
        write_global_cell(machine, CellKind.RETURNED_INPUTS, make_number(inputs))


@compiled
def is_due(machine: Machine) -> bool:
    """Return whether the acting input continues none, or its parent returned without a fault."""
    current = get_acting_input(machine)
    if NONE in (current.parent, current.class_index):
        return True
    return has_returned(machine, current.parent) and not _has_mark(
        machine, CellKind.FAULTED_INPUTS, current.parent
    )


@compiled
def _collect_targets(machine: Machine, classes: int, includes_polled: bool) -> int:
    """Return the set of the kinds and targets of the entries of some classes."""
    store, targets = machine.terms, NULL
    for index in range(machine.scenario.input_count):
        history = (
            read_cell(machine, machine.scenario.inputs[index].history_cell)
            if has_bit(classes, index)
            else NULL
        )
        entries = get_elements(store, history)
        for item in range(len(entries)):
            entry = machine.model.entries[get_payload(entries[item])]
            if entry.label != NONE and (includes_polled or not entry.is_polled):
                targets = add_member(store, targets, make_number(entry.target))
    return targets


@compiled
def has_shared_target(machine: Machine) -> bool:
    """Return whether an early poller and its parent share a target that is no polled table."""
    inputs = machine.scenario.inputs
    for index in range(machine.scenario.root_count, machine.scenario.input_count):
        if _has_mark(machine, CellKind.EARLY_INPUTS, index):
            own = _collect_targets(machine, 1 << inputs[inputs[index].parent].class_index, False)
            later = _collect_targets(machine, find_descendant_classes(machine, index), True)
            if intersect_sets(machine.terms, own, later) != NULL:
                return True
    return False
