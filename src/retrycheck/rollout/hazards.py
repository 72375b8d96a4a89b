"""The type of a fault between releases that has no execution."""

from typing import NamedTuple

from retrycheck.schema.values import Scalar


class Hazard(NamedTuple):
    """`operation` is in the edit. `reason` and `advice` are sentences."""

    operation: str
    reason: str
    advice: str


def format_value(value: Scalar) -> str:
    if value is None:
        return "null"
    return str(value).lower() if isinstance(value, bool) else str(value)
