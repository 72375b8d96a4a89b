"""Compile the conditions on the rows of a table: its assertions, and the `poll` of an operation.

Both can use key columns, whose types follow from the steps, so they are compiled after those.
"""

import itertools
import json

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.contexts import ServiceContext, TableTypes
from retrycheck.model.compiler.field_types import compile_column_value, compile_key_literal
from retrycheck.model.compiler.initial_rows import iter_excluded_values
from retrycheck.model.compiler.row_conditions import compile_row_condition, compile_row_conditions
from retrycheck.model.compiler.value_types import get_value_type
from retrycheck.model.declarations import FieldType, Message, Poll, Table, Transition
from retrycheck.model.syntax.nodes import Node, ScalarNode, get_entries, get_items, is_null
from retrycheck.model.syntax.reader import NodeReader

_ASSERTIONS = ("invariant", "transitions", "final_state")


def add_assertions(context: ServiceContext, name: str, types: TableTypes, node: Node) -> Table:
    """Return the table with the `invariant`, `transitions` and `final_state` at `node`."""
    entries = get_entries(node)
    if entries.keys().isdisjoint(_ASSERTIONS):
        return types.table
    reader = context.reader
    columns = context.infer_row_types(name, types)
    error_count = len(reader.diagnostics)
    conditions = {
        option: compile_row_conditions(reader, entries.get(option), columns, f"`{option}`")
        for option in ("invariant", "final_state")
    }
    transitions = {}
    for column, item in sorted(
        reader.read_mapping(entries.get("transitions"), "`transitions`").items()
    ):
        if column in types.table.columns:
            transitions[column] = _compile_transitions(reader, item, types.table.columns[column])
        else:
            noun = "a column outside the key"
            reader.report_unknown_name(item.get_key_location(), noun, column, types.table.columns)
    table = replace(types.table, transitions=transitions, **conditions)
    if table.initial_values and table.invariant and len(reader.diagnostics) == error_count:
        _check_initial_values(reader, table, entries["initial"])
    return table


def _check_initial_values(reader: NodeReader, table: Table, node: Node) -> None:
    """No search starts from a row that breaks `invariant`, so its proofs would be vacuous."""
    for column, value in itertools.islice(iter_excluded_values(table), 1):
        message = f"a row whose `{column}` is {json.dumps(value)} breaks `invariant`"
        hint = "correct `initial` or `invariant`: every initial row must meet it"
        reader.report(get_entries(node)[column], "conflicting-keys", message, hint)


def compile_poll(context: ServiceContext, node: Node) -> tuple[Poll, Message | None]:
    """Return the `poll` at `node`, and the polled row as an input if the table is valid."""
    reader = context.reader
    if isinstance(node, ScalarNode) and not is_null(node):
        hint = f"write `poll: {{table: {node.text}, where: <condition>}}`"
        reader.report(node, "invalid-value", "`poll` must be a mapping", hint)
        return Poll(""), None
    entries = reader.read_record(node, grammar.POLL)
    name, types = context.find_table(entries["table"]) if "table" in entries else ("", None)
    if types is None:
        return Poll(name), None
    if not types.table.unique:
        message = f"`poll` needs a unique key, and `{name}` has `unique: false`"
        hint = "add a key column that tells the rows apart, and remove `unique: false`"
        reader.report(entries["table"], "conflicting-keys", message, hint)
    columns = context.infer_row_types(name, types)
    where, abandoned = (
        compile_row_condition(
            reader,
            entries[option],
            columns,
            f"the `{option}` of `poll`",
            allows_expired=option == "where",
        )
        if option in entries
        else None
        for option in ("where", "abandoned")
    )
    identity = dict.fromkeys(types.table.key)
    for column, item in reader.read_names(entries.get("identity"), allow_empty=True).items():
        if column in columns:
            identity[column] = None
        else:
            reader.report_unknown_name(item, f"a column of `{name}`", column, columns)
    return Poll(name, where, abandoned), Message(columns, tuple(identity))


def _compile_transitions(
    reader: NodeReader, node: Node, column: FieldType
) -> tuple[Transition, ...]:
    transitions: dict[str, Transition] = {}
    for text, item in reader.read_mapping(node, "the `transitions` of a column").items():
        source = compile_key_literal(reader, text, item, get_value_type(column))
        items = get_items(item)
        if repr(source) in transitions:
            message = f"the successors of `{text}` are listed twice"
            reader.report(item.get_key_location(), "duplicate-key", message, "remove one of them")
        elif reader.check_item_count(item, len(items)):
            targets = {
                repr(value): value
                for value in (compile_column_value(reader, target, column) for target in items)
            }
            transitions[repr(source)] = Transition(source, tuple(map(targets.get, sorted(targets))))
    return tuple(transitions[key] for key in sorted(transitions))
