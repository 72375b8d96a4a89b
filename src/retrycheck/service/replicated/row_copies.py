"""A second copy of each row of the servers' tables, which triggers maintain.

PostgreSQL takes a page of zeros for a new one, and the WAL of the first insert empties that page on
the standbys too, even after a rollback. The copy is in another file, so `repairs` can restore the
rows. Until then, the triggers refuse each write that would build on the loss:

- an insert of a key that only the copy has, such as the first version of a lost project;
- a change of a row that has no copy, or differs from it after a lost write;
- a row on a page that has lost its rows, because their index entries would refer to the new row.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import psycopg
from psycopg import sql

from retrycheck.service.storage.postgres import COPY_SCHEMA

_COLUMNS = """ARRAY(SELECT attname::text FROM pg_attribute
    WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped AND {} ORDER BY attnum)"""
_TABLES_QUERY = f"""
    SELECT relname, {_COLUMNS.format("conrelid", "true")},
        {_COLUMNS.format("conrelid", "attnum = ANY(conkey)")},
        ARRAY(SELECT pg_get_constraintdef(oid) FROM pg_constraint
            WHERE conrelid = pg_class.oid AND contype IN ('p', 'u')),
        copy_oid, {_COLUMNS.format("copy_oid", "attname <> 'original_block'")}
    FROM pg_class JOIN pg_constraint ON conrelid = pg_class.oid AND contype = 'p'
        LEFT JOIN LATERAL (
            SELECT to_regclass('{COPY_SCHEMA}.' || quote_ident(relname))::oid AS copy_oid
            FROM pg_trigger WHERE tgrelid = pg_class.oid AND tgname = 'copy_row'
        ) AS copies ON true
    WHERE relnamespace = 'public'::regnamespace AND pg_get_userbyid(relowner) = current_user
    ORDER BY relname
"""
_CREATE_COPY = """
    CREATE SCHEMA IF NOT EXISTS {schema};
    DROP TABLE IF EXISTS {copy};
    CREATE TABLE {copy} WITH (vacuum_truncate = false, toast.vacuum_truncate = false)
        AS SELECT {columns}, (ctid::text::point)[0]::bigint AS original_block FROM {table};
    ALTER TABLE {copy} {constraints};
    CREATE INDEX ON {copy} (original_block);
    ALTER TABLE {table} SET (vacuum_truncate = false, toast.vacuum_truncate = false);
    {function};
    CREATE OR REPLACE TRIGGER copy_row AFTER INSERT OR UPDATE OR DELETE ON {table}
        FOR EACH ROW EXECUTE FUNCTION {copy}();
    CREATE OR REPLACE TRIGGER truncate_copy AFTER TRUNCATE ON {table} EXECUTE FUNCTION {copy}()
"""
# An index scan does not compare the key of the row that it finds, but `record_eq` does. Equal
# transactions save the comparison of long values.
_CREATE_FUNCTION = """
    CREATE OR REPLACE FUNCTION {copy}() RETURNS trigger LANGUAGE plpgsql
    SET enable_indexonlyscan = off SET enable_bitmapscan = off SET enable_seqscan = off AS $$
    DECLARE
        new_block bigint;
    BEGIN
        IF TG_OP = 'TRUNCATE' THEN
            TRUNCATE {copy};
            RETURN NULL;
        ELSIF TG_OP = 'DELETE' THEN
            DELETE FROM {copy} AS copy
            WHERE ({copy_key}) = ({old_key}) AND record_eq(ROW({copy_key}), ROW({old_key}))
            AND (copy.xmin = OLD.xmin OR ({copy_values}) IS NOT DISTINCT FROM ({old_values}));
        ELSE
            new_block = (NEW.ctid::text::point)[0];
            IF TG_OP = 'INSERT' THEN
                INSERT INTO {copy} VALUES ({new_values}, new_block) ON CONFLICT DO NOTHING;
            ELSE
                UPDATE {copy} AS copy SET {assignments}, original_block = new_block
                WHERE ({copy_key}) = ({old_key}) AND record_eq(ROW({copy_key}), ROW({old_key}))
                AND (copy.xmin = OLD.xmin OR ({copy_values}) IS NOT DISTINCT FROM ({old_values}));
            END IF;
        END IF;
        IF NOT FOUND OR EXISTS (
            SELECT FROM (
                SELECT {copy_key} FROM {copy} AS copy WHERE original_block = new_block
                AND NOT record_eq(ROW({copy_key}), ROW({new_key})) LIMIT 1
            ) AS copy
            WHERE NOT EXISTS (
                SELECT FROM {table} AS original WHERE ({original_key}) = ({copy_key})
                AND record_eq(ROW({original_key}), ROW({copy_key})) OFFSET 0)
        ) THEN
            RAISE object_not_in_prerequisite_state
            USING MESSAGE = 'the table ' || TG_TABLE_NAME || ' is damaged, and not yet repaired';
        END IF;
        RETURN NULL;
    END $$
