"""The explanations that all formats share."""

from collections.abc import Iterable, Iterator
from itertools import takewhile
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import asdict

from retrycheck.report.codes import ACCEPTING_REQUIREMENTS
from retrycheck.report.facts import format_fact, iter_declaration_lines, list_accept_lines
from retrycheck.report.header import format_count
from retrycheck.report.items import Item
from retrycheck.report.reading import get_operation_name
from retrycheck.report.view import ReportView
from retrycheck.schema.changes import Change, FactChange
from retrycheck.schema.facts import Fact, format_fact_path
from retrycheck.schema.findings import BlockerReport, FindingReport, MissingFact, RootCause
from retrycheck.schema.goals import OLD_RELEASE_SUFFIX, StepReference
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.locations import Location
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.traces import Segment
from retrycheck.slices.violations import VIOLATION_KINDS

LISTED_ROOT_CAUSE_COUNT = 10
_LISTED_COUNT = 5
_RUN_AGAIN = "Run the check again; this result is not cached."
_CAUSE_ADVICE = {
    "dependency": "Fix the dependency that is not proven.",
    "unreached_step": "Remove the step, or declare the inputs and rows that reach it.",
    "low_bounds": "Raise the bounds as the reason says. None may be below its default.",
    "no_return": "Look for a step that fails in every attempt, such as arithmetic with null.",
    "limit": "Simplify or split the operation, or lower any bound that is above its default.",
    "cancelled": _RUN_AGAIN,
    "fault": _RUN_AGAIN,
}
_DECLARE_ADVICE = (
    "Declare these facts. Each value below is the weakest; replace it with what your deployment "
    "guarantees."
)
_WEAKENING_ADVICE = (
    "Restore it. If the change is intended, a reviewer has to approve it, with --allow-weakened: "
    "it is part of the base once it is merged."
)
_POLICY_ADVICE = (
    "Restore it, or get the approval that it names and run this again. The project has a policy, "
    "so --allow-weakened does not pass it."
)
_REVIEW_ADVICE = "Review the model, and pass --allow-weakened."
_POLICY_REVIEW_ADVICE = "The project has a policy, so compare with its head."
_READ_ONLY_CALLEE_ADVICE = (
    "Make the callee store and replay its result. If it only reads, add `bookkeeping: true` to "
    "the call instead. If the call has that, and the caller stores the first answer, model the "
    "callee as a `read_only` external."
)
_ACCEPT_ADVICE = "If this finding is tolerable, add this to the operation, for a reviewer to see."
_OPT_OUT_ADVICE = (
    "If the two releases never handle the same inputs, add this to the operation, for a reviewer "
    "to see."
)
_LABEL_ADVICE = {
    "incomplete": _RUN_AGAIN,
    "unmatched": "Remove the entry, or correct its requirement, target or kind.",
    "unreachable": "Correct the conditions before the step, add the write for which it waits, or "
    "remove it. If code outside the model writes that table, declare `initial: any`.",
}


class Note(NamedTuple):
    """One labelled statement about an item. `yaml_lines` is a document to paste."""

    label: str
    text: str
    yaml_lines: tuple[str, ...] = ()


def iter_notes(view: ReportView, item: Item) -> Iterator[Note]:
    obligation = item.obligation
    if obligation is None:
        if item.change is not None and view.comparison is None:
            yield Note("help", _POLICY_REVIEW_ADVICE if view.settings.policy else _REVIEW_ADVICE)
        elif item.change is not None and item.change.is_regression:
            yield Note("help", _POLICY_ADVICE if view.settings.policy else _WEAKENING_ADVICE)
        elif item.label in _LABEL_ADVICE:
            yield Note("help", _LABEL_ADVICE[item.label])
        return
    if item.change is not None:
        yield from (Note("cause", cause) for cause in item.change.causes)
    if view.rollout is not None and item.id in view.rollout.advice:
        yield from _iter_rollout_notes(item, view.rollout.advice[item.id])
    elif item.finding is not None:
        yield from _iter_finding_notes(view, item, item.finding)
    elif obligation.verdict == "proven":
        yield from iter_proof_notes(view, obligation)
    else:
        yield from _iter_unknown_notes(view, item, obligation)


