"""Whether a receiver passes its input on, or reports work of its own."""

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work, memoize_by_step
from retrycheck.analysis.footprints import get_key, is_send
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.attempts import Attempt, StepInstance
from retrycheck.lints.repeated_work import list_marks
from retrycheck.model.expressions import Binding, BindingMember, Expression, Fresh
from retrycheck.model.steps import Call, Insert, Step, Update, get_expressions, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.requirements import get_service_name


def is_relay(site: StepInstance) -> bool:
    """A receiver that has done work of its own reports that, and does not pass its input on."""
    attempt, step = site
    if not is_send(step):
        return True
    poll = attempt.operation.poll
    return not any(
        attempt.can_reach(work) and not (poll and poll.table == get_step_target(work))
        for work in _list_other_work(attempt.flow, step)
        if can_do_work(work, attempt.relations.externals)
    ) or step.index not in _collect_usual_steps(attempt)


@memoize_by_step
def _list_other_work(flow: DataFlow, send: Step) -> list[Step]:
    marks = {mark.index for mark in list_marks(flow, send)}
    return [
        step
        for step in filter(is_marked_as_work, flow.steps)
        if not (is_send(step) or step.index in marks or _maps_identifier(flow, step))
        if _can_report(flow, send, step)
    ]


def _can_report(flow: DataFlow, send: Step, work: Step) -> bool:
    """Tell whether `send` depends on `work`, commits with its change, or repeats its data."""
    data = set(get_expressions(work)).difference(get_key(work))
    return (
        flow.depends_on(send, work)
        or (flow.share_transaction(send, work) and not (isinstance(work, Insert) and not data))
        or not flow.collect_fields(data).isdisjoint(flow.collect_fields(get_expressions(send)))
    )


def _maps_identifier(flow: DataFlow, step: Step) -> bool:
    """Tell whether `step` inserts nothing but generated values."""
    values = step.values.values() if isinstance(step, Insert) else ()
    return {type(flow.resolve_binding(value)) for value in values} == {Fresh}


def list_failure_sites(attempt: Attempt) -> list[StepInstance]:
    """Return the steps that cannot run if each call succeeds and each update matches."""
    reached = _collect_usual_steps(attempt)
    return [site for site in attempt.list_sites() if site.step.index not in reached]


@memoize_by_step
def _list_bound_steps(flow: DataFlow, _: Step) -> list[Step]:
    return [step for step in flow.steps if isinstance(step, Call | Update) and step.binding]


def _collect_usual_steps(attempt: Attempt) -> set[int]:
    known: dict[Expression, str | bool] = {}
    for step in _list_bound_steps(attempt.flow, attempt.flow.steps[0]):
        if isinstance(step, Call) and step.binding:
            outcomes = get_outcomes(attempt.relations, step)
            known[BindingMember(step.binding, "outcome")] = (
                "ok" if "ok" in outcomes else outcomes[0]
            )
        elif isinstance(step, Update) and step.binding:
            known[Binding(step.binding)] = True
    return collect_reached_steps(attempt.flow, known)


def get_outcomes(relations: Relations, call: Call) -> tuple[str, ...]:
    if call.calls_operation:
        return relations.profiles[get_service_name(call.target)].callees[call.target].outcomes
    return relations.externals[call.target].outcomes
