"""Reads the copy of a table, so that a row which a damaged page hides does not count as absent."""

from collections.abc import Callable, Sequence

from retrycheck.service.storage.transactions import Row, Transaction


def query_table_or_copy(
    transaction: Transaction,
    table: str,
    sql: str,
    keys: Sequence[object],
    is_intact: Callable[[Row], bool] = bool,
) -> list[Row]:
    """Like `query_keys`, for rows that start with their key. The copy supplies the missing ones."""
    rows = list(filter(is_intact, transaction.query_keys(sql, keys)))
    missing_keys = list(set(keys).difference(row[0] for row in rows))
    if missing_keys and (copy := transaction.find_copy(table)):
        sql = f"WITH {table} AS (SELECT * FROM {copy}) {sql}"
        rows += filter(is_intact, transaction.query_keys(sql, missing_keys))
    return rows


def select_complete_table(
    transaction: Transaction, table: str, key: str, condition: str, keys: Sequence[object]
) -> str:
    """Return the name of the copy if `table` lacks one of its rows that meet `condition`.

    `key` has the columns of the primary key, and `condition` is as in `query_keys`.
    """
    if transaction.can_hide_rows and (copy := transaction.find_copy(table)):
        copy_key = ", ".join(f"copy.{column}" for column in key.split(", "))
        # Without the comparison of `ctid`, a scan of the index alone could find the hidden row.
        sql = (
            f"SELECT 1 FROM {copy} AS copy WHERE {condition} AND NOT EXISTS ("
            f"SELECT 1 FROM {table} WHERE ({key}) = ({copy_key}) AND ctid <> '(0,0)') LIMIT 1"
        )
        if transaction.query_keys(sql, keys):
            return copy
    return table
