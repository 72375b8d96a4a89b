"""The topics that carry one message, because a subscriber only publishes it again."""

from retrycheck.plan.index import Relations


def list_relayed_topics(relations: Relations, topic: str, is_downstream: bool = True) -> list[str]:
    """Return `topic` and those to which relays pass its messages, or else from which they do."""
    topics = [topic]
    for current in topics:
        topics += (t for t in relations.relays.get((current, is_downstream), ()) if t not in topics)
    return topics
