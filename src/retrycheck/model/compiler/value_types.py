"""The static types of expressions."""

import functools

from retrycheck.model.declarations import FieldType
from retrycheck.schema.values import Scalar, Value

_KINDS_BY_CLASS: dict[type, frozenset[str]] = {
    str: frozenset({"string"}),
    int: frozenset({"int"}),
    bool: frozenset({"bool"}),
    type(None): frozenset(),
}


class ValueType(Value, frozen=True):
    """Any value may also be `null` at run time.

    `kinds` is a subset of `string`, `int` and `bool`. It is empty for `null`, and for an invalid
    expression, so that one error causes no further ones. `members` holds the values of a list
    type. `literals` holds the literals that the expression may evaluate to, through `let` too.
    `opaque` marks `fresh()` and the values of a call, which equal no literal.
    """

    kinds: frozenset[str] = frozenset()
    members: tuple[Scalar, ...] = ()
    literals: tuple[Scalar, ...] = ()
    opaque: bool = False

    def has_member(self, value: Scalar) -> bool:
        return any(member == value and type(member) is type(value) for member in self.members)

    def is_compatible(self, other: "ValueType") -> bool:
        """Return whether the two types may be compared, or one stored in the other."""
        if not self.kinds or not other.kinds:
            return True
        return bool(self.kinds & other.kinds) and not {"int", "bool"} <= self.kinds | other.kinds

    def is_storable(self, target: "ValueType") -> bool:
        return not target.kinds or self.kinds <= target.kinds

    def describe(self) -> str:
        if self.opaque:
            return "an opaque string"
        kinds = " or ".join(sorted(self.kinds)) or "null"
        return f"{'an' if kinds.startswith('int') else 'a'} {kinds}"


UNKNOWN = ValueType()
STRING = ValueType(frozenset({"string"}))
INTEGER = ValueType(frozenset({"int"}))
BOOLEAN = ValueType(frozenset({"bool"}))
OPAQUE = ValueType(STRING.kinds, opaque=True)
_TYPE_BY_FIELD_KIND = {
    "string": STRING,
    "unique": STRING,
    "int": INTEGER,
    "sequence": INTEGER,
    "bool": BOOLEAN,
}


def build_list_type(members: tuple[Scalar, ...]) -> ValueType:
    return ValueType(_get_kinds(frozenset(map(type, members))), members)


def build_literal_type(value: Scalar) -> ValueType:
    return ValueType(_KINDS_BY_CLASS[type(value)], literals=(value,))


def get_value_type(field_type: FieldType) -> ValueType:
    return _TYPE_BY_FIELD_KIND.get(field_type.kind) or build_list_type(field_type.literals)


def build_field_type(value_type: ValueType) -> FieldType:
    """Return a type that holds each value of `value_type`."""
    if value_type.members:
        return FieldType("list", value_type.members)
    if value_type.kinds == INTEGER.kinds:
        return FieldType("int")
    return FieldType("bool" if value_type.kinds == BOOLEAN.kinds else "string")


def join_types(first: ValueType, second: ValueType) -> ValueType:
    """Return the type of a binding that has `first` on one path and `second` on another."""
    both_lists = first.members and second.members
    return ValueType(
        first.kinds | second.kinds,
        tuple(dict.fromkeys(first.members + second.members)) if both_lists else (),
        tuple(dict.fromkeys(first.literals + second.literals)),
        first.opaque and second.opaque,
    )


def format_literal(value: Scalar) -> str:
    if value is None:
        return "null"
    return str(value).lower() if isinstance(value, bool) else str(value)


@functools.cache
def _get_kinds(classes: frozenset[type]) -> frozenset[str]:
    return frozenset().union(*map(_KINDS_BY_CLASS.__getitem__, classes))
