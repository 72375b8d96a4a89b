"""After an asynchronous failover, the store waits for each log that can have later writes."""

import shutil
import signal
import time
from pathlib import Path

import pytest

from retrycheck.service.storage.acknowledgements.keeper import CHECK_INTERVAL_SECONDS
from tests.service.test_lost_commits import AsynchronousPair, wait_for_refused_start
from tests.support.acknowledged_writes import (
    RUN,
    AcknowledgedWrites,
    call_until_available,
    create_model,
    wait_for_loss,
)
from tests.support.api import Api
from tests.support.cluster import get_metric, kill_process_tree, wait_until
from tests.support.operators import HIDE_OTHER_LOGS
from tests.support.postgres import PostgresServer
from tests.support.replicated_store import signal_process_tree

COUNT_CHECKED_SERVERS = "SELECT count(*) FROM log_keepers WHERE timeline = '00000002'"


class SeparateMachines(AsynchronousPair):
    def start_server(self, index, **keywords):
        return super().start_server(index, prelude=HIDE_OTHER_LOGS, **keywords)


@pytest.fixture
def pair(tmp_path):
    with SeparateMachines(tmp_path) as pair:
        yield pair


def test_server_whose_start_the_standby_lacks_is_awaited(pair):
    first, second = pair.servers
    writes = AcknowledgedWrites(pair.deployment, first)
    first.process.terminate()
    first.process.wait()
    pair.stop_replication()
    (run_id,) = writes.write_runs(pair.start_server(0, predecessor=first), 1)
    kill_process_tree(first.process.pid)
    pair.fail_over()
    wait_for_loss(second, writes.token, run_id)
    assert f":{first.port} confirmed last" in pair.deployment.run_admin("status").stdout
    pair.start_server(0, predecessor=first)
    writes.verify_writes(second)


def test_server_with_the_same_name_and_an_empty_log_ends_no_wait(pair, tmp_path):
    first, second = pair.servers
    writes = AcknowledgedWrites(pair.deployment, first)
    pair.stop_replication()
    kill_process_tree(second.process.pid)
    writes.write_later_rows(first)
    kill_process_tree(first.process.pid)
    (tmp_path / "0").rename(tmp_path / "unmounted")
    pair.fail_over()
    for index, server in enumerate(pair.servers):
        pair.start_server(index, predecessor=server, should_wait=False)
    wait_until(lambda: f":{second.port}" not in wait_for_refused_start(first))
    assert f":{first.port}" in wait_for_refused_start(first)
    assert get_metric(first.url, "retrycheck_data_lost") == 1
    kill_process_tree(first.process.pid)
    shutil.rmtree(tmp_path / "0")
    (tmp_path / "unmounted").rename(tmp_path / "0")
    writes.verify_writes(pair.start_server(0, predecessor=first))


def test_accepted_loss_keeps_a_policy_that_a_log_has(pair, tmp_path):
    first, second = pair.servers
    writes = AcknowledgedWrites(pair.deployment, first)
    pair.stop_replication()
    kill_process_tree(second.process.pid)
    (path := tmp_path / "policy.yaml").write_text("tiers: {money: {require: [idempotency]}}")
    assert pair.deployment.run_admin("set-policy", "freight", path).returncode == 0
    pair.fail_over()
    wait_for_loss(first, writes.token, next(iter(writes.reports)))
    assert pair.deployment.run_admin("accept-loss").returncode == 0
    call = Api(first.url, writes.token).call
    _, project = call_until_available(call, "GET", "/v1/projects/{project}", project="freight")
    assert list(project["policy"]["tiers"]) == ["money"]


