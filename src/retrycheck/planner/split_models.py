"""Builds the model in which each type of message or request has a channel of its own."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.selectors import Selector, find_selector
from retrycheck.model.declarations import Message, Model, Operation, Service
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.intent import OperationCounts
from retrycheck.model.rewriting import map_count_expressions
from retrycheck.model.steps import Let, get_step_target, iter_steps
from retrycheck.model.type_channels import (
    get_message_type,
    list_message_types,
    mark_selector,
    narrow_fact,
    remove_type_suffixes,
    specialize_expression,
    split_operation,
    split_topics,
)
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.values import compute_digest

_SELECTORS = WeakKeyDictionary[ServiceProfile, list[tuple[Channel, Selector]]]()


def split_model(source: ModelIndex, previous: Model | None) -> Model | None:
    """Return `None` if no channel has types. Unchanged services of `previous` are reused."""
    model, services = source.model, {}
    if not (messages := _map_typed_channels(source)):
        return None
    for name, service in model.services.items():
        used = {c: messages[c] for c in sorted(messages.keys() & source.profiles[name].channels)}
        digest = compute_digest((service.digest, list(used.items()))) if used else service.digest
        known = previous.services.get(name) if previous and used else None
        if known is None or known.digest != digest:
            known = _split_service(service, used, digest) if used else service
        services[name] = known
    topics = split_topics({c.name: message for c, message in messages.items() if c.is_topic})
    open_topics = (n for n in topics if remove_type_suffixes(n) in model.intent.open_topics)
    return replace(
        model,
        topics=model.topics | topics,
        services=services,
        facts=_split_facts(model.facts, services.values(), topics),
        intent=replace(
            model.intent, open_topics=tuple(sorted((*model.intent.open_topics, *open_topics)))
        ),
    )


def collect_shared_work(declared: Service, written: Service) -> set[tuple[str, str]]:
    """Return each operation with a selector and each target of only steps that its jobs share."""
    copies = Counter(
        (name, get_step_target(step), step.index)
        for handler in written.operations.values()
        if (name := remove_type_suffixes(handler.name)) != handler.name
        if not list_message_types(declared.operations[name].input)
        for step in filter(is_marked_as_work, iter_steps(handler.steps))
    )
    own = {key[:2] for key, count in copies.items() if count == 1}
    return {key[:2] for key in copies} - own


def _map_typed_channels(index: ModelIndex) -> dict[Channel, Message]:
    """Return the topics with `messages`, and the channels whose receiver has a selector."""
    topics = index.model.topics
    messages = {Channel(n, True): each for n, each in topics.items() if list_message_types(each)}
    selectors: dict[Channel, Selector] = {}
    for profile in index.relations.profiles.values():
        for channel, selector in _list_selectors(profile):
            extended = selectors.copy()
            if channel not in selectors and _add_selector(index, extended, channel, selector):
                selectors = extended
    for channel, selector in selectors.items():
        messages[channel] = mark_selector(index.relations.get_message(channel), *selector)
    return messages


def _list_selectors(profile: ServiceProfile) -> list[tuple[Channel, Selector]]:
    if profile not in _SELECTORS:
        _SELECTORS[profile] = [
            (profile.footprints[name].input_channel, selector)
            for name, operation in profile.service.operations.items()
            if (selector := find_selector(operation, profile.get_data_flow(name)))
        ]
    return _SELECTORS[profile]


def _add_selector(
    index: ModelIndex, selectors: dict[Channel, Selector], channel: Channel, selector: Selector
) -> bool:
    """Tell whether each send has a known type, once the senders that forward it are split too."""
    if channel in selectors or list_message_types(index.relations.get_message(channel)):
        return selectors.get(channel) == selector
    selectors[channel] = selector
    for service in index.sending_services.get(channel, ()):
        profile = index.profiles[service]
        for name in profile.senders.get(channel, ()):
            footprint, is_poller = profile.footprints[name], name in profile.pollers
            for value in (send.values[selector.field] for send in footprint.sends[channel]):
                if isinstance(value, InputField) and not is_poller:
                    forwarded = selector._replace(field=value.name)
                    if not _add_selector(index, selectors, footprint.input_channel, forwarded):
                        return False
                elif not (isinstance(value, Constant) and value.value in selector.values):
                    return False
    return True


def _split_service(service: Service, messages: Mapping[Channel, Message], digest: bytes) -> Service:
    topics, callees = (
        {channel.name: each for channel, each in messages.items() if channel.is_topic == is_topic}
        for is_topic in (True, False)
    )
    handlers = {n: split_operation(o, topics, callees) for n, o in service.operations.items()}
    operations, counts = {}, {}
    for name, group in handlers.items():
        for handler in group:
            requirements = {
                key: replace(item, joined=tuple(o.name for n in item.joined for o in handlers[n]))
                if item.joined
                else item
                for key, item in handler.requirements.items()
            }
            operations[handler.name] = replace(handler, requirements=requirements)
            if name in service.counts:
                original = service.operations[name]
                marked = (topics if original.topic else callees).get(original.topic or name)
                counts[handler.name] = _specialize_counts(handler, marked, service.counts[name])
    return replace(
        service,
        operations=dict(sorted(operations.items())),
        digest=digest,
        acceptances={o.name: each for n, each in service.acceptances.items() for o in handlers[n]},
        counts=counts,
        open_requests=tuple(each.name for name in service.open_requests for each in handlers[name]),
    )


def _specialize_counts(
    handler: Operation, message: Message | None, counts: OperationCounts
) -> OperationCounts:
    if message is None:
        return counts
    removed = {step.index for step in iter_steps(handler.steps) if isinstance(step, Let)}
    counts = OperationCounts(
        tuple(count for count in counts.counts if count.index not in removed),
        tuple(key for key in counts.effect_keys if key.index not in removed),
    )
    return map_count_expressions(counts, lambda _, v: specialize_expression(handler, message, v))


def _split_facts(
    facts: Mapping[FactPath, FactValue], services: Iterable[Service], topics: Mapping[str, Message]
) -> dict[FactPath, FactValue]:
    subjects = defaultdict[tuple[str, str], dict[str, Message]](dict)
    for name, message in topics.items():
        subjects["topics", remove_type_suffixes(name)][name] = message
    for operation in (each for service in services for each in service.operations.values()):
        if get_message_type(operation):
            declared_name = remove_type_suffixes(operation.name)
            subjects["operations", declared_name][operation.name] = operation.input
    split = dict(facts)
    for (section, declared_name, attribute), value in facts.items():
        for name, message in subjects.get((section, declared_name), {}).items():
            split.pop(path := (section, name, attribute), None)
            if (narrowed := narrow_fact(value, message)) is not None:
                split[path] = narrowed
    return split
