"""Orders the events of an attempt, and ties its transactions and locks to their connections."""

import functools
from collections.abc import Iterator

from retrycheck.conformance.traces.events import TABLE_KINDS, WORK_KINDS, Event
from retrycheck.conformance.traces.records import Attempt, SpanRecord

_STATEMENT_KINDS = (*TABLE_KINDS, "lock", "transaction_lock")
_WRITE_KINDS = ("insert", "update", "delete")
_SETTING_KINDS = ("begin", "isolation", "session_isolation", "reset", "discard")
_OVERLAP = Event("unknown", mode="work that has not ended when the next step starts")


def build_attempt(root: SpanRecord, spans: list[SpanRecord]) -> Attempt:
    """`spans` are sorted by their start."""
    sequencer, entry = _Sequencer(), root.entry
    # A failed attempt is retried, and the span of a receive can end before its handler starts.
    is_ending_timed = entry is not None and entry.ending.kind == "return" and not entry.is_receive
    late = [s for s in spans if is_ending_timed and 0 < root.end < s.end and _is_work(s)]
    for span, is_overlapped in _iter_ordered_spans([s for s in spans if s not in late]):
        sequencer.add_span(span, is_overlapped)
    if entry is not None:
        sequencer.append_event(entry.ending, root)
    for span in late:
        sequencer.add_span(span, is_overlapped=False)
    return Attempt(entry, root, tuple(sequencer.events), sequencer.spans)


def _iter_ordered_spans(spans: list[SpanRecord]) -> Iterator[tuple[SpanRecord, bool]]:
    """Work counts from its end, so an acknowledgement precedes all that is still running."""
    acknowledgements = [span for span in spans if span.events[0].kind == "acknowledge"]
    running: SpanRecord | None = None
    for span in (span for span in spans if span.events[0].kind != "acknowledge"):
        end = span.end if _is_work(span) else span.start
        while acknowledgements and acknowledgements[0].start < end:
            yield acknowledgements.pop(0), False
        # A library has spans below that of its call, and an ORM records a query beside its driver.
        is_part = span.is_nested or (
            running is not None
            and running.scope_name != span.scope_name
            and all(each.events[0].statement.kind for each in (running, span))
        )
        yield span, running is not None and span.start < running.end and not is_part
        is_awaited = _is_work(span) or span.events[0].kind.endswith("lock")
        if is_awaited and not span.is_nested and (running is None or span.end > running.end):
            running = span
    yield from ((span, False) for span in acknowledgements)


def _is_work(span: SpanRecord) -> bool:
    return any(event.kind in (*WORK_KINDS, "commit") for event in span.events)


class _Sequencer:
    """Gives each statement the isolation level of the transaction that its connection has open."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.spans: list[SpanRecord] = []
        self._begin_index: int | None = None
        self._connection = ""
        # Both are keyed by connection.
        self._next_levels: dict[str, str] = {}
        self._session_levels: dict[str, str] = {}
        # PostgreSQL discards the settings of a transaction that rolls back, also after an error.
        self._committed_levels: dict[str, str] = {}
        self._is_postgresql = self._is_aborted = False
        # The connection of each lock of the database that is held.
        self._lock_connections: list[str] = []
        self._transaction_lock_count = 0

    def add_span(self, span: SpanRecord, is_overlapped: bool) -> None:
        events = span.events
        # One query is atomic.
        if len(events) > 1 and self._begin_index is None and _is_compound_write(events):
            events = (Event("begin", isolation="read_committed"), *events, Event("commit"))
        for event in (*[_OVERLAP] * is_overlapped, *events):
            self._add_event(event, span)

    def _add_event(self, event: Event, span: SpanRecord) -> None:
        kind, index, connection = event.kind, self._begin_index, span.connection
        is_inside = index is not None and _may_be_equal(connection, self._connection)
        if is_inside and index is not None and event.statement.kind in _STATEMENT_KINDS:
            event = _set_isolation(event, self.events[index].isolation)
        if is_inside and event.is_error and event.statement.kind and kind != "commit":
            self._is_aborted |= self._is_postgresql
        if kind == "error" or (event.is_error and kind in _SETTING_KINDS):
            return
        if kind in _WRITE_KINDS and not all(
            _may_be_equal(connection, each) for each in self._lock_connections
        ):
            mode = "a write on another connection than that of its lock"
            self.append_event(Event("unknown", mode=mode), span)
        if kind == "begin" and index is not None:
            self.append_event(Event("unknown", mode="a transaction during another"), span)
        elif kind == "begin":
            level = event.mode or _get_level(self._next_levels, connection)
            level = level or _get_level(self._session_levels, connection) or event.isolation
            self._begin_index, self._connection = len(self.events), connection
            self._next_levels.clear()
            self._committed_levels = dict(self._session_levels)
            self._is_postgresql, self._is_aborted = event.isolation == "read_committed", False
            self.append_event(Event("begin", isolation=level), span)
        elif kind == "session_isolation":
            self._session_levels.update({connection: event.mode} if event.mode else {})
        elif kind in ("reset", "discard"):
            self._session_levels[connection] = ""
            if kind == "discard" and self._lock_connections:
                self.append_event(Event("unknown", mode="DISCARD ALL while a lock is held"), span)
        elif kind == "isolation":
            if is_inside and index is not None and event.mode:
                self.events[index] = Event("begin", isolation=event.mode)
            elif not is_inside and event.isolation == "mysql_repeatable_read":
                # PostgreSQL ignores the statement outside a transaction.
                self._next_levels[connection] = event.mode
        elif kind in ("commit", "rollback"):
            if is_inside:
                self._end_transaction(event, span)
        elif kind == "transaction_lock":
            self._add_lock(event._replace(kind="lock"), span)
            self._transaction_lock_count += 1
            if not is_inside:
                self._release_locks(span)
        elif kind == "lock" and event.statement.kind:
            self._add_lock(event, span)
        else:
            if kind == "unlock" and event.statement.kind:
                del self._lock_connections[-1:]
            self.append_event(event, span)

    def _add_lock(self, event: Event, span: SpanRecord) -> None:
        self._lock_connections.append(span.connection)
        self.append_event(event, span)

    def _end_transaction(self, event: Event, span: SpanRecord) -> None:
        kind = "rollback" if self._is_aborted else event.kind
        if self._is_postgresql and (kind == "rollback" or event.is_error):
            self._session_levels = self._committed_levels
        self.append_event(Event(kind, is_error=event.is_error), span)
        self._begin_index = None
        self._release_locks(span)

    def _release_locks(self, span: SpanRecord) -> None:
        for _ in range(self._transaction_lock_count):
            del self._lock_connections[-1:]
            self.append_event(Event("unlock", mode="at the end of the transaction"), span)
        self._transaction_lock_count = 0

    def append_event(self, event: Event, span: SpanRecord) -> None:
        self.events.append(event)
        self.spans.append(span)


def _may_be_equal(connection: str, other: str) -> bool:
    return connection == other or not (connection and other)


def _get_level(levels: dict[str, str], connection: str) -> str:
    return next((levels[each] for each in reversed(levels) if _may_be_equal(each, connection)), "")


def _is_compound_write(events: tuple[Event, ...]) -> bool:
    kinds = [event.kind for event in events]
    return any(kind in _WRITE_KINDS for kind in kinds) and not {"begin", "commit"} & set(kinds)


@functools.lru_cache(4096)
def _set_isolation(event: Event, isolation: str) -> Event:
    return event._replace(isolation=isolation)
