"""Finds the flows and `once_per` that hold for each release, but not while both run."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from retrycheck.report.reading import LazyReport
from retrycheck.rollout.issues import Issue
from retrycheck.rollout.releases import Releases
from retrycheck.schema.intent import is_intent_id


def iter_intent_issues(
    issues: Iterable[Issue], reports: Sequence[LazyReport], releases: Releases
) -> Iterator[Issue]:
    """`issues` are those of the model of both releases, and `reports` those of the releases.

    The gate compares an obligation that one release lacks, edits or does not prove. The target of a
    finding is that obligation.
    """
    for issue in issues:
        is_own = issue.goal == issue.obligation.id and is_intent_id(issue.goal)
        if is_own and _has_same_declaration(issue.operation, releases):
            others = [r.find_obligations(issue.operation).get(issue.goal) for r in reports]
            if all(item and not (item.findings or item.check_cause) for item in others):
                # A question about a call has no execution.
                finding = issue.finding if issue.finding and issue.finding.segments else None
                yield issue._replace(finding=finding and replace(finding, target=issue.goal))


def _has_same_declaration(name: str, releases: Releases) -> bool:
    old, new = releases.old.intent, releases.new.intent
    return (old.flows.get(name), old.effects.get(name)) == (
        new.flows.get(name),
        new.effects.get(name),
    )
