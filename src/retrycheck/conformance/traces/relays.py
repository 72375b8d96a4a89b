"""The relay of an outbox has no steps, but every proof assumes that it publishes each row."""

from collections.abc import Collection

from retrycheck.conformance.traces.events import WORK_KINDS, Event


def is_relay(events: tuple[Event, ...], outbox_tables: Collection[str]) -> bool:
    """Tell whether `events` use an outbox table, and only publish and mark its rows."""
    return any(event.target in outbox_tables and event.statement.kind for event in events) and all(
        event.kind == "publish" or (event.kind != "insert" and event.target in outbox_tables)
        for event in events
        if event.kind in WORK_KINDS
    )


def find_unconfirmed_row(events: tuple[Event, ...]) -> int | None:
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


def find_unmatched_mark(events: tuple[Event, ...]) -> int | None:
    """Return the index of a mark that may cover a row which the attempt did not publish.

    A range also covers a row that commits after the read. Without a publish, an update can be a
    claim, and a delete with a condition and no read can be the cleanup of published rows.
    """
    has_publish = has_read = False
    for index, event in enumerate(events):
        has_publish |= event.kind == "publish"
        has_read |= event.kind == "read"
        statement = event.statement
        if event.outcome == "false" or event.kind not in ("delete", "update" * has_publish):
            continue
        is_range = statement.has_range and not statement.equalities
        if not statement.condition_columns or (is_range if has_publish else has_read):
            return index
    return None


def _list_committed_marks(events: tuple[Event, ...]) -> list[int]:
    """Return the indexes of the events at which an update or a delete became durable."""
    indexes, is_pending = [], False
    for index, event in enumerate(events):
        is_mark = event.kind in ("update", "delete") and event.outcome != "false"
        if (is_mark and not event.isolation) or (is_pending and event.kind == "commit"):
            indexes.append(index)
        is_pending = event.kind not in ("commit", "rollback") and (is_pending or is_mark)
    return indexes
