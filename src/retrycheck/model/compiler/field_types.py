"""Compile the types of fields and columns, and the literals that declarations list."""

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.value_types import (
    STRING,
    ValueType,
    build_literal_type,
    format_literal,
    get_value_type,
)
from retrycheck.model.declarations import FieldType
from retrycheck.model.lists import WHOLE_ELEMENT, ListType
from retrycheck.model.syntax.nodes import (
    MappingNode,
    Node,
    ScalarNode,
    SequenceNode,
    get_entries,
)
from retrycheck.model.syntax.reader import (
    NodeReader,
    describe_node,
    is_identifier,
    normalize_text,
    quote_text,
)
from retrycheck.schema.values import Scalar

_OTHER_FORMS = "a list of literals, `{int: {min, max}}` or `{optional: <type>}`"
# A mapping with these keys is a type, not the members of an element.
_TYPE_KEYS: tuple[list[str], ...] = ([], ["int"], ["optional"], ["list_of"])
_PLAIN_TYPES = {kind: FieldType(kind) for kind in ("string", "int", "bool", "unique", "sequence")}


def read_typed_names(reader: NodeReader, node: Node | None, noun: str) -> dict[str, Node]:
    """Return the node of the type of each field, column or member, sorted by name."""
    entries = reader.read_mapping(node, f"`{noun}s`")
    if node is None or not reader.check_item_count(node, len(entries)):
        return {}
    for name, type_node in entries.items():
        if not is_identifier(name):
            reader.check_identifier(name, type_node.get_key_location(), f"a {noun}")
    return dict(sorted(entries.items()))


def compile_field_type(reader: NodeReader, node: Node, kinds: grammar.Choice) -> FieldType:
    """A field, a column or a member of a list's elements can have a `namespace`."""
    if "namespace" not in get_entries(node):
        return compile_type(reader, node, kinds)
    entries = reader.read_record(node, grammar.NAMESPACE_TYPE)
    inner = entries.get("type")
    type_ = _PLAIN_TYPES["string"] if inner is None else compile_type(reader, inner, kinds)
    if inner is not None and type_.kind in ("bool", "list"):
        message = "a `namespace` needs a string or an integer, not a Boolean or a list of literals"
        reader.report(inner, "type-mismatch", message, "remove `namespace`")
    return replace(type_, namespace=reader.read_name(entries["namespace"]))


def compile_type(reader: NodeReader, node: Node, kinds: grammar.Choice) -> FieldType:
    if isinstance(node, ScalarNode):
        return _PLAIN_TYPES[reader.read_choice(node, kinds, _OTHER_FORMS)]
    if isinstance(node, SequenceNode):
        return FieldType("list", _compile_literals(reader, node))
    if "int" in node.entries:
        return _compile_range(reader, reader.read_record(node, grammar.RANGE_TYPE)["int"])
    if "optional" in node.entries:
        inner = reader.read_record(node, grammar.OPTIONAL_TYPE)["optional"]
        inner_kinds = tuple(kind for kind in kinds.values if kind in grammar.OPTIONAL_KINDS.values)
        return replace(compile_type(reader, inner, grammar.Choice(inner_kinds)), optional=True)
    message = "this mapping is not a type"
    hint = "write `{int: {min: 1, max: 99}}` or `{optional: string}`"
    if "list_of" in node.entries:
        message = "`list_of` is allowed only as the whole type of a field"
        hint = "keep the elements in a table of their own; an absent list is an empty one"
    elif "namespace" in node.entries:
        message = "`namespace` is allowed only as the whole type of a field, column or member"
        hint = "write `{namespace: orders, type: {optional: string}}`"
    reader.report(node, "invalid-value", message, hint)
    return _PLAIN_TYPES["string"]


def compile_list_type(reader: NodeReader, node: Node) -> ListType:
    """Compile `{list_of: ...}`."""
    entries = reader.read_record(node, grammar.LIST_OF_TYPE)
    element = entries["list_of"]
    nodes = {WHOLE_ELEMENT: element}
    if isinstance(element, MappingNode) and list(element.entries) not in _TYPE_KEYS:
        nodes = read_typed_names(reader, element, "member")
    members = {
        name: compile_field_type(reader, item, grammar.ELEMENT_KINDS)
        for name, item in nodes.items()
    }
    key = reader.read_names(entries.get("key"))
    if key and WHOLE_ELEMENT in members:
        message = "`key` needs elements that have members"
        hint = "write `{list_of: unique}` for elements that differ from each other"
        reader.report(entries["key"].get_key_location(), "conflicting-keys", message, hint)
    else:
        for name in sorted(key.keys() - members.keys()):
            reader.report_unknown_name(key[name], "a member of the elements", name, members)
    return ListType(members, tuple(index for index, name in enumerate(members) if name in key))


