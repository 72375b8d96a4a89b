"""Finds the `Doubt`s about inputs that the senders in the model may be unable to produce."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Delete, Fail, PrefixRead, Read, Return, Update, Write
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.send_summaries import SendSummary, SingleKeyFinder
from retrycheck.slices.doubts import Doubt


def iter_input_doubts(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Doubt]:
    operation, channel = profile.service.operations[name], profile.footprints[name].input_channel
    sends = relations.send_summaries.get(channel, []) if operation.poll is None else []
    # Its own messages need a first one, so the channel has another source.
    if all(send.source == channel for send in sends):
        sends = []
    for fields in _iter_single_keys(relations, operation, profile, sends) if sends else ():
        yield Doubt(name, "sends_once", channel.name, fields=fields)
    for index in _list_excluded_steps(profile.get_data_flow(name), sends) if sends else ():
        yield Doubt(name, "excludes_step", channel.name, str(index))
    yield from _iter_awaited_inputs(relations, profile, name, has_senders=bool(sends))


def _iter_single_keys(
    relations: Relations, operation: Operation, profile: ServiceProfile, sends: list[SendSummary]
) -> Iterator[tuple[str, ...]]:
    """Two messages of different kinds can come from different steps, so those must agree too."""
    channel, message = profile.footprints[operation.name].input_channel, operation.input
    literals = frozenset().union(*(send.literals for send in sends))
    names = [name for name, _ in literals if name in message.fields]
    kinds = {name for name in names if names.count(name) > 1}
    kinds &= profile.footprints[operation.name].read_fields
    for key in SingleKeyFinder(relations.send_summaries).find_keys(channel) or ():
        if not key.issuperset(message.identity):
            yield tuple(sorted(key | kinds))


def _list_excluded_steps(flow: DataFlow, sends: list[SendSummary]) -> set[int]:
    tested = flow.collect_fields(flow.tested_expressions)
    reached = set[int]()
    for literals in {frozenset(e for e in send.literals if e[0] in tested) for send in sends}:
        reached |= collect_reached_steps(flow, {InputField(n): v.value for n, v in literals})
    steps = (s for s in flow.steps if is_marked_as_work(s) or isinstance(s, Fail | Return))
    return {step.index for step in steps} & collect_reached_steps(flow, {}) - reached


def _iter_awaited_inputs(
    relations: Relations, profile: ServiceProfile, name: str, has_senders: bool
) -> Iterator[Doubt]:
    """An input that the operation or one of its senders causes can end a wait for a table."""
    footprint, poll = profile.footprints[name], profile.service.operations[name].poll
    if not (has_senders or footprint.sends):
        return
    flow = profile.get_data_flow(name)
    failures = (step for step in flow.steps if isinstance(step, Fail))
    tests = (each for step in failures for each in flow.list_dependencies(step))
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
                yield Doubt(name, "awaits_input", table, writer)
