"""SQLite sessions. Several processes of one machine can share the file.

In WAL mode with `synchronous = FULL`, a commit becomes visible only after its fsync, so every read
is of durable rows.

SQLite up to 3.51.2 can corrupt a file if one connection starts a checkpoint while another commits
and resets the WAL (https://sqlite.org/wal.html#walresetbug). A checkpoint follows a
commit, after SQLite has released its write lock. A writer therefore holds a lock of our own
until both have returned. Readers never start a checkpoint, except that the last connection
does when it closes, with the whole file locked.
"""

import contextlib
import fcntl
import itertools
import logging
import os
import sqlite3
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from retrycheck.batching import iter_batches
from retrycheck.service.storage.sqlite_comparison import (
    CopyMismatchError,
    StatementComparator,
    list_value_repairs,
)
from retrycheck.service.storage.sqlite_copies import (
    create_copies,
    find_copy,
    is_intact,
    rebuild_file,
)
from retrycheck.service.storage.sqlite_lock_holders import resume_stopped_servers
from retrycheck.service.storage.sqlite_wal_copy import (
    copy_commits,
    delete_copy,
    is_wal_different,
    repair_wal,
)
from retrycheck.service.storage.transactions import (
    DialectStatement,
    Mode,
    Row,
    StoreError,
    StoreUnavailableError,
    Transaction,
)

_ROW_BATCH_SIZE = 200
_KEY_BATCH_SIZE = 4096
_HEADER_BYTES = 100
_LOCK_POLL_SECONDS = 0.001
_STOPPED_WRITER_SECONDS = 5.0
# An attempt reads the whole file, and blocks the writers meanwhile.
_REBUILD_RETRY_SECONDS = 60.0
_WAL_REPAIR_PAUSE_FACTOR = 10
_PRAGMAS = (
    "journal_mode = WAL",
    "synchronous = FULL",
    "fullfsync = ON",
    "cell_size_check = ON",
    f"journal_size_limit = {64 * 2**20}",
)
_DAMAGE_ADVICE = (
    "; the copies of its tables cannot repair this damage, so stop the servers, move the file away "
    "with its -wal and -shm files, and run `retrycheck admin restore`"
)
_LOGGER = logging.getLogger(__name__)

_Result = TypeVar("_Result")


class SqliteTransaction:
    # A write transaction excludes every other writer.
    skip_locked_clause = ""
    can_hide_rows = False

    def __init__(self, connection: sqlite3.Connection, comparator: StatementComparator) -> None:
        self._connection = connection
        self._comparator = comparator

    def query(self, sql: str, *parameters: object) -> list[Row]:
        self._comparator.compare_change(sql, parameters)
        rows = self._connection.execute(sql, parameters).fetchall()
        self._comparator.compare_result(sql, parameters, rows)
        return rows

    def query_keys(self, sql: str, keys: Sequence[object], *parameters: object) -> list[Row]:
        rows: list[Row] = []
        for batch in iter_batches(keys, _KEY_BATCH_SIZE):
            placeholders = ",".join(itertools.repeat("?", len(batch)))
            rows += self.query(sql.format(keys=f"({placeholders})"), *parameters, *batch)
        return rows

    def execute_many(self, sql: str, rows: Iterable[Sequence[object]]) -> int:
        rows = list(rows)
        self._comparator.compare_change(sql, *rows)
        return self._connection.executemany(sql, rows).rowcount

    def insert_rows(self, sql: str, rows: Sequence[Row]) -> int:
        self._comparator.compare_change(sql, *rows)
        inserted_count = 0
        for batch in iter_batches(rows, _ROW_BATCH_SIZE):
            values = ",".join([f"({','.join('?' * len(batch[0]))})"] * len(batch))
            parameters = list(itertools.chain.from_iterable(batch))
            cursor = self._connection.execute(sql.format(rows=f"VALUES {values}"), parameters)
            inserted_count += cursor.rowcount
        return inserted_count

    def iter_row_batches(self, sql: str, row_count: int) -> Iterator[list[Row]]:
        cursor = self._connection.execute(sql)
        while rows := cursor.fetchmany(row_count):
            yield rows

    def list_columns(self, table: str) -> list[str]:
        return [name for (name,) in self.query("SELECT name FROM pragma_table_info(?)", table)]

    def find_copy(self, table: str) -> str | None:
        return find_copy(self._connection, table)

    def has_lost_row(self, copy: str, keys: Sequence[object]) -> bool:
        """SQLite fails the read of a page of zeros."""
        return False

    def get_time(self) -> float:
        return time.time()

    def set_idle_timeout(self, seconds: int) -> None:
        """SQLite has none."""

    def lock_tables(self, tables: Iterable[str]) -> None:
        """A write transaction already excludes every other writer."""

    def lock_schema(self) -> None:
        """A write transaction already excludes every other writer."""

    def define_schema(self, sql: str | DialectStatement) -> None:
        self._connection.execute(sql if isinstance(sql, str) else sql.sqlite)


