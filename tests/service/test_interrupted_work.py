"""Runs that pass their deadline, or whose execution is interrupted."""

import signal
import time

import pytest

from retrycheck.schema.options import RunOptions
from tests.support.cluster import get_metric, wait_until
from tests.support.models import REPOSITORY_ROOT
from tests.support.nodes import create_unique_files, get_causes, submit_and_wait_for_checks

FAIL_HEARTBEATS = """
import os
from retrycheck.service.storage import servers, transactions

def record_heartbeat(*arguments, original=servers.record_heartbeat):
    if os.path.exists({path!r}):
        raise transactions.StoreError("the server is cut from the store")
    return original(*arguments)

servers.record_heartbeat = record_heartbeat
"""
DELAY_CHECKS = """
import time
from retrycheck.checker import local

local.check_by_rule = lambda task, original=local.check_by_rule: time.sleep(25) or original(task)
"""


def count_long_runs(client):
    return sum(run.submitter == "retrycheck" for run in client.iter_runs(limit=20))


def wait_for_elapsed_seconds(client, run_id, seconds):
    def get_elapsed_seconds():
        progress = client.get_status(run_id).progress
        return progress.elapsed_seconds if progress else 0

    wait_until(lambda: get_elapsed_seconds() > seconds)
    return get_elapsed_seconds()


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the equal run starts again")
def test_cancellation_keeps_the_execution_of_an_equal_run(sqlite_deployment):
    server, files = sqlite_deployment.start_server(), create_unique_files()
    ann = sqlite_deployment.create_client(server)
    bob = sqlite_deployment.create_client(server, token=sqlite_deployment.create_token("bob"))
    first_id = submit_and_wait_for_checks(ann, files)
    second_id = bob.submit_run(files).id
    wait_for_elapsed_seconds(ann, first_id, 3)
    cancellation_time = time.monotonic()
    ann.cancel_run(first_id)
    assert wait_for_elapsed_seconds(bob, second_id, 0) > time.monotonic() - cancellation_time


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="lost work counts against the deadline"
)
def test_death_of_the_server_late_in_a_run_costs_no_verdict(sqlite_deployment):
    server = sqlite_deployment.start_server()
    client = sqlite_deployment.create_client(server)
    run_id = client.submit_run(create_unique_files(), deadline_seconds=40).id
    wait_for_elapsed_seconds(client, run_id, 33)
    server.process.send_signal(signal.SIGKILL)
    server.process.wait()
    successor = sqlite_deployment.start_server()
    sqlite_deployment.start_workers(successor, prelude=DELAY_CHECKS)
    report = sqlite_deployment.create_client(successor).wait_for_report(run_id)
    assert get_causes(report) == ["proven"] * 2


@pytest.mark.xfail(strict=True, reason="only a committed heartbeat makes a server stop its runs")
def test_server_without_heartbeats_releases_its_workers(sqlite_deployment, tmp_path):
    marker = tmp_path / "cut"
    server = sqlite_deployment.start_server(prelude=FAIL_HEARTBEATS.format(path=str(marker)))
    sqlite_deployment.start_workers(server)
    files = {"model.yaml": (REPOSITORY_ROOT / "benchmarks/hot_operation.yaml").read_bytes()}
    options = RunOptions(use_rules=False, use_solver=False, use_reductions=False)
    client = sqlite_deployment.create_client(server)
    client.submit_run(files, options=options, deadline_seconds=3600)
    wait_until(lambda: get_metric(server.url, "retrycheck_busy_workers") > 0)
    marker.touch()
    wait_until(
        lambda: (
            get_metric(server.url, "retrycheck_busy_workers") == 0
            and get_metric(server.url, "retrycheck_active_runs") == 0
        ),
        15,
    )
