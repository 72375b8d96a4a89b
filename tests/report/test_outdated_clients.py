"""The excerpts for a client of an earlier release, whose own comparison misses regressions."""

import json

import pytest

from retrycheck.client.transport import USER_AGENT
from tests.rollout.test_edits import read_edit_texts
from tests.support.api import Api
from tests.support.blocked_models import EDITS, create_blocked_document
from tests.support.bug_cases import BUG_DIRECTORY

EXCERPT = "/v1/runs/{run_id}/excerpt"
# Beside the token, release 34d13c1 sends no other header that could identify it.
OUTDATED_HEADERS = {"Accept-Encoding": "zstd"}
ID_PREFIX = "retrycheck.outdated-client/upgrade-to-see-all-"


def fetch_excerpt(cluster, case, headers, edit_name="edit.yaml", select=()):
    api, run_ids = Api(cluster.url, cluster.token), []
    for name in (edit_name, "base.yaml"):
        files = {"model.yaml": (BUG_DIRECTORY / "gate" / case / name).read_text()}
        _, run = api.call("POST", "/v1/runs", {"files": files, "options": {"select": select}})
        api.get_report(run["id"])
        run_ids.append(run["id"])
    status, reply = api.call("POST", EXCERPT, {"base": run_ids[1]}, headers, run_id=run_ids[0])
    reply.pop("base_id", None)
    return status, reply


@pytest.mark.parametrize(
    ("case", "id_suffixes"),
    [
        ("same_name_targets", {"report": "regressions", "base": "weakenings"}),
        ("mark_moves_to_edited_step", {"base": "weakenings"}),
    ],
)
def test_failure_of_the_gate_is_an_obligation_of_the_excerpt(cluster, case, id_suffixes):
    _, excerpt = fetch_excerpt(cluster, case, OUTDATED_HEADERS)
    _, unchanged = fetch_excerpt(cluster, case, OUTDATED_HEADERS | {"User-Agent": "curl"})
    for member, id_suffix in id_suffixes.items():
        obligations = excerpt[member]["obligations"]
        assert obligations == sorted(obligations, key=lambda obligation: obligation["id"])
        added = [each for each in obligations if each not in unchanged[member]["obligations"]]
        assert [(o["id"], o["verdict"]) for o in added] == [(ID_PREFIX + id_suffix, "unknown")]
        obligations.remove(added[0])
    assert excerpt == unchanged


def test_excerpt_without_a_regression_is_unchanged(cluster):
    replies = [
        fetch_excerpt(cluster, "same_name_targets", headers, edit_name="base.yaml")[1]
        for headers in (OUTDATED_HEADERS, {})
    ]
    assert replies[0] == replies[1]


def test_weakening_under_a_selection_is_refused(cluster):
    case = "mark_moves_to_edited_step"
    status, reply = fetch_excerpt(cluster, case, OUTDATED_HEADERS, select=["*/idempotency"])
    assert (status, reply.get("code")) == (422, "outdated_client")


@pytest.mark.parametrize(
    ("agent", "has_obligation"), [("retrycheck", True), ("retrycheck/2", True), (USER_AGENT, False)]
)
def test_client_that_cannot_read_blocker_sets_gets_the_regression(cluster, agent, has_obligation):
    api, run_ids = Api(cluster.url, cluster.token), []
    document = create_blocked_document(sender_count=1, receiver_count=12)
    for _ in range(2):
        _, run = api.call("POST", "/v1/runs", {"files": {"model.yaml": json.dumps(document)}})
        api.get_report(run["id"])
        run_ids.append(run["id"])
        EDITS["new receiver"](document["services"])
    headers = {"User-Agent": agent}
    _, excerpt = api.call("POST", EXCERPT, {"base": run_ids[0]}, headers, run_id=run_ids[1])
    ids = {obligation["id"] for obligation in excerpt["report"]["obligations"]}
    assert (ID_PREFIX + "regressions" in ids) == has_obligation


def test_first_client_is_refused_an_invalid_base(cluster):
    api, run_ids = Api(cluster.url, cluster.token), []
    for text in ("service: {}", read_edit_texts("key_gets_prefix")[0]):
        run_ids.append(api.call("POST", "/v1/runs", {"files": {"model.yaml": text}})[1]["id"])
    replies = [
        api.call("POST", EXCERPT, {"base": run_ids[0]}, headers, "?wait=30", run_id=run_ids[1])[1]
        for headers in (OUTDATED_HEADERS, {"User-Agent": USER_AGENT})
    ]
    assert [reply["code"] for reply in replies] == ["outdated_client", "invalid_base"]


def test_client_that_ignores_rollouts_gets_the_regression(cluster):
    api, run_ids = Api(cluster.url, cluster.token), [None]
    for text in read_edit_texts("key_gets_prefix"):
        body = {"files": {"model.yaml": text}, "base": run_ids[-1]}
        run_ids.append(api.call("POST", "/v1/runs", body)[1]["id"])
        assert not api.get_report(run_ids[-1])[1]["summary"]["disproven"]
    headers = {"User-Agent": "retrycheck"}
    _, excerpt = api.call("POST", EXCERPT, {"base": run_ids[1]}, headers, run_id=run_ids[2])
    (added,) = (o for o in excerpt["report"]["obligations"] if o["id"].startswith(ID_PREFIX))
    assert (added["id"], "/rollout" in added["reason"]) == (ID_PREFIX + "regressions", True)
