"""Report the bare words in keys and identities that are more likely references than literals."""

import re
from collections.abc import Sequence
from typing import Literal, NamedTuple

from retrycheck.model.syntax.nodes import Node
from retrycheck.model.syntax.reader import NodeReader, quote_text
from retrycheck.model.syntax.tokens import QUOTING_HINT

KeyKind = Literal["table", "lock", "call", "identity"]

_GENERATOR = (
    r"uuid|guid|ulid|cuid|ksuid|nanoid|nonce|random|rand|now|timestamp|time"
    r"|(?:new|gen|generated?|fresh)[ _-]?id"
    r"|(?:delivery[ _-]?)?attempts?|(?:attempt|retry|try|(?:re)?delivery)[ _-]?(?:count|number|no)"
)
_QUALIFIER = r"new|generated?|gen|get|fresh|current|random|utc|date|millis|hex|id|key|[v\d _-]"
_GENERATED_VALUE_PATTERN = re.compile(
    rf"(?:{_QUALIFIER})*(?:{_GENERATOR})(?:{_QUALIFIER})*", re.IGNORECASE
)
_IDENTIFIER_PATTERN = re.compile(r"id|key|.*(?:_id|Id|ID|_key|Key)")


class KeyPart(NamedTuple):
    """`word` is the unquoted word that the part is, itself or, if `is_binding`, through `let`."""

    node: Node
    word: str | None
    is_binding: bool


def check_key_words(reader: NodeReader, kind: KeyKind, parts: Sequence[KeyPart]) -> None:
    noun = "identity" if kind == "identity" else "key"
    for node, word, _ in parts:
        if word is not None and _GENERATED_VALUE_PATTERN.fullmatch(word):
            message = f"the bare word `{word}` is a literal, so this part of the {noun} is constant"
            hint = f"write `fresh()` for a value that each attempt generates, or {QUOTING_HINT}"
            reader.report(node, "ambiguous-word", message, hint)
            return
    if any(part.word is None or part.is_binding for part in parts):
        return
    for node, word, _ in parts:
        if kind in ("call", "identity") or _IDENTIFIER_PATTERN.fullmatch(str(word)):
            message = (
                f"the bare word {quote_text(str(word))} is a literal, "
                f"so every input has the same {noun}"
            )
            hint = f"write `input.<field>`, a binding or `fresh()`, or {QUOTING_HINT}"
            reader.report(node, "ambiguous-word", message, hint)
            return
