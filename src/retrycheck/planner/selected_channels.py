"""Chooses the channels that the selectors of their receivers split.

A channel has one selector, for which each sender gives a literal. A subscriber with another one
gets a topic of its own, which has no publisher.
"""

from collections.abc import Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.selectors import Selector, find_selector
from retrycheck.model.declarations import Message
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.type_channels import add_type_suffix, list_message_types, mark_selector
from retrycheck.relations.index import ModelIndex
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.identity_memo import memoize_by_identity


class Receiver(NamedTuple):
    operation: str
    channel: Channel
    selector: Selector


_RECEIVERS = WeakKeyDictionary[ServiceProfile, list[Receiver]]()
_mark_selector = memoize_by_identity(4096)(mark_selector)


def list_selecting_receivers(profile: ServiceProfile) -> list[Receiver]:
    if profile not in _RECEIVERS:
        _RECEIVERS[profile] = [
            Receiver(name, profile.footprints[name].input_channel, selector)
            for name, operation in profile.service.operations.items()
            if (selector := find_selector(operation, profile.get_data_flow(name)))
        ]
    return _RECEIVERS[profile]


def select_channels(
    index: ModelIndex, receivers: Mapping[str, list[Receiver]]
) -> tuple[dict[Channel, Message], dict[str, dict[str, str]]]:
    """Return the split channels, and by service the subscribers with a topic of their own."""
    selectors: dict[Channel, Selector] = {}
    candidates = (each for group in receivers.values() for each in group)
    for _, channel, selector in sorted(candidates, key=lambda r: not r.selector.has_meeting_jobs):
        extended = selectors.copy()
        if channel not in selectors and _add_selector(index, extended, channel, selector):
            selectors = extended
    get_message = index.relations.get_message
    messages = {
        c: _mark_selector(get_message(c), selector.field, selector.values)
        for c, selector in selectors.items()
    }
    own_topics = dict[str, dict[str, str]]()
    for service, group in receivers.items():
        for name, channel, selector in (e for e in group if selectors.get(e.channel) != e.selector):
            message = _mark_selector(get_message(channel), selector.field, selector.values)
            if channel.is_topic:
                values = ", ".join(map(str, selector.values))
                topic = add_type_suffix(channel.name, f"{selector.field}: {values}")
                own_topics.setdefault(service, {})[name] = topic
                channel = Channel(topic, is_topic=True)
            messages.setdefault(channel, message)
    return messages, own_topics


def _add_selector(
    index: ModelIndex, selectors: dict[Channel, Selector], channel: Channel, selector: Selector
) -> bool:
    """Tell whether each send has a known type, once the senders that forward it are split too."""
    if channel in selectors or list_message_types(index.relations.get_message(channel)):
        return selectors.get(channel) == selector
    selectors[channel] = selector
    for service in index.sending_services.get(channel, ()):
        profile = index.profiles[service]
        for name in profile.senders.get(channel, ()):
            footprint, is_poller = profile.footprints[name], name in profile.pollers
            for value in (send.values[selector.field] for send in footprint.sends[channel]):
                if isinstance(value, InputField) and not is_poller:
                    forwarded = selector._replace(field=value.name)
                    if not _add_selector(index, selectors, footprint.input_channel, forwarded):
                        return False
                elif not (isinstance(value, Constant) and value.value in selector.values):
                    return False
    return True
