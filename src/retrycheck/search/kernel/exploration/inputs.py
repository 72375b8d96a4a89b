"""Derive `Scenario.inputs`: classes, runtime facts and lineage, also of arisen inputs."""

from retrycheck.search.kernel.accessors import (
    get_operation,
    is_fusible,
    make_fixed_name,
    pack_fields,
)
from retrycheck.search.kernel.cells import CellKind, find_cell_of
from retrycheck.search.kernel.continuations.lineage import is_same_message
from retrycheck.search.kernel.enums import Arisen, Precision
from retrycheck.search.kernel.machine import Machine, Scenario
from retrycheck.search.kernel.tables import CHECKED_OPERATION, NONE, Monitor, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    Tag,
    add_member,
    get_elements,
    get_payload,
    intersect_sets,
    make_value,
)
from retrycheck.search.kernel.values import are_equal, resolve_name
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import compiled, inlined


@compiled
def _holds_condition(machine: Machine, condition: int, first: int, second: int) -> bool:
    if condition == NONE:
        return False
    fields = get_list(machine.model, condition)
    left = pack_fields(machine, first, fields, 0, 2)
    return are_equal(machine, left, pack_fields(machine, second, fields, 1, 2))


@compiled
def _pack_key(machine: Machine, input_index: int, key: int) -> int:
    return pack_fields(machine, input_index, get_list(machine.model, key), 0, 1)


@compiled
def _get_class_key(machine: Machine, input_index: int) -> int:
    """Return the list of the fields that give a monitored input its class, or `NONE`."""
    operation = get_operation(machine, input_index)
    return (
        operation.class_key if input_index < machine.scenario.root_count else operation.arisen_key
    )


@compiled
def _is_monitored(machine: Machine, input_index: int) -> bool:
    operation = get_operation(machine, input_index)
    if input_index < machine.scenario.root_count:
        return operation.class_key != NONE and operation.polled_table == NONE
    has_parent = machine.scenario.inputs[input_index].parent != NONE
    return operation.is_covered and (has_parent or operation.class_key != NONE)


@compiled
def _find_class(machine: Machine, input_index: int) -> int:
    """Return the first input that agrees with this one on its key, or `NONE` for a peer."""
    inputs, class_key = machine.scenario.inputs, _get_class_key(machine, input_index)
    if not _is_monitored(machine, input_index):
        return NONE
    for other in range(input_index if class_key != NONE else 0):
        other_key = _get_class_key(machine, other)
        is_comparable = inputs[other].operation == inputs[input_index].operation or NONE not in (
            get_operation(machine, other).class_key,
            get_operation(machine, input_index).class_key,
        )
        if (
            inputs[other].class_index == other and other_key != NONE and is_comparable
        ) and are_equal(
            machine,
            _pack_key(machine, input_index, class_key),
            _pack_key(machine, other, other_key),
        ):
            return other
    return input_index


@compiled
def _find_shared_class(machine: Machine, input_index: int) -> int:
    """Return the monitored input that is the same message as the input of a peer, or `NONE`."""
    scenario, message_key = machine.scenario, get_operation(machine, input_index).message_key
    is_root = input_index < scenario.root_count
    if message_key == NONE or has_bit(scenario.monitored_inputs, input_index) or not is_root:
        return NONE
    identity = _pack_key(machine, input_index, message_key)
    for other in range(scenario.root_count):
        if has_bit(scenario.monitored_inputs, other):
            other_identity = _pack_key(machine, other, get_operation(machine, other).message_key)
            if are_equal(machine, identity, other_identity):
                return other
    return NONE


@compiled
def _relate_input(machine: Machine, input_index: int) -> None:
    """Apply the runtime facts, like the `build_runtime_table` of the interpreter."""
    scenario, operation = machine.scenario, get_operation(machine, input_index)
    current, sharing = scenario.inputs[input_index], get_list(machine.model, operation.sharing)
    current.member_inputs = current.earlier_inputs = current.awaited_inputs = 0
    current.can_become_stale = False
    for index in range(scenario.input_count):
        if not _is_used(scenario, index):
            continue
        other = scenario.inputs[index]
        if scenario.precision != Precision.POOLED and _holds_condition(
            machine, sharing[other.operation], input_index, index
        ):
            current.member_inputs |= 1 << index
            if NONE < get_operation(machine, index).member_limit < machine.model.concurrency:
                current.can_become_stale = operation.has_overlapping_handoff
        if index < input_index and other.operation == current.operation:
            is_ordered = scenario.precision > Precision.RELAXED or not is_fusible(
                machine, operation
            )
            is_earlier = is_ordered and _holds_condition(
                machine, operation.ordering, index, input_index
            )
            is_awaited = _holds_condition(machine, operation.waiting, index, input_index)
            current.earlier_inputs |= is_earlier << index
            current.awaited_inputs |= is_awaited << index
    if operation.member_limit != NONE and current.member_inputs != 0:
        scenario.has_member_limits = True


