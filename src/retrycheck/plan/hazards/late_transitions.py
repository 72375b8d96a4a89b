"""Calls between the test of a status and its change, while another operation can end that status.

See "A late transition" in docs/dependencies.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Call, Read, Update, Write
from retrycheck.plan.continuations import collect_polled_columns
from retrycheck.plan.data_flows import is_marked_as_work
from retrycheck.plan.hazards.cell_accesses import can_overlap
from retrycheck.plan.hazards.chains import Chains, Stage, StageWrite
from retrycheck.plan.hazards.handoffs import list_writers
from retrycheck.plan.hazards.missed_writes import find_conditional_steps
from retrycheck.plan.profiles import ServiceProfile


class LateTransition(NamedTuple):
    """`call` depends on the cell that `transition` sets later, and that `change` can set first.

    `read` has tested the cell, or is `None` if the selection of a poller has.
    """

    read: Read | None
    call: Call
    transition: StageWrite
    change: StageWrite


def iter_late_transitions(
    chains: Chains, profile: ServiceProfile, name: str
) -> Iterator[LateTransition]:
    steps, externals = profile.footprints[name].steps, chains.relations.externals
    compensated = {index for step in steps for index in getattr(step, "compensates", ())}
    for call in steps:
        if (
            not isinstance(call, Call)
            or call.calls_operation
            or call.bookkeeping
            or call.index in compensated
            or externals[call.target].idempotency not in ("none", "by_key")
            or not _precedes_update(profile, name, call)
        ):
            continue
        stage, writes = chains.get_first_stage(name), chains.list_writes(name)
        for transition in (each for each in writes if _ends_test(stage, call, each)):
            own = [each for each in writes if each.cell == transition.cell]
            if _is_claimed(stage, call, transition) or _has_miss_handler(stage, transition.step):
                continue
            for rival in list_writers(profile, transition.cell.table):
                if rival != name and call.target not in profile.footprints[rival].externals:
                    for change in chains.list_writes(rival):
                        is_other_status = change.value not in (None, *(e.value for e in own))
                        if is_other_status and _are_exclusive(profile, call, transition, change):
                            read = _find_read(stage, call, transition)
                            yield LateTransition(read, call, transition, change)


def _precedes_update(profile: ServiceProfile, name: str, call: Call) -> bool:
    """Tell whether an update after `call` stores a literal in a column that `call` depends on."""
    flow, operation = profile.get_data_flow(name), profile.service.operations[name]
    columns = {
        column
        for step in flow.steps[call.index :]
        if isinstance(step, Update)
        for column, value in step.assignments.items()
        if isinstance(flow.resolve_binding(value), Constant)
    }
    uses = flow.collect_uses(flow.list_conditions(call) if columns else ())
    polled = collect_polled_columns(operation) if operation.poll else ()
    return not columns.isdisjoint([*polled, *(use.member for use in uses)])


def _ends_test(stage: Stage, call: Call, write: StageWrite) -> bool:
    """Tell whether `write` follows `call`, and stores a literal with which `call` does not run.

    A search finds the race of a write that tests nothing after the call, since that overwrites.
    """
    analysis = stage.analysis
    return (
        write.step.index > call.index
        and bool(write.step.where or analysis.collect_guards(write.step, call.index)[0])
        and bool(write.cell.column)
        and write.value is not None
        and analysis.flow.can_both_run(call, write.step)
        and not stage.get_condition(call).admits_value(write.write.cell, write.value)
    )


def _is_claimed(stage: Stage, call: Call, transition: StageWrite) -> bool:
    """Tell whether the attempt can write the row of `transition` before `call`."""
    return any(
        each.step.index < call.index
        and (each.cell.table, each.cell.key) == (transition.cell.table, transition.cell.key)
        and stage.analysis.flow.can_both_run(each.step, call)
        for each in stage.iter_writes()
    )


def _has_miss_handler(stage: Stage, write: Write) -> bool:
    """Tell whether work, which can undo the call, runs only if `write` misses."""
    indexes = find_conditional_steps(stage.analysis.operation.steps, write, is_matched=False)
    return any(is_marked_as_work(stage.analysis.flow.steps[index]) for index in indexes)


def _are_exclusive(
    profile: ServiceProfile, call: Call, transition: StageWrite, change: StageWrite
) -> bool:
    """Tell whether one status admits both `call` and `change`, and each write stops the other."""
    if not can_overlap(transition.cell, change.cell):
        return False
    assert transition.value is not None and change.value is not None
    own, other = transition.stage.get_condition(call), change.stage.get_condition(change.step)
    cell, other_cell = transition.write.cell, change.write.cell
    literals = profile.service.tables[transition.step.table].columns[cell.column].literals
    return (
        not own.admits_value(cell, change.value)
        and not other.admits_value(other_cell, transition.value)
        and any(
            own.admits_value(cell, value) and other.admits_value(other_cell, value)
            for value in map(Constant, literals)
        )
    )


def _find_read(stage: Stage, call: Call, transition: StageWrite) -> Read | None:
    analysis = stage.analysis
    uses = sorted(analysis.collect_deciding_uses(call), reverse=True)
    steps = (
        analysis.flow.steps[use.step_index]
        for use in uses
        if transition.write.cell in analysis.list_cells(use)
    )
    return next((step for step in steps if isinstance(step, Read)), None)
