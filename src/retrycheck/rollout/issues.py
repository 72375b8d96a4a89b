"""Lists what keeps the obligations of a report from being proven, where reports differ."""

from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from retrycheck.report.reading import LazyReport, get_operation_name
from retrycheck.schema.findings import FindingReport
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.report import ObligationReport

# One fault often has several of these kinds, and another one in a model of two releases.
_FAMILIES = {
    "duplicate": ("duplicate-work", "surplus-work", "repeated-message", "identity-reused"),
    "loss": ("lost-work", "dropped-input", "required-step-skipped", "unfinished-row"),
    "stuck": ("never-completes", "always-fails", "deadlock"),
    "race": (
        *("stale-read", "unnoticed-miss", "blind-overwrite", "interleaved-read-back"),
        *("outdated-copy", "interleaved-effects", "out-of-order"),
    ),
}
_FAMILIES_BY_KIND = {kind: family for family, kinds in _FAMILIES.items() for kind in kinds}


class Issue(NamedTuple):
    """A finding of `goal`, or else the `cause` for which its check is unknown.

    `obligation` is one that it keeps from being proven. `finding` is set if that has the execution.
    """

    goal: str
    obligation: ObligationReport
    key: FindingKey | None = None
    finding: FindingReport | None = None
    is_certain: bool = False
    is_accepted: bool = False
    cause: str | None = None
    check_digest: str = ""

    @property
    def operation(self) -> str:
        return get_operation_name(self.goal)

    @property
    def family(self) -> str:
        return get_family(self.key.kind) if self.key else ""


def get_family(kind: str) -> str:
    return _FAMILIES_BY_KIND.get(kind, kind)


def is_collision_of_keys(issue: Issue, targets: Collection[str]) -> bool:
    """Tell whether `issue` needs the old key of one input to be the new key of another.

    `targets` are the externals whose keys change. Keys from other sources are assumed to differ.
    """
    if issue.finding is None or issue.family not in ("stuck", "key-collision"):
        return False
    calls = (e for e in issue.finding.segments[-1].events if e.kind in ("call", "fail"))
    return len({event.input_index for event in calls if event.target in targets}) > 1


def list_differing_issues(
    reports: Sequence[LazyReport], names: Collection[str]
) -> list[list[Issue]]:
    """Return the issues of the operations `names`, and of the obligations that differ."""
    contents = [report.list_obligation_contents() for report in reports]
    shared = set(contents[0]).intersection(*contents[1:])
    issues = []
    for report, items in zip(reports, contents, strict=True):
        pairs = zip(report.encoded_obligations, items, strict=True)
        obligations = report.decode_obligations(raw for raw, item in pairs if item not in shared)
        for name in names:
            obligations |= report.find_obligations(name)
        issues.append([issue for item in obligations.values() for issue in _iter_issues(item)])
    return issues


def _iter_issues(obligation: ObligationReport) -> Iterator[Issue]:
    own = Issue(obligation.id, obligation, check_digest=obligation.check_digest)
    for finding in obligation.findings:
        is_certain, is_accepted = finding.semantics == "must", finding.acceptance is not None
        yield own._replace(
            key=finding.key, finding=finding, is_certain=is_certain, is_accepted=is_accepted
        )
    if obligation.check_cause is not None:
        yield own._replace(cause=obligation.check_cause)
    elif obligation.verdict != "proven" and not (obligation.findings or obligation.blockers):
        yield own._replace(cause=obligation.cause or "unconfirmed")
    for blocker in obligation.blockers:
        issue = Issue(blocker.goal, obligation, check_digest=blocker.check_digest)
        yield from (issue._replace(key=key) for key in blocker.findings)
        yield from (issue._replace(key=key, is_accepted=True) for key in blocker.accepted_findings)
        if blocker.cause is not None:
            yield issue._replace(cause=blocker.cause)
