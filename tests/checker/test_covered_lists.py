"""A list of inputs that the solver has covered is not searched again, unless it has changed."""

import random
import threading
from itertools import islice

import pytest
from msgspec.structs import replace

from retrycheck.checker.covered_lists import CoveredLists, compute_list_keys
from retrycheck.checker.task_trees import TaskTree
from retrycheck.pipeline.memory_cache import MemoryCache
from retrycheck.premises.slicing import build_requirement_slice, iter_obligation_ids
from retrycheck.relations.index import ModelIndex
from retrycheck.semantics.bounds.input_lists import list_input_lists
from retrycheck.slices import widths
from retrycheck.slices.engines import SearchBudget
from retrycheck.slices.features import collect_features
from retrycheck.slices.searches import ScenarioSearch
from retrycheck.solver import engine
from retrycheck.solver.features import SOLVER_FEATURES
from tests.support.models import load_document, load_text
from tests.support.random_models import apply_random_edit, generate_random_model
from tests.support.random_slices import list_seed_batches
from tests.support.runs import get_obligations, run_model
from tests.support.solver_checks import search_list

MODEL = """
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, closed], note: string}}
    operations:
      pay:
        request: &request {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      annotate:
        request: *request
        steps: {update: orders, key: input.order_id, set: {note: checked}}
      close:
        request: *request
        steps: {update: orders, key: input.order_id, set: {status: %s}}
runtime: {operations: {shop.pay: {delivery: at_least_once}}}
"""
OBLIGATION_ID = "shop.pay/idempotency"


@pytest.fixture
def searched_lists(monkeypatch):
    """Send every search to the solver, and record the operations of each list of may."""
    lists, original = [], engine.search_list

    def record_list(problem, *arguments):
        if problem.semantics == "may":
            lists.append(tuple(each.name for each in problem.operations))
        return original(problem, *arguments)

    monkeypatch.setattr(widths, "_MAX_NARROW_IF_COUNT", -1)
    monkeypatch.setattr(engine, "search_list", record_list)
    return lists


def check_model(status, cache):
    loaded = load_text(MODEL % status)
    report = run_model(loaded, cache=cache, select=(OBLIGATION_ID,), use_rules=False)
    return get_obligations(report)[OBLIGATION_ID].verdict


@pytest.mark.parametrize(("status", "verdict"), [("paid", "proven"), ("new", "disproven")])
def test_an_edit_of_a_peer_repeats_only_its_lists(searched_lists, status, verdict):
    cache = MemoryCache()
    assert check_model("closed", cache) == "proven"
    assert ("shop.pay", "shop.annotate") in searched_lists
    searched_lists.clear()
    assert check_model(status, cache) == verdict
    assert set(searched_lists) == {("shop.pay", "shop.close")}


def test_a_finding_does_not_repeat_the_lists_before_it(searched_lists):
    assert check_model("new", MemoryCache()) == "disproven"
    assert searched_lists.count(("shop.pay", "shop.annotate")) == 1


def iter_keyed_lists(document):
    index = ModelIndex(model := load_document(document).model)
    for slice_ in (build_requirement_slice(index, each) for each in iter_obligation_ids(model)):
        if slice_.peers and collect_features(slice_) <= SOLVER_FEATURES:
            for peers in (slice_.peers, slice_.peers[1:]):
                if not {*slice_.goal.joined} - {each.name for each in peers}:
                    variant = replace(slice_, peers=peers)
                    keys = compute_list_keys(ScenarioSearch(variant, "may", True, "solver"))
                    assert len(keys) == len(list_input_lists(variant))
                    yield from ((key, variant, position) for position, key in enumerate(keys))


def describe_summary(summary):
    return summary.violation is None and (summary.reached_steps, summary.repeats)


def iter_equal_lists(rng):
    """Yield pairs of lists with one key, from slices that differ by an edit or by a peer."""
    while True:
        document, first_lists, pairs = generate_random_model(rng.getrandbits(32)), {}, []
        for _ in range(3):
            for key, *current in iter_keyed_lists(document):
                if (first := first_lists.setdefault(key, current)) != current:
                    pairs.append((first, current))
            document = apply_random_edit(document, rng)
        yield from rng.sample(pairs, min(4, len(pairs)))


@pytest.mark.parametrize("seeds", list_seed_batches(12, 6), ids=str)
def test_lists_with_equal_keys_have_equal_results(seeds):
    for seed in seeds:
        pairs = (
            [search_list(slice_, "may", list_index) for slice_, list_index in pair]
            for pair in iter_equal_lists(random.Random(seed))
        )
        decided_pairs = (pair for pair in pairs if not any(each.limit for each in pair))
        for first, second in islice(decided_pairs, 4):
            assert describe_summary(first) == describe_summary(second), seed


def test_list_that_ended_beside_a_violation_is_not_searched_again():
    slice_ = build_requirement_slice(load_text(MODEL % "new").model, OBLIGATION_ID)
    slice_ = replace(slice_, peers=slice_.peers[::-1])
    search = ScenarioSearch(slice_, "may", True, "solver")
    solver, budget = engine.create_solver_engine(search), SearchBudget(600, 2**31)
    tree = TaskTree(solver.list_count, search.limits)
    for task in tree.list_root_tasks():
        tree.add_result(solver.search_task(task, budget, threading.Event()))
    counts = []
    for keeps_later_lists in (False, True):
        covered, result = CoveredLists(()), tree.build_result(keeps_later_lists)
        covered.add_result(search, result)
        goal = replace(slice_.goal, closed_findings=result.records[-1].summary.exhausting_findings)
        counts.append(len(covered.list_results(replace(search, slice=replace(slice_, goal=goal)))))
    assert counts[0] < counts[1] == solver.list_count
