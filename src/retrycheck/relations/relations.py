"""The values that `ModelIndex` derives from a model, and that lints and premises read."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.republished_fields import Republication
from retrycheck.model.declarations import External, Message
from retrycheck.model.intent import Effect, Flow
from retrycheck.relations.collisions import (
    IdentityCollision,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.send_summaries import SendSummary
from retrycheck.relations.upstream_operations import UpstreamOperation
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.requirements import Bounds, get_service_name
from retrycheck.slices.slices import TopicSources


class SharedKey(NamedTuple):
    """`other` can send a key of `operation`. With `is_derived`, one of their calls is lost."""

    operation: str
    other: str
    is_derived: bool


class Relations(NamedTuple):
    """All that the context of a service may read. An unchanged value is mostly the same object.

    `profiles` has the services in normal form.
    `identity_collisions` is by channel and `key_collisions` by topic, and neither has empty values.
    `shared_keys` is by external, and `compensating_services` by callee. `callees` has each
    operation that calls another. `calling_services` has, by external, those that use it.
    `fed_channels` has the keys of `upstream_operations`.
    `forwarded_topics` has, by topic, the publishes of its subscribers that only inboxes guard.
    `forwarding_cycles` maps each topic on a cycle of those to its sorted component.
    `tested_words` has the services with each string literal that a step other than a send has.
    `null_tests` maps a topic without sources, and a field, to a subscriber that tests it.
    `relays` has, by topic, those downstream (`True`) or upstream of a forwarding subscriber.
    """

    bounds: Mapping[None, Bounds]
    externals: Mapping[str, External]
    effects: Mapping[str, Effect]
    flows: Mapping[str, Flow]
    unproven_intents: Mapping[str, bool]
    open_topics: Mapping[str, bool]
    facts: Mapping[FactPath, FactValue]
    topics: Mapping[str, Message]
    profiles: Mapping[str, ServiceProfile]
    topic_sources: Mapping[str, TopicSources]
    identity_collisions: Mapping[Channel, dict[IdentityCollision, str]]
    key_collisions: Mapping[str, dict[tuple[str, str], str]]
    shared_keys: Mapping[str, list[SharedKey]]
    compensating_services: Mapping[str, Collection[str]]
    calling_services: Mapping[str, Collection[str]]
    sending_services: Mapping[Channel, Collection[str]]
    subscribing_services: Mapping[str, Collection[str]]
    subscribers: Mapping[str, tuple[str, ...]]
    upstream_operations: Mapping[Channel, list[UpstreamOperation]]
    fed_channels: Mapping[None, frozenset[Channel]]
    forwarded_topics: Mapping[str, frozenset[Republication]]
    forwarding_cycles: Mapping[str, tuple[str, ...]]
    relays: Mapping[tuple[str, bool], list[str]]
    tested_words: Mapping[str, Collection[str]]
    null_tests: Mapping[str, dict[str, str]]
    send_summaries: Mapping[Channel, list[SendSummary]]
    callees: Mapping[str, tuple[str, ...]]

    def get_message(self, channel: Channel) -> Message:
        if channel.is_topic:
            return self.topics[channel.name]
        return self.profiles[get_service_name(channel.name)].callees[channel.name].input
