"""Which routes can use one key with different values, as operations on bit sets.

Two routes are compared where they part, in terms of the input of one channel, or at their roots if
those are inputs from outside the model.
"""

import functools
import operator
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import accumulate
from typing import NamedTuple, cast
from weakref import WeakValueDictionary

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.key_patterns import iter_other_spellings
from retrycheck.analysis.terms import Guard, LocalValue, Term, can_all_hold
from retrycheck.model.expressions import Constant, Fresh, InputField
from retrycheck.relations.routes import Route, RouteFinder
from retrycheck.schema.identity_memo import memoize_by_identity

# A literal, or in a value also a local one, that a step further downstream supplies.
FIXED = Constant("\0fixed")
VALUE_POSITION = -1
_MAX_GROWTH_FACTOR = 2
_SPARE_ARRIVAL_COUNT = 256


class ConflictKind(NamedTuple):
    """At `positions`, the conflict depends on what `FIXED` stands for.

    With `is_root`, two inputs cause it. With `is_direct`, neither route has a send.
    """

    positions: frozenset[int]
    is_root: bool
    is_direct: bool


Conflicts = dict[ConflictKind, int]


@dataclass(slots=True, weakref_slot=True)
class Arrival:
    """`route` has at most one value, and is in terms of an input on `channel`.

    Without a value, any equal key is a conflict. It `is_root` if it can meet another outside input.
    `received_key` is the key in terms of the receiver of its first step, and `alternatives` has the
    indexes of the steps that no attempt runs together with that step.
    `namespaces` has that of each part of the key that is a field.
    """

    route: Route
    received_key: tuple[Term, ...]
    channel: Channel
    alternatives: frozenset[int]
    has_whole_identity: bool
    is_root: bool
    namespaces: tuple[str, ...]


# Equal arrivals are mostly one object, by which the groups of earlier runs are found.
_ARRIVALS = WeakValueDictionary[Hashable, Arrival]()


def create_arrival(finder: RouteFinder, route: Route, received_key: tuple[Term, ...]) -> Arrival:
    name, profile = route.operation, finder.get_profile(route.operation)
    operation = profile.service.operations[name]
    message, identity = operation.input, operation.input.identity
    fields = [part.name for part in route.key if type(part) is InputField]
    is_root = (
        LocalValue not in map(type, route.key)
        and not finder.has_sender(name)
        and not any(message.fields[field].is_message_identifier for field in fields)
    )
    channel, has_whole_identity = finder.get_input_channel(name), {*identity} <= {*fields}
    alternatives = _collect_alternatives(profile.get_data_flow(name), route.step_index)
    types = (message.fields[part.name] if type(part) is InputField else None for part in route.key)
    namespaces = tuple(type_.namespace if type_ else "" for type_ in types)
    members = route, received_key, channel, alternatives, has_whole_identity, is_root, namespaces
    return _ARRIVALS.setdefault(members, Arrival(*members))


@memoize_by_identity(max_entry_count=2**12)
def _collect_alternatives(flow: DataFlow, step_index: int) -> frozenset[int]:
    step = flow.steps[step_index]
    return frozenset(each.index for each in flow.steps if not flow.can_both_run(step, each))


def iter_positions(route: Route) -> Iterator[tuple[int, Term]]:
    yield from enumerate(route.key)
    yield from ((VALUE_POSITION, value) for value in route.values)


def _join_bits(bit_sets: Iterable[int]) -> int:
    return functools.reduce(operator.or_, bit_sets, 0)


def _list_aliases(route: Route) -> list[Hashable]:
    """Return the terms, and the indexes of the key's parts, that equal the value of `route`."""
    if not route.values or (value := route.values[0]) == FIXED:
        return []
    literals = {
        guard.term: Constant(*guard.literals)
        for guard in route.guards
        if len(guard.literals) == 1 and not guard.is_negated
    }
    literal = literals.get(value, value)
    terms = [value, literal, *(term for term in literals if literals[term] == literal)]
    return [*terms, *(index for index, part in enumerate(route.key) if part == value)]


