"""The two violations of recoverability that need no fault: failing inputs and early inputs.

Each is a statement about all first attempts of an input, so a search of executions does not look
for them. `solver.first_attempts` finds them, and a replay confirms them here.
"""

from collections.abc import Iterator
from functools import cached_property

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Insert, Return, Write, iter_steps
from retrycheck.plan.continuations import find_continuations
from retrycheck.plan.slices import Slice
from retrycheck.schema.traces import Action, Scenario
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution import actions
from retrycheck.semantics.execution.environment import Environment
from retrycheck.semantics.execution.interpreter import Interpreter
from retrycheck.semantics.execution.notes import MonitorViolation
from retrycheck.semantics.execution.rows import Row
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import State
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.execution.values import NamedData
from retrycheck.semantics.properties.baseline import BaselineMachine
from retrycheck.semantics.properties.failing_inputs import create_return_probe
from retrycheck.semantics.properties.findings import Executable
from retrycheck.semantics.properties.monitors import Monitor
from retrycheck.semantics.properties.totals import WorkCounter

_EXCLUDED_KINDS = (
    actions.CRASH,
    actions.REJECT,
    actions.FORGET_KEYS,
    actions.FORGET_ROWS,
    actions.FORGET_TABLE,
)


def list_awaited_tables(slice_: Slice, peer: Operation) -> list[str]:
    """Return the tables through which an input of `peer` can make one of the operation early."""
    operation, steps = slice_.operation, list(iter_steps(peer.steps))
    is_continued = operation.name in find_continuations(peer, (operation, *slice_.peers))
    if peer.poll is not None or is_continued:
        return []
    own_tables = {
        s.table for s in iter_steps(operation.steps) if isinstance(s, Write) and not s.bookkeeping
    }
    return sorted(
        own_tables.intersection(
            step.table
            for step in steps
            if isinstance(step, Write) and not step.bookkeeping
            if isinstance(step, Insert)
            or get_updates(step).keys() & set(list_status_columns(slice_, step.table))
        )
    )


def list_status_columns(slice_: Slice, table: str) -> list[str]:
    """Return the columns of `table` that have a list type."""
    return [name for name, type_ in slice_.tables[table].columns.items() if type_.kind == "list"]


class FirstAttemptJudge:
    """Judges the states of `interpreter` in which one attempt has run alone, and ended."""

    def __init__(self, interpreter: Interpreter) -> None:
        self._context = interpreter.context
        self._masks = interpreter.monitor.masks
        self._environment: Environment = interpreter.environment

    def check_state(self, state: State) -> MonitorViolation | None:
        started = [index for index, each in enumerate(state.deliveries) if each.is_started]
        if self._context.checks.monitor != "recoverability" or any(state.slots):
            return None
        if len(started) != 1 or self._context.monitored_inputs != tuple(started):
            return None
        index, delivery = started[0], state.deliveries[started[0]]
        if len(self._context.inputs) == 1 and delivery.failure_count:
            is_open = not self._masks.is_closed("always-fails")
            violation = MonitorViolation("always-fails", self._masks.operation, index)
            return violation if is_open and self._always_fails else None
        has_returned = delivery.is_settled and not delivery.is_dropped
        if len(self._context.inputs) == 2 and has_returned and self._environment.has_early_inputs:
            tables = self._early_tables - self._masks.closed_targets["early-input"]
            if tables:
                return MonitorViolation("early-input", min(tables), index, None, 1 - index)
        return None

    @cached_property
    def _always_fails(self) -> bool:
        probe = create_return_probe(self._context.slice)
        scenario = Scenario(
            self._context.scenario.inputs, {}, string_order=self._context.scenario.string_order
        )
        if probe is None:
            return False
        return not any(
            map(_get_returned, _FirstAttempts(ScenarioContext(probe, scenario), (0,)).iter_states())
        )

    @cached_property
    def _early_tables(self) -> set[str]:
        """Return the tables that make the monitored input of two inputs early."""
        context, own = self._context, self._context.monitored_inputs[0]
        peer = next(
            p for p in context.slice.peers if p.name == context.scenario.inputs[1 - own].operation
        )
        alone = [
            s for s in _FirstAttempts(context, (own,)).iter_states() if s.deliveries[own].is_settled
        ]
        if not alone or any(state.history.executed for state in alone):
            return set()
        tables: set[str] = set()
        for before in _FirstAttempts(context, (1 - own,)).iter_states():
            if before.deliveries[1 - own].is_settled:
                for after in _FirstAttempts(context, (own,)).iter_states(before):
                    if after.deliveries[own].is_settled:
                        tables.update(self._iter_continued_tables(before, after))
        return tables.intersection(list_awaited_tables(context.slice, peer))

    def _iter_continued_tables(self, before: State, after: State) -> Iterator[str]:
        """Yield the tables in which the input has built on what the peer did up to `before`."""
        context = self._context
        worked = {entry.label.target for entry in after.history.total - before.history.total}
        for row_id, row in before.rows:
            initial_row, new_row = (
                context.get_initial_row(row_id),
                context.get_committed_row(after, row_id),
            )
            is_changed = row_id.table in worked and row is not None and new_row != row
            rows = (initial_row, row, new_row)
            if is_changed and (initial_row is None or self._has_third_value(row_id.table, rows)):
                yield row_id.table

    def _has_third_value(self, table: str, rows: tuple[Row, ...]) -> bool:
        columns = list(self._context.slice.tables[table].columns)
        return any(
            len({row[columns.index(name)] for row in rows if row is not None}) == len(rows)
            for name in list_status_columns(self._context.slice, table)
        )


