"""The columns that an early input can use before another input has set them.

A column is *unset* if its row is absent, or it is `null`, or it holds a literal from an insert or a
value that `initial` admits. A `read` with `bookkeeping` says that an open initial value will do.
Using one is no violation if the input handles being early, or if a step does work only in the early
order.
"""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import AccessAnalysis, Cell
from retrycheck.analysis.data_flows import EXISTENCE, get_data_flow
from retrycheck.analysis.footprints import compute_footprint
from retrycheck.model.expressions import Constant, RowColumn, iter_nodes
from retrycheck.model.steps import Delete, Insert, Read, Write, get_expressions, iter_steps
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.execution.providers import list_working_steps
from retrycheck.semantics.properties.early_inputs import list_overtaken_writes
from retrycheck.semantics.properties.partial_paths import NULL, simplify_expression
from retrycheck.slices.slices import Slice


class UnsetColumn(NamedTuple):
    """The other input's step `write_index` sets `column`, which the own step `work_index` uses.

    `column` is unset if its row is absent, or if it holds one of `placeholders`. With `is_status`,
    that step assigns a literal, and the work reports the column, rightly unless it is `null`.
    """

    work_index: int
    write_index: int
    column: str
    placeholders: tuple[Constant, ...] | None
    is_status: bool


def map_unset_columns(slice_: Slice) -> dict[str, list[UnsetColumn]]:
    """Return the candidates for each operation whose input the checked input can overtake."""
    tables = compute_footprint(slice_.operation).accessed_tables
    writes = [
        (other, write)
        for other in (slice_.operation, *slice_.peers)
        if other.name not in slice_.continuations
        if not tables.isdisjoint(compute_footprint(other).written_tables)
        for write in list_overtaken_writes(slice_, other)
        if write.table in tables and not isinstance(write, Delete)
    ]
    if not writes:
        return {}
    analysis = AccessAnalysis(slice_.operation, get_data_flow(slice_.operation), slice_.tables, {})
    reads = (step for step in analysis.flow.steps if isinstance(step, Read))
    marked_tables = {read.table for read in reads if read.bookkeeping}
    candidates: dict[str, list[UnsetColumn]] = {}
    for work_index, cells in _iter_used_cells(slice_, analysis):
        work = analysis.flow.steps[work_index]
        sent = analysis.collect_cells(get_expressions(work))
        tested = analysis.collect_guards(work)[0] | analysis.collect_tests(work)[0]
        for other, write in writes:
            if other is slice_.operation and write.index == work_index:
                continue
            table = analysis.create_cell(write, EXISTENCE).table
            inserted = (EXISTENCE, *write.values) if isinstance(write, Insert) else ()
            used = {cell.column for cell in cells if cell.table == table}
            for column in sorted(used.intersection((*inserted, *get_updates(write)))):
                is_input = any(cell.column == column for cell in sent | tested)
                is_input &= write.table not in marked_tables
                placeholders = _list_placeholders(slice_, write, column, is_input)
                value = simplify_expression(other, get_updates(write).get(column, NULL), {})
                is_status = isinstance(value, Constant) and any(e.column == column for e in sent)
                candidate = UnsetColumn(work_index, write.index, column, placeholders, is_status)
                candidates.setdefault(other.name, []).append(candidate)
    return candidates


def _iter_used_cells(slice_: Slice, analysis: AccessAnalysis) -> Iterator[tuple[int, set[Cell]]]:
    """Yield the index of each working step, and the cells that it uses or sets to a literal."""
    for step in list_working_steps(slice_, slice_.operation):
        cells = analysis.collect_cells(get_expressions(step)) | analysis.collect_guards(step)[0]
        if isinstance(step, Write):
            nodes = iter_nodes(get_expressions(step))
            cells |= {analysis.create_cell(step, n.name) for n in nodes if isinstance(n, RowColumn)}
            resets = (name for name, v in get_updates(step).items() if isinstance(v, Constant))
            cells.update(analysis.create_cell(step, name) for name in resets)
        yield step.index, cells


def _list_placeholders(
    slice_: Slice, write: Write, column: str, is_input: bool
) -> tuple[Constant, ...] | None:
    """Return `null` and the literals with which a row starts, if `write` can replace them.

    Return `None` if a row can start with any value, and the work tests or sends it: `is_input`.
    """
    table = slice_.tables[write.table]
    if column not in get_updates(write):
        return ()
    if is_input and table.initial != "absent" and column not in table.initial_values:
        return None
    declared = map(Constant, table.initial_values.get(column, ()))
    inserted = (
        simplify_expression(operation, step.values.get(column, NULL), {})
        for operation in (slice_.operation, *slice_.peers)
        for step in iter_steps(operation.steps)
        if isinstance(step, Insert) and step.table == write.table
        if column not in get_updates(step)
    )
    literals = (expression for expression in inserted if isinstance(expression, Constant))
    return tuple(dict.fromkeys((NULL, *declared, *literals)))
