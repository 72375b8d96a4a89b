"""Results that depend on a write or a call, and that are recorded only after it takes effect.

After a crash between the two, the repeat gets another answer, which every attempt then replays. The
attempts agree, but a caller never hears of the work.
"""

from collections.abc import Iterable, Iterator

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.expressions import Binding, BindingMember, Expression, RowColumn
from retrycheck.model.plain_forms import has_history
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Let,
    Read,
    Return,
    Step,
    Write,
    get_expressions,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_recorded_misses(_: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    for write in footprint.steps if footprint.is_request else ():
        if not (isinstance(write, Write) and write.binding):
            continue
        flow = profile.get_data_flow(name)
        if _can_miss_repeat(flow, write) and (
            _can_return_rows(flow, _iter_stored_misses(flow, write))
            or (_decides_result(flow, write) and has_history(name, profile.service.tables))
        ):
            reason = (
                f"Its result depends on whether its write to {write.table} matched, which is "
                "recorded only after that write commits. After a crash in between, the repeat "
                "misses, and every attempt returns that. Store the result, or the identity of the "
                "input, in the transaction of that write, and return what a read of it finds."
            )
            yield Hazard(name, "records_result", write.table, reason)


def iter_recorded_callees(profile: ServiceProfile, name: str) -> Iterator[str]:
    """Yield each callee whose status, perhaps that of a repeat, `name` records and passes on."""
    if not profile.footprints[name].callees:
        return
    flow = profile.get_normal_profile().get_data_flow(name)
    for call in flow.steps:
        if isinstance(call, Call) and call.calls_operation and not call.bookkeeping:
            outcome = BindingMember(call.binding or "", "outcome")
            users = [step for step in flow.steps if _depends_on_value(flow, step, outcome)]
            if _can_return_rows(flow, (step for step in users if isinstance(step, Write))) or (
                Return in map(type, users) and has_history(name, profile.service.tables)
            ):
                yield call.target


def _depends_on_value(flow: DataFlow, step: Step, value: Expression) -> bool:
    return value in flow.iter_nodes((*get_expressions(step), *flow.list_conditions(step)))


def _can_miss_repeat(flow: DataFlow, write: Write) -> bool:
    if isinstance(write, Insert | Delete):
        return True
    tested = flow.iter_nodes([write.where] if write.where else [])
    return not set(map(RowColumn, get_assignments(write))).isdisjoint(tested)


def _decides_result(flow: DataFlow, write: Write) -> bool:
    return any(isinstance(step, Return) and flow.depends_on(step, write) for step in flow.steps)


def _iter_stored_misses(flow: DataFlow, write: Write) -> Iterator[Write]:
    """Yield each write of a later transaction that a miss leads to, or gives another value."""
    match = Binding(write.binding or "")
    for step in flow.steps[write.index + 1 :]:
        if not isinstance(step, Write) or flow.share_transaction(write, step):
            continue
        if flow.depends_on(step, write):
            after_miss, after_match = (
                collect_reached_steps(flow, {match: value}, write) for value in (False, True)
            )
            only_missed = [flow.steps[index] for index in after_miss - after_match]
            # A second write to the same table takes over a claim, and records no result.
            if step.index in after_miss and (
                match in flow.iter_nodes(get_expressions(step))
                or (step in only_missed and step.table != write.table)
                or any(isinstance(s, Let) and flow.depends_on(step, s) for s in only_missed)
            ):
                yield step


def _can_return_rows(flow: DataFlow, writes: Iterable[Write]) -> bool:
    """Tell whether a `return` depends on a read of the table of one of `writes`."""
    tables = {write.table for write in writes}
    return any(
        isinstance(read, Read) and read.table in tables
        for step in (flow.steps if tables else ())
        if isinstance(step, Return)
        for read in flow.list_dependencies(step)
    )
