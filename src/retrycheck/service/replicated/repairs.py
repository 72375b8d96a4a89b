"""Repairs, on the leader, the damage that WAL has carried to every node, so no clone can help.

A repair restores the lost rows of a table from `row_copies`, and builds its indexes and its copy
again. It also removes the evidence of an empty page, whose rows the standbys still have, so the
caller first verifies the leader's own files. The connection has the servers' unprivileged role,
because the owner of a table can attach code to it.
"""

import contextlib
import logging
from collections.abc import Collection

import psycopg
from psycopg import sql

from retrycheck.service.replicated.integrity import SizeLimit, is_damage
from retrycheck.service.replicated.row_copies import (
    COMPARE_COPY,
    Connection,
    Table,
    create_copy,
    list_tables,
    upgrade_function,
)
from retrycheck.service.storage.table_repairs import DELETE_UNREADABLE_ROWS

# Each scan reads the table itself, and a sorted one goes through an index. The timeout is above
# the second after which PostgreSQL cancels an autovacuum that holds the lock.
SESSION_OPTIONS = (
    "-c synchronous_commit=local -c jit=off -c lock_timeout=1500ms -c enable_indexonlyscan=off "
    "-c enable_sort=off -c enable_incremental_sort=off -c max_parallel_workers_per_gather=0"
)

_INDEXES_QUERY = """
    SELECT coalesce(pg_get_expr(indpred, indrelid), 'true'),
        (SELECT string_agg(pg_get_indexdef(indexrelid, number, false), ', ' ORDER BY number)
            FROM generate_series(1, indnkeyatts) AS number)
    FROM pg_index WHERE indrelid = ('public.' || quote_ident(%s))::regclass
"""
# `amcheck` does not find a surplus entry, which refers to a row with another key.
_COMPARE_INDEX = """
    SELECT (SELECT count(*) FILTER (WHERE {predicate}) FROM {table})
        <> (SELECT count(*) FROM (SELECT FROM {table} WHERE {predicate} ORDER BY {key}) AS entries)
"""
# A store of an earlier release has no commit timestamps until all its nodes restart together.
_COMMIT_TIME = """coalesce(CASE WHEN current_setting('track_commit_timestamp') = 'on'
    THEN pg_xact_commit_timestamp({}.xmin) END, '-infinity')"""
# A lost write leaves an earlier version of a row on a valid page, and its successor may be on
# another one. A long value that both share is deleted too: it stays readable until a vacuum, and
# the next repair then restores it from the new copy. The materialized scan uses no index.
_DELETE_DUPLICATE_ROWS = f"""
    WITH original AS MATERIALIZED (SELECT ctid, xmin, {{original_key}} FROM {{source}} AS original)
    DELETE FROM {{source}} WHERE ctid IN (
        SELECT ctid FROM (
            SELECT ctid, row_number() OVER (PARTITION BY {{original_key}}
                ORDER BY {_COMMIT_TIME.format("original")} DESC, age(xmin)) AS rank
            FROM original
        ) AS versions WHERE rank > 1)
"""
_DELETE_UNREADABLE_ROWS = (
    f"REINDEX TABLE {{table}}; {DELETE_UNREADABLE_ROWS}; REINDEX TABLE {{copy}}"
)
_DELETE_STALE_ROWS = f"""
    DO $$
    BEGIN
        DELETE FROM {{table}} AS original USING {{copy}} AS copy
        WHERE ({{original_key}}) = ({{copy_key}})
        AND {_COMMIT_TIME.format("copy")} > {_COMMIT_TIME.format("original")}
        AND hash_record_extended(ROW({{original_values}}), 0)
            <> hash_record_extended(ROW({{copy_values}}), 0);
    EXCEPTION WHEN data_corrupted THEN
    END $$
"""
_INSERT_LOST_ROWS = """
    INSERT INTO {table} ({copied_columns}) SELECT {copied_columns} FROM {copy} AS copy
    WHERE NOT EXISTS (SELECT FROM {table} AS original WHERE ({original_key}) = ({copy_key}))
"""
_TERMINATE_LOCK_HOLDERS = """
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE usename = current_user AND pid <> pg_backend_pid()
    AND pid IN (SELECT pid FROM pg_locks JOIN pg_class ON oid = relation WHERE relname = %s)
"""
_LOGGER = logging.getLogger(__name__)


