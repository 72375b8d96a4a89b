"""Builds the slice of a goal."""

import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import cast

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel, Footprint
from retrycheck.analysis.nullability import (
    admit_asserted_nulls,
    make_columns_optional,
)
from retrycheck.model.declarations import Model, Operation, Table
from retrycheck.premises.contexts import ServiceContext, build_service_context
from retrycheck.premises.premises import Premise
from retrycheck.relations.index import ModelIndex, ServiceProfile
from retrycheck.schema.facts import Fact
from retrycheck.schema.goals import Goal
from retrycheck.schema.requirements import InputOrder, RequirementName, get_service_name
from retrycheck.slices.facts import add_facts, remove_facts
from retrycheck.slices.merged_sends import add_origin_field, get_message, replace_message
from retrycheck.slices.slices import Callee, NamespacedField, Slice


def create_requirement_goal(
    profile: ServiceProfile, context: ServiceContext, operation: Operation, name: RequirementName
) -> Goal:
    requirement = operation.requirements[name]
    joined = requirement.joined
    if joined is None and name == "serialization":
        senders = _list_other_senders(profile, context, operation)
        joined = tuple(
            peer.name
            for peer in profile.list_peers(operation, context.externals, senders)
            if peer.input.fields.keys() >= set(requirement.key)
        )
    return Goal(
        operation=operation.name,
        property=name,
        key=requirement.key,
        joined=joined or (),
        # An encoding omits a default only if it is that very object.
        order=cast(InputOrder, sys.intern(requirement.order)),
        level=requirement.level,
    )


def _list_other_senders(
    profile: ServiceProfile, context: ServiceContext, operation: Operation
) -> tuple[str, ...]:
    """Return the operations that send to a target of `operation`, even under another lock."""
    targets = {
        name: footprint.work_targets.union(
            *(context.callee_targets.get(target, ()) for target in footprint.work_targets)
        )
        for name, footprint in profile.footprints.items()
    }
    return tuple(name for name in targets if targets[name] & targets[operation.name])


def build_slice(profile: ServiceProfile, context: ServiceContext, goal: Goal) -> Slice:
    """Apart from its `goal` member, the slice depends only on `goal.operation` and `joined`."""
    operation = profile.service.operations[goal.operation]
    continuations = profile.list_continuations(operation)
    peers = profile.list_peers(operation, context.externals, goal.joined)
    operations = (operation, *peers)
    footprints = {member.name: profile.footprints[member.name] for member in operations}
    normal_footprints = [profile.get_normal_profile().footprints[name] for name in footprints]
    tables = _sort_union(footprint.accessed_tables for footprint in footprints.values())
    externals = _sort_union(footprint.externals for footprint in footprints.values())
    channels = sorted({channel for footprint in footprints.values() for channel in footprint.sends})
    subscribed_topics = sorted({member.topic for member in operations if member.topic is not None})
    facts = {fact.path: fact for name in footprints for fact in context.operation_facts[name]}
    topic_sources = {
        topic: replace(context.topic_sources[topic], has_other_publisher=False)
        for topic in subscribed_topics
    }
    if senders := profile.senders.get(Channel(own_topic := operation.topic or "", is_topic=True)):
        sources = context.topic_sources[own_topic]
        is_shared = sources.has_other_publisher or not footprints.keys() >= set(senders)
        topic_sources[own_topic] = replace(sources, has_other_publisher=is_shared)
    for topic in filter(None, (profile.service.operations[name].topic for name in continuations)):
        is_shared = context.topic_sources[topic].has_other_publisher or not {
            operation.name,
            *continuations,
        }.issuperset(profile.senders[Channel(topic, is_topic=True)])
        topic_sources[topic] = replace(topic_sources[topic], has_other_publisher=is_shared)
    return Slice(
        goal=goal,
        operation=operation,
        peers=peers,
        tables=admit_tested_nulls(profile, footprints.values(), tables),
        externals={name: context.externals[name] for name in externals},
        callees={
            c.name: _describe_callee(context, c.name, normal_footprints)
            for c in channels
            if not c.is_topic
        },
        topics={c.name: context.topics[c.name] for c in channels if c.is_topic},
        topic_sources=topic_sources,
        foreign_written_tables=_list_foreign_written_tables(profile, footprints),
        is_compensation=goal.operation in context.compensations,
        ignored_rejections=context.compensations.get(goal.operation, ()),
        continuations=continuations,
        bounds=replace(context.model_bounds, **(operation.bounds | context.bounds_override)),
        facts=tuple(map(facts.__getitem__, sorted(facts))),
        namespaced_fields=_list_namespaced_fields(context, operations),
    )


