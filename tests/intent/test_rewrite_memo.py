"""The rewrites of operations that cuts share give the decisions and reads of new ones."""

import itertools
from types import SimpleNamespace
from unittest import mock

from benchmarks.company import generate_company, iter_edits
from retrycheck.analysis.footprints import Channel
from retrycheck.model.loader import ModelLoader
from retrycheck.planner.intent.planner import IntentPlanner
from retrycheck.planner.intent.views import RunView
from retrycheck.planner.planner import Planner
from retrycheck.schema.options import RunOptions

TOPIC = Channel("created", is_topic=True)


def test_rewrite_is_repeated_only_if_a_service_that_it_read_differs():
    memo, results = {}, itertools.count()

    def find_rewrite(senders, **plans):
        members = {("senders", TOPIC): senders}
        view = RunView(SimpleNamespace(services=plans), {}, members, memo)
        result = view.find_rewrite(
            "key", lambda: (view.list_sending_services(TOPIC), next(results))
        )
        assert view.reads == {("senders", TOPIC)}
        return result[1]

    assert find_rewrite({"a"}, a="a1", b="b1") == 0
    assert find_rewrite({"a"}, a="a1", b="b2") == 0
    assert find_rewrite({"a"}, a="a2", b="b2") == 1
    assert find_rewrite({"a", "b"}, a="a2", b="b2") == 2


def test_decisions_of_edits_equal_those_without_a_memo():
    company = generate_company(5, 0.03, has_flows=True)
    loader, planner, warm = ModelLoader(), Planner(""), IntentPlanner()

    def list_decisions(intent_planner, plan):
        verdicts = intent_planner.decide_obligations(plan)
        assert any(verdict.cut for verdict in verdicts)
        return [(v.scope, v.cut, v.result, v.check and v.check.task_key) for v in verdicts]

    for edit in itertools.islice(iter_edits(company, 1), 8):
        plan = planner.plan_run(loader.load(company.files | edit.changed_files).model, RunOptions())
        with mock.patch.object(RunView, "find_rewrite", lambda _view, _key, rewrite: rewrite()):
            expected = list_decisions(IntentPlanner(), plan)
        assert list_decisions(warm, plan) == expected
