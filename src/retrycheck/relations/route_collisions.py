"""Identities and provider keys that collide because senders pass one value on several routes.

`collisions.py` compares the origins within each service, and cannot tell that two fields of
different inputs hold one value.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.key_patterns import (
    KeyPattern,
    Origin,
    can_name_one_entity,
    iter_other_spellings,
    relate_keys,
)
from retrycheck.analysis.terms import Term
from retrycheck.model.declarations import MESSAGE_FIELD, External, Message
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.steps import Call
from retrycheck.relations.arrivals import ConflictKind
from retrycheck.relations.collisions import (
    UNKNOWN_PARTNER,
    IdentityCollision,
    ProviderKey,
    SentMessage,
    find_identity_collisions,
    iter_determined_fields,
    list_comparable_sends,
    list_partners,
)
from retrycheck.relations.relations import SharedKey
from retrycheck.relations.routes import Route, RouteFinder, Senders
from retrycheck.relations.value_flow import Origins, ValueFlow, join_origins
from retrycheck.relations.views import derive_relation
from retrycheck.relations.work_limit import spend_work
from retrycheck.schema.requirements import get_service_name

_ANY_SOURCE = Origin("source")


class _Field(NamedTuple):
    """`starts` send a field that `identity` must determine, and `received` is an input's own."""

    name: str
    unique_field: str
    starts: list[Route]
    received: Route


class IdentityComparison:
    """Finds the operations that can send one identity with different fields.

    A send whose identity has a literal that no other operation's can equal is *isolated*, as one of
    `derive` is. Unless its input comes from that channel, it needs only the routes of its key, and
    not those of each field. So these are followed only with `is_cyclic`.
    """

    def __init__(
        self,
        senders: Senders,
        channel: Channel,
        message: Message,
        sends: Sequence[SentMessage],
        is_cyclic: bool = False,
    ) -> None:
        if message.has_separate_types and MESSAGE_FIELD not in message.identity:
            message = replace(message, identity=(*message.identity, MESSAGE_FIELD))
        self._channel, self._message, self._sends = channel, message, sends
        self._fields: list[_Field] = []
        # The start of the key of each isolated send, and the collisions that it could have.
        self._isolated = defaultdict[Route, list[IdentityCollision]](list)
        self.starts: dict[Route, tuple[Term, ...]] = {}
        for unique_field, identity, fields in iter_determined_fields(message):
            comparable = list_comparable_sends(sends, identity) if fields else []
            isolated = set() if is_cyclic else _collect_isolated_indexes(comparable, identity)
            key = tuple(map(InputField, identity))
            for send in (comparable[index] for index in sorted(isolated)):
                self.starts[start := _get_send_start(senders, send, identity, ())] = key
                collisions = (IdentityCollision(send.operation, n, unique_field) for n in fields)
                self._isolated[start] += collisions
            comparable = [send for index, send in enumerate(comparable) if index not in isolated]
            for field in fields if comparable else ():
                starts = [_get_send_start(senders, send, identity, (field,)) for send in comparable]
                received = Route("", 0, key, (InputField(field),))
                self._fields.append(_Field(field, unique_field, starts, received))
                self.starts |= dict.fromkeys(starts, key)
        self._step_starts = defaultdict[tuple[str, int], list[Route]](list)
        for start in self.starts:
            self._step_starts[start.operation, start.step_index].append(start)
        self._cyclic: IdentityComparison | None = None
        # The last result of `_compare_sends`, and its argument.
        self._compared: tuple[list[bool], dict[IdentityCollision, str]] | None = None

    def find_refinement(self, senders: Senders, flow: ValueFlow) -> "IdentityComparison | None":
        """Return a comparison that must replace this one, if an isolated send is on a cycle."""
        if not any(flow.has_arrival_on(start, self._channel) for start in self._isolated):
            return None
        self._cyclic = self._cyclic or IdentityComparison(
            senders, self._channel, self._message, self._sends, is_cyclic=True
        )
        return self._cyclic

    def find_collisions(self, flow: ValueFlow) -> dict[IdentityCollision, str]:
        collisions: dict[IdentityCollision, str] = {}
        for field in self._fields:
            for name, other in self._iter_partners(flow, field):
                collision = IdentityCollision(name, field.name, field.unique_field)
                collisions.setdefault(collision, other)
        has_local_keys = [
            any(map(flow.has_local_key, self._step_starts.get((s.operation, s.step_index), ())))
            for s in self._sends
        ]
        if self._compared is None or self._compared[0] != has_local_keys:
            self._compared = has_local_keys, self._compare_sends(has_local_keys)
        return collisions | self._compared[1]

    def _compare_sends(self, has_local_keys: list[bool]) -> dict[IdentityCollision, str]:
        pairs = zip(self._sends, has_local_keys, strict=True)
        sends = [
            send if has_local_key else _describe_origins(send) for send, has_local_key in pairs
        ]
        return find_identity_collisions(self._message, sends)

    def assume_collisions(self) -> dict[IdentityCollision, str]:
        return {
            IdentityCollision(start.operation, field.name, field.unique_field): UNKNOWN_PARTNER
            for field in self._fields
            for start in field.starts
        } | {each: UNKNOWN_PARTNER for group in self._isolated.values() for each in group}

    def _iter_partners(self, flow: ValueFlow, field: _Field) -> Iterator[tuple[str, str]]:
        senders = [(start.operation, flow.get_origins(start)) for start in field.starts]
        candidates = []
        if len({name for name, _ in senders}) > 1:
            joined = join_origins(origins for _, origins in senders)
            candidates = [s for s in senders if flow.can_conflict(s[1], joined, _is_remote)]
        for name, origins in candidates:
            for other, other_origins in candidates:
                spend_work()
                if other != name and flow.can_conflict(origins, other_origins, _is_remote):
                    yield name, other
                    break
        for name, origins in senders:
            if receiver := flow.find_replacing_operation(origins, self._channel, field.received):
                yield name, f"the sender of the input of {receiver}"


