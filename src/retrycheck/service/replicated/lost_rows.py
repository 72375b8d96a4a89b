"""SQL functions by which a server tells an absent row from one whose two copies are zeros.

The primary key of the copy still has the row's entry. An index scan would mark that entry as dead,
but a bitmap scan does not. An aborted or unfinished insert also leaves an entry without a row, so
the pages that the index refers to decide.
"""

from psycopg import sql

from retrycheck.service.replicated.row_copies import Connection
from retrycheck.service.storage.postgres import LOST_ROW_FUNCTION

# Only the function that reads pages runs as the superuser, and it runs no code of a table's owner.
_CREATE_FUNCTIONS = f"""
    CREATE OR REPLACE FUNCTION pg_catalog.retrycheck_has_lost_page(index_name text, table_name text)
    RETURNS boolean LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    AS $$ SELECT EXISTS ({{lost_page_query}}) $$;
    CREATE OR REPLACE FUNCTION {LOST_ROW_FUNCTION}(copy_oid regclass, keys text[])
    RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off
    SET enable_seqscan = off SET enable_indexscan = off SET enable_bitmapscan = on AS $$
    DECLARE
        index_oid regclass;
        key_column name;
        key text;
        plans json;
    BEGIN
        SELECT indexrelid, attname INTO index_oid, key_column
        FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
        WHERE indrelid = copy_oid AND indisprimary;
        FOREACH key IN ARRAY keys LOOP
            EXECUTE format('EXPLAIN (ANALYZE, FORMAT JSON) SELECT ctid FROM %s WHERE %I = %L',
                copy_oid, key_column, key) INTO plans;
            IF (plans -> 0 -> 'Plan' ->> 'Actual Rows')::numeric = 0
                AND (plans -> 0 -> 'Plan' -> 'Plans' -> 0 ->> 'Actual Rows')::numeric > 0
            THEN
                RETURN retrycheck_has_lost_page(index_oid::text, copy_oid::text);
            END IF;
        END LOOP;
        RETURN false;
    END $$
"""
_IS_CREATED_QUERY = f"SELECT to_regproc('{LOST_ROW_FUNCTION}') IS NOT NULL OR pg_is_in_recovery()"


def create_functions(connection: Connection, lost_page_query: str) -> None:
    """Create them on a primary. `lost_page_query` has the parameters `index` and `table`."""
    if connection.execute(_IS_CREATED_QUERY).fetchone() == (False,):
        query = lost_page_query % {"index": "index_name", "table": "table_name"}
        connection.execute(sql.SQL(_CREATE_FUNCTIONS).format(lost_page_query=sql.SQL(query)))
