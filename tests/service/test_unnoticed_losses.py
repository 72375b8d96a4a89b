"""The store lacks confirmed rows, as after a lost write, and no count or scrub has shown that."""

import contextlib
import os
import shutil
import signal
import sqlite3
from pathlib import Path

import pytest

from tests.service.test_lost_commits import delete_files, get_file, wait_for_refused_start
from tests.service.test_projects import TOPIC, Project, create_linked_component
from tests.service.test_publication_order import STALE, publish_commit
from tests.support.acknowledged_writes import call_until_available
from tests.support.api import Api
from tests.support.cluster import get_metric, kill_process_tree, wait_until
from tests.support.nodes import Deployment
from tests.support.operators import Site, wait_for_decision
from tests.support.postgres import PostgresServer
from tests.support.replicated_store import ReplicatedStore, run_query, signal_process_tree
from tests.support.stores import Store

# In a large store, the next scrub can be an hour away.
DELAY_SCRUBS = """
from retrycheck.service.storage.acknowledgements import keeper
keeper._MIN_SCRUB_PAUSE_SECONDS = 3600.0
"""
# As if the server had written 10,000 runs since.
FORGET_RUNS = """
from retrycheck.service.storage.acknowledgements.memory import RowMemory
list_entries = RowMemory.list_entries
RowMemory.list_entries = lambda self, name, keys: list_entries(self, name, keys) * (name != "runs")
"""
# As if each server had its own machine, and the timeout of a wait for another had passed.
HIDE_OTHER_LOGS = """
from retrycheck.service.storage.acknowledgements import instances
instances.open_other_directory = lambda *_: None
instances.RESTART_WAIT_SECONDS = 0.0
"""
FILES = {"model.yaml": create_linked_component("orders").encode()}
BODY = {"files": {"model.yaml": FILES["model.yaml"].decode()}, "labels": {"team": "a"}}
HEADERS = {"Idempotency-Key": "key"}


class RetryingApi(Api):
    def call(self, *arguments, **keywords):
        return call_until_available(super().call, *arguments, **keywords)


@pytest.fixture
def apis(deployment):
    token = deployment.create_token("orders", "--scope=publish:*/*")
    servers = [deployment.start_server(prelude=DELAY_SCRUBS) for _ in range(2)]
    for server in servers:
        wait_until(lambda url=server.url: get_metric(url, "retrycheck_log_complete"))
    return [RetryingApi(server.url, token) for server in servers]


@pytest.fixture
def store(deployment):
    with contextlib.closing(Store(deployment.store_url)) as store:
        yield store


def test_lost_publication_lets_no_earlier_commit_revert_the_head(apis, store):
    first, second = (Project(api, "shop") for api in apis)
    assert [publish_commit(first, "a", 1), publish_commit(first, "b", 2)] == [None, None]
    store.query("DELETE FROM publications WHERE version = 2")
    assert publish_commit(second, "a", 1) == STALE
    assert second.get_head() == {"orders": f"{TOPIC} # b"}


@pytest.mark.parametrize("table", ["publications", "runs"])
def test_retry_of_a_publication_gets_its_first_reply(apis, store, table):
    first, second = (Project(api, "shop") for api in apis)
    reply = first.publish("orders", TOPIC, HEADERS)
    apis[0].get_report(reply["run"]["id"])
    store.query(f"DELETE FROM {table}")
    retry = second.publish("orders", TOPIC, HEADERS)
    assert (retry["version"], retry["run"]["id"]) == (1, reply["run"]["id"])


def test_versions_that_an_accepted_loss_skips_cause_only_one_scrub(apis, store):
    project = Project(apis[0], "shop")
    publish_commit(project, "a", 1)
    store.query("UPDATE projects SET version = version + 1000")
    assert publish_commit(project, "b", 2) is None
    marks = store.query("SELECT damage_mark FROM store_identities")
    assert [publish_commit(project, "c", 3), publish_commit(project, "b", 2)] == [None, STALE]
    assert store.query("SELECT damage_mark FROM store_identities") == marks


def test_run_that_a_stale_page_shows_as_unfinished_gets_no_second_report(deployment, store):
    server = deployment.start_server(prelude=DELAY_SCRUBS + FORGET_RUNS)
    wait_until(lambda: get_metric(server.url, "retrycheck_log_complete"))
    api = RetryingApi(server.url, deployment.token)
    api.get_report(api.submit(FILES)[1]["id"])
    sql = "SELECT finished_at FROM runs WHERE finished_at IS NOT NULL"
    first_end = store.query(sql)
    store.query("UPDATE runs SET state = 'queued', finished_at = NULL")
    assert wait_until(lambda: store.query(sql)) == first_end


