"""Accumulate the rows, lists and literals of the kernel's tables."""

from collections.abc import Hashable, Iterable
from typing import Generic

import numpy as np

from retrycheck.schema.traces import SampleValue, Symbol
from retrycheck.schema.values import Scalar
from retrycheck.search.kernel.terms import FALSE, NULL, TAG_BITS, TAG_MASK, TRUE, Tag
from retrycheck.search.native.records import RowType, Table

# The members of one row of a table, by name.
Members = dict[str, int]


class TableBuilder(Generic[RowType]):
    """Collects rows as lists, which is several times faster than setting members of records."""

    def __init__(self, row_class: type[RowType], **defaults: int) -> None:
        self._row_class = row_class
        self._defaults = dict.fromkeys(row_class.members, 0) | defaults
        self._rows: list[list[int]] = []

    def __len__(self) -> int:
        return len(self._rows)

    def add_row(self, **members: int) -> int:
        self._rows.append(list((self._defaults | members).values()))
        return len(self._rows) - 1

    def build_table(self) -> Table[RowType]:
        """An unknown member makes its row too long, which raises `ValueError`."""
        shape = (len(self._rows), self._row_class.word_length)
        return Table(self._row_class, np.array(self._rows, np.int64).reshape(shape))


class Numbering:
    """Numbers keys from 0 in the order of their first use."""

    def __init__(self) -> None:
        self._numbers: dict[Hashable, int] = {}

    def __len__(self) -> int:
        return len(self._numbers)

    def get_number(self, key: Hashable) -> int:
        return self._numbers.setdefault(key, len(self._numbers))


class ListBuilder:
    """Builds `Model.lists`. Equal lists get the same offset."""

    def __init__(self) -> None:
        self.words = [0]
        self._offsets: dict[tuple[int, ...], int] = {(): 0}

    def add_list(self, items: Iterable[int]) -> int:
        key = tuple(items)
        if key not in self._offsets:
            self._offsets[key] = len(self.words)
            self.words += (len(key), *key)
        return self._offsets[key]

    def get_list(self, offset: int) -> list[int]:
        return self.words[offset + 1 : offset + 1 + self.words[offset]]

    def copy(self) -> "ListBuilder":
        other = ListBuilder()
        other.words, other._offsets = self.words.copy(), self._offsets.copy()
        return other


class ValueCodec:
    """Converts between the values of a model or scenario and those of `kernel.terms`."""

    def __init__(self) -> None:
        self._literals: dict[bool | str, int] = {False: FALSE, True: TRUE}

    def encode_value(self, value: SampleValue) -> int:
        if value is None:
            return NULL
        if isinstance(value, Symbol):
            return value.number << TAG_BITS | Tag.SYMBOL
        if isinstance(value, bool | str):
            return self._literals.setdefault(value, len(self._literals) << TAG_BITS | Tag.LITERAL)
        return value << TAG_BITS | Tag.INTEGER

    def decode_choice(self, value: int) -> Scalar:
        if value & TAG_MASK == Tag.LITERAL:
            return list(self._literals)[value >> TAG_BITS]
        return None if value == NULL else value >> TAG_BITS
