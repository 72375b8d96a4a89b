"""All executions of a list of inputs within the bounds, apart from the facts that admit them.

Each transition is an event with a condition and a clock. What a step observes is a *definition*,
which the solver receives only once a query depends on it. Only *constraints* exclude executions: a
step that would wait, a start that the facts forbid, or a transition that the interpreter does not
offer.

- A lagging read sees the commits before a *marker*, which is an event of no attempt. The expiry of
  keys or rows, a late call, a drop and a handoff are markers too.
- Work is undone if a compensation of its input follows it. In the baseline of recoverability, an
  attempt has one clock for each part between two compensations, so that another input can run
  there.
- Every attempt ends. So one that can reach a step which the semantics disables, such as an insert
  with a `null` key under must, can stop there. After faults have stopped, such a stop ends the
  execution.
- Attempts after faults stop are added until an unwinding query shows that no more can start.

Every execution satisfies the formula. Take the positions of its transitions as clocks: each
definition depends only on earlier events that take place, so it has a solution. A crash between
steps that nothing can observe equals one before them. Race freedom observes a condition, so a crash
can also follow one.

Attempts that do not start follow all others, in the order of their numbers.
"""

from collections.abc import Hashable, Sequence
from functools import cached_property
from itertools import combinations, pairwise, permutations

from retrycheck.model.steps import Call, Write, iter_steps
from retrycheck.semantics.execution.runtime import Ordering
from retrycheck.semantics.execution.state import FAILURE_LIMIT
from retrycheck.solver.activities import Activity, Effect
from retrycheck.solver.attempts import Attempt, ExecutionEncoding
from retrycheck.solver.choices import Choice, FreeChooser, Mode
from retrycheck.solver.compensations import is_reset_between
from retrycheck.solver.late_calls import add_late_calls
from retrycheck.solver.problems import Problem
from retrycheck.solver.retention import Retention
from retrycheck.solver.scenarios import FreeScenario
from retrycheck.symbolic.records import AttemptRun, Event
from retrycheck.symbolic.terms import FALSE, TRUE, Term

_LAST_PHASE = 10**6


