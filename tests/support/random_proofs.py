"""The proofs that the rules give for random models."""

from contextlib import ExitStack
from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks.rule_coverage import iter_slices
from retrycheck.relations.index import ModelIndex
from retrycheck.rules import path_cache
from retrycheck.rules.joins import JoiningExecutor
from retrycheck.rules.prove import apply_rules
from retrycheck.schema.requirements import Bounds
from retrycheck.slices.results import RuleProof
from tests.support.composed_models import generate_composed_model, generate_staged_model
from tests.support.fault_models import generate_fault_model
from tests.support.models import load_document
from tests.support.random_models import generate_random_model

# Each generator, with the operation whose goals are checked. `None` stands for all.
GENERATORS = (
    (generate_random_model, None),
    (generate_composed_model, "shop.first"),
    (generate_fault_model, "shop.own"),
    (generate_composed_model, "shop.first"),
)


STAGED_GENERATORS = ((generate_staged_model, "shop.first"),)


def list_model_slices(seed, generators=GENERATORS):
    """Return the slices of the model of `seed` with default bounds, without redundant goals."""
    generate_model, operation = generators[seed % len(generators)]
    slices = iter_slices(ModelIndex(load_document(generate_model(seed)).model))
    return [
        replace(each, bounds=Bounds())
        for each in slices
        if operation is None
        or (
            each.goal.operation == operation
            and each.goal.property != "absorbs_duplicates"
            and each.goal.field != "id"
        )
    ]


def find_proof(apply_method, slice_):
    """Return the proof that `apply_method` gives for `slice_`, or `None`."""
    result = apply_method(slice_)
    return result if isinstance(result, RuleProof) else None


def apply_joined_rules(slice_, keeps_guards=True):
    """Apply the rules on paths as if every operation were wide, so that branches are joined."""
    with ExitStack() as stack:
        stack.enter_context(patch.object(path_cache, "PathExecutor", JoiningExecutor))
        uncached = path_cache._enumerate_encoded.__wrapped__
        stack.enter_context(patch.object(path_cache, "_enumerate_encoded", uncached))
        if not keeps_guards:
            stack.enter_context(patch.object(JoiningExecutor, "_is_guard", return_value=False))
        return apply_rules(slice_)


# Each way to apply the rules on paths.
RULE_METHODS = (
    apply_rules,
    apply_joined_rules,
    partial(apply_joined_rules, keeps_guards=False),
)
