"""The continuations of an operation: the pollers and subscribers that finish its work."""

from collections.abc import Collection, Mapping, Set

from retrycheck.analysis.commutation import can_commute, can_end_unfinished, collect_accesses
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import Constant, RowColumn, iter_subexpressions
from retrycheck.model.steps import (
    Call,
    Lookup,
    PrefixRead,
    Publish,
    Step,
    TableStatement,
    Transaction,
    Update,
    Write,
    iter_steps,
)
from retrycheck.schema.identity_memo import memoize_by_identity


def find_continuations(
    operation: Operation, service_operations: Collection[Operation], tables: Mapping[str, Table]
) -> list[str]:
    """Return the sorted names of the other operations that `operation` feeds, transitively."""
    final_tables = {name for name, table in tables.items() if table.final_state}
    found, pending = {operation.name}, [operation]
    while pending:
        source = pending.pop()
        for other in service_operations:
            if other.name not in found and _is_continued_by(source, other, final_tables):
                found.add(other.name)
                pending.append(other)
    found.remove(operation.name)
    can_matter = found and _can_order_matter(operation, found, service_operations, tables)
    return sorted(found) if can_matter else []


def _can_order_matter(
    source: Operation,
    names: Set[str],
    operations: Collection[Operation],
    tables: Mapping[str, Table],
) -> bool:
    """Subscribers cannot notice an overtaking if they commute with all that `source` can affect."""
    consumers = [other for other in operations if other.name in names]
    written_tables = {step.table for step in iter_steps(source.steps) if isinstance(step, Write)}
    if any(other.poll for other in consumers) or any(tables[n].final_state for n in written_tables):
        return True
    if any(can_end_unfinished(operation, tables) for operation in (source, *consumers)):
        return True
    own = collect_accesses(source, tables)
    others = [collect_accesses(other, tables) for other in operations if other.name != source.name]
    affected = own.union(*(accesses for accesses in others if not can_commute(own, accesses)))
    return not all(can_commute(affected, collect_accesses(other, tables)) for other in consumers)


def _is_continued_by(source: Operation, consumer: Operation, final_tables: Set[str]) -> bool:
    """A subscriber must be able to overtake a write that it needs, or to finish a written row."""
    feeding_steps = list_feeding_steps(source, consumer)
    if consumer.poll is not None or not feeding_steps:
        return bool(feeding_steps)
    own, other = (
        {step.table for step in iter_steps(operation.steps) if isinstance(step, Write)}
        for operation in (source, consumer)
    )
    if own & other & final_tables:
        return True
    tables = {
        step.table
        for step in iter_steps(consumer.steps)
        if isinstance(step, TableStatement | PrefixRead)
    }
    externals = {step.target for step in iter_steps(consumer.steps) if isinstance(step, Lookup)}
    times = map_effect_times(source)
    first_send_time = min(times[step.index] for step in feeding_steps)
    return any(
        (isinstance(step, Write) and step.table in tables)
        or (isinstance(step, Call) and step.target in externals)
        for step in iter_steps(source.steps)
        if times[step.index] > first_send_time
    )


def map_effect_times(operation: Operation) -> dict[int, float]:
    """Order the steps by when others can see them, which for a buffered one is at its commit."""
    times = {step.index: float(step.index) for step in iter_steps(operation.steps)}
    for transaction in (s for s in iter_steps(operation.steps) if isinstance(s, Transaction)):
        steps = list(iter_steps(transaction.steps))
        for step in steps:
            if isinstance(step, Write) or (isinstance(step, Publish) and step.outbox):
                times[step.index] = steps[-1].index + 0.5
    return times


def list_feeding_steps(source: Operation, consumer: Operation) -> list[Step]:
    """Return the steps of `source` that can give `consumer` an input, or that name its rows."""
    steps = iter_steps(source.steps)
    if (poll := consumer.poll) is None:
        return [
            step for step in steps if isinstance(step, Publish) and step.topic == consumer.topic
        ]
    columns = collect_polled_columns(consumer)
    writes = [step for step in steps if isinstance(step, Write) and step.table == poll.table]
    if writes and does_same_job(source, consumer):
        return list(writes)
    return [s for s in writes if not isinstance(s, Update) or not columns.isdisjoint(s.assignments)]


def collect_polled_columns(poller: Operation) -> set[str]:
    """Return the columns whose change can start or end an input of `poller`."""
    nodes = iter_subexpressions(poller.poll.where) if poller.poll and poller.poll.where else ()
    return {node.name for node in nodes if isinstance(node, RowColumn)}.union(poller.input.identity)


def does_same_job(operation: Operation, poller: Operation) -> bool:
    """Return whether the two have work with one label, or set a polled column to one literal."""
    assert poller.poll is not None
    own, other = (_collect_marks(each.steps, poller.poll.table) for each in (operation, poller))
    return not own.isdisjoint(other)


@memoize_by_identity(256)
def _collect_marks(steps: tuple[Step, ...], table: str) -> set[object]:
    marks: set[object] = set()
    for step in iter_steps(steps):
        if isinstance(step, Write | Publish | Call) and not step.bookkeeping:
            values = {**getattr(step, "values", {}), **(getattr(step, "assignments", None) or {})}
            literals = {(name, repr(v)) for name, v in values.items() if isinstance(v, Constant)}
            target = (
                step.table
                if isinstance(step, Write)
                else step.topic
                if isinstance(step, Publish)
                else step.target
            )
            marks.add((type(step), target, frozenset(values), frozenset(literals)))
            marks.update(literals if isinstance(step, Update) and target == table else ())
    return marks
