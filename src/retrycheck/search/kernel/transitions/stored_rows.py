"""The committed value of a row, with what the state remembers of its past.

A *version* is a row before a commit, the row after it, the commit's input, and the row's name.
"""

from retrycheck.search.kernel.accessors import get_table, uses_reduction
from retrycheck.search.kernel.cells import KEY_ELEMENT, CellKind, find_cell, find_cell_of
from retrycheck.search.kernel.enums import ActionKind
from retrycheck.search.kernel.initial_rows import create_initial_row
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import NONE, Monitor, Reduction
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TermKind,
    add_member,
    append_element,
    find_entry,
    get_element,
    get_elements,
    make_pair,
    make_triple,
    pop_term,
    push_operand,
    remove_member,
)
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    find_input_cell,
    has_table_expired,
    have_faults_stopped,
    read_cell,
    read_committed_row,
    read_global_cell,
    record_cell_access,
    write_cell,
    write_global_cell,
)
from retrycheck.search.kernel.values import are_equal, resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def _remember_counter_row(machine: Machine, row_name: int, row: int) -> None:
    """Keep the row as it was when the failure counts last started, if `row` differs from that."""
    store = machine.terms
    cell_index = find_cell_of(machine.dictionary, CellKind.COUNTER_ROWS, NULL)
    entries = read_cell(machine, cell_index)
    entry = find_entry(store, entries, row_name)
    if entry == NULL:
        entry = make_pair(store, row_name, read_committed_row(machine, row_name))
    entries = remove_member(store, entries, entry)
    if get_element(store, entry, 1) != row:  # Equal values in other words only cost a state.
        entries = add_member(store, entries, entry)
    write_cell(machine, cell_index, entries)


@compiled
def set_retainer(machine: Machine, name: int, retainer: int) -> None:
    """Let the row or application `name` expire with those of one input, or with `NONE` never."""
    for input_index in range(machine.scenario.input_count):
        cell_index = find_input_cell(machine, CellKind.RETAINED, input_index)
        names = remove_member(machine.terms, read_cell(machine, cell_index), name)
        names = add_member(machine.terms, names, name) if input_index == retainer else names
        write_cell(machine, cell_index, names)


@compiled
def record_prefix_conflict(machine: Machine, name: int, is_change: bool) -> None:
    """For independence, a row or prefix conflicts with all that the shortest read can cover."""
    if uses_reduction(machine, Reduction.INDEPENDENCE):
        length = KEY_ELEMENT + get_table(machine, name).shortest_prefix_length
        for index in range(length):
            push_operand(machine.terms, get_element(machine.terms, name, index))
        prefix = resolve_name(machine, pop_term(machine.terms, TermKind.TUPLE, length), True)
        record_cell_access(machine, find_cell(machine.dictionary, prefix), is_change)


@compiled
def _has_row_history(machine: Machine, row_name: int) -> bool:
    """Return whether a prefix read can see more of a row than its cell tells."""
    if not get_table(machine, row_name).is_lagging:
        return has_table_expired(machine, row_name)
    versions = read_cell(machine, find_cell_of(machine.dictionary, CellKind.VERSIONS, row_name))
    return versions != NULL or has_table_expired(machine, row_name)


@compiled
def store_row(machine: Machine, row_name: int, row: int, writer: int) -> None:
    """Make `row` the committed one. `writer` is its input, or `NULL` if the row has expired."""
    store, table = machine.terms, get_table(machine, row_name)
    if table.counter_limits != 0 and have_faults_stopped(machine):
        _remember_counter_row(machine, row_name, row)
    if table.is_lagging and not are_equal(machine, read_committed_row(machine, row_name), row):
        cell_index = find_cell_of(machine.dictionary, CellKind.VERSIONS, row_name)
        version = make_triple(store, read_committed_row(machine, row_name), row, writer)
        version = append_element(store, version, row_name)
        write_cell(
            machine, cell_index, append_element(store, read_cell(machine, cell_index), version)
        )
    if table.is_polled and not are_equal(machine, read_committed_row(machine, row_name), row):
        change = make_pair(store, row_name, read_committed_row(machine, row_name))
        machine.transition.changed_rows = add_member(store, machine.transition.changed_rows, change)
    if table.is_retained and row == NULL:
        set_retainer(machine, row_name, NONE)
    if table.is_aggregated:
        names = remove_member(store, read_global_cell(machine, CellKind.AGGREGATED_ROWS), row_name)
        if row != create_initial_row(machine, row_name) or _has_row_history(machine, row_name):
            names = add_member(store, names, row_name)
        write_global_cell(machine, CellKind.AGGREGATED_ROWS, names)
        record_prefix_conflict(machine, row_name, True)
    stored = FALSE if row == NULL else row
    if row == create_initial_row(machine, row_name):
        stored = NULL
    write_cell(machine, find_cell(machine.dictionary, row_name), stored)


@compiled
def can_lag(machine: Machine) -> bool:
    is_serial = machine.scenario.is_baseline and machine.model.monitor == Monitor.RECOVERABILITY
    return not (is_serial or have_faults_stopped(machine))


@compiled
def read_lagging_row(machine: Machine, row_name: int) -> int:
    """Choose between `step` and each `lag`, and set `Transition.missed_versions`."""
    store, transition, row = (
        machine.terms,
        machine.transition,
        read_committed_row(machine, row_name),
    )
    if not can_lag(machine):
        return row
    cell_index = find_cell_of(machine.dictionary, CellKind.VERSIONS, row_name)
    versions = get_elements(store, read_cell(machine, cell_index))
    can_miss_creation = (
        get_table(machine, row_name).can_lack_initial_row
        and create_initial_row(machine, row_name) != NULL
    )
    missed_count = choose_alternative(machine, 1 + len(versions) + can_miss_creation)
    if missed_count == 0:
        return row
    transition.action_kind, transition.action_index = ActionKind.LAG, missed_count - 1
    for index in range(max(len(versions) - missed_count, 0), len(versions)):
        transition.missed_versions = append_element(
            store, transition.missed_versions, versions[index]
        )
    if missed_count > len(versions):
        return NULL
    return get_element(store, versions[len(versions) - missed_count], 0)
