"""The graph of a model's operations, and of what their steps use."""

import difflib
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from typing import Literal, NamedTuple

from retrycheck.model.declarations import Model, Operation
from retrycheck.model.loader import LoadedModel
from retrycheck.model.steps import Call, Lookup, PrefixRead, Publish, Read, Step, Write, iter_steps
from retrycheck.schema.locations import Location
from retrycheck.schema.requirements import get_service_name

NodeKind = Literal["service", "operation", "topic", "table", "external", "flow"]
Relation = Literal["publishes", "delivers", "calls", "reads", "writes", "polls", "counts"]


class Node(NamedTuple):
    """The name of an operation or a table begins with that of its service."""

    kind: NodeKind
    name: str

    def __str__(self) -> str:
        return f"{self.kind}:{self.name}"


class Edge(NamedTuple):
    source: Node
    relation: Relation
    target: Node


class UnknownNameError(Exception):
    """A name matches no node, or several."""


class Graph:
    """`edges` maps each edge to the position of its first step."""

    def __init__(self, nodes: Iterable[Node], edges: dict[Edge, Location]) -> None:
        self.nodes, self.edges = sorted(nodes), dict(sorted(edges.items()))
        self.outgoing: dict[Node, list[Edge]] = defaultdict(list)
        self.incoming: dict[Node, list[Edge]] = defaultdict(list)
        for edge in self.edges:
            self.outgoing[edge.source].append(edge)
            self.incoming[edge.target].append(edge)

    def find_node(self, text: str) -> Node:
        """`text` is `NAME` or `KIND:NAME`. Raise `UnknownNameError` unless it has one node."""
        matches = [node for node in self.nodes if text in (node.name, str(node))]
        if len(matches) == 1:
            return matches[0]
        if matches:
            options = " or ".join(f"`{node}`" for node in matches)
            raise UnknownNameError(f"`{text}` is ambiguous\n  hint: write {options}")
        names = [str(node) if ":" in text else node.name for node in self.nodes]
        hints = [
            f"\n  hint: did you mean `{n}`?" for n in difflib.get_close_matches(text, names, 1)
        ]
        raise UnknownNameError(f"the model declares no `{text}`{''.join(hints)}")

    def list_operations(self, service_name: str) -> list[Node]:
        operations = (node for node in self.nodes if node.kind == "operation")
        return [node for node in operations if get_service_name(node.name) == service_name]

    def select_downstream(self, start: Node, depth: int | None) -> "Graph":
        """Return what `start` reaches by at most `depth` sends. A flow starts at its operations."""
        if start.kind == "service":
            starts = self.list_operations(start.name)
        elif start.kind in ("flow", "table", "external"):
            starts = [edge.source for edge in self.incoming[start]]
        else:
            starts = [start]
        distances = measure_distances(starts, self.iter_receivers)
        sources = {node for node, count in distances.items() if depth is None or count <= depth}
        edges = {
            edge: location
            for edge, location in self.edges.items()
            if edge.source in sources
            and (edge.target in sources or edge.target.kind != "operation")
        }
        return Graph(sources | {edge.target for edge in edges}, edges)

    def merge_services(self) -> "Graph":
        """Return the graph in which a service replaces its operations and tables."""
        edges: dict[Edge, Location] = {}
        for (source, relation, target), location in self.edges.items():
            edge = Edge(_merge_node(source), relation, _merge_node(target))
            if edge.source != edge.target:
                edges.setdefault(edge, location)
        return Graph(set(map(_merge_node, self.nodes)), edges)

    def iter_receivers(self, node: Node) -> Iterator[Node]:
        return (e.target for e in self.outgoing[node] if e.target.kind in ("operation", "topic"))

    def iter_senders(self, node: Node) -> Iterator[Node]:
        return (edge.source for edge in self.incoming[node])


def measure_distances(
    starts: Iterable[Node], iter_neighbors: Callable[[Node], Iterable[Node]]
) -> dict[Node, int]:
    """Return the number of sends to each reachable node. Entering a topic adds none."""
    distances: dict[Node, int] = {}
    pending = deque((node, 0) for node in starts)
    while pending:
        node, distance = pending.popleft()
        if node not in distances:
            distances[node] = distance
            for neighbor in iter_neighbors(node):
                if neighbor.kind == "topic":
                    pending.appendleft((neighbor, distance))
                else:
                    pending.append((neighbor, distance + 1))
    return distances


def _merge_node(node: Node) -> Node:
    is_part = node.kind in ("operation", "table")
    return Node("service", get_service_name(node.name)) if is_part else node


def build_graph(loaded: LoadedModel) -> Graph:
    edges: dict[Edge, Location] = {}
    for service in loaded.model.services.values():
        for operation in service.operations.values():
            for edge, location in _iter_edges(loaded, operation):
                edges.setdefault(edge, location)
    return Graph(_iter_nodes(loaded.model), edges)


def _iter_nodes(model: Model) -> Iterator[Node]:
    yield from (Node("topic", name) for name in model.topics)
    yield from (Node("external", name) for name in model.externals)
    yield from (Node("flow", name) for name in model.intent.flows)
    for service in model.services.values():
        yield Node("service", service.name)
        yield from (Node("operation", name) for name in service.operations)
        yield from (Node("table", f"{service.name}.{name}") for name in service.tables)


def _iter_edges(loaded: LoadedModel, operation: Operation) -> Iterator[tuple[Edge, Location]]:
    node, service_name = Node("operation", operation.name), get_service_name(operation.name)
    locations = loaded.locations[operation.name]
    if operation.topic:
        yield Edge(Node("topic", operation.topic), "delivers", node), locations.operation
    if operation.poll:
        table = Node("table", f"{service_name}.{operation.poll.table}")
        yield Edge(node, "polls", table), locations.operation
    for step in iter_steps(operation.steps):
        if use := _describe_use(service_name, step):
            yield Edge(node, *use), locations.steps[step.index]
    counts = loaded.model.services[service_name].counts.get(operation.name)
    for count in counts.counts if counts else ():
        location = locations.operation if count.index is None else locations.steps[count.index]
        yield Edge(node, "counts", Node("flow", count.flow)), location


def _describe_use(service_name: str, step: Step) -> tuple[Relation, Node] | None:
    if isinstance(step, Publish):
        return "publishes", Node("topic", step.topic)
    if isinstance(step, Call):
        return "calls", Node("operation" if step.calls_operation else "external", step.target)
    if isinstance(step, Lookup):
        return "reads", Node("external", step.target)
    if isinstance(step, Read | PrefixRead | Write):
        table = Node("table", f"{service_name}.{step.table}")
        return "writes" if isinstance(step, Write) else "reads", table
    return None
