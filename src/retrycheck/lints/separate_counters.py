"""A `sequence` that a receiver takes for one counter, although its senders have several."""

from collections.abc import Iterator
from itertools import combinations

from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.sequence_counters import CounterSend, list_counter_sends
from retrycheck.relations.sequence_scopes import iter_sequence_scopes
from retrycheck.slices.values import Hazard


def iter_separate_counters(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """`ordering` compares the sequences of all the operations in its `with`."""
    ordering = profile.service.operations[name].requirements.get("ordering")
    for field, others, is_key in iter_sequence_scopes(profile, name, relations.get_message):
        if not (is_key or ordering):
            continue
        fields = [(name, field)] + [
            (peer, scope.field)
            for peer in (ordering.joined or () if ordering and not is_key else ())
            for scope in iter_sequence_scopes(profile, peer, relations.get_message)
            if not scope.is_key
        ]
        sends = {
            send
            for operation, each in fields
            for send in list_counter_sends(
                relations, profile.footprints[operation].input_channel, each
            )[None]
        }
        pairs = combinations(sorted(sends), 2)
        if pair := next((pair for pair in pairs if _can_meet(*pair, others)), None):
            reason = (
                f"Its {field} comes from both {pair[0].counter} and {pair[1].counter}, whose "
                "values can be equal or out of order. Count it in one column, or let each sender "
                "send a literal of its own, and put that field into the key."
            )
            yield Hazard(name, "scopes_sequence", field, reason)


def _can_meet(first: CounterSend, second: CounterSend, key_fields: frozenset[str]) -> bool:
    literals = dict(second.literals)
    return first.counter != second.counter and all(
        literals.get(field, text) == text for field, text in first.literals if field in key_fields
    )
