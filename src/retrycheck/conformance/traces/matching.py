"""Run the events of an attempt through the graph of its operation, on all paths at once."""

from collections import defaultdict
from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

from retrycheck.conformance.documents import get_flag, get_mapping, get_text
from retrycheck.conformance.traces.conditions import (
    Facts,
    assume_condition,
    bind_value,
    forget_binding,
)
from retrycheck.conformance.traces.events import TABLE_KINDS, Event, normalize_literal
from retrycheck.conformance.traces.graph import Goal, Graph, Vertex

_MAX_STATE_COUNT = 20_000
_CONSUMING_KINDS = ("step", "unlock", "return", "fail")
_WEAKEST_LEVELS = ("read_committed", "mysql_repeatable_read")


class Phase(Enum):
    """How the transaction of the code relates to that of the model.

    A transaction counts from its first write or lock, so one statement is the same with or without
    one, and an ORM may begin one early.
    """

    IDLE = auto()
    # Both are open. `LOCKED` has no write yet, so a rollback is as good as a commit.
    LOCKED = auto()
    WRITTEN = auto()
    # That of the code has ended, and that of the model has to end before its next step.
    COMMITTED = auto()
    ROLLED_BACK = auto()
    # That of the model has ended, and that of the code has to end before its next event.
    END_DUE = auto()
    COMMIT_DUE = auto()
    ROLLBACK_DUE = auto()


_OPEN_PHASES = (Phase.IDLE, Phase.LOCKED, Phase.WRITTEN)
_PHASES_AFTER_MODEL = {
    "commit": {
        Phase.IDLE: Phase.IDLE,
        Phase.LOCKED: Phase.END_DUE,
        Phase.WRITTEN: Phase.COMMIT_DUE,
        Phase.COMMITTED: Phase.IDLE,
        Phase.END_DUE: Phase.END_DUE,
        Phase.COMMIT_DUE: Phase.COMMIT_DUE,
    },
    "rollback": {
        Phase.IDLE: Phase.IDLE,
        Phase.LOCKED: Phase.END_DUE,
        Phase.WRITTEN: Phase.ROLLBACK_DUE,
        Phase.ROLLED_BACK: Phase.IDLE,
    },
}
_PHASES_AFTER_CODE = {
    "commit": {
        Phase.LOCKED: Phase.COMMITTED,
        Phase.WRITTEN: Phase.COMMITTED,
        Phase.END_DUE: Phase.IDLE,
        Phase.COMMIT_DUE: Phase.IDLE,
        Phase.ROLLBACK_DUE: None,
    },
    "rollback": {
        Phase.LOCKED: Phase.COMMITTED,
        Phase.WRITTEN: Phase.ROLLED_BACK,
        Phase.END_DUE: Phase.IDLE,
        Phase.COMMIT_DUE: None,
        Phase.ROLLBACK_DUE: Phase.IDLE,
    },
}
_PHASE_REASONS = {
    Phase.COMMITTED: "The code has ended a transaction that the model continues.",
    Phase.ROLLED_BACK: "The code has rolled back a transaction that the model continues.",
    Phase.END_DUE: "The code's transaction is still open, and the model's has ended.",
    Phase.COMMIT_DUE: "The code's transaction is still open, and the model's has committed.",
    Phase.ROLLBACK_DUE: "The model rolls the transaction back first.",
}


class Snapshot(Enum):
    """The snapshot of the code's transaction, which a read that is no step can take."""

    NONE = auto()
    # Taken before the model takes its own. That is harmless until another step intervenes.
    EARLY = auto()
    STALE = auto()
    # Taken together with that of the model's transaction.
    MODELLED = auto()


class StateLimitError(Exception):
    pass


class _State(NamedTuple):
    vertex: Vertex
    phase: Phase
    facts: Facts
    snapshot: Snapshot = Snapshot.NONE


class _Edge(NamedTuple):
    """`vertex` was executed. `source` is before the last event if `consumes`, or else after it."""

    source: _State
    vertex: Vertex | None
    consumes: bool


_Layer = dict[_State, list[_Edge]]


class Match(NamedTuple):
    """`steps[i]` has the vertices that event `i` executes on some path."""

    goals: frozenset[Goal]
    steps: list[set[Vertex]]


