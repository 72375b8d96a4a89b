"""The relay of an outbox has no steps, but every proof assumes that it publishes each row."""

import itertools
from collections.abc import Collection, Iterator

from retrycheck.conformance.bindings import list_outboxes
from retrycheck.conformance.findings import Finding
from retrycheck.conformance.traces.events import WORK_KINDS, Event, read_outbox_row
from retrycheck.conformance.traces.expectations import ServiceContext
from retrycheck.conformance.traces.operands import Operand, Test
from retrycheck.conformance.traces.records import Attempt

_TIME_TYPES = ("timestamp", "timestamptz", "datetime", "date")
_NULL = Operand("literal", "null")


class RelayChecker:
    def __init__(
        self, context: ServiceContext, attempts: list[Attempt], outbox_tables: set[str]
    ) -> None:
        self._context = context
        self._subject = f"{context.service.name}: relay"
        outboxes = list(map(context.get_outbox, sorted(list_outboxes(context.service))))
        self._outboxes = {item.table.lower().rpartition(".")[2]: item for item in outboxes}
        sequences = {attempt.events for attempt in attempts} if outboxes else set()
        self._events = {event for events in sequences for event in events}
        self._relay_events = {
            e for events in sequences if is_relay(events, outbox_tables) for e in events
        }
        self._marks = {
            (event.target, *assignment)
            for events in sequences
            if is_relay(events, outbox_tables)
            for event in _iter_confirming_updates(events)
            for assignment in event.statement.assignments.items()
        }

    def iter_findings(self, events: tuple[Event, ...]) -> Iterator[tuple[int, Finding]]:
        """`events` are those of one attempt of a relay. Yield the index of an event with each."""
        if (index := _find_unconfirmed_row(events)) is not None:
            message = "The relay marks a row of the outbox before the broker has confirmed it."
            hint = "Mark a row after its publish succeeds. Proofs assume that no row is lost."
            yield index, Finding("mismatch", "relay", self._subject, message, hint=hint)
        elif (index := self._find_unmatched_mark(events)) is not None:
            message = "The relay may mark a row of the outbox that it has not published."
            hint = "Mark the published rows by their keys, or `accept` this in the bindings."
            yield index, Finding("unverified", "relay", self._subject, message, hint=hint)
        for index, event in enumerate(events):
            is_query = event.kind == "read" and event.target in self._outboxes
            if is_query and self._can_skip_rows(event):
                message = "The query of the relay may never select some rows of the outbox."
                hint = "Select all unpublished rows, or `accept` this in the bindings."
                yield (
                    index,
                    Finding("unverified", "relay", f"{self._subject} query", message, hint=hint),
                )

    def iter_topic_findings(self) -> Iterator[Finding]:
        published = {event.target for event in self._relay_events if event.kind == "publish"}
        inserted = {
            read_outbox_row(event, self._outboxes[event.target], self._context.bindings)[0]
            for event in self._events
            if event.kind == "insert" and event.target in self._outboxes
        }
        for topic in sorted(inserted - published - {""}) if published - {""} else ():
            yield Finding(
                "unverified",
                "relay",
                f"{self._subject} of {topic}",
                "The outbox has messages of this topic, and the relay published none.",
                self._context.service.location,
                hint="Record the relay after the last handler.",
            )

    def _find_unmatched_mark(self, events: tuple[Event, ...]) -> int | None:
        """Return the index of a mark that may cover a row which the attempt did not publish.

        Without a publish, an update can be a claim, and a delete the cleanup of marked rows.
        """
        has_publish = False
        for index, event in enumerate(events):
            has_publish |= event.kind == "publish"
            if event.outcome == "false" or event.kind not in ("delete", "update" * has_publish):
                continue
            is_cleanup = event.kind == "delete" and any(
                _implies_mark(test, value)
                for test in event.statement.tests
                for table, column, value in self._marks
                if (table, column) == (event.target, test.column)
            )
            is_published = has_publish or _count_pending(events, index)
            if not (is_cleanup or (is_published and self._selects_by_key(event))):
                return index
        return _find_surplus_mark(events)

    def _can_skip_rows(self, event: Event) -> bool:
        table = self._context.find_table(self._outboxes[event.target].table)
        columns = table.columns if table else {}
        time_columns = {name for name in columns if columns[name].type_name in _TIME_TYPES}
        return bool(event.statement.restriction) or not all(
            _is_eventual(test, time_columns) for test in event.statement.tests
        )

    def _selects_by_key(self, event: Event) -> bool:
        """A range is no key, since it also covers a row that commits after the read."""
        outbox = self._outboxes[event.target]
        columns = {
            test.column
            for test in event.statement.tests
            if test.operator == "in"
            and all(item.kind in ("parameter", "constant", "list") for item in test.operands)
        }
        if (table := self._context.find_table(outbox.table)) and table.list_unique_indexes():
            return any(set(index.columns) <= columns for index in table.list_unique_indexes())
        shared = {outbox.topic_column.lower(), outbox.message_column.lower()}
        return bool(columns - shared - event.statement.assignments.keys())


