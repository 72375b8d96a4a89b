"""Replay the statements of schemas and migrations on a catalog.

A statement is applied, or is known to change no table, or else is reported.
"""

import copy
import re
from collections.abc import Sequence
from pathlib import Path

from retrycheck.conformance.documents import format_path
from retrycheck.conformance.findings import Finding
from retrycheck.conformance.sql.catalog import Catalog, Constraint, SqlTable
from retrycheck.conformance.sql.cursor import Cursor, StatementError
from retrycheck.conformance.sql.definitions import UNLOGGED_DEFECT, TableEditor, read_column_type
from retrycheck.conformance.sql.scripts import (
    Token,
    is_mysql_script,
    iter_statements,
    list_script_files,
    read_scripts,
)
from retrycheck.schema.locations import Location

_DATA_STATEMENTS = ("INSERT", "UPDATE", "DELETE", "REPLACE", "MERGE", "WITH")
_NEUTRAL_STATEMENTS = (
    *(*_DATA_STATEMENTS, "COPY", "TRUNCATE", "SET", "RESET"),
    *("BEGIN", "START", "COMMIT", "END", "SAVEPOINT", "RELEASE", "LOCK", "UNLOCK", "GRANT", "SHOW"),
    *("REVOKE", "COMMENT", "ANALYZE", "VACUUM", "REINDEX", "CLUSTER", "REFRESH", "FLUSH"),
    *("OPTIMIZE", "SECURITY LABEL", "NOTIFY"),
)
_NEUTRAL_OBJECTS = (
    *("SEQUENCE", "VIEW", "EXTENSION", "FUNCTION", "PROCEDURE", "SCHEMA", "DATABASE", "ROLE"),
    *("USER", "POLICY", "PUBLICATION", "SUBSCRIPTION", "STATISTICS", "AGGREGATE", "OPERATOR"),
    *("CAST", "COLLATION", "TEXT SEARCH", "DEFAULT PRIVILEGES", "SERVER", "LANGUAGE", "EVENT"),
    *("FOREIGN DATA", "TABLESPACE"),
)
_OBJECTS = ("TABLE", "INDEX", "TYPE", "DOMAIN", "TRIGGER", "RULE", *_NEUTRAL_OBJECTS)
_NEUTRAL_FUNCTIONS = {
    *("SET_CONFIG", "SETVAL", "NEXTVAL", "PG_GET_SERIAL_SEQUENCE", "MAX"),
    *("COALESCE", "COUNT", "SELECT", "FROM", "IN"),
}
_NEUTRAL_COMMAND = re.compile(r"\\(?:restrict|unrestrict|connect|c|set|echo|encoding|timing)\b")
_SCHEMA_CHANGE = re.compile(
    r"\b(?:(?:CREATE|ALTER|DROP)\s+(?:\w+\s+){0,2}(?:TABLE|INDEX|TRIGGER|RULE|TYPE)"
    r"|EXECUTE|PERFORM|CALL)\b",
    re.IGNORECASE,
)
_INDEX_COPY_OPTIONS = ("INCLUDING ALL", "INCLUDING INDEXES", "EXCLUDING ALL", "EXCLUDING INDEXES")
_MAX_SUBJECT_TOKENS = 8
_WORD = re.compile(r"\w+")
_DUMP_HINT = "Compare with a dump of the migrated database, or `accept` this in the bindings."


def read_catalog(paths: Sequence[Path], dialect: str | None) -> Catalog:
    """A `dialect` of `None` is MySQL if any script has syntax that only MySQL has."""
    files = list_script_files(paths)
    scripts = read_scripts(files.scripts)
    catalog = Catalog(dialect == "mysql" if dialect else any(map(is_mysql_script, scripts)))
    catalog.findings += map(_create_program_finding, files.programs)
    if files.undo_files:
        names = ", ".join(map(format_path, files.undo_files))
        message = f"These undo migrations were skipped: {names}."
        catalog.findings.append(Finding("note", "skipped-files", "schema", message))
    for script in scripts:
        replay = _Replay(catalog)
        for tokens in iter_statements(script, catalog.is_mysql):
            catalog.statement_count += 1
            try:
                replay.apply_statement(Cursor(tokens))
            except _NoEffectError:
                continue
            except StatementError as error:
                catalog.findings.append(_create_finding(tokens, error))
    return catalog


