"""The abstract domain of `sent_values.py`: a superset of the values of an expression."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, Column
from retrycheck.model.declarations import FieldType
from retrycheck.schema.values import Scalar


class ResultField(NamedTuple):
    """The value `name` that `operation` returns with `status`."""

    operation: str
    status: str
    name: str


class ValueSet(NamedTuple):
    """Integers lie from `minimum` to `maximum`. `literals`, unless `None`, holds every value.

    `fields` holds the input fields on whose types the set rests. `is_increasing` is set if a value
    can come from a `sequence` or a counter, and `has_other_source` if some send takes it from
    neither. `column` is the one that the value was read from, and `operands` holds those from which
    arithmetic computed it. `results` holds the values of callees that the set takes to be no null.
    `counter_tables` holds the table of each counter that a value can come from.
    """

    can_be_null: bool = False
    minimum: float = -math.inf
    maximum: float = math.inf
    literals: frozenset[str | int] | None = None
    fields: frozenset[tuple[Channel, str]] = frozenset()
    is_increasing: bool = False
    has_other_source: bool = False
    column: Column | None = None
    operands: frozenset[Column] = frozenset()
    results: frozenset[ResultField] = frozenset()
    counter_tables: frozenset[str] = frozenset()

    def join(self, other: "ValueSet") -> "ValueSet":
        if self is other:
            return self
        literals = self.literals, other.literals
        return ValueSet(
            self.can_be_null or other.can_be_null,
            min(self.minimum, other.minimum),
            max(self.maximum, other.maximum),
            None if literals[0] is None or literals[1] is None else literals[0] | literals[1],
            self.fields | other.fields,
            self.is_increasing or other.is_increasing,
            self.has_other_source or other.has_other_source,
            self.column or other.column,
            self.operands | other.operands,
            self.results | other.results,
            self.counter_tables | other.counter_tables,
        )

    def widen(self, larger: "ValueSet") -> "ValueSet":
        """Return `larger` without the ends of its range that lie beyond those of this set."""
        return larger._replace(
            minimum=-math.inf if larger.minimum < self.minimum else larger.minimum,
            maximum=math.inf if larger.maximum > self.maximum else larger.maximum,
        )

    def is_within(self, type_: FieldType) -> bool:
        declared = create_type_set(type_)
        is_in_range = declared.minimum <= self.minimum and self.maximum <= declared.maximum
        if declared.literals is None:
            return is_in_range
        if self.literals is not None:
            return all(
                isinstance(value, int) and not self.minimum <= value <= self.maximum
                for value in self.literals - declared.literals
            )
        integers = [value for value in declared.literals if isinstance(value, int)]
        if len(integers) < len(declared.literals):
            return False
        # The compiler admits only a Boolean into a list of Booleans.
        if sum(isinstance(value, bool) for value in integers) == 2:
            return True
        listed_count = sum(self.minimum <= value <= self.maximum for value in integers)
        return listed_count > self.maximum - self.minimum

    @property
    def is_only_null(self) -> bool:
        return self.minimum > self.maximum and self.literals == frozenset()


ANY_VALUE = ValueSet()
NO_VALUE = ValueSet(minimum=math.inf, maximum=-math.inf, literals=frozenset())
NULL_VALUE = NO_VALUE._replace(can_be_null=True)


def create_literal_set(literals: Iterable[Scalar]) -> ValueSet:
    values = list(literals)
    integers = [value for value in values if isinstance(value, int)]
    return ValueSet(
        can_be_null=None in values,
        minimum=min(integers, default=math.inf),
        maximum=max(integers, default=-math.inf),
        literals=frozenset(value for value in values if value is not None),
    )


def create_type_set(type_: FieldType) -> ValueSet:
    values = ValueSet(
        minimum=-math.inf if type_.minimum is None else type_.minimum,
        maximum=math.inf if type_.maximum is None else type_.maximum,
        is_increasing=type_.kind == "sequence",
    )
    if type_.literals:
        values = create_literal_set(type_.literals)
    return values.join(NULL_VALUE) if type_.optional else values


def negate_set(values: ValueSet) -> ValueSet:
    return values._replace(
        can_be_null=False,
        minimum=-values.maximum,
        maximum=-values.minimum,
        literals=None,
        is_increasing=False,
    )


def add_sets(left: ValueSet, right: ValueSet) -> ValueSet:
    """Arithmetic on null fails the attempt, so the sum is never null."""
    joined = left.join(right)
    is_empty = left.minimum > left.maximum or right.minimum > right.maximum
    return ValueSet(
        minimum=math.inf if is_empty else left.minimum + right.minimum,
        maximum=-math.inf if is_empty else left.maximum + right.maximum,
        fields=joined.fields,
        is_increasing=joined.is_increasing,
        counter_tables=joined.counter_tables,
        operands=joined.operands.union(filter(None, (left.column, right.column))),
    )


def restrict_set(values: ValueSet, operator: str, other: ValueSet) -> ValueSet:
    """Return those of `values` for which `operator` can hold with one of `other` on its right."""
    if operator == "!=":
        if other.is_only_null:
            return values._replace(can_be_null=False, results=frozenset())
        is_literal = other == create_literal_set(other.literals or ())
        if is_literal and values.literals and other.literals and len(other.literals) == 1:
            return values._replace(literals=values.literals - other.literals)
        return values
    minimum, maximum, literals = values.minimum, values.maximum, values.literals
    if operator in ("==", ">", ">="):
        minimum = max(minimum, other.minimum + (operator == ">"))
    if operator in ("==", "<", "<="):
        maximum = min(maximum, other.maximum - (operator == "<"))
    if operator == "==" and other.literals is not None:
        literals = other.literals if literals is None else literals & other.literals
    return values._replace(
        can_be_null=operator == "==" and values.can_be_null and other.can_be_null,
        minimum=minimum,
        maximum=maximum,
        literals=literals,
        fields=values.fields | other.fields,
    )
