"""A slice that a proof must also cover, because a lowering hides one of its faults."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.declarations import Operation
from retrycheck.model.rewriting import renumber_steps
from retrycheck.model.steps import Step
from retrycheck.slices.slices import Slice


class WrittenForm(NamedTuple):
    """`reason_template` has `{}` for the text of a violation. Only the findings of `kinds` count.

    Without `kinds`, `slice` must pass every check that the slice of a model must. With `is_serial`,
    only the comparisons of its serial runs count. `compact_slice` has the same executions with
    fewer steps, so its proof counts, but its reasons and edits name other step indexes.
    """

    slice: Slice
    reason_template: str
    kinds: tuple[str, ...] = ()
    is_serial: bool = False
    compact_slice: Slice | None = None


def replace_steps(operation: Operation, steps: Iterable[Step]) -> Operation:
    """`steps` can have inserted ones, with `NO_INDEX`."""
    return replace(operation, steps=renumber_steps(tuple(steps))[0])
