"""Diagnostics of an invalid model."""

from collections.abc import Iterable
from typing import Literal

from retrycheck.model.escaping import escape_controls
from retrycheck.schema.locations import Location
from retrycheck.schema.values import Value

ErrorCode = Literal[
    "syntax-error",
    "unsupported-format",
    "limit-exceeded",
    "empty-model",
    "duplicate-key",
    "unknown-key",
    "missing-key",
    "conflicting-keys",
    "invalid-value",
    "invalid-name",
    "unknown-name",
    "ambiguous-isolation",
    "nested-transaction",
    "key-arity",
    "missing-field",
    "request-only",
    "invalid-expression",
    "ambiguous-word",
    "undefined-binding",
    "duplicate-binding",
    "type-mismatch",
    "literal-outside-list",
    "constant-comparison",
    "unused-pool",
    "contradictory-facts",
    "inapplicable-fact",
    "unsupported-construct",
]


class Diagnostic(Value, frozen=True):
    """One error. `location` is `None` if the error concerns the whole model."""

    code: ErrorCode
    message: str
    hint: str
    location: Location | None = None


class InvalidModelError(Exception):
    """Holds every error of a model, sorted by location."""

    def __init__(self, diagnostics: Iterable[Diagnostic]) -> None:
        self.diagnostics = tuple(sorted(dict.fromkeys(diagnostics), key=_get_sort_key))
        super().__init__(self.diagnostics)

    def __str__(self) -> str:
        return "\n".join(map(format_diagnostic, self.diagnostics))


def build_limit_error(message: str) -> InvalidModelError:
    """Return the error for a model whose files together exceed a limit."""
    hint = "keep only model files in the model's directory"
    return InvalidModelError([Diagnostic("limit-exceeded", message, hint)])


def format_location(location: Location) -> str:
    return f"{location.file}:{location.line}:{location.column}"


def format_uses(location: Location | None) -> str:
    """Return the suffix that names the `use` steps through which a procedure's step is reached."""
    uses = location.uses if location else ()
    return f" (used at {', at '.join(map(format_location, uses))})" if uses else ""


def format_diagnostic(diagnostic: Diagnostic) -> str:
    """Return two lines: `file:line:column: error[code]: message`, and the hint."""
    prefix = f"{format_location(diagnostic.location)}: " if diagnostic.location else ""
    lines = (
        f"{prefix}error[{diagnostic.code}]: {diagnostic.message}{format_uses(diagnostic.location)}",
        f"  hint: {diagnostic.hint}",
    )
    return "\n".join(map(escape_controls, lines))


def _get_sort_key(diagnostic: Diagnostic) -> tuple[str, int, int]:
    location = diagnostic.location
    return (location.file, location.line, location.column) if location else ("", 0, 0)
