"""Read types, default values, and the options of indexes, foreign keys and tables.

Each reader takes only what it knows. Its caller records the token at which it stopped.
"""

import itertools
import re
from dataclasses import replace

from retrycheck.conformance.sql.catalog import SERIAL_TYPES, Catalog, Column, Constraint, SqlTable
from retrycheck.conformance.sql.cursor import Cursor, StatementError
from retrycheck.conformance.sql.scripts import Token

COLLATION_PHRASES = ("COLLATE", "CHARACTER SET", "CHARSET")
UNLOGGED_DEFECT = "is UNLOGGED, so a crash empties it"

_TYPE_SUFFIXES = (
    *("PRECISION", "VARYING", "WITH TIME ZONE", "WITHOUT TIME ZONE", "UNSIGNED", "SIGNED"),
    *("ZEROFILL", "YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND", "TO"),
)
_OPERATOR_SYMBOLS = tuple("+-*/%|&^<>=~!#@")
_GENERATORS = {
    *("NEXTVAL", "GEN_RANDOM_UUID", "UUID_GENERATE_V1", "UUID_GENERATE_V1MC", "UUID_GENERATE_V4"),
    *("UUIDV4", "UUIDV7", "UUID", "UUID_SHORT"),
}
_INJECTIVE_FUNCTIONS = {"UUID_TO_BIN", "CONCAT", "UNHEX", "REPLACE"}
_INJECTIVE_SYMBOLS = set("():|,.")
_ORDER_PHRASES = ("ASC", "DESC", "NULLS FIRST", "NULLS LAST")
_OPERATOR_CLASS = re.compile(r"(?:text|varchar|int[248]|uuid|enum|date)(?:_pattern)?_ops")
_NEUTRAL_INDEX_FLAGS = (
    *("NULLS DISTINCT", "NOT DEFERRABLE", "INITIALLY IMMEDIATE", "VISIBLE", "INVISIBLE"),
    *("NOT VALID", "NO INHERIT", "ENFORCED"),
)
_NEUTRAL_INDEX_OPTIONS = (
    *("USING INDEX TABLESPACE", "TABLESPACE", "USING", "COMMENT", "KEY_BLOCK_SIZE", "ALGORITHM"),
    *("LOCK", "WITH"),
)
_REFERENTIAL_ACTIONS = ("CASCADE", "RESTRICT", "NO ACTION", "SET NULL", "SET DEFAULT")
_STORAGE_PARAMETER = re.compile(
    r"fillfactor|oids|parallel_workers|toast\w*|(?:auto)?vacuum_\w+|log_autovacuum_\w+"
    r"|user_catalog_table"
)
NEUTRAL_TABLE_OPTIONS = (
    *("TABLESPACE", "AUTO_INCREMENT", "AVG_ROW_LENGTH", "CHECKSUM", "COMMENT", "COMPRESSION"),
    *("ENCRYPTION", "KEY_BLOCK_SIZE", "MAX_ROWS", "MIN_ROWS", "PACK_KEYS", "ROW_FORMAT"),
    *("STATS_AUTO_RECALC", "STATS_PERSISTENT", "STATS_SAMPLE_PAGES", "ALGORITHM", "LOCK"),
)
_TRANSACTIONAL_ENGINES = ("innodb", "ndb", "ndbcluster", "rocksdb")


def read_column_type(catalog: Catalog, cursor: Cursor) -> Column:
    location, is_national = cursor.get_location(), cursor.take_phrase("NATIONAL")
    name = cursor.take_qualified_name()[-1]
    column = Column(name, location, name not in SERIAL_TYPES, name in SERIAL_TYPES)
    column = replace(catalog.domains.get(name, column))
    if catalog.is_mysql and (is_national or name in ("nchar", "nvarchar")):
        column.collation = "of utf8mb3"
    while cursor.find_phrase("(", "[", "ARRAY", *_TYPE_SUFFIXES):
        if cursor.find_phrase("[", "ARRAY"):
            column = Column("array", location)
        if name == "enum" and cursor.find_phrase("("):
            column.literals = cursor.take_group().list_strings()
        elif not cursor.take_phrase(*_TYPE_SUFFIXES):
            cursor.skip_item()
    return column


def read_default(catalog: Catalog, cursor: Cursor) -> bool:
    """Move past an expression, and return whether it has a new value each time."""
    start = cursor.position
    while True:
        while cursor.take_phrase(*_OPERATOR_SYMBOLS):
            pass
        if cursor.take_phrase("CASE"):
            cursor.seek_phrase("END")
        else:
            cursor.skip_item()
        while cursor:
            if cursor.take_phrase(": :"):
                read_column_type(catalog, cursor)
            elif cursor.take_phrase(".", "AT TIME ZONE") or (
                cursor.find_phrase("(", "[") or cursor.get_token().kind == "string"
            ):
                cursor.skip_item()
            else:
                break
        if not cursor.find_phrase(*_OPERATOR_SYMBOLS):
            return _is_generator(cursor.tokens[start : cursor.position])


def _is_generator(tokens: list[Token]) -> bool:
    pairs = itertools.pairwise(tokens)
    calls = {a.keyword for a, b in pairs if a.kind != "symbol" and b.keyword == "("}
    symbols = {token.keyword for token in tokens if token.kind == "symbol"}
    is_injective = calls <= _GENERATORS | _INJECTIVE_FUNCTIONS and symbols <= _INJECTIVE_SYMBOLS
    return is_injective and bool(calls & _GENERATORS)


