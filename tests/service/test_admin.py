"""`admin` as a process on a SQLite store, without servers."""

import contextlib
import sqlite3
import subprocess

import psutil
import pytest

from retrycheck.service.storage.migrations import migrate_schema
from tests.support.cluster import COMMAND, run_command, wait_until
from tests.support.stores import Store


@pytest.fixture
def source(tmp_path):
    """The option for a store, and the identifier of its run."""
    with contextlib.closing(Store(f"sqlite:{tmp_path / 'store'}")) as store:
        store.write(migrate_schema)
        return f"--store={store.url}", store.finish_run([b"report"])


def test_backup_removes_its_temporary_file_after_sigterm(source, tmp_path):
    (directory := tmp_path / "backups").mkdir()
    with contextlib.closing(sqlite3.connect(tmp_path / "store")) as connection:
        connection.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE")
        process = subprocess.Popen([*COMMAND, "admin", "backup", directory / "backup", source[0]])
        wait_until(lambda: list(directory.iterdir()))
        # The store is opened after the temporary file.
        wait_until(
            lambda: any(f.path.endswith("/store") for f in psutil.Process(process.pid).open_files())
        )
        process.terminate()
        assert process.wait(120) != 0
    assert list(directory.iterdir()) == []


def test_restore_reads_a_pipe(source, tmp_path):
    option, run_id = source
    assert run_command("admin", "backup", tmp_path / "backup", option).returncode == 0
    url, content = f"sqlite:{tmp_path / 'copy'}", (tmp_path / "backup").read_bytes()
    results = [
        run_command("admin", "restore", "/dev/stdin", f"--store={url}", input=piped)
        for piped in (content[:-1], content)
    ]
    assert [result.returncode for result in results] == [2, 0]
    with contextlib.closing(Store(url)) as copy:
        assert copy.read_report(run_id) == b"report"


def test_data_directory_excludes_the_store_option_and_overrides_its_variable(source, tmp_path):
    (directory := tmp_path / "cluster").mkdir()
    arguments = ("admin", "create-token", "alice", f"--data-dir={directory}")
    result = run_command(*arguments, source[0])
    assert (result.returncode, b"not allowed with" in result.stderr) == (2, True)
    assert run_command(*arguments, environment={"RETRYCHECK_STORE": "invalid"}).returncode == 0
