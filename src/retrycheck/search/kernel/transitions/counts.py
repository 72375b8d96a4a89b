"""The counters of a composed search.

*Increments* is `NULL` or a tuple of evaluated counts, each a row's name, a column and an amount.
`CellKind.OWED_ROWS` holds the names of the counted rows.
"""

from enum import IntEnum

from retrycheck.search.kernel.accessors import get_acting_input, get_operation, is_pooled
from retrycheck.search.kernel.cells import CellKind, find_cell
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.reductions.pools import count_growth
from retrycheck.search.kernel.tables import NONE, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    TRUE,
    Tag,
    TermKind,
    add_member,
    append_element,
    get_elements,
    get_payload,
    make_number,
    make_pair,
    make_triple,
    make_value,
    pop_term,
    push_operand,
    replace_element,
)
from retrycheck.search.kernel.transitions.expressions import (
    evaluate_condition,
    evaluate_name,
    evaluate_node,
    holds_for_row,
)
from retrycheck.search.kernel.transitions.transition import (
    is_running,
    read_cell,
    read_global_cell,
    record_row_conflict,
    write_cell,
    write_global_cell,
)
from retrycheck.search.kernel.values import add_values, is_at_most, is_integer, resolve_name
from retrycheck.search.native.primitives import Abort, abort, compiled

# A pooled search gives up once a counter has counted this often for each root.
_MAX_POOLED_COUNT = 12


class CountItem(IntEnum):
    """The items of one count in a list of counts. All but the first are nodes."""

    COLUMN = 0
    KEY = 1
    AMOUNT = 2
    CONDITION = 3
    LENGTH = 4


@compiled
def evaluate_counts(machine: Machine, counts: int) -> int:
    """Return the increments. A count that cannot be evaluated must not fail the attempt."""
    items, increments = get_list(machine.model, counts), NULL
    for start in range(0, len(items) if is_running(machine) else 0, CountItem.LENGTH + 0):
        if evaluate_condition(machine, items[start + CountItem.CONDITION]):
            table = machine.model.counter_table
            name = evaluate_name(machine, CellKind.ROW, table, items[start + CountItem.KEY])
            amount = evaluate_node(machine, items[start + CountItem.AMOUNT])
            if not is_integer(machine, amount):
                abort(Abort.NOT_AN_INTEGER)
            column = make_number(items[start + CountItem.COLUMN])
            increment = make_triple(machine.terms, name, column, amount)
            increments = append_element(machine.terms, increments, increment)
        if not is_running(machine):
            abort(Abort.NOT_AN_INTEGER)
    return increments


@compiled
def _read_counters(machine: Machine, row_name: int) -> int:
    row = read_cell(machine, find_cell(machine.dictionary, row_name))
    if row != NULL:
        return row
    column_count = machine.model.tables[machine.model.counter_table].column_count
    for _ in range(column_count):
        push_operand(machine.terms, make_value(Tag.INTEGER, 0))
    return pop_term(machine.terms, TermKind.TUPLE, column_count)


@compiled
def apply_increments(machine: Machine, increments: int) -> None:
    store, before = machine.terms, get_list(machine.model, machine.model.before_conditions)
    items = get_elements(store, increments)
    for index in range(len(items)):
        increment = get_elements(store, items[index])
        row_name, column = resolve_name(machine, increment[0], True), get_payload(increment[1])
        row, amount = _read_counters(machine, row_name), increment[2]
        for item in range(0, len(before), 2):
            if before[item] == column and not (
                is_at_most(machine, amount, make_value(Tag.INTEGER, 0))
                or holds_for_row(machine, before[item + 1], row_name, row)
            ):
                machine.transition.is_violation = True
        if is_pooled(machine):
            limit = _MAX_POOLED_COUNT * machine.scenario.root_count
            count_growth(machine, make_pair(store, row_name, increment[1]), limit)
        total = add_values(machine, get_elements(store, row)[column], amount, 1)
        cell_index = find_cell(machine.dictionary, row_name)
        write_cell(machine, cell_index, replace_element(store, row, column, total))
        # An `assume` can exclude this move, which would then leave no footprint.
        record_row_conflict(machine, row_name)
        names = add_member(store, read_global_cell(machine, CellKind.OWED_ROWS), row_name)
        write_global_cell(machine, CellKind.OWED_ROWS, names)
        machine.transition.has_counted = True


@compiled
def has_failing_row(machine: Machine, conditions: int) -> bool:
    """Return whether some counted row fails one of a list of nodes."""
    nodes = get_list(machine.model, conditions)
    names = get_elements(machine.terms, read_global_cell(machine, CellKind.OWED_ROWS))
    for index in range(len(names)):
        for item in range(len(nodes)):
            row = _read_counters(machine, names[index])
            if not holds_for_row(machine, nodes[item], names[index], row):
                return True
    return False


@compiled
def judge_counters(machine: Machine) -> None:
    """The counts of one step take effect together."""
    model, transition = machine.model, machine.transition
    if transition.has_counted:
        transition.has_counted = False
        if has_failing_row(machine, model.assumed_invariants):
            transition.is_excluded = True
            if transition.marked_step != NONE:
                machine.scenario.step_marks[transition.marked_step] = transition.earlier_marks
        elif has_failing_row(machine, model.tables[model.counter_table].invariants):
            transition.is_violation = True
    transition.marked_step = NONE


@compiled
def count_start(machine: Machine) -> None:
    """Apply the counts of the operation, if this is the first attempt of its identity."""
    operation = get_operation(machine, machine.actor.input_index)
    if operation.start_counts == 0:
        return
    target = get_acting_input(machine).operation
    name = evaluate_name(machine, CellKind.IDENTITY, target, operation.start_identity)
    name = resolve_name(machine, name, True)
    record_row_conflict(machine, name)
    if read_cell(machine, find_cell(machine.dictionary, name)) != TRUE:
        write_cell(machine, find_cell(machine.dictionary, name), TRUE)
        apply_increments(machine, evaluate_counts(machine, operation.start_counts))
        judge_counters(machine)
