"""Replay the statements of schemas and migrations on a catalog.

A statement is applied, or is on a list of those that change no table, or else is reported.
"""

import copy
import re
from collections.abc import Sequence
from pathlib import Path

from retrycheck.conformance.allowlists import is_neutral_function, list_unknown_settings
from retrycheck.conformance.findings import Finding
from retrycheck.conformance.sql.catalog import INDEX_KINDS, Catalog, Constraint, SqlTable
from retrycheck.conformance.sql.cursor import Cursor, StatementError
from retrycheck.conformance.sql.definitions import TableEditor
from retrycheck.conformance.sql.migrations import DUMP_HINT, read_scripts
from retrycheck.conformance.sql.objects import OBJECT_NOUNS, apply_object_statement
from retrycheck.conformance.sql.options import UNLOGGED_DEFECT
from retrycheck.conformance.sql.routines import Code, read_code
from retrycheck.conformance.sql.scripts import Token, is_mysql_script, iter_statements
from retrycheck.schema.locations import Location

_DATA_STATEMENTS = ("INSERT", "UPDATE", "DELETE", "REPLACE", "MERGE", "WITH", "SELECT", "COPY")
_NEUTRAL_STATEMENTS = (
    *("RESET", "SAVEPOINT", "RELEASE", "LOCK", "UNLOCK", "GRANT", "SHOW", "REVOKE"),
    *("COMMENT", "ANALYZE", "VACUUM", "REINDEX", "CLUSTER", "REFRESH", "FLUSH", "OPTIMIZE"),
    *("SECURITY LABEL", "NOTIFY"),
)
_NEUTRAL_COMMAND = re.compile(
    r"\\(?:(?:restrict|unrestrict|echo|encoding|timing|set (?:ON_ERROR_STOP|ECHO|QUIET|VERBOSITY))"
    r"\b[^\\]*)"
)
_CONNECT_COMMAND = re.compile(r"\\c(?:onnect)?\b[^\\]*")
# These affect only the session that loads the schema.
_SESSION_SETTINGS = {
    *("check_function_bodies", "xmloption", "row_security", "default_tablespace", "constraints"),
    *("default_with_oids", "default_toast_compression", "foreign_key_checks", "unique_checks"),
    *("sql_log_bin", "session_replication_role", "transaction", "authorization", "note_verbosity"),
    *("@@global.gtid_purged", "synchronous_commit", "autocommit", "sql_require_primary_key"),
    "default_transaction_read_only",
}
_MODIFIERS = (
    *("OR REPLACE", "UNIQUE", "UNLOGGED", "TEMPORARY", "TEMP", "GLOBAL", "LOCAL", "MATERIALIZED"),
    *("RECURSIVE", "CONSTRAINT", "FULLTEXT", "SPATIAL", "FOREIGN", "TRUSTED", "PROCEDURAL"),
    *("SQL SECURITY DEFINER", "SQL SECURITY INVOKER", "ALGORITHM", "DEFINER"),
)
_NOUNS = ("TABLE", "INDEX", "TRIGGER", "RULE", *OBJECT_NOUNS)
_INDEX_COPY_OPTIONS = ("INCLUDING ALL", "INCLUDING INDEXES", "EXCLUDING ALL", "EXCLUDING INDEXES")
_NEUTRAL_INDEX_ACTIONS = ("SET", "RESET", "ATTACH PARTITION", "ALTER", "OWNER TO")
_MAX_SUBJECT_TOKENS = 8


def read_catalog(paths: Sequence[Path], dialect: str | None) -> Catalog:
    """A `dialect` of `None` is MySQL if any script has syntax that only MySQL has."""
    scripts, findings = read_scripts(paths)
    catalog = Catalog(dialect == "mysql" if dialect else any(map(is_mysql_script, scripts)))
    catalog.findings += findings
    earlier_schema = ""
    for script in scripts:
        replay = _Replay(catalog, earlier_schema)
        for tokens in iter_statements(script, catalog.is_mysql):
            catalog.statement_count += 1
            try:
                replay.apply_statement(Cursor(tokens))
            except _NoEffectError:
                continue
            except StatementError as error:
                catalog.findings.append(_create_finding(tokens, str(error)))
        if replay.open_transaction:
            reason = "no COMMIT in its file ends it, so it may be rolled back"
            catalog.findings.append(_create_finding(replay.open_transaction, reason))
        earlier_schema = replay.session_schema or earlier_schema
    return catalog


