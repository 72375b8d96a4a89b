"""Replace each `use` in the nodes of a valid model by the steps that it runs."""

import itertools
import re
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.conformance.documents import get_mapping, get_text, list_items
from retrycheck.model.syntax.nodes import MappingNode, Node, ScalarNode, SequenceNode

_BLOCK_KEYS = ("transaction", "then", "else", "steps", "on_busy", "on_timeout", "on_error")
_TABLE_KEYS = ("read", "insert", "update", "delete", "table")
_EXPRESSION_KEYS = ("as", "if", "match", "key", "prefix", "where", "values", "set", "for_each")
_NAME = re.compile(r"""'[^']*'|"[^"]*"|(?<![\w.])\w+""")


class _Scope(NamedTuple):
    """The arguments of one use, and the names that its bindings have in the operation."""

    bindings: dict[str, str]
    tables: dict[str, str]
    steps: dict[str, list[Node]]


def iter_step_nodes(steps: list[Node]) -> Iterator[Node]:
    for step in steps:
        yield step
        for key in _BLOCK_KEYS:
            yield from iter_step_nodes(list_items(step, key))
        for case in get_mapping(step, "cases").values():
            yield from iter_step_nodes(list_items(case))


def collect_binding_names(steps: list[Node]) -> set[str]:
    nodes = iter_step_nodes(steps)
    return {name for n in nodes for name in (get_text(n, "as"), *get_mapping(n, "let"))} - {""}


class Inliner:
    def __init__(self, procedures: dict[str, Node]) -> None:
        self._procedures = procedures
        self._use_numbers = itertools.count()

    def inline_steps(self, steps: list[Node]) -> list[Node]:
        return self._convert_steps(steps, _Scope({}, {}, {}))

    def _convert_steps(self, steps: list[Node], scope: _Scope) -> list[Node]:
        converted = []
        for step in steps:
            if not (name := get_text(step, "use")):
                converted += _expand_row_loop(self._convert_step(step, scope))
            elif name in scope.steps:
                converted += scope.steps[name]
            else:
                converted += self._expand_use(step, self._procedures[name], scope)
        return converted

    def _convert_step(self, step: Node, scope: _Scope) -> Node:
        entries = get_mapping(step)
        for key, node in entries.items():
            if key in _BLOCK_KEYS:
                entries[key] = self._convert_block(node, scope)
            elif key == "cases":
                cases = get_mapping(node).items()
                blocks = {name: self._convert_block(case, scope) for name, case in cases}
                entries[key] = _create_mapping(node, blocks)
            elif key == "let":
                values = get_mapping(_rename_bindings(node, scope)).items()
                entries[key] = _create_mapping(
                    node, {scope.bindings.get(n, n): v for n, v in values}
                )
            elif key == "for_each" and type(node) is MappingNode:
                entries[key] = self._convert_step(node, scope)
            elif key in _EXPRESSION_KEYS:
                entries[key] = _rename_bindings(node, scope)
            elif key in _TABLE_KEYS and type(node) is ScalarNode:
                entries[key] = replace(node, text=scope.tables.get(node.text, node.text))
        return _create_mapping(step, entries)

    def _convert_block(self, node: Node, scope: _Scope) -> Node:
        steps = self._convert_steps(list_items(node), scope)
        return SequenceNode(
            node.file, node.line, node.column, node.key_line, node.key_column, steps
        )

    def _expand_use(self, step: Node, procedure: Node, caller: _Scope) -> list[Node]:
        body, suffix = list_items(procedure, "steps"), f"__{next(self._use_numbers)}"
        scope = _Scope({name: name + suffix for name in collect_binding_names(body)}, {}, {})
        values = {}
        for name, argument in get_mapping(step, "arguments").items():
            kind = get_text(procedure, "parameters", name)
            if kind == "table":
                scope.tables[name] = caller.tables.get(get_text(argument), get_text(argument))
            elif kind == "steps":
                scope.steps[name] = self._convert_steps(list_items(argument), caller)
            else:
                scope.bindings[name] = name + suffix
                values[name + suffix] = _rename_bindings(argument, caller)
        definitions = _create_mapping(step, {"let": _create_mapping(step, values)})
        return [definitions, *self._convert_steps(body, scope)]


def _expand_row_loop(step: Node) -> list[Node]:
    """A loop over rows begins with the read that selects them."""
    selection = get_mapping(step, "for_each")
    if not selection:
        return [step]
    no_prefix = SequenceNode(step.file, step.line, step.column, 0, 0, [])
    entries = {"read": selection.pop("table"), "prefix": no_prefix}
    return [_create_mapping(step, entries | selection), step]


def _create_mapping(origin: Node, entries: dict[str, Node]) -> Node:
    position = (origin.line, origin.column, origin.key_line, origin.key_column)
    return MappingNode(origin.file, *position, entries)


def _rename_bindings(node: Node, scope: _Scope) -> Node:
    if type(node) is ScalarNode:
        return replace(node, text=_NAME.sub(lambda m: scope.bindings.get(m[0], m[0]), node.text))
    if type(node) is SequenceNode:
        return replace(node, items=[_rename_bindings(item, scope) for item in node.items])
    entries = get_mapping(node).items()
    return _create_mapping(node, {key: _rename_bindings(value, scope) for key, value in entries})
