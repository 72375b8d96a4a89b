"""Finds what the files of one component change in the declarations of other components.

Mappings merge across files, so a component could add `requires`, `accept` or a mark to any
declaration. A scalar or a list can be defined only once, so the component that defines one of a
declaration's *owning leaves* owns that declaration.
"""

from collections.abc import Iterable, Iterator

from retrycheck.model.compiler.declarations import compile_bounds
from retrycheck.model.errors import Diagnostic
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.syntax.nodes import Node, decode_fragment, get_entries
from retrycheck.model.syntax.parsing import Part
from retrycheck.model.syntax.reader import NodeReader
from retrycheck.schema.requirements import Bounds

_OWNING_LEAVES = {
    "topics": ["identity"],
    "externals": ["idempotency"],
    "tables": ["key"],
    "operations": ["subscribe", "request.identity", "poll.table"],
}
_SCOPE_HINT = "or publish with a token that has the scope publish:PROJECT/*"


def list_foreign_edits(parts: Iterable[Part]) -> list[Diagnostic]:
    """`parts` are those of all files of one component."""
    diagnostics: list[Diagnostic] = []
    unowned: dict[str, Diagnostic] = {}
    owned_paths = set()
    for part in parts:
        if part.fragment.section == "bounds":
            diagnostics += _iter_lowered_bounds(decode_fragment(part.fragment))
        for section, path, node in _iter_declarations(part):
            if any(_has_leaf(node, leaf) for leaf in _OWNING_LEAVES[section]):
                owned_paths.add(path)
            elif section in ("topics", "externals"):
                # Any component may repeat the whole declaration, so that proves no ownership.
                diagnostics.append(_describe_extension(path, node))
            else:
                unowned[path] = _describe_extension(path, node)
    return diagnostics + [item for path, item in unowned.items() if path not in owned_paths]


def _iter_declarations(part: Part) -> Iterator[tuple[str, str, Node]]:
    """Yield the section, the path and the node of each declaration in `part`."""
    section, name = part.fragment.section, part.fragment.name
    if section in ("topics", "externals"):
        yield section, f"{section}.{name}", decode_fragment(part.fragment)
    elif section == "services":
        entries = get_entries(decode_fragment(part.fragment))
        for member in ("tables", "operations"):
            for key, node in get_entries(entries.get(member)).items():
                yield member, f"services.{name}.{member}.{key}", node


def _has_leaf(node: Node, leaf: str) -> bool:
    parent, _, key = leaf.rpartition(".")
    return key in get_entries(get_entries(node).get(parent) if parent else node)


def _describe_extension(path: str, node: Node) -> Diagnostic:
    message = f"`{path}` is incomplete here, and this token may not add to another declaration"
    hint = f"declare all of it in one file, {_SCOPE_HINT}"
    return Diagnostic("missing-key", message, hint, node.get_key_location())


def _iter_lowered_bounds(node: Node) -> Iterator[Diagnostic]:
    bounds, item_count = compile_bounds(NodeReader(), node)
    names = [name for name, value in bounds.items() if value < getattr(Bounds(), name)]
    if item_count is not None and item_count < DEFAULT_ITEM_COUNT:
        names.append("items")
    for name in names:
        message = f"this lowers `bounds.{name}` of every component, and this token may not do so"
        hint = f"set `bounds` in the operations of this component, {_SCOPE_HINT}"
        yield Diagnostic("invalid-value", message, hint, get_entries(node)[name].get_key_location())
