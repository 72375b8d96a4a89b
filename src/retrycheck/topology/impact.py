"""The operations, flows and owners that a change of one declaration or fact can affect."""

from collections.abc import Iterator

from retrycheck.model.facts import FACTS
from retrycheck.model.loader import LoadedModel
from retrycheck.model.steps import Publish, iter_steps
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Record
from retrycheck.topology.graph import (
    Graph,
    Node,
    NodeKind,
    UnknownNameError,
    build_graph,
    measure_distances,
)

_FACT_PREFIX = "runtime."
_KINDS_BY_SECTION: dict[str, NodeKind] = {
    "services": "service",
    "operations": "operation",
    "topics": "topic",
    "externals": "external",
}


class Use(Record, frozen=True, order=True):
    operation: str
    relation: str
    location: Location


class Impact(Record, frozen=True):
    """`upstream` and `downstream` hold operations without a use, the nearest first.

    `owners` maps each owner to its affected services, with the empty name for those without one.
    """

    subject: str
    uses: list[Use]
    upstream: list[str]
    downstream: list[str]
    flows: list[str]
    owners: dict[str, list[str]]


def compute_impact(loaded: LoadedModel, text: str) -> Impact:
    """`text` names a node or a runtime fact. Raises `UnknownNameError`."""
    graph = build_graph(loaded)
    if text.startswith(_FACT_PREFIX) and text.count(".") > 2:
        subject, uses = text, sorted(_iter_fact_uses(loaded, graph, text))
    else:
        node = graph.find_node(text)
        subject, uses = str(node), sorted(_iter_uses(loaded, graph, node))
    users = [Node("operation", use.operation) for use in uses]
    upstream, downstream = (
        [
            node.name
            for node, distance in sorted(distances.items(), key=lambda item: item[::-1])
            if distance and node.kind == "operation"
        ]
        for distances in (
            measure_distances(users, graph.iter_senders),
            measure_distances(users, graph.iter_receivers),
        )
    )
    operations = {*(use.operation for use in uses), *upstream, *downstream}
    counts = (edge for edge in graph.edges if edge.relation == "counts")
    flows = sorted({edge.target.name for edge in counts if edge.source.name in operations})
    owners: dict[str, list[str]] = {}
    for name in sorted(set(map(get_service_name, operations))):
        owners.setdefault(loaded.compiled_services[name].owner, []).append(name)
    return Impact(subject, uses, upstream, downstream, flows, dict(sorted(owners.items())))


def _iter_uses(loaded: LoadedModel, graph: Graph, node: Node) -> Iterator[Use]:
    if node.kind == "service":
        for operation in graph.list_operations(node.name):
            yield _describe_operation(loaded, operation.name, "belongs to")
    elif node.kind == "operation":
        yield _describe_operation(loaded, node.name, "is")
    else:
        yield from (Use(e.source.name, e.relation, graph.edges[e]) for e in graph.incoming[node])
        yield from (
            Use(e.target.name, "subscribes to", graph.edges[e]) for e in graph.outgoing[node]
        )


def _describe_operation(loaded: LoadedModel, name: str, relation: str) -> Use:
    return Use(name, relation, loaded.locations[name].operation)


def _iter_fact_uses(loaded: LoadedModel, graph: Graph, text: str) -> Iterator[Use]:
    """The fact need not be declared, as an absent one also decides verdicts."""
    section, _, rest = text.removeprefix(_FACT_PREFIX).partition(".")
    name, _, attribute = rest.rpartition(".")
    if (section, attribute) not in FACTS:
        attributes = ", ".join(f"`{other}`" for each, other in FACTS if each == section)
        hint = f"{section} has {attributes}" if attributes else "write runtime.SECTION.NAME.FACT"
        raise UnknownNameError(f"`{text}` is no runtime fact\n  hint: {hint}")
    if kind := _KINDS_BY_SECTION.get(section):
        yield from _iter_uses(loaded, graph, graph.find_node(f"{kind}:{name}"))
    elif uses := list((_iter_pool_uses if section == "pools" else _iter_outbox_uses)(loaded, name)):
        yield from uses
    else:
        raise UnknownNameError(f"no operation uses `{name}` of `runtime.{section}`")


def _iter_pool_uses(loaded: LoadedModel, pool: str) -> Iterator[Use]:
    for (section, name, attribute), value in loaded.model.facts.items():
        if (section, attribute, value) == ("operations", "pool", pool):
            yield _describe_operation(loaded, name, "runs in")


def _iter_outbox_uses(loaded: LoadedModel, outbox: str) -> Iterator[Use]:
    service = loaded.model.services.get(get_service_name(outbox))
    for name, operation in service.operations.items() if service else ():
        for step in iter_steps(operation.steps):
            if isinstance(step, Publish) and step.outbox == outbox:
                yield Use(name, "publishes", loaded.locations[name].steps[step.index])
