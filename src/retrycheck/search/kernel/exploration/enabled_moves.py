"""Find the enabled moves of the actors in the current state, and apply one to unpacked codes."""

from retrycheck.search.kernel.accessors import (
    counts_copies,
    get_operation,
    has_atomic_starts,
    is_pooled,
    is_relaxed,
)
from retrycheck.search.kernel.cells import get_item
from retrycheck.search.kernel.enums import Presence
from retrycheck.search.kernel.exploration.deadlocks import find_deadlock
from retrycheck.search.kernel.exploration.inputs import bind_inputs, list_inputs
from retrycheck.search.kernel.exploration.layout import Layout
from retrycheck.search.kernel.exploration.memo import (
    OBSERVER,
    find_leaf,
    get_events,
    get_move_range,
    has_violation,
    trim_memo,
)
from retrycheck.search.kernel.machine import Machine, Move
from retrycheck.search.kernel.reductions.witnesses import has_stale_move
from retrycheck.search.kernel.tables import NONE, Monitor
from retrycheck.search.kernel.terms import NULL, get_payload
from retrycheck.search.kernel.transitions.events import apply_event
from retrycheck.search.kernel.words import copy_words, fill_words, has_bit
from retrycheck.search.native.primitives import (
    Abort,
    abort,
    compiled,
    get_pointer,
    get_slice,
    inlined,
)
from retrycheck.search.native.records import Pointer, Record, Table, Vector


class EnabledMoves(Record):
    """The moves of one actor in the current state. `slot` is the one they write, or `NONE`."""

    actor: int
    slot: int
    first_move: int
    stop_move: int


class Expander(Record):
    """`next_slots` holds the slots of the successor that is being built.

    `deadlocked_slot` is the result of `find_deadlock` for the `awaited_names` of the current state.
    """

    actor_count: int
    deadlocked_slot: int
    machine: Machine
    layout: Layout
    enabled_moves: Table[EnabledMoves]
    next_slots: Vector
    awaited_names: Vector


@inlined
def _is_member_full(machine: Machine, input_index: int) -> bool:
    dictionary, occupant_count = machine.dictionary, 0
    member_inputs = machine.scenario.inputs[input_index].member_inputs
    for slot in range(machine.dictionary.slot_count):
        attempt = dictionary.attempts[dictionary.codes[slot]]
        if dictionary.codes[slot] != 0 and not attempt.is_stale:
            occupant_count += has_bit(member_inputs, attempt.input_index)
    return NONE < get_operation(machine, input_index).member_limit <= occupant_count


@inlined
def _exceeds_redelivery_limit(machine: Machine, input_index: int) -> bool:
    """Each attempt beside another of its input needs a redelivery, even if budgets are merged."""
    dictionary, attempt_count = machine.dictionary, 0
    for slot in range(dictionary.slot_count):
        code = dictionary.codes[slot]
        attempt_count += code != 0 and dictionary.attempts[code].input_index == input_index
    return attempt_count > machine.model.redelivery_limit


@compiled
def _can_pause_all(machine: Machine, codes: Pointer) -> bool:
    """Return whether a serial baseline may start another input although attempts are running."""
    dictionary, can_pause = machine.dictionary, machine.model.monitor == Monitor.RECOVERABILITY
    for slot in range(dictionary.slot_count):
        attempt = dictionary.attempts[codes[slot]]
        is_monitored = has_bit(machine.scenario.monitored_inputs, attempt.input_index)
        can_pause &= codes[slot] == 0 or (attempt.can_pause and is_monitored)
    return can_pause


@compiled
def _find_held_inputs(machine: Machine, codes: Pointer) -> int:
    """Return the mask of the paused inputs, unless all running attempts are theirs."""
    dictionary, cell_index = machine.dictionary, machine.scenario.paused_cell
    paused_inputs = get_payload(get_item(dictionary, cell_index, codes[cell_index]).value)
    for slot in range(dictionary.slot_count):
        if codes[slot] != 0 and not has_bit(
            paused_inputs, dictionary.attempts[codes[slot]].input_index
        ):
            return paused_inputs
    return 0


