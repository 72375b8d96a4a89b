"""The initial rows, whose presence and columns are variables of the leaf."""

from retrycheck.search.kernel.accessors import get_operation, get_table, make_fixed_name
from retrycheck.search.kernel.cells import KEY_ELEMENT, TARGET_ELEMENT
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import get_list
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    Tag,
    TermKind,
    add_member,
    find_entry,
    get_element,
    get_payload,
    get_tag,
    has_generated,
    has_member,
    make_number,
    make_pair,
    pop_term,
    push_elements,
    push_operand,
    remove_member,
)
from retrycheck.search.kernel.values import are_equal, has_null_key, resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def _get_initial_value(machine: Machine, row_name: int, column: int) -> int:
    value = machine.scenario.values[column]
    if get_tag(value) != Tag.SYMBOL:
        return value
    push_operand(machine.terms, row_name)
    push_operand(machine.terms, make_number(column))
    return pop_term(machine.terms, TermKind.VARIABLE, 2)


@compiled
def _create_columns(machine: Machine, row_name: int, start: int) -> int:
    column_count = get_table(machine, row_name).column_count
    for column in range(start + 1, start + 1 + column_count):
        push_operand(machine.terms, _get_initial_value(machine, row_name, column))
    return pop_term(machine.terms, TermKind.TUPLE, column_count)


@compiled
def create_initial_row(machine: Machine, row_name: int) -> int:
    """Each row has its own variables, for its presence and for its columns."""
    if has_generated(machine.terms, row_name):
        return NULL
    table = get_payload(get_element(machine.terms, row_name, TARGET_ELEMENT))
    start = machine.valuation.table_columns[table]
    if not are_equal(machine, _get_initial_value(machine, row_name, start), TRUE):
        return NULL
    return _create_columns(machine, row_name, start)


@compiled
def _find_group_start(machine: Machine, name: int, group: int) -> int:
    """A group's columns are its count, its remaining sum, and the key and columns of its row."""
    table = get_table(machine, name)
    start = machine.valuation.table_columns[
        get_payload(get_element(machine.terms, name, TARGET_ELEMENT))
    ]
    return start + 1 + table.column_count + group * (2 + table.key_length + table.column_count)


@compiled
def create_group_totals(machine: Machine, name: int, group: int) -> tuple[int, int]:
    """Return the count of a group (`lowering/other_rows.py`), and the sum of all rows but one."""
    start = _find_group_start(machine, name, group)
    return _get_initial_value(machine, name, start), _get_initial_value(machine, name, start + 1)


@compiled
def create_group_row(machine: Machine, name: int, group: int, prefix: int) -> tuple[int, int]:
    """Return the name and the columns of the one row that a group describes."""
    start, key_length = _find_group_start(machine, name, group), get_table(machine, name).key_length
    for position in range(push_elements(machine.terms, prefix) - KEY_ELEMENT, key_length):
        push_operand(machine.terms, _get_initial_value(machine, name, start + 2 + position))
    row_name = pop_term(machine.terms, TermKind.TUPLE, KEY_ELEMENT + key_length)
    return row_name, _create_columns(machine, name, start + 1 + key_length)


@compiled
def collect_fixed_rows(machine: Machine) -> int:
    """Return the set of the rows of aggregated tables that the inputs of the scenario name."""
    names = NULL
    for index in range(machine.scenario.root_count):
        items = get_list(machine.model, get_operation(machine, index).aggregated_rows)
        for item in range(0, len(items), 2):
            name = make_fixed_name(machine, index, items[item], items[item + 1])
            presence = machine.scenario.values[machine.valuation.table_columns[items[item]]]
            if presence != FALSE and not has_null_key(machine, name):
                names = add_member(machine.terms, names, resolve_name(machine, name, True))
    return names


@compiled
def find_grouped_row(machine: Machine, rows: int, row_name: int) -> int:
    """Return the initial row if the groups of a read that lists `rows` count it, or `NULL`."""
    if has_member(machine.terms, rows, make_hidden_entry(machine)):
        return NULL
    is_fixed = has_member(machine.terms, collect_fixed_rows(machine), row_name)
    return NULL if is_fixed else create_initial_row(machine, row_name)


@compiled
def make_hidden_entry(machine: Machine) -> int:
    """Return the entry among the rows of a prefix read that tells that it sees no group."""
    return make_pair(machine.terms, NULL, NULL)


@compiled
def replace_row(machine: Machine, rows: int, row_name: int, row: int) -> int:
    """Return a set of (name, row) in which the read sees `row`. It omits what the groups imply."""
    store, entry = machine.terms, find_entry(machine.terms, rows, row_name)
    rows = rows if entry == NULL else remove_member(store, rows, entry)
    if row == find_grouped_row(machine, rows, row_name):
        return rows
    return add_member(store, rows, make_pair(store, row_name, row))
