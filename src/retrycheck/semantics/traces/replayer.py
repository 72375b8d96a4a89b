"""The one check that decides whether a list of actions is a counterexample."""

from collections.abc import Sequence

from retrycheck.schema.traces import Action, Scenario, Semantics
from retrycheck.semantics.execution.evaluation import NotAnIntegerError
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.execution.notes import MonitorViolation
from retrycheck.semantics.execution.state import State
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.properties.baseline import Baseline
from retrycheck.semantics.properties.first_attempts import FirstAttemptJudge
from retrycheck.semantics.properties.mixed_values import (
    find_mixed_values,
    follow_values,
    list_shared_values,
)
from retrycheck.semantics.traces.admissibility import find_scenario_error
from retrycheck.slices.slices import Slice


class ReplayError(Exception):
    """A trace is not an execution of the slice that ends in a violation."""


class Replayer:
    """Runs actions of one scenario, and remembers each transition that it has computed."""

    def __init__(
        self, slice_: Slice, semantics: Semantics, scenario: Scenario, baseline: Baseline | None
    ) -> None:
        if (error := find_scenario_error(slice_, scenario, semantics)) is not None:
            raise ReplayError(f"the scenario is not admissible: {error}")
        self.interpreter = Interpreter(slice_, semantics, scenario, baseline)
        self._judge = FirstAttemptJudge(self.interpreter)
        self._shared_values = list_shared_values(slice_)
        self._offers: dict[State, list[Action]] = {}
        self._transitions: dict[tuple[State, Action], Transition | None] = {}

    def get_offered_actions(self, state: State) -> list[Action]:
        if state not in self._offers:
            self._offers[state] = list(self.interpreter.iter_actions(state))
        return self._offers[state]

    def find_transition(self, state: State, action: Action) -> Transition | None:
        """Return the transition of `action`, or `None` if it is not enabled."""
        if isinstance(action.choice, bool) or action not in self.get_offered_actions(state):
            return None
        if (state, action) not in self._transitions:
            transition = self.interpreter.apply_action(state, action)
            if transition is not None and self._shared_values:
                follow_values(self._shared_values, transition)
            self._transitions[state, action] = transition
        return self._transitions[state, action]

    def find_violation(self, transition: Transition) -> MonitorViolation | None:
        state = transition.state
        return (
            transition.violation
            or self._judge.check_state(state)
            or self.interpreter.check_state(state)
            or find_mixed_values(transition)
        )

    def replay_actions(
        self, actions: Sequence[Action]
    ) -> tuple[list[Transition], MonitorViolation]:
        """Return the transitions of `actions` and the violation that the last one makes."""
        try:
            transitions = self._run_actions(actions)
            violation = self.find_violation(transitions[-1]) if transitions else None
        except NotAnIntegerError as error:
            raise ReplayError(str(error)) from None
        if violation is None:
            raise ReplayError("the trace does not end in a violation")
        return transitions, violation

    def _run_actions(self, actions: Sequence[Action]) -> list[Transition]:
        state = self.interpreter.get_initial_state()
        transitions = []
        for number, action in enumerate(actions, 1):
            transition = self.find_transition(state, action)
            if transition is None:
                raise ReplayError(f"action {number} of {len(actions)} is not enabled: {action!r}")
            transitions.append(transition)
            state = transition.state
        return transitions
