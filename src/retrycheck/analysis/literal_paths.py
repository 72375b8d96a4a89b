"""The steps that an input can reach, given the literals that its sender gives its fields."""

from collections.abc import Mapping

from retrycheck.model.expressions import Binary, Constant, Expression, InputField, Unary
from retrycheck.model.steps import Call, Fail, If, Publish, Return, Step, Transaction, get_blocks
from retrycheck.schema.values import Scalar

# The fields of an input that are known to be literals.
Literals = Mapping[str, Scalar]


def list_reachable_steps(block: tuple[Step, ...], literals: Literals) -> list[Step]:
    steps: list[Step] = []
    _add_reachable_steps(block, literals, steps)
    return steps


def collect_sent_literals(send: Publish | Call, literals: Literals) -> Literals:
    values = ((name, get_literal(value, literals)) for name, value in send.values.items())
    return {name: value for name, value in values if value is not None}


def get_literal(value: Expression, literals: Literals) -> Scalar:
    """Return `None` unless `value` is known to be a literal other than `null`."""
    if isinstance(value, InputField):
        return literals.get(value.name)
    return value.value if isinstance(value, Constant) else None


def _evaluate_condition(condition: Expression, literals: Literals) -> bool | None:
    """Return `None` if `literals` do not decide it."""
    match condition:
        case Unary("not", operand):
            return None if (value := _evaluate_condition(operand, literals)) is None else not value
        case Binary("and" | "or" as operator, left, right):
            values = _evaluate_condition(left, literals), _evaluate_condition(right, literals)
            deciding_value = operator == "or"
            if deciding_value in values:
                return deciding_value
            return None if None in values else not deciding_value
        case Binary("==" | "!=" as operator, left, right):
            sides = get_literal(left, literals), get_literal(right, literals)
            return None if None in sides else (sides[0] == sides[1]) == (operator == "==")
    return literal if isinstance(literal := get_literal(condition, literals), bool) else None


def _add_reachable_steps(block: tuple[Step, ...], literals: Literals, steps: list[Step]) -> bool:
    """Return whether an attempt can reach the end of `block`."""
    for step in block:
        steps.append(step)
        blocks = get_blocks(step)
        if (
            isinstance(step, If)
            and (value := _evaluate_condition(step.condition, literals)) is not None
        ):
            blocks = (step.then_steps if value else step.else_steps,)
        ends = [_add_reachable_steps(item, literals, steps) for item in blocks]
        if isinstance(step, Return | Fail) or (
            isinstance(step, If | Transaction) and not any(ends)
        ):
            return False
    return True
