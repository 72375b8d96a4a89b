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
_LIST_INDEXES = """
    SELECT coalesce(pg_get_expr(indpred, indrelid), 'TRUE'), (
        SELECT string_agg(pg_get_indexdef(indexrelid, number, false), ', ' ORDER BY number)
        FROM generate_series(1, indnkeyatts) AS number)
    FROM pg_index WHERE indisvalid AND indrelid = ?::text::regclass
"""
_SELECT_SCAN = """
    SELECT set_config('enable_' || name, ((name = 'indexscan') = ?)::text, true)
    FROM unnest(ARRAY['indexscan', 'seqscan', 'bitmapscan', 'sort', 'incremental_sort']) AS name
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
        # REINDEX excludes readers. A weaker lock first would deadlock with one that then writes.
        transaction.lock_schema()
        transaction.query(f"LOCK TABLE {table} IN ACCESS EXCLUSIVE MODE")
        ((key,),) = transaction.query(_PRIMARY_KEY_QUERY, table)
        transaction.query(_DELETE_DUPLICATE_ROWS.format(table=table, key=key))
        transaction.query(f"REINDEX TABLE {table}")
        transaction.query(DELETE_UNREADABLE_ROWS.format(table=table))


def verify_file(transaction: Transaction) -> None:
    """SQLite has no checksums, and reads some damaged pages without an error."""
    transaction.verify_structure(None)


def has_stale_index(transaction: Transaction, table: str) -> bool:
    """Return whether an index of PostgreSQL leads to more or fewer rows than a sequential scan.

    A lost page of dead or unlogged rows leaves nothing for a log to restore, but its index entries
    refer to the next rows in those positions. An entry that has no row yet is marked as dead here.
    The replicated store verifies its tables itself. `transaction` needs `Mode.SNAPSHOT`.
    """
    if transaction.dialect == "sqlite" or transaction.find_copy(table):
        return False
    for condition, columns in transaction.query(_LIST_INDEXES, table):
        row_counts = set()
        for order in ("", f"ORDER BY {columns}"):
            transaction.query(_SELECT_SCAN, bool(order))
            rows = f"SELECT ctid FROM {table} WHERE {condition} {order}"
            row_counts.update(transaction.query(f"SELECT count(ctid) FROM ({rows}) AS found"))
        if len(row_counts) > 1:
            return True
    return False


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