class Mismatch(NamedTuple):
    """No path has the event at `event_index`. `vertex` is the step that it resembles most."""

    event_index: int
    vertex: Vertex
    reason: str


class Matcher:
    """Without `has_boundaries`, the traces lack BEGIN and COMMIT, and transactions are ignored."""

    def __init__(self, graph: Graph, has_boundaries: bool) -> None:
        self._graph = graph
        self._has_boundaries = has_boundaries
        operation = graph.operation
        self._dead_letter_topic = get_text(operation.node, "subscribe", "dead_letters") or None
        facts = operation.facts
        self._can_acknowledge_early = get_text(facts, "delivery") in (
            "at_most_once",
            "best_effort",
        ) or (
            get_text(facts, "preset", "acknowledge") == "automatic"
            or get_text(facts, "preset", "on_failure") in ("skip", "dead_letter")
        )

    def match_events(self, events: tuple[Event, ...], facts: Facts) -> Match | Mismatch:
        layers: list[_Layer] = [{_create_state(self._graph.start, Phase.IDLE, facts): []}]
        for event in events:
            self._close_layer(layers[-1])
            layer: _Layer = defaultdict(list)
            for state in layers[-1]:
                for vertex, successor in self._consume_event(state, event):
                    snapshot = _update_snapshot(state.snapshot, event, vertex)
                    layer[successor._replace(snapshot=snapshot)].append(_Edge(state, vertex, True))
            if not layer:
                return self._explain_mismatch(events, layers)
            layers.append(layer)
        return _trace_back(layers)

    def _close_layer(self, layer: _Layer) -> None:
        pending = list(layer)
        while pending:
            state = pending.pop()
            for successor in _iter_silent_successors(state):
                successor = successor._replace(snapshot=state.snapshot)
                if successor not in layer:
                    layer[successor] = []
                    pending.append(successor)
                layer[successor].append(_Edge(state, state.vertex, False))
            if len(layer) > _MAX_STATE_COUNT:
                raise StateLimitError(f"an attempt has more than {_MAX_STATE_COUNT:,} readings")

    def _consume_event(self, state: _State, event: Event) -> Iterator[tuple[Vertex | None, _State]]:
        vertex, phase, facts, _ = state
        failure = _State(self._graph.failure, Phase.IDLE, frozenset())
        if vertex.kind == event.kind == "commit" and event.is_error:
            yield None, _create_state(vertex.handler, Phase.IDLE, facts)
        if vertex.kind not in _CONSUMING_KINDS:
            return
        if vertex.kind == "step":
            if self._find_obstacle(state, event) == "":
                yield from ((vertex, item) for item in self._execute_step(state, event))
        elif event.kind == vertex.kind == "unlock" and phase in (*_OPEN_PHASES, Phase.COMMITTED):
            yield vertex, _create_state(vertex.successor, phase, facts)
        elif event.kind == vertex.kind and phase is Phase.IDLE:
            statuses = ("", normalize_literal(vertex.name))
            yield from [(vertex, state)] * (normalize_literal(event.outcome) in statuses)
        if event.kind in ("commit", "rollback"):
            yield from ((None, item) for item in self._end_transaction(state, event))
        elif event.kind in ("fail", "unlock"):
            # An attempt can fail anywhere, but not with a part of a transaction committed.
            if phase is not Phase.COMMITTED and (event.kind == "fail" or phase is Phase.IDLE):
                yield None, failure
        elif event.kind == "publish" and event.target == self._dead_letter_topic:
            yield from [(None, _State(self._graph.end, phase, frozenset()))] * (phase is Phase.IDLE)
        elif event.kind == "acknowledge":
            if self._can_acknowledge_early or (phase is Phase.IDLE and _is_final(vertex)):
                yield None, state
        elif event.kind == "begin" or self._is_tolerated_read(event):
            yield None, state

    def _is_tolerated_read(self, event: Event) -> bool:
        """An ORM reads freely, and a poller may lock the rows that it selects."""
        difference = self._find_poll_difference(event)
        return event.is_plain_read if difference is None else not difference

    def _find_poll_difference(self, event: Event) -> str | None:
        return self._graph.poll.find_difference(event) if self._graph.poll else None

    def _end_transaction(self, state: _State, event: Event) -> Iterator[_State]:
        vertex, phase, facts, _ = state
        if not event.is_error and (changed := _PHASES_AFTER_CODE[event.kind].get(phase, phase)):
            yield _State(vertex, changed, facts)
        if event.is_error or event.kind == "rollback":
            yield _State(self._graph.failure, Phase.IDLE, frozenset())

    def _find_obstacle(self, state: _State, event: Event) -> str | None:
        """Return why `event` is not the step of `state`, as `Expectation.find_difference` does."""
        vertex, phase, *_ = state
        assert vertex.expectation is not None
        if (difference := vertex.expectation.find_difference(event)) != "":
            return difference
        if phase not in _OPEN_PHASES:
            return _PHASE_REASONS[phase]
        if state.snapshot is Snapshot.STALE and _uses_snapshot(event):
            return "It uses a snapshot that the code took before an earlier step, unlike the model."
        if not self._has_boundaries or event.kind not in TABLE_KINDS or not vertex.isolation:
            return ""
        if event.isolation and event.isolation != vertex.isolation:
            return f"Its isolation is {event.isolation}, and {vertex.isolation} in the model."
        is_harmless = event.is_plain_read and vertex.isolation == "read_committed"
        is_alone = phase is Phase.IDLE and vertex.isolation in _WEAKEST_LEVELS
        if not (event.isolation or is_harmless or is_alone):
            return "It is outside the transaction that the model has."
        return ""

    def _execute_step(self, state: _State, event: Event) -> Iterator[_State]:
        vertex, phase, facts, _ = state
        expectation = vertex.expectation
        assert expectation is not None
        if event.is_error:
            is_open = bool(event.isolation) or phase is not Phase.IDLE
            ending = Phase.ROLLBACK_DUE if phase is Phase.WRITTEN else Phase.END_DUE
            yield _create_state(vertex.handler, ending if is_open else Phase.IDLE, facts)
            return
        if event.kind in TABLE_KINDS and self._has_boundaries:
            phase = _get_phase_after_statement(state, event)
        name, step, outcome = expectation.binding_name, expectation.step, event.outcome
        facts = forget_binding(name, facts) if name else facts
        if name and outcome and event.kind == "call":
            facts |= {(f"{name}.outcome", normalize_literal(outcome), True)}
        elif name and outcome and "prefix" not in get_mapping(step):
            facts |= {(f"exists({name})" if event.kind == "read" else name, outcome, True)}
        if event.kind == "lock" and outcome != "true" and event.mode != "wait":
            yield _create_state(vertex.alternative or vertex, phase, facts)
        if event.kind == "call" and outcome == "timeout":
            yield _create_state(vertex.alternative or self._graph.failure, phase, facts)
            if get_flag(step, "retry"):
                yield state
        elif event.kind != "lock" or outcome != "false":
            yield _create_state(vertex.successor, phase, facts)

    def _explain_mismatch(self, events: tuple[Event, ...], layers: list[_Layer]) -> Mismatch:
        index = len(layers) - 1
        if difference := self._find_poll_difference(events[index]):
            return Mismatch(index, self._graph.start, f"It is not the `poll`. {difference}")
        states = [state for state in layers[index] if state.vertex.kind in _CONSUMING_KINDS]
        if not states:
            return Mismatch(index, self._graph.start, "The model ends its transaction otherwise.")
        # A read that was tolerated can be the step that a path still waits for.
        reads = {
            state.vertex: Mismatch(earlier, state.vertex, reason)
            for earlier in range(index)
            for state in (layers[earlier] if events[earlier].is_plain_read else ())
            if state.vertex.kind == "step"
            and (reason := self._find_obstacle(state, events[earlier])) is not None
        }
        states = [s for s in states if s.vertex not in reads or reads[s.vertex].reason] or states
        states.sort(key=lambda state: (state.vertex.kind != "step", state.vertex.location))
        for state in states:
            if state.vertex.kind == "step" and (
                reason := self._find_obstacle(state, events[index])
            ):
                return Mismatch(index, state.vertex, reason)
        if (read := reads.get(states[0].vertex)) and read.reason:
            return read
        names = " or ".join(dict.fromkeys(map(_format_expected_event, states)))
        return Mismatch(index, states[0].vertex, f"Here the model can only {names}.")


