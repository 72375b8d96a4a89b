"""Desugar the `list_of` fields of a message to scalar fields: see `ListField`."""

from collections.abc import Mapping
from typing import NamedTuple

from retrycheck.model.declarations import FieldType, ListField, Message
from retrycheck.model.expressions import Constant, Expression

# The member of an element that is a single value.
WHOLE_ELEMENT = ""


class ListType(NamedTuple):
    """`members` is sorted by name. `key` is as in `ListField`."""

    members: dict[str, FieldType]
    key: tuple[int, ...] = ()


def remove_position(field: str) -> str:
    """Return `sku` for `lines[0].sku`, `parcels` for `parcels[0]`, and any other field as it is."""
    return field.rpartition("].")[2].partition("[")[0]


def get_list_name(field: str) -> str:
    """Return `lines` for `lines[0].sku` and `lines.length`, and any other field as it is."""
    return field.partition("[")[0].partition(".")[0]


def format_element_field(list_name: str, position: int, member: str = WHOLE_ELEMENT) -> str:
    return f"{list_name}[{position}]" + (member and f".{member}")


def is_padding(field: str, values: Mapping[str, Expression]) -> bool:
    """Tell whether `field` is an element beyond the `bounds.items` of the sender of `values`."""
    return "[" in field and values.get(field) == Constant(None)


def build_message(
    scalars: dict[str, FieldType],
    lists: dict[str, ListType],
    identity: tuple[str, ...],
    item_count: int,
) -> Message:
    """Return the message in which each of `lists` has up to `item_count` elements.

    `scalars` is sorted by name.
    """
    if not lists:
        return Message(scalars, identity)
    fields = dict(scalars)
    list_fields = {}
    for name, (members, key) in lists.items():
        elements = tuple(
            tuple(format_element_field(name, position, member) for member in members)
            for position in range(item_count)
        )
        list_fields[name] = ListField(f"{name}.length", elements, key)
        fields[f"{name}.length"] = FieldType("int", minimum=0, maximum=item_count)
        for element in elements:
            fields.update(zip(element, members.values(), strict=True))
    return Message(dict(sorted(fields.items())), identity, list_fields)


def get_scalar_fields(message: Message) -> dict[str, FieldType]:
    """Return the fields of `message` that belong to no list."""
    if not message.lists:
        return message.fields
    return {name: item for name, item in message.fields.items() if name == get_list_name(name)}


def get_list_type(message: Message, name: str) -> ListType:
    list_field = message.lists[name]
    members = {field.partition(".")[2]: message.fields[field] for field in list_field.elements[0]}
    return ListType(members, list_field.key)


def resize_lists(message: Message, item_count: int) -> Message:
    if not message.lists:
        return message
    lists = {name: get_list_type(message, name) for name in message.lists}
    return build_message(get_scalar_fields(message), lists, message.identity, item_count)
