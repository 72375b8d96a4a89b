"""The log of a server, with its background work: checks, scrubs, copies and deletions."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
import zstandard
from cachetools import TTLCache

from retrycheck.batching import iter_batches
from retrycheck.service.storage.acknowledgements import counts, merging, rows, segments
from retrycheck.service.storage.acknowledgements.counts import Counts, Keeper, Segment, StoreState
from retrycheck.service.storage.acknowledgements.directory import LogDirectory, StoreCopy
from retrycheck.service.storage.acknowledgements.earlier_releases import index_recent_runs
from retrycheck.service.storage.acknowledgements.instances import InstanceCheck
from retrycheck.service.storage.acknowledgements.log import AcknowledgementLog
from retrycheck.service.storage.acknowledgements.recording import Columns, record_rows
from retrycheck.service.storage.blobs import get_intact_frames, split_digests
from retrycheck.service.storage.database import Database, retry_until_available
from retrycheck.service.storage.manifests import decode_page
from retrycheck.service.storage.servers import ServerIdentity
from retrycheck.service.storage.table_repairs import (
    drop_earlier_copies,
    has_stale_index,
    is_large_file,
    verify_file,
)
from retrycheck.service.storage.transactions import (
    Mode,
    RepairNeededError,
    StoreUnavailableError,
    Transaction,
)

CHECK_INTERVAL_SECONDS = 0.5

_MIN_SCRUB_PAUSE_SECONDS = 10.0
_SCRUB_PAUSE_FACTOR = 20
# A comparison of PostgreSQL's indexes reads the whole store, in a random order.
_INDEX_PAUSE_FACTOR = 200
_INDEXED_TABLES = (
    *rows.LOGGED_TABLES,
    *("run_index", "servers", "searches", "cached_results"),
    *("store_identities", "log_segments", "log_keepers"),
)
_SCRUB_WAIT_SECONDS = 5.0
_SCRUB_POLL_SECONDS = 0.1
# Requests for one lost row cause at most one scrub in this time.
_SUBJECT_SECONDS = 3600.0
_SUBJECT_COUNT = 10_000
# A starting server has its row in `log_keepers` before that in `servers`.
_ABSENCE_SECONDS = 5.0
# A server that is down can return when the others have stopped, and write alone. After this time
# beside a running server, it counts as removed.
_STOPPED_SECONDS = 3600.0
# The row of a dead server can outlast its row in `log_keepers`, but not by this much.
_EARLIER_RELEASE_SECONDS = 10.0
_RUN_ID_BATCH_SIZE = 10_000
_COPY_ROW_COUNT = 100
# A copy must leave space for the records of requests.
_MIN_FREE_BYTES = 2**30
_SPACE_POLL_SECONDS = 5.0
# An upload can be pinned a day after its creation, and the clocks of servers differ.
_COPY_OVERLAP_SECONDS = 2 * 86_400
_COPY_CONDITIONS = {
    "blobs": "is_pinned = 1 AND created_at >= {0}",
    "runs": "(finished_at IS NULL OR finished_at >= {0})",
}
_LOGGER = logging.getLogger(__name__)


class LogKeeper(AcknowledgementLog):
    """`scrub_database` is a connection to the same store whose transactions can be long."""

    def __init__(
        self, database: Database, scrub_database: Database, path: Path, server: ServerIdentity
    ) -> None:
        super().__init__(database, path, f"the server {server.name}", is_required=True)
        # A start waits for it: the first scrub has ended, or has only a large file left to verify.
        self.scrub_event = asyncio.Event()
        self._was_complete_in_last_pass = False
        self._scrub_database = scrub_database
        self._server = server
        self._instance_check = InstanceCheck(self.directory, database.location)
        self._check_count = 0
        self._absence_times: dict[str, float] = {}
        self._scrubbed_mark: str | None = None
        self._scrubbed_timeline = ""
        self._next_scrub_time = self._next_index_time = 0.0
        # When all servers last had a log.
        self._last_uniform_time = time.monotonic()
        self._has_dropped_copies = self._are_heads_due = self._has_seen_earlier_release = False
        self._damaged_ids: set[str] = set()
        # The covered segments that are ready for deletion, once their writers close them.
        self._examined_ids: set[str] = set()
        # Whether each subject's scrub has ended.
        self._subjects: TTLCache[object, bool] = TTLCache(_SUBJECT_COUNT, _SUBJECT_SECONDS)

    @property
    def is_complete(self) -> bool:
        """Whether this log is verified, and has all that it should. A restore voids its copy."""
        return self._was_complete_in_last_pass and self.checkpoint.copy.finished_at > 0

    async def unregister_keeper(self) -> None:
        """A standby that has this commit has all earlier ones, so no failover waits for it."""
        if self.state is not None and self.loss is None:
            # The checkpoint must have what `admin` and other servers wrote last.
            await self.synchronize()
            await self.database.run(Mode.WRITE, counts.stop_keepers, [self._server.id])

    async def find_other_records(self) -> list[Segment]:
        state = self.state
        if state is None or self.is_checking():
            state = await self._read_state()
        keepers = [*self.checkpoint.keepers, *state.keepers.values()]
        return await asyncio.to_thread(self._instance_check.count_other_records, keepers, state)

    async def find_conflict(self, state: StoreState) -> str | None:
        if await self._instance_check.is_former_primary(self.database, state):
            self.database.abandon_host()
            return (
                f"a failover has replaced this PostgreSQL, which has timeline {state.timeline}. "
                "Stop it. If it is meant to be the store, stop every server and start them again"
            )
        return await asyncio.to_thread(self._claim_directory, state)

    def _claim_directory(self, state: StoreState) -> str | None:
        """The servers of one directory exchange their counts and tokens, so they need one store."""
        # On a full or read-only disk, the server confirms no write anyway.
        with contextlib.suppress(OSError):
            self.directory.lock_instance(state.instance)
        if self._instance_check.is_trusted(state) or not self.directory.has_other_instance(
            state.instance
        ):
            return None
        self.directory.unlock_instance()
        return (
            f"a running server uses the acknowledgement log {self.directory.path} with another "
            "store. To move to this store, stop every server of that one. If this is meant to be "
            "another store, start this server with another --log-dir"
        )

    async def record_rollback(self, state: StoreState) -> None:
        await self._instance_check.record_rollback(self.database, state, self.checkpoint.keepers)

    def list_restored_directories(self, state: StoreState) -> list[LogDirectory]:
        return self._instance_check.list_restored_directories(state)

    def list_awaited_servers(self, state: StoreState) -> list[str]:
        return list(map(counts.describe_keeper, state.list_unchecked_keepers()))

    async def announce_check(self, state: StoreState) -> StoreState:
        now, server = time.monotonic(), self._server
        if self.state is not None and self.state.timeline != state.timeline:
            # A scrub may be waiting for the previous primary.
            self._scrub_database.interrupt_calls(minimum_seconds=0)
        if self.get_write_error() is None:
            is_counted = state.is_asynchronous
            self._check_count = self._check_count + 1 if is_counted else state.command_record_count
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self.directory.add_server, server.id)
        keeper = Keeper(
            *(server.id, self.directory.id, server.name, state.timeline * state.is_asynchronous),
            *(self._check_count, self._scrubbed_mark or ""),
            *(str(self.directory.path), state.instance),
        )
        for directory in self.list_restored_directories(state):
            try:
                await asyncio.to_thread(_add_successor, directory, state, keeper)
            except OSError as error:
                _LOGGER.warning(
                    "take a new backup, since %s is read-only: %s", directory.path, error
                )
        state = await self._instance_check.check_instance(
            self.database, state, self.checkpoint.keepers
        )
        others = [other for other in state.keepers.values() if other.server_id != server.id]
        self._absence_times = {
            other.server_id: self._absence_times.get(other.server_id, now)
            for other in others
            if other.server_id not in state.server_ids
        }
        unchecked = state.list_unchecked_keepers()
        absences = {
            k: now - self._absence_times.get(k.server_id, now) for k in others if k not in unchecked
        }
        replaced_ids = {k.server_id for k, s in absences.items() if self._is_obsolete(k, state, s)}
        dead_ids = [
            other.server_id
            for other, seconds in absences.items()
            if seconds > _ABSENCE_SECONDS
            and other.store_instance == state.instance
            and other.timeline in ("", state.timeline)
        ]
        kept = {other.server_id: other for other in others if other.server_id not in replaced_ids}
        remembered = sorted(other._replace(check_count=0) for other in (*kept.values(), keeper))
        self.checkpoint = msgspec.structs.replace(self.checkpoint, keepers=remembered)
        if not replaced_ids and not dead_ids and state.keepers.get(server.id) == keeper:
            return state

        def update_keeper(transaction: Transaction) -> None:
            summary = counts.read_summary(transaction)
            if (summary.instance, summary.timeline) != (state.instance, state.timeline):
                raise StoreUnavailableError("the store has restarted during its check")
            counts.update_keeper(transaction, keeper, replaced_ids)
            counts.stop_keepers(transaction, dead_ids)

        await self.database.run_unguarded(Mode.WRITE, update_keeper)
        return state._replace(keepers=kept | {server.id: keeper})

    def _is_obsolete(self, other: Keeper, state: StoreState, absence_seconds: float) -> bool:
        """Return whether this log knows all counts of `other`, whose log the store has checked."""
        has_same_log = self.directory.is_log_of(other)
        if other.timeline not in ("", state.timeline):
            return has_same_log
        if has_same_log and (other.is_stopped or other.name == self._server.name):
            return True
        if other.name == self._server.name:
            # This server no longer has that log, unless another machine has the same name.
            return other.server_id not in state.server_ids
        return absence_seconds > (_STOPPED_SECONDS if other.store_instance else _ABSENCE_SECONDS)

    async def has_issued_run(self, run_id: str) -> bool:
        if self._has_checksum(run_id):
            return True
        return run_id.encode() in (await self._read_earlier_run_ids() or b"")

    async def wait_for_scrub(self, subject: object) -> None:
        """Return once every server has looked for the damaged `subject` in its log."""
        if self._subjects.get(subject):
            return
        if subject not in self._subjects:
            await self.database.run(Mode.WRITE, counts.mark_damage)
            self._subjects[subject] = False
        end_time = time.monotonic() + _SCRUB_WAIT_SECONDS
        while time.monotonic() < end_time:
            await self.synchronize()
            state = self.state
            assert state is not None
            keepers = (state.keepers[i] for i in state.server_ids & state.keepers.keys())
            if all(keeper.scrubbed_mark == state.damage_mark for keeper in keepers):
                self._subjects[subject] = True
                return
            await asyncio.sleep(_SCRUB_POLL_SECONDS)
        raise StoreUnavailableError("stored data is damaged, and the repair has not ended")

    def is_scrub_requested(self) -> bool:
        return self.state is not None and self.state.damage_mark != self._scrubbed_mark

    async def scrub_store(self, is_forced: bool = False) -> None:
        """Compare the store with the log, if that is due."""
        if (state := self.state) is None or self.loss is not None:
            return
        start_time = time.monotonic()
        is_requested = self.is_scrub_requested()
        # The disk of a new primary has not been compared yet.
        is_due = start_time >= self._next_scrub_time or state.timeline != self._scrubbed_timeline
        if not (is_forced or is_requested or is_due):
            return
        try:
            await self._compare_rows(state, is_requested and self._scrubbed_mark is not None)
        except RepairNeededError as error:
            await self.repair_store(error)
            self._scrubbed_mark = None
            return
        self._scrubbed_mark, self._scrubbed_timeline = state.damage_mark, state.timeline
        pause_seconds = _SCRUB_PAUSE_FACTOR * (time.monotonic() - start_time)
        self._next_scrub_time = time.monotonic() + max(pause_seconds, _MIN_SCRUB_PAUSE_SECONDS)
        self.scrub_event.set()
        if not is_requested and (is_forced or time.monotonic() >= self._next_index_time):
            await self._rebuild_stale_indexes()

    async def maintain_segments(self) -> None:
        """Delete the segments that a backup covers, and copy the rows that no file has."""
        if (state := self.state) is None or self.loss is not None or self.identity is None:
            return
        logged_counts = await asyncio.to_thread(
            self.directory.count_confirmed_records, self.identity
        )
        if not self.is_scrub_requested():
            await self._delete_covered_segments(state, logged_counts)
        is_copy_needed = self._is_copy_needed(state, logged_counts)
        # A server of an earlier release writes rows without a record.
        has_earlier_release = not state.server_ids <= state.keepers.keys()
        self._has_seen_earlier_release |= has_earlier_release
        is_pending = (
            is_copy_needed or self._has_seen_earlier_release or not self._has_dropped_copies
        )
        self._was_complete_in_last_pass = self._next_scrub_time > 0 and not is_pending
        if not has_earlier_release:
            if self._has_seen_earlier_release:
                await index_recent_runs(self.database)
                self._has_seen_earlier_release = False
                await self.synchronize()
                return
            self._last_uniform_time = time.monotonic()
            if is_copy_needed and not self._has_space():
                _LOGGER.warning("the copy of the store waits for space in %s", self.directory.path)
                await asyncio.sleep(_SPACE_POLL_SECONDS)
            elif is_copy_needed:
                await self._copy_store_once()
            elif not self._has_dropped_copies:
                if await self._read_earlier_run_ids() is None:
                    await self._save_earlier_run_ids()
                await self._scrub_database.run_unguarded(Mode.WRITE, drop_earlier_copies)
                self._has_dropped_copies = True
        elif (
            not is_copy_needed
            and time.monotonic() > self._last_uniform_time + _EARLIER_RELEASE_SECONDS
        ):
            await self.database.run(Mode.WRITE, counts.add_unlogged_rows, "an earlier release")
            self._has_dropped_copies = False
            await self.synchronize()

    async def _compare_rows(self, state: StoreState, should_read_backups: bool) -> None:
        database, rebuilt_tables = self._scrub_database, set[str]()
        logged_counts = await asyncio.to_thread(self._count_confirmed_records)
        for segment_id in reversed(logged_counts):
            await self._scrub_segment(state, segment_id, logged_counts, rebuilt_tables)
        if should_read_backups:
            self.repaired_row_count += await merging.merge_recorded_backups(
                database, state, state.segments.values(), rebuilt_tables
            )
        if await database.run_unguarded(Mode.READ, is_large_file):
            self.scrub_event.set()
        await database.run_unguarded(Mode.READ, verify_file)

    async def _rebuild_stale_indexes(self) -> None:
        database, start_time = self._scrub_database, time.monotonic()
        try:
            for table in _INDEXED_TABLES:
                if await database.run_unguarded(Mode.SNAPSHOT, has_stale_index, table):
                    _LOGGER.error("rebuilding the damaged indexes of the table %s", table)
                    await merging.rebuild_tables(database, [table], set())
                    await database.run_unguarded(Mode.WRITE, counts.revoke_backups)
        finally:
            seconds = time.monotonic() - start_time
            self._next_index_time = start_time + _INDEX_PAUSE_FACTOR * seconds

    async def _scrub_segment(
        self, state: StoreState, segment_id: str, logged_counts: Counts, rebuilt_tables: set[str]
    ) -> int:
        """Return the number of restored rows."""
        stored_count = (
            state.segments[segment_id].record_count if segment_id in state.segments else 0
        )
        numbers = range(1, max(logged_counts[segment_id], stored_count) + 1)
        logged, first_absent = await asyncio.to_thread(
            merging.read_segment, self.directory, segment_id, numbers
        )
        path = self.directory.get_segment_path(segment_id)
        if first_absent in numbers and segment_id not in self._damaged_ids and path.exists():
            _LOGGER.error("record %d of %s is damaged, so the store is copied", first_absent, path)
            self._damaged_ids.add(segment_id)
        row_count = await merging.repair_rows(
            self._scrub_database,
            logged,
            rebuilt_tables,
            state.identities[0].id if state.identities else None,
        )
        self.repaired_row_count += row_count
        return row_count

    async def _delete_covered_segments(self, state: StoreState, logged_counts: Counts) -> None:
        """A backup lacks what the store had lost, so the store is compared with each one first."""
        backed_up = {i: s.backed_up_count for i, s in state.segments.items() if s.backed_up_at}
        retired = {i: count for i, count in logged_counts.items() if state.is_retired(i)}
        await asyncio.to_thread(
            self.recorder.close_obsolete_segment, {*backed_up, *retired, *self._damaged_ids}
        )
        covered_ids = [
            segment_id
            for segment_id in backed_up.keys() & logged_counts.keys()
            if max(logged_counts[segment_id], state.segments[segment_id].record_count)
            <= backed_up[segment_id]
        ]
        if backed_up:
            covered_ids += retired
            backed_up |= retired
        for segment_id in set(covered_ids) - self._examined_ids:
            if await self._scrub_segment(state, segment_id, logged_counts, set()):
                return
        self._are_heads_due |= not self._examined_ids.issuperset(covered_ids)
        # A full disk has space for the heads only after the deletion.
        if self._are_heads_due and self.get_write_error() is None:
            await self._record_heads()
            self._are_heads_due = False
        self._examined_ids = set(covered_ids)
        for segment_id in covered_ids:
            path = self.directory.get_segment_path(segment_id)
            if await asyncio.to_thread(
                segments.delete_covered_segment, path, backed_up[segment_id]
            ):
                _LOGGER.info("deleted a segment that a backup covers", extra={"path": str(path)})

    async def _record_heads(self) -> None:
        """Every component needs the whole head, so its repair must not wait for a backup."""
        manifests = [
            manifest or b""
            for project in self.checkpoint.rows.get("projects", [])
            for manifest in (
                project["manifest"],
                *(c["pending_manifest"] for c in project["components"]),
            )
        ]
        page_digests = split_digests(b"".join(manifests))
        pages = await self.database.look_up(Mode.READ, get_intact_frames, page_digests)
        files = (
            file for page in pages.values() for file in decode_page(zstandard.decompress(page))
        )
        digests = sorted({*pages, *(digest for _, digest in files)})
        for batch in iter_batches(digests, _COPY_ROW_COUNT):
            await self.database.run(Mode.WRITE, _record_blobs, batch)

    def _is_copy_needed(self, state: StoreState, logged_counts: Counts) -> bool:
        """A directory without a copy may be one that was lost, so it answers for every segment."""
        copy = self.checkpoint.copy
        for segment in state.segments.values():
            is_own = segment.directory_id in (self.directory.id, counts.UNLOGGED_DIRECTORY)
            count = max(segment.backed_up_count, copy.covered.get(segment.id, 0))
            if segment.id in logged_counts and segment.id not in self._damaged_ids:
                # The last record can be in doubt.
                count = max(count, logged_counts[segment.id] + 1)
            has_rows = segment.record_count > count and segment.id != counts.RETIREMENT_ID
            if has_rows and (is_own or not copy.finished_at):
                return True
        if not copy.finished_at:
            self._set_copy(state, StoreCopy(time.time()))
        return False

    async def _copy_store_once(self) -> None:
        """Another server of this directory may have made the copy, or deleted covered segments."""
        with contextlib.suppress(BlockingIOError), self.directory.lock_copy():
            await self.synchronize()
            state, logged_counts = (
                self.state,
                await asyncio.to_thread(self._count_confirmed_records),
            )
            if state is not None and self._is_copy_needed(state, logged_counts):
                await self._copy_store(state)
                await self._save_earlier_run_ids()

    async def _copy_store(self, state: StoreState) -> None:
        """Log every row that the last backup may lack."""
        _LOGGER.info("copying the store into the acknowledgement log")
        earliest_time = max((s.backed_up_at for s in state.segments.values()), default=0.0)
        earliest_time = max(earliest_time - _COPY_OVERLAP_SECONDS, 0.0)
        required = {i: s.backed_up_count for i, s in state.segments.items() if earliest_time}
        earlier_counts = await asyncio.to_thread(self._count_confirmed_records)
        for table in rows.TABLE_KEYS:
            condition = _COPY_CONDITIONS.get(table, "TRUE").format(earliest_time)
            batch: list[Columns] = []
            while batch := await self.database.run_until_available(
                Mode.READ,
                rows.read_following_rows,
                *(table, condition, batch[-1] if batch else None, _COPY_ROW_COUNT),
            ):
                if not await self._copy_batch(table, batch):
                    return
        later_counts = await asyncio.to_thread(self._count_confirmed_records)
        required |= {i: n for i, n in later_counts.items() if n != earlier_counts.get(i)}
        covered = {segment.id: segment.record_count for segment in state.segments.values()}
        self._set_copy(state, StoreCopy(time.time(), covered, required))
        await self.synchronize()
        _LOGGER.info("copied the store into the acknowledgement log")

    async def _read_earlier_run_ids(self) -> bytes | None:
        return await asyncio.to_thread(self.directory.read_earlier_run_ids, self.identity or "")

    async def _save_earlier_run_ids(self) -> None:
        """The runs of an earlier release, or from before a reset, must not get 404 if lost."""

        def list_run_ids(transaction: Transaction) -> set[bytes]:
            batches = transaction.iter_row_batches("SELECT id FROM runs", _RUN_ID_BATCH_SIZE)
            run_ids = (str(run_id) for batch in batches for (run_id,) in batch)
            return {run_id.encode() for run_id in run_ids if not self._has_checksum(run_id)}

        run_ids = await self._scrub_database.run_unguarded(Mode.SNAPSHOT, list_run_ids)
        run_ids.update((await self._read_earlier_run_ids() or b"").split())
        write_file = self.directory.write_earlier_run_ids
        await asyncio.to_thread(write_file, self.identity or "", b"\n".join(run_ids))

    async def _copy_batch(self, table: str, batch: list[Columns]) -> bool:
        """Return False without space. A wait would delay the deletions that free it."""

        async def record_batch() -> bool:
            if has_space := self._has_space():
                await self.database.run(Mode.WRITE, _record_batch, table, batch)
            return has_space

        return await retry_until_available(record_batch)

    def _has_space(self) -> bool:
        free_bytes = shutil.disk_usage(self.directory.path).free
        return free_bytes >= _MIN_FREE_BYTES and self.get_write_error() is None

    def _set_copy(self, state: StoreState, copy: StoreCopy) -> None:
        """`copy` lacks the rows of a restore that has added an identity since `state` was read."""
        if {i.id for i in self.checkpoint.identities} <= {i.id for i in state.identities}:
            self.checkpoint = msgspec.structs.replace(self.checkpoint, copy=copy)


def _add_successor(directory: LogDirectory, state: StoreState, successor: Keeper) -> None:
    """A later restore of the same backup names only `directory`, which must lead to this log."""
    for identity in state.identities:
        checkpoint = directory.read_checkpoint(identity.id)
        directory_ids = {keeper.directory_id for keeper in checkpoint.keepers}
        if directory_ids and successor.directory_id not in directory_ids:
            keepers = [*checkpoint.keepers, successor]
            directory.write_checkpoint(
                identity.id, msgspec.structs.replace(checkpoint, keepers=keepers)
            )


def _record_blobs(transaction: Transaction, digests: Sequence[bytes]) -> None:
    record_rows("blobs", rows.read_rows(transaction, "blobs", digests).values())


def _record_batch(_: Transaction, table: str, batch: list[Columns]) -> None:
    record_rows(table, batch)