def _collect_isolated_indexes(sends: list[SentMessage], identity: tuple[str, ...]) -> set[int]:
    """Only a word isolates a send, and not one that spells a number, which it can equal."""

    def describe_part(value: Expression) -> frozenset[Origin]:
        word = value.value if isinstance(value, Constant) else None
        if isinstance(word, str) and not list(iter_other_spellings(word)):
            return frozenset([Origin("literal", word)])
        return frozenset([_ANY_SOURCE])

    patterns = [tuple(describe_part(send.values[name]) for name in identity) for send in sends]
    return {
        index
        for index, partners in enumerate(list_partners(patterns, range(len(sends))))
        if all(sends[other].operation == sends[index].operation for other in partners)
    }


def _is_remote(kind: ConflictKind) -> bool:
    """`find_identity_collisions` compares the sends of two subscribers of one topic."""
    return kind.is_root or not kind.is_direct


def _describe_origins(send: SentMessage) -> SentMessage:
    """Leave to the routes each field of `send`, as they follow it to all of its sources.

    It can still equal a field of its own channel, or one that an operation upstream has read.
    """

    def convert_origin(origin: Origin) -> Origin:
        is_open = origin.is_field and not origin.namespace
        return origin._replace(namespace=repr(send.input_channel)) if is_open else origin

    parts = {name: frozenset(map(convert_origin, part)) for name, part in send.origins.items()}
    return send._replace(origins=parts)


@derive_relation()
def _create_start(
    senders: Senders,
    operation: str,
    step_index: int,
    key: tuple[Expression, ...],
    values: tuple[Expression, ...],
) -> Mapping[None, Route]:
    finder = RouteFinder(senders.profiles, senders.sending_services)
    key_terms, value_terms = (finder.create_terms(operation, each) for each in (key, values))
    return {None: Route(operation, step_index, key_terms, value_terms)}


def _get_send_start(
    senders: Senders, send: SentMessage, identity: tuple[str, ...], fields: tuple[str, ...]
) -> Route:
    key, values = (tuple(send.values[name] for name in names) for names in (identity, fields))
    return _create_start(senders, send.operation, send.step_index, key, values)[None]


