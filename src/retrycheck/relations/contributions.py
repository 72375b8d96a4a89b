"""What one service contributes to the relations between services, and their union over a model."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.republished_fields import Republication, list_relay_targets
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import Constant, iter_nodes
from retrycheck.model.linking.indexes import update_entries
from retrycheck.model.steps import Call, Publish, get_expressions
from retrycheck.relations.collisions import ProviderKey, SentMessage
from retrycheck.relations.looked_up_keys import find_resolution
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.send_summaries import SendSummary, summarize_send
from retrycheck.relations.upstream_operations import UpstreamOperation, iter_upstream_operations


class Contributions(NamedTuple):
    """Each member maps a key to the value of each service that has one. No entry is empty.

    `outboxes` has `None` for a direct publish. `forwards` has the publishes of a subscriber that
    only inboxes guard, and `null_tests` each field and subscriber that expects `null`.
    `provider_keys` is by the topic of the input, and `external_keys` has the calls by external.
    `callers` is by external too, and includes the calls without a key.
    """

    senders: Mapping[Channel, dict[str, bool]]
    subscribers: Mapping[str, dict[str, bool]]
    subscriber_names: Mapping[str, dict[str, list[str]]]
    compensators: Mapping[str, dict[str, bool]]
    callees: Mapping[str, dict[str, tuple[str, ...]]]
    requests: Mapping[Channel, dict[str, Message]]
    outboxes: Mapping[str, dict[str, list[str | None]]]
    sends: Mapping[Channel, dict[str, list[SentMessage]]]
    provider_keys: Mapping[str, dict[str, list[ProviderKey]]]
    external_keys: Mapping[str, dict[str, list[ProviderKey]]]
    callers: Mapping[str, dict[str, bool]]
    upstream_operations: Mapping[Channel, dict[str, list[UpstreamOperation]]]
    forwards: Mapping[str, dict[str, list[Republication]]]
    relays: Mapping[tuple[str, bool], dict[str, list[str]]]
    tested_words: Mapping[str, dict[str, bool]]
    null_tests: Mapping[str, dict[str, list[tuple[str, str]]]]
    send_summaries: Mapping[Channel, dict[str, list[SendSummary]]]


NO_CONTRIBUTIONS = Contributions._make({} for _ in Contributions._fields)
_VALUES = WeakKeyDictionary[ServiceProfile, dict[tuple[str, Any], Any]]()


def update_contributions(
    old: Contributions, services: Mapping[str, tuple[ServiceProfile | None, ServiceProfile | None]]
) -> tuple[Contributions, dict[str, set[Any]]]:
    """Replace the first profile of each of `services` by the second.

    Return the result, and for each member the keys whose entry has changed.
    """
    updated: dict[str, dict[Any, dict[str, Any]]] = defaultdict(dict)
    for service, profiles in services.items():
        before, after = (_get_values(profile) if profile else {} for profile in profiles)
        for member, key in before.keys() | after.keys():
            value, entries = after.get((member, key)), updated[member]
            # Equality would confuse the literals `1` and `true`, but not their origins.
            if value != before.get((member, key)):
                if key not in entries:
                    entries[key] = dict(getattr(old, member).get(key, {}))
                if value is None:
                    del entries[key][service]
                else:
                    entries[key][service] = value
    members = {
        name: update_entries(getattr(old, name), {k: v or None for k, v in updated[name].items()})
        for name in Contributions._fields
    }
    return Contributions(**members), {name: set(updated[name]) for name in members}


def _get_values(profile: ServiceProfile) -> dict[tuple[str, Any], Any]:
    if profile not in _VALUES:
        _VALUES[profile] = _collect_values(profile)
    return _VALUES[profile]


def _collect_values(profile: ServiceProfile) -> dict[tuple[str, Any], Any]:
    values: dict[tuple[str, Any], Any] = defaultdict(list)
    for name, operation in profile.service.operations.items():
        footprint = profile.footprints[name]
        values["callees", name] = tuple(footprint.callees)
        values.update((("tested_words", w), True) for w in _iter_tested_words(profile, name))
        for channel, upstream_operation in iter_upstream_operations(profile, name):
            values["upstream_operations", channel].append(upstream_operation)
        values.update((("callers", external), True) for external in footprint.externals)
        for key in profile.provider_keys[name]:
            if not key.is_lookup and "." not in key.external:
                values["external_keys", key.external].append(key)
        if (topic := operation.topic) is not None:
            values["subscribers", topic] = True
            values["subscriber_names", topic].append(name)
            values["provider_keys", topic] += profile.provider_keys[name]
            values["forwards", topic] += profile.forwarded_topics.get(name, ())
            if resolution := find_resolution(profile):
                values["forwards", topic] += resolution.profile.forwarded_topics.get(name, ())
            is_publisher = name in profile.forwarded_topics
            for target in list_relay_targets(profile.get_data_flow(name)) if is_publisher else ():
                values["relays", (topic, True)].append(target)
                values["relays", (target, False)].append(topic)
            fields = sorted(profile.collect_nullable_fields(name))
            values["null_tests", topic] += ((field, name) for field in fields)
        elif footprint.is_request:
            values["requests", footprint.input_channel] = operation.input
        for channel, steps in footprint.sends.items():
            values["senders", channel] = True
            for step in steps:
                origins = profile.keys.describe_key(operation, step.values.values())
                values["sends", channel].append(
                    SentMessage(
                        name,
                        footprint.input_channel,
                        operation.input.identity,
                        step.values,
                        dict(zip(step.values, origins, strict=True)),
                        step.index,
                    )
                )
                values["send_summaries", channel].append(summarize_send(profile, name, step))
                if isinstance(step, Publish) and step.outbox not in values["outboxes", step.topic]:
                    values["outboxes", step.topic].append(step.outbox)
                if isinstance(step, Call) and step.compensates:
                    values["compensators", step.target] = True
    return {key: value for key, value in values.items() if value}


def _iter_tested_words(profile: ServiceProfile, name: str) -> Iterator[str]:
    flow, poll = profile.get_data_flow(name), profile.service.operations[name].poll
    steps = (step for step in flow.steps if not isinstance(step, Call | Publish))
    expressions = [expression for step in steps for expression in get_expressions(step)]
    for node in iter_nodes([*expressions, *([poll.where] if poll and poll.where else ())]):
        if isinstance(node, Constant) and isinstance(node.value, str):
            yield node.value