@inlined
def _summarize_slots(machine: Machine, codes: Pointer, running_count: int) -> None:
    """Set the summary cells of the inputs."""
    scenario, attempts = machine.scenario, machine.dictionary.attempts
    running_inputs = current_inputs = witness_flag = 0
    for slot in range(machine.dictionary.slot_count):
        attempt, is_occupied = attempts[codes[slot]], codes[slot] != 0
        running_inputs |= is_occupied << attempt.input_index
        witness_flag |= (is_occupied & attempt.is_witness) * Presence.HAS_WITNESS
        current_inputs |= (is_occupied & (not attempt.is_stale)) << attempt.input_index
    has_room = running_count < scenario.attempt_limit
    if scenario.is_baseline and machine.model.has_compensations and not has_room:
        has_room = _can_pause_all(machine, codes)
    common_flags = (running_count == 0) * Presence.IS_IDLE | has_room * Presence.HAS_ROOM
    common_flags |= witness_flag
    has_limits = has_room & scenario.has_member_limits & (not scenario.is_baseline)
    checks_redeliveries = (
        has_room and running_count > machine.model.redelivery_limit and is_relaxed(machine)
    ) and not machine.model.is_composed
    for index in range(scenario.input_count):
        flags = common_flags | (running_inputs >> index & 1) * Presence.IS_RUNNING
        if has_limits and _is_member_full(machine, index):
            flags ^= Presence.HAS_ROOM
        if checks_redeliveries and _exceeds_redelivery_limit(machine, index):
            flags &= ~Presence.HAS_ROOM
        flags |= (current_inputs >> index & 1) * Presence.IS_CURRENT
        codes[scenario.inputs[index].summary_cell] = flags
    for slot in range(machine.dictionary.slot_count if machine.model.is_composed else 0):
        index = attempts[codes[slot]].input_index
        if codes[slot] != 0 and counts_copies(machine, index):
            codes[scenario.inputs[index].summary_cell] += Presence.ONE_ATTEMPT


@inlined
def _add_moves(expander: Expander, actor: int, slot: int, codes: Pointer, nodes: Pointer) -> bool:
    leaf = find_leaf(expander.machine, actor, codes, nodes)
    enabled = expander.enabled_moves[expander.actor_count]
    enabled.actor, enabled.slot = actor, slot
    enabled.first_move, enabled.stop_move = get_move_range(leaf)
    expander.actor_count += enabled.stop_move > enabled.first_move
    return has_violation(leaf)


@compiled
def _has_deadlock(expander: Expander) -> bool:
    """An attempt that is skipped for an equal one holds no lock, so it is in no cycle."""
    machine, awaited_names = expander.machine, expander.awaited_names
    fill_words(awaited_names, machine.dictionary.slot_count, NULL)
    for index in range(expander.actor_count):
        enabled = expander.enabled_moves[index]
        if enabled.actor > OBSERVER:
            awaited_names[enabled.slot] = machine.memo.moves[enabled.first_move].awaited_name
    expander.deadlocked_slot = find_deadlock(machine, awaited_names)
    return expander.deadlocked_slot != NONE


@compiled
def _keep_urgent_actor(expander: Expander) -> bool:
    """Return whether an attempt is urgent. If so, only its moves stay enabled."""
    for index in range(expander.actor_count):
        first, enabled = expander.enabled_moves[0], expander.enabled_moves[index]
        if expander.machine.memo.moves[enabled.first_move].is_urgent:
            first.actor, first.slot = enabled.actor, enabled.slot
            first.first_move, first.stop_move = enabled.first_move, enabled.stop_move
            expander.actor_count = 1
            return True
    return False


