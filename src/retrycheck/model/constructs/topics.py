"""The options of topics and of subscriptions, and what follows from the users of a topic.

A topic with `messages` is lowered to one with the field `message` and the fields of all types. None
of them is `optional`, since a key that can be `null` would make most verdicts unknown.
"""

import operator
from collections.abc import Sequence
from typing import Protocol

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.declarations import compile_message
from retrycheck.model.compiler.field_types import (
    compile_field_type,
    compile_list_type,
    read_typed_names,
)
from retrycheck.model.declarations import MESSAGE_FIELD, FieldType, Message
from retrycheck.model.errors import format_location
from retrycheck.model.lists import get_list_name
from retrycheck.model.syntax.nodes import MappingNode, Node, ScalarNode, get_entries, get_items
from retrycheck.model.syntax.reader import NodeReader, get_text
from retrycheck.schema.values import Value

# The outbox through which the direct publishes of a `transactional` subscriber go.
TRANSACTION_OUTBOX = "kafka_transaction"


class TopicOptions(Value, frozen=True, omit_defaults=True):
    """`messages` has the own fields of each type, sorted. `add_topic_users` sets the last five.

    `has_single_offsets` is set if `duplicate_records: excluded` holds. With `has_dead_letters`,
    `has_other_senders` tells that they are not only those of one service, and `is_shared` that
    another service subscribes to it.
    """

    messages: dict[str, tuple[str, ...]] = {}
    excludes_duplicates: bool = False
    has_separate_types: bool = False
    has_single_offsets: bool = False
    has_dead_letters: bool = False
    has_other_senders: bool = False
    is_shared: bool = False


class Subscription(Value, frozen=True, array_like=True):
    """`messages` is empty if the operation handles every type."""

    topic: str
    messages: tuple[str, ...] = ()
    dead_letters: str = ""
    is_transactional: bool = False
    is_batch: bool = False


class TopicUser(Protocol):
    """The members of `ServiceInterface` that concern topics."""

    @property
    def sources(self) -> dict[str, tuple[str, ...]]: ...
    @property
    def messages(self) -> dict[str, tuple[str, ...]]: ...
    @property
    def subscriptions(self) -> dict[str, Subscription]: ...


NO_OPTIONS = TopicOptions()


def get_topic_node(operation: dict[str, Node]) -> Node | None:
    node = operation.get("subscribe")
    return node.entries.get("topic") if type(node) is MappingNode else node


def get_topic_name(operation: dict[str, Node]) -> str:
    return get_text(get_topic_node(operation))


def read_subscription(reader: NodeReader, operation: dict[str, Node]) -> Subscription:
    node = operation.get("subscribe")
    if type(node) is not MappingNode:
        return Subscription(get_text(node))
    entries = reader.read_record(node, grammar.SUBSCRIPTION)
    return Subscription(
        get_text(entries.get("topic")),
        tuple(sorted(reader.read_names(entries.get("messages")))),
        reader.read_name(entries.get("dead_letters")),
        reader.read_boolean(entries.get("transactional")),
        reader.read_boolean(entries.get("batch")),
    )


def compile_topic(reader: NodeReader, node: Node) -> tuple[Message | None, TopicOptions | None]:
    """The options are `None` if the topic has none."""
    entries = get_entries(node)
    error_count = len(reader.diagnostics)
    duplicates = reader.read_choice(entries.get("duplicate_records"), grammar.DUPLICATE_RECORDS)
    options = TopicOptions(excludes_duplicates=duplicates == "excluded")
    if "messages" in entries and isinstance(entries.get("fields"), MappingNode):
        fields, messages = _merge_fields(reader, entries)
        options = replace(options, messages=messages)
        merged = entries | {"fields": replace(entries["fields"], entries=fields)}
        node = replace(node, entries=merged)
    topic = compile_message(reader, node, grammar.TOPIC)
    if topic is not None and options.messages:
        topic = replace(topic, fields=_add_message_types(topic, options.messages))
        _check_identity(reader, entries["identity"], options)
    is_valid = not options.messages or len(reader.diagnostics) == error_count
    return topic if is_valid else None, None if options == NO_OPTIONS else options


