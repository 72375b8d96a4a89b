"""The relations between the services of a model: who sends on a channel, and who receives."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, TypeVar, cast

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.republished_fields import Republication
from retrycheck.graphs import iter_components
from retrycheck.model.declarations import Message, Model, Service
from retrycheck.model.linking.indexes import (
    find_changed_facts,
    find_replaced_keys,
    update_entries,
    update_sorted,
)
from retrycheck.relations.collision_index import CollisionIndex, Comparison
from retrycheck.relations.collisions import find_key_collisions, is_key_stored
from retrycheck.relations.contributions import NO_CONTRIBUTIONS, Contributions, update_contributions
from retrycheck.relations.overtaking import can_overtake_outbox
from retrycheck.relations.profiles import ServiceProfile as ServiceProfile
from retrycheck.relations.projections import Subject, find_projection_changes
from retrycheck.relations.relations import Relations as Relations
from retrycheck.relations.route_collisions import IdentityComparison, KeyComparison
from retrycheck.relations.routes import Senders
from retrycheck.relations.value_flow import Target
from retrycheck.relations.views import DerivedRelations
from retrycheck.schema.facts import FactPath
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.slices import UNNAMED_OUTBOXES, TopicSources

_K = TypeVar("_K")
_V = TypeVar("_V")


_NO_RELATIONS = Relations._make({} for _ in Relations._fields)


class ModelIndex:
    """The profiles of a model's services, and for each channel the services on both of its ends.

    With `previous`, it takes over all that the services which differ do not touch. With
    `defers_collisions`, `relations` has the collisions of `previous` until `collision_steps` ends.
    An index without `has_collisions` serves only lints, and as `previous` only another such index.
    """

    def __init__(
        self,
        model: Model,
        get_profile: Callable[[Service], ServiceProfile] = ServiceProfile,
        previous: "ModelIndex | None" = None,
        defers_collisions: bool = False,
        has_collisions: bool = True,
    ) -> None:
        self.model = model
        old_services = previous.model.services if previous else {}
        old_profiles = previous.profiles if previous else {}
        old = previous.relations if previous else _NO_RELATIONS
        replaced = {
            name: get_profile(model.services[name]) if name in model.services else None
            for name in sorted(find_replaced_keys(old_services, model.services))
        }
        replaced = {
            name: profile
            for name, profile in replaced.items()
            if profile is not old_profiles.get(name)
        }
        names = list(replaced)
        self.profiles: dict[str, ServiceProfile] = update_sorted(old_profiles, replaced)
        self._normal_profiles: dict[str, ServiceProfile] = update_sorted(
            previous._normal_profiles if previous else {},
            {name: profile and profile.get_normal_profile() for name, profile in replaced.items()},
        )
        normal_profiles = self._normal_profiles
        parts, changed = update_contributions(
            previous._parts if previous else NO_CONTRIBUTIONS,
            {name: (old.profiles.get(name), normal_profiles.get(name)) for name in names},
        )
        self._parts: Contributions = parts
        self.sending_services, self.subscribing_services = parts.senders, parts.subscribers
        topics = set(list_replaced_keys(old.topics, model.topics))
        source_topics = topics | changed["outboxes"] | changed["subscribers"]
        source_topics.update(channel.name for channel in changed["sends"] if channel.is_topic)
        source_topics.update(
            self._iter_reordered_topics(find_changed_facts(old.facts, model.facts))
        )
        has_other_externals = bool(list_replaced_keys(old.externals, model.externals))
        self.topic_sources = _update_values(
            old.topic_sources,
            source_topics,
            lambda topic: self._summarize_sources(topic) if topic in model.topics else None,
        )
        forwarded_topics = _update_values(
            old.forwarded_topics,
            changed["forwards"],
            lambda topic: frozenset(_join_values(parts.forwards, topic)) or None,
        )
        upstream_operations = _update_values(
            old.upstream_operations,
            changed["upstream_operations"],
            lambda channel: _join_values(parts.upstream_operations, channel) or None,
        )
        self.relations: Relations = Relations(
            bounds={None: model.bounds},
            externals=model.externals,
            effects=model.intent.effects,
            flows=model.intent.flows,
            open_topics=dict.fromkeys(model.intent.open_topics, True),
            unproven_intents=dict.fromkeys(model.intent.unproven, True),
            facts=model.facts,
            topics=model.topics,
            profiles=normal_profiles,
            topic_sources=self.topic_sources,
            identity_collisions=old.identity_collisions,
            key_collisions=_update_values(
                old.key_collisions,
                changed["provider_keys"].union(parts.provider_keys if has_other_externals else ()),
                self._find_key_collisions,
            ),
            shared_keys=old.shared_keys,
            compensating_services=parts.compensators,
            calling_services=parts.callers,
            sending_services=parts.senders,
            subscribing_services=parts.subscribers,
            subscribers=_update_values(
                old.subscribers,
                changed["subscriber_names"],
                lambda topic: tuple(_join_values(parts.subscriber_names, topic)) or None,
            ),
            upstream_operations=upstream_operations,
            fed_channels=_update_values(
                old.fed_channels, [None], lambda _: frozenset(upstream_operations)
            ),
            forwarded_topics=forwarded_topics,
            forwarding_cycles=_update_cycles(old, forwarded_topics),
            relays=_update_values(
                old.relays, changed["relays"], lambda key: _join_values(parts.relays, key) or None
            ),
            tested_words=parts.tested_words,
            null_tests=_update_values(old.null_tests, changed["null_tests"], self._find_null_tests),
            send_summaries=_update_values(
                old.send_summaries,
                changed["send_summaries"],
                lambda key: list(dict.fromkeys(_join_values(parts.send_summaries, key))) or None,
            ),
            callees=_update_values(
                old.callees,
                changed["callees"],
                lambda name: tuple(_join_values(parts.callees, name)) or None,
            ),
        )
        if not has_collisions:
            self.relations = self.relations._replace(identity_collisions={}, shared_keys={})
            return
        changes = find_projection_changes(old.profiles, normal_profiles) if previous else set()
        changes.update(("sending_services", channel) for channel in changed["senders"])
        self._derived: DerivedRelations = DerivedRelations(
            _NO_RELATIONS._replace(profiles=normal_profiles, sending_services=parts.senders),
            previous._derived if previous else None,
            changes,
        )
        edited = set[Target]().union(
            changed["sends"],
            changed["requests"],
            (Channel(topic, True) for topic in topics),
            changed["external_keys"],
            parts.external_keys if has_other_externals else (),
        )
        self._collisions: CollisionIndex = CollisionIndex(
            previous._collisions if previous else None
        )
        self.collision_steps: Iterator[None] = self._iter_collision_steps(changes, edited)
        for _ in () if defers_collisions else self.collision_steps:
            pass

    def _iter_collision_steps(self, changes: set[Subject], edited: set[Target]) -> Iterator[None]:
        found = yield from self._collisions.update_collisions(
            self._derived, changes, edited, self._create_comparison
        )
        self.relations = self.relations._replace(
            identity_collisions=_update_values(
                self.relations.identity_collisions,
                (target for target in found if isinstance(target, Channel)),
                lambda channel: found[channel] or None,
            ),
            shared_keys=_update_values(
                self.relations.shared_keys,
                (target for target in found if isinstance(target, str)),
                lambda name: found[name] or None,
            ),
        )
        del self.collision_steps

    def _iter_reordered_topics(self, paths: Collection[FactPath]) -> Iterator[str]:
        yield from (path[1] for path in paths if path[0] == "topics")
        outboxes = (path[1] for path in paths if path[0] == "outboxes")
        for service in set(map(get_service_name, outboxes)) & self.profiles.keys():
            yield from self.profiles[service].published_topics

    def _find_null_tests(self, topic: str) -> dict[str, str] | None:
        """A publisher in the model does not show that the topic has no other."""
        return dict(_join_values(self._parts.null_tests, topic)) or None

    def _get_message(self, channel: Channel) -> Message:
        if channel.is_topic:
            return self.model.topics[channel.name]
        (message,) = self._parts.requests[channel].values()
        return message

    def _create_comparison(self, view: Senders, target: Target) -> Comparison | None:
        if isinstance(target, Channel):
            if sends := _join_values(self._parts.sends, target):
                return IdentityComparison(view, target, self._get_message(target), sends)
        elif len(keys := _join_values(self._parts.external_keys, target)) > 1:
            external = self.model.externals[target]
            return KeyComparison(view, external, keys) if is_key_stored(external) else None
        return None

    def _find_key_collisions(self, topic: str) -> dict[tuple[str, str], str] | None:
        keys = _join_values(self._parts.provider_keys, topic)
        return find_key_collisions(keys, self.model.externals) or None

    def _summarize_sources(self, topic: str) -> TopicSources:
        """Return the sources of `topic`, without the names of outboxes that do not matter.

        Of several sources, the semantics observes only that they are several, and whether an outbox
        has `ordering: none`, unless `publish_order` decides. So a new publisher changes no slice.
        """
        services = self._parts.outboxes.get(topic, {}).keys()
        sources = set(_join_values(self._parts.outboxes, topic))
        outboxes = sorted(outbox for outbox in sources if outbox is not None)
        if len(sources) > 1:
            facts = self.model.facts
            unordered = [n for n in outboxes if facts.get(("outboxes", n, "ordering")) == "none"]
            named = [] if ("topics", topic, "publish_order") in facts else unordered[:1]
            outboxes = sorted([*named, *UNNAMED_OUTBOXES][:2])
        is_consumed = not services.isdisjoint(self.subscribing_services.get(topic, ()))
        is_declared = self.model.facts.get(("topics", topic, "publish_order")) == "preserved"
        can_overtake = is_declared and can_overtake_outbox(
            self._parts.outboxes.get(topic, {}),
            self._parts.sends.get(Channel(topic, is_topic=True), {}),
            self.model.facts.get(("topics", topic, "ordering")),
        )
        is_direct = sources == {None} or can_overtake
        return TopicSources(tuple(outboxes), is_direct, is_consumed and len(services) > 1)


def group_by_service(
    items: Iterable[_V], get_operation: Callable[[_V], str]
) -> dict[str, list[_V]]:
    """The reader of one group of a derived relation does not depend on the others."""
    groups: dict[str, list[_V]] = {}
    for item in items:
        groups.setdefault(get_service_name(get_operation(item)), []).append(item)
    return groups


def list_replaced_keys(old: Mapping[Any, object], new: Mapping[Any, object]) -> list[Any]:
    """Compare equal values by `repr` too, as equality would confuse `1` and `true`."""
    pairs = ((key, old.get(key), new.get(key)) for key in find_replaced_keys(old, new))
    return [key for key, before, after in pairs if before != after or repr(before) != repr(after)]


def _update_cycles(
    old: Relations, forwarded_topics: Mapping[str, frozenset[Republication]]
) -> Mapping[str, tuple[str, ...]]:
    if forwarded_topics is old.forwarded_topics:
        return old.forwarding_cycles
    graph = {topic: {hop.topic for hop in hops} for topic, hops in forwarded_topics.items()}
    cycles = dict[str, tuple[str, ...]]()
    for component in iter_components(graph, lambda topic: graph.get(topic, ())):
        if len(component) > 1 or component[0] in graph.get(component[0], ()):
            cycles |= dict.fromkeys(component, tuple(sorted(component)))
    return _update_values(old.forwarding_cycles, {*old.forwarding_cycles, *cycles}, cycles.get)


def _join_values(member: Mapping[_K, Mapping[str, Iterable[_V]]], key: _K) -> list[_V]:
    """Return the items that the services contribute to `key`, in the order of their names."""
    values = member.get(key, {})
    return [item for service in sorted(values) for item in values[service]]


def _update_values(
    old: Mapping[_K, _V], keys: Iterable[_K], compute_value: Callable[[_K], _V | None]
) -> Mapping[_K, _V]:
    """Compute the values of `keys` again, keep the objects of equal ones, and remove `None`."""
    changes = {key: value for key in keys if (value := compute_value(key)) != old.get(key)}
    return update_entries(cast(dict[_K, _V], old), changes) if changes else old
