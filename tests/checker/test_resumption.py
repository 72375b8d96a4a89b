"""A check that is resumed, on any worker, repeats neither its searches nor its replays."""

import itertools
import random
from types import SimpleNamespace

import msgspec
import pytest

from benchmarks.company.costly import render_document
from benchmarks.company.costly.onboarding import Saga, build_compensating_saga
from retrycheck.checker import findings, search_runner
from retrycheck.checker.engines import search_in_order
from retrycheck.checker.local import run_check
from retrycheck.checker.tasks import PendingSearch
from retrycheck.cluster import messages
from retrycheck.model.loader import ModelLoader
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.results import CheckTask
from tests.support.random_slices import list_random_slices, list_seed_batches

BUDGET = SearchBudget(seconds=600, memory_bytes=1 << 30)


def create_faulty_task():
    document = build_compensating_saga(Saga("hr", 2, random.Random(3)))
    document["externals"] = {"statsd": {"idempotency": "none", "once_per": "step"}}
    model = ModelLoader().load({"saga.yaml": render_document(document)}).model
    slice_ = build_requirement_slice(model, "hr_onboarding.equip/recoverability")
    slice_ = msgspec.structs.replace(slice_, facts=())
    return CheckTask(slice_, use_rules=False, use_reductions=True)


def run_with_resumptions(task):
    """Return the result and the number of resumptions. Only messages pass between the runs."""
    request, budget = messages.CheckRequest(messages.encode_raw(task), {}), SearchBudget(0, 1 << 30)
    count = 0
    while True:
        outcome = run_check(task, messages.decode_completed_searches(request), budget)
        if not isinstance(outcome, PendingSearch):
            return outcome, count
        limits, known = outcome.scenario_search.limits, outcome.results
        result = search_in_order(outcome.engine, limits, BUDGET, known).tree.build_result()
        suspended = messages.encode_outcome(request, outcome)
        request.completed_searches.update(suspended.completed_searches)
        request.completed_searches[outcome.key] = messages.encode_raw(result)
        count += 1


def test_resumptions_repeat_no_replay(monkeypatch):
    task, calls, replay_trace = create_faulty_task(), [], findings.replay_trace

    def record_replay(*arguments):
        calls.append(replay_trace(*arguments))
        return calls[-1]

    monkeypatch.setattr(findings, "replay_trace", record_replay)
    expected, expected_count = run_check(task, {}, BUDGET), len(calls)
    calls.clear()
    actual, resumption_count = run_with_resumptions(task)
    assert actual == expected
    assert resumption_count > 2
    assert len(calls) == expected_count > 0


@pytest.mark.parametrize("seeds", list_seed_batches(4), ids=str)
def test_resumed_checks_of_random_slices_have_the_same_result(seeds):
    for seed in seeds:
        for slice_ in list_random_slices(seed, 2):
            task = CheckTask(slice_, use_rules=False, use_reductions=True)
            assert run_with_resumptions(task)[0] == run_check(task, {}, BUDGET), seed


def test_other_work_does_not_use_up_the_budget_of_the_searches(monkeypatch):
    times = itertools.chain([0.0], itertools.repeat(1000.0))
    monkeypatch.setattr(search_runner, "time", SimpleNamespace(monotonic=lambda: next(times)))
    assert not isinstance(run_check(create_faulty_task(), {}, BUDGET), PendingSearch)
