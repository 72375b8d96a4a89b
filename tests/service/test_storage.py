"""Migrations, the result cache, search registers and backups, on both dialects."""

import asyncio
import contextlib
import io
import random
import time

import pytest

from retrycheck.cluster.partitioned.store import NO_EPOCH
from retrycheck.files import MAX_FILE_BYTES
from retrycheck.pipeline.interfaces import CacheEntry
from retrycheck.schema.options import RunOptions
from retrycheck.service.maintenance import clean_store
from retrycheck.service.storage import backup, blobs, migrations, projects, runs, tokens
from retrycheck.service.storage.backup import restore_backup, write_backup
from retrycheck.service.storage.postgres import PostgresSession
from retrycheck.service.storage.recent_models import find_recent_model
from retrycheck.service.storage.results import SqlResultCache, evict_entries
from retrycheck.service.storage.searches import SqlSearchStore
from retrycheck.service.storage.transactions import Mode, StoreError
from tests.support.stores import Store, count_backup_rows, create_blobs, create_run


def create_backup(store):
    file = io.BytesIO()
    asyncio.run(store.database.run(Mode.SNAPSHOT, write_backup, file))
    return file.getvalue()


def test_servers_that_start_together_migrate_once(store_url):
    async def migrate_concurrently(stores):
        calls = (store.database.run(Mode.WRITE, migrations.migrate_schema) for store in stores)
        return await asyncio.gather(*calls)

    with contextlib.ExitStack() as resources:
        stores = [resources.enter_context(contextlib.closing(Store(store_url))) for _ in range(4)]
        assert asyncio.run(migrate_concurrently(stores)) == [len(migrations.MIGRATIONS)] * 4


def test_later_migration_is_atomic_and_keeps_reports(store, monkeypatch):
    run_id = store.finish_run([b"report"])
    released = migrations.MIGRATIONS
    addition = "ALTER TABLE runs ADD COLUMN label TEXT"
    monkeypatch.setattr(migrations, "MIGRATIONS", (*released, (addition, "NOT SQL")))
    with pytest.raises(StoreError):
        store.write(migrations.migrate_schema)
    monkeypatch.setattr(migrations, "MIGRATIONS", (*released, (addition,)))
    assert store.write(migrations.migrate_schema) == len(released) + 1
    monkeypatch.undo()
    assert store.write(migrations.migrate_schema) == len(released) + 1
    assert store.read_report(run_id) == b"report"
    assert store.read_report(store.finish_run([b"older release"])) == b"older release"
    with pytest.raises(StoreError, match="use the later release"):
        create_backup(store)


def test_recent_run_may_have_an_option_of_a_later_release(store):
    store.admit_run(create_run())
    store.query("UPDATE runs SET state = 'finished', options = ?", '{"use_proofs":true}')
    assert store.read(find_recent_model).options == RunOptions()


def test_recent_model_is_the_base_of_two_runs_and_no_entry_of_a_merge_queue(store):
    def finish_run(**details):
        run = create_run(details=runs.RunDetails(**details))
        store.finish_run([run.id.encode()], run)
        return run

    base = entry = finish_run()
    for _ in range(10):
        finish_run(base=base.id)
    for _ in range(4):
        entry = finish_run(base=entry.id)
    assert store.read(find_recent_model).manifest == base.files.manifest
    head = finish_run(base=base.id, is_publication=True)
    assert store.read(find_recent_model).manifest == head.files.manifest


def test_recent_model_is_the_newest_base_although_edits_of_another_finish_later(store):
    old_base, base = create_run(), create_run()
    edits = [create_run(details=runs.RunDetails(base=old_base.id)) for _ in range(2)]
    for run in (old_base, base, *edits):
        store.finish_run([run.id.encode()], run)
    assert store.read(find_recent_model).manifest == base.files.manifest


def test_cache_returns_the_first_stored_result(store):
    cache = SqlResultCache(store.database, should_wait=False)
    first, other_facts = CacheEntry(b"k", b"f", b"first"), CacheEntry(b"k", b"g", b"other")
    many = [CacheEntry(index.to_bytes(4), b"f", b"r") for index in range(6000)]
    assert asyncio.run(cache.put_entries([first, *many])) == [first, *many]
    stored = asyncio.run(cache.put_entries([other_facts, CacheEntry(b"k", b"f", b"second")]))
    assert stored == [other_facts, first]
    found = asyncio.run(cache.get_entries([b"k", b"k", b"absent", *(e.key for e in many)]))
    assert (len(found), set(found)) == (6002, {first, other_facts, *many})


def test_cache_replaces_an_entry_on_request(store):
    cache = SqlResultCache(store.database, should_wait=False)
    corrupt, repaired = CacheEntry(b"k", b"f", b"corrupt"), CacheEntry(b"k", b"f", b"repaired")
    asyncio.run(cache.put_entries([corrupt]))
    assert asyncio.run(cache.put_entries([repaired], should_replace=True)) == [repaired]
    assert asyncio.run(cache.get_entries([b"k"])) == [repaired]


