"""Compensating receivers that undo a call that was not applied, or miss one that was."""

import itertools
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import AccessAnalysis, CellWrite, can_overlap
from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import can_reach_end, is_send
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.remote_marks import bind_marked_row
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.reread_amounts import analyze_operation
from retrycheck.model.expressions import BindingMember
from retrycheck.model.steps import (
    Call,
    Fail,
    Publish,
    Read,
    Step,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relayed_topics
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


class _Callee(NamedTuple):
    """`origins` maps each field of the operation `target` to fields of the first caller.

    `tested_services` has the services and `tested_tables` the tables that decide a call on the way.
    """

    target: str
    origins: dict[str, set[str]]
    tested_services: frozenset[str] = frozenset()
    tested_tables: frozenset[tuple[str, str]] = frozenset()


def iter_blind_compensations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    for forward, compensation in _iter_callee_pairs(relations, profile, name):
        callee = relations.profiles[get_service_name(forward.target)]
        applied, undone = (analyze_operation(callee, e.target) for e in (forward, compensation))
        identity = profile.service.operations[name].input.identity
        for call, table in _iter_unrecorded_calls(relations, applied, undone.flow):
            reason = (
                f"{forward.target} calls {call.target} before it commits the row of {table} that "
                f"{compensation.target} needs. After a crash in between, that call is not undone. "
                "Commit the row before the call, or undo the call whatever the row holds."
            )
            yield Hazard(name, "undoes_own_work", compensation.target, reason)
        for step in (s for s in undone.flow.steps if isinstance(s, Write) and not s.bookkeeping):
            fields = undone.flow.collect_fields(step.key)
            is_own_row = _collect_origins(compensation, fields).issuperset(identity)
            if any(_is_blind(write, applied, is_own_row) for write in undone.iter_writes(step)):
                reason = (
                    f"After a timeout of {forward.target}, {compensation.target} changes "
                    f"{step.table} whether or not that call was applied. Let {forward.target} "
                    f"store a row under its identity, and let {compensation.target} change "
                    f"{step.table} only if it finds that row, and otherwise leave a tombstone."
                )
                yield Hazard(name, "undoes_own_work", compensation.target, reason)


def _iter_unrecorded_calls(
    relations: Relations, forward: AccessAnalysis, compensation: DataFlow
) -> Iterator[tuple[Call, str]]:
    """Yield each call of `forward` that `compensation` skips until a later write of a table."""
    flow, times = forward.flow, map_effect_times(forward.operation)
    calls, undoing = (
        _list_provider_calls(relations, data_flow) for data_flow in (flow, compensation)
    )
    for call in calls if undoing else ():
        writes = [s for s in flow.steps if isinstance(s, Write) and flow.can_both_run(s, call)]
        for table in sorted({write.table for write in writes if times[write.index] > call.index}):
            tests: list[Step] = [
                s for s in compensation.steps if isinstance(s, Read | Write) and s.table == table
            ]
            marks = [w for w in writes if w.table == table and times[w.index] < call.index]
            if marks:
                known = bind_marked_row(compensation, tests, marks[-1])
                reached = collect_reached_steps(compensation, known)
                steps = (s for s in compensation.steps if s in undoing or isinstance(s, Fail))
                is_skipped = not any(step.index in reached for step in steps)
            else:
                is_skipped = all(
                    any(compensation.depends_on(step, test) for test in tests) for step in undoing
                )
            if is_skipped:
                yield call, table


def _list_provider_calls(relations: Relations, flow: DataFlow) -> list[Call]:
    calls = (step for step in flow.steps if isinstance(step, Call) and not step.calls_operation)
    return [call for call in calls if can_do_work(call, relations.externals)]


def _collect_origins(callee: _Callee, fields: Iterable[str]) -> set[str]:
    return {origin for field in fields for origin in callee.origins.get(field, ())}


def _list_receivers(relations: Relations, send: Publish | Call) -> list[str]:
    if isinstance(send, Call):
        return [send.target]
    topics = list_relayed_topics(relations, send.topic)
    return [name for topic in topics for name in list_subscribers(relations, topic)]


def _list_callees(relations: Relations, caller: DataFlow, start: Publish | Call) -> list[_Callee]:
    """Return the receivers of `start`, and each operation that they call at any depth."""
    origins = {field: {*caller.collect_fields([value])} for field, value in start.values.items()}
    callees = [_Callee(name, origins) for name in _list_receivers(relations, start)]
    for callee in callees:
        service = get_service_name(callee.target)
        flow = relations.profiles[service].get_data_flow(callee.target)
        calls = [step for step in flow.steps if isinstance(step, Call) and step.calls_operation]
        for call in (c for c in calls if all(c.target != each.target for each in callees)):
            origins = {
                field: _collect_origins(callee, flow.collect_fields([value]))
                for field, value in call.values.items()
            }
            tests = flow.list_dependencies(call)
            services = callee.tested_services.union(
                get_service_name(each.target) for each in calls if each in tests
            )
            tables = callee.tested_tables.union(
                (service, test.table) for test in tests if isinstance(test, Read | Write)
            )
            callees.append(_Callee(call.target, origins, services, tables))
    return callees


def _iter_callee_pairs(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[tuple[_Callee, _Callee]]:
    """Yield two operations of one service that a call and its compensation reach.

    A facade that asks that service first, or tests a table of the forward call, is exempt.
    """
    for pair in _iter_call_pairs(profile, name):
        flow = profile.get_data_flow(name)
        forwards, compensations = (_list_callees(relations, flow, call) for call in pair)
        services = {callee.target: get_service_name(callee.target) for callee in forwards}
        written_tables = {
            (service, table)
            for target, service in services.items()
            for table in relations.profiles[service].footprints[target].written_tables
        }
        for forward, compensation in itertools.product(forwards, compensations):
            if (
                forward.target != compensation.target
                and services[forward.target] == get_service_name(compensation.target)
                and compensation.tested_services.isdisjoint(services.values())
                and compensation.tested_tables.isdisjoint(written_tables)
            ):
                yield forward, compensation


def _iter_call_pairs(profile: ServiceProfile, name: str) -> Iterator[tuple[Call, Publish | Call]]:
    """Yield each call of an operation, and a send that undoes it after a timeout."""
    steps = profile.footprints[name].steps
    for step in filter(is_send, steps):
        for forward in map(steps.__getitem__, step.compensates):
            if (
                isinstance(forward, Call)
                and forward.calls_operation
                and forward.target != get_step_target(step)
                and can_follow_timeout(profile.get_data_flow(name), forward, step)
            ):
                yield forward, step


def can_follow_timeout(flow: DataFlow, forward: Call, compensation: Step) -> bool:
    if forward.on_timeout is None:
        return False
    if compensation in iter_steps(forward.on_timeout):
        return True
    outcome = BindingMember(forward.binding or "", "outcome")
    reached = collect_reached_steps(flow, {outcome: "timeout"}, forward)
    return can_reach_end(forward.on_timeout) and compensation.index in reached


def _is_blind(write: CellWrite, forward: AccessAnalysis, is_own_row: bool) -> bool:
    """Tell whether `write` reverts a cell of `forward`, and tests no record of that request.

    With `is_own_row`, no other input has the row, so only an increment can do harm.
    """
    cells = [cell_write.cell for cell_write in forward.accesses.writes]
    row = write.cell.table, write.cell.key
    records = write.compared | {
        cell
        for cell in write.tested
        if (cell.table, cell.key) != row or (is_own_row and cell != write.cell)
    }
    return (
        write.kind in ("increment", *["set"] * (not is_own_row))
        and any(can_overlap(write.cell, cell) for cell in cells)
        and not any(can_overlap(record, cell) for record in records for cell in cells)
    )
