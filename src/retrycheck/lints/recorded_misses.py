"""Results that depend on whether a write matched, and that are recorded after it commits.

After a crash between the two, the repeated write misses, and every attempt replays that answer. The
attempts agree, but a caller never hears of the work.
"""

from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.expressions import Binding, RowColumn
from retrycheck.model.plain_forms import has_history
from retrycheck.model.steps import Call, Delete, Insert, Read, Return, Write, get_expressions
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
            _is_stored_later(flow, write)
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
    if has_history(name, profile.service.tables):
        flow = profile.get_normal_profile().get_data_flow(name)
        uses = flow.collect_uses(
            value
            for step in flow.steps
            if isinstance(step, Return)
            for value in (*step.values.values(), *flow.list_conditions(step))
        )
        for call in (flow.steps[use.step_index] for use in uses if use.member == "outcome"):
            if isinstance(call, Call) and call.calls_operation and not call.bookkeeping:
                yield call.target


def _can_miss_repeat(flow: DataFlow, write: Write) -> bool:
    if isinstance(write, Insert | Delete):
        return True
    tested = flow.iter_nodes([write.where] if write.where else [])
    return not set(map(RowColumn, get_assignments(write))).isdisjoint(tested)


def _decides_result(flow: DataFlow, write: Write) -> bool:
    return any(isinstance(step, Return) and flow.depends_on(step, write) for step in flow.steps)


def _is_stored_later(flow: DataFlow, write: Write) -> bool:
    match = Binding(write.binding or "")
    tables = {
        step.table
        for step in flow.steps
        if isinstance(step, Write) and not flow.share_transaction(write, step)
        if match in flow.iter_nodes(get_expressions(step))
    }
    return any(
        isinstance(read, Read) and read.table in tables
        for step in (flow.steps if tables else ())
        if isinstance(step, Return)
        for read in flow.list_dependencies(step)
    )
