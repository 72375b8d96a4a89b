"""Estimates how many inputs a violation from the rows of later times needs."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache

from msgspec.structs import replace

from retrycheck.model.expressions import Binary, BindingMember, Constant, Expression, RowColumn
from retrycheck.model.steps import Insert, Write, iter_steps
from retrycheck.schema.traces import SampleValue, Scenario, Symbol, Trace
from retrycheck.semantics.bounds.cell_plans import CellPlanner, Plan
from retrycheck.semantics.bounds.cell_runs import Cell, CellValue, Marker
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.bounds.domain_types import create_type_domain
from retrycheck.slices.slices import Slice

_Row = dict[str, SampleValue] | None


def count_needed_inputs(slice_: Slice, trace: Trace, is_violation: Callable[[Trace], bool]) -> int:
    """Count the inputs of `trace`, and those that produce its rows from the declared ones.

    The rows of one table need their own inputs, and one input can write several tables.
    """
    estimator = _Estimator(slice_, is_violation)
    for index in range(len(_list_rows(trace.scenario))):
        trace = estimator.simplify_row(trace, index)
    table_plans = defaultdict[str, Plan](Plan)
    for table, row in _list_rows(trace.scenario):
        table_plans[table] += estimator.plan_row(table, row)
    plan = Plan()
    for table_plan in table_plans.values():
        plan |= table_plan
    pollers = {
        operation.name
        for operation in (slice_.operation, *slice_.peers)
        if operation.poll is not None
    }
    return len(trace.scenario.inputs) + sum(plan[name] for name in plan.keys() - pollers)


class _Estimator:
    def __init__(self, slice_: Slice, is_violation: Callable[[Trace], bool]) -> None:
        self._is_violation = is_violation
        self._slice = slice_
        self._find_plan = cache(CellPlanner(slice_).find_plan)

    def plan_row(self, table: str, row: _Row) -> Plan:
        """No input is counted for a value that none stores, or that one outside the slice may."""
        plan = Plan()
        if table not in self._slice.foreign_written_tables:
            for cell, value in _iter_cell_values(table, row):
                plan |= self._find_plan(cell, value) or Plan()
                plan |= self._plan_increments(cell, value)
        return plan

    def _plan_increments(self, cell: Cell, value: CellValue) -> Plan:
        """Count the inputs that take a counter to `value`, if each adds only a literal."""
        table, column = self._slice.tables[cell.table], cell.column or ""
        if not (isinstance(value, Constant) and type(value.value) is int):
            return Plan()
        if table.initial != "absent" and column not in table.initial_values:
            return Plan()
        starts, increments = list(table.initial_values.get(column, ())), list[tuple[int, str]]()
        for name, stored in _iter_stored_values(self._slice, cell):
            match stored:
                case Constant(literal):
                    starts.append(literal)
                case Binary("+" | "-", RowColumn() | BindingMember(), Constant(int(amount))):
                    increments.append((abs(amount), name))
                case _:
                    return Plan()
        distances = [abs(value.value - start) for start in starts if isinstance(start, int)]
        amount, name = max(increments, default=(0, ""))
        return Plan({name: math.ceil(min(distances) / amount)}) if amount and distances else Plan()

    def simplify_row(self, trace: Trace, index: int) -> Trace:
        """Replace the row with `index` by rows that need fewer inputs, while the trace violates."""
        table, row = _list_rows(trace.scenario)[index]
        input_count = self.plan_row(table, row).total()
        for other in self._iter_similar_rows(table, row):
            if self.plan_row(table, other).total() < input_count:
                candidate = Trace(_replace_row(trace.scenario, index, other), trace.actions)
                if self._is_violation(candidate):
                    return self.simplify_row(candidate, index)
        return trace

    def _iter_similar_rows(self, table: str, row: _Row) -> Iterator[_Row]:
        if row is not None:
            yield None
            for column, type_ in self._slice.tables[table].columns.items():
                literals = create_type_domain(type_).literals
                if type_.kind == "int":
                    starts = self._slice.tables[table].initial_values.get(column, (0,))
                    numbers = (start for start in starts if isinstance(start, int))
                    literals += tuple(n + offset for n in numbers for offset in (0, 1, -1, 2, -2))
                yield from (row | {column: literal} for literal in literals)


def _iter_stored_values(slice_: Slice, cell: Cell) -> Iterator[tuple[str, Expression]]:
    for operation in (slice_.operation, *slice_.peers):
        for step in iter_steps(operation.steps):
            if isinstance(step, Write) and step.table == cell.table:
                for row in (step.values if isinstance(step, Insert) else {}, get_updates(step)):
                    yield from ((operation.name, v) for n, v in row.items() if n == cell.column)


def _iter_cell_values(table: str, row: _Row) -> Iterator[tuple[Cell, CellValue]]:
    yield Cell(table, None), Marker.ABSENT if row is None else Marker.UNKNOWN
    for column, value in (row or {}).items():
        yield Cell(table, column), Marker.UNKNOWN if isinstance(value, Symbol) else Constant(value)


def _list_rows(scenario: Scenario) -> list[tuple[str, _Row]]:
    return [
        *((row.table, row.row) for row in scenario.keyed_rows),
        *scenario.initial_rows.items(),
    ]


def _replace_row(scenario: Scenario, index: int, row: _Row) -> Scenario:
    """`index` is a position in `_list_rows(scenario)`."""
    if index >= len(scenario.keyed_rows):
        table, _ = _list_rows(scenario)[index]
        return replace(scenario, initial_rows=scenario.initial_rows | {table: row})
    keyed_rows = list(scenario.keyed_rows)
    keyed_rows[index] = replace(keyed_rows[index], row=row)
    return replace(scenario, keyed_rows=tuple(keyed_rows))
