"""The fixpoint of a pooled search, which `reductions.pools` defines.

The visited set holds the cores. It is swept in the order of its log, again and again, and a core is
expanded whenever its pool has grown since its last expansion.
"""

from retrycheck.search.kernel.cells import get_item
from retrycheck.search.kernel.continuations.pooled_inputs import needs_token
from retrycheck.search.kernel.exploration.enabled_moves import (
    Expander,
    collect_enabled_moves,
    compute_slots,
    sort_slots,
)
from retrycheck.search.kernel.exploration.inputs import list_inputs
from retrycheck.search.kernel.exploration.layout import set_field, unpack_state, widen_layout
from retrycheck.search.kernel.exploration.memo import (
    OBSERVER,
    find_leaf,
    get_events,
    get_move_range,
    has_violation,
)
from retrycheck.search.kernel.exploration.state_table import (
    StateTable,
    get_state,
    intern_state,
    reserve_states,
)
from retrycheck.search.kernel.exploration.successors import compute_masks
from retrycheck.search.kernel.machine import Machine, Move
from retrycheck.search.kernel.stacks import Stack, push_word
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.kernel.transitions.events import apply_event
from retrycheck.search.kernel.words import fill_words, has_bit
from retrycheck.search.native.primitives import (
    Abort,
    abort,
    compiled,
    count_trailing_zeros,
    get_pointer,
    get_slice,
    inlined,
    subtract_wrapping,
)
from retrycheck.search.native.records import WORD_BITS, Pointer, Record, Vector

# A leaf whose pools need more words is left to the relaxed search.
MAX_POOL_WORD_COUNT = 1 << 25
# The words of a core in `Pools.words`: whether it needs an expansion; the serial of the last edge
# that led to it; and then one bit for each code of an attempt.
_IS_PENDING = 0
_LAST_EDGE = 1
_HEADER_LENGTH = 2
_MIN_STRIDE = 4
# The words of an edge in `Pools.edges`: its move, and its slot or one of the next two.
_EDGE_LENGTH = 2
_NO_ATTEMPTS = -2  # The observer acts, so no attempt runs.
_MEMBERS_PER_EXPANSION = 8


class Pools(Record):
    """`words` has `stride` words for each core.

    While a core is expanded, `member_codes` lists its pool, `member_bits` holds it, and `edges`
    lists the moves that leave the core or emit an event. Its first edge has the serial
    `first_edge`. `work_count` counts the members and edges that it has handled.
    """

    stride: int
    first_pending: int
    first_edge: int
    work_count: int
    words: Vector
    member_bits: Vector
    member_codes: Stack
    edges: Stack
    successor: Vector


@inlined
def _get_pool(pools: Pools, log_index: int) -> Pointer:
    return get_pointer(pools.words, log_index * pools.stride)


@compiled
def _create_pool(pools: Pools, log_index: int) -> None:
    if (log_index + 1) * pools.stride > MAX_POOL_WORD_COUNT:
        abort(Abort.IMPRECISE)
    words = get_slice(pools.words, log_index * pools.stride, pools.stride)
    fill_words(words, len(words), 0)
    words[_IS_PENDING], words[_LAST_EDGE] = 1, NONE


@compiled
def start_pools(pools: Pools) -> None:
    """The visited set holds only the initial state."""
    pools.stride, pools.first_pending, pools.first_edge = _MIN_STRIDE, NONE, 0
    _create_pool(pools, 0)


@inlined
def _has_room(machine: Machine, pools: Pools) -> bool:
    """Return whether the packed states and the pools can hold every code."""
    capacity = (pools.stride - _HEADER_LENGTH) * WORD_BITS
    return not machine.dictionary.is_outgrown and machine.dictionary.attempt_count <= capacity


