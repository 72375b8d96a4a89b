"""Damage to the WAL of a SQLite store, killed or running, loses no confirmed write."""

import contextlib
import os
import re
import shutil
import sqlite3

import pytest

from retrycheck.service.storage import runs
from retrycheck.service.storage.blobs import insert_blobs
from retrycheck.service.storage.migrations import migrate_schema
from tests.support.stores import LoggedStore, create_blobs

BLOCK_BYTES = 4096


def open_store(path):
    """No scrub precedes the first request."""
    return contextlib.closing(LoggedStore(f"sqlite:{path}"))


def copy_files(source, target):
    """The copy of an open store is what a kill would leave."""
    shutil.copytree(f"{source}-log", f"{target}-log")
    for suffix in ("", "-wal", "-lock"):
        shutil.copy(f"{source}{suffix}", target.parent)
    return target


def checkpoint_wal(path, mode):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        assert connection.execute(f"PRAGMA wal_checkpoint({mode})").fetchone()[0] == 0


@pytest.fixture
def killed_store(tmp_path):
    """Return its path and its runs. The WAL has stale frames behind the current ones."""
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        run_ids = [store.finish_run([b"report"]) for _ in range(4)]
        checkpoint_wal(path, "RESTART")
        run_ids += [store.finish_run([b"report"]) for _ in range(2)]
        return copy_files(path, tmp_path / "killed" / "store"), run_ids


def edit_file(path, suffix, edit):
    file = path.with_name(path.name + suffix)
    file.write_bytes(edit(file.read_bytes()))


def zero_block(offset):
    return lambda content: content[:offset] + bytes(BLOCK_BYTES) + content[offset + BLOCK_BYTES :]


def flip_bit(offset):
    return lambda content: content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]


def assert_has_runs(path, run_ids):
    with open_store(path) as store:
        listed_runs = store.read(runs.list_runs, runs.RunFilter(), 100)
        assert sorted(run.id for run in listed_runs) == sorted(run_ids)
        assert {store.read_report(run_id) for run_id in run_ids} == {b"report"}


@pytest.mark.parametrize("damage", [zero_block, flip_bit])
@pytest.mark.parametrize("offset", [0, 17, 40, 5 * BLOCK_BYTES, 40 * BLOCK_BYTES])
def test_damaged_wal_loses_no_run(killed_store, damage, offset):
    path, run_ids = killed_store
    edit_file(path, "-wal", damage(offset))
    assert_has_runs(path, run_ids)


@pytest.mark.parametrize("byte_count", [0, 20, 3 * BLOCK_BYTES])
def test_truncated_wal_loses_no_run(killed_store, byte_count):
    path, run_ids = killed_store
    edit_file(path, "-wal", lambda content: content[:byte_count])
    assert_has_runs(path, run_ids)


def test_wal_of_only_zeros_loses_no_run(killed_store):
    path, run_ids = killed_store
    edit_file(path, "-wal", lambda content: bytes(len(content)))
    assert_has_runs(path, run_ids)


def test_lost_write_of_the_header_loses_no_run(tmp_path):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        checkpoint_wal(path, "RESTART")
        old_block = (tmp_path / "store-wal").read_bytes()[:BLOCK_BYTES]
        run_id = store.finish_run([b"report"])
        path = copy_files(path, tmp_path / "killed" / "store")
    edit_file(path, "-wal", lambda content: old_block + content[BLOCK_BYTES:])
    assert_has_runs(path, [run_id])


@pytest.mark.parametrize("next_event", ["read", "checkpoint", "close"])
def test_damage_to_the_wal_of_a_running_server_loses_no_run(tmp_path, next_event):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        run_ids = [store.finish_run([b"report"]) for _ in range(2)]
        content = (tmp_path / "store-wal").read_bytes()
        with (tmp_path / "store-wal").open("r+b") as wal:
            for match in re.finditer(run_ids[1].encode(), content):
                os.pwrite(wal.fileno(), bytes(BLOCK_BYTES), match.start() - BLOCK_BYTES + 32)
        if next_event == "read":
            assert store.read_report(run_ids[1]) == b"report"
        elif next_event == "checkpoint":
            store.write(insert_blobs, create_blobs([os.urandom(5 * 2**20)]), True)
            assert path.stat().st_size > 5 * 2**20
    assert_has_runs(path, run_ids)
