"""Group spans into attempts: an entry span, and the events of the spans below it."""

from __future__ import annotations

import functools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from retrycheck.conformance.bindings import Bindings, Globs, matches_any
from retrycheck.conformance.traces.events import (
    CONSUMER,
    SERVER,
    TABLE_KINDS,
    Attributes,
    Event,
    EventReader,
    get_attribute,
    get_destination,
    get_key,
    get_status_code,
)
from retrycheck.conformance.traces.otlp import Batch, Span, convert_attributes, iter_batches
from retrycheck.conformance.traces.queries import Statement
from retrycheck.schema.locations import Location

_KIND_NAMES = ("UNSPECIFIED", "INTERNAL", "SERVER", "CLIENT", "PRODUCER", "CONSUMER")
_KINDS: dict[int | str, int] = {
    form: number
    for number, name in enumerate(_KIND_NAMES)
    for form in (number, str(number), f"SPAN_KIND_{name}")
}
_ERROR_CODES = (2, "2", "STATUS_CODE_ERROR")
_RETRYABLE_STATUS_CODES = ("408", "409", "429")
_INPUT_PREFIX = "retrycheck.input."
_STATEMENT_KINDS = (*TABLE_KINDS, "lock", "transaction_lock")
_WRITE_KINDS = ("insert", "update", "delete")


class Entry(NamedTuple):
    """What the span of an attempt says. `fields` has the recorded values of the input.

    `ending` is a `return` or a `fail`. `input_id` is shared by the attempts of one input.
    With `is_refused`, the response is a 4xx, which a framework can give without the handler.
    """

    name: str
    operation: str
    topic: str
    ending: Event
    is_refused: bool
    is_receive: bool
    input_id: str
    fields: dict[str, str]


class SpanRecord(msgspec.Struct, gc=False):
    """`keys` has the key of a call, a publish or a lock under "", and parameters by column."""

    trace_id: str
    span_id: str
    parent_id: str
    start: int
    end: int
    scope_name: str
    location: Location
    events: tuple[Event, ...]
    is_ignored: bool = False
    connection: str = ""
    keys: dict[str, str] | None = None
    entry: Entry | None = None


class Attempt(NamedTuple):
    """`spans[i]` is the span of `events[i]`. `entry` is `None` for spans that are in no attempt."""

    entry: Entry | None
    root: SpanRecord
    events: tuple[Event, ...]
    spans: list[SpanRecord]


