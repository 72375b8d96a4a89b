"""Counterexamples that the steps of other operations may exclude.

A slice lets a callee return any status, repeat it for ever and change no table, and lets any
message arrive. An execution that needs what the model contradicts gives unknown, not disproven.
"""

from collections.abc import Iterator
from itertools import combinations
from typing import Literal, assert_never

from msgspec.structs import replace

from retrycheck.schema.edits import Edit
from retrycheck.schema.traces import Event, Segment
from retrycheck.schema.values import Value
from retrycheck.slices import construct_traces as traces
from retrycheck.slices.sent_conditions import SentConditions, can_be_sent

_TABLE_EVENTS = ("read", "insert", "update", "delete")
_SEND_EVENTS = ("call", "publish", "outbox")
# The violations that the choice between two equivalent statements can cause.
_CHOICE_CODES = ("stale-read", "lost-work")
_WAITING_CODES = ("never-completes", "unfinished-row")


class SliceApproximation(Value, frozen=True, order=True):
    """What the slice of `operation` does not know of `target`.

    | `kind` | `target` | `subject` |
    |---|---|---|
    | `writes_table` | a callee | a table of the caller that it can write |
    | `does_no_work` | a callee | |
    | `changes_status` | a callee | another operation, whose write can change its status |
    | `excludes_status` | a callee | a status that no request of `operation` can get |
    | `follows_publish` | the topic of `operation` | its only publisher, which writes `fields` |
    | `shares_key` | an external | an operation, whose key may be of another namespace |
    | `upserts_row` | a table, to which two branches make the same write | |
    | `precedes_status` | a callee | a status that the write of an earlier step may exclude |
    | `sends_once` | the input channel | `fields`, in which two of its messages may never agree |
    | `excludes_step` | the input channel | the index of a step that no sent literals reach |
    | `excludes_input` | the input channel, whose messages meet `conditions` | |
    | `refreshes_copy` | a table or an external that only gets values read under a lock | |
    | `applies_transient` | an external | one of its `outcomes` that is also transient |
    | `awaits_input` | a table | an operation that writes it, and whose input the model sends |
    | `ignores_field` | a topic | a generated field that its subscribers ignore |
    | `repeats_call` | a topic | a target that its subscriber calls as `operation` does |
    | `shares_work` | a target of work | a peer that does work with the same label |
    | `reports_call` | an external | a peer that records its call for a message from outside |
    | `reacts_to_miss` | a table | a target that `operation` sends to if its write misses |
    | `undoes_work` | the target of a compensation | |
    | `resumes_source` | a topic with dead letters | `fields`, the indexes of their consumer |
    | `repeats_source` | the same, if nothing retries its messages | the same |
    | `replaces_row` | a table, whose row one transaction deletes and inserts | |
    | `repeats_offset` | the input topic, to which only Kafka transactions publish | |
    | `records_key` | an external, whose key a workflow reads from a generated column | its table |
    | `awaits_signal` | the table of a signal | the workflow that waits for it |
    """

    operation: str
    kind: Literal[
        "writes_table",
        "does_no_work",
        "changes_status",
        "excludes_status",
        "follows_publish",
        "shares_key",
        "upserts_row",
        "precedes_status",
        "sends_once",
        "excludes_step",
        "excludes_input",
        "refreshes_copy",
        "applies_transient",
        "awaits_input",
        "ignores_field",
        "repeats_call",
        "shares_work",
        "reports_call",
        "reacts_to_miss",
        "undoes_work",
        "resumes_source",
        "repeats_source",
        "replaces_row",
        "repeats_offset",
        "awaits_signal",
        "records_key",
    ]
    target: str
    subject: str = ""
    fields: tuple[str, ...] = ()
    edits: tuple[Edit, ...] = ()
    conditions: SentConditions = ()


def explain_approximations(
    approximations: tuple[SliceApproximation, ...], segment: Segment
) -> tuple[str, tuple[Edit, ...]] | None:
    """Return why `segment` may be impossible or harmless, with the edits that settle it."""
    for approximation in approximations:
        if cause := _explain_approximation(approximation, segment):
            return " ".join(
                dict.fromkeys((cause, *(e.text for e in approximation.edits)))
            ), approximation.edits
    return None


