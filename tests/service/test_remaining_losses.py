"""Losses that the service does not prevent. journal/which-store-a-server-may-serve.md says why."""

import contextlib

import pytest

from tests.service.test_projects import SUBSCRIBER, TOPIC, Project
from tests.service.test_publication_order import publish_commit
from tests.service.test_returning_writes import (
    lose_publications,
    return_log,
    revoke_without_servers,
    start_project,
)
from tests.service.test_unnoticed_losses import BODY, DELAY_SCRUBS, HEADERS, RetryingApi, hide_run
from tests.support.api import Api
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
def test_unpublished_files_without_a_commit_do_not_replace_the_head(cluster):
    project = Project(Api(cluster.url, cluster.token))
    assert publish_commit(project, "b", 2) is None
    project.publish("orders", f"{TOPIC} # a")
    if project.get_head() != {"orders": f"{TOPIC} # b"}:
        raise LostWriteError


@pytest.mark.xfail(strict=True, raises=LostWriteError, reason="no run has its files")
def test_log_that_returns_after_an_accepted_loss_adds_its_pending_publication(site):
    project = start_project(site)
    with lose_publications(site, project):
        assert "error" in project.publish("dispatch", SUBSCRIBER.replace("shipments", "absent"))
        assert publish_commit(project, "b", 2) is None
    return_log(site, project, {"orders": f"{TOPIC} # b"})
    if project.list_pending_components() != ["dispatch"]:
        raise LostWriteError


@pytest.mark.xfail(strict=True, raises=LostWriteError, reason="only a third machine has it")
def test_revocation_while_no_server_runs_survives_a_restore_from_a_third_machine(site):
    site.start_named_server("a")
    path = site.write_backup()
    revoke_without_servers(site, "alice")
    site.replace_store(path, f"--log-dir={site.get_log_path('third')}")
    if Api(site.start_named_server("a").url, site.token).call("GET", "/v1/runs")[0] != 401:
        raise LostWriteError
