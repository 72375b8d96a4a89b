"""Keys of `routing` and `ordering` that need not keep equal inputs on one member or partition."""

from collections.abc import Iterator

from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Delete, Insert, Update, Write, iter_steps
from retrycheck.model.type_channels import collect_partial_fields
from retrycheck.schema.facts import FactValue, KeyFields, format_fact_path
from retrycheck.slices.slices import Slice


def find_nullable_field(operation: Operation, key: FactValue | None) -> str | None:
    """Return a field of `key` that can be `null` or absent. A broker may put it anywhere then."""
    if not isinstance(key, KeyFields):
        return None
    fields = collect_nullable_fields(operation) | collect_partial_fields(operation)
    return min(fields.intersection(key.key), default=None)


def find_mutable_column(slice_: Slice, operation: Operation, key: FactValue | None) -> str | None:
    """Return a column of a poller's `key` in which two attempts for one row can differ."""
    if operation.poll is None or not isinstance(key, KeyFields):
        return None
    table, columns = operation.poll.table, set(key.key).difference(operation.input.identity)
    writes = [
        step
        for member in (slice_.operation, *slice_.peers)
        for step in iter_steps(member.steps)
        if isinstance(step, Write) and step.table == table
    ]
    is_replaceable = {Insert, Delete} <= set(map(type, writes))
    if not is_replaceable and table not in slice_.foreign_written_tables:
        columns &= {name for step in writes for name in _iter_updated_columns(step)}
    return min(columns, default=None)


def _iter_updated_columns(step: Write) -> Iterator[str]:
    if isinstance(step, Update):
        yield from step.assignments
    elif isinstance(step, Insert) and step.on_conflict == "update":
        yield from step.values if step.assignments is None else step.assignments


def explain_ignored_key(slice_: Slice, operation: Operation) -> str | None:
    """Say which declared key of `operation` the may semantics ignores, and what settles it."""
    paths = (("operations", operation.name, "routing"), ("topics", operation.topic, "ordering"))
    for fact in (fact for fact in slice_.facts if fact.path in paths):
        if field := find_nullable_field(operation, fact.value):
            is_partial = field in collect_partial_fields(operation)
            cause = "is not in every type of message" if is_partial else "can be null"
            return (
                f"No proof uses {format_fact_path(fact.path)}, because {field} {cause}. "
                "Use a key that every input has."
            )
        if column := find_mutable_column(slice_, operation, fact.value):
            return (
                f"No proof uses {format_fact_path(fact.path)}, because {column} can change while "
                "an attempt runs. Route by the key of the row."
            )
    return None
