"""Compare the topics that services use with the channels of their AsyncAPI documents."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.conformance.apis.asyncapi import Channel, Message
from retrycheck.conformance.apis.payloads import unite_fields, unite_types
from retrycheck.conformance.bindings import Bindings, matches_any, normalize_name
from retrycheck.conformance.declarations import (
    DeclaredModel,
    FieldType,
    Service,
    Topic,
)
from retrycheck.conformance.documents import get_text
from retrycheck.conformance.field_types import compare_types
from retrycheck.conformance.findings import Comparison, Finding, format_count
from retrycheck.conformance.procedures import iter_step_nodes
from retrycheck.schema.locations import Location


class _Use(NamedTuple):
    """A subscription or a publish. `message` is empty if the topic has no `messages`."""

    action: str
    message: str


def compare_channels(
    model: DeclaredModel, services: list[Service], channels: list[Channel], bindings: Bindings
) -> Comparison:
    uses = _collect_uses(model, services)
    findings, documented = list[Finding](), set[str]()
    for channel in channels:
        name = bindings.find_topic(channel.address)
        documented.add(name)
        if name in model.topics:
            comparison = _TopicComparison(name, model.topics[name], channel, bindings)
            topics = [item.topic for service in services for item in service.operations.values()]
            findings += comparison.iter_findings(uses.get(name, {}), topics.count(name))
        elif channel.actions and not matches_any(channel.address, bindings.ignore.topics):
            message = f"The application uses the channel to {channel.actions[0].kind} messages."
            hint = "Declare the topic, set a topic's `name` in the bindings, or `ignore` it there."
            location, subject = services[0].location if services else None, f"topic {name}"
            findings.append(
                Finding(
                    "mismatch",
                    "undeclared-topic",
                    subject,
                    message,
                    location,
                    channel.location,
                    hint,
                )
            )
    for name in sorted(uses.keys() - documented):
        message, location = f"No channel has the address {name}.", model.topics[name].location
        hint = "Set its `name` in the bindings, or select the document's service with --service."
        findings.append(
            Finding("mismatch", "missing-channel", f"topic {name}", message, location, hint=hint)
        )
    summary = (
        f"AsyncAPI: {format_count(len(uses), 'topic')} compared with "
        f"{format_count(len(channels), 'channel')}"
    )
    return Comparison(findings, [summary])


def _collect_uses(model: DeclaredModel, services: list[Service]) -> dict[str, dict[_Use, Location]]:
    uses = defaultdict[str, dict[_Use, Location]](dict)
    for operation in (item for service in services for item in service.operations.values()):
        if operation.topic:
            for message in operation.messages or model.topics[operation.topic].messages or [""]:
                uses[operation.topic][_Use("receive", message)] = operation.node.get_key_location()
        for step in iter_step_nodes(operation.steps):
            if topic := get_text(step, "publish"):
                uses[topic][_Use("send", get_text(step, "message"))] = step.get_location()
    return uses


class _TopicComparison:
    def __init__(self, name: str, topic: Topic, channel: Channel, bindings: Bindings) -> None:
        self._subject = f"topic {name}"
        self._topic = topic
        self._channel = channel
        self._binding = bindings.get_topic(name)
        self._types = {key: self._find_type(item) for key, item in channel.messages.items()}

    def iter_findings(self, uses: dict[_Use, Location], subscriber_count: int) -> Iterator[Finding]:
        yield from self._compare_uses(uses)
        yield from self._compare_subscribers(subscriber_count)
        topic, channel = self._topic, self._channel
        readable = {}
        for key, message in channel.messages.items():
            if topic.messages and not self._types[key]:
                text = "The channel has this message type, and the topic does not."
                hint = "Add it to `messages`, or map a type to it in the bindings."
                yield self._create_finding(
                    "undeclared-message", key, text, topic.location, message.location, hint
                )
            elif message.unsupported_format:
                text = (
                    f"The payload has the format {message.unsupported_format}, which is not read."
                )
                subject = f"{self._subject}: {key}"
                yield Finding(
                    "unverified", "schema-format", subject, text, topic.location, message.location
                )
            else:
                readable[key] = message
        if readable:
            yield from self._compare_fields("", topic.fields, list(readable.values()))
        elif not channel.messages:
            text = "The channel has no message, so the fields were not compared."
            yield Finding(
                "unverified", "no-message", self._subject, text, topic.location, channel.location
            )
        for name, message_type in topic.messages.items():
            if messages := [readable[key] for key in readable if self._types[key] == name]:
                yield from self._compare_fields(f"{name}.", message_type.fields, messages)

    def _compare_uses(self, uses: dict[_Use, Location]) -> Iterator[Finding]:
        documented = {
            _Use(action.kind, self._types.get(key, "")): action.location
            for action in self._channel.actions
            for key in action.messages or [""]
        }
        # A document without operations says only what the channels carry.
        for use, location in uses.items():
            is_carried = not use.message or use.message in self._types.values()
            if use not in documented and (documented or not is_carried):
                text = f"The model {use.action}s {use.message or 'on it'}; the document does not."
                hint = "Correct one of them. In AsyncAPI 2, `publish` is what others send."
                member = f"{use.action} {use.message}".strip()
                yield self._create_finding(
                    "missing-operation", member, text, location, self._channel.location, hint
                )
        for use, location in documented.items():
            if use not in uses and (use.message or not self._topic.messages):
                text = (
                    f"The application {use.action}s {use.message or 'on it'}; the model does not."
                )
                hint = "Add the subscriber or the `publish` step."
                member = f"{use.action} {use.message}".strip()
                yield self._create_finding(
                    "undeclared-operation", member, text, self._topic.location, location, hint
                )

    def _compare_subscribers(self, subscriber_count: int) -> Iterator[Finding]:
        receivers = [action for action in self._channel.actions if action.kind == "receive"]
        for key in self._channel.messages:
            actions = {action.location: action for action in receivers if key in action.messages}
            if 0 < subscriber_count < len(actions):
                action = list(actions.values())[-1]
                yield Finding(
                    "unverified",
                    "undeclared-operation",
                    f"{self._subject}: {action.name}",
                    f"{len(actions)} operations receive {key}; the model has {subscriber_count}.",
                    self._topic.location,
                    action.location,
                    "Add the subscriber. If they are one handler, `accept` this in the bindings.",
                )

    def _compare_fields(
        self, prefix: str, fields: dict[str, FieldType], messages: list[Message]
    ) -> Iterator[Finding]:
        united = unite_fields([message.fields for message in messages])
        if prefix:
            # The messages of a topic give a field one type.
            types = unite_types([message.fields for message in self._channel.messages.values()])
            united = {path: types[path]._replace(location=united[path].location) for path in united}
        by_normalized_path = {normalize_name(path): item for path, item in united.items()}
        for name, declared in fields.items():
            path = self._binding.fields.get(name, name)
            if actual := united.get(path) or by_normalized_path.get(normalize_name(path)):
                yield from compare_types(f"{self._subject}: {prefix}{name}", declared, actual)
                if self._topic.identity == (name,) and len(actual.literals) == 1:
                    text = "The identity is a constant, so all messages are duplicates of one."
                    hint = "Choose the field that differs between messages."
                    yield self._create_finding(
                        "values", name, text, declared.location, actual.location, hint
                    )
                continue
            text = f"The message has no field or header {path}."
            hint = "Correct the name, or map it to a path with `fields` in the bindings."
            yield self._create_finding(
                "missing-field", prefix + name, text, declared.location, messages[0].location, hint
            )

    def _find_type(self, message: Message) -> str:
        names = set(map(normalize_name, message.names))
        bound_names = {
            name: self._binding.messages.get(name, name) for name in self._topic.messages
        }
        return next(
            (name for name, bound in bound_names.items() if normalize_name(bound) in names), ""
        )

    def _create_finding(
        self, code: str, member: str, text: str, location: Location, source: Location, hint: str
    ) -> Finding:
        return Finding("mismatch", code, f"{self._subject}: {member}", text, location, source, hint)
