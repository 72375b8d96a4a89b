"""Servers of two checker versions use one store, as in a rolling upgrade."""

import contextlib

import pytest

from retrycheck.service.storage.migrations import MIGRATIONS
from retrycheck.service.storage.servers import ServerIdentity, register_server
from tests.service.test_lost_commits import delete_files, wait_for_refused_start
from tests.service.test_projects import Project, create_linked_component
from tests.service.test_released_store import FIXTURE
from tests.support.acknowledged_writes import AcknowledgedWrites
from tests.support.api import Api
from tests.support.cluster import kill_process_tree, wait_until
from tests.support.nodes import Deployment
from tests.support.operators import run_admin_on, wait_for_complete_log
from tests.support.stores import Store

EARLIER_VERSION = """
from retrycheck.checker import version
version._DECIDING_MODULES = ()
"""
SUSPECT_NO_SERVER = """
from retrycheck.service import peers
peers.MISSED_HEARTBEAT_LIMIT = 10**6
"""
RUN_COUNT = 1200
COLUMNS = (
    "submitter, content_digest, deadline_seconds, checker_version, options, state, queue_rank, "
    "finished_at, manifest"
)
COPY_RUNS = f"""
    WITH RECURSIVE numbers (n) AS (
        SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {RUN_COUNT})
    INSERT INTO runs (id, idempotency_key, submitted_at, {COLUMNS})
    SELECT 'run-' || n, 'key-' || n, submitted_at - n / 2 * 1000, {COLUMNS} FROM numbers, runs
"""
INSERT_PUBLICATION = """
    INSERT INTO publications
        (submitter, idempotency_key, request_digest, project, component, version)
    VALUES ('earlier', 'key', x'00', 'shop', 'pending', 1)
"""


def test_status_has_no_verdict_of_an_earlier_release(sqlite_deployment):
    token = sqlite_deployment.create_token("orders", "--scope=publish:*/*")

    def get_summarized_run(server):
        api = Api(server.url, token)
        path = "/v1/projects/{project}/summary"
        run_id = wait_until(lambda: api.call("GET", path, project="shop")[1].get("run"))
        return api.call("GET", "/v1/runs/{run_id}", run_id=run_id)[1]

    earlier = sqlite_deployment.start_server(prelude=EARLIER_VERSION)
    project = Project(Api(earlier.url, token), "shop")
    # These options make each release check the head again.
    project.publish("orders", create_linked_component("orders"), options={"select": ["orders.*"]})
    versions = [get_summarized_run(earlier)["checker_version"]]
    later = sqlite_deployment.start_server()
    versions.append(get_summarized_run(later)["checker_version"])
    project.publish("billing", create_linked_component("billing"))
    assert [get_summarized_run(s)["checker_version"] for s in (earlier, later)] == versions
    assert versions[0] != versions[1]


def test_migration_leaves_the_index_of_earlier_runs_to_batches(store_url, tmp_path):
    with (
        contextlib.closing(Store(store_url)) as store,
        Deployment(store_url, tmp_path) as deployment,
    ):
        store.finish_run([b"report"])
        store.query(COPY_RUNS)
        store.query("DELETE FROM run_index")
        deployment.start_server()
        sql = "SELECT count(*) FROM run_index WHERE term = 'all'"
        wait_until(lambda: store.query(sql) == [(RUN_COUNT + 1,)])
    assert not any("INSERT" in str(statement) for each in MIGRATIONS for statement in each)


@pytest.mark.parametrize("write", ["run", "pending publication"])
def test_writes_of_a_downgrade_are_logged_after_the_next_upgrade(sqlite_deployment, write):
    server = sqlite_deployment.start_server()
    AcknowledgedWrites(sqlite_deployment, server)
    kill_process_tree(server.process.pid)
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        # Releases without a log write neither `run_index` nor `commit_id`.
        if write == "run":
            store.query("DELETE FROM run_index WHERE run_id = ?", store.finish_run([b"report"]))
        else:
            store.query(INSERT_PUBLICATION)
        counts = [store.count_rows(table) for table in ("runs", "publications")]
    wait_for_complete_log(sqlite_deployment.start_server(predecessor=server))
    kill_process_tree(server.process.pid)
    delete_files(sqlite_deployment)
    sqlite_deployment.start_server(predecessor=server)
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        assert [store.count_rows(table) for table in ("runs", "publications")] == counts


def test_backup_without_counts_ends_no_wait_for_rows_of_its_release(tmp_path):
    path, url = FIXTURE / "schema_3" / "backup", f"sqlite:{tmp_path / 'store'}"
    assert run_admin_on(url, "restore", path).returncode == 0
    with Deployment(url, tmp_path) as deployment, contextlib.closing(Store(url)) as store:
        # That server keeps the new one from copying the store.
        earlier = ServerIdentity("earlier", "earlier", "earlier")
        store.write(register_server, earlier)
        server = deployment.start_server(prelude=SUSPECT_NO_SERVER)
        Api(server.url, deployment.token).submit()
        kill_process_tree(server.process.pid)
        delete_files(deployment)
        wait_for_refused_start(deployment.start_server(predecessor=server, should_wait=False))
        assert deployment.run_admin("restore", FIXTURE / "schema_2" / "backup").returncode == 2
        assert deployment.run_admin("restore", path).returncode == 0
        assert "lost: " in deployment.run_admin("status").stdout
