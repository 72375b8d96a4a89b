"""Opens the store that a URL names."""

import sqlite3
from pathlib import Path

from retrycheck.service.storage.database import TRANSACTION_TIMEOUT_SECONDS, Database
from retrycheck.service.storage.sqlite import SqliteSession, get_lock_path
from retrycheck.service.storage.transactions import StoreError

STORE_VARIABLE = "RETRYCHECK_STORE"
SQLITE_PREFIX = "sqlite:"
# The first version with RETURNING.
_MIN_SQLITE_VERSION = (3, 35)
_POSTGRES_PREFIXES = ("postgresql://", "postgres://")


def open_database(
    url: str,
    thread_count: int = 1,
    timeout_seconds: float | None = TRANSACTION_TIMEOUT_SECONDS,
    is_cache: bool = False,
) -> Database:
    """Return a pool of at most `2 * thread_count` connections, which are opened on first use.

    A SQLite file that `is_cache` is not repaired.
    """
    if url.startswith(SQLITE_PREFIX):
        if sqlite3.sqlite_version_info < _MIN_SQLITE_VERSION:
            raise StoreError(f"Python has SQLite {sqlite3.sqlite_version}, but 3.35 is required")
        path = Path(url.removeprefix(SQLITE_PREFIX))
        if not path.parent.is_dir() or path.is_dir():
            raise StoreError(f"{url} does not name a file in an existing directory")
        # SQLite would create the file readable by everyone, and it holds the users' models.
        if not path.exists():
            get_lock_path(path).unlink(missing_ok=True)
            path.touch(mode=0o600)
        return Database(
            lambda: SqliteSession(path, is_cache),
            1,
            thread_count,
            timeout_seconds,
            str(path.resolve()),
        )
    if url.startswith(_POSTGRES_PREFIXES):
        # A server on SQLite does not pay for importing psycopg.
        from retrycheck.service.storage.postgres import PostgresSession

        return Database(
            lambda: PostgresSession(url), thread_count, thread_count, timeout_seconds, url
        )
    raise StoreError("the store URL must be sqlite:PATH or postgresql://HOST[,HOST...]/DATABASE")
