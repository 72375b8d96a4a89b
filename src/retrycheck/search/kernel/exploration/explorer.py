"""The breadth-first search of one baseline, component or scenario in one process.

The log of the visited set is the queue: the entries from `next_index` on are the frontier.
"""

from enum import IntEnum

from retrycheck.search.kernel.accessors import has_pooled_inputs, is_pooled
from retrycheck.search.kernel.exploration.enabled_moves import Expander
from retrycheck.search.kernel.exploration.inputs import activate_inputs
from retrycheck.search.kernel.exploration.layout import (
    describe_budgets,
    repack_states,
    widen_layout,
)
from retrycheck.search.kernel.exploration.memo import OBSERVER, clear_memo, get_root
from retrycheck.search.kernel.exploration.pooled_search import (
    Pools,
    expand_core,
    is_pending,
    start_pools,
)
from retrycheck.search.kernel.exploration.saturation import Walker, saturate_dictionaries
from retrycheck.search.kernel.exploration.state_table import (
    MIN_INDEX_LENGTH,
    NOT_INSERTED,
    StateTable,
    get_state,
    insert_states,
    is_dominated,
    rebuild_index,
    reserve_states,
)
from retrycheck.search.kernel.exploration.successors import NO_ROOM, VIOLATION, expand_state
from retrycheck.search.kernel.tables import NONE, Monitor
from retrycheck.search.kernel.terms import NULL
from retrycheck.search.kernel.words import fill_words
from retrycheck.search.native.primitives import Abort, abort, compiled, get_pointer, get_slice
from retrycheck.search.native.records import WORD_BITS, Record, Vector

MAX_SUCCESSOR_COUNT = 4096
BATCH_LENGTH = 256
# The most that `Explorer.parent_bits` takes for each state.
PARENT_BIT_COUNT = 2
# A search that reaches this many states spends a few milliseconds on packing them tightly.
_LARGE_STATE_COUNT = 1 << 16
# A state with many successors counts as several expansions, so that a quota limits the time.
_SUCCESSORS_PER_EXPANSION = 128
_QUIET_STEP_COUNT = 20_000


class Progress(IntEnum):
    COMPLETE = 0
    VIOLATED = 1  # `Explorer.next_index` is the violating state.
    PAUSED = 2


class Explorer(Record):
    """`quota` counts down expansions. `successor_count` counts their results, duplicates too.

    The parents of the log entries ascend, so they are stored in unary: entry `i` with parent `p`
    sets bit `i + p + 1` of `parent_bits`. Its words from `parent_word_count` on are 0.
    """

    next_index: int
    quota: int
    successor_count: int
    parent_word_count: int
    expander: Expander
    table: StateTable
    walker: Walker
    pools: Pools
    parent_bits: Vector
    batch: Vector
    batch_parents: Vector
    batch_results: Vector


