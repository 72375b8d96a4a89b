"""The topics that carry one message, because a subscriber only publishes it again."""

from retrycheck.analysis.footprints import Channel
from retrycheck.relations.index import Relations


def list_relayed_topics(relations: Relations, topic: str, is_downstream: bool = True) -> list[str]:
    """Return `topic` and those to which relays pass its messages, or else from which they do."""
    topics = [topic]
    for current in topics:
        topics += (t for t in relations.relays.get((current, is_downstream), ()) if t not in topics)
    return topics


def list_relays(relations: Relations, channel: Channel) -> list[str]:
    """Return the subscribers that pass messages on to `channel`, directly or through each other."""
    topics = list_relayed_topics(relations, channel.name, False) if channel.is_topic else []
    channels = [Channel(topic, is_topic=True) for topic in topics]
    feeders = (feeder for each in channels for feeder in relations.feeders.get(each, ()))
    return [feeder.operation for feeder in feeders if feeder.input_channel in channels[1:]]
