"""Finds the counters that the comparisons of a composed slice depend on, and their constants."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from retrycheck.analysis.counter_limits import sum_terms
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import Binary, Constant, Expression, iter_nodes
from retrycheck.model.steps import Read, Step, get_expressions, iter_steps
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.limit_tests import COMPARISONS
from retrycheck.semantics.properties.value_locations import (
    Assignment,
    Location,
    PrefixOwner,
    collect_growing_locations,
    get_field_location,
    iter_locations,
    iter_operands,
    list_assignments,
)
from retrycheck.slices.slices import Slice


@dataclass
class TestedCounter:
    """`constants` are the integers from which the operands of its comparisons are computed.

    `span` is the largest distance that it may have to move until one of them changes its result.
    With `has_indirect_test`, one has a copy of the counter, or a further operand than its addend.
    `equated` has the literals of those that are `==` or `!=`.
    """

    constants: set[int] = field(default_factory=set)
    span: int = 0
    has_indirect_test: bool = False
    equated: set[int] = field(default_factory=set)


class _Comparison(NamedTuple):
    node: Binary
    locations: set[Location]
    literals: set[int]


class CounterTests:
    """`counters` has the columns and sent fields that grow, and the results of reads by prefix."""

    def __init__(self, slice_: Slice) -> None:
        self.assignments = list_assignments(slice_)
        self._by_target = defaultdict[Location, list[Assignment]](list)
        for item in self.assignments:
            self._by_target[item.target].append(item)
        self._declared = _collect_declared_integers(slice_)
        self._free_fields = set(_iter_free_fields(slice_))
        self.counters = defaultdict[Location, TestedCounter](TestedCounter)
        growing = collect_growing_locations(slice_, self.assignments)
        for comparison in _iter_comparisons(slice_):
            sources = self._collect_sources(comparison.locations)
            counters = {s for s in sources if s in growing or isinstance(s[0], PrefixOwner)}
            for counter in counters:
                self._add_comparison(counter, comparison, sources)
            if not counters and (comparison.literals - {0} or len(comparison.locations) > 1):
                self._free_fields -= sources

    def has_free_addend(self, assignment: Assignment) -> bool:
        """Tell whether the assigned value has a field of a root that nothing limits."""
        return any(
            self._is_free(source, set()) for source in assignment.sources - {assignment.target}
        )

    def has_variable_addend(self, location: Location) -> bool:
        """Tell whether a step adds a field or another column to `location`."""
        return any({location} < item.sources for item in self._by_target[location])

    def _is_free(self, location: Location, visited: set[Location]) -> bool:
        """A copy is free if each step stores a free value in it."""
        if location in self._free_fields:
            return True
        assignments = self._by_target.get(location, ())
        return (
            location not in visited
            and bool(assignments)
            and all(
                any(self._is_free(source, visited | {location}) for source in item.sources)
                for item in assignments
            )
        )

    def _collect_sources(self, locations: Iterable[Location]) -> set[Location]:
        queue = list(locations)
        sources = set(queue)
        for location in queue:
            for item in self._by_target.get(location, ()):
                queue += item.sources - sources
                sources |= item.sources
        return sources

    def _add_comparison(
        self, location: Location, comparison: _Comparison, sources: set[Location]
    ) -> None:
        counter, node = self.counters[location], comparison.node
        constants = comparison.literals | {0}
        for source in sources:
            constants |= self._declared.get(source, set())
            for item in self._by_target.get(source, ()):
                constants |= _collect_integers(item.operands)
        _, total = sum_terms(Binary("-", node.left, node.right))
        operands = [n for n in iter_nodes((node,)) if not isinstance(n, Binary | Constant)]
        factor = max(map(operands.count, operands))
        counter.span = max(counter.span, abs(total), factor * (max(constants) - min(constants)))
        counter.constants |= constants
        moves = (item.sources for item in self._by_target[location] if location in item.sources)
        others = comparison.locations.difference([location], *moves)
        counter.has_indirect_test |= bool(others) or location not in comparison.locations
        counter.equated |= constants if node.operator in ("==", "!=") else set()


def _iter_comparisons(slice_: Slice) -> Iterator[_Comparison]:
    """A comparison with `null`, or with a copy as in a compare-and-set, has no threshold."""
    for operation in list_operations(slice_):
        for step, expression in _iter_expressions(slice_, operation):
            for node in iter_nodes((expression,)):
                if not isinstance(node, Binary) or node.operator not in COMPARISONS:
                    continue
                sides = node.left, node.right
                left, right = (set(iter_locations(operation, step, side)) for side in sides)
                literals = _collect_integers(iter_operands(operation, node))
                if Constant(None) not in sides and (left != right or (left and literals)):
                    yield _Comparison(node, left | right, literals)


def _iter_expressions(slice_: Slice, operation: Operation) -> Iterator[tuple[Step, Expression]]:
    assert slice_.composition is not None
    selection = Read(0, operation.poll.table if operation.poll else "", ())
    if operation.poll and operation.poll.where:
        yield selection, operation.poll.where
    for count in slice_.composition.start_counts.get(operation.name, ()):
        yield from ((selection, each) for each in (*count.key, count.when) if each)
    for step in iter_steps(operation.steps):
        yield from ((step, expression) for expression in get_expressions(step))


def _collect_integers(nodes: Iterable[Expression]) -> set[int]:
    return {n.value for n in nodes if isinstance(n, Constant) and type(n.value) is int}


def _collect_declared_integers(slice_: Slice) -> dict[Location, set[int]]:
    def collect_values(type_: FieldType, initial: Iterable[object] = ()) -> set[int]:
        values = (*type_.literals, type_.minimum, type_.maximum, *initial)
        return {value for value in values if type(value) is int}

    fields = {
        get_field_location(operation, name): collect_values(type_)
        for operation in list_operations(slice_)
        for name, type_ in operation.input.fields.items()
    }
    return fields | {
        (name, column): collect_values(type_, table.initial_values.get(column, ()))
        for name, table in slice_.tables.items()
        for column, type_ in table.columns.items()
    }


def _iter_free_fields(slice_: Slice) -> Iterator[Location]:
    assert slice_.composition is not None
    for operation in list_operations(slice_):
        if operation.name in slice_.composition.root_operations and not operation.poll:
            for name, type_ in operation.input.fields.items():
                if type_.kind == "int" and type_.maximum is None:
                    yield get_field_location(operation, name)
