"""Finds the rows that a release without a log has written, before an upgrade or in a downgrade.

Its runs have no row in `run_index`, and its publications no `commit_id`.
"""

import asyncio
import math
import time

from retrycheck.service.storage import run_index, runs
from retrycheck.service.storage.acknowledgements import counts, rows
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.transactions import Mode, Transaction

_BATCH_RUN_COUNT = 500
# The clocks of servers differ, and both releases can have run together for a while.
_OVERLAP_SECONDS = 2 * 86_400
_PAUSE_FACTOR = 3
_WRITER = "an earlier release"


async def index_recent_runs(database: Database) -> None:
    """Make the servers copy the store, if such a release has written since one with a log."""
    await database.run(Mode.WRITE, _declare_publications)
    if (time_range := await database.run(Mode.READ, run_index.get_time_range)) is None:
        await database.run(Mode.WRITE, _index_first_batch)
        return
    start_time = max(time_range[0], time_range[1] - _OVERLAP_SECONDS)
    while await database.run(Mode.WRITE, _index_recent_batch, start_time) == _BATCH_RUN_COUNT:
        pass


async def index_earlier_runs(database: Database) -> None:
    """Add the runs from before `run_index`, the latest first, and leave time for other writers."""
    while True:
        start_time = time.monotonic()
        if await database.run_until_available(Mode.WRITE, _index_earlier_batch) < _BATCH_RUN_COUNT:
            return
        await asyncio.sleep(_PAUSE_FACTOR * (time.monotonic() - start_time))


def _declare_publications(transaction: Transaction) -> None:
    """One that leaves its component pending has no run."""
    ((count,),) = transaction.query("SELECT count(*) FROM publications WHERE commit_id IS NULL")
    if count:
        counts.add_unlogged_rows(transaction, _WRITER, f"publications-{count}")


def _index_recent_batch(transaction: Transaction, start_time: float) -> int:
    run_ids = run_index.list_unindexed_ids(transaction, start_time, False, _BATCH_RUN_COUNT)
    if run_count := _index_runs(transaction, run_ids):
        counts.add_unlogged_rows(transaction, _WRITER)
    return run_count


def _index_first_batch(transaction: Transaction) -> None:
    if _index_earlier_batch(transaction):
        counts.add_unlogged_rows(transaction, _WRITER)


def _index_earlier_batch(transaction: Transaction) -> int:
    start_time, _ = run_index.get_time_range(transaction) or (math.inf, math.inf)
    run_ids = run_index.list_unindexed_ids(transaction, start_time, True, _BATCH_RUN_COUNT)
    return _index_runs(transaction, run_ids)


def _index_runs(transaction: Transaction, run_ids: list[str]) -> int:
    found = rows.read_rows(transaction, "runs", run_ids)
    runs.index_runs(transaction, list(found.values()))
    return len(found)
