"""No connection can commit during another's checkpoint, which SQLite's WAL-reset bug needs."""

import contextlib
import functools
import sqlite3
import threading

import pytest

from retrycheck.service.storage.sqlite import SqliteSession
from retrycheck.service.storage.transactions import Mode, StoreUnavailableError


def test_second_writer_waits_until_the_commit_of_the_first_has_returned(tmp_path, monkeypatch):
    path, link = tmp_path / "store", tmp_path / "link"
    link.symlink_to(path)
    first, second = SqliteSession(path), SqliteSession(link)

    def run_statement(session, mode, sql):
        return session.run_transaction(mode, lambda transaction: transaction.query(sql))

    class SlowCheckpointConnection(sqlite3.Connection):
        def __exit__(self, *exception):
            # SQLite has released its own write lock here, as it has during a checkpoint.
            super().__exit__(*exception)
            monkeypatch.undo()
            assert run_statement(second, Mode.READ, "SELECT * FROM numbers") == []
            threading.Timer(1, second.interrupt).start()
            with pytest.raises(StoreUnavailableError):
                run_statement(second, Mode.WRITE, "INSERT INTO numbers VALUES (1)")

    connect = functools.partial(sqlite3.connect, factory=SlowCheckpointConnection)
    monkeypatch.setattr(sqlite3, "connect", connect)
    with contextlib.closing(first), contextlib.closing(second):
        run_statement(first, Mode.WRITE, "CREATE TABLE numbers (number)")
        assert run_statement(second, Mode.WRITE, "INSERT INTO numbers VALUES (2) RETURNING 2")
        assert run_statement(second, Mode.READ, "SELECT * FROM numbers") == [(2,)]


@pytest.mark.xfail(strict=True, raises=StoreUnavailableError, reason="it keeps the file's lock")
def test_writer_that_is_paused_in_its_transaction_does_not_block_another(tmp_path):
    paused, other = SqliteSession(tmp_path / "store"), SqliteSession(tmp_path / "store")

    def write_from_other_session(_):
        threading.Timer(8, other.interrupt).start()
        other.run_transaction(Mode.WRITE, lambda each: each.query("CREATE TABLE numbers (number)"))

    with contextlib.closing(paused), contextlib.closing(other):
        paused.run_transaction(Mode.WRITE, write_from_other_session)
