"""Everything that stays constant during the executions of one scenario."""

from __future__ import annotations

import copy
from typing import cast

from retrycheck.model.steps import Publish, Write, map_iterations
from retrycheck.schema.traces import SampleValue, Scenario, ScenarioInput, Symbol
from retrycheck.semantics.continuations.lineage import ArisenInput, Lineage
from retrycheck.semantics.execution.flatten import build_programs
from retrycheck.semantics.execution.program import Program
from retrycheck.semantics.execution.state import Row, RowId, State, TotalEntry
from retrycheck.semantics.execution.values import Data, Datum, Generated, NamedData, convert_sample
from retrycheck.semantics.properties.checks import (
    build_checks,
    find_shared_messages,
    list_operations,
)
from retrycheck.semantics.properties.findings import Executable, build_masks
from retrycheck.semantics.properties.labels import create_work_label
from retrycheck.semantics.properties.needed_marks import number_marks
from retrycheck.semantics.properties.provider_keys import get_owner_key
from retrycheck.slices.slices import Slice


class ScenarioContext:
    """No fact is read here. `add_arisen` gives the context of a state in which inputs have arisen.

    These members have one entry for each input:

    | Member | Content |
    |---|---|
    | `inputs`, `programs`, `fields` | the input |
    | `classes` | the index of the first input of its class, or `None` if it is not monitored |
    | `owner_classes` | the same for the owners of provider keys: see `get_owner_key` |
    | `counted_steps` | the writes and publishes of which the monitor must learn at the commit |
    | `required_steps` | the steps that it owes |

    `shared_messages` maps a peer's input to the monitored input that is the same message. The work
    of `row_sharing_peers` is recorded for recoverability. They include the `possible_copies`, whose
    work counts only once a continuation has received their message.
    """

    def __init__(self, slice_: Slice, scenario: Scenario) -> None:
        self.slice = slice_
        self.scenario = scenario
        self.checks = build_checks(slice_)
        roots = [item.operation for item in scenario.inputs]
        self.fault_limit = (slice_.composition and slice_.composition.find_fault_limit(roots)) or 0
        self.composed_marks = number_marks(slice_) if slice_.composition else {}
        self.masks = build_masks(slice_)
        self._programs = build_programs(slice_)
        self.shared_messages = find_shared_messages(slice_, scenario)
        self._initial_rows = {
            table: self._convert_row(table, row) for table, row in scenario.initial_rows.items()
        }
        self.keyed_rows = {
            RowId(row.table, tuple(map(convert_sample, row.key))): self._convert_row(
                row.table, row.row
            )
            for row in scenario.keyed_rows
        }
        self.other_rows = [
            (
                RowId(row.table, tuple(map(convert_sample, row.key))),
                self._convert_row(row.table, row.row) or (),
                row.count,
            )
            for row in scenario.other_rows
        ]
        self._extensions: dict[tuple[ArisenInput, ...], ScenarioContext] = {(): self}
        self._set_inputs(())

    def add_arisen(self, arisen: tuple[ArisenInput, ...]) -> ScenarioContext:
        """Return the context with the inputs of the scenario, and then those of `arisen`."""
        if arisen not in self._extensions:
            self._extensions[arisen] = copy.copy(self)
            self._extensions[arisen]._set_inputs(arisen)
        return self._extensions[arisen]

    def _set_inputs(self, arisen: tuple[ArisenInput, ...]) -> None:
        added = (
            ScenarioInput(a.operation, cast(dict[str, SampleValue], dict(a.fields))) for a in arisen
        )
        self.inputs = (*self.scenario.inputs, *added)
        self.programs = tuple(
            self._programs[scenario_input.operation] for scenario_input in self.inputs
        )
        self.fields = tuple(
            {name: convert_sample(value) for name, value in scenario_input.fields.items()}
            for scenario_input in self.inputs
        )
        by_name = {operation.name: operation for operation in list_operations(self.slice)}
        operations = [by_name[scenario_input.operation] for scenario_input in self.inputs]
        self.lineage = Lineage(self.slice, self.checks.consumers, operations, self.fields, arisen)
        indexes = range(len(self.inputs))
        self.classes = _number_groups([self._get_class_key(index) for index in indexes])
        self.monitored_inputs = tuple(i for i in indexes if self.classes[i] is not None)
        self.owner_classes = _number_groups([self._get_owner_key(index) for index in indexes])
        sharing_peers = frozenset(filter(self._shares_row, indexes))
        self.possible_copies = frozenset(filter(self._can_be_copy, indexes))
        self.row_sharing_peers = sharing_peers | self.possible_copies
        self._uncounted_peers = self.possible_copies.difference(sharing_peers, self.lineage.copies)
        self.counted_steps = tuple(map(self._find_counted_steps, indexes))
        self.required_steps = tuple(map(self._list_required_steps, indexes))

    def _convert_row(self, table: str, row: dict[str, SampleValue] | None) -> Row:
        columns = self.slice.tables[table].columns
        return None if row is None else tuple(convert_sample(row[name]) for name in columns)

    def list_row_fields(self, row_id: RowId, row: Data) -> NamedData:
        table = self.slice.tables[row_id.table]
        return tuple(zip((*table.key, *table.columns), (*row_id.key, *row), strict=True))

    def list_result_indexes(self, input_index: int, step_index: int) -> list[int]:
        """Return the indexes of the `Scenario.call_results` that a call of an input can return."""
        callers = (input_index, self.inputs[input_index].operation)
        return [
            index
            for index, result in enumerate(self.scenario.call_results)
            if result.step_index == step_index
            and (result.consumer or result.input_index) in callers
        ]

    def get_counted_total(self, state: State) -> frozenset[TotalEntry]:
        total, excluded = state.history.total, self._uncounted_peers
        return frozenset(e for e in total if e.class_index not in excluded) if excluded else total

    def can_name_row(self, row_id: RowId) -> bool:
        """Return whether the scenario tells a read by prefix all about the row."""
        if row_id.table not in self.checks.prefix_tables or row_id in self.keyed_rows:
            return True
        is_other = any(row_id == other_id for other_id, _, _ in self.other_rows)
        return self.get_initial_row(row_id) is None and not is_other

    def get_initial_row(self, row_id: RowId) -> Row:
        if any(value is None or isinstance(value, Generated) for value in row_id.key):
            return None
        return self.keyed_rows.get(row_id, self._initial_rows.get(row_id.table))

    def get_program(self, operation_name: str) -> Program:
        return self._programs[operation_name]

    def get_committed_row(self, state: State, row_id: RowId) -> Row:
        if row_id.table in state.expired_tables and row_id not in dict(state.retained_rows):
            return None
        for other_id, row in state.rows:
            if other_id == row_id:
                return row
        return self.get_initial_row(row_id)

    def rank_string(self, value: Datum) -> tuple[int, int | str] | None:
        """Return a key that sorts the strings of the scenario, or `None` for any other value."""
        if not isinstance(value, str | Symbol):
            return None
        if value in self.scenario.string_order:
            return 0, self.scenario.string_order.index(value)
        return (1, value) if isinstance(value, str) else (2, value.number)

    def _get_class_key(self, index: int) -> object:
        """Return a value that the inputs of one class share, or `None` for a peer."""
        operation, fields = self.lineage.operations[index], self.fields[index]
        is_member = operation.name in self.checks.monitored_operations
        if index < self.lineage.root_count:
            is_monitored = is_member and operation.poll is None
            return ("", *(fields[name] for name in self.slice.goal.key)) if is_monitored else None
        consumer = self.checks.consumers[operation.name]
        if not consumer.is_covered or (self.lineage.parents[index] is None and not is_member):
            return None
        if consumer.class_key is None:
            return index
        return ("" if is_member else operation.name, *(fields[name] for name in consumer.class_key))

    def _get_owner_key(self, index: int) -> object:
        operation = self.lineage.operations[index]
        key = get_owner_key(self.slice, operation)
        is_period = operation.poll is not None and (
            key == operation.input.identity or index < self.lineage.root_count
        )
        return (
            index if key is None or is_period else tuple(self.fields[index][name] for name in key)
        )

    def _shares_row(self, index: int) -> bool:
        lineage, poll = self.lineage, self.slice.operation.poll
        if self.classes[index] is not None or self.checks.monitor != "recoverability":
            return False
        if poll is not None:
            return any(
                isinstance(s, Write) and s.table == poll.table for s in self.programs[index].steps
            )
        owners = (i for i in self.monitored_inputs if i < lineage.root_count)
        return any(not lineage.rows[index].isdisjoint(lineage.rows[owner]) for owner in owners)

    def _can_be_copy(self, index: int) -> bool:
        consumer = self.checks.consumers.get(self.inputs[index].operation)
        is_peer = index < self.lineage.root_count and self.classes[index] is None
        return is_peer and consumer is not None and consumer.has_other_publisher

    def _find_counted_steps(self, input_index: int) -> frozenset[int]:
        checks = self.checks
        steps = (
            step
            for step in self.programs[input_index].steps
            if isinstance(step, Write | Publish) and not step.bookkeeping
        )
        watches_peers = checks.has_keyless_peers or checks.monitor == "race_freedom"
        if (
            self.classes[input_index] is not None
            or watches_peers
            or input_index in self.row_sharing_peers
        ):
            return frozenset(step.index for step in steps if checks.counts_steps)
        shared_labels = checks.shared_labels if input_index in self.shared_messages else ()
        return frozenset(
            step.index
            for step in steps
            if checks.compares_totals
            and (isinstance(step, Write) or create_work_label(step) in shared_labels)
        )

    def _list_required_steps(self, input_index: int) -> tuple[Executable, ...]:
        """An input owes a step of a loop only for the elements that its list has."""
        is_owed = self.checks.monitor == "recoverability" and self.slice.goal.level != "atomic"
        if self.classes[input_index] is None or not is_owed:
            return ()
        operation, fields = self.lineage.operations[input_index], self.fields[input_index]
        iterations = map_iterations(operation.steps)
        lengths = {
            name: fields.get(field.length_field) for name, field in operation.input.lists.items()
        }
        return tuple(
            step
            for step in self.programs[input_index].steps
            if isinstance(step, Executable) and step.required
            if all(
                isinstance(length := lengths[iteration.field], int) and iteration.position < length
                for iteration in iterations.get(step.index, ())
            )
        )


def _number_groups(keys: list[object]) -> tuple[int | None, ...]:
    """Return the index of the first equal key for each key, and `None` for `None`."""
    return tuple(None if key is None else keys.index(key) for key in keys)
