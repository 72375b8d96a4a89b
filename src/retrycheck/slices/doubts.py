"""Counterexamples that the steps of other operations may exclude.

A slice lets a callee return any status, repeat it for ever and change no table, and lets any
message arrive. An execution that needs what the model contradicts gives unknown, not disproven.
"""

from collections.abc import Iterator
from typing import Literal, assert_never

from msgspec.structs import replace

from retrycheck.schema.traces import Segment
from retrycheck.schema.values import Value
from retrycheck.slices.results import Finding, LocalResult

_TABLE_EVENTS = ("read", "insert", "update", "delete")
# The violations that the choice between two equivalent statements can cause.
_CHOICE_CODES = ("stale-read", "lost-work")


class Doubt(Value, frozen=True, order=True):
    """What the slice of `operation` does not know of `target`.

    | `kind` | `target` | `subject` |
    |---|---|---|
    | `writes_table` | a callee | a table of the caller that it can write |
    | `does_no_work` | a callee | |
    | `changes_status` | a callee | another operation, whose write can change its status |
    | `excludes_status` | a callee | a status that no request of `operation` can get |
    | `follows_publish` | the topic of `operation` | its only publisher |
    | `shares_key` | an external | an operation, whose key may be of another namespace |
    | `upserts_row` | a table, to which two branches make the same write | |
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
    ]
    target: str
    subject: str = ""


def apply_doubts(result: LocalResult, doubts: tuple[Doubt, ...]) -> LocalResult:
    """Return `result` with a may finding in place of each must finding that a doubt concerns."""
    if result.verdict != "disproven" or not doubts:
        return result
    findings = tuple(_weaken_finding(finding, doubts) for finding in result.findings)
    if findings == result.findings:
        return result
    if confirmed := [finding for finding in findings if finding.semantics == "must"]:
        return replace(result, findings=findings, reason=confirmed[0].reason)
    return replace(
        result,
        verdict="unknown",
        findings=findings,
        reason=next(each.reason for each in findings if each not in result.findings),
        cause=result.incomplete_cause or "unconfirmed",
    )


def _weaken_finding(finding: Finding, doubts: tuple[Doubt, ...]) -> Finding:
    causes = (_explain_doubt(doubt, finding.segment) for doubt in doubts)
    if finding.semantics == "must" and (cause := next(filter(None, causes), None)):
        return replace(
            finding, semantics="may", reason=f"This may happen: {finding.reason} {cause}"
        )
    return finding


def _explain_doubt(doubt: Doubt, segment: Segment) -> str | None:
    """Return why `segment` may be impossible, with the edit that settles it."""
    target, subject, events = doubt.target, doubt.subject, segment.events
    calls = list(_iter_call_indexes(doubt, segment))
    match doubt.kind:
        case "writes_table":
            later = events[calls[0] :] if calls else ()
            if any(each.kind in _TABLE_EVENTS and each.target == subject for each in later):
                return (
                    f"But {target} can write {subject}, which this execution leaves out. Put its "
                    "steps into the caller, or let it return what the caller needs."
                )
        case "does_no_work":
            if (segment.violation.code, segment.violation.target) == (
                "rejected-after-work",
                target,
            ):
                return f"But {target} has no step that does work. Mark its call as `bookkeeping`."
        case "changes_status":
            if segment.violation.code == "never-completes" and len(calls) > 1:
                return (
                    f"But {target} can answer a repeat differently once {subject} has written. Let "
                    "it `fail` until its answer is final."
                )
        case "excludes_status":
            if any(segment.trace.actions[index].choice == subject for index in calls):
                return (
                    f"But no request of {doubt.operation} makes {target} return {subject}. Handle "
                    "that status, or narrow the type of the callee's field in place of its test."
                )
        case "follows_publish":
            if _is_delivered_before_publish(doubt, segment):
                return (
                    f"But the message arrives before {subject}, its only publisher, has sent it. "
                    f"Let {doubt.operation} `fail` until the rows of the publisher exist. If "
                    "messages have another source, declare its `early_inputs` as `possible`."
                )
        case "shares_key":
            other_calls = _iter_call_indexes(replace(doubt, operation=subject), segment)
            is_collision = segment.violation.code == "key-collision"
            if is_collision and segment.violation.target == target and list(other_calls):
                return (
                    f"But that needs one value in its key and in that of {subject}. If their "
                    "fields never hold one, give each its own `{namespace: NAME}`, or "
                    "`{namespace: messages}` if it identifies a message. If they do, add a prefix."
                )
        case "upserts_row":
            if segment.violation.target == target and segment.violation.code in _CHOICE_CODES:
                return (
                    f"But its update and its upsert of {target} store the same values, so the "
                    "read that chooses between them may not matter. Model the upsert alone."
                )
        case _:
            assert_never(doubt.kind)
    return None


def _iter_call_indexes(doubt: Doubt, segment: Segment) -> Iterator[int]:
    for index, event in enumerate(segment.events):
        is_own = event.step is not None and event.step.operation == doubt.operation
        if is_own and (event.kind, event.target) == ("call", doubt.target):
            yield index


def _is_delivered_before_publish(doubt: Doubt, segment: Segment) -> bool:
    """Tell whether the topic gets its first message only after the subscriber has started."""
    inputs, is_started = segment.trace.scenario.inputs, False
    for event in segment.events:
        if event.kind in ("publish", "outbox") and event.target == doubt.target:
            return is_started
        if event.kind == "deliver" and event.input_index is not None:
            is_listed = event.input_index < len(inputs)
            is_started |= is_listed and inputs[event.input_index].operation == doubt.operation
    return False
