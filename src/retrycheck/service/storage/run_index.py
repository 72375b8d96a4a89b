"""A second table that leads to every run, so that a page which lacks a run does not go unnoticed.

A run has a row for each *term*: its idempotency key, and each filter of a listing that it matches.
The rows are derived from `runs` and `run_labels`, so neither the log nor a backup has them.
The end of an execution adds a further row, so that a stale page causes no second report.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from retrycheck.service.storage.transactions import RepairNeededError, Transaction

# No submitter and no key of a label contains it.
_SEPARATOR = "\n"
_ALL_TERM, _ENDED_TERM = "all", "ended"
_INSERT_ENTRIES = f"""
    WITH selected AS (
        SELECT id, submitted_at, submitter, idempotency_key, project, component FROM runs)
    INSERT INTO run_index (term, submitted_at, run_id) SELECT * FROM (
        SELECT '{_ALL_TERM}' AS term, submitted_at, id FROM selected
        UNION ALL SELECT 'key ' || submitter || '{_SEPARATOR}' || idempotency_key, submitted_at, id
            FROM selected
        UNION ALL SELECT 'project ' || project, submitted_at, id FROM selected
        UNION ALL SELECT 'component ' || component, submitted_at, id FROM selected
    ) AS entries WHERE term IS NOT NULL ON CONFLICT DO NOTHING"""
_INSERT_ALL_LABELS = f"""
    INSERT INTO run_index (term, submitted_at, run_id)
    SELECT 'label ' || key || '{_SEPARATOR}' || value, submitted_at, id
    FROM run_labels JOIN runs ON id = run_id WHERE TRUE ON CONFLICT DO NOTHING"""


class HiddenRunsError(RepairNeededError):
    """`run_index` leads to `run_ids`, which a query of `runs` has not returned."""

    def __init__(self, run_ids: Collection[str]) -> None:
        super().__init__(f"a damaged page of the store hides the run {min(run_ids)}")
        self.run_ids = frozenset(run_ids)


class IndexedRun(NamedTuple):
    id: str
    submitted_at: float
    submitter: str
    idempotency_key: str
    project: str | None
    component: str | None
    labels: Collection[tuple[str, str]]


def index_runs(transaction: Transaction, indexed_runs: Sequence[IndexedRun]) -> None:
    entries = [
        (term, run.submitted_at, run.id)
        for run in indexed_runs
        for term in (
            _ALL_TERM,
            build_key_term(run.submitter, run.idempotency_key),
            *_list_filter_terms(run.project, run.component, run.labels),
        )
    ]
    transaction.insert_rows(
        "INSERT INTO run_index (term, submitted_at, run_id) {rows} ON CONFLICT DO NOTHING", entries
    )


def index_ended_runs(transaction: Transaction, run_ids: Collection[str]) -> None:
    transaction.insert_rows(
        "INSERT INTO run_index (term, submitted_at, run_id) {rows} ON CONFLICT DO NOTHING",
        [(_ENDED_TERM, 0.0, run_id) for run_id in sorted(run_ids)],
    )


def find_ended_ids(transaction: Transaction, run_ids: Sequence[str]) -> set[str]:
    sql = f"SELECT run_id FROM run_index WHERE term = '{_ENDED_TERM}' AND submitted_at = 0"
    rows = transaction.query_keys(f"{sql} AND run_id IN {{keys}}", run_ids)
    return {run_id for (run_id,) in rows} & set(run_ids)


def index_all_runs(transaction: Transaction) -> None:
    transaction.query(_INSERT_ENTRIES)
    transaction.query(_INSERT_ALL_LABELS)


def get_time_range(transaction: Transaction) -> tuple[float, float] | None:
    """Return the earliest and the latest submission time of the runs that have rows."""
    sql = f"SELECT submitted_at FROM run_index WHERE term = '{_ALL_TERM}' ORDER BY submitted_at"
    times = [
        time for order in ("", "DESC") for (time,) in transaction.query(f"{sql} {order} LIMIT 1")
    ]
    return (times[0], times[1]) if list(map(type, times)) == [float, float] else None


def list_unindexed_ids(
    transaction: Transaction, start_time: float, is_descending: bool, limit: int
) -> list[str]:
    """Return the next runs without rows, in the order of their submission from `start_time` on."""
    comparison, order = ("<=", "DESC") if is_descending else (">=", "")
    # PostgreSQL would turn NOT EXISTS into a join that reads all of both tables.
    rows = transaction.query(
        f"SELECT id FROM runs WHERE submitted_at {comparison} ? AND (SELECT count(*) "
        f"FROM run_index WHERE term = '{_ALL_TERM}' AND run_index.submitted_at = runs.submitted_at "
        f"AND run_id = id) = 0 ORDER BY submitted_at {order} LIMIT ?",
        *(start_time, limit),
    )
    return [run_id for (run_id,) in rows]


def find_run_ids(
    transaction: Transaction, keys: Collection[tuple[str, str]]
) -> dict[tuple[str, str], str]:
    """Return the run of each pair of a submitter and an idempotency key that has one."""
    keys_by_term = {build_key_term(*key): key for key in keys}
    rows = transaction.query_keys(
        "SELECT term, run_id FROM run_index WHERE term IN {keys}", list(keys_by_term)
    )
    return {keys_by_term[term]: run_id for term, run_id in rows if term in keys_by_term}


def list_positions(
    transaction: Transaction,
    project: str | None,
    component: str | None,
    rare_labels: Collection[tuple[str, str]],
    common_labels: Collection[tuple[str, str]],
    before_id: str | None,
    limit: int,
) -> list[tuple[float, str]]:
    """Return the submission time and the identifier of each run that a listing must have."""
    terms = [
        *_list_filter_terms(project, None, common_labels),
        *_list_filter_terms(None, component, rare_labels),
    ]
    *other_terms, term = terms or [_ALL_TERM]
    conditions = [
        "EXISTS (SELECT 1 FROM run_index AS other WHERE other.term = ? "
        "AND other.submitted_at = entry.submitted_at AND other.run_id = entry.run_id)"
    ] * len(other_terms)
    before_ids = [] if before_id is None else [before_id]
    conditions += [
        "(submitted_at, run_id) < (SELECT submitted_at, id FROM runs WHERE id = ?)"
    ] * len(before_ids)
    rows = transaction.query(
        "SELECT term, submitted_at, run_id FROM run_index AS entry "
        f"WHERE {' AND '.join(['term = ?', *conditions])} "
        "ORDER BY submitted_at DESC, run_id DESC LIMIT ?",
        *(term, *other_terms, *before_ids, limit),
    )
    # An index over a stale page can lead to any other row.
    return [row[1:] for row in rows if row[0] == term and list(map(type, row)) == [str, float, str]]


def build_key_term(submitter: str, idempotency_key: str) -> str:
    return f"key {submitter}{_SEPARATOR}{idempotency_key}"


def _list_filter_terms(
    project: str | None, component: str | None, labels: Collection[tuple[str, str]]
) -> list[str]:
    """The term that usually has the fewest runs is the last."""
    return [
        *[f"project {project}"] * (project is not None),
        *[f"component {component}"] * (component is not None),
        *(f"label {key}{_SEPARATOR}{value}" for key, value in labels),
    ]