@compiled
def _list_rows(machine: Machine, input_index: int) -> int:
    """Return the set of the rows of polled tables that an input polls or names."""
    items, rows = get_list(machine.model, get_operation(machine, input_index).named_rows), NULL
    for item in range(0, len(items), 2):
        name = make_fixed_name(machine, input_index, items[item], items[item + 1])
        rows = add_member(machine.terms, rows, resolve_name(machine, name, True))
    return rows


@compiled
def _shares_row(machine: Machine, input_index: int) -> bool:
    scenario, model = machine.scenario, machine.model
    if has_bit(scenario.monitored_inputs, input_index) or model.monitor != Monitor.RECOVERABILITY:
        return False
    if model.operations[CHECKED_OPERATION].polled_table != NONE:
        return get_operation(machine, input_index).writes_polled_table
    for index in range(scenario.root_count):
        rows = intersect_sets(
            machine.terms, scenario.inputs[index].rows, scenario.inputs[input_index].rows
        )
        if rows != NULL and has_bit(scenario.monitored_inputs, index):
            return True
    return False


@compiled
def _is_copy(machine: Machine, root: int) -> bool:
    scenario = machine.scenario
    if machine.model.monitor != Monitor.RECOVERABILITY or not has_bit(scenario.active_roots, root):
        return False
    for index in range(scenario.root_count, scenario.input_count):
        if _is_used(scenario, index) and is_same_message(machine, index, root):
            return True
    return False


@compiled
def activate_inputs(scenario: Scenario) -> None:
    scenario.active_inputs = scenario.active_roots | scenario.arisen_inputs


@inlined
def _is_used(scenario: Scenario, input_index: int) -> bool:
    return input_index < scenario.root_count or has_bit(scenario.arisen_inputs, input_index)


@compiled
def list_inputs(machine: Machine, arisen: int) -> None:
    """Set what the tuple `arisen` holds itself. A memo that has the moves needs nothing else."""
    scenario, entries = machine.scenario, get_elements(machine.terms, arisen)
    scenario.bound_arisen, scenario.input_count = arisen, scenario.root_count + len(entries)
    scenario.are_inputs_related, scenario.arisen_inputs = False, 0
    for position in range(len(entries)):
        current = scenario.inputs[scenario.root_count + position]
        if entries[position] == NULL:
            current.operation, current.class_index, current.rows = CHECKED_OPERATION, NONE, NULL
            current.parent = NONE
            continue
        scenario.arisen_inputs |= 1 << scenario.root_count + position
        entry = get_elements(machine.terms, entries[position])
        current.operation, current.fields = (
            get_payload(entry[Arisen.OPERATION]),
            entry[Arisen.FIELDS],
        )
        current.parent = get_payload(entry[Arisen.PARENT])
    activate_inputs(scenario)


@compiled
def bind_inputs(machine: Machine, arisen: int) -> None:
    """Describe the inputs of the scenario, and then those of the tuple `arisen`."""
    scenario = machine.scenario
    list_inputs(machine, arisen)
    scenario.monitored_inputs, scenario.are_inputs_related = 0, True
    for index in range(scenario.input_count):
        if not _is_used(scenario, index):
            continue
        current, subject = scenario.inputs[index], make_value(Tag.INPUT, index)
        current.class_index, current.rows = _find_class(machine, index), _list_rows(machine, index)
        scenario.monitored_inputs |= (current.class_index != NONE) << index
        if current.class_index != NONE and machine.model.monitor != Monitor.ORDERING:
            subject = make_value(Tag.CLASS, current.class_index)
        current.history_cell = find_cell_of(machine.dictionary, CellKind.HISTORY, subject)
    scenario.copy_inputs = scenario.uncounted_inputs = 0
    for index in range(scenario.input_count):
        if not _is_used(scenario, index):
            continue
        current, shares_row = scenario.inputs[index], _shares_row(machine, index)
        is_peer = index < scenario.root_count and current.class_index == NONE
        current.can_be_copy = is_peer and get_operation(machine, index).has_other_publisher
        current.shared_class = _find_shared_class(machine, index)
        current.shares_row = shares_row or current.can_be_copy
        if index < scenario.root_count and _is_copy(machine, index):
            scenario.copy_inputs |= 1 << index
        elif current.can_be_copy and not shares_row:
            scenario.uncounted_inputs |= 1 << index
        _relate_input(machine, index)
