"""Resolve the names and the functions of an expression."""

import functools
import re
from typing import NamedTuple

from retrycheck.model.compiler.scopes import Definition, Scope
from retrycheck.model.compiler.value_types import (
    BOOLEAN,
    OPAQUE,
    UNKNOWN,
    ValueType,
    build_literal_type,
    join_types,
)
from retrycheck.model.errors import ErrorCode
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Expression,
    Fresh,
    InputField,
    RowColumn,
)
from retrycheck.model.limits import MAX_INTEGER
from retrycheck.model.lists import WHOLE_ELEMENT
from retrycheck.model.syntax.nodes import ScalarNode
from retrycheck.model.syntax.reader import (
    BOOLEAN_LITERALS,
    INTEGER_PATTERN,
    NodeReader,
    parse_integer,
    quote_text,
)
from retrycheck.model.syntax.spelling import is_misspelling, normalize_word
from retrycheck.model.syntax.tokens import KEYWORDS, QUOTING_HINT, Token
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Scalar, Value

_KEYWORD_LITERALS: dict[str, Scalar] = {
    **BOOLEAN_LITERALS,
    "null": None,
    "Null": None,
    "NULL": None,
}
RESERVED_WORDS = frozenset({"input", "row", *KEYWORDS, *_KEYWORD_LITERALS})


class Problem(NamedTuple):
    code: ErrorCode
    message: str
    hint: str


class Term(Value, frozen=True):
    """An expression with its type and its offset in the text.

    `word` is the text of a term that is one bare word. Beside a list type that has this word, the
    term is that literal if it has no other well-typed meaning. `problem` is reported unless that
    happens.
    """

    expression: Expression
    value_type: ValueType
    offset: int
    word: str | None = None
    problem: Problem | None = None


INVALID_TERM = Term(Constant(None), UNKNOWN, 0)


def build_literal(value: Scalar, offset: int, word: str | None = None) -> Term:
    return Term(Constant(value), build_literal_type(value), offset, word)


