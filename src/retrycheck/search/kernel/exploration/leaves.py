"""Search one leaf: all valuations of a list of inputs that agree with one trail.

A leaf takes these searches in turn: a baseline, if the goal has one, and a main search for each of
its components; and, unless those were independent and show no violation, the same two for all
inputs together.

For idempotency, a pooled search first takes only the totals of the baseline's serial executions.
Fewer totals can only add violations, so the rest are needed only after one. If the pooled search of
a composed slice has failed, a violation is likely, so the exact one starts with fewer faults.
"""

from enum import IntEnum

from retrycheck.search.kernel.accessors import has_pooled_inputs, uses_reduction
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.exploration.coverage import compute_coverage
from retrycheck.search.kernel.exploration.explorer import (
    Explorer,
    Progress,
    continue_search,
    start_search,
)
from retrycheck.search.kernel.exploration.inputs import bind_inputs
from retrycheck.search.kernel.exploration.scenarios import start_scenario
from retrycheck.search.kernel.exploration.witnessed_marks import witness_marks
from retrycheck.search.kernel.reductions.independence import (
    find_component,
    group_inputs,
    has_conflict,
)
from retrycheck.search.kernel.reductions.shared_lists import (
    SECOND_INPUT,
    has_two_entities,
    is_covered_elsewhere,
    is_shared_component,
)
from retrycheck.search.kernel.tables import Monitor, Reduction
from retrycheck.search.kernel.terms import NULL
from retrycheck.search.kernel.words import fill_words
from retrycheck.search.native.primitives import Abort, abort, add_wrapping, compiled, entry_point
from retrycheck.search.native.records import Record, Vector

# Starting a leaf takes about as long as this many expansions.
_START_COST = 50


class Extent(IntEnum):
    """How far `run_leaf` goes."""

    VERDICT = 0
    BASELINE = 1  # Stop at the start of the main search of all inputs.


class LeafRun(Record):
    """The search of the leaf that `Scenario` and `Valuation` describe.

    `remaining_inputs` are those whose components are still to be searched. `state_count` and
    `digest` cover the main searches. `step_marks` accumulates those of all leaves that have ended.
    """

    extent: Extent
    is_started: bool
    needs_groups: bool
    remaining_inputs: int
    state_count: int
    digest: int
    explorer: Explorer
    step_marks: Vector


@compiled
def _start_inputs(run: LeafRun, inputs: int) -> None:
    machine = run.explorer.expander.machine
    run.remaining_inputs &= ~inputs
    machine.scenario.has_partial_baseline = (
        machine.scenario.precision == Precision.POOLED
        and machine.model.monitor == Monitor.IDEMPOTENCY
    )
    start_search(run.explorer, inputs, machine.model.has_baseline)


@compiled
def _start_all_inputs(run: LeafRun) -> None:
    run.state_count = run.digest = 0
    run.explorer.expander.machine.scenario.is_shared = False
    _start_inputs(run, (1 << run.explorer.expander.machine.scenario.root_count) - 1)


@compiled
def _start_leaf(run: LeafRun, is_grouped: bool) -> bool:
    """Return false if other lists cover the leaf."""
    machine = run.explorer.expander.machine
    machine.valuation.is_grouped, run.needs_groups = is_grouped, False
    if not is_grouped:
        fill_words(machine.valuation.groups, len(machine.valuation.groups), 0)
    start_scenario(machine)
    run.explorer.expander.layout.field_count = 0
    run.explorer.quota -= _START_COST
    run.is_started, run.remaining_inputs = True, (1 << machine.scenario.root_count) - 1
    can_prove = run.extent == Extent.VERDICT and machine.scenario.precision != Precision.FUSED
    run.state_count = run.digest = 0
    if can_prove and is_covered_elsewhere(machine):
        machine.scenario.is_skipped = True  # Those lists decide it.
        return False
    if uses_reduction(machine, Reduction.INDEPENDENCE) and can_prove:
        machine.scenario.is_shared = is_shared_component(machine)
        run.remaining_inputs = SECOND_INPUT if has_two_entities(machine) else run.remaining_inputs
        _start_inputs(run, find_component(machine, run.remaining_inputs))
    elif run.extent == Extent.BASELINE and is_shared_component(machine):
        abort(Abort.SHARED_LISTS)
    else:
        _start_all_inputs(run)
    return True


