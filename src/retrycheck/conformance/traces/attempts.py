"""Group spans into attempts: an entry span, and the events of the spans below it."""

from __future__ import annotations

import functools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from retrycheck.conformance.bindings import Bindings, Globs, matches_any
from retrycheck.conformance.traces.events import (
    CONSUMER,
    SERVER,
    Attributes,
    Event,
    EventReader,
    get_attribute,
    get_destination,
    get_key,
    get_server,
    get_status_code,
)
from retrycheck.conformance.traces.otlp import Batch, Span, convert_attributes, iter_batches
from retrycheck.conformance.traces.records import Attempt, Entry, SpanRecord
from retrycheck.conformance.traces.sequencing import build_attempt

_KIND_NAMES = ("UNSPECIFIED", "INTERNAL", "SERVER", "CLIENT", "PRODUCER", "CONSUMER")
_KINDS: dict[int | str, int] = {
    form: number
    for number, name in enumerate(_KIND_NAMES)
    for form in (number, str(number), f"SPAN_KIND_{name}")
}
_ERROR_CODES = (2, "2", "STATUS_CODE_ERROR")
_RETRYABLE_STATUS_CODES = ("408", "409", "429")
_INPUT_PREFIX = "retrycheck.input."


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
                    yield build_attempt(root, _remove_duplicates(members))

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
            if record.end < record.start:
                events = (Event("unknown", mode="a span without an end"),)
            record.events = self._events.setdefault(events, events)
            record.is_named = "retrycheck.step" in attributes or "retrycheck.message" in attributes
            record.connection = attributes.get("retrycheck.db.connection", "")
            record.server = get_server(attributes) if events[0].statement.kind else ""
            record.keys = _read_keys(events, attributes) or None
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


def _read_keys(events: tuple[Event, ...], attributes: Attributes) -> dict[str, str]:
    names = (name for event in events for name in event.statement.attribute_names)
    keys = {name: attributes[name] for name in names if name in attributes}
    if not events[-1].statement.target and (key := get_key(attributes)):
        keys[""] = key
    return keys


def _collect_members(
    root: SpanRecord, children: dict[str, list[SpanRecord]], roots: list[SpanRecord]
) -> tuple[list[SpanRecord], list[SpanRecord]]:
    """Return the spans with events from `root` down, and the entries that are nested in it.

    A call, publish or lock hides the spans of the client library below it, but not its queries.
    An entry below one of those is its receiver, and is appended to `roots`.
    """
    members, nested = list[SpanRecord](), list[SpanRecord]()
    hidden_calls = defaultdict[SpanRecord, list[SpanRecord]](list)
    pending: list[tuple[SpanRecord, SpanRecord | None]] = [(root, None)]
    while pending:
        span, outer = pending.pop()
        if span.entry is not None and span is not root:
            (roots if outer else nested).append(span)
            continue
        if span.is_ignored:
            continue
        if span.events:
            event = span.events[0]
            is_query = bool(event.statement.kind)
            if (
                outer is None
                or (is_query and "lock" not in event.kind)
                or _is_own_step(span, outer)
            ):
                span.is_nested = outer is not None
                members.append(span)
                outer = outer if is_query else span
            elif event.kind == outer.events[0].kind == "call":
                hidden_calls[outer].append(span)
        if span.span_id in children:
            pending += ((child, outer) for child in children[span.span_id])
    for outer, calls in hidden_calls.items():
        if _has_resend(calls):
            outer.events = (outer.events[0]._replace(outcome="timeout"), *outer.events)
    return members, nested


def _is_own_step(span: SpanRecord, outer: SpanRecord) -> bool:
    """Return whether `span` is a step of the model, and no part of the library of `outer`."""
    return span.is_named and span.events[0][:2] != outer.events[0][:2]


def _has_resend(calls: list[SpanRecord]) -> bool:
    """Return whether one of the requests of a client library follows a failure of the same."""
    failures = [span for span in calls if span.events[0].outcome == "timeout"]
    return any(
        failure.end <= span.start
        and span is not failure
        and span.events[0][:2] == failure.events[0][:2]
        for failure in failures
        for span in calls
    )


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