def _create_state(vertex: Vertex | None, phase: Phase, facts: Facts) -> _State:
    assert vertex is not None
    return _State(vertex, phase, frozenset(fact for fact in facts if fact[0] in vertex.live_terms))


def _iter_silent_successors(state: _State) -> Iterator[_State]:
    vertex, phase, facts, _ = state
    if vertex.kind == "branch" and vertex.expression is not None:
        for is_true, successor in ((True, vertex.successor), (False, vertex.alternative)):
            for extended in assume_condition(vertex.expression, is_true, facts):
                yield _create_state(successor, phase, extended)
    elif vertex.kind == "let" and vertex.expression is not None:
        for extended in bind_value(vertex.name, vertex.expression, facts):
            yield _create_state(vertex.successor, phase, extended)
    elif vertex.kind in ("loop", "skip"):
        for successor in filter(None, (vertex.successor, vertex.alternative)):
            yield _create_state(successor, phase, forget_binding(vertex.name, facts))
    elif changed := _PHASES_AFTER_MODEL.get(vertex.kind, {}).get(phase):
        yield _create_state(vertex.successor, changed, facts)


def _get_phase_after_statement(state: _State, event: Event) -> Phase:
    vertex, phase, *_ = state
    if event.is_plain_read and vertex.isolation in ("", "read_committed"):
        return phase
    has_written = phase is Phase.WRITTEN or (event.kind != "read" and event.outcome != "false")
    if not event.isolation:
        return Phase.COMMITTED if vertex.isolation else Phase.IDLE
    if vertex.isolation:
        return Phase.WRITTEN if has_written else Phase.LOCKED
    return Phase.COMMIT_DUE if has_written else Phase.END_DUE


