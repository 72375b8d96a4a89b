"""Compile the declarations that refer to no others: messages, externals, tables and bounds."""

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.field_types import (
    check_literal_count,
    compile_column_value,
    compile_field_type,
    compile_list_type,
    read_typed_names,
)
from retrycheck.model.declarations import External, FieldType, Message, Table
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.lists import build_message, get_scalar_fields
from retrycheck.model.syntax.nodes import MappingNode, Node, get_entries, get_items
from retrycheck.model.syntax.reader import NodeReader, quote_text
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Scalar


def compile_message(reader: NodeReader, node: Node, record: grammar.Record) -> Message | None:
    """Return the topic or request at `node`, or `None` if its fields are invalid."""
    error_count = len(reader.diagnostics)
    entries = reader.read_record(node, record)
    scalars, lists = {}, {}
    for name, item in read_typed_names(reader, entries.get("fields"), "field").items():
        if "list_of" in get_entries(item):
            lists[name] = compile_list_type(reader, item)
        else:
            scalars[name] = compile_field_type(reader, item, grammar.FIELD_KINDS)
    if len(reader.diagnostics) > error_count:
        return None
    message = build_message(scalars, lists, (), DEFAULT_ITEM_COUNT)
    return replace(message, identity=read_field_names(reader, entries["identity"], message))


def read_open(reader: NodeReader, node: Node | None) -> bool | None:
    """Return the `open` of the topic or request at `node`, or `None` if it has none."""
    value = get_entries(node).get("open")
    return None if value is None else reader.read_boolean(value)


def read_field_names(reader: NodeReader, node: Node, message: Message | None) -> tuple[str, ...]:
    """Return a list of names, and check each against `message`, unless that is `None`."""
    names = reader.read_names(node)
    for name, item in names.items():
        if message is not None:
            check_key_field(reader, item, name, message, "a field of the input")
    return tuple(names)


def check_key_field(
    reader: NodeReader, source: Node | Location, name: str, message: Message, noun: str
) -> None:
    """Report `name` unless it is a field of `message` that a key or an identity can have."""
    if name in message.lists:
        text = f"the list `{name}` cannot be part of a key or an identity"
        reader.report(source, "type-mismatch", text, "use a field that has one value")
    elif name not in (fields := get_scalar_fields(message)):
        reader.report_unknown_name(source, noun, name, fields)


def compile_external(reader: NodeReader, node: Node) -> External | None:
    error_count = len(reader.diagnostics)
    entries = reader.read_record(node, grammar.EXTERNAL)
    external = External(
        reader.read_choice(entries.get("idempotency"), grammar.EXTERNAL_IDEMPOTENCY),
        tuple(reader.read_names(entries.get("outcomes"))) or ("ok",),
        tuple(reader.read_names(entries.get("transient_outcomes"), allow_empty=True)),
        reader.read_name(entries.get("on_duplicate")) or None,
        tuple(sorted(reader.read_names(entries.get("failed_outcomes"), allow_empty=True))),
        reader.read_optional_choice(entries.get("on_mismatch"), grammar.ON_MISMATCH),
        _read_retention(reader, entries),
        reader.read_name(entries.get("renamed_from")) or None,
        tuple(sorted(reader.read_names(entries.get("unique_results"), allow_empty=True))),
    )
    if len(reader.diagnostics) == error_count:
        _check_external(reader, entries, external)
    return external if len(reader.diagnostics) == error_count else None


