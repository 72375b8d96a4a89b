"""Conditional changes of a status that miss after another operation has ended that status."""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import Cell, can_overlap
from retrycheck.analysis.data_flows import EXISTENCE, is_marked_as_work
from retrycheck.analysis.preconditions import OTHER_VALUE, Subject
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite
from retrycheck.lints.effects import is_irreversible
from retrycheck.lints.handoffs import list_writers
from retrycheck.model.expressions import Binding, BindingMember, Constant, Exists, Expression
from retrycheck.model.steps import Delete, Read, Step, Update
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_source_channels
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar


class StatusConflict(NamedTuple):
    """Both writes can follow `status`. After `change`, of another operation, `transition` misses.

    It can also overwrite a status for which that operation has done further work. That operation
    tells `status` from the value of `transition`, so it relies on their order.
    """

    transition: InvocationWrite
    change: InvocationWrite
    status: Constant


def list_status_conflicts(chains: Chains, name: str) -> list[StatusConflict]:
    """Return the conflicts whose `transition` is a write of the operation `name`."""
    profile = chains.relations.profiles[get_service_name(name)]
    footprint = profile.footprints[name]
    tables = footprint.written_tables
    if not any(len(list_writers(profile, table)) > 1 for table in tables):
        return []
    return [
        conflict
        for write in chains.list_writes(name)
        if isinstance(write.step, Update | Delete) and write.value and write.step.table in tables
        for conflict in _iter_conflicts(chains, profile, write)
    ]


def admits_status(invocation: Invocation, step: Step, cell: Cell, status: Constant | None) -> bool:
    """Tell whether `step` can take effect while `cell` holds `status`."""
    values: dict[Subject, Constant | None] = {cell._replace(column=EXISTENCE): Constant(True)}
    values[cell] = status
    return invocation.get_condition(step).admits_values(values)


def list_enabled_steps(write: InvocationWrite, status: Constant, other: Constant) -> list[Step]:
    """Return the steps of the operation of `write` that `status` admits, and `other` does not."""
    admitted, others = (_collect_admitted_steps(write, value) for value in (status, other))
    return [write.invocation.analysis.flow.steps[index] for index in sorted(admitted - others)]


def _collect_admitted_steps(write: InvocationWrite, status: Constant) -> set[int]:
    invocation, cell = write.invocation, write.write.cell
    if (indexes := invocation.preconditions.memo.get((cell, status))) is None:
        steps = invocation.analysis.flow.steps
        indexes = {step.index for step in steps if admits_status(invocation, step, cell, status)}
        invocation.preconditions.memo[cell, status] = indexes
    return indexes


def list_reactions(conflict: StatusConflict, first_index: int = 0) -> list[Step]:
    """Return the steps that run only if the statements from `first_index` follow the contender."""
    transition, change, status = conflict
    analysis, cell = transition.invocation.analysis, transition.write.cell
    steps = analysis.flow.steps[first_index:]

    def collect_steps(value: Scalar) -> set[int]:
        known: dict[Expression, Scalar] = {
            Binding(transition.step.binding or ""): value == status.value
        }
        for read in (step for step in steps if isinstance(step, Read)):
            if read.binding and analysis.create_cell(read, cell.column) == cell:
                known[Exists(read.binding)] = bool(cell.column) or value
                known[BindingMember(read.binding, cell.column)] = value
        return collect_reached_steps(analysis.flow, known)

    assert change.value is not None
    indexes = collect_steps(change.value.value) - collect_steps(status.value)
    return [step for step in steps if step.index in indexes]


def has_handler(conflict: StatusConflict, first_index: int = 0) -> bool:
    """Tell whether work from `first_index` on, which can undo work, reacts to the contender."""
    transition, change, status = conflict
    assert change.value is not None
    steps = list_reactions(conflict, first_index)
    steps += list_enabled_steps(transition, change.value, status)
    return any(step.index >= first_index and is_marked_as_work(step) for step in steps)


def interrupts_claim(chains: Chains, first: Invocation, conflict: StatusConflict) -> bool:
    """Tell whether the contender only sets a status, both before and after the claim of `first`.

    It then names the work in progress as a state that it may end, and nothing rests on that.
    """
    _, change, status = conflict
    steps = filter(is_marked_as_work, change.invocation.analysis.flow.steps)
    return all(step is change.step for step in steps) and any(
        _can_follow(change, earlier)
        for claim in chains.list_writes(first.name)
        if can_overlap(claim.cell, change.cell) and claim.value == status
        for earlier in list_admitted_statuses(chains, claim)
    )


