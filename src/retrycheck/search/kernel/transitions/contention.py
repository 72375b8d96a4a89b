"""The keys of `unique: false` tables on which an append has overlapped another transaction.

A *key history* is a pair: whether the key is contended, and the tuple of the rows that it has had.
"""

from retrycheck.search.kernel.accessors import has_alternatives
from retrycheck.search.kernel.cells import CellKind, find_cell_of
from retrycheck.search.kernel.enums import ActionKind
from retrycheck.search.kernel.initial_rows import create_initial_row
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point, PointKind
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    append_element,
    find_entry,
    get_element,
    get_elements,
    make_pair,
)
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    count_overlaps,
    read_cell,
    record_row_conflict,
    write_cell,
)
from retrycheck.search.kernel.values import are_equal
from retrycheck.search.native.primitives import compiled


@compiled
def find_key_history(machine: Machine, point: Point) -> int:
    """Return the history of the key as the statement finds it, or `NULL` if none is kept."""
    store, row_name = machine.terms, machine.transition.row_name
    limit = machine.model.tables[point.target].contention_limit
    if limit == 0 or not has_alternatives(machine) or machine.transition.has_null_key:
        return NULL
    history = read_cell(machine, find_cell_of(machine.dictionary, CellKind.KEY_HISTORY, row_name))
    if history == NULL:
        rows = append_element(store, NULL, create_initial_row(machine, row_name))
        history = make_pair(store, FALSE, rows)
    if point.kind == PointKind.READ and not point.is_for_update:
        return history
    record_row_conflict(machine, row_name)
    is_outdated = limit == 1 and find_entry(store, machine.actor.overwrites, row_name) != NULL
    if is_outdated or count_overlaps(machine, row_name, point.kind == PointKind.INSERT) >= limit:
        return make_pair(store, TRUE, get_element(store, history, 1))
    return history


@compiled
def choose_other_row(machine: Machine, point: Point, history: int) -> bool:
    """Choose between `step` and each `other_row`, which sets `Transition.row`."""
    transition, elements = machine.transition, get_elements(machine.terms, history)
    if history == NULL or elements[0] == FALSE or point.kind == PointKind.INSERT:
        return False
    rows = get_elements(machine.terms, elements[1])
    choice = choose_alternative(
        machine, 1 + len(rows) * (transition.action_kind == ActionKind.STEP)
    )
    if choice > 0:
        transition.action_kind, transition.action_index = ActionKind.OTHER_ROW, choice - 1
        transition.row = rows[choice - 1]
    return choice > 0


@compiled
def store_key_history(machine: Machine, history: int, is_match: bool) -> None:
    """If `is_match`, the statement has written `Transition.new_row`."""
    store, transition = machine.terms, machine.transition
    is_contended, rows = get_element(store, history, 0), get_element(store, history, 1)
    earlier_rows = get_elements(store, rows)
    for index in range(len(earlier_rows)):
        is_match = is_match and not are_equal(machine, earlier_rows[index], transition.new_row)
    if is_match:
        rows = append_element(store, rows, transition.new_row)
    if is_match or is_contended == TRUE:
        cell_index = find_cell_of(machine.dictionary, CellKind.KEY_HISTORY, transition.row_name)
        write_cell(machine, cell_index, make_pair(store, is_contended, rows))
