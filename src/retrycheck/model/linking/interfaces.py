"""What a service exports to other declarations, and what it imports from them.

Both are read from the service's own fragments, without validation. The compiler of a service sees
only the imports that `references` lists, so their digests are a complete cache key.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec.structs import replace

from retrycheck.model import grammar
from retrycheck.model.compiler.declarations import (
    compile_bounds,
    compile_external,
    compile_message,
    compile_table,
    read_open,
)
from retrycheck.model.compiler.intent import compile_effect, compile_flow
from retrycheck.model.constructs.procedure_declarations import Procedure, compile_procedure
from retrycheck.model.constructs.topics import (
    NO_OPTIONS,
    TRANSACTION_OUTBOX,
    Subscription,
    TopicOptions,
    compile_topic,
    get_topic_name,
    read_subscription,
)
from retrycheck.model.declarations import External, FieldType, Message
from retrycheck.model.facts import OperationKind
from retrycheck.model.hashing import compute_frozen_digest
from retrycheck.model.intent import Effect, Flow
from retrycheck.model.syntax.nodes import Fragment, Node, get_entries
from retrycheck.model.syntax.reader import NodeReader, get_text
from retrycheck.model.syntax.references import (
    StepReferences,
    collect_references,
    get_export_key,
    iter_flow_keys,
)
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Value, compute_digest


class Signature(Value, frozen=True, tag="signature"):
    """`input` is the request, or has the names of a polled row's columns without their types.

    It is `None` for a subscriber, and if invalid. `item_count` is the operation's `bounds.items`.
    """

    kind: OperationKind
    topic: str | None
    input: Message | None
    statuses: tuple[str, ...]
    item_count: int | None


class Export(Value, frozen=True, tag="export", array_like=True):
    """A declaration that others may refer to. It has no member but `digest` if it is invalid.

    `is_open` and `options` accompany `topic`, and `effect` accompanies `external`, if they are
    declared.
    """

    digest: bytes
    topic: Message | None = None
    external: External | None = None
    signature: Signature | None = None
    flow: Flow | None = None
    effect: Effect | None = None
    is_open: bool | None = None
    options: TopicOptions | None = None
    procedure: Procedure | None = None

    def build_model_topic(self) -> Message | None:
        """`topic` is the input of its subscribers, which must not depend on each other."""
        if self.topic is None or not self.get_options().has_separate_types:
            return self.topic
        return replace(self.topic, has_separate_types=True)

    def get_options(self) -> TopicOptions:
        return self.options or NO_OPTIONS


class ServiceInterface(Value, frozen=True, tag="interface", array_like=True):
    """`exports` and `references` use the keys of `get_export_key`.

    `sources` holds, by topic, the qualified outboxes through which the service publishes, and an
    empty name if it publishes directly. `compensation_callees` holds the operations that it calls,
    each of which may serve a compensation or a subscriber. `messages` holds the types that it
    publishes, by topic. By the export key of an operation, `subscriptions` has its subscription,
    and `procedure_users` the procedures that its own steps use.
    """

    exports: dict[str, Export]
    references: tuple[str, ...]
    sources: dict[str, tuple[str, ...]]
    compensation_callees: tuple[str, ...]
    messages: dict[str, tuple[str, ...]]
    subscriptions: dict[str, Subscription]
    procedure_users: dict[str, tuple[str, ...]]


def iter_item_counts(interfaces: Iterable[ServiceInterface | None]) -> Iterator[tuple[str, int]]:
    """Yield the topic and the `bounds.items` of each subscriber that declares that bound."""
    for interface in filter(None, interfaces):
        for signature in filter(None, (export.signature for export in interface.exports.values())):
            if signature.topic and signature.item_count:
                yield signature.topic, signature.item_count


def get_service_key(name: str) -> str:
    """Return the key by which `runtime` refers to all of a service. `name` may be qualified."""
    return f"service:{get_service_name(name)}"


def get_operation_kind(entries: dict[str, Node]) -> OperationKind:
    if "subscribe" in entries:
        return "subscriber"
    return "poller" if "poll" in entries else "request"


def compile_export(reader: NodeReader, fragments: Sequence[Fragment], node: Node) -> Export:
    """Compile a topic, an external, a flow or a procedure. `node` is the union of `fragments`."""
    section, name = fragments[0].section, fragments[0].name
    if section == "procedures":
        procedure = compile_procedure(reader, fragments, node)
        return Export(compute_digest([item.digest for item in fragments]), procedure=procedure)
    if section == "flows":
        flow = compile_flow(reader, name, node)
        return Export(compute_digest(flow), flow=flow)
    if section == "topics":
        reader.check_name(name, node, "a topic")
        topic, options = compile_topic(reader, node)
        export = Export(b"", topic=topic, is_open=read_open(reader, node), options=options)
        return add_topic_digest(export)
    reader.check_name(name, node, "an external", forbidden=".")
    external = compile_external(reader, node)
    effect = compile_effect(reader, name, node, external)
    digest = compute_frozen_digest(external if effect is None else (external, effect))
    return Export(digest, external=external, effect=effect)


def add_topic_digest(export: Export) -> Export:
    covered = export.topic if export.options is None else (export.topic, export.options)
    return replace(export, digest=compute_frozen_digest(covered))


def build_interface(service: str, node: Node) -> ServiceInterface:
    """`add_procedures` completes the result with what the procedures of the service refer to."""
    exports, subscriptions, procedure_users = {}, {}, {}
    references = StepReferences()
    for name, operation in get_entries(get_entries(node).get("operations")).items():
        entries, key = get_entries(operation), get_export_key("operation", f"{service}.{name}")
        own = collect_references(operation)
        signature = _build_signature(entries, {"ok", *own.statuses}, node)
        exports[key] = Export(compute_digest(signature), signature=signature)
        if signature.topic is not None:
            subscriptions[key] = subscription = read_subscription(NodeReader(), entries)
            topics = filter(None, (subscription.topic, subscription.dead_letters))
            own.keys.update(get_export_key("topic", topic) for topic in topics)
        own.keys.update(iter_flow_keys(entries))
        references.update(_defer_publishes(own, subscriptions.get(key)))
        if own.procedures:
            procedure_users[key] = tuple(sorted(own.procedures))
    interface = ServiceInterface(exports, (), {}, (), {}, subscriptions, procedure_users)
    return _add_references(service, interface, references)


def add_procedures(
    service: str, interface: ServiceInterface, procedures: Mapping[str, Export]
) -> ServiceInterface:
    """Return `interface` as if each procedure were written where it is used."""
    if not interface.procedure_users:
        return interface
    exports, references = dict(interface.exports), StepReferences()
    for key, names in interface.procedure_users.items():
        own, pending, visited = StepReferences(), list(names), set(names)
        for name in pending:
            export = procedures.get(name)
            if export is not None and export.procedure is not None:
                own.update(export.procedure.references)
                pending += own.procedures - visited
                visited |= own.procedures
        if (signature := exports[key].signature) is not None:
            statuses = tuple(sorted(own.statuses.union(signature.statuses)))
            signature = replace(signature, statuses=statuses)
            exports[key] = Export(compute_digest(signature), signature=signature)
        references.update(_defer_publishes(own, interface.subscriptions.get(key)))
    return _add_references(service, replace(interface, exports=exports), references)


def _defer_publishes(own: StepReferences, subscription: Subscription | None) -> StepReferences:
    if subscription is None or not subscription.is_transactional:
        return own
    publishes = {(topic, box or TRANSACTION_OUTBOX, name) for topic, box, name in own.publishes}
    return replace(own, publishes=publishes)


def _add_references(
    service: str, interface: ServiceInterface, added: StepReferences
) -> ServiceInterface:
    sources = defaultdict(set, {topic: {*names} for topic, names in interface.sources.items()})
    messages = defaultdict(set, {topic: {*names} for topic, names in interface.messages.items()})
    for topic, outbox, message in added.publishes:
        sources[topic].add(outbox and f"{service}.{outbox}")
        if message:
            messages[topic].add(message)
    keys = sorted(added.keys.union(interface.references))
    prefix = get_export_key("operation", "")
    return replace(
        interface,
        references=tuple(keys),
        sources={topic: tuple(sorted(names)) for topic, names in sorted(sources.items())},
        compensation_callees=tuple(k.removeprefix(prefix) for k in keys if k.startswith(prefix)),
        messages={topic: tuple(sorted(names)) for topic, names in sorted(messages.items())},
    )


def _build_signature(entries: dict[str, Node], statuses: set[str], service: Node) -> Signature:
    reader = NodeReader()
    message = None
    if "request" in entries:
        message = compile_message(reader, entries["request"], grammar.REQUEST)
    elif "poll" in entries:
        tables = get_entries(get_entries(service).get("tables"))
        node = tables.get(get_text(get_entries(entries["poll"]).get("table")))
        if node is not None and (compiled := compile_table(reader, node)) is not None:
            names = sorted((*compiled[0].key, *compiled[0].columns))
            message = Message(dict.fromkeys(names, FieldType("string")), ())
    return Signature(
        get_operation_kind(entries),
        get_topic_name(entries) or None,
        message,
        tuple(sorted(statuses)),
        compile_bounds(reader, entries["bounds"])[1] if "bounds" in entries else None,
    )
