"""The properties of `test_pipeline.py`, on models with reads by prefix and continuing subscribers.

That file omits them, because some take minutes. Here a search has low limits, and a model that
reaches one is counted instead of compared.
"""

import contextlib

import pytest

from retrycheck.checker import layers
from retrycheck.plan.searches import SearchLimits
from tests.differential import test_pipeline as properties
from tests.support.random_models import apply_random_edit, generate_random_model
from tests.support.random_slices import list_seed_batches

LOW_LIMITS = SearchLimits(3_000, 100_000, 10_000_000, ends_search=True)
LIMIT_NAMES = ("FULL", "_SMALL_TRIAL", "_DEFAULT", "_DISPROVEN", "_LONGER_LIST")


class LimitReachedError(Exception):
    pass


@pytest.fixture(autouse=True)
def unfiltered_models(monkeypatch):
    run_search, limits = layers.LayeredSearch.run_search, []

    def run_limited_search(*arguments, **keywords):
        if limits:
            raise LimitReachedError
        result = run_search(*arguments, **keywords)
        if result.find_limit() and not result.find_violation():
            limits.append(result.find_limit())
        return result

    def raise_after_limit(function):
        def call_function(*arguments, **keywords):
            limits.clear()
            result = function(*arguments, **keywords)
            if limits:
                raise LimitReachedError
            return result

        return call_function

    def generate_document(seed):
        return generate_random_model(seed, max_operation_count=4, vary_bounds=False)

    for name in LIMIT_NAMES:
        monkeypatch.setattr(layers, f"{name}_LIMITS", LOW_LIMITS)
    monkeypatch.setattr(layers.LayeredSearch, "run_search", run_limited_search)
    for name in ("run_model", "check_task", "compute_proven_obligations"):
        monkeypatch.setattr(properties, name, raise_after_limit(getattr(properties, name)))
    monkeypatch.setattr(properties, "generate_document", generate_document)
    monkeypatch.setattr(properties, "edit_document", apply_random_edit)


@pytest.mark.parametrize("seeds", list_seed_batches(64, batch_size=16), ids=str)
@pytest.mark.parametrize(
    "check_property",
    [
        properties.test_verdicts_match_the_naive_fixpoint_and_counterexamples_replay,
        properties.test_rules_change_a_verdict_only_from_unknown_to_proven,
        properties.test_removing_facts_changes_a_verdict_only_to_unknown,
        properties.test_a_proof_holds_with_only_its_consumed_facts,
        properties.test_the_facts_that_a_may_finding_names_decide_whether_it_is_a_counterexample,
        properties.test_cached_verdicts_equal_those_from_an_empty_cache,
    ],
)
def test_property_holds_on_unfiltered_models(check_property, seeds, record_property):
    compared_count = 0
    for seed in seeds:
        with contextlib.suppress(LimitReachedError):
            check_property([seed])
            compared_count += 1
    record_property("compared_count", compared_count)
    assert compared_count >= len(seeds) // 2
