"""After each procedure, a server has every confirmed write, or refuses and names the cause."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from retrycheck.service.storage.acknowledgements.directory import get_default_path
from tests.service.test_lost_commits import delete_files, empty_store, wait_for_refused_start
from tests.service.test_projects import Project
from tests.support.acknowledged_writes import (
    AcknowledgedWrites,
    call_until_available,
    create_model,
)
from tests.support.api import Api
from tests.support.cluster import COMMAND, LocalCluster, run_command, wait_until
from tests.support.operators import Site, run_admin_on, wait_for_complete_log, wait_for_decision
from tests.support.stores import Store

RESET = "--discard-later-writes"
PROTECT_OLD_LOG = """
from retrycheck.service.storage.acknowledgements.directory import LogDirectory

write_file = LogDirectory._write_file

def refuse_write(self, *arguments):
    if self.path.name == "old-log":
        raise PermissionError("read-only")
    write_file(self, *arguments)

LogDirectory._write_file = refuse_write
"""
SLOW_CHECKS = """
from retrycheck.service import node
node.CHECK_INTERVAL_SECONDS = 3.0
"""
# A restore then ends between the two halves of a pass over the segments.
SLOW_DELETIONS = """
import asyncio
from retrycheck.service import node
from retrycheck.service.storage.acknowledgements.keeper import LogKeeper

node.CHECK_INTERVAL_SECONDS = 0.05
delete_segments = LogKeeper._delete_covered_segments

async def delete_segments_slowly(*arguments):
    await asyncio.sleep(3)
    await delete_segments(*arguments)

LogKeeper._delete_covered_segments = delete_segments_slowly
"""
# The backup has its snapshot, and its file has no name yet.
PAUSE_BACKUP = """
import os, signal
from retrycheck.service.storage import backup

