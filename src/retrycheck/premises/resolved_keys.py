"""Checks a goal again with each key that is read from a row replaced by the key of that row.

The scenarios and the monitors of a check relate two statements by the expressions of their keys.
They miss faults if those come from a mapping table. The resolved service is a special case.
"""

from retrycheck.premises.contexts import ServiceContext
from retrycheck.premises.premises import Premise, get_premise
from retrycheck.premises.slicing import create_requirement_goal
from retrycheck.relations.looked_up_keys import find_resolution
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.goals import Goal
from retrycheck.slices.slices import Slice


def collect_resolution_premises(
    profile: ServiceProfile, context: ServiceContext, slice_: Slice, goal: Goal
) -> frozenset[Premise]:
    """Return the premise of `goal` if an operation of its slice has a looked-up key."""
    names = (operation.name for operation in (slice_.operation, *slice_.peers))
    if (resolution := find_resolution(profile)) is None or resolution.operations.isdisjoint(names):
        return frozenset()
    channel = profile.footprints[goal.operation].input_channel
    premise = get_premise("resolves_keys", channel, goal.property, goal.operation)
    return frozenset([premise] if create_resolved_goal(profile, context, premise) == goal else ())


def create_resolved_goal(
    profile: ServiceProfile, context: ServiceContext, premise: Premise
) -> Goal | None:
    operation = profile.service.operations[premise.subject]
    if premise.field == "absorbs_duplicates":
        return Goal(operation.name, "absorbs_duplicates", operation.input.identity)
    for name in operation.requirements:
        if name == premise.field:
            return create_requirement_goal(profile, context, operation, name)
    return None


def get_resolved_profile(profile: ServiceProfile) -> ServiceProfile:
    resolution = find_resolution(profile)
    return resolution.profile if resolution else profile