def test_eviction_keeps_reports_and_recently_read_results(store):
    run_id = store.finish_run([b"report"])
    cache = SqlResultCache(store.database, should_wait=False)
    used, unused = CacheEntry(b"used", b"f", b"r"), CacheEntry(b"unused", b"f", b"r")
    asyncio.run(cache.put_entries([used, unused]))
    store.query("UPDATE cached_results SET used_day = used_day - 40")
    store.query("UPDATE blobs SET created_at = 0")
    asyncio.run(cache.get_entries([used.key]))
    asyncio.run(clean_store(store.database, cache_retention_days=30))
    assert asyncio.run(cache.get_entries([used.key, unused.key])) == [used]
    assert asyncio.run(evict_entries(store.database, 0)) == 1
    assert store.read_report(run_id) == b"report"


def test_search_register_is_fenced_by_its_epoch(store):
    async def exercise_register(searches):
        assert await searches.read_search(b"key") is None
        assert not await searches.write_search(b"key", 1, 2, b"absent")
        assert await searches.write_search(b"key", NO_EPOCH, 1, None)
        assert not await searches.write_search(b"key", NO_EPOCH, 1, b"duplicate")
        assert await searches.write_search(b"key", 1, 1, b"checkpoint")
        assert await searches.write_search(b"key", 1, 2, None)
        assert not await searches.write_search(b"key", 1, 1, b"stale")
        await clean_store(store.database, cache_retention_days=30)
        return await searches.read_search(b"key")

    search = asyncio.run(exercise_register(SqlSearchStore(store.database)))
    assert (search.epoch, search.checkpoint) == (2, b"checkpoint")
    store.query("UPDATE searches SET written_at = written_at - 4000")
    assert asyncio.run(SqlSearchStore(store.database).read_search(b"key")).age_seconds > 3999
    asyncio.run(clean_store(store.database, cache_retention_days=30))
    assert store.count_rows("searches") == 0


def test_backup_restores_through_the_other_dialect(store, postgres, tmp_path):
    chunks = [str(index).encode() for index in range(500)]
    finished_id, queued_id = store.finish_run(chunks), store.admit_run(create_run()).run.status.id
    store.write(tokens.insert_token, "token", "zoë")
    entries = [CacheEntry(b"key", index.to_bytes(2), b"r") for index in range(500)]
    asyncio.run(SqlResultCache(store.database, should_wait=False).put_entries(entries))
    content = create_backup(store)
    for url in (postgres.get_url(postgres.create_database()), f"sqlite:{tmp_path / 'copy'}"):
        with contextlib.closing(Store(url)) as copy:
            copy.write(restore_backup, io.BytesIO(content))
            assert copy.read_report(finished_id) == b"".join(chunks)
            assert copy.read(runs.get_run, queued_id) == store.read(runs.get_run, queued_id)
            assert copy.read(tokens.list_tokens) == store.read(tokens.list_tokens)
            assert copy.count_rows("cached_results") == len(entries)
            with pytest.raises(StoreError, match="already has runs"):
                copy.write(restore_backup, io.BytesIO(content))
            content = create_backup(copy)


