"""The values of a column that steps use as a status, whether or not its type lists them."""

from collections.abc import Iterable, Iterator

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import Insert, Update, get_expressions, get_step_target
from retrycheck.schema.values import Scalar


def list_column_values(
    operations: Iterable[Operation], name: str, table: Table, column: str | None
) -> tuple[Scalar, ...]:
    """Return the values that the type of `column` of the table `name` lists.

    For a `string`, return those that `initial` names, and that `operations` store or compare.
    """
    if column is None or (type_ := table.columns.get(column)) is None or type_.kind == "bool":
        return True, False
    if type_.kind != "string":
        return type_.literals
    found = (value for each in operations for value in _iter_literals(each, name, column))
    literals = (*table.initial_values.get(column, ()), *found)
    return tuple(dict.fromkeys(value for value in literals if isinstance(value, str)))


def _iter_literals(operation: Operation, table: str, column: str) -> Iterator[Scalar]:
    flow = get_data_flow(operation)
    steps = [step for step in flow.steps if get_step_target(step) == table]
    bindings = (getattr(step, "binding", None) for step in steps)
    cells = {RowColumn(column), *(BindingMember(name, column) for name in bindings if name)}
    values: list[Expression] = []
    for step in (step for step in steps if isinstance(step, Insert | Update)):
        rows = (step.values if isinstance(step, Insert) else {}, step.assignments or {})
        values += (row[column] for row in rows if column in row)
    tests = [e for step in steps for e in get_expressions(step)] + list(flow.tested_expressions)
    for node in flow.iter_nodes(tests if steps else ()):
        if isinstance(node, Binary) and node.operator in ("==", "!=") and node.left in cells:
            values.append(node.right)
    for node in flow.iter_nodes(values):
        if isinstance(node, Constant):
            yield node.value
        elif isinstance(node, InputField):
            yield from operation.input.fields[node.name].literals
