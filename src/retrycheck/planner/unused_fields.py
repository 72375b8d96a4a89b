"""Removes each optional field of a topic that no publisher sets and nothing reads.

Such a field is `null` in each message of the model, and decides nothing in a message from
elsewhere, so the model has the same executions without it. A topic usually gains a field in that
state. Its users then remain the services that they were, and the edit plans nothing.
"""

from collections import defaultdict
from collections.abc import Container, Mapping, Set
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from retrycheck.analysis.footprints import collect_input_fields
from retrycheck.model.declarations import Message, Model, Operation, Service
from retrycheck.model.expressions import Constant
from retrycheck.model.intent import NO_COUNTS
from retrycheck.model.linking.indexes import (
    find_changed_keys,
    find_replaced_keys,
    update_entries,
    update_sorted,
)
from retrycheck.model.steps import (
    Publish,
    Step,
    get_expressions,
    iter_count_expressions,
    iter_steps,
    map_steps,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.facts import FactPath, FactValue, KeyFields
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.values import compute_digest

_NULL = Constant(None)


class _Use(NamedTuple):
    """The fields of one topic that one service sets or reads."""

    fields: frozenset[str]
    is_publisher: bool


@dataclass(frozen=True, eq=False)
class PrunedModel:
    """`model` is `declared` without the `unused` fields of each topic.

    `uses` is by topic and service, for the topics that have a field which could be unused.
    """

    declared: Model
    model: Model
    uses: dict[str, dict[str, _Use]]
    unused: dict[str, frozenset[str]]


def remove_unused_fields(
    model: Model,
    previous: PrunedModel | None = None,
    profiles: Mapping[str, ServiceProfile] | None = None,
) -> PrunedModel:
    """`profiles` are those of `previous.model`. A service that equals one of them is that one."""
    old = previous or PrunedModel(empty := replace(model, services={}, topics={}), empty, {}, {})
    candidates = _map_candidates(model.topics)
    if not (candidates or old.unused):
        return PrunedModel(model, model, {}, {})
    edited = find_replaced_keys(old.declared.services, model.services)
    uses = _update_uses(old.uses, model, edited, candidates)
    named = _collect_key_fields(model.facts).union(
        *(e.once_per for e in model.intent.effects.values() if isinstance(e.once_per, tuple))
    )
    unused = {
        topic: fields
        for topic, users in uses.items()
        # Without a publisher, a field shows the lints what the messages from outside tell apart.
        if topic not in model.intent.open_topics and any(u.is_publisher for u in users.values())
        if (fields := candidates[topic].difference(named, *(u.fields for u in users.values())))
    }
    topics = find_changed_keys(old.unused, unused)
    edited.update(*(each.get(topic, ()) for each in (old.uses, uses) for topic in topics))
    # A snapshot holds no pruned service.
    edited.update(name for name, service in old.model.services.items() if not service.digest)
    services = dict[str, Service | None]()
    for name in edited:
        services[name] = service = model.services.get(name)
        if service and (own := {t: fields for t, fields in unused.items() if name in uses[t]}):
            pruned, profile = _prune_service(service, own), (profiles or {}).get(name)
            if profile and _encode_content(profile.service) == _encode_content(pruned):
                known = old.model.services[name]
                pruned = known if known.digest else profile.service
            services[name] = pruned
    pruned_topics = old.model.topics
    if topics or old.declared.topics is not model.topics:
        changes = {topic: _prune_message(model.topics[topic], unused[topic]) for topic in unused}
        pruned_topics = update_entries(model.topics, changes)
    all_services = update_sorted(old.model.services, services)
    return PrunedModel(
        model, replace(model, topics=pruned_topics, services=all_services), uses, unused
    )


@memoize_by_identity(8)
def _map_candidates(topics: Mapping[str, Message]) -> dict[str, frozenset[str]]:
    """A field of only some types of message, or of an element of a list, always stays."""
    return {
        topic: frozenset(names)
        for topic, message in topics.items()
        if (
            names := [
                name
                for name, field in message.fields.items()
                if field.optional and field.kind != "sequence" and not field.message_types
                if name.isidentifier() and name not in message.identity
            ]
        )
    }


@memoize_by_identity(8)
def _collect_key_fields(facts: Mapping[FactPath, FactValue]) -> frozenset[str]:
    keys = (value.key for value in facts.values() if type(value) is KeyFields)
    return frozenset[str]().union(*keys)


def _update_uses(
    old: dict[str, dict[str, _Use]], model: Model, edited: Set[str], topics: Mapping[str, object]
) -> dict[str, dict[str, _Use]]:
    changes: dict[str, dict[str, _Use | None]] = {
        topic: dict.fromkeys(edited & old.get(topic, {}).keys()) for topic in topics
    }
    # A field can become optional without a change of the publishers that set it.
    added = topics.keys() - old.keys()
    for name in model.services if added else edited & model.services.keys():
        for topic, use in _map_uses(
            model.services[name], topics if name in edited else added
        ).items():
            changes[topic][name] = use
    return {topic: update_entries(old.get(topic, {}), own) for topic, own in changes.items()}


def _map_uses(service: Service, topics: Container[str]) -> dict[str, _Use]:
    """A requirement can join each operation that has the fields of its key."""
    operations = service.operations.values()
    keys = {name for each in operations for item in each.requirements.values() for name in item.key}
    fields, published = defaultdict[str, set[str]](set), set[str]()
    for operation in operations:
        steps = list(iter_steps(operation.steps))
        for step in steps:
            if isinstance(step, Publish) and step.topic in topics:
                published.add(step.topic)
                fields[step.topic].update(n for n, value in step.values.items() if value != _NULL)
        if operation.topic is not None and operation.topic in topics:
            values = [value for step in steps for value in get_expressions(step)]
            counts = service.counts.get(operation.name, NO_COUNTS)
            values += iter_count_expressions(counts.counts)
            values += (value for key in counts.effect_keys for value in key.values)
            fields[operation.topic].update(
                keys, operation.input.identity, collect_input_fields(values)
            )
    return {topic: _Use(frozenset(names), topic in published) for topic, names in fields.items()}


def _prune_service(service: Service, unused: Mapping[str, frozenset[str]]) -> Service:
    def prune_step(step: Step) -> Step:
        if not (isinstance(step, Publish) and step.topic in unused):
            return step
        values = {name: v for name, v in step.values.items() if name not in unused[step.topic]}
        return replace(step, values=values)

    def prune_operation(operation: Operation) -> Operation:
        if fields := unused.get(operation.topic or ""):
            operation = replace(operation, input=_prune_message(operation.input, fields))
        if any(isinstance(s, Publish) and s.topic in unused for s in iter_steps(operation.steps)):
            operation = replace(operation, steps=map_steps(operation.steps, prune_step))
        return operation

    return replace(
        service,
        operations={name: prune_operation(each) for name, each in service.operations.items()},
        digest=compute_digest((service.digest, {t: sorted(names) for t, names in unused.items()})),
    )


def _prune_message(message: Message, unused: Set[str]) -> Message:
    return replace(message, fields={n: t for n, t in message.fields.items() if n not in unused})


def _encode_content(service: Service) -> bytes:
    """Equality would confuse `1` and `true`, and ignore the order of fields."""
    return msgspec.msgpack.encode(replace(service, digest=b""))
