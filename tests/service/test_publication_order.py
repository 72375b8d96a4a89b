"""Publications through the HTTP API that carry a commit, only its label, or neither."""

import contextlib
import time

import pytest

from retrycheck.client.protocol import Revision
from tests.service.test_projects import TOPIC, Project
from tests.support.api import Api
from tests.support.stores import Store

STALE = "stale_publication"
# The server decodes publications as the previous release does.
OMIT_ORDER_MEMBERS = """
from retrycheck.client.protocol import RunRequest
from retrycheck.service.http import bodies

class Publication(RunRequest):
    is_removal: bool = False
    revision = None
    allow_older = True

bodies.Publication = Publication
"""


@pytest.fixture
def project(cluster):
    return Project(Api(cluster.url, cluster.token))


def publish_commit(project, commit, committed_at=None, **members):
    """Return the code of the refusal, or `None`. Without a time, only the label is sent."""
    if committed_at is not None:
        members["revision"] = {"commit": commit, "committed_at": committed_at}
    reply = project.publish("orders", f"{TOPIC} # {commit}", labels={"commit": commit}, **members)
    return reply.get("code")


def test_label_alone_refuses_a_replaced_commit(project):
    assert [publish_commit(project, commit) for commit in "abab"] == [None, None, STALE, None]
    assert publish_commit(project, "a", allow_older=True) is None
    assert project.get_head() == {"orders": f"{TOPIC} # a"}


def test_label_alone_does_not_replace_a_commit_with_a_history(project):
    assert [publish_commit(project, "b", 2), publish_commit(project, "a")] == [None, STALE]
    assert publish_commit(project, "b") is None


def test_publication_without_a_commit_keeps_the_order(project):
    assert publish_commit(project, "b", 2) is None
    assert project.publish("orders", TOPIC)["version"] == 2
    assert [publish_commit(project, "a", 1), publish_commit(project, "b", 2)] == [STALE, None]


@pytest.mark.parametrize(
    "text", [f"{TOPIC} # b", None, "service: {}"], ids=["change", "removal", "pending"]
)
def test_earlier_files_without_a_commit_do_not_replace_the_head(project, text):
    publish_commit(project, "a", 1)
    project.publish("orders", text, revision={"commit": "b", "committed_at": 2})
    status = project.get_status()
    reply = project.publish("orders", f"{TOPIC} # a")
    assert reply["code"] == STALE
    assert "b replaced these files, which were version 1" in reply["message"]
    assert project.get_status() == status
    assert project.publish("orders", f"{TOPIC} # a", allow_older=True)["version"] == 3


def test_files_without_a_commit_are_accepted_unless_a_commit_has_replaced_them(project):
    assert [publish_commit(project, "a", 1), publish_commit(project, "b", 2)] == [None, None]
    replies = [project.publish("orders", f"{TOPIC} # {text}") for text in "bcbca"]
    assert [reply.get("code") for reply in replies] == [None, None, None, None, STALE]


@pytest.mark.parametrize("text", [None, "service: {}"], ids=["removal", "pending"])
def test_earlier_commit_replaces_no_removal_or_pending_change(project, text):
    publish_commit(project, "a", 1)
    project.publish("orders", text, revision={"commit": "b", "committed_at": 2})
    status = project.get_status()
    assert publish_commit(project, "a", 1) == STALE
    assert project.get_status() == status


def test_each_component_has_its_own_order(project):
    publish_commit(project, "b", 2)
    reply = project.publish("other", TOPIC, revision={"commit": "a", "committed_at": 1})
    assert reply["version"] == 2


def test_commit_from_the_future_blocks_no_later_commit(project):
    assert publish_commit(project, "a", 2**62) is None
    assert publish_commit(project, "b", int(time.time()) + 1) is None


def test_clock_that_is_behind_keeps_the_order(project):
    first, second, third = (int(time.time()) + 3600 + 60 * index for index in range(3))
    assert publish_commit(project, "b", second) is None
    assert [publish_commit(project, "a", first), publish_commit(project, "c", third)] == [
        STALE,
        None,
    ]


def test_commit_of_the_same_second_needs_the_last_one_as_an_ancestor(project):
    assert [publish_commit(project, commit, 1) for commit in "ba"] == [None, STALE]
    revision = {"commit": "c", "committed_at": 1, "ancestors": ["b"]}
    assert project.publish("orders", TOPIC, revision=revision)["version"] == 2


def test_retry_of_a_replaced_publication_gets_its_first_reply(project):
    headers = {"Idempotency-Key": project.name}
    assert publish_commit(project, "a", 1, headers=headers) is None
    publish_commit(project, "b", 2)
    assert publish_commit(project, "a", 1, headers=headers) is None
    assert project.get_head() == {"orders": f"{TOPIC} # b"}


def test_publications_of_an_earlier_release_are_ordered_by_their_labels(cluster, project):
    publish_commit(project, "a")
    publish_commit(project, "b")
    with contextlib.closing(Store(cluster.store_url)) as store:
        store.query("UPDATE publications SET commit_id = NULL WHERE project = ?", project.name)
    assert project.publish("orders", f"{TOPIC} # a")["code"] == STALE
    assert [publish_commit(project, "a", 1), publish_commit(project, "b", 2)] == [STALE, None]


def test_client_publishes_to_a_server_of_an_earlier_release(sqlite_deployment):
    token = sqlite_deployment.create_token("orders", "--scope=publish:*/*")
    server = sqlite_deployment.start_server(prelude=OMIT_ORDER_MEMBERS)
    client = sqlite_deployment.create_client(server, token=token)
    files = {"model.yaml": TOPIC.encode()}
    assert client.publish_component("p", "orders", files, revision=Revision("a", 1)).version == 1


def test_used_key_with_another_revision_is_refused(project):
    def publish_revision(commit, committed_at):
        revision = {"commit": commit, "committed_at": committed_at}
        headers = {"Idempotency-Key": project.name}
        return project.publish("orders", TOPIC, headers, revision=revision).get("code")

    assert [publish_revision("a", 1), publish_revision("a", 1)] == [None, None]
    assert publish_revision("b", 2) == "idempotency_key_reused"
