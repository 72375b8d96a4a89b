"""Compares the solver with the interpreter and the kernel on random slices, in may and in must.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample.
"""

import random

import pytest

from tests.semantics.test_layer_agreement import generate_copying_slice
from tests.support.alias_slices import generate_alias_slice
from tests.support.models import REPOSITORY_ROOT
from tests.support.random_slices import list_random_slices, list_seed_batches
from tests.support.solver_checks import compare_slice, list_solver_mismatches
from tests.support.solver_faults import FAULTS, find_detecting_seed, seed_fault
from tests.support.solver_slices import FAMILIES, generate_solver_slice

# A change of the generator can move the seed that detects a fault.
SPARE_SEED_COUNT = 150


def compare_random_model(seed):
    for slice_ in (*list_random_slices(seed, 1), generate_alias_slice(seed)):
        compare_slice(slice_, seed)


@pytest.mark.parametrize("seeds", list_seed_batches(8, 4), ids=str)
def test_random_models_agree(seeds):
    for seed in seeds:
        compare_random_model(seed)


def test_layers_agree_on_a_counter_under_a_fresh_key():
    compare_random_model(21_000_626)


@pytest.mark.parametrize("seeds", list_seed_batches(12, 6), ids=str)
@pytest.mark.parametrize("family", FAMILIES)
def test_rare_cases_agree(family, seeds):
    for seed in seeds:
        compare_slice(generate_solver_slice(family, seed), seed)


@pytest.mark.parametrize("name", FAULTS)
def test_seeded_fault_is_detected(name):
    fault = FAULTS[name]
    if fault.detector in FAMILIES:
        assert find_detecting_seed(fault, [fault.seed, *range(SPARE_SEED_COUNT)]) is not None
        return
    path = REPOSITORY_ROOT / "tests" / fault.detector
    with seed_fault(fault):
        assert any("got proven" in each for each in list_solver_mismatches(path))


@pytest.mark.parametrize(
    ("family", "seed"),
    [
        pytest.param("isolation", 500_062, id="a step before a disabled insert"),
        pytest.param("isolation", 1_000_132, id="another step before a disabled one"),
        pytest.param("prefixes", 1_000_076, id="a null key under a prefix"),
        pytest.param("lags", 5_000_463, id="a strategy puts a marker after its read"),
        pytest.param("lags", 5_001_683, id="a read lags after an increment that misses"),
        pytest.param("lags", 33_849, id="a read misses the creation of a later row"),
        pytest.param("lags", 30_205, id="a read misses that creation under must"),
        pytest.param("lags", 49_404, id="a crash between a condition and the return"),
        pytest.param("calls", 6_000_485, id="relaxation resends a call without a retry"),
        pytest.param("locks", 7_000_329, id="relaxation resends a call under must"),
        pytest.param("errors", 5_000_211, id="relaxation reaches a step of larger bounds"),
        pytest.param("retention", 31_000_015, id="two pending calls with fresh values"),
        *(pytest.param("providers", seed, id=f"late {seed}") for seed in range(500_084, 500_090)),
    ],
)
def test_a_slice_that_once_differed_agrees(family, seed):
    compare_slice(generate_solver_slice(family, seed), seed)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(5_000_443, id="a column with an empty integer range"),
        pytest.param(5_001_798, id="a baseline crashes in a branch that it does not take"),
    ],
)
def test_a_random_model_that_once_differed_agrees(seed):
    compare_random_model(seed)


@pytest.mark.parametrize("seed", [5_000_064, 5_000_267, 5_000_305])
def test_a_lagging_read_back_of_one_input_agrees(seed):
    compare_slice(generate_copying_slice(random.Random(seed)), seed)
