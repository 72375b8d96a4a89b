"""A second copy of each table in a SQLite file, from which a malformed file is built again.

SQLite can neither read past a damaged page nor drop its table, and skipping the page would lose
confirmed rows. Triggers maintain the copies, so servers of earlier releases do too. The caller of
a function that writes holds the lock of the writers, and has no open transaction.
"""

import contextlib
import logging
import sqlite3

_COPY_PREFIX = "copy_of_"
_RECOMPUTABLE_TABLE = "cached_results"
# A value that the statement leaves unchanged may be damaged, and must not replace its copy.
_ASSIGNMENT = "{0} = CASE WHEN NEW.{0} IS OLD.{0} THEN {0} ELSE NEW.{0} END"
_CREATE_COPY = """
    BEGIN IMMEDIATE;
    DROP TRIGGER IF EXISTS insert_{copy};
    DROP TRIGGER IF EXISTS update_{copy};
    DROP TRIGGER IF EXISTS delete_{copy};
    DROP TABLE IF EXISTS {copy};
    CREATE TABLE {copy} ({columns}, PRIMARY KEY ({key}));
    INSERT OR REPLACE INTO {copy} SELECT * FROM {table};
    CREATE TRIGGER insert_{copy} AFTER INSERT ON {table}
        BEGIN INSERT OR REPLACE INTO {copy} VALUES ({new_values}); END;
    CREATE TRIGGER update_{copy} AFTER UPDATE ON {table}
        BEGIN UPDATE {copy} SET {assignments} WHERE ({key}) = ({old_key}); END;
    CREATE TRIGGER delete_{copy} AFTER DELETE ON {table}
        BEGIN DELETE FROM {copy} WHERE ({key}) = ({old_key}); END;
"""
# Their large values have a digest or a checksum, by which a reader selects the intact one.
_CHECKSUMMED_TABLES = ("blobs", "blob_copies", "report_pages", "searches")
# A third instance of each value, which breaks the tie. The condition hides it from queries.
_CREATE_VALUE_INDEX = (
    "CREATE INDEX values_of_{copy} ON {copy} ({columns}) WHERE typeof({column}) <> ''"
)
_MISSING_INDEXES_QUERY = f"""
    SELECT name, coalesce(substr(sql, instr(sql, '(')),
        (SELECT '(' || group_concat(name) || ')' FROM pragma_index_info(list.name)))
    FROM pragma_index_list(?) AS list JOIN sqlite_master USING (name)
    WHERE origin <> 'pk' AND '{_COPY_PREFIX}' || name NOT IN (SELECT name FROM sqlite_master)
"""
_LOGGER = logging.getLogger(__name__)


def find_copy(connection: sqlite3.Connection, table: str) -> str | None:
    copy = _COPY_PREFIX + table
    return copy if list_columns(connection, table) == list_columns(connection, copy) else None


def create_copies(connection: sqlite3.Connection) -> None:
    """Copy each table that has no copy, or other columns than its copy."""
    for table in list_tables(connection):
        columns = list_columns(connection, table)
        key = list_columns(connection, table, "pk > 0 ORDER BY pk")
        if table == _RECOMPUTABLE_TABLE or not key or find_copy(connection, table):
            continue
        if not is_intact(connection, table):
            _LOGGER.error("the table %s is damaged, and has no copy", table)
            continue
        script = _CREATE_COPY.format(
            table=table,
            copy=_COPY_PREFIX + table,
            columns=", ".join(columns),
            key=", ".join(key),
            old_key=", ".join(f"OLD.{name}" for name in key),
            new_values=", ".join(f"NEW.{name}" for name in columns),
            assignments=", ".join(map(_ASSIGNMENT.format, columns)),
        )
        with connection:
            connection.executescript(script)
    for table in list_tables(connection):
        if find_copy(connection, table):
            statements = list_missing_indexes(connection, table)
            if table not in _CHECKSUMMED_TABLES and not has_value_index(connection, table):
                columns = list_columns(connection, table)
                statements.append(
                    _CREATE_VALUE_INDEX.format(
                        copy=_COPY_PREFIX + table, columns=", ".join(columns), column=columns[0]
                    )
                )
            if statements and is_intact(connection, _COPY_PREFIX + table):
                connection.executescript(";".join(statements))


def has_value_index(connection: sqlite3.Connection, table: str) -> bool:
    """Return whether `integrity_check` finds any changed value in the copy of `table`."""
    query = "SELECT 1 FROM sqlite_master WHERE name = ?"
    return bool(connection.execute(query, [f"values_of_{_COPY_PREFIX}{table}"]).fetchall())


def list_missing_indexes(connection: sqlite3.Connection, table: str) -> list[str]:
    """Return the statements that let each query of `table` run as fast on its copy."""
    return [
        f"CREATE INDEX {_COPY_PREFIX}{name} ON {_COPY_PREFIX}{table} {definition}"
        for name, definition in connection.execute(_MISSING_INDEXES_QUERY, [table])
    ]


def rebuild_file(connection: sqlite3.Connection) -> bool:
    """Replace all pages in one transaction. Return False instead if that could lose a row."""
    if is_intact(connection, None):
        return True
    sources = {}
    for table in set(list_tables(connection)) - {_RECOMPUTABLE_TABLE}:
        pair = filter(None, (table, find_copy(connection, table)))
        if not (source := next((name for name in pair if is_intact(connection, name)), None)):
            return False
        sources[table] = source
    if is_intact(connection, _RECOMPUTABLE_TABLE):
        sources[_RECOMPUTABLE_TABLE] = _RECOMPUTABLE_TABLE
    # SQLite deletes the file of a database without a name, even after a crash.
    with contextlib.closing(sqlite3.connect("")) as rebuilt:
        ((page_bytes,),) = connection.execute("PRAGMA page_size")
        rebuilt.execute(f"PRAGMA page_size = {page_bytes}")
        schema = "SELECT name, sql FROM sqlite_master WHERE name NOT GLOB 'sqlite_*'"
        for name, statement in connection.execute(schema).fetchall():
            if _COPY_PREFIX not in name:
                rebuilt.execute(statement)
        for table, source in sources.items():
            _copy_rows(connection, source, rebuilt, table)
        create_copies(rebuilt)
        # `integrity_check` passes a damaged value, whose copy must stay.
        for table in sources:
            if (copy := find_copy(connection, table)) and is_intact(connection, copy):
                _copy_rows(connection, copy, rebuilt, copy)
        rebuilt.backup(connection)
    return True


def _copy_rows(
    connection: sqlite3.Connection, source: str, rebuilt: sqlite3.Connection, table: str
) -> None:
    placeholders = ",".join("?" * len(list_columns(connection, table)))
    rows = connection.execute(f"SELECT * FROM {source}")
    with rebuilt:
        rebuilt.executemany(f"INSERT OR REPLACE INTO {table} VALUES ({placeholders})", rows)


def list_tables(connection: sqlite3.Connection) -> list[str]:
    rows = connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'")
    return [name for (name,) in rows if not name.startswith((_COPY_PREFIX, "sqlite_"))]


def list_columns(connection: sqlite3.Connection, table: str, clause: str = "true") -> list[str]:
    rows = connection.execute(f"SELECT name FROM pragma_table_info(?) WHERE {clause}", [table])
    return [name for (name,) in rows]


def is_intact(connection: sqlite3.Connection, table: str | None) -> bool:
    """Check `table` with its indexes, or the whole file."""
    try:
        return connection.execute(f"PRAGMA integrity_check({table or 1})").fetchall() == [("ok",)]
    except sqlite3.OperationalError:
        raise
    except sqlite3.DatabaseError:
        return False
