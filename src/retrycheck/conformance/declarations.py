"""A model as its user wrote it.

The compiled model has the tables, fields and steps that lowerings add, which no source shows. So
the loader only validates the model here, and the comparisons read its nodes.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from retrycheck.conformance.documents import (
    compose_documents,
    format_path,
    get_flag,
    get_mapping,
    get_member,
    get_text,
    list_items,
    list_texts,
)
from retrycheck.conformance.findings import InputError
from retrycheck.conformance.procedures import Inliner
from retrycheck.model.loader import ModelLoader
from retrycheck.model.syntax.nodes import MappingNode, Node, ScalarNode, SequenceNode, is_null
from retrycheck.paths import ModelSource
from retrycheck.schema.locations import Location


class FieldType(NamedTuple):
    """The type of a field or column, in the model or in a source.

    `kind` is `string`, `int`, `bool` or `list_of`, or empty if any may stand for it. A source can
    have other kinds, and alternatives that ` or ` joins. `literals` are those of an enumeration.
    """

    kind: str
    is_optional: bool
    literals: tuple[str, ...]
    location: Location


class Index(NamedTuple):
    columns: tuple[str, ...]
    location: Location


class Table(NamedTuple):
    name: str
    key: Index
    is_unique: bool
    columns: dict[str, FieldType]
    unique_indexes: dict[str, Index]
    has_retention: bool
    location: Location

    def list_column_names(self) -> list[str]:
        return list(dict.fromkeys((*self.key.columns, *self.columns)))


class MessageType(NamedTuple):
    fields: dict[str, FieldType]
    location: Location


class Topic(NamedTuple):
    fields: dict[str, FieldType]
    identity: tuple[str, ...]
    messages: dict[str, MessageType]
    location: Location


class Operation(NamedTuple):
    """`name` is qualified. `messages` is empty if a subscriber receives every type.

    `steps` has the procedures inlined. `facts` is the operation's entry of `runtime`.
    """

    name: str
    node: Node
    topic: str
    messages: tuple[str, ...]
    identity: tuple[str, ...]
    request_fields: dict[str, FieldType]
    steps: list[Node]
    facts: Node | None


@dataclass
class Service:
    name: str
    location: Location
    tables: dict[str, Table] = field(default_factory=dict)
    operations: dict[str, Operation] = field(default_factory=dict)


class DeclaredModel(NamedTuple):
    services: dict[str, Service]
    topics: dict[str, Topic]
    externals: dict[str, Node]

    def select_services(self, name: str | None) -> list[Service]:
        if name is None:
            return list(self.services.values())
        if name not in self.services:
            names = ", ".join(self.services) or "none"
            raise InputError(f"--service {name} is not in the model, whose services are: {names}")
        return [self.services[name]]


def read_declared_model(source: ModelSource) -> DeclaredModel:
    """Raises `InvalidModelError`."""
    ModelLoader().load(source.files)
    sections = defaultdict[str, Node | None](lambda: None)
    for name, content in source.files.items():
        for root in compose_documents(format_path(source.root / name), content):
            for section, node in get_mapping(root).items():
                sections[section] = _merge_nodes(sections[section], node)
    topics = {name: _read_topic(node) for name, node in get_mapping(sections["topics"]).items()}
    services, inliner = {}, Inliner(get_mapping(sections["procedures"]))
    for name, node in get_mapping(sections["services"]).items():
        service = services[name] = Service(name, node.get_key_location())
        for table_name, table in get_mapping(node, "tables").items():
            service.tables[table_name] = _read_table(table_name, table)
        for operation_name, operation in get_mapping(node, "operations").items():
            qualified_name = f"{name}.{operation_name}"
            subscription = get_member(operation, "subscribe")
            topic = get_text(subscription) or get_text(subscription, "topic")
            service.operations[operation_name] = Operation(
                qualified_name,
                operation,
                topic,
                list_texts(subscription, "messages"),
                topics[topic].identity if topic else list_texts(operation, "request", "identity"),
                _read_fields(get_member(operation, "request", "fields")),
                inliner.inline_steps(list_items(operation, "steps")),
                get_member(sections["runtime"], "operations", qualified_name),
            )
    return DeclaredModel(services, topics, get_mapping(sections["externals"]))


def _merge_nodes(first: Node | None, second: Node) -> Node:
    """The model is valid, so a value that both define is equal, as in the copies of a topic."""
    if first is None or is_null(first):
        return second
    if type(first) is MappingNode and type(second) is MappingNode:
        for key, node in second.entries.items():
            first.entries[key] = _merge_nodes(first.entries.get(key), node)
    return first


def _read_type(node: Node, location: Location, is_optional: bool = False) -> FieldType:
    if (inner := get_member(node, "optional")) is not None:
        return _read_type(inner, location, True)
    if (inner := get_member(node, "type")) is not None:
        return _read_type(inner, location, is_optional)
    if type(node) is SequenceNode:
        return FieldType("", is_optional, list_texts(node), location)
    names = {node.text} if type(node) is ScalarNode else set(get_mapping(node))
    names |= {"int"} if "sequence" in names else set()
    kind = next((name for name in ("list_of", "int", "bool") if name in names), "string")
    return FieldType(kind, is_optional, (), location)


def _read_fields(node: Node | None) -> dict[str, FieldType]:
    return {
        name: _read_type(value, value.get_key_location())
        for name, value in get_mapping(node).items()
    }


def _read_index(node: Node) -> Index:
    return Index(list_texts(node), node.get_key_location())


def _read_table(name: str, node: Node) -> Table:
    return Table(
        name,
        _read_index(get_mapping(node)["key"]),
        get_flag(node, "unique", default=True),
        _read_fields(get_member(node, "columns")),
        {key: _read_index(index) for key, index in get_mapping(node, "unique_indexes").items()},
        "retention" in get_mapping(node),
        node.get_key_location(),
    )


def _read_topic(node: Node) -> Topic:
    messages = {
        name: MessageType(_read_fields(fields), fields.get_key_location())
        for name, fields in get_mapping(node, "messages").items()
    }
    fields = _read_fields(get_member(node, "fields"))
    return Topic(fields, list_texts(node, "identity"), messages, node.get_key_location())
