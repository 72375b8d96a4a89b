"""Folded terms and values, solved, against Python's evaluation of the same expressions."""

import random

import pytest

from retrycheck.symbolic.budgets import Budget
from retrycheck.symbolic.smt.assignments import AbstractValue
from retrycheck.symbolic.smt.solver import LazySolver
from retrycheck.symbolic.terms import FALSE, TRUE
from retrycheck.symbolic.values import Formulas, wrap_condition, wrap_term

LITERALS = [None, True, False, 0, 1, -3, "a", "b"]


def is_identical(first, second):
    return type(first) is type(second) and first == second


class ExpressionBuilder:
    """Each pool holds pairs of a term or a value and what it is under `constraints`."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.terms = terms = Formulas()
        self.constraints = []
        self.flags = [(TRUE, True), (FALSE, False)]
        self.flags += [self.declare_variable("Bool", rng.random() < 0.5) for _ in range(3)]
        self.integers = [(terms.create_literal_term(n), n) for n in (0, 2)]
        self.integers += [self.declare_variable("Int", rng.randint(-2, 2)) for _ in range(3)]
        self.values = [(terms.create_literal(each), each) for each in LITERALS]
        for text in "ab":
            self.values.append((wrap_term("Text", self.declare_variable("Text", text)[0]), text))

    def declare_variable(self, sort, value):
        variable = self.terms.create_variable(sort)
        self.constraints.append(self.terms.equate(variable, self.terms.create_literal_term(value)))
        return variable, value

    def add_expressions(self):
        terms, choices = self.terms, self.rng.choices
        (p, is_p), (q, is_q), (r, is_r) = choices(self.flags, k=3)
        (x, first), (y, second) = choices(self.integers, k=2)
        (u, left), (v, right) = choices(self.values, k=2)
        self.flags += [
            (terms.conjoin(p, -q, r), is_p and not is_q and is_r),
            (terms.select(p, q, r), is_q if is_p else is_r),
            (terms.equate(p, q), is_p == is_q),
            (terms.limit_count([p, q, r], 1), is_p + is_q + is_r <= 1),
            (terms.equate(x, y), first == second),
            (terms.compare_at_most(x, y), first <= second),
            (terms.equate_values(u, v), is_identical(left, right)),
            (terms.is_null(u), left is None),
            (terms.is_true(u), left is True),
        ]
        self.integers += [
            (terms.add(x, y, -1), first - second),
            (terms.select(p, x, y), first if is_p else second),
        ]
        selected = terms.select_value(p, u, v)
        shape = frozenset({None, *(part.sort for part in selected)})
        alias = terms.create_value_alias(shape, lambda: selected)
        self.values += [
            (selected, left if is_p else right),
            (alias, left if is_p else right),
            (wrap_term("Int", x), first),
            (wrap_condition(q), is_q),
        ]


@pytest.mark.parametrize("seed", range(20))
def test_terms_have_the_values_of_their_expressions(seed):
    builder = ExpressionBuilder(seed)
    for _ in range(30):
        builder.add_expressions()
    terms = builder.terms
    solver = LazySolver(terms, Budget(10**8))
    solver.require(*builder.constraints)
    scalars = builder.flags + builder.integers
    assert solver.is_satisfiable()
    parts = [term for value, _ in builder.values for part in value for term in part[1:]]
    assignment = solver.get_assignment([*parts, *(term for term, _ in scalars)])
    assert all(is_identical(assignment.get_scalar(term), value) for term, value in scalars)
    assert all(is_identical(assignment.get_value(term), value) for term, value in builder.values)
    expected = [term if value else -term for term, value in builder.flags]
    assert not solver.is_satisfiable(-terms.conjoin(*expected))


def test_definition_is_built_only_when_a_query_needs_it():
    terms, calls = Formulas(), []
    alias = terms.create_alias("Bool", lambda: calls.append("built") or FALSE)
    solver = LazySolver(terms, Budget(10**6))
    assert solver.is_satisfiable(terms.create_variable("Bool"))
    assert not calls
    assert not solver.is_satisfiable(alias)
    assert calls == ["built"]


def test_function_has_one_value_for_equal_arguments():
    terms = Formulas()
    first, second = terms.create_variable("Text"), terms.create_variable("Text")
    results = [terms.apply_function("cell", "Int", (each,)) for each in (first, second)]
    solver = LazySolver(terms, Budget(10**6))
    assert not solver.is_satisfiable(terms.equate(first, second), -terms.equate(*results))
    assert solver.is_satisfiable(-terms.equate(*results))
    assignment = solver.get_assignment()
    assert isinstance(assignment.get_scalar(first), AbstractValue)
    assert assignment.get_scalar(first) != assignment.get_scalar(second)


def test_long_chain_of_selections_does_not_exhaust_the_stack():
    terms = Formulas()
    term = terms.create_literal_term("first")
    for index in range(3000):
        literal = terms.create_literal_term(str(index % 7))
        term = terms.select(terms.create_variable("Bool"), literal, term)
    solver = LazySolver(terms, Budget(10**9))
    assert solver.is_satisfiable(terms.equate(term, terms.create_literal_term("first")))
    assert not solver.is_satisfiable(terms.equate(term, terms.create_literal_term("absent")))