@compiled
def collect_enabled_moves(expander: Expander, skips_equal_slots: bool) -> bool:
    """Find the moves in the state `Dictionary.codes`, and return whether one is a violation."""
    machine, scenario = expander.machine, expander.machine.scenario
    trim_memo(machine.memo)
    codes, nodes = (
        get_pointer(machine.dictionary.codes, 0),
        get_pointer(machine.memo.nodes.words, 0),
    )
    slot_count, monitor = machine.dictionary.slot_count, machine.model.monitor
    expander.actor_count = running_count = previous_code = 0
    free_slot, is_violation, checks_witness = NONE, False, has_atomic_starts(machine)
    expander.deadlocked_slot = NONE
    if machine.model.has_consumers:
        arisen = get_item(
            machine.dictionary, scenario.arisen_cell, codes[scenario.arisen_cell]
        ).value
        if arisen != scenario.bound_arisen and machine.model.binds_lazily:
            list_inputs(machine, arisen)
        elif arisen != scenario.bound_arisen:
            bind_inputs(machine, arisen)
        if arisen == NULL or codes[scenario.unresolved_cell] != 0:
            return _add_moves(expander, OBSERVER, NONE, codes, nodes)
    for slot in range(slot_count - 1, -1, -1):
        running_count += codes[slot] != 0
        free_slot = free_slot if codes[slot] != 0 else slot
    if machine.model.is_composed and running_count == slot_count:
        abort(Abort.STATE_TOO_WIDE)  # Its bound does not limit the attempts that run at once.
    is_observed = running_count == 0 or scenario.is_baseline
    if monitor == Monitor.IDEMPOTENCY or (machine.model.has_recovery and is_observed):
        is_violation = _add_moves(expander, OBSERVER, NONE, codes, nodes)
    has_input_moves = running_count < scenario.attempt_limit or scenario.has_idle_actions
    if has_input_moves:  # Always in a composed search, whose attempts read the summaries too.
        _summarize_slots(machine, codes, running_count)
    held_inputs = _find_held_inputs(machine, codes) if codes[scenario.paused_cell] != 0 else 0
    for slot in range(slot_count):
        is_held = held_inputs != 0 and has_bit(
            held_inputs, machine.dictionary.attempts[codes[slot]].input_index
        )
        if (
            codes[slot] != 0
            and not is_held
            and not (skips_equal_slots and codes[slot] == previous_code)
        ):
            is_violation |= _add_moves(expander, OBSERVER + codes[slot], slot, codes, nodes)
            if checks_witness and machine.dictionary.attempts[codes[slot]].is_witness:
                is_violation |= has_stale_move(machine, slot, codes, nodes)
        previous_code = codes[slot]
    if machine.model.can_deadlock and not scenario.is_baseline:
        is_violation |= _has_deadlock(expander)
    can_be_urgent = machine.model.has_final_misses and not (is_violation or is_pooled(machine))
    is_urgent = can_be_urgent and _keep_urgent_actor(expander)
    if has_input_moves:
        for index in range(0 if is_urgent else scenario.input_count):
            if has_bit(scenario.active_inputs, index):
                is_violation |= _add_moves(expander, index, free_slot, codes, nodes)
        for index in range(scenario.input_count):
            codes[scenario.inputs[index].summary_cell] = 0  # It is not part of the state.
    return is_violation


@compiled
def _broadcast_events(machine: Machine, move: Move, acting_slot: int, slots: Vector) -> None:
    events = get_events(machine.memo, move)
    for slot in range(len(slots)):
        if slot != acting_slot and machine.dictionary.attempts[slots[slot]].is_listening:
            for index in range(len(events)):
                slots[slot] = apply_event(machine, events[index], slots[slot])


@inlined
def compute_slots(machine: Machine, move: Move, acting_slot: int, slots: Vector) -> None:
    copy_words(get_pointer(machine.dictionary.codes, 0), get_pointer(slots, 0), len(slots))
    if acting_slot != NONE:
        slots[acting_slot] = move.attempt_code
    if move.event_count != 0:
        _broadcast_events(machine, move, acting_slot, slots)


@inlined
def sort_slots(slots: Pointer, count: int) -> None:
    """Sort in descending order, without a branch on the codes."""
    while count > 2 and slots[count - 1] == 0:  # A baseline has a slot for each possible input.
        count -= 1
    for last in range(1, count):
        for index in range(last, 0, -1):
            left, right = slots[index - 1], slots[index]
            slots[index - 1], slots[index] = max(left, right), min(left, right)


@compiled
def apply_move(machine: Machine, move: Move, acting_slot: int) -> None:
    """Set `Dictionary.next_codes` to a successor of the current state, without any symmetry."""
    dictionary, writes = machine.dictionary, get_pointer(machine.memo.words.words, move.start)
    next_codes = get_pointer(dictionary.next_codes, 0)
    copy_words(get_pointer(dictionary.codes, 0), next_codes, dictionary.cell_count)
    for index in range(move.write_count):
        next_codes[writes[2 * index]] = writes[2 * index + 1]
    slots = get_slice(dictionary.next_codes, 0, machine.dictionary.slot_count)
    compute_slots(machine, move, acting_slot, slots)