class _Group:
    """Indexes `arrivals`. `indexes` and the memo `conflicts` are keyed by the `id` of each."""

    def __init__(self, arrivals: Iterable[Arrival]) -> None:
        self.arrivals = arrivals = sorted(arrivals, key=lambda each: each.route.operation)
        self.indexes = {id(arrival): index for index, arrival in enumerate(arrivals)}
        self.conflicts: dict[int, Conflicts] = {}
        self.local_bits = _join_bits(1 << i for i, a in enumerate(arrivals) if _has_local_key(a))
        self._masks = defaultdict[Hashable, int](int)
        self._steps = defaultdict[str, set[int]](set)
        self._guards = defaultdict[Term, set[Guard]](set)
        self._literals = defaultdict[int, set[Constant]](set)
        self._excluded: dict[Guard, int] = {}
        self._conflicts: dict[Hashable, Conflicts] = {}
        self._inputs: dict[Route, tuple[int, _Group]] = {}
        classes = defaultdict[Hashable, int](int)
        examples: dict[Hashable, Arrival] = {}
        for index, arrival in enumerate(arrivals):
            route, bit = arrival.route, 1 << index
            self._steps[route.operation].add(route.step_index)
            self._masks["step", route.operation, route.step_index] |= bit
            self._masks["hop", route.first_hop] |= bit
            classes[name := _get_class(arrival)] |= bit
            examples[name] = arrival
        for name, bits in classes.items():
            for label in self._iter_labels(examples[name]):
                self._masks[label] |= bits

    def _iter_labels(self, arrival: Arrival) -> Iterator[Hashable]:
        route = arrival.route
        yield from (("length", len(route.key)), ("channel", arrival.channel))
        yield from (("is_start", not route.length), ("identity", arrival.has_whole_identity))
        yield "root", arrival.is_root
        yield from (("namespace", *item) for item in enumerate(arrival.namespaces))
        for position, term in enumerate(arrival.received_key):
            yield "received", position, FIXED if type(term) is Constant else term
        yield from (("alias", alias) for alias in _list_aliases(route))
        for position, term in iter_positions(route):
            yield position, term
            yield position, cast(Hashable, type(term))
            if type(term) is Constant and term != FIXED:
                self._literals[position].add(term)
                spellings = () if position == VALUE_POSITION else iter_other_spellings(term.value)
                yield from ((position, Constant(value)) for value in spellings)
        for guard in route.guards:
            self._guards[guard.term].add(guard)
            yield guard

    def get_mask(self, *label: Hashable) -> int:
        return self._masks.get(label, 0)

    def find_derived_conflicts(self, arrival: Arrival) -> Conflicts:
        """Return the routes that part from that of `arrival` at one input, and conflict with it."""
        route = arrival.route
        if (conflicts := self._conflicts.get(name := _get_class(arrival))) is None:
            parts = (each for each in enumerate(route.key) if type(each[1]) is not Constant)
            bits = self.match_route(route) & _join_bits(self.get_mask(*part) for part in parts)
            exclusions = _join_bits(map(self._find_excluded, route.guards))
            bits &= ~(exclusions & self._find_exclusive_scope(arrival))
            conflicts = self._conflicts[name] = self._split_conflicts(route, bits, False)
        alternatives = _join_bits(
            self.get_mask("step", route.operation, index)
            for index in self._steps[route.operation] & arrival.alternatives
        )
        # Two routes that begin with one step are compared where they part, unless that step gives
        # two different fields one value.
        excluded = self.get_mask("hop", route.first_hop)
        for position, term in enumerate(arrival.received_key):
            if type(term) is not Constant:
                excluded &= _join_bits(
                    self.get_mask("received", position, t) for t in (term, FIXED)
                )
        excluded |= alternatives & self._find_exclusive_scope(arrival)
        return {kind: rest for kind, bits in conflicts.items() if (rest := bits & ~excluded)}

    def _find_exclusive_scope(self, arrival: Arrival) -> int:
        """Return the routes with which only one input can share the key of `arrival`."""
        if LocalValue in map(type, arrival.route.key):
            return -1
        return self.get_mask("identity", True) if arrival.has_whole_identity else 0

    def _find_excluded(self, guard: Guard) -> int:
        if guard not in self._excluded:
            others = (each for each in self._guards[guard.term] if not can_all_hold((guard, each)))
            self._excluded[guard] = _join_bits(map(self._masks.__getitem__, others))
        return self._excluded[guard]

    def match_route(self, route: Route) -> int:
        """Return the routes of the same input that can have the key of `route`, and another value.

        Different fields, and different local values, are assumed to differ. Only the guards of
        `route` keep a field from holding a literal, so test each pair in both directions.
        """
        bits = self.get_mask("length", len(route.key))
        for position, term in enumerate(route.key):
            equal = self.get_mask(position, term)
            if type(term) is InputField:
                guards = [guard for guard in route.guards if guard.term == term]
                equal |= self.get_mask(position, Constant) & ~_join_bits(
                    self.get_mask(position, literal)
                    for guard in guards
                    for literal in self._literals[position]
                    if not guard.admits_value(literal.value)
                )
            elif term == FIXED:
                equal |= self.get_mask(position, InputField) | self.get_mask(position, Constant)
            elif type(term) is Constant:
                guards = [guard for guard in route.guards if not guard.admits_value(term.value)]
                excluded = _join_bits(self.get_mask(position, guard.term) for guard in guards)
                equal |= self.get_mask(position, InputField) & ~excluded
                equal |= self.get_mask(position, FIXED)
            bits &= equal
        return bits & ~_join_bits(self.get_mask("alias", alias) for alias in _list_aliases(route))

    def match_input(self, received: Route) -> "tuple[int, _Group]":
        """Return `match_route` of an input's own key and field, and a group of that route alone."""
        if received not in self._inputs:
            own_input = _Group([replace(self.arrivals[0], route=received)])
            self._inputs[received] = self.match_route(received), own_input
        return self._inputs[received]

    def find_root_conflicts(self, arrival: Arrival) -> Conflicts:
        """Return the roots on other channels that have the key of `arrival`, and another value."""
        route = arrival.route
        if (conflicts := self._conflicts.get(name := _get_class(arrival))) is None:
            bits = self.get_mask("length", len(route.key)) & self.get_mask("root", True)
            bits &= ~self.get_mask("channel", arrival.channel)
            for position, term in enumerate(route.key):
                bits &= self._match_root_part(position, term, arrival.namespaces[position])
            aliases = (alias for alias in _list_aliases(route) if isinstance(alias, int | Constant))
            bits &= ~_join_bits(self.get_mask("alias", alias) for alias in aliases)
            conflicts = self._conflicts[name] = self._split_conflicts(route, bits, True)
        return conflicts

    def _match_root_part(self, position: int, term: Term, namespace: str) -> int:
        """Fields of different inputs can hold one value, unless their namespaces differ."""
        if type(term) is InputField:
            masks = (self.get_mask("namespace", position, name) for name in (namespace, ""))
            return self.get_mask(position, InputField) & (_join_bits(masks) if namespace else -1)
        if term == FIXED:
            return self.get_mask(position, Constant)
        return self.get_mask(position, term) | self.get_mask(position, FIXED)

    def _split_conflicts(self, route: Route, bits: int, is_root: bool) -> Conflicts:
        direct = 0 if route.length else self.get_mask("is_start", True)
        parts = [
            (ConflictKind(frozenset(), is_root, True), bits & direct),
            (ConflictKind(frozenset(), is_root, False), bits & ~direct),
        ]
        for position, term in iter_positions(route):
            undecided = 0 if type(term) is InputField else self.get_mask(position, FIXED)
            if term == FIXED:
                undecided = self.get_mask(position, Constant) | self.get_mask(position, LocalValue)
            parts = [(kind, each & ~undecided) for kind, each in parts] + [
                (kind._replace(positions=kind.positions | {position}), each & undecided)
                for kind, each in parts
                if each & undecided
            ]
        return {kind: each for kind, each in parts if each}


