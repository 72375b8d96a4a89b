"""The members of results of calls that can equal another value, where that makes a difference.

Any other member is generated: it equals nothing else, and no initial row has it in its key.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from retrycheck.analysis.footprints import Column
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    Call,
    Insert,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    get_expressions,
    iter_steps,
)
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.bounds.memo import memoize_analysis
from retrycheck.semantics.bounds.returned_values import find_returned_values
from retrycheck.semantics.execution.flatten import OUTCOME_MEMBER
from retrycheck.semantics.execution.providers import runs_callee
from retrycheck.slices.slices import INTERNAL_TARGETS, Slice


class ResultMember(NamedTuple):
    target: str
    name: str


# A column, or a name or a member of a binding in the operation with that name.
_Location = Column | tuple[str, Expression]


@memoize_analysis
def list_result_members(slice_: Slice) -> dict[str, list[tuple[int, str]]]:
    """Return the sorted pairs of a call's step index and a member, for each operation.

    A repeat binds the result that another step stored, so all calls of a target have the same.
    """
    operations = (slice_.operation, *slice_.peers)
    returned = find_returned_values(slice_).members if slice_.composition else ()
    members = sorted({*_ResultFlows(slice_, operations).collect_inspected_members(), *returned})
    return {
        operation.name: [
            (step.index, name)
            for step in iter_steps(operation.steps)
            for target, name in members
            if isinstance(step, Call) and step.target == target
        ]
        for operation in operations
    }


def list_shareable_members(slice_: Slice) -> list[ResultMember]:
    """Return the members that identify something, although two calls may share them, sorted."""

    def is_shareable(member: ResultMember) -> bool:
        if member.target in slice_.callees:
            return member.name in slice_.callees[member.target].shareable_values
        is_declared = member.name in slice_.externals[member.target].unique_results
        return not is_declared and member.target not in INTERNAL_TARGETS

    operations = (slice_.operation, *slice_.peers)
    steps = (step for operation in operations for step in iter_steps(operation.steps))
    if not any(isinstance(step, Call | Lookup) and step.binding for step in steps):
        return []
    members = _ResultFlows(slice_, operations).collect_identifying_members()
    return sorted(filter(is_shareable, members))


def list_consumers(slice_: Slice) -> list[str]:
    """Return the pollers and continuations. Their inputs arise, so they share their results.

    If roots can name results, all do, since each can name one of the same input's retries.
    """
    operations = (slice_.operation, *slice_.peers)
    if slice_.composition is not None and find_returned_values(slice_).members:
        return [operation.name for operation in operations]
    return [
        operation.name
        for operation in operations
        if operation.poll or operation.name in slice_.continuations
    ]


def can_repeat_values(slice_: Slice, target: str) -> bool:
    """Tell whether two applied calls of `target` can return the same value."""
    if target in slice_.callees:
        return slice_.callees[target].has_shared_values
    return target in slice_.externals and slice_.externals[target].idempotency == "read_only"


def iter_result_inserts(
    operation: Operation, call: Call, members: Iterable[str]
) -> Iterator[Insert]:
    """Yield the inserts whose key has one of `members`, and otherwise only fields and literals."""
    results = {BindingMember(call.binding or "", name) for name in members}
    for step in iter_steps(operation.steps):
        if isinstance(step, Insert):
            others = {
                expression
                for expression in step.key
                if not isinstance(expression, InputField | Constant)
            }
            if others and others <= results:
                yield step


class _ResultFlows:
    """Over-approximates where members can flow, whatever the order and conditions of steps."""

    def __init__(self, slice_: Slice, operations: Sequence[Operation]) -> None:
        self._slice = slice_
        self._operations = operations
        self._steps = [(each, step) for each in operations for step in iter_steps(each.steps)]
        self._members = defaultdict[_Location, set[ResultMember]](set)
        targets = defaultdict[tuple[str, str | None], list[str]](list)
        for operation, step in self._steps:
            if isinstance(step, Call | Lookup) and not runs_callee(slice_, step.target):
                targets[operation.name, step.binding].append(step.target)
        for operation, _, node in self._iter_nodes():
            if isinstance(node, BindingMember) and node.member != OUTCOME_MEMBER:
                bound_targets = targets.get((operation.name, node.binding), ())
                if members := {ResultMember(target, node.member) for target in bound_targets}:
                    self._members[operation.name, node] = members
        self._has_members = bool(self._members)
        flows = (
            [flow for each in self._steps for flow in self._iter_flows(*each)]
            if self._has_members
            else []
        )
        while added := [(s, t) for s, t in flows if self._members[s] - self._members[t]]:
            for source, destination in added:
                self._members[destination] |= self._members[source]

    def collect_inspected_members(self) -> set[ResultMember]:
        if not self._has_members:
            return set()
        inspected = set[ResultMember]()
        for operation, step, node in self._iter_nodes():
            if isinstance(node, Binary) and Constant(None) not in (node.left, node.right):
                inspected.update(
                    *(self._find_members(operation, step, e) for e in (node.left, node.right))
                )
        keys = defaultdict[tuple[object, ...], list[tuple[Step, set[ResultMember]]]](list)
        for operation, step in self._steps:
            for position, expression in self._iter_key_parts(step):
                keys[position].append((step, self._find_members(operation, step, expression)))
        for position, uses in keys.items():
            members = set[ResultMember]().union(*(each for _, each in uses))
            repeatable = {
                member for member in members if can_repeat_values(self._slice, member.target)
            }
            inspected |= members if self._can_meet_other_value(position, uses) else repeatable
        return inspected

    def collect_identifying_members(self) -> set[ResultMember]:
        """Return those in a key, in an identity, or on both sides of a comparison."""
        members = set[ResultMember]()
        if not self._has_members:
            return members
        for operation, step, node in self._iter_nodes():
            if isinstance(node, Binary) and node.operator in ("==", "!="):
                sides = (self._find_members(operation, step, e) for e in (node.left, node.right))
                members |= set.intersection(*sides)
        for operation, step in self._steps:
            if isinstance(step, Call) and step.calls_operation:
                identity = self._slice.callees[step.target].input.identity
                parts = [step.values[name] for name in identity]
            else:
                parts = [part for _, part in self._iter_key_parts(step)]
            for part in (*parts, *(p for count in getattr(step, "counts", ()) for p in count.key)):
                members |= self._find_members(operation, step, part)
        start_counts = self._slice.composition.start_counts if self._slice.composition else {}
        for operation in self._operations:
            for part in (p for count in start_counts.get(operation.name, ()) for p in count.key):
                members |= self._find_members(operation, Return(0, "ok"), part)
        return members

    def _can_meet_other_value(
        self, position: tuple[object, ...], uses: list[tuple[Step, set[ResultMember]]]
    ) -> bool:
        """Tell whether a value that no other call returns can name what something else names.

        Keys of providers and identities that have different sources are assumed to differ.
        """
        if position[0] not in ("table", "lock"):
            return False
        has_other_key = any(not members for _, members in uses)
        is_inserted = any(isinstance(step, Insert) for step, members in uses if members)
        if position[0] == "lock" or not is_inserted:
            return has_other_key or position[0] == "table"
        return has_other_key and self._slice.tables[str(position[1])].initial != "present"

    def _iter_key_parts(self, step: Step) -> Iterator[tuple[tuple[object, ...], Expression]]:
        if isinstance(step, TableStatement | PrefixRead):
            key = step.prefix if isinstance(step, PrefixRead) else step.key
            yield from (
                (("table", step.table, index), expression) for index, expression in enumerate(key)
            )
        elif isinstance(step, Lock):
            yield from (
                (("lock", step.name, index), expression)
                for index, expression in enumerate(step.key)
            )
        elif isinstance(step, Publish):
            identity = self._slice.topics[step.topic].identity
            yield from ((("topic", step.topic), step.values[name]) for name in identity)
        elif isinstance(step, Call | Lookup):
            is_request = isinstance(step, Call) and step.calls_operation
            parts = step.values.values() if isinstance(step, Call) and is_request else step.key
            yield from ((("call", step.target), part) for part in parts)

    def _iter_nodes(self) -> Iterator[tuple[Operation, Step, Expression]]:
        for operation, step in self._steps:
            for expression in get_expressions(step):
                yield from ((operation, step, node) for node in iter_subexpressions(expression))
        for operation, table, condition in self._iter_row_conditions():
            reader = Read(0, table, ())  # It tells whose columns the condition names.
            yield from ((operation, reader, node) for node in iter_subexpressions(condition))

    def _iter_row_conditions(self) -> Iterator[tuple[Operation, str, Expression]]:
        for operation in self._operations:
            if (poll := operation.poll) is not None:
                conditions = filter(None, (poll.where, poll.abandoned))
                yield from ((operation, poll.table, condition) for condition in conditions)
        for name, table in self._slice.tables.items():
            assertions = (*table.invariant, *table.final_state)
            yield from ((self._slice.operation, name, assertion) for assertion in assertions)

    def _find_members(
        self, operation: Operation, step: Step, value: Expression
    ) -> set[ResultMember]:
        return self._members.get(_locate_value(operation, step, value), set())

    def _iter_flows(
        self, operation: Operation, step: Step
    ) -> Iterator[tuple[_Location, _Location]]:
        """Yield pairs of a source and a destination."""
        if isinstance(step, Let):
            for name, value in step.bindings:
                yield _locate_value(operation, step, value), (operation.name, Binding(name))
        elif isinstance(step, Publish):
            for each in self._operations:
                for name, value in step.values.items() if each.topic == step.topic else ():
                    yield _locate_value(operation, step, value), (each.name, InputField(name))
        elif isinstance(step, Call) and runs_callee(self._slice, step.target):
            for name, value in step.values.items():
                yield _locate_value(operation, step, value), (step.target, InputField(name))
            for callee, end in self._steps:
                values = end.values if isinstance(end, Return) else {}
                for name, value in values.items() if callee.name == step.target else ():
                    member = BindingMember(step.binding or "", name)
                    yield _locate_value(callee, end, value), (operation.name, member)
        elif isinstance(step, TableStatement):
            table = self._slice.tables[step.table]
            assignments = [*get_updates(step).items()]
            if isinstance(step, Insert):
                assignments += (*step.values.items(), *zip(table.key, step.key, strict=True))
            for name, value in assignments:
                yield _locate_value(operation, step, value), Column(step.table, name)
            for name in (*table.key, *table.columns) if isinstance(step, Read) else ():
                member = BindingMember(step.binding or "", name)
                yield Column(step.table, name), (operation.name, member)


def _locate_value(operation: Operation, step: Step, value: Expression) -> _Location:
    if isinstance(value, RowColumn) and isinstance(step, TableStatement | PrefixRead):
        return Column(step.table, value.name)
    if isinstance(value, InputField) and operation.poll is not None:
        return Column(operation.poll.table, value.name)
    return operation.name, value
