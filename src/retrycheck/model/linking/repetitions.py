"""Allow several files to repeat the declaration of a topic, an external or a procedure.

The copies of a topic may list different fields, so that each repository can adopt a new field at
its own time. The topic has the fields and `messages` of all copies, and each `namespace` that any
declares. A copy may also omit `open`, `once_per`, `unique_results`, `bounds` and `accept`, so one
repository can declare them.
"""

import itertools
from collections.abc import Iterator, Sequence

import msgspec

from retrycheck.model.compiler.intent import EFFECT_KEYS
from retrycheck.model.declarations import MESSAGE_FIELD
from retrycheck.model.errors import Diagnostic, format_location
from retrycheck.model.intent import NO_EFFECT
from retrycheck.model.linking.interfaces import Export
from retrycheck.model.lists import get_scalar_fields
from retrycheck.model.syntax.nodes import Node, decode_fragment, encode_fragment, get_entries
from retrycheck.model.syntax.parsing import Part
from retrycheck.model.syntax.reader import NodeReader

_FIELD_PREFIX = "fields."
_OMITTABLE_KEYS = frozenset({"open", "unique_results", *EFFECT_KEYS})


def remove_repetitions(reader: NodeReader, parts: Sequence[Part]) -> Sequence[Part]:
    """Return parts that define each member once, and report each copy that contradicts another."""
    complete = [(part, part.compiled) for part in parts if isinstance(part.compiled, Export)]
    if len(complete) < 2 or parts[0].fragment.section == "flows":
        return parts
    _report_contradictions(reader, complete)
    if parts[0].fragment.section == "procedures":
        return [complete[0][0], *(part for part in parts if not isinstance(part.compiled, Export))]
    # The choice must not depend on file names, which the model's hash ignores.
    copies = _adopt_namespaces(sorted(complete, key=lambda pair: pair[1].digest))
    (chosen, _), *others = copies
    result = [chosen, *(part for part in parts if not isinstance(part.compiled, Export))]
    if chosen.fragment.section == "topics":
        known_paths = set(_iter_field_paths(decode_fragment(chosen.fragment)))
        result += filter(None, (_extract_new_fields(part, known_paths) for part, _ in others))
    declaring = [part for part, export in copies if _has_omittable_key(export)]
    known_keys = set(get_entries(decode_fragment(chosen.fragment))) if declaring else set()
    return result + list(filter(None, (_extract_new_keys(p, known_keys) for p in declaring)))


def _has_omittable_key(export: Export) -> bool:
    has_unique_results = export.external is not None and bool(export.external.unique_results)
    return bool(export.effect) or export.is_open is not None or has_unique_results


def _adopt_namespaces(copies: Sequence[tuple[Part, Export]]) -> list[tuple[Part, Export]]:
    """Give each field of a topic the type of a copy that declares its `namespace`."""
    declarers = {
        name: part
        for part, export in copies
        for name, type_ in (get_scalar_fields(export.topic) if export.topic else {}).items()
        if type_.namespace
    }
    adopted = []
    for part, export in copies:
        types = export.topic.fields if export.topic else {}
        if names := [name for name in declarers if name in types and not types[name].namespace]:
            node, fragment = decode_fragment(part.fragment), part.fragment
            for name in names:
                declared = _map_field_groups(decode_fragment(declarers[name].fragment)).values()
                type_node = next(fields[name] for fields in declared if name in fields)
                for fields in _map_field_groups(node).values():
                    fields.update({name: type_node} if name in fields else {})
            fragment = encode_fragment("topics", fragment.name, fragment.file, node)
            part = Part(fragment, part.location, None)
        adopted.append((part, export))
    return adopted


def _map_field_groups(topic: Node) -> dict[str | None, dict[str, Node]]:
    """Return the own fields of each type of message, and the common ones under `None`."""
    entries = get_entries(topic)
    types = get_entries(entries.get("messages"))
    return {None: get_entries(entries["fields"])} | {n: get_entries(t) for n, t in types.items()}


def _iter_field_paths(topic: Node) -> Iterator[tuple[str | None, str]]:
    """Yield the type and the name of each field, and each type with an empty name."""
    for message, fields in _map_field_groups(topic).items():
        yield from ((message, name) for name in (*fields, *([""] if message else [])))


def find_partial_fields(parts: Sequence[Part]) -> dict[str, Diagnostic]:
    """Return the required fields that some copy of a topic lacks.

    The diagnostic of each applies unless the topic has publishers, all of which send the field.
    """
    # Copies with the same field names count once.
    distinct = {
        (*export.topic.fields, *export.get_options().messages.items()): (part, export.topic, export)
        for part in reversed(parts)
        if isinstance(export := part.compiled, Export) and export.topic
    }
    fields: dict[str, Diagnostic] = {}
    for (part, topic, export), (other_part, other, other_export) in itertools.permutations(
        distinct.values(), 2
    ):
        required = {name for name, type_ in get_scalar_fields(topic).items() if not type_.optional}
        types, other_types = export.get_options().messages, other_export.get_options().messages
        # A copy may omit a whole type.
        omitted = set[str]().union(*types.values(), [MESSAGE_FIELD] if types else [])
        omitted.difference_update(*(types[name] for name in types.keys() & other_types.keys()))
        for name in (
            required.union(topic.lists) - omitted - other.fields.keys() - other.lists.keys()
        ):
            message = (
                f"`topics.{part.fragment.name}` is also defined at "
                f"{format_location(other_part.location)}, without `fields.{name}`"
            )
            hint = "add the field where the topic is published, and send it; or make it `optional`"
            fields.setdefault(name, Diagnostic("duplicate-key", message, hint, part.location))
    return fields


