"""What an attempt's events imply about the conditions of its operation.

A condition is free, unless the events or an earlier test of the same term decide it. A fact says
that a term equals a literal, or that it does not.
"""

import ast
import functools
import re
from collections.abc import Iterator

from retrycheck.conformance.traces.events import normalize_literal

Fact = tuple[str, str, bool]
Facts = frozenset[Fact]

_NAME = re.compile(r"(?<![\w.])\w+")
_TRUE = ast.Constant("true")


class Expressions:
    """Parses the expressions of one operation, in which a word is a literal or a binding."""

    def __init__(self, binding_names: set[str]) -> None:
        self._binding_names = binding_names

    def parse_expression(self, text: str) -> ast.expr:
        """Each literal becomes a constant of its normalized text."""
        names = set(_NAME.findall(text))
        if re.fullmatch(r"[\w -]+", text) and not names & self._binding_names:
            return ast.Constant(normalize_literal(text))
        # A member can have the name of a keyword of Python.
        source = re.sub(r"""('[^']*'|"[^"]*")|\.(?=[^\W\d])""", lambda m: m[1] or "._", text)
        try:
            return self._convert_literals(ast.parse(f"({source})", mode="eval").body)
        except (SyntaxError, ValueError):
            return ast.Call(ast.Name("expired"), [ast.Name(name) for name in names], [])

    def _convert_literals(self, node: ast.expr) -> ast.expr:
        if isinstance(node, ast.Constant):
            return ast.Constant(normalize_literal(str(node.value)))
        if isinstance(node, ast.Name) and node.id not in self._binding_names:
            return ast.Constant(normalize_literal(node.id))
        if isinstance(node, ast.Attribute):
            return ast.Attribute(node.value, node.attr.removeprefix("_"))
        for name, value in ast.iter_fields(node):
            if isinstance(value, ast.expr) and name != "func":
                setattr(node, name, self._convert_literals(value))
            elif isinstance(value, list) and name != "ops":
                setattr(node, name, list(map(self._convert_literals, value)))
        return node


def get_literal(node: ast.expr | None) -> str:
    return str(node.value) if isinstance(node, ast.Constant) else ""


def list_members(node: ast.expr, owner: str) -> set[str]:
    """Return the names `x` for which `node` has `owner.x`."""
    members = (item for item in ast.walk(node) if isinstance(item, ast.Attribute))
    return {item.attr for item in members if format_term(item.value) == owner}


@functools.cache
def format_term(node: ast.expr) -> str:
    return ast.unparse(node)


def collect_terms(node: ast.expr) -> set[str]:
    return {format_term(item) for item in ast.walk(node) if isinstance(item, ast.expr)}


def assume_condition(node: ast.expr, is_true: bool, facts: Facts) -> Iterator[Facts]:
    """Yield the extensions of `facts` that cover each way in which `node` can be `is_true`."""
    match node:
        case ast.UnaryOp(ast.Not(), operand):
            yield from assume_condition(operand, not is_true, facts)
        case ast.BoolOp(operator, operands) if isinstance(operator, ast.And) == is_true:
            extensions = {facts}
            for operand in operands:
                extensions = {e for f in extensions for e in assume_condition(operand, is_true, f)}
            yield from extensions
        case ast.BoolOp(_, operands):
            for operand in operands:
                yield from assume_condition(operand, is_true, facts)
        case ast.Compare(left, [ast.Eq() | ast.NotEq() as relation], [right]) if any(
            map(get_literal, (left, right))
        ):
            term, literal = (right, left) if get_literal(left) else (left, right)
            yield from _assume_member(term, [literal], is_true == (type(relation) is ast.Eq), facts)
        case ast.Compare(
            left, [ast.In() | ast.NotIn() as membership], [ast.Tuple(items) | ast.List(items)]
        ) if all(map(get_literal, items)):
            yield from _assume_member(left, items, is_true == (type(membership) is ast.In), facts)
        case _:
            yield from _assume_member(node, [_TRUE], is_true, facts)


def bind_value(name: str, node: ast.expr, facts: Facts) -> Iterator[Facts]:
    facts = forget_binding(name, facts)
    if literal := get_literal(node):
        yield facts | {(name, literal, True)}
    elif isinstance(node, ast.Compare | ast.BoolOp) or format_term(node).startswith("not "):
        for is_true in (True, False):
            for extended in assume_condition(node, is_true, facts):
                yield extended | {(name, "true" if is_true else "false", True)}
    else:
        yield facts | {(name, *fact[1:]) for fact in facts if fact[0] == format_term(node)}


def forget_binding(name: str, facts: Facts) -> Facts:
    return frozenset(fact for fact in facts if name not in _NAME.findall(fact[0]))


def _assume_member(
    node: ast.expr, literals: list[ast.expr], is_member: bool, facts: Facts
) -> Iterator[Facts]:
    term, values = format_term(node), list(map(get_literal, literals))
    known = get_literal(node) or next((f[1] for f in facts if f[0] == term and f[2]), "")
    if "expired(" in term or "fresh(" in term:
        yield facts
    elif known:
        yield from [facts] * ((known in values) == is_member)
    elif is_member:
        yield from (facts | {(term, v, True)} for v in values if (term, v, False) not in facts)
    else:
        yield facts | {(term, value, False) for value in values}
