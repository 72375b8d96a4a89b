"""Lists the steps of the operations that receive a known duplicate as another input.

A `duplicate-work` on a topic, a callee or a polled table gives the receiver two inputs that
differ in their identities or values. No check of the receiver relates them, and the sender has its
finding with or without a receiver. A comparison must so tell from the model what it repeats.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import astuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.locations import OperationLocations
from retrycheck.model.steps import Call, Insert, Publish, Step, Write, get_expressions
from retrycheck.plan.data_flows import DataFlow, is_marked_as_work
from retrycheck.plan.footprints import get_output_channel, is_send
from retrycheck.plan.index import ModelIndex
from retrycheck.report.digests import compute_short_digest
from retrycheck.report.protections import ProtectionFinder
from retrycheck.report.references import get_declaration_key
from retrycheck.report.step_definitions import DefinitionFinder
from retrycheck.report.step_signatures import iter_written_steps
from retrycheck.schema.findings import ExposedSteps, FindingStep
from retrycheck.schema.goals import StepReference
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.steps import NamedDigest


def map_exposed_steps(
    duplicates: Iterable[StepReference],
    index: ModelIndex,
    locations: Mapping[str, OperationLocations],
) -> ExposedSteps:
    """`duplicates` holds the steps that the findings of the kind `duplicate-work` cite."""
    # By the declaration key of an input, the fields in which a duplicate can differ.
    varying_fields = defaultdict[str, set[str]](set)
    exposed: ExposedSteps = {}
    sends: list[tuple[Operation, Step, set[str] | None]] = []
    for reference in sorted(duplicates):
        profile = index.profiles[get_service_name(reference.operation)]
        step = profile.footprints[reference.operation].steps[reference.index]
        sends.append((profile.service.operations[reference.operation], step, None))
    while sends:
        sender, step, sender_fields = sends.pop()
        if not _creates_input(step):
            continue
        key = get_declaration_key(get_service_name(sender.name), step)
        key = key.replace("operation ", "request ", 1)
        identity, values = _get_message(sender, step, index)
        flow = DataFlow(sender)
        fields = {n for n, v in values.items() if _can_vary(flow, v, sender_fields or set())}
        if sender_fields is None and (not fields or _merges_inputs(sender)):
            fields.update(identity)
        # The receivers of a forwarder with a stable identity depend on its `keeps_identity`.
        is_absorbed = sender_fields is not None and fields.isdisjoint(identity)
        if is_absorbed or fields <= varying_fields[key]:
            continue
        varying_fields[key] |= fields
        exposed[key] = {}
        for receiver in _list_receivers(sender, step, index):
            steps = list(_iter_repeated_steps(receiver, varying_fields[key], index))
            sends += ((receiver, each, varying_fields[key]) for each in steps)
            exposed[key][receiver.name] = _describe_steps(
                receiver, steps, varying_fields[key], index, locations[receiver.name]
            )
    return exposed


def _merges_inputs(sender: Operation) -> bool:
    requirement = sender.requirements.get("idempotency")
    return requirement is not None and not set(requirement.key) >= set(sender.input.identity)


def _creates_input(step: Step) -> bool:
    return isinstance(step, Insert) or is_send(step)


def _get_message(
    sender: Operation, step: Step, index: ModelIndex
) -> tuple[tuple[str, ...], dict[str, Expression]]:
    """Return the identity of the message or row that `step` creates, and its values."""
    if isinstance(step, Insert):
        key = index.profiles[get_service_name(sender.name)].service.tables[step.table].key
        return key, dict(zip(key, step.key, strict=True)) | step.values
    assert isinstance(step, Publish | Call)
    return index.relations.get_message(get_output_channel(step)).identity, step.values


def _list_receivers(sender: Operation, step: Step, index: ModelIndex) -> list[Operation]:
    if isinstance(step, Insert):
        operations = index.profiles[get_service_name(sender.name)].service.operations.values()
        return [each for each in operations if each.poll and each.poll.table == step.table]
    if isinstance(step, Call):
        return [index.profiles[get_service_name(step.target)].service.operations[step.target]]
    assert isinstance(step, Publish)
    profiles = (index.profiles[n] for n in sorted(index.subscribing_services.get(step.topic, ())))
    return [p.service.operations[name] for p in profiles for name in p.subscribers[step.topic]]


def _can_vary(flow: DataFlow, expression: Expression, varying_fields: set[str]) -> bool:
    value = flow.resolve_value(expression)
    return value is None or (isinstance(value, InputField) and value.name in varying_fields)


def _iter_repeated_steps(
    receiver: Operation, varying_fields: set[str], index: ModelIndex
) -> Iterator[Step]:
    """Yield the steps with work, except the calls that a provider deduplicates across inputs."""
    flow = DataFlow(receiver)
    keeps_identity = varying_fields.isdisjoint(receiver.input.identity)
    for step in filter(is_marked_as_work, iter_written_steps(flow.steps)):
        # The checks of the receiver cover a repeat in which all that `step` reads is equal.
        expressions = (e for s in (step, *flow.list_dependencies(step)) for e in get_expressions(s))
        if keeps_identity and varying_fields.isdisjoint(flow.collect_fields(expressions)):
            continue
        if isinstance(step, Call) and not step.calls_operation:
            idempotency = index.model.externals[step.target].idempotency
            has_stable_key = not any(_can_vary(flow, part, varying_fields) for part in step.key)
            is_keyed = idempotency != "none" and not all(isinstance(p, Constant) for p in step.key)
            if idempotency == "read_only" or (is_keyed and has_stable_key):
                continue
        yield step


def _describe_steps(
    receiver: Operation,
    steps: list[Step],
    varying_fields: set[str],
    index: ModelIndex,
    locations: OperationLocations,
) -> tuple[FindingStep, ...]:
    """A protection that reads one of `varying_fields` does not hold across the inputs."""
    if not steps:
        return ()
    finder, flow, described = ProtectionFinder(receiver), DataFlow(receiver), []
    varying_references = {("", field) for field in varying_fields}
    tables = index.profiles[get_service_name(receiver.name)].service.tables
    definition_finder = DefinitionFinder(receiver, tables, index.model.externals)
    for step in steps:
        named = {
            protection.named
            for protection in finder.collect_protections(step)
            if protection.named and varying_references.isdisjoint(protection.named.references)
        }
        # A send that nothing protects repeats already, whatever an edit does to it.
        can_absorb = bool(named) or isinstance(step, Write)
        definitions = definition_finder.list_all_digests(step) if can_absorb else ()
        target = get_declaration_key(get_service_name(receiver.name), step), ""
        named.add(NamedDigest(compute_short_digest(type(step).__name__), (target,)))
        if _creates_input(step):
            identity, values = _get_message(receiver, step, index)
            if not any(_can_vary(flow, values[name], varying_fields) for name in identity):
                named.add(NamedDigest(compute_short_digest("stable identity")))
        protections = tuple(sorted(named, key=astuple))
        location = locations.steps[step.index]
        described.append(FindingStep(location, (), False, protections, definitions=definitions))
    return tuple(described)
