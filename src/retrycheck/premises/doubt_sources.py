"""Finds the `Doubt`s of an operation in the steps of its callees and of its publisher."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import product

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Channel, get_key
from retrycheck.analysis.key_patterns import Origins, relate_keys
from retrycheck.analysis.reachability import collect_reached_steps, collect_statuses
from retrycheck.analysis.value_sets import create_literal_set
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import Constant, Exists, InputField, Unary, iter_nodes
from retrycheck.model.steps import Call, If, Insert, PrefixRead, Read, Return, Update, Write
from retrycheck.relations.collisions import ProviderKey
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar
from retrycheck.slices.doubts import Doubt


def iter_doubts(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Doubt]:
    footprint = profile.footprints[name]
    for callee in footprint.callees:
        owners = {
            each: relations.profiles[get_service_name(each)]
            for each in list_transitive_callees(relations, callee)
        }
        for each in (each for each in owners if each in profile.footprints):
            for table in profile.footprints[each].written_tables & footprint.accessed_tables:
                yield Doubt(name, "writes_table", callee, table)
        if not any(
            can_do_work(step, relations.externals) and getattr(step, "target", None) not in owners
            for each, owner in owners.items()
            for step in owner.footprints[each].steps
        ):
            yield Doubt(name, "does_no_work", callee)
        writers = (w for each, owner in owners.items() for w in _iter_status_writers(owner, each))
        if writer := min(set(writers) - owners.keys(), default=None):
            yield Doubt(name, "changes_status", callee, writer)
        for status in _collect_excluded_statuses(profile, name, owners[callee], callee):
            yield Doubt(name, "excludes_status", callee, status)
    for branch in (step for step in footprint.steps if isinstance(step, If)):
        if upserted_table := _find_upserted_table(branch):
            yield Doubt(name, "upserts_row", upserted_table)
    yield from _iter_shared_keys(profile, name)
    channel, service = footprint.input_channel, profile.service.name
    if (
        channel.is_topic
        and len(publishers := profile.senders.get(channel, [])) == 1
        # Its own messages need a first one, so a sole publisher that subscribes has another source.
        and publishers != [name]
        and relations.facts.get(("operations", name, "early_inputs")) != "possible"
        and list(relations.sending_services[channel]) == [service]
    ):
        yield Doubt(name, "follows_publish", channel.name, publishers[0])


def _iter_shared_keys(profile: ServiceProfile, name: str) -> Iterator[Doubt]:
    """Yield the operations with keys that equal those of `name` only if two fields are related."""
    for other, other_keys in profile.provider_keys.items() if profile.provider_keys[name] else ():
        confirmed = defaultdict[str, bool](bool)
        for own, key in product(profile.provider_keys[name], other_keys if other != name else ()):
            if (
                own.external == key.external
                and relate_keys(own.pattern, key.pattern) == "overlapping"
            ):
                confirmed[own.external] |= all(
                    map(_are_related, own.pattern, key.pattern)
                ) and not _can_identify_messages(profile, own, key)
        for external in (external for external in confirmed if not confirmed[external]):
            yield Doubt(name, "shares_key", external, other)


def _can_identify_messages(profile: ServiceProfile, *keys: ProviderKey) -> bool:
    """Tell whether `keys` have `unique` fields, without a namespace, of different channels."""

    def has_unique_field(key: ProviderKey) -> bool:
        flow = profile.get_data_flow(key.operation)
        types = profile.service.operations[key.operation].input.fields
        names = flow.collect_fields(get_key(flow.steps[key.step_index]))
        return any(types[name].kind == "unique" and not types[name].namespace for name in names)

    channels = {profile.footprints[key.operation].input_channel for key in keys}
    return len(channels) > 1 and all(map(has_unique_field, keys))


def _are_related(first: Origins, second: Origins) -> bool:
    """Tell whether two parts overlap by more than two fields that share no name or namespace."""
    return any(
        own == other
        or own.namespace == other.namespace != ""
        or not (own.is_field and other.is_field)
        for own, other in product(first, second)
    )


def _find_upserted_table(branch: If) -> str | None:
    """Return the table if `branch` only chooses, by `exists`, between an update and its upsert."""
    match (*branch.then_steps, *branch.else_steps):
        case (Update() as update, Insert() as upsert) | (Insert() as upsert, Update() as update):
            if (
                len(branch.then_steps) == 1
                and all(isinstance(n, Exists | Unary) for n in iter_nodes([branch.condition]))
                and (update.table, update.key) == (upsert.table, upsert.key)
                and update.where is upsert.where is None
                and update.assignments == get_assignments(upsert)
                and all(isinstance(v, Constant | InputField) for v in update.assignments.values())
            ):
                return update.table
    return None


def _iter_status_writers(profile: ServiceProfile, name: str) -> Iterator[str]:
    """Yield the writers of each table on which the choice of a `return` depends."""
    flow = profile.get_data_flow(name)
    for step in (step for step in flow.steps if isinstance(step, Return)):
        for source in flow.list_dependencies(step):
            if isinstance(source, Read | PrefixRead | Write):
                yield from (writer for writer, _ in profile.table_writers.get(source.table, ()))


def _collect_excluded_statuses(
    profile: ServiceProfile, name: str, owner: ServiceProfile, callee: str
) -> set[str]:
    """Return the statuses that the values of one field exclude, in each call of `callee`."""
    flow, callee_flow = profile.get_data_flow(name), owner.get_data_flow(callee)
    statuses = {*owner.callees[callee].outcomes, *owner.callees[callee].rejections}
    conditions = [step.condition for step in callee_flow.steps if isinstance(step, If)]
    tested = callee_flow.collect_fields(conditions) if len(statuses) > 1 else set()
    excluded = set(statuses)
    for call in profile.footprints[name].sends[Channel(callee, is_topic=False)]:
        assert isinstance(call, Call)
        possible = set(statuses)
        for field in tested & call.values.keys():
            value = flow.resolve_value(call.values[field])
            values: list[Scalar] = [value.value] if isinstance(value, Constant) else []
            if isinstance(value, InputField):
                type_ = profile.service.operations[name].input.fields[value.name]
                values = [
                    each
                    for each in _list_sample_values(type_, (flow, callee_flow))
                    if call.index in collect_reached_steps(flow, {value: each})
                ]
            if values:
                reached = (
                    collect_reached_steps(callee_flow, {InputField(field): v}) for v in values
                )
                possible &= set(collect_statuses(callee_flow, set[int]().union(*reached)))
        excluded -= possible
    return excluded


def _list_sample_values(type_: FieldType, flows: tuple[DataFlow, ...]) -> list[Scalar]:
    """Return a value of `type_` for each way in which it can compare with the flows' literals."""
    nulls: list[Scalar] = [None] if type_.optional else []
    if type_.kind != "int":
        return [*type_.literals, *nulls] if type_.literals else []
    points = {type_.minimum or 0, type_.maximum or 0}
    for flow in flows:
        nodes = flow.iter_nodes(step.condition for step in flow.steps if isinstance(step, If))
        points.update(n.value for n in nodes if isinstance(n, Constant) and type(n.value) is int)
    samples = {point + offset for point in points for offset in (-1, 0, 1)}
    return [*(each for each in samples if create_literal_set((each,)).is_within(type_)), *nulls]
