"""Read typed values from nodes, and collect a diagnostic for each one that is invalid.

A method that reports an error returns a placeholder, so that validation continues.
"""

import contextlib
import datetime
import difflib
import re
import unicodedata
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from retrycheck.model.errors import Diagnostic, ErrorCode, InvalidModelError, format_location
from retrycheck.model.facts import SECONDS_BY_UNIT
from retrycheck.model.grammar import (
    DATE_PATTERN,
    DURATION_PATTERN,
    INTEGER,
    STEPS,
    Choice,
    IntegerRange,
    Record,
)
from retrycheck.model.limits import MAX_DIAGNOSTICS, MAX_INTEGER, MAX_ITEM_COUNT, MAX_NAME_LENGTH
from retrycheck.model.syntax.nodes import (
    Fragment,
    MappingNode,
    Node,
    ScalarNode,
    SequenceNode,
    decode_fragment,
    get_entries,
    get_items,
    is_null,
)
from retrycheck.model.syntax.spelling import WORDS_BY_SYNONYM
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Scalar

BOOLEAN_LITERALS = {
    text: value
    for value in (True, False)
    for text in (str(value), str(value).lower(), str(value).upper())
}
BOOLEAN_OPTIONS = {
    "true": True,
    "yes": True,
    "on": True,
    "false": False,
    "no": False,
    "off": False,
}
# A leading zero makes a word, such as a postal code, and never an octal number.
INTEGER_PATTERN = re.compile(r"[-+]?(?:0|[1-9](?:_?[0-9])*)")
_MAX_INTEGER_CHARACTERS = 40
_MAX_QUOTED_CHARACTERS = 80
_CHOICE_HINTS = {
    "exactly_once": "a handler that crashes before it acknowledges runs again; write "
    "`at_least_once`, or `until_acknowledged` if an acknowledged message never returns",
}
_MAX_LISTED_NAMES = 12
# The total number of candidates that one reader compares for hints, which bounds their cost.
_SUGGESTION_BUDGET = 200_000


def normalize_text(text: str) -> str:
    """Return `text` in NFC, so that composed and decomposed accents are one name."""
    return text if text.isascii() else unicodedata.normalize("NFC", text)


def get_text(node: Node | None) -> str:
    """Return the text of a scalar, or an empty string."""
    return normalize_text(node.text) if type(node) is ScalarNode else ""


def is_identifier(name: str) -> bool:
    return name.isidentifier() and len(name) <= MAX_NAME_LENGTH


def quote_text(text: str) -> str:
    """Return `text` in backticks, shortened for a message."""
    return (
        f"`{text}`"
        if len(text) <= _MAX_QUOTED_CHARACTERS
        else f"`{text[:_MAX_QUOTED_CHARACTERS]}...`"
    )


def describe_node(node: Node) -> str:
    if isinstance(node, ScalarNode):
        return quote_text(node.text) if node.text else "an empty value"
    return "a list" if isinstance(node, SequenceNode) else "a mapping"


