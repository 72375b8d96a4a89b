"""Split SQL scripts into statements of tokens."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.findings import InputError
from retrycheck.schema.locations import Location

_MYSQL_HEADER = re.compile(r"^(?:-- (?:MySQL|MariaDB) dump|/\*!\d{5} )", re.MULTILINE)
_COMMENT_OR_DATA = re.compile(
    r"--[^\n]*|/\*.*?\*/|'[^']*+'|(\$\w*\$).*?\1|\bFROM\s+stdin;.*?^\\\.",
    re.IGNORECASE | re.MULTILINE | re.DOTALL,
)
_MYSQL_MARKER = re.compile(
    r"^DELIMITER\s|\b(?:TABLE|EXISTS)\s+`|\bSET\s+(?:\w+\s+|@@)?default_storage_engine\b"
    r"|\b(?:CREATE|ALTER)\s+TABLE\b[^;]*?"
    r"(?:(?<![,(\s])\s+AUTO_INCREMENT\b|\bENGINE\s*=\s*\w++(?![^;(]*\)))",
    re.IGNORECASE | re.MULTILINE,
)
_COMMON_TOKENS = r"""
    | (?P<word> (?:\w|\$\{[\w:.]+\})(?:[\w$](?!\{)|\w|\$\{[\w:.]+\})* )
    | (?P<unterminated> ['"`] | /\* )
    | (?P<symbol> . )
"""
_POSTGRESQL_TOKEN = re.compile(
    r"""
      (?P<space> \s+ | --[^\n]* )
    | (?P<comment> /\* )
    | (?P<command> \\[^\n]* )
    | (?P<string> [eE]'(?:[^'\\]++|\\.|'')*+' | '(?:[^']++|'')*+' )
    | (?P<body> (?P<tag>\$(?:[^\W\d]\w*)?\$) .*? (?P=tag) )
    | (?P<name> "(?:[^"]++|"")*+" | `[^`]*` )
    """
    + _COMMON_TOKENS,
    re.VERBOSE | re.DOTALL,
)
# MySQL executes the content of `/*!50003 ... */`. A later version, or MariaDB's `/*M!`, is a
# condition that only the server decides.
_MYSQL_TOKEN = re.compile(
    r"""
      (?P<command> /\*(?:M!\d*+|!(?:9\d{4}|\d{6}))(?!\d*\\-|\s*SET\s[^;]*\*/) .*? \*/ )
    | (?P<space> \s+ | --[^\n]* | \#[^\n]* | /\*!(?!\d*\\-)\d* | \*/ | /\*.*?\*/ )
    | (?P<string> '(?:[^'\\]++|\\.|'')*+' )
    | (?P<name> `(?:[^`]++|``)*+` | "(?:[^"\\]++|\\.|"")*+" )
    """
    + _COMMON_TOKENS,
    re.VERBOSE | re.DOTALL,
)
# These match no call of a function.
_PLAIN_ROWS = {
    True: re.compile(r"(?:\w++(?!\s*\()|[\s(),.]++|'(?:[^'\\]++|\\.)*+'|-(?!-))*+", re.DOTALL),
    False: re.compile(r"(?:\w++(?!['$]|\s*\()|[\s(),.]++|'[^']*+'|-(?!-))*+"),
}
_ROUTINE_NOUNS = {"FUNCTION", "PROCEDURE", "TRIGGER", "EVENT"}
_COMMENT_DELIMITER = re.compile(r"/\*|\*/")
_DELIMITER_COMMAND = re.compile(r"DELIMITER[ \t]+(\S+)", re.IGNORECASE)
_END_OF_DATA = re.compile(r"^\\\.\r?$", re.MULTILINE)


class Token(NamedTuple):
    """`keyword` is the upper case of an unquoted word, a symbol, or else empty."""

    kind: str
    text: str
    keyword: str
    file: str
    line: int
    column: int

    @property
    def is_name(self) -> bool:
        return self.kind in ("word", "name")

    @property
    def spelling(self) -> str:
        """The name as PostgreSQL stores it."""
        return self.text if self.kind == "name" else self.text.lower()

    def get_location(self) -> Location:
        return Location(self.file, self.line, self.column)


class Script(NamedTuple):
    name: str
    text: str


def is_mysql_script(script: Script) -> bool:
    return bool(
        _MYSQL_HEADER.search(script.text)
        or _MYSQL_MARKER.search(_COMMENT_OR_DATA.sub("''", script.text))
    )


def iter_statements(script: Script, is_mysql: bool) -> Iterator[list[Token]]:
    """A command of psql, such as `\\i file`, is a statement of one token."""
    pattern = _MYSQL_TOKEN if is_mysql else _POSTGRESQL_TOKEN
    text, delimiter, tokens = script.text, ";", list[Token]()
    position = counted_position = line_start = 0
    line = 1
    while position < len(text):
        if is_mysql and not tokens and (command := _DELIMITER_COMMAND.match(text, position)):
            delimiter, position = command[1], command.end()
            continue
        # The rows of a dump can be most of it, and only their end matters.
        if tokens and (tokens[0].keyword, tokens[-1].keyword, delimiter) == (
            "INSERT",
            "VALUES",
            ";",
        ):
            rows = _PLAIN_ROWS[is_mysql].match(text, position)
            position = rows.end() if rows else position
        if position == len(text):
            break
        if text.startswith(delimiter, position) and not (
            delimiter == ";" and _has_open_block(tokens, is_mysql)
        ):
            position += len(delimiter)
            keywords = [token.keyword for token in tokens]
            if keywords[:1] == ["COPY"] and "STDIN" in keywords:
                data_end = _END_OF_DATA.search(text, position)
                position = data_end.end() if data_end else len(text)
            yield from filter(None, [tokens])
            tokens = []
            continue
        match = pattern.match(text, position)
        assert match is not None
        kind, start, position = match.lastgroup or "", position, match.end()
        if kind == "comment":
            position = _skip_nested_comment(text, position)
            kind = "space" if position else "unterminated"
        if kind == "space":
            continue
        if kind == "word" and delimiter in match[0]:
            position = start + match[0].index(delimiter)
        if line_count := text.count("\n", counted_position, start):
            line, line_start = line + line_count, text.rindex("\n", counted_position, start) + 1
        counted_position, value = start, text[start:position]
        keyword = value.upper() if kind in ("word", "symbol") else ""
        if kind in ("string", "name"):
            value = value[value.index(value[-1]) + 1 : -1].replace(value[-1] * 2, value[-1])
        token = Token(kind, value, keyword, script.name, line, start - line_start + 1)
        if kind == "unterminated":
            hint = "if the dialect was misjudged, set `dialect` in the bindings"
            raise InputError(f"{match[0]} is never closed; {hint}", token.get_location())
        if kind == "command":
            yield [token]
        else:
            tokens.append(token)
    if _has_open_block(tokens, is_mysql):
        raise InputError("the BEGIN of this routine has no END", tokens[0].get_location())
    yield from filter(None, [tokens])


def iter_body_tokens(body: Token) -> Iterator[Token]:
    """Yield the tokens of a routine of PostgreSQL, each at the location of `body`."""
    text, position = body.text, 0
    if body.kind == "body":
        tag_length = text.index("$", 1) + 1
        text = text[tag_length:-tag_length]
    while match := _POSTGRESQL_TOKEN.match(text, position):
        kind, position = match.lastgroup or "", match.end()
        if kind == "comment":
            position = _skip_nested_comment(text, position) or position
        elif kind != "space":
            keyword = match[0].upper() if kind in ("word", "symbol") else ""
            yield body._replace(kind=kind, text=match[0].strip('"'), keyword=keyword)


def _has_open_block(tokens: list[Token], is_mysql: bool) -> bool:
    """Return whether `tokens` end inside the `BEGIN ... END` of a routine."""
    if not tokens or tokens[0].keyword != "CREATE":
        return False
    keywords, depth = [token.keyword for token in tokens], 0
    header = keywords[: keywords.index("(")] if "(" in keywords else keywords
    if (_ROUTINE_NOUNS.isdisjoint(header) and "DEFINER" not in header) or "TABLE" in header[:3]:
        return False
    for previous, keyword, successor in zip(
        keywords, keywords[1:], [*keywords[2:], ""], strict=False
    ):
        if previous in (".", "END"):
            continue
        if keyword == "BEGIN" and (is_mysql or successor == "ATOMIC"):
            depth += 1
        elif depth and successor not in ("LOOP", "WHILE", "REPEAT", "IF"):
            depth += (keyword == "CASE") - (keyword == "END")
        elif depth and keyword == "CASE":
            depth += 1
    return depth > 0


def _skip_nested_comment(text: str, position: int) -> int:
    """Return the position after the comment that is open at `position`, or 0 if it has no end."""
    depth = 1
    for match in _COMMENT_DELIMITER.finditer(text, position):
        depth += 1 if match[0] == "/*" else -1
        if not depth:
            return match.end()
    return 0
