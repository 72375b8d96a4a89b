"""The comparisons in the conditions of a flow, as upper limits on sums of counters."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import NamedTuple

from retrycheck.model.expressions import Binary, Constant, Expression, RowColumn, Unary
from retrycheck.model.intent import Count

_NEGATIONS = {"==": "!=", "!=": "==", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
# For `difference OPERATOR 0`, pairs of a sign and the largest value of the signed difference that
# does not change the result.
_SIGNED_MAXIMA = {
    "<": ((1, -1),),
    "<=": ((1, 0),),
    ">": ((-1, -1),),
    ">=": ((-1, 0),),
    "==": ((1, 0), (-1, 0)),
    "!=": ((1, -1), (-1, -1)),
}


class CounterLimit(NamedTuple):
    """A comparison can fail once the sum of each counter times its factor exceeds `maximum`.

    With `is_equation`, the whole condition is an equality, which one further count breaks.
    `tested_before` is the counter whose `before` has the condition, or an empty string.
    """

    factors: dict[str, int]
    maximum: int
    is_equation: bool
    tested_before: str

    def get_weight(self, count: Count) -> int:
        """Return what `count` adds to the sum. An amount that is no literal is taken as 1 or -1."""
        amount = (
            count.amount.value
            if isinstance(count.amount, Constant)
            else next(_iter_terms(count.amount, 1))[1]
        )
        return self.factors.get(count.counter, 0) * (amount if type(amount) is int else 0)

    def is_approached_by(self, count: Count) -> bool:
        """Tell whether repeats of `count` can pass the limit."""
        return self.get_weight(count) > 0


def list_counter_limits(
    conditions: Iterable[Expression], before: Mapping[str, Iterable[Expression]]
) -> list[CounterLimit]:
    pairs = chain(
        ((condition, "") for condition in conditions),
        ((condition, counter) for counter, items in before.items() for condition in items),
    )
    limits = []
    for condition, counter in pairs:
        for operator, difference, is_conjunct in _iter_comparisons(condition, True, True):
            factors, constant = sum_terms(difference)
            for sign, maximum in _SIGNED_MAXIMA[operator]:
                signed = {name: sign * factor for name, factor in factors.items()}
                is_equation = is_conjunct and operator == "==" and not counter
                limits.append(CounterLimit(signed, maximum - sign * constant, is_equation, counter))
    return limits


def sum_terms(expression: Expression) -> tuple[dict[str, int], int]:
    """Return the factor of each column in `expression`, and the sum of its integer literals."""
    factors, constant = Counter[str](), 0
    for term, sign in _iter_terms(expression, 1):
        if isinstance(term, RowColumn):
            factors[term.name] += sign
        elif isinstance(term, Constant) and type(term.value) is int:
            constant += sign * term.value
    return {name: factor for name, factor in factors.items() if factor}, constant


def _iter_terms(expression: Expression, sign: int) -> Iterator[tuple[Expression, int]]:
    match expression:
        case Unary("-", operand):
            yield from _iter_terms(operand, -sign)
        case Binary("+" | "-" as operator, left, right):
            yield from _iter_terms(left, sign)
            yield from _iter_terms(right, sign if operator == "+" else -sign)
        case _:
            yield expression, sign


def _iter_comparisons(
    condition: Expression, expected: bool, is_conjunct: bool
) -> Iterator[tuple[str, Expression, bool]]:
    """Yield the operator that should hold, the difference of the operands, and `is_conjunct`."""
    match condition:
        case Unary("not", operand):
            yield from _iter_comparisons(operand, not expected, is_conjunct)
        case Binary("and" | "or" as operator, left, right):
            is_conjunct &= (operator == "and") == expected
            yield from _iter_comparisons(left, expected, is_conjunct)
            yield from _iter_comparisons(right, expected, is_conjunct)
        case Binary(operator, left, right) if operator in _NEGATIONS:
            yield (
                operator if expected else _NEGATIONS[operator],
                Binary("-", left, right),
                is_conjunct,
            )
            # An operand of `==` can be a comparison, whose value may have to be either one.
            for side in (left, right):
                yield from _iter_comparisons(side, True, False)
                yield from _iter_comparisons(side, False, False)
