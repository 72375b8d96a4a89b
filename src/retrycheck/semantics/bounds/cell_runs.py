"""Runs an operation abstractly on one cell, with every other value unknown.

A *cell* is one column of a row, or only its presence. A run over-approximates the steps that one
attempt can perform if the cell starts with a given value and no other attempt interferes.
"""

import operator
from collections import defaultdict
from collections.abc import Callable, Iterable
from enum import Enum
from typing import Any, NamedTuple, assert_never

from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    Transaction,
    Update,
    Write,
    get_blocks,
    get_expressions,
    iter_steps,
)
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.semantics.bounds.counters import get_updates

# Beyond this many, the states at one step forget their bindings, and the run is not exact.
MAX_STATE_COUNT = 1024
_ORDERS: dict[str, Callable[[Any, Any], bool]] = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}


class Marker(Enum):
    ABSENT = "absent"  # The row does not exist.
    UNKNOWN = "unknown"  # The row exists, and the column has any value.


class Cell(NamedTuple):
    """`column` is `None` for the presence of the row."""

    table: str
    column: str | None


CellValue = Constant | Marker
_TRUE, _FALSE, _NULL = Constant(True), Constant(False), Constant(None)


class _State(NamedTuple):
    """`bindings` has the expressions whose values follow from the cell."""

    value: CellValue
    bindings: frozenset[tuple[Expression, Constant]] = frozenset()

    def bind_values(self, values: dict[Expression, CellValue]) -> "_State":
        kept = (item for item in self.bindings if item[0] not in values)
        known = ((name, value) for name, value in values.items() if isinstance(value, Constant))
        return _State(self.value, frozenset((*kept, *known)))


