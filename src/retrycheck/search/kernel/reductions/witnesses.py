"""Compares a witness with a new attempt (docs/reductions.md, "Atomic starts")."""

from retrycheck.search.kernel.exploration.memo import (
    ATOMIC_START,
    OBSERVER,
    find_leaf,
    get_events,
    get_move_range,
)
from retrycheck.search.kernel.machine import Machine, Move
from retrycheck.search.native.primitives import compiled, get_slice
from retrycheck.search.native.records import Pointer, Vector


@compiled
def _get_writes(machine: Machine, move: Move) -> Vector:
    return get_slice(machine.memo.words.words, move.start, 2 * move.write_count)


@compiled
def _get_next_code(machine: Machine, move: Move, cell_index: int) -> int:
    writes = _get_writes(machine, move)
    for index in range(0, len(writes), 2):
        if writes[index] == cell_index:
            return writes[index + 1]
    return machine.dictionary.codes[cell_index]


@compiled
def _repeats_writes(machine: Machine, move: Move, other: Move) -> bool:
    """Return whether each cell that `move` writes has the same code after `other`."""
    writes = _get_writes(machine, move)
    for index in range(0, len(writes), 2):
        if _get_next_code(machine, other, writes[index]) != writes[index + 1]:
            return False
    return True


@compiled
def _has_same_successor(machine: Machine, left: Move, right: Move) -> bool:
    if left.attempt_code != right.attempt_code or left.event_count != right.event_count:
        return False
    left_events, right_events = get_events(machine.memo, left), get_events(machine.memo, right)
    for index in range(len(left_events)):
        if left_events[index] != right_events[index]:
            return False
    return _repeats_writes(machine, left, right) and _repeats_writes(machine, right, left)


@compiled
def _is_noticeable(machine: Machine, move: Move) -> bool:
    writes, code = _get_writes(machine, move), move.attempt_code
    for index in range(0, len(writes), 2):
        if machine.dictionary.codes[writes[index]] != writes[index + 1]:
            return True
    return move.event_count != 0 or (code != 0 and not machine.dictionary.attempts[code].is_witness)


@compiled
def has_stale_move(machine: Machine, slot: int, codes: Pointer, nodes: Pointer) -> bool:
    """Return whether the witness in `slot` has a noticeable move that no atomic start has."""
    code, moves, start_leaf = codes[slot], machine.memo.moves, 0
    first_move, stop_move = get_move_range(find_leaf(machine, OBSERVER + code, codes, nodes))
    for index in range(first_move, stop_move):
        if not _is_noticeable(machine, moves[index]):
            continue
        if start_leaf == 0:
            actor = ATOMIC_START + machine.dictionary.attempts[code].input_index
            codes[slot] = 0  # The values that it has generated are free for the new attempt.
            start_leaf = find_leaf(machine, actor, codes, nodes)
            codes[slot] = code
        first_start, stop_start = get_move_range(start_leaf)
        is_matched = False
        for other in range(first_start, stop_start):
            is_matched = is_matched or _has_same_successor(machine, moves[index], moves[other])
        if not is_matched:
            return True
    return False
