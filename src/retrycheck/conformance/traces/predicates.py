"""Compare the tests of one column in a statement with those in the `where` of its step."""

import ast
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.declarations import FieldType
from retrycheck.conformance.findings import format_names
from retrycheck.conformance.traces.conditions import format_term, get_literal, list_members
from retrycheck.conformance.traces.events import Event, normalize_literal
from retrycheck.conformance.traces.operands import MIRRORED_OPERATORS

_OPERATORS = {
    ast.Eq: "in",
    ast.In: "in",
    ast.NotEq: "not in",
    ast.NotIn: "not in",
    ast.Lt: "<",
    ast.LtE: "<=",
    ast.Gt: ">",
    ast.GtE: ">=",
}
_NULL_LITERALS = ("null", "none")


class _Test(NamedTuple):
    """`literals` has an empty string for each operand that is no known literal."""

    operator: str
    literals: tuple[str, ...]


def compare_tests(
    condition: ast.expr, name: str, column_type: FieldType | None, event: Event, column: str
) -> Iterator[tuple[bool, str]]:
    """Yield whether a difference is certain, and its description. `name` is that of the model."""
    conjuncts = [node for node in _iter_conjuncts(condition) if name in list_members(node, "row")]
    expected = [test for node in conjuncts if (test := _read_test(node, f"row.{name}"))]
    actual = [
        _Test(
            test.operator, tuple(normalize_literal(event.resolve_literal(o)) for o in test.operands)
        )
        for test in event.statement.tests
        if test.column == column
    ]
    if not actual or len(expected) < len(conjuncts):
        return
    literals = [literal for test in (*expected, *actual) for literal in test.literals]
    is_decided = all(literals) and all(t.operator.endswith("in") for t in (*expected, *actual))
    if is_decided and not any(map(str.isdecimal, literals)):
        values = _list_values(column_type, literals)
        sides = [[v for v in values if _admits_value(tests, v)] for tests in (actual, expected)]
        if sides[0] != sides[1]:
            texts = list(map(format_names, sides))
            yield True, f"Its `where` admits {texts[0]} for {column}, and the model's {texts[1]}."
        return
    # Against a literal, `> 0` and `>= 1` are the same test.
    length = 1 if any(test.literals[0].isdecimal() for test in expected) else None
    operators = [sorted(test.operator[:length] for test in tests) for tests in (actual, expected)]
    if operators[0] != operators[1]:
        yield False, f"Its condition compares {column} otherwise than the model's."


def is_sum(node: ast.expr, name: str) -> bool:
    """Return whether `node` is the column `name` of the row, plus or minus other terms."""
    match node:
        case ast.BinOp(left, ast.Add() | ast.Sub() as operator, right):
            if name in list_members(right, "row"):
                return isinstance(operator, ast.Add) and is_sum(right, name)
            return is_sum(left, name)
    return format_term(node) == f"row.{name}"


def _iter_conjuncts(node: ast.expr) -> Iterator[ast.expr]:
    if isinstance(node, ast.BoolOp) and isinstance(node.op, ast.And):
        yield from (conjunct for value in node.values for conjunct in _iter_conjuncts(value))
    else:
        yield node


def _read_test(node: ast.expr, term: str) -> _Test | None:
    match node:
        case ast.Attribute() if format_term(node) == term:
            return _Test("in", ("true",))
        case ast.UnaryOp(ast.Not(), operand) if format_term(operand) == term:
            return _Test("not in", ("true",))
        case ast.BoolOp(ast.Or(), operands):
            tests = [t for item in operands if (t := _read_test(item, term)) and t.operator == "in"]
            if len(tests) == len(operands):
                return _Test("in", tuple(literal for test in tests for literal in test.literals))
        case ast.Compare(left, [relation], [right]) if type(relation) in _OPERATORS:
            operator = _OPERATORS[type(relation)]
            if format_term(right) == term:
                left, right, operator = right, left, MIRRORED_OPERATORS[operator]
            if format_term(left) == term and not list_members(right, "row"):
                items = right.elts if isinstance(right, ast.Tuple | ast.List) else [right]
                literals = map(get_literal, items)
                return _Test(
                    operator, tuple("null" if v in _NULL_LITERALS else v for v in literals)
                )
    return None


def _list_values(column_type: FieldType | None, literals: list[str]) -> list[str]:
    declared = ["true", "false"] if column_type and column_type.kind == "bool" else []
    declared += list(map(normalize_literal, column_type.literals if column_type else ()))
    return list(dict.fromkeys((*(declared or ["another value"]), *literals)))


def _admits_value(tests: list[_Test], value: str) -> bool:
    return all((value in test.literals) == (test.operator == "in") for test in tests)
