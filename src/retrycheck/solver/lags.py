"""The earlier committed state of its row that a `lagging` read returns."""

from __future__ import annotations

from typing import TYPE_CHECKING, NamedTuple

from retrycheck.solver.timelines import wrap_event
from retrycheck.symbolic.records import Event, Moment, Site, Statement
from retrycheck.symbolic.terms import FALSE, Term

if TYPE_CHECKING:
    from retrycheck.solver.attempts import Attempt


class Lag(NamedTuple):
    """The read sees the commits before `moment`, which is `marker` if that takes place.

    With `misses_creation`, it sees no commit, and no initial row.
    """

    moment: Moment
    marker: Event | None = None
    misses_creation: Term = FALSE


def choose_lag(attempt: Attempt, read: Statement) -> Lag:
    world, terms, event, index = attempt.world, attempt.world.terms, read.event, read.step.index
    if not attempt.policy.has_errors:
        return Lag(wrap_event(event))
    lags = attempt.choose_outcome(Site(index, "lags"), event.condition, ())
    misses_creation, table = FALSE, read.step.table
    has_initial_rows = True in world.problem.domain.tables[table].presences
    if has_initial_rows and world.problem.slice.tables[table].initial != "present":
        is_used = terms.conjoin(event.condition, lags)
        is_chosen = attempt.choose_outcome(Site(index, "misses_creation"), is_used, ())
        misses_creation = terms.conjoin(lags, is_chosen)
    origin = world.add_timeline(attempt.input_index, FALSE, phase=-1).run.start
    if attempt.timeline.is_alone:
        return Lag(((-lags, event), (lags, origin)), None, misses_creation)
    has_marker = terms.conjoin(lags, -misses_creation)
    clocks = attempt.timeline.clocks.create_marker_clocks(Site(index, "lags"))
    is_present = terms.conjoin(event.condition, has_marker)
    marker = world.add_timeline(attempt.input_index, is_present, clocks).run.start
    is_late = world.order.is_before(event, marker)
    world.exclude(is_present, is_late)
    # An infeasible strategy has a late marker, and its read must not depend on a later commit.
    uses_marker = terms.conjoin(has_marker, -is_late)
    is_current = terms.conjoin(-uses_marker, -misses_creation)
    moment = (is_current, event), (uses_marker, marker), (misses_creation, origin)
    return Lag(moment, marker, misses_creation)
