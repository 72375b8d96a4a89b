"""Builds the model in which each type of message or request has a channel of its own."""

from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import TypeVar
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from retrycheck.analysis.data_flows import get_data_flow, is_marked_as_work
from retrycheck.analysis.footprints import Channel
from retrycheck.model.declarations import Message, Model, Operation, Service
from retrycheck.model.intent import OperationCounts
from retrycheck.model.linking.indexes import find_changed_facts, update_entries, update_sorted
from retrycheck.model.rewriting import map_count_expressions, remove_steps
from retrycheck.model.steps import Call, Let, Write, get_step_target, iter_steps
from retrycheck.model.type_channels import (
    get_message_type,
    list_message_types,
    narrow_fact,
    remove_type_suffixes,
    specialize_expression,
    split_operation,
    split_topics,
)
from retrycheck.planner.selected_channels import Receiver, list_selecting_receivers, select_channels
from retrycheck.planner.written_models import (
    WrittenModel,
    find_edited_services,
    map_subject_facts,
    update_services,
)
from retrycheck.relations.index import ModelIndex, list_replaced_keys
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import compute_digest

_K = TypeVar("_K")
_V = TypeVar("_V")
_LINTED_OPERATIONS = WeakKeyDictionary[ServiceProfile, Collection[str]]()
# The facts of the channels or handlers of one topic or service. `None` deletes a fact.
_TypedFacts = dict[FactPath, FactValue | None]


@dataclass(frozen=True, eq=False)
class SplitModel(WrittenModel):
    """`messages` has the channels with types, and `typed_topics` those with declared `messages`.

    `handlers` has, for each split service, the input of each handler of one type. `topics` is by
    channel, `selectors` and `own_topics` by service, and `facts` by a section and one of those.
    """

    typed_topics: dict[Channel, Message]
    selectors: dict[str, list[Receiver]]
    own_topics: dict[str, dict[str, str]]
    messages: dict[Channel, Message]
    topics: dict[str, dict[str, Message]]
    handlers: dict[str, dict[str, Message]]
    facts: dict[tuple[str, str], _TypedFacts]


def split_model(source: ModelIndex, previous: SplitModel | None) -> SplitModel:
    """A selector only splits a receiver, which few lints of other services would notice."""
    model, edited = source.model, find_edited_services(previous, source.model)
    old = previous or SplitModel(model, model, set(), {}, {}, {}, {}, {}, {}, {})
    has_topics = previous is not None and old.declared.topics is model.topics
    typed_topics = old.typed_topics if has_topics else _map_typed_topics(model)
    profiles = source.relations.profiles
    selectors = update_sorted(
        old.selectors,
        {n: (n in profiles and list_selecting_receivers(profiles[n])) or None for n in edited},
    )
    selected, own_topics = select_channels(source, selectors)
    messages = typed_topics | selected
    channels: list[Channel] = list_replaced_keys(old.messages, messages)
    services, handlers = dict[str, Service | None](), dict[str, dict[str, Message] | None]()
    users = (_list_channel_users(source, channel) for channel in channels)
    for name in edited.union(*users, list_replaced_keys(old.own_topics, own_topics)):
        services[name], handlers[name] = (service := model.services.get(name)), None
        moved = own_topics.get(name, {})
        moved_channels = {Channel(topic, is_topic=True) for topic in moved.values()}
        if service and (own := messages.keys() & source.profiles[name].channels | moved_channels):
            used = {channel: messages[channel] for channel in sorted(own)}
            digest = compute_digest((service.digest, list(used.items()), moved))
            known = old.model.services.get(name)
            if known is None or known.digest != digest:
                known = _split_service(service, used, moved, selectors.get(name, ()), digest)
            services[name] = known
            handlers[name] = {
                n: o.input for n, o in known.operations.items() if get_message_type(o)
            }
    names = [channel.name for channel in channels if channel.is_topic]
    split = {
        n: split_topics({n: m}) if (m := messages.get(Channel(n, True))) else None for n in names
    }
    topics, all_handlers = update_entries(old.topics, split), update_entries(old.handlers, handlers)
    owners = {("topics", name) for name in names} | {("operations", name) for name in handlers}
    owners.update(map(_get_fact_owner, find_changed_facts(old.declared.facts, model.facts)))
    owners |= {("topics", n) for n in topics if ("topics", remove_type_suffixes(n)) in owners}
    inputs = {"topics": topics, "operations": all_handlers}
    changes = {
        owner: own_facts or None
        for owner in owners
        if (own_inputs := inputs.get(owner[0])) is not None
        for own_facts in [_narrow_facts(model, owner[0], own_inputs.get(owner[1], {}))]
        if repr(own_facts) != repr(old.facts.get(owner, {}))
    }
    typed_facts, facts = update_entries(old.facts, changes), old.model.facts
    if changes or old.declared.facts is not model.facts:
        facts = update_entries(model.facts, _join_mappings(typed_facts.values()))
    all_topics = old.model.topics
    if names or not has_topics:
        all_topics = update_entries(model.topics, _join_mappings(topics.values()))
    open_topics = [each for name in model.intent.open_topics for each in topics.get(name, ())]
    written = replace(
        model,
        topics=all_topics,
        services=update_services(previous, services),
        facts=facts,
        intent=replace(
            model.intent, open_topics=tuple(sorted((*model.intent.open_topics, *open_topics)))
        ),
    )
    linted = set(model.services if typed_topics else all_handlers)
    return SplitModel(
        model,
        written,
        linted,
        typed_topics,
        selectors,
        own_topics,
        messages,
        topics,
        all_handlers,
        typed_facts,
    )