def _report_contradictions(reader: NodeReader, copies: Sequence[tuple[Part, Export]]) -> None:
    first_definitions: dict[str, tuple[Part, str]] = {}
    for part, export in copies:
        for key, text in sorted(_normalize_export(export).items()):
            first_part, expected_text = first_definitions.setdefault(key, (part, text))
            if text != expected_text:
                message = (
                    f"`{part.fragment.section}.{part.fragment.name}` is already defined at "
                    f"{format_location(first_part.location)}, with different `{key}`"
                )
                hint = "make the two declarations equal, or remove one"
                if key.startswith(_FIELD_PREFIX):
                    hint = "give the field one type, or remove it from one declaration"
                reader.report(part.location, "duplicate-key", message, hint)
                break


def _extract_new_fields(part: Part, known_paths: set[tuple[str | None, str]]) -> Part | None:
    """Return a part with the fields of `part` that `known_paths` lacks, and add them to that."""
    node, fragment = decode_fragment(part.fragment), part.fragment
    paths = set(_iter_field_paths(node))
    if paths <= known_paths:
        return None
    entries, groups = get_entries(node), _map_field_groups(node)
    for key in entries.keys() - {"fields", "messages"}:
        del entries[key]
    for message, name in paths & known_paths:
        groups[message].pop(name, None)
    known_paths.update(paths)
    return Part(encode_fragment("topics", fragment.name, fragment.file, node), part.location, None)


def _extract_new_keys(part: Part, known_keys: set[str]) -> Part | None:
    """Return a part with the omittable keys of `part` that `known_keys` lacks, and add them."""
    node, fragment = decode_fragment(part.fragment), part.fragment
    entries = get_entries(node)
    for key in entries.keys() - (_OMITTABLE_KEYS - known_keys):
        del entries[key]
    known_keys.update(entries)
    encoded = encode_fragment(fragment.section, fragment.name, fragment.file, node)
    return Part(encoded, part.location, None) if entries else None


def map_optional_members(export: Export) -> dict[str, str | None]:
    """Return the text or None of each member that a copy may omit, as a field's `namespace`."""
    members = _normalize_export(export)
    names = [f"{_FIELD_PREFIX}{name}.namespace" for name in getattr(export.topic, "fields", ())]
    return {name: members.get(name) for name in (*_OMITTABLE_KEYS, *names)}


def _normalize_export(export: Export) -> dict[str, str]:
    """Return each member and field as text, in which the order of a list does not show."""
    if export.procedure is not None:
        return {"steps": export.procedure.content_digest.hex()}
    if (topic := export.topic) is None:
        members = msgspec.to_builtins(export.external)
        if members and not members["unique_results"]:
            del members["unique_results"]
    else:
        fields: dict[str, object] = {}
        # A copy may omit a type, and with it one of the `message_types` of a field.
        types = {n: msgspec.structs.replace(t, message_types=()) for n, t in topic.fields.items()}
        topic = msgspec.structs.replace(topic, fields=types)
        for name, type_ in get_scalar_fields(topic).items():
            fields[name] = msgspec.structs.replace(type_, namespace="")
            fields |= {f"{name}.namespace": type_.namespace} if type_.namespace else {}
        for name, field in topic.lists.items():
            fields[name] = (field, {member: topic.fields[member] for member in field.elements[0]})
        members = {_FIELD_PREFIX + name: msgspec.to_builtins(v) for name, v in fields.items()}
        members["identity"] = topic.identity
        members["duplicate_records"] = export.get_options().excludes_duplicates
        members["messages"] = bool(export.get_options().messages)
        if members["messages"]:
            del members[_FIELD_PREFIX + MESSAGE_FIELD]
    effect = export.effect or NO_EFFECT
    declared = (effect.once_per, effect.bounds or None, effect.acceptances or None, export.is_open)
    return {key: _format_unordered(value) for key, value in members.items()} | {
        key: repr(value)
        for key, value in zip((*EFFECT_KEYS, "open"), declared, strict=True)
        if value is not None
    }


def _format_unordered(value: object) -> str:
    if isinstance(value, dict):
        return repr({key: _format_unordered(item) for key, item in value.items()})
    if isinstance(value, tuple | list):
        return repr(sorted(map(_format_unordered, value)))
    return repr(value)
