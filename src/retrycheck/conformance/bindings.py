"""The bindings file, which maps the names of a model to those of its sources.

Every mapping is keyed by a name of the model. A name without an entry stands for itself.
"""

from collections.abc import Collection, Iterable
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from retrycheck.conformance.declarations import DeclaredModel, Service
from retrycheck.conformance.documents import format_path, get_text, read_document
from retrycheck.conformance.findings import Finding, InputError
from retrycheck.conformance.procedures import iter_step_nodes
from retrycheck.model.syntax.nodes import MappingNode, Node, SequenceNode
from retrycheck.schema.values import Value

Globs = str | tuple[str, ...]


class TableBinding(Value, frozen=True):
    """`surrogate_key` is a column that the model omits, and whose value is new in each row."""

    name: str = ""
    columns: dict[str, str] = {}
    surrogate_key: str = ""
    ignored_columns: Globs = ()

    def get_column_name(self, name: str) -> str:
        return self.columns.get(name, name).lower()


class OutboxBinding(Value, frozen=True):
    table: str
    topic: str = ""
    topic_column: str = ""
    message_column: str = ""


class ServiceBinding(Value, frozen=True):
    """`name` matches the resource attribute `service.name`, and `operations` the span names."""

    name: Globs = ()
    operations: dict[str, Globs] = {}
    tables: dict[str, TableBinding] = {}
    outboxes: dict[str, OutboxBinding] = {}

    def get_table(self, name: str) -> TableBinding:
        binding = self.tables.get(name, TableBinding())
        return replace(binding, name=(binding.name or name).lower())


class TopicBinding(Value, frozen=True):
    """The values of `fields` are paths in the payload, such as `data.order.id`."""

    name: Globs = ()
    messages: dict[str, str] = {}
    fields: dict[str, str] = {}


class CallBinding(Value, frozen=True):
    """`outcomes` is keyed by a status code, or by a pattern such as `5??`."""

    match: Globs = ()
    outcomes: dict[str, str] = {}


class Ignored(Value, frozen=True):
    spans: Globs = ()
    tables: Globs = ()
    topics: Globs = ()
    calls: Globs = ()
    functions: Globs = ()


class Acceptance(Value, frozen=True):
    code: str
    subject: str
    reason: str


class Bindings(Value, frozen=True):
    """`calls` is keyed by an external or by a qualified operation."""

    dialect: Literal["postgresql", "mysql"] | None = None
    services: dict[str, ServiceBinding] = {}
    topics: dict[str, TopicBinding] = {}
    calls: dict[str, CallBinding] = {}
    ignore: Ignored = Ignored()
    accept: tuple[Acceptance, ...] = ()

    def get_service(self, name: str) -> ServiceBinding:
        return self.services.get(name, ServiceBinding())

    def get_topic(self, name: str) -> TopicBinding:
        return self.topics.get(name, TopicBinding())

    def is_accepted(self, finding: Finding) -> bool:
        return any(
            (item.code, item.subject) == (finding.code, finding.subject) for item in self.accept
        )

    def find_topic(self, address: str) -> str:
        """Return the model's name for the destination or channel `address`."""
        names = (name for name, topic in self.topics.items() if matches_any(address, topic.name))
        return next(names, address)

    def find_message(self, topic: str, source_name: str) -> str:
        messages = self.get_topic(topic).messages
        return next((name for name in messages if messages[name] == source_name), source_name)


def matches_any(text: str, globs: Globs) -> bool:
    return any(fnmatchcase(text, glob) for glob in list_globs(globs))


def list_globs(globs: Globs) -> tuple[str, ...]:
    return (globs,) if isinstance(globs, str) else globs


def normalize_name(name: str) -> str:
    """Return one spelling for `order_id`, `orderId`, `order-id` and `order.id`."""
    return "".join(filter(str.isalnum, name)).lower()


def read_bindings(path: Path | None) -> Bindings:
    if path is None:
        return Bindings()
    try:
        return msgspec.convert(_convert_node(read_document(path)), Bindings)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid bindings in {format_path(path)}: {error}") from error


def check_bindings(bindings: Bindings, model: DeclaredModel) -> None:
    """Raise `InputError` for a name that the model lacks, since its entry would have no effect."""
    operations = [
        operation.name
        for service in model.services.values()
        for operation in service.operations.values()
    ]
    _check_names("services", bindings.services, model.services)
    _check_names("topics", bindings.topics, model.topics)
    _check_names("calls", bindings.calls, [*model.externals, *operations])
    for name, topic_binding in bindings.topics.items():
        topic = model.topics[name]
        fields = [field for message in topic.messages.values() for field in message.fields]
        _check_names(f"topics.{name}.messages", topic_binding.messages, topic.messages)
        _check_names(f"topics.{name}.fields", topic_binding.fields, [*topic.fields, *fields])
    for name, binding in bindings.services.items():
        service, prefix = model.services[name], f"services.{name}"
        _check_names(f"{prefix}.operations", binding.operations, service.operations)
        _check_names(f"{prefix}.tables", binding.tables, service.tables)
        _check_names(f"{prefix}.outboxes", binding.outboxes, list_outboxes(service))
        for table_name, table in binding.tables.items():
            columns = service.tables[table_name].list_column_names()
            _check_names(f"{prefix}.tables.{table_name}.columns", table.columns, columns)


def list_outboxes(service: Service) -> set[str]:
    steps = (s for item in service.operations.values() for s in iter_step_nodes(item.steps))
    return {get_text(step, "outbox") for step in steps} - {""}


def apply_acceptances(findings: list[Finding], bindings: Bindings) -> list[Finding]:
    reasons = {(entry.code, entry.subject): entry.reason for entry in bindings.accept}
    return [
        replace(finding, label="accepted", hint=reasons[finding.code, finding.subject], details=())
        if (finding.code, finding.subject) in reasons
        else finding
        for finding in findings
    ]


def _check_names(path: str, names: Iterable[str], declared: Collection[str]) -> None:
    for name in names:
        if name not in declared:
            raise InputError(f"the bindings have `{name}` in `{path}`, but the model does not")


def _convert_node(node: Node) -> object:
    if type(node) is MappingNode:
        return {key: _convert_node(value) for key, value in node.entries.items()}
    return list(map(_convert_node, node.items)) if type(node) is SequenceNode else get_text(node)