class SqliteSession:
    def __init__(self, path: Path, has_copies: bool = True, should_verify: bool = False) -> None:
        self._path = path
        self._has_copies = has_copies
        self._copied_schema_version: list[Row] = []
        self._next_rebuild_time = self._next_wal_repair_time = 0.0
        # Since when every attempt has failed, which can span transactions with short timeouts.
        self._blocked_time: float | None = None
        self._is_verified = not should_verify
        self._connection: sqlite3.Connection | None = None
        self._is_interrupted = False

    def run_transaction(self, mode: Mode, function: Callable[[Transaction], _Result]) -> _Result:
        self._is_interrupted = False
        while True:
            blocked_time, self._blocked_time = self._blocked_time, None
            try:
                return self._attempt_transaction(mode, function)
            except OSError as error:
                self._blocked_time = self._resume_lock_holder(blocked_time)
                if self._is_interrupted or not isinstance(error, BlockingIOError):
                    raise StoreUnavailableError(f"SQLite file {self._path}: {error}") from error
            except sqlite3.OperationalError as error:
                # An error that Python's module raises itself has no name.
                error_name = getattr(error, "sqlite_errorname", "SQLITE_ERROR")
                if error_name == "SQLITE_ERROR":
                    raise StoreError(f"SQLite file {self._path}: {error}") from error
                is_busy = error_name.startswith("SQLITE_BUSY")
                if self._is_interrupted or not is_busy:
                    raise StoreUnavailableError(f"SQLite file {self._path}: {error}") from error
            except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
                # SQLite's message can quote a damaged schema.
                is_damage = type(error) in (
                    sqlite3.DatabaseError,
                    CopyMismatchError,
                    UnicodeDecodeError,
                )
                advice = _DAMAGE_ADVICE if is_damage and self._has_copies else ""
                raise StoreError(f"SQLite file {self._path}: {error}{advice}") from error
            # SQLite's own busy handler backs off to 100 ms, which would dominate a run's latency.
            time.sleep(_LOCK_POLL_SECONDS)

    def interrupt(self) -> None:
        self._is_interrupted = True

    def close(self) -> None:
        if self._connection is not None:
            # The last connection runs a checkpoint.
            with contextlib.suppress(OSError, sqlite3.DatabaseError):
                self._repair_wal()
            self._connection.close()
            self._connection = None

    def _resume_lock_holder(self, blocked_time: float | None) -> float:
        """Act once in `_STOPPED_WRITER_SECONDS`, and return the start of the current interval."""
        if blocked_time is not None and self._has_copies:
            if time.monotonic() - blocked_time < _STOPPED_WRITER_SECONDS:
                return blocked_time
            resume_stopped_servers(get_lock_path(self._path))
        return time.monotonic()

    def _attempt_transaction(
        self, mode: Mode, function: Callable[[Transaction], _Result]
    ) -> _Result:
        connection = self._connection = self._connection or self._connect()
        try:
            if mode is Mode.SNAPSHOT or (mode is Mode.WRITE and not self._is_verified):
                self._verify_file(connection)
            return self._run_compared_statements(connection, mode, function)
        except sqlite3.DatabaseError as error:
            error_name = getattr(error, "sqlite_errorname", "")
            if error_name.startswith(("SQLITE_CORRUPT", "SQLITE_NOTADB")) and self._repair_wal():
                return self._attempt_transaction(mode, function)
            if error_name == "SQLITE_CORRUPT_INDEX":
                self._rebuild_indexes(connection)
            elif error_name != "SQLITE_CORRUPT" or not self._rebuild_file(connection):
                raise
        return self._run_compared_statements(connection, mode, function)

    def _run_compared_statements(
        self, connection: sqlite3.Connection, mode: Mode, function: Callable[[Transaction], _Result]
    ) -> _Result:
        """Repair the file at the first difference. Believe only intact tables afterwards."""
        is_verified = False
        while True:
            try:
                return self._run_statements(connection, mode, function)
            except CopyMismatchError as error:
                if not is_verified:
                    _LOGGER.error("SQLite file %s: %s", self._path, error)
                    self._verify_file(connection)
                    is_verified = True
                elif all(is_intact(connection, table) for table in error.tables):
                    self._comparator.exempt_query(error.sql)
                else:
                    raise

    def _verify_file(self, connection: sqlite3.Connection) -> None:
        """SQLite reads a zeroed cell as a row of NULLs, without an error."""
        self._repair_wal()
        if self._has_copies and (is_intact(connection, None) or self._rebuild_file(connection)):
            self._repair_values(connection)
        self._is_verified = True

    def _repair_wal(self) -> bool:
        """Return whether a frame was restored."""
        is_repaired = False
        if self._has_copies and is_wal_different(self._path):
            with lock_writers(self._path):
                is_repaired = repair_wal(self._path)
        if self._connection is not None:
            # The cache can hold a damaged page, also one that another connection has restored.
            self._connection.execute("PRAGMA shrink_memory")
        return is_repaired

    def _secure_commit(self, connection: sqlite3.Connection) -> None:
        """Copy the commit. If the disk has no space for that, move it into the database."""
        try:
            if copy_commits(self._path):
                self._run_checkpoint(connection)
        except OSError:
            delete_copy(self._path)
            ((is_busy, _, _),) = connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            if is_busy:
                raise

    def _run_checkpoint(self, connection: sqlite3.Connection) -> None:
        """SQLite verifies no frame for it, and one block can span a table's page and its copy's."""
        if (start_time := time.monotonic()) >= self._next_wal_repair_time:
            repair_wal(self._path)
            # While a backup reads, no checkpoint completes, and the WAL grows.
            pause_seconds = _WAL_REPAIR_PAUSE_FACTOR * (time.monotonic() - start_time)
            self._next_wal_repair_time = time.monotonic() + pause_seconds
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()

    def _repair_values(self, connection: sqlite3.Connection) -> None:
        if not list_value_repairs(connection):
            return
        with lock_writers(self._path), connection:
            connection.execute("BEGIN IMMEDIATE")
            for statement in list_value_repairs(connection):
                connection.execute(statement)
        _LOGGER.error("%s had a damaged value, which is restored from its copy", self._path)

    def _rebuild_indexes(self, connection: sqlite3.Connection) -> None:
        # One row that differs from its index entry would fail every transaction that changes it.
        _LOGGER.error("an index of %s does not match its table, and is built again", self._path)
        if not self._rebuild_file(connection):
            self._run_statements(
                connection, Mode.WRITE, lambda transaction: transaction.query("REINDEX")
            )

    def _rebuild_file(self, connection: sqlite3.Connection) -> bool:
        if not self._has_copies or time.monotonic() < self._next_rebuild_time:
            return False
        with lock_writers(self._path):
            self._next_rebuild_time = time.monotonic() + _REBUILD_RETRY_SECONDS
            if is_rebuilt := rebuild_file(connection):
                self._next_rebuild_time = 0.0
                _LOGGER.error("%s was malformed, and is restored from its copies", self._path)
        return is_rebuilt

    def _copy_new_tables(self, connection: sqlite3.Connection) -> None:
        version = connection.execute("PRAGMA schema_version").fetchall()
        if version != self._copied_schema_version:
            create_copies(connection)
            self._copied_schema_version = version

    def _run_statements(
        self, connection: sqlite3.Connection, mode: Mode, function: Callable[[Transaction], _Result]
    ) -> _Result:
        with lock_writers(self._path) if mode is Mode.WRITE else contextlib.nullcontext():
            if mode is Mode.WRITE and self._has_copies:
                self._copy_new_tables(connection)
            connection.execute("BEGIN IMMEDIATE" if mode is Mode.WRITE else "BEGIN")
            with connection:
                if self._has_copies:
                    self._comparator.load_schema()
                result = function(SqliteTransaction(connection, self._comparator))
            if mode is Mode.WRITE and self._has_copies:
                self._secure_commit(connection)
            return result

    def _connect(self) -> sqlite3.Connection:
        # SQLite would take the file for a new one, and delete its WAL.
        was_written = self._has_copies and get_lock_path(self._path).exists()
        if was_written and self._path.stat().st_size < _HEADER_BYTES:
            raise sqlite3.DatabaseError("the file is truncated")
        self._repair_wal()
        connection = sqlite3.connect(
            self._path, timeout=0, isolation_level=None, check_same_thread=False
        )
        # Damaged text must reach the checksum of its row, and not fail the whole query.
        connection.text_factory = lambda content: content.decode(errors="replace")
        for pragma in _PRAGMAS:
            connection.execute(f"PRAGMA {pragma}")
        if self._has_copies:
            connection.execute("PRAGMA wal_autocheckpoint = 0")
        self._comparator = StatementComparator(connection)
        return connection


def get_lock_path(path: Path) -> Path:
    """That file is created after the header of the database `path`."""
    return Path(f"{path.resolve()}-lock")


@contextlib.contextmanager
def lock_writers(path: Path) -> Iterator[None]:
    """Raise `BlockingIOError` if another connection to the database `path` is writing.

    The lock has its own file, because closing a descriptor of `path` would drop SQLite's locks.
    """
    descriptor = os.open(get_lock_path(path), os.O_CREAT | os.O_RDONLY, 0o644)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        # A fork may hold a copy of the descriptor.
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)
