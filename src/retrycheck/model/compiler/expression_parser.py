"""Parse an expression. `TermChecker` resolves its names and checks its types as it is built."""

from retrycheck.model.compiler.names import INVALID_TERM, Term, build_literal
from retrycheck.model.compiler.scopes import Definition, Scope
from retrycheck.model.compiler.terms import TermChecker
from retrycheck.model.compiler.value_types import BOOLEAN, UNKNOWN, ValueType
from retrycheck.model.expressions import (
    Binary,
    Expired,
    Expression,
    Fresh,
    InputField,
    iter_subexpressions,
)
from retrycheck.model.limits import MAX_EXPIRED_CALLS, MAX_EXPRESSION_DEPTH, MAX_EXPRESSION_LENGTH
from retrycheck.model.syntax.nodes import Node, ScalarNode, is_null
from retrycheck.model.syntax.reader import NodeReader, describe_node, normalize_text, quote_text
from retrycheck.model.syntax.spelling import normalize_word
from retrycheck.model.syntax.tokens import (
    FLOW_MEMBERSHIP_HINT,
    QUOTING_HINT,
    ExpressionError,
    Token,
    check_token_count,
    split_subtractions,
    split_tokens,
)

_COMPARISONS = ("==", "!=", "<", "<=", ">", ">=")
_NOT_PRECEDENCE = 3
_COMPARISON_PRECEDENCE = 4
_NEGATION_PRECEDENCE = 7
_BINARY_PRECEDENCE = {
    "or": 1,
    "and": 2,
    **dict.fromkeys((*_COMPARISONS, "in", "not in"), _COMPARISON_PRECEDENCE),
    "+": 5,
    "-": 5,
    "*": 6,
}
_CLOSING_BRACKETS = {"(": ")", "[": "]"}
_WORD_HINTS = {
    ",": "write a list of expressions as `[first, second]`",
    "is": "write `== null` or `!= null`",
    "if": "use an `if` step",
    "AND": "write `and`",
    "OR": "write `or`",
}