"""
_HAS_EARLIER_FUNCTION = """
    SELECT FROM pg_proc WHERE pronamespace = to_regnamespace(%s) AND proname = %s
    AND strpos(prosrc, 'OLD.xmin') = 0
"""
# A value that the statement leaves unchanged may be damaged, and must not replace its copy.
_ASSIGNMENT = "{0} = CASE WHEN NEW.{0} IS DISTINCT FROM OLD.{0} THEN NEW.{0} ELSE copy.{0} END"
_CHECKSUM = "SELECT sum(hash_record_extended(ROW({copied_columns}), 0))"
COMPARE_COPY = f"SELECT ({_CHECKSUM} FROM {{table}}) IS DISTINCT FROM ({_CHECKSUM} FROM {{copy}})"

Connection = psycopg.Connection[tuple[Any, ...]]


class Table(NamedTuple):
    """`copy_oid` is None without a copy, and changes with each repair.

    After a migration, `copied_columns` lacks the new ones of `columns`.
    """

    name: str
    columns: list[str]
    key_columns: list[str]
    unique_constraints: list[str]
    copy_oid: int | None
    copied_columns: list[str]

    def build_statement(self, template: str, **fragments: sql.Composable) -> sql.Composed:
        return sql.SQL(template).format(
            table=sql.Identifier("public", self.name),
            copy=sql.Identifier(COPY_SCHEMA, self.name),
            copied_columns=_join_columns("{}", self.copied_columns),
            original_values=_join_columns("original.{}", self.copied_columns),
            copy_values=_join_columns("copy.{}", self.copied_columns),
            original_key=_join_columns("original.{}", self.key_columns),
            copy_key=_join_columns("copy.{}", self.key_columns),
            **fragments,
        )


def list_tables(connection: Connection) -> list[Table]:
    """Return the tables of the connection's role that have a primary key."""
    return [Table(*row) for row in connection.execute(_TABLES_QUERY)]


def create_copy(connection: Connection, table: Table) -> None:
    """Create or replace the copy of `table`. The caller's transaction excludes its writers."""
    statement = table.build_statement(
        _CREATE_COPY,
        schema=sql.Identifier(COPY_SCHEMA),
        constraints=sql.SQL(", ".join(f"ADD {text}" for text in table.unique_constraints)),
        columns=_join_columns("{}", table.columns),
        function=_build_function(table._replace(copied_columns=table.columns)),
    )
    connection.execute(statement)


def upgrade_function(connection: Connection, table: Table) -> None:
    """Replace a trigger function of an earlier release. This locks no table."""
    is_earlier = connection.execute(_HAS_EARLIER_FUNCTION, [COPY_SCHEMA, table.name]).rowcount
    if is_earlier and table.copied_columns == table.columns:
        connection.execute(_build_function(table))


def _build_function(table: Table) -> sql.Composed:
    return table.build_statement(
        _CREATE_FUNCTION,
        old_key=_join_columns("OLD.{}", table.key_columns),
        new_key=_join_columns("NEW.{}", table.key_columns),
        old_values=_join_columns("OLD.{}", table.columns),
        new_values=_join_columns("NEW.{}", table.columns),
        assignments=_join_columns(_ASSIGNMENT, table.columns),
    )


def _join_columns(template: str, columns: Sequence[str]) -> sql.Composed:
    return sql.SQL(", ").join(sql.SQL(template).format(sql.Identifier(name)) for name in columns)
