"""The input fields that have a `namespace`, and whether a sender in the model can contradict it."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from retrycheck.analysis.footprints import Channel
from retrycheck.model.expressions import Constant, Fresh, InputField
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation, register_projection
from retrycheck.slices.slices import NamespacedField

# A field of a channel, and its namespace.
_Field = tuple[Channel, str, str]


def iter_namespaced_fields(
    relations: Relations, profile: ServiceProfile
) -> Iterator[NamespacedField]:
    """Yield none if the service has a single namespace. The fields of a poller are cells."""
    fields = [
        (name, field, type_.namespace)
        for name, operation in profile.service.operations.items()
        for field, type_ in operation.input.fields.items()
        if type_.namespace and operation.poll is None
    ]
    for name, field, namespace in fields if len({item[2] for item in fields}) > 1 else ():
        channel = profile.footprints[name].input_channel
        yield NamespacedField(name, field, _is_kept(relations, channel, field, namespace)[None])


@derive_relation()
def _is_kept(
    relations: Relations, start: Channel, start_field: str, namespace: str
) -> Mapping[None, bool]:
    """Tell whether each chain of senders forwards only fields of `namespace`."""
    pending, visited = [(start, start_field)], {(start, start_field)}
    while pending:
        channel, field = pending.pop()
        for service in sorted(relations.sending_services.get(channel, ())):
            for source in _map_sent_fields(relations.profiles[service]).get((channel, field), ()):
                if source is None or source[2] != namespace:
                    return {None: False}
                if source[:2] not in visited:
                    visited.add(source[:2])
                    pending.append(source[:2])
    return {None: True}


@register_projection
def _map_sent_fields(profile: ServiceProfile) -> dict[tuple[Channel, str], list[_Field | None]]:
    """Return the input fields that each field gets, and `None` for any other value.

    `null`, and a `fresh()` that no other field gets, are values of every namespace.
    """
    sources = defaultdict[tuple[Channel, str], list[_Field | None]](list)
    for name, footprint in profile.footprints.items():
        sender = profile.service.operations[name]
        for channel, sends in footprint.sends.items():
            for field, value in (item for send in sends for item in send.values.items()):
                if isinstance(value, Fresh) or value == Constant(None):
                    continue
                source, value = None, profile.get_data_flow(name).resolve_binding(value)
                if isinstance(value, InputField) and sender.poll is None:
                    namespace = sender.input.fields[value.name].namespace
                    source = footprint.input_channel, value.name, namespace
                sources[channel, field].append(source)
    return dict(sources)