def _create_finding(tokens: list[Token], error: StatementError) -> Finding:
    words = (token.text.partition("\n")[0][:40] for token in tokens[:_MAX_SUBJECT_TOKENS])
    return Finding(
        "unverified",
        "statement-not-understood",
        f"{Path(tokens[0].file).name}: {' '.join(words).replace(' . ', '.')}",
        f"The statement may change the schema, and was not applied: {error}.",
        source_location=tokens[0].get_location(),
        hint=_DUMP_HINT,
    )


def _create_program_finding(path: Path) -> Finding:
    return Finding(
        "unverified",
        "statement-not-understood",
        path.name,
        "The migration may change the schema, and was not applied: it is not SQL.",
        source_location=Location(format_path(path), 1, 1),
        hint=_DUMP_HINT,
    )


def _collect_words(cursor: Cursor) -> frozenset[str]:
    return frozenset(word for token in cursor.tokens for word in _WORD.findall(token.text.lower()))


class _NoEffectError(Exception):
    """Ends a statement whose object is a view."""


class _Replay:
    """Applies the statements of one script."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._schema = self._session_schema = ""

    def apply_statement(self, cursor: Cursor) -> None:
        first = cursor.get_token()
        if first.kind == "command":
            if not _NEUTRAL_COMMAND.match(first.text):
                raise StatementError("commands of psql are not executed")
        elif cursor.take_phrase("USE"):
            self._schema = self._session_schema = cursor.take_name()
        elif cursor.take_phrase("SET"):
            self._set_variable(cursor)
        elif cursor.take_phrase("RESET SEARCH_PATH", "RESET ALL"):
            self._schema = self._session_schema = ""
        elif cursor.take_phrase("COMMIT", "END"):
            self._schema = self._session_schema
        elif cursor.take_phrase("RENAME TABLE"):
            for item in cursor.iter_items():
                table = self._take_table(item)
                item.expect_phrase("TO")
                self._move_table(table, item.take_qualified_name())
        elif verb := cursor.take_phrase("CREATE", "ALTER", "DROP"):
            self._apply_definition(verb, cursor)
        elif cursor.take_phrase("DO"):
            if self._may_change_schema(cursor.tokens):
                raise StatementError("procedural code is not executed")
        elif cursor.take_phrase("SELECT"):
            if (strings := cursor.list_strings())[:1] == ("search_path",) and any(strings[1:]):
                self._schema = self._session_schema = strings[1].lower().partition(",")[0]
            for token, successor in zip(cursor.tokens, cursor.tokens[1:], strict=False):
                is_call = token.kind in ("word", "name") and successor.keyword == "("
                if token.keyword == "INTO" or (is_call and token.keyword not in _NEUTRAL_FUNCTIONS):
                    raise StatementError(f"the effect of `{token.text}` is unknown")
        else:
            verb = cursor.expect_phrase(*_NEUTRAL_STATEMENTS)
            names = _collect_words(cursor) & self._catalog.schema_routines
            if names and verb in _DATA_STATEMENTS:
                raise StatementError(f"the routine `{min(names)}` is not executed")

    def _may_change_schema(self, tokens: list[Token]) -> bool:
        return any(_SCHEMA_CHANGE.search(token.text) for token in tokens) or bool(
            _collect_words(Cursor(tokens)) & self._catalog.schema_routines
        )

    def _set_variable(self, cursor: Cursor) -> None:
        is_local = cursor.take_phrase("LOCAL", "SESSION") == "LOCAL"
        if cursor.take_phrase("SEARCH_PATH TO", "SEARCH_PATH =", "SCHEMA"):
            name = cursor.get_token().text.lower().partition(",")[0]
            self._schema = "" if name in ("default", "$user") else name
            self._session_schema = self._session_schema if is_local else self._schema
        words = _collect_words(cursor)
        if words & {"default_storage_engine", "storage_engine"} and "innodb" not in words:
            raise StatementError("later tables may get an engine without transactions")

    def _apply_definition(self, verb: str, cursor: Cursor) -> None:
        modifiers = set()
        while not (noun := cursor.take_phrase(*_OBJECTS)):
            modifiers.add(cursor.get_token().keyword)
            cursor.skip_item()
        # A dump can begin by dropping all that it then creates.
        is_cleanup = not self._catalog.tables and Cursor(cursor.tokens).seek_phrase("DROP")
        if is_cleanup and verb != "CREATE":
            return
        cursor.take_phrase("CONCURRENTLY")
        is_optional = bool(cursor.take_phrase("IF EXISTS", "IF NOT EXISTS"))
        match verb, noun:
            case _ if {"TEMP", "TEMPORARY"} & modifiers:
                if table := self._find_table(cursor.take_qualified_name()[-1:]):
                    raise StatementError(f"it hides the table {table.name} from later statements")
            case "CREATE", "TABLE":
                self._create_table(cursor, is_optional, "UNLOGGED" in modifiers)
            case "ALTER", "TABLE":
                self._alter_table(cursor, is_optional)
            case "DROP", "TABLE":
                for item in cursor.iter_items():
                    if table := self._find_table(item.take_qualified_name()):
                        del self._catalog.tables[table.schema, table.name]
            case "CREATE", "FUNCTION" | "PROCEDURE":
                name = cursor.take_qualified_name()[-1]
                self._catalog.routines[name] = _collect_words(cursor)
                if self._may_change_schema(cursor.tokens):
                    self._catalog.schema_routines.add(name)
            case "ALTER", "ROLE" | "USER" | "DATABASE":
                if {"synchronous_commit", "off"} <= _collect_words(cursor):
                    raise StatementError("with `synchronous_commit` off, a crash loses commits")
            case "ALTER", "SEQUENCE" if cursor.seek_phrase("NO CYCLE", "CYCLE") == "CYCLE":
                raise StatementError("a sequence that cycles repeats its values")
            case _, "EVENT" if self._catalog.is_mysql:
                self._change_event(verb, cursor)
            case "CREATE", "COLLATION":
                name, words = cursor.take_qualified_name()[-1], _collect_words(cursor)
                is_exact = "deterministic" not in words or "true" in words
                if cursor.take_phrase("FROM"):
                    is_exact = self._catalog.collations.get(cursor.take_qualified_name()[-1], True)
                self._catalog.collations[name] = is_exact
            case "CREATE", "VIEW":
                self._catalog.view_names.add(cursor.take_qualified_name()[-1])
            case "CREATE", "INDEX":
                self._create_index(cursor, is_optional, "UNIQUE" in modifiers)
            case "CREATE", "TRIGGER" | "RULE":
                self._create_trigger(cursor, "TO" if noun == "RULE" else "ON")
            case _, "INDEX" | "TRIGGER" | "RULE":
                self._change_named_objects(verb, cursor, is_optional)
            case _, "TYPE":
                self._change_type(verb, cursor)
            case "CREATE", "DOMAIN":
                name = cursor.take_qualified_name()[-1]
                cursor.take_phrase("AS")
                domain = self._catalog.domains[name] = read_column_type(self._catalog, cursor)
                if (rest := Cursor(cursor.tokens)).seek_phrase("COLLATE"):
                    domain.collation = rest.take_qualified_name()[-1]
                domain.is_nullable = not cursor.seek_phrase("NOT NULL")
            case "ALTER", "DOMAIN" | "SCHEMA":
                cursor.take_qualified_name()
                cursor.expect_phrase("OWNER TO", "ADD", "VALIDATE", "DEFAULT", "CHARACTER")
            case "DROP", "SCHEMA" | "DATABASE":
                names = {item.take_name() for item in cursor.iter_items()}
                tables = self._catalog.tables
                self._catalog.tables = {key: tables[key] for key in tables if key[0] not in names}
            case "DROP", "DOMAIN" if self._catalog.domains and cursor.seek_phrase("CASCADE"):
                raise StatementError("the columns that CASCADE drops are unknown")
            case "DROP", "COLLATION" | "EXTENSION" if cursor.seek_phrase("CASCADE"):
                raise StatementError("the columns that CASCADE drops are unknown")

    def _find_table(self, parts: list[str]) -> SqlTable | None:
        schema = parts[-2] if len(parts) > 1 else self._schema
        tables = self._catalog.tables
        if table := tables.get((schema, parts[-1])) or tables.get(("", parts[-1])):
            return table
        # The search path of the connection is unknown.
        candidates = [] if len(parts) > 1 else self._catalog.find_tables(parts[-1])
        in_public = [table for table in candidates if table.schema == "public"]
        return next(iter(in_public or (candidates if len(candidates) == 1 else [])), None)

    def _take_table(self, cursor: Cursor) -> SqlTable:
        cursor.take_phrase("ONLY")
        parts = cursor.take_qualified_name()
        if table := self._find_table(parts):
            return table
        if parts[-1] in self._catalog.view_names:
            raise _NoEffectError
        raise StatementError(f"no earlier statement creates the table {'.'.join(parts)}")

    def _move_table(self, table: SqlTable, parts: list[str]) -> None:
        del self._catalog.tables[table.schema, table.name]
        table.schema, table.name = [table.schema, *parts][-2:]
        self._catalog.tables[table.schema, table.name] = table

    def _create_table(self, cursor: Cursor, is_optional: bool, is_unlogged: bool) -> None:
        location = cursor.get_location()
        schema, name = [self._schema, *cursor.take_qualified_name()][-2:]
        schemas = ("", "public") if schema in ("", "public") else (schema,)
        if any((item, name) in self._catalog.tables for item in schemas):
            if is_optional:
                return
            raise StatementError(f"an earlier statement creates the table {name}")
        table = SqlTable(schema, name, location, durability_defect=UNLOGGED_DEFECT * is_unlogged)
        editor = TableEditor(self._catalog, table)
        if phrase := cursor.take_phrase("PARTITION OF", "LIKE"):
            self._copy_table(source := self._take_table(cursor), table, has_indexes=True)
            table.parent = source if phrase == "PARTITION OF" else None
            for index in table.constraints:
                index.is_inherited = table.parent is not None
        else:
            elements = list(cursor.take_group().iter_items())
            # A constraint may precede its columns.
            constraint_starts = ("CONSTRAINT", "PRIMARY KEY", "UNIQUE")
            for element in sorted(elements, key=lambda e: bool(e.find_phrase(*constraint_starts))):
                if element.take_phrase("LIKE"):
                    source = self._take_table(element)
                    has_indexes = self._catalog.is_mysql
                    # The last option that concerns indexes takes precedence.
                    while phrase := element.seek_phrase(*_INDEX_COPY_OPTIONS):
                        has_indexes = phrase.startswith("INCLUDING")
                    self._copy_table(source, table, has_indexes)
                else:
                    editor.add_element(element)
        self._catalog.tables[schema, name] = table
        if not self._catalog.is_mysql:
            editor.merge_equal_indexes()
        editor.apply_options(cursor, is_new=True)

    def _copy_table(self, source: SqlTable, table: SqlTable, has_indexes: bool) -> None:
        table.columns |= copy.deepcopy(source.columns)
        if self._catalog.is_mysql:
            table.durability_defect, table.collation = source.durability_defect, source.collation
        for index in copy.deepcopy(source.list_unique_indexes()) if has_indexes else ():
            index.name = index.name if self._catalog.is_mysql else ""
            self._catalog.add_constraint(table, index, index.suffix)

    def _alter_table(self, cursor: Cursor, is_optional: bool) -> None:
        # pg_dump also changes the owner of a sequence or a view with ALTER TABLE.
        rest = Cursor(cursor.tokens)
        if rest.seek_phrase("OWNER TO", ",") == "OWNER TO" and not rest.seek_phrase(","):
            return
        is_parent_only = bool(cursor.find_phrase("ONLY"))
        try:
            table = self._take_table(cursor)
        except StatementError:
            if is_optional:
                return
            raise
        cursor.take_phrase("*")
        for action in cursor.iter_items():
            if action.take_phrase("RENAME TO", "RENAME AS") or (
                len(action.tokens) == 2 and action.take_phrase("RENAME")
            ):
                self._move_table(table, action.take_qualified_name())
            elif action.take_phrase("SET SCHEMA"):
                self._move_table(table, [action.take_name(), table.name])
            elif phrase := action.take_phrase("ATTACH PARTITION", "DETACH PARTITION"):
                self._take_table(action).parent = table if phrase.startswith("ATTACH") else None
            else:
                TableEditor(self._catalog, table, is_parent_only).apply_action(action)

    def _create_index(self, cursor: Cursor, is_optional: bool, is_unique: bool) -> None:
        location = cursor.tokens[0].get_location()
        name = "" if cursor.find_phrase("ON") else cursor.take_qualified_name()[-1]
        cursor.seek_phrase("ON")
        is_parent_only = bool(cursor.find_phrase("ONLY"))
        table = self._take_table(cursor)
        if cursor.take_phrase("USING"):
            cursor.skip_item()
        if not (is_optional and self._catalog.has_index_name(table, name)):
            index = Constraint("unique" if is_unique else "other", name, [], location)
            TableEditor(self._catalog, table, is_parent_only).add_index(index, cursor, "idx")

    def _create_trigger(self, cursor: Cursor, preposition: str) -> None:
        location, name = cursor.get_location(), cursor.take_qualified_name()[-1]
        cursor.seek_phrase(preposition)
        table = self._take_table(cursor)
        TableEditor(self._catalog, table).drop_constraint(name, is_optional=True)
        trigger = Constraint("trigger", name, [], location, words=_collect_words(cursor))
        table.constraints.append(trigger)

    def _change_event(self, verb: str, cursor: Cursor) -> None:
        location, name = cursor.get_location(), cursor.take_qualified_name()[-1]
        earlier = self._catalog.events.pop(name, None)
        if verb != "DROP":
            words = _collect_words(cursor) | (earlier.words if earlier else frozenset())
            self._catalog.events[name] = Constraint("trigger", name, [], location, words=words)

    def _change_named_objects(self, verb: str, cursor: Cursor, is_optional: bool) -> None:
        for item in cursor.iter_items() if verb == "DROP" else [cursor]:
            *schemas, name = item.take_qualified_name()
            tables = [self._take_table(item)] if item.take_phrase("ON") else None
            owners = [
                (table, constraint)
                for table in tables or self._catalog.tables.values()
                if (constraint := table.find_constraint(name))
                and (not schemas or table.schema in ("", schemas[-1]))
            ]
            if verb == "ALTER" and not item.take_phrase("RENAME TO"):
                return
            if len(owners) > 1 or not (owners or is_optional):
                raise StatementError(f"{len(owners)} tables have an object with the name {name}")
            for table, constraint in owners:
                if verb == "DROP":
                    table.constraints.remove(constraint)
                else:
                    constraint.name = item.take_name()

    def _change_type(self, verb: str, cursor: Cursor) -> None:
        enumerations, name = self._catalog.enumerations, cursor.take_qualified_name()[-1]
        if verb == "DROP":
            for table in self._catalog.tables.values():
                names = [key for key, item in table.columns.items() if item.type_name == name]
                for column_name in names:
                    table.drop_column(column_name, is_mysql=False)
            enumerations.pop(name, None)
            if cursor.take_phrase(","):
                self._change_type(verb, cursor)
        elif cursor.take_phrase("AS ENUM"):
            enumerations[name] = cursor.list_strings()
        elif name not in enumerations:
            return
        elif cursor.take_phrase("ADD VALUE"):
            enumerations[name] = (*dict.fromkeys(enumerations[name] + cursor.list_strings()),)
        elif cursor.take_phrase("RENAME VALUE"):
            renames = dict(zip(cursor.list_strings(), cursor.list_strings()[1:], strict=False))
            enumerations[name] = tuple(renames.get(value, value) for value in enumerations[name])
        elif cursor.take_phrase("RENAME TO"):
            new_name = cursor.take_name()
            enumerations[new_name] = enumerations.pop(name)
            for table in self._catalog.tables.values():
                for column in table.columns.values():
                    column.type_name = new_name if column.type_name == name else column.type_name
