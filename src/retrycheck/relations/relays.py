"""The topics that carry one message, because a subscriber publishes it again."""

from collections.abc import Collection

from retrycheck.analysis.footprints import Channel
from retrycheck.relations.index import Relations
from retrycheck.schema.requirements import get_service_name


def list_relayed_topics(relations: Relations, topic: str, is_downstream: bool = True) -> list[str]:
    """Return `topic` and those to which relays pass its messages, or else from which they do."""
    topics = [topic]
    for current in topics:
        topics += (t for t in relations.relays.get((current, is_downstream), ()) if t not in topics)
    return topics


def list_relays(relations: Relations, channel: Channel) -> list[str]:
    """Return the subscribers that pass messages on to `channel`, directly or through each other."""
    channels = list_source_channels(relations, channel)
    upstream_operations = (
        upstream_operation
        for each in channels
        for upstream_operation in relations.upstream_operations.get(each, ())
    )
    return [
        upstream_operation.operation
        for upstream_operation in upstream_operations
        if upstream_operation.input_channel in channels[1:]
    ]


def add_relays(relations: Relations, names: Collection[str]) -> set[str]:
    """Return the operations `names` with the subscribers that pass messages on to them."""
    footprints = (relations.profiles[get_service_name(name)].footprints[name] for name in names)
    return set(names).union(*(list_relays(relations, f.input_channel) for f in footprints))


def list_source_channels(relations: Relations, channel: Channel) -> list[Channel]:
    """Return `channel`, and the topics from which relays pass messages on to it."""
    topics = list_relayed_topics(relations, channel.name, False) if channel.is_topic else []
    return [channel, *(Channel(topic, is_topic=True) for topic in topics[1:])]
