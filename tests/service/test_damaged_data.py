"""A flipped bit in the store is detected, is never served, and is repaired by a new submission."""

import asyncio
import contextlib
import hashlib
import io
import shutil

import pytest

from retrycheck.client.errors import RefusalError
from retrycheck.cluster.partitioned.store import NO_EPOCH
from retrycheck.schema.options import RunOptions
from retrycheck.service.storage import runs
from retrycheck.service.storage.acknowledgements.directory import get_default_path
from retrycheck.service.storage.backup import restore_backup, write_backup
from retrycheck.service.storage.blobs import compress_blobs, read_frames
from retrycheck.service.storage.migrations import migrate_schema
from retrycheck.service.storage.searches import SqlSearchStore
from retrycheck.service.storage.transactions import DamagedDataError, Mode
from tests.service.test_projects import Project, create_linked_component
from tests.support.api import Api
from tests.support.cluster import kill_process_tree, wait_until
from tests.support.nodes import create_unique_files, get_causes
from tests.support.stores import LoggedStore, Store, create_run

FILES = {"model.yaml": b"content"}
TEXTS = [create_linked_component(f"s{index}") for index in range(5)]


def flip_bit(content, index=0):
    return (int.from_bytes(content) ^ 1 << index).to_bytes(len(content))


def replace_blob(store, digest, content):
    """The frame is valid, so only the digest shows that it is not the blob's."""
    (blob,) = compress_blobs([(digest, content)])
    assert store.query(
        "UPDATE blobs SET frame = ? WHERE digest = ? RETURNING 1", blob.frame, digest
    )


def test_no_flipped_bit_of_a_frame_changes_what_is_read(store):
    run_id = store.finish_run([b"disproven"])
    digest = hashlib.sha256(b"disproven").digest()
    frame = asyncio.run(read_frames(store.database, [digest]))[digest]
    for index in range(8 * len(frame)):
        store.query("UPDATE blobs SET frame = ? WHERE digest = ?", flip_bit(frame, index), digest)
        with contextlib.suppress(DamagedDataError):
            assert store.read_report(run_id) == b"disproven"


def test_damaged_page_of_a_report_is_refused_and_stored_again(store):
    run_id = store.finish_run([b"disproven"], create_run(FILES))
    store.finish_run([b"proven"])
    store.query("UPDATE report_pages SET chunk_digests = ?", hashlib.sha256(b"proven").digest())
    with pytest.raises(DamagedDataError):
        store.read_report(run_id)
    store.finish_run([b"disproven"], create_run(FILES))
    assert store.read_report(run_id) == b"disproven"


@pytest.mark.parametrize("column", ["report_page_digests", "model_hash", "checker_version"])
def test_run_with_a_changed_outcome_is_neither_believed_nor_reused(store, column):
    run_id = store.finish_run([b"disproven"], create_run(FILES))
    ((value,),) = store.query(f"SELECT {column} FROM runs")
    value = flip_bit(value) if isinstance(value, bytes) else flip_bit(value.encode()).decode()
    store.query(f"UPDATE runs SET {column} = ?", value)
    assert not store.read(runs.get_run, run_id).is_intact
    version = store.get_status(run_id).checker_version
    assert store.admit_run(create_run(FILES, checker_version=version)).run.status.state == "queued"


@pytest.mark.parametrize("old, new", [('"retries":3', '"retries":2'), ("{", "z")])
def test_run_with_changed_options_is_not_executed_with_them(store, old, new):
    store.admit_run(create_run(options=RunOptions(bounds={"retries": 3})))
    store.query("UPDATE runs SET options = replace(options, ?, ?)", old, new)
    assert [lease.options for lease in store.claim_runs()] == [None]


def test_damaged_checkpoint_is_not_resumed(store):
    searches = SqlSearchStore(store.database)
    asyncio.run(searches.write_search(b"key", NO_EPOCH, 1, b"checkpoint"))
    ((stored,),) = store.query("SELECT checkpoint FROM searches")
    store.query("UPDATE searches SET checkpoint = ?", flip_bit(stored))
    search = asyncio.run(searches.read_search(b"key"))
    assert (search.epoch, search.checkpoint) == (1, None)


@pytest.mark.parametrize("has_log", [True, False])
def test_damaged_file_is_restored_or_fails_its_run(deployment, has_log):
    first, files = deployment.start_server(), create_unique_files()
    run_id = deployment.create_client(first).submit_run(files).id
    kill_process_tree(first.process.pid)
    with contextlib.closing(Store(deployment.store_url)) as store:
        digest = hashlib.sha256(files["model.yaml"]).digest()
        replace_blob(store, digest, create_unique_files("other")["model.yaml"])
    if not has_log:
        shutil.rmtree(get_default_path(deployment.store_url))
    second = deployment.start_server()
    deployment.start_workers(second)
    client = deployment.create_client(second)
    if not has_log:
        with pytest.raises(RefusalError, match="damaged; submit the model again"):
            client.wait_for_report(run_id)
        run_id = client.submit_run(files).id
    assert set(get_causes(client.wait_for_report(run_id))) == {"proven"}


def drop_other_copies(deployment, tmp_path):
    """Take a backup, which lets the server delete its segments, and lose that backup."""
    segments = list(get_default_path(deployment.store_url).glob("*.segment"))
    assert deployment.run_admin("backup", tmp_path / "backup").returncode == 0
    wait_until(lambda: not any(path.exists() for path in segments))
    (tmp_path / "backup").unlink()