def select_split_operations(declared: ServiceProfile, written: ServiceProfile) -> Collection[str]:
    """Return the operations of `written` but for the copies that another one stands for.

    The selector of one subscriber splits all subscribers of its topic. Those copies of an operation
    are linted once whose steps are equal, beside equal steps of the peers on that topic. If it has
    the declared steps, and no peer has changed, only the declared operation is linted.
    """
    if written not in _LINTED_OPERATIONS:
        copies = defaultdict[str, dict[str, Operation]](dict)
        for name, handler in written.service.operations.items():
            copies[remove_type_suffixes(name)][get_message_type(handler)] = handler
        names = {each for name in copies for each in _iter_distinct_copies(declared, copies, name)}
        _LINTED_OPERATIONS[written] = {name: None for name in written.footprints if name in names}
    return _LINTED_OPERATIONS[written]


def _iter_distinct_copies(
    declared: ServiceProfile, copies: Mapping[str, Mapping[str, Operation]], name: str
) -> Iterator[str]:
    """`copies` has the handlers of each declared operation by type."""
    operations, footprint = declared.service.operations, declared.footprints[name]
    if len(copies[name]) == 1 or list_message_types(operations[name].input):
        yield from (handler.name for handler in copies[name].values())
        return
    peers = [
        other
        for other, each in declared.footprints.items()
        if other != name and not footprint.accessed_tables.isdisjoint(each.accessed_tables)
    ]
    if all(len(copies[peer]) == 1 for peer in peers) and all(
        handler.steps == operations[each].steps
        for each in (name, *peers)
        for handler in copies[each].values()
    ):
        return
    siblings = [n for n in peers if declared.footprints[n].input_channel == footprint.input_channel]
    variants = list[object]()
    for message_type, handler in copies[name].items():
        variant = [
            handler.steps,
            *(copies[each].get(message_type, handler).steps for each in siblings),
        ]
        if variant not in variants:
            variants.append(variant)
            yield handler.name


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


def _map_typed_topics(model: Model) -> dict[Channel, Message]:
    return {Channel(n, True): each for n, each in model.topics.items() if list_message_types(each)}


def _list_channel_users(index: ModelIndex, channel: Channel) -> list[str]:
    receivers = index.subscribing_services.get(remove_type_suffixes(channel.name), ())
    return [
        *index.sending_services.get(channel, ()),
        *(receivers if channel.is_topic else [get_service_name(channel.name)]),
    ]


def _split_service(
    service: Service,
    messages: Mapping[Channel, Message],
    own_topics: Mapping[str, str],
    receivers: Iterable[Receiver],
    digest: bytes,
) -> Service:
    topics, callees = (
        {channel.name: each for channel, each in messages.items() if channel.is_topic == is_topic}
        for is_topic in (True, False)
    )
    originals = service.operations | {
        name: replace(service.operations[name], topic=topic) for name, topic in own_topics.items()
    }
    handlers = {
        name: [_remove_untyped_calls(each, callees) for each in split_operation(o, topics, callees)]
        for name, o in originals.items()
    }
    for name, _, selector in receivers:
        if not selector.has_meeting_jobs:
            handlers[name] = _remove_shared_sends(handlers[name])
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
                original = originals[name]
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


def _remove_shared_sends(handlers: list[Operation]) -> list[Operation]:
    """Remove each send or call of several jobs on which no step of one job depends.

    Their traces are most of the cost of a wide handler. A shared write can exclude a race.
    """
    flows = list(map(get_data_flow, handlers))
    jobs = [frozenset(s.index for s in flow.steps if is_marked_as_work(s)) for flow in flows]
    counts = Counter(index for job in set(jobs) for index in job)
    results = []
    for handler, flow, job in zip(handlers, flows, jobs, strict=True):
        own = [flow.steps[index] for index in job if counts[index] == 1]
        kept = {step.index for each in own for step in (each, *flow.list_dependencies(each))}
        kept.update(index for step in own for index in getattr(step, "compensates", ()))
        kept.update(index for index in job if isinstance(flow.steps[index], Write))
        # A step can enclose others, in its handler of an error or a timeout.
        removed = {i for i in job if kept.isdisjoint(s.index for s in iter_steps((flow.steps[i],)))}
        results.append(replace(handler, steps=remove_steps(handler.steps, removed)))
    return results


def _remove_untyped_calls(handler: Operation, callees: Container[str]) -> Operation:
    """A call without a literal in the selector names none of the handlers of its target."""
    calls = (step for step in iter_steps(handler.steps) if isinstance(step, Call))
    if indexes := {call.index for call in calls if call.target in callees}:
        return replace(handler, steps=remove_steps(handler.steps, indexes))
    return handler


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


def _get_fact_owner(path: FactPath) -> tuple[str, str]:
    section, name, _ = path
    return section, get_service_name(name) if section == "operations" else name


def _narrow_facts(model: Model, section: str, inputs: Mapping[str, Message]) -> _TypedFacts:
    """Return the facts of the topics or handlers of one type each that `inputs` names."""
    return {
        (section, name, attribute): narrow_fact(value, message)
        for name, message in inputs.items()
        for attribute, value in map_subject_facts(
            model.facts, section, remove_type_suffixes(name)
        ).items()
    }


def _join_mappings(mappings: Iterable[Mapping[_K, _V]]) -> dict[_K, _V]:
    joined = dict[_K, _V]()
    for mapping in mappings:
        joined.update(mapping)
    return joined
