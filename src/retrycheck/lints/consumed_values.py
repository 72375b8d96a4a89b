"""Values that one operation reads for an input, and that another advances or resets for it."""

import functools
from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import (
    Cell,
    CellWrite,
    can_overlap,
    can_share_row,
    get_assignments,
)
from retrycheck.analysis.data_flows import DataFlow, Use, is_marked_as_work, memoize_by_step
from retrycheck.analysis.footprints import Channel, is_send
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite, is_handoff
from retrycheck.lints.effects import get_deduplication_key, is_irreversible
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.reread_amounts import can_change_later
from retrycheck.lints.version_guards import is_increment
from retrycheck.model.expressions import Binary, Constant, Expression, InputField
from retrycheck.model.steps import (
    Call,
    Insert,
    Read,
    Step,
    Write,
    get_expressions,
    get_step_target,
)
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import add_relays
from retrycheck.relations.views import register_projection
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


def iter_allocated_numbers(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find work that has the value of a counter, which its input advances in another operation."""
    footprint = profile.footprints[name]
    has_reader = any(
        footprint.valued_tables & (each.tested_tables - each.written_tables)
        for each in profile.footprints.values()
    )
    if not (footprint.callees or has_reader):
        return
    first = chains.get_first_invocation(name)
    list_advances = functools.cache(functools.partial(_map_advanced_cells, chains, name))
    list_numbered_work = functools.cache(
        lambda cell: list(_iter_numbered_work(chains, first, cell))
    )
    list_readers = functools.cache(functools.partial(_collect_later_readers, chains))
    for step in filter(is_marked_as_work, footprint.steps):
        for write in first.preconditions.get_writes(step):
            cell = write.cell
            if _can_advance(first, write) and any(
                can_overlap(each, cell) for each in list_advances().get(cell.table, ())
            ):
                yield from _check_own_reads(chains, first, step, write, list_numbered_work(cell))
                readers = list_readers(cell.table, cell.column)
                yield from _check_later_reads(chains, first, step, cell, readers)


def _can_advance(first: Invocation, write: CellWrite) -> bool:
    """Tell whether `write` computes a shared cell, and compares none."""
    cell = write.cell
    if not cell.column or write.value is not None or None in cell.key:
        return False
    if any(each.table == cell.table for each in write.compared):
        return False
    return can_share_row(first.analysis.operation.input.identity, cell, cell)


def _map_advanced_cells(chains: Chains, name: str) -> dict[str, list[Cell]]:
    """Return by table the cells that `name` or a callee generates, or raises by a literal."""
    cells: dict[str, list[Cell]] = {}
    for callee in list_transitive_callees(chains.relations, name):
        for write in (each for each in chains.list_writes(callee) if each.cell.column):
            flow = write.invocation.analysis.flow
            values = [get_assignments(write.step)[write.cell.column]]
            if not (write.value or flow.collect_fields(values) or flow.collect_uses(values)):
                cells.setdefault(write.cell.table, []).append(write.cell)
    return cells


def _describe_allocation(cell: Cell, work: Step) -> str:
    return (
        f"Its input advances {cell.table}.{cell.column} in one operation, and reads it for "
        f"{get_step_target(work)} in another, so two inputs can get the same value. Read it in "
        "the transaction that advances it, and pass that value on. If the newest value is "
        "meant, mark that `read` `bookkeeping`."
    )


def _check_own_reads(
    chains: Chains, first: Invocation, step: Step, write: CellWrite, uses: list[tuple[Step, Step]]
) -> Iterator[Hazard]:
    """A search judges the pairs of a read and a write in which neither step is a call."""
    analysis, cell = first.analysis, write.cell
    for reader, work in uses:
        is_remote = reader is not step and Call in (type(reader), type(step))
        if is_remote and analysis.flow.can_both_run(step, work):
            start, end = sorted((reader, step), key=lambda each: each.index)
            section = CriticalSection(analysis, start, cell, end)
            reason, target = _describe_allocation(cell, work), get_step_target(work)
            yield check_section(chains.relations, section, first.name, [write], reason, target)


def _collect_later_readers(chains: Chains, qualified_table: str, column: str) -> frozenset[str]:
    """Return the operations that read that column, themselves or by a query, and their relays."""
    relations, (service, _, table) = chains.relations, qualified_table.partition(".")
    readers = set[str]()
    for name, footprint in relations.profiles[service].footprints.items():
        is_reader = table in footprint.tested_tables - footprint.written_tables
        if is_reader and column in footprint.field_uses.columns:
            callers = relations.upstream_operations.get(Channel(name, is_topic=False), ())
            readers.update(
                [caller.operation for caller in callers] if footprint.is_request else [name]
            )
    return frozenset(add_relays(relations, readers))


def _check_later_reads(
    chains: Chains, first: Invocation, step: Step, cell: Cell, readers: frozenset[str]
) -> Iterator[Hazard]:
    """Find a subscriber or a poller among `readers` that reads `cell`."""
    flow = first.analysis.flow
    for handoff in filter(is_handoff, flow.steps if readers else ()):
        can_follow = flow.can_both_run(step, handoff)
        invocations = (
            chains.list_invocations(first, [handoff], readers, False) if can_follow else ()
        )
        for invocation in invocations:
            is_later = invocation.is_deferred and not invocation.is_optional
            for _, work in _iter_numbered_work(chains, invocation, cell) if is_later else ():
                reason = _describe_allocation(cell, work)
                yield Hazard(first.name, "repeats_test", get_step_target(handoff), reason)


def _iter_numbered_work(
    chains: Chains, invocation: Invocation, cell: Cell
) -> Iterator[tuple[Step, Step]]:
    pairs = iter_number_uses(chains, invocation, cell)
    return (pair for pair in pairs if not _is_marked_read(chains, pair[0], cell))


def iter_number_uses(
    chains: Chains, invocation: Invocation, cell: Cell
) -> Iterator[tuple[Step, Step]]:
    """Yield each read of `cell` with the work that has its value, or needs it to be one number."""
    analysis, flow = invocation.analysis, invocation.analysis.flow
    for work in filter(is_marked_as_work, flow.steps):
        for use in _list_number_uses(flow, work):
            reader, cells = flow.steps[use.step_index], analysis.list_cells(use)
            if cell in map(invocation.translate_cell, cells) and _is_work_of_input(
                chains, invocation, work, cell
            ):
                yield reader, work


@memoize_by_step
def _list_number_uses(flow: DataFlow, work: Step) -> list[Use]:
    tests = filter(_is_number_test, flow.iter_nodes(flow.list_conditions(work)))
    return sorted(flow.collect_uses([*get_expressions(work), *tests]))


def _is_number_test(node: Expression) -> bool:
    return (
        isinstance(node, Binary)
        and node.operator in ("==", "!=")
        and any(type(e) is Constant and type(e.value) is int for e in (node.left, node.right))
    )


def _is_work_of_input(chains: Chains, invocation: Invocation, step: Step, cell: Cell) -> bool:
    """Tell whether `step` does lasting work, other than a mirror of the row of `cell`."""
    is_lasting = (
        isinstance(step, Insert)
        or is_send(step)
        or is_irreversible(chains.relations, invocation, step)
    )
    if not (is_lasting and is_marked_as_work(step) and invocation.can_run(step)):
        return False
    key = get_deduplication_key(chains.relations, step)
    row_fields = {part.name for part in cell.key if isinstance(part, InputField)}
    is_computed = bool(invocation.analysis.flow.collect_uses(key))
    return not key or is_computed or not invocation.collect_origins(key) <= row_fields


def _is_marked_read(chains: Chains, reader: Step, cell: Cell) -> bool:
    """Tell whether `reader` gets `cell` only from reads that are `bookkeeping`."""
    steps = [reader]
    if isinstance(reader, Call) and reader.calls_operation:
        callees = map(
            chains.get_first_invocation, list_transitive_callees(chains.relations, reader.target)
        )
        steps = [step for callee in callees for step in callee.analysis.flow.steps]
    table = cell.table.partition(".")[2]
    return all(step.bookkeeping for step in steps if isinstance(step, Read) and step.table == table)


def iter_late_resets(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a total that is paid or reported, and then set to a literal by another operation."""
    callees = list_transitive_callees(chains.relations, name)
    owners = {chains.relations.profiles[get_service_name(each)] for each in callees}
    columns = set[tuple[str, str]]().union(*map(_get_reset_totals, owners))
    for invocation in map(chains.get_first_invocation, callees if columns else ()):
        for work, reader, cell in _iter_copied_totals(chains, invocation, columns):
            owner = chains.relations.profiles[get_service_name(cell.table)]
            writes = [
                w for each in list_writers(owner, cell.table) for w in chains.list_writes(each)
            ]
            writes = [write for write in writes if can_overlap(write.cell, cell)]
            adders = (
                write
                for write in writes
                if write.sign
                and can_change_later(invocation.analysis, write.invocation.analysis, cell)
            )
            resets = [
                write
                for write in filter(_is_blind_reset, writes)
                if isinstance(reader, Call) or write.invocation.name != invocation.name
            ]
            if resets and (adder := next(adders, None)):
                first = chains.get_first_invocation(name)
                for reset in resets:
                    yield from _check_reset(chains, first, invocation, work, reader, reset, adder)


@register_projection
def _get_reset_totals(profile: ServiceProfile) -> set[tuple[str, str]]:
    """Return the qualified tables and columns that some write increments, and another resets."""
    assignments = [
        ((f"{profile.service.name}.{step.table}", column), profile.get_data_flow(name), value)
        for name, footprint in profile.footprints.items()
        for step in footprint.steps
        if isinstance(step, Write)
        for column, value in get_assignments(step).items()
    ]
    totals = {cell for cell, flow, value in assignments if is_increment(flow, cell[1], value)}
    return {
        cell
        for cell, flow, value in assignments
        if cell in totals and isinstance(flow.resolve_value(value), Constant)
    }


def _iter_copied_totals(
    chains: Chains, invocation: Invocation, columns: set[tuple[str, str]]
) -> Iterator[tuple[Step, Step, Cell]]:
    """Yield the work that stores or sends one of `columns`, with the step that has read it."""
    for work in filter(is_marked_as_work, invocation.analysis.flow.steps):
        for reader, cell in invocation.analysis.iter_copied_cells(work):
            is_total = (cell.table, cell.column) in columns and isinstance(reader, Read | Call)
            if is_total and not _is_marked_read(chains, reader, cell):
                yield work, reader, cell


def _is_blind_reset(write: InvocationWrite) -> bool:
    tested = write.write.tested
    return (
        isinstance(write.write.value, Constant)
        and not write.step.bookkeeping
        and write.cell not in tested
        and not any(cell.table == write.cell.table for cell in write.write.compared)
    )


def _check_reset(
    chains: Chains,
    first: Invocation,
    invocation: Invocation,
    work: Step,
    reader: Step,
    reset: InvocationWrite,
    adder: InvocationWrite,
) -> Iterator[Hazard]:
    """`reset` counts if the input leads to it, or if its operation uses the table of `work`."""
    analysis, relations, cell = first.analysis, chains.relations, reset.cell
    name = reset.invocation.name
    reason = (
        f"It uses {cell.table}.{cell.column} for {get_step_target(work)}, and {name} resets that "
        f"later, which erases what {adder.invocation.name} adds in between. Reset it in the "
        "transaction that reads it, or subtract the amount that was read."
    )

    def leads_to(step: Step, operation: str) -> bool:
        is_call = isinstance(step, Call) and step.calls_operation
        return is_call and operation in list_transitive_callees(relations, get_step_target(step))

    steps = analysis.flow.steps
    start = (
        reader
        if invocation.name == first.name
        else next(s for s in steps if leads_to(s, invocation.name))
    )
    for end in steps[start.index + 1 :]:
        if (end is reset.step or leads_to(end, name)) and analysis.flow.can_both_run(start, end):
            for write in first.preconditions.get_writes(end):
                if can_overlap(write.cell, cell):
                    section = CriticalSection(analysis, start, write.cell, end)
                    yield check_section(
                        relations, section, adder.invocation.name, [adder.write], reason
                    )
    owner = relations.profiles[get_service_name(name)]
    is_reader = (
        isinstance(work, Write)
        and invocation.name in owner.footprints
        and invocation.qualify_table(work.table) != cell.table
        and work.table in owner.footprints[name].accessed_tables
    )
    is_later = name not in list_transitive_callees(relations, first.name)
    if (
        invocation.name == first.name
        and is_later
        and (is_reader or name in chains.return_paths.collect_operations(first.name, name))
    ):
        yield Hazard(first.name, "repeats_test", get_step_target(work), reason)
