"""Finds the conditions of a composed slice whose result can change after many inputs or retries.

A counter is a column or a sent field that a step computes from its own earlier value, or that
gets the value of a counter.
"""

from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Expression,
    iter_nodes,
)
from retrycheck.model.steps import If, Let, Step, Write, iter_steps
from retrycheck.semantics.bounds.memo import memoize_analysis
from retrycheck.semantics.properties.value_locations import (
    Location,
    collect_growing_locations,
    iter_locations,
    list_assignments,
)
from retrycheck.slices.slices import Slice

COMPARISONS = frozenset(("==", "!=", "<", "<=", ">", ">="))


def collect_limit_tests(slice_: Slice, operation: Operation) -> set[int]:
    """Return the writes whose `where` tests a counter, and the `if` steps that depend on a test."""
    counters, steps = _collect_counters(slice_), list(iter_steps(operation.steps))

    def is_test(step: Step, condition: Expression | None) -> bool:
        for node in iter_nodes(filter(None, [condition])):
            if isinstance(node, Binary) and node.operator in COMPARISONS:
                left, right = (
                    {*iter_locations(operation, step, e)} for e in (node.left, node.right)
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
def _collect_counters(slice_: Slice) -> frozenset[Location]:
    assignments = list_assignments(slice_)
    counters = collect_growing_locations(slice_, assignments)
    while added := {item.target for item in assignments if item.sources & counters} - counters:
        counters |= added
    return frozenset(counters)


def _iter_sources(steps: list[Step], binding: Binding) -> Iterator[tuple[Step, Expression | None]]:
    """Yield each step that defines `binding`, with the expression that decides its value."""
    for step in steps:
        if isinstance(step, Let):
            yield from ((step, value) for name, value in step.bindings if name == binding.name)
        elif isinstance(step, Write) and step.binding == binding.name:
            yield step, step.where
