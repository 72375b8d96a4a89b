"""The work of attributing issues grows with their number, and not with its square."""

import collections
import json
from types import SimpleNamespace

from retrycheck.report.reading import LazyReport
from retrycheck.rollout.attribution import Attributor, KnownIssues
from retrycheck.rollout.issues import Issue, list_differing_issues
from retrycheck.rollout.releases import pair_releases
from retrycheck.rollout.routes import Routes
from retrycheck.schema.goals import FindingKey
from tests.support.blocked_models import create_blocked_document
from tests.support.models import load_document
from tests.support.runs import render_model

COUNT = 12


def test_routes_of_each_sender_are_walked_once(monkeypatch):
    model = load_document(create_blocked_document(COUNT, COUNT)).model
    releases, walk_counts = pair_releases(model, model), collections.Counter()
    collect_downstream = Routes.collect_downstream

    def count_walk(routes, operation):
        walk_counts[operation.name] += 1
        return collect_downstream(routes, operation)

    def create_issues(goal):
        key = FindingKey("duplicate-work", "events")
        return [Issue(goal.format(index), SimpleNamespace(id=""), key) for index in range(COUNT)]

    monkeypatch.setattr(Routes, "collect_downstream", count_walk)
    hazards = create_issues("sender{}.send/hazard")
    old, new = (
        KnownIssues(i, is_old, releases, {}) for i, is_old in ((hazards, True), ([], False))
    )
    attributor = Attributor(releases, {}, old, new)
    for issue in create_issues("receiver{}.add/idempotency"):
        assert attributor.find_earlier_form(issue) is hazards[0]
    assert list(walk_counts.values()) == [1] * COUNT


def open_report_without_findings(receiver_count):
    loaded = load_document(create_blocked_document(COUNT, receiver_count))
    report = json.loads(render_model(loaded).join_chunks())
    for obligation in report["obligations"]:
        obligation["findings"] = []
    return LazyReport(json.dumps(report).encode())


def test_new_blocker_of_many_obligations_is_one_issue():
    issues, _ = list_differing_issues(list(map(open_report_without_findings, (COUNT, 0))), ())
    blockers = [(issue.goal, issue.key) for issue in issues if issue.goal != issue.obligation.id]
    assert len(blockers) == len(set(blockers)) >= COUNT
