"""Calls that only a `read` of a status guards, while a rival relies on having stopped them."""

from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import can_overlap
from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.lints.chains import Chains, StageWrite
from retrycheck.lints.effects import is_irreversible
from retrycheck.lints.exclusions import CriticalSection, check_section
from retrycheck.lints.handoffs import list_writers
from retrycheck.lints.status_conflicts import admits_status
from retrycheck.model.steps import Call, Lookup, Read, TableStatement
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_unclaimed_calls(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    for call in footprint.steps if footprint.externals and footprint.tested_tables else ():
        stage = chains.get_first_stage(name)
        if not (isinstance(call, Call) and is_irreversible(chains.relations, stage, call)):
            continue
        flow = stage.analysis.flow
        for use in sorted(flow.collect_uses(flow.list_conditions(call))):
            read = flow.steps[use.step_index]
            if (
                not isinstance(read, Read)
                or read.bookkeeping
                or any(
                    isinstance(step, TableStatement) and step.table == read.table and step.binding
                    for step in flow.steps[read.index + 1 :]
                )
            ):
                continue
            cell = stage.analysis.create_cell(read, use.member)
            rivals = (each for each in list_writers(profile, read.table) if each != name)
            for change in (each for rival in rivals for each in chains.list_writes(rival)):
                if (
                    can_overlap(change.cell, cell)
                    and not admits_status(stage, call, cell, change.value)
                    and _relies_on_stop(change, read, call)
                ):
                    rival = change.stage.name
                    reason = (
                        f"It calls {call.target} after a read of {cell.table} that can miss the "
                        f"change by {rival}, whose work then takes that call to be stopped. Claim "
                        "the row with a conditional write before the call, or read the primary "
                        "again after the call and undo it."
                    )
                    section = CriticalSection(stage.analysis, read, cell, call)
                    yield check_section(chains.relations, section, rival, [change.write], reason)


def _relies_on_stop(change: StageWrite, read: Read, call: Call) -> bool:
    """Tell whether work depends on a `lookup` of `call`, or on `change` if `read` can lag."""
    flow = change.stage.analysis.flow
    lookups = (s for s in flow.steps if isinstance(s, Lookup) and s.target == call.target)
    return any(
        is_marked_as_work(step) and flow.depends_on(step, source)
        for source in (*lookups, *[change.step] * read.lagging)
        for step in flow.steps
    )
