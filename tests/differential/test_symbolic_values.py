"""The leaves of the symbolic search against the interpreter on random concrete values.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample of random slices.
"""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from retrycheck.schema.requirements import Bounds
from retrycheck.search.features import KERNEL_FEATURES
from retrycheck.semantics.traces.replay import ReplayError
from retrycheck.slices.features import collect_features
from tests.support.alias_slices import generate_alias_slice
from tests.support.leaf_comparison import compare_leaves
from tests.support.random_slices import list_random_slices, list_seed_batches
from tests.support.symbolic_faults import SEEDED_FAULTS
from tests.support.value_flows import CASES
from tests.support.value_slices import generate_value_slice

# (inputs, concurrency, retries, redeliveries)
BOUNDS = [(2, 2, 1, 0), (2, 2, 0, 1), (2, 1, 1, 0), (1, 2, 1, 1), (3, 2, 0, 0), (3, 1, 1, 0)]
MAX_FAULT_SEED_COUNT = 30


def compare_seed(seed):
    rng, counts = random.Random(seed), Counter()
    if seed % 8 == 6:
        slices = [generate_value_slice(seed)]
    else:
        slices = list_random_slices(seed, 1) if seed % 8 == 7 else [generate_alias_slice(seed)]
    for slice_ in slices:
        if collect_features(slice_) <= KERNEL_FEATURES:
            bounded = replace(slice_, bounds=Bounds(*rng.choice(BOUNDS)))
            counts += compare_leaves(bounded, rng.choice(("may", "must")), rng)
    return counts


@pytest.mark.parametrize("seeds", list_seed_batches(48), ids=str)
def test_leaves_agree_with_the_interpreter(seeds, record_property):
    counts = Counter()
    for seed in seeds:
        try:
            counts += compare_seed(seed)
        except (AssertionError, ReplayError) as error:
            raise AssertionError(f"seed {seed}: {error}") from error
    record_property("counts", dict(counts))
    assert counts["scenarios"] > 0


def compare_case(name):
    counts = compare_leaves(CASES[name](), "may", random.Random(name), valuation_count=12)
    assert 0 < counts["violating leaves and images"] < counts["leaves and images"]


@pytest.mark.parametrize("name", CASES)
def test_each_way_to_inspect_a_value_separates_the_violating_scenarios(name):
    compare_case(name)


@pytest.mark.parametrize("name", SEEDED_FAULTS)
def test_a_seeded_fault_is_caught(name, monkeypatch):
    SEEDED_FAULTS[name](monkeypatch)
    with pytest.raises((AssertionError, ReplayError)):
        for case in reversed(CASES):
            compare_case(case)
        for seed in range(MAX_FAULT_SEED_COUNT):
            compare_seed(seed)
