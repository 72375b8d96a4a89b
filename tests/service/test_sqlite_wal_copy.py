"""Damage to the WAL of a killed SQLite store loses no confirmed write."""

import contextlib
import os
import re
import shutil
import sqlite3

import pytest

from retrycheck.service.storage.blobs import insert_blobs
from retrycheck.service.storage.migrations import migrate_schema
from retrycheck.service.storage.transactions import StoreError
from tests.support.stores import Store, create_blobs

SUFFIXES = ("", "-wal", "-wal-copy", "-lock")
BLOCK_BYTES = 4096


def open_store(path):
    return contextlib.closing(Store(f"sqlite:{path}"))


def copy_files(source, target):
    """The copy of an open store is what a kill would leave."""
    target.parent.mkdir()
    for path in source.parent.iterdir():
        if path.name.removeprefix(source.name) in SUFFIXES:
            shutil.copy(path, target.parent)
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
        assert sorted(store.query("SELECT id FROM runs")) == sorted(zip(run_ids))
        assert {store.read_report(run_id) for run_id in run_ids} == {b"report"}


@pytest.mark.parametrize("suffix", ["-wal", "-wal-copy"])
@pytest.mark.parametrize("damage", [zero_block, flip_bit])
@pytest.mark.parametrize("offset", [0, 17, 40, 5 * BLOCK_BYTES, 40 * BLOCK_BYTES])
def test_damage_to_one_copy_loses_no_run(killed_store, suffix, damage, offset):
    path, run_ids = killed_store
    edit_file(path, suffix, damage(offset))
    assert_has_runs(path, run_ids)


@pytest.mark.parametrize("byte_count", [20, 3 * BLOCK_BYTES])
def test_truncated_wal_loses_no_run(killed_store, byte_count):
    path, run_ids = killed_store
    edit_file(path, "-wal", lambda content: content[:byte_count])
    assert_has_runs(path, run_ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a clean shutdown looks the same")
def test_empty_wal_loses_no_run(killed_store):
    test_truncated_wal_loses_no_run(killed_store, 0)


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


@pytest.mark.parametrize("has_empty_transaction", [False, True])
def test_aborted_commit_does_not_end_the_copy(tmp_path, has_empty_transaction):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        store.count_rows("runs")
        # A writer that dies in its fsync leaves valid frames, which the WAL's index lacks.
        other_path = copy_files(path, tmp_path / "other" / "store")
        with contextlib.closing(sqlite3.connect(other_path, isolation_level=None)) as connection:
            connection.execute("CREATE TABLE aborted AS SELECT zeroblob(1000000)")
            shutil.copy(f"{other_path}-wal", tmp_path)
        if has_empty_transaction:
            store.count_rows("runs")
        run_ids = [store.finish_run([b"report"]) for _ in range(2)]
        path = copy_files(path, tmp_path / "killed" / "store")
    edit_file(path, "-wal", lambda content: flip_bit(content.index(run_ids[1].encode()))(content))
    assert_has_runs(path, run_ids)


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


def test_damaged_header_of_a_running_server_is_repaired_by_its_next_write(tmp_path):
    with open_store(tmp_path / "store") as store:
        store.write(migrate_schema)
        with (tmp_path / "store-wal").open("r+b") as wal:
            os.pwrite(wal.fileno(), bytes(4), 24)
        store.count_rows("runs")
        headers = [(tmp_path / name).read_bytes()[:32] for name in ("store-wal", "store-wal-copy")]
        assert headers[0] == headers[1]


def test_commit_without_space_for_its_copy_moves_into_the_database(tmp_path, monkeypatch):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        monkeypatch.setattr(
            "retrycheck.service.storage.sqlite_wal_copy._open_copy",
            lambda _: open("/dev/full", "r+b"),  # noqa: SIM115
        )
        run_id = store.finish_run([b"report"])
        assert (tmp_path / "store-wal").stat().st_size == 0
    assert_has_runs(path, [run_id])


def test_damaged_copy_is_written_again(killed_store, tmp_path):
    path, run_ids = killed_store
    edit_file(path, "-wal-copy", zero_block(5 * BLOCK_BYTES))
    with open_store(path) as store:
        run_ids.append(store.finish_run([b"report"]))
        path = copy_files(path, tmp_path / "killed again" / "store")
    edit_file(path, "-wal", zero_block(5 * BLOCK_BYTES))
    assert_has_runs(path, run_ids)


def test_frame_that_is_damaged_in_both_copies_is_reported(killed_store):
    path, _ = killed_store
    edit_file(path, "-wal", flip_bit(100))
    edit_file(path, "-wal-copy", flip_bit(200))
    with open_store(path) as store, pytest.raises(StoreError, match="damaged in both copies"):
        store.count_rows("runs")


def test_copy_of_an_earlier_wal_undoes_no_commit(killed_store, tmp_path):
    path, run_ids = killed_store
    # A server of an earlier release writes no copy.
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        checkpoint_wal(path, "RESTART")
        connection.execute("DELETE FROM runs WHERE id = ?", [run_ids.pop()])
        path = copy_files(path, tmp_path / "killed again" / "store")
    assert_has_runs(path, run_ids)
