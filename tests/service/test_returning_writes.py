"""Writes that only a returning log, or only the log of `admin`, has after a restore."""

import contextlib

import pytest

from tests.service.test_lost_commits import wait_for_refused_start
from tests.service.test_policies import DOUBLE_CHARGE, MODELS, POLICY
from tests.service.test_projects import PUBLISHER, TOPIC, Project
from tests.service.test_publication_order import STALE, publish_commit
from tests.service.test_unnoticed_losses import RetryingApi
from tests.support.api import Api
from tests.support.cluster import wait_until
from tests.support.operators import Site, wait_for_complete_log
from tests.support.stores import Store

INVOICES = TOPIC.replace("shipments", "invoices")
RETURNS = TOPIC.replace("shipments", "returns")


@pytest.fixture
def site(store_url, tmp_path):
    with Site(store_url, tmp_path) as site:
        yield site


def start_project(site):
    site.publisher_token = site.create_token("orders", "--scope=publish:*/*")
    project = Project(RetryingApi(site.start_named_server("a").url, site.publisher_token))
    assert publish_commit(project, "a", 1) is None
    return project


@contextlib.contextmanager
def lose_publications(site, project):
    """Afterwards the server `b` serves `project`, without what the block has written."""
    path = site.write_backup()
    yield
    site.kill_servers(*(n for n, server in site.servers.items() if server.process.poll() is None))
    site.replace_store(path)
    wait_for_refused_start(other := site.start_named_server("b", should_wait=False))
    site.call_admin("accept-loss")
    wait_until(other.has_started)
    project.api = RetryingApi(other.url, site.publisher_token)


def return_log(site, project, expected_head, name="a"):
    wait_for_complete_log(site.start_named_server(name))
    wait_until(lambda: project.get_head() == expected_head)


def count_replays(site):
    with contextlib.closing(Store(site.store_url)) as store:
        sql = "SELECT count(*) FROM publications WHERE idempotency_key LIKE ?"
        return store.query(sql, "replay%")[0][0]


def test_returning_log_adds_the_publications_that_no_later_one_has_replaced(site):
    project = start_project(site)
    project.publish("removed", RETURNS)
    project.publish("unchanged", TOPIC.replace("shipments", "other"))
    unchanged = {"unchanged": project.get_head()["unchanged"]}
    with lose_publications(site, project):
        project.publish("billing", f"{INVOICES} # lost")
        project.publish("removed", None)
        project.publish("added", RETURNS)
        assert [publish_commit(project, "b", 2), publish_commit(project, "c", 3)] == [None, None]
    project.publish("billing", INVOICES)
    expected = {"orders": f"{TOPIC} # c", "billing": INVOICES, "added": RETURNS}
    return_log(site, project, expected | unchanged)
    assert count_replays(site) == 3
    assert [publish_commit(project, "b", 2), publish_commit(project, "c", 3)] == [STALE, None]


def test_replay_that_would_make_the_head_invalid_is_pending(site):
    project = start_project(site)
    with lose_publications(site, project):
        assert "error" not in project.publish("shipping", PUBLISHER)
    project.publish("orders", INVOICES)
    site.start_named_server("a")
    assert wait_until(project.list_pending_components) == ["shipping"]
    assert project.get_head() == {"orders": INVOICES}


def test_replay_is_held_by_a_policy_that_was_set_after_the_loss(site):
    project = start_project(site)
    site.start_workers(site.servers["a"])
    head = {name: MODELS[name] for name in ("orders", "billing")}
    for name, text in head.items():
        assert "error" not in project.publish(name, text)
    with lose_publications(site, project):
        assert "error" not in project.publish("billing", DOUBLE_CHARGE)
    (path := site.directory / "policy.yaml").write_text(POLICY)
    site.call_admin("set-policy", project.name, path)
    site.start_workers(site.servers["b"])
    site.start_named_server("a")
    assert wait_until(project.list_pending_components) == ["billing"]
    assert "review_run" in project.get_status()["components"][0]
    assert project.get_head() == head


def test_second_returning_log_replaces_the_replay_of_an_earlier_publication(site):
    project = start_project(site)
    wait_for_complete_log(site.start_named_server("c"))
    # Otherwise `c` can end the run of `b`. The log of `a` then cites that write, and waits for it.
    site.stop_servers("c")
    with lose_publications(site, project):
        assert publish_commit(project, "b", 2) is None
        site.stop_servers("a")
        project.api = RetryingApi(site.start_named_server("c").url, site.publisher_token)
        assert publish_commit(project, "c", 3) is None
    return_log(site, project, {"orders": f"{TOPIC} # b"})
    return_log(site, project, {"orders": f"{TOPIC} # c"}, name="c")


def revoke_without_servers(site, submitter):
    site.stop_servers("a")
    hidden_path = site.get_log_path("a").rename(site.directory / "hidden")
    assert "no server has this change" in site.run_admin("revoke-token", submitter).stderr
    hidden_path.rename(site.get_log_path("a"))


@pytest.mark.parametrize(
    ("is_in_backup", "options"), [(True, []), (False, []), (True, ["--discard-later-writes"])]
)
def test_restore_repeats_a_revocation_that_only_the_log_of_admin_has(site, is_in_backup, options):
    site.start_named_server("a")
    earlier_path, token = site.write_backup(), site.create_token("revoked")
    path = site.write_backup() if is_in_backup else earlier_path
    revoke_without_servers(site, "revoked")
    site.replace_store(path, *options)
    url = site.start_named_server("a").url
    assert [Api(url, t).call("GET", "/v1/runs")[0] for t in (token, site.token)] == [401, 200]


def test_restore_repeats_no_revocation_of_a_staging_copy(site):
    site.start_named_server("a")
    path, url = site.write_backup(), site.store_url
    site.stop_servers("a")
    option = f"--log-dir={site.get_log_path('workstation')}"
    site.select_store(f"sqlite:{site.directory / 'staging'}")
    site.call_admin("restore", path, "--discard-later-writes", option)
    site.call_admin("revoke-token", "alice", option)
    site.select_store(url)
    site.replace_store(path, option)
    assert Api(site.start_named_server("a").url, site.token).call("GET", "/v1/runs")[0] == 200
