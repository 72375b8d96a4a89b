"""Finds where a root of a composed slice could carry a value that the slice generates.

No field of a scenario equals a generated value. So where a client or a webhook can send one back,
the call that generates it must be able to take its result from the scenario.
"""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from retrycheck.analysis.footprints import get_key, iter_assignments
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.intent import Count
from retrycheck.model.steps import (
    Call,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    Write,
    get_expressions,
    iter_count_expressions,
    iter_steps,
)
from retrycheck.semantics.bounds.memo import memoize_analysis
from retrycheck.semantics.execution.flatten import OUTCOME_MEMBER
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.slices import INTERNAL_TARGETS, Slice

# A kind, the name of its owner, and a name or an index.
_Node = tuple[str, str, str | int]
_LOGICAL_OPERATORS = ("and", "or")


class ReturnedValues(NamedTuple):
    """`fresh_sites` pairs operations with sites, and `members` externals with names.

    `counted` has those of `members` that can reach the key of a count.
    """

    fresh_sites: frozenset[tuple[str, int]]
    members: frozenset[tuple[str, str]]
    counted: frozenset[tuple[str, str]]


@memoize_analysis
def find_returned_values(slice_: Slice) -> ReturnedValues:
    """Return the values that can meet a root's field, or an equal value in the key of a count."""
    assert slice_.composition is not None
    operations = {operation.name: operation for operation in list_operations(slice_)}
    neighbors: dict[_Node, set[_Node]] = {}
    for operation in operations.values():
        for group in _ValueGroups(slice_, operation).iter_groups():
            for left, right in pairwise(group):
                neighbors.setdefault(left, set()).add(right)
                neighbors.setdefault(right, set()).add(left)
    root_fields = {
        _get_field_node(operations[name], field)
        for name in slice_.composition.root_operations
        for field in operations[name].input.fields
    }
    initial_columns = {
        ("column", name, column)
        for name, table in slice_.tables.items()
        for column in table.columns
        if table.initial != "absent"
    }
    fresh_sites, members = set[tuple[str, int]](), set[tuple[str, str]]()
    counted = set[tuple[str, str]]()
    for source in (node for node in neighbors if node[0] in ("fresh", "result")):
        reached = [source]
        for node in reached:
            reached += neighbors[node].difference(reached)
        _, owner, member = source
        is_named = not root_fields.isdisjoint(reached)
        if isinstance(member, int):
            fresh_sites.update([(owner, member)] * is_named)
            continue
        is_counted = any(node[0] == "counter" for node in reached)
        has_other_source = slice_.externals[owner].idempotency == "read_only" or any(
            node[0] == "result" or node in initial_columns for node in reached[1:]
        )
        if is_named or (is_counted and has_other_source):
            members.add((owner, member))
            counted.update([(owner, member)] * (is_counted and owner not in INTERNAL_TARGETS))
    return ReturnedValues(frozenset(fresh_sites), frozenset(members), frozenset(counted))


def _get_field_node(operation: Operation, name: str) -> _Node:
    if operation.poll is not None:
        return "column", operation.poll.table, name
    return ("topic", operation.topic, name) if operation.topic else ("field", operation.name, name)


class _ValueGroups:
    """Yields the nodes that one operation copies into each other, compares, or uses as one key."""

    def __init__(self, slice_: Slice, operation: Operation) -> None:
        self._slice, self._operation = slice_, operation
        self._steps = list(iter_steps(operation.steps))

    def iter_groups(self) -> Iterator[list[_Node]]:
        composition, poll = self._slice.composition, self._operation.poll
        assert composition is not None
        yield from self._iter_count_groups(composition.start_counts.get(self._operation.name, ()))
        if poll is not None and poll.where is not None:
            yield from self._iter_comparisons((poll.where,), poll.table)
        for step in self._steps:
            table = getattr(step, "table", "")
            for node, expression in self._iter_assignments(step):
                yield [node, *self._iter_nodes(expression, table)]
            yield from self._iter_comparisons(get_expressions(step), table)
            yield from self._iter_count_groups(getattr(step, "counts", ()))

    def _iter_count_groups(self, counts: Iterable[Count]) -> Iterator[list[_Node]]:
        for count in counts:
            for index, part in enumerate(count.key):
                yield [("counter", count.flow, index), *self._iter_nodes(part, "")]
            yield from self._iter_comparisons(iter_count_expressions((count,)), "")

    def _iter_comparisons(
        self, expressions: Iterable[Expression], table: str
    ) -> Iterator[list[_Node]]:
        for node in iter_nodes(expressions):
            if isinstance(node, Binary) and node.operator not in _LOGICAL_OPERATORS:
                yield [*self._iter_nodes(node.left, table), *self._iter_nodes(node.right, table)]

    def _iter_assignments(self, step: Step) -> Iterator[tuple[_Node, Expression]]:
        if isinstance(step, TableStatement | PrefixRead):
            table = self._slice.tables[step.table]
            pairs = list(zip(table.key, get_key(step), strict=False))
            pairs += iter_assignments(step, table) if isinstance(step, Write) else ()
            yield from ((("column", step.table, name), value) for name, value in pairs)
        elif isinstance(step, Publish):
            yield from ((("topic", step.topic, name), v) for name, v in step.values.items())
        elif isinstance(step, Let):
            yield from ((("binding", self._operation.name, n), v) for n, v in step.bindings)
        elif isinstance(step, Lock):
            yield from ((("lock", step.name, i), part) for i, part in enumerate(step.key))
        elif isinstance(step, Return):
            yield from ((("reply", self._operation.name, n), v) for n, v in step.values.items())
        elif isinstance(step, Call) and step.calls_operation:
            yield from ((("field", step.target, name), v) for name, v in step.values.items())
        elif isinstance(step, Call | Lookup):
            owner = f"{step.target} with {len(step.key)} parts"
            yield from ((("key", owner, index), part) for index, part in enumerate(step.key))

    def _iter_nodes(self, expression: Expression, table: str) -> Iterator[_Node]:
        """Only an operand can hold a string, since no operator gives one."""
        match expression:
            case InputField(name):
                yield _get_field_node(self._operation, name)
            case RowColumn(name):
                yield "column", table, name
            case Binding(name):
                yield "binding", self._operation.name, name
            case Fresh(site):
                yield "fresh", self._operation.name, site
            case BindingMember(binding, member):
                for step in (s for s in self._steps if getattr(s, "binding", None) == binding):
                    if isinstance(step, Read):
                        yield "column", step.table, member
                    elif isinstance(step, Call | Lookup) and member != OUTCOME_MEMBER:
                        is_reply = isinstance(step, Call) and step.calls_operation
                        yield "reply" if is_reply else "result", step.target, member
