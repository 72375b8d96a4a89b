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
        self._position = 0

    def __bool__(self) -> bool:
        return self._position < len(self.tokens)

    def get_token(self) -> Token:
        if not self:
            raise StatementError("it ends too early")
        return self.tokens[self._position]

    def get_location(self) -> Location:
        return self.get_token().get_location()

    def find_phrase(self, *phrases: str) -> str:
        """Return the first of `phrases` that is next, or an empty string."""
        for phrase in phrases:
            words = phrase.split()
            tokens = self.tokens[self._position : self._position + len(words)]
            if [token.keyword for token in tokens] == words:
                return phrase
        return ""

    def take_phrase(self, *phrases: str) -> str:
        phrase = self.find_phrase(*phrases)
        self._position += len(phrase.split())
        return phrase

    def expect_phrase(self, *phrases: str) -> str:
        if not (phrase := self.take_phrase(*phrases)):
            raise self.create_error()
        return phrase

    def seek_phrase(self, *phrases: str) -> str:
        """Move past the next of `phrases` that is outside parentheses, or else to the end."""
        while self:
            if phrase := self.take_phrase(*phrases):
                return phrase
            self.skip_item()
        return ""

    def skip_item(self) -> None:
        """Move past one token, or one group in parentheses."""
        depth = 0
        while True:
            depth += _DEPTH_CHANGES.get(self.get_token().keyword, 0)
            self._position += 1
            if depth <= 0:
                return

    def take_name(self) -> str:
        """Names are compared in lower case."""
        token = self.get_token()
        if token.kind not in ("word", "name"):
            raise self.create_error()
        self._position += 1
        return token.text.lower()

    def take_qualified_name(self) -> list[str]:
        parts = [self.take_name()]
        while self.take_phrase("."):
            parts.append(self.take_name())
        return parts

    def take_group(self) -> Cursor:
        """Return the content of the parentheses that are next."""
        if not self.find_phrase("("):
            raise self.create_error()
        start = self._position
        self.skip_item()
        return Cursor(self.tokens[start + 1 : self._position - 1])

    def iter_items(self) -> Iterator[Cursor]:
        """Yield the remaining tokens, split at the commas outside parentheses."""
        while self:
            start = self._position
            has_comma = bool(self.seek_phrase(","))
            yield Cursor(self.tokens[start : self._position - has_comma])

    def list_strings(self) -> tuple[str, ...]:
        return tuple(token.text for token in self.tokens if token.kind == "string")

    def create_error(self) -> StatementError:
        return StatementError(f"`{self.get_token().text[:40]}` is unexpected")
