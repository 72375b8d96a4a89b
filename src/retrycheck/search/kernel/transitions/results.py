"""The results of calls.

A result is `NULL`, a generated value, or the pair of a generated value and a set of (member, value)
for the members that it takes from the scenario.
"""

from retrycheck.search.kernel.accessors import get_field, get_operation
from retrycheck.search.kernel.cells import CellKind, find_cell
from retrycheck.search.kernel.enums import ActionKind, Delivery, Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.tables import NONE, Call, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    TRUE,
    TermKind,
    TermStore,
    add_member,
    find_entry,
    get_element,
    get_term,
    make_number,
    make_pair,
    make_triple,
    pop_term,
    push_elements,
    push_operand,
)
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    generate_value,
    read_cell,
    read_number,
    record_action,
    record_indexed_action,
    set_status,
    write_cell,
)
from retrycheck.search.kernel.values import are_equal, resolve_name
from retrycheck.search.native.primitives import compiled

_MEMBER_BIT_COUNT = 24


@compiled
def _find_returned_cell(machine: Machine, value: int) -> int:
    name = make_pair(machine.terms, make_number(CellKind.RETURNED), value)
    return find_cell(machine.dictionary, resolve_name(machine, name, True))


@compiled
def was_returned(machine: Machine, value: int) -> bool:
    """Return whether a call that is not `read_only` has taken `value` from the scenario."""
    return read_cell(machine, _find_returned_cell(machine, value)) == TRUE


@compiled
def _claim_member_value(machine: Machine, call: Call, member: int, value: int) -> bool:
    """Return whether this member of this target has not had `value` before, and record it."""
    target = machine.model.steps[machine.model.points[call.send_point].step].target
    owner = make_number(target << _MEMBER_BIT_COUNT | member)
    name = make_triple(machine.terms, make_number(CellKind.RETURNED), owner, value)
    cell_index = find_cell(machine.dictionary, resolve_name(machine, name, True))
    is_new = read_cell(machine, cell_index) != TRUE
    write_cell(machine, cell_index, TRUE)
    return is_new


@compiled
def _is_guessed(machine: Machine, value: int) -> bool:
    """A root can name a generated value only if it starts later."""
    scenario = machine.scenario
    for index in range(scenario.root_count):
        flags = read_number(machine, scenario.inputs[index].delivery_cell)
        fields = get_list(machine.model, get_operation(machine, index).string_fields)
        for item in range(len(fields) if flags & Delivery.IS_STARTED else 0):
            if are_equal(machine, get_field(machine, index, fields[item]), value):
                return True
    return False


@compiled
def has_guessed_register(machine: Machine, point: Point) -> bool:
    """Return whether a root has started with a value that the actor has not exposed yet."""
    registers = get_list(machine.model, point.unexposed_registers)
    for index in range(len(registers)):
        value = machine.actor.registers[registers[index]]
        if value != NULL and _is_guessed(machine, value):
            return True
    return False


@compiled
def _bind_scenario_members(machine: Machine, call: Call, owner: int, is_distinct: bool) -> int:
    """Return the members that the scenario has for the input `owner`."""
    store, fields, members = machine.terms, get_list(machine.model, call.result_fields), NULL
    field_count = get_operation(machine, owner).field_count
    for index in range(0, len(fields), 2):
        value = get_field(machine, owner, field_count - fields[index + 1])
        members = add_member(store, members, make_pair(store, make_number(fields[index]), value))
        if machine.model.is_composed and not call.is_generator:
            if is_distinct and not _claim_member_value(machine, call, fields[index], value):
                set_status(machine, Status.DISABLED)
        elif (is_distinct and was_returned(machine, value)) or (
            call.is_generator and _is_guessed(machine, value)
        ):
            set_status(machine, Status.DISABLED)
    for index in range(0, len(fields) * is_distinct, 2):
        value = get_field(machine, owner, field_count - fields[index + 1])
        write_cell(machine, _find_returned_cell(machine, value), TRUE)
    return members


@compiled
def generate_result(machine: Machine, call: Call) -> int:
    return NULL if call.site == NONE else generate_value(machine, call.site)


@compiled
def choose_result(machine: Machine, point: Point, outcome: int, is_distinct: bool) -> int:
    """Record the action `step` with the literal `outcome`, and return the result of the call.

    The index of the action is the step. A shared result adds its owner plus 1 as a higher digit.
    """
    call = machine.model.calls[point.target]
    generated = generate_result(machine, call)
    owner_count = machine.scenario.root_count if call.shares_results else 1
    choice = 0 if call.result_fields == 0 else choose_alternative(machine, 1 + owner_count)
    if choice == 0:
        record_action(machine, ActionKind.STEP, outcome)
        return generated
    owner, index = machine.actor.input_index, point.step
    if call.shares_results:
        owner, index = choice - 1, point.step + choice * len(machine.model.steps)
    record_indexed_action(machine, ActionKind.STEP, outcome, index)
    return make_pair(
        machine.terms, generated, _bind_scenario_members(machine, call, owner, is_distinct)
    )


@compiled
def _get_member(store: TermStore, result: int, member: int) -> int:
    if result == NULL:
        return NULL
    if get_term(store, result).kind == TermKind.TUPLE:
        entry = find_entry(store, get_element(store, result, 1), member)
        if entry != NULL:
            return get_element(store, entry, 1)
        return _get_member(store, get_element(store, result, 0), member)
    length = push_elements(store, result)
    store.operands.count -= 1
    push_operand(store, member)
    return pop_term(store, TermKind.GENERATED, length)


@compiled
def bind_members(machine: Machine, point: Point, result: int) -> None:
    outputs = get_list(machine.model, point.outputs)
    for index in range(0, len(outputs), 2):
        member = make_number(outputs[index + 1])
        machine.actor.registers[outputs[index]] = _get_member(machine.terms, result, member)
