"""Finds the conditions of a composed slice whose result can change after many inputs or retries.

A counter is a column or a sent field that a step computes from its own earlier value, or that
gets the value of a counter.
"""

from collections import defaultdict
from collections.abc import Iterator

from retrycheck.analysis.footprints import get_input_channel, get_output_channel, is_send
from retrycheck.graphs import iter_components
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import If, Insert, Let, Read, Step, Write, iter_steps
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.bounds.memo import memoize_analysis
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import Slice

# A table or a channel, and one of its columns or fields.
_Location = tuple[object, str]
_COMPARISONS = frozenset(("==", "!=", "<", "<=", ">", ">="))


def collect_limit_tests(slice_: Slice, operation: Operation) -> set[int]:
    """Return the writes whose `where` tests a counter, and the `if` steps that depend on a test."""
    counters, steps = _collect_counters(slice_), list(iter_steps(operation.steps))

    def is_test(step: Step, condition: Expression | None) -> bool:
        for node in iter_nodes(filter(None, [condition])):
            if isinstance(node, Binary) and node.operator in _COMPARISONS:
                left, right = (
                    {*_iter_locations(operation, step, e)} for e in (node.left, node.right)
                )
                # A comparison with null, or with a copy as in a compare-and-set, is no limit.
                if (left ^ right) & counters and Constant(None) not in (node.left, node.right):
                    return True
            if isinstance(node, Binding) and any(is_test(*s) for s in _iter_sources(steps, node)):
                return True
        return False

    return {
        step.index
        for step in steps
        if isinstance(step, If | Write)
        if is_test(step, step.condition if isinstance(step, If) else step.where)
    }


@memoize_analysis
def _collect_counters(slice_: Slice) -> frozenset[_Location]:
    uses = collect_column_uses(slice_)
    counters: set[_Location] = {column for column, use in uses.items() if use.directions}
    copies = [
        (target, {*_iter_locations(operation, step, value)}, value)
        for operation in list_operations(slice_)
        for step in iter_steps(operation.steps)
        for target, value in _iter_assignments(step)
    ]
    sources_by_target = defaultdict[_Location, set[_Location]](set)
    for target, sources, _ in copies:
        sources_by_target[target] |= sources
    cycles = iter_components(list(sources_by_target), lambda node: sources_by_target.get(node, ()))
    components = {location: set(component) for component in cycles for location in component}
    counters.update(
        target
        for target, sources, value in copies
        if sources & components[target] and isinstance(value, Binary)
    )
    while added := {target for target, sources, _ in copies if sources & counters} - counters:
        counters |= added
    return frozenset(counters)


def _iter_assignments(step: Step) -> Iterator[tuple[_Location, Expression]]:
    if isinstance(step, Write):
        values = (
            *get_updates(step).items(),
            *(step.values.items() if isinstance(step, Insert) else ()),
        )
        yield from (((step.table, name), value) for name, value in values)
    elif is_send(step):
        yield from (((get_output_channel(step), name), v) for name, v in step.values.items())


def _iter_sources(steps: list[Step], binding: Binding) -> Iterator[tuple[Step, Expression | None]]:
    """Yield each step that defines `binding`, with the expression that decides its value."""
    for step in steps:
        if isinstance(step, Let):
            yield from ((step, value) for name, value in step.bindings if name == binding.name)
        elif isinstance(step, Write) and step.binding == binding.name:
            yield step, step.where


def _iter_locations(operation: Operation, step: Step, value: Expression) -> Iterator[_Location]:
    steps = list(iter_steps(operation.steps))
    for node in iter_nodes((value,)):
        match node:
            case InputField(name):
                yield operation.poll.table if operation.poll else get_input_channel(operation), name
            case RowColumn(name):
                yield getattr(step, "table", ""), name
            case BindingMember(binding, member):
                reads = (s for s in steps if isinstance(s, Read) and s.binding == binding)
                yield from ((read.table, member) for read in reads)
            case Binding():
                for source, definition in _iter_sources(steps, node):
                    if isinstance(source, Let) and definition is not None:
                        yield from _iter_locations(operation, source, definition)
