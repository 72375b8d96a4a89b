"""The inputs that can take a cell from one value to another, by runs on single cells."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import BindingMember, Constant, RowColumn, iter_subexpressions
from retrycheck.model.steps import (
    Delete,
    If,
    Insert,
    Let,
    Read,
    TableStatement,
    Write,
    iter_steps,
)
from retrycheck.plan.slices import Slice
from retrycheck.semantics.bounds.cell_runs import Cell, CellRun, CellValue, Marker
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.bounds.domain_types import create_type_domain

_MAX_ENABLING_DEPTH = 2

# The number of inputs of each operation.
Plan = Counter[str]


class Edge(NamedTuple):
    """An attempt of `operation` changes a cell to `target` by the write with `step_index`."""

    operation: str
    step_index: int
    target: CellValue


class _CellUses:
    """The cells that an operation tests and writes, in the order of its steps."""

    def __init__(self, operation: Operation) -> None:
        self.operation = operation
        self.steps = list(iter_steps(operation.steps))
        self.writes = [step for step in self.steps if isinstance(step, Write)]

    @cached_property
    def tested_cells(self) -> list[Cell]:
        reads = [step for step in self.steps if isinstance(step, Read)]
        cells = [Cell(s.table, None) for s in self.steps if isinstance(s, TableStatement)]
        for step in self.steps:
            if isinstance(step, Let):
                conditions = [expression for _, expression in step.bindings]
            elif isinstance(step, If):
                conditions = [step.condition]
            else:
                conditions = [step.where] if isinstance(step, Write) and step.where else []
            for node in (node for each in conditions for node in iter_subexpressions(each)):
                if isinstance(node, RowColumn) and isinstance(step, TableStatement):
                    cells.append(Cell(step.table, node.name))
                elif isinstance(node, BindingMember):
                    cells += (
                        Cell(r.table, node.member) for r in reads if r.binding == node.binding
                    )
        return list(dict.fromkeys(cells))

    def list_writes(self, cell: Cell) -> list[Write]:
        return [
            step
            for step in self.writes
            if step.table == cell.table
            and (isinstance(step, Insert | Delete) or cell.column in get_updates(step))
        ]


class CellPlanner:
    def __init__(self, slice_: Slice) -> None:
        self._slice, self._name = slice_, slice_.operation.name
        self.uses = {each.name: _CellUses(each) for each in (slice_.operation, *slice_.peers)}
        self._runs: dict[tuple[str, Cell, CellValue], dict[int, set[CellValue]]] = {}
        self._enablers: dict[tuple[str, int, frozenset[Cell]], list[Plan]] = {}

    def find_plan(self, cell: Cell, value: CellValue) -> Plan | None:
        """Return few inputs that take `cell` from an initial value to `value`, if some can."""
        starts, visited = self._list_initial_values(cell), frozenset((cell,))

        def is_target(other: CellValue) -> bool:
            return other == value or (other == Marker.UNKNOWN and value != Marker.ABSENT)

        if any(map(is_target, starts)):
            return Plan()
        paths = (path for start in starts for path in self.iter_paths(cell, start, visited))
        plans = (self.list_plans(path, visited)[0] for path in paths if is_target(path[-1].target))
        return min(plans, key=Counter.total, default=None)

    def is_column(self, cell: Cell) -> bool:
        return cell.column is None or cell.column in self._slice.tables[cell.table].columns

    def run_operation(self, name: str, cell: Cell, start: CellValue) -> dict[int, set[CellValue]]:
        if (name, cell, start) not in self._runs:
            run = CellRun(self.uses[name].operation, self._slice.tables[cell.table], cell, start)
            self._runs[name, cell, start] = dict(run.results)
        return self._runs[name, cell, start]

    def _list_initial_values(self, cell: Cell) -> list[CellValue]:
        table = self._slice.tables[cell.table]
        present: list[CellValue] = [Marker.UNKNOWN]
        if cell.column in table.initial_values:
            present = list(map(Constant, table.initial_values[cell.column]))
        elif cell.column is not None and table.columns[cell.column].kind in ("list", "bool"):
            present = list(map(Constant, create_type_domain(table.columns[cell.column]).literals))
        absent: list[CellValue] = [Marker.ABSENT]
        return {"absent": absent, "present": present, "any": absent + present}[table.initial]

    def _list_edges(self, name: str, cell: Cell, source: CellValue) -> list[Edge]:
        if not (writes := self.uses[name].list_writes(cell)):
            return []
        results = self.run_operation(name, cell, source)
        return [
            Edge(name, step.index, target)
            for step in writes
            for target in sorted(results.get(step.index, ()), key=repr)
            if target != source or (target == Marker.UNKNOWN and cell.column in get_updates(step))
        ]

    def list_stored_values(self, cell: Cell) -> list[CellValue]:
        """Return the values that the checked operation can leave in `cell`."""
        sources = self._list_initial_values(cell)
        sources += (edge.target for s in sources[:] for *_, edge in self.iter_paths(cell, s))
        edges = (e for s in dict.fromkeys(sources) for e in self._list_edges(self._name, cell, s))
        return list(dict.fromkeys(edge.target for edge in edges))

    def iter_paths(
        self, cell: Cell, start: CellValue, visited: frozenset[Cell] | None = None
    ) -> Iterator[tuple[Edge, ...]]:
        """Yield a shortest path from `start` that ends with each edge, shortest first.

        With `visited`, use only edges that the other cells can enable.
        """
        paths: dict[CellValue, tuple[Edge, ...]] = {start: ()}
        sources, seen_edges = [start], set()
        for source in sources:
            for name in reversed(self.uses):
                for edge in self._list_edges(name, cell, source):
                    if visited is not None and not self._list_enablers(edge, visited):
                        continue
                    if edge not in seen_edges:
                        seen_edges.add(edge)
                        yield (*paths[source], edge)
                    if edge.target not in paths:
                        paths[edge.target] = (*paths[source], edge)
                        sources.append(edge.target)

    def list_plans(self, path: tuple[Edge, ...], visited: frozenset[Cell]) -> list[Plan]:
        """Return the plan with the fewest enabling inputs, and that with the most."""
        fewest, most = (Counter(edge.operation for edge in path) for _ in range(2))
        for edge in path:
            enablers = self._list_enablers(edge, visited)
            fewest, most = fewest | enablers[0], most | enablers[-1]
        return [fewest, most]

    def _list_enablers(self, edge: Edge, visited: frozenset[Cell]) -> list[Plan]:
        """Like `list_plans`, for the other cells that `edge` tests, or empty if it is dead."""
        key = (edge.operation, edge.step_index, visited)
        if key not in self._enablers:
            cells = (
                self.uses[edge.operation].tested_cells
                if len(visited) <= _MAX_ENABLING_DEPTH
                else []
            )
            fewest, most = Plan(), Plan()
            self._enablers[key] = []
            for cell in cells:
                if cell not in visited and self.is_column(cell):
                    if not (plans := self._plan_cell(edge, cell, visited | {cell})):
                        return []
                    fewest, most = fewest | plans[0], most | plans[-1]
            self._enablers[key] = [fewest, most]
        return self._enablers[key]

    def _plan_cell(self, edge: Edge, cell: Cell, visited: frozenset[Cell]) -> list[Plan]:
        """Return the inputs that give `cell` a value with which `edge` can be performed.

        The first plan is from the most favorable start. The last is from a value that the checked
        operation has stored, which matters if both name the same row.
        """

        def is_enabling(value: CellValue) -> bool:
            return edge.step_index in self.run_operation(edge.operation, cell, value)

        def find_plans(start: CellValue) -> list[Plan]:
            if is_enabling(start) or cell.table in self._slice.foreign_written_tables:
                return [Plan()]
            paths = (p for p in self.iter_paths(cell, start, visited) if is_enabling(p[-1].target))
            return next((self.list_plans(path, visited) for path in paths), [])

        initial = self._list_initial_values(cell)
        has_write = bool(self.uses[self._name].list_writes(cell))
        stored = self.list_stored_values(cell) if has_write else []
        from_stored = [plan for value in stored for plan in find_plans(value)]
        from_initial = (
            [Plan()]
            if any(map(is_enabling, initial))
            else [plan for value in initial for plan in find_plans(value)]
        )
        if not (plans := from_initial + from_stored):
            return []
        return [min(plans, key=Counter.total), max(from_stored or plans, key=Counter.total)]
