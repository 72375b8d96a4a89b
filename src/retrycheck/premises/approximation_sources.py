"""Finds the approximations of a slice in the steps of its callees and of its publisher."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import product

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Channel, get_key
from retrycheck.analysis.key_patterns import Origins, relate_keys
from retrycheck.analysis.reachability import (
    collect_reached_steps,
    collect_statuses,
    decide_condition,
)
from retrycheck.analysis.value_sets import create_literal_set
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import Call, Delete, If, Insert, PrefixRead, Read, Return, Update, Write
from retrycheck.premises.construct_approximations import iter_construct_approximations
from retrycheck.premises.input_approximations import iter_input_approximations
from retrycheck.premises.work_approximations import iter_work_approximations
from retrycheck.relations.collisions import ProviderKey
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar
from retrycheck.slices.approximations import SliceApproximation
from retrycheck.slices.edits import mark_step


def iter_approximations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[SliceApproximation]:
    footprint = profile.footprints[name]
    for callee in footprint.callees:
        owners = {
            each: relations.profiles[get_service_name(each)]
            for each in list_transitive_callees(relations, callee)
        }
        for each in (each for each in owners if each in profile.footprints):
            for table in profile.footprints[each].written_tables & footprint.accessed_tables:
                yield SliceApproximation(name, "writes_table", callee, table)
        if not any(
            can_do_work(step, relations.externals) and getattr(step, "target", None) not in owners
            for each, owner in owners.items()
            for step in owner.footprints[each].steps
        ):
            calls = footprint.sends[Channel(callee, is_topic=False)]
            edits = tuple(mark_step(name, s, "that stays so") for s in calls if not s.bookkeeping)
            yield SliceApproximation(name, "does_no_work", callee, edits=edits)
        writers = (w for each, owner in owners.items() for w in _iter_status_writers(owner, each))
        if writer := min(set(writers) - owners.keys(), default=None):
            yield SliceApproximation(name, "changes_status", callee, writer)
        for status in _collect_excluded_statuses(profile, name, owners[callee], callee):
            yield SliceApproximation(name, "excludes_status", callee, status)
        for status in _collect_preceded_statuses(relations, profile, name, callee):
            yield SliceApproximation(name, "precedes_status", callee, status)
    yield from _iter_shared_keys(profile, name)
    yield from iter_input_approximations(relations, profile, name)
    yield from iter_work_approximations(relations, profile, name)
    yield from iter_construct_approximations(relations, profile, name)
    channel, service = footprint.input_channel, profile.service.name
    if (
        channel.is_topic
        and len(publishers := profile.senders.get(channel, [])) == 1
        # Its own messages need a first one, so a sole publisher that subscribes has another source.
        and publishers != [name]
        and relations.facts.get(("operations", name, "early_inputs")) != "possible"
        and list(relations.sending_services[channel]) == [service]
    ):
        tables = _list_prepared_tables(profile, publishers[0], channel)
        yield SliceApproximation(name, "follows_publish", channel.name, publishers[0], tables)


def _list_prepared_tables(profile: ServiceProfile, name: str, channel: Channel) -> tuple[str, ...]:
    """Return those that `name` writes before a send, and whose `initial` can lack that write."""
    footprint, tables = profile.footprints[name], profile.service.tables
    times = map_effect_times(profile.service.operations[name])
    send_time = max(times[send.index] for send in footprint.sends[channel])
    names = {
        s.table for s in footprint.steps if isinstance(s, Write) and times[s.index] <= send_time
    }
    return tuple(
        sorted(n for n in names if tables[n].initial == "absent" or tables[n].initial_values)
    )


def _iter_shared_keys(profile: ServiceProfile, name: str) -> Iterator[SliceApproximation]:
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
            yield SliceApproximation(name, "shares_key", external, other)


def _can_identify_messages(profile: ServiceProfile, *keys: ProviderKey) -> bool:
    """Tell whether each of two `keys` has a field that may only identify its message.

    That is a sole identity or a `unique` field without a namespace. Their channels must differ, and
    neither operation may send its own field as that of the other.
    """

    def collect_identifiers(key: ProviderKey) -> set[str]:
        flow = profile.get_data_flow(key.operation)
        message = profile.service.operations[key.operation].input
        return {
            name
            for name in flow.collect_fields(get_key(flow.steps[key.step_index]))
            if message.fields[name].kind == "unique" or message.identity == (name,)
            if not message.fields[name].namespace
        }

    def forwards_identifier(sender: ProviderKey, receiver: ProviderKey) -> bool:
        flow, footprints = profile.get_data_flow(sender.operation), profile.footprints
        sends = footprints[sender.operation].sends.get(footprints[receiver.operation].input_channel)
        return any(
            flow.resolve_value(send.values[name])
            in set(map(InputField, collect_identifiers(sender)))
            for send in sends or ()
            for name in collect_identifiers(receiver) & send.values.keys()
        )

    channels = {profile.footprints[key.operation].input_channel for key in keys}
    return (
        len(channels) > 1
        and all(map(collect_identifiers, keys))
        and not (forwards_identifier(*keys) or forwards_identifier(*keys[::-1]))
    )


def _are_related(first: Origins, second: Origins) -> bool:
    """Tell whether two parts overlap by more than two fields that share no name or namespace."""
    return any(
        own == other
        or own.namespace == other.namespace != ""
        or not (own.is_field and other.is_field)
        for own, other in product(first, second)
    )


def _collect_preceded_statuses(
    relations: Relations, profile: ServiceProfile, name: str, callee: str
) -> set[str]:
    """Return the statuses that `callee` cannot return on a row as an earlier step has left it.

    That step is in another callee of the operation, or precedes a send that may lead to its input.
    """
    owner, footprint = relations.profiles[get_service_name(callee)], profile.footprints[name]
    flow, statuses = owner.get_data_flow(callee), set(owner.callees[callee].rejections)
    statuses.update(owner.callees[callee].outcomes)
    has_senders = footprint.input_channel in relations.sending_services
    call_index = footprint.sends[Channel(callee, is_topic=False)][0].index
    earlier_callees = {s.target for s in footprint.steps[:call_index] if isinstance(s, Call)}
    excluded = set[str]()
    for table in sorted(owner.footprints[callee].accessed_tables) if len(statuses) > 1 else ():
        for writer in {writer for writer, _ in owner.table_writers.get(table, ())} - {callee}:
            other, times = (
                owner.footprints[writer],
                map_effect_times(owner.service.operations[writer]),
            )
            send_times = [times[s.index] for steps in other.sends.values() for s in steps]
            for write in (
                s for s in other.steps if isinstance(s, Insert | Update) and s.table == table
            ):
                is_announced = any(time >= times[write.index] for time in send_times)
                if writer in earlier_callees or (has_senders and is_announced):
                    reached = collect_reached_steps(flow, _map_row_values(flow, write))
                    excluded |= statuses - collect_statuses(flow, reached)
    return excluded


def _map_row_values(flow: DataFlow, write: Insert | Update) -> dict[Expression, Scalar]:
    """Return what the statements of `flow` bind on a row that `write` has stored."""
    values = write.values if isinstance(write, Insert) else write.assignments
    literals = {name: value.value for name, value in values.items() if isinstance(value, Constant)}
    known: dict[Expression, Scalar] = {}
    for step in flow.steps:
        if not isinstance(step, Read | Update | Delete) or step.table != write.table:
            continue
        if isinstance(step, Read) and step.binding and not step.lagging:
            known[Exists(step.binding)] = True
            known.update((BindingMember(step.binding, n), value) for n, value in literals.items())
        elif not isinstance(step, Read) and step.binding:
            row: dict[Expression, Scalar] = {RowColumn(n): value for n, value in literals.items()}
            is_match = step.where is None or decide_condition(flow, step.where, row)
            known |= {} if is_match is None else {Binding(step.binding): is_match}
    return known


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