def hide_run(api, store):
    """The repeated model is finished at its admission, so only the server of `api` writes it."""
    api.get_report(api.submit(FILES)[1]["id"])
    run = api.call("POST", "/v1/runs", BODY, HEADERS)[1]
    assert run["state"] == "finished"
    store.query("DELETE FROM runs WHERE id = ?", run["id"])
    return run


def test_retry_on_another_server_creates_no_second_run(apis, store):
    run = hide_run(apis[0], store)
    assert apis[1].call("POST", "/v1/runs", BODY, HEADERS)[1] == run
    assert store.count_rows("runs") == 2


@pytest.mark.parametrize("query", ["", "?label=team%3Da", "?before={later_id}&limit=1"])
def test_listing_on_another_server_omits_no_run(apis, store, query):
    run = hide_run(apis[0], store)
    query = query.format(later_id=apis[0].submit(FILES)[1]["id"])
    assert run in apis[1].call("GET", "/v1/runs", query=query)[1]["runs"]


def test_retry_of_a_run_without_a_copy_names_it(apis, store):
    store.query(
        "INSERT INTO run_index VALUES (?, 1, 'lost'), ('all', 1, 'lost')", "key orders\nkey"
    )

    def read_loss():
        reply = Api.call(apis[1], "POST", "/v1/runs", BODY, HEADERS)[1]
        return reply["code"] == "data_lost" and reply["message"]

    assert "lost the run lost" in wait_until(read_loss)
    assert apis[1].call("GET", "/v1/runs")[1]["runs"] == []


class Rollback:
    """`first` is down while `second` confirms version 2, and `second` is then killed too."""

    def __init__(self, deployment, tmp_path, save_store, is_on_one_machine, is_first_paused=False):
        self._deployment, self._tmp_path = deployment, tmp_path
        self._prelude = "" if is_on_one_machine else HIDE_OTHER_LOGS
        self.token = deployment.create_token("orders", "--scope=publish:*/*")
        self.first, self.second = (self.start_server(name) for name in "ab")
        project = Project(Api(self.second.url, self.token), "shop")
        assert publish_commit(project, "a", 1) is None
        checkpoint_path = next((tmp_path / "a").glob("*.checkpoint"))
        wait_until(lambda: f":{self.second.port}".encode() in checkpoint_path.read_bytes())
        if is_first_paused:
            self.first.process.send_signal(signal.SIGSTOP)
        else:
            kill_process_tree(self.first.process.pid)
        save_store()
        assert (
            publish_commit(Project(RetryingApi(self.second.url, self.token), "shop"), "b", 2)
            is None
        )
        kill_process_tree(self.second.process.pid)

    def start_server(self, name, **keywords):
        option = f"--log-dir={self._tmp_path / name}"
        return self._deployment.start_server(option, prelude=self._prelude, **keywords)

    def get_version(self):
        wait_until(self.first.has_started)
        return Project(RetryingApi(self.first.url, self.token), "shop").get_status()["version"]

    def verify_wait_for_second_server(self):
        self.start_server("a", predecessor=self.first, should_wait=False)
        assert f":{self.second.port}" in wait_for_refused_start(self.first)
        self.start_server("b", predecessor=self.second)
        assert self.get_version() == 2

    def verify_wait_for_accepted_loss(self):
        self.start_server("a", predecessor=self.first, should_wait=False)
        wait_for_refused_start(self.first)
        assert f":{self.second.port}" in self._deployment.run_admin("status").stdout
        assert self._deployment.run_admin("accept-loss").returncode == 0
        assert self.get_version() > 1000


def create_sqlite_rollback(deployment, tmp_path, is_on_one_machine):
    def save_store():
        with contextlib.closing(sqlite3.connect(get_file(deployment))) as connection:
            connection.execute("VACUUM INTO ?", [str(tmp_path / "old")])

    return Rollback(deployment, tmp_path, save_store, is_on_one_machine)


@pytest.mark.parametrize(
    ("replacement", "is_on_one_machine"), [("rename", False), ("overwrite", True), ("none", False)]
)
def test_server_that_was_down_serves_no_head_of_an_old_store(
    sqlite_deployment, tmp_path, replacement, is_on_one_machine
):
    rollback = create_sqlite_rollback(sqlite_deployment, tmp_path, is_on_one_machine)
    path = get_file(sqlite_deployment)
    # The link also keeps a new file from getting the same inode.
    (tmp_path / "link").hardlink_to(path)
    delete_files(sqlite_deployment)
    if replacement == "overwrite":
        (tmp_path / "link").write_bytes((tmp_path / "old").read_bytes())
    if replacement != "none":
        (tmp_path / ("old" if replacement == "rename" else "link")).rename(path)
    rollback.verify_wait_for_second_server()


