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
import os
import sqlite3
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Literal, TypeVar

from retrycheck.batching import iter_batches
from retrycheck.service.storage.sqlite_lock_holders import release_stopped_writers
from retrycheck.service.storage.transactions import (
    DialectStatement,
    MalformedFileError,
    Mode,
    Row,
    StoreError,
    StoreUnavailableError,
    Transaction,
)

_ROW_BATCH_SIZE = 200
_KEY_BATCH_SIZE = 4096
HEADER_BYTES = 100
_LOCK_POLL_SECONDS = 0.001
_STOPPED_WRITER_SECONDS = 5.0
_PRAGMAS = (
    "journal_mode = WAL",
    "synchronous = FULL",
    "fullfsync = ON",
    "cell_size_check = ON",
    f"journal_size_limit = {64 * 2**20}",
)

_Result = TypeVar("_Result")


class SqliteTransaction:
    dialect: Literal["sqlite", "postgres"] = "sqlite"
    # A write transaction excludes every other writer.
    skip_locked_clause = ""
    can_hide_rows = False

    def __init__(self, connection: sqlite3.Connection, path: Path, inode: int) -> None:
        self._connection = connection
        self._path = path
        self._inode = inode
        self._cursor = connection.cursor()
        self.instance_columns = f"'{inode}', ''"

    def query(self, sql: str, *parameters: object) -> list[Row]:
        return self._cursor.execute(sql, parameters).fetchall()

    def query_keys(self, sql: str, keys: Sequence[object], *parameters: object) -> list[Row]:
        rows: list[Row] = []
        for batch in iter_batches(keys, _KEY_BATCH_SIZE):
            placeholders = ",".join(itertools.repeat("?", len(batch)))
            rows += self.query(sql.format(keys=f"({placeholders})"), *parameters, *batch)
        return rows

    def execute_many(self, sql: str, rows: Iterable[Sequence[object]]) -> int:
        return self._connection.executemany(sql, rows).rowcount

    def insert_rows(self, sql: str, rows: Sequence[Row]) -> int:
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

    def list_result_columns(self) -> list[str]:
        return [column[0] for column in self._cursor.description]

    def find_copy(self, table: str) -> str | None:
        return None

    def verify_structure(self, table: str | None) -> None:
        # The cache can hold a page that the disk has damaged since.
        self.query("PRAGMA shrink_memory")
        if (problem := self.query(f"PRAGMA integrity_check({table or 1})")[0][0]) != "ok":
            raise MalformedFileError(self._path, self._inode, " ".join(problem.split()[:20]))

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
    """The damage of a file that `is_cache` is not repaired, and its writers are not resumed."""

    def __init__(self, path: Path, is_cache: bool = False) -> None:
        self._path = path.resolve()
        self._is_cache = is_cache
        # Since when every attempt has failed, which can span transactions with short timeouts.
        self._blocked_time: float | None = None
        self._connection: sqlite3.Connection | None = None
        self._pending_pragmas: list[str] = []
        self._inode = 0
        self._is_interrupted = False

    def run_transaction(self, mode: Mode, function: Callable[[Transaction], _Result]) -> _Result:
        self._is_interrupted = False
        while True:
            blocked_time, self._blocked_time = self._blocked_time, None
            try:
                return self._attempt_transaction(mode, function)
            except OSError as error:
                self._blocked_time = self._release_lock_holder(blocked_time)
                if self._is_interrupted or not isinstance(error, BlockingIOError):
                    raise StoreUnavailableError(f"SQLite file {self._path}: {error}") from error
            except sqlite3.OperationalError as error:
                # An error that Python's module raises itself has no name.
                error_name = getattr(error, "sqlite_errorname", "SQLITE_ERROR")
                # The WAL is shorter than its index says.
                if error_name == "SQLITE_IOERR_SHORT_READ" and not self._is_cache:
                    raise MalformedFileError(self._path, self._inode, error) from error
                if error_name == "SQLITE_ERROR":
                    raise StoreError(f"SQLite file {self._path}: {error}") from error
                is_busy = error_name.startswith("SQLITE_BUSY")
                if self._is_interrupted or not is_busy:
                    raise StoreUnavailableError(f"SQLite file {self._path}: {error}") from error
            except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
                # SQLite's message can quote a damaged schema.
                if (
                    type(error) in (sqlite3.DatabaseError, UnicodeDecodeError)
                    and not self._is_cache
                ):
                    self.close()
                    raise MalformedFileError(self._path, self._inode, error) from error
                raise StoreError(f"SQLite file {self._path}: {error}") from error
            # SQLite's own busy handler backs off to 100 ms, which would dominate a run's latency.
            time.sleep(_LOCK_POLL_SECONDS)

    def interrupt(self) -> None:
        self._is_interrupted = True
        if connection := self._connection:
            with contextlib.suppress(sqlite3.ProgrammingError):
                connection.interrupt()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _release_lock_holder(self, blocked_time: float | None) -> float:
        """Act once in `_STOPPED_WRITER_SECONDS`, and return the start of the current interval."""
        if blocked_time is not None and not self._is_cache:
            if time.monotonic() - blocked_time < _STOPPED_WRITER_SECONDS:
                return blocked_time
            release_stopped_writers(get_lock_path(self._path))
        return time.monotonic()

    def _attempt_transaction(
        self, mode: Mode, function: Callable[[Transaction], _Result]
    ) -> _Result:
        # Connecting writes the header of a new file, which must precede the lock file.
        connection = self._connect()
        with lock_writers(self._path) if mode is Mode.WRITE else contextlib.nullcontext():
            # The file cannot be replaced while this lock is held.
            connection = self._connect() if mode is Mode.WRITE else connection
            connection.execute("BEGIN IMMEDIATE" if mode is Mode.WRITE else "BEGIN")
            with connection:
                return function(SqliteTransaction(connection, self._path, self._inode))

    def _connect(self) -> sqlite3.Connection:
        if not self._is_cache and not self._path.exists():
            self._path.touch(mode=0o600)
        status = None if self._is_cache else self._path.stat()
        if status and status.st_ino != self._inode:
            self.close()
            self._inode = status.st_ino
        if self._connection is None:
            # SQLite would take the file for a new one, and delete its WAL.
            if status and status.st_size < HEADER_BYTES and get_lock_path(self._path).exists():
                raise sqlite3.DatabaseError("the file is truncated")
            self._connection, self._pending_pragmas = connect_to_file(self._path), list(_PRAGMAS)
        # A pragma can find the file locked.
        while self._pending_pragmas:
            self._connection.execute(f"PRAGMA {self._pending_pragmas[0]}")
            del self._pending_pragmas[0]
        return self._connection


def connect_to_file(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, timeout=0, isolation_level=None, check_same_thread=False)
    # Damaged text must reach the checksum of its row, and not fail the whole query.
    connection.text_factory = lambda content: content.decode(errors="replace")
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
