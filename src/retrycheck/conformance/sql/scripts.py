"""Split SQL scripts into statements of tokens, and order the files of a migration directory."""

import json
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from retrycheck.conformance.documents import format_path, read_bytes
from retrycheck.conformance.findings import InputError
from retrycheck.schema.locations import Location

_MYSQL_HEADER = re.compile(r"^-- (?:MySQL|MariaDB) dump", re.MULTILINE)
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
# goose, sql-migrate, dbmate, MyBatis, Play, node-pg-migrate and tern keep the inverse in the file.
_DOWN_SECTION = re.compile(
    r"^(?:# -)?--(?:\s*(?:(?:\+goose |\+migrate |migrate:)down|//\s*@undo|!downs)\b"
    r"|\s*down migration[ \t]*$|-- create above / drop below ----)"
    r".*?(?=^--\s*(?:(?:\+goose |\+migrate |migrate:)up|up migration)\b|\Z)",
    re.IGNORECASE | re.MULTILINE | re.DOTALL,
)
# An underscore belongs to the description, as in `2_scale_down.sql`.
_DOWN_FILE = re.compile(r"U\d[\d._]*__.*|\d+\.undo\..*|(?:.*\.)?(?:down|rollback|undo)\.\w+")
_DOWN_SUFFIX = re.compile(r"(.*)_(?:down|rollback|undo)\.sql")
_DESCRIPTIVE_SUFFIXES = (".conf", ".json", ".md", ".pyc", ".sum", ".toml", ".txt")
_FLYWAY_FILE = re.compile(r"([VB])(\d+(?:[._]\d+)*)__")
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
# MySQL executes the content of `/*!50003 ... */`.
_MYSQL_TOKEN = re.compile(
    r"""
      (?P<space> \s+ | --[^\n]* | \#[^\n]* | /\*!\d* | \*/ | /\*.*?\*/ )
    | (?P<string> '(?:[^'\\]++|\\.|'')*+' )
    | (?P<name> `(?:[^`]++|``)*+` | "(?:[^"\\]++|\\.|"")*+" )
    """
    + _COMMON_TOKENS,
    re.VERBOSE | re.DOTALL,
)
_PLAIN_ROWS = {
    True: re.compile(r"""(?:[\w\s(),.]++|`[^`]*+`|'(?:[^'\\]++|\\.)*+'|-(?!-))*+""", re.DOTALL),
    False: re.compile(r"""(?:\w++(?!['$])|[\s(),.]++|"[^"]*+"|'[^']*+'|-(?!-))*+"""),
}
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

    def get_location(self) -> Location:
        return Location(self.file, self.line, self.column)


class Script(NamedTuple):
    name: str
    text: str


class ScriptFiles(NamedTuple):
    """`programs` are the migrations in another language than SQL."""

    scripts: list[Path]
    undo_files: list[Path]
    programs: list[Path]


def list_script_files(paths: Sequence[Path]) -> ScriptFiles:
    """Return the files in the order of `paths`, and those of a directory in their own order."""
    result = ScriptFiles([], [], [])
    for path in paths:
        if not path.is_dir():
            result.scripts.append(path)
            continue
        files = {
            file
            for file in path.rglob("*")
            if file.is_file() and not any(p.startswith(".") for p in file.relative_to(path).parts)
        }
        undo_files = {file for file in files if _is_undo_file(file, files)}
        result.undo_files.extend(sorted(undo_files))
        scripts = [file for file in files - undo_files if file.suffix.lower() == ".sql"]
        result.scripts.extend(_sort_scripts(path, scripts))
        result.programs.extend(
            file
            for file in sorted(files.difference(undo_files, scripts))
            if file.suffix not in _DESCRIPTIVE_SUFFIXES and file.stem not in ("README", "__init__")
        )
    return result


def _is_undo_file(path: Path, files: set[Path]) -> bool:
    """`NAME_down.sql` is one only beside its forward migration."""
    if _FLYWAY_FILE.match(path.name):
        return False
    if match := _DOWN_SUFFIX.fullmatch(path.name):
        return any(path.with_name(match[1] + end) in files for end in (".sql", "_up.sql"))
    return _DOWN_FILE.fullmatch(path.name) is not None


def read_scripts(files: Sequence[Path]) -> list[Script]:
    scripts = []
    for file in files:
        content = read_bytes(file)
        text = content.decode(json.detect_encoding(content), "replace")
        text = text.replace("\r\n", "\n").replace("\r", "\n")
        # Flyway executes the whole file.
        if not _FLYWAY_FILE.match(file.name):
            text = _DOWN_SECTION.sub(lambda match: "\n" * match[0].count("\n"), text)
        scripts.append(Script(format_path(file), text))
    return scripts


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
        if len(tokens) == 1 and tokens[0].keyword == "INSERT" and delimiter == ";":
            rows = _PLAIN_ROWS[is_mysql].match(text, position)
            position = rows.end() if rows else position
        if position == len(text):
            break
        if text.startswith(delimiter, position):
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
    yield from filter(None, [tokens])


def _skip_nested_comment(text: str, position: int) -> int:
    """Return the position after the comment that is open at `position`, or 0 if it has no end."""
    depth = 1
    for match in _COMMENT_DELIMITER.finditer(text, position):
        depth += 1 if match[0] == "/*" else -1
        if not depth:
            return match.end()
    return 0


def _sort_scripts(directory: Path, files: list[Path]) -> list[Path]:
    if not files:
        raise InputError(f"{format_path(directory)} contains no .sql file")
    versions = {
        path: tuple(map(int, re.split(r"[._]", match[2])))
        for path in files
        if (match := _FLYWAY_FILE.match(path.name))
    }
    # Flyway starts a new database from its last baseline.
    if baselines := [path for path in versions if path.name.startswith("B")]:
        baseline = max(baselines, key=versions.__getitem__)
        replaced = {path for path in versions if versions[path] <= versions[baseline]} - {baseline}
        files = [path for path in files if path not in replaced]

    def get_sort_key(path: Path) -> tuple[object, ...]:
        parts = re.split(r"([0-9]+)", path.relative_to(directory).as_posix())
        natural_key = [int(part) if index % 2 else part for index, part in enumerate(parts)]
        return (path not in versions, versions.get(path, ()), natural_key)

    return sorted(files, key=get_sort_key)
