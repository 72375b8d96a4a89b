"""Compares all that keeps one obligation from being proven with the same in the base."""

from collections import defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import get_operation_name, list_findings
from retrycheck.schema.findings import CHAIN_KIND
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.steps import NamedDigest
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

# A check that ended for one of these may have findings that its report lacks. Running it again
# helps only with the transient ones.
INCOMPLETE_CAUSES = TRANSIENT_CAUSES | {"limit", "unsupported_feature", "low_bounds", "no_return"}


class Issue(NamedTuple):
    """A finding of the check of `goal`, or without `key` the `cause` for which it is unknown.

    An obligation has `finding_count` findings with this kind and target, each on another step.
    `needs_absent_facts` is `None` for all but the possible findings of the obligation itself.
    """

    goal: str
    check_digest: str
    key: FindingKey | None
    cause: str | None = None
    is_disproof: bool = False
    is_accepted: bool = False
    finding_count: int = 1
    disproof_count: int = 0
    needs_absent_facts: bool | None = None


@dataclass
class IssueChanges:
    """`undecided` holds the issues that a fault of either run keeps from being compared.

    `edited` holds the unknowns without a finding that the base had too, for another check.
    `excused` holds the findings that the base lacks, and that their own operation accepts.
    """

    new: list[Issue] = field(default_factory=list)
    undecided: list[Issue] = field(default_factory=list)
    edited: list[Issue] = field(default_factory=list)
    excused: list[Issue] = field(default_factory=list)


def iter_issues(obligation: ObligationReport) -> Iterator[Issue]:
    goal, digest = obligation.id, obligation.check_digest
    for item in list_findings(obligation):
        key, is_disproof = replace(item.key, part=""), item.semantics == "must"
        group = [f.semantics for f in list_findings(obligation) if replace(f.key, part="") == key]
        counts = len(group), group.count("must")
        issue = Issue(goal, digest, item.key, None, is_disproof, bool(item.acceptance), *counts)
        yield issue if is_disproof else issue._replace(needs_absent_facts=bool(item.missing_facts))
    if obligation.check_cause is not None:
        yield Issue(goal, digest, None, obligation.check_cause)
    elif obligation.verdict == "unknown" and not (obligation.blockers or list_findings(obligation)):
        # The report is that of a release without findings.
        yield Issue(goal, digest, None, obligation.cause)
    for blocker in obligation.blockers:
        goal, digest = blocker.goal, blocker.check_digest
        yield from (Issue(goal, digest, key) for key in blocker.findings)
        yield from (Issue(goal, digest, k, is_accepted=True) for k in blocker.accepted_findings)
        if blocker.cause is not None:
            yield Issue(goal, digest, None, blocker.cause)


def list_base_issues(
    obligation: ObligationReport, current: ObligationReport, renames: Renames
) -> list[Issue]:
    """Return the issues of an obligation of the base, under their new names.

    A check that differs from one of `current` only by renames gets the digest of that one.
    """
    digests = {named: digest for _, digest, named in _iter_named_digests(current)}
    new_digests = {
        digest: digests.get(
            renames.rename_references(get_operation_name(goal), named)
            if renames.new_keys
            else named,
            digest,
        )
        for goal, digest, named in _iter_named_digests(obligation)
    }
    issues = []
    for issue in iter_issues(obligation):
        key = issue.key and renames.rename_finding(issue.goal, issue.key)
        digest = new_digests.get(issue.check_digest, issue.check_digest)
        issues.append(
            issue._replace(goal=renames.rename_goal(issue.goal), key=key, check_digest=digest)
        )
    return issues


def _iter_named_digests(obligation: ObligationReport) -> Iterator[tuple[str, str, NamedDigest]]:
    """Yield the goal and both digests of the obligation's own check, and of each blocker."""
    if obligation.named_digest:
        yield obligation.id, obligation.check_digest, obligation.named_digest
    for blocker in obligation.blockers:
        if blocker.named_digest:
            yield blocker.goal, blocker.check_digest, blocker.named_digest


