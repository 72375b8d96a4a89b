"""Finds the model from which the next runs probably start."""

from retrycheck.schema.options import RunOptions
from retrycheck.service.storage.runs import RunDetails, StoredModel, decode_details, decode_options
from retrycheck.service.storage.transactions import Transaction

_RECENT_RUN_COUNT = 10
_IS_HARMLESS = "state = 'finished' AND crash_count = 0 AND interruption_count <= 1"


def find_recent_model(transaction: Transaction) -> StoredModel | None:
    """Return the base of the largest recent runs, or one of them, unless it crashed a planner.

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
        if details.base is None or details.is_publication:
            run_ids.append(run_id)
        elif details.base in base_ids:
            run_ids.append(details.base)
        else:
            base_ids.append(details.base)
    for run_id in (*run_ids, *base_ids[-1:], *(row[0] for row in rows)):
        for manifest, options in transaction.query(
            f"SELECT manifest, options FROM runs WHERE id = ? AND {_IS_HARMLESS}", run_id
        ):
            if 2 * len(manifest) >= largest_size:
                return StoredModel(manifest, decode_options(options) or RunOptions())
    return None
