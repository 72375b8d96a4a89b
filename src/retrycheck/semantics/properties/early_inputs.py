"""Which inputs an input can overtake, and through which tables.

An input of a subscriber, or of an operation that a subscriber or a compensation calls through any
chain of calls, is *early* for a table if both hold. A caller with `early_inputs: excluded` ends
such a chain, unless the callee declares that fact itself. A chain can pass a job that an operation
only inserts. It can also start at a caller that acts on a row whose writer reaches the callee's
tables by a message.

1. After one other input has written that table, it does one of these:
   - It writes a row that the other input inserted, or moves a column that the other input changed
     to a third value. That column has a list type, is a string that gets literals, or is an
     integer that the operation compares with a field by `==` or `!=`, such as a version.
   - It does work that it does not do first, and the other input has inserted a row into a table
     that this operation reads, updates or deletes from, has changed a tested column that this input
     does not write (for a call or a publish, also a `bool` or `int` column that it writes), or has
     deleted a row of a table that this operation only reads. This does not apply if only the other
     operation publishes the message, once that write has committed.
2. Running first, it returns, and never *handles* being early: by `abandoned`, by `rejected` (unless
   a subscriber or a compensation that calls it then only returns) after a test of a table
   that the other writes, by a write to that table or to
   one that the other operation tests (apart from a shared inbox, and from an update of columns that
   no peer names), or by a step that it does not execute after the other input.

The other input belongs to a peer that is neither a poller nor an operation that this one continues,
or to the operation itself unless the facts run the two one by one and in order. If they only start
them in order, the verdict is unknown. Its `bookkeeping` writes count only in a table that this
operation only reads.
"""

import math
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.continuations import find_continuations, map_effect_times
from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.footprints import compute_footprint
from retrycheck.analysis.statuses import list_column_values
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    InputField,
    RowColumn,
    iter_nodes,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
    map_steps,
)
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.traces import Semantics
from retrycheck.semantics.bounds.cell_plans import CellPlanner
from retrycheck.semantics.bounds.cell_runs import Cell
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.runtime import Condition, resolve_facts
from retrycheck.semantics.properties.shared_work import is_joined_with
from retrycheck.slices.slices import Slice


class AwaitedTable(NamedTuple):
    """`handling_steps` handle an input that comes first, as a tombstone does.

    With `enables_work`, any work counts that a new row enables, and not only a write of that row.
    The same holds for a change of one of `tested_columns` if the input executes none of the steps
    that it maps to, and with `has_delete` for a deletion. The input can move each of
    `status_columns` to a third value. A change of one of `consumable_columns` enables a call or a
    publish even if the input takes it back.
    """

    handling_steps: frozenset[int]
    enables_work: bool
    has_delete: bool
    tested_columns: dict[str, set[int]]
    status_columns: tuple[str, ...]
    consumable_columns: tuple[str, ...]


def map_awaited_tables(slice_: Slice, other: Operation) -> dict[str, AwaitedTable]:
    """Return the tables through which an input of `other` can make one of the operation early."""
    operation = slice_.operation
    own_tables = compute_footprint(operation).accessed_tables
    is_related = not own_tables.isdisjoint(compute_footprint(other).written_tables)
    if not (is_related and _can_overtake(slice_, other)):
        return {}
    planner = CellPlanner(slice_)
    own, uses = planner.uses[operation.name], planner.uses[other.name]
    statements = [
        step
        for step in uses.steps
        if isinstance(step, TableStatement | PrefixRead)
        if other.name != operation.name or not uses.has_private_rows(step.table)
    ]
    read_tables = {step.table for step in statements if step.binding is not None}
    read_tables &= get_data_flow(other).deciding_tables
    inboxes = {step.table for step in uses.writes if _is_inbox_insert(other, step)}
    written_tables = {step.table for step in own.writes}
    awaited_tables = {
        s.table for s in own.steps if isinstance(s, Read | PrefixRead | Update | Delete)
    }
    handling_steps = {
        step.index
        for step in own.steps
        if isinstance(step, Return) and is_handling_return(slice_, step)
        if not _is_unrelated_exit(operation, step, {write.table for write in uses.writes})
    } | {
        step.index
        for step in own.writes
        if step.table in read_tables
        if step.table not in inboxes or not _is_inbox_insert(operation, step)
    }
    unseen = _collect_unseen_updates(slice_, other)
    tables: dict[str, AwaitedTable] = {}
    for name in sorted({cell.table for cell in own.tested_cells}):
        writes = [
            step
            for step in statements
            if isinstance(step, Write) and step.table == name
            if not step.bookkeeping or name not in written_tables
        ]
        late = [step for step in writes if not _precedes_message(slice_, other, step)]
        updated = {Cell(name, column) for step in late for column in get_updates(step)}
        table = AwaitedTable(
            frozenset(
                handling_steps.union(s.index for s in own.writes if s.table == name) - unseen
            ),
            name in awaited_tables and any(isinstance(step, Insert) for step in late),
            name not in written_tables and any(isinstance(step, Delete) for step in late),
            {
                cell.column: {
                    step.index for step in own.list_writes(cell) if cell.column in get_updates(step)
                }
                for cell in own.tested_cells
                if cell in updated and cell.column
            },
            _list_status_columns(slice_, name, writes) if name in written_tables else (),
            tuple(
                cell.column
                for cell in own.tested_cells
                if cell in updated and cell.column
                if slice_.tables[name].columns[cell.column].kind in ("bool", "int")
            ),
        )
        if any(table[1:]) or (name in written_tables and Insert in map(type, writes)):
            tables[name] = table
    return tables


