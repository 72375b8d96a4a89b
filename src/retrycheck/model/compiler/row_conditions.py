"""Compile conditions that depend on one row alone."""

from retrycheck.model.compiler.expression_parser import ExpressionParser
from retrycheck.model.compiler.scopes import Definition, Scope
from retrycheck.model.compiler.value_types import get_value_type
from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import Expression
from retrycheck.model.syntax.nodes import Node, get_items, is_null
from retrycheck.model.syntax.reader import NodeReader


def compile_row_conditions(
    reader: NodeReader, node: Node | None, columns: dict[str, FieldType], role: str
) -> tuple[Expression, ...]:
    """Compile one condition or a list of them. `role` describes them in messages."""
    if node is None:
        return ()
    items = get_items(node)
    if is_null(node) or not reader.check_item_count(node, len(items)):
        items = items[:1] or [node]
    return tuple(compile_row_condition(reader, item, columns, role) for item in items)


def compile_row_condition(
    reader: NodeReader,
    node: Node,
    columns: dict[str, FieldType],
    role: str,
    *,
    allows_expired: bool = False,
) -> Expression:
    parser = ExpressionParser(reader, Scope({}, has_input=False))
    row = Definition("row", columns={name: get_value_type(item) for name, item in columns.items()})
    condition = parser.compile_condition(node, row)
    parser.check_functions(node, condition, role, allows_expired=allows_expired)
    return condition
