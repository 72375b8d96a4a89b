"""Reads the file of `admin set-policy`."""

from pathlib import Path

import msgspec

from retrycheck.cli.exits import CommandError, ExitCode
from retrycheck.model.errors import InvalidModelError
from retrycheck.model.syntax.composer import Composer
from retrycheck.model.syntax.nodes import Node, ScalarNode, SequenceNode, is_null
from retrycheck.schema.policy import MAX_POLICY_BYTES, Policy


def read_policy(path: Path) -> Policy:
    """The composer of models refuses a duplicate key, which would silently replace a rule."""
    with path.open("rb") as file:
        content = file.read(MAX_POLICY_BYTES + 1)
    try:
        if len(content) > MAX_POLICY_BYTES:
            raise ValueError(f"it exceeds {MAX_POLICY_BYTES:,} bytes")
        composer = Composer(str(path), content)
        documents = composer.compose_documents()
        if composer.diagnostics:
            raise InvalidModelError(composer.diagnostics)
        if len(documents) != 1:
            raise ValueError(f"expected one YAML document, not {len(documents)}")
        return msgspec.convert(_convert_node(documents[0]), Policy, strict=False)
    except (InvalidModelError, ValueError) as error:
        raise CommandError(f"{path} is not a valid policy: {error}", ExitCode.INVALID) from error


def _convert_node(node: Node) -> object:
    if isinstance(node, ScalarNode):
        return None if is_null(node) else node.text
    if isinstance(node, SequenceNode):
        return list(map(_convert_node, node.items))
    return {key: _convert_node(child) for key, child in node.entries.items()}
