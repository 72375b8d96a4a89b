"""Runs that pass their deadline, or whose execution is interrupted."""

import contextlib
import sqlite3
import time

from retrycheck.schema.options import RunOptions
from tests.support.api import Api
from tests.support.cluster import get_metric, wait_until
from tests.support.models import REPOSITORY_ROOT
from tests.support.nodes import create_unique_files, get_causes, submit_and_wait_for_checks

FAIL_HEARTBEATS = """
import os
from retrycheck.service.storage import servers, transactions

def record_heartbeat(*arguments, original=servers.record_heartbeat, **keywords):
    if os.path.exists({path!r}):
        raise transactions.StoreError("the server is cut from the store")
    return original(*arguments, **keywords)

servers.record_heartbeat = record_heartbeat
"""


def count_long_runs(client):
    return sum(run.submitter == "retrycheck" for run in client.iter_runs(limit=20))


def wait_for_elapsed_seconds(client, run_id, seconds):
    def get_elapsed_seconds():
        progress = client.get_status(run_id).progress
        return progress.elapsed_seconds if progress else 0

    wait_until(lambda: get_elapsed_seconds() > seconds)
    return get_elapsed_seconds()


def query_store(store_url, sql, *parameters):
    with contextlib.closing(sqlite3.connect(store_url.removeprefix("sqlite:"))) as connection:
        return connection.execute(sql, parameters).fetchone()[0]


def read_elapsed_seconds(store_url, run_id):
    sql = "SELECT json_extract(progress, '$.elapsed_seconds') FROM runs WHERE id = ?"
    return query_store(store_url, sql, run_id) or 0


def wait_for_heartbeats(store_url, count):
    """Return when the oldest server has committed `count` more heartbeats."""
    sql = "SELECT max(heartbeat_count) FROM servers"
    expected_count = query_store(store_url, sql) + count
    wait_until(lambda: query_store(store_url, sql) >= expected_count)


def test_each_project_with_many_overdue_checks_gets_a_long_run(sqlite_deployment):
    client = sqlite_deployment.create_client(
        sqlite_deployment.start_server(),
        token=sqlite_deployment.create_token("ann", "--scope=publish:*/*"),
    )
    for project in ("first", "second"):
        files = {f"{i}.yaml": create_unique_files()["model.yaml"] for i in range(150)}
        client.publish_component(project, "all", files, deadline_seconds=1)
    wait_until(lambda: count_long_runs(client) == 2)


def test_publication_that_shares_an_execution_gets_a_long_run(sqlite_deployment):
    client = sqlite_deployment.create_client(
        sqlite_deployment.start_server(),
        token=sqlite_deployment.create_token("ann", "--scope=publish:*/*"),
    )
    client.publish_component("shop", "all", create_unique_files(), deadline_seconds=3600)
    files = create_unique_files()
    client.submit_run(files, deadline_seconds=5, project="shop", component="all")
    client.publish_component("shop", "all", files, deadline_seconds=5)
    wait_until(lambda: count_long_runs(client) == 1)


def test_cancellation_keeps_the_execution_of_an_equal_run(deployment):
    servers, files = [deployment.start_server() for _ in range(2)], create_unique_files()
    ann = deployment.create_client(servers[0])
    bob = deployment.create_client(servers[1], token=deployment.create_token("bob"))
    first_id = submit_and_wait_for_checks(ann, files)
    second_id = bob.submit_run(files).id
    wait_for_elapsed_seconds(ann, first_id, 3)
    cancellation_time = time.monotonic()
    ann.cancel_run(first_id)
    assert get_causes(ann.wait_for_report(first_id)) == ["cancelled"] * 2

    def is_older_than_cancellation():
        progress = bob.get_status(second_id).progress
        return progress and progress.elapsed_seconds > time.monotonic() - cancellation_time

    wait_until(is_older_than_cancellation, 30)
    deployment.start_workers(*servers)
    assert get_causes(bob.wait_for_report(second_id)) == ["proven"] * 2


def test_successor_of_a_dead_server_gets_the_whole_deadline(sqlite_deployment):
    server = sqlite_deployment.start_server()
    client = sqlite_deployment.create_client(server)
    run_id = client.submit_run(create_unique_files(), deadline_seconds=20).id
    store_url = sqlite_deployment.store_url
    wait_until(lambda: read_elapsed_seconds(store_url, run_id) > 8)
    server.process.kill()
    server.process.wait()
    kill_time = time.monotonic()
    sqlite_deployment.start_server(predecessor=server)
    assert get_causes(client.wait_for_report(run_id)) == ["deadline"] * 2
    assert time.monotonic() - kill_time >= 20


