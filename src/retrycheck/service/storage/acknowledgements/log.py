"""Compares the counts of the store with those of a log, and repairs the store if it is behind."""

import asyncio
import contextlib
import hashlib
import itertools
import logging
import time
from collections.abc import Callable, Collection
from pathlib import Path
from typing import TypeVar

import msgspec

from retrycheck.client.names import generate_run_id
from retrycheck.service.storage.acknowledgements import counts, identities, merging
from retrycheck.service.storage.acknowledgements.counts import Counts, Segment, StoreState, Summary
from retrycheck.service.storage.acknowledgements.directory import Checkpoint, LogDirectory
from retrycheck.service.storage.acknowledgements.memory import (
    COMPLETE_TABLES,
    MemoryVerifier,
    RowMemory,
    StaleRowsError,
)
from retrycheck.service.storage.acknowledgements.recorder import Recorder, convert_file_error
from retrycheck.service.storage.acknowledgements.recording import (
    TableRows,
)
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.migrations import migrate_schema
from retrycheck.service.storage.policies import restore_policies
from retrycheck.service.storage.run_index import HiddenRunsError
from retrycheck.service.storage.sqlite_files import rebuild_file
from retrycheck.service.storage.tokens import repeat_revocations
from retrycheck.service.storage.transactions import (
    DataLossError,
    MalformedFileError,
    Mode,
    RepairNeededError,
    Session,
    StoreError,
    StoreUnavailableError,
    Transaction,
)

_MERGE_RETRY_SECONDS = 5.0
_LOSS_DELAY_SECONDS = 3.0
_RECENT_BYTES = 2**20
_RUN_CHECKSUM_LENGTH = 6
_LOGGER = logging.getLogger(__name__)

_Result = TypeVar("_Result")


