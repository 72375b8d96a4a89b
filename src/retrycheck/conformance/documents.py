"""Read YAML and JSON files as nodes, which have positions."""

from pathlib import Path

from retrycheck.conformance.findings import InputError
from retrycheck.model.errors import InvalidModelError
from retrycheck.model.syntax.composer import Composer
from retrycheck.model.syntax.nodes import (
    MappingNode,
    Node,
    ScalarNode,
    decode_fragment,
    encode_fragment,
    get_entries,
    get_items,
    is_null,
)
from retrycheck.model.syntax.reader import BOOLEAN_OPTIONS, normalize_text
from retrycheck.schema.locations import Location


def format_path(path: Path) -> str:
    """A file name need not be valid UTF-8, and every output format has to be."""
    return path.as_posix().encode(errors="replace").decode()


def read_bytes(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot read {format_path(path)}: {error.strerror}") from error


def compose_documents(name: str, content: bytes) -> list[Node]:
    composer = Composer(name, content)
    try:
        roots = composer.compose_documents()
        if composer.diagnostics:
            raise InvalidModelError(composer.diagnostics)
    except InvalidModelError as error:
        raise InputError(error.diagnostics[0].message, error.diagnostics[0].location) from error
    # Decoding gives each node the name of its file.
    return [decode_fragment(encode_fragment("", "", name, root)) for root in roots]


def read_document(path: Path) -> Node:
    name = format_path(path)
    roots = [root for root in compose_documents(name, read_bytes(path)) if not is_null(root)]
    if len(roots) > 1:
        raise InputError(f"expected one document, but found {len(roots)}", Location(name, 1, 1))
    return roots[0] if roots else MappingNode(name, 1, 1, 0, 0, {})


def get_member(node: Node | None, *path: str) -> Node | None:
    for name in path:
        node = get_entries(node).get(name)
    return node


def get_text(node: Node | None, *path: str) -> str:
    """Return the text of the scalar at `path`, or an empty string."""
    node = get_member(node, *path)
    return normalize_text(node.text) if type(node) is ScalarNode and not is_null(node) else ""


def get_flag(node: Node | None, *path: str, default: bool = False) -> bool:
    return BOOLEAN_OPTIONS.get(get_text(node, *path).lower(), default)


def list_items(node: Node | None, *path: str) -> list[Node]:
    node = get_member(node, *path)
    return [] if node is None else get_items(node)


def list_texts(node: Node | None, *path: str) -> tuple[str, ...]:
    return tuple(map(get_text, list_items(node, *path)))


def get_mapping(node: Node | None, *path: str) -> dict[str, Node]:
    entries = get_entries(get_member(node, *path))
    return {normalize_text(name): value for name, value in entries.items()}
