"""Cancellations that undo work only if its row exists, which the reply to that work inserts."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import EXISTENCE, is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.lints.chains import Chains, Stage, StageWrite
from retrycheck.lints.effects import admits_claims, is_irreversible, map_claims
from retrycheck.lints.handoffs import list_writers
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Insert, Step, get_step_target
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_unrecorded_work(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    rivals = {n for table in footprint.written_tables for n in list_writers(profile, table)}
    for rival in sorted(rivals - {name}) if footprint.sends else ():
        other = profile.footprints[rival]
        for table in sorted(other.tested_tables - other.written_tables - footprint.written_tables):
            for reply in list_writers(profile, table):
                is_informed = profile.footprints[reply].tested_tables & other.written_tables
                if not is_informed and not profile.footprints[reply].is_request:
                    yield from _check_reply(chains, name, rival, reply, table)


def _check_reply(chains: Chains, name: str, rival: str, reply: str, table: str) -> Iterator[Hazard]:
    changes = [each for each in chains.list_writes(rival) if _skips_undo(each, table)]
    path = frozenset(chains.return_paths.collect_operations(name, reply) if changes else ())
    first = chains.get_first_stage(name)
    for send in filter(is_send, first.analysis.flow.steps if path else ()):
        stages = chains.list_stages(first, [send], path, False)
        has_work = any(
            stage.is_summarized or is_irreversible(chains.relations, stage, step)
            for stage in stages
            for step in stage.analysis.flow.steps
        )
        writes = (w for stage in stages if stage.name == reply for w in stage.iter_writes())
        for record in (w for w in writes if isinstance(w.step, Insert) and w.step.table == table):
            if has_work and any(_can_intervene(first, send, record, each) for each in changes):
                reason = (
                    f"{reply} records its work in {table} only later. In between, {rival} finds no "
                    f"row there, and does not undo that work. Let {reply} read the row that "
                    f"{rival} changes, with `for_update`, and undo the work itself."
                )
                yield Hazard(name, "repeats_test", get_step_target(send), reason)


def _skips_undo(change: StageWrite, table: str) -> bool:
    """Tell whether `change` stores a status without a row of `table`, which other work needs."""
    stage = change.stage
    row = change.write.cell._replace(table=stage.qualify_table(table), column=EXISTENCE)

    def needs_row(step: Step) -> bool:
        return not stage.get_condition(step).admits_value(row, Constant(False))

    return (
        bool(change.cell.column and change.value)
        and not needs_row(change.step)
        and any(is_marked_as_work(step) and needs_row(step) for step in stage.analysis.flow.steps)
    )


def _can_intervene(first: Stage, send: Step, record: StageWrite, change: StageWrite) -> bool:
    cell = change.cell._replace(key=record.cell.key)
    is_stored = (cell.table, cell.column) in map_claims(first, send, cell)
    return is_stored and admits_claims(first, send, cell, change)
