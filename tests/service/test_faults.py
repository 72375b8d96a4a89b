"""Real servers that are killed, paused, drained, upgraded or given a run that crashes them.

A run stays unfinished for as long as its server has no worker, which makes the faults timely.
"""

import contextlib
import json
import signal

import psutil
import pytest

from retrycheck.client.errors import RefusalError
from retrycheck.service.storage.servers import list_servers
from tests.support.cluster import get_metric, is_running, kill_process_tree, wait_until
from tests.support.nodes import (
    Deployment,
    create_unique_files,
    get_causes,
    submit_and_wait_for_checks,
)
from tests.support.postgres import PostgresServer
from tests.support.stores import Store, create_run

SKEW_CLOCK = "import time; get_time = time.time; time.time = lambda: get_time() + {seconds}"
CHANGE_VERSION = """
from retrycheck.checker import version
version.get_checker_version = lambda: "previous"
"""
CRASH_ON_POISON = """
import os
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.run import Pipeline

load, run = ModelLoader.load, Pipeline.run
ModelLoader.load = lambda self, files, *rest: (
    os._exit(1) if "poison.yaml" in files else load(self, files, *rest)
)
Pipeline.run = lambda self, loaded, *rest, **options: (
    os._exit(1) if "poison" in loaded.model.services else run(self, loaded, *rest, **options)
)
"""


def test_another_server_takes_over_from_a_killed_one_whatever_their_clocks(deployment):
    first = deployment.start_server(prelude=SKEW_CLOCK.format(seconds=86_400))
    run_id = submit_and_wait_for_checks(deployment.create_client(first))
    second = deployment.start_server(prelude=SKEW_CLOCK.format(seconds=-86_400))
    kill_process_tree(first.process.pid)
    deployment.start_workers(second)
    assert (
        get_causes(deployment.create_client(first, second).wait_for_report(run_id))
        == ["proven"] * 2
    )
    assert get_metric(second.url, "retrycheck_takeovers_total") == 1


def test_server_that_is_cut_from_its_workers_hands_over_and_takes_no_runs(deployment):
    cut = deployment.start_server()
    client = deployment.create_client(cut)
    run_ids = [submit_and_wait_for_checks(client)]
    deployment.start_workers(deployment.start_server())
    client.wait_for_run(run_ids[0])
    run_ids += [client.submit_run(create_unique_files()).id for _ in range(5)]
    for run_id in run_ids:
        assert get_causes(client.wait_for_report(run_id)) == ["proven"] * 2
    assert get_metric(cut.url, "retrycheck_run_seconds_count") == 0
    assert get_metric(cut.url, "retrycheck_pool_unfinished_checks") == 0


def test_server_that_waits_for_its_store_answers_with_a_hint(tmp_path):
    with PostgresServer() as store, Deployment(store.get_url(), tmp_path) as deployment:
        store.kill()
        server, causes = deployment.start_server(should_wait=False), []
        wait_until(server.is_listening)

        def restart_store(cause):
            if not causes:
                store.start()
            causes.append(cause)

        deployment.create_client(server, report_retry=restart_store).submit_run({"a.yaml": b""})
        assert "this server is starting" in causes[0]


def test_paused_server_cannot_replace_the_report_of_its_successor(postgres, tmp_path):
    with Deployment(postgres.get_url(postgres.create_database()), tmp_path) as deployment:
        paused = deployment.start_server()
        client = deployment.create_client(paused)
        run_id = client.submit_run(create_unique_files(), deadline_seconds=5).id
        paused.process.send_signal(signal.SIGSTOP)
        successor = deployment.start_server()
        deployment.start_workers(successor)
        report = deployment.create_client(paused, successor).wait_for_report(run_id)
        # The paused server's planner has passed the deadline, and offers a report of unknowns.
        paused.process.send_signal(signal.SIGCONT)
        wait_until(lambda: get_metric(paused.url, "retrycheck_active_runs") == 0)
        assert client.wait_for_report(run_id) == report
        assert get_metric(paused.url, "retrycheck_run_seconds_count") == 0


def test_upgrade_drains_a_server_and_restarts_its_run_on_the_new_version(deployment):
    previous = deployment.start_server("--drain-seconds=0.5", prelude=CHANGE_VERSION)
    run_id = submit_and_wait_for_checks(deployment.create_client(previous))
    current = deployment.start_server()
    deployment.start_workers(current)
    client = deployment.create_client(current)
    client.wait_for_report(client.submit_run(create_unique_files()).id)
    assert client.get_status(run_id).checker_version == "previous"
    previous.process.terminate()
    report = client.wait_for_report(run_id)
    assert (previous.process.wait(), get_causes(report)) == (0, ["proven"] * 2)
    version = client.get_status(run_id).checker_version
    assert json.loads(report)["checker_version"] == version != "previous"
    assert get_metric(current.url, "retrycheck_takeovers_total") == 0