class ExpressionParser:
    """Compiles the expressions of one operation."""

    def __init__(self, reader: NodeReader, scope: Scope) -> None:
        self._reader = reader
        self._scope = scope
        self._checker = TermChecker(reader, scope)
        self._tokens: tuple[Token, ...] = ()
        self._index = 0
        # Most expressions are one input field.
        self._input_terms = {
            f"input.{name}": Term(InputField(name), value_type, 0)
            for name, value_type in (scope.fields or {}).items()
        }

    def compile_value(
        self, node: Node, target: ValueType = UNKNOWN, row: Definition | None = None
    ) -> Term:
        """Compile `node` as a value that is stored in `target`. `row` defines `row.<column>`."""
        if target.members and isinstance(node, ScalarNode) and not node.text.isidentifier():
            # A member such as `application/json` needs no quotes inside the expression.
            text = normalize_text(node.text)
            if target.has_member(text):
                return build_literal(text, 0)
        return self._checker.check_store(self._parse_node(node, row, False), target)

    def check_value(self, node: Node, term: Term, target: ValueType) -> Term:
        """Like `compile_value`, for a `term` that the name at `node` stands for."""
        assert isinstance(node, ScalarNode)
        self._checker.start_expression(node, None, False)
        return self._checker.check_store(term, target)

    def compile_condition(self, node: Node, row: Definition | None = None) -> Expression:
        term = self._parse_node(node, row, True)
        if term.value_type.literals == (None,) and not term.value_type.kinds:
            message, hint = "the condition is always `null`", "write a comparison or a Boolean"
            self._checker.report(term.offset, "type-mismatch", message, hint)
        may_expire = isinstance(node, ScalarNode) and "expired" in node.text
        parts = iter_subexpressions(term.expression) if may_expire else ()
        if sum(isinstance(part, Expired) for part in parts) > MAX_EXPIRED_CALLS:
            message = f"the condition calls `expired()` more than {MAX_EXPIRED_CALLS} times"
            self._checker.report(term.offset, "limit-exceeded", message, "use nested `if` steps")
        return self._checker.check_operand(term, BOOLEAN, "a condition").expression

    def check_functions(
        self,
        node: Node,
        expression: Expression,
        role: str,
        *,
        allows_expired: bool = False,
        hint: str = "store the value in a column, and use `row.<column>`",
    ) -> None:
        """Report `fresh()` and `expired()` in an expression that must depend on a row alone."""
        for part in iter_subexpressions(expression):
            if isinstance(part, Fresh) or (isinstance(part, Expired) and not allows_expired):
                name = "fresh" if isinstance(part, Fresh) else "expired"
                message = f"`{name}()` is not allowed in {role}"
                self._reader.report(node, "invalid-expression", message, hint)

    def _parse_node(self, node: Node, row: Definition | None, is_condition: bool) -> Term:
        if type(node) is not ScalarNode or not (node.text or node.style):
            message = f"expected an expression, not {describe_node(node)}"
            hint = "write one expression, such as `input.order_id` or `null`"
            self._reader.report(node, "invalid-value", message, hint)
            return INVALID_TERM
        self._checker.start_expression(node, row, is_condition)
        if (term := self._input_terms.get(node.text)) is not None:
            return term
        if not node.text or is_null(node):
            return build_literal("" if node.style else None, 0)
        try:
            return self._parse_text(normalize_text(node.text), is_condition)
        except ExpressionError as error:
            return self._checker.report(error.offset, error.code, error.message, error.hint)

    def _parse_text(self, text: str, is_condition: bool) -> Term:
        if len(text) > MAX_EXPRESSION_LENGTH:
            message = f"the expression has more than {MAX_EXPRESSION_LENGTH:,} characters"
            raise ExpressionError(0, "limit-exceeded", message, "split it with `let`")
        tokens = split_tokens(text)
        if "-" in text:
            tokens = split_subtractions(tokens, self._scope.let_names)
        if len(tokens) == 2 and tokens[0].kind == "word":
            return self._checker.resolve_word(tokens[0])
        if not is_condition and self._is_phrase(tokens[:-1]):
            return build_literal(text, 0)
        check_token_count(tokens)
        self._tokens, self._index = tokens, 0
        term = self._parse_binary(0, 0)
        self._expect_token("end")
        return term

    def _is_phrase(self, tokens: tuple[Token, ...]) -> bool:
        """Return whether `tokens` are plain words, such as `payment received`."""
        text = normalize_word("".join(token.text for token in tokens))
        has_call = (
            any(f"{name}(" in text for name in ("fresh", "expired", "exists", "derive"))
            or "()" in text
        )
        return (
            len(tokens) > 1
            and not has_call
            and all(
                token.kind == "word"
                and "." not in token.text
                and normalize_word(token.text).partition(".")[0] not in ("input", "row", "exists")
                and token.text not in self._scope.let_names
                for token in tokens
            )
        )

    def _parse_binary(self, minimum_precedence: int, depth: int) -> Term:
        left = self._parse_operand(minimum_precedence, depth)
        # The right operand of the previous comparison, for a chain such as `a < b < c`.
        chained: Term | None = None
        while _BINARY_PRECEDENCE.get(kind := self._peek_operator(), -1) >= minimum_precedence:
            operator = self._take_token()
            precedence = _BINARY_PRECEDENCE[kind]
            if kind in ("in", "not in"):
                left, chained = self._parse_membership(left, operator, depth), None
                continue
            right = self._parse_binary(precedence + 1, depth)
            if precedence != _COMPARISON_PRECEDENCE:
                left, chained = self._checker.apply_binary(operator, left, right), None
            elif chained is None:
                left, chained = self._checker.apply_binary(operator, left, right), right
            else:
                _check_repeated_operand(
                    chained, "be in the middle of a chained comparison", ("and",)
                )
                comparison = self._checker.apply_binary(operator, chained, right)
                conjunction = Token("and", "and", operator.offset)
                left, chained = self._checker.apply_binary(conjunction, left, comparison), right
        return left

    def _peek_operator(self) -> str:
        """`in` is an operator only after an operand, so it remains a valid word and name."""
        token = self._tokens[self._index]
        if token.kind == "not" and self._tokens[self._index + 1][:2] == ("word", "in"):
            return "not in"
        return "in" if token.text == "in" and token.kind == "word" else token.kind

    def _parse_membership(self, subject: Term, operator: Token, depth: int) -> Term:
        """Desugar `x in (a, b)` to `x == a or x == b`, and `not in` to `!=` and `and`."""
        is_negated = operator.kind == "not"
        self._index += is_negated
        _check_repeated_operand(subject, "be tested with `in`", ("and", "or", *_COMPARISONS))
        opening = self._take_token()
        if opening.kind not in _CLOSING_BRACKETS:
            hint = "list the values, as in `x in (a, b)`; read a `list_of` field with `for_each`"
            message = "`in` needs `(` or `[`"
            raise ExpressionError(operator.offset, "invalid-expression", message, hint)
        closing = _CLOSING_BRACKETS[opening.kind]
        comparison, connective = (
            Token(kind, kind, opening.offset)
            for kind in (("!=", "and") if is_negated else ("==", "or"))
        )
        result = None
        while result is None or self._tokens[self._index].kind != closing:
            member = self._parse_binary(_COMPARISON_PRECEDENCE + 1, depth + 1)
            term = self._checker.apply_binary(comparison, subject, member)
            result = (
                term if result is None else self._checker.apply_binary(connective, result, term)
            )
            following = self._tokens[self._index]
            if following.kind == "end":
                message = f"the list after `in` lacks its `{closing}`"
                raise ExpressionError(
                    following.offset, "invalid-expression", message, FLOW_MEMBERSHIP_HINT
                )
            if following.kind != closing:
                self._expect_token(",")
        self._index += 1
        if _BINARY_PRECEDENCE.get(self._peek_operator(), 0) >= _COMPARISON_PRECEDENCE:
            raise _build_unexpected_error(self._take_token(), "`and` or `or`")
        return result

    def _parse_operand(self, minimum_precedence: int, depth: int) -> Term:
        token = self._take_token()
        if depth > MAX_EXPRESSION_DEPTH:
            message = f"the expression is nested more than {MAX_EXPRESSION_DEPTH} deep"
            raise ExpressionError(token.offset, "limit-exceeded", message, "split it with `let`")
        match token.kind:
            case "word" if token.text == "derive" and self._tokens[self._index].kind == "(":
                return self._parse_derive(token, depth)
            case "word" if self._tokens[self._index].kind == "(":
                self._index += 1
                has_argument = self._tokens[self._index].kind == "word"
                argument = self._take_token() if has_argument else None
                self._expect_token(")")
                return self._checker.apply_function(token, argument)
            case "word":
                return self._checker.resolve_word(token)
            case "string":
                return build_literal(token.text, token.offset)
            case "(":
                term = self._parse_binary(0, depth + 1)
                self._expect_token(")")
                return term
            case "not" if minimum_precedence <= _NOT_PRECEDENCE:
                return self._checker.apply_unary(
                    token, self._parse_binary(_NOT_PRECEDENCE, depth + 1)
                )
            case "-" | "+":
                operand = self._parse_operand(_NEGATION_PRECEDENCE, depth + 1)
                return self._checker.apply_unary(token, operand)
        raise _build_unexpected_error(token, "a value")

    def _parse_derive(self, function: Token, depth: int) -> Term:
        self._index += 1
        name, arguments = self._take_token(), list[Term]()
        is_name = name.kind == "string" or (name.kind == "word" and "." not in name.text)
        while is_name and self._tokens[self._index].kind == ",":
            self._index += 1
            arguments.append(self._parse_binary(0, depth + 1))
        if not arguments or self._take_token().kind != ")":
            message = "`derive` takes a name and one or more values"
            hint = "write `derive(charge, input.order_id)`; inside YAML's `{...}`, quote all of it"
            raise ExpressionError(function.offset, "invalid-expression", message, hint)
        return self._checker.apply_derive(function, name, arguments)

    def _take_token(self) -> Token:
        self._index += 1
        return self._tokens[self._index - 1]

    def _expect_token(self, kind: str) -> None:
        token = self._take_token()
        if token.kind != kind:
            raise _build_unexpected_error(token, "an operator" if kind == "end" else f"`{kind}`")


def _check_repeated_operand(term: Term, role: str, connectives: tuple[str, ...]) -> None:
    """An operand that is evaluated several times must be simple and stable."""
    for expression in iter_subexpressions(term.expression):
        is_connective = isinstance(expression, Binary) and expression.operator in connectives
        if is_connective or isinstance(expression, Fresh | Expired):
            hint = "write each comparison, and join them with `and` or `or`"
            raise ExpressionError(
                term.offset, "invalid-expression", f"this operand cannot {role}", hint
            )


def _build_unexpected_error(token: Token, expected: str) -> ExpressionError:
    if token.kind == "end":
        message, hint = f"expected {expected} at the end of the expression", "complete it"
    else:
        message = f"expected {expected}, not {quote_text(token.text)}"
        hint = _WORD_HINTS.get(token.text, f"correct the expression, or {QUOTING_HINT}")
    return ExpressionError(token.offset, "invalid-expression", message, hint)
