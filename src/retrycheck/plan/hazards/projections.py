"""Writes that store what a read returned in another cell of the same entity, as a cache does.

Two such attempts can commit in the opposite order of their reads. That takes a third input, which
changes the source between the reads, so no search of two inputs sees it.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.model.declarations import External
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import (
    Call,
    If,
    PrefixRead,
    Read,
    Step,
    Transaction,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.plan.data_flows import EXISTENCE, is_marked_as_work
from retrycheck.plan.footprints import Footprint, get_key
from retrycheck.plan.hazards.cell_accesses import (
    AccessAnalysis,
    Cell,
    CellWrite,
    get_assignments,
    order_write,
)


class Projection(NamedTuple):
    """`work` makes `write`, which overwrites a cell according to `cell` as `reader` returned it.

    The table of `cell` has no service if it is an external.
    """

    reader: Step
    cell: Cell
    work: Write | Call
    write: CellWrite


def can_project(footprint: Footprint) -> bool:
    """Tell whether a read precedes a write that overwrites a cell, or a call of an operation."""
    reads = (s for s in footprint.steps if isinstance(s, Read | PrefixRead | Call) and s.binding)
    start = next((read.index for read in reads), len(footprint.steps))
    return bool(footprint.callees) or any(
        isinstance(step, Write) and get_assignments(step) for step in footprint.steps[start:]
    )


def iter_projections(
    analysis: AccessAnalysis, externals: Mapping[str, External]
) -> Iterator[Projection]:
    """A condition counts if its branches store different literals in one cell."""
    flow = analysis.flow
    works = [s for s in flow.steps if isinstance(s, Write | Call) and is_marked_as_work(s)]
    for work in works:
        values = get_assignments(work) if isinstance(work, Write) else work.values
        uses = flow.collect_uses(values.values())
        has_literal = any(isinstance(value, Constant) for value in values.values())
        alternatives = [
            other
            for other in works
            if has_literal
            and other is not work
            and isinstance(other, Write)
            and isinstance(work, Write)
            if (other.table, other.key) == (work.table, work.key)
            if not flow.can_both_run(other, work) and get_assignments(other) != values
        ]
        deciding = flow.collect_uses(
            branch.condition
            for branch in (flow.list_dependencies(work) if alternatives else ())
            if isinstance(branch, If)
            and any(_is_within(work, branch) != _is_within(each, branch) for each in alternatives)
        )
        for use in sorted(uses | deciding):
            reader = flow.steps[use.step_index]
            cells = analysis.list_cells(use) or _list_answers(
                analysis, reader, use.member, externals
            )
            if isinstance(work, Write):
                row = analysis.create_cell(work, EXISTENCE)
                cells = [cell for cell in cells if _is_same_entity(cell, row)]
            if not cells or _is_isolated(analysis, reader, work):
                continue
            for write in sorted(analysis.iter_writes(work, reader.index + 1), key=order_write):
                value = values.get(write.cell.column)
                is_stored = (
                    write.value is None and use in uses
                    if isinstance(work, Call)
                    else value is not None and use in flow.collect_uses([value])
                )
                is_chosen = use in deciding and _has_other_literal(analysis, write, alternatives)
                if (is_stored or is_chosen) and _is_unguarded(write):
                    for cell in cells:
                        is_source = cell.column or is_chosen or isinstance(reader, PrefixRead)
                        is_same = _is_same_entity(cell, write.cell) and (
                            None not in cell.key or _has_same_key(analysis, reader, work)
                        )
                        if is_source and is_same and cell != write.cell:
                            yield Projection(reader, cell, work, write)


def _is_within(step: Step, branch: If) -> bool:
    return any(each is step for each in iter_steps(branch.then_steps))


def _list_answers(
    analysis: AccessAnalysis, reader: Step, member: str, externals: Mapping[str, External]
) -> list[Cell]:
    """Return a cell that stands for the answer of a `read_only` external, keyed by the question."""
    is_question = isinstance(reader, Call) and not reader.calls_operation and not reader.bookkeeping
    if not is_question or externals[get_step_target(reader)].idempotency != "read_only":
        return []
    key = tuple(map(analysis.flow.resolve_value, get_expressions(reader)))
    return [Cell(get_step_target(reader), key, member)] if key else []


def _has_same_key(analysis: AccessAnalysis, reader: Step, work: Step) -> bool:
    """Compare keys that come from rows. No other check can tell whether a lock has such a key."""
    keys = [set(map(analysis.flow.resolve_binding, get_key(step))) for step in (reader, work)]
    is_locked = any(None in lock.key for lock in analysis.collect_locks(reader, work))
    return bool(keys[0]) and keys[0] == keys[1] and not is_locked


def _is_same_entity(source: Cell, target: Cell) -> bool:
    parts = ({p for p in cell.key if not isinstance(p, Constant)} for cell in (source, target))
    return next(parts) == next(parts)


def _is_unguarded(write: CellWrite) -> bool:
    """A test of a column of the written row is taken for a guard against an older version."""
    is_tested = any(cell.column and cell.table == write.cell.table for cell in write.tested)
    return write.kind == "set" and not is_tested


def _has_other_literal(analysis: AccessAnalysis, write: CellWrite, others: list[Write]) -> bool:
    return isinstance(write.value, Constant) and any(
        (other.cell.column == EXISTENCE and other.kind == "set")
        or (other.cell == write.cell and other.value != write.value)
        for step in others
        for other in analysis.iter_writes(step)
    )


def _is_isolated(analysis: AccessAnalysis, reader: Step, work: Write | Call) -> bool:
    """Tell whether one transaction has both steps, and makes a rival wait or abort.

    A snapshot aborts it. It waits for a write that has matched the source or the target before.
    """
    if isinstance(work, Call) or not isinstance(reader, Read | PrefixRead) or reader.lagging:
        return False
    for transaction in (step for step in analysis.flow.steps if isinstance(step, Transaction)):
        steps = list(iter_steps(transaction.steps))
        if steps and steps[0].index <= reader.index and work.index <= steps[-1].index:
            rows = {(reader.table, get_key(reader)), (work.table, work.key)}
            return transaction.isolation in ("snapshot", "serializable") or any(
                isinstance(step, Write)
                and step.index < reader.index
                and (step.table, step.key) in rows
                and analysis.flow.depends_on(work, step)
                for step in steps
            )
    return False
