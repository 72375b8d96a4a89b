"""The facts that add a dependency are minimized with a number of searches that does not grow."""

import random

import pytest

from benchmarks.company.costly import render_document
from benchmarks.company.costly.onboarding import Saga, build_compensating_saga
from retrycheck.checker import consumed_facts, may_loop
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.local import run_check
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.facts import remove_facts
from retrycheck.slices.results import CheckTask

BUDGET = SearchBudget(seconds=600, memory_bytes=1 << 30)


def check_request(participant_count):
    document = build_compensating_saga(Saga("hr", participant_count, random.Random(3)))
    document["externals"] = {"statsd": {"idempotency": "none", "once_per": "step"}}
    model = ModelLoader().load({"saga.yaml": render_document(document)}).model
    slice_ = build_requirement_slice(model, "hr_onboarding.equip/recoverability")
    return run_check(CheckTask(slice_, use_rules=True, use_reductions=True), {}, BUDGET)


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
