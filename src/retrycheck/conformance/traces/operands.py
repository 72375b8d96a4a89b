"""Reduce the values and the conditions of a parsed statement to what a model can compare."""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple

from sqlglot import exp

PARAMETER_PREFIX, CONSTANT_PREFIX = "p_", "c_"
MIRRORED_OPERATORS = {"in": "in", "not in": "not in", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

_OPERATORS = {
    **dict.fromkeys((exp.EQ, exp.NullSafeEQ, exp.Is), "in"),
    **dict.fromkeys((exp.NEQ, exp.NullSafeNEQ), "not in"),
    exp.LT: "<",
    exp.LTE: "<=",
    exp.GT: ">",
    exp.GTE: ">=",
}
_NEGATED_OPERATORS = {"in": "not in", "not in": "in", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
_GENERATING_FUNCTION = re.compile(
    r"\w*(?:uuid|rand|nextval|backend_pid|connection_id|txid)\w*|now|\w*timestamp|sysdate"
    r"|current_?(?:date|time)|localtime"
)
_INJECTIVE_FUNCTIONS = ("uuid_to_bin", "unhex")


class Operand(NamedTuple):
    """A value in a statement. `kind` is one of these:

    - `literal`, whose `text` is its value, or `constant`, a literal that differs between queries;
    - `parameter`; the `text` of this and of a constant names the attribute that has the value;
    - `relative`, which is computed from the column; `text` is `sum` if it only adds to it;
    - `generated`, `excluded` (from the rejected row of an upsert), `list`, `query` or `expression`.
    """

    kind: str
    text: str = ""


class Test(NamedTuple):
    """A conjunct of a condition, for one of its columns. An equality is `in` with one operand.

    `operator` is empty if the conjunct has another form, and `column` if it has no column.
    """

    column: str
    operator: str = ""
    operands: tuple[Operand, ...] = ()


def iter_tests(condition: Any, table: exp.Table) -> Iterator[Test]:
    pending = [condition.this if isinstance(condition, exp.Where) else condition]
    while pending and condition:
        node = pending.pop().unnest()
        if isinstance(node, exp.And):
            pending += (node.this, node.expression)
        elif isinstance(node, exp.EQ) and type(node.this) is type(node.expression) is exp.Tuple:
            pairs = zip(node.this.expressions, node.expression.expressions, strict=False)
            pending += (exp.EQ(this=left, expression=right) for left, right in pairs)
        elif test := _read_test(node, table):
            yield test
        elif not _is_placeholder_condition(node):
            names = {column.name.lower() for column in _iter_own_columns(node, table)}
            yield from map(Test, sorted(names) or [""])


def _is_placeholder_condition(node: Any) -> bool:
    """A query builder starts with `TRUE` or `1 = 1`."""
    if isinstance(node, exp.EQ):
        return all(read_operand(side).kind == "constant" for side in (node.this, node.expression))
    return isinstance(node, exp.Boolean) and node.this is True


def _read_test(node: Any, table: exp.Table) -> Test | None:
    node = _remove_cast(node)
    if _is_own_column(node, table):
        return Test(node.name.lower(), "in", (Operand("literal", "true"),))
    if isinstance(node, exp.Not) and (test := _read_test(node.this, table)):
        return test._replace(operator=_NEGATED_OPERATORS[test.operator])
    if isinstance(node, exp.Or):
        left, right = (_read_test(side, table) for side in (node.this, node.expression))
        if left and right and left[:2] == right[:2] and left.operator == "in":
            return left._replace(operands=left.operands + right.operands)
    if isinstance(node, exp.In) and _is_own_column(column := _remove_cast(node.this), table):
        operands = tuple(map(read_operand, node.expressions))
        other = Operand("query" if node.args.get("query") else "list")
        return Test(column.name.lower(), "in", operands or (other,))
    if operator := _OPERATORS.get(type(node)):
        operator = _NEGATED_OPERATORS[operator] if node.args.get("negate") else operator
        sides = (node.this, node.expression)
        for (side, value), name in ((sides, operator), (sides[::-1], MIRRORED_OPERATORS[operator])):
            column = _remove_cast(side)
            if _is_own_column(column, table) and not any(_iter_own_columns(value, table)):
                return Test(column.name.lower(), name, (read_operand(value),))
    return None


def read_assignment(
    column: str, node: Any, table: exp.Table
) -> tuple[Operand, str, Operand | None]:
    """Return the value, and if it only adds to `column` also the sign and the added operand."""
    if not any(item.name.lower() == column for item in _iter_own_columns(node, table)):
        return read_operand(node), "", None
    terms = list(_iter_terms(node, "+"))
    others = [
        (sign, term)
        for sign, term in terms
        if not (sign == "+" and _is_own_column(term, table) and term.name.lower() == column)
    ]
    is_sum = len(others) == len(terms) - 1 and not any(
        item.name.lower() == column for _, term in others for item in _iter_own_columns(term, table)
    )
    if is_sum and len(others) == 1:
        return Operand("relative", "sum"), others[0][0], read_operand(others[0][1])
    if is_sum:
        return Operand("relative", "sum"), "+", Operand("expression")
    return Operand("relative"), "", None


def _iter_terms(node: Any, sign: str) -> Iterator[tuple[str, Any]]:
    node, opposite = _remove_cast(node), "-" if sign == "+" else "+"
    if isinstance(node, exp.Add | exp.Sub):
        yield from _iter_terms(node.this, sign)
        yield from _iter_terms(node.expression, sign if isinstance(node, exp.Add) else opposite)
    elif isinstance(node, exp.Neg):
        yield from _iter_terms(node.this, opposite)
    else:
        is_default = isinstance(node, exp.Coalesce) and isinstance(node.this, exp.Column)
        yield sign, node.this if is_default else node


def read_operand(node: Any) -> Operand:
    node = _remove_cast(node)
    if _get_function_name(node) in _INJECTIVE_FUNCTIONS:
        return read_operand(node.expressions[0] if isinstance(node, exp.Anonymous) else node.this)
    if isinstance(node, exp.Literal):
        return Operand("literal", node.this)
    if isinstance(node, exp.Boolean | exp.Null):
        return Operand("literal", node.sql().lower())
    if isinstance(node, exp.Placeholder):
        if node.name.startswith(CONSTANT_PREFIX):
            return Operand("constant", node.name)
        return Operand(
            "parameter", f"db.query.parameter.{node.name.removeprefix(PARAMETER_PREFIX)}"
        )
    if _get_function_name(node) == "values" or (
        isinstance(node, exp.Column) and node.table.lower() in ("excluded", "new")
    ):
        return Operand("excluded")
    if node.find(exp.Select):
        return Operand("query")
    if is_generated(node):
        return Operand("generated")
    return Operand("list" if isinstance(node, exp.Any) else "expression")


def is_generated(node: Any) -> bool:
    """Return whether the database can give `node` another value in each attempt."""
    names = map(_get_function_name, node.find_all(exp.Func))
    is_default = isinstance(node, exp.Var | exp.Column) and node.name.upper() == "DEFAULT"
    return is_default or any(
        _GENERATING_FUNCTION.fullmatch(name) and name not in _INJECTIVE_FUNCTIONS for name in names
    )


def _get_function_name(node: Any) -> str:
    if isinstance(node, exp.Anonymous):
        return node.name.lower()
    return node.key if isinstance(node, exp.Func) else ""


def _is_own_column(node: Any, table: exp.Table) -> bool:
    return (
        isinstance(node, exp.Column)
        and node.table.lower() in ("", table.alias_or_name.lower())
        and _get_function_name(node.parent) != "values"
    )


def _iter_own_columns(node: Any, table: exp.Table) -> Iterator[Any]:
    nodes = node.walk(prune=lambda item: isinstance(item, exp.Select))
    return (item for item in nodes if _is_own_column(item, table))


def _remove_cast(node: Any) -> Any:
    """A cast to a text of limited length truncates, so it stays."""
    while isinstance(node, exp.Paren) or (
        isinstance(node, exp.Cast)
        and not (node.to.expressions and node.to.is_type(*exp.DataType.TEXT_TYPES))
    ):
        node = node.this
    return node
