"""Whether an input can return for some content of the tables.

The answer errs toward "can return": whatever a row, a call or `expired()` decides is taken to go
either way. Only the rows that the operation inserts under its whole identity are followed, and
those that it inserts twice.
"""

from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple, assert_never

from msgspec.structs import replace

from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.model import steps as syntax
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    Unary,
)
from retrycheck.semantics.execution import program as points
from retrycheck.semantics.execution.dataflow import list_point_expressions
from retrycheck.semantics.execution.flatten import build_programs
from retrycheck.semantics.properties.provider_keys import resolve_aliases
from retrycheck.semantics.properties.return_relevance import RelevanceMap
from retrycheck.slices.slices import Slice

_TRUE, _FALSE, _NULL = Constant(True), Constant(False), Constant(None)
# The number of positions beyond one for each point.
MAX_VARIANT_COUNT = 4096

_Key = tuple[Expression, ...]


class ProbeLimitError(Exception):
    """The operation has more than `MAX_VARIANT_COUNT` variants, so the probe has no answer."""


class _Position(NamedTuple):
    """A register holds an expression of the input's fields, or `None` if it can be anything.

    `written_rows` holds the own rows that may exist, and `locks` the enclosing locks.
    `existing_rows` holds the table and key of rows that certainly exist.
    """

    point: int
    registers: tuple[Expression | None, ...]
    written_rows: frozenset[str] = frozenset()
    locks: tuple[tuple[str, _Key | None], ...] = ()
    existing_rows: frozenset[tuple[str, _Key]] = frozenset()


class _Choice(NamedTuple):
    """`first` if `condition` holds, or else `second`. With `None`, either of them."""

    condition: Expression | None
    first: "_Future"
    second: "_Future"


_Future = _Position | _Choice | bool


def create_return_probe(slice_: Slice) -> Slice | None:
    """Return a slice whose operation reads only its input, and fails if the real one must.

    Return `None` if every input can return. Raise `ProbeLimitError` if that is not known.
    """
    steps = _ProbeBuilder(slice_).build_steps()
    if steps is None:
        return None
    return replace(
        slice_, operation=replace(slice_.operation, steps=steps), peers=(), continuations=()
    )


