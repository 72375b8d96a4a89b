"""Read the inputs, tables and search mode of a `Machine`."""

from retrycheck.search.kernel.cells import KEY_ELEMENT, TARGET_ELEMENT, CellKind
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.machine import (
    MAX_SYMMETRIC_INPUT_COUNT,
    Attempt,
    Input,
    Machine,
    Symmetry,
)
from retrycheck.search.kernel.points import NodeKind
from retrycheck.search.kernel.tables import (
    NONE,
    Monitor,
    Operation,
    Reduction,
    TableType,
    get_list,
    is_listed,
)
from retrycheck.search.kernel.terms import (
    NULL,
    TermKind,
    get_element,
    get_payload,
    make_number,
    pop_term,
    push_operand,
)
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import compiled, get_slice, inlined
from retrycheck.search.native.records import Vector


@inlined
def get_operation(machine: Machine, input_index: int) -> Operation:
    return machine.model.operations[machine.scenario.inputs[input_index].operation]


@inlined
def get_acting_input(machine: Machine) -> Input:
    return machine.scenario.inputs[machine.actor.input_index]


@compiled
def get_field(machine: Machine, input_index: int, field: int) -> int:
    current = machine.scenario.inputs[input_index]
    if current.fields != NULL:
        return get_element(machine.terms, current.fields, field)
    return machine.scenario.values[current.first_field + field]


@compiled
def get_input_field(machine: Machine, field: int) -> int:
    if machine.actor.selection != NULL:
        return get_element(machine.terms, machine.actor.selection, field)
    return get_field(machine, machine.actor.input_index, field)


@compiled
def make_fixed_name(machine: Machine, input_index: int, table: int, key: int) -> int:
    """Return the name of a row. `key` lists nodes that are constants or fields of the input."""
    nodes = get_list(machine.model, key)
    push_operand(machine.terms, make_number(CellKind.ROW))
    push_operand(machine.terms, make_number(table))
    for index in range(len(nodes)):
        node = machine.model.nodes[nodes[index]]
        is_constant = node.kind == NodeKind.CONSTANT
        push_operand(
            machine.terms, node.left if is_constant else get_field(machine, input_index, node.left)
        )
    return pop_term(machine.terms, TermKind.TUPLE, KEY_ELEMENT + len(nodes))


@inlined
def is_poller(machine: Machine, input_index: int) -> bool:
    return get_operation(machine, input_index).polled_table != NONE


@inlined
def is_called(machine: Machine, input_index: int) -> bool:
    """Return whether a call has given the input to an operation."""
    is_arisen = input_index >= machine.scenario.root_count
    return is_arisen and get_operation(machine, input_index).is_callee


@inlined
def counts_copies(machine: Machine, input_index: int) -> bool:
    is_arisen = input_index >= machine.scenario.root_count
    return is_arisen and get_operation(machine, input_index).counts_copies


