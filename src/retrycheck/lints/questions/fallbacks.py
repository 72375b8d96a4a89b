"""Asks about other work that follows the timeout of a call, which may have been applied."""

from collections.abc import Iterator, Sequence
from functools import partial

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import can_reach_end
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.attempts import Attempt, StepInstance, iter_reached_sites
from retrycheck.lints.declarations import StepId, settle_by_flow
from retrycheck.lints.questions.effects import follows_call, iter_effects
from retrycheck.lints.questions.sites import (
    get_profile,
)
from retrycheck.model.expressions import BindingMember
from retrycheck.model.intent import Count
from retrycheck.model.steps import Call, Step, get_step_target, iter_steps
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_fallbacks(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Without `reconciles`, the check of the operation itself compares the two endings."""
    flow = profile.get_data_flow(name)
    for call in flow.steps:
        if not (isinstance(call, Call) and call.reconciles and call.on_timeout is not None):
            continue
        effects = list(iter_effects(relations, name, [call]))
        asked = frozenset({call.target, *(target for _, target in effects)})
        for step in _list_fallback_steps(relations, flow, call) if effects else ():
            others = iter_effects(relations, name, [step], asked)
            for found, work in (item for item in others if item[1] not in asked):
                target = get_step_target(step)
                reason = (
                    f"After a timeout of {call.target}, which may have been applied, its step on "
                    f"{target} leads to other work: {work} in {found[0]}. "
                    "Repeat the call or look it up first. If both are intended, mark that step "
                    "`compensates` or `bookkeeping`."
                )
                hazard = Hazard(name, "has_one_effect", target, reason)
                steps = [found, *(effect for effect, _ in effects)]
                shares_row = partial(_count_in_one_row, relations, name, (step, call), steps)
                yield (hazard := settle_by_flow(relations, hazard, steps, shares_row=shares_row))
                if hazard.reason:
                    break


def _count_in_one_row(
    relations: Relations,
    name: str,
    starts: Sequence[Step],
    steps: Sequence[StepId],
    counts: Sequence[Count],
) -> bool:
    """Tell whether the `counts` of `steps` have one key, if `starts` of `name` lead to them."""
    attempt, by_step = Attempt(relations, name), dict(zip(steps, counts, strict=True))
    sites = iter_reached_sites(StepInstance(attempt, start) for start in starts)
    keys = {
        site.resolve_values(count.key)
        for site in sites
        if (count := by_step.get((site.attempt.name, site.step.index)))
    }
    return len(keys) == 1


def _list_fallback_steps(relations: Relations, flow: DataFlow, call: Call) -> list[Step]:
    """Return the steps that follow a timeout of `call`, but not each success, up to a repeat."""

    def collect_steps(outcome: str) -> set[int]:
        return collect_reached_steps(
            flow, {BindingMember(call.binding or "", "outcome"): outcome}, call
        )

    if call.calls_operation:
        successes = set(get_profile(relations, call.target).callees[call.target].outcomes)
    else:
        external = relations.externals[call.target]
        successes = set(external.outcomes) - set(external.failed_outcomes)
    handler = call.on_timeout or ()
    indexes = collect_steps("timeout") if can_reach_end(handler) else set()
    indexes -= set.intersection(*map(collect_steps, successes))
    indexes.update(step.index for step in iter_steps(handler))
    steps = [step for step in flow.steps if step.index in indexes]
    return [step for step in steps if not follows_call(flow, step, steps, {call.target})]
