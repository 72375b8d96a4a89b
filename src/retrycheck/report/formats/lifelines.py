"""The participants of a sequence diagram, and those that each event concerns.

`web/diagram.js` lays out the diagrams of the web report in the same way.
"""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.schema.traces import Event, Segment

_INBOUND_KINDS = ("reply", "timeout")
_CALL_KINDS = ("call", *_INBOUND_KINDS)


class Lifelines(NamedTuple):
    """`spans` has, for each event, indexes of `participants`.

    Two are the ends of an arrow, one has a note, and none means that the note concerns all.
    """

    participants: list[str]
    spans: list[tuple[int, ...]]


def lay_out_lifelines(segment: Segment) -> Lifelines:
    """Attempts come before their targets. In a trace of several services, services replace them."""
    events = [event for event in segment.events if event.attempt is not None]
    actors = dict.fromkeys(map(_get_actor, events))
    targets = dict.fromkeys(participant for event in events for participant in _iter_ends(event))
    indexes = {participant: index for index, participant in enumerate(actors | targets)}
    spans = [
        tuple(dict.fromkeys(indexes[participant] for participant in _iter_ends(event)))
        for event in segment.events
    ]
    return Lifelines(list(indexes), spans)


def _get_actor(event: Event) -> str:
    if event.operation:
        return _get_service(event.operation)
    return f"attempt {event.attempt}"


def _get_service(name: str) -> str:
    """`name` is that of an operation, or of an external, which has no dot."""
    return name.partition(".")[0]


def _iter_ends(event: Event) -> Iterator[str]:
    if event.attempt is None:
        return
    ends = [_get_actor(event)]
    if event.sender:
        ends.insert(0, _get_service(event.sender))
    elif event.target and not event.operation:
        ends.append(event.target)
    elif event.target and event.kind in _CALL_KINDS:
        ends.append(_get_service(event.target))
    yield from reversed(ends) if event.kind in _INBOUND_KINDS else ends