def is_requeue(chains: Chains, conflict: StatusConflict) -> bool:
    """Tell whether a worker takes the contender's status up again, and nothing else can end it."""
    transition, change, status = conflict
    profile = chains.relations.profiles[get_service_name(change.invocation.name)]
    successors = [
        write
        for name in list_writers(profile, change.cell.table)
        for write in chains.list_writes(name)
        if can_overlap(write.cell, change.cell) and write.value != change.value
        if _can_follow(write, change.value)
    ]
    workers = {
        write.invocation.name
        for write in successors
        if write.value == status
        and (
            write.invocation.analysis.operation.poll
            or write.invocation.name == transition.invocation.name
        )
    }
    steps = (step for step in change.invocation.analysis.flow.steps if step is not change.step)
    return (
        bool(workers)
        and all(write.invocation.name in workers for write in successors)
        and not any(is_irreversible(chains.relations, change.invocation, step) for step in steps)
    )


def list_admitted_statuses(chains: Chains, write: InvocationWrite) -> list[Constant]:
    """Return the literals of the cell, other than that of `write`, with which it takes effect."""
    profile = chains.relations.profiles[get_service_name(write.invocation.name)]
    literals = profile.list_column_values(write.step.table, write.cell.column)
    tested = write.invocation.get_condition(write.step).iter_literals(write.write.cell)
    statuses = map(Constant, literals) if literals else dict.fromkeys(tested)
    return [status for status in statuses if status != write.value and _can_follow(write, status)]


def _can_follow(write: InvocationWrite, status: Constant | None) -> bool:
    return admits_status(write.invocation, write.step, write.write.cell, status)


def _iter_conflicts(
    chains: Chains, profile: ServiceProfile, transition: InvocationWrite
) -> Iterator[StatusConflict]:
    cell, name = transition.cell, transition.invocation.name
    statuses = list_admitted_statuses(chains, transition)
    own_values = {write.value for write in chains.list_writes(name) if write.cell == cell}
    for contender in list_writers(profile, cell.table) if statuses else ():
        stored = (
            write for write in chains.list_writes(contender) if write.cell.table == cell.table
        )
        writes = (_convert_delete(write, cell.column) for write in stored)
        changes = [write for write in writes if can_overlap(write.cell, cell)]
        # An operation that can store the same status records the same work, as a webhook does.
        if contender == name or (cell.column and any(c.value == transition.value for c in changes)):
            continue
        channel = profile.footprints[contender].input_channel
        sources = list_source_channels(chains.relations, channel)
        has_remote_sender = channel.is_topic and not any(c in profile.senders for c in sources)
        for change in changes:
            is_reply = bool(cell.column) and has_remote_sender and change.value in own_values
            if change.value is not None and not (is_reply or _accepts_change(transition, change)):
                conflicts = (StatusConflict(transition, change, status) for status in statuses)
                yield from filter(_relies_on_order, conflicts)


def _accepts_change(transition: InvocationWrite, change: InvocationWrite) -> bool:
    """A write that overwrites a status without naming it leaves the contender's work undone."""
    condition, cell = transition.invocation.get_condition(transition.step), transition.write.cell
    steps = (step for step in change.invocation.analysis.flow.steps if step is not change.step)
    is_named = change.value in list(condition.iter_literals(cell))
    is_tested = cell.column and any(cell in subjects for subjects in condition.iter_comparisons())
    # A condition on a field can make only some inputs miss.
    can_miss = is_tested and not is_named and condition.can_fail_after(cell, change.value)
    return (
        _can_follow(transition, change.value)
        and not can_miss
        and (is_named or not any(map(is_marked_as_work, steps)))
    )


def _convert_delete(change: InvocationWrite, column: str) -> InvocationWrite:
    """Return a delete as a write of `column` to a status that no step tests for."""
    if not (column and isinstance(change.step, Delete)):
        return change
    write = change.write._replace(cell=change.write.cell._replace(column=column), value=OTHER_VALUE)
    return change._replace(write=write, cell=change.cell._replace(column=column))


def _relies_on_order(conflict: StatusConflict) -> bool:
    """Two deletes leave the same state, so they conflict only by the contender's further work."""
    transition, change, status = conflict
    assert transition.value is not None
    if not _can_follow(change, status):
        return False
    if not change.cell.column:
        steps = list_enabled_steps(change, status, transition.value)
        return any(step is not change.step and is_marked_as_work(step) for step in steps)
    return not _can_follow(change, transition.value) or any(
        map(is_marked_as_work, list_enabled_steps(change, transition.value, status))
    )
