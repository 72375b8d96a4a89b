"""Estimates how many inputs a violation from the rows of later times needs."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache

from msgspec.structs import replace

from retrycheck.analysis.footprints import Column
from retrycheck.checker.counter_distances import plan_increments
from retrycheck.model.expressions import Constant
from retrycheck.schema.traces import SampleValue, Scenario, Symbol, Trace
from retrycheck.semantics.bounds.cell_plans import CellPlanner, Plan
from retrycheck.semantics.bounds.cell_runs import Cell, CellValue, Marker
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
                if cell.column and isinstance(value, Constant) and type(value.value) is int:
                    plan |= plan_increments(self._slice, Column(table, cell.column), value.value)
        return plan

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