@compiled
def _insert_batch(explorer: Explorer, count: int) -> None:
    """`batch_parents` marks the first successor of each parent."""
    results, next_index = get_slice(explorer.batch_results, 0, count), explorer.table.count
    reserve_states(explorer.table, count)
    insert_states(explorer.table, explorer.batch, results)
    explorer.parent_word_count = explorer.table.count * PARENT_BIT_COUNT // WORD_BITS + 1
    batch_parents, parent = get_pointer(explorer.batch_parents, 0), NONE
    for item in range(count):
        parent = max(parent, batch_parents[item])
        batch_parents[item] = NONE
        position, is_new = next_index + parent + 1, results[item] != NOT_INSERTED
        explorer.parent_bits[position // WORD_BITS] |= is_new << position % WORD_BITS
        next_index += is_new
    batch_parents[count] = NONE


@compiled
def start_search(explorer: Explorer, inputs: int, is_baseline: bool) -> None:
    """Start at the initial state, in which every code is 0. Only `inputs` act."""
    machine, layout, table = explorer.expander.machine, explorer.expander.layout, explorer.table
    scenario = machine.scenario
    # The moves of an arisen input, and of an expiry in a composed search, read `active_inputs`.
    reads_active_inputs = machine.model.has_consumers or machine.model.is_composed
    if (reads_active_inputs and scenario.active_roots != inputs) or has_pooled_inputs(machine):
        clear_memo(machine.memo)
        scenario.known_entries.count = 0
    scenario.active_roots, scenario.is_baseline = inputs, is_baseline
    scenario.is_component = scenario.is_shared or inputs != (1 << scenario.root_count) - 1
    activate_inputs(scenario)
    scenario.attempt_limit = machine.model.concurrency
    if is_baseline:
        is_serial = machine.model.monitor == Monitor.RECOVERABILITY or scenario.has_partial_baseline
        scenario.attempt_limit = 1 if is_serial else scenario.input_capacity
        scenario.is_skipped = False
        scenario.totals.count = scenario.returning_inputs = scenario.returning_operations = 0
        scenario.complete_histories = NULL
    machine.memo.roots[get_root(machine, OBSERVER)] = 0  # It depends on the inputs and the totals.
    table.count, table.index_length = 0, MIN_INDEX_LENGTH
    if layout.field_count == 0 or layout.is_tight:
        layout.is_tight = False
        repack_states(machine, layout, table)
    else:
        describe_budgets(machine, layout, table)
        rebuild_index(table, 0)
    fill_words(explorer.batch, layout.word_count, 0)
    explorer.next_index = 0
    fill_words(explorer.batch_parents, BATCH_LENGTH, NONE)
    fill_words(explorer.parent_bits, explorer.parent_word_count, 0)
    _insert_batch(explorer, 1)
    machine.dictionary.pooled_values = 0
    start_pools(explorer.pools)


@compiled
def _expand_batch(explorer: Explorer) -> bool:
    """Expand frontier states and insert their successors. Return whether one is a violation."""
    expander, table, count = explorer.expander, explorer.table, 0
    dictionary, word_count = expander.machine.dictionary, table.word_count
    while count < BATCH_LENGTH and explorer.next_index < table.count:
        log_index = explorer.next_index
        if not is_dominated(table, log_index):
            output = get_slice(explorer.batch, count * word_count, MAX_SUCCESSOR_COUNT * word_count)
            result = expand_state(expander, get_state(table, log_index), output)
            if result == VIOLATION:
                return True
            if result == NO_ROOM:
                abort(Abort.STATE_TOO_WIDE)
            if dictionary.is_outgrown:
                break
            explorer.batch_parents[count] = log_index
            count += result
            explorer.quota -= result // _SUCCESSORS_PER_EXPANSION
        explorer.next_index = log_index + 1
        explorer.quota -= 1
    explorer.successor_count += count
    _insert_batch(explorer, count)
    return False


@compiled
def _continue_pooled_search(explorer: Explorer) -> int:
    pools, table = explorer.pools, explorer.table
    while explorer.next_index < table.count:
        if explorer.quota <= 0:
            return Progress.PAUSED
        if is_pending(pools, explorer.next_index):
            cost = expand_core(explorer.expander, table, pools, explorer.next_index)
            if cost == NONE:
                return Progress.VIOLATED
            explorer.quota -= cost
        else:
            explorer.next_index += 1
        if explorer.next_index == table.count and pools.first_pending != NONE:
            explorer.next_index, pools.first_pending = pools.first_pending, NONE
    return Progress.COMPLETE


@compiled
def continue_search(explorer: Explorer) -> int:
    """Search until the frontier is empty, a state violates the goal or the quota is spent."""
    machine, layout, table = explorer.expander.machine, explorer.expander.layout, explorer.table
    if is_pooled(machine):
        return _continue_pooled_search(explorer)
    while explorer.next_index < table.count:
        if explorer.quota <= 0:
            return Progress.PAUSED
        if table.count >= _LARGE_STATE_COUNT and not layout.is_tight:
            saturate_dictionaries(explorer.expander, explorer.walker, _QUIET_STEP_COUNT)
            layout.is_tight = True
            repack_states(machine, layout, table)
        if machine.dictionary.is_outgrown:
            widen_layout(machine, layout, table)
        if _expand_batch(explorer):
            return Progress.VIOLATED
    return Progress.COMPLETE
