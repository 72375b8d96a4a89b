"""Fields that reach the work of another operation through a row which the next input overwrites.

The value counts if it goes to an external that does not overwrite, or is the only value from a read
in a message or in the increment of another operation.
"""

from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import (
    CellWrite,
    can_share_row,
    collect_sources,
    get_assignments,
)
from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.analysis.footprints import Channel
from retrycheck.lints.call_cycles import list_transitive_callees
from retrycheck.lints.chains import Chains, Invocation, is_handoff
from retrycheck.lints.effects import get_deduplication_key
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.unmonitored_reads import is_only_source, iter_sends
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Read, Step, get_expressions, get_step_target
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relays
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.edits import mark_step
from retrycheck.slices.values import Hazard


def iter_shared_arguments(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a field that is stored without a test, and that a callee or a job then reads."""
    footprint = profile.footprints[name]
    if not (footprint.callees or footprint.valued_tables):
        return
    first = chains.get_first_invocation(name)
    identity = first.analysis.operation.input.identity
    for step in filter(is_marked_as_work, footprint.steps):
        for write in first.preconditions.get_writes(step):
            if (
                isinstance(write.value, InputField)
                and None not in write.cell.key
                and can_share_row(identity, write.cell, write.cell)
                and not any(cell.column and cell.table == write.cell.table for cell in write.tested)
            ):
                yield from _check_write(chains, first, step, write)


def _check_write(
    chains: Chains, first: Invocation, step: Step, write: CellWrite
) -> Iterator[Hazard]:
    """A job is meant to see the newest text, such as an address, so there only amounts count."""
    analysis, cell, relations = first.analysis, write.cell, chains.relations
    assert isinstance(write.value, InputField)
    is_amount = analysis.operation.input.fields[write.value.name].kind == "int"
    followed = set(list_transitive_callees(relations, first.name)[:-1])
    owner = relations.profiles[get_service_name(cell.table)]
    for reader, footprint in owner.footprints.items() if is_amount else ():
        has_table = cell.table.partition(".")[2] in footprint.tested_tables
        if has_table and cell.column in footprint.field_uses.columns and reader != first.name:
            followed |= chains.return_paths.collect_operations(first.name, reader)
            callers = relations.upstream_operations.get(Channel(reader, is_topic=False), ())
            followed.update((reader, *(caller.operation for caller in callers)))
            for channel in (footprint.input_channel, *(caller.input_channel for caller in callers)):
                followed.update(list_relays(relations, channel))
    for handoff in filter(is_handoff, analysis.flow.steps if followed else ()):
        if not analysis.flow.can_both_run(step, handoff):
            continue
        for invocation in chains.list_invocations(first, [handoff], frozenset(followed), False):
            is_later = is_amount if invocation.is_deferred else handoff.index > step.index
            if not is_later or invocation.is_optional or invocation.name == first.name:
                continue
            for read, work in _iter_dependent_work(chains, invocation, write):
                reason = (
                    f"It stores {write.value.name} in {cell.table}.{cell.column}, where "
                    f"{invocation.name} reads it for {get_step_target(work)} when it can hold the "
                    "value of another input. Send the field itself, or keep it in a row under the "
                    "identity."
                )
                if invocation.is_deferred:
                    hazard = Hazard(first.name, "repeats_test", get_step_target(handoff), reason)
                else:
                    own = write._replace(locks=frozenset(analysis.collect_locks(step)))
                    section = CriticalSection(analysis, step, cell, handoff)
                    hazard = check_section(relations, section, first.name, [own], reason)
                if isinstance(read, Read):
                    hazard = hazard.advise_edit(
                        mark_step(invocation.name, read, "the newest value is meant")
                    )
                yield hazard


def _iter_dependent_work(
    chains: Chains, invocation: Invocation, write: CellWrite
) -> Iterator[tuple[Step, Step]]:
    """Yield the increments by the cell of `write`, and the sends of it that each input makes.

    Each follows the step that reads the cell.
    """
    analysis, flow, cell = invocation.analysis, invocation.analysis.flow, write.cell
    row_fields = {part.name for part in cell.key if isinstance(part, InputField)}
    for use in sorted(flow.collect_uses(e for step in flow.steps for e in get_expressions(step))):
        is_marked = isinstance(read := flow.steps[use.step_index], Read) and read.bookkeeping
        if is_marked or cell not in map(invocation.translate_cell, analysis.list_cells(use)):
            continue
        for send in filter(invocation.can_run, iter_sends(chains, flow, use)):
            key = get_deduplication_key(chains.relations, send)
            if not key or not invocation.collect_origins(key) <= row_fields:
                yield read, send
        for each in invocation.iter_writes():
            if each.write.kind == "increment" and not each.step.bookkeeping:
                sources = collect_sources(flow, [get_assignments(each.step)[each.cell.column]])
                yield from [(read, each.step)] * is_only_source(flow, use, sources)
