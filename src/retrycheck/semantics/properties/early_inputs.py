"""Which inputs an input can overtake, and through which tables (docs/semantics.md)."""

from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import BindingMember, RowColumn
from retrycheck.model.steps import (
    Insert,
    PrefixRead,
    Publish,
    Return,
    TableStatement,
    Write,
    iter_steps,
)
from retrycheck.plan.continuations import find_continuations, map_effect_times
from retrycheck.plan.nullability import iter_null_tests
from retrycheck.plan.slices import Slice
from retrycheck.schema.traces import Semantics
from retrycheck.semantics.bounds.cell_plans import CellPlanner
from retrycheck.semantics.bounds.cell_runs import Cell
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.runtime import Condition, resolve_facts


class AwaitedTable(NamedTuple):
    """`handling_steps` handle an input that finds no row, as a tombstone does.

    With `enables_work`, any work counts that a new row enables, and not only a write of that row.
    The same holds for a change of one of `flag_columns` that the input leaves as it is.
    """

    handling_steps: frozenset[int]
    enables_work: bool = False
    flag_columns: tuple[str, ...] = ()


def map_awaited_tables(slice_: Slice, other: Operation) -> dict[str, AwaitedTable]:
    """Return the tables through which an input of `other` can make one of the operation early."""
    operation = slice_.operation
    is_continued = operation.name in find_continuations(other, (operation, *slice_.peers))
    if other.poll is not None or is_continued:
        return {}
    planner = CellPlanner(slice_)
    uses = planner.uses[other.name]
    statements = [
        step
        for step in uses.steps
        if isinstance(step, TableStatement | PrefixRead)
        if other.name != operation.name or not uses.has_private_rows(step.table)
    ]
    read_tables = {step.table for step in statements if step.binding is not None}
    own_steps = list(iter_steps(operation.steps))
    own_tables = {step.table for step in own_steps if isinstance(step, TableStatement | PrefixRead)}
    marked = {s.index for s in own_steps if isinstance(s, Return) and (s.rejected or s.abandoned)}
    tables: dict[str, AwaitedTable] = {}
    for step in statements:
        if not isinstance(step, Write) or step.bookkeeping or step.table not in own_tables:
            continue
        moves_status = get_updates(step).keys() & set(list_status_columns(slice_, step.table))
        can_be_late = not _precedes_message(slice_, other, step)
        flags = {
            column
            for column in (get_updates(step) if can_be_late else ())
            if Cell(step.table, column) in planner.uses[operation.name].tested_cells
            if _is_flag(slice_, step.table, column)
        }
        if isinstance(step, Insert) or moves_status or flags:
            names = read_tables | {step.table}
            writes = (s.index for s in own_steps if isinstance(s, Write) and s.table in names)
            known = tables.get(step.table, AwaitedTable(frozenset(marked.union(writes))))
            tables[step.table] = known._replace(
                enables_work=known.enables_work or (isinstance(step, Insert) and can_be_late),
                flag_columns=tuple(sorted(flags.union(known.flag_columns))),
            )
    return dict(sorted(tables.items()))


def _is_flag(slice_: Slice, table: str, column: str) -> bool:
    """Tell whether `column` has a list or Boolean type, or the operation tests it for `null`."""
    return slice_.tables[table].columns[column].kind in ("list", "bool") or any(
        operand == RowColumn(column)
        or (isinstance(operand, BindingMember) and operand.member == column)
        for _, operand in iter_null_tests(slice_.operation)
    )


def _precedes_message(slice_: Slice, publisher: Operation, write: Write) -> bool:
    """Tell whether the operation's messages come from `publisher`, once `write` has committed."""
    topic = slice_.operation.topic
    sends = [s for s in iter_steps(publisher.steps) if isinstance(s, Publish) and s.topic == topic]
    if topic is None or not sends:
        return False
    sources, times = slice_.topic_sources[topic], map_effect_times(publisher)
    source_count = len(sources.outboxes) + sources.has_direct_publisher
    is_ordered = all(times[send.index] >= times[write.index] for send in sends)
    return is_ordered and source_count <= len({send.outbox for send in sends})


def list_status_columns(slice_: Slice, table: str) -> list[str]:
    """Return the columns of `table` that have a list type."""
    return [name for name, type_ in slice_.tables[table].columns.items() if type_.kind == "list"]


def find_order_condition(slice_: Slice, semantics: Semantics) -> Condition:
    """Return the condition under which two inputs of the operation run one by one, in order."""
    name = slice_.operation.name
    runtime = resolve_facts(slice_, semantics)[name]
    order, member = runtime.ordering.condition, runtime.shares_member[name]
    is_serial = runtime.ordering.blocks_after_failure and runtime.member_limit == 1
    return None if order is None or member is None or not is_serial else (*order, *member)
