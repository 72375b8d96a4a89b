"""Keys from `fresh()` that other inputs can learn, although no field of a scenario equals them."""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import Expression, Fresh, InputField
from retrycheck.model.steps import (
    Call,
    Insert,
    Let,
    Publish,
    Step,
    TableStatement,
    get_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.plan.continuations import map_effect_times
from retrycheck.plan.slices import Slice
from retrycheck.semantics.properties.provider_keys import resolve_aliases

# No model can declare a field that begins like this.
_FIELD_PREFIX = "fresh() "


def collect_generated_tables(slice_: Slice) -> set[str]:
    """Return the tables into which a step inserts under a `fresh()` value."""
    return {
        step.table
        for operation in (slice_.operation, *slice_.peers)
        for step in iter_steps(operation.steps)
        if isinstance(step, Insert) and _collect_fresh(operation, step.key)
    }


def name_generated_keys(slice_: Slice) -> Slice | None:
    """Return `slice_` with a `unique` field for each key that a peer can name too early.

    That is a key which is sent before the last access to its row. Return `None` if there is none,
    or if the goal depends on each attempt having its own value. A poller with such a key becomes a
    request, whose fields can have the values of any row.
    """
    if slice_.goal.property not in ("race_freedom", "invariants") or not slice_.peers:
        return None
    operations = (slice_.operation, *slice_.peers)
    keys = {each.name: set(_iter_early_keys(each)) for each in operations}
    if not any(keys.values()):
        return None

    def add_fields(operation: Operation) -> Operation:
        names = [
            _name_field(other, key)
            for other in operations
            if other is operation or other.topic == operation.topic is not None
            for key in keys[other.name]
        ]
        fields = operation.input.fields | dict.fromkeys(sorted(names), FieldType("unique"))

        def read_fields(step: Step) -> Step:
            if not isinstance(step, Let):
                return step
            inputs: dict[Expression, Expression] = {
                key: InputField(_name_field(operation, key)) for key in keys[operation.name]
            }
            return replace(step, bindings=tuple((n, inputs.get(v, v)) for n, v in step.bindings))

        steps = map_steps(operation.steps, read_fields)
        poll = None if keys[operation.name] else operation.poll
        message = replace(operation.input, fields=fields)
        return replace(operation, input=message, steps=steps, poll=poll)

    operation, *peers = map(add_fields, operations)
    continuations = tuple(name for name in slice_.continuations if not keys[name])
    return replace(slice_, operation=operation, peers=tuple(peers), continuations=continuations)


def _name_field(operation: Operation, key: Fresh) -> str:
    return f"{_FIELD_PREFIX}{key.site} of {operation.name}"


def _collect_fresh(operation: Operation, expressions: tuple[Expression, ...]) -> set[Fresh]:
    values = (resolve_aliases(operation, each) for each in expressions)
    return {value for value in values if isinstance(value, Fresh)}


def _iter_early_keys(operation: Operation) -> Iterator[Fresh]:
    steps = list(iter_steps(operation.steps))
    statements = [
        (step, keys)
        for step in steps
        if isinstance(step, TableStatement) and (keys := _collect_fresh(operation, step.key))
    ]
    times = map_effect_times(operation) if statements else {}
    for statement, keys in statements:
        for step in steps:
            if isinstance(step, Publish | Call) and times[step.index] < times[statement.index]:
                yield from keys & _collect_fresh(operation, get_expressions(step))
