"""Merges segments and backups into the store, in transactions of a bounded size."""

import asyncio
import functools
import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO

from retrycheck.service.storage import backup
from retrycheck.service.storage.acknowledgements import counts, identities, rows, segments
from retrycheck.service.storage.acknowledgements.counts import Segment, StoreState
from retrycheck.service.storage.acknowledgements.directory import LogDirectory, StoreCopy
from retrycheck.service.storage.acknowledgements.recording import Columns, TableRows
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.table_repairs import (
    is_damaged_read,
    is_damaged_write,
    rebuild_table,
)
from retrycheck.service.storage.transactions import (
    Mode,
    StoreError,
    StoreUnavailableError,
    Transaction,
)

_BATCH_ROW_COUNT = 500
_DEPENDENT_TABLES = {"projects": ["components"], "runs": ["run_index"]}
_LOGGER = logging.getLogger(__name__)


def read_segment(directory: LogDirectory, segment_id: str, numbers: range) -> tuple[TableRows, int]:
    """Return the rows of the records `numbers`, and the first number that is damaged or absent.

    That is `numbers.stop` if there is none. A damaged count can make `numbers` huge.
    """
    records = segments.read_records(directory.get_segment_path(segment_id))
    decoded = (
        segments.decode_record(records[number]) for number in sorted(records) if number in numbers
    )
    first_absent = next((number for number in numbers if number not in records), numbers.stop)
    return rows.combine_rows(decoded), first_absent


async def merge_missing_records(
    database: Database,
    directories: Sequence[LogDirectory],
    state: StoreState,
    copy: StoreCopy,
    rebuilt_tables: set[str],
) -> int:
    """Supply the expected records from local files. Return the number of restored rows."""
    row_count, segments_by_id = 0, dict(state.segments)
    merge_batch = functools.partial(_merge_batch, identity=state.identities[0].id)

    def list_incomplete_segments() -> list[Segment]:
        return [s for s in segments_by_id.values() if s.expected_count > s.record_count]

    async def raise_count(segment: Segment, count: int) -> None:
        if count > segment.record_count:
            raised = segments_by_id[segment.id] = segment._replace(record_count=count)
            await database.run_unguarded(Mode.WRITE, _raise_count, state, raised)

    async def merge_local_files() -> None:
        nonlocal row_count
        for segment in list_incomplete_segments():
            numbers = range(segment.record_count + 1, segment.expected_count + 1)
            holders = (d for d in directories if d.get_segment_path(segment.id).exists())
            directory = next(holders, directories[0])
            logged, first_absent = await asyncio.to_thread(
                read_segment, directory, segment.id, numbers
            )
            for batch in _iter_batches(logged):
                if state.can_have_stale_indexes():
                    await rebuild_tables(database, batch, rebuilt_tables)
                row_count += await _write_batch(database, merge_batch, batch, rebuilt_tables)
            await raise_count(segment, first_absent - 1)
        empty = Segment("", "", "", 0)
        required = {i: count for i, count in copy.required.items() if not state.is_retired(i)}
        if all(segments_by_id.get(i, empty).record_count >= n for i, n in required.items()):
            for segment in list_incomplete_segments():
                await raise_count(segment, copy.covered.get(segment.id, 0))

    await merge_local_files()
    uncovered = [s for s in list_incomplete_segments() if s.backed_up_count > s.record_count]
    row_count += await merge_recorded_backups(database, state, uncovered, rebuilt_tables)
    if uncovered:
        segments_by_id = (await database.run_unguarded(Mode.READ, counts.read_state)).segments
        await merge_local_files()
    if row_count:
        _LOGGER.error("the store had lost commits", extra={"restored_row_count": row_count})
    return row_count


async def merge_recorded_backups(
    database: Database, state: StoreState, covered: Iterable[Segment], rebuilt_tables: set[str]
) -> int:
    """Merge the backups of `covered` that are still where `admin backup` wrote them."""
    row_count = 0
    for name in {segment.backup_path for segment in covered}:
        try:
            if name is not None and Path(name).is_file():
                with Path(name).open("rb") as file:
                    row_count += await merge_backup(database, state, file, rebuilt_tables)
        except StoreUnavailableError:
            raise
        except (OSError, StoreError) as error:
            _LOGGER.warning("cannot repair the store from the backup %s: %s", name, error)
    return row_count


async def can_merge_backup(database: Database, state: StoreState, file: IO[bytes]) -> bool:
    """A backup of an earlier release has no identity, but shares a token with its store."""
    if backup_ids := await asyncio.to_thread(backup.read_identities, file):
        return any(identity.id in backup_ids for identity in state.identities)
    unlogged = (s for s in state.segments.values() if s.directory_id == counts.UNLOGGED_DIRECTORY)
    if not any(segment.expected_count > segment.record_count for segment in unlogged):
        return False
    digests = await asyncio.to_thread(backup.read_token_digests, file)
    return bool(await database.run_unguarded(Mode.READ, rows.read_rows, "tokens", digests))


