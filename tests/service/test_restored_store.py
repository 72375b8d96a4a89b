"""A server keeps running while its store returns to an earlier state, as after a restore."""

import contextlib

import pytest

from tests.service.test_projects import Project, create_linked_component
from tests.support.api import Api
from tests.support.cluster import kill_process_tree, wait_until
from tests.support.stores import Store

MODEL = create_linked_component("billing").encode()
DATA_TABLES = (
    *("runs", "blobs", "blob_copies", "report_pages"),
    *("projects", "components", "publications"),
)


def delete_rows(deployment, tables):
    with contextlib.closing(Store(deployment.store_url)) as store:
        store.write(lambda transaction: [transaction.query(f"DELETE FROM {t}") for t in tables])


@pytest.mark.parametrize("has_new_page", [False, True])
def test_write_that_is_confirmed_after_a_restore_has_its_files_and_report(deployment, has_new_page):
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

    write_runs("billing")
    delete_rows(deployment, DATA_TABLES)
    files |= {"new.yaml": b"# New."} if has_new_page else {}
    reports = write_runs(component := "labels" if has_new_page else "billing")
    kill_process_tree(server.process.pid)
    deployment.start_server(predecessor=server)
    assert list(map(api.get_files, reports)) == [{f"{component}/model.yaml": MODEL}, files]
    for run_id, (_, report) in reports.items():
        assert api.get_report(run_id) == (200, report)


def test_run_that_a_restore_lost_is_not_served_from_memory(deployment):
    api = Api(deployment.start_server().url, deployment.token)
    run_id = api.submit({"model.yaml": MODEL})[1]["id"]
    assert api.get_report(run_id)[0] == 200
    delete_rows(deployment, (*DATA_TABLES, "servers"))
    wait_until(lambda: api.get_report(run_id)[0] == 404)
