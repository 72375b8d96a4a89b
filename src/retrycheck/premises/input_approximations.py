"""Finds the approximations about inputs that the senders in the model may be unable to produce."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Any

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import Binary, Constant, Expression, InputField, iter_nodes
from retrycheck.model.rewriting import replace_operands
from retrycheck.model.steps import Delete, Fail, PrefixRead, Read, Return, Update, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.send_summaries import SendSummary, SingleKeyFinder
from retrycheck.relations.views import derive_relation
from retrycheck.schema.edits import Edit
from retrycheck.slices.approximations import SliceApproximation
from retrycheck.slices.sent_conditions import SentConditions

_Literals = frozenset[tuple[str, Constant]]
# The tests of a publisher are followed through this many relays.
_MAX_RELAY_COUNT = 3


def iter_input_approximations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[SliceApproximation]:
    operation, channel = profile.service.operations[name], profile.footprints[name].input_channel
    has_senders = operation.poll is None and _summarize_sent_messages(relations, channel)["exists"]
    if has_senders:
        for fields in _iter_single_keys(relations, operation, profile):
            edits = _list_unique_edits(operation, fields)
            yield SliceApproximation(name, "sends_once", channel.name, fields=fields, edits=edits)
        flow = profile.get_data_flow(name)
        tested = frozenset(flow.collect_fields(flow.tested_expressions))
        for index in _list_excluded_steps(
            flow, _collect_literals(relations, channel, tested)[None]
        ):
            yield SliceApproximation(name, "excludes_step", channel.name, str(index))
        is_open = name in profile.service.open_requests or operation.topic in relations.open_topics
        used = frozenset(profile.footprints[name].read_fields)
        if not is_open and (sent := _collect_conditions(relations, channel, used, tested)[None]):
            yield SliceApproximation(name, "excludes_input", channel.name, conditions=sent)
    yield from _iter_awaited_inputs(relations, profile, name, has_senders)


@derive_relation()
def _summarize_sent_messages(relations: Relations, channel: Channel) -> Mapping[str, Any]:
    """`kinds` has the fields with several literals. Most edits of a sender change no item."""
    sends = relations.send_summaries.get(channel, [])
    counts = Counter(name for name, _ in frozenset().union(*(send.literals for send in sends)))
    # Its own messages need a first one, so the channel has another source.
    exists = any(send.source != channel for send in sends)
    keys = SingleKeyFinder(relations.send_summaries).find_keys(channel) if exists else None
    kinds = {name for name, count in counts.items() if count > 1}
    return {"exists": exists, "kinds": kinds, "single keys": keys or set()}


@derive_relation()
def _collect_literals(
    relations: Relations, channel: Channel, fields: frozenset[str]
) -> Mapping[None, set[_Literals]]:
    """Return what each send on `channel` has in `fields`."""
    sends = relations.send_summaries.get(channel, [])
    return {None: {frozenset(item for item in s.literals if item[0] in fields) for s in sends}}


@derive_relation()
def _collect_conditions(
    relations: Relations, channel: Channel, used: frozenset[str], tested: frozenset[str]
) -> Mapping[None, SentConditions]:
    """Return the guards of each send on `used` fields, with its literals in `tested` ones.

    The result is empty if no send has such a guard.
    """

    def is_used(guard: Expression) -> bool:
        return all(n.name in used for n in iter_nodes([guard]) if isinstance(n, InputField))

    sends = relations.send_summaries.get(channel, [])
    guards = {send: _collect_guards(relations, send, _MAX_RELAY_COUNT) for send in sends}
    if not any(is_used(guard) for own in guards.values() for guard in own):
        return {None: ()}
    conditions = {
        (
            *sorted(filter(is_used, guards[send]), key=repr),
            *(Binary("==", InputField(n), v) for n, v in sorted(send.literals) if n in tested),
        )
        for send in sends
    }
    return {None: () if () in conditions else tuple(sorted(conditions, key=repr))}


def _collect_guards(relations: Relations, send: SendSummary, depth: int) -> frozenset[Expression]:
    """Add the guards that every publisher of its source has on the fields that `send` copies."""
    source = send.source
    if not (depth and send.forwarded_fields and source.is_topic):
        return send.guards
    common = _collect_common_guards(relations, source, depth - 1)
    fields: dict[Expression, Expression] = {
        InputField(old): InputField(new) for new, old in sorted(send.forwarded_fields)
    }
    return send.guards.union(
        replace_operands(guard, fields)
        for guard in common
        if all(node in fields for node in iter_nodes([guard]) if isinstance(node, InputField))
    )


def _collect_common_guards(relations: Relations, topic: Channel, depth: int) -> set[Expression]:
    sends = [] if topic.name in relations.open_topics else relations.send_summaries.get(topic, [])
    common = set(_collect_guards(relations, sends[0], depth)) if sends else set()
    for send in sends[1:]:
        if common:
            common &= _collect_guards(relations, send, depth)
    return common


def _list_unique_edits(operation: Operation, fields: tuple[str, ...]) -> tuple[Edit, ...]:
    """The senders are then checked for it. With types of message, a field has several positions."""
    types = operation.input.fields
    is_string = [types.get(field) for field in fields] == [FieldType("string")]
    if not (is_string and operation.topic) or "message" in types:
        return ()
    (field,) = fields
    text = f"With `{field}: unique` in the topic, its senders are checked for that."
    return (Edit(text, ("topics", operation.topic, "fields", field), "unique"),)


def _iter_single_keys(
    relations: Relations, operation: Operation, profile: ServiceProfile
) -> Iterator[tuple[str, ...]]:
    """Two messages of different kinds can come from different steps, so those must agree too."""
    channel, message = profile.footprints[operation.name].input_channel, operation.input
    summary = _summarize_sent_messages(relations, channel)
    kinds = (
        summary["kinds"] & message.fields.keys() & profile.footprints[operation.name].read_fields
    )
    for key in summary["single keys"]:
        if not key.issuperset(message.identity):
            yield tuple(sorted(key | kinds))


def _list_excluded_steps(flow: DataFlow, messages: set[_Literals]) -> set[int]:
    reached = set[int]()
    for literals in messages:
        reached |= collect_reached_steps(flow, {InputField(n): v.value for n, v in literals})
    steps = (s for s in flow.steps if is_marked_as_work(s) or isinstance(s, Fail | Return))
    return {step.index for step in steps} & collect_reached_steps(flow, {}) - reached


def _iter_awaited_inputs(
    relations: Relations, profile: ServiceProfile, name: str, has_senders: bool
) -> Iterator[SliceApproximation]:
    """An input that the operation or one of its senders causes can end a wait for a table."""
    footprint, poll = profile.footprints[name], profile.service.operations[name].poll
    if not (has_senders or footprint.sends):
        return
    flow = profile.get_data_flow(name)
    failures = (step for step in flow.steps if isinstance(step, Fail))
    tests = (dependency for step in failures for dependency in flow.list_dependencies(step))
    tables = {s.table for s in tests if isinstance(s, Read | PrefixRead | Update | Delete)}
    tables.update([poll.table] if poll else [])
    tables.update(
        s.table
        for s in flow.steps
        if isinstance(s, Write) and profile.service.tables[s.table].final_state
    )
    for table in tables:
        for writer in {writer for writer, _ in profile.table_writers.get(table, ())} - {name}:
            if profile.footprints[writer].input_channel in relations.sending_services:
                yield SliceApproximation(name, "awaits_input", table, writer)
