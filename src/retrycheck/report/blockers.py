"""Builds the blockers that an obligation lists itself. `blocker_sets.py` has the long lists."""

from collections.abc import Collection, Iterable, Mapping

from retrycheck.planner.fixpoint import MAX_LISTED_BLOCKER_COUNT, PremiseStatus
from retrycheck.premises.premises import Premise
from retrycheck.report.acceptances import AcceptanceMatcher
from retrycheck.report.digests import abbreviate_digest
from retrycheck.schema.findings import BlockerReport
from retrycheck.slices.blockers import Blocker

# These causes of an unknown say no more than its findings do.
_CAUSES_OF_FINDINGS = ("absent_facts", "unconfirmed", "dependency")


def has_unlisted_blockers(statuses: Mapping[Premise, PremiseStatus]) -> bool:
    return any(status.has_unlisted_blockers for status in statuses.values())


def is_long_list(blockers: Collection[BlockerReport]) -> bool:
    return len(blockers) > MAX_LISTED_BLOCKER_COUNT


def build_blockers(
    statuses: Mapping[Premise, PremiseStatus],
    matcher: AcceptanceMatcher,
    accepted_premises: Collection[Premise] = (),
    others: Iterable[BlockerReport] = (),
) -> tuple[BlockerReport, ...]:
    """Return only `others` if a status has unlisted blockers.

    A blocker to which only `accepted_premises` lead is accepted.
    """
    is_accepted = dict[Blocker, bool]()
    for premise, status in () if has_unlisted_blockers(statuses) else statuses.items():
        for blocker in status.blockers:
            is_accepted[blocker] = is_accepted.get(blocker, True) and premise in accepted_premises
    reports = {build_blocker(blocker, matcher, value) for blocker, value in is_accepted.items()}
    return tuple(sorted(reports.union(others), key=repr))


def build_blocker(blocker: Blocker, matcher: AcceptanceMatcher, is_accepted: bool) -> BlockerReport:
    keys = blocker.finding_keys
    is_complete = bool(keys) and not blocker.check_digest
    accepted = [key for key in keys if matcher.find_entry(blocker.goal_id, key) or is_accepted]
    return BlockerReport(
        blocker.goal_id,
        blocker.verdict,
        abbreviate_digest(blocker.check_digest),
        tuple(key for key in keys if key not in accepted),
        tuple(accepted),
        None if is_complete and blocker.cause in _CAUSES_OF_FINDINGS else blocker.cause,
        named_digest=blocker.named_digest,
    )
