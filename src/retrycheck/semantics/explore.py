"""A plain breadth-first search with the interpreter. Tests use it as the oracle of the kernel."""

import operator
from collections import Counter, deque
from collections.abc import Hashable

from msgspec.structs import replace

from retrycheck.schema.goals import StepReference
from retrycheck.schema.traces import Action, Trace
from retrycheck.semantics.execution.evaluation import NotAnIntegerError
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.execution.state import State
from retrycheck.slices.searches import (
    CoverageRecord,
    ExplorationSummary,
)

DEFAULT_MAX_STATE_COUNT = 2_000_000


def explore_scenario(
    interpreter: Interpreter,
    list_index: int = 0,
    max_state_count: int = DEFAULT_MAX_STATE_COUNT,
    skips_subsumed: bool = False,
) -> CoverageRecord:
    """Return the record of one scenario. It counts no state of the baseline, and has no digest."""
    search, is_skipped = _Search(interpreter, skips_subsumed), False
    try:
        is_skipped = interpreter.baseline.is_skipped
        search.run(max_state_count)
    except NotAnIntegerError as error:
        search.limit = str(error)
    summary = ExplorationSummary(
        violation=search.violation,
        limit=search.limit,
        reached_steps=tuple(sorted(search.reached_steps)),
        repeats=tuple(sorted(search.repeats)),
        is_skipped=is_skipped,
    )
    is_complete = search.violation is None and search.limit is None
    return CoverageRecord(list_index, len(search.parents), 0, is_complete, summary)


class _Search:
    def __init__(self, interpreter: Interpreter, skips_subsumed: bool) -> None:
        self._interpreter = interpreter
        self._skips_subsumed = skips_subsumed
        self._budgets: dict[Hashable, list[list[int]]] = {}
        self.parents: dict[State, tuple[State, Action] | None] = {}
        self.reached_steps: set[int] = set()
        self.repeats: set[StepReference] = set()
        self.violation: Trace | None = None
        self.limit: str | None = None

    def run(self, max_state_count: int) -> None:
        interpreter, parents = self._interpreter, self.parents
        frontier = deque([interpreter.get_initial_state()])
        parents[frontier[0]] = None
        while frontier:
            if len(parents) > max_state_count:
                self.limit = f"the scenario has more than {max_state_count:,} states"
                return
            state = frontier.popleft()
            for transition in interpreter.iter_transitions(state):
                self.reached_steps.update(transition.reached_steps)
                self.repeats.update(transition.repeats)
                is_new = transition.state not in parents and not self._is_subsumed(transition.state)
                if transition.violation or (is_new and interpreter.check_state(transition.state)):
                    self.violation = self._build_trace(state, transition.action)
                    return
                if is_new:
                    parents[transition.state] = (state, transition.action)
                    frontier.append(transition.state)

    def _is_subsumed(self, state: State) -> bool:
        """Return whether a visited state has the same attempts, in any slots, and no less budget.

        That state can follow every execution of this one. Otherwise, record `state` as visited.
        """
        if not self._skips_subsumed:
            return False
        budgets = [n for d in state.deliveries for n in (d.retries_left, d.redeliveries_left)]
        deliveries = tuple(
            replace(d, retries_left=0, redeliveries_left=0) for d in state.deliveries
        )
        attempts = frozenset(Counter(state.slots).items())
        key = (deliveries, attempts, replace(state, deliveries=(), slots=()))
        visited = self._budgets.setdefault(key, [])
        if any(all(map(operator.ge, other, budgets)) for other in visited):
            return True
        visited.append(budgets)
        return False

    def _build_trace(self, state: State, last_action: Action) -> Trace:
        actions = [last_action]
        while (parent := self.parents[state]) is not None:
            state, action = parent
            actions.append(action)
        return Trace(self._interpreter.context.scenario, tuple(reversed(actions)))