async def merge_backup(
    database: Database, state: StoreState, file: IO[bytes], rebuilt_tables: set[str]
) -> int:
    """Restore what a store with the identity of the backup lacks. Return the number of rows.

    A backup of an earlier release has no counts, so it cannot show that no row is left missing.
    """
    if not await can_merge_backup(database, state, file):
        raise StoreError("the backup is of another store")
    row_count, identity = 0, state.identities[0].id
    deferred: TableRows = {"projects": [], "components": [], "log_segments": []}
    batches = backup.iter_tables(file)
    while batch := await asyncio.to_thread(next, batches, None):
        table, table_rows = batch
        if table in deferred:
            deferred[table] += table_rows
        elif table in rows.TABLE_KEYS:
            row_count += await repair_rows(database, {table: table_rows}, rebuilt_tables, identity)
    for project in deferred["projects"]:
        components = (row for row in deferred["components"] if row["project"] == project["name"])
        project["components"] = sorted(components, key=lambda row: str(row["name"]))
    if projects := deferred["projects"]:
        row_count += await repair_rows(database, {"projects": projects}, rebuilt_tables, identity)
    backed_up = map(backup.convert_segment, deferred["log_segments"])
    await database.run_unguarded(Mode.WRITE, _raise_count, state, *backed_up)
    return row_count


async def repair_rows(
    database: Database, logged: TableRows, rebuilt_tables: set[str], identity: str | None = None
) -> int:
    """Merge rows that the store should have, and return the number of those that it had lost.

    `rebuilt_tables` has the tables whose indexes are known to match their rows. `identity` is
    that of the store which had `logged`: once a restore has replaced it, they stay discarded.
    """
    row_count, repair_batch = 0, functools.partial(_repair_batch, identity=identity)
    for batch in _iter_batches(logged):
        try:
            if not await database.run_unguarded(Mode.READ, rows.find_lost_rows, batch):
                continue
        except StoreError as error:
            if not is_damaged_read(error):
                raise
        await rebuild_tables(database, batch, rebuilt_tables)
        row_count += await _write_batch(database, repair_batch, batch, rebuilt_tables)
    if row_count:
        _LOGGER.error("the store had damaged rows", extra={"restored_row_count": row_count})
    return row_count


async def rebuild_tables(
    database: Database, tables: Iterable[str], rebuilt_tables: set[str]
) -> None:
    for table in sorted(set(tables) - rebuilt_tables):
        for name in [table, *_DEPENDENT_TABLES.get(table, ())]:
            await database.run_long_write(functools.partial(rebuild_table, table=name))
        rebuilt_tables.add(table)


async def _write_batch(
    database: Database,
    merge_rows: Callable[[Transaction, TableRows], int],
    batch: TableRows,
    rebuilt_tables: set[str],
) -> int:
    try:
        return await database.run_unguarded(Mode.WRITE, merge_rows, batch)
    except StoreError as error:
        if not is_damaged_write(error):
            raise
        # The leader of the replicated store rebuilds its tables itself, in its next pass.
        await rebuild_tables(database, batch, rebuilt_tables)
        raise StoreUnavailableError(f"a damaged table is not yet rebuilt: {error}") from error


def _merge_batch(transaction: Transaction, batch: TableRows, identity: str | None) -> int:
    # Concurrent repairs would each hold a read lock that the other's table lock waits for.
    transaction.lock_schema()
    identities.verify_identity(transaction, identity)
    return rows.merge_rows(transaction, batch)


def _repair_batch(transaction: Transaction, batch: TableRows, identity: str | None) -> int:
    if row_count := _merge_batch(transaction, batch, identity):
        counts.revoke_backups(transaction)
    return row_count


def _raise_count(transaction: Transaction, state: StoreState, *merged: Segment) -> None:
    transaction.lock_schema()
    summary = counts.read_summary(transaction)
    if (summary.timeline, summary.instance) != (state.timeline, state.instance):
        raise StoreUnavailableError("the store has restarted or failed over during its repair")
    identities.verify_identity(transaction, state.identities[0].id)
    counts.merge_counts(transaction, merged)


def _iter_batches(logged: TableRows) -> Iterator[dict[str, list[Columns]]]:
    for table, table_rows in logged.items():
        for start in range(0, len(table_rows), _BATCH_ROW_COUNT):
            yield {table: table_rows[start : start + _BATCH_ROW_COUNT]}
