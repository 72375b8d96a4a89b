"""The search, with only the consumed facts, confirms each proof that rules give on random models.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample of models.
"""

from collections import Counter

import pytest
from msgspec.structs import replace

from retrycheck.schema.requirements import Bounds
from tests.support.random_proofs import (
    GENERATORS,
    RULE_METHODS,
    STAGED_GENERATORS,
    find_proof,
    list_model_slices,
)
from tests.support.random_slices import list_seed_batches
from tests.support.rule_oracle import find_proof_error

# The bounds of a model depend on its seed. There are as many as make them meet each generator.
BOUNDS = (
    Bounds(),
    Bounds(),
    Bounds(),
    Bounds(inputs=2, concurrency=3, retries=2, redeliveries=1),
    Bounds(inputs=3, concurrency=3, retries=1, redeliveries=0),
)
# A search that needs longer counts as incomplete.
SECONDS_PER_SEARCH = 6


@pytest.mark.parametrize("seeds", list_seed_batches(80), ids=str)
def test_search_confirms_proofs(seeds, record_property):
    check_proofs(seeds, GENERATORS, record_property)


@pytest.mark.parametrize("seeds", list_seed_batches(64, batch_size=16), ids=str)
def test_search_confirms_proofs_of_staged_handlers(seeds, record_property):
    check_proofs(seeds, STAGED_GENERATORS, record_property)


def check_proofs(seeds, generators, record_property):
    counts = Counter()
    for seed in seeds:
        for slice_ in list_model_slices(seed, generators):
            checked_claims = set()
            for method in RULE_METHODS:
                if (proof := find_proof(method, slice_)) is None:
                    continue
                without_facts = find_proof(method, replace(slice_, facts=()))
                assert without_facts == (None if proof.consumed_facts else proof), f"seed {seed}"
                if (claim := (proof.consumed_facts, proof.repeats)) not in checked_claims:
                    checked_claims.add(claim)
                    resized = replace(slice_, bounds=BOUNDS[seed % len(BOUNDS)])
                    error, is_complete = find_proof_error(resized, proof, SECONDS_PER_SEARCH)
                    assert error is None, f"seed {seed}, {slice_.goal}, {proof}"
                    counts["complete" if is_complete else "incomplete"] += 1
    assert counts["complete"]
    record_property("search_counts", dict(counts))
