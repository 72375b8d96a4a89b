"""Apply the statements on types, routines, schemas and other objects that belong to no table."""

from retrycheck.conformance.allowlists import list_unknown_settings
from retrycheck.conformance.sql.catalog import Catalog, Constraint
from retrycheck.conformance.sql.cursor import Cursor, StatementError
from retrycheck.conformance.sql.options import (
    check_sequence_options,
    read_admitted_values,
    read_collation,
    read_column_type,
)
from retrycheck.conformance.sql.routines import Code, read_code

_NEUTRAL_NOUNS = (
    *("POLICY", "PUBLICATION", "STATISTICS", "AGGREGATE", "OPERATOR", "CAST", "TEXT SEARCH"),
    *("DEFAULT PRIVILEGES", "SERVER", "LANGUAGE", "FOREIGN DATA", "TABLESPACE", "EXTENSION"),
    "LARGE OBJECT",
)
OBJECT_NOUNS = (
    *(*_NEUTRAL_NOUNS, "SEQUENCE", "VIEW", "FUNCTION", "PROCEDURE", "SCHEMA", "DATABASE", "ROLE"),
    *("USER", "COLLATION", "EVENT", "TYPE", "DOMAIN"),
)
# With CASCADE, a statement that drops one of these also drops columns or indexes.
_REFERENCED_NOUNS = ("COLLATION", "DOMAIN", "EXTENSION", "OPERATOR", "CAST", "TEXT SEARCH")


def apply_object_statement(catalog: Catalog, verb: str, noun: str, cursor: Cursor) -> None:
    """`cursor` is at the name of the object."""
    has_cascade = cursor.tokens[-1].keyword == "CASCADE"
    match verb, noun:
        case "DROP", _ if noun in _REFERENCED_NOUNS:
            if has_cascade:
                raise StatementError("the columns and indexes that CASCADE drops are unknown")
        case _, "FUNCTION" | "PROCEDURE" | "VIEW":
            _change_routine(catalog, verb, noun, cursor)
        case _, "EVENT":
            _change_event(catalog, verb, cursor)
        case _, "TYPE":
            _change_type(catalog, verb, cursor)
        case "CREATE" | "ALTER", "SEQUENCE":
            check_sequence_options(cursor)
        case "ALTER", "ROLE" | "USER" | "DATABASE":
            _check_default_settings(cursor)
        case "CREATE", "COLLATION":
            _create_collation(catalog, cursor)
        case "CREATE", "DOMAIN":
            name = _take_type_name(catalog, cursor)
            cursor.take_phrase("AS")
            domain = catalog.domains[name] = read_column_type(catalog, cursor)
            while phrase := cursor.seek_phrase("COLLATE", "NOT NULL", "CHECK"):
                if phrase == "COLLATE":
                    domain.collation = read_collation(phrase, cursor)
                elif phrase == "CHECK":
                    if values := read_admitted_values(cursor.take_group().tokens):
                        earlier = domain.literals or values
                        domain.literals = tuple(value for value in earlier if value in values)
                else:
                    domain.is_nullable, domain.is_required_by_domain = False, True
        case "ALTER", "DOMAIN" | "SCHEMA" | "COLLATION":
            cursor.take_qualified_name()
            cursor.expect_phrase("OWNER TO", "ADD", "VALIDATE", "DEFAULT", "CHARACTER", "REFRESH")
            if cursor.seek_phrase("CHECK") and read_admitted_values(cursor.take_group().tokens):
                raise StatementError("its values are not applied to the columns of the domain")
        case "CREATE", "SCHEMA" | "DATABASE":
            catalog.schema_names.add(cursor.take_name())
            if cursor.seek_phrase("CREATE"):
                raise StatementError("the statements inside it are not applied")
        case "DROP", "SCHEMA" | "DATABASE":
            _drop_schemas(catalog, {item.take_name() for item in cursor.iter_items()})
        case _:
            assert noun in (*_NEUTRAL_NOUNS, "SEQUENCE", "ROLE", "USER"), noun