@compiled
def _start_next_search(run: LeafRun, is_violated: bool) -> bool:
    """Go on after a search has ended. Return whether the leaf needs another."""
    explorer, machine = run.explorer, run.explorer.expander.machine
    scenario = machine.scenario
    if scenario.has_contended_key:
        scenario.delays_calls = True
        return _start_leaf(run, machine.valuation.is_grouped)
    if scenario.bound_arisen != NULL or not scenario.are_inputs_related:
        bind_inputs(machine, NULL)
    if is_violated and scenario.has_partial_baseline:
        scenario.has_partial_baseline = False
        start_search(explorer, scenario.active_roots, True)
        return True
    if scenario.is_baseline and machine.model.monitor == Monitor.RECOVERABILITY:
        monitored_inputs = scenario.active_roots & scenario.monitored_inputs
        scenario.is_skipped = monitored_inputs & ~scenario.returning_inputs != 0
    if scenario.is_component:
        # Most patterns of equal keys among several inputs divide into independent groups.
        can_group = not machine.valuation.is_grouped and scenario.root_count > 2
        run.needs_groups = run.needs_groups or has_conflict(machine, scenario.active_roots)
        if is_violated or scenario.is_skipped or (run.needs_groups and not can_group):
            _start_all_inputs(run)
            return True
    if scenario.is_baseline:
        start_search(explorer, scenario.active_roots, False)
        return True
    state_count, digest = compute_coverage(machine, explorer.expander.layout, explorer.table)
    run.state_count += state_count
    run.digest = add_wrapping(run.digest, digest)
    if run.remaining_inputs != 0:
        _start_inputs(run, find_component(machine, run.remaining_inputs))
        return True
    if scenario.is_component and run.needs_groups:
        if group_inputs(machine):
            _start_leaf(run, True)
        else:
            _start_all_inputs(run)
        return True
    return False


@entry_point
def run_leaf(run: LeafRun) -> int:
    """Return a `Progress`. After `PAUSED`, the next call continues."""
    machine = run.explorer.expander.machine
    scenario = machine.scenario
    if not run.is_started:
        scenario.delays_calls = False
        is_deepened = uses_reduction(machine, Reduction.POOLS) and run.extent == Extent.VERDICT
        is_deepened &= machine.model.is_composed and scenario.precision == Precision.EXACT
        scenario.withheld_fault_count = scenario.fault_limit * is_deepened
        if not _start_leaf(run, False):
            return Progress.COMPLETE
    while run.extent != Extent.BASELINE or scenario.is_baseline:
        progress = continue_search(run.explorer)
        if progress == Progress.PAUSED:
            return progress
        if not _start_next_search(run, progress == Progress.VIOLATED):
            is_violated = progress == Progress.VIOLATED
            if scenario.withheld_fault_count > 0 and not is_violated:
                scenario.withheld_fault_count -= 1
                _start_leaf(run, False)
                continue
            is_superset = scenario.precision <= Precision.RELAXED
            if is_superset if is_violated else scenario.precision == Precision.FUSED:
                abort(Abort.IMPRECISE)
            if not is_violated and is_shared_component(machine) and not scenario.is_shared:
                abort(Abort.SHARED_LISTS)
            if has_pooled_inputs(machine):
                witness_marks(run.explorer, run.step_marks)
            for step in range(len(run.step_marks)):
                run.step_marks[step] |= scenario.step_marks[step]
            return progress
    return Progress.COMPLETE
