"""One transition while the interpreter computes it."""

from functools import lru_cache

from msgspec.structs import astuple, replace

from retrycheck.model.steps import Call, Publish, Step, Write
from retrycheck.schema.goals import StepReference
from retrycheck.schema.traces import Action
from retrycheck.semantics.execution.environment import Environment
from retrycheck.semantics.execution.notes import FailureNote, MonitorViolation, Note
from retrycheck.semantics.execution.program import Program
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import Attempt, HeldLock, RowId, State
from retrycheck.semantics.execution.values import Datum, Generated, Record
from retrycheck.semantics.properties.needed_marks import Mark

_Container = Record | tuple[object, ...] | frozenset[object]


class AttemptFailedError(Exception):
    """The step fails the attempt."""

    def __init__(self, note: FailureNote) -> None:
        self.note = note


class StepDisabledError(Exception):
    """The action does not apply to this state."""


class StepWaitsError(StepDisabledError):
    """The step waits for `resource`. `holder_slot` is `None` for an orphan and for a lease."""

    def __init__(self, holder_slot: int | None, resource: HeldLock | RowId) -> None:
        self.holder_slot = holder_slot
        self.resource = resource


class Transition:
    """`state` starts as `source`, and ends as the successor.

    While an attempt acts, `attempt` is its current value and `state.slots[slot]` is outdated.
    `reached_steps` and `repeats` are the findings of the transition. `assignments` has the
    registers that it sets, and `worked_steps`, for recoverability, the steps that do work in it.
    """

    __slots__ = (
        "action",
        "assignments",
        "attempt",
        "context",
        "counted_steps",
        "environment",
        "generated_values",
        "notes",
        "program",
        "reached_steps",
        "repeats",
        "slot",
        "source",
        "state",
        "violation",
        "worked_steps",
    )

    attempt: Attempt
    program: Program
    slot: int

    def __init__(
        self, context: ScenarioContext, environment: Environment, source: State, action: Action
    ) -> None:
        self.context = context
        self.environment = environment
        self.source = self.state = source
        self.action = action
        self.notes: list[Note] = []
        self.violation: MonitorViolation | None = None
        self.generated_values: tuple[Generated, ...] = ()
        self.reached_steps: tuple[int, ...] = ()
        # For each row of counters that the transition changes, the last step that counts.
        self.counted_steps: dict[RowId, int] = {}
        self.repeats: tuple[StepReference, ...] = ()
        self.assignments: tuple[tuple[int, Datum], ...] = ()
        self.worked_steps: tuple[int, ...] = ()

    def select_attempt(self, slot: int, attempt: Attempt) -> None:
        self.slot = slot
        self.attempt = attempt
        self.program = self.context.programs[attempt.input_index]

    def get_reference(self, step_index: int) -> StepReference:
        return StepReference(self.program.operation, step_index)

    def list_other_attempts(self) -> list[tuple[int, Attempt]]:
        """Return the running attempts besides the acting one, with their slots."""
        slots = enumerate(self.state.slots)
        return [(slot, other) for slot, other in slots if other is not None and slot != self.slot]

    def update_state(self, **changes: object) -> None:
        self.state = replace(self.state, **changes)

    def update_history(self, **changes: object) -> None:
        self.state = replace(self.state, history=replace(self.state.history, **changes))

    def update_delivery(self, input_index: int, **changes: object) -> None:
        deliveries = list(self.state.deliveries)
        deliveries[input_index] = replace(deliveries[input_index], **changes)
        self.state = replace(self.state, deliveries=tuple(deliveries))

    def counts_copies(self, input_index: int) -> bool:
        is_arisen = input_index >= self.context.lineage.root_count
        operation = self.context.programs[input_index].operation
        return is_arisen and operation in self.environment.copy_counters

    def can_add_copy(self, input_index: int) -> bool:
        """A copy has a retry window of its own, which a redelivery must not get."""
        operation = self.context.programs[input_index].operation
        return self.counts_copies(input_index) and operation not in self.environment.retry_windows

    def settle_input(self, input_index: int, is_dropped: bool | None = None) -> None:
        """Acknowledge or drop the input, or one of its copies."""
        delivery = self.state.deliveries[input_index]
        if delivery.copy_count:
            self.update_delivery(input_index, is_started=False, copy_count=delivery.copy_count - 1)
        else:
            is_dropped = delivery.is_dropped if is_dropped is None else is_dropped
            self.update_delivery(input_index, is_settled=True, is_dropped=is_dropped)

    def restart_failure_counts(self) -> None:
        """Count failures, and the movement of counters, from now on."""
        tables = {column.table for column in self.context.checks.counter_limits}
        self.update_state(
            deliveries=tuple(
                replace(delivery, failure_count=0) for delivery in self.state.deliveries
            ),
            counter_rows=frozenset(
                (row_id, self.context.get_committed_row(self.state, row_id))
                for row_id in self.state.collect_written_rows()
                if row_id.table in tables
            ),
        )

    def update_attempt(self, **changes: object) -> None:
        self.attempt = replace(self.attempt, **changes)

    def update_transaction(self, **changes: object) -> None:
        self.update_attempt(transaction=replace(self.attempt.transaction, **changes))

    def set_slot(self, slot: int, attempt: Attempt | None) -> None:
        slots = self.state.slots
        self.state = replace(self.state, slots=(*slots[:slot], attempt, *slots[slot + 1 :]))

    def set_register(self, register: int, value: Datum) -> None:
        registers = self.attempt.registers
        self.assignments += ((register, value),)
        self.update_attempt(registers=(*registers[:register], value, *registers[register + 1 :]))

    def generate_value(self, site: int) -> Generated:
        """Return a value that differs from every value of the source state."""
        input_index = self.attempt.input_index
        used_serials = {
            value.serial
            for value in _collect_generated_values(self.source)
            if value.input_index == input_index and value.site == site
        }
        serial = min(set(range(len(used_serials) + 1)) - used_serials)
        self.generated_values += (Generated(input_index, site, serial),)
        return self.generated_values[-1]

    def mark_reached(self, step: Step, kind: str = "performed") -> None:
        slice_, operation = self.context.slice, self.program.operation
        if slice_.composition is not None:
            self.add_mark(Mark(operation, step.index, kind))
        elif operation == slice_.goal.operation and kind == "performed":
            self.reached_steps = (step.index,)

    def add_mark(self, mark: Mark) -> None:
        if mark in self.context.composed_marks:
            self.reached_steps += (self.context.composed_marks[mark],)

    def mark_repeated(self, step: Publish | Call) -> None:
        is_monitored = self.context.classes[self.attempt.input_index] is not None
        if is_monitored and self.context.slice.composition is None:
            self.repeats += (self.get_reference(step.index),)

    def is_counted(self, step: Write | Publish) -> bool:
        """Return whether the monitor must learn of `step` at the commit."""
        return step.index in self.context.counted_steps[self.attempt.input_index]


@lru_cache(maxsize=4096)
def _collect_generated_values(value: _Container) -> frozenset[Generated]:
    """Successive states share most of their parts, whose results the cache holds."""
    if isinstance(value, Generated):
        return frozenset((value,))
    parts = astuple(value) if isinstance(value, Record) else value
    containers = (part for part in parts if part and isinstance(part, (Record, tuple, frozenset)))
    return frozenset[Generated]().union(*map(_collect_generated_values, containers))