class Executions(ExecutionEncoding):
    """Input `i` has `faulty_counts[i]` attempts, and `recovery_counts[i]` after faults stop.

    The attempts of an input start in order, and the solver chooses how many do. `faulty`,
    `recovering`, `by_input` and `drops` have one list for each input. `final` follows all events.

    With `writer_counts`, only the first `writer_counts[i]` attempts change cells. They start in
    order, and so do the rest, but the two groups mix freely.
    """

    scenario: FreeScenario

    def __init__(
        self,
        problem: Problem,
        faulty_counts: Sequence[int],
        recovery_counts: Sequence[int],
        writer_counts: Sequence[int] | None = None,
    ) -> None:
        super().__init__(FreeScenario(problem))
        inputs, terms = problem.inputs, self.terms
        writer_counts = writer_counts or faulty_counts
        for retention in problem.retentions:
            for _ in range(self._count_stores(retention, faulty_counts[retention.input_index])):
                self.add_expiry(retention, terms.create_variable("Bool"))
        faulty = [
            [
                self._add_attempt(i, "faulty", 0, n < writer_counts[i])
                for n in range(faulty_counts[i])
            ]
            for i in inputs
        ]
        self.faulty = [list(map(Activity, attempts)) for attempts in faulty]
        for activities in self.faulty:
            add_late_calls(activities)
        recovering = [
            [self._add_attempt(i, "recovery", number) for number in range(recovery_counts[i])]
            for i in inputs
        ]
        self.recovering = [list(map(Activity, attempts)) for attempts in recovering]
        self.by_input = [self.faulty[i] + self.recovering[i] for i in inputs]
        self.activities = [
            activity for group in (*self.faulty, *self.recovering) for activity in group
        ]
        self.monitored = [activity for activity in self.activities if activity.is_monitored]
        self.counted = [
            activity for activity in self.activities if activity.input_index in problem.counted
        ]
        self.scenario.name_rows([attempt.run for attempt in self.attempts])
        self.constraints += self.database.list_wait_constraints()
        self.constrain_expiries()
        for group in (*self.faulty, *self.recovering):
            for earlier, later in pairwise(activity.attempt for activity in group):
                first, second = earlier.run.start, later.run.start
                self.constraints.append(terms.imply(second.condition, first.condition))
                if earlier.is_writer == later.is_writer:
                    self.constraints.append(self.order.is_before(first, second))
        self._order_unstarted_runs([attempt.run for attempts in faulty for attempt in attempts])
        self._separate_exclusive_runs(
            [attempt.run for attempt in self.attempts if attempt.timeline.is_exclusive]
        )
        self.drops: list[list[Event]] = [[] for _ in inputs]
        self.stale_events: dict[AttemptRun, Event] = {}
        self.deadlock: Event | None = None
        # The memo of `strategies.list_copied_choices`.
        self.copied_choices: dict[Hashable, list[Choice]] = {}
        self.end_of_faults = self.add_marker(0, 1)
        self.final = self.add_marker(0, _LAST_PHASE)

    @cached_property
    def hidden_outcomes(self) -> dict[tuple[int, int], Term]:
        """By input and step index, the outcome that a fault of a query hides: see `Fallbacks`."""
        return {
            (index, step_index): self.terms.create_member([str(each.outcome) for each in labels])
            for step_index, labels in self.problem.checks.fallback_outcomes.items()
            for index in self.problem.monitored
        }

    def _order_unstarted_runs(self, runs: list[AttemptRun]) -> None:
        """Nothing depends on their clocks, and fixing them spares the solver many models."""
        is_before = self.order.is_before
        for first, second in combinations(runs, 2):
            self.exclude(-second.is_started, -is_before(first.end, second.start))
            self.exclude(second.is_started, -first.is_started, -is_before(second.end, first.start))

    def _separate_exclusive_runs(self, runs: list[AttemptRun]) -> None:
        """One comparison of starts orders all events of two of `runs`. Markers see that order."""
        order = self.order
        for first, second in permutations(runs, 2):
            is_earlier = order.is_before(first.start, second.start)
            self.exclude(is_earlier, -order.compare_clocks(first.end, second.start))

    def _count_stores(self, retention: Retention, attempt_count: int) -> int:
        """Return how often an input can store something: in each attempt, or by a late call."""
        problem = self.problem
        if retention.is_initial:
            return 1
        if retention.is_table or retention.target not in problem.environment.late_targets:
            return attempt_count
        steps = iter_steps(problem.operations[retention.input_index].steps)
        calls = [s for s in steps if isinstance(s, Call) and s.target == retention.target]
        resend_count = problem.slice.bounds.retries * any(call.retry for call in calls)
        return attempt_count * len(calls) + resend_count

    def _add_attempt(self, index: int, mode: Mode, number: int, is_writer: bool = True) -> Attempt:
        is_started = self.terms.create_variable("Bool")
        if mode == "faulty":
            timeline = self.add_timeline(index, is_started)
            timeline.is_exclusive = self.problem.is_sequential
        elif len(self.problem.inputs) == 1:
            timeline = self.add_timeline(index, is_started, phase=2 + number, is_alone=True)
        else:
            timeline = self.add_timeline(index, is_started, phase=2, is_atomic=True)
        return Attempt(self, index, mode, timeline, FreeChooser(self.terms), is_writer)

    def list_class_pairs(self) -> list[tuple[Activity, Activity, Term]]:
        """Return the ordered pairs of attempts, equal ones included, that can be of one class."""
        is_same_class = self.scenario.is_same_class
        return [
            (first, second, is_same)
            for first in self.monitored
            for second in self.monitored
            if (is_same := is_same_class(first.input_index, second.input_index)) != FALSE
        ]

    def has_started(self, index: int, event: Event) -> Term:
        starts = [
            (activity.run.is_started, activity.run.start) for activity in self.by_input[index]
        ]
        return self.order.has_preceded(starts, event)

    def is_settled(self, index: int, event: Event) -> Term:
        """Return whether a `return` or a drop precedes `event`, with no start in between."""
        returns = [
            (activity.run.is_returned, activity.run.end) for activity in self.by_input[index]
        ]
        has_returned = self._is_unrevoked(index, returns, event)
        return self.terms.disjoin(has_returned, self.is_dropped(index, event))

    def is_dropped(self, index: int, event: Event) -> Term:
        return self._is_unrevoked(index, [(e.condition, e) for e in self.drops[index]], event)

    def _is_unrevoked(
        self, index: int, settlements: list[tuple[Term, Event]], event: Event
    ) -> Term:
        """Return whether one of `settlements` precedes `event`, with no start in between."""
        terms, is_before, cases = self.terms, self.order.is_before, []
        for condition, settlement in settlements:
            if self.is_earlier_start(event, settlement):
                continue
            restarts = [
                terms.conjoin(
                    start.condition, is_before(settlement, start), is_before(start, event)
                )
                for start in (activity.run.start for activity in self.by_input[index])
                if not self.is_earlier_start(event, start)
                and not self.is_earlier_start(start, settlement)
            ]
            is_revoked = terms.disjoin(*restarts)
            cases.append(terms.conjoin(condition, is_before(settlement, event), -is_revoked))
        return terms.disjoin(*cases)

    def is_earlier_start(self, start: Event, event: Event) -> bool:
        """Return whether `start` starts the attempt of `event`, or an earlier one of its input."""
        first, second = (self.attempts_by_run.get(each.run) for each in (start, event))
        return (
            first is not None
            and second is not None
            and start is first.run.start
            and first.input_index == second.input_index
            and first.is_writer == second.is_writer
            and first.run.number <= second.run.number
        )

    def is_exhausted(self, index: int, event: Event) -> Term:
        """Return whether the input has `FAILURE_LIMIT` failures since the last `return` of any."""
        terms, is_before, cases = self.terms, self.order.is_before, []
        runs = [attempt.run for attempts in self.recovering for attempt in attempts]
        for group in combinations(
            [activity.run for activity in self.recovering[index]], FAILURE_LIMIT
        ):
            resets = [
                (terms.conjoin(run.is_returned, is_before(group[0].start, run.start)), run.start)
                for run in runs
            ]
            is_reset = self.order.has_preceded(resets, event)
            failures = [run.is_failed for run in group]
            cases.append(terms.conjoin(*failures, is_before(group[-1].start, event), -is_reset))
        return terms.disjoin(*cases)

    def list_earlier_inputs(self, index: int, ordering: Ordering) -> list[tuple[int, Term]]:
        """Return the inputs that `ordering` can put before the input `index`, and when it does."""
        operations = self.problem.operations
        return [
            (earlier, is_ordered)
            for earlier in range(index)
            if operations[earlier] is operations[index]
            and (is_ordered := self.scenario.equate_fields(earlier, index, ordering.condition))
            != FALSE
        ]

    def is_waiting(self, index: int) -> Term:
        """Return whether the input waits for an earlier one in the final state."""
        terms, waiting = self.terms, self.problem.runtimes[index].waiting
        return terms.disjoin(
            *[
                terms.conjoin(
                    is_ordered,
                    -self.is_settled(earlier, self.final),
                    TRUE
                    if waiting.blocks_after_failure
                    else -self.has_started(earlier, self.final),
                )
                for earlier, is_ordered in self.list_earlier_inputs(index, waiting)
            ]
        )

    def list_stops(self) -> list[tuple[Term, Event]]:
        """Return whether each attempt after the end of faults stops at a step that may be disabled.

        It cannot crash, so the execution ends there, in a state with a running attempt.
        """
        runs = (activity.run for activities in self.recovering for activity in activities)
        return [(run.is_crashed, run.start) for run in runs if run.is_crashed != FALSE]

    def is_idle(self) -> Term:
        """Return whether no attempt is running in the final state."""
        return self.terms.conjoin(*[-has_stopped for has_stopped, _ in self.list_stops()])

    def is_rejected(self, index: int) -> Term:
        return self.terms.disjoin(*[activity.run.is_rejected for activity in self.by_input[index]])

    def is_abandoned(self) -> Term:
        return self.terms.disjoin(*[activity.is_abandoning for activity in self.monitored])

    def has_peer_duplicate(self) -> Term:
        """Return whether a write of an input that is not monitored does work twice."""
        terms, cases = self.terms, []
        for activities in self.by_input:
            works: dict[int, list[Effect]] = {}
            for activity in (each for each in activities if not each.is_monitored):
                for effect in (each for each in activity.effects if isinstance(each.step, Write)):
                    works.setdefault(effect.step.index, []).append(effect)
            for first, second in (
                pair for work in works.values() for pair in combinations(work, 2)
            ):
                resets = [
                    is_reset_between(each, *pair)
                    for each in activities
                    for pair in ((first, second), (second, first))
                ]
                cases.append(terms.conjoin(first.is_work, second.is_work, -terms.disjoin(*resets)))
        return terms.disjoin(*cases)