@compiled
def pack_fields(machine: Machine, input_index: int, fields: Vector, start: int, stride: int) -> int:
    """Return the tuple of the fields of an input that every `stride`th item of `fields` names."""
    for index in range(start, len(fields), stride):
        push_operand(machine.terms, get_field(machine, input_index, fields[index]))
    return pop_term(machine.terms, TermKind.TUPLE, len(fields) // stride)


@compiled
def get_table(machine: Machine, row_name: int) -> TableType:
    return machine.model.tables[get_payload(get_element(machine.terms, row_name, TARGET_ELEMENT))]


@compiled
def is_in_snapshot(machine: Machine, attempt: Attempt, row_name: int) -> bool:
    table = get_payload(get_element(machine.terms, row_name, TARGET_ELEMENT))
    return is_listed(machine.model, get_payload(attempt.snapshot_tables), table)


@inlined
def has_alternatives(machine: Machine) -> bool:
    """Return whether executions take each behavior on which real systems differ."""
    return machine.model.has_alternatives or machine.scenario.is_baseline


@inlined
def uses_reduction(machine: Machine, reduction: int) -> bool:
    return has_bit(machine.model.reductions, reduction)


@inlined
def is_exact(machine: Machine) -> bool:
    return machine.scenario.precision == Precision.EXACT or machine.scenario.is_baseline


@inlined
def is_relaxed(machine: Machine) -> bool:
    return machine.scenario.precision <= Precision.RELAXED and not machine.scenario.is_baseline


@inlined
def has_atomic_starts(machine: Machine) -> bool:
    return machine.scenario.precision == Precision.ATOMIC and not machine.scenario.is_baseline


@inlined
def is_pooled(machine: Machine) -> bool:
    return machine.scenario.precision == Precision.POOLED and not machine.scenario.is_baseline


@inlined
def has_pooled_inputs(machine: Machine) -> bool:
    """See `continuations.pooled_inputs`."""
    return machine.model.is_composed and machine.scenario.precision == Precision.POOLED


@inlined
def is_fusible(machine: Machine, operation: Operation) -> bool:
    """A pooled search ignores the limits of members, and no retry window applies to it."""
    return operation.can_fuse or machine.scenario.precision == Precision.POOLED


@inlined
def is_start_observed(operation: Operation) -> bool:
    """Without an order, a retry equals a first delivery."""
    return not operation.can_retry or operation.ordering != NONE or operation.waiting != NONE


@inlined
def is_fused(machine: Machine) -> bool:
    """Return whether the actor starts with its first block, and ends with its last."""
    can_fuse = is_fusible(machine, get_operation(machine, machine.actor.input_index))
    if machine.model.is_composed:
        return can_fuse and uses_reduction(machine, Reduction.ATOMIC_BLOCKS)
    return can_fuse and not is_exact(machine)


@inlined
def has_relaxed_deliveries(machine: Machine, input_index: int) -> bool:
    return is_relaxed(machine) and is_fusible(machine, get_operation(machine, input_index))


@compiled
def is_continued_baseline(machine: Machine) -> bool:
    """Return whether only the continuations of a concurrent baseline observe an attempt's end.

    They are due once it has returned, and that only admits more steps. So it takes its replies, its
    releases and its end at once, and a lease that anyone can take by its expiry is not taken. A
    fault that only ends an attempt without locks reaches no total that standing still does not.
    """
    model = machine.model
    return (
        machine.scenario.is_baseline
        and model.monitor == Monitor.IDEMPOTENCY
        and model.has_consumers
        and len(model.retentions) == 0
        and uses_reduction(machine, Reduction.ATOMIC_BLOCKS)
    )


@compiled
def counts_first_start(machine: Machine, input_index: int) -> bool:
    """Return whether the first start of a poller's input is a retry, and so a budget.

    Only an order, `required` and a retry window tell an input that has started from one that has
    not. Otherwise each poller that a row has passed without its work would double the states.
    """
    operation = get_operation(machine, input_index)
    return (
        machine.scenario.precision == Precision.RELAXED
        and has_relaxed_deliveries(machine, input_index)
        and operation.polled_table != NONE
        and operation.can_retry
        and operation.ordering == NONE
        and operation.waiting == NONE
        and operation.required_steps == 0
        and len(machine.model.retentions) == 0
    )


@inlined
def get_input_map(symmetry: Symmetry, permutation: int) -> Vector:
    start = permutation * MAX_SYMMETRIC_INPUT_COUNT
    return get_slice(symmetry.input_maps, start, MAX_SYMMETRIC_INPUT_COUNT)


@inlined
def uses_input_symmetry(machine: Machine) -> bool:
    """A baseline is searched without it, and so is a component that a permutation can leave."""
    scenario = machine.scenario
    is_whole = not scenario.is_baseline and (
        machine.valuation.is_grouped or not scenario.is_component
    )
    return is_whole and machine.symmetry.permutation_count > 1
