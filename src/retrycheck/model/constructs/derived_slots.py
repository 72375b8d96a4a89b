"""Visits each position of a service that holds a string, with the values that reach it.

A *slot* is a field, a column, a binding, a member of a result, or a position of a key.
`SlotVisitor` rebuilds the service with the parts that its subclass gives each value:
`derived_layouts` only records which slots meet, and `widening` returns the tuples.
"""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from retrycheck.model.constructs.derived_values import get_tag, is_derived
from retrycheck.model.declarations import FieldType, Operation, Service, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Expression,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.intent import Count, EffectKey, Intent, OperationCounts
from retrycheck.model.steps import (
    Call,
    Delete,
    If,
    Insert,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    Update,
    iter_steps,
    map_steps,
)

# Its kind, and what identifies it. The second item of a shared slot is a name of the model.
Slot = tuple[str | int, ...]
# The kinds of slot that several services can use, each with the namespace of that name.
SHARED_KINDS = {
    "topic": "topic",
    "request": "operation",
    "result": "operation",
    "key": "external",
    "value": "external",
    "effect": "external",
    "flow": "flow",
}
# An external does not relate its keys and values to anything in the model.
OPTIONAL_KINDS = ("key", "value")


def name_part(name: str, position: int) -> str:
    return f"{name}~{position}" if position else name


def is_argument_part(name: str) -> bool:
    """Tell whether `name_part` has given `name` to a part after the tag."""
    head, _, position = name.rpartition("~")
    return bool(head) and position.isdigit()


def can_widen(name: str, field_type: FieldType) -> bool:
    return field_type.kind == "string" and "[" not in name


