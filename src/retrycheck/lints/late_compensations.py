"""Compensations that can precede the call which they undo, since that call can be applied late.

A search of one service takes a late call for undone, and applies no request of a callee late.
"""

from collections.abc import Iterable, Iterator

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.attempts import (
    Attempt,
    StepInstance,
    iter_called_sites,
    iter_reached_sites,
)
from retrycheck.lints.compensations import can_follow_timeout
from retrycheck.lints.fan_out import guard_fan_out, iter_all_sites
from retrycheck.lints.required_facts import require_facts
from retrycheck.model.expressions import Binding, BindingMember, Exists, Expression
from retrycheck.model.steps import (
    Call,
    Fail,
    Insert,
    Read,
    Return,
    Step,
    Update,
    Write,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.facts import FactPath
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard


def iter_late_compensations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    steps = profile.footprints[name].steps
    for compensation in steps:
        for call in map(steps.__getitem__, getattr(compensation, "compensates", ())):
            if isinstance(call, Call) and _can_be_pending(
                relations, profile.get_data_flow(name), call, compensation
            ):
                hazards = _check_compensation(Attempt(relations, name), call, compensation)
                yield from guard_fan_out(hazards, name, "stops_late_call")


def _can_be_pending(relations: Relations, flow: DataFlow, call: Call, compensation: Step) -> bool:
    """A transient outcome says nothing of the call of an earlier attempt."""
    outcomes = () if call.calls_operation else relations.externals[call.target].transient_outcomes
    outcome = BindingMember(call.binding or "", "outcome")
    return can_follow_timeout(flow, call, compensation) or any(
        compensation.index in collect_reached_steps(flow, {outcome: each}, call)
        for each in outcomes
    )


def _check_compensation(attempt: Attempt, call: Call, compensation: Step) -> Iterator[Hazard]:
    relations, site = attempt.relations, StepInstance(attempt, call)
    paths: list[FactPath] = [("externals", call.target, "late_calls")]
    remedy = f"If {call.target} applies no call after its timeout, declare `late_calls: excluded`."
    if call.calls_operation:
        undoing = list(iter_all_sites([StepInstance(attempt, compensation)]))
        works = _list_work(iter_reached_sites([site], lambda each: isinstance(each.step, Call)))
        if not works or any(
            _awaits_request(each, works)
            or (_can_leave_tombstone(each) and _stops_request(site, each))
            for each in undoing
        ):
            return
        names = sorted({e.attempt.name for work in works for e in work.list_path()[1:]})
        paths = [("operations", each, "late_calls") for each in names]
        remedy = f"Let the compensation insert a row that stops {call.target}. {remedy}"
    reason = (
        f"Its call of {call.target} can be applied after the step on "
        f"{get_step_target(compensation)} that compensates it, and then stays. {remedy}"
    )
    hazard = Hazard(attempt.name, "stops_late_call", call.target, reason)
    yield require_facts(relations, hazard, dict.fromkeys(paths, "excluded"))


def _list_work(sites: Iterable[StepInstance]) -> list[StepInstance]:
    return [
        site
        for site in sites
        if can_do_work(site.step, site.attempt.relations.externals)
        if not (isinstance(site.step, Call) and site.step.calls_operation)
    ]


def _awaits_request(site: StepInstance, works: list[StepInstance]) -> bool:
    """Tell whether the read of `site` only fails until the receiver of one of `works` commits."""
    (attempt, read), flow = site, site.attempt.flow
    if not (isinstance(read, Read) and read.binding):
        return False
    is_inserted = any(
        isinstance(each.step, Insert) and each.get_row() == site.get_row()
        for work in works
        for each in work.attempt.list_sites()
    )
    later = [
        flow.steps[i] for i in collect_reached_steps(flow, {Exists(read.binding): False}, read)
    ]
    is_failing = any(isinstance(step, Fail) for step in later) and not any(
        isinstance(step, Return) or can_do_work(step, attempt.relations.externals) for step in later
    )
    return is_inserted and is_failing


def _can_leave_tombstone(site: StepInstance) -> bool:
    """Tell whether `site` writes its row although no other input has written that."""
    attempt, write = site
    if not isinstance(write, Insert | Update):
        return False
    flow = attempt.flow
    if isinstance(write, Update):
        is_present = attempt.profile.service.tables[write.table].initial == "present"
        tables = map(get_step_target, flow.list_dependencies(write))
        return is_present and write.where is None and write.table not in tables
    absent: dict[Expression, Scalar] = {
        (Exists if isinstance(step, Read) else Binding)(step.binding): False
        for step in flow.steps[: write.index]
        if isinstance(step, Read | Write) and not isinstance(step, Insert)
        if step.binding and step.table == write.table
    }
    return write.index in collect_reached_steps(flow, absent)


def _stops_request(call: StepInstance, mark: StepInstance) -> bool:
    """The attempt of `mark` starts anew, since its trace has the writes of `call`."""
    relations, (attempt, write) = call.attempt.relations, mark
    fields = {name: attempt.get_field(name) for name in attempt.operation.input.fields}
    previous = StepInstance(Attempt(relations, attempt.name, fields), write)
    callee = Attempt(relations, get_step_target(call.step), call.map_values(), previous=previous)
    return not _list_work(iter_called_sites(callee))