class StaleHeadError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StaleHeadError, reason="only the hidden log can tell")
def test_file_that_is_overwritten_in_place_is_not_served_beside_a_hidden_log(
    sqlite_deployment, tmp_path
):
    rollback = create_sqlite_rollback(sqlite_deployment, tmp_path, is_on_one_machine=False)
    # The checkpoint of the first server is not ahead of the copy.
    for suffix in ("-wal", "-shm"):
        get_file(sqlite_deployment, suffix).unlink(missing_ok=True)
    get_file(sqlite_deployment).write_bytes((tmp_path / "old").read_bytes())
    rollback.start_server("a", predecessor=rollback.first, should_wait=False)
    if wait_for_decision(rollback.first) and rollback.get_version() != 2:
        raise StaleHeadError


@pytest.mark.xfail(strict=True, raises=StaleHeadError, reason="no other disk lists that server")
def test_backup_is_not_served_without_a_server_that_first_started_after_it(tmp_path):
    with Site(f"sqlite:{tmp_path / 'store'}", tmp_path) as site:
        token = site.create_token("orders", "--scope=publish:*/*")
        assert (
            publish_commit(Project(Api(site.start_named_server("a").url, token), "shop"), "a")
            is None
        )
        path = site.write_backup()
        site.stop_servers("a")
        assert (
            publish_commit(Project(Api(site.start_named_server("b").url, token), "shop"), "b")
            is None
        )
        site.kill_servers("b")
        site.replace_store(path)
        if wait_for_decision(site.start_named_server("a", should_wait=False)):
            raise StaleHeadError


def test_accepted_loss_ends_the_wait_on_a_replaced_store(sqlite_deployment, tmp_path):
    rollback = create_sqlite_rollback(sqlite_deployment, tmp_path, is_on_one_machine=False)
    delete_files(sqlite_deployment)
    (tmp_path / "old").rename(get_file(sqlite_deployment))
    rollback.verify_wait_for_accepted_loss()


def test_server_starts_without_a_dead_one_on_the_same_store(deployment, tmp_path):
    rollback = Rollback(deployment, tmp_path, lambda: None, is_on_one_machine=False)
    rollback.start_server("a", predecessor=rollback.first)
    assert rollback.get_version() == 2


@contextlib.contextmanager
def restart_postgres(tmp_path, is_set_back, is_first_paused=False):
    def save_store():
        pid = int((data_path / "postmaster.pid").read_text().split()[0])
        signal_process_tree(pid, signal.SIGSTOP)
        shutil.copytree(data_path, tmp_path / "old")
        signal_process_tree(pid, signal.SIGCONT)

    with PostgresServer() as postgres, Deployment(postgres.get_url(), tmp_path) as deployment:
        data_path = Path(postgres.query("SHOW data_directory")[0][0])
        rollback = Rollback(deployment, tmp_path, save_store, False, is_first_paused)
        postgres.kill()
        if is_set_back:
            owner = data_path.stat()
            shutil.rmtree(data_path)
            shutil.copytree(tmp_path / "old", data_path)
            for path in (data_path, *data_path.rglob("*")):
                os.chown(path, owner.st_uid, owner.st_gid)
        postgres.start()
        yield rollback


def test_snapshot_of_postgres_is_not_served_by_a_server_that_was_cut_off(tmp_path):
    with restart_postgres(tmp_path, is_set_back=True, is_first_paused=True) as rollback:
        rollback.first.process.send_signal(signal.SIGCONT)
        path = "/v1/projects/{project}"
        api = Api(rollback.first.url, rollback.token)

        def read_loss():
            status, reply = api.call("GET", path, project="shop")
            assert status == 503
            return reply["code"] == "data_lost" and reply["message"]

        assert f":{rollback.second.port}" in wait_until(read_loss)
        rollback.start_server("b", predecessor=rollback.second)
        assert rollback.get_version() == 2


@pytest.mark.parametrize("is_set_back", [True, False])
def test_start_on_a_restarted_postgres_waits_for_the_other_server_or_an_operator(
    tmp_path, is_set_back
):
    with restart_postgres(tmp_path, is_set_back) as rollback:
        if is_set_back:
            rollback.verify_wait_for_second_server()
        else:
            rollback.verify_wait_for_accepted_loss()


def test_start_on_the_replicated_store_waits_only_until_a_timeout(tmp_path):
    with ReplicatedStore() as store, Deployment(store.url, tmp_path) as deployment:
        rollback = Rollback(deployment, tmp_path, lambda: None, is_on_one_machine=False)
        wait_until(lambda: run_query(store.url, "SELECT to_regclass('row_copies.runs')")[0][0])
        # As after a restart of the leader.
        run_query(store.url, "UPDATE log_keepers SET store_instance = store_instance || '0'")
        rollback.start_server("a", predecessor=rollback.first)
        assert rollback.get_version() == 2
