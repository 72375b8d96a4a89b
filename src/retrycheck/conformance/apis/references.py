"""Resolve `$ref` within a document and across local files. No URL is ever fetched."""

import os
from pathlib import Path
from urllib.parse import unquote, urlsplit

from retrycheck.conformance.documents import get_member, get_text, read_document
from retrycheck.conformance.findings import InputError
from retrycheck.model.syntax.nodes import Node, SequenceNode


class Resolver:
    """Each file is read once, so two references to one value give the same node."""

    def __init__(self) -> None:
        self._documents: dict[str, Node] = {}

    def read_file(self, path: Path) -> Node:
        key = os.path.realpath(path)
        if key not in self._documents:
            self._documents[key] = read_document(path)
        return self._documents[key]

    def resolve_member(self, node: Node | None, *path: str) -> Node | None:
        """Return the node at `path`, following the references on the way and at its end."""
        node = node and self.resolve_node(node)
        for name in path:
            node = get_member(node, name)
            node = node and self.resolve_node(node)
        return node

    def resolve_node(self, node: Node, pending: tuple[int, ...] = ()) -> Node:
        """`pending` has the identities of the references that are being resolved."""
        reference = get_text(node, "$ref")
        if not reference:
            return node
        location = node.get_location()
        if id(node) in pending:
            raise InputError(f"the $ref {reference} refers to itself", location)
        if reference.startswith("//") or urlsplit(reference.partition("/")[0]).scheme:
            message = f"the $ref {reference} is a URL; save the file, and refer to it by its path"
            raise InputError(message, location)
        file, _, pointer = reference.partition("#")
        path = Path(node.file)
        if file:
            path = Path(os.path.normpath(path.parent / unquote(file)))
            if not os.path.isfile(path):
                raise InputError(f"the $ref {reference} names no regular file", location)
        if pointer and not pointer.startswith("/"):
            raise InputError(f"the $ref {reference} is no JSON pointer", location)
        target, pending = self.read_file(path), (*pending, id(node))
        for part in unquote(pointer).split("/")[1:]:
            name = part.replace("~1", "/").replace("~0", "~")
            if get_member(target, name) is None:
                target = self.resolve_node(target, pending)
            member = get_member(target, name)
            if type(target) is SequenceNode and name.isdecimal() and int(name) < len(target.items):
                member = target.items[int(name)]
            if member is None:
                raise InputError(
                    f"the $ref {reference} has no target: `{name}` is absent", location
                )
            target = member
        return self.resolve_node(target, pending)
