"""The premises of a proof by rule, as far as they need no search."""

import dataclasses
from collections.abc import Hashable, Iterable

from retrycheck.analysis.value_sets import NO_VALUE, ValueSet
from retrycheck.model.expressions import Expression
from retrycheck.model.steps import Call, Lookup
from retrycheck.planner.fixpoint import PremiseStatus
from retrycheck.planner.intent.steps import ExternalCall
from retrycheck.planner.intent.verdicts import IntentVerdict
from retrycheck.planner.intent.views import RunView
from retrycheck.planner.planner import ServicePlan
from retrycheck.premises.checks import Outcomes
from retrycheck.premises.groups import Summary, merge_summaries
from retrycheck.premises.premises import Premise, get_premise
from retrycheck.premises.sent_values import (
    Known,
    OperationAnalysis,
    ServiceAnalysis,
    follow_operations,
    get_plain_values,
    list_influencing_operations,
)
from retrycheck.premises.static_premises import get_result_premise
from retrycheck.slices.values import Hazard


def collect_value_premises(
    plan: ServicePlan, call: ExternalCall, value: Expression
) -> set[Premise] | None:
    """Return the premises under which `value` is not `null` at `call`, or `None` if it can be."""
    profile, name = plan.profile, call.operation
    values = get_plain_values(profile, name, [value])
    if values is None or values.can_be_null:
        values = _compute_call_values(plan, call, value)
    if values.can_be_null:
        return None
    channel = profile.footprints[name].input_channel
    hazards = ((h.operation, h.kind, h.target) for h in plan.context.hazards)
    tested = {field for *subject, field in hazards if subject == [name, "excludes_null"]}
    return {
        *(get_premise("sends_value", *field) for field in values.fields),
        *(get_premise("excludes_null", channel, f, name) for _, f in values.fields if f in tested),
        *map(get_result_premise, values.results),
    }


def _compute_call_values(plan: ServicePlan, call: ExternalCall, value: Expression) -> ValueSet:
    """Return a superset of `value` just before `call`."""
    profile, results = plan.profile, [NO_VALUE]
    tables = profile.footprints[call.operation].accessed_tables
    writers = (writer for table in tables for writer, _ in profile.table_writers.get(table, ()))
    names = {n for w in {call.operation, *writers} for n in list_influencing_operations(profile, w)}
    analysis = ServiceAnalysis(profile, plan.context, sorted(names))
    follow_operations(analysis, sorted(names), OperationAnalysis)

    class CallAnalysis(OperationAnalysis):
        def _follow_call(self, step: Call | Lookup, known: dict[Hashable, ValueSet]) -> Known:
            if step.index == call.step.index:
                results.append(self._evaluate(value, known))
            return super()._follow_call(step, known)

    CallAnalysis(analysis, profile.service.operations[call.operation]).follow_operation()
    return results[-1]


def add_model_premises(view: RunView, verdict: IntentVerdict) -> IntentVerdict:
    """A search does not cover an operation whose real steps can differ from the checked ones.

    Nor does its cut cover a call that is refused because another service has taken its key.
    """
    names = list(verdict.scope.operations)
    if verdict.cut and verdict.goal.flow and verdict.goal.flow.final_state:
        names += sorted(verdict.cut.operations.keys() - names)
        for name in names:
            names += sorted(set(view.get_profile(name).footprints[name].callees).difference(names))
    plans = {name: view.get_plan(name) for name in names if verdict.check}
    premises = {
        get_premise(hazard.kind, plan.profile.footprints[name].input_channel, hazard.target, name)
        for name, plan in plans.items()
        for hazard in plan.context.hazards
        if hazard.operation == name and _escapes_search(view, verdict, hazard)
    }
    if not (statuses := decide_static_premises(view, premises)):
        return verdict
    return dataclasses.replace(verdict, premises=verdict.premises | statuses)


def _escapes_search(view: RunView, verdict: IntentVerdict, hazard: Hazard) -> bool:
    """Only a final state notices a call that fails for good. The cut keeps all counted keys."""
    if hazard.kind in ("runs_as_modelled", "keeps_keys"):
        return hazard.operation in verdict.scope.operations
    flow = verdict.goal.flow
    if hazard.kind != "separates_keys" or flow is None or not flow.final_state:
        return False
    external = view.get_plan(hazard.operation).context.externals[hazard.target]
    calls = view.list_calls(hazard.target)
    return (
        external.idempotency == "by_key"
        and external.on_mismatch != "replay"
        and any(call.step.values for call in calls)
        and any(
            call.operation == hazard.operation and verdict.goal.name not in call.counted_flows
            for call in calls
        )
    )


def decide_static_premises(
    view: RunView, premises: Iterable[Premise]
) -> dict[Premise, PremiseStatus] | None:
    """Return `None` if one of `premises`, or of those that they lead to, needs a check."""
    summaries: dict[Premise, Summary] = {}
    statuses = {}
    for premise in sorted(premises):
        reached, queue = {premise}, [premise]
        for current in queue:
            if current not in summaries:
                if (summary := _summarize_premise(view, current)) is None:
                    return None
                summaries[current] = summary
            queue += sorted(summaries[current].premises - reached)
            reached |= summaries[current].premises
        total = merge_summaries([summaries[current] for current in queue])
        statuses[premise] = PremiseStatus(
            not summaries[premise].has_members,
            next(iter(total.blockers), None),
            frozenset(total.blockers),
            total.basis,
        )
    return statuses


def _summarize_premise(view: RunView, premise: Premise) -> Summary | None:
    if premise.concerns_senders:
        names = view.list_sending_services(premise.channel)
    else:
        names = [premise.subject if premise.concerns_subject else premise.channel.name]
    groups = [group for name in names if (group := view.get_plan(name).get_group(premise))]
    if any(group.members for group in groups):
        return None
    return merge_summaries([group.get_summary(Outcomes({})) for group in groups])
