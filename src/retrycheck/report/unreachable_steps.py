"""Describes the steps that no execution performs, once for each step as it is written."""

from weakref import WeakKeyDictionary

from retrycheck.model.loader import LoadedModel
from retrycheck.model.steps import Step
from retrycheck.planner.planner import ServicePlan
from retrycheck.premises.unreachable_steps import map_unreachable_steps
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.report.marks import describe_subject
from retrycheck.schema.summaries import UnreachableStep

# A profile is shared by the plans of all contexts, and few of those differ in their providers.
_RESULTS = WeakKeyDictionary[ServiceProfile, tuple[object, dict[str, list[Step]]]]()


def list_unreachable_steps(
    plan: ServicePlan, name: str, loaded: LoadedModel
) -> tuple[UnreachableStep, ...]:
    """A step of a `for_each` is listed only if no iteration of the operation `name` performs it."""
    providers = (plan.context.externals, plan.context.callees)
    entry = _RESULTS.get(plan.profile)
    if entry is None or entry[0] != providers:
        entry = providers, map_unreachable_steps(plan.profile, plan.context)
        _RESULTS[plan.profile] = entry
    if not (steps := entry[1][name]):
        return ()
    locations, indexes = loaded.locations[name].steps, {step.index for step in steps}
    reached = {
        (describe_subject(step), locations[step.index])
        for step in plan.profile.footprints[name].steps
        if step.index not in indexes
    }
    written = dict.fromkeys((describe_subject(step), locations[step.index]) for step in steps)
    return tuple(UnreachableStep(name, *step) for step in written if step not in reached)
