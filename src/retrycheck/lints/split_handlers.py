"""Subscribers of one message that divide its work by a cell, which each of them reads itself."""

from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import Cell, can_overlap
from retrycheck.lints.chains import Chains
from retrycheck.lints.effects import is_irreversible
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.status_conflicts import admits_status
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Read, Step, get_step_target
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_split_handlers(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    topic = profile.service.operations[name].topic
    peers = [each for each in profile.subscribers.get(topic or "", ()) if each != name]
    for work, cell, values in _iter_choices(chains, profile, name) if peers else ():
        for peer in peers:
            for _, other_cell, others in _iter_choices(chains, profile, peer):
                is_split = other_cell == cell and values.isdisjoint(others)
                if is_split and (writer := _find_switch(chains, profile, cell, values, others)):
                    reason = (
                        f"It and {peer} each read {cell.table}.{cell.column} to decide which of "
                        f"them handles a message. If {writer} changes that in between, both do "
                        "their work, or neither. Decide once, in one operation or in a row under "
                        "the identity. If the two are unrelated, mark one `read` `bookkeeping`."
                    )
                    yield Hazard(name, "repeats_test", get_step_target(work), reason)


def _iter_choices(
    chains: Chains, profile: ServiceProfile, name: str
) -> Iterator[tuple[Step, Cell, set[Constant]]]:
    """Yield irreversible work with a cell that is only read, and the values that admit it."""
    footprint = profile.footprints[name]
    tables = footprint.tested_tables - footprint.written_tables
    for work in footprint.steps if tables else ():
        invocation = chains.get_first_invocation(name)
        flow = invocation.analysis.flow
        is_work = is_irreversible(chains.relations, invocation, work)
        for use in sorted(flow.collect_uses(flow.list_conditions(work))) if is_work else ():
            read = flow.steps[use.step_index]
            if isinstance(read, Read) and read.table in tables and not read.bookkeeping:
                cell = invocation.analysis.create_cell(read, use.member)
                values = {
                    v
                    for v in _list_values(profile, cell)
                    if admits_status(invocation, work, cell, v)
                }
                if values and None not in cell.key:
                    yield work, cell, values


def _list_values(profile: ServiceProfile, cell: Cell) -> list[Constant]:
    table = cell.table.partition(".")[2]
    return list(
        map(Constant, profile.list_column_values(table, cell.column) if cell.column else ())
    )


def _find_switch(
    chains: Chains, profile: ServiceProfile, cell: Cell, first: set[Constant], second: set[Constant]
) -> str | None:
    """Return an operation that can replace a value of one of the two sets by one of the other."""
    for name in list_writers(profile, cell.table):
        for change in (
            write for write in chains.list_writes(name) if can_overlap(write.cell, cell)
        ):
            if any(
                change.value in (None, *new)
                and any(
                    admits_status(change.invocation, change.step, change.write.cell, v) for v in old
                )
                for old, new in ((first, second), (second, first))
            ):
                return name
    return None
