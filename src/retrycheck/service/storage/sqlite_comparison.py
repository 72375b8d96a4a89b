"""Compares the tables of a SQLite file with their copies, because its pages have no checksums.

SQLite reads zeros within a page as other values, or skips the row, without an error.
"""

import itertools
import re
import sqlite3
import struct
import time
from collections.abc import Sequence

from retrycheck.service.storage.sqlite_copies import (
    find_copy,
    has_value_index,
    list_columns,
    list_missing_indexes,
    list_tables,
)
from retrycheck.service.storage.transactions import Row

_TABLE = re.compile(r"\b(?:FROM|JOIN) (\w+)")
_CHANGE = re.compile(
    r"(?:UPDATE|DELETE FROM) (?P<table>\w+) .*?\bWHERE (?P<condition>.*?)( RETURNING [^?]*)?"
)
# The columns of the conflict are the first ones of each row.
_UPSERT = re.compile(r"INSERT INTO (?P<table>\w+) .* ON CONFLICT \((?P<key>[^)]*)\) DO UPDATE .*")
# The next difference after this time causes another check of the whole file.
_EXEMPTION_SECONDS = 600.0


class CopyMismatchError(sqlite3.DatabaseError):
    def __init__(self, sql: str, tables: Sequence[str]) -> None:
        super().__init__(f"the file is malformed: {', '.join(tables)} differs from its copy")
        self.sql = sql
        self.tables = tables


class StatementComparator:
    """Runs each query of one connection on the tables and on their copies."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        self._schema_version = None
        self._copies: dict[str, str] = {}
        self._exemption_end_times: dict[str, float] = {}

    def load_schema(self) -> None:
        """Call this at the start of each transaction."""
        connection = self._connection
        ((version,),) = connection.execute("PRAGMA schema_version")
        if version != self._schema_version:
            self._copies = {
                table: copy
                for table in list_tables(connection)
                if (copy := find_copy(connection, table))
                and not list_missing_indexes(connection, table)
            }
            self._schema_version = version

    def exempt_query(self, sql: str) -> None:
        """Believe the tables, which differ in a way that only the checksum of a row can decide."""
        self._exemption_end_times[_remove_placeholders(sql)] = time.monotonic() + _EXEMPTION_SECONDS

    def compare_change(self, sql: str, *parameter_rows: Sequence[object]) -> None:
        """Check the rows that an UPDATE, a DELETE or an upsert is about to change."""
        match = _CHANGE.fullmatch(sql) or _UPSERT.fullmatch(sql)
        if not match or match["table"] not in self._copies:
            return
        if match.re is _UPSERT:
            columns = match["key"].split(", ")
            condition = " AND ".join(f"{name} = ?" for name in columns)
            selections = [row[: len(columns)] for row in parameter_rows]
        else:
            condition = match["condition"]
            selections = [row[len(row) - condition.count("?") :] for row in parameter_rows]
        for parameters in selections:
            self._compare_selection(match["table"], condition, parameters)

    def _compare_selection(self, table: str, condition: str, parameters: Sequence[object]) -> None:
        query = f"SELECT count(*) FROM {table} WHERE {condition}"
        rows = self._connection.execute(query, parameters).fetchall()
        self.compare_result(query, parameters, rows)
        if rows == [(0,)]:
            return
        # If a damaged index entry points to another row, SQLite changes that row and its copy.
        confirmed_rows = self._connection.execute(
            f"SELECT count(*) FROM {table} NOT INDEXED "
            f"WHERE rowid IN (SELECT rowid FROM {table} WHERE {condition}) AND ({condition})",
            [*parameters, *parameters],
        )
        if confirmed_rows.fetchall() != rows:
            self._report_mismatch(query, [table])

    def compare_result(self, sql: str, parameters: Sequence[object], rows: list[Row]) -> None:
        """Raise `CopyMismatchError` unless a query gives the same `rows` on the copies."""
        if not sql.startswith("SELECT"):
            return
        if not (tables := sorted(self._copies.keys() & _TABLE.findall(sql))):
            return
        copies = (
            f"{name} AS NOT MATERIALIZED (SELECT * FROM {self._copies[name]})" for name in tables
        )
        try:
            cursor = self._connection.execute(f"WITH {', '.join(copies)} {sql}", parameters)
            if cursor.fetchall() == rows:
                return
        except sqlite3.DatabaseError as error:
            if getattr(error, "sqlite_errorname", "") != "SQLITE_CORRUPT":
                raise
        self._report_mismatch(sql, tables)

    def _report_mismatch(self, sql: str, tables: Sequence[str]) -> None:
        if time.monotonic() >= self._exemption_end_times.get(_remove_placeholders(sql), 0.0):
            raise CopyMismatchError(sql, tables)


def list_value_repairs(connection: sqlite3.Connection) -> list[str]:
    """Return an UPDATE for each value that its twin shows to be damaged. The file is intact."""
    statements = []
    for table in list_tables(connection):
        if not (copy := find_copy(connection, table)):
            continue
        columns = list_columns(connection, table)
        key = ", ".join(list_columns(connection, table, "pk > 0"))
        differences = " OR ".join(f"a.{name} IS NOT b.{name}" for name in columns)
        row_ids = connection.execute(
            f"SELECT a.rowid, b.rowid FROM {copy} AS b CROSS JOIN {table} AS a USING ({key}) "
            f"WHERE {differences}"
        )
        for (row_id, copy_row_id), name in itertools.product(row_ids, columns):
            rows = ((table, row_id), (copy, copy_row_id))
            for target, source in itertools.permutations(rows):
                value, twin = (_read_value(connection, name, *row) for row in (target, source))
                if has_value_index(connection, table):
                    is_damaged = source[0] == copy and value != twin
                elif {value[0], twin[0]} == {"text", "blob"}:
                    # One bit tells the two types apart, and these tables have no text.
                    is_damaged = value[0] == "text"
                else:
                    is_damaged = _is_zeroed(_convert_to_bits(value[1]), _convert_to_bits(twin[1]))
                if is_damaged:
                    query = "SELECT {} FROM {} WHERE rowid = {}".format(name, *source)
                    statements.append(
                        f"UPDATE {target[0]} SET {name} = ({query}) WHERE rowid = {target[1]}"
                    )
    return statements


def _read_value(connection: sqlite3.Connection, column: str, table: str, row_id: int) -> Row:
    """Return the type and the value, with text as bytes."""
    (row,) = connection.execute(
        f"SELECT typeof({column}), iif(typeof({column}) = 'text', CAST({column} AS BLOB), {column})"
        f" FROM {table} WHERE rowid = {row_id}"
    )
    return tuple(row)


def _convert_to_bits(value: bytes | float | None) -> int:
    content = struct.pack(">d", value) if isinstance(value, float) else value
    return int.from_bytes(content) if isinstance(content, bytes) else int(content or 0)


def _is_zeroed(bits: int, twin_bits: int) -> bool:
    """A difference in one bit can as well be a flipped bit of the twin."""
    return bits & twin_bits == bits and (bits ^ twin_bits).bit_count() > 1


def _remove_placeholders(sql: str) -> str:
    return re.sub("[?, ]", "", sql)
