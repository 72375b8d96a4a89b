"""Confirms by random walks of the exact search that a pooled one has rightly reached each mark.

The marks decide whether the bounds suffice, and which longer lists a proof needs. A pooled search
has any number of faults, so it could make a list look sufficient that is not. If the walks miss one
of its marks, the exact search decides the leaf. Walks are a function of the leaf, so no result
depends on chance.
"""

from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.exploration.enabled_moves import (
    EnabledMoves,
    Expander,
    apply_move,
    collect_enabled_moves,
)
from retrycheck.search.kernel.exploration.explorer import Explorer, start_search
from retrycheck.search.kernel.exploration.inputs import bind_inputs
from retrycheck.search.kernel.exploration.memo import OBSERVER, clear_memo
from retrycheck.search.kernel.exploration.saturation import (
    Walker,
    draw_number,
    load_seed,
    save_seed,
)
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.stacks import push_word
from retrycheck.search.kernel.terms import NULL
from retrycheck.search.kernel.words import copy_words, fill_words, has_bit
from retrycheck.search.native.primitives import (
    Abort,
    abort,
    compiled,
    count_trailing_zeros,
    get_pointer,
    get_slice,
)
from retrycheck.search.native.records import Vector

# The walks end after this many steps without a new mark.
_QUIET_STEP_COUNT = 12_000
_MAX_WALK_LENGTH = 256
_MASK_BITS = 60
# An item of `Scenario.open_steps` is a step and one `StepMark` flag.
_ITEM_LENGTH = 2


@compiled
def _count_open_steps(machine: Machine) -> int:
    """`Scenario.open_steps` lists the marks that the walks look for."""
    items, count = machine.scenario.open_steps, 0
    for index in range(0, items.count, _ITEM_LENGTH):
        count += machine.scenario.step_marks[items.words[index]] & items.words[index + 1] == 0
    return count


@compiled
def _is_deferred(machine: Machine, enabled: EnabledMoves, deferred_operations: int) -> bool:
    """Return whether the actor's first move is a fault or ends them, or its operation is listed."""
    move, actor = machine.memo.moves[enabled.first_move], enabled.actor
    writes = get_slice(machine.memo.words.words, move.start, 2 * move.write_count)
    for index in range(0, len(writes), 2):
        if writes[index] == machine.scenario.fault_cell:
            return True
    if actor == OBSERVER:
        return False
    input_index = (
        machine.dictionary.attempts[actor - OBSERVER].input_index if actor > OBSERVER else actor
    )
    return has_bit(deferred_operations, machine.scenario.inputs[input_index].operation % _MASK_BITS)


@compiled
def _take_step(expander: Expander, walker: Walker, deviation_odds: int, deferred: int) -> bool:
    """Return whether the current state had a successor."""
    machine, dictionary = expander.machine, expander.machine.dictionary
    if expander.actor_count == 0:
        return False
    is_deviation = draw_number(walker, deviation_odds) == 0
    first_index = draw_number(walker, expander.actor_count)
    enabled = expander.enabled_moves[first_index]
    for offset in range(0 if is_deviation else expander.actor_count):
        other = expander.enabled_moves[(first_index + offset) % expander.actor_count]
        if not _is_deferred(machine, other, deferred):
            enabled = other
            break
    move_count = enabled.stop_move - enabled.first_move if is_deviation else 1
    apply_move(
        machine,
        machine.memo.moves[enabled.first_move + draw_number(walker, move_count)],
        enabled.slot,
    )
    copy_words(
        get_pointer(dictionary.next_codes, 0),
        get_pointer(dictionary.codes, 0),
        dictionary.cell_count,
    )
    return True


@compiled
def _has_free_slot(machine: Machine) -> bool:
    for slot in range(machine.dictionary.slot_count):  # noqa: SIM110
        if machine.dictionary.codes[slot] == 0:
            return True
    return False


@compiled
def _run_walk(explorer: Explorer) -> int:
    """Return the number of steps. Each state that has a new mark becomes a seed.

    A walk defers some operations for a while, since a timer would otherwise end each saga early.
    """
    expander, walker, machine = explorer.expander, explorer.walker, explorer.expander.machine
    load_seed(machine, walker)
    open_count = _count_open_steps(machine)
    deviation_odds, deferred_count = (
        2 << draw_number(walker, 5),
        draw_number(walker, _MAX_WALK_LENGTH),
    )
    deferred = draw_number(walker, 1 << _MASK_BITS) & draw_number(walker, 1 << _MASK_BITS)
    for step_count in range(1, _MAX_WALK_LENGTH):
        if open_count == 0 or not _has_free_slot(machine):
            return step_count
        path_count = machine.memo.path_count
        if collect_enabled_moves(expander, False):
            abort(Abort.IMPRECISE)
        if machine.memo.path_count != path_count:
            previous_count = open_count
            open_count = _count_open_steps(machine)
            if open_count != previous_count:
                save_seed(machine, walker)
        if not _take_step(
            expander, walker, deviation_odds, deferred * (step_count < deferred_count)
        ):
            return step_count
    return _MAX_WALK_LENGTH


@compiled
def _run_walks(explorer: Explorer) -> None:
    machine, walker = explorer.expander.machine, explorer.walker
    scenario, open_count = machine.scenario, _count_open_steps(machine)
    if open_count == 0:
        return
    scenario.precision, quiet_count = Precision.EXACT, 0
    clear_memo(machine.memo)
    bind_inputs(machine, NULL)
    start_search(explorer, (1 << scenario.root_count) - 1, False)
    fill_words(machine.dictionary.codes, machine.dictionary.cell_count, 0)
    walker.random_state = walker.seed_starts.count = walker.seed_codes.count = 0
    save_seed(machine, walker)
    while open_count != 0 and quiet_count < _QUIET_STEP_COUNT:
        step_count, previous_count = _run_walk(explorer), open_count
        explorer.quota -= step_count
        open_count = _count_open_steps(machine)
        quiet_count = quiet_count + step_count if open_count == previous_count else 0
    scenario.precision = Precision.POOLED


@compiled
def witness_marks(explorer: Explorer, known_marks: Vector) -> None:
    """Confirm the needed `Scenario.step_marks` that the task's earlier leaves have not set."""
    machine = explorer.expander.machine
    marks, items = machine.scenario.step_marks, machine.scenario.open_steps
    items.count = 0
    for step in range(len(known_marks)):
        new_marks = marks[step] & machine.model.steps[step].needed_marks & ~known_marks[step]
        marks[step] &= ~new_marks
        while new_marks != 0:
            push_word(items, step)
            push_word(items, 1 << count_trailing_zeros(new_marks))
            new_marks &= new_marks - 1
    _run_walks(explorer)
    if _count_open_steps(machine) != 0:
        abort(Abort.IMPRECISE)
