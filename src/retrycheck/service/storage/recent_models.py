"""Finds the model from which the next runs probably start."""

from retrycheck.schema.options import RunOptions
from retrycheck.service.storage.runs import RunDetails, StoredModel, decode_details, decode_options
from retrycheck.service.storage.transactions import Row, Transaction

_RECENT_RUN_COUNT = 10
_IS_HARMLESS = "state = 'finished' AND crash_count = 0 AND interruption_count <= 1"


def find_recent_model(transaction: Transaction) -> StoredModel | None:
    """Return the newest base of the largest recent runs, or one of them, unless it crashed.

    A base counts once two runs have named it, since that of an entry of a merge queue is the entry
    before it. A publication and a run without a base count as bases themselves.
    """
    rows = transaction.query(
        f"SELECT id, length(manifest), details FROM runs WHERE {_IS_HARMLESS} "
        f"ORDER BY finished_at DESC LIMIT {_RECENT_RUN_COUNT}"
    )
    largest_size = max((size for _, size, _ in rows), default=0)
    rows = [row for row in rows if 2 * row[1] >= largest_size]
    base_ids, run_ids = list[str](), list[str]()
    for run_id, _, encoded in rows:
        details = decode_details(encoded) or RunDetails()
        if details.is_stand_in:
            continue
        if details.base is None or details.is_publication:
            run_ids.append(run_id)
        elif details.base in base_ids:
            run_ids.append(details.base)
        else:
            base_ids.append(details.base)
    for group in (run_ids, base_ids[-1:], *([row[0]] for row in rows)):
        for manifest, options in _read_newest_models(transaction, group):
            if 2 * len(manifest) >= largest_size:
                return StoredModel(manifest, decode_options(options) or RunOptions())
    return None


def _read_newest_models(transaction: Transaction, run_ids: list[str]) -> list[Row]:
    """Edits of an earlier base can finish after a later one."""
    query = f"SELECT manifest, options FROM runs WHERE {_IS_HARMLESS} AND id IN {{keys}}"
    return transaction.query_keys(f"{query} ORDER BY submitted_at DESC", run_ids)
