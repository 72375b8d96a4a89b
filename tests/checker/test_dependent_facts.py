"""The facts that add a dependency are minimized with a number of searches that does not grow."""

import asyncio
import random

import pytest

from benchmarks.company.costly import render_document
from benchmarks.company.costly.onboarding import Saga, build_compensating_saga
from retrycheck.checker import consumed_facts, may_loop
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.local import run_check
from retrycheck.model.loader import ModelLoader
from retrycheck.pipeline.audit import audit_proofs
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.facts import is_replay_path, remove_facts
from retrycheck.slices.results import CheckTask
from retrycheck.slices.widths import is_wide
from tests.support.models import load_document
from tests.support.runs import InlineExecutor, get_obligations, run_model

BUDGET = SearchBudget(seconds=600, memory_bytes=1 << 30)


def check_request(participant_count):
    document = build_compensating_saga(Saga("hr", participant_count, random.Random(3)))
    document["externals"] = {"statsd": {"idempotency": "none", "once_per": "step"}}
    model = ModelLoader().load({"saga.yaml": render_document(document)}).model
    slice_ = build_requirement_slice(model, "hr_onboarding.equip/recoverability")
    return run_check(CheckTask(slice_, use_rules=False, use_reductions=True), {}, BUDGET)


def minimize_by_one_search_each(slice_, proof, search, _traces, _is_violation):
    for path in consumed_facts.list_dependent_paths(slice_):
        candidate = consumed_facts.remove_ineffective_facts(remove_facts(slice_, {path}))
        if is_exhaustive(result := search.run_search(candidate, "may")):
            slice_, proof = candidate, result
    return slice_, proof


@pytest.mark.parametrize("participant_count", [2, 4])
def test_two_exhaustive_searches_suffice_for_any_number_of_callees(participant_count, monkeypatch):
    results, run_search = [], LayeredSearch.run_search

    def record_search(search, *arguments):
        results.append(run_search(search, *arguments))
        return results[-1]

    monkeypatch.setattr(LayeredSearch, "run_search", record_search)
    assert len(check_request(participant_count).consumed_facts) == 1
    assert sum(map(is_exhaustive, results)) == 2


def test_facts_equal_those_of_one_search_for_each(monkeypatch):
    actual = check_request(3)
    monkeypatch.setattr(may_loop, "minimize_dependent_facts", minimize_by_one_search_each)
    assert actual == check_request(3)


def build_workflow(varying_callee=None):
    """Each of five participants can refuse, and the earlier ones are then released."""
    request = {"request": {"fields": {"id": "string"}, "identity": "id"}}
    values, services, steps, releases = {"id": "input.id"}, {}, [], []
    for name in "abcde":
        reserve = [{"call": "quota", "key": [name, "input.id"], "as": "quota"}]
        reserve += [{"if": "quota.outcome != ok", "then": [{"return": "no", "rejected": True}]}]
        operations = {"reserve": reserve, "release": [{"call": "voids", "key": [name, "input.id"]}]}
        for action, own_steps in operations.items():
            if f"{name}.{action}" == varying_callee:
                own_steps.append({"return": "ok", "values": {"ticket": "fresh()"}})
        services[name] = {"operations": {n: {**request, "steps": s} for n, s in operations.items()}}
        refusal = [*releases, {"return": "refused", "rejected": True}]
        steps += [{"call": f"{name}.reserve", "values": values, "as": name}]
        steps += [{"if": f"{name}.outcome == no", "then": refusal}]
        releases = [{"call": f"{name}.release", "values": values, "compensates": name}, *releases]
    services["shop"] = {"operations": {"book": {**request, "durable": True, "steps": steps}}}
    quota = {"idempotency": "by_key", "outcomes": ["ok", "full"], "failed_outcomes": ["full"]}
    externals = {"quota": quota, "voids": {"idempotency": "by_key"}}
    return load_document({"externals": externals, "services": services})


def test_first_check_never_searches_without_the_results_of_many_callees(monkeypatch):
    slice_ = build_requirement_slice(build_workflow().model, "shop.book/recoverability")
    engines, fact_counts, run_search = set(), set(), LayeredSearch.run_search

    def record_search(search, searched, *arguments):
        fact_counts.add(sum(is_replay_path(fact.path) for fact in searched.facts))
        result = run_search(search, searched, *arguments)
        engines.add(search.last_engine)
        return result

    monkeypatch.setattr(LayeredSearch, "run_search", record_search)
    result = run_check(CheckTask(slice_, use_rules=True, use_reductions=True), {}, BUDGET)
    assert is_wide(slice_.operation)
    assert (result.verdict, fact_counts, engines) == ("proven", {9}, {"kernel"})


@pytest.mark.parametrize(
    ("varying_callee", "expected"),
    [(None, "proven"), ("a.release", "proven"), ("b.reserve", "unknown")],
)
def test_only_a_needed_result_blocks_a_proof_with_deferred_facts(varying_callee, expected):
    loaded = build_workflow(varying_callee)
    reports = [run_model(loaded, use_rules=use_rules) for use_rules in (True, False)]
    verdicts = [get_obligations(each)["shop.book/recoverability"].verdict for each in reports]
    assert verdicts == [expected, expected]
    proofs = [each for each in reports[0].obligations if each.verdict == "proven"]
    findings = asyncio.run(audit_proofs(loaded, reports[0], proofs, InlineExecutor()))
    assert all(finding.is_confirmed for finding in findings), findings