class AcknowledgementLog:
    """The `TransactionGuard` of `database`. `writer` names this process in a report of a loss."""

    def __init__(self, database: Database, path: Path, writer: str, is_required: bool) -> None:
        self.database = database
        self.directory = LogDirectory(path, database.location)
        self.checkpoint = Checkpoint()
        self.state: StoreState | None = None
        self.repaired_row_count = 0
        # Why the last synchronization left the store unusable.
        self.loss: str | None = None
        self._logged_loss: str | None = None
        self._loss_time = 0.0
        self._own_segment = Segment("", self.directory.id, writer, int(is_required))
        self.recorder = Recorder(self.directory, self._own_segment)
        self._written_checkpoint: Checkpoint | None = None
        self._synchronization_lock = asyncio.Lock()
        self._synchronization_time = 0.0
        self._last_merge: tuple[list[Segment], float] = ([], 0.0)
        # The tables whose indexes the current repair has rebuilt. It can take several attempts.
        self._rebuilt_tables: set[str] = set()
        self._repairs: set[asyncio.Task[None]] = set()
        database.guard = self

    @property
    def identity(self) -> str | None:
        return self.recorder.identity

    def close(self) -> None:
        self.recorder.close()
        self.directory.unlock_instance()

    def get_write_error(self) -> str | None:
        return self.recorder.get_write_error()

    def is_checking(self) -> bool:
        return self.recorder.summary is None or self.loss is not None

    def run_transaction(
        self, session: Session, mode: Mode, function: Callable[[Transaction], _Result]
    ) -> _Result:
        return self.recorder.run_transaction(session, mode, function)

    def generate_run_id(self) -> str:
        """Return an identifier by which a lost run differs from one that never existed."""
        prefix = generate_run_id()[:-_RUN_CHECKSUM_LENGTH]
        return prefix + _compute_run_checksum(self.identity or "", prefix)

    async def has_issued_run(self, run_id: str) -> bool:
        return self._has_checksum(run_id)

    def _has_checksum(self, run_id: str) -> bool:
        prefix, checksum = run_id[:-_RUN_CHECKSUM_LENGTH], run_id[-_RUN_CHECKSUM_LENGTH:]
        identities = self.state.identities if self.state else []
        return any(checksum == _compute_run_checksum(row.id, prefix) for row in identities)

    async def wait_for_scrub(self, subject: object) -> None:
        """Only a server scrubs."""

    def start_repair(self, error: RepairNeededError) -> asyncio.Task[None]:
        task = asyncio.create_task(self._repair_store(error))
        self._repairs.add(task)
        task.add_done_callback(self._repairs.discard)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return task

    async def repair_store(self, error: RepairNeededError) -> None:
        """The repair goes on if the caller's request ends."""
        await asyncio.shield(self.start_repair(error))

    async def synchronize(self) -> None:
        """Merge what the store lacks, and remember what it has. Raise `DataLossError` for the rest.

        One synchronization serves all callers that wait for its start.
        """
        request_time = time.monotonic()
        async with self._synchronization_lock:
            if self._synchronization_time < request_time:
                start_time = time.monotonic()
                try:
                    await self._synchronize_store()
                except MalformedFileError as error:
                    await self._rebuild_file(error)
                    await self._synchronize_store()
                except OSError as error:
                    raise convert_file_error(self.directory, error) from error
                self._synchronization_time = start_time
        if loss := self.get_lasting_loss():
            if loss != self._logged_loss:
                _LOGGER.error("%s", loss)
            self._logged_loss = loss
            raise DataLossError(loss)
        if self.loss is not None:
            raise StoreUnavailableError("the store waits for the log of another server")

    def get_lasting_loss(self) -> str | None:
        """After a failover, the other servers need a moment for their merges."""
        is_lasting = time.monotonic() >= self._loss_time + _LOSS_DELAY_SECONDS
        return self.loss if is_lasting or not self._own_segment.is_required else None

    async def find_conflict(self, state: StoreState) -> str | None:
        """Return why this process must not use its directory with the store of `state`, if so."""
        raise NotImplementedError

    async def record_rollback(self, state: StoreState) -> None:
        """A server makes the store wait here for the other logs."""

    def list_restored_directories(self, state: StoreState) -> list[LogDirectory]:
        """A server returns here the other logs from which it completes a restore."""
        return []

    async def announce_check(self, state: StoreState) -> StoreState:
        """A server declares here that the store has all of its log."""
        return state

    async def find_other_records(self) -> list[Segment]:
        """A server returns here the counts of the other logs that it can read."""
        return []

    def list_awaited_servers(self, state: StoreState) -> list[str]:
        """Describe the logs without which this process cannot trust the store."""
        raise NotImplementedError

    async def _repair_store(self, error: RepairNeededError) -> None:
        if isinstance(error, HiddenRunsError):
            await self.wait_for_scrub(error.run_ids)
            self.recorder.memory.scrubbed_run_ids |= error.run_ids
        if isinstance(error, StaleRowsError):
            # A synchronization that holds the lock can adopt another identity.
            identity = self.identity
            try:
                async with self._synchronization_lock:
                    await self._restore_stale_rows(error, identity)
            except MalformedFileError as cause:
                error = cause
        if isinstance(error, MalformedFileError):
            async with self._synchronization_lock:
                await self._rebuild_file(error)
        await self.synchronize()

    async def _rebuild_file(self, error: MalformedFileError) -> None:
        self.recorder.summary = None
        try:
            logged_ids = await asyncio.to_thread(self._count_confirmed_records)
            await asyncio.to_thread(rebuild_file, error, logged_ids, self.identity is not None)
        except OSError as cause:
            raise StoreUnavailableError(f"cannot rebuild {error.path}: {cause}") from cause

    async def _synchronize_store(self) -> None:
        database = self.database
        # These counts are read before the store's, so a higher one is no concurrent commit.
        logged_counts = await asyncio.to_thread(self._read_directory)
        other_segments = await self.find_other_records()
        state = await self._read_state()
        if conflict := await self.find_conflict(state):
            self.recorder.summary = None
            self._set_loss(conflict)
            return
        if not self._has_identities(state):
            if await self._select_identity(state):
                await self._synchronize_store()
            return
        restored_directories = self.list_restored_directories(state)
        for directory, identity in itertools.product(restored_directories, state.identities):
            self._add_other_checkpoint(
                await asyncio.to_thread(directory.read_checkpoint, identity.id)
            )
        known_segments = _combine_segments(
            self.checkpoint.segments, {s.id: s for s in other_segments}
        )
        self.checkpoint = msgspec.structs.replace(self.checkpoint, segments=known_segments)
        if missing := self._list_missing_segments(state, logged_counts):
            self.recorder.summary = None
            # A log that returns after an accepted loss is no evidence of another loss.
            if state.accepted_loss_count <= self.checkpoint.accepted_loss_count:
                await self.record_rollback(state)
            await database.run_unguarded(Mode.WRITE, counts.expect_records, missing)
            state = await self._read_state()
        if retired := state.list_expected_retired_segments():
            # If the rows were deleted, that server would insert them again.
            complete = [s._replace(record_count=s.expected_count) for s in retired]
            await database.run_unguarded(Mode.WRITE, counts.raise_counts, complete)
            state = await self._read_state()
        if self._is_merge_due(state):
            self.repaired_row_count += await merging.merge_missing_records(
                database,
                [self.directory, *restored_directories],
                *(state, self.checkpoint.copy, self._rebuilt_tables),
            )
            state = await self._read_state()
            self._last_merge = (_list_incomplete_segments(state), time.monotonic())
        if state.accepted_loss_count > self.checkpoint.accepted_loss_count:
            # The files of a head that another server wrote can be among what was lost.
            projects = self.recorder.memory.list_complete_tables()["projects"]
            skipped_count = state.accepted_loss_count - self.checkpoint.accepted_loss_count
            await database.run_unguarded(Mode.WRITE, restore_policies, projects, skipped_count)
            self.recorder.memory.forget_projects()
        await self._compare_memory(
            ["tokens"] if state.list_losses() else [*COMPLETE_TABLES, "runs"]
        )
        self._remember_state(state)
        await self._save_checkpoint()
        if self._list_missing_segments(state, logged_counts):
            raise StoreUnavailableError("the store has lost commits during its repair")
        self.state = state = await self.announce_check(state)
        await self._save_checkpoint()
        self._rebuilt_tables.clear()
        record_count = sum(segment.record_count for segment in state.segments.values())
        summary = Summary(
            state.instance,
            state.timeline,
            state.identities[0].id,
            state.retirement_time,
            record_count,
            True,
        )
        awaited_servers = self.list_awaited_servers(state)
        self.recorder.summary = None if awaited_servers or state.list_losses() else summary
        self._set_loss(_describe_losses(state.list_losses(), awaited_servers))

    def _has_identities(self, state: StoreState) -> bool:
        stored = {identity.id: identity.accepted_loss_count for identity in state.identities}
        return self.identity in stored and all(
            stored.get(identity.id, -1) >= identity.accepted_loss_count
            for identity in self.checkpoint.identities
        )

    def _remember_state(self, state: StoreState) -> None:
        known = self.checkpoint
        known_segments = _combine_segments(known.segments, state.segments)
        self.recorder.earliest_segment_time = state.retirement_time
        # A restore into a running store adds an identity, with rows that this log lacks.
        is_restored = 0 < len(known.identities) < len(state.identities)
        self.checkpoint = msgspec.structs.replace(
            known,
            segments={i: s for i, s in known_segments.items() if not state.is_retired(i)},
            rows=self.recorder.memory.list_complete_tables(),
            copy=msgspec.structs.replace(known.copy, finished_at=0.0)
            if is_restored
            else known.copy,
            accepted_loss_count=max(state.accepted_loss_count, known.accepted_loss_count),
            identities=[identity._replace(damage_mark="") for identity in state.identities],
        )

    async def _save_checkpoint(self) -> None:
        """A full disk must not end the synchronization, from which a server learns of a backup."""
        checkpoint, identity = self.checkpoint, self.identity
        assert identity is not None
        if self.get_write_error() is not None:
            await asyncio.to_thread(self.recorder.test_directory)
        if checkpoint != self._written_checkpoint:
            with contextlib.suppress(StoreUnavailableError):
                await asyncio.to_thread(self.recorder.write_checkpoint, identity, checkpoint)
                self._written_checkpoint = checkpoint

    def _is_merge_due(self, state: StoreState) -> bool:
        """A merge that has left records missing is repeated only now and then."""
        incomplete, (remaining, merge_time) = _list_incomplete_segments(state), self._last_merge
        is_repetition = (
            incomplete == remaining and time.monotonic() < merge_time + _MERGE_RETRY_SECONDS
        )
        return bool(incomplete) and not is_repetition

    def _set_loss(self, loss: str | None) -> None:
        if self.loss is None:
            self._loss_time, self._logged_loss = time.monotonic(), None
        self.loss = loss

    async def _read_state(self) -> StoreState:
        try:
            return await self.database.run_unguarded(Mode.READ, counts.read_state)
        except StoreUnavailableError:
            raise
        except StoreError:
            await self.database.run_unguarded(Mode.WRITE, migrate_schema)
        return await self.database.run_unguarded(Mode.READ, counts.read_state)

    async def _select_identity(self, state: StoreState) -> bool:
        self.recorder.summary = None
        own_id = self.identity or self.directory.find_identity()
        log_time = await asyncio.to_thread(
            self.directory.get_use_time, own_id or "", state.instance
        )
        identity = await self.database.run_unguarded(
            Mode.WRITE, identities.select_identity, own_id, self.checkpoint.identities, log_time
        )
        if identity is None:
            self._set_loss(
                f"the store lacks everything in the acknowledgement log of "
                f"{self._own_segment.writer}, and has another history. To rebuild the store of "
                "that log, give the servers an empty one. If this is meant to be another store, "
                "start that process with another --log-dir"
            )
            return False
        if own_id not in (None, identity):
            _LOGGER.warning("a restore has discarded the writes in %s", self.directory.path)
            tokens = self.recorder.memory.list_complete_tables()["tokens"]
            await self.database.run_unguarded(Mode.WRITE, repeat_revocations, tokens)
            await asyncio.to_thread(self._discard_log, str(own_id))
        self.recorder.identity = identity
        return True

    def _discard_log(self, identity: str) -> None:
        self.recorder.close()
        self.directory.set_aside_files(identity)
        self.recorder.identity = None
        self.checkpoint, self._written_checkpoint, self.recorder.memory = (
            Checkpoint(),
            None,
            RowMemory(),
        )

    def _count_confirmed_records(self) -> Counts:
        return self.directory.count_confirmed_records(self.identity) if self.identity else {}

    def _read_directory(self) -> Counts:
        """Learn what the processes of this directory know, and return the counts of its files."""
        if self.identity is None:
            return {}
        logged_counts = self._count_confirmed_records()
        saved, known = self.directory.read_checkpoint(self.identity), self.checkpoint
        if saved != self._written_checkpoint:
            self._add_checkpoint(saved)
            # A copy from before a restore lacks its rows.
            is_current = {i.id for i in known.identities} <= {i.id for i in saved.identities}
            copies = [saved.copy, known.copy] if is_current else [known.copy]
            self.checkpoint = msgspec.structs.replace(
                self.checkpoint,
                copy=max(copies, key=lambda copy: copy.finished_at),
                keepers=known.keepers or saved.keepers,
                identities=known.identities or saved.identities,
            )
        if self._written_checkpoint is None:
            self._remember_recent_records(logged_counts)
        self._written_checkpoint = saved
        return logged_counts

    def _add_checkpoint(self, other: Checkpoint) -> None:
        known, memory = self.checkpoint, self.recorder.memory
        if other.accepted_loss_count > known.accepted_loss_count:
            memory.forget_projects()
        is_current = other.accepted_loss_count >= known.accepted_loss_count
        tokens = {"tokens": other.rows.get("tokens", [])}
        memory.add_rows(other.rows if is_current else tokens, should_replace_equal=False)
        self.checkpoint = msgspec.structs.replace(
            known,
            segments=_combine_segments(other.segments, known.segments),
            accepted_loss_count=max(other.accepted_loss_count, known.accepted_loss_count),
        )

    def _add_other_checkpoint(self, other: Checkpoint) -> None:
        """The log of another directory also knows the servers that started after a backup."""
        self._add_checkpoint(other)
        keepers = {k.server_id: k for k in (*other.keepers, *self.checkpoint.keepers)}
        self.checkpoint = msgspec.structs.replace(self.checkpoint, keepers=list(keepers.values()))

    def _remember_recent_records(self, logged_counts: Counts) -> None:
        """The checkpoint has no runs, and lags by under a second. The scrub reads the rest."""
        byte_count = 0
        for segment_id in reversed(logged_counts):
            if byte_count >= _RECENT_BYTES:
                return
            with contextlib.suppress(FileNotFoundError):
                byte_count += self.directory.get_segment_path(segment_id).stat().st_size
            numbers = range(1, logged_counts[segment_id] + 1)
            recent_rows, _ = merging.read_segment(self.directory, segment_id, numbers)
            self.recorder.memory.add_rows(recent_rows, should_replace_equal=False)

    def _list_missing_segments(self, state: StoreState, logged_counts: Counts) -> list[Segment]:
        """Return the segments of which the store neither has nor expects a known record."""
        known, missing = self.checkpoint.segments, []
        for segment_id in known.keys() | logged_counts.keys():
            segment = known.get(segment_id) or self._own_segment._replace(id=segment_id)
            count = max(
                segment.record_count * segment.is_required, logged_counts.get(segment_id, 0)
            )
            if state.lacks_records(segment_id, count):
                missing.append(segment._replace(record_count=0, expected_count=count))
        return missing

    async def _compare_memory(self, tables: Collection[str]) -> None:
        """Restore stale rows, and remember the tokens and projects that other processes wrote."""
        start_time = time.monotonic()

        def read_table(transaction: Transaction, table: str) -> TableRows:
            verifier = MemoryVerifier(self.recorder.memory, transaction, start_time)
            if table == "runs":
                verifier.verify_unfinished_runs()
            else:
                verifier.verify_keys(table, None)
            return verifier.observed

        for table in tables:
            try:
                stored = await self.database.run_unguarded(Mode.READ, read_table, table)
                self.recorder.memory.add_rows(stored)
            except StaleRowsError as error:
                await self._restore_stale_rows(error, self.identity)

    async def _restore_stale_rows(self, error: StaleRowsError, identity: str | None) -> None:
        await merging.rebuild_tables(self.database, error.lost, rebuilt_tables := set[str]())
        self.repaired_row_count += await merging.repair_rows(
            self.database, error.lost, rebuilt_tables, identity
        )


def _combine_segments(earlier: dict[str, Segment], later: dict[str, Segment]) -> dict[str, Segment]:
    return earlier | {
        segment.id: segment
        for segment in later.values()
        if segment.id not in earlier or segment.record_count >= earlier[segment.id].record_count
    }


def _list_incomplete_segments(state: StoreState) -> list[Segment]:
    return [s for s in state.segments.values() if s.expected_count > s.record_count]


def _describe_losses(known_losses: list[str], possible_losses: list[str]) -> str | None:
    if not (losses := known_losses or possible_losses):
        return None
    return (
        f"the store {'has' if known_losses else 'may have'} lost confirmed writes: "
        + "; ".join(losses[:3])
        + f"; and {len(losses) - 3} more" * (len(losses) > 3)
        + ". It continues once a server with that log runs, after `retrycheck admin restore` of a "
        "backup that has them, or after `retrycheck admin accept-loss`. A copy, as for staging, "
        "needs `retrycheck admin restore --discard-later-writes`"
    )


def _compute_run_checksum(identity: str, prefix: str) -> str:
    content = f"{identity}/{prefix}".encode(errors="replace")
    return hashlib.sha256(content).hexdigest()[:_RUN_CHECKSUM_LENGTH]