def _is_unrelated_exit(operation: Operation, step: Return, tables: set[str]) -> bool:
    """Tell whether conditions decide `step`, and none of them depends on one of `tables`."""
    flow = get_data_flow(operation)
    handlers = (getattr(each, "on_error", None) or () for each in flow.steps)
    return (
        bool(flow.list_conditions(step))
        and tables.isdisjoint(map(get_step_target, flow.list_dependencies(step)))
        and not any(step in iter_steps(handler) for handler in handlers)
    )


def _can_overtake(slice_: Slice, other: Operation) -> bool:
    # A subscriber that only finishes a `final_state` can get an early input of another sender.
    tables = {name: replace(table, final_state=()) for name, table in slice_.tables.items()}
    continuations = find_continuations(other, (slice_.operation, *slice_.peers), tables)
    is_independent = other.poll is None and slice_.operation.name not in continuations
    return is_independent and not is_joined_with(slice_, other)


def list_overtaken_writes(slice_: Slice, other: Operation) -> list[Write]:
    """Return the writes of `other` that an early input can precede, without shared bookkeeping."""
    written_tables = compute_footprint(slice_.operation).written_tables
    return [
        step
        for step in (iter_steps(other.steps) if _can_overtake(slice_, other) else ())
        if isinstance(step, Write) and not (step.bookkeeping and step.table in written_tables)
        if not _precedes_message(slice_, other, step)
    ]


def _collect_unseen_updates(slice_: Slice, other: Operation) -> set[int]:
    """Return the operation's updates of columns that neither `other` nor any peer names."""
    names = {column for step in iter_steps(other.steps) for column in get_updates(step)}
    names.update(*map(_collect_read_names, (other, *slice_.peers)))
    updates = (step for step in iter_steps(slice_.operation.steps) if isinstance(step, Update))
    return {step.index for step in updates if names.isdisjoint(step.assignments)}


@memoize_by_identity(256)
def _collect_read_names(operation: Operation) -> set[str]:
    names = set[str]()
    expressions = [each for step in iter_steps(operation.steps) for each in get_expressions(step)]
    expressions += [operation.poll.where] if operation.poll and operation.poll.where else []
    for node in iter_nodes(expressions):
        if isinstance(node, RowColumn) or (isinstance(node, InputField) and operation.poll):
            names.add(node.name)
        elif isinstance(node, BindingMember):
            names.add(node.member)
    return names


def convert_sending_pollers(slice_: Slice) -> Slice | None:
    """Return `slice_` with a request for each poller whose write an input can overtake, if any.

    That is a write after a send, or an insert. The updates that precede such a poller's first send
    do nothing, since no reply precedes them.
    """
    tables = {cell.table for cell in CellPlanner(slice_).uses[slice_.operation.name].tested_cells}

    def convert_poller(peer: Operation) -> Operation:
        if peer.poll is None:
            return peer
        steps, times = list(iter_steps(peer.steps)), map_effect_times(peer)
        sends = (times[step.index] for step in steps if isinstance(step, Call | Publish))
        start = min(sends, default=math.inf)
        is_independent = peer.name not in slice_.continuations
        if not any(
            times[step.index] > start or (is_independent and isinstance(step, Insert))
            for step in steps
            if isinstance(step, Write) and step.table in tables
        ):
            return peer

        def clear_update(step: Step) -> Step:
            is_earlier = isinstance(step, Update) and times[step.index] <= start
            return replace(step, where=None, assignments={}) if is_earlier else step

        return replace(peer, poll=None, steps=map_steps(peer.steps, clear_update))

    peers = tuple(map(convert_poller, slice_.peers))
    return None if peers == slice_.peers else replace(slice_, peers=peers, continuations=())


