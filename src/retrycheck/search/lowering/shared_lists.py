"""The static conditions of `kernel/reductions/shared_lists.py`."""

from collections.abc import Hashable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Expression, Fresh, InputField
from retrycheck.model.steps import (
    Call,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    TableStatement,
    Write,
    iter_steps,
)
from retrycheck.semantics.bounds.call_results import list_result_members
from retrycheck.semantics.properties.checks import Checks, list_operations
from retrycheck.semantics.properties.provider_keys import resolve_aliases
from retrycheck.slices.slices import Slice


class _Access(NamedTuple):
    """An access to a cell that inputs can share. Cells of two resources are never the same."""

    resource: tuple[Hashable, ...]
    parts: Mapping[Hashable, Expression]


def can_share_lists(slice_: Slice) -> bool:
    """An input that names a row also brings results for calls, and a row for reads by prefix."""
    operations = list_operations(slice_)
    return (
        slice_.composition is None
        and slice_.bounds.inputs > 1
        and any(operation.poll for operation in operations)
        and not slice_.goal.joined
        and not any(isinstance(s, PrefixRead) for o in operations for s in iter_steps(o.steps))
        and not any(list_result_members(slice_).values())
    )


def find_always_continued(checks: Checks) -> set[str]:
    """Return the pollers whose input has a parent whenever a checked input has led to it.

    That needs every continuation to be followed, as in `Arrivals._is_followed`.
    """
    continuations = [consumer for consumer in checks.consumers.values() if consumer.is_continuation]
    if checks.monitor != "invariants" and not all(each.is_covered for each in continuations):
        return set()
    return {each.operation.name for each in continuations if each.operation.poll}


def map_entity_fields(slice_: Slice, checks: Checks) -> dict[str, list[str]]:
    """Return fields of operations such that two inputs which differ in one of them are independent.

    Each stands for a key column of a polled table. A peer that uses other rows is left out.
    """
    retentions = [table.retention for table in slice_.tables.values()]
    retentions += (external.retention for external in slice_.externals.values())
    if checks.monitor == "keeps_identity" or any(each is not None for each in retentions):
        return {}
    operations = list_operations(slice_)
    written = {s.table for o in operations for s in iter_steps(o.steps) if isinstance(s, Write)}
    accesses = {o.name: list(_iter_accesses(slice_, checks, o, written)) for o in operations}
    table = next(operation.poll.table for operation in operations if operation.poll)
    required = {slice_.operation.name, *checks.consumers}
    candidates = (
        _follow_column(accesses, ("table", table), position)
        for position in range(len(slice_.tables[table].key))
    )
    columns = [fields for fields in candidates if fields.keys() >= required]
    return {
        name: [fields[name] for fields in columns]
        for name in accesses
        if columns and all(name in fields for fields in columns)
    }


def _iter_accesses(
    slice_: Slice, checks: Checks, operation: Operation, written_tables: set[str]
) -> Iterator[_Access]:
    """An input that arises accesses the row or the message from which it gets its fields."""

    def create_access(
        resource: tuple[Hashable, ...], parts: tuple[Expression, ...] | Mapping[str, Expression]
    ) -> _Access:
        items = enumerate(parts) if isinstance(parts, tuple) else parts.items()
        return _Access(resource, {key: resolve_aliases(operation, part) for key, part in items})

    if (poll := operation.poll) is not None:
        key = tuple(map(InputField, slice_.tables[poll.table].key))
        yield create_access(("table", poll.table), key)
    elif operation.name in checks.consumers:
        fields = {name: InputField(name) for name in operation.input.fields}
        yield create_access(("topic", operation.topic), fields)
    consumed_topics = {consumer.operation.topic for consumer in checks.consumers.values()}
    polled_tables = {poll.table for c in checks.consumers.values() if (poll := c.operation.poll)}
    for step in iter_steps(operation.steps):
        is_unique = any(isinstance(part, Fresh) for part in getattr(step, "key", ()))
        if is_unique and getattr(step, "table", None) not in polled_tables:
            continue  # Another access could name it only by a value that is no input's field.
        if isinstance(step, TableStatement) and step.table in written_tables:
            yield create_access(("table", step.table), step.key)
        elif isinstance(step, Lock):
            yield create_access(("lock", step.name, len(step.key)), step.key)
        elif isinstance(step, Call) and step.calls_operation:
            yield create_access(("callee", step.target), step.values)
        elif isinstance(step, Call | Lookup) and step.key:
            yield create_access(("external", step.target, len(step.key)), step.key)
        elif isinstance(step, Publish) and step.topic in checks.tracked_topics:
            is_unique = any(isinstance(value, Fresh) for value in step.values.values())
            if step.topic in consumed_topics or not is_unique:
                yield create_access(("topic", step.topic), step.values)


def _follow_column(
    accesses: Mapping[str, list[_Access]], resource: tuple[Hashable, ...], position: Hashable
) -> dict[str, str]:
    """Return the field of each operation that is in all its accesses, at one position for each
    resource. The worklist only guesses those positions, and the last line checks them."""
    positions, fields, pending = {resource: position}, dict[str, InputField](), dict(accesses)
    while found := next(_iter_entity_fields(pending, positions), None):
        name, fields[found[0]] = found
        for access in pending.pop(name):
            for key, part in access.parts.items():
                if part == fields[name]:
                    positions.setdefault(access.resource, key)
    return {
        name: field.name
        for name, field in fields.items()
        if all(each.parts.get(positions.get(each.resource)) == field for each in accesses[name])
    }


def _iter_entity_fields(
    accesses: Mapping[str, list[_Access]], positions: Mapping[tuple[Hashable, ...], Hashable]
) -> Iterator[tuple[str, InputField]]:
    for name, operation_accesses in accesses.items():
        for access in operation_accesses:
            part = access.parts.get(positions.get(access.resource))
            if isinstance(part, InputField):
                yield name, part
