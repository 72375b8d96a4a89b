"""Compose libyaml's events into nodes, within the limits on nesting and aliases.

PyYAML's own composer recurses in C without a depth limit, and accepts duplicate keys.
"""

import codecs
import re
import unicodedata
from typing import Any

import msgspec
import yaml

from retrycheck.model.errors import Diagnostic, ErrorCode, InvalidModelError
from retrycheck.model.limits import ALIAS_BASE_BYTES, ALIAS_RATIO, MAX_NESTING_DEPTH
from retrycheck.model.syntax.nodes import MappingNode, Node, ScalarNode, SequenceNode
from retrycheck.model.syntax.tokens import FLOW_MEMBERSHIP_HINT
from retrycheck.schema.locations import Location

_MERGE_KEY = "<<"
_STRING_TAG = "tag:yaml.org,2002:str"
_SUPPORTED_TAGS = {
    f"tag:yaml.org,2002:{name}" for name in ("str", "int", "bool", "null", "seq", "map")
}
_NODE_OVERHEAD_BYTES = 4
_JSON_ESCAPE = re.compile(rb"\\\\|(\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2})", re.IGNORECASE)
# The indentation of a line that is blank or a comment.
_IDLE_INDENTATION = re.compile(rb"(?<![^\r\n])[ \t]++(?![^\r\n#])")
_BRACKETED_MEMBERSHIP = re.compile(rb" in ?\[")
_SYNTAX_HINT = (
    "indent with spaces (no tabs or no-break spaces), align the keys of one mapping, close every "
    "bracket and quote, and quote a value that contains `: ` or ` #` or starts with punctuation"
)


