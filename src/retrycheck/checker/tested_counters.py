"""Finds the counters that the comparisons of a composed slice depend on, and their constants."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cache
from itertools import chain
from typing import NamedTuple

from retrycheck.analysis.counter_limits import sum_terms
from retrycheck.analysis.footprints import get_key
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    Constant,
    Expression,
    InputField,
    Unary,
    iter_nodes,
)
from retrycheck.model.steps import Let, Read, Step, get_expressions, get_step_target, iter_steps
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
    """Without `node`, it stands for the keys that steps have at one position of one target."""

    node: Binary | None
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
        for comparison in chain(_iter_comparisons(slice_), _iter_key_comparisons(slice_)):
            sources = self.collect_sources(comparison.locations)
            counters = {s for s in sources if s in growing or isinstance(s[0], PrefixOwner)}
            for counter in counters:
                self._add_comparison(counter, comparison, sources)
            if comparison.node and (comparison.literals - {0} or len(comparison.locations) > 1):
                self._free_fields -= sources

    def has_free_addend(self, assignment: Assignment) -> bool:
        """Tell whether the assigned value has a field of a root that nothing limits."""
        return any(
            self._is_free(source, set()) for source in assignment.sources - {assignment.target}
        )

    def has_variable_addend(self, location: Location) -> bool:
        """Tell whether a step adds a field or another column to `location`."""
        return any({location} < item.sources for item in self._by_target[location])

    def list_directions(self, item: Assignment) -> list[int]:
        """Return 1 if the step can raise its counter, and -1 if it can lower it."""
        lets = (step for step in iter_steps(item.operation.steps) if isinstance(step, Let))
        definitions = [pair for step in lets for pair in step.bindings]
        counters = {s for s in item.sources if item.target in self.collect_sources([s])}
        if sum(self._is_counter_operand(item, node, counters) for node in item.operands) != 1:
            return [1, -1]

        @cache
        def compute_range(node: Expression, names: frozenset[str]) -> tuple[float, float]:
            """The counter itself is 0. `names` are those whose definitions enclose `node`."""
            match node:
                case Constant(value) if type(value) is int:
                    return value, value
                case Binary("+", left, right):
                    first, second = compute_range(left, names), compute_range(right, names)
                    return first[0] + second[0], first[1] + second[1]
                case Binary("-", left, right) if counters.isdisjoint(
                    iter_locations(item.operation, item.step, right)
                ):
                    first, second = compute_range(left, names), compute_range(right, names)
                    return first[0] - second[1], first[1] - second[0]
                case Binding(name) if name not in names:
                    values = (value for own, value in definitions if own == name)
                    if ranges := [compute_range(value, names | {name}) for value in values]:
                        return min(low for low, _ in ranges), max(high for _, high in ranges)
                case _ if self._is_counter_operand(item, node, counters):
                    return 0, 0
                case InputField(name):
                    return _get_type_range(item.operation.input.fields[name])
            return -math.inf, math.inf

        low, high = compute_range(item.value, frozenset())
        return [1] * (high > 0) + [-1] * (low < 0)

    @staticmethod
    def _is_counter_operand(item: Assignment, node: Expression, counters: set[Location]) -> bool:
        is_operand = not isinstance(node, Binary | Unary | Binding)
        return is_operand and not counters.isdisjoint(
            iter_locations(item.operation, item.step, node)
        )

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

    def collect_sources(self, locations: Iterable[Location]) -> set[Location]:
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
        total, factor = 0, 1
        if node is not None:
            _, total = sum_terms(Binary("-", node.left, node.right))
            operands = [n for n in iter_nodes((node,)) if not isinstance(n, Binary | Constant)]
            factor = max(map(operands.count, operands))
        counter.span = max(counter.span, abs(total), factor * (max(constants) - min(constants)))
        counter.constants |= constants
        moves = (item.sources for item in self._by_target[location] if location in item.sources)
        others = comparison.locations.difference([location], *moves)
        counter.has_indirect_test |= bool(others) or location not in comparison.locations
        counter.has_indirect_test |= node is None
        counter.equated |= constants if node is None or node.operator in ("==", "!=") else set()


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


def _iter_key_comparisons(slice_: Slice) -> Iterator[_Comparison]:
    parts = defaultdict[tuple[str, int], list[_Comparison]](list)
    for operation in list_operations(slice_):
        for step in iter_steps(operation.steps):
            for position, part in enumerate(get_key(step)):
                locations = set(iter_locations(operation, step, part))
                literals = _collect_integers(iter_operands(operation, part))
                parts[get_step_target(step), position].append(
                    _Comparison(None, locations, literals)
                )
    for items in parts.values():
        if any(item != items[0] for item in items):
            locations = set[Location]().union(*(item.locations for item in items))
            yield _Comparison(None, locations, set[int]().union(*(item.literals for item in items)))


def _iter_expressions(slice_: Slice, operation: Operation) -> Iterator[tuple[Step, Expression]]:
    assert slice_.composition is not None
    selection = Read(0, operation.poll.table if operation.poll else "", ())
    if operation.poll and operation.poll.where:
        yield selection, operation.poll.where
    for count in slice_.composition.start_counts.get(operation.name, ()):
        yield from ((selection, each) for each in (*count.key, count.when) if each)
    for step in iter_steps(operation.steps):
        yield from ((step, expression) for expression in get_expressions(step))


def _get_type_range(type_: FieldType) -> tuple[float, float]:
    if numbers := [literal for literal in type_.literals if type(literal) is int]:
        return min(numbers), max(numbers)
    return (
        -math.inf if type_.minimum is None else type_.minimum,
        math.inf if type_.maximum is None else type_.maximum,
    )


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
