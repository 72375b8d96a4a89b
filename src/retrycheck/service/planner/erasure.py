"""Erases declarations from the text of a file, and keeps every other line where it is."""

import json
import re
from collections.abc import Iterator, Mapping

import yaml

_TEXT_OF_LINE = re.compile(r"[^\r\n]+")
_SEPARATOR = re.compile(r"\s*,")
_PLAIN_IN_FLOW = re.compile(r"[\w.~<+-]+")


def erase_declarations(text: str, owners: Mapping[tuple[str, str], str]) -> str:
    """`owners` is keyed by section and name. An alias of an erased node becomes its content."""
    text = text.removeprefix("\ufeff")
    roots = list(yaml.compose_all(text, Loader=yaml.CBaseLoader))
    aliases = list(_iter_aliases(text))
    edits: dict[range, str] = {}
    for section, mapping, key, value in _iter_declarations(roots):
        if (owner := owners.get((section, str(key.value)))) is None:
            continue
        start, end = key.start_mark.index, value.end_mark.index
        if value.start_mark.index < start:
            # An alias has the position of its anchor.
            end = next(span.stop for span, _ in aliases if span.start > start)
        if mapping.flow_style and (separator := _SEPARATOR.match(text, end)):
            end = separator.end()
        spaces = _TEXT_OF_LINE.sub(lambda match: " " * len(match[0]), text[start:end])
        if not mapping.flow_style:
            spaces = f"# The component {owner} declares {key.value!r}.{spaces.lstrip(' ')}"
        edits[range(start, end)] = spaces
    erased = list(edits)
    nodes = _map_nodes(roots) if aliases else {}
    for span, index in aliases:
        if any(index in each for each in erased) and not any(span.start in e for e in erased):
            edits[span] = _format_node(nodes[index])
    for span in sorted(edits, key=lambda each: each.start, reverse=True):
        text = text[: span.start] + edits[span] + text[span.stop :]
    return text


def _iter_declarations(
    roots: list[yaml.Node],
) -> Iterator[tuple[str, yaml.MappingNode, yaml.Node, yaml.Node]]:
    """Yield the section, its node, the key and the value of each."""
    for root in roots:
        for section, mapping in root.value if isinstance(root, yaml.MappingNode) else ():
            if isinstance(mapping, yaml.MappingNode):
                yield from ((section.value, mapping, key, value) for key, value in mapping.value)


def _iter_aliases(text: str) -> Iterator[tuple[range, int]]:
    """Yield the span of each alias, and the index of its anchor."""
    anchors: dict[str, int] = {}
    for token in yaml.scan(text, Loader=yaml.CBaseLoader):
        assert token.start_mark and token.end_mark
        span = range(token.start_mark.index, token.end_mark.index)
        if isinstance(token, yaml.AnchorToken):
            anchors[token.value] = span.start
        elif isinstance(token, yaml.AliasToken):
            yield span, anchors[token.value]


def _map_nodes(roots: list[yaml.Node]) -> dict[int, yaml.Node]:
    """Return the innermost node that starts at each index."""
    nodes, pending, visited = dict[int, yaml.Node](), list(roots), set[int]()
    while pending:
        if id(node := pending.pop()) not in visited:
            visited.add(id(node))
            nodes[node.start_mark.index] = node
            if isinstance(node, yaml.MappingNode):
                pending += (child for pair in node.value for child in pair)
            elif isinstance(node, yaml.SequenceNode):
                pending += node.value
    return nodes


def _format_node(node: yaml.Node) -> str:
    """Return one line in flow style."""
    if isinstance(node, yaml.MappingNode):
        return f"{{{', '.join(': '.join(map(_format_node, pair)) for pair in node.value)}}}"
    if isinstance(node, yaml.SequenceNode):
        return f"[{', '.join(map(_format_node, node.value))}]"
    is_plain = not getattr(node, "style", None) and _PLAIN_IN_FLOW.fullmatch(node.value)
    return str(node.value) if is_plain else json.dumps(node.value, ensure_ascii=False)
