"""Reads of all rows under a prefix."""

from retrycheck.search.kernel.cells import CellKind
from retrycheck.search.kernel.enums import ActionKind
from retrycheck.search.kernel.initial_rows import collect_fixed_rows, make_hidden_entry, replace_row
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Output, Point
from retrycheck.search.kernel.tables import get_list
from retrycheck.search.kernel.terms import (
    NULL,
    add_member,
    find_entry,
    find_smallest_hash,
    get_elements,
    remove_member,
    unite_sets,
)
from retrycheck.search.kernel.transitions.expressions import aggregate_rows, evaluate_name
from retrycheck.search.kernel.transitions.invariants import assume_invariants
from retrycheck.search.kernel.transitions.statements import record_statement
from retrycheck.search.kernel.transitions.stored_rows import (
    can_lag,
    read_lagging_row,
    record_prefix_conflict,
)
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    has_table_expired,
    is_running,
    read_committed_row,
    read_global_cell,
)
from retrycheck.search.kernel.values import covers_row, has_null_key, resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def _hides_groups(machine: Machine, point: Point, prefix: int) -> bool:
    """With `initial: any`, a lagging read can miss all rows that it does not list."""
    can_miss = point.is_lagging and machine.model.tables[point.target].has_any_initial_row
    if can_miss and can_lag(machine) and choose_alternative(machine, 2) == 1:
        machine.transition.action_kind, machine.transition.action_index = ActionKind.LAG, 0
        return True
    return has_table_expired(machine, prefix)


@compiled
def _collect_rows(machine: Machine, point: Point, prefix: int) -> int:
    """Return the set of (name, row) of the fixed and changed rows that the actor sees."""
    store, attempt, rows = machine.terms, machine.actor, NULL
    if _hides_groups(machine, point, prefix):
        rows = add_member(store, rows, make_hidden_entry(machine))
    names = read_global_cell(machine, CellKind.AGGREGATED_ROWS)
    names = unite_sets(store, names, collect_fixed_rows(machine))
    while names != NULL:
        name = find_smallest_hash(store, names)
        names = remove_member(store, names, name)
        if covers_row(machine, prefix, name):
            assume_invariants(machine, name)
            row = (
                read_lagging_row(machine, name)
                if point.is_lagging
                else read_committed_row(machine, name)
            )
            rows = replace_row(machine, rows, name, row)
    if point.is_lagging:
        return rows
    for replacements in (attempt.overwrites if point.needs_snapshot else 0, attempt.writes):
        entries = get_elements(store, replacements)
        for index in range(len(entries)):
            entry = get_elements(store, entries[index])
            if covers_row(machine, prefix, entry[0]):
                rows = replace_row(machine, rows, entry[0], entry[1])
    return rows


@compiled
def _add_deleted_rows(machine: Machine, prefix: int, rows: int) -> int:
    """PostgreSQL shows a deleted row of the snapshot beside the one that has replaced it."""
    store, overwrites = machine.terms, get_elements(machine.terms, machine.actor.overwrites)
    for index in range(len(overwrites)):
        entry = get_elements(store, overwrites[index])
        is_replaced = entry[1] != NULL and find_entry(store, machine.actor.writes, entry[0]) != NULL
        if is_replaced and covers_row(machine, prefix, entry[0]):
            rows = add_member(store, rows, overwrites[index])
    return rows


@compiled
def run_prefix_read(machine: Machine, point: Point) -> None:
    attempt, transition = machine.actor, machine.transition
    prefix, rows = evaluate_name(machine, CellKind.ROW, point.target, point.key), NULL
    if not is_running(machine):
        return
    transition.has_null_key, transition.is_visible = has_null_key(machine, prefix), True
    if not transition.has_null_key:
        prefix = resolve_name(machine, prefix, True)
        rows = _collect_rows(machine, point, prefix)
        record_prefix_conflict(machine, prefix, False)
    counted = _add_deleted_rows(machine, prefix, rows) if point.follows_reinsert else rows
    aggregate_rows(machine, point.step, prefix, counted, Output.COUNT)  # Its condition can fail.
    outputs = get_list(machine.model, point.outputs)
    for index in range(0, len(outputs) * is_running(machine), 2):
        value = aggregate_rows(machine, point.step, prefix, counted, outputs[index + 1])
        attempt.registers[outputs[index]] = value
    transition.row_name, transition.row = prefix, rows
    if is_running(machine):
        record_statement(machine, point, False, not transition.has_null_key)