def _explain_approximation(approximation: SliceApproximation, segment: Segment) -> str | None:
    target, subject, events = approximation.target, approximation.subject, segment.events
    calls = list(_iter_call_indexes(approximation, segment))
    code, blamed = segment.violation.code, segment.violation.target
    own_events = _list_events(segment, approximation.operation)
    match approximation.kind:
        case "writes_table":
            if calls and any(e.kind in _TABLE_EVENTS and e.target == subject for e in events):
                return (
                    f"But {target} can write {subject}, which this execution leaves out. Put its "
                    "steps into the caller, or let it return what the caller needs."
                )
        case "does_no_work":
            if (code, blamed) == ("rejected-after-work", target):
                return f"But {target} has no step that does work."
        case "changes_status":
            if code == "never-completes" and len(calls) > 1:
                return (
                    f"But {target} can answer a repeat differently once {subject} has written. Let "
                    "it `fail` until its answer is final."
                )
        case "excludes_status":
            if any(segment.trace.actions[index].choice == subject for index in calls):
                return (
                    f"But no request of {approximation.operation} makes {target} return {subject}. "
                    "Handle that status, or narrow the type of the callee's field in place of its "
                    "test."
                )
        case "follows_publish":
            if _is_delivered_before_publish(approximation, segment):
                return (
                    f"But the message arrives before {subject}, its only publisher, has sent it. "
                    f"Let {approximation.operation} `fail` until the rows of the publisher exist. "
                    "If messages have another source, declare its `early_inputs` as `possible`."
                )
        case "shares_key":
            other_calls = _iter_call_indexes(replace(approximation, operation=subject), segment)
            is_collision = segment.violation.code == "key-collision"
            if is_collision and segment.violation.target == target and list(other_calls):
                return (
                    f"But that needs one value in its key and in that of {subject}. If their "
                    "fields never hold one, give each its own `{namespace: NAME}`, or "
                    "`{namespace: messages}` if it identifies a message. If they do, add a prefix; "
                    "one namespace on both confirms the finding."
                )
        case "upserts_row":
            if blamed == target and code in _CHOICE_CODES:
                return (
                    f"But its update and its upsert of {target} store the same values, so the "
                    "read that chooses between them may not matter. Model the upsert alone."
                )
        case "precedes_status":
            if any(segment.trace.actions[index].choice == subject for index in calls):
                return (
                    f"But a write that precedes the call may keep {target} from returning "
                    f"{subject}. Test that status, and `fail` on it or return with `abandoned`."
                )
        case "sends_once":
            if _has_equal_messages(approximation, segment):
                names = ", ".join(approximation.fields)
                return (
                    f"But the senders of {target} may send only one message for each {names}. If "
                    "so, declare such a field `unique`, or make it the identity. Otherwise change "
                    "the steps as the fix says."
                )
        case "excludes_step":
            if any(event.step and str(event.step.index) == subject for event in own_events):
                return (
                    f"But no sender of {target} in the model sends the values that reach one of "
                    "those steps. Remove that branch, or narrow the type of its field."
                )
        case "excludes_input":
            inputs = (
                e for e in segment.trace.scenario.inputs if e.operation == approximation.operation
            )
            if not all(can_be_sent(approximation.conditions, each) for each in inputs):
                return (
                    f"But each sender of {target} in the model tests its values, and sends no such "
                    "input. Make that test here too, or narrow the type of the field. If a sender "
                    "outside the model exists, declare `open: true`."
                )
        case "refreshes_copy":
            if (code, blamed) == ("duplicate-work", target):
                return (
                    f"But each attempt only gives {target} the current state, under a lock. If a "
                    "second refresh is harmless, `accept` this finding."
                )
        case "applies_transient":
            actions = (segment.trace.actions[index] for index in calls)
            if any(action.choice == subject and action.kind != "transient" for action in actions):
                return (
                    f"But {target} applies that call with the outcome {subject}, which is also "
                    f"transient. If {subject} never applies or stores anything, remove it from "
                    "`outcomes`."
                )
        case "awaits_input":
            if code in _WAITING_CODES and _awaits_input(approximation, segment):
                return (
                    f"But {subject} gets no input there, although the model sends it some, and it "
                    f"writes {target}. If it always follows, `accept` this finding."
                )
        case "ignores_field":
            if (code, blamed) == ("duplicate-work", target):
                return (
                    f"But its subscribers in the model ignore {subject}, and may absorb the second "
                    "message."
                )
        case "repeats_call":
            if code == "surplus-work" and {target, subject} <= {e.target for e in own_events}:
                return f"But the subscriber of {target} only repeats that request to {subject}."
        case "shares_work":
            if (code, blamed) == ("lost-work", target) and _has_shared_work(approximation, segment):
                return (
                    f"But {subject} does the same work on {target} there. If that is enough, mark "
                    "this operation's step as `bookkeeping`."
                )
        case "reports_call":
            if code == "lost-work" and _is_reported_before_call(approximation, segment):
                return (
                    f"But {subject} records a call that {target} has not applied. If its message "
                    "only follows that call, `accept` this finding."
                )
        case "reacts_to_miss":
            if (code, blamed) == ("lost-work", target) and _has_reaction(approximation, segment):
                return (
                    f"But after that write has missed, it sends to {subject}. If that undoes an "
                    "earlier step, name that step with `as`, and give this one `compensates`."
                )
        case "undoes_work":
            is_undone = any(event.target == target for event in own_events)
            if code == "lost-work" and segment.violation.step is None and is_undone:
                return (
                    f"But no work is missing there, and the step on {target} undoes what was "
                    "done. If that ending is intended, return with `abandoned` after it."
                )
        case "resumes_source":
            if traces.settles_by_source(segment, approximation.operation, approximation.fields):
                return (
                    "But the consumer of the dead letter would get it again, until it returns. If "
                    "it gives the work up, let it return `abandoned`."
                )
        case "repeats_source":
            if traces.repeats_source(segment, approximation.operation, approximation.fields):
                return (
                    f"But no declared fact repeats a message of {target}, and only its dead letter "
                    "is delivered again. Make the steps idempotent, or `accept` this finding."
                )
        case "replaces_row":
            if traces.has_empty_commit(segment, target):
                return (
                    f"But that commit leaves the row of {target} as it is. Model the `delete` and "
                    "the `insert` as one `insert` with `on_conflict: update`."
                )
        case "repeats_offset":
            if traces.commits_twice(segment):
                return (
                    f"But that needs a second record in {target}, to which only transactions "
                    "publish, and no check follows them. Send an identity that a repeat keeps."
                )
        case "records_key":
            is_initial = not any(event.target == subject and event.changes for event in events)
            if (code, blamed) == ("key-collision", target) and is_initial:
                return (
                    f"But that needs one key in two initial rows of {subject}, which only "
                    "`fresh()` writes. Take the key from a `let`, which the history records."
                )
        case "awaits_signal":
            if traces.needs_pause_at_wait(segment, approximation.operation, target, subject):
                return (
                    f"But no check lets another input run while {subject} waits. Send the signal "
                    "without testing what the workflow has written."
                )
        case _:
            assert_never(approximation.kind)
    return None


