"""The values at which a guarded update misses for good: see `reductions/final_misses.py`."""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.graphs import iter_components
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expression,
    RowColumn,
    Unary,
    iter_subexpressions,
)
from retrycheck.model.steps import Delete, Update, Write, iter_steps
from retrycheck.schema.values import Scalar
from retrycheck.search.lowering.private_calls import can_move_steps
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.checks import Checks, list_operations
from retrycheck.semantics.properties.partial_paths import decide_condition
from retrycheck.slices.slices import Slice

# These cannot fail.
_TOTAL_OPERATORS = ("==", "!=", "and", "or", "not")


class FinalMiss(NamedTuple):
    column: str
    values: list[Scalar]


class FinalMisses:
    """Follows the literals that the updates of a slice assign to a column."""

    def __init__(self, slice_: Slice, checks: Checks) -> None:
        self._slice = slice_
        self._is_covered = can_move_steps(slice_, checks)
        self._later_values: dict[tuple[str, str], dict[Scalar, set[Scalar]]] = {}

    def find_final_miss(self, operation: Operation, step: Update) -> FinalMiss | None:
        """Return the values from which no writes lead to one that `step.where` admits."""
        if not self._is_covered or (column := _find_tested_column(step.where)) is None:
            return None
        if (step.table, column) not in self._later_values:
            self._later_values[step.table, column] = self._map_later_values(step.table, column)
        later_values = self._later_values[step.table, column]
        matching = {value for value in later_values if _may_match(operation, step, column, value)}
        values = [value for value, later in later_values.items() if matching.isdisjoint(later)]
        return FinalMiss(column, values) if values else None

    def _map_later_values(self, table_name: str, column: str) -> dict[Scalar, set[Scalar]]:
        """Map each value to all that a row can have from then on. Rows must never vanish."""
        table, writes = self._slice.tables[table_name], list(self._iter_writes(table_name))
        if column not in table.columns or not table.unique or table.retention is not None:
            return {}
        if any(isinstance(step, Delete) for _, step in writes):
            return {}
        moves: list[tuple[Operation, Write, Scalar]] = []
        for operation, step in writes:
            match get_updates(step).get(column):
                case Constant(str() | bool() as value):
                    moves.append((operation, step, value))
                case None:
                    pass
                case _:
                    return {}
        successors = {
            source: [
                t for operation, step, t in moves if _may_match(operation, step, column, source)
            ]
            for _, _, source in moves
        }
        later_values: dict[Scalar, set[Scalar]] = {}
        for component in iter_components(successors, successors.__getitem__):
            reached = (later_values.get(t, ()) for source in component for t in successors[source])
            later_values |= dict.fromkeys(component, set(component).union(*reached))
        return later_values

    def _iter_writes(self, table_name: str) -> Iterator[tuple[Operation, Write]]:
        for operation in list_operations(self._slice):
            for step in iter_steps(operation.steps):
                if isinstance(step, Write) and step.table == table_name:
                    yield operation, step


def _find_tested_column(condition: Expression | None) -> str | None:
    """Return the column if `condition` only compares it with literals."""
    nodes = () if condition is None else iter_subexpressions(condition)
    variables = {
        node
        for node in nodes
        if not isinstance(node, Constant)
        if not (isinstance(node, Binary | Unary) and node.operator in _TOTAL_OPERATORS)
    }
    variable = variables.pop() if len(variables) == 1 else None
    return variable.name if isinstance(variable, RowColumn) else None


def _may_match(operation: Operation, step: Write, column: str, value: Scalar) -> bool:
    known: dict[Expression, Expression] = {RowColumn(column): Constant(value)}
    return decide_condition(operation, step.where, known) is not False
