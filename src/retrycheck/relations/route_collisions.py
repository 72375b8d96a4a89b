"""Identities and provider keys that collide because senders pass one value on several routes.

`collisions.py` compares the origins within each service, and cannot tell that two fields of
different inputs hold one value.
"""

import itertools
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.key_patterns import (
    KeyPattern,
    Origin,
    can_name_one_entity,
    is_scoped_field,
    iter_overlapping_pairs,
    relate_keys,
)
from retrycheck.analysis.terms import Guard, LocalValue, can_all_hold
from retrycheck.model.declarations import External, Message
from retrycheck.model.expressions import Constant, Fresh, InputField
from retrycheck.model.steps import Call
from retrycheck.relations.collisions import (
    IdentityCollision,
    ProviderKey,
    SentMessage,
    iter_determined_fields,
)
from retrycheck.relations.routes import Route, RouteFinder
from retrycheck.schema.requirements import get_service_name

_ANY_SOURCE = Origin("source")


class SharedKey(NamedTuple):
    """`other` can send a key of `operation`. With `is_derived`, it does so for the same input."""

    operation: str
    other: str
    is_derived: bool


class _Arrival(NamedTuple):
    """`route` ends at the step that has the index `position` in the list of compared steps."""

    position: int
    route: Route


def find_forwarded_collisions(
    finder: RouteFinder, channel: Channel, message: Message, sends: Sequence[SentMessage]
) -> dict[IdentityCollision, str]:
    """Return what `find_identity_collisions` does, for identities that senders have passed on."""
    collisions: dict[IdentityCollision, str] = {}
    for unique_field, identity, fields in iter_determined_fields(message):
        comparable = [s for s in sends if not any(type(s.values[n]) is Fresh for n in identity)]
        arrivals: list[_Arrival] = []
        for position, send in enumerate(comparable if fields else ()):
            key, values = (
                finder.create_terms(send.operation, map(send.values.__getitem__, names))
                for names in (identity, fields)
            )
            routes = finder.list_routes(Route(send.operation, send.step_index, key, values))
            arrivals += (_Arrival(position, route) for route in routes)
        for first, second, is_derived in _iter_equal_identities(finder, arrivals):
            names = comparable[first.position].operation, comparable[second.position].operation
            for index, field in enumerate(fields if names[0] != names[1] else ()):
                if not _agree_on_value(first.route, second.route, index, is_derived):
                    for name, other in (names, names[::-1]):
                        collisions.setdefault(IdentityCollision(name, field, unique_field), other)
        for position, route in arrivals:
            for field in _list_replaced_fields(finder, channel, route, identity, fields):
                collision = IdentityCollision(comparable[position].operation, field, unique_field)
                collisions.setdefault(collision, f"the sender of the input of {route.operation}")
    return collisions


def _list_replaced_fields(
    finder: RouteFinder, channel: Channel, route: Route, identity: Sequence[str], fields: list[str]
) -> list[str]:
    """Return the fields that `route` changes, if it leads back to `channel` with one identity."""
    if finder.get_input_channel(route.operation) != channel:
        return []
    key, values = (tuple(map(InputField, names)) for names in (identity, fields))
    received = route._replace(key=key, values=values)
    if not _can_keys_be_equal(received, route):
        return []
    return [f for i, f in enumerate(fields) if not _agree_on_value(received, route, i, True)]


def _iter_equal_identities(
    finder: RouteFinder, arrivals: list[_Arrival]
) -> Iterator[tuple[_Arrival, _Arrival, bool]]:
    """Yield each pair, and whether it derives from one input and not from fields of one name."""
    for first, second in _iter_derived_pairs(finder, arrivals):
        if first.route.length or second.route.length:
            yield first, second, True
    by_names: dict[Hashable, list[_Arrival]] = defaultdict(list)
    for arrival in arrivals:
        name, key = arrival.route.operation, arrival.route.key
        identity = finder.get_profile(name).service.operations[name].input.identity
        is_named = not any(
            isinstance(part, LocalValue)
            or (isinstance(part, InputField) and is_scoped_field(part.name, identity))
            for part in key
        )
        if is_named and not finder.has_sender(name):
            by_names[key].append(arrival)
    for group in by_names.values():
        for first, second in itertools.combinations(group, 2):
            channels = {finder.get_input_channel(each.route.operation) for each in (first, second)}
            if len(channels) > 1 and (first.route.length or second.route.length):
                yield first, second, False


def _iter_derived_pairs(
    finder: RouteFinder, arrivals: Iterable[_Arrival]
) -> Iterator[tuple[_Arrival, _Arrival]]:
    """Yield the routes that part at one input, and that can have equal keys.

    Two routes that begin with the same step are compared where they part.
    """
    by_source: dict[Hashable, list[_Arrival]] = defaultdict(list)
    for arrival in arrivals:
        channel = finder.get_input_channel(arrival.route.operation)
        for index, part in enumerate(arrival.route.key):
            if not isinstance(part, Constant):
                by_source[channel, index, part].append(arrival)
    for group in by_source.values():
        for first, second in itertools.combinations(group, 2):
            if (
                first.position != second.position
                and first.route.first_hop != second.route.first_hop
                and _can_keys_be_equal(first.route, second.route)
                and not _are_alternatives(finder, first.route, second.route)
            ):
                yield first, second