def _list_events(segment: Segment, operation: str) -> list[Event]:
    return [event for event in segment.events if event.step and event.step.operation == operation]


def _has_equal_messages(approximation: SliceApproximation, segment: Segment) -> bool:
    """A field that the reduced slice lacks can differ."""
    messages = [
        e.fields for e in segment.trace.scenario.inputs if e.operation == approximation.operation
    ]
    return any(
        all(name in first and first[name] == second[name] for name in approximation.fields)
        for first, second in combinations(messages, 2)
    )


def _awaits_input(approximation: SliceApproximation, segment: Segment) -> bool:
    """Tell whether `subject` takes no step, although a `fail` waits or a send can lead to it."""
    last = segment.events[-1]
    if _list_events(segment, approximation.subject):
        return False
    if last.kind == "fail":
        return last.target is None
    return any(event.kind in _SEND_EVENTS for event in segment.events)


def _has_shared_work(approximation: SliceApproximation, segment: Segment) -> bool:
    """Two inputs whose calls of one target are both applied do not share their work."""
    own, other = (
        _list_events(segment, name) for name in (approximation.operation, approximation.subject)
    )
    applied = [
        {e.target for e in events if e.kind == "call" and e.changes} for events in (own, other)
    ]
    return not set.intersection(*applied) and any(
        event.target == approximation.target for event in other
    )


def _is_reported_before_call(approximation: SliceApproximation, segment: Segment) -> bool:
    first_event = next(iter(_list_events(segment, approximation.subject)), None)
    earlier = segment.events[: segment.events.index(first_event)] if first_event else ()
    calls = [event for event in earlier if event.target == approximation.target]
    return bool(calls) and not any(call.changes for call in calls)


def _has_reaction(approximation: SliceApproximation, segment: Segment) -> bool:
    """Tell whether one attempt reaches the blamed write, and then sends to `subject`."""
    events = _list_events(segment, approximation.operation)
    return any(
        write.step == segment.violation.step and write.attempt == send.attempt
        for write, send in combinations(events, 2)
        if send.target == approximation.subject and send.kind in _SEND_EVENTS
    )


def _iter_call_indexes(approximation: SliceApproximation, segment: Segment) -> Iterator[int]:
    for index, event in enumerate(segment.events):
        is_own = event.step is not None and event.step.operation == approximation.operation
        if is_own and (event.kind, event.target) == ("call", approximation.target):
            yield index


def _is_delivered_before_publish(approximation: SliceApproximation, segment: Segment) -> bool:
    """Tell whether the topic gets its first message only after the subscriber has started.

    Without any publish, the publisher must write meanwhile, or be needed for a broken invariant.
    """
    inputs, is_started = segment.trace.scenario.inputs, False
    for event in segment.events:
        if event.kind in ("publish", "outbox") and event.target == approximation.target:
            return is_started
        if event.kind == "deliver" and event.input_index is not None:
            is_listed = event.input_index < len(inputs)
            is_started |= (
                is_listed and inputs[event.input_index].operation == approximation.operation
            )
    violation, events = segment.violation, _list_events(segment, approximation.subject)
    if violation.code == "broken-invariant" and violation.target in approximation.fields:
        return is_started
    return is_started and any(
        each.changes and each.target in approximation.fields for each in events
    )
