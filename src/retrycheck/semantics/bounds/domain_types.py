"""Sets of values: those of one field or column, and those of the rows of one table."""

from collections.abc import Iterable

from msgspec.structs import replace

from retrycheck.model.declarations import FieldType
from retrycheck.schema.traces import SampleValue, Symbol
from retrycheck.schema.values import Scalar, Value


class ValueDomain(Value, frozen=True):
    """The `literals`, every string if `has_strings`, and a range of integers if `has_integers`.

    `literals` includes `None` if the value can be `null`. `minimum` and `maximum` are inclusive.
    """

    literals: tuple[Scalar, ...] = ()
    has_strings: bool = False
    has_integers: bool = False
    minimum: int | None = None
    maximum: int | None = None

    def contains_value(self, value: SampleValue) -> bool:
        if any(type(value) is type(literal) and value == literal for literal in self.literals):
            return True
        if type(value) is int:
            return (
                self.has_integers
                and (self.minimum is None or self.minimum <= value)
                and (self.maximum is None or value <= self.maximum)
            )
        return self.has_strings and isinstance(value, str | Symbol)

    def add_literals(self, literals: Iterable[Scalar]) -> "ValueDomain":
        domain = self
        for literal in literals:
            if not domain.contains_value(literal):
                domain = replace(domain, literals=(*domain.literals, literal))
        return domain


class TableDomain(Value, frozen=True):
    """Each key of the table independently has one of `presences`, and values from `columns`.

    With `has_other_rows`, a prefix also has any number of rows that no input names, of any values.
    """

    presences: tuple[bool, ...]
    columns: dict[str, ValueDomain]
    has_other_rows: bool = True


def create_type_domain(type_: FieldType, is_null_tested: bool = False) -> ValueDomain:
    domain = ValueDomain(
        literals=(False, True) if type_.kind == "bool" else type_.literals,
        has_strings=type_.kind in ("string", "unique"),
        has_integers=type_.kind in ("int", "sequence"),
        minimum=type_.minimum,
        maximum=type_.maximum,
    )
    return domain.add_literals([None] if type_.optional or is_null_tested else [])
