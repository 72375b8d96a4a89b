"""The form of `derive(NAME, ...)` between the compiler of a service and `widening`.

It is a chain of `derive` operators, whose first operand is a tag. That has the name and the type of
each argument, so values with equal tags have their arguments at the same positions.
"""

from collections.abc import Sequence

from retrycheck.model.expressions import Binary, Constant, Expression


def build_derived_value(name: str, arguments: Sequence[tuple[str, Expression]]) -> Expression:
    """Each of `arguments` has its kind: `string`, `int` or `bool`."""
    value: Expression = Constant(f"{name}({', '.join(kind for kind, _ in arguments)})")
    for _, argument in arguments:
        value = Binary("derive", value, argument)
    return value


def is_derived(value: Expression) -> bool:
    return type(value) is Binary and value.operator == "derive"


def get_tag(value: Expression) -> str:
    while isinstance(value, Binary):
        value = value.left
    assert isinstance(value, Constant) and isinstance(value.value, str)
    return value.value


def split_derived_value(value: Expression) -> tuple[str, list[tuple[str, Expression]]]:
    """Return the tag of `value`, and the `arguments` of `build_derived_value`."""
    tag, arguments = get_tag(value), []
    while isinstance(value, Binary):
        arguments.append(value.right)
        value = value.left
    kinds = tag.rpartition("(")[2].removesuffix(")").split(", ")
    return tag, list(zip(kinds, reversed(arguments), strict=True))
