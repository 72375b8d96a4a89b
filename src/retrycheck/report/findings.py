"""Collects the findings and blockers of an obligation, and applies `accept` to them."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.model.locations import OperationLocations
from retrycheck.planner.planner import ServicePlan
from retrycheck.planner.verdicts import ObligationStatus, is_counterexample
from retrycheck.premises.checks import Outcome
from retrycheck.premises.premises import Premise, get_repeat_premise
from retrycheck.premises.slicing import build_slice
from retrycheck.report.acceptances import AcceptanceMatcher
from retrycheck.report.blockers import build_blockers
from retrycheck.report.digests import compute_short_digest
from retrycheck.report.finding_steps import attach_steps
from retrycheck.report.reading import get_operation_name
from retrycheck.report.service_memos import get_operation_value
from retrycheck.schema.findings import (
    CHAIN_KIND,
    BlockerReport,
    BlockingCheck,
    FindingReport,
    MissingFact,
)
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.locations import Location
from retrycheck.slices.blockers import Blocker
from retrycheck.slices.results import Finding, LocalResult

_Chain = tuple[Outcome, ...]
# Tells whether a blocked premise leads to a disproof with a finding that no `accept` covers.
DisproofTest = Callable[[Premise], bool]


def build_findings(
    status: ObligationStatus, matcher: AcceptanceMatcher, has_disproof: DisproofTest
) -> tuple[tuple[FindingReport, ...], tuple[BlockerReport, ...]]:
    goal_id = status.outcome.check.goal_id
    findings = [_build_finding(goal_id, item, matcher) for item in status.outcome.result.findings]
    for chain in filter(is_counterexample, status.chains):
        findings.append(_build_chain_finding(status, chain, matcher, has_disproof))
    accepted_premises = collect_accepted_premises(status, matcher)
    unfinished = _iter_unfinished_segments(status.chains)
    blockers = build_blockers(status.premises, matcher, accepted_premises, unfinished)
    return tuple(sorted(findings, key=lambda f: f.key)), blockers


def collect_accepted_premises(status: ObligationStatus, matcher: AcceptanceMatcher) -> set[Premise]:
    """Accepting the repeats on a channel also accepts all that they lead to."""
    goal_id = status.outcome.check.goal_id
    premises = map(_get_chain_premise, filter(is_counterexample, status.chains))
    return {
        p for p in premises if matcher.find_entry(goal_id, FindingKey(CHAIN_KIND, p.channel.name))
    }


def build_blocking_checks(
    blockers: Iterable[Blocker], plan: ServicePlan, loaded: LoadedModel
) -> tuple[BlockingCheck, ...]:
    """Checks for different fields have one identifier. The first finding of each key stays."""
    matcher, groups = (
        AcceptanceMatcher(loaded),
        defaultdict[str, dict[FindingKey, FindingReport]](dict),
    )
    for blocker in sorted(blockers, key=lambda item: (item.goal_id, item.encoded_findings)):
        for item in msgspec.msgpack.decode(blocker.encoded_findings, type=list[Finding]):
            groups[blocker.goal_id].setdefault(
                item.key, _build_finding(blocker.goal_id, item, matcher)
            )
    return tuple(
        BlockingCheck(
            goal_id,
            loaded.locations[get_operation_name(goal_id)].operation,
            _attach_steps(tuple(findings.values()), plan, loaded),
            locate_steps(findings.values(), loaded.locations),
        )
        for goal_id, findings in groups.items()
    )


def _attach_steps(
    findings: tuple[FindingReport, ...], plan: ServicePlan, loaded: LoadedModel
) -> tuple[FindingReport, ...]:
    slice_ = build_slice(plan.profile, plan.context, findings[0].segments[0].goal)
    profile, name = plan.profile, slice_.operation.name
    peers = [(profile.footprints[p.name].digest, replace(p, steps=())) for p in slice_.peers]
    members = replace(slice_, operation=replace(slice_.operation, steps=()), peers=()), peers
    memo = get_operation_value(profile, name, slice_.externals, members, dict[Hashable, Any])
    return attach_steps(findings, slice_, loaded.locations, memo)


def locate_steps(
    findings: Iterable[FindingReport], locations: Mapping[str, OperationLocations]
) -> dict[str, Location]:
    steps = {
        step
        for finding in findings
        for segment in finding.segments
        for step in (segment.violation.step, *(event.step for event in segment.events))
        if step is not None
    }
    return {
        f"{step.operation}#{step.index}": locations[step.operation].steps[step.index]
        for step in sorted(steps)
    }


def get_check_cause(result: LocalResult) -> str | None:
    """Return what keeps a check from being proven or complete, other than its findings."""
    return result.incomplete_cause or (None if result.findings else result.cause)


def describe_chain(chain: _Chain) -> str:
    return " ".join(outcome.result.reason for outcome in chain)


def _build_finding(goal_id: str, finding: Finding, matcher: AcceptanceMatcher) -> FindingReport:
    return FindingReport(
        finding.key.kind,
        finding.key.target,
        finding.semantics,
        finding.reason,
        (finding.segment,),
        tuple(map(MissingFact, finding.missing_facts)),
        matcher.find_entry(goal_id, finding.key),
    )


def _get_chain_premise(chain: _Chain) -> Premise:
    slice_ = chain[0].check.task.slice
    assert slice_.goal.repeat_step is not None
    return get_repeat_premise(slice_, slice_.goal.repeat_step)


def _build_chain_finding(
    status: ObligationStatus, chain: _Chain, matcher: AcceptanceMatcher, has_disproof: DisproofTest
) -> FindingReport:
    """The finding is also accepted if every receiver that duplicates accepts its own."""
    premise = _get_chain_premise(chain)
    key = FindingKey(CHAIN_KIND, premise.channel.name)
    segments = tuple(outcome.result.get_counterexample() for outcome in chain)
    acceptance = matcher.find_entry(status.outcome.check.goal_id, key)
    if acceptance is None and premise in status.premises:
        last = chain[-1].check.goal_id, segments[-1].violation.finding_key
        if AcceptanceMatcher(matcher.loaded).find_entry(*last) and not has_disproof(premise):
            acceptance = matcher.find_entry(*last)
    finding = FindingReport(
        key.kind, key.target, "must", describe_chain(chain), segments, (), acceptance
    )
    return finding if acceptance else _replace_accepted_segment(finding, chain, matcher)


def _replace_accepted_segment(
    finding: FindingReport, chain: _Chain, matcher: AcceptanceMatcher
) -> FindingReport:
    """End `finding` in a violation that is not accepted, if the same inputs have one."""
    receiver, last = chain[-1], finding.segments[-1]
    if not matcher.find_entry(receiver.check.goal_id, last.violation.finding_key):
        return finding
    for other in receiver.result.findings:
        has_same_inputs = other.segment.trace.scenario.inputs == last.trace.scenario.inputs
        is_accepted = matcher.find_entry(receiver.check.goal_id, other.key)
        if other.semantics == "must" and has_same_inputs and not is_accepted:
            reason = f"{describe_chain(chain[:-1])} {other.reason}"
            return replace(finding, reason=reason, segments=(*finding.segments[:-1], other.segment))
    suffix = "That is accepted, but another duplicate that the repeat causes is not."
    return replace(finding, reason=f"{finding.reason} {suffix}")


def _iter_unfinished_segments(chains: Iterable[_Chain]) -> Iterable[BlockerReport]:
    for outcome in (outcome for chain in chains for outcome in chain):
        if outcome.result.verdict != "disproven":
            digest, cause = compute_short_digest(outcome.check.task.slice), outcome.result.cause
            yield BlockerReport(outcome.check.goal_id, "unknown", digest, cause=cause)
