"""Servers are added and replaced while workers and clients run."""

import json
import os
import signal

import psutil

from retrycheck.client.transport import SERVERS_HEADER
from tests.support.api import Api
from tests.support.cluster import get_metric, kill_process_tree, wait_until
from tests.support.nodes import create_unique_files, get_causes

DISABLE_POLLS = """
import sys
if "server" in sys.orig_argv:
    from retrycheck.service import coordinator, waiting
    coordinator._QUEUE_POLL_SECONDS = coordinator.POLL_INTERVAL_SECONDS = 3600.0
    coordinator.OBSERVATION_INTERVAL_SECONDS = 3600.0
"""
DISABLE_CLAIMS = """
    coordinator.Coordinator._build_claim = lambda _: None
    waiting.wait_for_event = lambda event, _: event.wait()
"""


def wait_for_workers(server):
    wait_until(lambda: get_metric(server.url, "retrycheck_pool_workers") == 2)


def list_announced_urls(server, token):
    (api := Api(server.url, token)).call("GET", "/v1/runs")
    return api.response.headers[SERVERS_HEADER].split(",")


def test_workers_and_a_client_outlive_the_only_server_that_they_were_given(deployment):
    first = deployment.start_server()
    workers = deployment.start_workers(first, should_discover=True)
    client = deployment.create_client(first)
    second = deployment.start_server()
    wait_for_workers(second)
    wait_until(lambda: list_announced_urls(first, deployment.token) == [first.url, second.url])
    run_id = client.submit_run(create_unique_files()).id
    first.process.terminate()
    assert first.process.wait() == 0
    third = deployment.start_server()
    wait_for_workers(third)
    # The supervisor starts it again with the address of the first server.
    os.kill(psutil.Process(workers.pid).children()[0].pid, signal.SIGKILL)
    wait_until(lambda: get_metric(third.url, "retrycheck_lost_workers_total"))
    wait_for_workers(third)
    wait_until(lambda: list_announced_urls(second, deployment.token) == [second.url, third.url])
    client.get_status(run_id)
    kill_process_tree(second.process.pid)
    api = Api(third.url, deployment.token)
    for awaited_id in (run_id, client.submit_run(create_unique_files()).id):
        assert get_causes(json.dumps(api.get_report(awaited_id)[1])) == ["proven", "proven"]


def test_servers_tell_each_other_of_queued_and_ended_runs(sqlite_deployment):
    deployment = sqlite_deployment
    acceptor = deployment.start_server(prelude=DISABLE_POLLS + DISABLE_CLAIMS)
    executor = deployment.start_server(prelude=DISABLE_POLLS)
    deployment.start_workers(acceptor, executor)
    for server in (acceptor, executor):
        wait_for_workers(server)
        wait_until(lambda url=server.url: get_metric(url, "retrycheck_servers") == 2)
    api = Api(acceptor.url, deployment.token)
    assert api.get_report(api.submit()[1]["id"])[0] == 200


def test_server_under_two_addresses_gets_each_worker_once(sqlite_deployment):
    server = sqlite_deployment.start_server("--advertise-host=localhost")
    port = server.worker_address.rpartition(":")[2]
    alias = type("Alias", (), {"worker_address": f"localhost:{port}"})
    sqlite_deployment.start_workers(server, alias, should_discover=True)
    wait_for_workers(server)
    api = Api(server.url, sqlite_deployment.token)
    assert get_causes(json.dumps(api.get_report(api.submit()[1]["id"])[1])) == ["proven", "proven"]
    assert get_metric(server.url, "retrycheck_lost_workers_total") == 0


def test_server_behind_a_proxy_announces_no_url(sqlite_deployment):
    api = Api(sqlite_deployment.start_server("--behind-proxy").url, sqlite_deployment.token)
    api.call("GET", "/v1/runs")
    assert SERVERS_HEADER not in api.response.headers
