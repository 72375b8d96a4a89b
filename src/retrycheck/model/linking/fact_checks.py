"""Check runtime facts against the declarations that they name, and against each other."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from retrycheck.model.compiler.contexts import Imports
from retrycheck.model.compiler.declarations import check_key_field
from retrycheck.model.compiler.runtime import CompiledRuntime, Subject
from retrycheck.model.constructs.topics import TRANSACTION_OUTBOX
from retrycheck.model.declarations import Message
from retrycheck.model.errors import format_location
from retrycheck.model.facts import FACTS, format_fact_value
from retrycheck.model.linking.fact_groups import PRESET_KEY, FactGroup, find_preset
from retrycheck.model.linking.interfaces import ServiceInterface
from retrycheck.model.presets import BROKERS, expand_preset
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.model.syntax.references import get_export_key
from retrycheck.schema.facts import FactPath, FactValue
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import get_service_name


@dataclass(frozen=True)
class FactChecker:
    """`importers` holds the services that refer to each export key."""

    reader: NodeReader
    imports: Imports
    interfaces: Mapping[str, ServiceInterface]
    importers: Mapping[str, frozenset[str]]
    facts: Mapping[FactPath, FactValue]
    groups: Mapping[str, FactGroup]

    def check_section(self, section: CompiledRuntime) -> None:
        """Report what `section` names and the model lacks, and each fact that cannot hold."""
        for name, subject in section.subjects["operations"].items():
            self._check_operation(name, subject)
        for name, subject in section.subjects["topics"].items():
            export = self.imports.find_export(self.reader, "topic", name, subject.location)
            self._check_fields(name, subject, export.topic)
        for name, subject in section.subjects["externals"].items():
            self.imports.find_export(self.reader, "external", name, subject.location)
        if self.imports.all_keys is None:
            return
        for name, subject in section.subjects["topics"].items():
            for user in self._iter_transactions(name) if PRESET_KEY in subject.attributes else ():
                self._check_transaction("topics", name, user, subject)
            if location := subject.attributes.get("publish_order"):
                self._check_publish_order(name, location)
        for name, subject in section.subjects["outboxes"].items():
            self._check_outbox(name, subject.location)
        for name, subject in section.subjects["services"].items():
            if name not in self.interfaces:
                noun = "a service of the model"
                self.reader.report_unknown_name(subject.location, noun, name, self.interfaces)

    def _check_operation(self, name: str, subject: Subject) -> None:
        signature = self.imports.find_export(
            self.reader, "operation", name, subject.location
        ).signature
        if signature is None:
            return
        if PRESET_KEY in subject.attributes and self._is_transactional(name):
            self._check_transaction("operations", name, name, subject)
        if subject.fields:
            topic = self.imports.exports.get(get_export_key("topic", signature.topic or ""))
            self._check_fields(name, subject, topic.topic if topic else signature.input)
            self._check_partition_key(name, subject, signature.topic or "")
        if signature.kind == "poller":
            for attribute, location in subject.attributes.items():
                definition = FACTS.get(("operations", attribute))
                if definition is None or "poller" not in definition.operation_kinds:
                    message = f"`{attribute}` does not apply to the poller `{name}`"
                    hint = "remove it; a row is selected again for as long as it matches"
                    self.reader.report(location, "inapplicable-fact", message, hint)
        elif signature.kind == "request" and "early_inputs" in subject.attributes:
            callers = self._iter_importers(get_export_key("operation", name))
            is_compensation = any(name in caller.compensation_callees for caller in callers)
            if not is_compensation and self.imports.all_keys is not None:
                message = f"`{name}` is neither a subscriber nor called by an operation"
                hint = "remove `early_inputs`; no input of this operation counts as early"
                location = subject.attributes["early_inputs"]
                self.reader.report(location, "inapplicable-fact", message, hint)

    def _is_transactional(self, name: str) -> bool:
        subscriptions = self.interfaces[get_service_name(name)].subscriptions
        subscription = subscriptions.get(get_export_key("operation", name))
        return subscription is not None and subscription.is_transactional

    def _iter_transactions(self, topic: str) -> Iterator[str]:
        """Yield each service that reads or writes `topic` in a Kafka transaction."""
        for service in sorted(self.importers.get(get_export_key("topic", topic), ())):
            interface = self.interfaces[service]
            if f"{service}.{TRANSACTION_OUTBOX}" in interface.sources.get(topic, ()) or any(
                each.topic == topic and each.is_transactional
                for each in interface.subscriptions.values()
            ):
                yield service

    def _check_transaction(self, section: str, name: str, user: str, subject: Subject) -> None:
        preset = find_preset(self.groups, section, name)
        if preset is not None and not BROKERS[preset.broker].has_transactions:
            message = (
                f"`{user}` uses a Kafka transaction, which `{name}` cannot take part in under the "
                f"preset `{preset.broker}`"
            )
            hint = "remove `transactional`, and give each publish an identity that a retry repeats"
            self.reader.report(subject.attributes[PRESET_KEY], "contradictory-facts", message, hint)

    def _check_partition_key(self, name: str, subject: Subject, topic: str) -> None:
        """Inputs with one key share a consumer only if that key determines their partition."""
        own = find_preset(self.groups, "operations", name)
        shared = find_preset(self.groups, "topics", topic)
        if PRESET_KEY not in subject.attributes or own is None or shared is None:
            return
        if own.key and own.broker == shared.broker and not set(shared.key) <= set(own.key):
            message = (
                f"`{name}` has the partition key `{', '.join(own.key)}`, but the preset of its "
                f"topic `{topic}` has `{', '.join(shared.key)}`"
            )
            hint = "give both presets the `key` by which the topic is partitioned"
            self.reader.report(subject.attributes[PRESET_KEY], "contradictory-facts", message, hint)

    def _check_publish_order(self, topic: str, location: Location) -> None:
        sources = sorted(
            {
                outbox
                for interface in self._iter_importers(get_export_key("topic", topic))
                for outbox in interface.sources.get(topic, ())
            }
        )
        declared = self.facts.get(("topics", topic, "publish_order"))
        for outbox in sources:
            ordering = self.facts.get(("outboxes", outbox, "ordering"), declared)
            if ordering != declared and (ordering == "none" or len(sources) == 1):
                role = "a source" if ordering == "none" else "the only source"
                message = (
                    f"`publish_order: {declared}` contradicts `ordering: {ordering}` of the "
                    f"outbox `{outbox}`, which is {role} of `{topic}`"
                )
                hint = "remove `publish_order`, or correct the `ordering` of the outbox"
                self.reader.report(location, "contradictory-facts", message, hint)

    def _iter_importers(self, export_key: str) -> Iterator[ServiceInterface]:
        return map(self.interfaces.__getitem__, self.importers.get(export_key, ()))

    def _check_outbox(self, name: str, location: Location) -> None:
        """A service whose steps use no outbox may still have one deployed, under any name."""
        service = get_service_name(name)
        if service not in self.interfaces or service == name:
            message = f"`{name}` is not `<service>.<outbox>` for a service of the model"
            hint = self.reader.suggest_name(service, self.interfaces)
            self.reader.report(location, "unknown-name", message, hint)
            return
        sources = self.interfaces[service].sources.values()
        outboxes = sorted({outbox for names in sources for outbox in names if outbox})
        if outboxes and name not in outboxes:
            noun = "an outbox that a step publishes to"
            self.reader.report_unknown_name(location, noun, name, outboxes)

    def _check_fields(self, name: str, subject: Subject, message: Message | None) -> None:
        for field, location in subject.fields.items():
            if message is not None:
                check_key_field(self.reader, location, field, message, f"a field of `{name}`")


def report_preset_conflicts(
    reader: NodeReader, group: FactGroup, sections: Sequence[CompiledRuntime]
) -> None:
    """Report the `conflicts` of `group`, whose facts `sections` declare."""
    for path in group.conflicts:
        section, name, attribute = path
        subjects = [item.subjects[section].get(name) for item in sections]
        locations = {k: v for subject in subjects if subject for k, v in subject.attributes.items()}
        preset = group.presets[section, name, PRESET_KEY]
        implied = expand_preset(section, preset, {})[0]
        if attribute in implied:
            reason = f"implies `{attribute}: {format_fact_value(implied[attribute])}`"
        else:
            event = "redeliver" if implied.get("redelivery") == "possible" else "drop"
            reason = f"can {event} a message under every configuration that it leaves open"
        message = (
            f"`{attribute}: {format_fact_value(group.declared[path])}` contradicts the preset "
            f"`{preset.broker}` at {format_location(locations[PRESET_KEY])}, which {reason}"
        )
        hint = f"remove `{attribute}`, correct the settings, or replace the preset with its facts"
        if preset.broker == "kafka":
            hint += "; a member of a share group has the preset `kafka_share`"
        reader.report(locations[attribute], "contradictory-facts", message, hint)
