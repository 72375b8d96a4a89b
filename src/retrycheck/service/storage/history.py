"""Finds the earlier heads of a project."""

from collections.abc import Sequence

from retrycheck.service.storage.transactions import Transaction

_HEAD_RUNS = (
    "SELECT submitted_at, id FROM runs WHERE project = ? AND state = 'finished' "
    "AND details LIKE ? AND submitted_at {} ? ORDER BY submitted_at {} LIMIT 1"
)
_PUBLICATION_PATTERN = '%"is_publication":true%'


def list_project_names(transaction: Transaction) -> list[str]:
    return sorted(name for (name,) in transaction.query("SELECT name FROM projects"))


def sample_head_runs(
    transaction: Transaction, project: str, timestamps: Sequence[float]
) -> list[tuple[float, str]]:
    """Return the time and the run of the head at each Unix time, or else of the first head."""
    found = set()
    for timestamp in timestamps:
        arguments = (project, _PUBLICATION_PATTERN, timestamp)
        rows = transaction.query(_HEAD_RUNS.format("<=", "DESC"), *arguments)
        found.update(rows or transaction.query(_HEAD_RUNS.format(">", "ASC"), *arguments))
    return sorted(found)
