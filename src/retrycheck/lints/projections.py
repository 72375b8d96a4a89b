"""Writes that store what a read returned in another cell of the same entity, as a cache does.

Two such attempts can commit in the opposite order of their reads. That takes a third input, which
changes the source between the reads, so no search of two inputs sees it.

A lock, a member, a version check, or one `snapshot` or `serializable` transaction excludes it.
`for_update` on a copy that may be absent does not, nor does a lock after a snapshot of MySQL.
"""

import functools
from collections import defaultdict
from collections.abc import Hashable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import (
    AccessAnalysis,
    Cell,
    CellWrite,
    get_assignments,
    order_write,
)
from retrycheck.analysis.data_flows import EXISTENCE, DataFlow, Use, is_marked_as_work
from retrycheck.analysis.footprints import Footprint, get_key
from retrycheck.analysis.locks import describe_lock
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite, is_forwarder
from retrycheck.model.declarations import External
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.steps import (
    Call,
    Delete,
    If,
    Insert,
    PrefixRead,
    Publish,
    Read,
    Step,
    Transaction,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name


class Projection(NamedTuple):
    """`work` makes `write`, which overwrites a cell according to `cell` as `reader` returned it.

    The table of `cell` has no service if it is an external.
    """

    reader: Step
    cell: Cell
    work: Write | Call | Publish
    write: CellWrite


def can_project(footprint: Footprint) -> bool:
    """Tell whether a read precedes a write or a publish, or the operation sends anything."""
    reads = (s for s in footprint.steps if isinstance(s, Read | PrefixRead | Call) and s.binding)
    start = next((read.index for read in reads), len(footprint.steps))
    return bool(footprint.sends) or any(
        isinstance(step, Write | Publish) and not step.bookkeeping
        for step in footprint.steps[start:]
    )


def iter_projections(
    analysis: AccessAnalysis, externals: Mapping[str, External]
) -> Iterator[Projection]:
    """A condition counts if its branches store different literals in one cell."""
    flow = analysis.flow
    works = [s for s in flow.steps if isinstance(s, Write | Call) and is_marked_as_work(s)]
    for work in works:
        values = _get_stored_values(flow.steps, work)
        uses = flow.collect_uses(values.values())
        has_literal = isinstance(work, Insert) or any(type(v) is Constant for v in values.values())
        alternatives = [
            other
            for other in works
            if has_literal
            and other is not work
            and isinstance(other, Write)
            and isinstance(work, Write)
            if (other.table, other.key) == (work.table, work.key)
            if not flow.can_both_run(other, work)
            if isinstance(other, Delete) or get_assignments(other) != values
        ]
        deciding = flow.collect_uses(
            branch.condition
            for branch in (flow.list_dependencies(work) if alternatives else ())
            if isinstance(branch, If)
            and any(
                _is_within(work, branch) != _is_within(alternative, branch)
                for alternative in alternatives
            )
        )
        for use in sorted(uses | deciding):
            reader = flow.steps[use.step_index]
            answers = list_answers(analysis, reader, use.member, externals)
            cells = analysis.list_cells(use) or answers
            if isinstance(work, Write):
                row = analysis.create_cell(work, EXISTENCE)
                cells = [_remove_other_arguments(c, row) if c in answers else c for c in cells]
                cells = [cell for cell in cells if _is_same_entity(cell, row)]
            if not cells or is_isolated(analysis, reader, work):
                continue
            for write in sorted(analysis.iter_writes(work, reader.index + 1), key=order_write):
                value = values.get(write.cell.column)
                is_stored = (
                    write.value is None and use in uses
                    if isinstance(work, Call)
                    else use in uses
                    if write.kind == "insert" and not get_assignments(work)
                    else value is not None and use in flow.collect_uses([value])
                )
                is_chosen = use in deciding and _has_other_literal(analysis, write, alternatives)
                if (is_stored or is_chosen) and not _has_version_guard(analysis, work, write, use):
                    for cell in cells:
                        is_source = cell.column or is_chosen or isinstance(reader, PrefixRead)
                        is_same = _is_same_entity(cell, write.cell) and (
                            None not in cell.key or _has_same_key(analysis, reader, work)
                        )
                        is_own_row = cell.table == write.cell.table and write.cell.column in (
                            EXISTENCE,
                            cell.column,
                        )
                        if is_source and is_same and not is_own_row:
                            yield Projection(reader, cell, work, write)


def iter_sent_projections(chains: Chains, name: str) -> Iterator[Projection]:
    """Yield each publish of a column that a subscriber stores, with that subscriber's write.

    The write has the locks of the publish, which alone can keep the messages in the order of their
    reads. `published_copies.py` judges the order of delivery.
    """
    first = chains.get_first_invocation(name)
    analysis, flow = first.analysis, first.analysis.flow
    for publish in (s for s in flow.steps if isinstance(s, Publish) and not s.bookkeeping):
        sources = [
            (InputField(field), reader, cell)
            for field, value in publish.values.items()
            for reader, cell in iter_sent_cells(analysis, publish, value)
            if cell.column and None not in cell.key and not _holds_row(analysis, publish, cell)
        ]
        fields = sorted({field.name for field, _, _ in sources})
        select = functools.partial(_select_subscribers, chains.relations, fields)
        subscribers = (
            chains.list_invocations(first, [publish], frozenset(), select) if fields else []
        )
        for stored, (_, _, write, target) in (
            w for s in subscribers for w in _iter_stores(chains, s)
        ):
            for field, reader, cell in sources:
                if stored == field and _is_same_entity(cell, target):
                    locks = frozenset(analysis.collect_locks(publish))
                    yield Projection(
                        reader, cell, publish, write._replace(cell=target, locks=locks)
                    )


def _iter_stores(
    chains: Chains, subscriber: Invocation
) -> Iterator[tuple[InputField, InvocationWrite]]:
    """Yield each field that `subscriber` or a callee stores without a version, and that write."""
    analysis = subscriber.analysis
    fields = {name: InputField(name) for name in analysis.operation.input.fields}
    receivers: list[tuple[Invocation, Mapping[str, Expression]]] = [(subscriber, fields)]
    for call in analysis.flow.steps:
        if isinstance(call, Call) and call.calls_operation and not call.bookkeeping:
            callees = chains.list_invocations(subscriber, [call], frozenset(), True)
            receivers += ((callee, call.values) for callee in callees)
    for invocation, values in receivers:
        for store in invocation.iter_writes():
            _, step, write, _ = store
            field = values.get(write.value.name) if isinstance(write.value, InputField) else None
            if (
                isinstance(field, InputField)
                and not step.bookkeeping
                and not _has_version_guard(invocation.analysis, step, write, None)
            ):
                yield field, store


def _select_subscribers(relations: Relations, fields: list[str], topic: str) -> list[str]:
    groups = _group_storing_subscribers(relations, topic)
    return sorted({name for field in (None, *fields) for name in groups.get(field, ())})


@derive_relation()
def _classify_stores(
    relations: Relations, name: str
) -> Mapping[None, set[tuple[str | None, Hashable]]]:
    """Return each field that the subscriber `name` stores, or `None` if it forwards, with a class.

    The stores of one class have keys of one form, and no literal of a message can skip them. Only
    inputs of their own service can write their tables. Any other store has the class `name`.
    """
    chains, profile = Chains(relations), relations.profiles[get_service_name(name)]
    first = chains.get_first_invocation(name)
    classes: set[tuple[str | None, Hashable]] = {(None, name)} if is_forwarder(first) else set()
    for field, (invocation, step, _, cell) in _iter_stores(chains, first):
        comparisons = invocation.get_condition(step).iter_comparisons()
        is_plain = (
            invocation is first
            and None not in cell.key
            and all(isinstance(part, Constant | InputField) for part in step.key)
            and not any(type(subjects[0]) is InputField for subjects in comparisons if subjects)
            and not any(
                profile.footprints[w].is_request for w, _ in profile.table_writers[step.table]
            )
        )
        key = tuple(part if isinstance(part, InputField) else None for part in cell.key)
        classes.add((field.name, key if is_plain else name))
    return {None: classes}


@derive_relation(level=1)
def _group_storing_subscribers(relations: Relations, topic: str) -> Mapping[str | None, set[str]]:
    """Return by field the subscribers that stand for its stores, and by `None` the forwarders.

    Two stores of one class give the same hazard, unless the input that changes the source also
    writes one of them. It cannot write those of two services, so the first two stand for the rest.
    """
    groups, services = defaultdict[str | None, set[str]](set), defaultdict[Hashable, set[str]](set)
    for name in sorted(relations.subscribers.get(topic, ())):
        for field, store_class in _classify_stores(relations, name)[None]:
            if len(known := services[field, store_class]) < 2:
                known.add(get_service_name(name))
            if get_service_name(name) in known:
                groups[field].add(name)
    return dict(groups)


def iter_sent_cells(
    analysis: AccessAnalysis, publish: Publish | Call, value: Expression
) -> Iterator[tuple[Step, Cell]]:
    """Yield each cell from which `value` is read or in which it is stored, after that step."""
    flow = analysis.flow
    for use in sorted(flow.collect_uses([value])):
        yield from ((flow.steps[use.step_index], cell) for cell in analysis.list_cells(use))
    for step in () if isinstance(flow.resolve_binding(value), Constant) else flow.steps:
        if isinstance(step, Write) and not step.bookkeeping:
            for column, stored in get_assignments(step).items():
                if stored == value and flow.can_both_run(step, publish):
                    yield step, analysis.create_cell(step, column)


def _holds_row(analysis: AccessAnalysis, publish: Publish, cell: Cell) -> bool:
    """Tell whether the transaction of `publish` writes the row of `cell`, and so locks it."""
    return any(
        isinstance(step, Write)
        and analysis.create_cell(step, cell.column) == cell
        and analysis.flow.share_transaction(step, publish)
        and (publish.outbox is not None or step.index < publish.index)
        for step in analysis.flow.steps
    )


def _get_stored_values(steps: tuple[Step, ...], work: Write | Call) -> dict[str, Expression]:
    """An insert overwrites a row that an earlier step deletes."""
    is_replacement = isinstance(work, Insert) and any(
        isinstance(step, Delete) and (step.table, step.key) == (work.table, work.key)
        for step in steps[: work.index]
    )
    if isinstance(work, Call) or (isinstance(work, Insert) and is_replacement):
        return work.values
    return get_assignments(work)


def _is_within(step: Step, branch: If) -> bool:
    return any(each is step for each in iter_steps(branch.then_steps))


def list_answers(
    analysis: AccessAnalysis, reader: Step, member: str, externals: Mapping[str, External]
) -> list[Cell]:
    """Return a cell that stands for the answer of a `read_only` external, keyed by the question."""
    is_question = isinstance(reader, Call) and not reader.calls_operation and not reader.bookkeeping
    if not is_question or externals[get_step_target(reader)].idempotency != "read_only":
        return []
    key = tuple(map(analysis.flow.resolve_value, get_expressions(reader)))
    return [Cell(get_step_target(reader), key, member)] if key else []


def _remove_other_arguments(answer: Cell, row: Cell) -> Cell:
    """A question about the entity of `row` can have further fields, such as a tenant."""
    key = tuple(part for part in answer.key if isinstance(part, InputField) and part in row.key)
    return answer._replace(key=key) if key and None not in answer.key else answer


def _has_same_key(analysis: AccessAnalysis, reader: Step, work: Step) -> bool:
    """Compare keys that come from rows. No other check can tell whether a lock has such a key."""
    keys = [set(map(analysis.flow.resolve_binding, get_key(step))) for step in (reader, work)]
    is_locked = any(None in lock.key for lock in analysis.collect_locks(reader, work))
    is_same = all(isinstance(part, Constant) for part in keys[0] ^ keys[1])
    return bool(keys[0] & keys[1]) and is_same and not is_locked


def _is_same_entity(source: Cell, target: Cell) -> bool:
    """Tell whether all inputs that write `target` read the same `source`."""
    parts = {part for part in source.key if not isinstance(part, Constant)}
    return parts <= set(target.key) and (
        bool(parts) or all(type(p) is Constant for p in target.key)
    )


def has_early_snapshot(flow: DataFlow, reader: Step) -> bool:
    """Tell whether `reader` sees a snapshot of MySQL from before a wait for a lock."""
    for transaction in (step for step in flow.steps if isinstance(step, Transaction)):
        steps = list(iter_steps(transaction.steps))
        if transaction.isolation == "mysql_repeatable_read" and reader in steps:
            plain = [s for s in steps if isinstance(s, Read | PrefixRead) and not describe_lock(s)]
            return reader in plain and any(
                describe_lock(step) and plain[0].index < step.index < reader.index for step in steps
            )
    return False


def _has_version_guard(
    analysis: AccessAnalysis, work: Write | Call, write: CellWrite, use: Use | None
) -> bool:
    """Tell whether `write` tests a column that it assigns, and so can ignore an older value.

    A test that only skips an unchanged value of the read `use` cannot. An increment needs none.
    """
    values = get_assignments(work) if isinstance(work, Write) else {}

    def is_version(cell: Cell) -> bool:
        if cell.column == write.cell.column:
            return cell not in write.compared and not isinstance(write.value, Constant)
        sources = analysis.flow.collect_uses([values[cell.column]] if values else [])
        is_copied = use is not None and any(s.step_index == use.step_index for s in sources)
        return not (is_copied and cell in write.compared)

    return write.kind in ("increment", "append") or any(
        cell.column
        and cell.table == write.cell.table
        and cell.column in write.columns
        and is_version(cell)
        for cell in write.tested
    )


def _has_other_literal(analysis: AccessAnalysis, write: CellWrite, others: list[Write]) -> bool:
    return (isinstance(write.value, Constant) or write.kind == "insert") and any(
        (other.cell.column == EXISTENCE and other.kind == "set")
        or (other.cell == write.cell and other.value != write.value)
        for step in others
        for other in analysis.iter_writes(step)
    )


def is_isolated(analysis: AccessAnalysis, reader: Step, work: Write | Call) -> bool:
    """Tell whether one transaction has both steps, and makes a contender wait or abort.

    A snapshot aborts it. It waits for a write that has matched the source or the target before.
    """
    if isinstance(work, Call) or not isinstance(reader, Read | PrefixRead) or reader.lagging:
        return False
    if has_early_snapshot(analysis.flow, reader):
        return False
    for transaction in (step for step in analysis.flow.steps if isinstance(step, Transaction)):
        steps = list(iter_steps(transaction.steps))
        if steps and steps[0].index <= reader.index and work.index <= steps[-1].index:
            rows = {(reader.table, get_key(reader)), (work.table, work.key)}
            return transaction.isolation in ("snapshot", "serializable") or any(
                isinstance(step, Write)
                and step.index < reader.index
                and (step.table, step.key) in rows
                and analysis.flow.depends_on(work, step)
                for step in steps
            )
    return False
