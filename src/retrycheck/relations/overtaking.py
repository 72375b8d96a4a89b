"""Whether the sources of a topic contradict its `publish_order: preserved`."""

from collections.abc import Mapping, Sequence
from itertools import combinations

from retrycheck.analysis.key_patterns import can_name_one_entity
from retrycheck.relations.collisions import SentMessage
from retrycheck.schema.facts import FactValue, KeyFields


def can_overtake_outbox(
    outboxes: Mapping[str, Sequence[str | None]],
    sends: Mapping[str, Sequence[SentMessage]],
    ordering: FactValue | None,
) -> bool:
    """A message can overtake one that waits in another outbox, unless their keys differ.

    `outboxes` and `sends` are by service, and `None` stands for a direct publish.
    """
    if any(len(set(own)) > 1 for own in outboxes.values()):
        return True
    fields = ordering.key if isinstance(ordering, KeyFields) else ()
    keys = {
        service: {tuple(send.origins[name] for name in fields) for send in sends[service]}
        for service in outboxes
    }
    return any(
        can_name_one_entity(key, other_key)
        for service, other in combinations(outboxes, 2)
        if any(outboxes[service]) or any(outboxes[other])
        for key in keys[service]
        for other_key in keys[other]
    )