@pytest.mark.parametrize("is_restarted", [True, False])
def test_server_does_not_return_to_a_former_primary(pair, is_restarted):
    writes = AcknowledgedWrites(pair.deployment, pair.servers[0])
    pair.stop_replication()
    path = Path(pair.primary.query("SHOW data_directory")[0][0], "postmaster.pid")
    pid = int(path.read_text().split()[0])
    with pytest.MonkeyPatch.context() as patch:
        if not is_restarted:
            patch.setattr(pair.primary, "kill", lambda: signal_process_tree(pid, signal.SIGSTOP))
        pair.fail_over()
    try:
        wait_until(lambda: pair.standby.query(COUNT_CHECKED_SERVERS) == [(2,)])
        for server in pair.servers:
            writes.verify_writes(server)
    finally:
        pair.primary.start() if is_restarted else signal_process_tree(pid, signal.SIGCONT)
    pair.standby.kill()
    api, finished_id = Api(pair.servers[0].url, writes.token), next(iter(writes.reports))

    def is_run_refused():
        """The server answers for a finished run from its memory, until that has expired."""
        assert api.call("GET", "/v1/runs")[0] == 503
        status, _ = api.call("GET", RUN, run_id=finished_id)
        assert status in (200, 503)
        return status == 503

    wait_until(is_run_refused)
    wait_for_loss(pair.servers[0], writes.token, finished_id)
    pair.standby.start()
    for server in pair.servers:
        writes.verify_writes(server)
    body = {"files": {"a.yaml": create_model()}}
    run_id = call_until_available(api.call, "POST", "/v1/runs", body)[1]["id"]
    sql = f"SELECT count(*) FROM runs WHERE id = '{run_id}'"
    assert (pair.primary.query(sql), pair.standby.query(sql)) == ([(0,)], [(1,)])


class UnnoticedLossError(Exception):
    pass


def set_synchronous_standbys(server, names):
    server.query(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    server.query("SELECT pg_reload_conf()")
    wait_until(lambda: server.query("SHOW synchronous_standby_names") == [(names,)])


def test_failover_after_a_fallback_to_asynchronous_commits_awaits_a_dead_server(pair):
    verify_failover_after_fallback(pair, is_paused=False)


@pytest.mark.xfail(strict=True, raises=UnnoticedLossError, reason="only the dead server saw it")
def test_server_that_was_paused_during_the_fallback_awaits_a_dead_server(pair):
    verify_failover_after_fallback(pair, is_paused=True)


def verify_failover_after_fallback(pair, is_paused):
    first, second = pair.servers
    set_synchronous_standbys(pair.primary, "*")
    count_keepers = "SELECT count(*) FROM log_keepers WHERE timeline {} ''".format
    wait_until(lambda: pair.primary.query(count_keepers("=")) == [(2,)])
    writes = AcknowledgedWrites(pair.deployment, first)
    # The second server has checked the store, and knows that it is synchronous.
    writes.write_runs(second, 1)
    time.sleep(3 * CHECK_INTERVAL_SECONDS)
    second.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
    pair.stop_replication()
    set_synchronous_standbys(pair.primary, "")
    wait_until(lambda: pair.primary.query(count_keepers("<>")) == [(2 - is_paused,)])
    if not is_paused:
        # It has seen the row of the first server, and must not learn the count of the next run.
        time.sleep(4 * CHECK_INTERVAL_SECONDS)
        second.process.send_signal(signal.SIGSTOP)
    (run_id,) = writes.write_runs(first, 1)
    kill_process_tree(first.process.pid)
    pair.fail_over()
    second.process.send_signal(signal.SIGCONT)
    api = Api(second.url, writes.token)

    def read_decision():
        status, reply = api.call("GET", "/v1/runs")
        return (status == 200 or reply["code"] == "data_lost") and reply

    if "runs" in (reply := wait_until(read_decision)):
        assert run_id not in [run["id"] for run in reply["runs"]]
        raise UnnoticedLossError
    pair.start_server(0, predecessor=first)
    writes.verify_writes(second)


def test_servers_fill_a_new_postgres_after_a_failover(tmp_path):
    """Its timeline is earlier, and its tables get the identifiers that the first one had."""
    with SeparateMachines(tmp_path) as pair, PostgresServer() as replacement:
        writes = AcknowledgedWrites(pair.deployment, pair.servers[0])
        pair.stop_replication()
        pair.fail_over()
        for server in pair.servers:
            writes.verify_writes(server)
        pair.standby.kill()
        replacement.kill()
        replacement.port = pair.primary.port
        replacement.start()
        writes.verify_writes(pair.servers[1])