class SpanStore:
    """Holds the spans of all files by `service.name`, as the files can have them in any order."""

    def __init__(self, bindings: Bindings, reader: EventReader, entry_names: set[str]) -> None:
        """A span that matches one of `entry_names` starts an attempt, whatever its kind."""
        self.span_count = 0
        self.traces = defaultdict[str, defaultdict[str, dict[str, SpanRecord]]](
            lambda: defaultdict(dict)
        )
        self._bindings = bindings
        self._reader = reader
        self._events: dict[tuple[Event, ...], tuple[Event, ...]] = {}
        self._is_ignored = _create_matcher(bindings.ignore.spans)
        self._is_entry_name = _create_matcher(tuple(entry_names))

    def read_files(self, paths: Sequence[Path]) -> None:
        for path in paths:
            for batch in iter_batches(path):
                self.span_count += len(batch.spans)
                traces = self.traces[batch.service_name]
                # An exporter that retries sends a span twice, and the second replaces the first.
                for span in batch.spans:
                    traces[span.trace_id][span.span_id] = self._create_record(span, batch)

    def select_service_names(self, globs: Globs, is_only_service: bool) -> list[str]:
        """If the traces and the model each have one service, their names need not agree."""
        if is_only_service and len(self.traces) == 1:
            return list(self.traces)
        return [name for name in self.traces if matches_any(name, globs)]

    def iter_attempts(self, service_name: str) -> Iterator[Attempt]:
        for spans in self.traces[service_name].values():
            children = defaultdict[str, list[SpanRecord]](list)
            for span in spans.values():
                children[span.parent_id if span.parent_id in spans else ""].append(span)
            roots = children[""]
            for root in roots:
                members, nested = _collect_members(root, children, roots)
                while root.entry and len(nested) == 1 and (inner := nested[0].entry):
                    if root.entry.operation or not (
                        inner.operation or inner.topic == root.entry.topic
                    ):
                        break
                    root.entry = _merge_entries(root.entry, inner)
                    inner_members, nested = _collect_members(nested[0], children, roots)
                    members += inner_members
                roots += nested
                members.sort(key=lambda span: (span.start, span.end))
                # A span that only polls the broker, or only holds attempts, is not one itself.
                if members or (root.entry and not root.entry.is_receive and not nested):
                    yield _Sequencer().build_attempt(root, _remove_duplicates(members))

    def _create_record(self, span: Span, batch: Batch) -> SpanRecord:
        record = SpanRecord(
            span.trace_id,
            span.span_id,
            span.parent_span_id or "",
            span.start_time_unix_nano,
            span.end_time_unix_nano,
            batch.scope_name,
            batch.location,
            (),
            self._is_ignored(span.name),
        )
        if record.is_ignored:
            return record
        attributes = convert_attributes(span.attributes)
        kind = _KINDS.get(span.kind, 0)
        is_error = span.status.code in _ERROR_CODES or "error.type" in attributes
        operation = get_attribute(attributes, "messaging.operation.type", "messaging.operation")
        is_entry = kind == SERVER or (kind == CONSUMER and operation not in ("settle", "ack"))
        events = self._reader.read_events(span.name, kind, attributes, is_error)
        if (
            is_entry
            or "retrycheck.operation" in attributes
            or (not events and self._is_entry_name(span.name))
        ):
            record.entry = self._read_entry(span.name, attributes, is_error, operation == "receive")
        elif events:
            record.events = self._events.setdefault(events, events)
            record.connection = attributes.get("retrycheck.db.connection", "")
            record.keys = _read_keys(events[-1].statement, attributes) or None
        return record

    def _read_entry(
        self, name: str, attributes: Attributes, is_error: bool, is_receive: bool
    ) -> Entry:
        code, status = get_status_code(attributes), attributes.get("retrycheck.status", "")
        has_failed = is_error or code in _RETRYABLE_STATUS_CODES or code.startswith("5")
        offset = get_attribute(
            attributes, "messaging.kafka.offset", "messaging.kafka.message.offset"
        )
        partition = attributes.get("messaging.destination.partition.id", "")
        message_id = attributes.get("messaging.message.id") or (offset and f"{partition}:{offset}")
        topic = self._reader.find_topic(get_destination(attributes))
        fields = {
            key.removeprefix(_INPUT_PREFIX): value
            for key, value in attributes.items()
            if key.startswith(_INPUT_PREFIX)
        }
        if message := attributes.get("retrycheck.message"):
            fields["message"] = self._bindings.find_message(topic, message)
        return Entry(
            name,
            attributes.get("retrycheck.operation", ""),
            topic,
            Event("fail") if has_failed and not status else Event("return", outcome=status),
            code.startswith("4") and not status,
            is_receive,
            get_key(attributes) or message_id,
            fields,
        )


def _create_matcher(globs: Globs) -> Callable[[str], bool]:
    return functools.lru_cache(4096)(lambda name: matches_any(name, globs))


def _read_keys(statement: Statement, attributes: Attributes) -> dict[str, str]:
    keys = {
        column: attributes[name]
        for clause, column, name in statement.parameters
        if clause != "set" and name in attributes
    }
    if not statement.target and (key := get_key(attributes)):
        keys[""] = key
    return keys


def _collect_members(
    root: SpanRecord, children: dict[str, list[SpanRecord]], roots: list[SpanRecord]
) -> tuple[list[SpanRecord], list[SpanRecord]]:
    """Return the spans with events from `root` down, and the entries that are nested in it.

    A call, publish or lock hides the spans of the client library below it, but not its queries.
    An entry below one of those is its receiver, and is appended to `roots`.
    """
    members, nested, pending = list[SpanRecord](), list[SpanRecord](), [(root, False)]
    while pending:
        span, is_hidden = pending.pop()
        if span.entry is not None and span is not root:
            (roots if is_hidden else nested).append(span)
            continue
        if span.is_ignored:
            continue
        if span.events:
            is_query = bool(span.events[0].statement.kind)
            if not is_hidden or (is_query and "lock" not in span.events[0].kind):
                members.append(span)
            is_hidden |= not is_query
        if span.span_id in children:
            pending += ((child, is_hidden) for child in children[span.span_id])
    return members, nested


