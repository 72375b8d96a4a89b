"""Losses that the service does not prevent. journal/which-store-a-server-may-serve.md says why."""

import contextlib

import pytest

from tests.service.test_lost_commits import wait_for_refused_start
from tests.service.test_projects import TOPIC, Project
from tests.service.test_publication_order import publish_commit
from tests.service.test_unnoticed_losses import BODY, DELAY_SCRUBS, HEADERS, RetryingApi, hide_run
from tests.support.api import Api
from tests.support.cluster import wait_until
from tests.support.operators import Site, wait_for_complete_log
from tests.support.stores import Store


class LostWriteError(Exception):
    pass


@pytest.fixture
def site(tmp_path):
    with Site(f"sqlite:{tmp_path / 'store'}", tmp_path) as site:
        yield site


@pytest.mark.xfail(strict=True, raises=LostWriteError, reason="only a scrub compares the log")
def test_retry_finds_a_run_that_two_tables_have_lost(site):
    servers = [site.start_named_server(name, prelude=DELAY_SCRUBS) for name in "ab"]
    for server in servers:
        wait_for_complete_log(server)
    first, second = (RetryingApi(server.url, site.token) for server in servers)
    with contextlib.closing(Store(site.store_url)) as store:
        run = hide_run(first, store)
        store.query("DELETE FROM run_index WHERE run_id = ?", run["id"])
    if second.call("POST", "/v1/runs", BODY, HEADERS)[1]["id"] != run["id"]:
        raise LostWriteError


@pytest.mark.xfail(strict=True, raises=LostWriteError, reason="such a publication has no order")
def test_earlier_files_without_a_commit_do_not_replace_the_head(cluster):
    project = Project(Api(cluster.url, cluster.token))
    assert [publish_commit(project, "a", 1), publish_commit(project, "b", 2)] == [None, None]
    project.publish("orders", f"{TOPIC} # a")
    if project.get_head() != {"orders": f"{TOPIC} # b"}:
        raise LostWriteError


@pytest.mark.xfail(strict=True, raises=LostWriteError, reason="the head has a later version")
def test_log_that_returns_after_an_accepted_loss_adds_its_publication(site):
    token = site.create_token("orders", "--scope=publish:*/*")
    project = Project(RetryingApi(site.start_named_server("a").url, token))
    assert publish_commit(project, "a", 1) is None
    path = site.write_backup()
    assert publish_commit(project, "b", 2) is None
    site.kill_servers("a")
    site.replace_store(path)
    wait_for_refused_start(other := site.start_named_server("b", should_wait=False))
    site.call_admin("accept-loss")
    wait_until(other.has_started)
    wait_for_complete_log(site.start_named_server("a"))
    if project.get_head() != {"orders": f"{TOPIC} # b"}:
        raise LostWriteError


@pytest.mark.xfail(strict=True, raises=LostWriteError, reason="no log of a server has it")
def test_revocation_from_another_machine_while_no_server_runs_survives_a_restore(site):
    site.start_named_server("a")
    path = site.write_backup()
    site.stop_servers("a")
    hidden_path = site.get_log_path("a").rename(site.directory / "hidden")
    assert "no server has this change" in site.run_admin("revoke-token", "alice").stderr
    hidden_path.rename(site.get_log_path("a"))
    site.replace_store(path)
    if Api(site.start_named_server("a").url, site.token).call("GET", "/v1/runs")[0] != 401:
        raise LostWriteError