def is_relay(events: tuple[Event, ...], outbox_tables: Collection[str]) -> bool:
    """Tell whether `events` use an outbox table, and only publish and mark its rows."""
    return any(event.target in outbox_tables and event.statement.kind for event in events) and all(
        event.kind == "publish" or (event.kind != "insert" and event.target in outbox_tables)
        for event in events
        if event.kind in WORK_KINDS
    )


def _find_unconfirmed_row(events: tuple[Event, ...]) -> int | None:
    """Return the index of the publish that a committed mark precedes, or that failed before one.

    A relay may claim rows before it publishes, if it marks them again afterwards.
    """
    marks = _list_committed_marks(events)
    publishes = [index for index, event in enumerate(events) if event.kind == "publish"]
    confirmed = [index for index in publishes if not events[index].is_error]
    if not marks or not publishes:
        return None
    if not confirmed:
        return publishes[0] if publishes[0] < marks[-1] else None
    return confirmed[-1] if marks[-1] < confirmed[-1] and events[-1].kind == "return" else None


def _find_surplus_mark(events: tuple[Event, ...]) -> int | None:
    """Return the index of a mark by which the marked rows outnumber the confirmed messages.

    The mark is the write after the last confirmed publish. Other writes claim or release rows.
    """
    confirmed = [
        i for i, event in enumerate(events) if event.kind == "publish" and not event.is_error
    ]
    end = max(_list_committed_marks(events), default=-1) + 1
    writes = [i for i, event in enumerate(events[:end]) if _is_mark(event)]
    if not confirmed or not writes:
        return None
    first = next((index for index in writes if index > confirmed[-1]), writes[-1])
    row_count, publishes = 0, [event for event in events if event.kind == "publish"]
    for index in writes:
        event, mark = events[index], events[first]
        if (event.statement, event.literals) == (mark.statement, mark.literals):
            row_count += (
                _count_rows(event, len(publishes)) if len(confirmed) < len(publishes) else 1
            )
            if row_count > sum(publish < index for publish in confirmed) + _count_pending(
                events, index
            ):
                return index
    return None


def _count_rows(mark: Event, batch_length: int) -> int:
    """Return the most rows that `mark` can select. One span can publish several of them."""
    operands = (test.operands for test in mark.statement.tests if test.operands)
    return max(
        (batch_length if each[0].kind == "list" else len(each) for each in operands), default=1
    )


def _count_pending(events: tuple[Event, ...], index: int) -> int:
    """Return the number of publishes that are confirmed between a mark and its commit."""
    later = events[index:] if events[index].isolation else ()
    uncommitted = itertools.takewhile(lambda event: event.kind != "commit", later)
    return sum(event.kind == "publish" and not event.is_error for event in uncommitted)


def _is_eventual(test: Test, time_columns: set[str]) -> bool:
    """Return whether `test` selects by a state or by a time that will come, unlike a cursor."""
    if test.operator in ("<", "<="):
        kind = test.operands[0].kind
        return kind == "generated" or (kind == "parameter" and test.column in time_columns)
    return test.operator in ("in", "not in")


def _iter_confirming_updates(events: tuple[Event, ...]) -> Iterator[Event]:
    """Yield the updates that commit after a confirmed publish, unlike a claim or a release."""
    is_confirmed = False
    for index, event in enumerate(events):
        if event.kind == "publish":
            is_confirmed = not event.is_error
        elif event.kind == "update" and (is_confirmed or _count_pending(events, index)):
            yield event


def _implies_mark(test: Test, value: Operand) -> bool:
    """Return whether `test` holds only after a mark has assigned `value` to its column."""
    if value.kind == "literal":
        return value != _NULL and test.operator == "in" and test.operands == (value,)
    is_set = test.operator == "not in" and test.operands == (_NULL,)
    return value.kind in ("generated", "parameter") and (is_set or test.operator in ("<", "<="))


def _is_mark(event: Event) -> bool:
    return event.kind in ("update", "delete") and event.outcome != "false"


def _list_committed_marks(events: tuple[Event, ...]) -> list[int]:
    """Return the indexes of the events at which an update or a delete became durable."""
    indexes, is_pending = [], False
    for index, event in enumerate(events):
        is_mark = _is_mark(event)
        if (is_mark and not event.isolation) or (is_pending and event.kind == "commit"):
            indexes.append(index)
        is_pending = event.kind not in ("commit", "rollback") and (is_pending or is_mark)
    return indexes
