"""Finds the approximations about lost or surplus work that another step may make harmless."""

from collections.abc import Iterator
from itertools import combinations
from weakref import WeakKeyDictionary

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.model.expressions import (
    BindingMember,
    Constant,
    Exists,
    Expression,
    Fresh,
    InputField,
    Unary,
)
from retrycheck.model.steps import (
    Call,
    Insert,
    Lock,
    Publish,
    Read,
    Step,
    Update,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.edits import Edit
from retrycheck.schema.goals import StepReference
from retrycheck.schema.requirements import get_service_name
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.labels import create_work_label
from retrycheck.slices.approximations import SliceApproximation
from retrycheck.slices.edits import mark_step


class _Work:
    """The work of one operation. Every context that reads the operation shares this object."""

    def __init__(self, flow: DataFlow) -> None:
        self.steps = [
            s for s in flow.steps if isinstance(s, Write | Publish | Call) and is_marked_as_work(s)
        ]
        self.targets = {create_work_label(step): get_step_target(step) for step in self.steps}
        # Each input owes its own increment.
        self.shareable_labels = {
            create_work_label(step)
            for step in self.steps
            if not (isinstance(step, Write) and _has_arithmetic(flow, step))
        }
        self.local_approximations: list[SliceApproximation] | None = None
        self.used_fields: set[str] | None = None


_WORK = WeakKeyDictionary[DataFlow, _Work]()


def _get_work(flow: DataFlow) -> _Work:
    return _WORK.get(flow) or _WORK.setdefault(flow, _Work(flow))


def iter_work_approximations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[SliceApproximation]:
    work = _get_work(flow := profile.get_data_flow(name))
    if work.local_approximations is None:
        work.local_approximations = list(_iter_local_approximations(flow, name, work.steps))
    yield from work.local_approximations
    for step in work.steps:
        if isinstance(step, Publish):
            yield from _iter_absorbed_messages(relations, flow, name, step)
    for target in sorted(set(work.targets.values())):
        steps = (step for step in work.steps if get_step_target(step) == target)
        if all(_is_refresh(relations, flow, step) for step in steps):
            yield SliceApproximation(name, "refreshes_copy", target)
    for target in sorted(profile.footprints[name].externals):
        external = relations.externals[target]
        for outcome in sorted(set(external.outcomes) & set(external.transient_outcomes)):
            yield SliceApproximation(name, "applies_transient", target, outcome)
    yield from _iter_shared_work(relations, profile, name)


def _is_refresh(relations: Relations, flow: DataFlow, step: Write | Publish | Call) -> bool:
    """Tell whether `step` overwrites a copy with values that stay locked since they were read."""

    def has_kind(call: Step | None, idempotency: str) -> bool:
        external = relations.externals.get(call.target) if isinstance(call, Call) else None
        return external is not None and external.idempotency == idempotency

    def is_current(value: Expression) -> bool:
        source = flow.find_definition(value.binding) if isinstance(value, BindingMember) else None
        if isinstance(source, Read):
            if source.lagging or source.table == getattr(step, "table", None):
                return False
            if source.for_update and flow.share_transaction(source, step):
                return True
        elif not has_kind(source, "read_only"):
            return False
        locks = (list(iter_steps(each.steps)) for each in flow.steps if isinstance(each, Lock))
        return any(source in steps and step in steps for steps in locks)

    if isinstance(step, Call):
        values = step.values if has_kind(step, "overwrite") else {}
    else:
        values = get_updates(step)
    return bool(values) and all(is_current(flow.resolve_binding(v)) for v in values.values())


def _iter_local_approximations(
    flow: DataFlow, name: str, work: list[Write | Publish | Call]
) -> Iterator[SliceApproximation]:
    for first, second in combinations(work, 2):
        if _is_upsert_of(flow, first, second) or _is_upsert_of(flow, second, first):
            yield SliceApproximation(name, "upserts_row", get_step_target(first))
        if isinstance(first, Write) and _can_react(flow, work, first, second):
            yield SliceApproximation(name, "reacts_to_miss", first.table, get_step_target(second))
    yield from (
        SliceApproximation(name, "undoes_work", get_step_target(s)) for s in work if s.compensates
    )


def _is_upsert_of(flow: DataFlow, upsert: Step, update: Step) -> bool:
    """Tell whether a test of `exists` only chooses between `update` and the equal `upsert`."""
    if not (isinstance(upsert, Insert) and isinstance(update, Update)):
        return False
    if (update.table, update.key) != (upsert.table, upsert.key):
        return False
    own, other = (set(flow.list_conditions(step)) for step in (upsert, update))
    return (
        update.where is upsert.where is None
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
) -> Iterator[SliceApproximation]:
    if publish.topic not in relations.subscribing_services:
        return
    values = {field: flow.resolve_binding(value) for field, value in publish.values.items()}
    generated = {field for field, value in values.items() if isinstance(value, Fresh)}
    if generated and all(
        _absorbs_message(relations, subscriber, generated)
        for subscriber in _iter_subscribers(relations, publish.topic)
    ):
        field = min(generated)
        identity = (
            relations.profiles[get_service_name(name)].service.operations[name].input.identity
        )
        value = f"derive({field}, {', '.join(f'input.{part}' for part in identity)})"
        step = StepReference(name, publish.index)
        edit = Edit("Derive that field from the input.", ("values", field), f'"{value}"', step=step)
        yield SliceApproximation(name, "ignores_field", publish.topic, field, edits=(edit,))
    calls = [s for s in _get_work(flow).steps if isinstance(s, Call)]
    sent = {InputField(field): value for field, value in values.items()}
    for call in (each for each in calls if _is_deduplicated(relations, each)):
        if all(
            [_describe_request(subscriber, step, sent) for step in _get_work(subscriber).steps]
            == [_describe_request(flow, call, {})]
            for subscriber in _iter_subscribers(relations, publish.topic)
        ):
            edit = mark_step(name, publish, "the message has no other purpose")
            yield SliceApproximation(
                name, "repeats_call", publish.topic, call.target, edits=(edit,)
            )


def _describe_request(flow: DataFlow, step: Step, fields: dict[InputField, Expression]) -> object:
    """Return a value that equal calls share, if the input of `flow` has the values `fields`."""
    if not isinstance(step, Call):
        return step
    values = [flow.resolve_binding(expression) for expression in (*step.key, *step.values.values())]
    resolved = [fields.get(v, v) if isinstance(v, InputField) else v for v in values]
    return step.target, tuple(step.values), resolved


def _is_deduplicated(relations: Relations, call: Call) -> bool:
    return call.calls_operation or (
        bool(call.key) and relations.externals[call.target].idempotency != "none"
    )


def _absorbs_message(relations: Relations, flow: DataFlow, generated: set[str]) -> bool:
    """Tell whether no step uses a `generated` field, and all work has a key or a guard."""
    if (work := _get_work(flow)).used_fields is None:
        work.used_fields = flow.collect_fields(e for s in flow.steps for e in get_expressions(s))
    if work.used_fields & generated:
        return False
    return all(
        flow.is_guarded(step)
        or (isinstance(step, Call) and _is_deduplicated(relations, step))
        or (isinstance(step, Write) and (step.where is not None or not _has_arithmetic(flow, step)))
        for step in _get_work(flow).steps
    )


def _has_arithmetic(flow: DataFlow, write: Write) -> bool:
    nodes = flow.iter_nodes(get_assignments(write).values())
    return any(getattr(node, "operator", "") in ("+", "-") for node in nodes)


def _iter_shared_work(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[SliceApproximation]:
    """Only an operation that writes one of its tables can do work in place of the operation."""
    footprint, work = profile.footprints[name], _get_work(profile.get_data_flow(name))
    externals = [s.target for s in work.steps if isinstance(s, Call) and not s.calls_operation]
    peers = {w for t in footprint.written_tables for w, _ in profile.table_writers.get(t, ())}
    for peer in peers - {name}:
        targets = _get_work(profile.get_data_flow(peer)).targets
        shared = {targets[label] for label in work.shareable_labels & targets.keys()}
        yield from (SliceApproximation(name, "shares_work", target, peer) for target in shared)
        channel = profile.footprints[peer].input_channel
        if shared and channel.is_topic and channel not in relations.sending_services:
            yield from (
                SliceApproximation(name, "reports_call", external, peer) for external in externals
            )
