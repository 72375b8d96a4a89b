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
