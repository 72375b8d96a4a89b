"""The order that the solver requires of equal inputs keeps a permutation of each execution."""

from itertools import permutations
from unittest import mock

import pytest
from msgspec.structs import replace

from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.semantics.bounds.input_lists import InputList
from retrycheck.semantics.bounds.value_domains import SliceDomains
from retrycheck.slices.searches import ScenarioSearch
from retrycheck.solver.executions import Executions
from retrycheck.solver.problems import Problem
from retrycheck.solver.properties.comparison import KnownStrategies
from retrycheck.solver.queries import Queries
from retrycheck.symbolic.budgets import Budget
from tests.support.models import load_text

MODEL = """
topics:
  bids: {fields: {id: string, lot: string, version: %(version)s}, identity: id}
externals:
  mailer: {idempotency: none}
services:
  shop:
    tables:
      lots: {key: lot, columns: {version: int, count: int}, initial: present}
      winners: {key: lot, columns: {bid: string}, initial: absent}
    operations:
      bid:
        subscribe: bids
        steps:
          - {read: lots, key: input.lot, as: lot}
          - {if: lot.version < input.version, then: [{call: mailer}]}
          - transaction:
              - {insert: winners, key: input.lot, values: {bid: input.id}, on_conflict: ignore}
              - update: lots
                key: input.lot
                where: row.version < input.version
                set: {version: input.version}
        requires: {recoverability: resumable}
runtime:
  operations:
    shop.bid: {delivery: at_least_once, pool: workers, routing: round_robin}
  pools:
    workers: {concurrency: unbounded}
  topics:
    bids: {ordering: %(ordering)s}
"""


def list_outcomes(slice_, input_count, breaks_symmetry, relaxes_order):
    """Return each combination of the work and the `return` of inputs that name one row."""
    inputs = InputList(("shop.bid",) * input_count, tuple(range(input_count)))
    domain = SliceDomains(slice_, "must").create_scenario_domain(inputs)
    problem = Problem(ScenarioSearch(slice_, "must", use_reductions=True), domain)
    if relaxes_order:
        problem = problem.relax_order()
    attempt_count = 1 + slice_.bounds.retries
    executions = Executions(problem, [attempt_count] * input_count, [0] * input_count)
    terms, queries = executions.terms, Queries(executions, Budget(10**9))
    solver, has_same_row = queries.solver, executions.scenario.equate_fields
    solver.require(*[has_same_row(0, index, (("lot", "lot"),)) for index in problem.inputs])
    works = [
        [
            terms.disjoin(*[effect.is_work for effect in effects])
            for effects in zip(*[each.effects for each in activities], strict=True)
        ]
        + [terms.disjoin(*[each.run.is_returned for each in activities])]
        for activities in executions.by_input
    ]
    roots = [term for each in works for term in each]
    solver.declare_terms(roots)
    if breaks_symmetry:
        KnownStrategies(queries).break_symmetry()
    outcomes = set()
    while solver.is_satisfiable():
        is_true = solver.get_assignment().is_true
        outcomes.add(tuple(tuple(map(is_true, each)) for each in works))
        solver.require(terms.disjoin(*[-each if is_true(each) else each for each in roots]))
    return outcomes


def compare_outcomes(name, input_count, version="int", ordering="none", relaxes_order=False):
    """Return the outcomes that the reduction omits, and those of them without a permutation."""
    model = load_text(MODEL % {"version": version, "ordering": ordering}).model
    slice_ = build_requirement_slice(model, f"shop.bid/{name}")
    if input_count > 2:
        slice_ = replace(slice_, bounds=replace(slice_.bounds, retries=0, redeliveries=0))
    outcomes = list_outcomes(slice_, input_count, breaks_symmetry=False, relaxes_order=False)
    kept = list_outcomes(slice_, input_count, breaks_symmetry=True, relaxes_order=relaxes_order)
    omitted = outcomes - kept
    return omitted, {each for each in omitted if kept.isdisjoint(permutations(each))}


@pytest.mark.parametrize("input_count", [2, 3])
@pytest.mark.parametrize("name", ["idempotency", "recoverability"])
def test_each_omitted_outcome_has_a_permutation(name, input_count):
    omitted, lost = compare_outcomes(name, input_count)
    assert omitted
    assert not lost


@pytest.mark.parametrize("input_count", [2, 3])
@pytest.mark.parametrize("options", [{"version": "sequence"}, {"ordering": "total"}], ids=str)
def test_inputs_that_can_be_told_apart_keep_each_order(options, input_count):
    assert compare_outcomes("idempotency", input_count, **options) == (set(), set())


@pytest.mark.parametrize("input_count", [2, 3])
@pytest.mark.parametrize("options", [{"version": "sequence"}, {"ordering": "total"}], ids=str)
def test_a_relaxed_order_keeps_a_permutation_of_each_outcome(options, input_count):
    omitted, lost = compare_outcomes("idempotency", input_count, relaxes_order=True, **options)
    assert omitted
    assert not lost


def test_an_order_on_inputs_with_a_sequence_would_lose_an_outcome():
    with mock.patch.object(Problem, "symmetric_input_count", 2):
        assert compare_outcomes("idempotency", 2, version="sequence")[1]
