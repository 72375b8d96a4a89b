"""Confirms a transaction only on a store that has every known record, and after its own record."""

import contextlib
import threading
import time
from collections.abc import Callable, Collection, Iterator
from typing import TypeVar

from retrycheck.service.storage.acknowledgements import counts, rows, segments
from retrycheck.service.storage.acknowledgements.counts import Segment, Summary
from retrycheck.service.storage.acknowledgements.directory import Checkpoint, LogDirectory
from retrycheck.service.storage.acknowledgements.memory import (
    MemoryVerifier,
    RowMemory,
    StaleRowsError,
)
from retrycheck.service.storage.acknowledgements.recording import (
    Changes,
    TableRows,
    collect_changes,
)
from retrycheck.service.storage.database import TRANSACTION_TIMEOUT_SECONDS
from retrycheck.service.storage.transactions import (
    Mode,
    RepairNeededError,
    Session,
    StoreError,
    StoreUnavailableError,
    Transaction,
)

# A merge holds one segment in memory.
_SEGMENT_BYTES = 16 * 2**20
# After a failed write, the disk counts as usable once it takes this much more than that write.
_SPARE_BYTES = 2**18

_Result = TypeVar("_Result")


class Recorder:
    """`own_segment` describes this process. Nothing is confirmed while `summary` is None."""

    def __init__(self, directory: LogDirectory, own_segment: Segment) -> None:
        self.identity = directory.find_identity()
        self.memory = RowMemory()
        # What the store had at its last confirmed transaction.
        self.summary: Summary | None = None
        # A slow clock must not create a segment that counts as retired.
        self.earliest_segment_time = 0
        self._directory = directory
        self._own_segment = own_segment
        self._writer: segments.SegmentWriter | None = None
        # Held from a record until its confirmation, so that the counts follow the commits.
        self._writer_lock = threading.Lock()
        self._write_error: str | None = None
        self._failed_byte_count = 0
        # When each write to the directory began that has not returned.
        self._write_start_times: dict[object, float] = {}

    def get_write_error(self) -> str | None:
        """Return why the directory takes no writes, if that is so."""
        start_time = min(self._write_start_times.copy().values(), default=time.monotonic())
        if time.monotonic() - start_time > TRANSACTION_TIMEOUT_SECONDS:
            return f"the acknowledgement log {self._directory.path}: a write does not return"
        return self._write_error

    def test_directory(self) -> None:
        """Clear the write error if the directory takes writes again."""
        with contextlib.suppress(StoreUnavailableError), self._track_write():
            self._directory.verify_space(self._failed_byte_count + _SPARE_BYTES)
            self._write_error, self._failed_byte_count = None, 0

    def write_checkpoint(self, identity: str, checkpoint: Checkpoint) -> None:
        with self._track_write():
            self._directory.write_checkpoint(identity, checkpoint)

    @contextlib.contextmanager
    def _track_write(self) -> Iterator[None]:
        self._write_start_times[key := object()] = time.monotonic()
        try:
            yield
        except OSError as cause:
            error = convert_file_error(self._directory, cause)
            self._write_error = str(error)
            raise error from cause
        finally:
            del self._write_start_times[key]

    def run_transaction(
        self, session: Session, mode: Mode, function: Callable[[Transaction], _Result]
    ) -> _Result:
        start_time, expected = time.monotonic(), self.summary
        summary: Summary | None = None
        observed: TableRows = {}
        record: TableRows = {}
        is_locked = is_appended = False

        def run_function(transaction: Transaction) -> _Result:
            nonlocal summary, observed, record, is_locked, is_appended
            if is_appended:
                # The session repeats a commit that has failed.
                self._close_segment()
            is_appended = False
            summary = counts.read_summary(transaction)
            _check_summary(summary, expected)
            verifier = MemoryVerifier(self.memory, transaction, start_time)
            with collect_changes(changes := Changes(verifier)):
                result = function(transaction)
            observed = verifier.observed
            if record := _build_record(transaction, changes):
                if not is_locked and not self._writer_lock.acquire(
                    timeout=TRANSACTION_TIMEOUT_SECONDS
                ):
                    raise StoreUnavailableError("an earlier commit has not been confirmed")
                is_locked = True
                self._append_record(transaction, record)
                is_appended = True
            return result

        try:
            result = session.run_transaction(mode, run_function)
            if is_appended:
                self._confirm_record()
                is_appended = False
        except StoreError as error:
            if summary is None and type(error) is StoreError:
                raise RepairNeededError(f"the store may have lost its schema: {error}") from error
            raise
        finally:
            if is_appended:
                self._close_segment()
            if is_locked:
                self._writer_lock.release()
        assert summary is not None
        self.memory.add_rows(observed)
        self.memory.add_rows(record)
        summary = summary._replace(record_count=summary.record_count + bool(record))
        if (latest := self.summary) and latest[:4] == summary[:4]:
            self.summary = max(latest, summary)
        return result

    def close(self) -> None:
        with self._writer_lock:
            self._close_segment()

    def close_obsolete_segment(self, obsolete_ids: Collection[str]) -> None:
        """Start a new segment if the current one is among `obsolete_ids`, or its file is gone."""
        with self._writer_lock:
            writer = self._writer
            if writer and (writer.path.stem in obsolete_ids or not writer.path.exists()):
                self._close_segment()

    def _append_record(self, transaction: Transaction, record: TableRows) -> None:
        assert self.identity is not None
        if self._writer is not None and self._writer.get_byte_count() >= _SEGMENT_BYTES:
            self._close_segment()
        with self._track_write():
            writer = self._writer = self._writer or self._directory.create_segment(
                self.identity, self.earliest_segment_time
            )
        segment = self._own_segment._replace(id=writer.path.stem, record_count=writer.record_count)
        if not counts.count_record(transaction, segment):
            raise RepairNeededError("the store has lost commits of this process")
        with self._track_write():
            try:
                writer.append_record(record)
            except OSError:
                self._failed_byte_count = max(self._failed_byte_count, writer.last_record_bytes)
                self._close_segment()
                if not writer.record_count:
                    writer.path.unlink(missing_ok=True)
                raise

    def _confirm_record(self) -> None:
        assert self._writer is not None
        with self._track_write():
            self._writer.confirm_record()

    def _close_segment(self) -> None:
        writer, self._writer = self._writer, None
        if writer is not None:
            with contextlib.suppress(OSError):
                writer.close()


def convert_file_error(directory: LogDirectory, error: OSError) -> StoreUnavailableError:
    return StoreUnavailableError(f"the acknowledgement log {directory.path}: {error}")


def _check_summary(summary: Summary, expected: Summary | None) -> None:
    if (
        expected is None
        or not summary.is_complete
        or summary[:4] != expected[:4]
        or summary.record_count < expected.record_count
    ):
        raise RepairNeededError("the store may have lost commits, and is being checked")


def _build_record(transaction: Transaction, changes: Changes) -> TableRows:
    record = {table: list(known_rows) for table, known_rows in changes.rows.items() if known_rows}
    for table, keys in changes.keys.items():
        found = rows.read_rows(transaction, table, keys)
        if len(found) < len(keys):
            # A damaged index can make a statement change another row than the one that it names.
            raise StaleRowsError({table: []})
        if found:
            record.setdefault(table, []).extend(found.values())
    return record