def _can_keys_be_equal(first: Route, second: Route) -> bool:
    """Different fields, and different local values, are assumed to differ."""
    if len(first.key) != len(second.key):
        return False
    for pair in zip(first.key, second.key, strict=True):
        literals = [part.value for part in pair if isinstance(part, Constant)]
        fields = [part for part in pair if isinstance(part, InputField)]
        if pair[0] != pair[1] and not (
            literals
            and fields
            and all(
                guard.admits_value(literals[0])
                for guard in first.guards | second.guards
                if guard.term == fields[0]
            )
        ):
            return False
    return True


def _are_alternatives(finder: RouteFinder, first: Route, second: Route) -> bool:
    """Tell whether one input takes at most one of the routes, and no other input has its key."""
    profile = finder.get_profile(first.operation)
    identity = profile.service.operations[first.operation].input.identity
    if not any(isinstance(part, LocalValue) for part in first.key) and not all(
        InputField(name) in first.key and InputField(name) in second.key for name in identity
    ):
        return False
    flow = profile.get_data_flow(first.operation)
    return not can_all_hold(first.guards | second.guards) or (
        first.operation == second.operation
        and not flow.can_both_run(flow.steps[first.step_index], flow.steps[second.step_index])
    )


def _agree_on_value(first: Route, second: Route, index: int, is_derived: bool) -> bool:
    """With `is_derived`, the terms of both routes are those of one input."""
    left, right = first.values[index], second.values[index]
    if (left, right) in zip(first.key, second.key, strict=True):
        return True
    if left == right:
        return is_derived or isinstance(left, Constant)
    return is_derived and any(
        isinstance(literal, Constant)
        and not can_all_hold(
            (*first.guards, *second.guards, Guard(other, frozenset((literal.value,)), True))
        )
        for literal, other in ((left, right), (right, left))
    )


def find_shared_keys(
    finder: RouteFinder, external: External, keys: Sequence[ProviderKey]
) -> list[SharedKey]:
    """Return the operations that share a key of `external`, and that no slice holds together.

    As for a `key-collision`, two calls of one input must differ in their `values` or be `required`.
    A later call replaces what an `overwrite` external holds, so there any two inputs count.
    """
    pairs = [
        (first, second)
        for first, second in iter_overlapping_pairs([_erase_sources(key.pattern) for key in keys])
        if not _share_slice(keys[first], keys[second])
    ]
    calls = {index: _get_call(finder, keys[index]) for pair in pairs for index in pair}
    arrivals: list[_Arrival] = []
    patterns: dict[int, KeyPattern] = {}
    for index, call in sorted(calls.items()):
        name = keys[index].operation
        key, values = (finder.create_terms(name, each) for each in (call.key, call.values.values()))
        routes = finder.list_routes(Route(name, call.index, key, values))
        arrivals += (_Arrival(index, route) for route in routes)
        if external.idempotency == "overwrite":
            patterns[index] = _add_sent_origins(finder, keys[index], routes)
    shared = set[SharedKey]()

    def add_pair(first: int, second: int, is_derived: bool) -> None:
        names = keys[first].operation, keys[second].operation
        shared.update(SharedKey(name, other, is_derived) for name, other in (names, names[::-1]))

    for first, second in _iter_derived_pairs(finder, arrivals):
        own, other = calls[first.position], calls[second.position]
        is_repeat = own.values.keys() == other.values.keys() and all(
            _agree_on_value(first.route, second.route, index, True)
            for index in range(len(own.values))
        )
        is_lost = not is_repeat or own.required or other.required
        if is_lost and not _share_slice(keys[first.position], keys[second.position]):
            add_pair(first.position, second.position, True)
    for pair in pairs if external.idempotency == "overwrite" else ():
        own, other = (calls[index] for index in pair)
        is_repeat = own.values == other.values and all(
            isinstance(value, Constant) for value in own.values.values()
        )
        if not is_repeat and (
            relate_keys(*(keys[i].pattern for i in pair)) == "overlapping"
            or (
                not own.values.keys().isdisjoint(other.values)
                and can_name_one_entity(*(patterns[i] for i in pair))
            )
        ):
            add_pair(pair[0], pair[1], False)
    return sorted(shared)


def _add_sent_origins(finder: RouteFinder, key: ProviderKey, routes: list[Route]) -> KeyPattern:
    """Return the pattern of `key` with the sources that its senders on `routes` put into it."""
    parts = [set(part) for part in key.pattern]
    for route in routes:
        profile = finder.get_profile(route.operation)
        operation = profile.service.operations[route.operation]
        for part, term in zip(parts, route.key, strict=True):
            if isinstance(term, InputField):
                (origins,) = profile.keys.describe_key(operation, [term])
                part.update(origin for origin in origins if origin.kind == "source")
    return tuple(map(frozenset, parts))


def _get_call(finder: RouteFinder, key: ProviderKey) -> Call:
    call = finder.get_profile(key.operation).footprints[key.operation].steps[key.step_index]
    assert isinstance(call, Call)
    return call


def _erase_sources(pattern: KeyPattern) -> KeyPattern:
    return tuple(
        frozenset(origin if origin.kind == "literal" else _ANY_SOURCE for origin in part)
        for part in pattern
    )


def _share_slice(first: ProviderKey, second: ProviderKey) -> bool:
    """Operations of one service whose keys overlap are peers."""
    return first.operation == second.operation or (
        get_service_name(first.operation) == get_service_name(second.operation)
        and relate_keys(first.pattern, second.pattern) == "overlapping"
    )
