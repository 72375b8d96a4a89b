"""The conditions under which each step runs, in a form that two releases can compare.

A binding stands for its definition, so neither its name nor a `let` changes a condition.
"""

from collections.abc import Iterable
from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.steps import (
    Fail,
    If,
    Insert,
    Let,
    Lock,
    PrefixRead,
    Read,
    Return,
    Step,
    TableStatement,
    Transaction,
    get_blocks,
    get_step_target,
)
from retrycheck.rollout.operations import Steps, get_binding
from retrycheck.schema.values import compute_digest

INPUT = ""
# The owner of a value that is neither in the input nor in a table, such as the result of a call.
OPAQUE = "?"


class Operand(NamedTuple):
    """`owner` is a table, `INPUT` or `OPAQUE`. `member` is empty for the presence of a row."""

    owner: str
    member: str = ""


class Term(NamedTuple):
    """An expression. It `is_simple` if it only compares fields and columns with literals."""

    digest: bytes
    operands: frozenset[Operand] = frozenset()
    is_simple: bool = False


Conditions = frozenset[Term]


class _Value(NamedTuple):
    """`if_true` and `if_false` hold the conjuncts of `term`, and of its negation."""

    term: Term
    if_true: Conditions
    if_false: Conditions


def _combine_terms(label: object, terms: Iterable[Term], is_simple: bool = False) -> Term:
    parts = list(terms)
    return Term(
        compute_digest((label, [part.digest for part in parts])),
        frozenset[Operand]().union(*(part.operands for part in parts)),
        is_simple and all(part.is_simple for part in parts),
    )


def _create_value(term: Term) -> _Value:
    return _Value(term, frozenset([term]), frozenset([_combine_terms("not", [term], True)]))


def _sort_terms(terms: Iterable[Term]) -> list[Term]:
    return sorted(terms, key=lambda term: term.digest)


def _join_paths(label: object, paths: list[Conditions | None]) -> Conditions | None:
    """Return the common conjuncts of `paths`, and the disjunction of their other conjuncts."""
    ends = [path for path in paths if path is not None]
    if len(ends) < 2:
        return next(iter(ends), None)
    common = frozenset.intersection(*ends)
    if common in ends:
        return common
    residues = (_combine_terms("and", _sort_terms(end - common), True) for end in ends)
    return common | {_combine_terms(label, _sort_terms(residues), True)}