@compiled
def _widen_pools(machine: Machine, pools: Pools, core_count: int) -> None:
    old_stride, needed_length = pools.stride, machine.dictionary.attempt_count // WORD_BITS + 1
    if _HEADER_LENGTH + needed_length <= old_stride:
        return
    stride = pools.stride = _HEADER_LENGTH + needed_length + needed_length // 2
    if core_count * stride > MAX_POOL_WORD_COUNT:
        abort(Abort.IMPRECISE)
    words = get_pointer(pools.words, 0)
    for log_index in range(core_count - 1, -1, -1):
        for offset in range(stride - 1, -1, -1):
            is_kept = offset < old_stride
            words[log_index * stride + offset] = (
                words[log_index * old_stride + offset] if is_kept else 0
            )


@inlined
def _set_bit(bits: Pointer, code: int) -> bool:
    """Return whether the bit was clear."""
    word, bit = bits[code // WORD_BITS], 1 << code % WORD_BITS
    bits[code // WORD_BITS] = word | bit
    return word & bit == 0


@compiled
def _load_members(machine: Machine, pools: Pools, log_index: int) -> None:
    members, dictionary = pools.member_codes, machine.dictionary
    for index in range(members.count):
        pools.member_bits[members.words[index] // WORD_BITS] = 0
    members.count = dictionary.pooled_values = 0
    pool = _get_pool(pools, log_index)
    for offset in range(pools.stride - _HEADER_LENGTH):
        word = pools.member_bits[offset] = pool[_HEADER_LENGTH + offset]
        while word != 0:
            code = offset * WORD_BITS + count_trailing_zeros(word)
            push_word(members, code)
            dictionary.pooled_values |= dictionary.attempts[code].generated_values
            word &= subtract_wrapping(word, 1)


@inlined
def _keeps_core(machine: Machine, move: Move) -> bool:
    """The actor of `move` has no slot in the core."""
    writes = get_pointer(machine.memo.words.words, move.start)
    codes = get_pointer(machine.dictionary.codes, 0)
    for index in range(move.write_count):
        if codes[writes[2 * index]] != writes[2 * index + 1]:
            return False
    code = move.attempt_code
    return move.event_count == 0 and (code == 0 or machine.dictionary.attempts[code].is_poolable)


@inlined
def _add_edge(pools: Pools, move_index: int, slot: int) -> None:
    push_word(pools.edges, move_index)
    push_word(pools.edges, slot)


@inlined
def _add_move(machine: Machine, pools: Pools, move_index: int, free_slot: int) -> None:
    """Handle a move of an input or of a member."""
    move = machine.memo.moves[move_index]
    if not _keeps_core(machine, move):
        _add_edge(pools, move_index, free_slot)
    elif move.attempt_code != 0 and _set_bit(get_pointer(pools.member_bits, 0), move.attempt_code):
        push_word(pools.member_codes, move.attempt_code)


@inlined
def _is_pooling(machine: Machine) -> bool:
    phase_code = machine.dictionary.codes[machine.scenario.phase_cell]
    return not machine.model.has_recovery or phase_code == 0


@compiled
def _has_all_tokens(machine: Machine, pools: Pools) -> bool:
    """Once faults have stopped, each member is a token."""
    scenario, dictionary, returned_inputs = machine.scenario, machine.dictionary, 0
    for index in range(pools.member_codes.count):
        returned_inputs |= 1 << dictionary.attempts[pools.member_codes.words[index]].input_index
    arisen = get_item(
        dictionary, scenario.arisen_cell, dictionary.codes[scenario.arisen_cell]
    ).value
    if arisen != scenario.bound_arisen:
        list_inputs(machine, arisen)
    for index in range(scenario.input_count):
        is_open = has_bit(scenario.active_inputs & ~returned_inputs, index)
        if is_open and needs_token(machine, index):
            return False
    return True


@compiled
def _collect_edges(expander: Expander, pools: Pools) -> bool:
    """Close the pool of the current core, and list its edges. Return whether one is a violation."""
    machine, dictionary = expander.machine, expander.machine.dictionary
    if machine.model.is_composed and not _is_pooling(machine):
        dictionary.codes[machine.scenario.tokens_cell] = _has_all_tokens(machine, pools)
    is_violation = collect_enabled_moves(expander, True)
    if machine.model.is_composed:
        dictionary.codes[machine.scenario.tokens_cell] = 0
    if is_violation:
        return True
    codes, nodes = get_pointer(dictionary.codes, 0), get_pointer(machine.memo.nodes.words, 0)
    free_slot, has_monitored_slot = NONE, False
    for slot in range(dictionary.slot_count):
        if codes[slot] != 0:
            has_monitored_slot |= dictionary.attempts[codes[slot]].is_monitored
        elif slot < machine.scenario.attempt_limit:
            free_slot = slot
    pools.edges.count = 0
    for actor_index in range(expander.actor_count):
        enabled = expander.enabled_moves[actor_index]
        for move_index in range(enabled.first_move, enabled.stop_move):
            code = machine.memo.moves[move_index].attempt_code
            if enabled.actor == OBSERVER:
                _add_edge(pools, move_index, _NO_ATTEMPTS)
            elif enabled.actor > OBSERVER or not _is_pooling(machine):
                _add_edge(pools, move_index, enabled.slot)
            elif code == 0 or not (has_monitored_slot and dictionary.attempts[code].is_monitored):
                _add_move(machine, pools, move_index, free_slot)
    index = 0
    while free_slot != NONE and index < pools.member_codes.count:
        code, index = pools.member_codes.words[index], index + 1
        if dictionary.attempts[code].is_token:
            continue
        codes[free_slot] = code
        leaf = find_leaf(machine, OBSERVER + code, codes, nodes)
        codes[free_slot] = 0
        if has_violation(leaf):
            return True
        first_move, stop_move = get_move_range(leaf)
        for move_index in range(first_move, stop_move):
            _add_move(machine, pools, move_index, free_slot)
    pools.work_count += index
    return False


@compiled
def _carry_members(machine: Machine, pools: Pools, move: Move, bits: Pointer) -> bool:
    """Add the current members to `bits`, as they are after `move`. Return whether one was new.

    It stops at a code that `bits` has no room for.
    """
    attempts, events = machine.dictionary.attempts, get_events(machine.memo, move)
    is_monitored = move.attempt_code != 0 and attempts[move.attempt_code].is_monitored
    length, new_bits = pools.stride - _HEADER_LENGTH, 0
    if len(events) == 0 and not is_monitored:
        member_bits = get_pointer(pools.member_bits, 0)
        for offset in range(length):
            new_bits |= member_bits[offset] & ~bits[offset]
            bits[offset] |= member_bits[offset]
        return new_bits != 0
    pools.work_count += pools.member_codes.count // 4
    for index in range(pools.member_codes.count):
        code = pools.member_codes.words[index]
        if is_monitored and attempts[code].is_monitored:
            continue
        for item in range(len(events) if attempts[code].is_listening else 0):
            code = apply_event(machine, events[item], code)
        if code >= length * WORD_BITS:
            break
        new_bits |= _set_bit(bits, code)
    return new_bits != 0


@compiled
def _carries_same_members(machine: Machine, left: Move, right: Move) -> bool:
    attempts = machine.dictionary.attempts
    left_events, right_events = get_events(machine.memo, left), get_events(machine.memo, right)
    if len(left_events) != len(right_events):
        return False
    for index in range(len(left_events)):
        if left_events[index] != right_events[index]:
            return False
    return (left.attempt_code != 0 and attempts[left.attempt_code].is_monitored) == (
        right.attempt_code != 0 and attempts[right.attempt_code].is_monitored
    )


@inlined
def _find_target(
    expander: Expander, table: StateTable, pools: Pools, log_index: int, move_index: int
) -> int:
    """Return the core after a move, which is added if it is new. `next_slots` has its attempts."""
    machine, word_count = expander.machine, table.word_count
    dictionary, state = machine.dictionary, get_state(table, log_index)
    successor = get_pointer(pools.successor, 0)
    masks = get_pointer(machine.memo.masks, 2 * move_index * word_count)
    for word in range(word_count):
        successor[word] = state[word] & masks[2 * word] | masks[2 * word + 1]
    slots, is_pooling = get_pointer(dictionary.next_codes, 0), _is_pooling(machine)
    for slot in range(dictionary.slot_count):
        code = expander.next_slots[slot]
        item = dictionary.attempts[code]
        is_pooled = code != 0 and item.is_poolable and (is_pooling or item.is_token)
        slots[slot], expander.next_slots[slot] = (0, code) if is_pooled else (code, 0)
    sort_slots(slots, dictionary.slot_count)
    for slot in range(dictionary.slot_count):
        set_field(dictionary.cells[slot], successor, dictionary.codes[slot], slots[slot])
    core_count = table.count
    target = intern_state(table, successor)
    if target == core_count:
        _create_pool(pools, target)
    return target


@compiled
def _follow_edges(expander: Expander, table: StateTable, pools: Pools, log_index: int) -> bool:
    """Return false if a new code has interrupted that."""
    machine, edges = expander.machine, pools.edges
    slots = get_slice(expander.next_slots, 0, machine.dictionary.slot_count)
    first_edge, edge_count = pools.first_edge, edges.count // _EDGE_LENGTH
    pools.first_edge += edge_count
    pools.work_count += edge_count
    reserve_states(table, edge_count)
    for edge in range(edge_count):
        move_index, slot = edges.words[_EDGE_LENGTH * edge], edges.words[_EDGE_LENGTH * edge + 1]
        move = machine.memo.moves[move_index]
        compute_slots(machine, move, max(slot, NONE), slots)
        if not _has_room(machine, pools):
            return False
        target = _find_target(expander, table, pools, log_index, move_index)
        pool, has_grown = _get_pool(pools, target), False
        bits = get_pointer(pools.words, target * pools.stride + _HEADER_LENGTH)
        for index in range(len(slots)):
            has_grown |= slots[index] != 0 and _set_bit(bits, slots[index])
        earlier = pool[_LAST_EDGE] - first_edge
        is_repeat = earlier >= 0 and _carries_same_members(
            machine, machine.memo.moves[edges.words[_EDGE_LENGTH * earlier]], move
        )
        for index in range(pools.member_codes.count if slot == _NO_ATTEMPTS else 0):
            code = pools.member_codes.words[index]
            has_grown |= machine.dictionary.attempts[code].is_token and _set_bit(bits, code)
        if slot != _NO_ATTEMPTS and pools.member_codes.count != 0 and not is_repeat:
            pool[_LAST_EDGE] = first_edge + edge
            has_grown |= _carry_members(machine, pools, move, bits)
        if has_grown:
            pool[_IS_PENDING] = 1
            if target < log_index and not NONE < pools.first_pending <= target:
                pools.first_pending = target
    return _has_room(machine, pools)


@compiled
def _store_members(pools: Pools, log_index: int) -> None:
    pool = _get_pool(pools, log_index)
    pool[_IS_PENDING] = 0
    for offset in range(pools.stride - _HEADER_LENGTH):
        pool[_HEADER_LENGTH + offset] = pools.member_bits[offset]


@inlined
def is_pending(pools: Pools, log_index: int) -> bool:
    return _get_pool(pools, log_index)[_IS_PENDING] != 0


@compiled
def expand_core(expander: Expander, table: StateTable, pools: Pools, log_index: int) -> int:
    """Return the cost in expansions, or `NONE` after a violation. The core can stay pending."""
    machine, layout = expander.machine, expander.layout
    if machine.dictionary.is_outgrown:
        widen_layout(machine, layout, table)
    _widen_pools(machine, pools, table.count)
    unpack_state(layout, get_state(table, log_index), get_pointer(machine.dictionary.codes, 0))
    _load_members(machine, pools, log_index)
    pools.work_count = _MEMBERS_PER_EXPANSION
    if _collect_edges(expander, pools):
        return NONE
    if _has_room(machine, pools):
        compute_masks(machine, layout.word_count)
        _store_members(pools, log_index)
        if not _follow_edges(expander, table, pools, log_index):
            _get_pool(pools, log_index)[_IS_PENDING] = 1
    return pools.work_count // _MEMBERS_PER_EXPANSION
