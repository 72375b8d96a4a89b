"""The monitor of the conditions on rows.

A matched write to a table with conditions is the effect (step, `_ChangeFlag` flags, row name).
"""

from enum import IntEnum

from retrycheck.search.kernel.accessors import get_table
from retrycheck.search.kernel.cells import CellKind, find_cell_of
from retrycheck.search.kernel.initial_rows import create_initial_row
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.tables import CHECKED_OPERATION, NONE, TableType, Violation, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    add_member,
    find_entry,
    get_element,
    get_elements,
    get_payload,
    make_number,
)
from retrycheck.search.kernel.transitions.expressions import assume_row_invariants, holds_for_row
from retrycheck.search.kernel.transitions.transition import (
    defer_effect,
    read_cell,
    read_committed_row,
    report_violation,
    write_cell,
)
from retrycheck.search.kernel.values import are_equal
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import compiled


class _ChangeFlag(IntEnum):
    IS_CHANGE = 1
    IS_NEW_ROW = 2
    IS_ILLEGAL = 4


@compiled
def _is_illegal_update(machine: Machine, table: TableType, old_row: int, row: int) -> bool:
    store, transitions = machine.terms, get_list(machine.model, table.transitions)
    for index in range(0, len(transitions), 2):
        old, new = (
            get_element(store, old_row, transitions[index]),
            get_element(store, row, transitions[index]),
        )
        pairs, is_legal = (
            get_list(machine.model, transitions[index + 1]),
            are_equal(machine, old, new),
        )
        for item in range(0, len(pairs), 2):
            is_legal = is_legal or (
                are_equal(machine, old, pairs[item]) and are_equal(machine, new, pairs[item + 1])
            )
        if not is_legal:
            return True
    return False


@compiled
def record_row_change(machine: Machine, point: Point, row: int, is_new_row: bool) -> None:
    """The statement has matched, and writes `row` in place of `Transition.row`."""
    table, transition = machine.model.tables[point.target], machine.transition
    if table.invariants != 0 or table.transitions != 0 or table.final_conditions != 0:
        is_illegal = (
            not is_new_row
            and row != NULL
            and _is_illegal_update(machine, table, transition.row, row)
        )
        flags = (
            _ChangeFlag.IS_CHANGE
            | is_new_row * _ChangeFlag.IS_NEW_ROW
            | is_illegal * _ChangeFlag.IS_ILLEGAL
        )
        defer_effect(machine, point.step, make_number(flags), transition.row_name)


@compiled
def _breaks_condition(machine: Machine, nodes: int, row_name: int, old_row: int, row: int) -> bool:
    """Return whether `row` fails one of a list of `nodes` that `old_row`, if there is one, met."""
    conditions = get_list(machine.model, nodes)
    for index in range(len(conditions)):
        node = conditions[index]
        if not holds_for_row(machine, node, row_name, row) and (
            old_row == NULL or holds_for_row(machine, node, row_name, old_row)
        ):
            return True
    return False


@compiled
def assume_invariants(machine: Machine, row_name: int) -> None:
    has_invariants = get_table(machine, row_name).invariants != 0
    row = create_initial_row(machine, row_name) if has_invariants else NULL
    if row != NULL:
        assume_row_invariants(machine, row_name, row)


@compiled
def _find_earlier_row(machine: Machine, row_name: int) -> int:
    """Return the committed row, or `NULL` if the transaction has inserted a new one."""
    effects = get_elements(machine.terms, machine.actor.effects)
    for index in range(len(effects)):
        effect = get_elements(machine.terms, effects[index])
        if effect[2] == row_name and get_payload(effect[1]) & _ChangeFlag.IS_NEW_ROW:
            return NULL
    return read_committed_row(machine, row_name)


@compiled
def judge_changes(machine: Machine) -> None:
    """The actor commits, and its rows are not yet written."""
    store, effects = machine.terms, get_elements(machine.terms, machine.actor.effects)
    for index in range(len(effects)):
        effect = get_elements(store, effects[index])
        closed, row_name = machine.model.steps[get_payload(effect[0])].closed_violations, effect[2]
        machine.transition.is_visible = True
        if get_payload(effect[1]) & _ChangeFlag.IS_ILLEGAL:
            report_violation(machine, Violation.ILLEGAL_TRANSITION, closed)
        write = find_entry(store, machine.actor.writes, row_name)
        if write == NULL or get_element(store, write, 1) == NULL:
            continue
        table, row = get_table(machine, row_name), get_element(store, write, 1)
        old_row = _find_earlier_row(machine, row_name)
        if _breaks_condition(machine, table.invariants, row_name, old_row, row):
            report_violation(machine, Violation.BROKEN_INVARIANT, closed)
        is_polled = machine.model.operations[CHECKED_OPERATION].polled_table != NONE
        is_owed = (old_row == NULL or is_polled) and table.final_conditions != 0
        if is_owed or _breaks_condition(machine, table.final_conditions, row_name, old_row, row):
            cell_index = find_cell_of(machine.dictionary, CellKind.OWED_ROWS, NULL)
            write_cell(
                machine, cell_index, add_member(store, read_cell(machine, cell_index), row_name)
            )


@compiled
def has_unfinished_row(machine: Machine) -> bool:
    owed_rows = read_cell(machine, find_cell_of(machine.dictionary, CellKind.OWED_ROWS, NULL))
    names = get_elements(machine.terms, owed_rows)
    for index in range(len(names)):
        table, row = get_table(machine, names[index]), read_committed_row(machine, names[index])
        is_open = row != NULL and not has_bit(table.closed_violations, Violation.UNFINISHED_ROW)
        if is_open and _breaks_condition(machine, table.final_conditions, names[index], NULL, row):
            return True
    return False