def _list_namespaced_fields(
    context: ServiceContext, operations: Iterable[Operation]
) -> tuple[NamespacedField, ...]:
    types = {operation.name: operation.input.fields for operation in operations}
    fields = [f for f in context.namespaced_fields if f.name in types.get(f.operation, ())]
    namespaces = {types[field.operation][field.name].namespace for field in fields}
    return tuple(fields) if len(namespaces) > 1 else ()


def _describe_callee(context: ServiceContext, name: str, members: Collection[Footprint]) -> Callee:
    """The engines treat all values of a result alike, so those that identify something decide."""
    used = {v for member in members for v in member.callee_values if v[0] == name}
    deciding = {v for m in members for v in m.identifying_callee_values if v[0] == name} or used
    return replace(
        context.callees[name],
        has_shared_values=bool(deciding) and deciding.issubset(context.shared_values),
        shareable_values=tuple(sorted(v for _, v in used.intersection(context.shareable_values))),
    )


def admit_tested_nulls(
    profile: ServiceProfile, members: Iterable[Footprint], names: Iterable[str]
) -> dict[str, Table]:
    """Make the columns optional that are compared with `null`, but not by `members`."""
    tables = {name: admit_asserted_nulls(profile.service.tables[name]) for name in names}
    if profile.null_tested_columns:
        tested = (footprint.null_tested_columns for footprint in members)
        for name, column in profile.null_tested_columns.difference(*tested):
            if name in tables:
                tables[name] = make_columns_optional(tables[name], (column,))
    return tables


def is_slice_adapted(premise: Premise) -> bool:
    return premise.kind in ("keeps_unique", "atomic", "separates_inputs")


def adapt_slice(slice_: Slice, premise: Premise) -> Slice:
    """Return the slice in which the goal of `premise` means what `premise` says."""
    name = premise.channel.name
    if premise.kind == "atomic":
        drops = Fact(("operations", name, "delivery"), "best_effort")
        return add_facts(remove_facts(slice_, {drops.path}), [drops])
    if premise.kind == "separates_inputs":
        return add_origin_field(slice_, premise.channel, premise.field)
    # A field is unique if messages that agree on it agree on each field of the identity.
    message = replace(get_message(slice_, premise.channel), identity=(premise.subject,))
    return replace_message(slice_, premise.channel, message)


def _list_foreign_written_tables(
    profile: ServiceProfile, members: dict[str, Footprint]
) -> tuple[str, ...]:
    accessed_rows = {row for footprint in members.values() for row in footprint.accessed_rows}
    tables = {
        accessed.table
        for accessed in accessed_rows
        for writer, written in profile.table_writers[accessed.table]
        if writer not in members and written.overlaps(accessed)
    }
    return tuple(sorted(tables))


def _sort_union(groups: Iterable[Iterable[str]]) -> list[str]:
    return sorted(frozenset[str]().union(*groups))


def iter_obligation_ids(model: Model) -> Iterator[str]:
    for service in model.services.values():
        for operation in service.operations.values():
            for name in operation.requirements:
                yield f"{operation.name}/{name}"


def build_goal_slice(index: ModelIndex, goal: Goal, bounds_override: Mapping[str, int]) -> Slice:
    profile = index.profiles[get_service_name(goal.operation)]
    context = build_service_context(index.relations, profile, bounds_override, finds_hazards=False)
    return build_slice(profile, context, goal)


def build_requirement_slice(
    model: Model | ModelIndex, obligation_id: str, bounds_override: Mapping[str, int] | None = None
) -> Slice:
    """Return the slice of `<service>.<operation>/<requirement>`; raise `KeyError` if it is absent.

    Pass a `ModelIndex` when building many slices of one model.
    """
    index = model if isinstance(model, ModelIndex) else ModelIndex(model)
    operation_name, _, name = obligation_id.rpartition("/")
    profile = index.profiles[get_service_name(operation_name)]
    operation = profile.service.operations[operation_name]
    context = build_service_context(
        index.relations, profile, bounds_override or {}, finds_hazards=False
    )
    goal = create_requirement_goal(profile, context, operation, cast(RequirementName, name))
    return build_slice(profile, context, goal)
