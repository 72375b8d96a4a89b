"""Find the writes and publishes whose effect no step can see.

A publish with `fresh()` among its values never repeats, so its message is not stored. Nor is the
row of an insert, if the table has no read, poller, condition or `retention`, and all its writes are
inserts that append or have `fresh()` in their key. No statement can meet such a row.

Any other table without those observers is *unobserved* if no write of it has `where` or `as`, and
each is an upsert that always changes its row, or a write that cannot conflict and that no
monitor counts. Its rows then only make steps wait or abort, and without `on_error` an abort is a
crash. If the goal observes the end of faults, no value of the table may be `null`. Race freedom and
serialization observe every table.
"""

from collections import defaultdict
from collections.abc import Container

from retrycheck.analysis.footprints import Column
from retrycheck.analysis.nullability import collect_null_tested_columns, collect_nullable_fields
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import (
    Insert,
    PrefixRead,
    Publish,
    Step,
    TableStatement,
    Write,
    iter_steps,
)
from retrycheck.schema.goals import StepReference
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.checks import Checks, list_operations
from retrycheck.slices.slices import Slice

_Access = tuple[Operation, Write]


def find_inert_steps(slice_: Slice) -> frozenset[StepReference]:
    """Return the inserts whose row no other statement meets, and publishes that cannot repeat."""
    steps: list[tuple[Operation, Step]] = [
        (operation, step)
        for operation in list_operations(slice_)
        for step in iter_steps(operation.steps)
        if isinstance(step, Publish) and any(isinstance(v, Fresh) for v in step.values.values())
    ]
    for name, accesses in _map_unread_tables(slice_).items():
        is_unique = slice_.tables[name].unique
        if all(isinstance(s, Insert) and (not is_unique or _has_fresh_key(s)) for _, s in accesses):
            steps += accesses
    return frozenset(StepReference(operation.name, step.index) for operation, step in steps)


def find_unobserved_tables(
    slice_: Slice, checks: Checks, changing_steps: Container[StepReference]
) -> frozenset[str]:
    """Return the tables whose rows decide only whether a write waits or aborts."""
    if checks.monitor in ("race_freedom", "serialization"):
        return frozenset()

    def is_unobserved(operation: Operation, step: Write) -> bool:
        if step.binding is not None or step.where is not None:
            return False
        is_upsert = isinstance(step, Insert) and step.on_conflict == "update"
        if is_upsert and StepReference(operation.name, step.index) in changing_steps:
            return True
        is_peer = operation.name not in checks.monitored_operations and not checks.compares_totals
        is_uncounted = is_peer or checks.monitor == "invariants"
        return is_uncounted and (not isinstance(step, Insert) or step.on_conflict != "fail")

    steps = (step for each in list_operations(slice_) for step in iter_steps(each.steps))
    if any(getattr(step, "on_error", None) is not None for step in steps):
        return frozenset()  # An abort would be more than a crash.
    return frozenset(
        name
        for name, accesses in _map_unread_tables(slice_).items()
        if all(is_unobserved(*access) for access in accesses)
        if not checks.has_recovery or _has_no_null(slice_, name, accesses)
    )


def _map_unread_tables(slice_: Slice) -> dict[str, list[_Access]]:
    """Return the writes of each table that no read, poller, condition or retention concerns."""
    accesses = defaultdict[str, list[_Access]](list)
    read_tables = {name for name, table in slice_.tables.items() if _has_observers(table)}
    for operation in list_operations(slice_):
        read_tables.update([operation.poll.table] if operation.poll else [])
        for step in iter_steps(operation.steps):
            if isinstance(step, Write):
                accesses[step.table].append((operation, step))
            elif isinstance(step, TableStatement | PrefixRead):
                read_tables.add(step.table)
    return {name: each for name, each in accesses.items() if name not in read_tables}


def _has_observers(table: Table) -> bool:
    return bool(table.invariant or table.transitions or table.final_state or table.retention)


def _has_fresh_key(step: Insert) -> bool:
    return any(isinstance(part, Fresh) for part in step.key)


def _has_no_null(slice_: Slice, name: str, accesses: list[_Access]) -> bool:
    """Return whether no update can fail on `null`, which it would do again on every retry."""
    table, null_tested = slice_.tables[name], collect_null_tested_columns(list_operations(slice_))

    def is_defined(node: Expression, operation: Operation) -> bool:
        if isinstance(node, InputField):
            return node.name not in collect_nullable_fields(operation)
        return isinstance(node, Binary | RowColumn) or (
            isinstance(node, Constant) and node.value is not None
        )

    return all(
        not type_.optional
        and None not in (*type_.literals, *table.initial_values.get(column, ()))
        and Column(name, column) not in null_tested
        for column, type_ in table.columns.items()
    ) and all(
        isinstance(step, Insert)
        and step.values.keys() == table.columns.keys()
        and all(
            is_defined(node, operation)
            for node in iter_nodes((*step.values.values(), *get_updates(step).values()))
        )
        for operation, step in accesses
    )
