"""A graph as Mermaid, DOT or JSON."""

from collections.abc import Callable

import msgspec

from retrycheck.report.formats.mermaid import escape_label
from retrycheck.topology.graph import Graph, NodeKind

_LABEL_WIDTH = 200
# The brackets of a node in Mermaid, and its shape in DOT.
_SHAPES: dict[NodeKind, tuple[str, str, str]] = {
    "service": ("[", "]", "box"),
    "operation": ("(", ")", "ellipse"),
    "topic": ("[/", "/]", "parallelogram"),
    "table": ("[(", ")]", "cylinder"),
    "external": ("[[", "]]", "box3d"),
    "flow": ("{{", "}}", "hexagon"),
}


def render_mermaid(graph: Graph) -> str:
    aliases = {node: f"N{index}" for index, node in enumerate(graph.nodes)}
    lines = ["flowchart LR"]
    for node, alias in aliases.items():
        opening, closing, _ = _SHAPES[node.kind]
        lines.append(f'  {alias}{opening}"{escape_label(node.name, _LABEL_WIDTH)}"{closing}')
    for source, relation, target in graph.edges:
        arrow = "-.->" if relation == "counts" else "-->"
        lines.append(f"  {aliases[source]} {arrow}|{relation}| {aliases[target]}")
    return "\n".join(lines)


def render_dot(graph: Graph) -> str:
    aliases = {node: f"N{index}" for index, node in enumerate(graph.nodes)}
    lines = ["digraph model {", "  rankdir=LR;"]
    for node, alias in aliases.items():
        label = node.name.replace("\\", "\\\\").replace('"', '\\"').replace("&", "&amp;")
        lines.append(f'  {alias} [label="{label}", shape={_SHAPES[node.kind][2]}];')
    for source, relation, target in graph.edges:
        style = ", style=dashed" if relation == "counts" else ""
        lines.append(f"  {aliases[source]} -> {aliases[target]} [label={relation}{style}];")
    return "\n".join([*lines, "}"])


def render_json(graph: Graph) -> str:
    nodes = [{"id": str(node), "kind": node.kind, "name": node.name} for node in graph.nodes]
    edges = [
        {"source": str(source), "relation": relation, "target": str(target), "location": location}
        for (source, relation, target), location in graph.edges.items()
    ]
    return msgspec.json.encode({"nodes": nodes, "edges": edges}).decode()


GRAPH_FORMATS: dict[str, Callable[[Graph], str]] = {
    "mermaid": render_mermaid,
    "dot": render_dot,
    "json": render_json,
}
