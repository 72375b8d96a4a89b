"""The properties of `test_pipeline.py`, on models with reads by prefix and continuing subscribers.

That file omits them, because some take minutes. Here a search has low limits, and a model that
reaches one is counted instead of compared.
"""

import contextlib

import pytest

from retrycheck.checker import layers
from retrycheck.plan.features import collect_features
from retrycheck.plan.searches import SearchLimits
from retrycheck.plan.slicing import build_requirement_slice, iter_obligation_ids
from tests.differential import test_pipeline as properties
from tests.support.models import load_document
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


pipeline_properties = pytest.mark.parametrize(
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


@pytest.mark.parametrize("seeds", list_seed_batches(64, batch_size=16), ids=str)
@pipeline_properties
def test_property_holds_on_unfiltered_models(check_property, seeds, record_property):
    compared_count = 0
    for seed in seeds:
        with contextlib.suppress(LimitReachedError):
            check_property([seed])
            compared_count += 1
    record_property("compared_count", compared_count)
    assert compared_count >= len(seeds) // 2


def has_prefix_read(document):
    model = load_document(document).model
    slices = (build_requirement_slice(model, name) for name in iter_obligation_ids(model))
    return any("PrefixRead" in collect_features(slice_) for slice_ in slices)


def has_continuing_subscriber(document):
    return not properties.is_small(document)


@pytest.mark.parametrize(
    ("has_feature", "seed"),
    [*((has_prefix_read, seed) for seed in (26, 37, 62)), (has_continuing_subscriber, 554)],
)
@pipeline_properties
def test_property_is_compared_on_each_omitted_feature(check_property, has_feature, seed):
    """Few seeds have these features, so `LimitReachedError` is a failure here."""
    assert has_feature(properties.generate_document(seed))
    cache_property = properties.test_cached_verdicts_equal_those_from_an_empty_cache
    if check_property is cache_property and has_feature is has_continuing_subscriber:
        pytest.skip(f"the edit sequence of seed {seed} reaches LOW_LIMITS")
    check_property([seed])
