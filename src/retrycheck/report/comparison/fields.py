"""Compares the types of fields and columns, as a report stores them."""

import math
import re
from typing import Any

Members = dict[str, Any]

_KNOWN_MEMBERS = {
    "kind",
    "literals",
    "minimum",
    "maximum",
    "optional",
    "namespace",
    "message_types",
}
_LIST_PART = re.compile(r"\[\d+\]|\.length$")


def list_predecessors(old: dict[str, Members], new: dict[str, Members], name: str) -> list[str]:
    """Return the field `name` of `new` if `old` has it, or the removed ones that it may replace."""
    if name in old:
        return [name]
    return [
        other
        for other in old
        if other not in new
        and _has_equal_values(old[other], new[name])
        and _LIST_PART.findall(other) == _LIST_PART.findall(name)
    ]


def is_widening(old: Members, new: Members) -> bool:
    """Return whether `new` admits every value of `old`, up to a rename of its string literals."""
    if any(old.get(name) != new.get(name) for name in {*old, *new} - _KNOWN_MEMBERS):
        return False
    if new.get("namespace") not in (None, old.get("namespace")):
        return False
    if _is_nullable(old) and not _is_nullable(new):
        return False
    if old["kind"] in ("list", "bool"):
        return _admits_literals(new, _list_literals(old))
    if old["kind"] != new["kind"] and (old["kind"], new["kind"]) not in (
        ("unique", "string"),
        ("sequence", "int"),
    ):
        return False
    (old_minimum, old_maximum), (minimum, maximum) = _get_range(old), _get_range(new)
    return minimum <= old_minimum and old_maximum <= maximum


def _admits_literals(field_type: Members, literals: list[Any]) -> bool:
    if field_type["kind"] == "string":
        return all(type(literal) is str for literal in literals)
    if field_type["kind"] == "int":
        minimum, maximum = _get_range(field_type)
        return all(type(literal) is int and minimum <= literal <= maximum for literal in literals)
    admitted = _list_literals(field_type)
    others = {repr(literal) for literal in literals if type(literal) is not str}
    string_count, admitted_count = (sum(type(x) is str for x in xs) for xs in (literals, admitted))
    return others.issubset(map(repr, admitted)) and string_count <= admitted_count


def _list_literals(field_type: Members) -> list[Any]:
    if field_type["kind"] == "bool":
        return [False, True]
    return [literal for literal in field_type.get("literals", ()) if literal is not None]


def _is_nullable(field_type: Members) -> bool:
    return bool(field_type.get("optional")) or None in field_type.get("literals", ())


def _get_range(field_type: Members) -> tuple[float, float]:
    return field_type.get("minimum", -math.inf), field_type.get("maximum", math.inf)


def _has_equal_values(old: Members, new: Members) -> bool:
    """Return whether both types hold strings, integers or Booleans."""
    return not _collect_value_types(old).isdisjoint(_collect_value_types(new))


def _collect_value_types(field_type: Members) -> set[type]:
    if field_type["kind"] in ("list", "bool"):
        return set(map(type, _list_literals(field_type)))
    return {int if field_type["kind"] in ("int", "sequence") else str}
