"""Read the tokens of one statement from left to right."""

from __future__ import annotations

from collections.abc import Iterator

from retrycheck.conformance.sql.scripts import Token
from retrycheck.schema.locations import Location

_DEPTH_CHANGES = {"(": 1, "[": 1, ")": -1, "]": -1}


class StatementError(Exception):
    """A statement is not understood, or cannot apply to the schema. The message says why."""


class Cursor:
    """A phrase is a sequence of keywords with spaces between them."""

    def __init__(self, tokens: list[Token]) -> None:
        self.tokens = tokens
        self.position = 0

    def __bool__(self) -> bool:
        return self.position < len(self.tokens)

    def get_token(self) -> Token:
        if not self:
            raise StatementError("it ends too early")
        return self.tokens[self.position]

    def get_previous_token(self) -> Token:
        return self.tokens[self.position - 1]

    def get_location(self) -> Location:
        return self.get_token().get_location()

    def find_phrase(self, *phrases: str) -> str:
        """Return the first of `phrases` that is next, or an empty string."""
        for phrase in phrases:
            words = phrase.split()
            tokens = self.tokens[self.position : self.position + len(words)]
            if [token.keyword for token in tokens] == words:
                return phrase
        return ""

    def take_phrase(self, *phrases: str) -> str:
        phrase = self.find_phrase(*phrases)
        self.position += len(phrase.split())
        return phrase

    def expect_phrase(self, *phrases: str) -> str:
        if not (phrase := self.take_phrase(*phrases)):
            raise self.create_error()
        return phrase

    def expect_end(self) -> None:
        if self:
            raise self.create_error()

    def skip_until(self, *phrases: str) -> None:
        while self and not self.find_phrase(*phrases):
            self.skip_item()

    def seek_phrase(self, *phrases: str) -> str:
        """Move past the next of `phrases` that is outside parentheses, or else to the end."""
        self.skip_until(*phrases)
        return self.take_phrase(*phrases)

    def skip_item(self) -> None:
        """Move past one token, or one group in parentheses."""
        depth = 0
        while True:
            depth += _DEPTH_CHANGES.get(self.get_token().keyword, 0)
            self.position += 1
            if depth <= 0:
                return

    def take_name(self) -> str:
        """Names are compared in lower case."""
        token = self.get_token()
        if not token.is_name:
            raise self.create_error()
        self.position += 1
        return token.text.lower()

    def take_qualified_name(self) -> list[str]:
        parts = [self.take_name()]
        while self.take_phrase("."):
            parts.append(self.take_name())
        return parts

    def take_value(self) -> str:
        """Move past the value of an option and its optional `=`, and return it in lower case."""
        self.take_phrase("=")
        text = self.get_token().text.lower()
        self.skip_item()
        return text

    def take_rest(self) -> list[Token]:
        start, self.position = self.position, len(self.tokens)
        return self.tokens[start:]

    def format_rest(self) -> str:
        text = " ".join(token.text for token in self.tokens[self.position :])
        return text.replace(" . ", ".").replace("@ ", "@").replace(": =", ":=")

    def take_group(self) -> Cursor:
        """Return the content of the parentheses that are next."""
        if not self.find_phrase("("):
            raise self.create_error()
        start = self.position
        self.skip_item()
        return Cursor(self.tokens[start + 1 : self.position - 1])

    def iter_items(self) -> Iterator[Cursor]:
        """Yield the remaining tokens, split at the commas outside parentheses."""
        while self:
            start = self.position
            has_comma = bool(self.seek_phrase(","))
            yield Cursor(self.tokens[start : self.position - has_comma])

    def list_strings(self) -> tuple[str, ...]:
        return tuple(token.text for token in self.tokens if token.kind == "string")

    def create_error(self) -> StatementError:
        return StatementError(f"`{self.get_token().text[:40]}` is unexpected")
