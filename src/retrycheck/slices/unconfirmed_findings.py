"""Turns a counterexample that a `Doubt` concerns into a finding of the may semantics."""

from msgspec.structs import replace

from retrycheck.slices.doubts import Doubt, explain_doubts
from retrycheck.slices.results import Finding, LocalResult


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
    if finding.semantics == "must" and (explanation := explain_doubts(doubts, finding.segment)):
        cause, edits = explanation
        reason = f"This may happen: {finding.reason} {cause}"
        return replace(finding, semantics="may", reason=reason, edits=edits)
    return finding