class NameResolver:
    """Builds the operands of one operation. Call `start_expression` before each expression."""

    _node: ScalarNode
    _row: Definition | None
    _is_condition: bool

    def __init__(self, reader: NodeReader, scope: Scope) -> None:
        self._reader = reader
        self._scope = scope

    def start_expression(
        self, node: ScalarNode, row: Definition | None, is_condition: bool
    ) -> None:
        self._node, self._row, self._is_condition = node, row, is_condition

    def report(self, offset: int, code: ErrorCode, message: str, hint: str) -> Term:
        node = self._node
        # An offset in a block scalar does not correspond to a column of its first line.
        column = node.column + (0 if node.style in ("|", ">") else offset + len(node.style))
        self._reader.report(Location(node.file, node.line, column), code, message, hint)
        return INVALID_TERM

    def resolve_word(self, token: Token) -> Term:
        word = token.text
        result: Term | Problem
        if "." in word:
            result = self._resolve_member(token)
        elif word in _KEYWORD_LITERALS:
            result = build_literal(_KEYWORD_LITERALS[word], token.offset, word)
        elif word[0].isdigit() and INTEGER_PATTERN.fullmatch(word):
            result = self._resolve_integer(token)
        elif word in self._scope.bindings:
            result = self._resolve_binding(token)
        else:
            result = self._find_ambiguity(word) or build_literal(word, token.offset, word)
        if isinstance(result, Problem):
            return Term(Constant(None), UNKNOWN, token.offset, word, result)
        if self._scope.operand_types is not None:
            self._scope.record_operand(result.expression, result.value_type)
        return result

    def _resolve_integer(self, token: Token) -> Term | Problem:
        value = parse_integer(token.text)
        if value is None:
            message = f"{quote_text(token.text)} exceeds the largest integer, {MAX_INTEGER:,}"
            return Problem("limit-exceeded", message, f"use a smaller integer, or {QUOTING_HINT}")
        return build_literal(value, token.offset, token.text)

    def _resolve_binding(self, token: Token) -> Term | Problem:
        name = token.text
        kinds = {definition.kind for definition in self._scope.bindings[name]}
        if "row" in kinds:
            hint = f"write `exists({name})` or `{name}.<column>`, or {QUOTING_HINT}"
            return Problem("type-mismatch", f"`{name}` is a row, not a value", hint)
        if "totals" in kinds:
            hint = f"write `exists({name})`, `{name}.count` or `{name}.sum`"
            return Problem("type-mismatch", f"`{name}` is a set of rows, not a value", hint)
        if "key" in kinds:
            hint = "use it in a `key`, or pass one value"
            return Problem("type-mismatch", f"the argument for `{name}` is a list", hint)
        if "element" in kinds:
            return self._resolve_element(name, WHOLE_ELEMENT, token)
        if kinds & {"call", "lookup"}:
            hint = f"write `{name}.outcome` or `{name}.<name>`, or {QUOTING_HINT}"
            return Problem("type-mismatch", f"`{name}` is the result of a call, not a value", hint)
        types = [definition.value_type for definition in self._scope.bindings[name]]
        if types and (alias := self._scope.bindings[name][0].alias) is not None:
            return Term(alias, types[0], token.offset)
        return _join_paths(Binding(self._scope.get_core_name(name)), types, token)

    def _resolve_element(self, name: str, member: str, token: Token) -> Term | Problem:
        members = self._scope.bindings[name][0].columns
        if members is None:
            return INVALID_TERM
        if member in members:
            field = self._scope.get_core_name(name) + (member and f".{member}")
            return Term(InputField(field), members[member], token.offset)
        if WHOLE_ELEMENT in members:
            return _describe_single_value(name, member, f"write `{name}`")
        if member == WHOLE_ELEMENT:
            hint = f"write one of its members, such as `{name}.{min(members)}`"
            return Problem("type-mismatch", f"`{name}` has members, and is not a value", hint)
        message = f"{quote_text(member)} is not a member of `{name}`"
        return Problem("unknown-name", message, self._reader.suggest_name(member, members))

    def _find_ambiguity(self, word: str) -> Problem | None:
        """Return why `word` is more likely a mistyped reference than a literal, if it is."""
        if word in self._scope.binding_names:
            return self._describe_undefined_binding(word)
        if (normalized := normalize_word(word)) != word and self._has_other_meaning(normalized):
            character = next((each for each in word if each not in normalized), word[0])
            message = (
                f"the bare word {quote_text(word)} has U+{ord(character):04X}, so it is a literal "
                f"that differs from {quote_text(normalized)}"
            )
            return Problem("ambiguous-word", message, f"write `{normalized}`, or {QUOTING_HINT}")
        if self._row is not None and word in (self._row.columns or ()):
            reference = f"row.{word}"
            if word in (self._scope.fields or ()):
                reference += f"` or `input.{word}"
        elif word in (self._scope.fields or ()) or word in self._scope.lists:
            reference = f"input.{word}"
        elif word in ("fresh", "None"):
            reference = "null" if word == "None" else "fresh()"
        else:
            similar = (name for name in sorted(self._scope.let_names) if is_misspelling(word, name))
            reference = next(similar, "")
        if not reference:
            return None
        message = f"the bare word `{word}` is a literal, but resembles `{reference}`"
        return Problem("ambiguous-word", message, f"write `{reference}`, or {QUOTING_HINT}")

    def _has_other_meaning(self, normalized: str) -> bool:
        """Tell whether `normalized` can be more than text in a script with its own punctuation."""
        base = re.split(r"\W", normalized)[0]
        return (
            normalized.isascii()
            or base in ("input", "row", "exists", *self._scope.binding_names)
            or self._find_ambiguity(normalized) is not None
        )

    def _describe_undefined_binding(self, name: str) -> Problem:
        hint = f"define it in an earlier step with `as` or `let`, or {QUOTING_HINT}"
        if self._scope.lists:
            hint += "; a binding of a `for_each` ends with its iteration"
        if name not in self._scope.binding_names:
            hint = self._reader.suggest_name(name, ["input", "row", *self._scope.list_bindings()])
            hint += f" (or {QUOTING_HINT})"
        return Problem(
            "undefined-binding", f"no path to this step defines {quote_text(name)}", hint
        )

    def _resolve_member(self, token: Token) -> Term | Problem:
        base, _, member = token.text.partition(".")
        if base == "input":
            if not self._scope.has_input:
                hint = "a condition of a table, of a flow or of `poll` can use only `row.<column>`"
                return Problem("invalid-expression", "`input` is not defined here", hint)
            if (list_name := member.partition(".")[0]) in self._scope.lists:
                hint = (
                    "read it with `for_each`, or send it whole in the `values` of a publish or call"
                )
                return Problem("type-mismatch", f"`input.{list_name}` is a list, not a value", hint)
            return self._resolve_column(InputField(member), self._scope.fields, member, token)
        if base == "row":
            if self._row is None:
                hint = "use it in `where` or `set`, or bind a row with `read` and `as`"
                return Problem("invalid-expression", "`row` is not defined here", hint)
            return self._resolve_column(RowColumn(member), self._row.columns, member, token)
        if base.isdigit():
            message = f"{quote_text(token.text)} is not an integer"
            return Problem("invalid-expression", message, f"use an integer, or {QUOTING_HINT}")
        if base not in self._scope.bindings:
            return self._describe_undefined_binding(base)
        expression: Expression = BindingMember(self._scope.get_core_name(base), member)
        types = []
        for definition in self._scope.bindings[base]:
            if definition.kind in ("value", "key"):
                hint = _describe_write_binding(base) if definition.is_write else f"write `{base}`"
                return _describe_single_value(base, member, hint)
            if definition.kind == "element":
                return self._resolve_element(base, member, token)
            if definition.kind == "totals" and member not in (definition.columns or ()):
                message = f"the read of `{base}` binds no {quote_text(member)}"
                hint = f"write `{base}.count`, or add `sum` to the read and write `{base}.sum`"
                return Problem("unknown-name", message, hint)
            if definition.kind in ("call", "lookup"):
                types.append(definition.value_type if member == "outcome" else OPAQUE)
                continue
            column = self._resolve_column(expression, definition.columns, member, token)
            if isinstance(column, Problem):
                return column
            types.append(column.value_type)
            expression = (definition.aliases or {}).get(member, expression)
        return _join_paths(expression, types, token)

    def _resolve_column(
        self, expression: Expression, types: dict[str, ValueType] | None, name: str, token: Token
    ) -> Term | Problem:
        if types is None:
            return INVALID_TERM
        if name in types:
            return Term(expression, types[name], token.offset)
        noun = (
            "a field of the input" if isinstance(expression, InputField) else "a column of the row"
        )
        hint = self._reader.suggest_name(name, types)
        return Problem("unknown-name", f"{quote_text(name)} is not {noun}", hint)

    def apply_function(self, function: Token, argument: Token | None) -> Term:
        offset = function.offset
        match function.text, argument:
            case "fresh", None:
                self._scope.fresh_count += 1
                return Term(Fresh(self._scope.fresh_count - 1), OPAQUE, offset)
            case "expired", None if self._is_condition:
                return Term(Expired(), BOOLEAN, offset)
            case "expired", None:
                message = "`expired()` is allowed only in conditions"
                return self.report(
                    offset, "invalid-expression", message, "use it in `if` or `where`"
                )
            case "exists", Token(text=name, offset=name_offset):
                if name not in self._scope.bindings:
                    return self.report(name_offset, *self._describe_undefined_binding(name))
                if any(
                    definition.kind not in ("row", "totals", "lookup")
                    for definition in self._scope.bindings[name]
                ):
                    message = f"`exists` takes the binding of a `read` or `lookup`, not `{name}`"
                    hint = "compare it with `null`"
                    if any(definition.is_write for definition in self._scope.bindings[name]):
                        hint = _describe_write_binding(name)
                    return self.report(name_offset, "type-mismatch", message, hint)
                return Term(Exists(self._scope.get_core_name(name)), BOOLEAN, offset)
        message = f"invalid call of {quote_text(function.text)}"
        hint = "the functions are `exists(<binding>)`, `fresh()`, `expired()` and `derive(...)`"
        return self.report(offset, "invalid-expression", message, hint)


def _join_paths(expression: Expression, types: list[ValueType], token: Token) -> Term | Problem:
    """Return the term of a binding that has each of `types` on some path."""
    if not types:
        return INVALID_TERM
    value_type = functools.reduce(join_types, types)
    if len(types) > 1 and all(other.kinds != value_type.kinds for other in types):
        message = f"{quote_text(token.text)} has different types on different paths"
        return Problem("type-mismatch", message, "bind a different name on each path")
    word = token.text if isinstance(expression, Binding) else None
    return Term(expression, value_type, token.offset, word)


def _describe_single_value(name: str, member: str, hint: str) -> Problem:
    message = f"`{name}` is a single value, and has no member {quote_text(member)}"
    return Problem("type-mismatch", message, hint)


def _describe_write_binding(name: str) -> str:
    return (
        f"the `as` of a write binds whether it wrote a row, as in `if: {name}`; to use the row, "
        "add a `read` with the same `key` and its own `as`, or name a value with `let` first"
    )
