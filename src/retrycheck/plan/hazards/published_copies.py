"""Copies that a subscriber stores from messages, although those can arrive in another order.

See "Copies that diverge" in docs/dependencies.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Publish, Read, Step, Write
from retrycheck.plan.footprints import Channel
from retrycheck.plan.hazards.cell_accesses import Cell, can_share_row
from retrycheck.plan.hazards.chains import Chains, Stage, StageWrite
from retrycheck.plan.hazards.delivery_order import check_delivery_order
from retrycheck.plan.hazards.effects import admits_claims
from retrycheck.plan.hazards.exclusions import CriticalSection, check_section
from retrycheck.plan.hazards.handoffs import list_writers
from retrycheck.plan.hazards.projections import iter_sent_cells
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.profiles import ServiceProfile


class _Source(NamedTuple):
    """`publish` sends the value that `write`, of the same `stage`, stores in `cell`."""

    stage: Stage
    publish: Publish
    write: Write
    cell: Cell


def iter_reordered_copies(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a subscriber that stores a cell of its publisher without testing any column."""
    footprint, operation = profile.footprints[name], profile.service.operations[name]
    if not (operation.topic and footprint.valued_tables) or "ordering" in operation.requirements:
        return
    for copy in filter(_is_copy, chains.list_writes(name)):
        writers = (profile.footprints[each] for each in list_writers(profile, copy.step.table))
        is_read_model = all(writer.input_channel.is_topic for writer in writers)
        if is_read_model and not any(cell.column for cell in copy.write.tested):
            for source in _iter_sources(chains, copy):
                reason = (
                    f"It overwrites {copy.cell.table}.{copy.cell.column} with what "
                    f"{source.stage.name} has stored in {source.cell.table}, so an older value "
                    "stays if its message arrives last. Send a version of that row, and let the "
                    "write ignore an older one."
                )
                hazard = Hazard(name, "repeats_test", copy.step.table, reason)
                yield check_delivery_order(chains.relations, operation, copy.cell.key, hazard)


def _is_copy(write: StageWrite) -> bool:
    identity = write.stage.analysis.operation.input.identity
    return (
        isinstance(write.write.value, InputField)
        and not write.step.bookkeeping
        and None not in write.cell.key
        and can_share_row(identity, write.write.cell, write.write.cell)
    )


def _iter_sources(chains: Chains, copy: StageWrite) -> Iterator[_Source]:
    relations = chains.relations
    channel = Channel(copy.stage.analysis.operation.topic or "", is_topic=True)
    assert isinstance(copy.write.value, InputField)
    stages = (chains.get_first_stage(each.operation) for each in relations.feeders.get(channel, ()))
    publishes = [
        (stage, step)
        for stage in stages
        for step in stage.analysis.flow.steps
        if isinstance(step, Publish) and step.topic == channel.name
    ]
    for stage, publish in publishes:
        parts = (part for part in copy.cell.key if isinstance(part, InputField))
        key = {stage.analysis.flow.resolve_value(publish.values[part.name]) for part in parts}
        for source in _iter_stored_cells(chains, stage, publish, copy.write.value.name):
            if set(source.cell.key) == key and (len(publishes) > 1 or _can_repeat(chains, source)):
                yield source


def _can_repeat(chains: Chains, source: _Source) -> bool:
    """Tell whether a second input of the operation can write the cell of `source` again."""
    stage, publish, _, cell = source
    writes = (each for each in chains.list_writes(stage.name) if each.cell == cell)
    operation = stage.analysis.operation
    return bool(operation.poll) or (
        can_share_row(operation.input.identity, cell, cell)
        and any(admits_claims(stage, publish, cell, write) for write in writes)
    )


def _iter_stored_cells(
    chains: Chains, stage: Stage, publish: Publish, field: str
) -> Iterator[_Source]:
    cells = {cell for _, cell in iter_sent_cells(stage.analysis, publish, publish.values[field])}
    for _, step, _, cell in chains.list_writes(stage.name):
        if cell in cells and cell.column and stage.analysis.flow.can_both_run(step, publish):
            yield _Source(stage, publish, step, cell)


def iter_unraised_versions(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """Find a published value whose write does not raise the version by which a copy orders it."""
    footprint = profile.footprints[name]
    for publish in footprint.steps if footprint.written_tables & footprint.tested_tables else ():
        if not isinstance(publish, Publish) or publish.bookkeeping:
            continue
        stage = chains.get_first_stage(name)
        analysis = stage.analysis
        for version, value in publish.values.items():
            uses = analysis.flow.collect_uses([value])
            if len(uses) != 1 or not isinstance(read := analysis.flow.steps[min(uses)[0]], Read):
                continue
            counter = analysis.create_cell(read, min(uses).member)
            raises = [w for w in chains.list_writes(name) if w.cell == counter]
            for field in publish.values:
                for source in _iter_stored_cells(chains, stage, publish, field):
                    if not any(
                        _commits_with(source, each.step) for each in raises
                    ) and _orders_copy(chains, source, field, version):
                        yield _create_version_hazard(chains, source, counter, raises)


def _commits_with(source: _Source, step: Step) -> bool:
    flow = source.stage.analysis.flow
    return step is source.write or (
        flow.share_transaction(step, source.write) and flow.can_both_run(step, source.write)
    )


def _orders_copy(chains: Chains, source: _Source, field: str, version: str) -> bool:
    """Tell whether a subscriber stores both fields, and only after a test of the stored version."""
    for stage in chains.list_stages(source.stage, [source.publish], frozenset(), True):
        writes = [each.write for each in stage.iter_writes()]
        versions = {write.cell for write in writes if write.value == InputField(version)}
        if any(w.value == InputField(field) and versions & (w.tested - w.compared) for w in writes):
            return True
    return False


def _create_version_hazard(
    chains: Chains, source: _Source, counter: Cell, raises: list[StageWrite]
) -> Hazard:
    stage, publish, write, cell = source
    reason = (
        f"It changes {cell.table}.{cell.column} without raising {counter.table}.{counter.column} "
        "in that transaction, so a subscriber that compares that version can keep another value. "
        "Raise the version in the statement that changes the value."
    )
    for each in raises:
        if stage.analysis.flow.can_both_run(each.step, write):
            section = CriticalSection(stage.analysis, each.step, counter, write)
            changes = [each.write]
            return check_section(
                chains.relations, section, stage.name, changes, reason, publish.topic
            )
    return Hazard(stage.name, "repeats_test", publish.topic, reason)