class NodeReader:
    """`default_file` names the file of nodes that were not decoded from a fragment."""

    def __init__(self, default_file: str = "") -> None:
        self.diagnostics: list[Diagnostic] = []
        self._default_file = default_file
        self._suggestion_budget = _SUGGESTION_BUDGET

    def report(self, source: Node | Location, code: ErrorCode, message: str, hint: str) -> None:
        location = source if isinstance(source, Location) else source.get_location()
        if not location.file:
            location = Location(self._default_file, location.line, location.column)
        self.add_diagnostics([Diagnostic(code, message, hint, location)])

    def add_diagnostics(self, diagnostics: Iterable[Diagnostic]) -> None:
        """Collect `diagnostics`, and raise `InvalidModelError` beyond `MAX_DIAGNOSTICS`."""
        self.diagnostics += diagnostics
        if len(self.diagnostics) > MAX_DIAGNOSTICS:
            message = f"validation stopped at the limit of {MAX_DIAGNOSTICS:,} errors"
            notice = Diagnostic("limit-exceeded", message, "fix these errors and check again")
            raise InvalidModelError([*self.diagnostics[: MAX_DIAGNOSTICS - 1], notice])

    def report_unknown_name(
        self, source: Node | Location, noun: str, name: str, candidates: Collection[str]
    ) -> None:
        message = f"{quote_text(name)} is not {noun}"
        self.report(source, "unknown-name", message, self.suggest_name(name, candidates))

    def suggest_name(self, name: str, candidates: Collection[str]) -> str:
        """Return a hint with the nearest of `candidates`, or with a list of them."""
        self._suggestion_budget -= len(candidates)
        if self._suggestion_budget > 0 and (match := _find_nearest_name(name, candidates)):
            return f"did you mean {quote_text(match)}?"
        if 0 < len(candidates) <= _MAX_LISTED_NAMES:
            return f"expected one of: {', '.join(map(quote_text, candidates))}"
        return "declare it, or correct the name"

    def merge_fragments(self, fragments: Sequence[Fragment]) -> Node:
        """Return the union of `fragments`, and report each leaf that is defined twice."""
        merged = decode_fragment(fragments[0])
        for fragment in fragments[1:]:
            path = f"{fragment.section}.{fragment.name}".rstrip(".")
            merged = self._merge_nodes(merged, decode_fragment(fragment), path)
        return merged

    def _merge_nodes(self, first: Node, second: Node, path: str) -> Node:
        if type(first) is MappingNode and type(second) is MappingNode:
            for key, node in second.entries.items():
                if key in first.entries:
                    node = self._merge_nodes(first.entries[key], node, f"{path}.{key}")
                first.entries[key] = node
        elif is_null(first) and _is_mapping(second):
            return second
        elif not (_is_mapping(first) and is_null(second)):
            message = f"`{path}` is already defined at {format_location(first.get_key_location())}"
            hint = "mappings merge across files, but each value may be defined only once"
            self.report(second.get_key_location(), "duplicate-key", message, hint)
        return first

    def read_mapping(self, node: Node | None, title: str) -> dict[str, Node]:
        """Return the entries of `node`. An absent or null node is an empty mapping."""
        if type(node) is MappingNode:
            return node.entries
        if node is not None and not is_null(node):
            message = f"{title} must be a mapping, not {describe_node(node)}"
            self.report(node, "invalid-value", message, "write `name: value` entries, with no `-`")
        return {}

    def read_record(self, node: Node | None, record: Record) -> dict[str, Node]:
        """Return the entries of `node`, and report unknown and missing keys."""
        entries = self.read_mapping(node, record.title)
        misspelled_keys: list[str] = []
        if not entries.keys() <= record.keys.keys():
            misspelled_keys = self._report_unknown_keys(entries, record)
        for key in record.required_keys:
            if key not in entries and key not in misspelled_keys and node and _is_mapping(node):
                hint = f"add `{key}`. {record.keys[key].description}"
                self.report(
                    node.get_key_location(), "missing-key", f"{record.title} needs `{key}`", hint
                )
        if "description" in entries and type(entries["description"]) is not ScalarNode:
            message = f"`description` must be text, not {describe_node(entries['description'])}"
            self.report(entries["description"], "invalid-value", message, "check the indentation")
        return entries

    def _report_unknown_keys(self, entries: dict[str, Node], record: Record) -> list[str]:
        """Return the keys of `record` that the unknown keys resemble."""
        resembled_keys = []
        for key, value in entries.items():
            is_extension = record.extension_prefix and key.startswith(record.extension_prefix)
            if key not in record.keys and not is_extension:
                message = f"{quote_text(key)} is not a key of {record.title}"
                hint = self.suggest_name(key, record.keys)
                if ":" in key:
                    hint = "put a space after the colon"
                elif _continues_expression(entries, key):
                    hint = "inside YAML's `{...}`, quote an expression that contains a comma"
                self.report(value.get_key_location(), "unknown-key", message, hint)
                resembled_keys.append(_find_nearest_name(key, record.keys))
        return resembled_keys

    def read_step_kind(self, node: Node) -> str:
        """Return the key of `STEPS` that the step at `node` has, or an empty string."""
        kinds = list(filter(STEPS.__contains__, get_entries(node)))
        if len(kinds) == 1:
            return kinds[0]
        if kinds:
            message = f"one step has both `{kinds[0]}` and `{kinds[1]}`"
            location = get_entries(node)[kinds[1]].get_key_location()
            self.report(location, "conflicting-keys", message, "start each step with `- `")
        elif isinstance(node, MappingNode) and node.entries:
            key = next(iter(node.entries))
            hint = self.suggest_name(key, STEPS)
            if key in ("then", "else"):
                hint = f"remove the `- ` before `{key}`, and align it with `if`"
            elif ":" in key:
                hint = "put a space after the colon"
            self.report(node, "unknown-key", f"{quote_text(key)} is not a kind of step", hint)
        else:
            message = f"expected a step, not {describe_node(node)}"
            self.report(node, "invalid-value", message, "write a step such as `return: ok`")
        return ""

    def read_name(self, node: Node | None) -> str:
        """Return the text of `node`, or an empty string if it is absent or invalid."""
        if node is None:
            return ""
        if type(node) is not ScalarNode or is_null(node) or not node.text:
            message = f"expected a name, not {describe_node(node)}"
            self.report(node, "invalid-value", message, "write one name; quote it if it is `null`")
            return ""
        return normalize_text(node.text)

    def read_names(self, node: Node | None, allow_empty: bool = False) -> dict[str, Node]:
        """Return the distinct names of a list, in order, each with its node."""
        names: dict[str, Node] = {}
        if node is None:
            return names
        items = get_items(node)
        self.check_item_count(node, len(items))
        if not items and (is_null(node) or not allow_empty):
            hint = "write `[]` for an empty list" if allow_empty else "list one name or more"
            self.report(node, "invalid-value", "the list of names is empty", hint)
        for item in items[:MAX_ITEM_COUNT]:
            name = self.read_name(item)
            if name in names:
                self.report(
                    item, "invalid-value", f"{quote_text(name)} is listed twice", "remove one"
                )
            elif name:
                names[name] = item
        return names

    def check_item_count(self, node: Node, count: int) -> bool:
        if count > MAX_ITEM_COUNT:
            message = (
                f"{describe_node(node)} has {count:,} items, and the limit is {MAX_ITEM_COUNT:,}"
            )
            self.report(node, "limit-exceeded", message, "keep only the items that the steps use")
        return count <= MAX_ITEM_COUNT

    def check_name(self, name: str, source: Node, noun: str, forbidden: str = "") -> None:
        """Report a declared name that is empty, too long or has a character of `forbidden`."""
        if (
            not name
            or len(name) > MAX_NAME_LENGTH
            or not name.isprintable()
            or name != name.strip()
        ):
            hint = f"use 1 to {MAX_NAME_LENGTH} printable characters, with no space at either end"
        elif any(character in name for character in forbidden):
            hint = f"remove each {' and '.join(map(quote_text, forbidden))}, which separate names"
        else:
            return
        message = f"{quote_text(name)} is not a valid name for {noun}"
        self.report(source.get_key_location(), "invalid-name", message, hint)

    def check_identifier(self, name: str, source: Node | Location, noun: str) -> None:
        """Report a name that an expression could not refer to."""
        if not is_identifier(name):
            message = f"{quote_text(name)} is not a valid name for {noun}"
            hint = "use letters, digits and `_`, starting with a letter, as expressions refer to it"
            self.report(source, "invalid-name", message, hint)

    def read_boolean(self, node: Node | None, default: bool = False) -> bool:
        if node is None:
            return default
        value = BOOLEAN_OPTIONS.get(node.text.lower()) if type(node) is ScalarNode else None
        if value is None:
            message = f"expected a Boolean, not {describe_node(node)}"
            self.report(node, "invalid-value", message, "write `true` or `false`")
            return default
        return value

    def read_choice(self, node: Node | None, choice: Choice, alternative: str = "") -> Any:
        """Return one of `choice.values`: the first, if `node` is absent or invalid.

        `alternative` describes another valid form, for the message.
        """
        if node is None:
            return choice.values[0]
        text = node.text if type(node) is ScalarNode else ""
        if text in choice.values:
            return text
        expected = ", ".join(map(quote_text, choice.values)) + (alternative and f", {alternative}")
        message = f"{describe_node(node)} is not one of: {expected}"
        match = _find_nearest_name(text, choice.values)
        hint = f"did you mean {quote_text(match)}?" if match else "write one of these"
        self.report(node, "invalid-value", message, _CHOICE_HINTS.get(text, hint))
        return choice.values[0]

    def read_optional_choice(self, node: Node | None, choice: Choice) -> Any:
        return None if node is None else self.read_choice(node, choice)

    def read_duration(self, node: Node, minimum: int = 1) -> int:
        """Return the number of seconds in a duration such as `24h`."""
        match = DURATION_PATTERN.fullmatch(node.text) if type(node) is ScalarNode else None
        if match is None or int(match[1]) < minimum:
            message = f"{describe_node(node)} is not a {'positive ' if minimum else ''}duration"
            hint = "write an integer and one of the units `s`, `m`, `h` and `d`, such as `24h`"
            self.report(node, "invalid-value", message, hint)
            return minimum
        return int(match[1]) * SECONDS_BY_UNIT[match[2]]

    def read_date(self, node: Node | None) -> str:
        """Return a date such as `2027-03-31`, or an empty string if it is absent or invalid."""
        if node is None:
            return ""
        if type(node) is ScalarNode and DATE_PATTERN.fullmatch(node.text):
            with contextlib.suppress(ValueError):
                return datetime.date.fromisoformat(node.text).isoformat()
        hint = "write the year, the month and the day, such as `2027-03-31`"
        self.report(node, "invalid-value", f"{describe_node(node)} is not a date", hint)
        return ""

    def read_integer(self, node: Node, allowed: IntegerRange) -> int:
        expected = f"an integer from {allowed.minimum:,} to {allowed.maximum:,}"
        if type(node) is not ScalarNode or not INTEGER_PATTERN.fullmatch(node.text):
            self.report(
                node,
                "invalid-value",
                f"{describe_node(node)} is not an integer",
                f"write {expected}",
            )
            return allowed.minimum
        value = parse_integer(node.text)
        if value is None or not allowed.minimum <= value <= allowed.maximum:
            too_small = value is not None and value < allowed.minimum
            code: ErrorCode = "invalid-value" if too_small else "limit-exceeded"
            self.report(node, code, f"{describe_node(node)} is out of range", f"write {expected}")
            return allowed.minimum
        return value

    def read_literal(self, node: Node) -> Scalar:
        """Return a value of a list type or of `initial`. A quoted scalar is always a string."""
        if type(node) is not ScalarNode:
            message = f"expected a literal, not {describe_node(node)}"
            self.report(node, "invalid-value", message, "write a word, an integer or a Boolean")
            return None
        if not node.style:
            if is_null(node):
                return None
            if node.text in BOOLEAN_LITERALS:
                return BOOLEAN_LITERALS[node.text]
            if INTEGER_PATTERN.fullmatch(node.text):
                return self.read_integer(node, INTEGER)
        return normalize_text(node.text)


