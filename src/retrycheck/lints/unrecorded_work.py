"""Cancellations that undo work only if its row exists, which the reply to that work inserts."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import EXISTENCE, is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.lints.chains import Chains, Invocation, InvocationWrite
from retrycheck.lints.effects import admits_claims, is_irreversible, map_claims
from retrycheck.lints.handoffs import list_writers
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Insert, Step, get_step_target
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_unrecorded_work(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    contenders = {n for table in footprint.written_tables for n in list_writers(profile, table)}
    for contender in sorted(contenders - {name}) if footprint.sends else ():
        other = profile.footprints[contender]
        for table in sorted(other.tested_tables - other.written_tables - footprint.written_tables):
            for reply in list_writers(profile, table):
                is_informed = profile.footprints[reply].tested_tables & other.written_tables
                is_informed &= profile.get_data_flow(reply).deciding_tables
                if not is_informed and not profile.footprints[reply].is_request:
                    yield from _check_reply(chains, name, contender, reply, table)


def _check_reply(
    chains: Chains, name: str, contender: str, reply: str, table: str
) -> Iterator[Hazard]:
    changes = [write for write in chains.list_writes(contender) if _skips_undo(write, table)]
    path = frozenset(chains.return_paths.collect_operations(name, reply) if changes else ())
    first = chains.get_first_invocation(name)
    for send in filter(is_send, first.analysis.flow.steps if path else ()):
        invocations = chains.list_invocations(first, [send], path, False)
        has_work = any(
            invocation.is_summarized or is_irreversible(chains.relations, invocation, step)
            for invocation in invocations
            for step in invocation.analysis.flow.steps
        )
        writes = (
            w
            for invocation in invocations
            if invocation.name == reply
            for w in invocation.iter_writes()
        )
        for record in (w for w in writes if isinstance(w.step, Insert) and w.step.table == table):
            if has_work and any(_can_intervene(first, send, record, change) for change in changes):
                reason = (
                    f"{reply} records its work in {table} only later. In between, {contender} "
                    f"finds no row there, and does not undo that work. Let {reply} read the row "
                    f"that {contender} changes, with `for_update`, and undo the work itself."
                )
                yield Hazard(name, "repeats_test", get_step_target(send), reason)


def _skips_undo(change: InvocationWrite, table: str) -> bool:
    """Tell whether `change` stores a status without a row of `table`, which other work needs."""
    invocation = change.invocation
    row = change.write.cell._replace(table=invocation.qualify_table(table), column=EXISTENCE)

    def needs_row(step: Step) -> bool:
        return not invocation.get_condition(step).admits_value(row, Constant(False))

    return (
        bool(change.cell.column and change.value)
        and not needs_row(change.step)
        and any(
            is_marked_as_work(step) and needs_row(step) for step in invocation.analysis.flow.steps
        )
    )


def _can_intervene(
    first: Invocation, send: Step, record: InvocationWrite, change: InvocationWrite
) -> bool:
    cell = change.cell._replace(key=record.cell.key)
    is_stored = (cell.table, cell.column) in map_claims(first, send, cell)
    return is_stored and admits_claims(first, send, cell, change)
