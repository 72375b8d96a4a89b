"""Copies that two operations maintain."""

from collections.abc import Iterator
from itertools import product

from retrycheck.analysis.cell_accesses import (
    CellWrite,
    can_overlap,
    can_share_row,
    get_assignments,
)
from retrycheck.lints.chains import Chains, InvocationWrite
from retrycheck.lints.effects import admits_claims
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Call, Delete, Insert, PrefixRead, get_expressions
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.edits import mark_step
from retrycheck.slices.values import Hazard


def iter_crossed_copies(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    has_source = (
        footprint.callees or footprint.externals or PrefixRead in map(type, footprint.steps)
    )
    for write in chains.list_writes(name) if has_source and footprint.written_tables else ():
        contenders = [each for each in list_writers(profile, write.step.table) if each != name]
        if contenders and not write.step.bookkeeping:
            others = [each for contender in contenders for each in chains.list_writes(contender)]
            yield from _iter_literal_copies(chains, write, others)
            yield from _iter_provider_copies(chains, write, others)
            yield from _iter_recounts(chains, profile, write, others)


def _iter_called_copies(write: InvocationWrite) -> Iterator[tuple[Call, CellWrite]]:
    """Yield each literal that a callee stores without a test, under the key of `write`."""
    invocation = write.invocation
    for call in invocation.analysis.flow.steps if write.cell.column and write.value else ():
        if isinstance(call, Call) and invocation.analysis.flow.can_both_run(call, write.step):
            for copy in () if call.bookkeeping else invocation.preconditions.get_writes(call):
                if (
                    isinstance(copy.value, Constant)
                    and None not in copy.cell.key
                    and set(copy.cell.key) == set(write.cell.key)
                    and not any(c.column and c.table == copy.cell.table for c in copy.tested)
                ):
                    yield call, copy


def _iter_literal_copies(
    chains: Chains, write: InvocationWrite, others: list[InvocationWrite]
) -> Iterator[Hazard]:
    for (call, copy), change in product(_iter_called_copies(write), others):
        if (
            can_overlap(change.cell, write.cell)
            and change.value != write.value
            and admits_claims(write.invocation, call, write.cell, change)
            and any(
                can_overlap(other.cell, copy.cell) and other.value != copy.value
                for _, other in _iter_called_copies(change)
            )
        ):
            contender = change.invocation.name
            reason = (
                f"It and {contender} each set {write.cell.table}.{write.cell.column} and "
                f"{copy.cell.table}.{copy.cell.column}, and can reach the two in opposite orders. "
                "Send a version with the call, and let the callee ignore an older one."
            )
            section = CriticalSection(write.invocation.analysis, write.step, write.cell, call)
            yield check_section(chains.relations, section, contender, [change.write], reason)


def _iter_provider_copies(
    chains: Chains, write: InvocationWrite, others: list[InvocationWrite]
) -> Iterator[Hazard]:
    """Find a stored answer of an external that can follow an event that replaces or deletes it."""
    analysis, step, externals = write.invocation.analysis, write.step, chains.relations.externals
    flow, is_shared = (
        analysis.flow,
        can_share_row(analysis.operation.input.identity, write.cell, write.cell),
    )
    for column, value in (getattr(step, "values", {}) | get_assignments(step)).items():
        for query in (flow.steps[use.step_index] for use in sorted(flow.collect_uses([value]))):
            if not isinstance(query, Call) or query.calls_operation or query.bookkeeping:
                continue
            is_question = externals[query.target].idempotency == "read_only"
            if not (is_question and flow.can_name_one_entity(get_expressions(query), step.key)):
                continue
            for change in others:
                is_deletion = (
                    is_shared and isinstance(change.step, Delete) and isinstance(step, Insert)
                )
                is_replacement = (
                    change.cell.column == column == write.cell.column
                    and isinstance(change.write.value, InputField)
                    and change.write.columns.isdisjoint(
                        c.column for c in write.write.tested if c.column
                    )
                )
                if change.invocation.analysis.operation.topic and (is_deletion or is_replacement):
                    contender = change.invocation.name
                    reason = (
                        f"It stores in {write.cell.table} what {query.target} has answered. If "
                        f"{contender} handles a change in between, the old value stays. Let that "
                        "operation set a column, such as a version, which this write tests."
                    )
                    section = CriticalSection(analysis, query, write.cell, step)
                    hazard = check_section(
                        chains.relations, section, contender, [change.write], reason
                    )
                    condition = "its message does not mean that the answer has changed"
                    yield hazard.advise_edit(mark_step(write.invocation.name, query, condition))


def _iter_recounts(
    chains: Chains, profile: ServiceProfile, write: InvocationWrite, others: list[InvocationWrite]
) -> Iterator[Hazard]:
    """Find a total that is computed anew from rows whose increments of it are still in flight."""
    flow, value = write.invocation.analysis.flow, get_assignments(write.step).get(write.cell.column)
    uses = flow.collect_uses([value] if value and write.is_overwrite else [])
    reads = (flow.steps[use.step_index] for use in sorted(uses))
    for read, change in product((step for step in reads if isinstance(step, PrefixRead)), others):
        contender = change.invocation.name
        if (
            can_overlap(change.cell, write.cell)
            and change.is_increment
            and any(
                chains.return_paths.collect_operations(writer, contender)
                for writer in list_writers(profile, read.table)
                if read.table not in profile.footprints[contender].written_tables
            )
        ):
            reason = (
                f"It computes {write.cell.table}.{write.cell.column} anew from {read.table}, and "
                f"{contender} can then add a row that is already counted. Increment in the "
                "transaction that writes the row, or compute the total in both operations."
            )
            yield Hazard(write.invocation.name, "repeats_test", write.step.table, reason)
