"""What the writes of a slice store in each column, and which columns are counters."""

import threading
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import product
from typing import NamedTuple

from cachetools import LRUCache, cached

from retrycheck.analysis.footprints import Column
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    Unary,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    Insert,
    Let,
    PrefixRead,
    Read,
    Step,
    TableStatement,
    get_expressions,
    iter_steps,
)
from retrycheck.schema.values import Scalar, compute_digest
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.slices.slices import Slice

_COMPARISONS = frozenset(("==", "!=", "<", "<=", ">", ">="))
# Branches can give each name of a sum several definitions. Further combinations are widened.
_MAX_SUM_COUNT = 64

# The names of the columns of each table.
_Columns = dict[str, tuple[str, ...]]


class _Sum(NamedTuple):
    """`constant` plus each operand times its factor. `has_literal` is set if a term was one."""

    constant: int
    operands: tuple[tuple[Column | Expression, int], ...] = ()
    has_literal: bool = False


@dataclass
class ColumnUse:
    """How the steps of a slice write and compare one column.

    `stored_literals` are assigned as they are. `stores_other` is set if a write assigns anything
    else but a step from the column's own value, which goes in one of `directions`, 1 or -1.
    `thresholds` are the values at which a comparison with a literal changes its result.
    """

    stored_literals: list[Scalar] = field(default_factory=list)
    stores_other: bool = False
    directions: set[int] = field(default_factory=set)
    is_set_by_arithmetic: bool = False
    is_compared: bool = False
    thresholds: set[int] = field(default_factory=set)

    def add_use(self, other: "ColumnUse") -> None:
        self.stored_literals += other.stored_literals
        self.stores_other |= other.stores_other
        self.directions |= other.directions
        self.is_set_by_arithmetic |= other.is_set_by_arithmetic
        self.is_compared |= other.is_compared
        self.thresholds |= other.thresholds

    @property
    def is_limited_counter(self) -> bool:
        return bool(self.directions and self.thresholds)


def collect_column_uses(slice_: Slice) -> defaultdict[Column, ColumnUse]:
    uses = defaultdict[Column, ColumnUse](ColumnUse)
    columns = {name: tuple(table.columns) for name, table in slice_.tables.items()}
    for operation in (slice_.operation, *slice_.peers):
        for column, use in _collect_operation_uses(operation, columns).items():
            uses[column].add_use(use)
    return uses


def _compute_key(operation: Operation, columns: _Columns) -> bytes:
    written = [columns[s.table] for s in iter_steps(operation.steps) if isinstance(s, Insert)]
    return compute_digest((operation.poll, operation.steps, operation.input.fields, written))


@cached(LRUCache(256), _compute_key, threading.Lock())
def _collect_operation_uses(operation: Operation, columns: _Columns) -> dict[Column, ColumnUse]:
    """An operation is a peer in many slices, and each check asks several times."""
    uses = defaultdict[Column, ColumnUse](ColumnUse)
    _OperationUses(columns, operation, uses).add_uses()
    return uses


def collect_counter_literals(slice_: Slice) -> dict[Column, frozenset[int]]:
    """Return the thresholds of each counter that a step compares with a literal."""
    uses = collect_column_uses(slice_).items()
    return {column: frozenset(use.thresholds) for column, use in uses if use.is_limited_counter}