class FailFastReader(NodeReader):
    """Raises `InvalidModelError` at the first error, and searches for no similar names."""

    def add_diagnostics(self, diagnostics: Iterable[Diagnostic]) -> None:
        raise InvalidModelError(diagnostics)

    def suggest_name(self, name: str, candidates: Collection[str]) -> str:
        return ""


def parse_integer(text: str) -> int | None:
    """Return the value of `text`, a match of `INTEGER_PATTERN`, or `None` beyond `MAX_INTEGER`."""
    if len(text) > _MAX_INTEGER_CHARACTERS or abs(int(text)) > MAX_INTEGER:
        return None
    return int(text)


def _continues_expression(entries: dict[str, Node], key: str) -> bool:
    """Return whether a comma in `{...}` has split `key` from an expression, as in `(a, b)`."""
    texts = (node.text for node in entries.values() if type(node) is ScalarNode)
    return is_null(entries[key]) and any(text.count("(") > text.count(")") for text in texts)


def _is_mapping(node: Node) -> bool:
    return type(node) is MappingNode or is_null(node)


def _find_nearest_name(name: str, candidates: Collection[str]) -> str:
    """Return the candidate that `name` is a synonym of or resembles, or an empty string."""
    if len(name) > _MAX_QUOTED_CHARACTERS:
        return ""
    by_folded_name = {text.casefold(): text for text in candidates}
    folded_name = name.casefold()
    if folded_name not in by_folded_name and WORDS_BY_SYNONYM.get(folded_name) in by_folded_name:
        folded_name = WORDS_BY_SYNONYM[folded_name]
    matches = difflib.get_close_matches(folded_name, by_folded_name, n=1)
    return by_folded_name[matches[0]] if matches else ""