def test_cancellation_reaches_the_server_that_owns_the_run(deployment):
    run_id = submit_and_wait_for_checks(deployment.create_client(deployment.start_server()))
    client = deployment.create_client(deployment.start_server())
    assert client.cancel_run(run_id).is_cancelled
    assert get_causes(client.wait_for_report(run_id)) == ["cancelled"] * 2


def test_deadline_gives_unknowns_and_stops_the_checks(sqlite_deployment):
    server, files = sqlite_deployment.start_server(), create_unique_files()
    client = sqlite_deployment.create_client(server)
    run_id = client.submit_run(files, deadline_seconds=0.2).id
    report = client.wait_for_report(run_id)
    assert get_causes(report) == ["deadline"] * 2
    wait_until(lambda: get_metric(server.url, "retrycheck_pool_unfinished_checks") == 0)
    sqlite_deployment.start_workers(server)
    assert get_causes(client.wait_for_report(client.submit_run(files).id)) == ["proven"] * 2
    assert client.wait_for_report(run_id) == report


def test_poison_run_ends_in_unknowns_and_spares_the_others(sqlite_deployment):
    server = sqlite_deployment.start_server(prelude=CRASH_ON_POISON)
    client = sqlite_deployment.create_client(server)
    innocent_id = submit_and_wait_for_checks(client)
    poison_report = client.wait_for_report(client.submit_run(create_unique_files("poison")).id)
    assert get_causes(poison_report) == ["fault"] * 2
    sqlite_deployment.start_workers(server)
    assert get_causes(client.wait_for_report(innocent_id)) == ["proven"] * 2
    with pytest.raises(RefusalError, match="cannot load the model"):
        client.wait_for_report(client.submit_run({"poison.yaml": b""}).id)
    assert (
        get_causes(client.wait_for_report(client.submit_run(create_unique_files()).id))
        == ["proven"] * 2
    )
    assert server.process.poll() is None


def test_server_stops_rather_than_use_a_planner_of_another_version(sqlite_deployment, tmp_path):
    upgrade_marker = tmp_path / "upgraded"
    prelude = f"import os\nif not os.path.exists({str(upgrade_marker)!r}): exec({CHANGE_VERSION!r})"
    server = sqlite_deployment.start_server("--drain-seconds=0", prelude=prelude)
    upgrade_marker.touch()
    (planner,) = psutil.Process(server.process.pid).children()
    planner.kill()
    assert server.process.wait(timeout=120) == 0


def test_planners_end_with_their_server(sqlite_deployment):
    server = sqlite_deployment.start_server()
    planners = psutil.Process(server.process.pid).children()
    server.process.kill()
    wait_until(lambda: not any(map(is_running, planners)))
    assert planners


def test_crash_of_the_store_only_delays_runs(tmp_path):
    with PostgresServer() as store, Deployment(store.get_url(), tmp_path) as deployment:
        server = deployment.start_server()
        causes = []
        client = deployment.create_client(server)
        run_id = submit_and_wait_for_checks(client)
        store.kill()
        deployment.start_workers(server)
        wait_until(lambda: get_metric(server.url, "retrycheck_completed_checks_total") >= 2)
        wait_until(lambda: get_metric(server.url, "retrycheck_store_available") == 0)

        def restart_store(cause):
            if not causes:
                store.start()
            causes.append(cause)

        later = deployment.create_client(server, report_retry=restart_store)
        later_id = later.submit_run(create_unique_files()).id
        assert "the store is unavailable; retry after 1 s" in causes[0]
        for accepted_id in (run_id, later_id):
            assert get_causes(client.wait_for_report(accepted_id)) == ["proven"] * 2


def test_lease_whose_confirmation_was_lost_is_released_and_executed(sqlite_deployment):
    server = sqlite_deployment.start_server()
    sqlite_deployment.start_workers(server)
    with contextlib.closing(Store(sqlite_deployment.store_url)) as store:
        ((identity, _, _),) = store.read(list_servers)
        run = create_run(create_unique_files(), checker_version=identity.checker_version)
        assert store.start_run(run, identity.id).fence.run_id == run.id
    report = sqlite_deployment.create_client(server).wait_for_report(run.id)
    assert get_causes(report) == ["proven"] * 2