def collect_unfollowed_steps(slice_: Slice) -> frozenset[int]:
    """Return the writes and sends of the operation whose effect no operation of `slice_` gets.

    Such a step may only report that an input is early, as an alert does. A request that tells
    its caller by a status may also record that refusal in any table.
    """
    operations = (slice_.operation, *slice_.peers)
    topics = {operation.topic for operation in operations}
    tables = {operation.poll.table for operation in operations if operation.poll} | {
        step.table
        for operation in operations
        for step in iter_steps(operation.steps)
        if isinstance(step, Read | PrefixRead | Update | Delete)
        or (isinstance(step, Insert) and operation is not slice_.operation)
    }
    steps = list(iter_steps(slice_.operation.steps))
    has_status = slice_.operation.kind == "request" and any(
        isinstance(s, Return) and s.status != "ok" for s in steps
    )
    return frozenset(
        step.index
        for step in steps
        if isinstance(step, Call)
        or (isinstance(step, Publish) and step.topic not in topics)
        or (isinstance(step, Write) and step.table not in tables and not has_status)
    )


def is_handling_return(slice_: Slice, step: Return) -> bool:
    return step.abandoned or (step.rejected and step.status not in slice_.ignored_rejections)


def _is_inbox_insert(operation: Operation, step: Write) -> bool:
    """Tell whether `step` only records the identity of an input of `operation`."""
    has_identity = set(map(InputField, operation.input.identity)) <= set(step.key)
    return isinstance(step, Insert) and step.on_conflict != "update" and has_identity


def _precedes_message(slice_: Slice, publisher: Operation, write: Write) -> bool:
    """Tell whether the operation's messages come from `publisher`, once `write` has committed."""
    topic = slice_.operation.topic
    sends = [s for s in iter_steps(publisher.steps) if isinstance(s, Publish) and s.topic == topic]
    if topic is None or not sends:
        return False
    sources, times = slice_.topic_sources[topic], map_effect_times(publisher)
    source_count = len(sources.outboxes) + sources.has_direct_publisher
    is_ordered = all(times[send.index] >= times[write.index] for send in sends)
    is_only_source = source_count <= len({send.outbox for send in sends})
    return is_ordered and is_only_source and not sources.has_other_publisher


def _list_status_columns(slice_: Slice, table: str, writes: list[Write]) -> tuple[str, ...]:
    """Return the columns that `writes` update and that are a status or a version.

    A version is an integer that the operation compares with a field by `==` or `!=`.
    """
    expressions = (e for step in iter_steps(slice_.operation.steps) for e in get_expressions(step))
    comparisons = [
        list(iter_subexpressions(node))
        for node in iter_nodes(expressions)
        if isinstance(node, Binary) and node.operator in ("==", "!=")
    ]
    versions = {
        node.name if isinstance(node, RowColumn) else node.member
        for nodes in comparisons
        if InputField in map(type, nodes)
        for node in nodes
        if isinstance(node, RowColumn | BindingMember)
    }
    operations, declaration = (slice_.operation, *slice_.peers), slice_.tables[table]
    return tuple(
        name
        for name, type_ in declaration.columns.items()
        if type_.kind == "list"
        or (type_.kind == "int" and name in versions)
        or (type_.kind == "string" and list_column_values(operations, table, declaration, name))
        if any(name in get_updates(step) for step in writes)
    )


def find_order_condition(slice_: Slice, semantics: Semantics) -> Condition:
    """Return the condition under which two inputs of the operation run one by one, in order."""
    name = slice_.operation.name
    runtime = resolve_facts(slice_, semantics)[name]
    order, member = runtime.ordering.condition, runtime.shares_member[name]
    is_serial = runtime.ordering.blocks_after_failure and runtime.member_limit == 1
    return None if order is None or member is None or not is_serial else (*order, *member)
