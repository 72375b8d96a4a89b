"""Follows values through the columns, messages and results of a composed slice."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.analysis.footprints import get_input_channel, get_output_channel, is_send
from retrycheck.graphs import iter_components
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Expression,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import (
    Call,
    Insert,
    Let,
    PrefixRead,
    Read,
    Return,
    Step,
    Write,
    iter_steps,
)
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import Slice

# A table, a channel, a `ResultOwner` or a `PrefixOwner`, and one of its members.
Location = tuple[object, str]


class ResultOwner(NamedTuple):
    operation: str


class PrefixOwner(NamedTuple):
    """Its members are `count` and `sum`."""

    table: str
    prefix_length: int
    kind: str = "prefix"


class Assignment(NamedTuple):
    """`operands` are those of `value`, without the names of `let`."""

    operation: Operation
    step: Step
    target: Location
    value: Expression
    operands: list[Expression]
    sources: set[Location]


def list_assignments(slice_: Slice) -> list[Assignment]:
    return [
        Assignment(
            operation,
            step,
            target,
            value,
            list(iter_operands(operation, value)),
            set(iter_locations(operation, step, value)),
        )
        for operation in list_operations(slice_)
        for step in iter_steps(operation.steps)
        for target, value in _iter_assigned_values(operation, step)
    ]


def collect_growing_locations(slice_: Slice, assignments: list[Assignment]) -> set[Location]:
    """Return the locations that a step computes from their own earlier value."""
    sources = defaultdict[Location, set[Location]](set)
    for item in assignments:
        sources[item.target] |= item.sources
    cycles = iter_components(list(sources), lambda node: sources.get(node, ()))
    components = {location: set(component) for component in cycles for location in component}
    return {column for column, use in collect_column_uses(slice_).items() if use.directions} | {
        item.target
        for item in assignments
        if item.sources & components[item.target]
        if any(isinstance(node, Binary) and node.operator in ("+", "-") for node in item.operands)
    }


def get_field_location(operation: Operation, name: str) -> Location:
    return operation.poll.table if operation.poll else get_input_channel(operation), name


def iter_operands(operation: Operation, value: Expression) -> Iterator[Expression]:
    """Yield each node of `value`, and of each definition of a name that it uses."""
    definitions = [p for s in iter_steps(operation.steps) if isinstance(s, Let) for p in s.bindings]
    values, names = [value], set[str]()
    for each in values:
        for node in iter_nodes((each,)):
            yield node
            if isinstance(node, Binding) and node.name not in names:
                names.add(node.name)
                values += (definition for name, definition in definitions if name == node.name)


def iter_locations(operation: Operation, step: Step, value: Expression) -> Iterator[Location]:
    for node in iter_operands(operation, value):
        match node:
            case InputField(name):
                yield get_field_location(operation, name)
            case RowColumn(name):
                yield getattr(step, "table", ""), name
            case BindingMember(binding, member):
                yield from ((owner, member) for owner in _iter_owners(operation, binding))


def _iter_owners(operation: Operation, binding: str) -> Iterator[object]:
    for step in iter_steps(operation.steps):
        if isinstance(step, Read) and step.binding == binding:
            yield step.table
        elif isinstance(step, PrefixRead) and step.binding == binding:
            yield PrefixOwner(step.table, len(step.prefix))
        elif isinstance(step, Call) and step.binding == binding and step.calls_operation:
            yield ResultOwner(step.target)


def _iter_assigned_values(
    operation: Operation, step: Step
) -> Iterator[tuple[Location, Expression]]:
    if isinstance(step, Write):
        values = (
            *get_updates(step).items(),
            *(step.values.items() if isinstance(step, Insert) else ()),
        )
        yield from (((step.table, name), value) for name, value in values)
    elif is_send(step):
        yield from (((get_output_channel(step), name), v) for name, v in step.values.items())
    elif isinstance(step, Return):
        yield from (((ResultOwner(operation.name), name), v) for name, v in step.values.items())
    elif isinstance(step, PrefixRead) and step.summand is not None:
        yield (PrefixOwner(step.table, len(step.prefix)), "sum"), step.summand
