"""`cluster up`: restarts, resumption and `cluster.json`."""

import contextlib
import json
import os
import shutil
import signal
import stat
import tempfile
import urllib.request
from pathlib import Path

import psutil
import pytest

from retrycheck.service.errors import ConfigurationError
from retrycheck.service.local_cluster.directory import DataDirectory
from tests.support.cluster import (
    LocalCluster,
    get_metric,
    is_running,
    kill_process_tree,
    run_command,
    wait_until,
)
from tests.support.nodes import create_unique_files


@pytest.fixture
def public_directory():
    """A directory that PostgreSQL's account can enter, unlike `tmp_path`."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        yield Path(name)


@pytest.mark.parametrize(("store", "store_node_count"), [("sqlite", 0), ("postgres", 3)])
def test_runs_survive_sigkill_of_every_node_just_after_their_acknowledgement(
    public_directory, store, store_node_count
):
    reports = {}
    with LocalCluster(public_directory, store=store) as cluster:
        assert len(cluster.get_pids("store")) == store_node_count
        url, token = cluster.url, cluster.token
        for _ in range(2):
            with cluster.create_client() as client:
                run_ids = [client.submit_run(create_unique_files()).id for _ in range(3)]
                cluster.kill()
                cluster.start()
                assert (cluster.url, cluster.token) == (url, token)
                for run_id in [*reports, *run_ids]:
                    report = client.wait_for_report(run_id)
                    assert reports.setdefault(run_id, report) == report
                    assert json.loads(report)["summary"]["proven"] == 2


def test_killed_nodes_are_restarted_and_listed(tmp_path):
    with LocalCluster(tmp_path, servers=2) as cluster, cluster.create_client() as client:
        assert stat.S_IMODE((tmp_path / "cluster.json").stat().st_mode) == 0o600
        run_id = client.submit_run(create_unique_files()).id
        killed_pids = {*cluster.get_pids("server"), *cluster.get_pids("worker")}
        assert len(killed_pids) == 4
        for pid in killed_pids:
            os.kill(pid, signal.SIGKILL)
        assert json.loads(client.wait_for_report(run_id))["summary"]["proven"] == 2
        wait_until(
            lambda: (
                len({*cluster.get_pids("server"), *cluster.get_pids("worker")} - killed_pids) == 4
            )
        )
        processes = psutil.Process(cluster.process.pid).children(recursive=True)
    assert cluster.process.returncode == 0
    assert not any(map(is_running, processes))
    assert not (tmp_path / "cluster.json").exists()
    for line in (tmp_path / "logs" / "server-0.log").read_text().splitlines():
        assert {"time", "level", "role", "message"} <= json.loads(line).keys()


def test_nodes_end_when_their_supervisor_is_killed(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        processes = psutil.Process(cluster.process.pid).children(recursive=True)
        cluster.process.kill()
        assert wait_until(lambda: not any(map(is_running, processes)))


def test_directory_and_port_in_use_are_refused(cluster, tmp_path):
    port = cluster.url.rpartition(":")[2]
    for directory, expected in (
        (cluster.data_directory, b"another cluster is running"),
        (tmp_path, f"cannot listen on port {port}".encode()),
    ):
        result = run_command("cluster", "up", "--data-dir", directory, "--port", port)
        assert (result.returncode, expected in result.stderr) == (2, True)
    assert cluster.get_pids("server")


def test_cluster_that_cannot_become_ready_says_why_and_exits(tmp_path):
    prelude = (
        "import sys, time\n"
        "if 'worker' in sys.orig_argv:\n"
        "    print('this worker is stuck', flush=True)\n"
        "    time.sleep(3600)\n"
    )
    (tmp_path / "sitecustomize.py").write_text(prelude)
    options = (f"--data-dir={tmp_path}", "--port=0", "--workers=2", "--planners=1")
    result = run_command(
        "cluster", "up", *options, "--start-timeout=30", environment={"PYTHONPATH": str(tmp_path)}
    )
    assert result.returncode == 2
    assert b"not ready after 30 s (--start-timeout): 0 of 2 workers have connected" in result.stderr
    assert b"this worker is stuck" in result.stderr


def test_admin_on_a_copied_directory_leaves_the_original_alone(tmp_path):
    with LocalCluster(tmp_path / "original") as cluster:
        cluster.create_token("billing")
        cluster.kill()
        shutil.copytree(tmp_path / "original", tmp_path / "copy")
        options = [f"--data-dir={tmp_path / name}" for name in ("copy", "original")]
        assert run_command("admin", "revoke-token", "billing", options[0]).returncode == 0
        listings = [run_command("admin", "list-tokens", option).stdout for option in options]
        assert [b"revoked" in listing for listing in listings] == [True, False]
        (tmp_path / "copy/settings.json").write_text('{"store": "postgres"}')
        assert b"is not running" in run_command("admin", "list-tokens", options[0]).stderr
        cluster.start()


def test_postgres_cluster_refuses_a_directory_with_a_restored_sqlite_store(tmp_path):
    for arguments in (
        ("create-token", "billing", f"--data-dir={tmp_path}"),
        ("backup", tmp_path / "backup", f"--data-dir={tmp_path}"),
        ("restore", tmp_path / "backup", f"--data-dir={tmp_path / 'new'}"),
    ):
        assert run_command("admin", *arguments).returncode == 0
    with pytest.raises(ConfigurationError, match="holds a cluster with --store sqlite"):
        DataDirectory(tmp_path / "new").load_settings("postgres")


def write_prelude(directory, code):
    """Return an environment in which each process runs `code` first."""
    (directory / "sitecustomize.py").write_text(code)
    return {"PYTHONPATH": str(directory)}


def test_cluster_is_not_ready_if_another_server_got_its_port(tmp_path):
    code = """
from retrycheck.service.local_cluster import ports
reserve_port = ports.reserve_port
ports.reserve_port = lambda stack, port, is_required: port or reserve_port(stack, 0, False)
"""
    with LocalCluster(tmp_path / "first", workers=0) as first:
        port, environment = first.url.rpartition(":")[2], write_prelude(tmp_path, code)
        second = LocalCluster(tmp_path / "second", environment, workers=0, port=port)
        with pytest.raises(AssertionError, match="`cluster up` exited"), second:
            pass


@pytest.mark.parametrize("role", ["server", "worker"])
def test_all_nodes_follow_the_first_that_restarts_after_an_upgrade_in_place(tmp_path, role):
    (version_path := tmp_path / "version").write_text("old")
    code = f"""
import functools, pathlib
from retrycheck.checker import version
version.get_checker_version = functools.cache(pathlib.Path({str(version_path)!r}).read_text)
"""
    cluster = LocalCluster(tmp_path / "cluster", write_prelude(tmp_path, code), servers=2)
    with cluster, cluster.create_client() as client:
        version_path.write_text("new")
        pid = cluster.get_pids(role)[0]
        kill_process_tree(psutil.Process(pid).ppid() if role == "worker" else pid)

        def is_upgraded(url):
            with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/healthz") as reply:
                is_new = json.load(reply)["checker_version"] == "new"
                return is_new and get_metric(url, "retrycheck_pool_workers") > 0

        wait_until(lambda: all(map(is_upgraded, cluster.urls)))
        report = json.loads(client.wait_for_report(client.submit_run(create_unique_files()).id))
        assert (report["checker_version"], report["summary"]["proven"]) == ("new", 2)
