"""The steps that an attempt can reach if the values of some fields and bindings are known."""

import operator
from collections.abc import Callable, Container, Iterator, Mapping
from typing import Any, NamedTuple

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.divergence import END_INDEX
from retrycheck.analysis.footprints import is_input_function
from retrycheck.model.expressions import Binary, Binding, Constant, Expression, Unary
from retrycheck.model.steps import Fail, If, Lock, Return, Step, Transaction, get_blocks
from retrycheck.schema.values import Scalar

KnownValues = Mapping[Expression, Scalar]
# Stands for a value that differs from every literal.
UNLISTED_VALUE = "\0"
_MAX_MEMO_SIZE = 512
_EXITS = (Return, Fail)
_COMPOUND_STEPS = (If, Lock, Transaction)

_ORDERS: dict[str, Callable[[Any, Any], bool]] = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}


def decide_condition(flow: DataFlow, condition: Expression, known: KnownValues) -> bool | None:
    """Return the value of `condition`, or `None` if `known` does not determine it."""

    def get_constant(expression: Expression) -> Constant | None:
        expression = flow.resolve_operand(expression)
        if isinstance(expression, Constant):
            return expression
        return Constant(known[expression]) if expression in known else None

    # Bindings share their parts, so a tree of them can be exponential.
    bound_values: dict[Expression, bool | None] = {}

    def decide_operand(expression: Expression) -> bool | None:
        if not isinstance(expression, Binding):
            return decide_expression(expression)
        if expression not in bound_values:
            bound_values[expression] = decide_expression(expression)
        return bound_values[expression]

    def decide_expression(expression: Expression) -> bool | None:
        if (constant := get_constant(expression)) is not None:
            return None if constant.value == UNLISTED_VALUE else bool(constant.value)
        match flow.resolve_operand(expression):
            case Unary("not", operand):
                value = decide_operand(operand)
                return None if value is None else not value
            case Binary(
                "or", Binary("and", test, left), Binary("and", Unary("not", other), right)
            ) if test == other:
                # A rollout selects the condition of either release in this form.
                if (is_left := decide_operand(test)) is not None:
                    return decide_operand(left if is_left else right)
                value = decide_operand(left)
                return value if value == decide_operand(right) else None
            case Binary("and" | "or" as name, left, right):
                sides = [decide_operand(left), decide_operand(right)]
                deciding = name == "or"
                return deciding if deciding in sides else None if None in sides else sides[0]
            case Binary(name, left, right):
                return _decide_comparison(name, get_constant(left), get_constant(right))
        return None

    return decide_expression(condition)


def _decide_comparison(name: str, left: Constant | None, right: Constant | None) -> bool | None:
    if name in _ORDERS and Constant(None) in (left, right):
        return False
    if left is None or right is None:
        return None
    if name in ("==", "!="):
        return (left == right) == (name == "==")
    are_integers = isinstance(left.value, int) and isinstance(right.value, int)
    return _ORDERS[name](left.value, right.value) if name in _ORDERS and are_integers else None


def collect_reached_steps(
    flow: DataFlow, known: KnownValues, start: Step | None = None
) -> set[int]:
    """Return the indexes of the steps that can run, with `END_INDEX` if the end is reachable.

    With `start`, only those count that follow it on some path.
    """
    tested = flow.tested_expressions
    values = frozenset((e, type(value), value) for e, value in known.items() if e in tested)
    key = (values, None if start is None else start.index)
    if (indexes := flow.reached_steps.get(key)) is None:
        if len(flow.reached_steps) >= _MAX_MEMO_SIZE:
            flow.reached_steps.clear()
        indexes = flow.reached_steps[key] = tuple(_visit_steps(flow, known, start))
    return set(indexes)


def collect_decided_steps(
    flow: DataFlow, known: KnownValues, start: Step | None = None
) -> set[int]:
    """Like `collect_reached_steps`, for an input whose fields leave each decision to `known`.

    In `input.is_checked and is_seen`, some input makes `is_seen` decide. So the result can lack
    steps of other inputs, and serves only to find a fault.
    """
    assumed: dict[Expression, Scalar] = {}
    for index, nodes in flow.branch_expressions.items():
        if not nodes.isdisjoint(known) and isinstance(branch := flow.steps[index], If):
            assumed |= dict(_iter_neutral_operands(flow, branch.condition, known))
    return collect_reached_steps(flow, {**assumed, **known}, start)


def _iter_neutral_operands(
    flow: DataFlow, condition: Expression, known: KnownValues
) -> Iterator[tuple[Expression, bool]]:
    """Yield each test of fields beside one of `known`, with the value that decides nothing."""
    for node in flow.iter_nodes([condition]):
        if isinstance(node, Binary) and node.operator in ("and", "or"):
            for side, other in ((node.left, node.right), (node.right, node.left)):
                if (
                    is_input_function(side)
                    and known.keys().isdisjoint(flow.iter_nodes([side]))
                    and not known.keys().isdisjoint(flow.iter_nodes([other]))
                ):
                    yield side, node.operator == "and"


def _visit_steps(flow: DataFlow, known: KnownValues, start: Step | None) -> set[int]:
    walk = _Walk(flow, known, None if start is None else start.index, set())
    if walk.visit_block(flow.top_steps, start is None):
        walk.reached.add(END_INDEX)
    return walk.reached


class _Walk(NamedTuple):
    """A recursive closure would be a reference cycle, which only the garbage collector frees."""

    flow: DataFlow
    known: KnownValues
    start_index: int | None
    reached: set[int]

    def visit_block(self, block: tuple[Step, ...], is_started: bool) -> bool | None:
        """Return whether a path to the end of `block` has the start, or `None` without any path."""
        start_index, reached = self.start_index, self.reached
        for step in block:
            if is_started:
                reached.add(step.index)
            if type(step) is If:
                blocks: tuple[tuple[Step, ...], ...] = (step.then_steps, step.else_steps)
                value = self._decide_branch(step) if is_started else None
                blocks = blocks if value is None else (blocks[not value],)
            elif isinstance(step, _EXITS):
                return None
            elif not (blocks := get_blocks(step)):
                is_started = is_started or step.index == start_index
                continue
            elif isinstance(step, Lock) and step.on_busy is None:
                blocks = blocks[:1]
            ends = [self.visit_block(each, is_started) if each else is_started for each in blocks]
            if not isinstance(step, _COMPOUND_STEPS):
                ends.append(is_started or step.index == start_index)
            if ends.count(None) == len(ends):
                return None
            is_started = True in ends
        return is_started

    def _decide_branch(self, branch: If) -> bool | None:
        """Most conditions read nothing of `known`."""
        flow = self.flow
        if not flow.branch_expressions[branch.index].isdisjoint(self.known):
            return decide_condition(flow, branch.condition, self.known)
        if branch.index not in flow.branch_values:
            flow.branch_values[branch.index] = decide_condition(flow, branch.condition, {})
        return flow.branch_values[branch.index]


def collect_statuses(flow: DataFlow, reached: Container[int]) -> set[str]:
    """Return the statuses of the ways to return among the indexes `reached`."""
    returns = (step for step in flow.steps if isinstance(step, Return) and step.index in reached)
    return {step.status for step in returns} | ({"ok"} if END_INDEX in reached else set())
