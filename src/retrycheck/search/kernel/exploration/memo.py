"""The memo of transitions: for each actor, a decision tree from the state to its moves.

An *actor* is the observer, an input, or an attempt with a given code. Its moves are a function of
the cells that computing them reads, and the next cell that it reads is a function of the answers so
far. So the reads of one computation are a path of a tree, and most states of a search only walk
paths that exist. The trees hold cells and codes, so they survive a change of the layout.

A *link* is 0 for a missing subtree, the offset of a node in `Memo.nodes`, or a negative leaf. A
node is its question, its number of links, and a link for each answer.
"""

from retrycheck.search.kernel.cells import encode_value
from retrycheck.search.kernel.enums import ACTION_WORD_COUNT, Status
from retrycheck.search.kernel.exploration.inputs import bind_inputs
from retrycheck.search.kernel.machine import Machine, Memo, Move
from retrycheck.search.kernel.stacks import Stack, clear_cache, extend_stack, push_word
from retrycheck.search.kernel.tables import MAX_INPUT_COUNT, NONE
from retrycheck.search.kernel.terms import NULL
from retrycheck.search.kernel.transitions.deliveries import run_input
from retrycheck.search.kernel.transitions.observer import run_observer
from retrycheck.search.kernel.transitions.private_values import encode_acting_attempt
from retrycheck.search.kernel.transitions.steps import run_atomic_start, run_attempt
from retrycheck.search.kernel.transitions.transition import (
    derive_answer,
    peek_cell,
    record_cell_access,
    select_next_path,
)
from retrycheck.search.kernel.words import fill_words, finish_hash, mix_hash
from retrycheck.search.native.primitives import (
    Abort,
    abort,
    compiled,
    get_pointer,
    get_slice,
    inlined,
)
from retrycheck.search.native.records import Pointer, Vector

# Input n is actor n, and the attempt with code c is actor `OBSERVER + c`. The moves of actor
# `ATOMIC_START + n` are only compared with those of a witness of input n.
ATOMIC_START = MAX_INPUT_COUNT
OBSERVER = 2 * MAX_INPUT_COUNT
MAX_MOVE_COUNT = 1 << 19
MAX_NODE_WORD_COUNT = 1 << 22
BUCKET_COUNT = 1 << 11
_NODE_HEADER_LENGTH = 2
_MIN_LINK_COUNT = 4
_LEAF_COUNT_BITS = 16


@inlined
def get_root(machine: Machine, actor: int) -> int:
    """Return an index into `Memo.roots`. An actor has another tree in the baseline."""
    return 2 * actor + machine.scenario.is_baseline


@inlined
def get_move_range(leaf: int) -> tuple[int, int]:
    first_move = ~leaf >> _LEAF_COUNT_BITS + 1
    return first_move, first_move + (~leaf >> 1 & (1 << _LEAF_COUNT_BITS) - 1)


@inlined
def has_violation(leaf: int) -> bool:
    return leaf & 1 == 0


@inlined
def get_events(memo: Memo, move: Move) -> Vector:
    return get_slice(memo.words.words, move.start + 2 * move.write_count, move.event_count)


@compiled
def get_actions(memo: Memo, move: Move) -> Vector:
    start = move.start + 2 * move.write_count + move.event_count
    return get_slice(memo.words.words, start, ACTION_WORD_COUNT * move.action_count)


@compiled
def clear_memo(memo: Memo) -> None:
    fill_words(memo.roots, memo.root_count, 0)
    memo.root_count = memo.move_count = memo.masked_count = memo.words.count = 0
    memo.nodes.count = 1  # Offset 0 is the missing link.
    clear_cache(memo.event_results)


@inlined
def trim_memo(memo: Memo) -> None:
    """Forget everything once the memo is large. No caller may hold a leaf."""
    if 2 * memo.move_count > MAX_MOVE_COUNT or 2 * memo.nodes.count > MAX_NODE_WORD_COUNT:
        clear_memo(memo)


@compiled
def _push_stack(target: Stack, source: Stack) -> None:
    for index in range(source.count):
        push_word(target, source.words[index])


@compiled
def _is_same_result(memo: Memo, left: Move, right: Move) -> bool:
    if left.attempt_code != right.attempt_code or left.is_violation != right.is_violation:
        return False
    if left.write_count != right.write_count or left.event_count != right.event_count:
        return False
    for offset in range(2 * left.write_count + left.event_count):
        if memo.words.words[left.start + offset] != memo.words.words[right.start + offset]:
            return False
    return True


@compiled
def _register_move(memo: Memo, move: Move, first_move: int) -> bool:
    """Add `move` to its bucket, unless a move from `first_move` on has the same result.

    Buckets are never cleared. A stale index starts the chain of another bucket, or none.
    """
    hash_value = move.attempt_code
    for offset in range(2 * move.write_count + move.event_count):
        hash_value = mix_hash(hash_value, memo.words.words[move.start + offset])
    bucket = finish_hash(hash_value) & BUCKET_COUNT - 1
    earlier = memo.buckets[bucket] if memo.buckets[bucket] < memo.move_count else NONE
    move.previous_in_bucket = earlier
    while earlier >= first_move:
        if _is_same_result(memo, memo.moves[earlier], move):
            return False
        earlier = memo.moves[earlier].previous_in_bucket
    memo.buckets[bucket] = memo.move_count
    return True


@compiled
def _is_unchanged(machine: Machine, cell_index: int, code: int) -> bool:
    """Return whether a write stores the code that an earlier read of this path of the tree saw."""
    reads = machine.transition.reads
    for index in range(0, reads.count, 2):
        if reads.words[index] == cell_index:
            return reads.words[index + 1] == code
    return False


