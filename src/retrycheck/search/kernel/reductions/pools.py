"""Which attempts a pooled search keeps outside the slots, and what keeps that search finite.

A *pooled* search is a relaxed one without budgets and without limits on members. An attempt that no
other can observe is *poolable*: it holds no lock, has no uncommitted write, and holds no value that
it has generated without storing it. Such an attempt leaves its slot. The rest of a state is its
*core*, and each core has one *pool*: every poolable attempt that can rest while the state has this
core. Any number of copies of each member may be running. So the search has a pair for each core
and attempt, where the relaxed one has a state for each combination of attempts and budgets.

- A member takes its moves in a free slot, and stays in the pool.
- A move that leaves the core as it is adds its attempt to the pool.
- Any other move leads to a core, whose pool receives all members, after the events of the move.
- Faults stop only while no attempt runs, so that move carries no member, and later attempts stay
  in their slots.
- An execution monitors one attempt for race freedom or serialization. So a move of a monitored
  attempt carries no monitored member, and none starts while a slot holds one.

Argument: by induction on an execution of the relaxed search, its core is visited, and the pool of
that core has each of its poolable attempts. The moves of an actor depend on the other attempts only
through their locks, their uncommitted writes, their number and their generated values. A poolable
attempt has none of the first two, and fewer attempts disable no move. If a poolable attempt runs, a
slot is free. A new value gets a serial that no member holds, and a move that leaves the core as it
is can pool no new value. So the actor has the same move at that core, with the same violation.

Without budgets, a counter could grow forever. But an attempt passes each point once. So the commits
that change a number are counted for each input and point, and end at the number of its attempts.
The attempts of a continuation and of a composed slice have no such limit, so there the search gives
up instead. `continuations.pooled_inputs` has the further changes for a composed slice.
"""

from retrycheck.search.kernel.accessors import get_table, is_poller
from retrycheck.search.kernel.cells import CellKind, find_cell_of
from retrycheck.search.kernel.enums import Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.terms import (
    NULL,
    ZERO,
    Tag,
    TermKind,
    get_element,
    get_elements,
    get_tag,
    get_term,
    make_number,
    make_pair,
    make_value,
)
from retrycheck.search.kernel.transitions.transition import (
    get_attempt_limit,
    read_committed_row,
    read_number,
    set_status,
    write_cell,
)
from retrycheck.search.native.primitives import Abort, abort, compiled

_MAX_COMPOSED_COMMIT_COUNT = 8


@compiled
def _has_sum(machine: Machine, row: int) -> bool:
    store = machine.terms
    columns = get_elements(store, row)
    for index in range(len(columns)):
        value = columns[index]
        if get_tag(value) == Tag.TERM and get_term(store, value).kind == TermKind.SUM:
            return True
    return False


@compiled
def _can_grow(machine: Machine, row_name: int, row: int) -> bool:
    """Return whether repeats of this write could give the state ever new values."""
    store, old_row = machine.terms, read_committed_row(machine, row_name)
    columns = get_elements(store, row)
    for index in range(len(columns)):
        value = columns[index]
        is_sum = get_tag(value) == Tag.TERM and get_term(store, value).kind == TermKind.SUM
        is_number = is_sum or (get_tag(value) == Tag.INTEGER and value != ZERO)
        if is_number and (old_row == NULL or get_element(store, old_row, index) != value):
            return True
    return get_table(machine, row_name).is_lagging and row != old_row


@compiled
def _spend_growth(machine: Machine, subject: int, limit: int) -> bool:
    cell_index = find_cell_of(machine.dictionary, CellKind.GROWTH, subject)
    count = read_number(machine, cell_index)
    write_cell(machine, cell_index, make_number(count + 1))
    return count < limit


@compiled
def count_growth(machine: Machine, subject: int, limit: int) -> None:
    """Give up once `subject` has grown more than `limit` times."""
    if not _spend_growth(machine, subject, limit):
        abort(Abort.IMPRECISE)


@compiled
def count_growing_commit(machine: Machine) -> None:
    """Disable the actor's commit if more attempts than its input has would have made it."""
    store, attempt, can_grow, has_sum = machine.terms, machine.actor, False, False
    writes = get_elements(store, attempt.writes)
    for index in range(len(writes)):
        write = get_elements(store, writes[index])
        if _can_grow(machine, write[0], write[1]):
            can_grow, has_sum = True, has_sum or _has_sum(machine, write[1])
    if not can_grow:
        return
    subject = make_pair(
        store, make_value(Tag.INPUT, attempt.input_index), make_number(attempt.point)
    )
    is_root = attempt.input_index < machine.scenario.root_count
    if machine.model.is_composed:
        # Each multiple of a symbolic amount would have leaves of its own.
        count_growth(machine, subject, 1 if has_sum else _MAX_COMPOSED_COMMIT_COUNT)
    elif not (is_root or is_poller(machine, attempt.input_index)):
        count_growth(machine, subject, get_attempt_limit(machine))
    elif not _spend_growth(machine, subject, get_attempt_limit(machine)):
        set_status(machine, Status.DISABLED)