def check_sequence_options(cursor: Cursor) -> None:
    if cursor.seek_phrase("NO CYCLE", "CYCLE") == "CYCLE":
        raise StatementError("a sequence that cycles repeats its values")


def read_collation(phrase: str, cursor: Cursor) -> str:
    """A character set of MySQL stands for its default collation."""
    cursor.take_phrase("=")
    is_string = cursor.get_token().kind == "string"
    name = cursor.take_value() if is_string else cursor.take_qualified_name()[-1]
    return name if phrase == "COLLATE" or name == "binary" else f"of {name}"


def read_index_part(index: Constraint, name: str, cursor: Cursor) -> None:
    """`cursor` is after the column `name` in the list of `index`."""
    while cursor:
        token = cursor.get_token()
        if cursor.take_phrase("COLLATE"):
            index.collations[name] = read_collation("COLLATE", cursor)
        elif not cursor.take_phrase(*_ORDER_PHRASES) and not (
            token.is_name and _OPERATOR_CLASS.fullmatch(cursor.take_qualified_name()[-1])
        ):
            index.unknown_option = token
            return


def read_index_options(index: Constraint, cursor: Cursor, is_of_column: bool = False) -> None:
    while True:
        if cursor.take_phrase("NULLS NOT DISTINCT"):
            index.are_nulls_distinct = False
        elif cursor.take_phrase("INITIALLY DEFERRED"):
            index.restriction = "is checked only at the commit"
        elif cursor.take_phrase("DEFERRABLE"):
            index.restriction = index.restriction or "is deferrable, which ON CONFLICT refuses"
        elif cursor.take_phrase("INCLUDE"):
            index.included_columns += (c.take_name() for c in cursor.take_group().iter_items())
        elif not is_of_column and cursor.take_phrase("WHERE"):
            index.restriction = "is partial"
            index.predicate_columns += (t.text.lower() for t in cursor.take_rest() if t.is_name)
        elif cursor.take_phrase(*_NEUTRAL_INDEX_OPTIONS):
            cursor.take_value()
        elif not cursor.take_phrase(*_NEUTRAL_INDEX_FLAGS):
            return


def read_reference(catalog: Catalog, key: Constraint, cursor: Cursor) -> None:
    """`cursor` is after `REFERENCES`."""
    tables = catalog.find_tables(".".join(cursor.take_qualified_name()[-2:]))
    key.referenced_table = tables[0] if len(tables) == 1 else None
    if cursor.find_phrase("("):
        cursor.skip_item()
    while phrase := cursor.take_phrase("MATCH", "ON DELETE", "ON UPDATE"):
        action = cursor.expect_phrase(*_REFERENTIAL_ACTIONS, "FULL", "SIMPLE", "PARTIAL")
        if cursor.find_phrase("("):
            cursor.skip_item()
        if phrase == "ON DELETE" and action not in ("RESTRICT", "NO ACTION"):
            key.delete_action = action
    read_index_options(key, cursor, is_of_column=True)


def read_admitted_values(condition: list[Token]) -> tuple[str, ...]:
    """Return the texts of `column IN (...)`, also as a dump has it, or else an empty tuple."""
    keywords = {token.keyword for token in condition}
    is_list = keywords & {"IN", "ANY", "="} and not keywords & {"NOT", "OR", "AND", "<", ">", "!"}
    pairs = itertools.pairwise(condition)
    has_call = any(
        a.is_name and b.keyword == "(" and a.keyword not in ("IN", "ANY") for a, b in pairs
    )
    return Cursor(condition).list_strings() if is_list and not has_call else ()


def read_table_options(table: SqlTable, cursor: Cursor) -> None:
    while cursor:
        token = cursor.get_token()
        if phrase := cursor.take_phrase("INHERITS", "SELECT", "AS", "IGNORE", "REPLACE"):
            raise StatementError(f"the columns that {phrase} adds are unknown")
        if phrase := cursor.take_phrase(*COLLATION_PHRASES):
            table.collation = read_collation(phrase, cursor)
        elif cursor.take_phrase("ENGINE"):
            defect = f"has the engine {(engine := cursor.take_value())}, which has no transactions"
            table.durability_defect = "" if engine in _TRANSACTIONAL_ENGINES else defect
        elif cursor.take_phrase("USING", "SET ACCESS METHOD"):
            table.unknown_options += [token] * (cursor.take_value() != "heap")
        elif cursor.find_phrase("WITH (", "SET ("):
            cursor.skip_item()
            tokens = (item.get_token() for item in cursor.take_group().iter_items())
            table.unknown_options += (
                each for each in tokens if not _STORAGE_PARAMETER.fullmatch(each.text.lower())
            )
        elif cursor.take_phrase("PARTITION BY", "FOR VALUES"):
            # The bounds and the partitions decide only where a row is stored.
            cursor.skip_until("USING", "WITH", "TABLESPACE", "AS", "SELECT")
            if token.keyword == "FOR" and cursor.find_phrase("WITH ( MODULUS", "WITH ( REMAINDER"):
                cursor.take_phrase("WITH")
                cursor.skip_item()
        elif cursor.take_phrase(*NEUTRAL_TABLE_OPTIONS):
            cursor.take_value()
        elif not cursor.take_phrase(",", "DEFAULT", "WITHOUT OIDS"):
            table.unknown_options.append(token)
            cursor.skip_item()
            cursor.skip_until("ENGINE", "INHERITS", "SELECT", *COLLATION_PHRASES)
