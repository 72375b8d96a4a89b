"""The values of a draft, and their YAML."""

import re
from typing import Any, NamedTuple

import yaml

from retrycheck.conformance.declarations import FieldType

_WIDTH = 100


class Todo(NamedTuple):
    """A value that no source shows. The loader rejects its tag, so a draft cannot be checked."""

    question: str


class Inline(dict[str, Any]):
    """A mapping that is written on one line."""


class _Dumper(yaml.SafeDumper):
    def ignore_aliases(self, data: Any) -> bool:
        return True

    def increase_indent(self, flow: bool = False, indentless: bool = False) -> None:
        super().increase_indent(flow, False)


_Dumper.add_representer(Todo, lambda dumper, todo: dumper.represent_scalar("!TODO", todo.question))
_Dumper.add_representer(
    Inline, lambda dumper, value: dumper.represent_mapping("tag:yaml.org,2002:map", value, True)
)
_Dumper.add_representer(
    tuple, lambda dumper, value: dumper.represent_sequence("tag:yaml.org,2002:seq", value, True)
)


def format_yaml(document: object) -> str:
    """A tuple is written on one line."""
    return yaml.dump(document, Dumper=_Dumper, sort_keys=False, allow_unicode=True, width=_WIDTH)


def count_todos(value: object) -> int:
    if isinstance(value, Todo):
        return 1
    if isinstance(value, dict | list | tuple):
        return sum(map(count_todos, value.values() if isinstance(value, dict) else value))
    return 0


def create_identifier(text: str) -> str:
    """Return `order_id` for `orderId`, `Order-Id` and `order.id`."""
    name = "_".join(re.findall(r"\w+", re.sub(r"(?<=[a-z0-9])(?=[A-Z])", "_", text))).lower()
    return name if name.isidentifier() else f"_{name}"


def unwrap_single(values: tuple[Any, ...]) -> object:
    return values[0] if len(values) == 1 else values


def create_type(source: FieldType) -> object:
    is_known = source.kind in ("string", "int", "bool")
    value: object = source.kind if is_known else Todo("string, int or bool; or delete it")
    if source.kind == "list_of":
        return Inline(list_of=Todo("the type of the elements; or delete it"))
    if source.literals and source.kind != "bool":
        is_numeric = source.kind == "int" and all(map(str.isdecimal, source.literals))
        value = tuple(map(int, source.literals)) if is_numeric else source.literals
    return Inline(optional=value) if source.is_optional else value