def _uses_snapshot(event: Event) -> bool:
    if event.isolation == "mysql_repeatable_read":
        return event.is_plain_read
    return event.isolation in ("snapshot", "serializable") and event.kind in TABLE_KINDS


def _update_snapshot(snapshot: Snapshot, event: Event, vertex: Vertex | None) -> Snapshot:
    """`vertex` is the step that `event` executes, if any."""
    if event.kind in ("commit", "rollback"):
        return Snapshot.NONE
    if snapshot in (Snapshot.STALE, Snapshot.MODELLED):
        return snapshot
    if _uses_snapshot(event):
        return Snapshot.MODELLED if vertex and vertex.isolation else Snapshot.EARLY
    # PostgreSQL takes the snapshot before the query that asks for an advisory lock waits.
    is_taken = snapshot is Snapshot.EARLY or event.isolation in ("snapshot", "serializable")
    return Snapshot.STALE if vertex and is_taken else snapshot


def _is_final(vertex: Vertex) -> bool:
    while vertex.kind == "unlock" and vertex.successor is not None:
        vertex = vertex.successor
    return vertex.kind == "return"


def _format_expected_event(state: _State) -> str:
    vertex, phase, *_ = state
    if phase in (Phase.END_DUE, Phase.COMMIT_DUE, Phase.ROLLBACK_DUE):
        return "roll back" if phase is Phase.ROLLBACK_DUE else "commit"
    if vertex.expectation is not None:
        return vertex.expectation.format_step()
    return f"return {vertex.name}" if vertex.kind == "return" else vertex.kind


def _trace_back(layers: list[_Layer]) -> Match:
    """Collect what the paths that reach the last layer have executed."""
    goals, steps = set[Goal](), list[set[Vertex]]()
    # A failed attempt shows nothing about the branches after its last step.
    is_evidence = dict.fromkeys(layers[-1], False)
    for layer in reversed(layers):
        executed, earlier = set[Vertex](), dict[_State, bool]()
        pending = list(is_evidence.items())
        while pending:
            state, is_shown = pending.pop()
            for source, vertex, consumes in layer[state]:
                is_source_shown = is_shown or (consumes and vertex is not None)
                if vertex is not None and vertex.goal is not None and is_source_shown:
                    goals.add(vertex.goal)
                if consumes:
                    executed.update(filter(None, [vertex]))
                    earlier[source] = earlier.get(source, False) or is_source_shown
                elif source not in is_evidence or is_source_shown > is_evidence[source]:
                    is_evidence[source] = is_source_shown
                    pending.append((source, is_source_shown))
        steps.append(executed)
        is_evidence = earlier
    return Match(frozenset(goals), steps[-2::-1])
