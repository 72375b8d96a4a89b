"""The executed steps that an attempt remembers, and the cells that they follow.

In this package a *cell* is the pair of the name of a row and a position: 0 for its existence, and
n for its nth column. A *change* is the triple of an input, a cell and its new value.
"""

from enum import IntEnum

from retrycheck.search.kernel.accessors import get_table, is_in_snapshot
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.initial_rows import find_grouped_row, replace_row
from retrycheck.search.kernel.machine import Attempt, Machine
from retrycheck.search.kernel.tables import is_listed
from retrycheck.search.kernel.terms import (
    NULL,
    TRUE,
    TermKind,
    TermStore,
    add_member,
    append_element,
    find_entry,
    get_element,
    get_elements,
    get_payload,
    has_member,
    make_boolean,
    make_number,
    make_pair,
    pop_term,
    push_operand,
    put_entry,
    replace_element,
)
from retrycheck.search.kernel.values import covers_row
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import Abort, abort, compiled
from retrycheck.search.native.records import Vector

EXISTENCE = 0


class Visit(IntEnum):
    """The elements of a visit, as in the interpreter. `CURRENT_CELLS` is a set of (cell, value).

    For a prefix read, `ROW_NAME` is the prefix, and `ROW` is a set of (name, row).
    """

    STEP = 0
    ROW_NAME = 1
    ROW = 2
    IS_TRUE = 3
    EXPIRED_BITS = 4
    CURRENT_CELLS = 5
    CHANGERS = 6
    FROZEN_CELLS = 7


@compiled
def make_visit(
    store: TermStore, step_index: int, row_name: int, row: int, is_true: bool, expired_bits: int
) -> int:
    elements = (
        make_number(step_index),
        row_name,
        row,
        make_boolean(is_true),
        make_number(expired_bits),
    )
    for element in elements:
        push_operand(store, element)
    for _ in range(Visit.CURRENT_CELLS, Visit.FROZEN_CELLS + 1):
        push_operand(store, NULL)
    return pop_term(store, TermKind.TUPLE, Visit.FROZEN_CELLS + 1)


@compiled
def get_visited_step(store: TermStore, visit: int) -> int:
    return get_payload(get_element(store, visit, Visit.STEP))


@compiled
def find_visit(machine: Machine, step_index: int) -> int:
    """Return the actor's visit of a step, or `NULL`."""
    return find_entry(machine.terms, machine.actor.visits, make_number(step_index))


@compiled
def make_cell(store: TermStore, row_name: int, position: int) -> int:
    return make_pair(store, row_name, make_number(position))


@compiled
def get_cell_value(store: TermStore, row: int, position: int) -> int:
    if row == NULL:
        return NULL
    return TRUE if position == EXISTENCE else get_element(store, row, position - 1)


@compiled
def get_past_cell(machine: Machine, visit: int, position: int) -> int:
    """Return a cell of a read as it was, or as it is if `Transition.uses_current_rows`."""
    store, transition, elements = (
        machine.terms,
        machine.transition,
        get_elements(machine.terms, visit),
    )
    use = make_pair(store, elements[Visit.STEP], make_number(position))
    if transition.uses_current_rows and not has_member(store, transition.kept_cells, use):
        cell = make_cell(store, elements[Visit.ROW_NAME], position)
        entry = find_entry(store, elements[Visit.CURRENT_CELLS], cell)
        if entry != NULL:
            return get_element(store, entry, 1)
    return get_cell_value(store, elements[Visit.ROW], position)