class SlotVisitor(ABC):
    """The methods of one operation need `start_operation`. `row` is the slot of `row.<column>`,
    less that column.
    """

    def __init__(self, service: Service, intent: Intent) -> None:
        self.service = service
        self.intent = intent
        self.operation: Operation | None = None
        self._definitions: dict[str, list[Step]] = {}

    @abstractmethod
    def expand_value(self, value: Expression, target: Slot, row: Slot) -> list[Expression]:
        """Return the parts of `value`, which is stored in `target`."""

    @abstractmethod
    def convert_comparison(self, comparison: Binary, row: Slot) -> Expression:
        """`comparison` is `==`, `!=`, or an order of strings."""

    def start_operation(self, operation: Operation) -> None:
        self.operation, self._definitions = operation, defaultdict(list)
        for step in iter_steps(operation.steps):
            self._definitions[getattr(step, "binding", None) or ""].append(step)

    def get_input_slot(self, operation: Operation) -> Slot:
        """Return the slot of each field of the input, less that field."""
        if operation.poll is not None:
            return self.get_row_slot(operation.poll.table)
        return (
            ("request", operation.name) if operation.topic is None else ("topic", operation.topic)
        )

    def get_row_slot(self, table: str) -> Slot:
        return "column", self.service.name, table

    def find_slots(self, value: Expression, row: Slot) -> list[Slot]:
        """Return the slots that `value` is read from. A literal or a generated value has none."""
        operation = self.operation
        match value:
            case RowColumn(name) if self._is_string_column(row, name):
                return [(*row, name)]
            case InputField(name) if operation is not None:
                is_string = operation.input.fields[name].kind in ("string", "unique")
                return [(*self.get_input_slot(operation), name)] if is_string else []
            case Binding(name) if operation is not None:
                return [("binding", operation.name, name)]
            case BindingMember(binding, member):
                slots = (self._find_member(step, member) for step in self._definitions[binding])
                return list(filter(None, slots))
        return [("derived", get_tag(value))] if is_derived(value) else []

    def _find_member(self, step: Step, member: str) -> Slot | None:
        if isinstance(step, Read) and self._is_string_column(self.get_row_slot(step.table), member):
            return *self.get_row_slot(step.table), member
        is_result = isinstance(step, Call) and step.calls_operation and member != "outcome"
        return ("result", step.target, member) if isinstance(step, Call) and is_result else None

    def _is_string_column(self, row: Slot, name: str) -> bool:
        if row[0] == "flow":
            return name in self.intent.flows[str(row[1])].key
        column = self.service.tables[str(row[2])].columns.get(name)
        return column is None or column.kind == "string"

    def convert_expression(self, value: Expression, row: Slot) -> Expression:
        """Convert the comparisons in `value`, which is no string."""
        if isinstance(value, Unary):
            return replace(value, operand=self.convert_expression(value.operand, row))
        if not isinstance(value, Binary) or is_derived(value):
            return value
        left, right = (self.convert_expression(side, row) for side in (value.left, value.right))
        value = replace(value, left=left, right=right)
        is_comparison = value.operator in ("==", "!=") or value.orders_strings
        return self.convert_comparison(value, row) if is_comparison else value

    def convert_conditions(self, values: Iterable[Expression], row: Slot) -> tuple[Expression, ...]:
        return tuple(self.convert_expression(value, row) for value in values)

    def convert_table(self, name: str, table: Table) -> Table:
        row = self.get_row_slot(name)
        invariant = self.convert_conditions(table.invariant, row)
        final_state = self.convert_conditions(table.final_state, row)
        return replace(table, invariant=invariant, final_state=final_state)

    def convert_operation(self, operation: Operation) -> Operation:
        self.start_operation(operation)
        if (poll := operation.poll) is not None:
            row = self.get_row_slot(poll.table)
            where, abandoned = (self._convert(item, row) for item in (poll.where, poll.abandoned))
            poll = replace(poll, where=where, abandoned=abandoned)
        return replace(operation, steps=map_steps(operation.steps, self._convert_step), poll=poll)

    def convert_counts(self, counts: OperationCounts) -> OperationCounts:
        assert self.operation is not None
        steps = list(iter_steps(self.operation.steps))
        effect_keys = []
        for key in counts.effect_keys:
            external = getattr(steps[key.index], "target", "")
            names = self.list_effect_names(external) or range(len(key.values))
            slots = [("effect", external, name) for name in names]
            effect_keys.append(EffectKey(key.index, self._expand_key(key.values, slots)))
        return OperationCounts(tuple(map(self._convert_count, counts.counts)), tuple(effect_keys))

    def list_effect_names(self, external: str) -> tuple[str, ...]:
        effect = self.intent.effects.get(external)
        return effect.once_per if effect and isinstance(effect.once_per, tuple) else ()

    def _convert_count(self, count: Count) -> Count:
        slots = [("flow", count.flow, name) for name in self.intent.flows[count.flow].key]
        return replace(
            count, key=self._expand_key(count.key, slots), when=self._convert(count.when)
        )

    def _convert(self, value: Expression | None, row: Slot = ()) -> Expression | None:
        return None if value is None else self.convert_expression(value, row)

    def _expand(self, value: Expression, target: Slot, row: Slot = ()) -> list[Expression]:
        return self.expand_value(self.convert_expression(value, row), target, row)

    def _expand_key(
        self, key: Iterable[Expression], slots: Iterable[Slot]
    ) -> tuple[Expression, ...]:
        pairs = zip(key, slots, strict=False)
        return tuple(part for value, slot in pairs for part in self._expand(value, slot))

    def _expand_values(
        self, values: Mapping[str, Expression], owner: Slot, row: Slot = ()
    ) -> dict[str, Expression]:
        names = self.list_effect_names(str(owner[1])) if owner[0] == "value" else ()
        parts = [
            (name_part(name, position), part)
            for name, value in values.items()
            for target in [("effect", owner[1], name) if name in names else (*owner, name)]
            for position, part in enumerate(self._expand(value, target, row))
        ]
        return dict(parts if owner[0] == "binding" else sorted(parts, key=lambda pair: pair[0]))

    def _convert_step(self, step: Step) -> Step:
        assert self.operation is not None
        match step:
            case Read() | PrefixRead() | Insert() | Update() | Delete():
                return self._convert_statement(step)
            case Publish():
                return replace(step, values=self._expand_values(step.values, ("topic", step.topic)))
            case Call() | Lookup() | Lock():
                return self._convert_keyed_step(step)
            case Let():
                owner = ("binding", self.operation.name)
                bindings = self._expand_values(dict(step.bindings), owner)
                return replace(step, bindings=tuple(bindings.items()))
            case If():
                return replace(step, condition=self.convert_expression(step.condition, ()))
            case Return():
                values = self._expand_values(step.values, ("result", self.operation.name))
                return replace(step, values=values)
        return step

    def _convert_statement(self, step: Read | PrefixRead | Insert | Update | Delete) -> Step:
        row = self.get_row_slot(step.table)
        slots = [(*row, column) for column in self.service.tables[step.table].key]
        if not isinstance(step, Read):
            step = replace(step, where=self._convert(step.where, row))
        if isinstance(step, PrefixRead):
            return replace(step, prefix=self._expand_key(step.prefix, slots))
        if isinstance(step, Insert):
            step = replace(step, values=self._expand_values(step.values, row))
        if isinstance(step, Insert | Update) and step.assignments:
            step = replace(step, assignments=self._expand_values(step.assignments, row, row))
        return replace(step, key=self._expand_key(step.key, slots))

    def _convert_keyed_step(self, step: Call | Lookup | Lock) -> Step:
        owner: Slot = (
            ("lock", self.service.name, step.name)
            if isinstance(step, Lock)
            else ("key", step.target)
        )
        slots = [(*owner, len(step.key), position) for position in range(len(step.key))]
        step = replace(step, key=self._expand_key(step.key, slots))
        if isinstance(step, Call):
            owner = ("request" if step.calls_operation else "value", step.target)
            return replace(step, values=self._expand_values(step.values, owner))
        return step
