"""Words the verdict of `<operation>/rollout`."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.issues import Issue, get_family
from retrycheck.rollout.traces import TraceWriter, describe_names
from retrycheck.schema.findings import FindingReport
from retrycheck.schema.goals import OLD_RELEASE_SUFFIX
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.locations import Location
from retrycheck.schema.options import RunOptions
from retrycheck.schema.report import ROLLOUT_SUFFIX, ObligationReport, Rollout
from retrycheck.schema.requirements import Bounds, Requirement
from retrycheck.schema.traces import Counterexample, Segment
from retrycheck.schema.verdicts import TRANSIENT_CAUSES, UnknownCause

_PROOF = ObligationReport(
    id="the model" + ROLLOUT_SUFFIX,
    verdict="proven",
    method="rule",
    reason="Nothing goes wrong while both releases run that neither release does alone.",
    rule=None,
    cause=None,
    requirement=Requirement(key=()),
    location=Location("", 1, 1),
    bounds=Bounds(),
    consumed_facts=(),
    missing_facts=(),
    dependencies=(),
    coverage=None,
    coverage_facts=(),
    counterexample=None,
    possible_execution=None,
    step_locations={},
)
_PREFIX = "While both releases run"
_ADVICE_BY_FAMILY = {
    "loss": "lost_work",
    "stuck": "stuck_input",
    "race": "changed_exclusion",
    "result-differs": "changed_result",
    "key-collision": "changed_key",
}


class Failures(NamedTuple):
    """What keeps the `rollout` of one operation from being proven."""

    issues: list[Issue]
    hazards: list[Hazard]


def build_obligation(
    name: str,
    failures: Failures,
    edit: LoadedModel,
    options: RunOptions,
    writer: TraceWriter | None,
) -> ObligationReport:
    operation = edit.model.get_operation(name)
    proof = replace(
        _PROOF,
        id=name + ROLLOUT_SUFFIX,
        method="search" if writer else "rule",
        requirement=Requirement(operation.input.identity, is_default=True),
        location=edit.locations[name].operation,
        bounds=replace(edit.model.bounds, **(operation.bounds | options.operation_bounds)),
    )
    if findings := _list_findings(failures.issues, writer):
        assert writer is not None
        first, segments = findings[0], [item for f in findings for item in f.segments]
        is_disproven = first.semantics == "must"
        return replace(
            proof,
            verdict="disproven" if is_disproven else "unknown",
            reason=first.reason,
            cause=None
            if is_disproven
            else "absent_facts"
            if first.missing_facts
            else "unconfirmed",
            missing_facts=first.missing_facts,
            counterexample=Counterexample(first.segments) if is_disproven else None,
            possible_execution=None if is_disproven else first.segments[0],
            step_locations=writer.locate_steps(segments),
            findings=findings,
        )
    issues = sorted(failures.issues, key=lambda issue: issue.cause in TRANSIENT_CAUSES)
    reasons = [hazard.reason for hazard in failures.hazards] or list(
        map(_describe_issue, issues[:1])
    )
    if not reasons:
        return proof
    cause = (not failures.hazards and issues[0].cause) or "unconfirmed"
    reason = " ".join(dict.fromkeys(reasons))
    return replace(proof, verdict="unknown", reason=reason, cause=cause, check_cause=cause)


def mark_incomplete(
    rollout: Rollout, cause: UnknownCause, is_checked: Callable[[str], bool]
) -> Rollout:
    """Account for a run that ended early by `cause`.

    A counterexample stands only if each of its operations `is_checked` in both releases, since one
    of them may have that finding alone. Any other failure may change once all checks have ended.
    """
    reason = f"{_PREFIX}, it is not decided, since a check of either release or both ended early."
    obligations, advice = [], dict(rollout.advice)
    for item in rollout.obligations:
        if item.verdict == "disproven" and all(map(is_checked, _collect_operations(item))):
            item = replace(item, check_cause=cause)
        elif item.verdict != "proven" and item.cause not in TRANSIENT_CAUSES:
            advice.pop(item.id, None)
            item = replace(
                item,
                verdict="unknown",
                reason=reason,
                cause=cause,
                check_cause=cause,
                missing_facts=(),
                counterexample=None,
                possible_execution=None,
                step_locations={},
                findings=(),
            )
        obligations.append(item)
    return replace(rollout, obligations=tuple(obligations), advice=advice)


def _collect_operations(obligation: ObligationReport) -> set[str]:
    names = {obligation.id.removesuffix(ROLLOUT_SUFFIX)}
    for segment in (segment for finding in obligation.findings for segment in finding.segments):
        names.add(segment.goal.operation)
        names.update(event.operation for event in segment.events if event.operation)
        names.update(event.step.operation for event in segment.events if event.step)
    return {name.removesuffix(OLD_RELEASE_SUFFIX) for name in names}


def create_fault_rollout(reason: str) -> Rollout:
    """Return the result of a check that could not read its base."""
    return Rollout("", (replace(_PROOF, verdict="unknown", reason=reason, cause="fault"),))


def list_advice(failures: Failures, obligation: ObligationReport, edit: LoadedModel) -> list[str]:
    topics = (
        "broken_intent" if is_intent_id(f.target) else _select_advice(f.segments[-1], edit)
        for f in obligation.findings
    )
    texts = [ADVICE[topic] for topic in topics][:1] or [item.advice for item in failures.hazards]
    if not texts and any(issue.key for issue in failures.issues):
        texts.append(ADVICE["stuck_input"])
    return list(dict.fromkeys(texts))


def describe_note(name: str, issue: Issue, known: Issue) -> str:
    assert issue.key is not None and known.key is not None
    return (
        f"{name}{ROLLOUT_SUFFIX}: {issue.key.kind} on {issue.key.target} stays possible until the "
        f"old release has stopped. The base has it too, as {known.key.kind} of {known.goal}."
    )


def _list_findings(
    issues: Sequence[Issue], writer: TraceWriter | None
) -> tuple[FindingReport, ...]:
    """Return one finding for each violation, the certain and short ones first."""
    findings: dict[object, FindingReport] = {}
    candidates = [issue.finding for issue in issues if issue.finding]
    for finding in sorted(candidates, key=lambda f: (f.semantics != "must", len(f.segments))):
        assert writer is not None
        violation = finding.segments[-1].violation
        segments = tuple(map(writer.describe_segment, finding.segments))
        reason = f"{_PREFIX}: {describe_names(finding.reason)}"
        described = replace(finding, reason=reason, segments=segments, steps=(), step_signatures=())
        findings.setdefault((violation.code, violation.target), described)
    # A duplicate often has further consequences, which would only hide it.
    duplicates = [item for item in findings.values() if get_family(item.kind) == "duplicate"]
    return tuple(duplicates if duplicates[:1] == list(findings.values())[:1] else findings.values())


def _describe_issue(issue: Issue) -> str:
    if issue.key is None or issue.obligation.cause == "dependency":
        return f"{_PREFIX}, {issue.obligation.id} is not proven. {issue.obligation.reason}"
    return f"{_PREFIX}, {issue.goal} may have {issue.key.kind} on {issue.key.target}."


def _select_advice(segment: Segment, edit: LoadedModel) -> str:
    violation = segment.violation
    if (family := get_family(violation.code)) != "duplicate":
        return _ADVICE_BY_FAMILY.get(family, "lost_work")
    changes = [e for e in segment.events if e.target == violation.target and e.kind != "read"]
    if len({event.attempt for event in changes}) < 2:
        return "replaced_work"
    if changes[0].kind in ("publish", "outbox") or "." in violation.target:
        return "changed_message"
    external = edit.model.externals.get(violation.target)
    return "changed_key" if external and external.idempotency == "by_key" else "changed_guard"