write_backup = backup.write_backup
backup.write_backup = lambda *arguments: (
    write_backup(*arguments), os.kill(os.getpid(), signal.SIGSTOP)
)[0]
"""


@pytest.fixture
def site(tmp_path):
    with Site(f"sqlite:{tmp_path / 'store'}", tmp_path) as site:
        yield site


@pytest.fixture
def machine(tmp_path):
    with Site(f"sqlite:{tmp_path / 'store'}", tmp_path, is_one_machine=True) as site:
        yield site


def read_files(directory):
    return {path: path.read_bytes() for path in directory.iterdir() if path.is_file()}


@pytest.mark.parametrize(
    ("is_started_first", "prelude", "is_overwritten"),
    [(False, "", False), (True, "", False), *((True, SLOW_DELETIONS, b) for b in (False, True))],
    ids=["restore first", "start first", "slow deletions", "earlier checkpoint"],
)
def test_move_with_the_default_log_directory_keeps_the_later_writes(
    machine, postgres, is_started_first, prelude, is_overwritten
):
    writes = AcknowledgedWrites(machine, server := machine.start_named_server("a", ""))
    path = machine.write_backup()
    writes.write_later_rows(server)
    machine.stop_servers("a")
    machine.select_store(postgres.get_url(postgres.create_database()))
    if is_started_first:
        wait_for_complete_log(machine.start_named_server("a", "", prelude=prelude))
    paths = get_default_path(machine.store_url).glob("*.checkpoint") if is_overwritten else ()
    checkpoints = {each: each.read_bytes() for each in paths}
    assert len(checkpoints) == is_overwritten
    machine.call_admin("restore", path)
    if not is_started_first:
        machine.start_named_server("a", "")
    writes.verify_writes(server)
    # Another server of that directory can write the checkpoint that it had before the restore.
    for each, content in checkpoints.items():
        (staged := each.with_suffix(".old")).write_bytes(content)
        staged.replace(each)

    # The new log alone rebuilds the new store.
    writes.write_runs(server, 1)
    wait_for_complete_log(server)
    machine.kill_servers("a")
    path.unlink()
    shutil.rmtree(machine.directory / "store-log")
    empty_store(machine)
    assert wait_for_decision(machine.start_named_server("a", "", should_wait=False))
    writes.verify_writes(server)


@pytest.mark.parametrize("source", ["running servers", "stopped servers", "release 0.2.0"])
def test_server_with_a_new_log_waits_for_the_logs_of_the_backup(site, source):
    writes = AcknowledgedWrites(site, first := site.start_named_server("a"))
    if source == "running servers":
        path = site.write_backup()
    else:
        site.stop_servers("a")
        # That release keeps no row for a stopped server, and none in a backup.
        with contextlib.closing(Store(site.store_url)) as store:
            store.query("DELETE FROM log_keepers WHERE ?", source == "release 0.2.0")
        path = site.write_backup()
        site.start_named_server("a")
    writes.write_later_rows(first)
    site.kill_servers("a")
    site.replace_store(path)
    second = site.start_named_server("b", should_wait=False)
    assert f":{first.port} confirmed after the backup" in wait_for_refused_start(second)
    for arguments in (["list-tokens"], ["create-token", "eve"], ["backup", site.directory / "b"]):
        assert site.run_admin(*arguments).returncode == 4
    site.call_admin("evict-cache", "--unused-days=0")
    site.start_named_server("a")
    wait_until(second.has_started)
    writes.verify_writes(second)


def test_restored_store_waits_for_a_server_that_started_after_the_backup(site):
    writes = AcknowledgedWrites(site, first := site.start_named_server("a"))
    path = site.write_backup()
    writes.write_later_rows(second := site.start_named_server("b"))
    site.kill_servers("a", "b")
    site.replace_store(path)
    site.start_named_server("a", should_wait=False)
    assert f":{second.port}" in wait_for_refused_start(first)
    site.start_named_server("b")
    wait_until(first.has_started)
    writes.verify_writes(first)


@pytest.mark.parametrize("log_name", ["shared", "new"])
def test_move_of_one_server_serves_no_second_store(machine, log_name):
    first, second = (machine.start_named_server(name, "shared") for name in "ab")
    writes, old_url = AcknowledgedWrites(machine, first), machine.store_url
    path, new_url = machine.write_backup(), f"sqlite:{machine.directory / 'new'}"
    assert run_admin_on(new_url, "restore", path).returncode == 0
    machine.stop_servers("a")
    machine.select_store(new_url)
    wait_for_refused_start(machine.start_named_server("a", log_name, should_wait=False))
    machine.select_store(old_url)
    writes.write_later_rows(second)
    machine.stop_servers("b")
    wait_until(first.has_started)
    writes.verify_writes(first)


@pytest.mark.parametrize("options", [[RESET], []], ids=["reset", "accepted loss"])
def test_commands_and_servers_of_a_copy_leave_the_log_of_the_original(site, options):
    writes = AcknowledgedWrites(site, server := site.start_named_server("a"))
    path, url = site.write_backup(), f"sqlite:{site.directory / 'staging'}"
    writes.write_later_rows(server)
    assert run_admin_on(url, "restore", path, *options).returncode == 0
    assert options or run_admin_on(url, "accept-loss").returncode == 0
    original_url, option = site.store_url, f"--log-dir={site.get_log_path('a')}"
    site.select_store(url)
    assert "another store" in wait_for_refused_start(site.start_named_server("c", "a", False))
    site.kill_servers("c", "a")
    site.start_named_server("b")
    files = read_files(site.get_log_path("a"))
    assert site.run_admin("list-tokens", option).returncode == 0
    result = site.run_admin("revoke-token", "publisher", option)
    assert (result.returncode, "belongs to another store" in result.stderr) == (4, True)
    assert read_files(site.get_log_path("a")) == files
    site.select_store(original_url)
    writes.verify_writes(site.start_named_server("a"))


def test_commands_that_only_read_create_no_log(site):
    for action in ("status", "list-tokens"):
        site.call_admin(action, f"--log-dir={site.get_log_path('unused')}")
    assert not site.get_log_path("unused").exists()


def test_log_of_admin_adds_nothing_to_a_fresh_store(site):
    writes = AcknowledgedWrites(site, site.start_named_server("a"))
    site.call_admin("create-token", "last")
    site.stop_servers("a")
    delete_files(site)
    site.delete_log("a")
    server = site.start_named_server("a")
    assert Api(server.url, site.create_token("new")).call("GET", "/v1/runs")[0] == 200
    assert Api(server.url, writes.token).call("GET", "/v1/runs")[0] == 401


def test_reset_keeps_revocations_and_no_later_restore_repeats_it(site):
    server, leaver = site.start_named_server("a"), site.create_token("former")
    paths = [site.write_backup()]
    site.call_admin("revoke-token", "former", f"--log-dir={site.get_log_path('a')}")
    for index in range(2):
        site.stop_servers("a")
        site.replace_store(paths[index], RESET)
        wait_for_complete_log(site.start_named_server("a"))
        assert Api(server.url, leaver).call("GET", "/v1/runs")[0] == 401
        paths += [site.write_backup()] * (index == 0)
    writes = AcknowledgedWrites(site, server)
    site.stop_servers("a")
    site.replace_store(paths[1])
    assert "another history" in wait_for_refused_start(site.start_named_server("a", None, False))
    site.kill_servers("a")
    delete_files(site)
    writes.verify_writes(site.start_named_server("a"))


def test_returning_log_replaces_no_head_of_a_project_that_was_lost_entirely(site):
    first, second = site.start_servers("a", "b")
    token, path = site.create_token("publisher", "--scope=publish:*/*"), site.write_backup()
    for _ in range(3):
        Project(Api(second.url, token), "shop").publish("orders", create_model())
    site.kill_servers("a", "b")
    site.replace_store(path)
    site.delete_log("a")
    wait_for_refused_start(site.start_named_server("a", should_wait=False))
    site.call_admin("accept-loss")
    wait_until(first.has_started)
    project = Project(Api(first.url, token), "shop")
    assert project.publish("orders", text := create_model())["version"] > 3
    wait_for_complete_log(site.start_named_server("b"))
    call_until_available(project.api.call, "GET", "/v1/runs")
    assert project.get_head() == {"orders": text}


def test_backup_does_not_replace_one_that_has_ended_meanwhile(site):
    (site.directory / "sitecustomize.py").write_text(PAUSE_BACKUP)
    path, environment = site.directory / "backup", os.environ | {"PYTHONPATH": str(site.directory)}
    command = [*COMMAND, "admin", "backup", path, f"--store={site.store_url}"]
    with subprocess.Popen(command, env=environment) as process:
        os.waitpid(process.pid, os.WUNTRACED)
        site.create_token("later")
        site.call_admin("backup", path)
        content = path.read_bytes()
        process.send_signal(signal.SIGCONT)
    assert (process.returncode, path.read_bytes()) == (2, content)


def test_local_cluster_on_postgres_takes_the_restore_that_it_waits_for(tmp_path_factory):
    with create_open_directory() as directory, LocalCluster(directory, store="postgres") as cluster:
        run_id = Api(cluster.url, cluster.token).submit()[1]["id"]
        segments = list(directory.glob("*-log/*.segment"))
        Api(cluster.url, cluster.token).get_report(run_id)
        option, path = f"--data-dir={directory}", tmp_path_factory.mktemp("backup") / "backup"
        assert run_command("admin", "backup", path, option).returncode == 0
        wait_until(lambda: not any(segment.exists() for segment in segments))
        path = path.rename(path.with_name("archived"))
        cluster.stop()
        shutil.rmtree(directory / "store")
        with ThreadPoolExecutor() as executor:
            start = executor.submit(cluster.start)
            wait_until(lambda: "admin restore" in (directory / "logs/server-0.log").read_text())
            assert run_command("admin", "restore", path, option).returncode == 0
            start.result()
        assert Api(cluster.url, cluster.token).get_report(run_id)[0] == 200


@contextlib.contextmanager
def create_open_directory():
    """PostgreSQL's account cannot enter pytest's private temporary directory."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        yield Path(name, "cluster")


