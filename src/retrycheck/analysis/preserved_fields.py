"""The input fields that a computed key tells apart.

`dock + bay` is computed from both fields, yet two inputs that differ in both can give it one value.
"""

from collections import Counter
from collections.abc import Callable

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.declarations import Message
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
from retrycheck.model.steps import Insert, Read


def collect_preserved_fields(
    flow: DataFlow,
    message: Message,
    expression: Expression,
    describe_operand: Callable[[Expression], set[str]],
    merge_branches: Callable[..., set[str]] = set.intersection,
) -> set[str]:
    """Return the fields in which two inputs agree if `expression` has one value for both.

    `describe_operand` gives them for a `fresh()` and for what a step binds. If several `let` steps
    define a name, `merge_branches` combines their fields. The sums of two branches can overlap,
    so they preserve nothing. Different fields in two branches are assumed to differ.
    """

    binding_fields: dict[str, set[str]] = {}
    # Two branches can define two names by each other. A result then depends on `followed`.
    cyclic_names = set[str]()

    def collect_fields(value: Expression, followed: frozenset[str]) -> set[str]:
        match value:
            case Constant():
                return set()
            case InputField(name):
                return {name}
            case Binding(name) if name in binding_fields:
                return set(binding_fields[name])
            case Binding(name) if name in followed:
                cyclic_names.add(name)
            case Binding(name) if values := flow.list_values(name):
                computed = {each for each in values if not flow.collect_uses([each])}
                if len(computed) > 1 and any(_is_sum(flow, each) for each in computed):
                    return set()
                branches = (collect_fields(each, followed | {name}) for each in values)
                fields = merge_branches(*(_add_implied_fields(message, each) for each in branches))
                if not cyclic_names:
                    binding_fields[name] = set(fields)
                return fields
            case Binary("+" | "-") | Unary("-"):
                terms = {e: c for e, c in _collect_coefficients(flow, value).items() if c}
                operands = terms if _is_injective(message, terms) else ()
                return set[str]().union(*(collect_fields(e, followed) for e in operands))
            case Unary(_, operand) | Binary("==" | "!=", operand, Constant()):
                has_two_values = _count_values(message, operand) == 2
                return collect_fields(operand, followed) if has_two_values else set()
            case Binary() | Exists():
                return set()
        return describe_operand(value)

    return collect_fields(expression, frozenset())


def identifies_input(message: Message, fields: set[str]) -> bool:
    """Tell whether two inputs that agree in `fields` are one."""
    has_unique = any(message.fields[name].kind == "unique" for name in fields)
    return has_unique or fields.issuperset(message.identity)


def find_stored_value(flow: DataFlow, operand: Expression) -> Expression | None:
    """Return what the operation inserts in the cell that `operand` reads, if fields give it."""
    if not isinstance(operand, BindingMember):
        return None
    if not isinstance(read := flow.find_first_definition(operand.binding), Read):
        return None
    inserts = (step for step in flow.steps if isinstance(step, Insert))
    for insert in (step for step in inserts if (step.table, step.key) == (read.table, read.key)):
        value = insert.values.get(operand.member)
        if value and flow.collect_fields([value]) and not flow.collect_uses([value]):
            return value
    return None


def _is_sum(flow: DataFlow, expression: Expression) -> bool:
    return getattr(flow.resolve_binding(expression), "operator", None) in ("+", "-")


def _add_implied_fields(message: Message, fields: set[str]) -> set[str]:
    return set(message.fields) if identifies_input(message, fields) else fields


def _collect_coefficients(flow: DataFlow, expression: Expression) -> Counter[Expression]:
    coefficients = Counter[Expression]()
    match value := flow.resolve_binding(expression):
        case Binary("+" | "-" as operator, left, right):
            coefficients = _collect_coefficients(flow, left)
            # A product is lowered to doublings, whose two sides would take exponential time.
            other = coefficients.copy() if right == left else _collect_coefficients(flow, right)
            (coefficients.update if operator == "+" else coefficients.subtract)(other)
        case Unary("-", operand):
            coefficients.subtract(_collect_coefficients(flow, operand))
        case _ if not isinstance(value, Constant):
            coefficients[value] = 1
    return coefficients


def _is_injective(message: Message, terms: dict[Expression, int]) -> bool:
    """Tell whether each coefficient exceeds the range of the lower terms, as a digit's does."""
    span: int | None = 0
    for operand, coefficient in sorted(terms.items(), key=lambda term: abs(term[1])):
        if span is None or span >= abs(coefficient):
            return False
        width = _find_width(message, operand)
        span = None if width is None else span + abs(coefficient) * width
    return True


def _find_width(message: Message, operand: Expression) -> int | None:
    """Return the difference of the highest and the lowest value of an integer field."""
    if not isinstance(operand, InputField):
        return None
    type_ = message.fields[operand.name]
    ends = type_.literals or (type_.minimum, type_.maximum)
    integers = [end for end in ends if isinstance(end, int)]
    return max(integers) - min(integers) if len(integers) == len(ends) else None


def _count_values(message: Message, operand: Expression) -> int | None:
    if not isinstance(operand, InputField) or (type_ := message.fields[operand.name]).optional:
        return None
    return 2 if type_.kind == "bool" else len(type_.literals)
