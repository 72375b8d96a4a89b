"""The states that a row can have between two accesses of an attempt, and who can write it then.

A status can keep other inputs from a row as a lock does: no write that needs `pending` matches
between a commit that sets `processing` and a later one that still finds `processing`.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from retrycheck.rules.abstractions import States
from retrycheck.rules.events import Statement
from retrycheck.rules.path_states import PathState, RowAccess
from retrycheck.rules.rows import RowSpace, TransitionGraph


class Window(NamedTuple):
    """For some time, each committed state of a row is one of `states` of its graph `position`."""

    position: int
    graph: TransitionGraph
    states: States

    def excludes_writes(self, space: RowSpace, writes: Iterable[Statement]) -> bool:
        """Return whether none of `writes` can match in a transaction that commits in the window."""
        return all(self.states.isdisjoint(space.get_entry_states(w, self.graph)) for w in writes)


def list_row_accesses(state: PathState, statement: Statement) -> list[RowAccess]:
    """Return the accesses with the table and the key of `statement`, in order."""
    return [
        access
        for access in state.accesses.values()
        if access.statement.table == statement.table and access.statement.key == statement.key
    ]


def is_current(state: PathState, access: RowAccess) -> bool:
    """Return whether `access` has run, and saw the latest commit of its row."""
    statement = access.statement
    return access.is_certain and not (is_stale(access) or state.follows_own_write(statement))


def iter_windows(
    space: RowSpace, state: PathState, first: RowAccess, last: RowAccess | None = None
) -> Iterator[Window]:
    """Yield windows from `first` to `last`, for which `is_current` holds, or else for ever.

    If `first` locks its row in a transaction that commits, they start after that commit.
    """
    statement = first.statement
    writers = space.get_row_writers(statement.table, statement.key)
    if statement.is_lagging or writers.can_delete or writers.can_replace:
        return
    if first.is_locked and statement.unit in state.commits:
        accesses = list_row_accesses(state, statement)
        own = (a for a in reversed(accesses) if a.is_certain and a.statement.unit == statement.unit)
        start = next(a for a in own if not is_stale(a)).states_after
    elif state.follows_own_write(statement):
        return
    else:
        start = first.states_before
    for index, graph in enumerate(first.graphs):
        states = graph.compute_closure(start[index])
        if last is not None:
            end = last.states_before[index]
            states = frozenset(s for s in states if graph.compute_closure(frozenset((s,))) & end)
        if graph.abstraction.bound is None and not states >= graph.reachable:
            yield Window(index, graph, states)


def is_stale(access: RowAccess) -> bool:
    """Return whether `access` can have seen an earlier commit than the latest."""
    statement = access.statement
    return statement.is_lagging or (statement.reads_snapshot and not access.is_locked)