def test_servers_refill_an_empty_postgres_without_a_deadlock(postgres, tmp_path):
    with Site(postgres.get_url(name := postgres.create_database()), tmp_path) as site:
        servers = site.start_servers(*"abcd")
        writes = AcknowledgedWrites(site, servers[0])
        for server in servers:
            writes.write_runs(server, 5)
        postgres.query(f"DROP DATABASE {name} WITH (FORCE)")
        postgres.query(f"CREATE DATABASE {name}")
        writes.verify_writes(servers[0])
        site.kill_servers(*"abcd")
    # A backend reports its counts when it ends.
    wait_until(lambda: not postgres.query(f"SELECT FROM pg_stat_activity WHERE datname = '{name}'"))
    assert postgres.query(f"SELECT deadlocks FROM pg_stat_database WHERE datname = '{name}'") == [
        (0,)
    ]


def test_revocation_with_a_log_of_its_own_is_in_a_checkpoint_when_admin_returns(site):
    site.start_named_server("a", prelude=SLOW_CHECKS)
    path = site.write_backup()
    site.call_admin("revoke-token", "alice")
    site.kill_servers("a")
    site.replace_store(path)
    assert Api(site.start_named_server("a").url, site.token).call("GET", "/v1/runs")[0] == 401


def test_postgres_probes_the_connections_of_a_server(postgres):
    """Without probes, it keeps those of a machine without power for two hours."""
    with contextlib.closing(Store(postgres.get_url())) as store:
        assert store.query("SHOW tcp_keepalives_idle") == [("10",)]