class CellRun:
    """`results` maps each step that can be performed to the values that the cell has after it.

    A write is performed only if it matches. Unless the run `is_exact`, it has forgotten bindings,
    and can perform steps that the cell stops.
    """

    def __init__(self, operation: Operation, table: Table, cell: Cell, start: CellValue) -> None:
        self._table, self._cell = table, cell
        self.results = defaultdict[int, set[CellValue]](set)
        keys = {
            step.key
            for step in iter_steps(operation.steps)
            if isinstance(step, TableStatement) and step.table == cell.table
        }
        self._names_other_rows = len(keys) > 1
        self._last_uses = _map_last_uses(operation.steps)
        self.is_exact = True
        self._run_block(operation.steps, {_State(start)})

    def evaluate_contribution(self, step: PrefixRead, value: CellValue) -> CellValue:
        """Return what a row with `value` adds to the result of `step`, or `ABSENT` if nothing."""
        state = _State(value)
        matches = _TRUE if step.where is None else self._evaluate(step.where, state)
        if value == Marker.ABSENT or matches not in (_TRUE, Marker.UNKNOWN):
            return Marker.ABSENT
        return self._evaluate(step.summand or _TRUE, state) if matches == _TRUE else matches

    def _run_block(self, steps: Iterable[Step], states: set[_State]) -> set[_State]:
        for step in steps:
            if len(states) > 1:
                states = {self._drop_dead_bindings(state, step) for state in states}
            if len(states) > MAX_STATE_COUNT:
                states, self.is_exact = {_State(state.value) for state in states}, False
            states = self._run_step(step, states) if states else states
        return states

    def _drop_dead_bindings(self, state: _State, step: Step) -> _State:
        """A path only leads to steps with higher indexes."""
        live = (item for item in state.bindings if self._last_uses.get(item[0], -1) >= step.index)
        return _State(state.value, frozenset(live))

    def _run_step(self, step: Step, states: set[_State]) -> set[_State]:
        match step:
            case If():
                results = [(state, self._evaluate(step.condition, state)) for state in states]
                taken = {state for state, result in results if result in (_TRUE, Marker.UNKNOWN)}
                others = {state for state, result in results if result != _TRUE}
                taken = self._run_block(step.then_steps, taken)
                return taken | self._run_block(step.else_steps, others)
            case Let():
                for name, expression in step.bindings:
                    states = {self._bind_name(state, name, expression) for state in states}
                return states
            case Transaction():
                after = self._run_block(step.steps, states)
                return after | self._run_block(step.on_error, states) if step.on_error else after
            case Lock():
                after = self._run_block(step.steps, states)
                return (
                    after if step.on_busy is None else after | self._run_block(step.on_busy, states)
                )
            case Return() | Fail():
                self.results[step.index].update(state.value for state in states)
                return set()
            case Read() | Insert() | Update() | Delete() if step.table == self._cell.table:
                after = {each for state in states for each in self._run_statement(step, state)}
                if self._names_other_rows:
                    after |= self._run_other_step(step, states)
            case (
                Read()
                | Insert()
                | Update()
                | Delete()
                | PrefixRead()
                | Publish()
                | Call()
                | Lookup()
            ):
                after = self._run_other_step(step, states)
            case _:
                assert_never(step)
        return after.union(*(self._run_block(block, states) for block in get_blocks(step)))

    def _run_other_step(self, step: Step, states: set[_State]) -> set[_State]:
        self.results[step.index].update(state.value for state in states)
        binding = getattr(step, "binding", None)
        return {
            _State(value, frozenset(item for item in bindings if _get_name(item[0]) != binding))
            for value, bindings in states
        }

    def _bind_name(self, state: _State, name: str, expression: Expression) -> _State:
        """A literal is not kept, or each branch that binds one would double the states."""
        is_literal = isinstance(expression, Constant)
        value = Marker.UNKNOWN if is_literal else self._evaluate(expression, state)
        return state.bind_values({Binding(name): value})

    def _run_statement(self, step: TableStatement, state: _State) -> list[_State]:
        exists = state.value != Marker.ABSENT
        if isinstance(step, Read):
            self.results[step.index].add(state.value)
            binding = step.binding or ""
            values: dict[Expression, CellValue] = {
                BindingMember(binding, column): self._read_column(column, state)
                for column in self._table.columns
            }
            return [state.bind_values({**values, Exists(binding): Constant(exists)})]
        outcomes = self._list_write_outcomes(step, state, exists)
        if matched := [value for value, is_match in outcomes if is_match]:
            self.results[step.index].update(matched)
        return [
            _State(value, state.bindings).bind_values({Binding(step.binding): Constant(is_match)})
            if step.binding
            else _State(value, state.bindings)
            for value, is_match in outcomes
        ]

    def _list_write_outcomes(
        self, step: Write, state: _State, exists: bool
    ) -> list[tuple[CellValue, bool]]:
        """Return the possible values after `step`, each with whether the write matched."""
        column, miss = self._cell.column, (state.value, False)
        if isinstance(step, Insert) and not (exists and self._table.unique):
            value = self._evaluate(step.values.get(column, _NULL), state) if column else None
            return [(value or Marker.UNKNOWN, True)]
        if isinstance(step, Insert) and step.on_conflict != "update":
            return [miss] if step.on_conflict == "ignore" else []
        condition = _TRUE if step.where is None else self._evaluate(step.where, state)
        if not exists or condition not in (_TRUE, Marker.UNKNOWN):
            return [miss]
        result = Marker.ABSENT if isinstance(step, Delete) else state.value
        if column is not None and (expression := get_updates(step).get(column)) is not None:
            result = self._evaluate(expression, state)
        return [(result, True)] if condition == _TRUE else [(result, True), miss]

    def _read_column(self, column: str, state: _State) -> CellValue:
        if state.value == Marker.ABSENT:
            return _NULL
        return state.value if column == self._cell.column else Marker.UNKNOWN

    def _evaluate(self, expression: Expression, state: _State) -> CellValue:
        match expression:
            case Constant():
                return expression
            case RowColumn(name):
                return self._read_column(name, state)
            case Unary("not", operand):
                value = self._evaluate(operand, state)
                return value if value == Marker.UNKNOWN else Constant(value != _TRUE)
            case Binary(symbol, left, right):
                return _apply_operator(symbol, *(self._evaluate(e, state) for e in (left, right)))
        return next((value for name, value in state.bindings if name == expression), Marker.UNKNOWN)


@memoize_by_identity(256)
def _map_last_uses(steps: tuple[Step, ...]) -> dict[Expression, int]:
    """Return the index of the last step that reads each binding."""
    return {
        node: step.index
        for step in iter_steps(steps)
        for node in iter_nodes(get_expressions(step))
        if isinstance(node, Binding | BindingMember | Exists)
    }


def _get_name(expression: Expression) -> str:
    assert isinstance(expression, Binding | BindingMember | Exists)
    return expression.name if isinstance(expression, Binding) else expression.binding


def _apply_operator(symbol: str, left: CellValue, right: CellValue) -> CellValue:
    """A sum is unknown, which keeps the values of a counter finite."""
    if symbol in ("and", "or"):
        deciding = symbol == "or"
        truths = [each == _TRUE for each in (left, right) if each != Marker.UNKNOWN]
        if deciding in truths:
            return Constant(deciding)
        return Constant(not deciding) if len(truths) == 2 else Marker.UNKNOWN
    if not isinstance(left, Constant) or not isinstance(right, Constant):
        return Marker.UNKNOWN
    if symbol in ("==", "!="):
        return Constant((left == right) == (symbol == "=="))
    if symbol in _ORDERS and type(left.value) is type(right.value) is int:
        return Constant(_ORDERS[symbol](left.value, right.value))
    return Marker.UNKNOWN
