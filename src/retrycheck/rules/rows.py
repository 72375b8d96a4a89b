"""Monotone rows: which states of an abstraction can follow which, under all writers of a slice."""

from collections.abc import Iterator
from typing import NamedTuple

from retrycheck.model.steps import Delete, Insert
from retrycheck.rules.abstractions import (
    ABOVE,
    ABSENT,
    BELOW,
    EQUAL,
    EXISTENCE,
    ONLY_ABSENT,
    ONLY_PRESENT,
    ORDERED_STATES,
    UNLISTED,
    RowAbstraction,
    RowState,
    States,
    evaluate_match,
    filter_states,
    get_written_states,
)
from retrycheck.rules.events import Statement
from retrycheck.rules.terms import (
    FALSE,
    NULL,
    TRUE,
    Const,
    FreshValue,
    Input,
    Matched,
    PathTerms,
    create_const,
    split_offset,
)
from retrycheck.rules.writers import RowWriters, Scope, WriterIndex, increments_version

Transitions = dict[RowState, set[RowState]]
_STATES_WITHOUT_VALUE: States = frozenset((ABSENT, NULL))


class TransitionGraph:
    """The transitions of `abstraction` for one row. `domain` has every writable state."""

    def __init__(
        self, abstraction: RowAbstraction, domain: States, initial: States, transitions: Transitions
    ) -> None:
        self.abstraction = abstraction
        self.domain = domain
        self.initial = initial
        self._transitions = transitions
        self._closures: dict[States, States] = {}
        self.reachable = self.compute_closure(initial)

    def compute_closure(self, states: States) -> States:
        """Return the states that a row can ever have after it had one of `states`."""
        closure = self._closures.get(states)
        if closure is None:
            reached, pending = set(states), list(states)
            while pending:
                successors = self._transitions.get(pending.pop(), reached) - reached
                reached |= successors
                pending += successors
            closure = self._closures[states] = frozenset(reached)
        return closure


class RowId(NamedTuple):
    table: str
    key: PathTerms


