"""Slices of random models, for the goals of requirements and of dependencies.

RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select a longer or another sample of models.
"""

import os
import random

from msgspec.structs import replace

from retrycheck.model.steps import Call, Publish, iter_steps
from retrycheck.premises.slicing import (
    build_goal_slice,
    build_requirement_slice,
    iter_obligation_ids,
)
from retrycheck.relations.index import ModelIndex
from retrycheck.schema.goals import Goal, StepReference
from tests.support.dense_slices import generate_dense_slice
from tests.support.models import load_document
from tests.support.random_models import generate_random_model

IS_LONG_MODE = "RETRYCHECK_MODEL_COUNT" in os.environ


def list_seed_batches(default_model_count, batch_size=8):
    first_seed = int(os.environ.get("RETRYCHECK_SEED", "0"))
    stop = first_seed + int(os.environ.get("RETRYCHECK_MODEL_COUNT", default_model_count))
    return [
        range(seed, min(seed + batch_size, stop)) for seed in range(first_seed, stop, batch_size)
    ]


def list_random_slices(seed, count):
    """Return a dense slice, and up to `count` of requirements or dependencies of a random model."""
    rng = random.Random(seed)
    model = load_document(generate_random_model(seed)).model
    index = ModelIndex(model)
    slices = [build_requirement_slice(index, each) for each in iter_obligation_ids(model)]
    operations = [o for service in model.services.values() for o in service.operations.values()]
    goals = [goal for operation in operations for goal in _iter_dependency_goals(operation, rng)]
    slices += [build_goal_slice(index, goal, {}) for goal in rng.sample(goals, 1)]
    return [generate_dense_slice(seed), *rng.sample(slices, min(count, len(slices)))]


def _iter_dependency_goals(operation, rng):
    absorbing = Goal(operation.name, "absorbs_duplicates", operation.input.identity)
    constraints = {
        name: rng.choice(type_.literals or (False, True))
        for name, type_ in operation.input.fields.items()
        if type_.kind in ("list", "bool") and rng.random() < 0.5
    }
    yield replace(absorbing, input_constraints=constraints)
    for step in iter_steps(operation.steps):
        if isinstance(step, Publish) or (isinstance(step, Call) and step.calls_operation):
            target = step.topic if isinstance(step, Publish) else step.target
            field = rng.choice(list(step.values))
            goal = replace(absorbing, property="keeps_identity", target=target, field=field)
            yield replace(goal, targets_callee=isinstance(step, Call))
            repeat_step = StepReference(operation.name, rng.choice((step.index, step.index, -1)))
            yield replace(absorbing, property="idempotency", repeat_step=repeat_step)
