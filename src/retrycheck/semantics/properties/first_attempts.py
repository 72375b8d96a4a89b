"""The two violations of recoverability that need no fault: failing inputs and early inputs.

Each is a statement about all first attempts of an input, so a search of executions does not look
for them. `solver.first_attempts` finds them, and a replay confirms them here.
"""

from collections.abc import Iterator, Mapping
from functools import cached_property

from msgspec.structs import replace

from retrycheck.model.steps import Call, Publish, Return, iter_steps
from retrycheck.schema.traces import Action, Scenario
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
from retrycheck.semantics.properties.early_inputs import (
    AwaitedTable,
    find_order_condition,
    is_handling_return,
    map_awaited_tables,
)
from retrycheck.semantics.properties.failing_inputs import ProbeLimitError, create_return_probe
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
        if len(started) != 1 or started[0] not in self._context.monitored_inputs:
            return None
        index, delivery = started[0], state.deliveries[started[0]]
        if len(self._context.inputs) == 1 and delivery.failure_count:
            is_open = not self._masks.is_closed("always-fails")
            violation = MonitorViolation("always-fails", self._masks.operation, index)
            return violation if is_open and self._always_fails else None
        has_returned = delivery.is_settled and not delivery.is_dropped
        if len(self._context.inputs) == 2 and has_returned and self._environment.has_early_inputs:
            tables = self._find_early_tables(index) - self._masks.closed_targets["early-input"]
            if tables:
                return MonitorViolation("early-input", min(tables), index, None, 1 - index)
        return None

    @cached_property
    def _always_fails(self) -> bool:
        try:
            probe = create_return_probe(self._context.slice)
        except ProbeLimitError:
            # It confirms no counterexample. The check reports the limit.
            return False
        scenario = Scenario(
            self._context.scenario.inputs, {}, string_order=self._context.scenario.string_order
        )
        if probe is None:
            return False
        return not any(
            map(_get_returned, _FirstAttempts(ScenarioContext(probe, scenario), (0,)).iter_states())
        )

    def _find_early_tables(self, own: int) -> set[str]:
        """Return the tables that make the input with the index `own`, of two inputs, early."""
        context, name = self._context, self._context.scenario.inputs[1 - own].operation
        other = next(p for p in (context.slice.operation, *context.slice.peers) if p.name == name)
        awaited = map_awaited_tables(context.slice, other)
        if not awaited or (other is context.slice.operation and self._are_inputs_ordered()):
            return set()
        alone = self._list_returns(own)
        has_work = any(entry.label.is_work for state in alone for entry in state.history.total)
        if context.slice.goal.level == "atomic" and not has_work:
            return set()
        early_steps = {step.index for state in alone for _, step in state.history.executed}
        steps = iter_steps(context.slice.operation.steps)
        sends = {step.index for step in steps if isinstance(step, Call | Publish)}
        tables: set[str] = set()
        for before in self._list_returns(1 - own) if alone else ():
            history = replace(before.history, executed=frozenset(), total=frozenset())
            start = replace(before, history=history)
            ends = self._list_returns(own, start)
            if early_steps - {step.index for end in ends for _, step in end.history.executed}:
                continue
            for end in ends:
                tables.update(self._iter_continued_tables(start, end, awaited))
                work = {e.step.index for e in end.history.total if e.step and e.label.is_work}
                if work - early_steps:
                    tables.update(
                        self._iter_enabling_tables(
                            start, end, awaited, bool((work - early_steps) & sends)
                        )
                    )
        return {t for t in tables & awaited.keys() if not early_steps & awaited[t].handling_steps}

    def _iter_enabling_tables(
        self, before: State, after: State, awaited: Mapping[str, AwaitedTable], has_send: bool
    ) -> Iterator[str]:
        """Yield the tables with a new or deleted row in `before`, or a changed tested column."""
        context, executed = self._context, {step.index for _, step in after.history.executed}
        for row_id, row in before.rows:
            initial = context.get_initial_row(row_id)
            if row == initial or (table := awaited.get(row_id.table)) is None:
                continue
            if initial is None or row is None:
                yield from [row_id.table] * (
                    table.has_delete if row is None else table.enables_work
                )
                continue
            names = [name for name, steps in table.tested_columns.items() if not steps & executed]
            names += table.consumable_columns if has_send else ()
            indexes = map(list(context.slice.tables[row_id.table].columns).index, names)
            if any(initial[index] != row[index] for index in indexes):
                yield row_id.table

    def _list_returns(self, input_index: int, start: State | None = None) -> list[State]:
        states = _FirstAttempts(self._context, (input_index,)).iter_states(start)
        return [state for state in states if state.deliveries[input_index].is_settled]

    def _are_inputs_ordered(self) -> bool:
        slice_, fields = self._context.slice, self._context.fields
        pairs = find_order_condition(
            slice_, "may" if self._environment.has_alternatives else "must"
        )
        return pairs is not None and all(fields[0][a] == fields[1][b] for a, b in pairs)

    def _iter_continued_tables(
        self, before: State, after: State, awaited: Mapping[str, AwaitedTable]
    ) -> Iterator[str]:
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
            names = awaited[row_id.table].status_columns if row_id.table in awaited else ()
            if is_changed and (
                initial_row is None or self._has_third_value(row_id.table, names, rows)
            ):
                yield row_id.table

    def _has_third_value(self, table: str, names: tuple[str, ...], rows: tuple[Row, ...]) -> bool:
        columns = list(self._context.slice.tables[table].columns)
        return any(
            len({row[columns.index(name)] for row in rows if row is not None}) == len(rows)
            for name in names
        )


def _get_returned(state: State) -> bool:
    return state.deliveries[0].is_settled


class _HandlingRecorder(WorkCounter):
    """Marks as executed each step, and each `return` that says that the input was not handled."""

    def record_execution(self, transition: Transition, step: Executable, is_refused: bool) -> None:
        self.mark_executed(transition, step)

    def record_return(self, transition: Transition, step: Return, values: NamedData) -> None:
        if is_handling_return(transition.context.slice, step):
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
