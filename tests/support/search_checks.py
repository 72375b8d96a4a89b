"""Compare the kernel with the interpreter, and the reduced search with the plain one."""

import os
import random

from msgspec.structs import replace

from retrycheck.model.steps import Call, Publish, iter_steps
from retrycheck.premises.slicing import (
    ModelIndex,
    build_goal_slice,
    build_requirement_slice,
    iter_obligation_ids,
)
from retrycheck.schema.goals import FindingKey, Goal, StepReference
from retrycheck.search.engine import Reduction
from retrycheck.search.features import KERNEL_FEATURES
from retrycheck.semantics.properties.findings import REFUSALS
from retrycheck.semantics.traces.replay import replay_trace
from retrycheck.slices.features import list_missing_features
from retrycheck.slices.searches import ScenarioSearch
from tests.support.kernel_searches import BUDGET, lower_samples, search_list
from tests.support.sample_scenarios import iter_samples


def list_seeds(default_count):
    """RETRYCHECK_MODEL_COUNT and RETRYCHECK_SEED select the long mode."""
    first_seed = int(os.environ.get("RETRYCHECK_SEED", 0))
    return range(
        first_seed, first_seed + int(os.environ.get("RETRYCHECK_MODEL_COUNT", default_count))
    )


def iter_dependency_goals(model, operation):
    identity = operation.input.identity
    absorbs = Goal(operation.name, "absorbs_duplicates", identity)
    yield absorbs
    for step in iter_steps(operation.steps):
        if isinstance(step, Publish) or (isinstance(step, Call) and step.calls_operation):
            target = step.topic if isinstance(step, Publish) else step.target
            yield replace(absorbs, repeat_step=StepReference(operation.name, step.index))
            field = max(step.values)
            goal = Goal(operation.name, "keeps_identity", identity, target=target, field=field)
            yield replace(goal, targets_callee=isinstance(step, Call))


def is_supported(slice_):
    return not list_missing_features(slice_, KERNEL_FEATURES)


def close_finding(slice_, violation):
    """Return the slice without that finding, or `None` if its goal can have no other."""
    if slice_.composition or violation.code in ("result-differs", "identity-reused"):
        return None
    key = FindingKey(violation.code, violation.target)
    if key in slice_.goal.closed_findings:
        key = replace(key, part=REFUSALS)
    keys = (*slice_.goal.closed_findings, key)
    return replace(slice_, goal=replace(slice_.goal, closed_findings=tuple(sorted(keys))))


def iter_slices(model, bounds=None):
    """Yield the slices of every requirement, and of every kind of dependency."""
    return filter(is_supported, _iter_all_slices(model, bounds))


def _iter_all_slices(model, bounds):
    index = ModelIndex(model)
    for obligation_id in iter_obligation_ids(model):
        yield build_requirement_slice(index, obligation_id, bounds)
    for service in model.services.values():
        for operation in service.operations.values():
            for goal in iter_dependency_goals(model, operation):
                yield build_goal_slice(index, goal, bounds or {})


def iter_searches(model, use_reductions, bounds=None):
    for slice_ in iter_slices(model, bounds):
        yield ScenarioSearch(slice_, "may", use_reductions)
        yield ScenarioSearch(slice_, "must", use_reductions)


def sample_indexes(count, sample_size, seed):
    """Return random indexes, and the first, whose scenario is always small."""
    return sorted({0, *random.Random(seed).sample(range(count), min(count, sample_size))})[:count]


def assert_same_summary(scenario_search, record, expected):
    """Check that both records have a violation, which replays, or else the same findings."""
    context = (scenario_search.slice.goal, scenario_search.semantics, record.list_index)
    assert record.summary.limit is None, context
    assert (record.summary.violation is None) == (expected.summary.violation is None), context
    assert record.is_frontier_empty == expected.is_frontier_empty, context
    if record.summary.violation is None:
        assert record.summary == expected.summary, context
    else:
        replay_trace(scenario_search.slice, scenario_search.semantics, record.summary.violation)


def compare_with_plain_search(
    scenario_search, reduction_sets, sample_size, memory_bytes, seed=0, reference=()
):
    """Compare a sample of the scenarios whose plain search fits, and return how many those were.

    The plain search uses the reductions `reference`.
    """
    samples = list(iter_samples(scenario_search.slice, draw_count=8))
    budget = replace(BUDGET, memory_bytes=memory_bytes)
    return sum(
        _compare_sample(scenario_search, reduction_sets, samples[index], budget, reference)
        for index in sample_indexes(len(samples), sample_size, seed)
    )


def remove_further_marks(record, expected):
    """A relaxed search can also reach and repeat the steps that need slightly larger bounds."""
    marks = {
        name: tuple(
            m for m in getattr(record.summary, name) if m in getattr(expected.summary, name)
        )
        for name in ("reached_steps", "repeats")
    }
    return replace(record, summary=replace(record.summary, **marks))


def _compare_sample(scenario_search, reduction_sets, sample, budget, reference):
    """Compare again after closing each finding. Return whether the first plain search fits."""
    expected = search_list(lower_samples(scenario_search, reference, [sample]), 0, budget)
    if expected is None or expected.summary.limit is not None:
        return False
    for reductions in reduction_sets:
        record = search_list(lower_samples(scenario_search, reductions, [sample]), 0)
        assert record is not None, f"{reductions} exceed the budget that the plain search meets"
        if Reduction.RELAXATION in reductions:
            record = remove_further_marks(record, expected)
        assert_same_summary(scenario_search, record, expected)
    if (trace := expected.summary.violation) is not None:
        violation = replay_trace(scenario_search.slice, scenario_search.semantics, trace).violation
        if (slice_ := close_finding(scenario_search.slice, violation)) is not None:
            _compare_sample(
                replace(scenario_search, slice=slice_), reduction_sets, sample, budget, reference
            )
    return True


# Each reduction alone, all that work in a partitioned search, all that are exact, and all.
REDUCTION_SETS = (
    *((reduction,) for reduction in Reduction),
    tuple(reduction for reduction in Reduction if reduction != Reduction.INDEPENDENCE),
    tuple(reduction for reduction in Reduction if reduction != Reduction.RELAXATION),
    tuple(Reduction),
)
