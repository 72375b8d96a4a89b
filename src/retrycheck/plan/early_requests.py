"""The requests that can be early, and the rejections of them that no caller acts on."""

from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import BindingMember
from retrycheck.model.steps import Call, Fail, Return, Step
from retrycheck.plan.data_flows import DataFlow, is_marked_as_work
from retrycheck.plan.divergence import END_INDEX
from retrycheck.plan.footprints import Channel
from retrycheck.plan.index import Relations
from retrycheck.plan.reachability import collect_reached_steps
from retrycheck.plan.slices import Callee
from retrycheck.schema.requirements import get_service_name


def can_be_early(relations: Relations, callee: str) -> bool:
    """Tell whether a chain of calls leads to `callee` from a subscriber or a compensation."""
    names = [callee]
    for name in names:
        if relations.compensating_services.get(name):
            return True
        for caller in _iter_callers(relations, name):
            if caller.topic:
                return True
            names += [caller.name] * (caller.name not in names)
    return False


def list_ignored_rejections(relations: Relations, name: str, callee: Callee) -> tuple[str, ...]:
    """Return the rejections after which a subscriber or a compensation only returns."""
    statuses = set[str]()
    for caller in _iter_callers(relations, name) if callee.rejections else ():
        flow = relations.profiles[get_service_name(caller.name)].get_data_flow(caller.name)
        for call in flow.steps:
            is_selected = isinstance(call, Call) and call.target == name and call.binding
            if is_selected and isinstance(call, Call) and (caller.topic or call.compensates):
                usual = set[int]().union(*(_follow_status(flow, call, s) for s in callee.outcomes))
                for status in callee.rejections:
                    indexes = _follow_status(flow, call, status) - usual
                    if not any(_is_reaction(flow.steps[index]) for index in indexes):
                        statuses.add(status)
    return tuple(sorted(statuses))


def _iter_callers(relations: Relations, callee: str) -> Iterator[Operation]:
    channel = Channel(callee, is_topic=False)
    for service in sorted(relations.sending_services.get(channel, ())):
        profile = relations.profiles[service]
        yield from (profile.service.operations[name] for name in profile.senders[channel])


def _follow_status(flow: DataFlow, call: Call, status: str) -> set[int]:
    outcome = BindingMember(call.binding or "", "outcome")
    return collect_reached_steps(flow, {outcome: status}, call) - {END_INDEX}


def _is_reaction(step: Step) -> bool:
    is_marked = isinstance(step, Return) and (step.rejected or step.abandoned)
    return is_marked or isinstance(step, Fail) or is_marked_as_work(step)
