"""What a service exports to other declarations, and what it imports from them.

Both are read from the service's own fragments, without validation. The compiler of a service sees
only the imports that `references` lists, so their digests are a complete cache key.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Literal

from retrycheck.model import grammar
from retrycheck.model.compiler.declarations import (
    compile_bounds,
    compile_external,
    compile_message,
    compile_table,
    read_open,
)
from retrycheck.model.compiler.intent import compile_effect, compile_flow
from retrycheck.model.declarations import External, FieldType, Message
from retrycheck.model.facts import OperationKind
from retrycheck.model.hashing import compute_frozen_digest
from retrycheck.model.intent import Effect, Flow
from retrycheck.model.syntax.nodes import MappingNode, Node, ScalarNode, get_entries, get_items
from retrycheck.model.syntax.reader import NodeReader, normalize_text
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Value, compute_digest

Namespace = Literal["topic", "external", "operation", "flow"]

_BLOCK_KEYS = frozenset(
    {"transaction", "then", "else", "steps", "on_busy", "on_timeout", "on_error"}
)
_NESTING_KEYS = _BLOCK_KEYS | {"cases"}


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

    `is_open` accompanies `topic`, and `effect` accompanies `external`, if they are declared.
    """

    digest: bytes
    topic: Message | None = None
    external: External | None = None
    signature: Signature | None = None
    flow: Flow | None = None
    effect: Effect | None = None
    is_open: bool | None = None


class ServiceInterface(Value, frozen=True, tag="interface", array_like=True):
    """`exports` and `references` use the keys of `get_export_key`.

    `sources` holds, by topic, the qualified outboxes through which the service publishes, and an
    empty name if it publishes directly. `compensation_callees` holds the operations that it calls,
    each of which may serve a compensation or a subscriber.
    """

    exports: dict[str, Export]
    references: tuple[str, ...]
    sources: dict[str, tuple[str, ...]]
    compensation_callees: tuple[str, ...]


def iter_item_counts(interfaces: Iterable[ServiceInterface | None]) -> Iterator[tuple[str, int]]:
    """Yield the topic and the `bounds.items` of each subscriber that declares that bound."""
    for interface in filter(None, interfaces):
        for signature in filter(None, (export.signature for export in interface.exports.values())):
            if signature.topic and signature.item_count:
                yield signature.topic, signature.item_count


def get_export_key(namespace: Namespace, name: str) -> str:
    return f"{namespace}:{name}"


def get_service_key(name: str) -> str:
    """Return the key by which `runtime` refers to all of a service. `name` may be qualified."""
    return f"service:{get_service_name(name)}"


def get_call_namespace(target: str) -> Namespace:
    return "operation" if "." in target else "external"


def get_text(node: Node | None) -> str:
    """Return the text of a scalar, or an empty string."""
    return normalize_text(node.text) if type(node) is ScalarNode else ""


def get_operation_kind(entries: dict[str, Node]) -> OperationKind:
    if "subscribe" in entries:
        return "subscriber"
    return "poller" if "poll" in entries else "request"


def iter_step_entries(operation: Node) -> Iterator[dict[str, Node]]:
    """Yield the entries of each step of `operation`, nested ones included, in any order."""
    steps = get_entries(operation).get("steps")
    pending = list(get_items(steps)) if steps else []
    for node in pending:
        if type(node) is MappingNode:
            yield node.entries
            if _NESTING_KEYS.isdisjoint(node.entries):
                continue
            for key, child in node.entries.items():
                if key in _BLOCK_KEYS:
                    pending += get_items(child)
                elif key == "cases":
                    pending += [
                        item for case in get_entries(child).values() for item in get_items(case)
                    ]


def compile_export(reader: NodeReader, section: str, name: str, node: Node) -> Export:
    """Compile a declaration of the `section` `topics`, `externals` or `flows`."""
    if section == "flows":
        flow = compile_flow(reader, name, node)
        return Export(compute_digest(flow), flow=flow)
    if section == "topics":
        reader.check_name(name, node, "a topic")
        topic = compile_message(reader, node, grammar.TOPIC)
        return Export(compute_frozen_digest(topic), topic=topic, is_open=read_open(reader, node))
    reader.check_name(name, node, "an external", forbidden=".")
    external = compile_external(reader, node)
    effect = compile_effect(reader, name, node, external)
    digest = compute_frozen_digest(external if effect is None else (external, effect))
    return Export(digest, external=external, effect=effect)


def build_interface(service: str, node: Node) -> ServiceInterface:
    exports = {}
    references = set[str]()
    sources = defaultdict(set)
    compensation_callees = set()
    for name, operation in get_entries(get_entries(node).get("operations")).items():
        statuses = {"ok"}
        references.update(_iter_flow_keys(get_entries(operation)))
        for step in iter_step_entries(operation):
            if "counts" in step:
                references.update(_iter_flow_keys(step))
            if "publish" in step:
                topic, outbox = get_text(step["publish"]), get_text(step.get("outbox"))
                references.add(get_export_key("topic", topic))
                sources[topic].add(outbox and f"{service}.{outbox}")
            if "call" in step:
                target = get_text(step["call"])
                references.add(get_export_key(get_call_namespace(target), target))
                if get_call_namespace(target) == "operation":
                    compensation_callees.add(target)
            if "lookup" in step:
                references.add(get_export_key("external", get_text(step["lookup"])))
            if "return" in step:
                statuses.add(get_text(step["return"]))
        signature = _build_signature(get_entries(operation), statuses, node)
        if signature.topic is not None:
            references.add(get_export_key("topic", signature.topic))
        export = Export(compute_digest(signature), signature=signature)
        exports[get_export_key("operation", f"{service}.{name}")] = export
    return ServiceInterface(
        exports,
        tuple(sorted(references)),
        {topic: tuple(sorted(names)) for topic, names in sorted(sources.items())},
        tuple(sorted(compensation_callees)),
    )


def _iter_flow_keys(entries: dict[str, Node]) -> Iterator[str]:
    for name in get_entries(entries.get("counts")):
        if "." in name:
            yield get_export_key("flow", name.partition(".")[0])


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
        get_text(entries.get("subscribe")) or None,
        message,
        tuple(sorted(statuses)),
        compile_bounds(reader, entries["bounds"])[1] if "bounds" in entries else None,
    )