class _ProbeBuilder:
    def __init__(self, slice_: Slice) -> None:
        self._slice = slice_
        self._program = build_programs(slice_)[slice_.operation.name]
        self._nullable_fields = collect_nullable_fields(slice_.operation)
        self._own_keys = dict(self._iter_own_keys())
        inserts = list(self._iter_repeatable_inserts())
        self._repeatable_indexes = {step.index for step in inserts}
        self._relevance = RelevanceMap(
            self._program, self._nullable_fields, {step.table for step in inserts}
        ).by_point
        self._futures: dict[_Position, _Future] = {}
        self._conditions: dict[_Position, Expression] = {}
        self._bindings: dict[Expression, Binding] = {}

    def build_steps(self) -> tuple[syntax.Step, ...] | None:
        root = _Position(self._program.entry_point, (_NULL,) * len(self._program.registers))
        if self._relevance[root.point].returns:
            return None
        pending = [root]
        while pending:
            position = pending[-1]
            if position not in self._futures:
                if len(self._futures) > len(self._program.points) + MAX_VARIANT_COUNT:
                    raise ProbeLimitError(
                        f"whether an input always fails depends on over {MAX_VARIANT_COUNT} "
                        "combinations of bindings"
                    )
                self._futures[position] = self._expand_position(position)
                pending += _iter_positions(self._futures[position])
            elif pending.pop() not in self._conditions:
                self._conditions[position] = self._fold_future(self._futures[position])
        if self._conditions[root] == _TRUE:
            return None
        bindings = tuple((binding.name, value) for value, binding in self._bindings.items())
        failure = syntax.If(1, Unary("not", self._conditions[root]), (syntax.Fail(2, "probe"),))
        return syntax.Let(0, bindings), failure

    def _iter_own_keys(self) -> Iterator[tuple[str, _Key]]:
        operation = self._slice.operation
        identity = set(map(InputField, operation.input.identity))
        for step in self._program.steps:
            if (
                isinstance(step, syntax.Insert)
                and self._slice.tables[step.table].initial != "present"
            ):
                key = tuple(resolve_aliases(operation, part) for part in step.key)
                if identity <= set(key):
                    yield step.table, key

    def _iter_repeatable_inserts(self) -> Iterator[syntax.Insert]:
        """Yield the inserts on whose row a later insert can fail, in tables without a delete.

        Each conditional one doubles the positions, so keys with different literals are no pair.
        """
        operation = self._slice.operation
        operations = (operation, *self._slice.peers)
        steps = (step for each in operations for step in syntax.iter_steps(each.steps))
        deleted_tables = {step.table for step in steps if isinstance(step, syntax.Delete)}
        inserts = [
            step
            for step in self._program.steps
            if isinstance(step, syntax.Insert)
            and step.table not in deleted_tables
            and self._slice.tables[step.table].unique
        ]
        for first, second in combinations(inserts, 2):
            can_fail = first.table == second.table and second.on_conflict == "fail"
            if can_fail and _compare_keys(first.key, second.key) != _FALSE:
                yield first

    def _fold_future(self, future: _Future) -> Expression:
        if isinstance(future, bool):
            return Constant(future)
        if isinstance(future, _Position):
            return self._conditions[future]
        first, second = self._fold_future(future.first), self._fold_future(future.second)
        if first == second:
            return first
        if future.condition is None:
            if _TRUE in (first, second):
                return _TRUE
            value = Binary("or", first, second)
        else:
            otherwise = Binary("and", Unary("not", future.condition), second)
            value = Binary("or", Binary("and", future.condition, first), otherwise)
        return self._bindings.setdefault(value, Binding(f"returns {len(self._bindings)}"))

    def _move(self, position: _Position, point: int) -> _Future:
        """Keep only the state that can decide the result, so that equivalent positions are one."""
        deciding_point, state, returns = self._relevance[point]
        if deciding_point is None:
            return returns
        return _Position(
            point,
            tuple(v if r in state else _NULL for r, v in enumerate(position.registers)),
            position.written_rows & state,
            position.locks,
            frozenset(row for row in position.existing_rows if row[0] in state),
        )

    def _expand_position(self, position: _Position) -> _Future:
        point = self._program.points[position.point]
        future = self._run_point(position, point)
        expressions = list_point_expressions(point)
        if isinstance(point, points.Statement):
            values = point.step.values.values() if isinstance(point.step, syntax.Insert) else ()
            expressions = (*point.step.key, *values)
        for name in sorted(
            {n for expression in expressions for n in self._iter_added_fields(position, expression)}
        ):
            future = _Choice(Binary("==", InputField(name), _NULL), False, future)
        if (handler := self._program.handlers.get(position.point)) is not None:
            # A conflict, which needs no fault, can run the handler.
            caught = _Position(
                0,
                (None,) * len(position.registers),
                position.written_rows,
                position.locks[: handler.lock_count],
            )
            future = _Choice(None, future, self._move(caught, handler.point))
        return future

    def _run_point(self, position: _Position, point: points.Point) -> _Future:
        match point:
            case points.Finish() | points.Abort():
                return isinstance(point, points.Finish)
            case points.Assign():
                value = self._substitute(position, point.expression)
                return self._move(_bind(position, {point.register: value}), point.next_point)
            case points.Branch():
                branches = (
                    self._move(position, each) for each in (point.then_point, point.else_point)
                )
                return self._decide(position, point.step.condition, *branches)
            case points.Aggregate():
                outputs: dict[int | None, Expression | None] = {r: None for r, _ in point.outputs}
                return self._move(_bind(position, outputs), point.next_point)
            case points.Statement():
                return self._run_statement(position, point)
            case points.Send():
                position = _bind(position, dict.fromkeys(register for register, _ in point.members))
                future: _Future = False
                for reply in point.answered_points.values():
                    future = _Choice(None, self._move(position, reply), future)
                return future
            case points.Acquire():
                return self._acquire_lock(position, point)
            case points.Release():
                return self._move(position._replace(locks=position.locks[:-1]), point.next_point)
            case points.Reply() | points.Emit() | points.Commit():
                return point.next_point is not None and self._move(position, point.next_point)
            case _:
                assert_never(point)

    def _run_statement(self, position: _Position, point: points.Statement) -> _Future:
        step = point.step
        key = self._substitute_key(position, step.key)
        is_absent = (
            step.table not in position.written_rows and self._own_keys.get(step.table, ()) == key
        )
        earlier_keys = []
        if isinstance(step, syntax.Insert) and key and not any(map(self._can_be_null, key)):
            if step.on_conflict == "fail":
                earlier_keys = [k for table, k in position.existing_rows if table == step.table]
                if key in earlier_keys:
                    return False
            if step.index in self._repeatable_indexes:
                rows = position.existing_rows | {(step.table, key)}
                position = position._replace(existing_rows=rows)
        outputs: dict[int | None, Expression | None] = {}
        for register, variable in point.outputs:
            is_matched = isinstance(variable, Binding) and isinstance(step, syntax.Insert)
            known = (
                _TRUE if is_matched else _NULL if isinstance(variable, BindingMember) else _FALSE
            )
            outputs[register] = known if is_absent else None
        if isinstance(step, syntax.Insert) and step.table in self._own_keys:
            position = position._replace(written_rows=position.written_rows | {step.table})
        future: _Future = self._move(_bind(position, outputs), point.next_point)
        for earlier_key in sorted(earlier_keys, key=repr):
            if (is_equal := _compare_keys(key or (), earlier_key)) != _FALSE:
                future = _Choice(is_equal, False, future)
        return future

    def _acquire_lock(self, position: _Position, point: points.Acquire) -> _Future:
        """Locks are not reentrant, so an attempt that holds the lock finds it busy."""
        key = self._substitute_key(position, point.step.key)
        inside = position._replace(locks=(*position.locks, (point.step.name, key)))
        future: _Future = self._move(inside, point.next_point)
        busy = point.busy_point is not None and self._move(position, point.busy_point)
        for name, held_key in position.locks:
            if name == point.step.name and key is not None and held_key is not None:
                is_held = _compare_keys(key, held_key)
                future = _Choice(is_held, busy, future) if len(key) == len(held_key) else future
        return future if point.busy_point is None else _Choice(None, future, busy)

    def _decide(
        self, position: _Position, condition: Expression, if_true: _Future, if_false: _Future
    ) -> _Future:
        match condition:
            case Unary("not", operand):
                return self._decide(position, operand, if_false, if_true)
            case Binary("and", left, right):
                rest = self._decide(position, right, if_true, if_false)
                return self._decide(position, left, rest, if_false)
            case Binary("or", left, right):
                rest = self._decide(position, right, if_true, if_false)
                return self._decide(position, left, if_true, rest)
        value = self._substitute(position, condition)
        if isinstance(value, Constant):
            return if_true if value.value is True else if_false
        return _Choice(value, if_true, if_false)

    def _substitute_key(self, position: _Position, key: _Key) -> _Key | None:
        parts = tuple(self._substitute(position, part) for part in key)
        return None if None in parts else tuple(part for part in parts if part is not None)

    def _substitute(self, position: _Position, expression: Expression) -> Expression | None:
        """Return `expression` in terms of the input, or `None`. The result cannot fail."""
        match expression:
            case Constant() | InputField():
                return expression
            case Binding() | BindingMember() | Exists():
                value = position.registers[self._program.registers[expression]]
                return _FALSE if isinstance(expression, Exists) and value == _NULL else value
            case Unary(operator, operand):
                inner = self._substitute(position, operand)
                is_safe = inner is not None and (operator == "not" or not self._can_be_null(inner))
                return Unary(operator, inner) if inner is not None and is_safe else None
            case Binary(operator, left, right):
                first, second = self._substitute(position, left), self._substitute(position, right)
                if first is None or second is None:
                    return None
                if (
                    operator in ("==", "!=")
                    and isinstance(first, Constant)
                    and isinstance(second, Constant)
                ):
                    return Constant((repr(first) == repr(second)) == (operator == "=="))
                can_fail = operator in ("+", "-") and any(map(self._can_be_null, (first, second)))
                return None if can_fail else replace(expression, left=first, right=second)
        return None

    def _can_be_null(self, value: Expression) -> bool:
        return value == _NULL or (
            isinstance(value, InputField) and value.name in self._nullable_fields
        )

    def _iter_added_fields(self, position: _Position, expression: Expression) -> Iterator[str]:
        """Yield the fields whose `null` fails `expression`, as it always computes with them."""
        if isinstance(expression, Unary | Binary):
            operands = (
                (expression.operand,)
                if isinstance(expression, Unary)
                else (expression.left, expression.right)
            )
            for operand in operands[:1] if expression.operator in ("and", "or") else operands:
                value = self._substitute(position, operand)
                is_added = expression.operator in ("+", "-") and isinstance(value, InputField)
                if is_added and isinstance(value, InputField) and self._can_be_null(value):
                    yield value.name
                yield from self._iter_added_fields(position, operand)


def _compare_keys(key: _Key, other_key: _Key) -> Expression:
    """Return the condition that two keys are equal and have no `null`."""
    condition: Expression = _TRUE
    for part, other in zip(key, other_key, strict=False):
        if isinstance(part, Constant) and isinstance(other, Constant) and part != other:
            return _FALSE
        is_equal = Binary("and", Binary("==", part, other), Binary("!=", part, _NULL))
        condition = Binary("and", condition, is_equal)
    return condition


def _bind(position: _Position, values: dict[int | None, Expression | None]) -> _Position:
    registers = tuple(values.get(index, old) for index, old in enumerate(position.registers))
    return position._replace(registers=registers)


def _iter_positions(future: _Future) -> Iterator[_Position]:
    if isinstance(future, _Position):
        yield future
    elif isinstance(future, _Choice):
        yield from _iter_positions(future.first)
        yield from _iter_positions(future.second)
