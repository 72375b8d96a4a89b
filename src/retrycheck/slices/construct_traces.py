"""Tells whether a counterexample needs what only the lowering of a construct admits."""

from collections.abc import Collection

from retrycheck.schema.traces import Event, Segment

_LOSS_CODES = ("lost-work", "required-step-skipped")
_REPEAT_CODES = ("duplicate-work", "surplus-work")


def settles_by_source(segment: Segment, operation: str, consumer_steps: Collection[str]) -> bool:
    """Tell whether the consumer has started on a dead letter, but only the source has returned."""
    attempts = _map_attempts(segment, operation, consumer_steps)
    returned = {event.attempt for event in segment.events if event.kind == "return"}
    return segment.violation.code in _LOSS_CODES and any(
        consumers and consumers.isdisjoint(returned) and not sources.isdisjoint(returned)
        for sources, consumers in attempts
    )


def repeats_source(segment: Segment, operation: str, consumer_steps: Collection[str]) -> bool:
    """Tell whether an attempt of the source follows another attempt of its input."""
    attempts = _map_attempts(segment, operation, consumer_steps)
    return any(
        sources - {min(sources | consumers, key=_get_number)} for sources, consumers in attempts
    )


def has_empty_commit(segment: Segment, table: str) -> bool:
    """Tell whether `table` is blamed for repeated work, and a commit changes nothing."""
    is_blamed = segment.violation.code in _REPEAT_CODES and segment.violation.target == table
    return is_blamed and any(e.kind == "commit" and not e.changes for e in segment.events)


def commits_twice(segment: Segment) -> bool:
    commits = [event.input_index for event in segment.events if event.kind == "commit"]
    return segment.violation.code in _REPEAT_CODES and len(set(commits)) < len(commits)


def needs_pause_at_wait(segment: Segment, operation: str, table: str, workflow: str) -> bool:
    """No baseline runs an input during a `wait`, and only a return lets a stuck input try again."""

    def list_indexes(name: str, target: str | None = None) -> list[int]:
        return [
            index
            for index, event in enumerate(segment.events)
            if event.step and event.step.operation == name
            if target is None or event.target == target
        ]

    waits, events = list_indexes(workflow, table), segment.events
    changes = [index for index in list_indexes(workflow) if events[index].changes]
    if not (waits and changes):
        return False
    if operation != workflow:
        is_stuck = segment.violation.code == "never-completes"
        return is_stuck and changes[-1] > max(list_indexes(operation), default=len(events))
    between = events[changes[0] : waits[-1]]
    has_signal = any(e.target == table and e.step and e.step.operation != workflow for e in between)
    has_fault = any(event.is_fault for event in events)
    return segment.violation.code == "lost-work" and has_signal and not has_fault


def _get_number(attempt: int | None) -> int:
    return attempt or 0


def _map_attempts(
    segment: Segment, operation: str, consumer_steps: Collection[str]
) -> list[tuple[set[int | None], set[int | None]]]:
    """Return, for each input, the attempts that run the source and those that run the consumer."""

    def is_consumer(event: Event) -> bool:
        return event.step is not None and str(event.step.index) in consumer_steps

    events = [e for e in segment.events if e.step and e.step.operation == operation and e.target]
    groups = []
    for index in {event.input_index for event in events}:
        own = [event for event in events if event.input_index == index]
        consumers = {event.attempt for event in own if is_consumer(event)}
        groups.append(({event.attempt for event in own} - consumers, consumers))
    return groups
