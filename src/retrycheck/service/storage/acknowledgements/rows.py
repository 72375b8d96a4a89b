"""Reads the logged tables, and merges rows into them without ever moving a row backwards."""

from collections.abc import Collection, Iterable, Sequence

from retrycheck.service.storage.acknowledgements.recording import Columns, TableRows
from retrycheck.service.storage.blobs import is_intact_frame
from retrycheck.service.storage.reports import is_intact_page
from retrycheck.service.storage.reservations import reserve_versions
from retrycheck.service.storage.runs import index_runs
from retrycheck.service.storage.table_repairs import bypass_index
from retrycheck.service.storage.transactions import RolledBackError, Row, Transaction

# The primary key of each table, in the order of a merge: a row precedes those that refer to it.
TABLE_KEYS = {
    "tokens": ("secret_digest",),
    "blobs": ("digest",),
    "report_pages": ("digest",),
    "runs": ("id",),
    "run_labels": ("key", "value", "run_id"),
    "publications": ("submitter", "idempotency_key"),
    "approvals": ("project", "content_id", "approver", "run_id"),
    "projects": ("name",),
}
LOGGED_TABLES = (*TABLE_KEYS, "components")

# A lease or a repair changes these columns of `runs` without a record.
_LEASE_COLUMNS = frozenset(
    ("queue_rank", "owner", "fencing_token", "crash_count", "interruption_count", "progress")
)
_UNLOGGED_COLUMNS = _LEASE_COLUMNS | {"is_reusable", "idempotency_key"}
# The only change of a token's scopes: `cluster up` grants these to its own.
_LOCAL_SCOPES = "publish:*/*"


def get_key(table: str, row: Columns) -> object:
    """Return a tuple only for a key of several columns."""
    values = tuple(row[name] for name in TABLE_KEYS[table])
    return values if len(values) > 1 else values[0]


def read_rows(
    transaction: Transaction, table: str, keys: Collection[object] | None
) -> dict[object, Columns]:
    """Return the rows of `keys`, or all rows."""
    rows = _select_rows(transaction, table, TABLE_KEYS[table], keys)
    if table == "projects":
        _add_components(transaction, rows)
    found = {get_key(table, row): row for row in rows}
    return found if keys is None else {key: found[key] for key in keys if key in found}


def read_following_rows(
    transaction: Transaction, table: str, condition: str, last_row: Columns | None, row_count: int
) -> list[Columns]:
    """Return the rows that meet `condition` and follow `last_row`, in the order of their keys."""
    columns, key = transaction.list_columns(table), ", ".join(TABLE_KEYS[table])
    values = [last_row[name] for name in TABLE_KEYS[table]] if last_row else []
    condition += f" AND ({key}) > ({', '.join('?' * len(values))})" * bool(values)
    sql = f"SELECT * FROM {table} WHERE {condition} ORDER BY {key} LIMIT {row_count}"
    rows = _name_columns(columns, transaction.query(sql, *values))
    if table == "projects":
        _add_components(transaction, rows)
    return rows


def combine_rows(records: Iterable[TableRows]) -> TableRows:
    """Return the most advanced version of each row."""
    combined: dict[str, dict[object, Columns]] = {table: {} for table in TABLE_KEYS}
    for record in records:
        for table in record.keys() & combined.keys():
            for row in record[table]:
                other = combined[table].get(key := get_key(table, row))
                if other is None or get_rank(table, other) <= get_rank(table, row):
                    combined[table][key] = row
    return {table: list(rows.values()) for table, rows in combined.items() if rows}


def get_rank(table: str, row: Columns) -> tuple[int, ...]:
    """Return a value that grows with each logged change of the row."""
    match table:
        case "tokens":
            return bool(row["revoked_at"]), row.get("scopes") == _LOCAL_SCOPES
        case "runs":
            return row["finished_at"] is not None, row["is_cancelled"] == 1
        case "projects":
            return (row["version"] if isinstance(row["version"], int) else 0,)
        case "approvals":
            return (len(str(row["change_ids"])),)
    return ()


def find_lost_rows(transaction: Transaction, logged: TableRows) -> TableRows:
    """Return the rows of `logged` that the store lacks, or has in an earlier or damaged version."""
    lost = {}
    for table, rows in logged.items():
        stored = read_rows(transaction, table, [get_key(table, row) for row in rows])
        lost[table] = [
            row for row in rows if is_lost(transaction, table, row, stored.get(get_key(table, row)))
        ]
    return {table: rows for table, rows in lost.items() if rows}


def is_lost(transaction: Transaction, table: str, logged: Columns, stored: Columns | None) -> bool:
    if stored is None:
        return _is_intact(table, logged)
    if (rank := get_rank(table, logged)) != (stored_rank := get_rank(table, stored)):
        return stored_rank < rank
    match table:
        case "blobs":
            is_equal = not _differs(logged, stored, ignored=["created_at"])
            return not is_equal and not _is_intact(table, stored) and _is_intact(table, logged)
        case "runs" if logged["finished_at"] is None:
            return _differs(logged, stored, _UNLOGGED_COLUMNS | {"state", "checker_version"})
        case "runs":
            # Of two executions, clients have seen the report of the first.
            times = (logged["submitted_at"], stored["finished_at"], logged["finished_at"])
            is_first = isinstance(times[1], float) and times[0] <= times[1] < times[2]
            return not is_first and _differs(logged, stored, _UNLOGGED_COLUMNS)
        case "tokens":
            # Two commands can revoke it.
            return _differs(logged, stored, ignored=["revoked_at"])
        case "projects":
            return _differs(logged, stored) and not _has_diverged(transaction, logged)
    return _differs(logged, stored) and _is_intact(table, logged)


