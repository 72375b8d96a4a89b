"""The entry points of a partitioned search, whose workers share dictionaries that do not grow."""

from retrycheck.search.kernel.accessors import is_relaxed
from retrycheck.search.kernel.exploration.coverage import compute_coverage
from retrycheck.search.kernel.exploration.explorer import Explorer, start_search
from retrycheck.search.kernel.exploration.layout import (
    Layout,
    describe_budgets,
    repack_states,
    widen_layout,
)
from retrycheck.search.kernel.exploration.leaves import LeafRun
from retrycheck.search.kernel.exploration.saturation import saturate_dictionaries
from retrycheck.search.kernel.exploration.scenarios import start_scenario
from retrycheck.search.kernel.exploration.state_table import StateTable
from retrycheck.search.kernel.exploration.successors import NO_ROOM, VIOLATION, expand_state
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.native.primitives import Abort, abort, entry_point, get_pointer, get_slice
from retrycheck.search.native.records import Record, Vector

EXPANDED = 0
NEW_CODE = -3


class ExpansionRequest(Record):
    """The kernel sets the counts. `revision` is that of the shared dictionaries."""

    revision: int
    expanded_count: int
    successor_count: int
    explorer: Explorer
    states: Vector
    successors: Vector
    parent_indexes: Vector


class SaturationRequest(Record):
    quiet_step_count: int
    explorer: Explorer


class CoverageRequest(Record):
    """The kernel sets `state_count`."""

    state_count: int
    machine: Machine
    layout: Layout
    table: StateTable


@entry_point
def expand_frontier(request: ExpansionRequest) -> int:
    """Expand a prefix of `states`, and return why the next state was not expanded."""
    expander = request.explorer.expander
    word_count, count, result = expander.layout.word_count, 0, EXPANDED
    request.expanded_count = 0
    for index in range(len(request.states) // word_count):
        start = count * word_count
        output = get_slice(request.successors, start, len(request.successors) - start)
        result = expand_state(expander, get_pointer(request.states, index * word_count), output)
        if result != VIOLATION and expander.machine.dictionary.revision != request.revision:
            result = NEW_CODE
        if result == VIOLATION and is_relaxed(expander.machine):
            abort(Abort.IMPRECISE)
        if result in (VIOLATION, NO_ROOM, NEW_CODE):
            break
        for item in range(count, count + result):
            request.parent_indexes[item] = index
        count += result
        request.expanded_count = index + 1
    request.successor_count = count
    return min(result, EXPANDED)


@entry_point
def extend_dictionaries(request: SaturationRequest) -> int:
    """Saturate from the current state, and fit a tight layout to the result."""
    explorer = request.explorer
    machine, layout = explorer.expander.machine, explorer.expander.layout
    saturate_dictionaries(explorer.expander, explorer.walker, request.quiet_step_count)
    explorer.table.count = 0
    if layout.is_tight:
        widen_layout(machine, layout, explorer.table)
    else:
        layout.is_tight = True
        repack_states(machine, layout, explorer.table)
    return 0


@entry_point
def digest_states(request: CoverageRequest) -> int:
    state_count, digest = compute_coverage(request.machine, request.layout, request.table)
    request.state_count = state_count
    return digest


@entry_point
def open_scenario(run: LeafRun) -> int:
    """Start the main search of all inputs of the leaf, without its baseline."""
    machine = run.explorer.expander.machine
    start_scenario(machine)
    start_search(run.explorer, (1 << machine.scenario.root_count) - 1, False)
    return 0


@entry_point
def describe_layout(explorer: Explorer) -> int:
    describe_budgets(explorer.expander.machine, explorer.expander.layout, explorer.table)
    return 0
