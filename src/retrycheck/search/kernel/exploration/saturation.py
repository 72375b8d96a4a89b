"""Fill the dictionaries by random walks, so that a large search rarely meets a new value.

A walk that finds a new code leaves its state as a seed for later walks. Walks only choose the
layout: every code and finding that they add is that of a reachable state, and a search that meets
a missing code adds it.
"""

from retrycheck.search.kernel.exploration.enabled_moves import (
    Expander,
    apply_move,
    collect_enabled_moves,
)
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.reductions.symmetry import close_dictionaries
from retrycheck.search.kernel.stacks import Stack, push_word
from retrycheck.search.kernel.words import copy_words, fill_words, finish_hash
from retrycheck.search.native.primitives import compiled, get_pointer
from retrycheck.search.native.records import Record

# Of 16 choices, how many take the actor's first move, which is its step without a fault.
_BIAS_RANGE = 16
_MAX_STEP_FACTOR = 16
# The retries of a composed search are free, so it can have no final state.
_MAX_WALK_LENGTH = 4096


class Walker(Record):
    """A seed is a slice of `seed_codes`: a cell count, then that many codes."""

    random_state: int
    seed_starts: Stack
    seed_codes: Stack


@compiled
def draw_number(walker: Walker, count: int) -> int:
    walker.random_state += 1
    return (finish_hash(finish_hash(walker.random_state)) >> 1 & (1 << 62) - 1) % count


@compiled
def save_seed(machine: Machine, walker: Walker) -> None:
    dictionary = machine.dictionary
    has_room = walker.seed_codes.count + dictionary.cell_count < len(walker.seed_codes.words)
    if has_room and walker.seed_starts.count < len(walker.seed_starts.words):
        push_word(walker.seed_starts, walker.seed_codes.count)
        push_word(walker.seed_codes, dictionary.cell_count)
        for cell_index in range(dictionary.cell_count):
            push_word(walker.seed_codes, dictionary.codes[cell_index])


@compiled
def load_seed(machine: Machine, walker: Walker) -> None:
    """Load the initial state for every fourth walk, and otherwise a seed, preferably a late one."""
    dictionary, seed_count = machine.dictionary, walker.seed_starts.count
    fill_words(dictionary.codes, dictionary.cell_count, 0)
    if draw_number(walker, 4) != 0:
        seed = seed_count - 1 - draw_number(walker, 1 + draw_number(walker, seed_count))
        start = walker.seed_starts.words[seed]
        for cell_index in range(walker.seed_codes.words[start]):
            dictionary.codes[cell_index] = walker.seed_codes.words[start + 1 + cell_index]


@compiled
def _run_walk(expander: Expander, walker: Walker) -> int:
    """Walk from a seed to a final or violating state, and return the number of steps."""
    machine, step_count = expander.machine, 1
    dictionary = machine.dictionary
    load_seed(machine, walker)
    fault_bias, start_bias = (
        draw_number(walker, _BIAS_RANGE + 1),
        draw_number(walker, _BIAS_RANGE),
    )
    while step_count < _MAX_WALK_LENGTH:
        revision = dictionary.revision
        collect_enabled_moves(expander, False)
        if expander.actor_count == 0:
            return step_count
        enabled = expander.enabled_moves[draw_number(walker, expander.actor_count)]
        if draw_number(walker, _BIAS_RANGE) < start_bias:
            # Attempts come before inputs, so this lets attempts get further before others start.
            enabled = expander.enabled_moves[
                draw_number(walker, 1 + draw_number(walker, expander.actor_count))
            ]
        move_index = enabled.first_move
        if draw_number(walker, _BIAS_RANGE) >= fault_bias and draw_number(walker, 2) == 0:
            move_index += draw_number(walker, enabled.stop_move - enabled.first_move)
        move = machine.memo.moves[move_index]
        if move.is_violation:
            return step_count
        apply_move(machine, move, enabled.slot)
        if dictionary.revision != revision:
            save_seed(machine, walker)
        next_codes = get_pointer(dictionary.next_codes, 0)
        copy_words(next_codes, get_pointer(dictionary.codes, 0), dictionary.cell_count)
        step_count += 1
    return step_count


@compiled
def saturate_dictionaries(expander: Expander, walker: Walker, quiet_step_count: int) -> None:
    """Walk until `quiet_step_count` steps find no new code. The current state is the first seed."""
    machine = expander.machine
    dictionary = machine.dictionary
    walker.random_state = dictionary.revision << 32
    walker.seed_starts.count = walker.seed_codes.count = 0
    save_seed(machine, walker)
    step_count = last_discovery = 0
    while step_count < min(last_discovery + quiet_step_count, _MAX_STEP_FACTOR * quiet_step_count):
        revision = dictionary.revision
        step_count += _run_walk(expander, walker)
        if dictionary.revision != revision:
            last_discovery = step_count
    close_dictionaries(machine)
    fill_words(dictionary.codes, dictionary.cell_count, 0)