def iter_proof_notes(view: ReportView, obligation: ObligationReport) -> Iterator[Note]:
    yield Note("proof", _describe_method(view, obligation))
    if not obligation.consumed_facts:
        yield Note("consumes", "no runtime fact")
    yield from (Note("consumes", format_fact(fact)) for fact in obligation.consumed_facts)
    for mark in view.list_marks(obligation):
        position = view.settings.format_location(mark.location)
        yield Note("trusts", f"`{mark.kind}` on {mark.subject} ({position})")
    for dependency in obligation.dependencies:
        if not dependency.is_assumed:
            yield Note("given", f"{dependency.description} (proven)")
    yield from iter_assumption_notes(obligation)


def iter_assumption_notes(obligation: ObligationReport) -> Iterator[Note]:
    for dependency in obligation.dependencies:
        if dependency.is_assumed:
            yield Note("given", f"{dependency.description} (assumed, as the model has none)")
    yield from (Note("assumes", assumption.text) for assumption in obligation.assumptions)


def iter_report_notes(view: ReportView) -> Iterator[Note]:
    """Yield what a format says of all proofs if it does not show each."""
    yield from (*list_fact_notes(view), *list_rollout_notes(view))
    for summary in view.report.assumptions:
        yield Note("assumed", f"{summary.text} ({format_count(summary.proof_count, 'proof')})")


def list_root_cause_lines(view: ReportView) -> list[str]:
    lines = list(map(describe_root_cause, view.root_causes[:LISTED_ROOT_CAUSE_COUNT]))
    if omitted_count := len(view.root_causes) - len(lines):
        lines.append(f"`root_causes` in the JSON report has {omitted_count:,} more.")
    return lines


def describe_root_cause(cause: RootCause) -> str:
    count = format_count(cause.blocked_count, "obligation")
    return f"{cause.goal} is {cause.verdict}, and blocks {count}. {cause.reason}".rstrip()


def list_fact_notes(view: ReportView) -> list[Note]:
    changes = view.comparison.facts if view.comparison else ()
    return [Note("fact", _describe_fact_change(change)) for change in changes]


def list_rollout_notes(view: ReportView) -> list[Note]:
    return [Note("note", text) for text in view.rollout.notes] if view.rollout else []


def list_acceptance_lines(items: Iterable[Item]) -> list[str]:
    """Return one line for each accepted finding, for the formats that explain only failures."""
    return [
        f"accepted: {item.id}: {item.message} {item.finding.acceptance.reason}"
        for item in items
        if item.finding is not None and item.finding.acceptance is not None
    ]


def describe_change(change: Change) -> str:
    """Return a phrase such as "worse: it was proven"."""
    match change.kind:
        case "worse" if change.findings and change.base_verdict != "proven":
            return f"worse: it was {change.base_verdict}, without this finding"
        case "worse" if change.verdict == change.base_verdict:
            return "worse: it fails for a new reason"
        case "better" if change.verdict == change.base_verdict:
            return "better: it fails for fewer reasons"
        case "worse" | "better":
            return f"{change.kind}: it was {change.base_verdict}"
        case "removed":
            return f"it was {change.base_verdict}; the position is in the base"
        case "weakened":
            return (
                f"it demands less than in the base{'' if change.is_regression else ', as allowed'}"
            )
        case "incomplete":
            return "not comparable with the base"
        case "declared":
            return "no weakening, but check that it is true"
        case "renamed":
            return "compared with its former self"
        case "new":
            return "new"


def list_executions(item: Item) -> list[tuple[str, Segment]]:
    """Return each execution of an item with its heading."""
    is_possible = item.finding is not None and item.finding.semantics == "may"
    heading = "An execution that the declared facts allow" if is_possible else "Counterexample"
    count = len(item.segments)
    if count == 1:
        return [(heading, item.segments[0])]
    return [
        (f"{heading}, part {number} of {count}: {segment.goal.operation}", segment)
        for number, segment in enumerate(item.segments, 1)
    ]


def iter_scenario_notes(segment: Segment) -> Iterator[Note]:
    yield from (Note(f"input {number}", text) for number, text in enumerate(segment.inputs, 1))
    if segment.initial_rows:
        yield Note("initially", "; ".join(segment.initial_rows))