def compile_table(reader: NodeReader, node: Node) -> tuple[Table, dict[str, FieldType]] | None:
    """Return the table and the types of the key columns that `columns` lists, if it is valid."""
    error_count = len(reader.diagnostics)
    entries = reader.read_record(node, grammar.TABLE)
    key = reader.read_names(entries.get("key"))
    for name, item in key.items():
        reader.check_identifier(name, item, "a column")
    columns = {
        name: compile_field_type(reader, item, grammar.COLUMN_KINDS)
        for name, item in read_typed_names(reader, entries.get("columns"), "column").items()
    }
    for name in (name for name, type_ in columns.items() if type_.is_message_identifier):
        message = f"the column `{name}` cannot have the namespace `messages`"
        hint = "give it a namespace of its own"
        reader.report(get_entries(entries["columns"])[name], "invalid-value", message, hint)
    key_types = {name: columns.pop(name) for name in key if name in columns}
    for name, key_type in key_types.items():
        if key_type.optional:
            message, hint = f"the key column `{name}` cannot be optional", "remove `optional`"
            reader.report(get_entries(entries["columns"])[name], "invalid-value", message, hint)
    has_valid_columns = len(reader.diagnostics) == error_count
    initial = entries.get("initial")
    lists_values = isinstance(initial, MappingNode)
    table = Table(
        tuple(key),
        columns,
        "present" if lists_values else reader.read_choice(initial, grammar.INITIAL, "or a mapping"),
        _compile_initial_values(reader, initial, columns) if has_valid_columns else {},
        reader.read_boolean(entries.get("unique"), default=True),
        reader.read_boolean(entries.get("bookkeeping")),
        _read_retention(reader, entries),
        renamed_from=reader.read_name(entries.get("renamed_from")) or None,
    )
    return (table, key_types) if has_valid_columns else None


def compile_bounds(
    reader: NodeReader, node: Node | None, record: grammar.Record = grammar.BOUNDS
) -> tuple[dict[str, int], int | None]:
    """Return the bounds of a search that `node` names, and its `items`."""
    if node is None:
        return {}, None
    entries = reader.read_record(node, record)
    bounds = {
        name: reader.read_integer(entries[name], allowed)
        for name, allowed in sorted(grammar.BOUND_RANGES.items())
        if name in entries and name in record.keys
    }
    return bounds, bounds.pop("items", None)


def _read_retention(reader: NodeReader, entries: dict[str, Node]) -> int | None:
    return reader.read_duration(entries["retention"]) if "retention" in entries else None


def _check_external(reader: NodeReader, entries: dict[str, Node], external: External) -> None:
    for option in ("on_mismatch", "retention"):
        if option in entries and external.idempotency != "by_key":
            message = f"`{option}` needs `idempotency: by_key`"
            hint = f"remove `{option}`; an external that stores no keys has no repeats"
            reader.report(entries[option].get_key_location(), "conflicting-keys", message, hint)
    if "outcome" in external.unique_results:
        hint = "name a member that identifies the call, such as `id`"
        reader.report(entries["unique_results"], "invalid-value", "`outcome` is never unique", hint)
    failed = reader.read_names(entries.get("failed_outcomes"), allow_empty=True)
    for name, item in failed.items():
        if name not in external.outcomes:
            message = f"{quote_text(name)} is not one of `outcomes`"
            hint = "list a failed outcome in both `outcomes` and `failed_outcomes`"
            reader.report(item, "unknown-name", message, hint)
    if failed.keys() >= set(external.outcomes):
        message = "every outcome is a failed one, so no call could succeed"
        hint = "add the outcome of a successful call to `outcomes`"
        reader.report(entries["failed_outcomes"], "invalid-value", message, hint)


def _compile_initial_values(
    reader: NodeReader, node: Node | None, columns: dict[str, FieldType]
) -> dict[str, tuple[Scalar, ...]]:
    values = {}
    for name, value_node in sorted(node.entries.items()) if isinstance(node, MappingNode) else ():
        if name not in columns:
            location = value_node.get_key_location()
            reader.report_unknown_name(location, "a column outside the key", name, columns)
        elif check_literal_count(reader, value_node):
            items = get_items(value_node) or [value_node]
            literals = (compile_column_value(reader, item, columns[name]) for item in items)
            values[name] = tuple(dict.fromkeys(literals))
    return values
