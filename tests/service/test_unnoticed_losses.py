"""The store lacks confirmed rows, as after a lost write, and no count or scrub has shown that."""

import contextlib
import sqlite3

import pytest

from tests.service.test_lost_commits import delete_files, get_file
from tests.service.test_projects import TOPIC, Project, create_linked_component
from tests.service.test_publication_order import STALE, publish_commit
from tests.support.acknowledged_writes import call_until_available
from tests.support.api import Api
from tests.support.cluster import get_metric, kill_process_tree, wait_until
from tests.support.stores import Store

# In a large store, the next scrub can be an hour away.
DELAY_SCRUBS = """
from retrycheck.service.storage.acknowledgements import keeper
keeper._MIN_SCRUB_PAUSE_SECONDS = 3600.0
"""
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


class SecondRunError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=SecondRunError, reason="a server knows only its own runs")
def test_retry_on_another_server_creates_no_second_run(apis, store):
    """The repeated model is finished at its admission, so only the first server writes its run."""
    files = {"model.yaml": create_linked_component("orders").encode()}
    apis[0].get_report(apis[0].submit(files)[1]["id"])
    run = apis[0].submit(files, headers=HEADERS)[1]
    assert run["state"] == "finished"
    store.query("DELETE FROM runs WHERE id = ?", run["id"])
    if apis[1].submit(files, headers=HEADERS)[1]["id"] != run["id"]:
        raise SecondRunError


class OldHeadError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OldHeadError, reason="no running server has seen the commit")
def test_server_that_was_down_serves_no_head_of_an_old_store(sqlite_deployment, tmp_path):
    deployment = sqlite_deployment
    token = deployment.create_token("orders", "--scope=publish:*/*")
    first, second = (deployment.start_server(f"--log-dir={tmp_path / name}") for name in "ab")
    project = Project(Api(second.url, token), "shop")
    assert publish_commit(project, "a", 1) is None
    kill_process_tree(first.process.pid)
    with contextlib.closing(sqlite3.connect(get_file(deployment))) as connection:
        connection.execute("VACUUM INTO ?", [str(tmp_path / "old")])
    assert publish_commit(project, "b", 2) is None
    kill_process_tree(second.process.pid)
    delete_files(deployment)
    (tmp_path / "old").rename(get_file(deployment))
    deployment.start_server(f"--log-dir={tmp_path / 'a'}", predecessor=first)
    if Project(Api(first.url, token), "shop").get_status().get("version") == 1:
        raise OldHeadError