def test_record_of_the_largest_files_fits_its_length(store, monkeypatch):
    """The length and the files are both scaled down by two bytes."""
    monkeypatch.setattr("retrycheck.service.storage.backup._LENGTH_BYTES", 2)
    contents = [random.Random(seed).randbytes(MAX_FILE_BYTES // 2**16) for seed in range(200)]
    store.write(blobs.insert_blobs, create_blobs(contents), True)
    assert count_backup_rows(store) == len(contents)


@pytest.mark.parametrize("common_count", [0, 2, 100])
def test_listing_does_not_depend_on_how_common_a_label_is(store, monkeypatch, common_count):
    monkeypatch.setattr(runs, "_COMMON_LABEL_RUN_COUNT", common_count)
    new_runs = [
        create_run(
            project="shop",
            component="ab"[index % 2],
            details=runs.RunDetails({"branch": "main", "third": str(index % 3)}),
        )
        for index in range(6)
    ]
    for run in new_runs:
        store.admit_run(run)

    def list_indexes(*members):
        statuses = store.read(runs.list_runs, runs.RunFilter(*members), 3)
        return [[run.id for run in new_runs].index(status.id) for status in statuses]

    assert list_indexes("shop", None, [("branch", "main")]) == [5, 4, 3]
    assert list_indexes(None, None, [("branch", "main"), ("third", "1")]) == [4, 1]
    assert list_indexes("shop", "a", [("third", "1"), ("branch", "main")]) == [4]
    assert list_indexes("shop", "b", [("branch", "main")], new_runs[5].id) == [3, 1]
    assert list_indexes("other", "b", [("third", "1")]) == []


def test_backup_keeps_projects_and_labels(store, tmp_path):
    run = create_run(project="freight", details=runs.RunDetails({"branch": "main"}))
    request = projects.PublicationRequest("alice", "key", b"digest", "freight", "orders", run.files)
    change = projects.HeadChange(projects.Head(), {"orders": None}, run)
    publication = store.write(projects.save_publication, request, change)
    with contextlib.closing(Store(f"sqlite:{tmp_path / 'copy'}")) as copy:
        copy.write(restore_backup, io.BytesIO(create_backup(store)))
        assert copy.read(projects.get_project, "freight") == store.read(
            projects.get_project, "freight"
        )
        assert copy.read(projects.find_publication, request) == publication
        run_filter = runs.RunFilter(labels=[("branch", "main")])
        assert copy.read(runs.list_runs, run_filter, 10) == [publication.run]


def test_damaged_backup_restores_nothing(store, tmp_path):
    with contextlib.closing(Store(f"sqlite:{tmp_path / 'source'}")) as source:
        source.write(migrations.migrate_schema)
        source.finish_run([str(index).encode() for index in range(5000)])
        content = create_backup(source)
    flipped = bytearray(content)
    flipped[len(content) // 2] ^= 1
    for damaged in (
        b"",
        b"not a backup",
        content[: len(content) // 2],
        content[:-1],
        bytes(flipped),
    ):
        with pytest.raises(StoreError, match="backup"):
            store.write(restore_backup, io.BytesIO(damaged))
        assert store.count_rows("blobs") == 0


def test_restore_from_a_slow_disk_outlasts_the_idle_timeout(store, postgres):
    class SlowFile(io.BytesIO):
        def read(self, size=-1):
            time.sleep(6 if self.tell() == 0 else 0)
            return super().read(size)

    run_id = store.finish_run([b"report"])
    url = postgres.get_url(postgres.create_database())
    with contextlib.closing(Store(url, timeout_seconds=None)) as copy:
        copy.write(restore_backup, SlowFile(create_backup(store)))
        assert copy.read_report(run_id) == b"report"


def test_paused_restore_loses_its_locks(store, postgres, monkeypatch):
    class PausingFile(io.BytesIO):
        def seek(self, offset):
            if self.tell():
                run_ids.append(copy.admit_run(create_run()).run.status.id)
            return super().seek(offset)

    monkeypatch.setattr(backup, "_RESTORE_IDLE_TIMEOUT_SECONDS", 1)
    run_ids, url = [], postgres.get_url(postgres.create_database())
    with contextlib.closing(Store(url)) as copy:
        copy.write(migrations.migrate_schema)
        with pytest.raises(StoreError, match="already has runs"):
            copy.write(restore_backup, PausingFile(create_backup(store)))
        assert run_ids and copy.count_rows("runs") == len(run_ids)


def test_restore_replaces_no_publication(store, postgres):
    def publish_component(target, component):
        run = create_run(project="p")
        request = projects.PublicationRequest("alice", component, b"", "p", component, run.files)
        change = projects.HeadChange(projects.Head(), {component: "an error"}, None)
        return target.write(projects.save_publication, request, change)

    class PublishingFile(io.BytesIO):
        def seek(self, offset):
            # The second pass over the file follows the test for an empty store.
            if self.tell():
                with pytest.raises(StoreError, match="lock timeout"):
                    publish_component(copy, "concurrent")
            return super().seek(offset)

    publish_component(store, "saved")
    content, url = create_backup(store), postgres.get_url(postgres.create_database())
    with contextlib.closing(Store(url, timeout_seconds=None)) as copy:
        copy.write(migrations.migrate_schema)
        copy.write(restore_backup, PublishingFile(content))
        assert copy.read(projects.get_project, "p") == store.read(projects.get_project, "p")
        with pytest.raises(StoreError, match="already has projects"):
            copy.write(restore_backup, io.BytesIO(content))


def test_backup_that_cannot_be_written_does_not_blame_the_store(store):
    with open("/dev/full", "wb", buffering=0) as file, pytest.raises(StoreError) as error:
        asyncio.run(store.database.run(Mode.SNAPSHOT, write_backup, file))
    assert str(error.value).startswith("cannot write the backup")


@pytest.mark.parametrize("url", ["postgresql://a:secret@[::1/b", "postgresql://a:secret%zz@h/b"])
def test_invalid_url_is_reported_without_its_password(url):
    with pytest.raises(StoreError, match="invalid PostgreSQL URL") as error:
        PostgresSession(url)
    assert "secret" not in str(error.value)


def test_restore_keeps_a_token_revoked(store):
    store.write(tokens.insert_token, "token", "alice")
    content = create_backup(store)
    store.write(tokens.revoke_tokens, "alice")
    store.write(restore_backup, io.BytesIO(content))
    assert [bool(token.revoked_at) for token in store.read(tokens.list_tokens).values()] == [True]
