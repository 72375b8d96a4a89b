"""A server keeps running while its store returns to an earlier state, as after a restore."""

import asyncio
import contextlib
import io

import pytest

from retrycheck.service.storage.acknowledgements.merging import repair_rows
from retrycheck.service.storage.backup import iter_tables, read_identities, restore_backup
from retrycheck.service.storage.transactions import StoreUnavailableError
from tests.service.test_projects import Project, create_linked_component
from tests.support.api import Api
from tests.support.cluster import kill_process_tree, wait_until
from tests.support.stores import LoggedStore, Store

MODEL = create_linked_component("billing").encode()
DATA_TABLES = (
    *("runs", "blobs", "report_pages"),
    *("projects", "components", "publications"),
)


def return_to_backup(deployment, path, other_tables=()):
    """Do what `admin restore --discard-later-writes` does, without an empty store in between."""

    def replace_rows(transaction):
        for table in (*DATA_TABLES, *other_tables):
            transaction.query(f"DELETE FROM {table}")
        restore_backup(transaction, io.BytesIO(path.read_bytes()), is_reset=True)

    with contextlib.closing(Store(deployment.store_url)) as store:
        store.write(replace_rows)


@pytest.mark.parametrize("has_new_page", [False, True])
def test_write_that_is_confirmed_after_a_restore_has_its_files_and_report(
    deployment, has_new_page, tmp_path
):
    """The row of the server stays, so its heartbeats show no sign of the restore."""
    server = deployment.start_server()
    api = Api(server.url, deployment.create_token("a", "--scope=publish:*/*"))
    project, files = Project(api), {"model.yaml": MODEL}

    def write_runs(component):
        run_ids = [
            project.publish(component, MODEL.decode())["run"]["id"],
            api.submit(files)[1]["id"],
        ]
        return {run_id: api.get_report(run_id) for run_id in run_ids}

    assert deployment.run_admin("backup", tmp_path / "backup").returncode == 0
    write_runs("billing")
    return_to_backup(deployment, tmp_path / "backup")
    files |= {"new.yaml": b"# New."} if has_new_page else {}
    reports = write_runs(component := "labels" if has_new_page else "billing")
    kill_process_tree(server.process.pid)
    deployment.start_server(predecessor=server)
    assert list(map(api.get_files, reports)) == [{f"{component}/model.yaml": MODEL}, files]
    for run_id, (_, report) in reports.items():
        assert api.get_report(run_id) == (200, report)


def test_run_that_a_restore_discarded_is_not_served_from_memory(deployment, tmp_path):
    assert deployment.run_admin("backup", tmp_path / "backup").returncode == 0
    api = Api(deployment.start_server().url, deployment.token)
    run_id = api.submit({"model.yaml": MODEL})[1]["id"]
    assert api.get_report(run_id)[0] == 200
    return_to_backup(deployment, tmp_path / "backup", ["servers"])
    wait_until(lambda: api.get_report(run_id)[0] == 404)


def test_repair_that_began_before_a_restore_adds_no_discarded_row(deployment, tmp_path):
    server = deployment.start_server()
    assert deployment.run_admin("backup", tmp_path / "earlier").returncode == 0
    Api(server.url, deployment.token).submit({"model.yaml": MODEL})
    kill_process_tree(server.process.pid)
    assert deployment.run_admin("backup", tmp_path / "later").returncode == 0
    with (tmp_path / "later").open("rb") as file:
        (identity,) = read_identities(file)
        blobs = {"blobs": next(rows for table, rows in iter_tables(file) if table == "blobs")}
    return_to_backup(deployment, tmp_path / "earlier")
    with contextlib.closing(Store(deployment.store_url)) as store:
        with pytest.raises(StoreUnavailableError, match="identity of the store has changed"):
            asyncio.run(repair_rows(store.database, blobs, set(), identity))
        assert asyncio.run(repair_rows(store.database, blobs, set())) == len(blobs["blobs"])


def test_repair_beside_a_damaged_identity_is_repeated(tmp_path):
    with contextlib.closing(LoggedStore(f"sqlite:{tmp_path / 'store'}").run_maintenance()) as store:
        run_id = store.finish_run([b"report"])
        with contextlib.closing(Store(store.url)) as other:
            other.query("DELETE FROM blobs")
            other.query("UPDATE store_identities SET id = 'damaged'")
        with pytest.raises(StoreUnavailableError, match="identity"):
            asyncio.run(store.log.scrub_store(is_forced=True))
        assert store.run_maintenance().read_report(run_id) == b"report"