def _get_returned(state: State) -> bool:
    return state.deliveries[0].is_settled


class _HandlingRecorder(WorkCounter):
    """Marks as executed each step, and each `return` that says that the input was not handled."""

    def record_execution(self, transition: Transition, step: Executable, is_refused: bool) -> None:
        self.mark_executed(transition, step)

    def record_return(self, transition: Transition, step: Return, values: NamedData) -> None:
        if step.rejected or step.abandoned:
            self.mark_executed(transition, step)


class _FirstAttempts(BaselineMachine):
    """The executions of the baseline of recoverability in which only `input_indexes` start."""

    def __init__(self, context: ScenarioContext, input_indexes: tuple[int, ...]) -> None:
        self._input_indexes = input_indexes
        super().__init__(context)

    def create_monitor(self) -> Monitor:
        return _HandlingRecorder(self.context, self.context.masks)

    def iter_candidate_actions(self, state: State) -> Iterator[Action]:
        for action in super().iter_candidate_actions(state):
            is_selected = action.input_index in (None, *self._input_indexes)
            if is_selected and action.kind not in _EXCLUDED_KINDS:
                yield action


def run_first_attempt(
    interpreter: Interpreter, input_index: int, returns: bool
) -> tuple[Action, ...] | None:
    """Return the actions of an attempt that runs alone and returns, or fails after faults stop."""
    state, path = interpreter.get_initial_state(), tuple[Action, ...]()
    for action in [Action(actions.STOP_FAULTS)] * (not returns) + [
        Action(actions.DELIVER, input_index)
    ]:
        transition = interpreter.apply_action(state, action)
        assert transition is not None
        state, path = transition.state, (*path, action)
    pending, visited = [(state, path)], {state}
    while pending:
        state, path = pending.pop()
        if not any(state.slots):
            if state.deliveries[input_index].is_settled == returns:
                return path
            continue
        for transition in reversed(list(interpreter.iter_transitions(state))):
            action = transition.action
            is_step = action.slot is not None and action.kind not in (
                actions.CRASH,
                actions.STALE,
                actions.DEADLOCK,
            )
            if is_step and transition.state not in visited:
                visited.add(transition.state)
                pending.append((transition.state, (*path, action)))
    return None