def locate_step(item: Item, step: StepReference | None) -> Location | None:
    if step is None or item.obligation is None:
        return None
    return item.obligation.step_locations.get(f"{step.operation}#{step.index}")


def is_in_base(step: StepReference | None) -> bool:
    return step is not None and step.operation.endswith(OLD_RELEASE_SUFFIX)


def _describe_method(view: ReportView, obligation: ObligationReport) -> str:
    bounds = ", ".join(f"{name}={value}" for name, value in asdict(obligation.bounds).items())
    if obligation.intent is not None:
        bounds = f"inputs={obligation.bounds.inputs}, faults={obligation.intent.fault_bound}"
    if obligation.method == "rule":
        operation = view.report.get_operation(get_operation_name(obligation.id))
        count = operation.item_count if operation else 0
        exception = f" except items={count}" if count else ""
        return f"rule {obligation.rule}, for all inputs, rows and bounds{exception}"
    if obligation.method != "search":
        return f"{obligation.method}, for all values, within the bounds {bounds}"
    states = format_count(obligation.coverage.state_count if obligation.coverage else 0, "state")
    return f"search of {states}, within the bounds {bounds}"


def _describe_fact_change(change: FactChange) -> str:
    state = "is new" if change.base_value is None else "has changed"
    count = format_count(len(change.proofs), "proof")
    fact = format_fact(Fact(change.path, change.value))
    return f"{fact} {state}, and is consumed by {count}: {_abridge_list(change.proofs)}"


def _abridge_list(texts: tuple[str, ...]) -> str:
    omitted_count = len(texts) - _LISTED_COUNT
    suffix = f" and {omitted_count:,} more" if omitted_count > 0 else ""
    return ", ".join(texts[:_LISTED_COUNT]) + suffix


def _iter_finding_notes(view: ReportView, item: Item, finding: FindingReport) -> Iterator[Note]:
    if (entry := finding.acceptance) is not None:
        position = view.settings.format_location(entry.location)
        yield Note("accepted", f"{entry.reason} ({position})")
        return
    if (question := finding.question) is not None:
        yield Note("help", question.advice, question.yaml_lines)
        return
    if finding.kind == "unfinished-row" and not is_intent_id(item.id):
        table = view.report.get_declaration(f"table {get_service_name(item.id)}.{finding.target}")
        yield from [Note("table", view.settings.format_location(table.location))] if table else ()
    yield from _iter_fact_notes(finding.missing_facts)
    needs_repair = not finding.missing_facts or any(f.ignored_by for f in finding.missing_facts)
    if needs_repair and (kind := VIOLATION_KINDS.get(item.code)) is not None:
        yield Note("why", kind.explanation)
        yield Note("fix", kind.fix)
    if len(finding.segments) > 1 and item.obligation is not None:
        failing = [blocker for blocker in item.obligation.blockers if blocker.findings]
        if failing and any(blocker.accepted_findings for blocker in item.obligation.blockers):
            yield Note("blockers", _abridge_blockers(failing))
    yield from (Note("hint", hint) for segment in item.segments for hint in segment.violation.hints)
    can_accept = finding.target and not (item.obligation and item.obligation.intent)
    yield from _iter_edit_notes(view, item)
    is_unconfirmed = finding.semantics == "may" and needs_repair
    if view.is_failure(item) and (item.change is not None or is_unconfirmed) and can_accept:
        lines = list_accept_lines(item.id.rpartition("/")[2], finding.key)
        yield Note("accept", _ACCEPT_ADVICE, tuple(lines))


def _iter_rollout_notes(item: Item, advice: tuple[str, ...]) -> Iterator[Note]:
    yield from (Note("fix", text) for text in advice)
    if item.finding is not None and item.finding.missing_facts:
        yield Note("hint", "A fact counts only if the base declares it too, with the same value.")
    yield Note("help", _OPT_OUT_ADVICE, ("requires: {rollout: false}",))


