"""The sequences of inputs that can reset a guard, and that `bounds.inputs` is too small for.

A *guard* is a cell that the checked operation tests and writes. A write *resets* it if a repeat of
the operation can then perform a step that the guard had stopped. docs/bounds.md has the method.
"""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.steps import (
    Call,
    Publish,
    Return,
    Step,
    Write,
)
from retrycheck.plan.slices import Slice
from retrycheck.semantics.bounds.cell_plans import CellPlanner, Edge, Plan
from retrycheck.semantics.bounds.cell_runs import Cell, CellValue, Marker
from retrycheck.semantics.bounds.memo import memoize_analysis

MAX_RESET_INPUT_COUNT = 5
# The properties that a repeat of a finished input can violate.
_REPEAT_PROPERTIES = (
    "idempotency",
    "absorbs_duplicates",
    "result_replay",
    "keeps_identity",
    "ordering",
)


class GuardReset(NamedTuple):
    """`operations` has a sorted name for each input, those of the checked operation included."""

    cell: Cell
    operations: tuple[str, ...]


@memoize_analysis
def list_guard_resets(slice_: Slice) -> list[GuardReset]:
    """Return those with more than `bounds.inputs` inputs, shortest first."""
    if slice_.goal.property not in _REPEAT_PROPERTIES or not slice_.peers:
        return []
    goal, operation = slice_.goal, slice_.operation
    # The repeat is another input if a class can have several.
    has_other_input = goal.property == "ordering" or not {*operation.input.identity} <= {*goal.key}
    checked_inputs = Counter({operation.name: 1 + has_other_input})
    resets = {
        names: GuardReset(cell, names)
        for cell, plan in _iter_resets(slice_, CellPlanner(slice_))
        if len(names := tuple(sorted((plan + checked_inputs).elements()))) > slice_.bounds.inputs
    }
    return [resets[names] for names in sorted(resets, key=lambda names: (len(names), names))]


def find_unsearched_reset(slice_: Slice) -> GuardReset | None:
    """Return a reset that no list of inputs includes, because of which a search cannot prove."""
    resets = list_guard_resets(slice_)
    return next((each for each in resets if len(each.operations) > MAX_RESET_INPUT_COUNT), None)


def list_enabling_tables(slice_: Slice) -> list[str]:
    """Return the tables in which an operation outside the slice can enable a reset."""
    if slice_.goal.property not in _REPEAT_PROPERTIES or not slice_.foreign_written_tables:
        return []
    planner = CellPlanner(slice_)
    names = {name for _, plan in _iter_resets(slice_, planner) for name in plan}
    tested = {cell.table for name in names for cell in planner.uses[name].tested_cells}
    return [table for table in slice_.foreign_written_tables if table in tested]


def _iter_resets(slice_: Slice, planner: CellPlanner) -> Iterator[tuple[Cell, Plan]]:
    own = planner.uses[slice_.operation.name]
    for cell in own.tested_cells:
        writers = [name for name, uses in planner.uses.items() if uses.list_writes(cell)]
        if slice_.operation.name not in writers or len(writers) == 1 or not planner.is_column(cell):
            continue
        for start in planner.list_stored_values(cell):
            for path in planner.iter_paths(cell, start, visited := frozenset((cell,))):
                if _is_reset(slice_, planner, cell, start, path[-1]):
                    yield from ((cell, plan) for plan in planner.list_plans(path, visited))


def _is_reset(
    slice_: Slice, planner: CellPlanner, cell: Cell, start: CellValue, edge: Edge
) -> bool:
    if edge.operation == slice_.operation.name:
        return False
    before, after = (
        planner.run_operation(slice_.operation.name, cell, v) for v in (start, edge.target)
    )
    # The run cannot tell what a column with an unknown value stops.
    is_opaque = start == Marker.UNKNOWN and cell.column is not None
    return any(
        step.index in after and (is_opaque or step.index not in before)
        for step in planner.uses[slice_.operation.name].steps
        if _is_observed(slice_, step)
    )


def _is_observed(slice_: Slice, step: Step) -> bool:
    if isinstance(step, Return):
        return slice_.goal.property == "result_replay"
    return isinstance(step, Write | Call | Publish) and not step.bookkeeping
