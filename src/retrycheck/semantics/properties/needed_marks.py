"""The steps and branches of a composed slice that some execution must reach before a proof.

Each engine confirms these marks, and reports no other unless the slice asks for its writes.
"""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.analysis.footprints import get_input_channel, get_output_channel, is_send
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import If, PrefixRead, Step, Write, iter_steps
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.bounds.memo import memoize_analysis
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.limit_tests import collect_limit_tests
from retrycheck.slices.slices import Slice


class Mark(NamedTuple):
    """`kind` is "performed", or the result "true" or "false" of an `if` step."""

    operation: str
    step_index: int
    kind: str


@memoize_analysis
def number_marks(slice_: Slice) -> dict[Mark, int]:
    """Return the item of `reached_steps` for each mark that a search of `slice_` reports."""
    composition = slice_.composition
    if composition is None or not (composition.reports_marks or composition.reports_writes):
        return {}
    needed, writes = [mark for mark, _ in iter_needed_marks(slice_)], list(iter_write_marks(slice_))
    reported = {*needed * composition.reports_marks, *writes * composition.reports_writes}
    numbers = enumerate(dict.fromkeys((*needed, *writes)))
    return {mark: number for number, mark in numbers if mark in reported}


def collect_confirmed_marks(slice_: Slice) -> set[Mark]:
    """Return those that a search may report only if an execution within the bounds has them."""
    is_reported = slice_.composition is not None and slice_.composition.reports_marks
    return {mark for mark, _ in iter_needed_marks(slice_)} if is_reported else set()


def iter_write_marks(slice_: Slice) -> Iterator[Mark]:
    """No execution need reach these, but the list that first does decides which others follow."""
    for operation in list_operations(slice_):
        writes = (step for step in iter_steps(operation.steps) if isinstance(step, Write))
        yield from (Mark(operation.name, step.index, "performed") for step in writes)


def iter_needed_marks(slice_: Slice) -> Iterator[tuple[Mark, Step]]:
    """A step that neither counts nor sends matters only if a higher count could reach it."""
    has_limits = any(use.is_limited_counter for use in collect_column_uses(slice_).values())
    operations = list_operations(slice_)
    channels = set(map(get_input_channel, operations))
    for operation in operations:
        steps = list(iter_steps(operation.steps))
        has_limit = has_limits or any(isinstance(step, PrefixRead) for step in steps)
        limit_tests = collect_limit_tests(slice_, operation)
        for step in steps:
            is_branch = isinstance(step, If) and not isinstance(step.condition, Constant)
            is_limit = step.index in limit_tests
            kinds: tuple[str, ...] = (
                ("true", "false") if is_branch and (has_limit or is_limit) else ()
            )
            if (
                getattr(step, "counts", ())
                or (is_limit and isinstance(step, Write))
                or (is_send(step) and get_output_channel(step) in channels)
            ):
                kinds = ("performed",)
            yield from ((Mark(operation.name, step.index, kind), step) for kind in kinds)
