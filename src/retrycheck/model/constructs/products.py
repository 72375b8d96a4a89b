"""Lower `N * expression` to sums.

A large factor of a value that the step's attempt holds is built by doubling, in `let` bindings
before the step. Any other product is written out. The result fails on `null` exactly where the
product would.
"""

from collections import Counter
from collections.abc import Callable

from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Expression,
    RowColumn,
    Unary,
    format_operand,
)
from retrycheck.model.limits import MAX_FACTOR, MAX_INTEGER, MAX_WRITTEN_TERMS

_MAX_WRITTEN_FACTOR = 4
# Takes an operand and some bindings, adds the steps that bind them unless it is `null`, and returns
# the names under which they are bound.
BindMultiples = Callable[[Expression, Callable[[str], list[tuple[str, Expression]]]], str]


class ProductLimitError(Exception):
    """Its arguments are the message and the hint."""


class ProductBuilder:
    """Builds the products of one operation, or of one condition.

    `bind_multiples` is set while a step is compiled, before which bindings can be added.
    """

    def __init__(self) -> None:
        self.bind_multiples: BindMultiples | None = None
        self._written_count = 0

    def multiply(self, factor: int, operand: Expression) -> Expression:
        coefficients = Counter[Expression]()
        offset = _add_coefficients(coefficients, factor, operand)
        largest = max(map(abs, (factor, *coefficients.values())))
        if abs(offset) > MAX_INTEGER or (coefficients and largest > MAX_FACTOR):
            raise ProductLimitError(
                f"the product exceeds {MAX_INTEGER:,}, or its factor {MAX_FACTOR:,}",
                "use a larger unit",
            )
        result: Expression | None = None
        for leaf, coefficient in coefficients.items():
            term = self._build_multiple(abs(coefficient), leaf)
            if result is None:
                result = term if coefficient >= 0 else Unary("-", term)
            else:
                result = Binary("+" if coefficient >= 0 else "-", result, term)
        if result is None:
            return Constant(offset)
        is_arithmetic = isinstance(result, Binary | Unary)
        return result if is_arithmetic and not offset else Binary("+", result, Constant(offset))

    def _build_multiple(self, factor: int, leaf: Expression) -> Expression:
        if factor == 0:
            return Binary("-", leaf, leaf)
        bind = self.bind_multiples
        if factor > _MAX_WRITTEN_FACTOR and bind is not None and not isinstance(leaf, RowColumn):
            half = Binding(bind(leaf, lambda suffix: _list_doublings(factor // 2, leaf, suffix)))
            return _double_value(half, leaf, factor)
        self._written_count += factor
        if self._written_count > MAX_WRITTEN_TERMS:
            raise ProductLimitError(
                f"the factors of `row` and outside steps add up to over {MAX_WRITTEN_TERMS:,}",
                "`read` the row, and multiply the column of its binding",
            )
        return _write_sum(factor, leaf)


def _add_coefficients(coefficients: Counter[Expression], factor: int, operand: Expression) -> int:
    """Add those of `factor * operand` to `coefficients`, and return its constant term."""
    match operand:
        case Constant(int(value)):
            return factor * value
        case Unary("-", inner):
            return _add_coefficients(coefficients, -factor, inner)
        case Binary("+" | "-" as operator, left, right):
            offset = _add_coefficients(coefficients, factor, left)
            sign = 1 if operator == "+" else -1
            return offset + _add_coefficients(coefficients, sign * factor, right)
    coefficients[operand] += factor
    return 0


def _list_doublings(factor: int, leaf: Expression, suffix: str) -> list[tuple[str, Expression]]:
    """Return the bindings whose last is `factor * leaf`. Each has that text as its name."""
    if factor == 1:
        return []
    earlier = _list_doublings(factor // 2, leaf, suffix)
    half = Binding(earlier[-1][0]) if earlier else leaf
    name = f"{factor} * {format_operand(leaf)}{suffix}"
    return [*earlier, (name, _double_value(half, leaf, factor))]


def _double_value(half: Expression, leaf: Expression, factor: int) -> Expression:
    doubled = Binary("+", half, half)
    return Binary("+", doubled, leaf) if factor % 2 else doubled


def _write_sum(factor: int, leaf: Expression) -> Expression:
    return leaf if factor == 1 else _double_value(_write_sum(factor // 2, leaf), leaf, factor)
