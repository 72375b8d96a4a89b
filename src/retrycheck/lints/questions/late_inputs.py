"""Asks about a write to a row that a timer can let expire first."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import EXISTENCE, DataFlow
from retrycheck.analysis.footprints import is_send
from retrycheck.analysis.reachability import decide_condition
from retrycheck.lints.declarations import settle_by_flow
from retrycheck.lints.questions.effects import iter_effects
from retrycheck.lints.questions.sites import (
    get_assignments,
    get_flow,
    get_profile,
    list_other_writers,
)
from retrycheck.model.expressions import Binding, Constant, Expired, Expression, RowColumn
from retrycheck.model.steps import Call, If, Publish, Step, Write, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_late_inputs(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    flow = profile.get_data_flow(name)
    for step in filter(get_assignments, flow.steps):
        table = get_step_target(step)
        expiries = [
            (timer, column)
            for timer in list_other_writers(profile, table, name)
            for column, value in _iter_expiries(relations, timer, table)
            if get_assignments(step).get(column, value) != value
            and not _handles_value(flow, table, column, value)
        ]
        for timer, column in expiries:
            reason = (
                f"{timer} can let the row of {table} expire before its input arrives, and no step "
                "handles that case. Test the row and its holder, and undo earlier work if it has "
                "expired. If the write is right for an expired row too, say so in its `where`; if "
                "nothing is owed then, return `abandoned`."
            )
            hazard = Hazard(name, "handles_expiry", table, reason)
            # Any other write counts also where it takes the row from another holder.
            where = getattr(step, "where", None)
            if where and RowColumn(column) in flow.iter_nodes([where]):
                hazard = settle_by_flow(relations, hazard, [(name, step.index)], is_owed=True)
            yield hazard


def _iter_expiries(relations: Relations, name: str, table: str) -> Iterator[tuple[str, Expression]]:
    """Yield what `name` assigns to a tested column after a time, unless it can undo work."""
    profile = get_profile(relations, name)
    flow, poll = profile.get_data_flow(name), profile.service.operations[name].poll
    conditions = [getattr(item, "where", None) for item in (poll, *flow.steps)]
    nodes = flow.tested_expressions.union(flow.iter_nodes(filter(None, conditions)))
    if Expired() in nodes and not _has_sent_effect(relations, name, table):
        for step in (step for step in flow.steps if get_step_target(step) == table):
            for column, value in get_assignments(step).items():
                if RowColumn(column) in nodes:
                    yield column, flow.resolve_binding(value)


def _has_sent_effect(relations: Relations, name: str, table: str) -> bool:
    """A call of an external undoes work only if it says so, or if `table` decides it."""
    flow = get_flow(relations, name)
    steps = (
        step
        for step in flow.steps
        if isinstance(step, Call | Publish)
        if is_send(step)
        or step.compensates
        or table in map(get_step_target, flow.list_dependencies(step))
    )
    return any(iter_effects(relations, name, steps))


def _handles_value(flow: DataFlow, table: str, column: str, value: Expression) -> bool:
    """Tell whether a branch tests a column of `table`, or a `where` on `column` admits `value`."""

    def admits_value(step: Step) -> bool:
        where = getattr(step, "where", None)
        if where is None or RowColumn(column) not in flow.iter_nodes([where]):
            return False
        return not isinstance(value, Constant) or (
            decide_condition(flow, where, {RowColumn(column): value.value}) is not False
        )

    # That the row exists says nothing about its expiry.
    conditions = [step.condition for step in flow.steps if isinstance(step, If)]
    tested = {use.step_index for use in flow.collect_uses(conditions) if use.member != EXISTENCE}
    tested.update(
        step.index
        for step in flow.steps
        if isinstance(step, Write) and Binding(step.binding or "") in flow.tested_expressions
    )
    steps = (step for step in flow.steps if get_step_target(step) == table)
    return any(step.index in tested or admits_value(step) for step in steps)
