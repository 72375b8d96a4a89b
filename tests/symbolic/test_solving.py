"""The limit, the interruption and the preferences of the two solvers."""

import subprocess
import sys
from itertools import combinations, count

import pytest

from retrycheck.symbolic.budgets import Budget
from retrycheck.symbolic.errors import ResourceLimitError, StoppedError
from retrycheck.symbolic.smt.solver import LazySolver
from retrycheck.symbolic.solving import Solver
from retrycheck.symbolic.terms import TRUE
from retrycheck.symbolic.values import Formulas


def create_pigeonhole_solver(hole_count, budget, create_solver=LazySolver):
    """Return a solver with an unsatisfiable formula whose refutation is exponential."""
    terms = Formulas()
    rows = [
        [terms.create_variable("Bool") for _ in range(hole_count)] for _ in range(hole_count + 1)
    ]
    solver = create_solver(terms, budget)
    solver.require(*[terms.disjoin(*row) for row in rows])
    for first, second in combinations(rows, 2):
        solver.require(*[-terms.conjoin(*pair) for pair in zip(first, second, strict=True)])
    return solver


@pytest.mark.parametrize("create_solver", [LazySolver, Solver])
def test_resource_count_is_deterministic(create_solver):
    budgets = [Budget(10**9) for _ in range(3)]
    assert not any(
        create_pigeonhole_solver(6, each, create_solver).is_satisfiable() for each in budgets
    )
    assert len({each.used_units for each in budgets}) == 1


@pytest.mark.parametrize("create_solver", [LazySolver, Solver])
def test_spent_budget_gives_no_answer(create_solver):
    sufficient = Budget(10**9)
    assert not create_pigeonhole_solver(6, sufficient, create_solver).is_satisfiable()
    solver = create_pigeonhole_solver(6, Budget(sufficient.used_units // 2), create_solver)
    for _ in range(2):
        with pytest.raises(ResourceLimitError):
            solver.is_satisfiable()


def test_stop_request_interrupts_a_running_query():
    polls = count()

    def should_stop():
        # The first poll precedes the search.
        return next(polls) > 1

    with pytest.raises(StoppedError):
        create_pigeonhole_solver(30, Budget(10**15, should_stop)).is_satisfiable()


def test_later_preference_yields_to_an_earlier_one():
    terms = Formulas()
    first, second, third = (terms.create_variable("Bool") for _ in range(3))
    solver = LazySolver(terms, Budget(10**6))
    assert solver.solve_with_preferences([-terms.conjoin(first, second)], [second, first, third])
    assignment = solver.get_assignment()
    assert [assignment.is_true(each) for each in (first, second, third)] == [False, True, True]
    assert not solver.solve_with_preferences([first, -first], [third])


def test_z3_gives_the_truth_values_of_gates_and_comparisons():
    terms = Formulas()
    flag, number = terms.create_variable("Bool"), terms.create_variable("Int")
    solver = Solver(terms, Budget(10**6))
    assert solver.is_satisfiable(flag, terms.is_in_range(number, 3, 3))
    is_small = terms.is_in_range(number, None, 2)
    expected = {TRUE: True, -flag: False, -is_small: True, terms.conjoin(flag, is_small): False}
    assignment = solver.get_assignment(expected)
    assert {each: assignment.is_true(each) for each in expected} == expected


def test_importing_the_solver_layer_loads_no_solver():
    code = "import sys, retrycheck.solver.engine; sys.exit(bool({'z3', 'pysat'} & {*sys.modules}))"
    subprocess.run([sys.executable, "-c", code], check=True)