def merge_rows(transaction: Transaction, logged: TableRows) -> int:
    """Restore the lost rows of `logged`, and return their number."""
    if not find_lost_rows(transaction, logged):
        return 0
    # A concurrent transaction could otherwise advance a row between its read and its replacement.
    transaction.lock_tables(LOGGED_TABLES)
    row_count = 0
    for table in (table for table in TABLE_KEYS if table in logged):
        rows = find_lost_rows(transaction, {table: logged[table]}).get(table, [])
        row_count += len(rows)
        _delete_rows(transaction, table, TABLE_KEYS[table], [get_key(table, row) for row in rows])
        if table == "runs":
            index_runs(transaction, rows)
            rows = _prepare_runs(transaction, rows)
        elif table == "projects":
            _delete_rows(transaction, "components", ["project"], [row["name"] for row in rows])
            _insert_rows(transaction, "components", [c for row in rows for c in row["components"]])
        _insert_rows(transaction, table, rows)
    return row_count


def _is_intact(table: str, row: Columns) -> bool:
    match table:
        case "blobs":
            return row["is_pinned"] == 1 and is_intact_frame(row["digest"], row["frame"])
        case "report_pages":
            return is_intact_page(row["digest"], row["chunk_digests"])
    return True


def _differs(logged: Columns, stored: Columns, ignored: Collection[str] = ()) -> bool:
    """A column that a later migration has added is in only one of the rows."""
    for name in (logged.keys() & stored.keys()).difference(ignored):
        if name == "components":
            pairs = zip(logged[name], stored[name], strict=False)
            if len(logged[name]) != len(stored[name]) or any(_differs(*pair) for pair in pairs):
                return True
        elif logged[name] != stored[name]:
            return True
    return False


def _has_diverged(transaction: Transaction, project: Columns) -> bool:
    """Two logs with different heads of one version must not replace each other's for ever."""
    sql = "SELECT count(*) FROM publications WHERE project = ? AND version = ?"
    return bool(transaction.query(sql, project["name"], project["version"])[0][0] > 1)


def _prepare_runs(transaction: Transaction, rows: list[Columns]) -> list[Columns]:
    """Queue the unfinished runs. If a retry has taken the key of a lost run, keep both runs."""
    key = ("submitter", "idempotency_key")
    others = _select_rows(transaction, "runs", key, [tuple(map(row.get, key)) for row in rows])
    used_keys = {tuple(map(row.get, key)) for row in others}
    prepared = []
    for row in map(dict, rows):
        if tuple(map(row.get, key)) in used_keys:
            row["idempotency_key"] = row["id"]
        used_keys.add(tuple(map(row.get, key)))
        if row["finished_at"] is None:
            row |= {"state": "queued", "owner": None}
        prepared.append(row)
    reserve_versions(transaction, (r["checker_version"] for r in rows if r["finished_at"] is None))
    return prepared


def _add_components(transaction: Transaction, projects: list[Columns]) -> None:
    versions = {row["name"]: row["version"] for row in projects}
    components = _select_rows(transaction, "components", ["project"], versions)
    sql = "SELECT name, version FROM projects WHERE name IN {keys}"
    current_versions: dict[str, int] = dict(transaction.query_keys(sql, list(versions)))
    if any(versions.get(name, version) != version for name, version in current_versions.items()):
        raise RolledBackError("a publication has changed a project while it was read")
    components.sort(key=lambda row: str(row["name"]))
    for project in projects:
        project["components"] = [row for row in components if row["project"] == project["name"]]


def _select_rows(
    transaction: Transaction, table: str, key: Sequence[str], keys: Collection[object] | None
) -> list[Columns]:
    if keys is None:
        rows = transaction.query(f"SELECT * FROM {table}")
    else:
        rows = _query_by_keys(transaction, "SELECT *", table, key, keys)
    return _name_columns(transaction.list_result_columns(), rows) if rows else []


def _delete_rows(
    transaction: Transaction, table: str, key: Sequence[str], keys: Collection[object]
) -> None:
    _query_by_keys(transaction, "DELETE", table, key, keys)


def _query_by_keys(
    transaction: Transaction, verb: str, table: str, key: Sequence[str], keys: Collection[object]
) -> list[Row]:
    condition = "".join(f"{name} = ? AND " for name in key[:-1]) + f"{key[-1]} IN {{keys}}"
    sql = f"{verb} FROM {table} WHERE {bypass_index(transaction, table, condition)}"
    groups: dict[Row, list[object]] = {}
    for values in (value if isinstance(value, tuple) else (value,) for value in keys):
        groups.setdefault(values[:-1], []).append(values[-1])
    return [
        row
        for prefix, last_values in groups.items()
        for row in transaction.query_keys(sql, last_values, *prefix)
    ]


def _insert_rows(transaction: Transaction, table: str, rows: list[Columns]) -> None:
    table_columns = transaction.list_columns(table) if rows else []
    groups: dict[tuple[str, ...], list[Row]] = {}
    for row in rows:
        columns = tuple(name for name in table_columns if name in row)
        groups.setdefault(columns, []).append(tuple(row[name] for name in columns))
    for columns, values in groups.items():
        placeholders = ", ".join("?" * len(columns))
        sql = f"INSERT INTO {table} ({', '.join(columns)}) VALUES ({placeholders})"
        transaction.execute_many(sql, values)


def _name_columns(columns: Sequence[str], rows: Iterable[Row]) -> list[Columns]:
    return [dict(zip(columns, row, strict=True)) for row in rows]
