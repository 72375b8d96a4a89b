"""The committed states of a row lie on one path through its graph, whichever attempts saw them.

So two attempts exclude each other if no path has the states of both. And a commit has happened if
each such path needs it.
"""

from collections.abc import Callable, Hashable, Iterator
from itertools import combinations

from retrycheck.model.steps import Update
from retrycheck.rules.abstractions import States
from retrycheck.rules.effects import Effect
from retrycheck.rules.events import Commit, Statement
from retrycheck.rules.relevance import Relevance
from retrycheck.rules.rows import TransitionGraph
from retrycheck.rules.views import AbstractRow, Analysis, ClassView

_END = 2**31
# Tells whether a write has certainly not been committed to the row of a statement.
_Omission = Callable[[Statement, Statement], bool]


class RowHistories:
    def __init__(self, analysis: Analysis) -> None:
        self._analysis = analysis
        self._graphs: dict[tuple[TransitionGraph, Hashable], TransitionGraph] = {}

    def excludes_views(self, *views: ClassView) -> bool:
        """Return whether attempts of one class cannot reach all of `views`."""
        return self._lack_common_path(views, None, lambda write, statement: False)

    def implies_commit(
        self,
        relevance: Relevance,
        view: ClassView,
        earlier: Effect | None = None,
        later: Effect | None = None,
    ) -> bool:
        """Return whether, given `view` and `earlier`, the input has an effect in a commit between.

        Both bounds are exclusive, in the order of the text.
        """
        start = 0 if earlier is None else earlier.event.unit + isinstance(earlier.event, Commit)
        units = range(start, _END if later is None else later.event.unit)
        # On its way to `later`, a merged attempt need not follow a commit that nobody observes.
        is_effect = relevance.is_selected if later is None else relevance.changes.__contains__

        def is_omitted(write: Statement, statement: Statement) -> bool:
            return (
                write.operation == statement.operation
                and write.unit in units
                and is_effect(write)
                and self._analysis.is_same_input(write, statement.key)
            )

        views = (view,) if earlier is None else (view, earlier.view)
        label = (view.operation, units.start, units.stop)
        return view.input_class.fields is None and self._lack_common_path(views, label, is_omitted)

    def _lack_common_path(
        self, views: tuple[ClassView, ...], label: Hashable, is_omitted: _Omission
    ) -> bool:
        rows: dict[AbstractRow, tuple[Statement, TransitionGraph, set[States]]] = {}
        for view in views:
            for row, statement, graph, states in _iter_committed_states(view):
                rows.setdefault(row, (statement, graph, set()))[2].add(states)
        for statement, full_graph, seen in rows.values():
            if (full_graph, label) not in self._graphs:
                writes = self._analysis.get_row_writers(statement.table, statement.key).writes
                kept = [write for write in writes if not is_omitted(write, statement)]
                self._graphs[full_graph, label] = self._analysis.connect_commits(kept, full_graph)
            if _is_impossible(self._graphs[full_graph, label], seen):
                return True
        return False


def _iter_committed_states(
    view: ClassView,
) -> Iterator[tuple[AbstractRow, Statement, TransitionGraph, States]]:
    """Yield sets of states of which a row has had one after some commit, or at first."""
    state, analysis = view.path_state, view.input_class.analysis
    for row, access, index in view.accessed_abstractions:
        statement, graph = access.statement, access.graphs[index]
        writers = analysis.get_row_writers(statement.table, statement.key)
        if row.abstraction.bound is not None or writers.can_replace:
            continue
        if not (
            access.states_before[index] >= graph.reachable or state.follows_own_write(statement)
        ):
            yield row, statement, graph, access.states_before[index]
        if access.is_matched and statement.unit in state.commits:
            later = (w for w in state.list_unit_writes(statement) if w.index > statement.index)
            if not any(_can_change(write, row) for write in later):
                yield row, statement, graph, access.states_after[index]


def _can_change(write: Statement, row: AbstractRow) -> bool:
    return not isinstance(write.step, Update) or row.abstraction.column in write.assignments


def _is_impossible(graph: TransitionGraph, seen: set[States]) -> bool:
    closures = (graph.compute_closure(frozenset((state,))) for state in graph.initial)
    return all(any(map(closure.isdisjoint, seen)) for closure in closures) or any(
        graph.compute_closure(first).isdisjoint(second)
        and graph.compute_closure(second).isdisjoint(first)
        for first, second in combinations(seen, 2)
    )