def has_uncopied_table(connection: Connection) -> bool:
    return any(table.copied_columns != table.columns for table in list_tables(connection))


def find_tables_to_repair(connection: Connection, max_table_bytes: int | None) -> set[str]:
    """Return the tables that have no complete copy, or differ from it or from an index."""
    limit, names = SizeLimit(max_table_bytes), set()
    for table in list_tables(connection):
        name = table.build_statement("{table}").as_string(connection)
        is_skipped = limit.skips_table(connection, name, has_long_values=True)
        if not is_skipped and _needs_repair(connection, table):
            names.add(table.name)
    return names


def repair_tables(
    connection: Connection, names: Collection[str], copy_oids: Collection[int], is_bootstrap: bool
) -> bool:
    """Repair the tables with one of `names` or `copy_oids`, and return whether there were any."""
    tables = list_tables(connection)
    for table in tables:
        upgrade_function(connection, table)
    tables = [table for table in tables if table.name in names or table.copy_oid in copy_oids]
    for table in tables:
        try:
            if is_bootstrap:
                _repair_blocked_table(connection, table)
            else:
                _repair_table(connection, table, is_replicated=True)
        except psycopg.Error as error:
            _LOGGER.warning("cannot copy or repair the table %s yet: %s", table.name, error)
            if is_damage(error) or isinstance(error, psycopg.errors.ObjectNotInPrerequisiteState):
                # A stale row cannot be deleted while one of its long values is dead, but present.
                with contextlib.suppress(psycopg.Error):
                    connection.execute(table.build_statement("VACUUM {table}, {copy}"))
    return bool(tables)


def _needs_repair(connection: Connection, table: Table) -> bool:
    if table.copied_columns != table.columns:
        return True
    comparisons = [table.build_statement(COMPARE_COPY)] + [
        table.build_statement(_COMPARE_INDEX, predicate=sql.SQL(predicate), key=sql.SQL(key))
        for predicate, key in connection.execute(_INDEXES_QUERY, [table.name])
    ]
    try:
        return any(connection.execute(query).fetchone() == (True,) for query in comparisons)
    except psycopg.Error as error:
        if is_damage(error):
            return True
        raise


def _repair_blocked_table(connection: Connection, table: Table) -> None:
    """Without a standby, a commit keeps its locks. What it has read must not be confirmed."""
    while True:
        connection.execute(_TERMINATE_LOCK_HOLDERS, [table.name])
        with contextlib.suppress(psycopg.errors.LockNotAvailable, psycopg.errors.DeadlockDetected):
            return _repair_table(connection, table, is_replicated=False)


def _repair_table(connection: Connection, table: Table, is_replicated: bool) -> None:
    with connection.transaction():
        if is_replicated:
            # A standby compares its rows with the files that this commit drops; see `removals`.
            connection.execute("SET LOCAL synchronous_commit = on")
        if table.copy_oid is None:
            connection.execute(table.build_statement("LOCK {table} IN EXCLUSIVE MODE"))
            create_copy(connection, table)
            return
        connection.execute(table.build_statement("DROP TRIGGER copy_row ON {table}"))
        for source in map(table.build_statement, ("{table}", "{copy}")):
            connection.execute(table.build_statement(_DELETE_DUPLICATE_ROWS, source=source))
        connection.execute(table.build_statement(_DELETE_UNREADABLE_ROWS))
        connection.execute(table.build_statement(_DELETE_STALE_ROWS))
        row_count = connection.execute(table.build_statement(_INSERT_LOST_ROWS)).rowcount
        create_copy(connection, table)
    _LOGGER.warning("rebuilt the table %s, and restored %d rows", table.name, row_count)
    # The visibility map still describes the former content of an emptied page.
    connection.execute(table.build_statement("VACUUM (DISABLE_PAGE_SKIPPING) {table}"))