def test_revocation_while_no_server_runs_survives_a_move(site):
    site.start_named_server("a")
    path = site.write_backup()
    site.stop_servers("a")
    site.call_admin("revoke-token", "alice")
    site.select_store(f"sqlite:{site.directory / 'new'}")
    site.call_admin("restore", path)
    assert Api(site.start_named_server("a").url, site.token).call("GET", "/v1/runs")[0] == 401


def test_log_that_a_move_has_taken_over_leads_to_its_successor(machine):
    writes = AcknowledgedWrites(machine, server := machine.start_named_server("a", ""))
    path, old_url = machine.write_backup(), machine.store_url

    def move_server(name, *options):
        machine.stop_servers("a")
        machine.select_store(f"sqlite:{machine.directory / name}")
        machine.call_admin("restore", path, *options)
        machine.start_named_server("a", "")

    move_server("first")
    writes.write_later_rows(server)
    assert run_admin_on(old_url, "revoke-token", "publisher").returncode == 4
    move_server("second")
    writes.verify_writes(server)
    machine.call_admin("revoke-token", "alice")
    move_server("third", RESET)
    assert Api(server.url, machine.token).call("GET", "/v1/runs")[0] == 401


def test_returning_log_does_not_remove_a_later_policy(site):
    first, second = site.start_servers("a", "b")
    writes = AcknowledgedWrites(site, second)
    backup_path = site.write_backup()
    site.kill_servers("b")
    (path := site.directory / "policy.yaml").write_text("weakening_approvers: [reviewer]")
    site.call_admin("set-policy", "freight", path)
    site.stop_servers("a")
    site.replace_store(backup_path)
    wait_for_refused_start(site.start_named_server("a", should_wait=False))
    site.call_admin("accept-loss")
    wait_until(first.has_started)
    call = Api(site.start_named_server("b").url, writes.token).call
    _, project = call_until_available(call, "GET", "/v1/projects/{project}", project="freight")
    assert project["policy"]["weakening_approvers"] == ["reviewer"]


def test_stopped_server_has_no_instance_that_an_earlier_release_would_await(site):
    site.start_named_server("a")
    site.stop_servers("a")
    with contextlib.closing(Store(site.store_url)) as store:
        assert store.query("SELECT timeline, store_instance FROM log_keepers") == [("", "")]


def test_restored_store_waits_for_a_server_whose_log_is_a_clone(site):
    writes = AcknowledgedWrites(site, first := site.start_named_server("a"))
    site.stop_servers("a")
    shutil.copytree(site.get_log_path("a"), site.get_log_path("b"))
    _, second = site.start_servers("a", "b")
    path = site.write_backup()
    site.stop_servers("a")
    writes.write_runs(second, 1)
    site.stop_servers("b")
    site.replace_store(path)
    site.start_named_server("a", should_wait=False)
    assert f":{second.port}" in wait_for_refused_start(first)
    site.start_named_server("b")
    writes.verify_writes(second)


def test_log_that_was_deleted_under_its_server_completes_a_restore(site):
    writes = AcknowledgedWrites(site, server := site.start_named_server("a"))
    site.get_log_path("a").rename(site.directory / "deleted")
    wait_until(lambda: list(site.get_log_path("a").glob("*.segment")))
    path = site.write_backup()
    writes.write_runs(server, 1)
    site.stop_servers("a")
    site.replace_store(path)
    writes.verify_writes(site.start_named_server("a"))


def test_move_completes_from_a_log_that_it_cannot_write(machine):
    writes = AcknowledgedWrites(machine, server := machine.start_named_server("a", "old"))
    path = machine.write_backup()
    writes.write_runs(server, 1)
    machine.stop_servers("a")
    machine.replace_store(path)
    writes.verify_writes(machine.start_named_server("a", prelude=PROTECT_OLD_LOG))