def test_damaged_report_is_refused_until_an_equal_submission_repairs_it(deployment, tmp_path):
    server, files = deployment.start_server(), create_unique_files()
    deployment.start_workers(server)
    client = deployment.create_client(server)
    client.wait_for_run(run_id := client.submit_run(files).id)
    drop_other_copies(deployment, tmp_path)
    with contextlib.closing(Store(deployment.store_url)) as store:
        report = store.read_report(run_id)
        ((listing,), *_) = store.query("SELECT chunk_digests FROM report_pages")
        replace_blob(store, listing[:32], b"{}")
    with pytest.raises(RefusalError, match="is damaged") as refusal:
        client.wait_for_report(run_id)
    assert refusal.value.reply.code == "damaged_data"

    def submit_again():
        with contextlib.suppress(RefusalError):
            return client.wait_for_report(client.submit_run(files).id)

    assert wait_until(submit_again) == client.wait_for_report(run_id) == report


def test_damaged_run_is_listed_as_failed_and_refused_to_a_retry(sqlite_deployment, tmp_path):
    server, files = sqlite_deployment.start_server(), {"model.yaml": TEXTS[0].encode()}
    client = sqlite_deployment.create_client(server)
    client.wait_for_run(client.submit_run(files, idempotency_key="key").id)
    drop_other_copies(sqlite_deployment, tmp_path)
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        store.query("UPDATE runs SET model_hash = 'sha256:damaged'")
        (status,) = store.read(runs.list_runs, runs.RunFilter(), 10)
    assert (status.state, status.model_hash) == ("failed", None)
    with pytest.raises(RefusalError, match="is damaged"):
        client.submit_run(files, idempotency_key="key")


@pytest.mark.parametrize(
    "column", ["id", "submitter", "checker_version", "options", "state", "details"]
)
def test_invalid_utf8_in_one_run_stops_neither_the_queue_nor_a_backup(tmp_path, postgres, column):
    with contextlib.closing(Store(f"sqlite:{tmp_path / 'store'}")) as store:
        store.write(migrate_schema)
        damaged_id, other_id = (store.admit_run(create_run()).run.status.id for _ in range(2))
        store.query(f"UPDATE runs SET {column} = x'e100' || {column} WHERE id = ?", damaged_id)
        assert other_id in [lease.fence.run_id for lease in store.claim_runs()]
        assert len(store.read(runs.list_runs, runs.RunFilter(), 10)) == 2
        asyncio.run(store.database.run(Mode.SNAPSHOT, write_backup, file := io.BytesIO()))
    with contextlib.closing(Store(postgres.get_url(postgres.create_database()))) as copy:
        copy.write(restore_backup, file)
        assert copy.count_rows("runs") == 2


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE blobs SET frame = substr(frame, 2)",
        "UPDATE blobs SET is_pinned = 2",
        "DELETE FROM blobs",
        "UPDATE projects SET manifest = substr(manifest, 2)",
        "UPDATE components SET pending_manifest = substr(pending_manifest, 2)",
    ],
)
def test_damaged_head_blocks_no_component(deployment, statement, tmp_path):
    server = deployment.start_server()
    project = Project(Api(server.url, deployment.create_token("a", "--scope=publish:*/*")))
    for component, text in {"billing": TEXTS[1], "labels": TEXTS[2], "pending": "["}.items():
        project.publish(component, text)
    drop_other_copies(deployment, tmp_path)
    kill_process_tree(server.process.pid)
    with contextlib.closing(Store(deployment.store_url)) as store:
        store.query(statement)
    deployment.start_server(predecessor=server)
    assert "id" in project.submit("labels", TEXTS[3])
    assert "run" in project.publish("labels", TEXTS[4])
    assert project.get_head() == {"billing": TEXTS[1], "labels": TEXTS[4]}


def test_publication_repairs_a_head_that_has_no_copy(sqlite_deployment):
    server = sqlite_deployment.start_server()
    project = Project(Api(server.url, sqlite_deployment.create_token("a", "--scope=publish:*/*")))
    project.publish("billing", TEXTS[1])
    kill_process_tree(server.process.pid)
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        store.query(
            "DELETE FROM blobs WHERE digest = ?", hashlib.sha256(TEXTS[1].encode()).digest()
        )
    shutil.rmtree(get_default_path(sqlite_deployment.store_url))
    sqlite_deployment.start_server(predecessor=server)
    assert project.publish("labels", TEXTS[2])["code"] == "damaged_data"
    assert "run" in project.publish("billing", TEXTS[1])
    assert "run" in project.publish("labels", TEXTS[2])


@pytest.mark.parametrize("part", ["row", "page header"])
def test_flipped_bit_in_the_file_of_sqlite_does_not_stop_the_queue(tmp_path, part):
    path = tmp_path / "store"
    with contextlib.closing(LoggedStore(f"sqlite:{path}")) as store:
        store.admit_run(create_run())
        ((offset,),) = store.query(
            "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size "
            "WHERE name = 'runs'"
        )
    content = bytearray(path.read_bytes())
    content[content.index(b"alice", offset) if part == "row" else offset] ^= 1
    path.write_bytes(content)
    with contextlib.closing(LoggedStore(f"sqlite:{path}")) as store:
        run_id = store.admit_run(create_run()).run.status.id
        assert run_id in [lease.fence.run_id for lease in store.claim_runs()]
