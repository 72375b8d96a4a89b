"""A SQLite file with a damaged page is built again from its readable rows and the log."""

import asyncio
import contextlib
import io
import re
import shutil
import sqlite3
import struct
from pathlib import Path

import pytest

from retrycheck.pipeline.entries import create_entry, verify_entry
from retrycheck.service.storage import blobs, projects, runs, tokens
from retrycheck.service.storage.backup import restore_backup, write_backup
from retrycheck.service.storage.migrations import MIGRATIONS, get_schema_version, migrate_schema
from retrycheck.service.storage.results import SqlResultCache
from retrycheck.service.storage.transactions import Mode, StoreError
from tests.support.stores import (
    LoggedStore,
    Store,
    count_backup_rows,
    create_blobs,
    create_run,
    publish_project,
    try_first_publication,
)

TABLES = ("runs", "blobs", "report_pages", "tokens", "schema_migrations")
INDEX_LEAF_PAGE_TYPE = 10
MIGRATION_TREES = ("schema_migrations", "sqlite_autoindex_schema_migrations_1")


@contextlib.contextmanager
def open_store(path, is_scrubbed=True):
    """A server starts with a scrub. Without one, the damage is as new as on a running server."""
    with contextlib.closing(LoggedStore(f"sqlite:{path}")) as store:
        yield store.run_maintenance() if is_scrubbed else store


def save_files(path):
    """Return a function that undoes all later changes of the store `path` and of its log."""
    log_path = Path(f"{path}-log")
    contents = {file: file.read_bytes() for file in (path, *log_path.iterdir())}

    def restore_files():
        for file in log_path.iterdir():
            file.unlink()
        for file, content in contents.items():
            file.write_bytes(content)

    return restore_files


@pytest.fixture
def path(tmp_path):
    """A store of release 0.1.0, with later inserts and updates."""
    shutil.copy(Path(__file__).with_name("released_store") / "store.sqlite3", tmp_path / "store")
    with open_store(tmp_path / "store") as store:
        for lease in store.claim_runs():
            store.end_run(lease, store.build_outcome([b"resumed"]))
        store.finish_run([b"report"])
        store.write(tokens.insert_token, "token", "revoked")
        store.write(tokens.revoke_tokens, "revoked")
        store.query("DELETE FROM servers")
    return tmp_path / "store"