def add_topic_users(
    name: str, options: TopicOptions, is_open: bool | None, users: Sequence[TopicUser]
) -> tuple[TopicOptions, bool | None]:
    """Return `options` and `is_open` of the topic `name`, with what follows from its `users`.

    A type that is handled and that nothing publishes comes from outside, so it opens the topic.
    """
    subscriptions = (item for user in users for item in user.subscriptions.values())
    if options == NO_OPTIONS and name not in map(
        operator.attrgetter("dead_letters"), subscriptions
    ):
        return options, is_open
    published, handled = set[str](), set[str]()
    has_publisher, has_mixed_types, sender_count, service_count = False, False, 0, 0
    for user in users:
        has_publisher |= name in user.sources
        published.update(user.messages.get(name, ()))
        own = [item for item in user.subscriptions.values() if item.topic == name]
        types = set[str]().union(*(item.messages or options.messages for item in own))
        handled, has_mixed_types = handled | types, has_mixed_types or len(types) > 1
        is_sender = any(item.dead_letters == name for item in user.subscriptions.values())
        sender_count += is_sender
        service_count += is_sender or bool(own)
    if is_open is None and has_publisher and handled - published:
        is_open = True
    has_single_offsets = options.excludes_duplicates and not (has_publisher or sender_count)
    has_separate_types = len(published) > 1 and bool(handled) and not has_mixed_types
    options = replace(
        options, has_single_offsets=has_single_offsets, has_separate_types=has_separate_types
    )
    if sender_count:
        options = replace(
            options,
            has_dead_letters=True,
            has_other_senders=has_publisher or bool(is_open) or sender_count > 1,
            is_shared=service_count > 1,
        )
    return options, is_open


def _merge_fields(
    reader: NodeReader, entries: dict[str, Node]
) -> tuple[dict[str, Node], dict[str, tuple[str, ...]]]:
    """Return the type of each field of the lowered topic, and the own fields of each message."""
    node, common = entries["messages"], get_entries(entries["fields"])
    types = reader.read_mapping(node, "`messages`")
    if not types:
        hint = "list each type as `<name>: {<field>: <type>}`, or remove `messages`"
        reader.report(node.get_key_location(), "invalid-value", "`messages` is empty", hint)
    reader.check_item_count(node, len(types))
    fields, messages = dict(common), {}
    for message, item in sorted(types.items()):
        reader.check_name(message, item, "a message type")
        own = read_typed_names(reader, item, "field")
        for name, type_node in own.items():
            first = fields.setdefault(name, type_node)
            if first is not type_node and _compile_type(reader, type_node) != _compile_type(
                NodeReader(), first
            ):
                position = format_location(first.get_key_location())
                text = f"the field `{name}` has another type at {position}"
                hint = "the messages of a topic share their fields by name, so rename one"
                reader.report(type_node, "type-mismatch", text, hint)
        messages[message] = tuple(name for name in own if name not in common)
    if MESSAGE_FIELD in fields:
        text = f"`{MESSAGE_FIELD}` holds the type of a message, in a topic that has `messages`"
        location = fields[MESSAGE_FIELD].get_key_location()
        reader.report(location, "invalid-name", text, "rename the field")
    # `compile_topic` replaces this type.
    fields[MESSAGE_FIELD] = ScalarNode(node.file, node.line, node.column, 0, 0, "string", "")
    return fields, messages


def _add_message_types(
    topic: Message, messages: dict[str, tuple[str, ...]]
) -> dict[str, FieldType]:
    fields, names = {}, tuple(messages)
    for field, field_type in topic.fields.items():
        owners = tuple(name for name in names if get_list_name(field) in messages[name])
        # `resize_lists` builds the length of a list anew, so only its elements have the types.
        is_shared = owners == names or field.endswith(".length")
        fields[field] = replace(field_type, message_types=() if is_shared else owners)
    return fields | {MESSAGE_FIELD: FieldType("list", names, message_types=names)}


def _compile_type(reader: NodeReader, node: Node) -> object:
    if "list_of" in get_entries(node):
        return compile_list_type(reader, node)
    return compile_field_type(reader, node, grammar.FIELD_KINDS)


def _check_identity(reader: NodeReader, node: Node, options: TopicOptions) -> None:
    own_fields = {name for names in options.messages.values() for name in names}
    for item in get_items(node):
        if (name := get_text(item)) in own_fields:
            message = f"the identity spans all types, but `{name}` is not among `fields`"
            hint = f"move `{name}` to `fields`; the identity can also have `{MESSAGE_FIELD}`"
            reader.report(item, "missing-field", message, hint)
