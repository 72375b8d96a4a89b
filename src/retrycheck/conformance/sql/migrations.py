"""Select the files and the sections that a migration tool applies, and put them in its order."""

import json
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from retrycheck.conformance.documents import format_path, read_bytes
from retrycheck.conformance.findings import Finding, InputError
from retrycheck.conformance.sql.scripts import Script
from retrycheck.schema.locations import Location

DUMP_HINT = "Compare with a dump of the migrated database, or `accept` this in the bindings."

# goose, sql-migrate, dbmate, MyBatis, Play and tern keep the inverse in the file.
_DOWN_SECTION = re.compile(
    r"^(?:# -)?--(?:\s*(?:(?:\+goose |\+migrate |migrate:)down|//\s*@undo|!downs)\b"
    r"|-- create above / drop below ----)"
    r".*?(?=^--\s*(?:\+goose |\+migrate |migrate:)up\b|\Z)",
    re.IGNORECASE | re.MULTILINE | re.DOTALL,
)
# node-pg-migrate applies the whole file unless it has the first of these markers.
_UP_COMMENT = re.compile(r"^--\s*up migration\b", re.IGNORECASE | re.MULTILINE)
_DOWN_COMMENT_SECTION = re.compile(
    r"^--\s*down migration\b.*?(?=^--\s*up migration\b|\Z)",
    re.IGNORECASE | re.MULTILINE | re.DOTALL,
)
# Liquibase decides by these comments whether it executes a statement.
_CONDITION_COMMENT = re.compile(
    r"^--\s*(?:changeset\b.*\b(?:context\w*|labels|dbms|ignore|failOnError):"
    r"|preconditions?(?:-|\s+on\w+:)|ignoreLines:|include(?:All)?\s+\w+:)",
    re.IGNORECASE | re.MULTILINE,
)
# An underscore belongs to the description, as in `2_scale_down.sql`.
_DOWN_FILE = re.compile(r"U\d[\d._]*__.*|\d+\.undo\..*|(?:.*\.)?(?:down|rollback|undo)\.\w+")
_DOWN_SUFFIX = re.compile(r"(.*)_(?:down|rollback|undo)\.sql")
_UP_FILE = re.compile(r"(?:.*\.)?up\.sql")
_FLYWAY_FILE = re.compile(r"([VB])(\d+(?:[._]\d+)*)(?:__|\.sql$)")
_DESCRIPTIVE_SUFFIXES = (".conf", ".json", ".md", ".pyc", ".sum", ".toml", ".txt")
# With these, a file of settings selects migrations, or is one.
_SELECTING_SETTING = re.compile(
    rb"databaseChangeLog|\"operations\"|shouldExecute|skipExecuting|cherryPick|\btarget\s*="
    rb"|baselineVersion|sqlMigration(?:Prefix|Separator|Suffixes)"
)
_NUMBER = re.compile(r"([0-9]+)")
_SCHEMA_STATEMENT = re.compile(r"\b(?:CREATE|ALTER|DROP|RENAME)\b", re.IGNORECASE)
_REPLACING_STATEMENT = re.compile(
    r"\b(?:DROP|RENAME|MODIFY|CHANGE|ALTER\s+COLUMN|SET\s+(?:UN)?LOGGED)\b", re.IGNORECASE
)


def read_scripts(paths: Sequence[Path]) -> tuple[list[Script], list[Finding]]:
    """Return the scripts in the order of `paths`, and those of a directory in their own order."""
    scripts, findings = list[Script](), list[Finding]()
    for path in paths:
        directory_scripts, directory_findings = (
            _read_directory(path) if path.is_dir() else ([_read_script(path)], [])
        )
        scripts += directory_scripts
        findings += directory_findings
    for script in scripts:
        for match in _CONDITION_COMMENT.finditer(script.text):
            line = script.text.count("\n", 0, match.start()) + 1
            reason = "a comment for Liquibase decides whether its statements are executed"
            findings.append(_create_finding(Path(script.name), reason, line))
    return scripts, findings