def _iter_unknown_notes(
    view: ReportView, item: Item, obligation: ObligationReport
) -> Iterator[Note]:
    if location := locate_step(item, obligation.blocked_step):
        yield Note("step", view.settings.format_location(location))
    for dependency in obligation.dependencies:
        if not dependency.is_proven:
            yield Note("needs", f"{dependency.description} (blocked by {dependency.blocking_goal})")
    named_goals = {dependency.blocking_goal for dependency in obligation.dependencies}
    blockers = sorted(obligation.blockers, key=lambda blocker: blocker.is_accepted)
    if any(blocker.goal not in named_goals or blocker.accepted_findings for blocker in blockers):
        yield Note("blockers", _abridge_blockers(blockers))
    cause = obligation.check_cause or ("dependency" if obligation.findings else obligation.cause)
    if item.label == "accepted":
        yield Note("accepted", "Only accepted findings of other operations block it.")
    elif obligation.missing_facts and not obligation.findings:
        yield from _iter_fact_notes(obligation.missing_facts)
    elif cause == "dependency" and _needs_only_replays(obligation):
        yield Note("help", _READ_ONLY_CALLEE_ADVICE)
    elif cause in _CAUSE_ADVICE and not (cause == "dependency" and obligation.blocked_step):
        yield Note("help", _CAUSE_ADVICE[cause])
    if view.is_failure(item):
        yield from _iter_edit_notes(view, item)
        yield from _iter_blocker_notes(view, obligation)


def _iter_edit_notes(view: ReportView, item: Item) -> Iterator[Note]:
    edits = item.obligation.edits if item.obligation else ()
    for edit in (each for each in edits if item.finding is None or each.text in item.message):
        location, assignment = locate_step(item, edit.step), f"{'.'.join(edit.path)}: {edit.value}"
        position = f" at {view.settings.format_location(location)}" if location else ""
        suffix = ". Proofs trust it, so make it only if it is true." * edit.is_trusted
        yield Note("edit", f"`{assignment}`{position}{suffix}")


def _iter_blocker_notes(view: ReportView, obligation: ObligationReport) -> Iterator[Note]:
    """Yield the position of a blocker in another operation, and how to accept an own hazard."""
    name, entries = get_operation_name(obligation.id), list[str]()
    goals = {dependency.blocking_goal for dependency in obligation.dependencies}
    for cause in takewhile(attrgetter("location"), view.report.root_causes):
        if cause.location and cause.goal in goals and get_operation_name(cause.goal) != name:
            yield Note(
                "blocker", f"{cause.goal} at {view.settings.format_location(cause.location)}"
            )
    for blocker in (b for b in obligation.blockers if get_operation_name(b.goal) == name):
        if requirement := ACCEPTING_REQUIREMENTS.get(blocker.goal.rpartition("/")[2]):
            entries += (
                line for k in blocker.findings for line in list_accept_lines(requirement, k)
            )
    if entries:
        yield Note("accept", _ACCEPT_ADVICE, tuple(dict.fromkeys(entries)))


def _needs_only_replays(obligation: ObligationReport) -> bool:
    """Tell whether `obligation` is an idempotency that only the results of callees block."""
    goals = [
        dependency.blocking_goal or ""
        for dependency in obligation.dependencies
        if not dependency.is_proven
    ]
    properties = {goal.rpartition("/")[2] for goal in goals}
    return obligation.id.endswith("/idempotency") and properties == {"result_replay"}


def _abridge_blockers(blockers: list[BlockerReport]) -> str:
    texts = tuple(map(_describe_blocker, blockers[:_LISTED_COUNT]))
    return _abridge_list(texts + ("",) * (len(blockers) - len(texts)))


def _describe_blocker(blocker: BlockerReport) -> str:
    reasons = [f"{key.kind} on {key.target}" for key in blocker.findings]
    reasons += (f"accepted {key.kind} on {key.target}" for key in blocker.accepted_findings)
    return f"{blocker.goal} ({'; '.join(filter(None, (*reasons, blocker.cause)))})"


def _iter_fact_notes(facts: tuple[MissingFact, ...]) -> Iterator[Note]:
    for fact in (missing_fact for missing_fact in facts if missing_fact.ignored_by):
        path = format_fact_path(fact.path)
        text = f"Under `{fact.ignored_by}`, {path} excludes nothing, even if it is declared."
        yield Note("help", text)
    if paths := [fact.path for fact in facts if not fact.ignored_by]:
        yield Note("help", _DECLARE_ADVICE, tuple(iter_declaration_lines(paths)))
