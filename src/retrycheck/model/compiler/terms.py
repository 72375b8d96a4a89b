"""Check the types of the operands of an expression, and of its target."""

from typing import cast

from retrycheck.model.compiler.names import NameResolver, Term, build_literal
from retrycheck.model.compiler.value_types import (
    BOOLEAN,
    INTEGER,
    OPAQUE,
    STRING,
    ValueType,
    format_literal,
)
from retrycheck.model.constructs.derived_values import build_derived_value
from retrycheck.model.constructs.products import ProductLimitError
from retrycheck.model.expressions import (
    Binary,
    BinaryOperator,
    Constant,
    Unary,
)
from retrycheck.model.syntax.reader import (
    quote_text,
)
from retrycheck.model.syntax.tokens import KEYWORDS, QUOTING_HINT, Token


class TermChecker(NameResolver):
    """Applies the operators of one operation."""

    def apply_unary(self, operator: Token, operand: Term) -> Term:
        if operator.kind == "not":
            operand = self.check_operand(operand, BOOLEAN, "the operand of `not`")
            return Term(Unary("not", operand.expression), BOOLEAN, operator.offset)
        operand = self.check_operand(operand, INTEGER, f"the operand of `{operator.kind}`")
        if operator.kind == "+":
            return operand
        if isinstance(operand.expression, Constant) and isinstance(operand.expression.value, int):
            return build_literal(-operand.expression.value, operator.offset)
        return Term(Unary("-", operand.expression), INTEGER, operator.offset)

    def apply_binary(self, operator: Token, left: Term, right: Term) -> Term:
        if operator.kind == "*":
            return self._multiply(operator, left, right)
        if operator.kind[0] in "<>" and _are_strings(left, right):
            return self._order_strings(operator, left, right)
        if operator.kind in ("==", "!="):
            left, right = self._check_equality(operator, left, right)
        else:
            expected = BOOLEAN if operator.kind in KEYWORDS else INTEGER
            role = f"an operand of `{operator.kind}`"
            left = self.check_operand(left, expected, role)
            right = self.check_operand(right, expected, role)
        expression = Binary(cast(BinaryOperator, operator.kind), left.expression, right.expression)
        return Term(expression, INTEGER if operator.kind in ("+", "-") else BOOLEAN, left.offset)

    def apply_derive(self, function: Token, name: Token, arguments: list[Term]) -> Term:
        if not self._scope.has_input:
            message = "`derive` is not allowed in a condition of a table, a flow or `poll`"
            return self.report(function.offset, "invalid-expression", message, "use it in a step")
        for term in arguments:
            if term.problem is not None:
                return self.report(term.offset, *term.problem)
            if len(term.value_type.kinds) > 1:
                message = f"an argument of `derive` is {term.value_type.describe()}"
                return self.report(term.offset, "type-mismatch", message, "give it one type")
        self._scope.has_derived_values = True
        typed = [(min(term.value_type.kinds or {"string"}), term.expression) for term in arguments]
        return Term(build_derived_value(name.text, typed), OPAQUE, function.offset)

    def _multiply(self, operator: Token, left: Term, right: Term) -> Term:
        left, right = (self.check_operand(t, INTEGER, "an operand of `*`") for t in (left, right))
        factor, operand = (left, right) if isinstance(left.expression, Constant) else (right, left)
        if not (left.value_type.kinds and right.value_type.kinds):
            return Term(Binary("+", left.expression, right.expression), INTEGER, left.offset)
        if not (isinstance(factor.expression, Constant) and type(factor.expression.value) is int):
            message = "one operand of `*` must be an integer literal"
            hint = "let the input have the product as a field"
            return self.report(operator.offset, "unsupported-construct", message, hint)
        try:
            product = self._scope.products.multiply(factor.expression.value, operand.expression)
        except ProductLimitError as error:
            return self.report(operator.offset, "limit-exceeded", *error.args)
        if isinstance(product, Constant):
            return build_literal(product.value, left.offset)
        return Term(product, INTEGER, left.offset)

    def _order_strings(self, operator: Token, left: Term, right: Term) -> Term:
        for term in (left, right):
            if term.problem is not None:
                self.report(term.offset, *term.problem)
            elif term.value_type.members or term.value_type.literals:
                subject = "a list type" if term.value_type.members else "a literal"
                message = f"`{operator.kind}` cannot order the strings of {subject}"
                hint = "compare with `==` or `in`; declare a number or a time as `int`"
                self.report(term.offset, "type-mismatch", message, hint)
                break
        kind = cast(BinaryOperator, operator.kind)
        expression = Binary(kind, left.expression, right.expression, orders_strings=True)
        return Term(expression, BOOLEAN, left.offset)

    def check_operand(self, term: Term, expected: ValueType, role: str) -> Term:
        """Report `term` unless its type is `expected`. `role` describes it in the message."""
        if term.problem is not None:
            return self.report(term.offset, *term.problem)
        if term.value_type.kinds <= expected.kinds:
            return term
        message = f"{role} must be {expected.describe()}, not {_describe_term(term)}"
        if term.word is not None and isinstance(term.expression, Constant) and self._scope.bindings:
            hint = self._reader.suggest_name(term.word, self._scope.list_bindings())
        elif expected is BOOLEAN:
            hint = "write a comparison, such as `input.amount > 0`"
        else:
            hint = "a string has no arithmetic; declare a number or a time as `int`"
        return self.report(term.offset, "type-mismatch", message, hint)

    def check_store(self, term: Term, target: ValueType) -> Term:
        """Return `term` as a value of `target`, or report why it is not one."""
        if term.value_type is target and term.problem is None:
            return term
        is_quoted_word = term.word is not None and self._node.style and term.word == self._node.text
        if target is STRING and is_quoted_word and term.value_type.kinds == INTEGER.kinds:
            term = build_literal(term.word, 0) if isinstance(term.expression, Constant) else term
        term = self._adapt_term(term, target)
        if target.members and term.value_type.opaque:
            message = "an opaque value is not a member of a list type"
            hint = _get_mismatch_hint(term, target)
            return self.report(term.offset, "type-mismatch", message, hint)
        # A timestamp or an amount from a call may be stored as an `int`, but stays opaque.
        is_opaque_integer = term.value_type.opaque and target is INTEGER
        if not (is_opaque_integer or term.value_type.is_storable(target)):
            message = f"expected {target.describe()}, not {_describe_term(term)}"
            return self.report(
                term.offset, "type-mismatch", message, _get_mismatch_hint(term, target)
            )
        return term

    def _adapt_term(self, term: Term, other: ValueType) -> Term:
        """Settle the meaning of a bare word beside `other`, and check its literals against it."""
        if term.word is not None and other.has_member(term.word):
            is_outside_list = isinstance(term.expression, Constant) and not any(
                map(other.has_member, term.value_type.literals)
            )
            if term.problem or is_outside_list or not term.value_type.is_compatible(other):
                return build_literal(term.word, term.offset)
        if term.problem is not None:
            return self.report(term.offset, *term.problem)
        for literal in term.value_type.literals if other.members else ():
            if literal is not None and not other.has_member(literal):
                members = [format_literal(member) for member in other.members]
                text = format_literal(literal)
                message = f"{quote_text(text)} is not in the list {quote_text(', '.join(members))}"
                hint = self._reader.suggest_name(text, members)
                if text == "timeout":
                    hint = "the outcome of a call is `timeout` only if the call has `on_timeout`"
                return self.report(term.offset, "literal-outside-list", message, hint)
        return term

    def _check_equality(self, operator: Token, left: Term, right: Term) -> tuple[Term, Term]:
        left = self._adapt_term(left, right.value_type)
        right = self._adapt_term(right, left.value_type)
        if not left.value_type.is_compatible(right.value_type):
            message = f"cannot compare {_describe_term(left)} with {_describe_term(right)}"
            hint = _get_mismatch_hint(right, left.value_type)
            self.report(operator.offset, "type-mismatch", message, hint)
        elif _is_string_literal(left) or _is_string_literal(right):
            literal, other = (right, left) if _is_string_literal(right) else (left, right)
            if other.value_type.opaque:
                message = f"an opaque value never equals {_describe_term(literal)}"
                hint = "declare the results that matter as `outcomes`, and compare `.outcome`"
                self.report(other.offset, "constant-comparison", message, hint)
            elif other.word is not None and isinstance(other.expression, Constant):
                message = f"{_describe_term(other)} is compared with {_describe_term(literal)}"
                hint = "write `input.<field>`, `row.<column>` or a binding on one side"
                self.report(other.offset, "constant-comparison", message, hint)
        return left, right


def _is_string_literal(term: Term) -> bool:
    return isinstance(term.expression, Constant) and isinstance(term.expression.value, str)


def _are_strings(left: Term, right: Term) -> bool:
    return left.value_type.kinds | right.value_type.kinds == STRING.kinds


def _describe_term(term: Term) -> str:
    if isinstance(term.expression, Constant):
        kind = "".join(term.value_type.kinds) + " " if term.value_type.kinds else ""
        return f"the {kind}literal {quote_text(format_literal(term.expression.value))}"
    return term.value_type.describe()


def _get_mismatch_hint(term: Term, expected: ValueType) -> str:
    if term.value_type.opaque or expected.opaque:
        return "`fresh()` and the values of a call are strings; declare the other side as `string`"
    if expected.kinds == BOOLEAN.kinds:
        return "write `true`, `false` or a comparison"
    if term.word is not None and expected.kinds == STRING.kinds:
        return QUOTING_HINT
    return "declare both sides with the same type"
