"""Collisions of identities between senders, and of provider keys between services."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, is_input_function
from retrycheck.analysis.key_patterns import KeyPattern, Origins, iter_overlapping_pairs
from retrycheck.model.declarations import External, Message
from retrycheck.model.expressions import Constant, Expression, Fresh, InputField
from retrycheck.schema.requirements import get_service_name


class SentMessage(NamedTuple):
    """One publish or call of `operation`. `origins` describes each of `values`."""

    operation: str
    input_channel: Channel
    input_identity: tuple[str, ...]
    values: dict[str, Expression]
    origins: dict[str, Origins]
    step_index: int


class ProviderKey(NamedTuple):
    """The key of one call or `lookup` of `operation`."""

    operation: str
    external: str
    pattern: KeyPattern
    is_lookup: bool
    step_index: int


class IdentityCollision(NamedTuple):
    """The messages of `operation` can collide in `field`.

    They collide in the identity, or in `unique_field` if that is not empty.
    """

    operation: str
    field: str
    unique_field: str


def list_unique_fields(message: Message) -> list[str]:
    """Return the `unique` fields of which the identity does not already imply that."""
    return [
        name
        for name, type_ in message.fields.items()
        if type_.kind == "unique" and message.identity != (name,)
    ]


def iter_determined_fields(message: Message) -> Iterator[tuple[str, tuple[str, ...], list[str]]]:
    """Yield a `unique` field or "", the fields that identify a message, and those they imply."""
    for unique_field in ("", *list_unique_fields(message)):
        identity = (unique_field,) if unique_field else message.identity
        names = message.identity if unique_field else message.fields
        yield unique_field, identity, [name for name in names if name not in identity]


def find_identity_collisions(
    message: Message, sends: Sequence[SentMessage]
) -> dict[IdentityCollision, str]:
    """Map each collision between two operations of `sends` to the first other operation."""
    collisions: dict[IdentityCollision, str] = {}
    for unique_field, identity, fields in iter_determined_fields(message):
        # No other step has the value of this `fresh()`.
        comparable = [s for s in sends if not any(type(s.values[n]) is Fresh for n in identity)]
        patterns = [tuple(send.origins[name] for name in identity) for send in comparable]
        for indexes in iter_overlapping_pairs(patterns if fields else ()):
            first, second = (comparable[index] for index in indexes)
            names = first.operation, second.operation
            for field in fields if first.operation != second.operation else ():
                keys = [IdentityCollision(name, field, unique_field) for name in names]
                if not all(map(collisions.__contains__, keys)) and set(
                    _iter_derivations(first, identity, field)
                ).isdisjoint(_iter_derivations(second, identity, field)):
                    collisions.setdefault(keys[0], names[1])
                    collisions.setdefault(keys[1], names[0])
    return collisions


def _iter_derivations(
    send: SentMessage, identity: tuple[str, ...], field: str
) -> Iterator[Hashable]:
    """Yield the ways in which the identity determines `field`. Senders that share one agree."""
    value, parts = send.values[field], [send.values[name] for name in identity]
    if isinstance(value, Constant):
        yield repr(value)
    if is_input_function(value):
        yield from (position for position, part in enumerate(parts) if part == value)
        input_identity = [InputField(name) for name in send.input_identity]
        if all(part in parts for part in input_identity):
            positions = tuple(map(parts.index, input_identity))
            yield send.input_channel, positions, repr(value)


def is_key_stored(external: External) -> bool:
    return external.idempotency in ("by_key", "overwrite")


def find_key_collisions(
    keys: Iterable[ProviderKey], externals: Mapping[str, External]
) -> dict[tuple[str, str], str]:
    """Map an operation and an external to the first operation of another service with that key."""
    by_external: dict[str, list[ProviderKey]] = defaultdict(list)
    for key in keys:
        if not key.is_lookup and is_key_stored(externals[key.external]):
            by_external[key.external].append(key)
    collisions: dict[tuple[str, str], str] = {}
    for external, calls in by_external.items():
        for indexes in iter_overlapping_pairs([call.pattern for call in calls]):
            first, second = (calls[index].operation for index in indexes)
            if get_service_name(first) != get_service_name(second):
                collisions.setdefault((first, external), second)
                collisions.setdefault((second, external), first)
    return collisions
