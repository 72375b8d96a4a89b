"""Finds the work that an operation can reach if one field, column or result has a known value."""

import operator
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from retrycheck.model.declarations import Model, Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    Let,
    Lock,
    PrefixRead,
    Read,
    Return,
    Step,
    Transaction,
    Update,
    get_blocks,
)
from retrycheck.rollout.operations import Steps, WorkTarget, get_work_target
from retrycheck.schema.values import Scalar

_ORDERS: dict[str, Callable[[Any, Any], bool]] = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_TRUE, _FALSE, _NULL = Constant(True), Constant(False), Constant(None)

_Values = dict[Expression, Constant]


class Given(NamedTuple):
    """The `member` of each input, of each row of `table`, or of each result of `callee` is `value`.

    A `table` without a `member` has no row.
    """

    member: str
    value: Scalar
    table: str = ""
    callee: str = ""


class Reach(NamedTuple):
    """`can_settle` is false if each attempt fails, or rejects a request, or none starts.

    `steps` has the index and the target of each step that does `work`.
    """

    work: frozenset[WorkTarget]
    can_settle: bool
    steps: frozenset[tuple[int, WorkTarget]] = frozenset()


def compute_reach(operation: Operation, model: Model, given: Given | None = None) -> Reach:
    return _Walker(operation, model, given or Given("", None)).walk_operation()


class _Walker:
    def __init__(self, operation: Operation, model: Model, given: Given) -> None:
        self._operation, self._model, self._given = operation, model, given
        self._steps: set[tuple[int, WorkTarget]] = set()
        self._can_settle = False

    def walk_operation(self) -> Reach:
        given, poll, values = self._given, self._operation.poll, _Values()
        if poll is not None and not self._can_match(poll.table, poll.where, {}):
            return Reach(frozenset(), can_settle=False)
        if given.member and not given.callee and given.table == (poll.table if poll else ""):
            values[InputField(given.member)] = Constant(given.value)
        has_end = self._walk_steps(self._operation.steps, values) is not None
        work = frozenset(target for _, target in self._steps)
        return Reach(work, self._can_settle or has_end, frozenset(self._steps))

    def _walk_steps(self, steps: Steps, start: _Values) -> _Values | None:
        """Return the values that are known after `steps`, or `None` if no path gets there."""
        values: _Values | None = dict(start)
        for step in steps:
            if values is not None:
                values = self._walk_step(step, values)
        return values

    def _walk_step(self, step: Step, values: _Values) -> _Values | None:
        if isinstance(step, Return | Fail):
            is_refusal = isinstance(step, Return) and step.rejected and not self._operation.topic
            self._can_settle |= (isinstance(step, Return) or step.abandoned) and not is_refusal
            return None
        if isinstance(step, Let):
            for name, expression in step.bindings:
                if (value := _evaluate(expression, values)) is not None:
                    values[Binding(name)] = value
            return values
        if isinstance(step, If):
            truth = _evaluate_truth(step.condition, values)
            blocks = [step.then_steps] * (truth is not False) + [step.else_steps] * (
                truth is not True
            )
            return _join_paths([self._walk_steps(block, values) for block in blocks])
        if isinstance(step, Transaction | Lock):
            handler = step.on_error if isinstance(step, Transaction) else step.on_busy
            blocks = [step.steps] if handler is None else [step.steps, handler]
            return _join_paths([self._walk_steps(block, values) for block in blocks])
        for block in get_blocks(step):
            self._walk_steps(block, values)
        return values | self._apply_step(step, values)

    def _apply_step(self, step: Step, values: _Values) -> _Values:
        """Record the work of `step`, and return what is known of its binding."""
        given = self._given
        if isinstance(step, Update | Delete) and not self._can_match(
            step.table, step.where, values
        ):
            return {Binding(step.binding or ""): _FALSE}
        if target := get_work_target(step, self._operation, self._model):
            self._steps.add((step.index, target))
        if isinstance(step, Call) and step.binding and step.target == given.callee:
            return {BindingMember(step.binding, given.member): Constant(given.value)}
        if isinstance(step, PrefixRead) and not self._can_match(step.table, step.where, values):
            name = step.binding or ""
            totals = (BindingMember(name, member) for member in ("count", "sum"))
            return {Exists(name): _FALSE, **dict.fromkeys(totals, Constant(0))}
        if isinstance(step, Read) and step.binding and step.table == given.table:
            if given.member:
                member = BindingMember(step.binding, given.member)
                return {member: Constant(given.value), Exists(step.binding): _TRUE}
            return {Exists(step.binding): _FALSE}
        if isinstance(step, Insert) and step.table == given.table and not given.member:
            return {Binding(step.binding or ""): _TRUE}
        return {}

    def _can_match(self, table: str, where: Expression | None, values: _Values) -> bool:
        given = self._given
        if table == given.table:
            if not given.member:
                return False
            values = values | {RowColumn(given.member): Constant(given.value)}
        return where is None or _evaluate_truth(where, values) is not False


def _join_paths(paths: list[_Values | None]) -> _Values | None:
    ends = [path for path in paths if path is not None]
    if not ends:
        return None
    return {key: value for key, value in ends[0].items() if all(e.get(key) == value for e in ends)}


def _evaluate_truth(condition: Expression, values: Mapping[Expression, Constant]) -> bool | None:
    value = _evaluate(condition, values)
    return None if value is None else value.value is True


def _evaluate(expression: Expression, values: Mapping[Expression, Constant]) -> Constant | None:
    """Return `None` for a value that is not known."""
    match expression:
        case Constant():
            return expression
        case Unary("not", operand):
            truth = _evaluate_truth(operand, values)
            return None if truth is None else Constant(not truth)
        case Binary("and" | "or" as name, left, right):
            truths = {_evaluate_truth(left, values), _evaluate_truth(right, values)}
            deciding = name == "or"
            if deciding in truths:
                return Constant(deciding)
            return None if None in truths else Constant(not deciding)
        case Binary(name, left, right):
            return _compare_values(name, _evaluate(left, values), _evaluate(right, values))
        case BindingMember(binding, member) if member not in ("count", "sum"):
            if values.get(Exists(binding)) == _FALSE:
                return _NULL
    return values.get(expression)


def _compare_values(name: str, left: Constant | None, right: Constant | None) -> Constant | None:
    if name in _ORDERS and _NULL in (left, right):
        return _FALSE
    if left is None or right is None:
        return None
    if name in ("==", "!="):
        return Constant((left == right) == (name == "=="))
    are_integers = isinstance(left.value, int) and isinstance(right.value, int)
    return (
        Constant(_ORDERS[name](left.value, right.value))
        if name in _ORDERS and are_integers
        else None
    )
