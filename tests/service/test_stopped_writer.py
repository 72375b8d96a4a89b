"""A process that SIGSTOP or Ctrl-Z stops in a SQLite transaction keeps the writers' lock."""

import contextlib
import subprocess
import sys

import psutil
import pytest

from retrycheck.service.storage.sqlite import get_lock_path
from retrycheck.service.storage.sqlite_lock_holders import release_stopped_writers
from tests.support.cluster import wait_until
from tests.support.stores import Store

STOP_IN_TRANSACTION = """
import pathlib, signal, sys
from retrycheck.service.storage.sqlite import Mode, SqliteSession

def create_table(transaction):
    transaction.query("CREATE TABLE numbers (number)")
    signal.raise_signal(signal.SIGSTOP)

SqliteSession(pathlib.Path(sys.argv[-1])).run_transaction(Mode.WRITE, create_table)
"""


@contextlib.contextmanager
def start_stopped_writer(*arguments):
    with subprocess.Popen([sys.executable, "-c", STOP_IN_TRANSACTION, *arguments]) as child:
        try:
            process = psutil.Process(child.pid)
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
            yield process
        finally:
            child.kill()


def test_stopped_server_is_resumed_and_both_transactions_commit(tmp_path):
    path = tmp_path / "store"
    with (
        start_stopped_writer("server", path),
        contextlib.closing(Store(f"sqlite:{path}", timeout_seconds=60)) as store,
    ):
        store.write(lambda transaction: transaction.query("INSERT INTO numbers VALUES (1)"))
        assert store.query("SELECT number FROM numbers") == [(1,)]


def test_stopped_admin_command_is_ended_without_its_commit(tmp_path):
    path = tmp_path / "store"
    with (
        start_stopped_writer("admin", "create-token", "server", path),
        contextlib.closing(Store(f"sqlite:{path}", timeout_seconds=60)) as store,
    ):
        assert store.query("SELECT name FROM sqlite_master") == []


@pytest.mark.parametrize(
    ("command", "file_name"), [("check", "store"), ("admin", "other"), ("server", "other")]
)
def test_other_command_and_server_of_another_store_stay_stopped(tmp_path, command, file_name):
    with start_stopped_writer(*command.split(), tmp_path / file_name) as process:
        release_stopped_writers(get_lock_path(tmp_path / "store"))
        assert process.status() == psutil.STATUS_STOPPED
