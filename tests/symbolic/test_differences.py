"""Compares the cores and the values of conjunctions of differences with those of Z3."""

import random

import pytest

from retrycheck.symbolic.smt.arithmetic import Arithmetic, _LinearSolver
from retrycheck.symbolic.smt.differences import DifferenceSolver


def draw_facts(rng):
    facts = {}
    for _ in range(rng.randint(2, 14)):
        variables = sorted(rng.sample(range(2, 7), rng.randint(1, 2)))
        summands = tuple(zip(variables, (1, -1), strict=False))
        is_equality = rng.random() < 0.5
        is_true = rng.random() < (0.2 if is_equality else 0.5)
        facts[is_equality, rng.randint(-2, 2), summands] = is_true
    return facts


@pytest.mark.parametrize("seed", range(4))
def test_differences_need_no_z3_and_agree_with_it(seed):
    rng, z3_solver, answers = random.Random(seed), _LinearSolver(), set()
    for facts in (draw_facts(rng) for _ in range(250)):
        core, arithmetic = DifferenceSolver(facts).find_core(), Arithmetic()
        answers.add(bool(core))
        assert bool(core) == bool(z3_solver.find_core(facts)), facts
        assert not core or z3_solver.find_core({each: facts[each] for each in core}), facts
        assert bool(arithmetic.find_conflicts(dict(facts))) == bool(core)
        assert core or all(arithmetic._holds(each) == facts[each] for each in facts)
        assert arithmetic._solver is None
    assert answers == {False, True}