class RowSpace(WriterIndex):
    """Adds the graphs of the abstractions that each operation tests."""

    def __init__(self, scope: Scope) -> None:
        super().__init__(scope)
        self._graphs: dict[tuple[str, PathTerms, RowAbstraction], TransitionGraph | None] = {}
        self._entry_states: dict[tuple[Statement, TransitionGraph], States] = {}
        self._row_graphs: dict[tuple[str, str, PathTerms], tuple[TransitionGraph, ...]] = {}

    def get_graphs(self, statement: Statement) -> tuple[TransitionGraph, ...]:
        """Return the graphs of the row of `statement`. The first is that of its existence."""
        table, key = statement.table, statement.key
        graphs = self._row_graphs.get((statement.operation, table, key))
        if graphs is None:
            abstractions = dict.fromkeys((EXISTENCE, *self._iter_abstractions(statement)))
            candidates = (self.get_graph(table, key, abstraction) for abstraction in abstractions)
            graphs = tuple(graph for graph in candidates if graph is not None)
            self._row_graphs[statement.operation, table, key] = graphs
        return graphs

    def _iter_abstractions(self, statement: Statement) -> Iterator[RowAbstraction]:
        columns = self.tables[statement.table].columns
        for name, other in self.paths[statement.operation].comparisons.get(statement.table, ()):
            kind = columns[name].kind if name in columns else None
            if kind in ("list", "bool"):
                yield RowAbstraction(name)
            elif kind == "int" and isinstance(other, Input):
                yield RowAbstraction(name, other)

    def get_graph(
        self, table: str, key: PathTerms, abstraction: RowAbstraction
    ) -> TransitionGraph | None:
        """Return the graph of `abstraction`, or `None` if nothing is known about its changes."""
        if (table, key, abstraction) not in self._graphs:
            self._graphs[table, key, abstraction] = self._build_graph(table, key, abstraction)
        return self._graphs[table, key, abstraction]

    def _build_graph(
        self, table: str, key: PathTerms, abstraction: RowAbstraction
    ) -> TransitionGraph | None:
        writers = self.get_row_writers(table, key)
        values = self._get_initial_values(table, abstraction)
        initial = values | ONLY_ABSENT
        if self.tables[table].initial == "absent" or FreshValue in map(type, key):
            initial = ONLY_ABSENT
        elif self.is_initially_present(table, key):
            initial = values
        if abstraction == EXISTENCE:
            return TransitionGraph(
                abstraction, values | ONLY_ABSENT, initial, _connect_existence(writers)
            )
        if not self.tables[table].unique:
            return None
        if abstraction.bound is not None:
            domain = ORDERED_STATES | _STATES_WITHOUT_VALUE
            transitions = self._connect_versions(writers, abstraction, domain)
            return (
                None
                if transitions is None
                else TransitionGraph(abstraction, domain, initial, transitions)
            )
        domain = self._get_literals(table, abstraction) | _STATES_WITHOUT_VALUE | {UNLISTED}
        domain |= self._collect_used_literals(table, abstraction.column, writers)
        transitions = self.connect_states(writers.writes, abstraction, domain)
        return TransitionGraph(abstraction, domain, initial, transitions)

    def _get_literals(self, table: str, abstraction: RowAbstraction) -> States:
        column_type = self.tables[table].columns[abstraction.column]
        if column_type.kind == "bool":
            return frozenset((TRUE, FALSE))
        return frozenset(map(create_const, column_type.literals))

    def _collect_used_literals(self, table: str, column: str, writers: RowWriters) -> States:
        """Return the literals that are written to `column` or compared with it.

        Its type may not list them: on a path with a call fault, the outcome is a literal.
        """
        terms = [m.get(column) for w in writers.writes for m in (w.values, w.assignments)]
        for paths in self.paths.values():
            terms += [other for name, other in paths.comparisons.get(table, ()) if name == column]
        return frozenset(term for term in terms if isinstance(term, Const))

    def _get_initial_values(self, table: str, abstraction: RowAbstraction) -> States:
        if abstraction == EXISTENCE:
            return ONLY_PRESENT
        declared = self.tables[table].initial_values.get(abstraction.column)
        if abstraction.bound is None and declared is not None:
            return frozenset(map(create_const, declared))
        values = (
            self._get_literals(table, abstraction) if abstraction.bound is None else ORDERED_STATES
        )
        return values | {NULL} if self.can_be_initially_null(table, abstraction.column) else values

    def connect_states(
        self, writes: list[Statement], abstraction: RowAbstraction, domain: States
    ) -> Transitions:
        """Return the transitions that `writes` make between the states of a column."""
        transitions: Transitions = {}
        for write in writes:
            if abstraction.column in write.assignments or isinstance(write.step, Insert | Delete):
                for state in self._list_matched_states(write, abstraction, domain):
                    written = get_written_states(write, abstraction, state, domain)
                    transitions.setdefault(state, set()).update(written)
        return transitions

    def _connect_versions(
        self, writers: RowWriters, abstraction: RowAbstraction, domain: States
    ) -> Transitions | None:
        """Return the transitions of a version, or `None` if a write can decrease it."""
        transitions: Transitions = {BELOW: {EQUAL}, EQUAL: {ABOVE}, ABOVE: set()}
        transitions |= {NULL: set(), ABSENT: set()}
        for write in writers.writes:
            if isinstance(write.step, Insert):
                written = get_written_states(write, abstraction, ABSENT, domain)
                transitions[ABSENT] |= written & {NULL} | ORDERED_STATES
            value = write.assignments.get(abstraction.column)
            if value is None or increments_version(write, abstraction.column):
                continue
            base, offset = split_offset(value)
            guard = self.get_guard_read(write)
            if offset > 0 and guard and base == guard.read.get_column(abstraction.column):
                continue
            if offset < 0 or not isinstance(base, Const | Input) or base == NULL:
                return None
            matched_states = self._list_matched_states(
                write, RowAbstraction(abstraction.column, base), domain
            )
            if ABOVE in matched_states:
                return None
            if NULL in matched_states:
                transitions[NULL] |= ORDERED_STATES
        for successors in transitions.values() if writers.can_delete else ():
            successors.add(ABSENT)
        return transitions

    def connect_commits(self, writes: list[Statement], graph: TransitionGraph) -> TransitionGraph:
        """Return the part of `graph` that `writes` make, without the states inside a commit."""
        transitions: Transitions = {}
        for write in writes:
            edges = self.connect_states([write], graph.abstraction, graph.domain)
            for state in self.get_entry_states(write, graph) if edges else ():
                transitions.setdefault(state, set()).update(*edges.values())
        return TransitionGraph(graph.abstraction, graph.domain, graph.initial, transitions)

    def get_entry_states(self, write: Statement, graph: TransitionGraph) -> States:
        """Return the states that the row can have just before a commit in which `write` matches.

        No commit may replace the row. Its transaction holds it from the first lock on.
        """
        if (write, graph) not in self._entry_states:
            states, conditions = graph.domain, write.before.conditions
            can_insert = self.get_row_writers(write.table, write.key).can_insert
            for event in (*write.before.trail, write):
                if not isinstance(event, Statement) or event.unit != write.unit:
                    continue
                if (event.table, event.key) == (write.table, write.key) and write.before.has_run(
                    event
                ):
                    if event is write or conditions.get(Matched(event.index)):
                        states &= set(self._list_matched_states(event, graph.abstraction, states))
                    elif event.is_locking_read:
                        seen = filter_states(
                            event, conditions.items(), graph.abstraction, graph.domain
                        )
                        states &= graph.domain if can_insert and ABSENT in seen else set(seen)
                if event.is_write and event.table == write.table:
                    break
            self._entry_states[write, graph] = states
        return self._entry_states[write, graph]

    def _list_matched_states(
        self, write: Statement, abstraction: RowAbstraction, domain: States
    ) -> list[RowState]:
        """Return the states in which `write` can match its row."""
        states = [
            state for state in domain if evaluate_match(write, abstraction, state) is not False
        ]
        guard = self.get_guard_read(write)
        if guard is None:
            return states
        seen = filter_states(
            guard.read, write.before.conditions.items(), abstraction, {*states, ABSENT}
        )
        if guard.validity == "found" and ABSENT in seen:
            return states
        return [state for state in states if state in seen]


def _connect_existence(writers: RowWriters) -> Transitions:
    transitions: Transitions = {}
    if any(isinstance(write.step, Insert) for write in writers.writes):
        transitions[ABSENT] = set(ONLY_PRESENT)
    if writers.can_delete:
        transitions.update((state, {ABSENT}) for state in ONLY_PRESENT)
    return transitions
