"""Compares the solver with Z3 on random formulas: its answers, its assignments and its lemmas."""

import itertools
import random
from unittest import mock

import pytest
import z3

from retrycheck.symbolic.budgets import Budget
from retrycheck.symbolic.smt.solver import LazySolver
from retrycheck.symbolic.terms import FALSE, TRUE, Terms
from tests.support.random_slices import list_seed_batches

TEXT = z3.DeclareSort("Text")
SORTS = {"Bool": z3.BoolSort(), "Int": z3.IntSort(), "Clock": z3.RealSort(), "Text": TEXT}
CHAIN_COUNT, CHAIN_LENGTH = 4, 3


class RandomTerms:
    """`pools` has the terms of each sort."""

    def __init__(self, seed):
        self.rng, self.terms = random.Random(seed), Terms()
        terms = self.terms
        self.pools = {
            s: [terms.create_variable(s) for _ in range(4)] for s in ("Bool", "Int", "Text")
        }
        self.pools["Int"] += [terms.create_constant("Int", each) for each in (-1, 0, 2)]
        self.pools["Text"] += [terms.create_constant("Text", each) for each in "ab"]
        chains = [terms.create_variable("Clock") for _ in range(CHAIN_COUNT)]
        self.chains = [[terms.create_clock(c, n) for n in range(CHAIN_LENGTH)] for c in chains]
        self.pools["Clock"] = [clock for chain in self.chains for clock in chain]
        for _ in range(self.rng.randint(5, 25)):
            self._add_terms()

    def draw_term(self, sort):
        term = self.rng.choice(self.pools[sort])
        return term * self.rng.choice((1, -1)) if sort == "Bool" else term

    def _add_terms(self):
        terms, draw, sort = self.terms, self.draw_term, self.rng.choice(("Bool", "Int", "Text"))
        definition = draw("Bool"), draw(sort)
        candidates = [
            terms.select(draw("Bool"), draw(sort), draw(sort)),
            terms.select(draw("Bool"), draw(sort), draw(sort)),
            terms.create_guarded_alias(sort, lambda: definition),
            terms.apply_function("f", sort, (draw(self.rng.choice(("Int", "Text"))),)),
        ]
        self.pools[sort].append(self.rng.choice(candidates))
        self.pools["Int"].append(terms.add(draw("Int"), draw("Int"), self.rng.choice((1, -1, 2))))
        self.pools["Bool"] += [
            terms.equate(draw(sort), draw(sort)),
            terms.equate(draw("Text"), draw("Text")),
            terms.compare_at_most(draw("Int"), draw("Int")),
            terms.compare_at_most(draw("Clock"), draw("Clock")),
            terms.compare_at_most(draw("Clock"), draw("Clock")),
            terms.conjoin(draw("Bool"), draw("Bool"), draw("Bool")),
        ]


class Translation:
    """The terms as expressions of Z3. `theory` holds what they mean, and no assertion."""

    def __init__(self, source, solver):
        self._terms, self._expressions = source.terms, {}
        # The solver's own variables stand for comparisons.
        self._comparisons = solver._leaves._comparisons.by_variable
        self.theory = z3.Solver()
        self.theory.add(z3.Distinct(*(z3.Const(each, TEXT) for each in "ab")))
        for chain in source.chains:
            self.theory.add(*(a <= b for a, b in itertools.pairwise(map(self.convert, chain))))

    def convert(self, term):
        if term < 0:
            return z3.Not(self.convert(-term))
        if term not in self._expressions:
            self._expressions[term] = self._build_expression(term)
            if term in self._terms.definitions:
                self.theory.add(self.convert(self._terms.definitions[term](term)))
        return self._expressions[term]

    def _add_up(self, constant, summands):
        return z3.Sum(z3.IntVal(constant), *(f * self.convert(each) for each, f in summands))

    def _build_comparison(self, is_equality, constant, summands):
        if self._terms.sorts[summands[0][0]] == "Text":
            return self.convert(summands[0][0]) == self.convert(summands[1][0])
        total = self._add_up(constant, summands)
        return total == 0 if is_equality else total <= 0

    def _build_expression(self, term):
        terms, (operator, *rest) = self._terms, self._terms.nodes[term]
        if branches := terms.get_branches(term):
            return z3.If(*map(self.convert, branches))
        sort, operands = (
            SORTS[terms.sorts[term]],
            list(map(self.convert, terms.list_operands(term))),
        )
        match operator:
            case "true":
                return z3.BoolVal(True)
            case "and":
                return z3.And(operands)
            case "=":
                return operands[0] == operands[1]
            case "<=":
                return operands[0] <= operands[1]
            case "sum":
                return self._add_up(*rest)
            case "constant":
                return z3.Const(rest[1], TEXT)
            case "apply":
                return z3.Function(f"f{rest[0]}", operands[0].sort(), sort)(*operands)
            case "variable" if term in self._comparisons:
                return self._build_comparison(*self._comparisons[term])
        return z3.Const(f"t{term}", sort)

    def is_satisfiable(self, literals):
        result = self.theory.check(*[self.convert(each) for each in literals])
        assert result != z3.unknown
        return result == z3.sat


def check_assignment(source, assignment, emitted):
    """Each gate and comparison has the value that its operands give it."""
    terms, results = source.terms, {}
    for term in emitted - {TRUE}:
        operator, *operands = terms.nodes[term]
        if operator == "=":
            first, second = map(assignment.get_scalar, operands)
            assert assignment.is_true(term) == (first == second)
        elif operator == "<=":
            first, second = map(assignment.get_number, operands)
            assert assignment.is_true(term) == (first <= second)
        elif operator == "and":
            assert assignment.is_true(term) == all(map(assignment.is_true, operands))
        elif operator == "apply":
            value, argument = map(assignment.get_scalar, (term, operands[1]))
            assert results.setdefault((operands[0], argument), value) == value
    for chain in source.chains:
        clocks = [assignment.get_number(each) for each in chain if each in assignment]
        assert clocks == sorted(clocks)


def compare_queries(seed):
    """Return the answers to some queries on the formula of `seed`."""
    source, answers = RandomTerms(seed), set()
    solver = LazySolver(source.terms, Budget(10**9))
    translation, add_clause = Translation(source, solver), solver._solver.add_clause
    solver._solver.add_clause = mock.Mock(wraps=add_clause)
    for _ in range(12):
        assumptions = [source.draw_term("Bool") for _ in range(source.rng.randint(3, 14))]
        answers.add(answer := solver.is_satisfiable(*assumptions))
        assert answer == translation.is_satisfiable(assumptions), seed
        if answer:
            assignment = solver.get_assignment(source.pools["Bool"])
            assert all(map(assignment.is_true, assumptions)), seed
            check_assignment(source, assignment, solver.emitted)
        elif FALSE not in assumptions:
            assert not translation.is_satisfiable(solver.get_unsatisfiable_core()), seed
    clauses = [call.args[0] for call in solver._solver.add_clause.call_args_list]
    assert clauses or answers == {False}
    # Nothing is asserted, so each clause is a definition or a lemma.
    for clause in clauses:
        assert not translation.is_satisfiable([-each for each in clause]), (seed, clause)
    return answers


@pytest.mark.parametrize("seeds", list_seed_batches(60, 20), ids=str)
def test_answers_assignments_and_lemmas_agree_with_z3(seeds):
    assert set().union(*map(compare_queries, seeds)) == {False, True}
