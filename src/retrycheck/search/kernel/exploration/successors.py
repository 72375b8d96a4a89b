"""The inner loop: from one packed state to its packed successors."""

from retrycheck.search.kernel.accessors import uses_input_symmetry, uses_reduction
from retrycheck.search.kernel.exploration.enabled_moves import (
    Expander,
    collect_enabled_moves,
    compute_slots,
    sort_slots,
)
from retrycheck.search.kernel.exploration.layout import set_field, unpack_state
from retrycheck.search.kernel.machine import Machine, Move
from retrycheck.search.kernel.reductions.representatives import (
    find_permutation,
    pack_permuted,
    sum_signatures,
)
from retrycheck.search.kernel.tables import NONE, Reduction
from retrycheck.search.native.primitives import (
    Abort,
    abort,
    compiled,
    get_pointer,
    get_slice,
    inlined,
)
from retrycheck.search.native.records import Pointer, Vector

# Results of `expand_state`, besides a number of successors.
VIOLATION = -1
NO_ROOM = -2


@compiled
def compute_masks(machine: Machine, word_count: int) -> None:
    """Translate the writes of the moves that are new, or that a new layout has made new."""
    memo = machine.memo
    if 2 * word_count * memo.move_count > len(memo.masks):
        abort(Abort.DICTIONARY_FULL)
    for move_index in range(memo.masked_count, memo.move_count):
        move = memo.moves[move_index]
        masks = get_slice(memo.masks, 2 * word_count * move_index, 2 * word_count)
        for word in range(word_count):
            masks[2 * word], masks[2 * word + 1] = -1, 0
        writes = get_slice(memo.words.words, move.start, 2 * move.write_count)
        for index in range(0, len(writes), 2):
            cell = machine.dictionary.cells[writes[index]]
            masks[2 * cell.word] &= ~((1 << cell.width) - 1 << cell.shift)
            masks[2 * cell.word + 1] |= writes[index + 1] << cell.shift
    memo.masked_count = memo.move_count


@compiled
def _finish_successor(expander: Expander, move: Move, slot: int, successor: Pointer) -> None:
    """Update the slots of `successor` for any move and layout, and apply the symmetries."""
    machine = expander.machine
    cells, codes = machine.dictionary.cells, get_pointer(machine.dictionary.codes, 0)
    slots = get_slice(expander.next_slots, 0, machine.dictionary.slot_count)
    compute_slots(machine, move, slot, slots)
    permutation = find_permutation(machine, move, slots) if uses_input_symmetry(machine) else 0
    if permutation != 0:
        pack_permuted(machine, expander.layout, permutation, move, slots, successor)
    if _are_slots_sorted(machine):
        sort_slots(get_pointer(slots, 0), len(slots))
    for index in range(len(slots)):
        set_field(cells[index], successor, codes[index] * (permutation == 0), slots[index])


@inlined
def _are_slots_sorted(machine: Machine) -> bool:
    return uses_reduction(machine, Reduction.SLOT_SYMMETRY) or machine.scenario.is_baseline


@inlined
def _remove_field(bits: int, shift: int, width: int) -> int:
    """Remove `width` bits at `shift`, and move the higher bits down."""
    return bits & (1 << shift) - 1 | bits >> shift + width << shift


@inlined
def _insert_field(bits: int, shift: int, width: int, code: int) -> int:
    return bits & (1 << shift) - 1 | code << shift | bits >> shift << shift + width


@inlined
def _emit_successors(expander: Expander, state: Pointer, output: Vector, word_count: int) -> int:
    """Slots that are adjacent at the bottom of word 0, as is usual, are updated in a register."""
    machine, count = expander.machine, 0
    moves, codes = machine.memo.moves, get_pointer(machine.dictionary.codes, 0)
    masks, is_sorted = get_pointer(machine.memo.masks, 0), _are_slots_sorted(machine)
    slot_count, width = machine.dictionary.slot_count, machine.dictionary.cells[0].width
    is_simple = slot_count * width < 64 and not uses_input_symmetry(machine)
    slot_mask = (1 << slot_count * width % 64) - 1
    for actor_index in range(expander.actor_count):
        enabled = expander.enabled_moves[actor_index]
        if (count + enabled.stop_move - enabled.first_move) * word_count > len(output):
            return NO_ROOM
        slot = enabled.slot
        for move_index in range(enabled.first_move, enabled.stop_move):
            move, successor = moves[move_index], get_pointer(output, count * word_count)
            count += 1
            for word in range(word_count):
                offset = 2 * (move_index * word_count + word)
                successor[word] = state[word] & masks[offset] | masks[offset + 1]
            if not is_simple or move.event_count != 0:
                _finish_successor(expander, move, slot, successor)
            elif slot != NONE:
                code, position = move.attempt_code, slot
                if is_sorted:
                    position = 0 - (codes[slot] > code)
                    for index in range(slot_count):
                        position += codes[index] > code
                others = _remove_field(state[0] & slot_mask, slot * width, width)
                slots = _insert_field(others, position * width, width, code)
                successor[0] = successor[0] & ~slot_mask | slots
    return count


@inlined
def expand_state(expander: Expander, state: Pointer, output: Vector) -> int:
    """Write the successors of `state` to `output` and return their number, or a negative result.

    They are meaningless if `Dictionary.is_outgrown` is set afterwards.
    """
    machine, word_count = expander.machine, expander.layout.word_count
    unpack_state(expander.layout, state, get_pointer(machine.dictionary.codes, 0))
    if collect_enabled_moves(expander, _are_slots_sorted(machine)):
        return VIOLATION
    if machine.dictionary.is_outgrown:
        return 0
    if machine.memo.masked_count < machine.memo.move_count:
        compute_masks(machine, word_count)
    if uses_input_symmetry(machine):
        sum_signatures(machine, expander.layout)
    if word_count == 1:
        return _emit_successors(expander, state, output, 1)
    if word_count == 2:
        return _emit_successors(expander, state, output, 2)
    return _emit_successors(expander, state, output, word_count)
