"""Shows that no input is early: ignored at first, but effective after a peer."""

from itertools import product, starmap

from retrycheck.model.declarations import Table
from retrycheck.model.steps import Insert, Write, iter_steps
from retrycheck.rules.abstractions import RowAbstraction
from retrycheck.rules.context import GoalContext
from retrycheck.rules.events import Statement
from retrycheck.rules.path_states import PathState, Schedule
from retrycheck.rules.rows import TransitionGraph
from retrycheck.rules.terms import EXISTS, PathTerm, Reply, is_input_term, list_leaves
from retrycheck.rules.views import Analysis
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.slices.slices import Slice


def _can_follow_peer(slice_: Slice) -> bool:
    """Return whether, by the kinds of writes, the operation can build on a write of a peer."""
    is_applicable = slice_.operation.kind == "subscriber" or slice_.is_compensation
    if not is_applicable or slice_.goal.level == "atomic":
        return False
    writes = [step for step in iter_steps(slice_.operation.steps) if isinstance(step, Write)]
    return any(
        _list_followed_columns(slice_.tables[write.table], write, earlier)
        for peer in slice_.peers
        for earlier in iter_steps(peer.steps)
        if isinstance(earlier, Write)
        for write in writes
        if write.table == earlier.table
    )


def _list_followed_columns(table: Table, write: Write, earlier: Write) -> list[str]:
    """Return the list columns that both assign, or `EXISTS` if `write` can change a new row."""
    if isinstance(write, Insert) and write.on_conflict != "update" and table.unique:
        return []
    if isinstance(earlier, Insert) or not table.unique:
        return [EXISTS]
    names = get_updates(write).keys() & get_updates(earlier).keys()
    return [name for name in sorted(names) if table.columns[name].kind == "list"]


def can_be_early(context: GoalContext) -> bool:
    """Return whether an input can meet both conditions of an early input, as far as is known."""
    if not _can_follow_peer(context.slice):
        return False
    analysis, paths = context.analysis, context.own_paths
    following_writes = [
        write
        for write in paths.statements
        if write.is_write
        and any(
            _can_follow_write(analysis, write, earlier)
            for earlier in analysis.get_row_writers(write.table, write.key).writes
            if earlier.operation != write.operation
        )
    ]
    declinable_calls = {send.index for send in paths.sends if send.can_decline}
    idle_states = [
        state
        for ending in (paths.endings if following_writes else ())
        if not ending.is_rejection
        and (state := analysis.get_path_state(ending.point, Schedule.FIRST)) is not None
        and not state.collect_executed_steps() - declinable_calls
    ]
    working_states = [
        state
        for point in (paths.actions if idle_states else ())
        if (state := analysis.get_path_state(point, Schedule.SERIAL)) is not None
        and any(
            point.includes_event(write) and state.accesses[write.index].can_write
            for write in following_writes
        )
    ]
    return any(starmap(_can_switch_path, product(idle_states, working_states)))


def _can_switch_path(first: PathState, later: PathState) -> bool:
    """Return whether other inputs can move an input from the path of `first` to that of `later`.

    Of the first attempts, it suffices to consider one that gets the same replies as `later`.
    """
    conditions = (state.point.conditions.items() for state in (first, later))
    for (atom, value), (later_atom, later_value) in zip(*conditions, strict=False):
        if atom != later_atom:
            break
        if value != later_value:
            if all(map(_is_independent_of_rows, list_leaves(atom))):
                return False
            break
    written_tables = set()
    for index, access in first.accesses.items():
        statement, other = access.statement, later.accesses.get(index)
        if (
            other is not None
            and access.is_certain
            and other.is_certain
            and statement.table not in written_tables
            and statement.key == other.statement.key
            and all(map(is_input_term, statement.key))
            and access.graphs == other.graphs
        ):
            reachable = map(TransitionGraph.compute_closure, access.graphs, access.states_before)
            if any(map(frozenset.isdisjoint, reachable, other.states_before)):
                return False
        if access.can_write:
            written_tables.add(statement.table)
    return True


def _is_independent_of_rows(leaf: PathTerm) -> bool:
    if not isinstance(leaf, Reply):
        return is_input_term(leaf)
    is_first_reply = not leaf.can_be_duplicate and all(map(is_input_term, leaf.key or ()))
    return leaf.member == "outcome" and is_first_reply


def _can_follow_write(analysis: Analysis, write: Statement, earlier: Statement) -> bool:
    """Return whether `write` can change a row that `earlier` inserted, or move its column on."""
    assert isinstance(write.step, Write) and isinstance(earlier.step, Write)
    for name in _list_followed_columns(analysis.tables[write.table], write.step, earlier.step):
        abstraction = RowAbstraction(name)
        graph = None if name == EXISTS else analysis.get_graph(write.table, write.key, abstraction)
        if graph is None:
            return True
        first, second = (
            analysis.connect_states([w], abstraction, graph.domain) for w in (earlier, write)
        )
        new_values = set().union(*second.values())
        if any(
            new_values - {before, after}
            for before in graph.reachable
            for after in first.get(before, set()) - {before}
        ):
            return True
    return False
