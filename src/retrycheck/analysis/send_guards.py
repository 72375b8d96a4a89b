"""The conditions that the fields of a sent message meet, since the send is behind their tests."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import can_reach_end
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Constant,
    Expression,
    InputField,
    Unary,
    iter_nodes,
)
from retrycheck.model.rewriting import map_operands, replace_operands
from retrycheck.model.steps import Call, If, Publish, Step, get_blocks, iter_steps


def collect_send_guards(flow: DataFlow, send: Publish | Call) -> frozenset[Expression]:
    """Each `InputField` of the result is a field of the message."""
    fields: dict[Expression, Expression] = {
        operand: InputField(name)
        for name, value in send.values.items()
        if isinstance(operand := flow.resolve_binding(value), InputField)
        or (isinstance(operand, BindingMember) and flow.find_definition(operand.binding))
    }
    guards = set[Expression]()
    for condition, expected in _iter_passed_tests(flow.top_steps, send) if fields else ():
        for part in _iter_parts(map_operands(condition, flow.resolve_binding), expected):
            operands = {
                n for n in iter_nodes([part]) if not isinstance(n, Binary | Unary | Constant)
            }
            if operands and operands <= fields.keys():
                guards.add(replace_operands(part, fields))
    return frozenset(guards)


def _iter_passed_tests(block: tuple[Step, ...], send: Step) -> Iterator[tuple[Expression, bool]]:
    """Yield each condition that every path through `block` to `send` tests, with its result."""
    for step in block:
        if step.index == send.index:
            return
        for nested in get_blocks(step):
            if any(each.index == send.index for each in iter_steps(nested)):
                if isinstance(step, If):
                    yield step.condition, nested is step.then_steps
                yield from _iter_passed_tests(nested, send)
                return
        if isinstance(step, If) and can_reach_end(step.then_steps) != can_reach_end(
            step.else_steps
        ):
            yield step.condition, can_reach_end(step.then_steps)


def _iter_parts(condition: Expression, expected: bool) -> Iterator[Expression]:
    match condition:
        case Unary("not", operand):
            yield from _iter_parts(operand, not expected)
        case Binary("and" | "or" as operator, left, right) if (operator == "and") == expected:
            yield from _iter_parts(left, expected)
            yield from _iter_parts(right, expected)
        case _:
            yield condition if expected else Unary("not", condition)
