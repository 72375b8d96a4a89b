"""Compile one `runtime` section into facts."""

from retrycheck.model import grammar
from retrycheck.model.facts import FACTS, FactDefinition
from retrycheck.model.linking.fact_groups import PRESET_KEY, DeclaredFacts, FactGroup, split_groups
from retrycheck.model.linking.interfaces import get_service_key
from retrycheck.model.presets import BROKERS, Preset, list_configurations
from retrycheck.model.syntax.nodes import MappingNode, Node, get_entries
from retrycheck.model.syntax.reader import NodeReader, describe_node, get_text
from retrycheck.model.syntax.references import get_export_key
from retrycheck.schema.facts import FactValue, KeyFields
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Value

_ARGUMENT_FORMS: dict[str | None, str] = {
    "key_fields": "or `{key: fields}`",
    "count": "or an integer",
    "duration": "or a duration such as `14d`",
}


class Subject(Value, frozen=True, array_like=True):
    """One entry of a section, the attributes that it declares, and the fields that those name."""

    location: Location
    attributes: dict[str, Location]
    fields: dict[str, Location]


class CompiledRuntime(Value, frozen=True, tag="runtime", array_like=True):
    """One `runtime` section. `subjects` is keyed by section and name.

    `references` has the keys of all that `FactChecker` reads. A service counts as changed with
    each topic that it subscribes to.
    """

    location: Location
    groups: dict[str, FactGroup]
    references: tuple[str, ...]
    subjects: dict[str, dict[str, Subject]]
    used_pools: dict[str, Location]

    @property
    def declared_pools(self) -> dict[str, Subject]:
        return self.subjects["pools"]


def compile_runtime(reader: NodeReader, node: Node) -> CompiledRuntime:
    sections = reader.read_record(node, grammar.RUNTIME)
    declared: DeclaredFacts = {}
    subjects: dict[str, dict[str, Subject]] = {section: {} for section in grammar.RUNTIME_ENTRIES}
    used_pools = {}
    for section in grammar.RUNTIME_ENTRIES:
        for name, item in reader.read_mapping(sections.get(section), f"`{section}`").items():
            subject = subjects[section][name] = Subject(item.get_key_location(), {}, {})
            for attribute, value_node in _read_entry(reader, section, name, item).items():
                error_count = len(reader.diagnostics)
                value: FactValue | Preset
                if attribute == PRESET_KEY:
                    value = _read_preset(reader, section, value_node, subject.fields)
                else:
                    definition = FACTS[section, attribute]
                    value = _read_fact(reader, value_node, definition, subject.fields)
                if len(reader.diagnostics) == error_count:
                    declared[section, name, attribute] = value
                    subject.attributes[attribute] = value_node.get_key_location()
                    if attribute == "pool":
                        used_pools[str(value)] = value_node.get_location()
    references = {
        *(get_export_key("topic", name) for name in subjects["topics"]),
        *(get_export_key("external", name) for name in subjects["externals"]),
        *map(get_service_key, (*subjects["operations"], *subjects["outboxes"])),
        *map(get_service_key, subjects["services"]),
    }
    return CompiledRuntime(
        node.get_key_location(),
        split_groups(declared),
        tuple(sorted(references)),
        subjects,
        used_pools,
    )


def _read_entry(reader: NodeReader, section: str, name: str, node: Node) -> dict[str, Node]:
    """Return the facts and the preset of one entry of `section`."""
    record = grammar.RUNTIME_ENTRIES[section]
    reader.check_name(name, node, f"an entry of `runtime.{section}`")
    entries = reader.read_record(node, record)
    return {
        key: item for key, item in entries.items() if key in record.keys and key != "description"
    }


def _read_fact(
    reader: NodeReader, node: Node, definition: FactDefinition, fields: dict[str, Location]
) -> FactValue:
    """Read a value of `definition`, and add the fields that it names to `fields`."""
    text = get_text(node)
    if text in definition.choices:
        return text
    match definition.argument:
        case "name":
            return reader.read_name(node)
        case "key_fields" if isinstance(node, MappingNode):
            entries = reader.read_record(node, grammar.KEY_FIELDS)
            return KeyFields(_read_key(reader, entries, fields))
        case "count" if not text[:1].isalpha():
            return reader.read_integer(node, grammar.COUNT)
        case "duration" if not text[:1].isalpha():
            return reader.read_duration(node, minimum=0)
    alternative = _ARGUMENT_FORMS.get(definition.argument, "")
    return str(reader.read_choice(node, grammar.Choice(definition.choices), alternative))


def _read_key(
    reader: NodeReader, entries: dict[str, Node], fields: dict[str, Location]
) -> tuple[str, ...]:
    names = reader.read_names(entries.get("key"))
    fields.update({name: item.get_location() for name, item in names.items()})
    return tuple(names)


def _read_preset(
    reader: NodeReader, section: str, node: Node, fields: dict[str, Location]
) -> Preset:
    error_count = len(reader.diagnostics)
    entries = {"broker": node}
    if isinstance(node, MappingNode):
        entries = reader.read_record(node, grammar.PRESET)
    broker = get_text(entries.get("broker"))
    if "broker" in entries and broker not in BROKERS:
        # No spelling suggestion: brokers with similar names have different guarantees.
        names = ", ".join(f"`{name}` ({known.product})" for name, known in BROKERS.items())
        message = f"{describe_node(entries['broker'])} is not a preset"
        hint = f"the presets are {names}; for another broker, declare its facts explicitly"
        reader.report(entries["broker"], "invalid-value", message, hint)
    preset = Preset(
        broker,
        _read_key(reader, entries, fields),
        reader.read_optional_choice(entries.get("acknowledge"), grammar.ACKNOWLEDGE),
        reader.read_optional_choice(entries.get("on_failure"), grammar.ON_FAILURE),
        reader.read_boolean(entries.get("idempotent_producer")),
    )
    if len(reader.diagnostics) == error_count:
        _check_settings(reader, section, node, preset)
    return preset


def _check_settings(reader: NodeReader, section: str, node: Node, preset: Preset) -> None:
    broker = BROKERS[preset.broker]
    sections_by_setting = {
        "key": list(broker.keyed_facts),
        "acknowledge": ["operations"],
        "on_failure": ["operations"],
        "idempotent_producer": ["topics"] if broker.has_idempotent_producer else [],
    }
    for setting, sections in sections_by_setting.items():
        if (item := get_entries(node).get(setting)) and section not in sections:
            message = f"the preset `{preset.broker}` takes no `{setting}` in `runtime.{section}`"
            hint = f"remove `{setting}`; if the deployment guarantees more, declare that fact"
            if sections:
                hint = f"move `{setting}` to the preset in `runtime.{sections[0]}`"
            reader.report(item.get_key_location(), "conflicting-keys", message, hint)
    if not list_configurations(preset):
        message = f"{broker.product} cannot deliver a message again under these settings"
        hint = (
            "the broker forgets a message that is acknowledged automatically; correct "
            "`acknowledge` or `on_failure`, or replace the preset with `delivery`"
        )
        reader.report(node, "conflicting-keys", message, hint)
