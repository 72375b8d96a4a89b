"""Replies and timers that act on a row whose value has changed since they were requested.

See "Outdated replies" in docs/dependencies.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.steps import Call, Publish, Update, get_step_target
from retrycheck.plan.footprints import is_send
from retrycheck.plan.hazards.cell_accesses import Cell, can_overlap, can_share_row
from retrycheck.plan.hazards.chains import Chains, Stage, StageWrite
from retrycheck.plan.hazards.effects import admits_claims
from retrycheck.plan.hazards.handoffs import list_writers
from retrycheck.plan.hazards.projections import iter_sent_cells
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name


class _SentCell(NamedTuple):
    """`send`, a step of `first`, has the value of `cell` in `field`."""

    first: Stage
    send: Publish | Call
    field: str
    cell: Cell


def iter_outdated_replies(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    for send in filter(is_send, footprint.steps if footprint.valued_tables else ()):
        first = chains.get_first_stage(name)
        tables = set(map(first.qualify_table, footprint.valued_tables))
        cells = {
            cell: field
            for field, value in send.values.items()
            for _, cell in iter_sent_cells(first.analysis, send, value)
            if cell.column and None not in cell.key and cell.table in tables
        }
        for cell, field in cells.items():
            if reason := next(
                _iter_reasons(chains, profile, _SentCell(first, send, field, cell)), None
            ):
                yield Hazard(name, "repeats_test", get_step_target(send), reason)


def _iter_reasons(chains: Chains, profile: ServiceProfile, sent: _SentCell) -> Iterator[str]:
    first, send, _, cell = sent
    writes = [w for name in list_writers(profile, cell.table) for w in chains.list_writes(name)]
    changes = [
        write
        for write in writes
        if can_overlap(write.cell, cell)
        and admits_claims(first, send, cell, write)
        and (
            write.stage.name != first.name
            or can_share_row(first.analysis.operation.input.identity, cell, write.cell)
        )
    ]
    for mark in writes:
        if mark.stage.name != first.name and _is_unchecked_mark(mark, cell):
            change = next((each for each in changes if _outdates_mark(each, mark)), None)
            if change and _is_reply(chains, sent, mark):
                yield (
                    f"It sends {cell.table}.{cell.column}, and {change.stage.name} can change that "
                    f"before {mark.stage.name} sets {mark.cell.column} for the old value. Pass the "
                    "value or a version on, and compare it in the `where` of that write."
                )


def _is_unchecked_mark(write: StageWrite, cell: Cell) -> bool:
    """Tell whether `write` stores a literal in the table of `cell`, for whatever value that has."""
    condition = write.stage.get_condition(write.step)
    tested = {each for each in write.write.tested if each.table == cell.table and each.column}
    return (
        isinstance(write.step, Update)
        and not write.step.bookkeeping
        and write.cell.table == cell.table
        and write.value is not None
        and all(
            each not in write.write.compared and any(condition.iter_literals(each))
            for each in tested
        )
    )


def _outdates_mark(change: StageWrite, mark: StageWrite) -> bool:
    """Tell whether `change` resets the column of `mark`, stops at its value, or releases it too."""
    if change.stage.name == mark.stage.name or mark.value is None:
        return False
    if change.cell.column == mark.cell.column:
        return change.value == mark.value
    cell = change.write.cell._replace(column=mark.cell.column)
    writes = change.stage.preconditions.get_writes(change.step)
    return any(each.cell == cell and each.value != mark.value for each in writes) or not (
        change.stage.get_condition(change.step).admits_value(cell, mark.value)
    )


def _is_reply(chains: Chains, sent: _SentCell, mark: StageWrite) -> bool:
    """Tell whether the send leads to `mark`, which clears the value or follows a use."""
    first, send, field, cell = sent
    path = frozenset(chains.return_paths.collect_operations(first.name, mark.stage.name))
    users = (
        name
        for name in path
        if mark.cell.column == cell.column
        or field in chains.relations.profiles[get_service_name(name)].footprints[name].read_fields
    )
    return chains.feeds_any(first, send, frozenset(users)) and any(
        stage.name == mark.stage.name
        and stage.is_deferred
        and stage.can_run(mark.step)
        and stage.translate_cell(mark.cell).key == cell.key
        for stage in chains.list_stages(first, [send], path, False)
    )