def find_root_offsets(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        query = "SELECT name, (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size"
        return dict(connection.execute(f"{query} WHERE rootpage > 0"))


def flip_bits(path, *offsets):
    content = bytearray(path.read_bytes())
    for offset in offsets:
        content[offset] ^= 1
    path.write_bytes(content)


def read_rows(store):
    return {row for table in TABLES for row in store.query(f"SELECT * FROM {table}")}


@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_damaged_root_of_any_table_or_index_loses_no_row(path, is_scrubbed):
    with open_store(path) as store:
        expected_rows = read_rows(store)
    restore_files = save_files(path)
    for name, offset in find_root_offsets(path).items():
        restore_files()
        flip_bits(path, offset)
        with open_store(path, is_scrubbed) as store:
            assert count_backup_rows(store), name
            assert read_rows(store) == expected_rows, name
            assert store.read_report(store.finish_run([b"new"])) == b"new", name


@pytest.mark.parametrize("name", ["runs", "blobs", "report_pages"])
@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_row_that_a_cell_count_hides_is_read_and_backed_up(tmp_path, name, is_scrubbed):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        run_id = store.finish_run([b"report"])
        row_count = count_backup_rows(store)
    offsets = find_root_offsets(path)
    flip_bits(path, offsets[name] + 4, offsets[f"sqlite_autoindex_{name}_1"] + 4)
    with open_store(path, is_scrubbed) as store:
        assert (count_backup_rows(store), store.read_report(run_id)) == (row_count, b"report")


def test_damaged_pin_flag_hides_no_blob(tmp_path):
    (blob,) = create_blobs([b"content"])
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        store.write(blobs.insert_blobs, [blob], True)
    content = bytearray(path.read_bytes())
    digest_offset = content.index(blob.digest, find_root_offsets(path)["blobs"])
    # The serial type 9, the integer 1, becomes 13, an empty text. 7 is the type of `created_at`.
    content[content.rindex(b"\x09\x07", 0, digest_offset)] ^= 4
    path.write_bytes(content)
    with open_store(path, is_scrubbed=False) as store:
        # A client is asked to upload it again, and a reader gets it.
        assert store.read(blobs.get_blob_states, [blob.digest]) == {}
        assert store.read(blobs.get_intact_frames, [blob.digest]) == {blob.digest: blob.frame}
    with open_store(path) as store:
        assert store.read(blobs.get_blob_states, [blob.digest]) == {blob.digest: (blob.size, True)}


@pytest.mark.parametrize("name", ["blobs", "report_pages"])
@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_blob_that_a_flipped_bit_turns_into_text_is_restored(tmp_path, name, is_scrubbed):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        run_id = store.finish_run([b"report"])
    content, start = path.read_bytes(), find_root_offsets(path)[name]
    (cell_count,) = struct.unpack_from(">H", content, start + 3)
    for cell in struct.unpack_from(f">{cell_count}H", content, start + 8):
        # After the size and the row ID comes the header, which ends with the last column's type.
        header_offset = start + cell + (2 if content[start + cell] < 128 else 3)
        flip_bits(path, header_offset + content[header_offset] - 1)
    with open_store(path, is_scrubbed) as store:
        assert store.read_report(run_id) == b"report"
        assert count_backup_rows(store)


def test_cached_result_of_another_type_is_corrupt(tmp_path):
    with contextlib.closing(Store(f"sqlite:{tmp_path / 'results.db'}", is_cache=True)) as store:
        store.write(migrate_schema)
        cache = SqlResultCache(store.database, should_wait=False)
        asyncio.run(cache.put_entries([create_entry(b"key", b"facts", b"result")]))
        store.query("UPDATE cached_results SET result = CAST(result AS TEXT)")
        assert list(map(verify_entry, asyncio.run(cache.get_entries([b"key"])))) == [None]
        assert count_backup_rows(store) == 0


def zero_last_sector(path, name):
    with path.open("r+b") as file:
        file.seek(find_root_offsets(path)[name] + 4096 - 512)
        file.write(bytes(512))


def test_zeroed_sector_and_damaged_frame_reach_no_backup(tmp_path):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        run_id = store.finish_run([b"the report"])
    flip_bits(path, path.read_bytes().index(b"the report"))
    zero_last_sector(path, "runs")
    with (
        open_store(path) as store,
        contextlib.closing(Store(f"sqlite:{tmp_path / 'restored'}")) as restored,
    ):
        asyncio.run(store.database.run(Mode.SNAPSHOT, write_backup, file := io.BytesIO()))
        restored.write(restore_backup, file)
        assert store.read_report(run_id) == restored.read_report(run_id) == b"the report"


@pytest.mark.parametrize("is_restarted", [True, False])
def test_zeroed_sector_of_an_index_keeps_an_idempotency_key(tmp_path, is_restarted):
    with open_store(path := tmp_path / "store") as store:
        store.admit_run(run := create_run())
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        zero_last_sector(path, "sqlite_autoindex_runs_2")
        with open_store(path) if is_restarted else contextlib.nullcontext(store) as successor:
            assert not successor.admit_run(run._replace(id="new")).is_new


def collect_replies(store, new_runs):
    """The changes come first, so that no query has found the damage for them."""
    return [
        store.write(runs.cancel_run, new_runs[-1].id, "alice").status,
        store.write(tokens.revoke_tokens, "alice"),
        [store.admit_run(run._replace(id="retry")) for run in new_runs],
        store.read(runs.list_runs, runs.RunFilter(), 100),
        store.read(runs.list_runs, runs.RunFilter("p", labels=[("project", "p")]), 100),
        store.read(projects.get_project, "p"),
        store.read(projects.get_heads, ["p"]),
        store.read_report(new_runs[0].id),
        sorted(lease.fence.run_id for lease in store.claim_runs()),
        store.read(get_schema_version),
    ]


@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_zeros_in_any_sector_of_a_table_or_an_index_change_no_reply(tmp_path, is_scrubbed):
    new_runs = [create_run() for _ in range(6)]
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        store.write(tokens.insert_token, "token", "alice")
        for run in new_runs[:3]:
            store.finish_run([b"report"], run)
        for run in new_runs[3:]:
            store.admit_run(run)
        publish_project(store, "p")
        pages = store.query("SELECT pgoffset, name FROM dbstat WHERE name NOT GLOB 'sqlite_[ms]*'")
    content, restore_files = path.read_bytes(), save_files(path)
    with open_store(path) as store:
        expected_replies = collect_replies(store, new_runs)
    sectors = [(name, start + offset) for start, name in pages for offset in range(0, 4096, 512)]
    for name, offset in sectors:
        if any(content[offset : offset + 512]):
            restore_files()
            path.write_bytes(content[:offset] + bytes(512) + content[offset + 512 :])
            with open_store(path, is_scrubbed) as store:
                assert collect_replies(store, new_runs) == expected_replies, (name, offset)


@pytest.mark.parametrize("value", [struct.pack(">d", 1234.5), b"publish:a/b", b'"project":"p"'])
@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_flipped_bit_in_any_instance_of_a_value_changes_no_reply(tmp_path, value, is_scrubbed):
    def read_values(store):
        return store.read(tokens.list_tokens), store.read(runs.list_runs, runs.RunFilter(), 10)

    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        store.write(tokens.insert_token, "token", "alice", ["publish:a/b"], 1234.5)
        publish_project(store, "p")
        expected_values = read_values(store)
    content, restore_files = path.read_bytes(), save_files(path)
    assert value in content
    for match in re.finditer(re.escape(value), content):
        restore_files()
        flip_bits(path, match.start() + 2)
        with open_store(path, is_scrubbed) as store:
            assert read_values(store) == expected_values
            assert count_backup_rows(store)
            assert read_values(store) == expected_values


def list_index_row_id_offsets(path):
    """Return the name of the index and the offset of the row ID, for each entry of each index."""
    content = path.read_bytes()
    offsets = []
    for name, start in find_root_offsets(path).items():
        page_type, _, cell_count = struct.unpack_from(">BHH", content, start)
        if page_type == INDEX_LEAF_PAGE_TYPE:
            for cell in struct.unpack_from(f">{cell_count}H", content, start + 8):
                first, second = content[start + cell : start + cell + 2]
                size = first if first < 128 else (first - 128) * 128 + second + 1
                offsets.append((name, start + cell + size))
    return offsets


@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_index_entry_that_points_to_another_row_changes_no_row(tmp_path, monkeypatch, is_scrubbed):
    monkeypatch.setattr("time.time", lambda: 1000.0)
    new_runs = [create_run() for _ in range(5)]
    uploads = create_blobs([b"first", b"second", b"third", b"fourth"])

    def end_runs(store):
        for lease in sorted(store.claim_runs(), key=lambda lease: lease.fence.run_id):
            store.end_run(lease, store.build_outcome([lease.fence.run_id.encode()]))

    def change_rows(store):
        store.write(blobs.insert_blobs, uploads[1:2], True)
        store.write(blobs.delete_unpinned_blobs, 2000.0)
        for name in ("bob", "carol"):
            store.write(tokens.insert_token, name, name, [f"publish:{name}/*"])
        store.write(runs.cancel_run, new_runs[2].id, "alice")
        end_runs(store)
        assert count_backup_rows(store)
        if not is_scrubbed:
            # Before the backup found the damage, it can have delayed a run or an eviction.
            end_runs(store)
            store.write(blobs.delete_unpinned_blobs, 2000.0)
        return read_rows(store)

    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        for name in ("alice", "bob", "carol"):
            store.write(tokens.insert_token, name, name)
        for index, blob in enumerate(uploads):
            store.write(blobs.insert_blobs, [blob], index == 0)
        for run in new_runs[:2]:
            store.finish_run([b"report"], run)
        for run in new_runs[2:]:
            store.admit_run(run)
    restore_files, offsets = save_files(path), list_index_row_id_offsets(path)
    with open_store(path) as store:
        expected_rows = change_rows(store)
    assert len(offsets) > 50
    for name, offset in offsets:
        restore_files()
        flip_bits(path, offset)
        with open_store(path, is_scrubbed) as store:
            assert change_rows(store) == expected_rows, (name, offset)


def test_cleared_bit_in_a_cell_count_repeats_no_migration(path):
    offsets = find_root_offsets(path)
    flip_bits(path, *(offset + 4 for name, offset in offsets.items() if name in MIGRATION_TREES))
    with open_store(path) as store:
        assert store.write(migrate_schema) == len(MIGRATIONS)


def test_hidden_head_is_not_replaced_by_a_first_publication(tmp_path):
    with open_store(path := tmp_path / "store") as store:
        store.write(migrate_schema)
        publish_project(store, "p")
        heads = store.read(projects.get_heads, ["p"])
    zero_last_sector(path, "sqlite_autoindex_projects_1")
    with open_store(path) as store:
        assert not try_first_publication(store, "p")
        assert store.read(projects.get_heads, ["p"]) == heads


def test_open_connection_of_another_server_sees_the_rebuilt_file(path):
    flip_bits(path, find_root_offsets(path)["runs"])
    with open_store(path, False) as first, open_store(path, False) as second:
        assert second.count_rows("tokens") == 2
        run_ids = [store.finish_run([b"new"]) for store in (first, second)]
        assert [first.read_report(run_id) for run_id in run_ids] == [b"new", b"new"]
        assert second.query("PRAGMA integrity_check") == [("ok",)]
        assert second.query("PRAGMA journal_mode") == [("wal",)]


DAMAGES = [
    pytest.param(lambda content: b"", id="empty file"),
    pytest.param(lambda content: content[:8192], id="two pages"),
    pytest.param(lambda content: bytes(len(content)), id="only zeros"),
    pytest.param(lambda content: bytes(100) + content[100:], id="header"),
    pytest.param(lambda content: content[:100] + b"\1" + content[101:], id="schema page"),
    pytest.param(lambda content: content.replace(b"TABLE runs", b"TABLD runs"), id="schema"),
]


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_damaged_schema_page_loses_no_row(path, damage, is_scrubbed):
    with open_store(path) as store:
        expected_runs = store.read(runs.list_runs, runs.RunFilter(), 100)
        expected_tokens = store.read(tokens.list_tokens)
    path.write_bytes(content := damage(path.read_bytes()))
    with open_store(path, is_scrubbed) as store:
        assert store.read(runs.list_runs, runs.RunFilter(), 100) == expected_runs
        assert store.read(tokens.list_tokens) == expected_tokens
    assert Path(f"{path}-damaged").read_bytes() == content


@pytest.mark.parametrize("damage", DAMAGES)
def test_file_that_cannot_be_repaired_is_reported_and_left_alone(path, damage):
    shutil.rmtree(f"{path}-log")
    path.write_bytes(content := damage(path.read_bytes()))
    with pytest.raises(StoreError, match="admin restore"), open_store(path):
        pass
    assert path.read_bytes() == content
    path.unlink()
    with open_store(path) as store:
        assert store.write(migrate_schema) == len(MIGRATIONS)