class ConditionMap:
    """`branches` has, for each reachable step, the conjuncts of the paths to it and of its `where`.

    `exclusions` has the locks and the isolation around it, and the claims before it.
    """

    def __init__(self, operation: Operation) -> None:
        self.branches: dict[int, Conditions] = {}
        self.exclusions: dict[int, Conditions] = {}
        self._poll = poll = operation.poll
        self._lets: dict[str, _Value] = {}
        self._statements: dict[str, tuple[Step, Term]] = {}
        start = self._evaluate(poll.where, poll.table).if_true if poll and poll.where else ()
        self._visit_block(operation.steps, frozenset(start), frozenset())

    def describe_expression(self, expression: Expression, table: str = "") -> Term:
        """`table` is that of the statement whose `row` the expression can read."""
        return self._evaluate(expression, table).term

    def describe_statement(self, step: Step) -> Term:
        """Describe what decides the result of `step`: its target, its key and its `where`."""
        target, where = get_step_target(step), getattr(step, "where", None)
        key = getattr(step, "key", None) or getattr(step, "prefix", ())
        expressions = (*key, *filter(None, (where, getattr(step, "summand", None))))
        options = [getattr(step, name, None) for name in ("on_conflict", "lagging", "lifetime")]
        label = type(step).__name__, target or getattr(step, "name", ""), options
        term = _combine_terms(label, (self.describe_expression(e, target) for e in expressions))
        owner = target if isinstance(step, TableStatement | PrefixRead) else OPAQUE
        return term._replace(operands=term.operands | {Operand(owner)})

    def _visit_block(
        self, steps: Steps, start: Conditions, exclusions: Conditions
    ) -> tuple[Conditions | None, Conditions]:
        """Return the conditions after `steps`, or `None` if no path ends there, and the claims."""
        path: Conditions | None = start
        for step in steps:
            if path is None:
                break
            where = getattr(step, "where", None) if not isinstance(step, PrefixRead) else None
            own = self._evaluate(where, get_step_target(step)).if_true if where else frozenset()
            self.branches[step.index], self.exclusions[step.index] = path | own, exclusions
            path, exclusions = self._visit_step(step, path, exclusions)
        return path, exclusions

    def _visit_step(
        self, step: Step, path: Conditions, exclusions: Conditions
    ) -> tuple[Conditions | None, Conditions]:
        if isinstance(step, Return | Fail):
            return None, exclusions
        if isinstance(step, Let):
            for name, expression in step.bindings:
                self._define_name(name, self._evaluate(expression, ""), path)
            return path, exclusions
        if isinstance(step, If):
            value = self._evaluate(step.condition, "")
            starts = path | value.if_true, path | value.if_false
            pairs = zip(get_blocks(step), starts, strict=True)
            ends = [self._visit_block(block, start, exclusions) for block, start in pairs]
            claims = frozenset[Term]().union(*(claims for end, claims in ends if end is not None))
            paths = [end for end, _ in ends]
            return path if tuple(paths) == starts else _join_paths("or", paths), claims
        statement = self.describe_statement(step)
        fault = _combine_terms("fault", [statement])
        if isinstance(step, Transaction | Lock):
            scope = {statement} if isinstance(step, Lock) else set()
            if isinstance(step, Transaction) and step.isolation != "read_committed":
                scope.add(_combine_terms(step.isolation, []))
            end, claims = self._visit_block(step.steps, path, exclusions | scope)
            handler = step.on_error if isinstance(step, Transaction) else step.on_busy
            claims -= scope - exclusions
        else:
            end, claims = path, exclusions
            handler = getattr(step, "on_error", getattr(step, "on_timeout", None))
            is_claim = isinstance(step, Insert) and step.on_conflict == "fail"
            if is_claim or (isinstance(step, Read) and step.for_update):
                claims |= {statement}
            if binding := get_binding(step):
                if (earlier := self._statements.get(binding)) is not None:
                    statement = _combine_terms("either", (earlier[1], statement))
                self._statements[binding] = step, statement
        caught = None
        if handler is not None:
            caught, _ = self._visit_block(handler, path | {fault}, exclusions)
        return _join_paths("or", [end, caught]), claims if caught is None else exclusions

    def _define_name(self, name: str, value: _Value, path: Conditions) -> None:
        """A name that several branches define depends on their conditions."""
        if (earlier := self._lets.get(name)) is not None:
            parts = earlier.term, value.term, *_sort_terms(path)
            value = _create_value(_combine_terms("either", parts))
        self._lets[name] = value

    def _evaluate(self, expression: Expression, table: str) -> _Value:
        match expression:
            case Unary(operator, operand):
                inner = self._evaluate(operand, table)
                term = _combine_terms(operator, [inner.term], operator == "not")
                if operator == "not":
                    return _Value(term, inner.if_false, inner.if_true)
                return _create_value(term)
            case Binary():
                return self._evaluate_binary(expression, table)
            case Binding(name) if name in self._lets:
                return self._lets[name]
            case Binding(name) | Exists(name) | BindingMember(name) if name in self._statements:
                return _create_value(self._describe_result(expression, *self._statements[name]))
            case InputField(name):
                owner = self._poll.table if self._poll else INPUT
                operands = frozenset([Operand(owner, name)])
                return _create_value(Term(compute_digest(expression), operands, True))
            case RowColumn(name):
                operands = frozenset([Operand(table, name)])
                return _create_value(Term(compute_digest((table, name)), operands))
            case Constant():
                return _create_value(Term(compute_digest(expression), is_simple=True))
        digest = compute_digest(type(expression).__name__)
        return _create_value(Term(digest, frozenset([Operand(OPAQUE)])))

    def _evaluate_binary(self, expression: Binary, table: str) -> _Value:
        operator = expression.operator
        left, right = (self._evaluate(item, table) for item in (expression.left, expression.right))
        terms = [left.term, right.term]
        if operator in ("and", "or"):
            value = _create_value(_combine_terms(operator, _sort_terms(terms), True))
            if operator == "and":
                return value._replace(if_true=left.if_true | right.if_true)
            return value._replace(if_false=left.if_false | right.if_false)
        has_literal = isinstance(expression.right, Constant) and not expression.orders_strings
        is_simple = has_literal and operator not in ("+", "-")
        if operator != "!=":
            return _create_value(_combine_terms(operator, terms, is_simple))
        term, if_equal, if_unequal = _create_value(_combine_terms("==", terms, is_simple))
        return _Value(_combine_terms("not", [term], True), if_unequal, if_equal)

    def _describe_result(self, expression: Expression, step: Step, statement: Term) -> Term:
        member = expression.member if isinstance(expression, BindingMember) else ""
        term = _combine_terms(member, [statement])
        if isinstance(step, Read) and member:
            return Term(term.digest, frozenset([Operand(step.table, member)]), True)
        return term