def _read_directory(directory: Path) -> tuple[list[Script], list[Finding]]:
    files = {
        file
        for file in directory.rglob("*")
        if (file.is_symlink() or not file.is_dir())
        and not any(part.startswith(".") for part in file.relative_to(directory).parts)
    }
    skipped = {file for file in files if _is_undo_file(file, files)}
    sql_files = [file for file in files - skipped if file.suffix.lower() == ".sql"]
    if not sql_files:
        raise InputError(f"{format_path(directory)} contains no .sql file")
    other_files = files.difference(skipped, sql_files)
    programs = sorted(file for file in other_files if not _is_descriptive(file))
    findings = [_create_finding(file, "it is not SQL, or selects migrations") for file in programs]
    ordered = _sort_files(directory, sql_files)
    scripts = list(map(_read_script, ordered))
    findings += _iter_order_findings(directory, ordered, scripts)
    skipped |= files.difference(programs, ordered)
    if names := ", ".join(map(format_path, sorted(skipped))):
        message = f"These files are no forward migrations, and were skipped: {names}."
        findings.append(Finding("note", "skipped-files", "schema", message))
    return scripts, findings


def _is_undo_file(path: Path, files: set[Path]) -> bool:
    """`NAME_down.sql` is one only beside its forward migration."""
    if _FLYWAY_FILE.match(path.name):
        return False
    if match := _DOWN_SUFFIX.fullmatch(path.name):
        return any(path.with_name(match[1] + end) in files for end in (".sql", "_up.sql"))
    return _DOWN_FILE.fullmatch(path.name) is not None


def _is_descriptive(path: Path) -> bool:
    if path.suffix in (".conf", ".json", ".toml"):
        return not _SELECTING_SETTING.search(read_bytes(path))
    return path.suffix in _DESCRIPTIVE_SUFFIXES or path.stem in ("README", "__init__")


def _read_script(path: Path) -> Script:
    content = read_bytes(path)
    if content.startswith(b"PGDMP"):
        hint = "convert it with `pg_restore --schema-only --file`"
        raise InputError(f"{format_path(path)} is an archive of pg_dump, and not SQL; {hint}")
    text = content.decode(json.detect_encoding(content), "replace")
    text = text.replace("\r\n", "\n").replace("\r", "\n")
    # A tool with separate undo files executes the whole file.
    if not (_FLYWAY_FILE.match(path.name) or _UP_FILE.fullmatch(path.name)):
        section = _DOWN_COMMENT_SECTION if _UP_COMMENT.search(text) else _DOWN_SECTION
        text = section.sub(lambda match: "\n" * match[0].count("\n"), text)
    return Script(format_path(path), text)


def _get_version(path: Path) -> tuple[int, ...]:
    """Return the version of a file of Flyway, or else an empty tuple."""
    match = _FLYWAY_FILE.match(path.name)
    return tuple(map(int, re.split(r"[._]", match[2]))) if match else ()


def _sort_files(directory: Path, files: list[Path]) -> list[Path]:
    # Flyway starts a new database from its last baseline.
    if baselines := [path for path in files if path.name.startswith("B") and _get_version(path)]:
        baseline = max(baselines, key=_get_version)
        files = [
            path
            for path in files
            if path == baseline or not (() < _get_version(path) <= _get_version(baseline))
        ]

    def get_sort_key(path: Path) -> tuple[object, ...]:
        name = path.name if path.name.startswith("R__") else path.relative_to(directory).as_posix()
        parts = _NUMBER.split(name)
        natural_key = [int(part) if index % 2 else part for index, part in enumerate(parts)]
        return (not _get_version(path), _get_version(path), natural_key)

    return sorted(files, key=get_sort_key)


def _iter_order_findings(
    directory: Path, files: list[Path], scripts: list[Script]
) -> Iterator[Finding]:
    """Yield the files that a tool may omit, or apply at another time."""
    if any(map(_get_version, files)):
        for file, script in zip(files, scripts, strict=True):
            is_applied = file.suffix == ".sql" and (_get_version(file) or file.name[:3] == "R__")
            if not is_applied and _SCHEMA_STATEMENT.search(script.text):
                yield _create_finding(file, "beside files of Flyway, its name is not that of one")
    elif len(files) > 1 and any(_REPLACING_STATEMENT.search(script.text) for script in scripts):
        names = [file.relative_to(directory).as_posix() for file in files]
        first_prefix = _NUMBER.split(names[0])[0]
        for file, name in zip(files, names, strict=True):
            prefix, *rest = _NUMBER.split(name)
            if prefix != first_prefix or not rest:
                yield _create_finding(file, "no number in its name gives its order")


def _create_finding(path: Path, reason: str, line: int = 1) -> Finding:
    return Finding(
        "unverified",
        "statement-not-understood",
        path.name,
        f"The effect of this file on the schema is unknown: {reason}.",
        source_location=Location(format_path(path), line, 1),
        hint=DUMP_HINT,
    )
