"""Under `atomic`, the three layers agree on the losses beside work on a closed target."""

import random

import pytest
import yaml

from retrycheck.premises.slicing import build_requirement_slice
from tests.differential.test_kernel import RANDOM_STATE_LIMIT, compare_within_limit, list_samples
from tests.report.test_seeded_edits import EFFECTS, create_document
from tests.support.model_texts import load_files
from tests.support.random_slices import list_seed_batches
from tests.support.solver_checks import compare_slice


def generate_atomic_slice(generator):
    """Two of its steps have one target, which can so be both applied and lost."""
    pair = generator.choice([["debit", "credit"], ["fee", "freight"]])
    effects = [*pair, generator.choice(sorted(EFFECTS.keys() - pair))]
    bugs = {name: generator.choice(["lost", "lost", "lost", "repeated"]) for name in effects[1:]}
    document = create_document(generator.sample(effects, len(effects)), bugs, "atomic")
    delivery = generator.choice(["at_least_once", "at_most_once", "best_effort"])
    document["runtime"]["operations"]["billing.settle"]["delivery"] = delivery
    model = load_files({"model.yaml": yaml.safe_dump(document)}).model
    return build_requirement_slice(model, "billing.settle/recoverability")


@pytest.mark.parametrize("seeds", list_seed_batches(8, 2), ids=str)
def test_layers_agree_after_each_finding(seeds):
    for seed in seeds:
        generator = random.Random(seed)
        slice_ = generate_atomic_slice(generator)
        compare_slice(slice_, seed)
        index = generator.randrange(len(list_samples(slice_)))
        compare_within_limit(slice_, "may", index, RANDOM_STATE_LIMIT, generator)
