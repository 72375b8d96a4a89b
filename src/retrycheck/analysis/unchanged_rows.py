"""The writes that can match a row and leave it as it is."""

from collections import Counter
from collections.abc import Mapping

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.rewriting import map_operands
from retrycheck.model.steps import Insert, Update, get_expressions

_SIGNS = {"==": (0,), "!=": (-1, 1), "<": (-1,), "<=": (-1, 0), ">": (1,), ">=": (0, 1)}
_ONE = Constant(1)


def uses_result(flow: DataFlow, write: Insert | Update) -> bool:
    """Tell whether an expression uses the `as` of `write`."""
    expressions = (value for step in flow.steps[write.index :] for value in get_expressions(step))
    return write.binding is not None and Binding(write.binding) in iter_nodes(expressions)


def can_match_unchanged(
    flow: DataFlow, write: Insert | Update, fields: Mapping[str, FieldType]
) -> bool:
    """Tell whether a row that has all assigned values already can meet the `where` of `write`."""
    assignments = write.assignments
    if isinstance(write, Insert):
        if write.on_conflict != "update":
            return False
        assignments = write.values if assignments is None else assignments
    values: dict[Expression, Expression] = {}
    for column, written in (assignments or {}).items():
        value = flow.resolve_binding(written)
        if isinstance(value, Fresh) or _is_nonzero(Binary("-", value, RowColumn(column)), fields):
            return False
        values[RowColumn(column)] = value
    if write.where is None:
        return True
    where = map_operands(write.where, lambda each: values.get(each, flow.resolve_operand(each)))
    return _decide_condition(where, fields) is not False


def _is_nonzero(value: Expression, fields: Mapping[str, FieldType]) -> bool:
    """`value` is a sum of terms of one sign, of which one cannot be 0."""
    terms = _collect_terms(value)
    lowest = {
        term: 1
        if term == _ONE
        else fields[term.name].minimum
        if isinstance(term, InputField)
        else None
        for term in terms
    }
    has_one_sign = len({count > 0 for count in terms.values()}) == 1
    minimums = [each for each in lowest.values() if each is not None and each >= 0]
    return has_one_sign and len(minimums) == len(terms) and any(minimums)


def _collect_terms(value: Expression, sign: int = 1) -> dict[Expression, int]:
    """Return the factor of each operand of the sum `value`. That of `_ONE` is its constant."""
    terms = Counter[Expression]()
    match value:
        case Constant(int(number)) if not isinstance(number, bool):
            terms[_ONE] = sign * number
        case Unary("-", operand):
            terms.update(_collect_terms(operand, -sign))
        case Binary("+" | "-" as operator, left, right):
            terms.update(_collect_terms(left, sign))
            terms.update(_collect_terms(right, sign if operator == "+" else -sign))
        case _:
            terms[Unary("-", value) if isinstance(value, Constant) else value] = sign
    return {term: factor for term, factor in terms.items() if factor}


def _decide_condition(condition: Expression, fields: Mapping[str, FieldType]) -> bool | None:
    match condition:
        case Constant(value):
            return bool(value)
        case Unary("not", operand):
            return None if (inner := _decide_condition(operand, fields)) is None else not inner
        case Binary("and" | "or" as operator, left, right):
            sides = [_decide_condition(side, fields) for side in (left, right)]
            deciding = operator == "or"
            return deciding if deciding in sides else None if None in sides else sides[0]
        case Binary(operator, left, right) if operator in _SIGNS:
            terms = _collect_terms(Binary("-", left, right))
            if terms.keys() <= {_ONE}:
                difference = terms.get(_ONE, 0)
                return (difference > 0) - (difference < 0) in _SIGNS[operator]
            if operator in ("==", "!=") and _are_different(left, right, fields):
                return operator == "!="
    return None


def _are_different(left: Expression, right: Expression, fields: Mapping[str, FieldType]) -> bool:
    if isinstance(left, InputField) and right == Constant(None):
        return not fields[left.name].optional
    return isinstance(left, Constant) and isinstance(right, Constant)
