"""Asks a standby whether it has the rows that a record of the leader's WAL would remove."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from retrycheck.service.replicated.database import DatabaseMonitor
from retrycheck.service.replicated.row_copies import Connection
from retrycheck.service.replicated.settings import NodeSettings
from retrycheck.service.replicated.wal_records import PAGE_BYTES, RelationFile, Removal

_SEGMENT_BLOCK_COUNT = 2**30 // PAGE_BYTES
_POLL_SECONDS = 0.001
_ATTEMPT_COUNT = 3
# A large value reuses thousands of pages, so one query covers the following ones too.
_RANGE_BLOCK_COUNT = 128
_REPLAY_QUERY = """
    SELECT pg_last_wal_replay_lsn() - '0/0',
        (SELECT table_oid::regclass::text
            FROM pg_filenode_relation({tablespace_oid}, {file_number}) AS file_oid,
                coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = file_oid), file_oid)
                    AS table_oid
            WHERE NOT EXISTS (
                SELECT FROM pg_locks WHERE relation = table_oid AND database = {database_oid}
                AND mode = 'AccessExclusiveLock'))
"""


class _Observation(NamedTuple):
    replay_lsn: int
    # The table, if it has one of the rows.
    table: str | None
    # The blocks without rows among those that follow an initialized one.
    empty_blocks: set[int]


class _RowReader(DatabaseMonitor):
    async def find_database(self, oid: int) -> str | None:
        query = f"SELECT max(datname) FROM pg_database WHERE oid = {oid} AND NOT datistemplate"
        return await self._run_in_thread(lambda c: c.execute(query).fetchall()[0][0] or "")

    async def observe_rows(self, removal: Removal) -> _Observation | None:
        return await self._run_in_thread(lambda connection: _observe_rows(connection, removal))


class RemovalChecker:
    """Checks the removals of one stream in their order.

    A removal passes if the standby cannot read the table before further WAL: the standby is not
    consistent yet, or an unfinished transaction has created or locked the table.
    """

    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        # By the OID of the database, which is 0 for a shared catalog. A template has no reader.
        self._shared_reader = self._create_reader("postgres")
        self._readers: dict[int, _RowReader | None] = {0: self._shared_reader}
        self._highest_blocks: dict[RelationFile, int] = {}
        self._replay_lsn = 0
        # The unused `empty_blocks` of the last observation, and its `replay_lsn`.
        self._empty_ranges: dict[RelationFile, tuple[set[int], int]] = {}

    def close(self) -> None:
        for reader in filter(None, self._readers.values()):
            reader.close()

    async def find_affected_table(
        self, removal: Removal, send_earlier_wal: Callable[[], Awaitable[None]]
    ) -> str | None:
        """Return the table that would lose visible rows.

        Only a commit makes rows visible, so an observation without rows holds until the next one.
        """
        if self._extends_table(removal) or self._replay_lsn > removal.lsn:
            return None
        empty_blocks, observed_lsn = self._empty_ranges.get(removal.relation, (set(), 0))
        if removal.block in empty_blocks and observed_lsn > removal.last_commit_lsn:
            empty_blocks.remove(removal.block)
            return None
        while observation := await self._observe_rows(removal):
            self._replay_lsn, table, empty_blocks = observation
            self._empty_ranges[removal.relation] = (empty_blocks, self._replay_lsn)
            if self._replay_lsn > removal.lsn:
                return None
            if self._replay_lsn > removal.previous_lsn:
                return table
            if table is None and self._replay_lsn > removal.last_commit_lsn:
                return None
            # That WAL may commit an insert or a deletion of the rows.
            await send_earlier_wal()
            await asyncio.sleep(_POLL_SECONDS)
        return None

    def _extends_table(self, removal: Removal) -> bool:
        """Return whether neither the standby's file nor earlier WAL has the block."""
        _, database_oid, file_number = removal.relation
        if removal.tids or removal.block <= self._highest_blocks.get(removal.relation, -1):
            return False
        self._highest_blocks[removal.relation] = removal.block
        segment, block = divmod(removal.block, _SEGMENT_BLOCK_COUNT)
        name = f"base/{database_oid}/{file_number}" if database_oid else f"global/{file_number}"
        path = self._settings.directory.data_path / (f"{name}.{segment}" if segment else name)
        with contextlib.suppress(FileNotFoundError):
            return path.stat().st_size <= block * PAGE_BYTES
        return True

    async def _observe_rows(self, removal: Removal) -> _Observation | None:
        oid = removal.relation.database_oid
        for _ in range(_ATTEMPT_COUNT):
            if oid not in self._readers:
                if (name := await self._shared_reader.find_database(oid)) is None:
                    continue
                self._readers[oid] = self._create_reader(name) if name else None
            if (reader := self._readers[oid]) and (result := await reader.observe_rows(removal)):
                return result
        return None

    def _create_reader(self, database: str) -> _RowReader:
        member, directory = self._settings.local_member, self._settings.directory
        options = "-c lock_timeout=1s -c search_path=pg_catalog -c jit=off -c enable_seqscan=off"
        return _RowReader(member, directory, is_local=True, database=database, options=options)


def _observe_rows(connection: Connection, removal: Removal) -> _Observation:
    query = _REPLAY_QUERY.format(**removal.relation._asdict())
    ((replay_lsn, table),) = connection.execute(query).fetchall()
    # The first query's catalog snapshot can precede `replay_lsn`.
    table = table or connection.execute(query).fetchall()[0][1]
    if table is None:
        return _Observation(int(replay_lsn), None, set())
    end_block = removal.block if removal.tids else removal.block + _RANGE_BLOCK_COUNT
    condition = f"ctid > '({removal.block},0)' AND ctid < '({end_block},0)'"
    if removal.tids:
        condition = f"ctid IN ({', '.join(repr(f'({b},{n})') for b, n in removal.tids)})"
    # `table` is quoted already.
    rows = connection.execute(
        f"SELECT DISTINCT (ctid::text::point)[0]::bigint FROM ONLY {table} WHERE {condition}"
    )
    used_blocks = {block for (block,) in rows}
    has_rows = bool(used_blocks) if removal.tids else removal.block in used_blocks
    if has_rows and (later_lsn := connection.execute(query).fetchall()[0][0]) > removal.lsn:
        # The standby had the record from an earlier connection, so the rows may be newer.
        replay_lsn = later_lsn
    empty_blocks = set(range(removal.block + 1, end_block)) - used_blocks
    return _Observation(int(replay_lsn), table if has_rows else None, empty_blocks)
