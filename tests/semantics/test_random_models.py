"""Properties of the interpreter on random models."""

import random
from itertools import islice, pairwise

import pytest
from msgspec.structs import replace

from retrycheck.schema.traces import Trace
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.properties.baseline import BaselineMachine, create_baseline_machine
from retrycheck.semantics.properties.first_attempts import FirstAttemptJudge
from retrycheck.semantics.properties.totals import count_total
from retrycheck.semantics.traces.replay import replay_trace, shorten_trace
from tests.support.random_slices import list_random_slices, list_seed_batches
from tests.support.sample_scenarios import list_scenarios

WALK_COUNT = 20


def parametrize_seeds(*regression_seeds):
    batches = [*list_seed_batches(48, 24), regression_seeds]
    return pytest.mark.parametrize("seeds", batches, ids=str)


def iter_cases(seeds):
    """Yield a seed, its generator, a slice and one of its scenarios."""
    for seed in seeds:
        rng = random.Random(seed)
        for slice_ in list_random_slices(seed, 2):
            yield seed, rng, slice_, rng.choice(list_scenarios(slice_, draw_count=6))


def walk_randomly(interpreter, rng):
    """Return the transitions of a random execution up to its first violation, and that."""
    state, path = interpreter.get_initial_state(), []
    while transitions := list(interpreter.iter_transitions(state)):
        weights = [6 if each.action.kind == "step" else 1 for each in transitions]
        path += rng.choices(transitions, weights)
        state = path[-1].state
        if violation := path[-1].violation or interpreter.check_state(state):
            return path, violation
    return path, None


def assert_admits(interpreter, path, violation, seed):
    """Assert that `interpreter` can follow `path`, to a violation if `path` ends in one."""
    state, transition = interpreter.get_initial_state(), None
    for action in (each.action for each in path):
        # Becoming stale is offered only where it can allow a start.
        is_offered = action in interpreter.iter_actions(state)
        assert is_offered or action.kind == "stale", (seed, action)
        if is_offered:
            transition = interpreter.apply_action(state, action)
            state = transition.state
    assert violation is None or transition.violation or interpreter.check_state(state), seed


@parametrize_seeds(5000232, 5000515, 5000516, 5000534, 5000584, 5000671, 5000710)
def test_removing_facts_only_enlarges_may_and_only_shrinks_must(seeds):
    for seed, rng, slice_, scenario in iter_cases(seeds):
        fewer = replace(slice_, facts=tuple(f for f in slice_.facts if rng.random() < 0.6))
        chains = [[(fewer, "must"), (slice_, "must"), (slice_, "may"), (fewer, "may")]]
        baseline = Interpreter(slice_, "must", scenario).baseline
        for chain in chains:
            for smaller, larger in pairwise(Interpreter(*e, scenario, baseline) for e in chain):
                for _ in range(WALK_COUNT // 2):
                    assert_admits(larger, *walk_randomly(smaller, rng), seed)


@parametrize_seeds(5001280)
def test_random_counterexamples_shorten_and_replay(seeds):
    trace_count = 0
    for seed, rng, slice_, scenario in iter_cases(seeds):
        interpreter = Interpreter(slice_, "may", scenario)
        walks = (walk_randomly(interpreter, rng) for _ in range(WALK_COUNT))
        violations = () if interpreter.baseline.is_skipped else (each for each in walks if each[1])
        for path, violation in islice(violations, 2):
            # If the last state has two violations, a replay reports that of the first attempt.
            first_attempt_violation = FirstAttemptJudge(interpreter).check_state(path[-1].state)
            expected = path[-1].violation or first_attempt_violation or violation
            trace = Trace(scenario, tuple(each.action for each in path))
            shortened = shorten_trace(slice_, "may", trace, interpreter.baseline)
            assert len(shortened.actions) <= len(trace.actions), seed
            for each in (trace, shortened):
                segment = replay_trace(slice_, "may", each, interpreter.baseline)
                assert segment.violation.code == expected.code, seed
                assert all(event.text for event in segment.events), seed
            trace_count += 1
    assert trace_count


@parametrize_seeds(5000578, 5000602, 5000900, 5001004, 5001265)
def test_reduced_baseline_has_the_same_maximal_totals(seeds):
    for seed, _, slice_, scenario in iter_cases(seeds):
        context = ScenarioContext(
            replace(slice_, goal=replace(slice_.goal, property="idempotency")), scenario
        )
        plain, reduced = (
            {state.history.total for state in machine(context).iter_states()}
            for machine in (BaselineMachine, create_baseline_machine)
        )
        assert reduced <= plain, seed
        reduced_totals = list(map(count_total, reduced))
        for total in map(count_total, plain):
            assert any(total <= other for other in reduced_totals), seed
