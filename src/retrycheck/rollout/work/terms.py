"""Evaluates the expressions of one operation to conditions that do not depend on binding names."""

from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import Binary, Constant, Expression, Unary
from retrycheck.rollout.work.diagrams import ALWAYS, NEVER, Condition, Diagrams
from retrycheck.schema.values import Scalar, compute_digest

# `row` is the presence of a row, `outcome` that of a call, and `version` the order of a column and
# a `sequence`. Any other test is a `value`.
VariableKind = Literal["row", "outcome", "version", "fault", "value"]

BOOLEANS: tuple[Scalar, ...] = (False, True)
_ORDERS: tuple[Scalar, ...] = ("<", "==", ">")
_ADMITTED_ORDERS = {"<": (0,), "<=": (0, 1), "==": (1,), ">=": (1, 2), ">": (2,)}
_MAX_CASE_COUNT = 16


class Source(NamedTuple):
    """`member` of a table, an external or a callee. With an empty `owner`, a field of the input."""

    owner: str
    member: str = ""


class Term(NamedTuple):
    """A value, or with a `domain` a variable of a condition.

    Two observations of one row or target have the same `name`, and differ in `occurrence`. A value
    with `absence` is `null` exactly under that condition. `rows` has the names of the rows that it
    reads.
    """

    name: bytes
    sources: frozenset[Source] = frozenset()
    occurrence: tuple[int, ...] = ()
    domain: tuple[Scalar, ...] = ()
    kind: VariableKind = "value"
    literal: Constant | None = None
    is_sequence: bool = False
    absence: Condition | None = None
    rows: frozenset[bytes] = frozenset()


# Each value that an expression can have, with the condition under which it does.
Cases = dict[Term, Condition]


def create_literal(value: Scalar) -> Term:
    return Term(compute_digest(Constant(value)), literal=Constant(value))


def create_term(name: object, source: Source, field_type: FieldType | None = None) -> Term:
    term = Term(compute_digest(name), frozenset([source]))
    if field_type is None:
        return term
    values = BOOLEANS if field_type.kind == "bool" else field_type.literals
    return term._replace(
        domain=values and (*values, None), is_sequence=field_type.kind == "sequence"
    )


NULL_TERM, _TRUE, _FALSE = map(create_literal, (None, True, False))


def combine_terms(label: object, terms: Iterable[Term]) -> Term:
    parts = list(terms)
    return Term(
        compute_digest((label, [part.name for part in parts])),
        frozenset[Source]().union(*(part.sources for part in parts)),
        tuple(number for part in parts for number in part.occurrence)[:_MAX_CASE_COUNT],
        is_sequence=any(part.is_sequence for part in parts),
        rows=frozenset[bytes]().union(*(part.rows for part in parts)),
    )


def merge_cases(cases: Cases) -> Term:
    """Return one term for all of `cases`."""
    terms = sorted(cases, key=lambda term: (term.name, term.occurrence))
    return terms[0] if len(terms) == 1 else combine_terms("either", terms)


class TermEvaluator:
    """`operands` has the cases of each expression without an operator. Any other is `null`."""

    def __init__(self, diagrams: Diagrams[Term], operands: Mapping[Expression, Cases]) -> None:
        self._diagrams, self._operands = diagrams, operands

    def select_values(self, variable: Term, *values: Scalar) -> Condition:
        indexes = [index for index, value in enumerate(variable.domain) if value in values]
        variable = variable._replace(absence=None)
        return self._diagrams.select_values(variable, len(variable.domain), indexes)

    def evaluate_condition(self, expression: Expression | None) -> Condition:
        """An absent `expression` always holds."""
        diagrams = self._diagrams
        match expression:
            case None:
                return ALWAYS
            case Unary("not", operand):
                return diagrams.negate(self.evaluate_condition(operand))
            case Binary("and" | "or" as operator, left, right):
                join = diagrams.conjoin if operator == "and" else diagrams.disjoin
                return join(self.evaluate_condition(left), self.evaluate_condition(right))
            case Binary("!=", left, right):
                return diagrams.negate(self.evaluate_condition(Binary("==", left, right)))
            case Binary(operator, left, right) if operator in _ADMITTED_ORDERS:
                return self._compare_cases(operator, *map(self.evaluate_value, (left, right)))
        return self._compare_cases("==", self.evaluate_value(expression), {_TRUE: ALWAYS})

    def evaluate_value(self, expression: Expression) -> Cases:
        match expression:
            case Constant(value):
                return {create_literal(value): ALWAYS}
            case Unary("-", operand):
                return {combine_terms("-", [merge_cases(self.evaluate_value(operand))]): ALWAYS}
            case Binary("+" | "-" as operator, left, right):
                terms = [merge_cases(self.evaluate_value(item)) for item in (left, right)]
                if operator == "+":
                    terms.sort(key=lambda term: term.name)
                return {combine_terms(operator, terms): ALWAYS}
            case Unary() | Binary():
                return self.convert_condition(self.evaluate_condition(expression))
        cases = self._operands.get(expression, {NULL_TERM: ALWAYS})
        return cases if len(cases) <= _MAX_CASE_COUNT else {merge_cases(cases): ALWAYS}

    def convert_condition(self, condition: Condition) -> Cases:
        return {_TRUE: condition, _FALSE: self._diagrams.negate(condition)}

    def _compare_cases(self, operator: str, left: Cases, right: Cases) -> Condition:
        return self._diagrams.disjoin(
            *(
                self._diagrams.conjoin(first_path, second_path, self._compare(operator, a, b))
                for a, first_path in left.items()
                for b, second_path in right.items()
            )
        )

    def _compare(self, operator: str, left: Term, right: Term) -> Condition:
        indexes = _ADMITTED_ORDERS[operator]
        if _rank_operand(left) > _rank_operand(right):
            left, right, indexes = right, left, tuple(2 - index for index in indexes)
        if right == NULL_TERM and (operator != "==" or left.absence is not None):
            return NEVER if operator != "==" or left.absence is None else left.absence
        if operator == "==" and right.literal is not None:
            if left.literal is not None:
                return ALWAYS if left == right else NEVER
            if left.domain:
                return self.select_values(left, right.literal.value)
        variable = combine_terms("order", (left, right))._replace(domain=_ORDERS)
        if right.is_sequence and any(source.owner for source in left.sources):
            variable = variable._replace(kind="version")
        return self.select_values(variable, *(_ORDERS[index] for index in indexes))


def _rank_operand(term: Term) -> tuple[object, ...]:
    """A stored value precedes a field, and that a literal."""
    is_stored = any(source.owner for source in term.sources)
    return term == NULL_TERM, term.literal is not None, not is_stored, term.name, term.occurrence
