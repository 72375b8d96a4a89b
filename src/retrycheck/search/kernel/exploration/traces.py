"""Turn a path of stored states into the actions of one execution.

Stored states are representatives, whose slots and inputs may be renamed from one to the next. So
the path is followed from the initial state without symmetry, by the move whose result is, up to
renaming, the next state of the path.
"""

from retrycheck.search.kernel.accessors import get_input_map, uses_reduction
from retrycheck.search.kernel.cells import MAX_CELL_COUNT
from retrycheck.search.kernel.enums import ACTION_WORD_COUNT, ActionKind
from retrycheck.search.kernel.exploration.enabled_moves import (
    EnabledMoves,
    Expander,
    apply_move,
    collect_enabled_moves,
    sort_slots,
)
from retrycheck.search.kernel.exploration.layout import unpack_state
from retrycheck.search.kernel.exploration.memo import OBSERVER, get_actions
from retrycheck.search.kernel.machine import Machine, Move
from retrycheck.search.kernel.reductions.symmetry import permute_codes
from retrycheck.search.kernel.stacks import Stack, push_word
from retrycheck.search.kernel.tables import NONE, Reduction
from retrycheck.search.kernel.terms import NULL
from retrycheck.search.kernel.words import copy_words, fill_words
from retrycheck.search.native.primitives import compiled, entry_point, get_pointer, get_slice
from retrycheck.search.native.records import Record, Vector

# An action of the result is its `ActionKind`, its input, its slot, its choice and its index.
ACTION_LENGTH = 5


class TraceRequest(Record):
    """`path` holds packed states, from the initial one to a violating one."""

    expander: Expander
    path: Vector
    target_codes: Vector
    actions: Stack


@compiled
def _is_renaming(machine: Machine, target_codes: Vector) -> bool:
    """Return whether some symmetry maps `Dictionary.next_codes` to `target_codes`."""
    dictionary = machine.dictionary
    image = dictionary.spare_codes
    for permutation in range(machine.symmetry.permutation_count):
        if permutation == 0:
            source = get_pointer(dictionary.next_codes, 0)
            copy_words(source, get_pointer(image, 0), dictionary.cell_count)
        else:
            permute_codes(machine, permutation, dictionary.next_codes, image)
        if uses_reduction(machine, Reduction.SLOT_SYMMETRY):
            sort_slots(get_pointer(image, 0), machine.dictionary.slot_count)
        is_equal = True
        for cell_index in range(dictionary.cell_count):
            is_equal = is_equal and image[cell_index] == target_codes[cell_index]
        if is_equal:
            return True
    return False


@compiled
def _append_action(
    request: TraceRequest, kind: int, actor: int, slot: int, choice: int, index: int
) -> None:
    attempts = request.expander.machine.dictionary.attempts
    input_index = actor if actor < OBSERVER else attempts[actor - OBSERVER].input_index
    for word in (kind, input_index, slot, choice, index):
        push_word(request.actions, word)


@compiled
def _append_actions(request: TraceRequest, enabled: EnabledMoves, move: Move) -> None:
    machine, words = request.expander.machine, request.actions.words
    actions = get_actions(machine.memo, move)
    for item in range(0, len(actions), ACTION_WORD_COUNT):
        kind, choice = actions[item], actions[item + 1]
        if kind != ActionKind.RENAME:
            _append_action(request, kind, enabled.actor, enabled.slot, choice, actions[item + 2])
        elif choice != 0:
            input_map = get_input_map(machine.symmetry, choice)
            for start in range(0, request.actions.count, ACTION_LENGTH):
                words[start + 1] = input_map[words[start + 1]]


@compiled
def _take_move(request: TraceRequest, is_last: bool) -> bool:
    """Take the move to `target_codes`, or a violating one. Return whether there is such a move."""
    expander, machine = request.expander, request.expander.machine
    collect_enabled_moves(expander, False)
    slot = expander.deadlocked_slot
    if is_last and slot != NONE:
        actor = OBSERVER + machine.dictionary.codes[slot]
        _append_action(request, ActionKind.DEADLOCK, actor, slot, NULL, NONE)
        return True
    for actor_index in range(expander.actor_count):
        enabled = expander.enabled_moves[actor_index]
        for move_index in range(enabled.first_move, enabled.stop_move):
            move = machine.memo.moves[move_index]
            if move.is_violation == is_last:
                apply_move(machine, move, enabled.slot)
                if is_last or _is_renaming(machine, request.target_codes):
                    _append_actions(request, enabled, move)
                    return True
    return False


@entry_point
def build_actions(request: TraceRequest) -> int:
    """Fill `actions`, and return 1, or return 0 if `path` is not a path to a violation."""
    layout, dictionary = request.expander.layout, request.expander.machine.dictionary
    state_count = len(request.path) // layout.word_count
    request.actions.count = 0
    fill_words(request.target_codes, MAX_CELL_COUNT, 0)
    fill_words(dictionary.codes, dictionary.cell_count, 0)
    for index in range(1, state_count + 1):
        if index < state_count:
            state = get_slice(request.path, index * layout.word_count, layout.word_count)
            unpack_state(layout, get_pointer(state, 0), get_pointer(request.target_codes, 0))
        if not _take_move(request, index == state_count):
            return 0
        next_codes = get_pointer(dictionary.next_codes, 0)
        copy_words(next_codes, get_pointer(dictionary.codes, 0), dictionary.cell_count)
    fill_words(dictionary.codes, dictionary.cell_count, 0)
    return 1
