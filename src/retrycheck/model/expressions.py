"""The syntax tree of an expression, with every name resolved."""

from __future__ import annotations

import functools
from collections.abc import Iterable, Iterator
from typing import Literal

from retrycheck.schema.values import Scalar, Value

BinaryOperator = Literal["==", "!=", "<", "<=", ">", ">=", "+", "-", "and", "or", "derive"]
# What a lowering stores in a string that the message or the value does not have.
ABSENT_TEXT = "(none)"


class Constant(Value, frozen=True, tag="constant"):
    """A literal. A negative integer is one constant, not a `Unary`."""

    value: Scalar


class InputField(Value, frozen=True, tag="input"):
    """`input.<name>`."""

    name: str


class RowColumn(Value, frozen=True, tag="row"):
    """`row.<name>`: a key column or column of the row that a step or condition is about."""

    name: str


class Binding(Value, frozen=True, tag="binding"):
    """A binding of `let`, or the Boolean that the `as` of a write binds."""

    name: str


class BindingMember(Value, frozen=True, tag="member"):
    """A member of a bound row, call, lookup or prefix read.

    A row has its key columns and columns, a call or lookup has `outcome` and opaque values, and a
    prefix read has `count` and `sum`.
    """

    binding: str
    member: str


class Exists(Value, frozen=True, tag="exists"):
    """`exists(<binding>)`, where a read, a prefix read or a lookup defines `binding`."""

    binding: str


class Fresh(Value, frozen=True, tag="fresh"):
    """`fresh()`. `site` numbers the occurrences within one operation, from 0."""

    site: int


class Expired(Value, frozen=True, tag="expired"):
    """`expired()`."""


class Unary(Value, frozen=True, tag="unary"):
    operator: Literal["not", "-"]
    operand: Expression


class Binary(Value, frozen=True, tag="binary", omit_defaults=True):
    """`orders_strings` marks a `<`, `<=`, `>` or `>=` whose operands are strings, not integers.

    The loader replaces each `derive`, so no `Model` has that operator.
    """

    operator: BinaryOperator
    left: Expression
    right: Expression
    orders_strings: bool = False


Expression = (
    Constant
    | InputField
    | RowColumn
    | Binding
    | BindingMember
    | Exists
    | Fresh
    | Expired
    | Unary
    | Binary
)


def iter_subexpressions(expression: Expression) -> Iterator[Expression]:
    """Yield `expression` and every expression nested in it, in preorder."""
    return iter_nodes((expression,))


def iter_nodes(expressions: Iterable[Expression]) -> Iterator[Expression]:
    """Yield the subexpressions of each of `expressions`."""
    for expression in expressions:
        pending = [expression]
        while pending:
            yield (node := pending.pop())
            if type(node) is Binary:
                pending += (node.right, node.left)
            elif type(node) is Unary:
                pending.append(node.operand)


def join_conditions(conditions: Iterable[Expression]) -> Expression:
    """Return the conjunction of one or more `conditions`."""
    return functools.reduce(functools.partial(Binary, "and"), conditions)


def is_stable(expression: Expression) -> bool:
    """Tell whether `expression` cannot fail, and has one value wherever an attempt evaluates it."""
    return isinstance(expression, Constant | InputField | Binding | BindingMember | Exists)


def get_binding_name(expression: Expression) -> str | None:
    """Return the binding that `expression` is, tests or takes a member of."""
    if isinstance(expression, BindingMember | Exists):
        return expression.binding
    return expression.name if isinstance(expression, Binding) else None


def format_operand(expression: Expression) -> str:
    """Return an expression that has no operator and is no literal, as a model writes it."""
    match expression:
        case InputField(name):
            return f"input.{name}"
        case RowColumn(name):
            return f"row.{name}"
        case Binding(name):
            return name
        case BindingMember(binding, member):
            return f"{binding}.{member}"
        case Exists(binding):
            return f"exists({binding})"
    return f"{type(expression).__name__.lower()}()"


def iter_conjuncts(condition: Expression | None) -> Iterator[Expression]:
    """Yield the operands of the outermost `and` operators of `condition`, from left to right."""
    if isinstance(condition, Binary) and condition.operator == "and":
        yield from iter_conjuncts(condition.left)
        yield from iter_conjuncts(condition.right)
    elif condition is not None:
        yield condition