def _get_class(arrival: Arrival) -> Hashable:
    route = arrival.route
    terms = route.key, route.values, arrival.received_key
    types = arrival.has_whole_identity, arrival.is_root, arrival.namespaces
    return arrival.channel, terms, types, route.guards, not route.length


def _has_local_key(arrival: Arrival) -> bool:
    """Tell whether the key has a value that is read or computed, whose origin no route shows."""
    parts = (part.expression for part in arrival.route.key if type(part) is LocalValue)
    return any(type(part) is not Fresh for part in parts)


class ArrivalGroups:
    """The group of each channel, and for `None` that of all roots, for all versions of a model.

    A group serves any subset of its arrivals, as a conflict counts only with an arrival that
    reaches a step. So an edit of a send indexes again only the senders that have the same input.
    """

    def __init__(self) -> None:
        self._groups: dict[Channel | None, _Group] = {}

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return type(self), ()

    def get_group(self, channel: Channel | None, arrivals: dict[int, Arrival]) -> _Group:
        """`arrivals` is keyed by `id`."""
        group = self._groups.get(channel)
        if group is None or not group.indexes.keys() >= arrivals.keys():
            # Those of the base stay while edits come and go, until most of the group is unused.
            known = group.arrivals if group else []
            is_kept = len(known) < _MAX_GROWTH_FACTOR * len(arrivals) + _SPARE_ARRIVAL_COUNT
            members = {id(arrival): arrival for arrival in (known if is_kept else ())} | arrivals
            group = self._groups[channel] = _Group(members.values())
        return group


