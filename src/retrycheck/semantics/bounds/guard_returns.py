"""The two inputs that can change a guard and change it back, between a read and its write."""

from collections.abc import Iterator

from retrycheck.model.expressions import BindingMember, InputField, RowColumn, iter_nodes
from retrycheck.model.steps import Delete, Read, get_expressions
from retrycheck.semantics.bounds.cell_plans import CellPlanner, Edge
from retrycheck.semantics.bounds.cell_runs import Cell, CellValue, Marker
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.bounds.memo import memoize_analysis
from retrycheck.slices.slices import Slice


@memoize_analysis
def list_aba_operations(slice_: Slice) -> list[tuple[str, ...]]:
    """Return the sorted names of the checked operation and of two that can fool its guard."""
    if slice_.goal.property != "race_freedom" or slice_.bounds.inputs != 2:
        return []
    planner = CellPlanner(slice_)
    names = [name for name, uses in planner.uses.items() if uses.operation.poll is None]
    return sorted(
        {
            tuple(sorted((slice_.operation.name, first.operation, second.operation)))
            for cell in dict.fromkeys(_iter_guards(slice_, planner))
            for start in planner.list_possible_values(cell)
            for name in names
            for first in planner.list_edges(name, cell, start)
            for other in names
            for second in planner.list_edges(other, cell, first.target)
            if _can_restore(planner, cell, start, first, second) or planner.find_inexact_cell()
        }
    )


def _iter_guards(slice_: Slice, planner: CellPlanner) -> Iterator[Cell]:
    """Yield the cells of each `where` that stands in for other values which were read."""
    own = planner.uses[slice_.operation.name]
    nodes = [node for step in own.steps for node in iter_nodes(get_expressions(step))]
    for write in own.writes:
        if write.where is None:
            continue
        reads = [s for s in own.steps if isinstance(s, Read) and s.index < write.index]
        bindings = {step.binding for step in reads}
        members = {
            n.member for n in nodes if isinstance(n, BindingMember) and n.binding in bindings
        }
        columns = {n.name for n in iter_nodes([write.where]) if isinstance(n, RowColumn)}
        # A deletion and an insert also replace the row behind an equal version.
        if members - columns or (reads and _has_delete(planner, write.table)):
            cells = (Cell(write.table, name) for name in sorted(columns))
            yield from filter(planner.is_column, cells)


def _has_delete(planner: CellPlanner, table: str) -> bool:
    writes = (step for uses in planner.uses.values() for step in uses.writes)
    return any(isinstance(step, Delete) and step.table == table for step in writes)


def _can_restore(
    planner: CellPlanner, cell: Cell, start: CellValue, first: Edge, second: Edge
) -> bool:
    """An unknown value returns by a field or by a new row, and not by arithmetic or `fresh()`."""
    if Marker.ABSENT in (start, second.target):
        return False
    if Marker.UNKNOWN not in (start, second.target):
        return start == second.target
    write = next(s for s in planner.uses[second.operation].writes if s.index == second.step_index)
    value = get_updates(write).get(cell.column or "")
    return first.target == Marker.ABSENT or isinstance(value, InputField)
