"""Split the text of an expression into tokens."""

import functools
import re
from typing import NamedTuple

from retrycheck.model.errors import ErrorCode
from retrycheck.model.limits import MAX_EXPRESSION_TOKENS
from retrycheck.model.syntax.reader import INTEGER_PATTERN, quote_text

KEYWORDS = frozenset({"and", "or", "not"})
QUOTING_HINT = "quote a literal inside the expression, as in `\"'some text'\"`"

FLOW_MEMBERSHIP_HINT = (
    'inside YAML\'s `{...}`, a condition with `in` needs quotes, as in `{if: "x in (a, b)", ...}`'
)

_WORD_CHARACTER = r"(?:\w|[^\x00-\x7f\s\u2018-\u201f\u2212\u2260-\u2265])"
_TOKEN_PATTERN = re.compile(
    rf"""(?P<word>{_WORD_CHARACTER}+(?:[-.]{_WORD_CHARACTER}+)*)
    |(?P<operator>[=!<>]=|[-+*<>(),\[\]])
    |(?P<string>'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")
    |(?P<invalid>\S)""",
    re.VERBOSE | re.DOTALL,
)
_ESCAPE_PATTERN = re.compile(r"\\(.)", re.DOTALL)
_ESCAPES = {"n": "\n", "t": "\t", "\\": "\\", "'": "'", '"': '"'}
_DATE_PATTERN = re.compile(r"[0-9]{4}-[0-9]{2}(?:-[0-9]{2})?")
_CHARACTER_HINTS = {
    "=": "write `==` to compare",
    "!": "write `not` or `!=`",
    "&": "write `and`",
    "|": "write `or`",
    "'": "close the quote",
    '"': "close the quote",
}


class Token(NamedTuple):
    """`kind` is `word`, `string`, `end`, or the operator or keyword itself."""

    kind: str
    text: str
    offset: int


class ExpressionError(Exception):
    """An error after which the rest of an expression cannot be parsed."""

    def __init__(self, offset: int, code: ErrorCode, message: str, hint: str) -> None:
        super().__init__(message)
        self.offset = offset
        self.code: ErrorCode = code
        self.message = message
        self.hint = hint


@functools.lru_cache(maxsize=8192)
def split_tokens(text: str) -> tuple[Token, ...]:
    """Return the tokens of `text` and an `end` token. A word may contain `.` and `-`."""
    tokens = []
    for match in _TOKEN_PATTERN.finditer(text):
        kind, token_text = str(match.lastgroup), match[0]
        if kind == "invalid":
            hint = _CHARACTER_HINTS.get(token_text, QUOTING_HINT)
            message = f"unexpected `{token_text}` in the expression {quote_text(text)}"
            raise ExpressionError(match.start(), "invalid-expression", message, hint)
        if kind == "string":
            token_text = _ESCAPE_PATTERN.sub(_replace_escape, token_text[1:-1])
        elif kind == "operator" or token_text in KEYWORDS:
            kind = token_text
        tokens.append(Token(kind, token_text, match.start()))
    return (*tokens, Token("end", "", len(text)))


def split_subtractions(tokens: tuple[Token, ...], let_names: frozenset[str]) -> tuple[Token, ...]:
    """Split each hyphenated word that is a subtraction, such as `row.count-1`.

    Others, such as `in-progress` and `2024-01-01`, remain one word.
    """
    result = []
    for token in tokens:
        if token.kind == "word" and "-" in token.text and _is_subtraction(token, let_names):
            offset = token.offset
            for operand in token.text.split("-"):
                result += [Token("word", operand, offset), Token("-", "-", offset + len(operand))]
                offset += len(operand) + 1
            result.pop()
        else:
            result.append(token)
    return tuple(result)


def check_token_count(tokens: tuple[Token, ...]) -> None:
    if len(tokens) > MAX_EXPRESSION_TOKENS:
        message = f"the expression has more than {MAX_EXPRESSION_TOKENS} tokens"
        raise ExpressionError(0, "limit-exceeded", message, "split it with `let`")


def _is_subtraction(token: Token, let_names: frozenset[str]) -> bool:
    if _DATE_PATTERN.fullmatch(token.text):
        return False
    operands = token.text.split("-")
    if "." in token.text or all(
        operand in let_names or INTEGER_PATTERN.fullmatch(operand) for operand in operands
    ):
        return True
    if not let_names.isdisjoint(operands):
        message = f"{quote_text(token.text)} could be a subtraction or a literal"
        hint = f"put spaces around `-` to subtract, or {QUOTING_HINT}"
        raise ExpressionError(token.offset, "ambiguous-word", message, hint)
    return False


def _replace_escape(match: re.Match[str]) -> str:
    return _ESCAPES.get(match[1], match[0])