def _merge_entries(outer: Entry, inner: Entry) -> Entry:
    """`outer` is a framework's span. The sender sees its result, whatever that of `inner` was."""
    is_returned = outer.ending.kind == inner.ending.kind == "return"
    return inner._replace(
        topic=inner.topic or outer.topic,
        ending=inner.ending if is_returned or inner.ending.outcome else outer.ending,
        is_refused=outer.is_refused and not inner.ending.outcome,
        input_id=inner.input_id or outer.input_id,
        fields=outer.fields | inner.fields,
    )


def _remove_duplicates(spans: list[SpanRecord]) -> list[SpanRecord]:
    """An ORM and its driver can both record one query. One of the two spans stays."""
    kept: list[SpanRecord] = []
    for span in spans:
        last = kept[-1] if kept and span.start < kept[-1].end else None
        if last and (last.scope_name != span.scope_name or last.span_id == span.parent_id):
            steps = [[event[:3] for event in item.events] for item in (last, span)]
            if steps[0] == steps[1] and span.events[0].statement.kind:
                if last.connection or last.events[0].outcome:
                    continue
                kept.pop()
        kept.append(span)
    return kept


class _Sequencer:
    """Gives each statement the isolation level of the transaction that its connection has open."""

    def __init__(self) -> None:
        self._events: list[Event] = []
        self._spans: list[SpanRecord] = []
        self._begin_index: int | None = None
        self._connection = self._next_level = self._session_level = ""
        self._transaction_lock_count = 0

    def build_attempt(self, root: SpanRecord, spans: list[SpanRecord]) -> Attempt:
        for span in spans:
            events = span.events
            # One query is atomic.
            if len(events) > 1 and self._begin_index is None and _is_compound_write(events):
                events = (Event("begin", isolation="read_committed"), *events, Event("commit"))
            for event in events:
                self._add_event(event, span)
        if root.entry is not None:
            self._append_event(root.entry.ending, root)
        return Attempt(root.entry, root, tuple(self._events), self._spans)

    def _add_event(self, event: Event, span: SpanRecord) -> None:
        kind, index = event.kind, self._begin_index
        is_inside = index is not None and (
            span.connection == self._connection or not (span.connection and self._connection)
        )
        if is_inside and index is not None and event.statement.kind in _STATEMENT_KINDS:
            event = _set_isolation(event, self._events[index].isolation)
        if kind == "begin" and index is not None:
            self._append_event(Event("unknown", mode="a transaction during another"), span)
        elif kind == "begin":
            level = event.mode or self._next_level or self._session_level or event.isolation
            self._begin_index, self._connection = len(self._events), span.connection
            self._next_level = ""
            self._append_event(Event("begin", isolation=level), span)
        elif kind == "session_isolation":
            self._session_level = event.mode
        elif kind == "isolation":
            if index is None:
                self._next_level = event.mode
            elif event.mode:
                self._events[index] = Event("begin", isolation=event.mode)
        elif kind in ("commit", "rollback"):
            if is_inside:
                self._end_transaction(event, span)
        elif kind == "transaction_lock":
            self._append_event(event._replace(kind="lock"), span)
            self._transaction_lock_count += 1
            if not is_inside:
                self._release_locks(span)
        else:
            self._append_event(event, span)

    def _end_transaction(self, event: Event, span: SpanRecord) -> None:
        self._append_event(Event(event.kind, is_error=event.is_error), span)
        self._begin_index = None
        self._release_locks(span)

    def _release_locks(self, span: SpanRecord) -> None:
        for _ in range(self._transaction_lock_count):
            self._append_event(Event("unlock", mode="at the end of the transaction"), span)
        self._transaction_lock_count = 0

    def _append_event(self, event: Event, span: SpanRecord) -> None:
        self._events.append(event)
        self._spans.append(span)


def _is_compound_write(events: tuple[Event, ...]) -> bool:
    kinds = [event.kind for event in events]
    return any(kind in _WRITE_KINDS for kind in kinds) and not {"begin", "commit"} & set(kinds)


@functools.lru_cache(4096)
def _set_isolation(event: Event, isolation: str) -> Event:
    return event._replace(isolation=isolation)