@compiled
def get_past_rows(machine: Machine, visit: int) -> int:
    """Return the rows of a prefix read, like `get_past_cell`."""
    store, elements = machine.terms, get_elements(machine.terms, visit)
    rows, use = elements[Visit.ROW], make_pair(store, elements[Visit.STEP], make_number(EXISTENCE))
    if not machine.transition.uses_current_rows or has_member(
        store, machine.transition.kept_cells, use
    ):
        return rows
    cells = get_elements(store, elements[Visit.CURRENT_CELLS])
    for index in range(len(cells)):
        row_name = get_element(store, get_element(store, cells[index], 0), 0)
        read = find_entry(store, elements[Visit.ROW], row_name)
        old_row = (
            find_grouped_row(machine, rows, row_name)
            if read == NULL
            else get_element(store, read, 1)
        )
        column_count, exists = get_table(machine, row_name).column_count, False
        for position in range(1 + column_count):
            cell = make_cell(store, row_name, position)
            entry = find_entry(store, elements[Visit.CURRENT_CELLS], cell)
            value = (
                get_cell_value(store, old_row, position)
                if entry == NULL
                else get_element(store, entry, 1)
            )
            if position == EXISTENCE:
                exists = value != NULL
            else:
                push_operand(store, value)
        row = pop_term(store, TermKind.TUPLE, column_count)
        rows = replace_row(machine, rows, row_name, row if exists else NULL)
    return rows


@compiled
def apply_cell_change(machine: Machine, visit: int, change: int) -> int:
    """Return `visit` with `change` applied to its current row."""
    store, elements = machine.terms, get_elements(machine.terms, visit)
    used_positions = machine.model.race_steps[get_payload(elements[Visit.STEP])].used_positions
    cell = get_element(store, change, 1)
    position = get_payload(get_element(store, cell, 1))
    if (
        used_positions == 0
        or not covers_row(machine, elements[Visit.ROW_NAME], get_element(store, cell, 0))
        or not (position == EXISTENCE or is_listed(machine.model, used_positions, position))
        or has_member(store, elements[Visit.FROZEN_CELLS], cell)
    ):
        return visit
    entry = make_pair(store, cell, get_element(store, change, 2))
    current_cells = put_entry(store, elements[Visit.CURRENT_CELLS], entry)
    changers = add_member(store, elements[Visit.CHANGERS], get_element(store, change, 0))
    visit = replace_element(store, visit, Visit.CURRENT_CELLS, current_cells)
    return replace_element(store, visit, Visit.CHANGERS, changers)


@compiled
def _append_snapshot_changes(machine: Machine, attempt: Attempt, changes: int) -> None:
    """A pooled search has no budgets, so a commit that repeats can repeat without end."""
    commits = get_elements(machine.terms, attempt.snapshot_changes)
    for index in range(len(commits) if machine.scenario.precision == Precision.POOLED else 0):
        if commits[index] == changes:
            abort(Abort.IMPRECISE)
    attempt.snapshot_changes = append_element(machine.terms, attempt.snapshot_changes, changes)


@compiled
def apply_commit_event(machine: Machine, attempt: Attempt, event: Vector) -> None:
    """`event` has the changes of a commit, and pairs of a changed cell and one not to overwrite."""
    store, changes = machine.terms, get_elements(machine.terms, event[0])
    is_own = get_payload(get_element(store, changes[0], 0)) == attempt.input_index
    if (
        is_own
        or attempt.is_unmonitored
        or not has_bit(machine.scenario.monitored_inputs, attempt.input_index)
    ):
        return
    missed_changes = NULL  # A set, because no order of rows is invariant under symmetry.
    for item in range(len(changes)):
        visits = get_elements(store, attempt.visits)
        for index in range(len(visits)):
            visit = apply_cell_change(machine, visits[index], changes[item])
            attempt.visits = replace_element(store, attempt.visits, index, visit)
        row_name = get_element(store, get_element(store, changes[item], 1), 0)
        if is_in_snapshot(machine, attempt, row_name):
            missed_changes = add_member(store, missed_changes, changes[item])
    if missed_changes != NULL:
        _append_snapshot_changes(machine, attempt, missed_changes)
    pairs = get_elements(store, event[1])
    for item in range(len(pairs)):
        if has_member(store, attempt.assigned_cells, get_element(store, pairs[item], 0)):
            cell = get_element(store, pairs[item], 1)
            attempt.overwritten_cells = add_member(store, attempt.overwritten_cells, cell)
