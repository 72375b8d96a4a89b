"""The reductions for pollers keep the result of a whole search, and of the baseline."""

from collections import Counter

import pytest
from msgspec.structs import replace

from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.search.decoding import SHARED_LISTS_LIMIT
from retrycheck.search.engine import Reduction, lower_search
from retrycheck.search.lowering import model as lowering
from retrycheck.search.lowering.shared_lists import can_share_lists
from retrycheck.semantics.bounds.relaxation import admit_later_rows
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.properties.baseline import BaselineMachine, create_baseline_machine
from retrycheck.semantics.properties.totals import count_total
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.searches import ScenarioSearch, SearchLimits
from tests.support.kernel_searches import search_all
from tests.support.models import load_document
from tests.support.random_sagas import generate_random_saga, generate_requeuing_saga
from tests.support.sample_scenarios import iter_samples
from tests.support.search_checks import (
    REDUCTION_SETS,
    close_finding,
    compare_with_plain_search,
    iter_slices,
    list_seeds,
)

# Without it, few lists of two rows fit the limits. `test_each_reduction_alone` covers it.
PLAIN_REDUCTIONS = (Reduction.INDEPENDENCE,)
LIMITS = SearchLimits(leaf_count=2_000, state_count=100_000, ends_search=True)
BOUNDS = ({"retries": 1, "redeliveries": 0}, {"retries": 0, "redeliveries": 1}, {})


def list_saga_slices(seed):
    model = load_document(generate_random_saga(seed)).model
    slices = iter_slices(model, BOUNDS[seed % len(BOUNDS)])
    return [
        slice_
        for slice_ in slices
        if slice_.operation.name.startswith("saga.")
        and slice_.goal.property != "absorbs_duplicates"
    ]


def run_search(slice_, semantics, reductions, shares_lists=False):
    search = ScenarioSearch(slice_, semantics, True, limits=LIMITS, shares_lists=shares_lists)
    return search_all(lower_search(search, reductions), limits=LIMITS)


def compare_searches(slice_, semantics):
    """Compare again after closing each finding. Return how each comparison ended."""
    expected = run_search(slice_, semantics, PLAIN_REDUCTIONS)
    if expected.find_limit() and not expected.find_violation():
        return ["too large"]
    actual = run_search(slice_, semantics, Reduction, can_share_lists(slice_))
    endings = []
    if actual.find_limit() == SHARED_LISTS_LIMIT and not actual.find_violation():
        actual, endings = run_search(slice_, semantics, Reduction), ["repeated"]
    context = (slice_.goal, semantics, slice_.facts)
    assert bool(actual.find_violation()) == bool(expected.find_violation()), context
    if (trace := actual.find_violation()) is None:
        assert actual.find_limit() is None, context
        assert actual.is_skipped == expected.is_skipped, context
        assert actual.collect_reached_steps() >= expected.collect_reached_steps(), context
        assert actual.collect_repeats() >= expected.collect_repeats(), context
        return [*endings, "proven"]
    closed = close_finding(slice_, replay_trace(slice_, semantics, trace).violation)
    return [*endings, "violated", *(compare_searches(closed, semantics) if closed else ())]


def compare_saga(seed):
    endings = Counter()
    for index, slice_ in enumerate(list_saga_slices(seed), seed):
        later = admit_later_rows(slice_)
        searches = [(later, "may"), (replace(later, facts=()), "may"), (slice_, "must")]
        endings.update(compare_searches(*searches[index % len(searches)]))
    return endings


@pytest.mark.parametrize("seed", list_seeds(12))
def test_reduced_search_has_the_findings_of_the_plain_one(seed):
    endings = compare_saga(seed)
    assert endings["proven"] + endings["violated"] > 0


@pytest.mark.parametrize(("seed", "is_stuck"), [(2, True), (3, True), (6, True), (7, False)])
def test_reused_inputs_reach_as_many_periods_and_attempts(seed, is_stuck):
    model = load_document(generate_requeuing_saga(seed)).model
    bounds = {"inputs": 1, "retries": 0, "redeliveries": 1}
    search = ScenarioSearch(
        build_requirement_slice(model, "saga.start/invariants", bounds), "may", True
    )
    for reductions in (set(Reduction), set(Reduction) - {Reduction.RELAXATION}):
        assert bool(search_all(lower_search(search, reductions)).find_violation()) == is_stuck


@pytest.mark.parametrize("seed", list_seeds(6))
def test_each_reduction_alone(seed):
    """Single scenarios can have two rows, and still fit the plain search."""
    searches = (ScenarioSearch(admit_later_rows(s), "may", True) for s in list_saga_slices(seed))
    assert sum(compare_with_plain_search(s, REDUCTION_SETS, 2, 2 << 20, seed) for s in searches) > 0


def claim_one_entity(slice_, _checks):
    return {operation.name: ["id"] for operation in (slice_.operation, *slice_.peers)}


def test_comparison_finds_lists_shared_between_entities(monkeypatch):
    monkeypatch.setattr(lowering, "map_entity_fields", claim_one_entity)
    with pytest.raises(AssertionError):
        compare_saga(9)


@pytest.mark.parametrize("seed", list_seeds(12))
def test_reduced_baseline_has_the_same_maximal_totals(seed):
    slices = list_saga_slices(seed)
    slice_ = next(each for each in slices if each.goal.property == "idempotency")
    _, scenario = next(iter(iter_samples(slice_, draw_count=1)))
    context = ScenarioContext(slice_, scenario)
    plain, reduced = (
        {state.history.total for state in machine(context).iter_states()}
        for machine in (BaselineMachine, create_baseline_machine)
    )
    assert reduced <= plain
    reduced_totals = list(map(count_total, reduced))
    assert all(any(count_total(total) <= other for other in reduced_totals) for total in plain)
