"""The results of a comparison. The `file` of a location is a path as the user typed it."""

from collections.abc import Iterable
from typing import Literal

from retrycheck.model.errors import format_location
from retrycheck.model.escaping import escape_controls
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Value

Label = Literal["mismatch", "unverified", "accepted", "note"]


class Finding(Value, frozen=True):
    """`subject` names a declaration or step without its line, so that `accept` can refer to it.

    `details` are further lines, such as the events of an attempt.
    """

    label: Label
    code: str
    subject: str
    message: str
    model_location: Location | None = None
    source_location: Location | None = None
    hint: str = ""
    details: tuple[str, ...] = ()


class Comparison(Value, frozen=True):
    """`summaries` says how much was compared."""

    findings: list[Finding]
    summaries: list[str]

    def count_findings(self, label: Label) -> int:
        return sum(finding.label == label for finding in self.findings)


class InputError(Exception):
    """A source or the bindings cannot be read."""

    def __init__(self, message: str, location: Location | None = None) -> None:
        prefix = f"{format_location(location)}: " if location else ""
        super().__init__(escape_controls(f"{prefix}error: {message}"))


def format_names(names: Iterable[str]) -> str:
    return f"({', '.join(names)})"


def format_count(count: int, noun: str) -> str:
    plural = "es" if noun.endswith(("ch", "x")) else "s"
    return f"{count:,} {noun}{'' if count == 1 else plural}"