class KeyComparison:
    """Finds the operations that share a key of `external`, and that no slice holds together.

    As for a `key-collision`, two calls must differ in their `values` or be `required`.
    A later call replaces what an `overwrite` external holds, so there any two inputs count.
    """

    def __init__(self, senders: Senders, external: External, keys: Sequence[ProviderKey]) -> None:
        self._external, self._keys = external, keys
        patterns = [_erase_sources(key.pattern) for key in keys]
        self._partners = list_partners(patterns, range(len(keys)))
        indexes = (i for i in range(len(keys)) if next(self._iter_partners(i), None) is not None)
        self._calls = {
            i: _get_call(senders, keys[i].operation, keys[i].step_index)[None] for i in indexes
        }
        self._starts = {index: self._map_starts(senders, index) for index in self._calls}
        self.starts = {
            start: start.key for each in self._starts.values() for start in each.values()
        }

    def _is_counted(self, kind: ConflictKind) -> bool:
        """Two inputs that meet at an `overwrite` external lose no call."""
        return not kind.is_root or self._external.idempotency == "by_key"

    def _is_counted_in_service(self, kind: ConflictKind) -> bool:
        """The origins of one service's keys tell only which of its own outside inputs meet."""
        return not kind.is_root or (self._is_counted(kind) and not kind.is_direct)

    def _iter_partners(self, index: int) -> Iterator[int]:
        for other in self._partners[index]:
            spend_work()
            if not _share_slice(self._keys[index], self._keys[other]):
                yield other

    def _map_starts(self, senders: Senders, index: int) -> dict[str | None, Route]:
        """Return a start for each name in `values`, and for `None` one of the key alone."""
        name, call = self._keys[index].operation, self._calls[index]
        values: dict[str | None, tuple[Expression, ...]] = {None: ()}
        values.update((field, (value,)) for field, value in call.values.items())
        return {
            field: _create_start(senders, name, call.index, call.key, each)[None]
            for field, each in values.items()
        }

    def find_collisions(self, flow: ValueFlow) -> list[SharedKey]:
        """Return the first other operation for each call and each value of `is_derived`."""
        origins = {
            index: {name: flow.get_origins(start) for name, start in starts.items()}
            for index, starts in self._starts.items()
        }
        joined = join_origins(origin[None] for origin in origins.values())
        origins = {
            i: each
            for i, each in origins.items()
            if flow.can_conflict(each[None], joined, self._is_counted)
        }
        partners = [
            (index, next(self._iter_derived_partners(flow, origins, index), None), True)
            for index in origins
        ]
        if self._external.idempotency == "overwrite":
            partners += (
                (index, next(self._iter_overwriting_partners(index), None), False)
                for index in self._calls
            )
        return sorted(
            {
                SharedKey(self._keys[index].operation, self._keys[other].operation, is_derived)
                for index, other, is_derived in partners
                if other is not None
            }
        )

    def assume_collisions(self) -> list[SharedKey]:
        names = {self._keys[index].operation for index in self._calls}
        return [SharedKey(name, UNKNOWN_PARTNER, True) for name in sorted(names)]

    def _iter_derived_partners(
        self, flow: ValueFlow, origins: Mapping[int, Mapping[str | None, Origins]], index: int
    ) -> Iterator[int]:
        own = self._calls[index]
        for partner in filter(origins.__contains__, self._iter_partners(index)):
            other = self._calls[partner]
            can_repeat = own.values.keys() == other.values.keys()
            can_repeat &= not (own.required or other.required)
            services = {get_service_name(self._keys[each].operation) for each in (index, partner)}
            is_counted = self._is_counted if len(services) > 1 else self._is_counted_in_service
            if any(
                flow.can_conflict(origins[index][name], origins[partner][name], is_counted)
                for name in (own.values if can_repeat else [None])
            ):
                yield partner

    def _iter_overwriting_partners(self, index: int) -> Iterator[int]:
        own = self._calls[index]
        for partner in self._iter_partners(index):
            other = self._calls[partner]
            is_repeat = own.values == other.values and all(
                isinstance(value, Constant) for value in own.values.values()
            )
            patterns = self._keys[index].pattern, self._keys[partner].pattern
            if not is_repeat and (
                relate_keys(*patterns) == "overlapping"
                or (
                    not own.values.keys().isdisjoint(other.values)
                    and can_name_one_entity(*patterns)
                )
            ):
                yield partner


@derive_relation()
def _get_call(senders: Senders, operation: str, step_index: int) -> Mapping[None, Call]:
    call = senders.profiles[get_service_name(operation)].footprints[operation].steps[step_index]
    assert isinstance(call, Call)
    return {None: call}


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
