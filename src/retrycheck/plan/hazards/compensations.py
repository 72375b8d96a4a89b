"""Compensating callees that change a shared row whether or not the forward call was applied."""

from collections.abc import Iterator

from retrycheck.model.expressions import BindingMember
from retrycheck.model.steps import Call, Write, iter_steps
from retrycheck.plan.data_flows import DataFlow
from retrycheck.plan.footprints import can_reach_end
from retrycheck.plan.hazards.cell_accesses import AccessAnalysis, CellWrite, can_overlap
from retrycheck.plan.hazards.reread_amounts import analyze_operation
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.index import Relations
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.plan.reachability import collect_reached_steps
from retrycheck.schema.requirements import get_service_name


def iter_blind_compensations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    for forward, compensation in _iter_call_pairs(profile, name):
        callee = relations.profiles[get_service_name(forward.target)]
        applied, undone = (analyze_operation(callee, e.target) for e in (forward, compensation))
        identity = profile.service.operations[name].input.identity
        for step in (s for s in undone.flow.steps if isinstance(s, Write) and not s.bookkeeping):
            fields = undone.flow.collect_fields(step.key)
            arguments = (value for field, value in compensation.values.items() if field in fields)
            is_own_row = profile.get_data_flow(name).collect_fields(arguments).issuperset(identity)
            if any(_is_blind(each, applied, is_own_row) for each in undone.iter_writes(step)):
                reason = (
                    f"After a timeout of {forward.target}, {compensation.target} changes "
                    f"{step.table} whether or not that call was applied. Let {forward.target} "
                    f"store a row under its identity, and let {compensation.target} change "
                    f"{step.table} only if it finds that row, and otherwise leave a tombstone."
                )
                yield Hazard(name, "undoes_own_work", compensation.target, reason)


def _iter_call_pairs(profile: ServiceProfile, name: str) -> Iterator[tuple[Call, Call]]:
    """Yield each call of an operation, and one of its service that undoes it after a timeout."""
    steps = profile.footprints[name].steps
    for step in (each for each in steps if isinstance(each, Call) and each.calls_operation):
        for forward in map(steps.__getitem__, step.compensates):
            if (
                isinstance(forward, Call)
                and forward.calls_operation
                and forward.target != step.target
                and get_service_name(forward.target) == get_service_name(step.target)
                and _can_follow_timeout(profile.get_data_flow(name), forward, step)
            ):
                yield forward, step


def _can_follow_timeout(flow: DataFlow, forward: Call, compensation: Call) -> bool:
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
    cells = [each.cell for each in forward.accesses.writes]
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
