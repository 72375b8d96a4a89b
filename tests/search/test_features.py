"""A reduction runs only on the features that its argument covers."""

import pytest
from msgspec.structs import replace

from retrycheck.model.facts import FACTS
from retrycheck.schema.facts import Fact
from retrycheck.search.engine import Reduction, lower_search
from retrycheck.search.features import KERNEL_FEATURES, REDUCTION_FEATURES
from retrycheck.slices.searches import ScenarioSearch
from tests.support.kernel_searches import search_list
from tests.support.tiny_models import build_slice

STEPS = "[{call: keyed, key: input.id}, {update: counters, key: all, set: {n: 1}}]"


def count_states(slice_, reductions):
    search = lower_search(ScenarioSearch(slice_, "may", use_reductions=True), reductions)
    return search_list(search, search.list_count - 1).state_count


@pytest.mark.parametrize("reductions", [(Reduction.SUBSUMPTION,), tuple(Reduction)], ids=len)
def test_unknown_feature_disables_reductions(reductions):
    """A fact that drops an input once its retries are spent would break budget subsumption.

    A state that has spent less could not follow the drop of one that has spent more.
    """
    slice_ = build_slice(STEPS, "result_replay: true", inputs=2)
    plain_count = count_states(slice_, ())
    assert count_states(slice_, reductions) < plain_count
    drop_fact = Fact(("operations", slice_.operation.name, "after_last_retry"), "drop")
    extended = replace(slice_, facts=(*slice_.facts, drop_fact))
    assert count_states(extended, reductions) == plain_count


def test_reductions_list_only_features_of_the_kernel():
    assert REDUCTION_FEATURES.keys() == set(Reduction)
    assert all(features <= KERNEL_FEATURES for features in REDUCTION_FEATURES.values())


def test_dead_values_cover_every_fact():
    """The searches of one slice share that analysis, although their facts differ."""
    attributes = {attribute for _, attribute in FACTS}
    fact_features = {each for each in KERNEL_FEATURES if each.split("=")[0] in attributes}
    assert fact_features and fact_features <= REDUCTION_FEATURES[Reduction.DEAD_VALUES]