def test_run_that_loses_its_server_late_ends_near_its_deadline(sqlite_deployment):
    server = sqlite_deployment.start_server()
    client, store_url = sqlite_deployment.create_client(server), sqlite_deployment.store_url
    run_id = client.submit_run(create_unique_files()).id
    wait_until(lambda: read_elapsed_seconds(store_url, run_id) > 85, 120)
    server.process.kill()
    server.process.wait()
    sqlite_deployment.start_server(predecessor=server)
    start_time = time.monotonic()
    assert get_causes(client.wait_for_report(run_id)) == ["deadline"] * 2
    assert time.monotonic() - start_time < 120 - 85


def test_outage_in_which_the_run_does_not_use_the_cache_costs_no_deadline(
    sqlite_deployment, tmp_path
):
    marker = tmp_path / "cut"
    server = sqlite_deployment.start_server(prelude=FAIL_HEARTBEATS.format(path=str(marker)))
    client, start_time = sqlite_deployment.create_client(server), time.monotonic()
    run_id = client.submit_run(create_unique_files(), deadline_seconds=10).id
    marker.touch()
    wait_until(lambda: get_metric(server.url, "retrycheck_store_available") == 0)
    time.sleep(5)
    marker.unlink()
    assert get_causes(client.wait_for_report(run_id)) == ["deadline"] * 2
    assert time.monotonic() - start_time >= 10 + 5


def test_request_that_waits_for_the_store_is_refused_when_a_heartbeat_fails(sqlite_deployment):
    prelude = "from retrycheck.service.storage import database\n"
    prelude += "database.TRANSACTION_TIMEOUT_SECONDS = 3600"
    server = sqlite_deployment.start_server(prelude=prelude)
    api, files = Api(server.url, sqlite_deployment.token), create_unique_files()
    path = sqlite_deployment.store_url.removeprefix("sqlite:")
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        status, reply = api.submit(files)
    assert (status, reply["retry_after_seconds"]) == (503, 1)


def test_server_without_heartbeats_releases_its_workers(sqlite_deployment, tmp_path):
    marker = tmp_path / "cut"
    server = sqlite_deployment.start_server(prelude=FAIL_HEARTBEATS.format(path=str(marker)))
    sqlite_deployment.start_workers(server)
    files = {"model.yaml": (REPOSITORY_ROOT / "benchmarks/hot_operation.yaml").read_bytes()}
    options = RunOptions(use_rules=False, use_solver=False, use_reductions=False)
    client = sqlite_deployment.create_client(server)
    client.submit_run(files, options=options, deadline_seconds=3600)
    wait_until(lambda: get_metric(server.url, "retrycheck_pool_searches") > 0)
    peer = sqlite_deployment.start_server()
    wait_for_heartbeats(sqlite_deployment.store_url, 2)
    marker.touch()
    wait_until(lambda: get_metric(peer.url, "retrycheck_takeovers_total") == 1)
    wait_until(lambda: get_metric(server.url, "retrycheck_active_runs") == 0, 30)
    wait_until(lambda: get_metric(server.url, "retrycheck_pool_busy_workers") == 0, 30)


def test_server_without_heartbeats_claims_no_run(sqlite_deployment, tmp_path):
    marker, store_url = tmp_path / "cut", sqlite_deployment.store_url
    server = sqlite_deployment.start_server(prelude=FAIL_HEARTBEATS.format(path=str(marker)))
    sqlite_deployment.create_client(server).submit_run(create_unique_files(), deadline_seconds=3600)
    wait_until(lambda: query_store(store_url, "SELECT state FROM runs") == "running")
    marker.touch()
    wait_until(lambda: get_metric(server.url, "retrycheck_store_available") == 0)
    with contextlib.closing(sqlite3.connect(store_url.removeprefix("sqlite:"))) as connection:
        connection.execute("UPDATE runs SET state = 'queued', owner = NULL")
        connection.commit()
    time.sleep(2)  # The server polls the queue every 0.1 s.
    assert query_store(store_url, "SELECT fencing_token FROM runs") == 1
    marker.unlink()
    wait_until(lambda: query_store(store_url, "SELECT fencing_token FROM runs") == 2)