class Composer:
    """Composes one file. `diagnostics` collects the errors that leave the tree usable."""

    def __init__(self, file: str, content: bytes) -> None:
        self.diagnostics: list[Diagnostic] = []
        self.alias_bytes = 0
        self._file = file
        self._content = _convert_content(content, is_json=file.lower().endswith(".json"))
        self._get_event: Any = yaml.CBaseLoader(self._content).get_event
        self._anchors: dict[str, Node] = {}

    def compose_documents(self) -> list[Node]:
        """Return the root of each document, or raise `InvalidModelError`."""
        documents = []
        try:
            while (event := self._get_event()) is not None:
                if type(event) is yaml.DocumentStartEvent:
                    documents.append(self._compose_node(self._get_event(), 0))
        except yaml.MarkedYAMLError as error:
            message = str(error.problem)
            if "nesting depth" in message:  # The scanner reads ahead, to a limit of its own.
                raise self._build_depth_error(error.problem_mark) from None
            if error.context and error.context_mark:
                message += f" {error.context} that starts on line {error.context_mark.line + 1}"
            hint = self._choose_hint(error)
            raise self._build_error(error.problem_mark, "syntax-error", message, hint) from None
        except yaml.reader.ReaderError as error:
            raise self._build_encoding_error(error) from None
        return documents

    def _choose_hint(self, error: Any) -> str:
        lines = self._content.splitlines()[error.problem_mark.line :]
        has_membership = bool(lines and _BRACKETED_MEMBERSHIP.search(lines[0]))
        return (
            FLOW_MEMBERSHIP_HINT
            if has_membership and "flow" in str(error.context)
            else _SYNTAX_HINT
        )

    def _compose_node(self, event: Any, depth: int) -> Node:
        event_type = type(event)
        mark = event.start_mark
        node: Node
        if event_type is yaml.ScalarEvent:
            node = ScalarNode("", mark.line + 1, mark.column + 1, 0, 0, event.value, event.style)
        elif event_type is yaml.AliasEvent:
            return self._expand_alias(event, depth)
        elif depth >= MAX_NESTING_DEPTH:
            raise self._build_depth_error(mark)
        elif event_type is yaml.MappingStartEvent:
            entries = self._compose_entries(depth + 1)
            node = MappingNode("", mark.line + 1, mark.column + 1, 0, 0, entries)
        else:
            items = []
            while type(item_event := self._get_event()) is not yaml.SequenceEndEvent:
                items.append(self._compose_node(item_event, depth + 1))
            node = SequenceNode("", mark.line + 1, mark.column + 1, 0, 0, items)
        if event.tag is not None:
            self._apply_tag(event, node)
        if event.anchor is not None:
            self._anchors[event.anchor] = node
        return node

    def _compose_entries(self, depth: int) -> dict[str, Node]:
        entries: dict[str, Node] = {}
        get_event = self._get_event
        while type(event := get_event()) is not yaml.MappingEndEvent:
            mark = event.start_mark
            if type(event) is yaml.ScalarEvent and event.anchor is None and event.tag is None:
                key = event.value
            else:
                key = self._compose_key(event, depth)
            if not key.isascii():
                key = unicodedata.normalize("NFC", key)
            event = get_event()
            value: Node
            if type(event) is yaml.ScalarEvent and event.anchor is None and event.tag is None:
                scalar: Any = event
                start = scalar.start_mark
                value = ScalarNode(
                    "",
                    start.line + 1,
                    start.column + 1,
                    mark.line + 1,
                    mark.column + 1,
                    scalar.value,
                    scalar.style,
                )
            else:
                value = self._compose_node(event, depth)
                value.key_line, value.key_column = mark.line + 1, mark.column + 1
            if key in entries:
                message = f"`{key}` is already defined on line {entries[key].key_line}"
                self._report(mark, "duplicate-key", message, "remove or rename one of them")
            else:
                entries[key] = value
        return self._apply_merge_key(entries) if _MERGE_KEY in entries else entries

    def _compose_key(self, event: Any, depth: int) -> str:
        node = self._compose_node(event, depth)
        if type(node) is not ScalarNode:
            message = "a key must be a name, not a list or a mapping"
            hint = "render templates such as `{{ name }}` before checking the model"
            raise self._build_error(event.start_mark, "syntax-error", message, hint)
        return node.text

    def _apply_merge_key(self, entries: dict[str, Node]) -> dict[str, Node]:
        """Explicit entries override merged ones, and earlier mappings override later ones."""
        merged = entries.pop(_MERGE_KEY)
        inherited: dict[str, Node] = {}
        for source in merged.items if type(merged) is SequenceNode else [merged]:
            if type(source) is MappingNode:
                for key, value in source.entries.items():
                    inherited.setdefault(key, value)
            else:
                location = Location(self._file, merged.key_line, merged.key_column)
                message = "`<<` takes a mapping or a list of mappings"
                hint = "write `<<: *name`, where `&name` marks a mapping"
                self.diagnostics.append(Diagnostic("invalid-value", message, hint, location))
        return inherited | entries

    def _apply_tag(self, event: Any, node: Node) -> None:
        if event.tag == "!TODO":
            message = f"the draft has a TODO: {getattr(event, 'value', '')}"
            self._report(event.start_mark, "invalid-value", message, "replace it with the value")
        elif event.tag not in _SUPPORTED_TAGS:
            message = f"the YAML tag `{event.tag}` is not supported"
            hint = "remove the tag; to negate a condition, write `not`"
            self._report(event.start_mark, "syntax-error", message, hint)
        elif type(node) is ScalarNode:
            node.style = '"' if event.tag == _STRING_TAG else ""

    def _expand_alias(self, event: Any, depth: int) -> Node:
        """Return the anchored node, after charging its expanded size against the limit."""
        node = self._anchors.get(event.anchor)
        if node is None:
            message = f"the alias `*{event.anchor}` has no complete anchor before it"
            hint = f"define `&{event.anchor}` earlier in this file; an anchor cannot contain itself"
            raise self._build_error(event.start_mark, "syntax-error", message, hint)
        limit = ALIAS_BASE_BYTES + ALIAS_RATIO * len(self._content)
        pending = [(node, depth)]
        while pending:
            descendant, descendant_depth = pending.pop()
            self.alias_bytes += _NODE_OVERHEAD_BYTES
            if isinstance(descendant, ScalarNode):
                self.alias_bytes += len(descendant.text)
            elif descendant_depth >= MAX_NESTING_DEPTH:
                raise self._build_depth_error(event.start_mark)
            elif isinstance(descendant, SequenceNode):
                pending += [(item, descendant_depth + 1) for item in descendant.items]
            else:
                self.alias_bytes += sum(map(len, descendant.entries))
                pending += [(item, descendant_depth + 1) for item in descendant.entries.values()]
            if self.alias_bytes > limit:
                message = f"the aliases of this file expand to more than {limit:,} bytes"
                hint = "use fewer aliases inside anchored values"
                raise self._build_error(event.start_mark, "limit-exceeded", message, hint)
        return msgspec.structs.replace(node, key_line=0, key_column=0)

    def _report(self, mark: Any, code: ErrorCode, message: str, hint: str) -> None:
        location = Location(self._file, mark.line + 1, mark.column + 1)
        self.diagnostics.append(Diagnostic(code, message, hint, location))

    def _build_error(
        self, mark: Any, code: ErrorCode, message: str, hint: str
    ) -> InvalidModelError:
        self._report(mark, code, message, hint)
        return InvalidModelError(self.diagnostics)

    def _build_depth_error(self, mark: Any) -> InvalidModelError:
        message = f"lists and mappings are nested more than {MAX_NESTING_DEPTH} deep"
        return self._build_error(mark, "limit-exceeded", message, "reduce the nesting")

    def _build_encoding_error(self, error: yaml.reader.ReaderError) -> InvalidModelError:
        lines = self._content[: error.position].split(b"\n")
        location = Location(self._file, len(lines), len(lines[-1]) + 1)
        message = f"the file is not UTF-8 text: {error.reason}"
        hint = "save the file as UTF-8, without control characters"
        return InvalidModelError([Diagnostic("syntax-error", message, hint, location)])


def _convert_content(content: bytes, is_json: bool) -> bytes:
    """Return `content` as UTF-8, without the tabs and escapes that only libyaml refuses."""
    if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        try:
            content = content.decode("utf-16").encode()
        except UnicodeDecodeError:
            return content  # libyaml reports the position.
    if is_json:
        return _JSON_ESCAPE.sub(_convert_surrogate_pair, content.replace(b"\t", b" "))
    if b"\t" not in content:
        return content
    content = content.removeprefix(codecs.BOM_UTF8)
    return _IDLE_INDENTATION.sub(lambda match: b"" if b"\t" in match[0] else match[0], content)


def _convert_surrogate_pair(match: re.Match[bytes]) -> bytes:
    if match[1] is None:
        return match[0]
    return b"\\U%08x" % ord(msgspec.json.decode(b'"%s"' % match[1].lower()))
