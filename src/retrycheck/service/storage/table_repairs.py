"""What a repair does to the structure of a table, before it restores rows."""

from retrycheck.service.storage.transactions import StoreError, Transaction

EARLIER_COPY_PREFIX = "copy_of_"

_PRIMARY_KEY_QUERY = """
    SELECT string_agg(quote_ident(attname), ', ') FROM pg_index
    JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
    WHERE indrelid = ?::text::regclass AND indisprimary
"""
# A lost write leaves an earlier version of a row on a valid page, and its successor may be on
# another one. The materialized scan uses no index.
_DELETE_DUPLICATE_ROWS = """
    WITH versions AS MATERIALIZED (SELECT ctid, xmin, {key} FROM {table})
    DELETE FROM {table} WHERE ctid IN (
        SELECT ctid FROM (
            SELECT ctid, row_number() OVER (PARTITION BY {key} ORDER BY age(xmin)) AS rank
            FROM versions
        ) AS ranks WHERE rank > 1)
"""
# A long value is stored in a TOAST table, and can be lost without its row.
DELETE_UNREADABLE_ROWS = """
    DO $$
    DECLARE
        row_tid tid;
    BEGIN
        FOR row_tid IN SELECT ctid FROM {table} LOOP
            BEGIN
                PERFORM hash_record(original) FROM {table} AS original WHERE ctid = row_tid;
            EXCEPTION WHEN data_corrupted THEN
                DELETE FROM {table} WHERE ctid = row_tid;
            END;
        END LOOP;
    END $$
"""
_INTERNAL_ERROR_CLASS = "XX"
_UNIQUE_VIOLATION = "23505"
_LARGE_FILE_BYTES = 2**27


def is_damaged_read(error: StoreError) -> bool:
    """Return whether PostgreSQL has found corrupt data."""
    return str(getattr(error.__cause__, "sqlstate", "")).startswith(_INTERNAL_ERROR_CLASS)


def is_damaged_write(error: StoreError) -> bool:
    """Return whether a merge has met corrupt data, or the index entry of a lost row."""
    return is_damaged_read(error) or getattr(error.__cause__, "sqlstate", "") == _UNIQUE_VIOLATION


def bypass_index(transaction: Transaction, table: str, condition: str) -> str:
    """Return a form of `condition` under which a query takes every column from the row itself.

    SQLite would take the key from the index, whose damaged entry can point to another row.
    """
    if transaction.dialect == "sqlite":
        return f"rowid IN (SELECT rowid FROM {table} WHERE {condition})"
    return condition


def rebuild_table(transaction: Transaction, table: str) -> None:
    """The index entries of a lost row would refer to the next row that takes its position."""
    if transaction.dialect == "sqlite":
        transaction.verify_structure(table)
    elif not transaction.find_copy(table):
        transaction.lock_tables([table])
        ((key,),) = transaction.query(_PRIMARY_KEY_QUERY, table)
        transaction.query(_DELETE_DUPLICATE_ROWS.format(table=table, key=key))
        transaction.query(f"REINDEX TABLE {table}")
        transaction.query(DELETE_UNREADABLE_ROWS.format(table=table))


def verify_file(transaction: Transaction) -> None:
    """SQLite has no checksums, and reads some damaged pages without an error."""
    transaction.verify_structure(None)


def is_large_file(transaction: Transaction) -> bool:
    """Return whether `verify_file` takes longer than a start waits for it."""
    sql = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
    return transaction.dialect == "sqlite" and transaction.query(sql)[0][0] > _LARGE_FILE_BYTES


def drop_earlier_copies(transaction: Transaction) -> None:
    """Earlier releases keep a copy of each table in a SQLite file, and create them at a start."""
    if transaction.dialect == "sqlite":
        for kind, name in transaction.query(
            "SELECT type, name FROM sqlite_master WHERE type IN ('trigger', 'table') "
            f"AND name GLOB '*{EARLIER_COPY_PREFIX}*' ORDER BY type DESC"
        ):
            transaction.query(f"DROP {kind} {name}")