def compile_key_literal(reader: NodeReader, text: str, node: Node, value_type: ValueType) -> Scalar:
    """Return the value of `value_type` that `text`, the mapping key of `node`, stands for."""
    location = node.get_key_location()
    members = {format_literal(member): member for member in value_type.members}
    if text in members:
        return members[text]
    value = reader.read_literal(
        ScalarNode(location.file, location.line, location.column, 0, 0, text, "")
    )
    if value is None or value_type.has_member(value):
        return value
    if members:
        message = f"{quote_text(text)} is not in the list {quote_text(', '.join(members))}"
        reader.report(location, "literal-outside-list", message, reader.suggest_name(text, members))
    elif value_type.kinds == STRING.kinds:
        return text
    elif not build_literal_type(value).is_storable(value_type):
        message = f"{quote_text(text)} is not {value_type.describe()}"
        reader.report(location, "type-mismatch", message, "write a literal of that type")
    return value


def check_literal_count(reader: NodeReader, node: Node) -> bool:
    count = len(node.items) if isinstance(node, SequenceNode) else 1
    if count == 0:
        reader.report(node, "invalid-value", "the list of literals is empty", "list one or more")
    return count > 0 and reader.check_item_count(node, count)


def compile_column_value(reader: NodeReader, node: Node, column: FieldType) -> Scalar:
    """Return the literal at `node` as a value of `column`."""
    value = reader.read_literal(node)
    column_type = get_value_type(column)
    if value is None or not isinstance(node, ScalarNode) or column_type.has_member(value):
        return value
    if column.kind == "list":
        members = {format_literal(member): member for member in column.literals}
        text = normalize_text(node.text)
        if text in members:
            return members[text]
        message = f"{describe_node(node)} is not in the list {quote_text(', '.join(members))}"
        reader.report(node, "literal-outside-list", message, reader.suggest_name(text, members))
    elif not build_literal_type(value).is_storable(column_type):
        message = f"{describe_node(node)} is not {column_type.describe()}"
        reader.report(node, "type-mismatch", message, "a quoted value is always a string")
    elif isinstance(value, int) and not _is_in_range(value, column):
        message = f"{describe_node(node)} is outside the range of the column"
        reader.report(node, "invalid-value", message, "correct the value, or `min` and `max`")
    return value


def _is_in_range(value: int, column: FieldType) -> bool:
    return (column.minimum is None or column.minimum <= value) and (
        column.maximum is None or value <= column.maximum
    )


def _compile_range(reader: NodeReader, node: Node) -> FieldType:
    error_count = len(reader.diagnostics)
    entries = reader.read_record(node, grammar.INTEGER_ENDS)
    minimum, maximum = (
        reader.read_integer(entries[end], grammar.INTEGER) if end in entries else None
        for end in ("min", "max")
    )
    field_type = FieldType("int", minimum=minimum, maximum=maximum)
    is_empty = minimum is not None and not _is_in_range(minimum, field_type)
    if is_empty and len(reader.diagnostics) == error_count:
        message = f"the range is empty: `min` is {minimum}, and `max` is {maximum}"
        reader.report(node, "invalid-value", message, "exchange `min` and `max`")
    return field_type


def _compile_literals(reader: NodeReader, node: SequenceNode) -> tuple[Scalar, ...]:
    if not check_literal_count(reader, node):
        return ()
    if len(node.items) == 1 and isinstance(node.items[0], MappingNode):
        message = "a list type lists literals, not a mapping"
        hint = "for a field with several elements, write `{list_of: {<member>: <type>}}`"
        reader.report(node, "invalid-value", message, hint)
        return ()
    literals = tuple(map(reader.read_literal, node.items))
    if len(literals) == 1 and literals[0] in grammar.FIELD_KINDS.values:
        message = f"`[{literals[0]}]` is a type whose only value is the word `{literals[0]}`"
        hint = f"write `{literals[0]}`, or `{{list_of: {literals[0]}}}` for several elements"
        reader.report(node, "ambiguous-word", message, hint)
    elif {bool, int} <= set(map(type, literals)):
        hint = "use words instead of the Booleans"
        reader.report(node, "type-mismatch", "the list mixes Booleans and integers", hint)
    elif len(set(map(format_literal, literals))) < len(literals):
        reader.report(node, "invalid-value", "the list has a literal twice", "remove one")
    return literals
