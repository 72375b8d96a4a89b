"""What procedural code may do, as far as its words tell. It is never executed."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.allowlists import is_system_table
from retrycheck.conformance.sql.cursor import Cursor
from retrycheck.conformance.sql.scripts import Token, iter_body_tokens

_WORD = re.compile(r"\w+")
_COMMON_TABLE = re.compile(r"(\w+) \( [\w ,]+ \) AS (?:NOT )?(?:MATERIALIZED )?\(")
_DYNAMIC_KEYWORDS = ("EXECUTE", "PREPARE")
_SCHEMA_KEYWORDS = ("CREATE", "ALTER", "DROP", "RENAME", "CALL", "IMPORT", "REASSIGN")
_NEUTRAL_NOUNS = ("ROLE", "USER", "EXTENSION", "SCHEMA")
_WRITE_PREFIXES = (("UPDATE",), ("UPDATE", "ONLY"), ("INTO",), ("DELETE", "FROM"))
_KNOWN_LANGUAGES = ("sql", "plpgsql", "c", "internal")
# After these, a name before parentheses is that of a table, an alias or a type.
_NAME_PREFIXES = ("INTO", "INSERT", "IGNORE", "AS", "WITH", "RECURSIVE", "COPY", ":", ")")


class Truncation(NamedTuple):
    """With `has_cascade`, the tables that reference `qualified_name` lose their rows too."""

    qualified_name: tuple[str, ...]
    has_cascade: bool


class Code(NamedTuple):
    """`words` omits comments. Code that `is_dynamic` can execute any statement."""

    words: frozenset[str] = frozenset()
    calls: frozenset[str] = frozenset()
    changes_schema: bool = False
    is_dynamic: bool = False
    truncations: frozenset[Truncation] = frozenset()

    def combine(self, other: "Code") -> "Code":
        return Code(
            self.words | other.words,
            self.calls | other.calls,
            self.changes_schema or other.changes_schema,
            self.is_dynamic or other.is_dynamic,
            self.truncations | other.truncations,
        )


def read_code(tokens: list[Token], has_body: bool = False) -> Code:
    """With `has_body`, a string at the start, after `AS` or after the language is code too."""
    if has_body:
        tokens = list(_expand_bodies(tokens))
    keywords = [token.keyword for token in tokens] + ["", ""]
    calls, changes_schema, is_dynamic = set[str](), False, False
    common_tables = _COMMON_TABLE.findall(" ".join(token.keyword or "_" for token in tokens))
    for index, token in enumerate(tokens):
        successor = keywords[index + 1]
        # A trigger of PostgreSQL ends with `EXECUTE FUNCTION name()`.
        is_dynamic |= token.keyword in _DYNAMIC_KEYWORDS and successor not in (
            "FUNCTION",
            "PROCEDURE",
        )
        if has_body and index and keywords[index - 1] == "LANGUAGE":
            is_dynamic |= token.text.lower().startswith("pl") and not _is_known_language(token)
        if token.keyword in _SCHEMA_KEYWORDS:
            changes_schema |= token.keyword != "CREATE" or successor not in _NEUTRAL_NOUNS
        if token.kind not in ("word", "name") or successor == ".":
            continue
        start = index - 2 if index > 1 and keywords[index - 1] == "." else index
        schema, name = tokens[start].text.lower() * (start < index), token.text.lower()
        prefix = tuple(keywords[max(0, start - 2) : start])
        if prefix in _WRITE_PREFIXES or prefix[-1:] in _WRITE_PREFIXES:
            changes_schema |= is_system_table(schema, name) or schema == "cron"
        elif successor == "(" and not (prefix and prefix[-1] in _NAME_PREFIXES):
            calls.add(name)
    calls -= set(map(str.lower, common_tables))
    words = frozenset(word for token in tokens for word in _WORD.findall(token.text.lower()))
    truncations = frozenset(_iter_truncations(tokens))
    return Code(words, frozenset(calls), changes_schema, is_dynamic, truncations)


def _iter_truncations(tokens: list[Token]) -> Iterator[Truncation]:
    """Yield the tables of each `TRUNCATE`, and of each `DELETE` without `WHERE`, at any depth."""
    for start in (i for i, token in enumerate(tokens) if token.keyword in ("TRUNCATE", "DELETE")):
        cursor, names = Cursor(tokens[start:]), []
        has_name = cursor.take_phrase("TRUNCATE TABLE", "TRUNCATE", "DELETE FROM")
        while has_name and cursor and not cursor.find_phrase("(", ","):
            cursor.take_phrase("ONLY")
            names.append(tuple(cursor.take_qualified_name()))
            has_name = cursor.take_phrase("* ,", ",")
        if (end := cursor.seek_phrase("WHERE", "CASCADE", ";", ")")) != "WHERE":
            yield from (Truncation(name, end == "CASCADE") for name in names)


def _is_known_language(token: Token) -> bool:
    return token.text.lower() in _KNOWN_LANGUAGES


def _expand_bodies(tokens: list[Token]) -> Iterator[Token]:
    for index, token in enumerate(tokens):
        previous = tokens[index - 1] if index else None
        follows_header = not previous or previous.keyword == "AS" or _is_known_language(previous)
        if token.kind == "body" or (token.kind == "string" and follows_header):
            yield from iter_body_tokens(token)
        else:
            yield token
