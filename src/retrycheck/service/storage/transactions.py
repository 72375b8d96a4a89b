"""What the two SQL dialects offer: sessions, transactions, their modes and their errors."""

import enum
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple, Protocol, TypeVar

Row = tuple[Any, ...]
_Result = TypeVar("_Result")


class StoreError(Exception):
    """The store is misconfigured or holds invalid data. A retry does not help."""


class StoreUnavailableError(StoreError):
    """The transaction was not confirmed. It may still have committed, so retry idempotently."""


class RolledBackError(StoreUnavailableError):
    """The transaction certainly did not commit, and an immediate retry is likely to succeed."""


class DataLossError(StoreUnavailableError):
    """The store lacks confirmed writes, of which no copy is at hand. The message names them."""


class RepairNeededError(StoreUnavailableError):
    """The transaction did not commit. It can succeed after `TransactionGuard.repair_store`."""


class MalformedFileError(RepairNeededError):
    """SQLite has found damage in the file with `inode`."""

    def __init__(self, path: Path, inode: int, reason: object) -> None:
        super().__init__(f"SQLite file {path} is malformed: {reason}")
        self.path = path
        self.inode = inode


class DamagedDataError(StoreError):
    """Stored data is absent although a row refers to it, or does not match its checksum."""


class DialectStatement(NamedTuple):
    """A DDL statement for which the dialects have no common form."""

    sqlite: str
    postgres: str


class Mode(enum.Enum):
    """What a transaction guarantees about the rows that it read and wrote."""

    WRITE = "all that it read or wrote is durable when it returns"
    READ = "all that it read is durable when it returns"
    UNCONFIRMED = "what it read can be stale, or lost in a failover"
    SNAPSHOT = "like READ, and all statements see one state"


class Transaction(Protocol):
    """Statements use `?` for a parameter. Isolation is at least READ COMMITTED.

    `skip_locked_clause` makes a `SELECT` lock its rows, and omit those that others have locked.
    `instance_columns` selects the origin and the start of the store. For SQLite, the origin is the
    file and the start is empty.
    `can_hide_rows` is true if a page of zeros reads as one without rows.
    """

    dialect: Literal["sqlite", "postgres"]
    skip_locked_clause: str
    instance_columns: str
    can_hide_rows: bool

    def query(self, sql: str, *parameters: object) -> list[Row]:
        """Run one statement and return its rows, if it has any."""

    def query_keys(self, sql: str, keys: Sequence[object], *parameters: object) -> list[Row]:
        """Like `query`, for a statement with `IN {keys}` after all of its `parameters`."""

    def execute_many(self, sql: str, rows: Iterable[Sequence[object]]) -> int:
        """Run `sql` with each of `rows`, in one round trip. Return the number of changed rows."""

    def insert_rows(self, sql: str, rows: Sequence[Row]) -> int:
        """Run `INSERT ... {rows} ...` with few statements, and return the number of new rows."""

    def iter_row_batches(self, sql: str, row_count: int) -> Iterator[list[Row]]:
        """Run one query, and yield at most `row_count` of its rows at a time."""

    def list_columns(self, table: str) -> list[str]: ...

    def list_result_columns(self) -> list[str]:
        """Return the names of the columns of the last `query`."""

    def find_copy(self, table: str) -> str | None:
        """Return the name of the copy of `table`, if the store has one with all its columns."""

    def verify_structure(self, table: str | None) -> None:
        """Raise `MalformedFileError` if `table`, or any, is damaged in a SQLite file."""

    def get_time(self) -> float:
        """Return the seconds since the Unix epoch, by the clock of the store."""

    def set_idle_timeout(self, seconds: int) -> None:
        """Let this transaction pause for `seconds` between statements, or without limit for 0."""

    def lock_tables(self, tables: Iterable[str]) -> None:
        """Exclude other writers of `tables` until this transaction ends."""

    def lock_schema(self) -> None:
        """Exclude other migrations, restores and repairs until this transaction ends."""

    def define_schema(self, sql: str | DialectStatement) -> None:
        """Run one DDL statement that uses the types BLOB, BIGINT, TEXT and DOUBLE PRECISION."""


class Session(Protocol):
    """One connection, used by one thread at a time. It connects, and reconnects, when needed."""

    def run_transaction(self, mode: Mode, function: Callable[[Transaction], _Result]) -> _Result:
        """Commit if `function` returns, and roll back if it raises."""

    def interrupt(self) -> None:
        """From another thread, make the current transaction fail soon."""

    def close(self) -> None: ...


class TransactionGuard(Protocol):
    """The acknowledgement log of a `Database`."""

    def get_lasting_loss(self) -> str | None:
        """Return the message of the `DataLossError` that a transaction would raise."""

    def get_write_error(self) -> str | None:
        """Return why no record can be written, if that is so."""

    def is_checking(self) -> bool:
        """Return whether transactions wait for a comparison of the store with the logs."""

    def run_transaction(
        self, session: Session, mode: Mode, function: Callable[[Transaction], _Result]
    ) -> _Result: ...

    def start_repair(self, error: RepairNeededError) -> Awaitable[None]: ...

    async def repair_store(self, error: RepairNeededError) -> None: ...

    async def synchronize(self) -> None:
        """Make this process remember each record that the store has, even one in doubt."""

    async def wait_for_scrub(self, subject: object) -> None:
        """Return once no log can restore more of the absent or damaged `subject`."""

    def generate_run_id(self) -> str: ...

    async def has_issued_run(self, run_id: str) -> bool: ...