def _change_routine(catalog: Catalog, verb: str, noun: str, cursor: Cursor) -> None:
    """A view counts as a routine, since a write to it can reach the tables that it names."""
    name = cursor.take_qualified_name()[-1]
    has_parameters = noun != "VIEW" and cursor.find_phrase("(")
    signature = tuple(t.text.lower() for t in cursor.take_group().tokens) if has_parameters else ()
    if verb == "CREATE" or (noun == "VIEW" and cursor.find_phrase("AS")):
        catalog.routines.setdefault(name, {})[signature] = read_code(cursor.take_rest(), True)
        catalog.view_names.update([name] * (noun == "VIEW"))
    elif verb == "ALTER" and cursor.take_phrase("RENAME TO"):
        new_name = cursor.take_name()
        catalog.routines.setdefault(new_name, {}).update(catalog.routines.get(name, {}))
        catalog.view_names.update([new_name] * (noun == "VIEW"))
    elif noun == "FUNCTION" and cursor.tokens[-1].keyword == "CASCADE":
        tables = catalog.tables.values()
        if any(name in column.calls for table in tables for column in table.columns.values()):
            raise StatementError("the columns and defaults that CASCADE drops are unknown")
        for table in tables if len(catalog.routines.get(name, ())) == 1 else ():
            table.constraints = [c for c in table.constraints if name not in c.code.calls]


def _change_event(catalog: Catalog, verb: str, cursor: Cursor) -> None:
    if not catalog.is_mysql:
        if verb == "CREATE":
            raise StatementError("an event trigger can change the effect of each later statement")
        return
    location, name = cursor.get_location(), cursor.take_qualified_name()[-1]
    earlier = catalog.events.pop(f"event {name}", None)
    if verb != "DROP":
        code = read_code(cursor.take_rest()).combine(earlier.code if earlier else Code())
        catalog.events[f"event {name}"] = Constraint("trigger", name, [], location, code=code)


def _check_default_settings(cursor: Cursor) -> None:
    phrase = cursor.seek_phrase("SET", "RENAME", "CHARACTER SET")
    if phrase == "SET" and (names := list_unknown_settings(cursor.format_rest())):
        raise StatementError(f"the effect of `{names[0]}` on later sessions is not compared")


def _create_collation(catalog: Catalog, cursor: Cursor) -> None:
    name = _take_type_name(catalog, cursor)
    if cursor.take_phrase("FROM"):
        is_exact = catalog.is_deterministic(cursor.take_qualified_name()[-1])
    else:
        options = (i for i in cursor.take_group().iter_items() if i.take_name() == "deterministic")
        is_exact = all(not item or item.take_value() in ("true", "on") for item in options)
    catalog.collations[name] = is_exact


def _drop_schemas(catalog: Catalog, names: set[str]) -> None:
    names |= {""} if "public" in names else set()
    tables = {key: table for key, table in catalog.tables.items() if key[0] not in names}
    catalog.tables = tables
    if tables and names & catalog.type_schemas:
        raise StatementError("the columns that use the types of that schema are unknown")
    if any(not schema for schema, _ in tables) and not names <= catalog.schema_names:
        raise StatementError("the tables without a schema may be in that one")


def _take_type_name(catalog: Catalog, cursor: Cursor) -> str:
    schema, name = ["", *cursor.take_qualified_name()][-2:]
    catalog.type_schemas.add(schema)
    return name


def _change_type(catalog: Catalog, verb: str, cursor: Cursor) -> None:
    enumerations, name = catalog.enumerations, _take_type_name(catalog, cursor)
    if verb == "DROP":
        for table in catalog.tables.values():
            for column in [key for key, item in table.columns.items() if item.type_name == name]:
                table.drop_column(column, is_mysql=False)
        enumerations.pop(name, None)
        if cursor.take_phrase(","):
            _change_type(catalog, verb, cursor)
    elif cursor.take_phrase("AS ENUM"):
        enumerations[name] = cursor.list_strings()
    elif cursor.take_phrase("RENAME TO"):
        new_name = cursor.take_name()
        if name in catalog.domains:
            catalog.domains[new_name] = catalog.domains.pop(name)
        if name in enumerations:
            enumerations[new_name] = enumerations.pop(name)
        for table in catalog.tables.values():
            for item in table.columns.values():
                item.type_name = new_name if item.type_name == name else item.type_name
    elif name in enumerations and cursor.take_phrase("ADD VALUE"):
        enumerations[name] = (*dict.fromkeys(enumerations[name] + cursor.list_strings()),)
    elif name in enumerations and cursor.take_phrase("RENAME VALUE"):
        renames = dict(zip(cursor.list_strings(), cursor.list_strings()[1:], strict=False))
        enumerations[name] = tuple(renames.get(value, value) for value in enumerations[name])