class ArrivalIndex:
    """Gives each of `arrivals` a bit in the group of its channel, and a root a second one."""

    def __init__(self, arrivals: Iterable[Arrival], groups: ArrivalGroups) -> None:
        members = defaultdict[Channel | None, dict[int, Arrival]](dict)
        roots = members[None]
        for arrival in arrivals:
            members[arrival.channel][id(arrival)] = arrival
            if arrival.is_root:
                roots[id(arrival)] = arrival
        self._groups = {channel: groups.get_group(channel, v) for channel, v in members.items()}
        sizes = (len(group.arrivals) for group in self._groups.values())
        self._offsets = dict(zip(self._groups.values(), accumulate(sizes, initial=0), strict=False))
        self.local_bits = _join_bits(g.local_bits << offset for g, offset in self._offsets.items())

    def get_channel_bits(self, channel: Channel) -> int:
        group = self._groups.get(channel)
        return ((1 << len(group.arrivals)) - 1) << self._offsets[group] if group else 0

    def summarize_arrivals(self, arrivals: Iterable[Arrival]) -> tuple[int, Conflicts]:
        """Return the bits of `arrivals`, and of those that conflict with one."""
        members = defaultdict[Channel | None, list[Arrival]](list)
        for arrival in arrivals:
            members[arrival.channel].append(arrival)
            if arrival.is_root:
                members[None].append(arrival)
        all_bits, all_conflicts = 0, Conflicts()
        for channel, channel_arrivals in members.items():
            group, bits, conflicts = self._groups[channel], 0, Conflicts()
            for arrival in channel_arrivals:
                bits |= 1 << group.indexes[key := id(arrival)]
                if (found := group.conflicts.get(key)) is None:
                    find = group.find_derived_conflicts if channel else group.find_root_conflicts
                    found = group.conflicts[key] = find(arrival)
                for kind, others in found.items():
                    conflicts[kind] = conflicts.get(kind, 0) | others
            all_bits |= bits << (offset := self._offsets[group])
            for kind, others in conflicts.items():
                all_conflicts[kind] = all_conflicts.get(kind, 0) | others << offset
        return all_bits, all_conflicts

    def find_replacing_operation(
        self, bits: int, channel: Channel, received: Route, resolve_route: Callable[[Route], Route]
    ) -> str | None:
        """Return the first operation of `bits` whose route conflicts with its input, `received`."""
        if (group := self._groups.get(channel)) is None:
            return None
        candidates, own_input = group.match_input(received)
        bits = candidates & (bits >> self._offsets[group])
        while bits:
            route = group.arrivals[(bits & -bits).bit_length() - 1].route
            if own_input.match_route(resolve_route(route)):
                return route.operation
            bits &= bits - 1
        return None
