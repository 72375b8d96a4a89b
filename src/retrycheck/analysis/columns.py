"""The name of a column within a service."""

from typing import NamedTuple


class Column(NamedTuple):
    table: str
    name: str