def _create_finding(tokens: list[Token], reason: str) -> Finding:
    words = (token.text.partition("\n")[0][:40] for token in tokens[:_MAX_SUBJECT_TOKENS])
    return Finding(
        "unverified",
        "statement-not-understood",
        f"{Path(tokens[0].file).name}: {' '.join(words).replace(' . ', '.')}",
        f"The statement may change the schema, and was not applied: {reason}.",
        source_location=tokens[0].get_location(),
        hint=DUMP_HINT,
    )


class _NoEffectError(Exception):
    """Ends a statement whose object is a view."""


class _Replay:
    """Applies the statements of one script.

    `earlier_schema` is one that an earlier script selected. Some tools keep it, and others do not.
    """

    def __init__(self, catalog: Catalog, earlier_schema: str) -> None:
        self.open_transaction: list[Token] = []
        self.session_schema = ""
        self._catalog = catalog
        self._earlier_schema = earlier_schema
        self._schema = ""

    def apply_statement(self, cursor: Cursor) -> None:
        first = cursor.get_token()
        if first.kind == "command":
            is_first_database = not self._catalog.tables and _CONNECT_COMMAND.fullmatch(first.text)
            if not (is_first_database or _NEUTRAL_COMMAND.fullmatch(first.text)):
                raise StatementError(
                    "commands of a client and conditional comments are not executed"
                )
        elif cursor.take_phrase("USE"):
            self._select_schema(cursor.take_name(), is_local=False)
        elif cursor.take_phrase("SET"):
            self._set_variable(cursor)
        elif cursor.take_phrase("RESET SEARCH_PATH", "RESET ALL"):
            self._select_schema("", is_local=False)
        elif cursor.take_phrase("BEGIN", "START TRANSACTION"):
            # MySQL commits each change of the schema at once.
            self.open_transaction = [] if self._catalog.is_mysql else cursor.tokens
            if cursor:
                cursor.expect_phrase("WORK", "TRANSACTION", "ISOLATION LEVEL", "READ WRITE")
        elif cursor.take_phrase("COMMIT", "END"):
            self._schema, self.open_transaction = self.session_schema, []
            cursor.take_phrase("WORK", "TRANSACTION")
            cursor.expect_end()
        elif cursor.take_phrase("RENAME TABLE"):
            for item in cursor.iter_items():
                table = self._take_table(item)
                item.expect_phrase("TO")
                self._move_table(table, item)
        elif verb := cursor.take_phrase("CREATE", "ALTER", "DROP"):
            self._apply_definition(verb, cursor)
        elif cursor.take_phrase("DO"):
            self._check_code(read_code(cursor.take_rest(), has_body=True), first.get_location())
        elif cursor.find_phrase(*_DATA_STATEMENTS, "TRUNCATE"):
            self._apply_data_statement(cursor)
        else:
            cursor.expect_phrase(*_NEUTRAL_STATEMENTS)

    def _apply_data_statement(self, cursor: Cursor) -> None:
        code, strings = read_code(cursor.tokens), cursor.list_strings()
        if (
            cursor.find_phrase("SELECT SET_CONFIG", "SELECT PG_CATALOG . SET_CONFIG")
            and strings[1:]
        ):
            code = code._replace(calls=code.calls - {"set_config"})
            if strings[0] == "search_path":
                self._select_schema(strings[1], cursor.tokens[-2].keyword == "TRUE")
            else:
                self._check_settings(f"{strings[0]} = {strings[1]}")
        self._check_code(code, cursor.get_location())
        if cursor.seek_phrase("INSERT", "REPLACE", "MERGE", "INTO") == "INTO":
            raise StatementError("the effect of `INTO` is unknown")

    def _check_code(self, code: Code, location: Location) -> None:
        """Record the tables that `code` empties, and refuse its other effects on the schema."""
        code = self._catalog.collect_code(code, by_calls=True)
        for qualified_name, has_cascade in code.truncations:
            if table := self._find_table(list(qualified_name)):
                self._catalog.truncate_table(table, location, has_cascade)
        if code.changes_schema or code.is_dynamic:
            raise StatementError("its code is not executed")
        for name in sorted(code.calls - self._catalog.routines.keys()):
            if not is_neutral_function(name):
                raise StatementError(f"the effect of `{name}` is unknown")

    def _set_variable(self, cursor: Cursor) -> None:
        is_local = cursor.take_phrase("LOCAL", "SESSION") == "LOCAL"
        if cursor.take_phrase("SEARCH_PATH TO", "SEARCH_PATH =", "SCHEMA"):
            self._select_schema(cursor.format_rest(), is_local)
        else:
            self._check_code(read_code(cursor.tokens), cursor.tokens[0].get_location())
            self._check_settings(cursor.format_rest())

    def _check_settings(self, assignments: str) -> None:
        if names := set(list_unknown_settings(assignments)) - _SESSION_SETTINGS:
            raise StatementError(f"the effect of `{min(names)}` on later statements is unknown")

    def _select_schema(self, path: str, is_local: bool) -> None:
        names = (name.strip(' "').lower() for name in path.split(","))
        self._schema = next((name for name in names if name not in ("default", "$user")), "")
        self.session_schema = self.session_schema if is_local else self._schema
        self._earlier_schema *= is_local

    def _apply_definition(self, verb: str, cursor: Cursor) -> None:
        modifiers = set()
        while not (noun := cursor.take_phrase(*_NOUNS)):
            modifiers.add(modifier := cursor.expect_phrase(*_MODIFIERS))
            if modifier in ("ALGORITHM", "DEFINER"):
                cursor.take_value()
                cursor.skip_until(*_MODIFIERS, *_NOUNS)
        # A dump can begin by dropping all that it then creates.
        is_cleanup = not self._catalog.tables and Cursor(cursor.tokens).seek_phrase("DROP")
        if is_cleanup and verb != "CREATE":
            return
        _check_optional_names(cursor.tokens)
        cursor.take_phrase("CONCURRENTLY")
        is_optional = bool(cursor.take_phrase("IF EXISTS", "IF NOT EXISTS"))
        match verb, noun:
            case _ if {"TEMP", "TEMPORARY"} & modifiers:
                if table := self._find_table(cursor.take_qualified_name()[-1:]):
                    raise StatementError(f"it hides the table {table.name} from later statements")
            case "CREATE", "TABLE":
                self._create_table(cursor, is_optional, modifiers)
            case "ALTER", "TABLE":
                self._alter_table(cursor, is_optional)
            case "DROP", "TABLE":
                for item in cursor.iter_items():
                    if table := self._find_table(item.take_qualified_name()):
                        self._catalog.drop_table(table, cursor.tokens[0].get_location())
            case "CREATE", "INDEX":
                self._create_index(cursor, is_optional, "UNIQUE" in modifiers)
            case "CREATE", "TRIGGER" | "RULE":
                self._create_trigger(cursor, "TO" if noun == "RULE" else "ON")
            case _, "INDEX" | "TRIGGER" | "RULE":
                kinds = INDEX_KINDS if noun == "INDEX" else ("trigger",)
                self._change_named_objects(verb, kinds, cursor, is_optional)
            case _:
                apply_object_statement(self._catalog, verb, noun, cursor)

    def _find_table(self, parts: list[str]) -> SqlTable | None:
        tables, name = self._catalog.tables, parts[-1]
        schema = parts[-2] if len(parts) > 1 else self._schema
        candidates = self._catalog.find_tables(name)
        if not schema and len(candidates) > 1 and self._earlier_schema not in ("", "public"):
            raise StatementError(f"an earlier file selects the schema {self._earlier_schema}")
        if table := tables.get((schema, name)):
            return table
        # The search path of the connection is unknown.
        if len(parts) > 1:
            return tables.get(("", name))
        in_default = [table for table in candidates if table.schema in ("", "public")]
        return next(iter(in_default or (candidates if len(candidates) == 1 else [])), None)

    def _take_table(self, cursor: Cursor) -> SqlTable:
        cursor.take_phrase("ONLY")
        parts = cursor.take_qualified_name()
        if table := self._find_table(parts):
            return table
        if parts[-1] in self._catalog.view_names:
            raise _NoEffectError
        raise StatementError(f"no earlier statement creates the table {'.'.join(parts)}")

    def _move_table(self, table: SqlTable, cursor: Cursor, is_schema: bool = False) -> None:
        parts = [*cursor.take_qualified_name(), *[table.name] * is_schema]
        schema, name = [table.schema, *parts][-2:]
        if self._catalog.tables.get((schema, name), table) is not table:
            raise StatementError(f"apart from case, an earlier statement creates the table {name}")
        del self._catalog.tables[table.schema, table.name]
        table.rename(schema, name, self._catalog.is_mysql)
        table.spelling = table.spelling if is_schema else cursor.get_previous_token().spelling
        self._catalog.tables[schema, name] = table

    def _create_table(self, cursor: Cursor, is_optional: bool, modifiers: set[str]) -> None:
        location = cursor.get_location()
        schema, name = [self._schema, *cursor.take_qualified_name()][-2:]
        spelling = cursor.get_previous_token().spelling
        for item in ("", "public") if schema in ("", "public") else (schema,):
            if earlier := self._catalog.tables.get((item, name)):
                if is_optional and (self._catalog.is_mysql or earlier.spelling == spelling):
                    return
                raise StatementError(f"an earlier statement creates the table {name}")
        table = SqlTable(schema, name, location, spelling)
        if drop_location := self._catalog.drop_locations.get((schema or "public", name)):
            table.truncations.append(drop_location)
        editor = TableEditor(self._catalog, table)
        if phrase := cursor.take_phrase("PARTITION OF", "LIKE"):
            self._copy_table(source := self._take_table(cursor), table, has_indexes=True)
            table.parent = source if phrase == "PARTITION OF" else None
            for index in table.constraints:
                index.is_inherited = table.parent is not None
        else:
            elements = list(cursor.take_group().iter_items())
            # A constraint may precede its columns.
            for element in sorted(elements, key=editor.is_constraint):
                if element.take_phrase("LIKE"):
                    source = self._take_table(element)
                    has_indexes = self._catalog.is_mysql
                    # The last option that concerns indexes takes precedence.
                    while phrase := element.seek_phrase(*_INDEX_COPY_OPTIONS):
                        has_indexes = phrase.startswith("INCLUDING")
                    self._copy_table(source, table, has_indexes)
                else:
                    editor.add_element(element)
                    element.expect_end()
        if "UNLOGGED" in modifiers:
            table.durability_defect = UNLOGGED_DEFECT
        if "FOREIGN" in modifiers or schema == "pg_temp":
            table.durability_defect = "is not stored in this database"
        self._catalog.tables[schema, name] = table
        editor.finish_creation(cursor)

    def _copy_table(self, source: SqlTable, table: SqlTable, has_indexes: bool) -> None:
        table.columns |= copy.deepcopy(source.columns)
        if self._catalog.is_mysql:
            table.durability_defect, table.collation = source.durability_defect, source.collation
            table.unknown_options += source.unknown_options
        indexes = [item for item in source.constraints if item.kind in INDEX_KINDS]
        for index in copy.deepcopy(indexes) if has_indexes else ():
            index.name, index.is_copied = index.name if self._catalog.is_mysql else "", True
            self._catalog.add_constraint(table, index, index.suffix)

    def _alter_table(self, cursor: Cursor, is_optional: bool) -> None:
        # pg_dump also changes the owner of a sequence or a view with ALTER TABLE.
        rest = Cursor(cursor.tokens)
        if rest.seek_phrase("OWNER TO", ",") == "OWNER TO" and not rest.seek_phrase(","):
            return
        is_parent_only = bool(cursor.take_phrase("ONLY"))
        parts = Cursor(cursor.tokens[cursor.position :]).take_qualified_name()
        if not (table := self._find_table(parts)):
            # PostgreSQL also renames an index with ALTER TABLE.
            if any(
                t.find_constraint(parts[-1], INDEX_KINDS) for t in self._catalog.tables.values()
            ):
                self._change_named_objects("ALTER", INDEX_KINDS, cursor, is_optional)
                return
            if is_optional:
                return
        elif is_optional and not table.schema and parts[:-1] not in ([], ["public"]):
            raise StatementError(f"the table {table.name} may be in another schema")
        table = self._take_table(cursor)
        cursor.take_phrase("*")
        editor = TableEditor(self._catalog, table, is_parent_only)
        for action in sorted(cursor.iter_items(), key=editor.get_action_phase):
            is_short_rename = self._catalog.is_mysql and not any(
                token.keyword == "TO" for token in action.tokens
            )
            if action.take_phrase("RENAME TO", "RENAME AS", *["RENAME"] * is_short_rename):
                self._move_table(table, action)
            elif action.take_phrase("SET SCHEMA"):
                self._move_table(table, action, is_schema=True)
            elif phrase := action.take_phrase("ATTACH PARTITION", "DETACH PARTITION"):
                self._take_table(action).parent = table if phrase.startswith("ATTACH") else None
            else:
                editor.apply_action(action)

    def _create_index(self, cursor: Cursor, is_optional: bool, is_unique: bool) -> None:
        location = cursor.tokens[0].get_location()
        name = "" if cursor.find_phrase("ON") else cursor.take_qualified_name()[-1]
        if cursor.take_phrase("USING"):
            cursor.skip_item()
        cursor.expect_phrase("ON")
        is_parent_only = bool(cursor.find_phrase("ONLY"))
        table = self._take_table(cursor)
        if cursor.take_phrase("USING"):
            cursor.skip_item()
        if not (is_optional and self._catalog.has_index_name(table, name)):
            index = Constraint("unique" if is_unique else "other", name, [], location)
            suffix = "key" if self._catalog.is_mysql else "idx"
            TableEditor(self._catalog, table, is_parent_only).add_index(index, cursor, suffix)

    def _create_trigger(self, cursor: Cursor, preposition: str) -> None:
        location, name = cursor.get_location(), cursor.take_qualified_name()[-1]
        cursor.seek_phrase(preposition)
        try:
            table = self._take_table(cursor)
        except _NoEffectError:
            subject = f"view {cursor.get_previous_token().text.lower()}: {name}"
            code = read_code(cursor.take_rest())
            self._catalog.events[subject] = Constraint("trigger", name, [], location, code=code)
            return
        TableEditor(self._catalog, table).drop_constraint(name, ("trigger",), is_optional=True)
        code = read_code(cursor.take_rest())
        table.constraints.append(Constraint("trigger", name, [], location, code=code))

    def _change_named_objects(
        self, verb: str, kinds: tuple[str, ...], cursor: Cursor, is_optional: bool
    ) -> None:
        for item in cursor.iter_items() if verb == "DROP" else [cursor]:
            *schemas, name = item.take_qualified_name()
            if (
                is_optional
                and item.find_phrase("ON")
                and not self._find_table(
                    Cursor(item.tokens[item.position + 1 :]).take_qualified_name()
                )
            ):
                continue
            tables = [self._take_table(item)] if item.take_phrase("ON") else None
            owners = [
                (table, constraint)
                for table in tables or self._catalog.tables.values()
                if (constraint := table.find_constraint(name, kinds))
                and (not schemas or table.schema in ("", schemas[-1]))
            ]
            if verb == "ALTER" and not item.take_phrase("RENAME TO"):
                item.expect_phrase(*_NEUTRAL_INDEX_ACTIONS)
                return
            if len(owners) > 1 or not (owners or is_optional):
                raise StatementError(f"{len(owners)} tables have an object with the name {name}")
            for table, constraint in owners:
                if verb == "DROP":
                    self._catalog.remove_constraint(table, constraint)
                else:
                    constraint.name = item.take_name()


def _check_optional_names(tokens: list[Token]) -> None:
    """A placeholder of Flyway names no known object, so `IF EXISTS` would hide the statement."""
    for index, token in enumerate(tokens):
        if token.keyword == "EXISTS" and index > 1 and tokens[index - 1].keyword == "IF":
            name = Cursor(tokens[index + 1 :]).take_qualified_name()[-1]
            if "${" in name:
                raise StatementError(f"the value of the placeholder in {name} is unknown")
