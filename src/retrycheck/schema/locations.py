"""Positions in model files."""

from retrycheck.schema.values import Record


class Location(Record, frozen=True, order=True, omit_defaults=True):
    """`file` is relative to the model's root, with `/` separators. Lines and columns start at 1.

    For a step of a procedure, `uses` has the `use` steps that lead to it, innermost first.
    """

    file: str
    line: int
    column: int
    uses: tuple["Location", ...] = ()
