"""The values of input fields and bindings at a point of a path."""

from retrycheck.model.expressions import Binding, BindingMember, Exists, Expression, InputField
from retrycheck.rules.events import BoundValue, JoinedBinding, Point, Send, Statement
from retrycheck.rules.terms import (
    EXISTS,
    FALSE,
    NULL,
    Conditions,
    Const,
    Input,
    OptionalInput,
    PathTerm,
    PolledValue,
    Select,
    decide_atom,
    excludes_null,
)


def get_field_binding(name: str) -> str:
    """Return the name under which a point binds the field `name` if it can be null."""
    return f"input.{name}"


def resolve_reference(expression: Expression, point: Point) -> PathTerm:
    """Return the value at `point` of an input field, a binding, a member or `exists`."""
    if isinstance(expression, InputField):
        value = point.bindings.get(get_field_binding(expression.name))
        if isinstance(value, PolledValue):
            return value
        if isinstance(value, OptionalInput) and not excludes_null(value, point.conditions):
            return value
        return Input(expression.name)
    if isinstance(expression, Binding):
        return _resolve_member(point.bindings.get(expression.name), None, point.conditions)
    assert isinstance(expression, BindingMember | Exists)
    member = expression.member if isinstance(expression, BindingMember) else EXISTS
    return _resolve_member(point.bindings.get(expression.binding), member, point.conditions)


def _resolve_member(
    source: BoundValue | None, member: str | None, conditions: Conditions
) -> PathTerm:
    """Return `member` of `source`, or with `None` its own value."""
    if isinstance(source, JoinedBinding):
        is_first = decide_atom(source.condition, conditions)
        if is_first is not None:
            return _resolve_member(source.first if is_first else source.second, member, conditions)
        first, second = (_resolve_member(each, member, conditions) for each in source[1:])
        return first if first == second else Select(source.condition, first, second)
    if member is None:
        return source if isinstance(source, PathTerm) else NULL
    if isinstance(source, Statement):
        return source.get_column(member)
    if not isinstance(source, Send):
        return FALSE if member == EXISTS else NULL
    if source.fault is not None:
        return {"outcome": Const(source.fault_outcome), EXISTS: FALSE}.get(member, NULL)
    return source.get_reply(member)
