"""SARIF 2.1.0, with a result for each item that is not a proof."""

import hashlib
from typing import Any
from urllib.parse import quote, urlencode

import msgspec

from retrycheck.model.escaping import escape_controls
from retrycheck.report.diagnostics import ModelErrors
from retrycheck.report.formats.wording import (
    is_in_base,
    iter_notes,
    iter_report_notes,
    list_root_cause_lines,
    locate_step,
)
from retrycheck.report.items import Item
from retrycheck.report.settings import ViewSettings
from retrycheck.report.view import ReportView
from retrycheck.schema.locations import Location
from retrycheck.schema.traces import Event, Segment
from retrycheck.slices.violations import VIOLATION_KINDS

_Object = dict[str, Any]

_SCHEMA_URI = "https://json.schemastore.org/sarif-2.1.0.json"
_LABEL_RULES = {
    "unknown": "A requirement is neither proven nor disproven",
    "removed": "A requirement of the base was removed",
    "weakened": "The model demands less, or trusts more, than the base",
    "incomplete": "A fault or a deadline left the comparison with the base incomplete",
    "accepted": "Only accepted findings of other operations block a requirement",
    "declared": "A first `once_per: step` or a new `renamed_from`, which proofs trust",
    "unmatched": "An entry of `accept` matches no finding",
    "unreachable": "No execution performs a step",
}
_LEVELS = {"disproven": "error", "accepted": "note", "declared": "note"}
# In a SARIF message, brackets form links and braces form placeholders.
MESSAGE_ESCAPES = str.maketrans({"\\": "\\\\", "[": "\\[", "]": "\\]", "{": "{{", "}": "}}"})


def render_report(view: ReportView) -> bytes:
    items = [item for item in view.notable_items if item.label not in ("proven", "renamed")]
    rules = [_create_rule(code) for code in sorted(set(map(_get_rule_id, items)))]
    header = view.report.header
    notes = [f"root cause: {line}" for line in list_root_cause_lines(view)]
    notes += (f"{note.label}: {note.text}" for note in iter_report_notes(view))
    notifications = [
        *({"level": "warning", "message": _create_message(t)} for t in view.settings.notices),
        *(
            {"level": "note", "message": _create_message(t)}
            for t in view.list_summary_lines() + notes
        ),
    ]
    results = [_create_result(view, item) for item in items]
    if any("suppressions" in result for result in results):
        # SARIF requires the member on all results of a run, or on none.
        results = [{"suppressions": []} | result for result in results]
    return _encode_run(
        {"version": header.checker_version, "rules": rules},
        results,
        invocations=[{"executionSuccessful": True, "toolExecutionNotifications": notifications}],
        properties={"modelHash": header.model_hash},
    )


def render_errors(errors: ModelErrors, settings: ViewSettings) -> bytes:
    results = [
        {
            "ruleId": error.code,
            "level": "error",
            "message": _create_message(*error.lines),
            "locations": [_create_location(settings, error.location)],
        }
        for error in errors
    ]
    return _encode_run({}, results, invocations=[{"executionSuccessful": False}])


def _encode_run(driver: _Object, results: list[_Object], **members: object) -> bytes:
    tool = {"driver": {"name": "retrycheck"} | driver}
    run = {"tool": tool, "columnKind": "unicodeCodePoints", "results": results} | members
    return msgspec.json.encode({"$schema": _SCHEMA_URI, "version": "2.1.0", "runs": [run]}) + b"\n"


def _get_rule_id(item: Item) -> str:
    return "unknown" if item.label == "unknown" else item.code


def _create_rule(code: str) -> _Object:
    kind = VIOLATION_KINDS.get(code)
    if kind is None:
        return {"id": code, "shortDescription": {"text": _LABEL_RULES.get(code, code)}}
    return {
        "id": code,
        "shortDescription": {"text": kind.title},
        "fullDescription": {"text": kind.explanation},
        "help": {"text": kind.fix},
    }


def _create_result(view: ReportView, item: Item) -> _Object:
    lines = [f"{item.id} is {item.label}: {item.message}"]
    for note in iter_notes(view, item):
        lines += [f"{note.label}: {note.text}", *note.yaml_lines]
    # GitHub matches alerts by this member alone. Unlike its own hash, it survives edits nearby.
    line_hash = f"{hashlib.sha256(item.key.encode()).hexdigest()[:16]}:1"
    result: _Object = {
        "ruleId": _get_rule_id(item),
        "level": _LEVELS.get(item.label, "warning"),
        "message": _create_message(*lines),
        "locations": [_create_location(view.settings, item.location)],
        "partialFingerprints": {"obligation/v1": item.id, "primaryLocationLineHash": line_hash},
    }
    if view.settings.page_url is not None:
        result["hostedViewerUri"] = f"{view.settings.page_url}#{urlencode({'id': item.key})}"
    if item.label == "accepted":
        entry = item.finding and item.finding.acceptance
        reason = entry.reason if entry else "Only accepted findings block it."
        result["suppressions"] = [{"kind": "inSource", "justification": reason}]
    if view.comparison is not None:
        change = item.change
        is_new = change is not None and change.is_regression
        result["baselineState"] = "new" if is_new else "updated" if change else "unchanged"
    if item.segments:
        result["codeFlows"] = [_create_code_flow(view, item, segment) for segment in item.segments]
    return result


def _create_code_flow(view: ReportView, item: Item, segment: Segment) -> _Object:
    """Return one thread, because viewers do not interleave the steps of several."""
    steps = [(event.step, _describe_event(event)) for event in segment.events]
    steps.append((segment.violation.step, f"violation: {segment.violation.text}"))
    locations = []
    for step, text in steps:
        location, suffix = locate_step(item, step) or item.location, ""
        if is_in_base(step):
            # A viewer has only the files of the edit.
            location, suffix = item.location, f" ({location.file}:{location.line} in the base)"
        message = _create_message(text + suffix)
        locations.append(_create_location(view.settings, location) | {"message": message})
    return {
        "message": _create_message(*segment.inputs, *segment.initial_rows),
        "threadFlows": [{"locations": [{"location": location} for location in locations]}],
    }


def _describe_event(event: Event) -> str:
    return event.text if event.attempt is None else f"attempt {event.attempt}: {event.text}"


def _create_location(settings: ViewSettings, location: Location) -> _Object:
    path = settings.get_path(location) or settings.model_root or "."
    return {
        "physicalLocation": {
            "artifactLocation": {"uri": quote(path), "uriBaseId": "%SRCROOT%"},
            "region": {"startLine": location.line, "startColumn": location.column},
        }
    }


def _create_message(*lines: str) -> _Object:
    return {"text": "\n".join(map(escape_controls, lines)).translate(MESSAGE_ESCAPES)}
