"""Read the channels of AsyncAPI 2 and 3 documents."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from retrycheck.conformance.apis.payloads import Fields, UnsupportedSchemaError, read_fields
from retrycheck.conformance.apis.references import Resolver
from retrycheck.conformance.documents import get_mapping, get_member, get_text, list_items
from retrycheck.conformance.findings import InputError
from retrycheck.model.syntax.nodes import Node
from retrycheck.schema.locations import Location

# Version 2 describes what others may do, so the application receives what they publish.
_ACTIONS_OF_VERSION_2 = {"publish": "receive", "subscribe": "send"}


class Message(NamedTuple):
    """`names` has each name that the document gives it. Headers are among `fields`.

    `unsupported_format` is the `schemaFormat` of a payload that was not read.
    """

    names: tuple[str, ...]
    fields: Fields
    unsupported_format: str
    location: Location


class Action(NamedTuple):
    """`kind` is `send` or `receive`. `messages` has keys of `Channel.messages`."""

    kind: str
    name: str
    messages: tuple[str, ...]
    location: Location


@dataclass
class Channel:
    """`messages` is keyed by the first name of each, with underscores to make it unique."""

    address: str
    location: Location
    messages: dict[str, Message] = field(default_factory=dict)
    actions: list[Action] = field(default_factory=list)


def read_channels(paths: Sequence[Path]) -> list[Channel]:
    """Channels of one address are merged."""
    reader = _Reader()
    for path in paths:
        root = reader.resolver.read_file(path)
        version = get_text(root, "asyncapi")
        if version.startswith("2."):
            reader.read_version_2(root)
        elif version.startswith("3."):
            reader.read_version_3(root)
        else:
            message = f"expected `asyncapi: 2.x` or `3.x`, but found {version or 'no such key'}"
            raise InputError(message, root.get_location())
    return list(reader.channels.values())


class _Reader:
    def __init__(self) -> None:
        self.resolver = Resolver()
        self.channels: dict[str, Channel] = {}
        self._nodes: dict[tuple[str, str], Node] = {}

    def read_version_2(self, root: Node) -> None:
        resolve = self.resolver.resolve_member
        for address, node in get_mapping(resolve(root, "channels")).items():
            channel = self._add_channel(address, node)
            for verb, kind in _ACTIONS_OF_VERSION_2.items():
                if (operation := resolve(node, verb)) is None:
                    continue
                messages = list_items(resolve(operation, "message"), "oneOf")
                messages = messages or list_items(operation, "message")
                names = tuple(self._add_message(channel, "", message) for message in messages)
                name = get_text(operation, "operationId")
                channel.actions.append(Action(kind, name, names, operation.get_key_location()))

    def read_version_3(self, root: Node) -> None:
        resolve = self.resolver.resolve_member
        for key, node in get_mapping(resolve(root, "channels")).items():
            self._read_channel(key, node)
        for name, node in get_mapping(resolve(root, "operations")).items():
            kind = get_text(resolve(node, "action"))
            if kind not in ("send", "receive") or resolve(node, "channel") is None:
                message = f"the operation {name} needs a `channel`, and `action: send` or `receive`"
                raise InputError(message, node.get_key_location())
            self._add_action(kind, name, self.resolver.resolve_node(node))
            if (reply := resolve(node, "reply")) and get_text(resolve(reply, "channel"), "address"):
                self._add_action("send" if kind == "receive" else "receive", "", reply)

    def _add_action(self, kind: str, name: str, node: Node) -> None:
        reference = get_mapping(node)["channel"]
        channel, names = self._read_channel(_get_reference_name(reference), reference)
        selected = [
            names.get(id(self.resolver.resolve_node(item))) or self._add_message(channel, "", item)
            for item in list_items(node, "messages")
        ]
        messages = tuple(selected or names.values())
        channel.actions.append(Action(kind, name, messages, node.get_key_location()))

    def _read_channel(self, key: str, node: Node) -> tuple[Channel, dict[int, str]]:
        """Return the channel, and the names of its messages by the identity of their nodes."""
        resolve = self.resolver.resolve_member
        channel = self._add_channel(get_text(resolve(node, "address")) or key, node)
        return channel, {
            id(resolve(message)): self._add_message(channel, name, message)
            for name, message in get_mapping(resolve(node, "messages")).items()
        }

    def _add_channel(self, address: str, node: Node) -> Channel:
        return self.channels.setdefault(address, Channel(address, node.get_key_location()))

    def _add_message(self, channel: Channel, key: str, reference: Node) -> str:
        node = self.resolver.resolve_node(reference)
        parts = [node, *map(self.resolver.resolve_node, list_items(node, "traits"))]
        candidates = (
            *(get_text(part, "name") for part in parts),
            key,
            get_text(node, "messageId"),
            _get_reference_name(reference),
        )
        names = tuple(dict.fromkeys(filter(None, candidates))) or (f"message_{node.line}",)
        key = names[0]
        # Two versions of a message can have one name.
        while key in channel.messages:
            if self._nodes[channel.address, key] is node:
                return key
            key += "_"
        self._nodes[channel.address, key] = node
        schema_format = next(filter(None, (get_text(part, "schemaFormat") for part in parts)), "")
        fields: Fields = {}
        try:
            for part in reversed(parts):
                fields |= read_fields(self.resolver, get_member(part, "headers"))
            fields |= read_fields(self.resolver, get_member(node, "payload"), schema_format)
            unsupported_format = ""
        except UnsupportedSchemaError as error:
            unsupported_format = str(error)
        location = node.get_key_location()
        channel.messages[key] = Message(names, fields, unsupported_format, location)
        return key


def _get_reference_name(node: Node) -> str:
    """Return the last part of a pointer, or else the stem of the file."""
    file, _, pointer = get_text(node, "$ref").partition("#")
    return pointer.rpartition("/")[2] or Path(file).stem