def compare_issues(
    base_issues: list[Issue],
    current: ObligationReport,
    renames: Renames | None = None,
    moved_keys: Collection[FindingKey] = (),
    has_other_fault: bool = False,
) -> IssueChanges:
    """The findings `moved_keys` of `current` are on other steps than those of the base.

    `has_other_fault` is set if a check of the base ended early, whose issues `base_issues` lacks.
    """
    changes = IssueChanges()
    faulty_goals = {issue.goal for issue in base_issues if issue.cause in TRANSIENT_CAUSES}
    has_fault = has_other_fault or bool(faulty_goals)
    known_issues = _group_by_goal(base_issues)
    for issue in iter_issues(current):
        old_issues = known_issues[issue.goal]
        qualified = _qualify_issue(issue, renames) if renames else issue
        is_moved = issue.goal == current.id and issue.key in moved_keys
        is_known = not is_moved and any(_includes(old, qualified) for old in old_issues)
        if is_known:
            continue
        if (
            issue.key is None
            and issue.cause not in INCOMPLETE_CAUSES
            and any(old.cause == issue.cause for old in old_issues)
        ):
            changes.edited.append(issue)
            continue
        # A dependency that ended early hides only what lies behind it.
        is_local = issue.goal == current.id and not _is_chain(issue)
        is_hidden = current.id in faulty_goals if is_local else has_fault
        is_undecided = is_hidden or issue.cause in TRANSIENT_CAUSES
        if is_undecided or not issue.is_accepted:
            (changes.undecided if is_undecided else changes.new).append(issue)
        elif _has_own_acceptance(current, issue):
            changes.excused.append(issue)
    return changes


def _has_own_acceptance(obligation: ObligationReport, issue: Issue) -> bool:
    """The entry of a receiver is meant to cover the repeats of each sender, including a new one."""
    return issue.goal == obligation.id and any(
        finding.acceptance and finding.acceptance.operation == get_operation_name(obligation.id)
        for finding in obligation.findings
        if finding.key == issue.key
    )


def compare_with_verdict(old: ObligationReport, current: ObligationReport) -> IssueChanges:
    """Compare with a base that records only a verdict and one violation, without its target."""
    changes = compare_issues([], current)
    if old.cause in TRANSIENT_CAUSES:
        return IssueChanges(undecided=changes.new + changes.undecided)
    if old.verdict != "proven":
        changes.new = [issue for issue in changes.new if issue.is_disproof]
    if old.verdict == "disproven" and changes.new:
        changes.new.remove(max(changes.new, key=lambda issue: _rank_similarity(old, issue)))
    return changes


def list_resolved_issues(
    base_issues: list[Issue], current: ObligationReport, renames: Renames
) -> list[Issue]:
    issues = [_qualify_issue(issue, renames) for issue in iter_issues(current)]
    if any(issue.cause in INCOMPLETE_CAUSES for issue in issues):
        return []
    causes = {(issue.goal, issue.cause) for issue in issues if issue.key is None}
    candidates = (old for old in base_issues if (old.goal, old.cause) not in causes)
    groups = _group_by_goal(issues)
    return [old for old in candidates if not any(_includes(new, old) for new in groups[old.goal])]


def _group_by_goal(issues: list[Issue]) -> defaultdict[str, list[Issue]]:
    groups = defaultdict[str, list[Issue]](list)
    for issue in issues:
        groups[issue.goal].append(issue)
    return groups


def _qualify_issue(issue: Issue, renames: Renames) -> Issue:
    return issue._replace(key=issue.key and renames.qualify_finding(issue.goal, issue.key))


def _includes(known: Issue, issue: Issue) -> bool:
    """Return whether a report with `known` already had `issue`."""
    if known.goal != issue.goal:
        return False
    if known.cause in INCOMPLETE_CAUSES:
        # Whatever the same check finds now, it would have found then.
        is_same_check = bool(known.check_digest) and known.check_digest == issue.check_digest
        return is_same_check and not _is_chain(issue)
    is_same_kind = known.key and issue.key and known.key.kind == issue.key.kind
    is_same_finding = known.key == issue.key or not (known.is_accepted or _is_chain(issue))
    if is_same_kind and is_same_finding and known.check_digest == issue.check_digest != "":
        # An earlier release has one finding for all steps of the same check. A finding that needs
        # two targets names the first in alphabetical order, which a rename can change.
        return known.is_disproof or not issue.is_disproof
    if known.cause not in (None, "dependency") and known.check_digest != issue.check_digest:
        # An unknown without a finding does not show what the edit did to its check.
        return False
    if known.needs_absent_facts and issue.needs_absent_facts is False:
        # A fact could exclude the known finding, and the declared facts admit this one.
        return False
    if known.finding_count < issue.finding_count or (
        issue.is_disproof and known.disproof_count < issue.disproof_count
    ):
        return False
    return (known.key, known.cause) == (issue.key, issue.cause) and (
        known.is_disproof or not issue.is_disproof
    )


def _is_chain(issue: Issue) -> bool:
    return issue.key is not None and issue.key.kind == CHAIN_KIND


def _rank_similarity(old: ObligationReport, issue: Issue) -> tuple[bool, bool]:
    assert issue.key is not None
    kinds = {finding.kind for finding in list_findings(old)}
    return issue.key.kind in kinds, issue.key.target in old.reason