@compiled
def _append_move(machine: Machine, first_move: int) -> None:
    """Store the current path, unless an earlier path of the leaf has the same result."""
    memo, transition = machine.memo, machine.transition
    if memo.move_count == len(memo.moves) or (memo.move_count - first_move + 1) >> _LEAF_COUNT_BITS:
        abort(Abort.STATE_TOO_WIDE)
    move = memo.moves[memo.move_count]
    move.attempt_code = encode_acting_attempt(machine) if transition.has_attempt else 0
    move.start, move.write_count, move.is_violation = memo.words.count, 0, transition.is_violation
    for index in range(0, transition.writes.count, 2):
        cell_index = transition.writes.words[index]
        code = encode_value(machine.dictionary, cell_index, transition.writes.words[index + 1])
        is_change = not _is_unchanged(machine, cell_index, code)
        # A write of the initial code is a change only after another write that is one.
        record_cell_access(machine, cell_index, is_change and code != 0)
        if is_change:
            push_word(memo.words, cell_index)
            push_word(memo.words, code)
            move.write_count += 1
    move.event_count, move.action_count = (
        transition.events.count,
        transition.actions.count // ACTION_WORD_COUNT,
    )
    _push_stack(memo.words, transition.events)
    _push_stack(memo.words, transition.actions)
    if _register_move(memo, move, first_move):
        memo.move_count += 1
    else:
        memo.words.count = move.start


@compiled
def _compute_moves(machine: Machine, actor: int) -> int:
    """Interpret every path of `actor` in the current state, and return the leaf of the moves."""
    transition, first_move, has_path = machine.transition, machine.memo.move_count, True
    transition.reads.count = transition.choices.count = violation_bit = 0
    transition.awaited_name, transition.is_urgent = NULL, False
    if not machine.scenario.are_inputs_related:
        bind_inputs(machine, machine.scenario.bound_arisen)
    while has_path:
        machine.memo.path_count += 1
        transition.status = Status.RUNNING
        transition.has_attempt = transition.is_violation = False
        transition.is_excluded = transition.has_counted = transition.leaves_token = False
        transition.is_atomic = transition.awaits_effect = False
        transition.writes.count = transition.events.count = transition.actions.count = 0
        transition.own_values.count = 0
        transition.choice_index, transition.past_visit, transition.marked_step = 0, NULL, NONE
        transition.changed_rows = transition.sent_messages = NULL
        if machine.model.has_consumers:
            peek_cell(machine, machine.scenario.arisen_cell)  # `Scenario.inputs` depends on it.
        if actor < ATOMIC_START:
            run_input(machine, actor)
        elif actor < OBSERVER:
            run_atomic_start(machine, actor - ATOMIC_START)
        elif actor == OBSERVER:
            run_observer(machine)
        else:
            run_attempt(machine, actor - OBSERVER)
        if transition.status != Status.DISABLED and not transition.is_excluded:
            _append_move(machine, first_move)
            violation_bit |= transition.is_violation
        has_path = select_next_path(machine)
    if machine.memo.move_count > first_move:
        machine.memo.moves[first_move].awaited_name = transition.awaited_name
        machine.memo.moves[first_move].is_urgent = transition.is_urgent
    move_range = first_move << _LEAF_COUNT_BITS | machine.memo.move_count - first_move
    return ~(move_range << 1 | violation_bit)


@compiled
def _find_link(nodes: Stack, parent_link: Pointer, question: int, answer: int) -> Pointer:
    """Return the link for `answer` below `parent_link`, creating or enlarging the node."""
    old_node = parent_link[0]
    old_count = nodes.words[old_node + 1] if old_node != 0 else 0
    if answer >= old_count:
        link_count = max(_MIN_LINK_COUNT, 2 * answer)
        parent_link[0] = node = extend_stack(nodes, _NODE_HEADER_LENGTH + link_count)
        nodes.words[node], nodes.words[node + 1] = question, link_count
        for index in range(_NODE_HEADER_LENGTH, _NODE_HEADER_LENGTH + link_count):
            is_kept = index < _NODE_HEADER_LENGTH + old_count
            nodes.words[node + index] = nodes.words[old_node + index] if is_kept else 0
    return get_pointer(nodes.words, parent_link[0] + _NODE_HEADER_LENGTH + answer)


@compiled
def _add_leaf(machine: Machine, actor: int) -> int:
    memo, reads = machine.memo, machine.transition.reads
    leaf = _compute_moves(machine, actor)
    root = get_root(machine, actor)
    memo.root_count = max(memo.root_count, root + 1)
    link = get_pointer(get_slice(memo.roots, root, 1), 0)
    for index in range(0, reads.count, 2):
        if reads.words[index] >= 0:
            record_cell_access(machine, reads.words[index], False)
        link = _find_link(memo.nodes, link, reads.words[index], reads.words[index + 1])
    link[0] = leaf
    return leaf


@inlined
def find_leaf(machine: Machine, actor: int, codes: Pointer, nodes: Pointer) -> int:
    """Return the moves of `actor` in the current state. The pointers are those of `machine`."""
    link = machine.memo.roots[get_root(machine, actor)]
    while link > 0:
        question = nodes[link]
        answer = codes[question] if question >= 0 else derive_answer(machine, question)
        link = nodes[link + _NODE_HEADER_LENGTH + answer] if answer < nodes[link + 1] else 0
    return link if link != 0 else _add_leaf(machine, actor)
