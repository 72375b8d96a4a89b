"""The results that a scenario lists for its calls, in place of generated values."""

from __future__ import annotations

from functools import partial
from typing import TYPE_CHECKING, NamedTuple

from retrycheck.symbolic.records import EXISTENCE, Event, Statement
from retrycheck.symbolic.terms import FALSE, Term
from retrycheck.symbolic.values import NamedValues

if TYPE_CHECKING:
    from retrycheck.solver.attempts import Attempt
    from retrycheck.solver.worlds import World


class ReturnedResult(NamedTuple):
    """An application of a call that is not `read_only` returns `members` if `condition` holds."""

    members: NamedValues
    condition: Term
    event: Event


def add_returned_result(world: World, result: ReturnedResult) -> None:
    """Each application returns other values, so one at most takes the listed ones."""
    for other in world.returned_results:
        if other.members is result.members:
            world.exclude(result.condition, other.condition)
    world.returned_results.append(result)


def exclude_initial_result_rows(attempt: Attempt) -> None:
    """By assumption, no initial row has a call's result as the key that is inserted."""
    world = attempt.world
    for insert in attempt.run.statements:
        if parts := world.problem.get_result_parts(attempt.run.operation, insert.step.index):
            existence = world.scenario.get_initial_cell(insert.step.table, insert.key, EXISTENCE)
            is_returned = attempt.define_condition(partial(_is_returned, world, insert, parts))
            exists = world.terms.is_true(existence)
            world.exclude(insert.event.condition, insert.has_key, exists, is_returned)


def _is_returned(world: World, insert: Statement, parts: tuple[int, ...]) -> Term:
    terms = world.terms
    cases = [
        (terms.conjoin(each.condition, is_equal), each.event)
        for each in world.returned_results
        for value in each.members.values()
        for position in parts
        if (is_equal := terms.equate_values(value, insert.key[position])) != FALSE
    ]
    return world.order.has_preceded(cases, insert.event)
