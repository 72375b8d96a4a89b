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
    """`operations` has a sorted name for each input, those of the checked operation included.

    A reset that `is_sequential` is searched only with one attempt at a time.
    """

    cell: Cell
    operations: tuple[str, ...]
    is_sequential: bool = False


@memoize_analysis
def list_guard_resets(slice_: Slice) -> list[GuardReset]:
    """Return those with more than `bounds.inputs` inputs, shortest first."""
    if slice_.goal.property not in _REPEAT_PROPERTIES:
        return []
    checked_inputs = Counter({slice_.operation.name: _count_checked_inputs(slice_)})
    resets: dict[tuple[str, ...], GuardReset] = {}
    for cell, plan, is_sequential in _iter_resets(slice_, CellPlanner(slice_)):
        names = tuple(sorted((plan + checked_inputs).elements()))
        if len(names) > slice_.bounds.inputs and not (is_sequential and names in resets):
            resets[names] = GuardReset(cell, names, is_sequential)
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
    names = {name for _, plan, _ in _iter_resets(slice_, planner) for name in plan}
    tested = {cell.table for name in names for cell in planner.uses[name].tested_cells}
    return [table for table in slice_.foreign_written_tables if table in tested]


def _iter_resets(slice_: Slice, planner: CellPlanner) -> Iterator[tuple[Cell, Plan, bool]]:
    """Only a shortest path that ends in a peer's write is not sequential."""
    own = planner.uses[slice_.operation.name]
    max_length = MAX_RESET_INPUT_COUNT - _count_checked_inputs(slice_)
    for cell in own.tested_cells:
        if not own.list_writes(cell) or not planner.is_column(cell):
            continue
        writers = (name for name, uses in planner.uses.items() if uses.list_writes(cell))
        if not any(_can_reset(slice_, planner, cell, name) for name in writers):
            continue
        for start in planner.list_stored_values(cell):
            visited = frozenset((cell,))
            for path in planner.iter_paths(cell, start, visited):
                if _is_reset(slice_, planner, cell, start, path[-1]):
                    is_own = path[-1].operation == slice_.operation.name
                    yield from ((cell, plan, is_own) for plan in planner.list_plans(path, visited))
            for path in planner.iter_alternative_paths(cell, start, max_length):
                if _is_reset(slice_, planner, cell, start, path[-1]):
                    plans = planner.list_plans(path, visited)
                    yield from ((cell, plan, True) for plan in plans if plan.total() <= max_length)


def _count_checked_inputs(slice_: Slice) -> int:
    """The repeat is another input if a class can have several."""
    goal, identity = slice_.goal, slice_.operation.input.identity
    return 1 + (goal.property == "ordering" or not {*identity} <= {*goal.key})


def _can_reset(slice_: Slice, planner: CellPlanner, cell: Cell, name: str) -> bool:
    """For `ordering`, an input of the checked operation that resets is itself the later input."""
    if name != slice_.operation.name:
        return True
    return slice_.goal.property != "ordering" and not planner.uses[name].has_private_rows(
        cell.table
    )


def _is_reset(
    slice_: Slice, planner: CellPlanner, cell: Cell, start: CellValue, edge: Edge
) -> bool:
    if not _can_reset(slice_, planner, cell, edge.operation):
        return False
    before, after = (
        planner.run_operation(slice_.operation.name, cell, v) for v in (start, edge.target)
    )
    # The run cannot tell what a column with an unknown value stops, or a prefix read.
    is_opaque = start == Marker.UNKNOWN and cell.column is not None
    is_opaque |= planner.can_change_prefix_read(cell, start, edge.target)
    return any(
        step.index in after and (is_opaque or step.index not in before)
        for step in planner.uses[slice_.operation.name].steps
        if _is_observed(slice_, step)
    )


def _is_observed(slice_: Slice, step: Step) -> bool:
    if isinstance(step, Return):
        return slice_.goal.property == "result_replay"
    return isinstance(step, Write | Call | Publish) and not step.bookkeeping