class _OperationUses:
    def __init__(
        self, columns: _Columns, operation: Operation, uses: defaultdict[Column, ColumnUse]
    ) -> None:
        self._columns, self._operation, self._uses = columns, operation, uses
        self._read_tables = defaultdict[str | None, list[str]](list)
        # What each name of `let` can stand for, in terms that use no such name.
        self._sums = defaultdict[str, list[_Sum]](list)

    def add_uses(self) -> None:
        if (poll := self._operation.poll) is not None:
            for condition in filter(None, (poll.where, poll.abandoned)):
                self._add_comparisons(condition, poll.table)
        for step in iter_steps(self._operation.steps):
            table = step.table if isinstance(step, TableStatement | PrefixRead) else ""
            for expression in get_expressions(step):
                self._add_comparisons(expression, table)
            for column, value in self._iter_assignments(step):
                self._add_assignment(Column(table, column), value)
            if isinstance(step, Read):
                self._read_tables[step.binding].append(step.table)
            for name, value in step.bindings if isinstance(step, Let) else ():
                sums = dict.fromkeys((*self._sums[name], *self._list_sums(value, table)))
                self._sums[name] = list(sums)

    def _iter_assignments(self, step: Step) -> Iterator[tuple[str, Expression]]:
        if isinstance(step, Insert):
            for column in self._columns[step.table]:
                yield column, step.values.get(column, Constant(None))
        yield from get_updates(step).items()

    def _add_assignment(self, column: Column, value: Expression) -> None:
        use = self._uses[column]
        for total in self._list_sums(value, column.table):
            others = [(operand, factor) for operand, factor in total.operands if operand != column]
            is_arithmetic = len(total.operands) + total.has_literal > 1
            use.is_set_by_arithmetic |= is_arithmetic
            match total.operands:
                case ():
                    use.stored_literals.append(total.constant)
                case ((Constant(literal), 1),):
                    use.stored_literals.append(literal)
                case _ if (column, 1) in total.operands:
                    use.directions |= self._find_directions(total.constant, others)
                case _:
                    use.stores_other = True
                    use.directions |= {-1, 1} if len(others) < len(total.operands) else set()

    def _find_directions(
        self, constant: int, addends: list[tuple[Column | Expression, int]]
    ) -> set[int]:
        directions = {1 if constant > 0 else -1} if constant else set()
        for operand, factor in addends:
            type_ = isinstance(operand, InputField) and self._operation.input.fields[operand.name]
            sign = 1 if factor > 0 else -1
            if not (type_ and type_.maximum is not None and type_.maximum <= 0):
                directions.add(sign)
            if not (type_ and type_.minimum is not None and type_.minimum >= 0):
                directions.add(-sign)
        return directions

    def _add_comparisons(self, expression: Expression, table: str) -> None:
        for node in iter_subexpressions(expression):
            if isinstance(node, Binary) and node.operator in _COMPARISONS:
                for total in self._list_sums(Binary("-", node.left, node.right), table):
                    is_numeric = not any(isinstance(each, Constant) for each, _ in total.operands)
                    for column, factor in total.operands if is_numeric else ():
                        if isinstance(column, Column):
                            self._uses[column].is_compared = True
                            if total.has_literal:
                                self._uses[column].thresholds.add(-total.constant // factor)

    def _list_sums(self, expression: Expression, table: str) -> list[_Sum]:
        """Return a normal form for each combination of the definitions of names."""
        operands: list[Column | Expression] = [expression]
        match expression:
            case Constant(value) if type(value) is int:
                return [_Sum(value, has_literal=True)]
            case Binding(name) if self._sums.get(name):
                return self._sums[name]
            case Unary("-", operand):
                return [_add_sums(_Sum(0), each, -1) for each in self._list_sums(operand, table)]
            case Binary("+" | "-" as operator, left, right):
                pairs = product(self._list_sums(left, table), self._list_sums(right, table))
                sign = 1 if operator == "+" else -1
                sums = list(dict.fromkeys(_add_sums(*pair, sign) for pair in pairs))
                return sums[:_MAX_SUM_COUNT] + _widen_sums(sums[_MAX_SUM_COUNT:], expression)
            case RowColumn(name):
                operands = [Column(table, name)]
            case BindingMember(binding, name) if self._read_tables.get(binding):
                operands = [
                    Column(each, name) for each in dict.fromkeys(self._read_tables[binding])
                ]
            case InputField(name) if self._operation.poll is not None:
                operands = [Column(self._operation.poll.table, name)]
        return [_Sum(0, ((operand, 1),)) for operand in operands]


def _widen_sums(sums: list[_Sum], expression: Expression) -> list[_Sum]:
    """Keep each column of `sums`. The opaque `expression` stands for all their other terms."""
    rest = (expression, 1)
    columns = {item for total in sums for item in total.operands if isinstance(item[0], Column)}
    widened = [_Sum(0, (item, rest), has_literal=True) for item in sorted(columns, key=repr)]
    return [*widened, _Sum(0, (rest,), has_literal=True)] if sums else []


def _add_sums(left: _Sum, right: _Sum, sign: int) -> _Sum:
    factors = dict(left.operands)
    for operand, factor in right.operands:
        factors[operand] = factors.get(operand, 0) + sign * factor
    return _Sum(
        left.constant + sign * right.constant,
        tuple(item for item in factors.items() if item[1]),
        left.has_literal or right.has_literal,
    )
