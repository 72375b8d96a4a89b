"""Finds the `Doubt`s about lost or surplus work that another step may make harmless."""

from collections.abc import Iterator
from itertools import combinations

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.model.expressions import Constant, Exists, Expression, Fresh, InputField, Unary
from retrycheck.model.steps import (
    Call,
    Insert,
    Publish,
    Step,
    Update,
    Write,
    get_expressions,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.semantics.properties.labels import create_work_label
from retrycheck.slices.doubts import Doubt


def iter_work_doubts(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Doubt]:
    flow = profile.get_data_flow(name)
    work = _list_work(flow)
    for first, second in combinations(work, 2):
        if _is_upsert_of(flow, first, second) or _is_upsert_of(flow, second, first):
            yield Doubt(name, "upserts_row", get_step_target(first))
        if isinstance(first, Write) and _can_react(flow, work, first, second):
            yield Doubt(name, "reacts_to_miss", first.table, get_step_target(second))
    for step in work:
        if step.compensates:
            yield Doubt(name, "undoes_work", get_step_target(step))
        if isinstance(step, Publish):
            yield from _iter_absorbed_messages(relations, flow, name, step)
    yield from _iter_shared_work(relations, profile, name)


def _list_work(flow: DataFlow) -> list[Write | Publish | Call]:
    return [s for s in flow.steps if isinstance(s, Write | Publish | Call) and is_marked_as_work(s)]


def _is_upsert_of(flow: DataFlow, upsert: Step, update: Step) -> bool:
    """Tell whether a test of `exists` only chooses between `update` and the equal `upsert`."""
    if not (isinstance(upsert, Insert) and isinstance(update, Update)):
        return False
    own, other = (set(flow.list_conditions(step)) for step in (upsert, update))
    return (
        (update.table, update.key) == (upsert.table, upsert.key)
        and update.where is upsert.where is None
        and update.assignments == get_assignments(upsert)
        and all(isinstance(v, Constant | InputField) for v in update.assignments.values())
        and not flow.can_both_run(upsert, update)
        and any(
            all(isinstance(n, Exists | Unary) for n in flow.iter_nodes([c])) for c in own & other
        )
    )


def _can_react(
    flow: DataFlow, work: list[Write | Publish | Call], write: Write, send: Step
) -> bool:
    """Tell whether `send` can undo a call before `write`, and depends on its row."""
    return (
        write.where is not None
        and isinstance(send, Call | Publish)
        and not send.compensates
        and any(isinstance(step, Call) and step.index < write.index for step in work)
        and any(
            getattr(step, "table", None) == write.table and step.index >= write.index
            for step in flow.list_dependencies(send)
        )
    )


def _iter_subscribers(relations: Relations, topic: str) -> Iterator[DataFlow]:
    for service in sorted(relations.subscribing_services.get(topic, ())):
        profile = relations.profiles[service]
        yield from map(profile.get_data_flow, profile.subscribers[topic])


def _iter_absorbed_messages(
    relations: Relations, flow: DataFlow, name: str, publish: Publish
) -> Iterator[Doubt]:
    if publish.topic not in relations.subscribing_services:
        return
    values = {field: flow.resolve_binding(value) for field, value in publish.values.items()}
    generated = {field for field, value in values.items() if isinstance(value, Fresh)}
    if generated and all(
        _absorbs_message(relations, each, generated)
        for each in _iter_subscribers(relations, publish.topic)
    ):
        yield Doubt(name, "ignores_field", publish.topic, min(generated))
    calls = [s for s in _list_work(flow) if isinstance(s, Call)]
    sent = {InputField(field): value for field, value in values.items()}
    for call in (each for each in calls if _is_deduplicated(relations, each)):
        if all(
            [_describe_request(each, step, sent) for step in _list_work(each)]
            == [_describe_request(flow, call, {})]
            for each in _iter_subscribers(relations, publish.topic)
        ):
            yield Doubt(name, "repeats_call", publish.topic, call.target)


def _describe_request(flow: DataFlow, step: Step, fields: dict[InputField, Expression]) -> object:
    """Return a value that equal calls share, if the input of `flow` has the values `fields`."""
    if not isinstance(step, Call):
        return step
    values = [flow.resolve_binding(each) for each in (*step.key, *step.values.values())]
    resolved = [fields.get(v, v) if isinstance(v, InputField) else v for v in values]
    return step.target, tuple(step.values), resolved


def _is_deduplicated(relations: Relations, call: Call) -> bool:
    return call.calls_operation or (
        bool(call.key) and relations.externals[call.target].idempotency != "none"
    )


def _absorbs_message(relations: Relations, flow: DataFlow, generated: set[str]) -> bool:
    """Tell whether no step uses a `generated` field, and all work has a key or a guard."""
    expressions = (each for step in flow.steps for each in get_expressions(step))
    if flow.collect_fields(expressions) & generated:
        return False
    return all(
        flow.is_guarded(step)
        or (isinstance(step, Call) and _is_deduplicated(relations, step))
        or (isinstance(step, Write) and (step.where is not None or not _has_arithmetic(flow, step)))
        for step in _list_work(flow)
    )


def _has_arithmetic(flow: DataFlow, write: Write) -> bool:
    nodes = flow.iter_nodes(get_assignments(write).values())
    return any(getattr(node, "operator", "") in ("+", "-") for node in nodes)


def _iter_shared_work(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Doubt]:
    """Only an operation that writes one of its tables can do work in place of the operation."""
    footprint, work = profile.footprints[name], _list_work(profile.get_data_flow(name))
    flow = profile.get_data_flow(name)
    # Each input owes its own increment.
    labels = {
        create_work_label(s)
        for s in work
        if not (isinstance(s, Write) and _has_arithmetic(flow, s))
    }
    externals = [s.target for s in work if isinstance(s, Call) and not s.calls_operation]
    peers = {w for t in footprint.written_tables for w, _ in profile.table_writers.get(t, ())}
    for peer in peers - {name}:
        shared = [
            s for s in _list_work(profile.get_data_flow(peer)) if create_work_label(s) in labels
        ]
        yield from (Doubt(name, "shares_work", get_step_target(step), peer) for step in shared)
        channel = profile.footprints[peer].input_channel
        if shared and channel.is_topic and channel not in relations.sending_services:
            yield from (Doubt(name, "reports_call", external, peer) for external in externals)
