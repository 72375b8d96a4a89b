"""Compares the issues of obligations that share long lists of blockers.

An issue is only compared with those of the same goal. The other goals decide two things: whether a
check of the base ended early, and whether one of the report is incomplete. So the blockers of each
goal are compared once for all obligations, and each pair of lists is put together once.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.report.comparison.issues import (
    INCOMPLETE_CAUSES,
    Issue,
    IssueChanges,
    compare_issues,
    iter_issues,
    list_base_issues,
    list_resolved_issues,
)
from retrycheck.report.comparison.renames import Renames
from retrycheck.schema.findings import BlockerReport
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

_MAX_MEMO_COUNT = 1_000_000
# It has no issue. An unknown without any blocker would be that of a release without findings.
_PLACEHOLDER = BlockerReport("", "unknown", "")

_Blockers = tuple[BlockerReport, ...]


class _Groups(NamedTuple):
    """One list of blockers, by their goals in the report, and the causes of all."""

    by_goal: dict[str, _Blockers]
    causes: set[str | None]


class _GoalChanges(NamedTuple):
    changes: IssueChanges
    resolved: list[Issue]


class _ListChanges(NamedTuple):
    """`goals` has those with a change, and `changes` and `resolved` unite them."""

    goals: dict[str, _GoalChanges]
    changes: IssueChanges
    resolved: dict[int, list[Issue]]


class IssueComparer:
    """Its memos rely on obligations with one set of blockers having the same objects."""

    def __init__(self, renames: Renames) -> None:
        self._renames = renames
        # By the `id` of each list, which many obligations share.
        self._resolved: dict[int, list[Issue]] = {}
        self._get_groups = memoize_by_identity(_MAX_MEMO_COUNT)(self._group_blockers)
        self._get_list_changes = memoize_by_identity(_MAX_MEMO_COUNT, lambda *a: a[1:])(
            self._compare_lists
        )
        self._has_changed_check = memoize_by_identity(_MAX_MEMO_COUNT)(_lacks_unfinished_check)
        self._get_goal_changes = memoize_by_identity(
            _MAX_MEMO_COUNT, lambda _, old, new, has_fault: (*old, has_fault, *new)
        )(self._compare_blockers)

    def iter_resolved_issues(self) -> Iterable[Issue]:
        """Return those of all obligations so far."""
        return itertools.chain.from_iterable(self._resolved.values())

    def compare_obligations(
        self, old: ObligationReport, new: ObligationReport, moved_keys: Collection[FindingKey]
    ) -> tuple[IssueChanges, bool]:
        """Also return whether `new` has resolved an issue of `old`."""
        old_groups = self._get_groups(old.blockers, True)
        groups = self._get_groups(new.blockers, False)
        old, new = _keep_own_goal(old, old_groups, new.id), _keep_own_goal(new, groups, new.id)
        old_causes, causes = ({issue.cause for issue in iter_issues(each)} for each in (old, new))
        has_fault = not TRANSIENT_CAUSES.isdisjoint(old_causes | old_groups.causes)
        shared = self._get_list_changes(new, old_groups, groups, has_fault)
        if new.id in shared.goals:
            shared = _unite_changes({g: item for g, item in shared.goals.items() if g != new.id})
        own = self._compare_goal(old, new, has_fault, moved_keys)
        changes = _join_changes([own.changes, shared.changes])
        if not INCOMPLETE_CAUSES.isdisjoint(causes | groups.causes):
            return changes, False
        self._resolved |= shared.resolved
        self._resolved[id(own.resolved)] = own.resolved
        return changes, bool(own.resolved or shared.resolved)

    def has_doubtful_issues(self, old: ObligationReport, new: ObligationReport) -> bool:
        """Tell whether `old` may have the issues of `new` only because a check is unfinished.

        Such a check lists each blocker that it might have, and an unfinished premise leads to a
        check that does without it. Both are harmless while the edit has the same unfinished checks.
        """
        is_open = old.check_cause in TRANSIENT_CAUSES
        if not (new.blockers or (is_open and new.verdict != "proven")):
            return False
        groups = self._get_groups(old.blockers, True), self._get_groups(new.blockers, False)
        return (is_open and old.check_digest != new.check_digest) or self._has_changed_check(
            *groups
        )

    def _group_blockers(self, blockers: _Blockers, is_old: bool) -> _Groups:
        groups = defaultdict[str, _Blockers](tuple)
        is_renamed = is_old and self._renames.new_keys
        for item in blockers:
            groups[self._renames.rename_goal(item.goal) if is_renamed else item.goal] += (item,)
        return _Groups(dict(groups), {item.cause for item in blockers})

    def _compare_lists(
        self, template: ObligationReport, old: _Groups, new: _Groups, has_fault: bool
    ) -> _ListChanges:
        """The result does not depend on `template`, which is any obligation."""
        goals = {}
        for goal in new.by_goal | old.by_goal:
            pair = old.by_goal.get(goal, ()), new.by_goal.get(goal, ())
            if (changes := self._get_goal_changes(template, *pair, has_fault)) is not None:
                goals[goal] = changes
        return _unite_changes(goals)

    def _compare_blockers(
        self, template: ObligationReport, old: _Blockers, new: _Blockers, has_fault: bool
    ) -> _GoalChanges | None:
        pair = _create_blocked(template, old), _create_blocked(template, new)
        result = self._compare_goal(*pair, has_fault, moved_keys=())
        return result if result.resolved or result.changes != IssueChanges() else None

    def _compare_goal(
        self,
        old: ObligationReport,
        new: ObligationReport,
        has_fault: bool,
        moved_keys: Collection[FindingKey],
    ) -> _GoalChanges:
        base_issues = list_base_issues(old, new, self._renames)
        return _GoalChanges(
            compare_issues(base_issues, new, self._renames, moved_keys, has_fault),
            list_resolved_issues(base_issues, new, self._renames),
        )


def _lacks_unfinished_check(old: _Groups, new: _Groups) -> bool:
    """Tell whether `old` has an unfinished check that the edit may have changed."""
    return any(
        all(other.check_digest != item.check_digest for other in new.by_goal.get(goal, ()))
        for goal, items in (() if TRANSIENT_CAUSES.isdisjoint(old.causes) else old.by_goal.items())
        for item in items
        if item.cause in TRANSIENT_CAUSES
    )


def _keep_own_goal(obligation: ObligationReport, groups: _Groups, goal: str) -> ObligationReport:
    if not obligation.blockers:
        return obligation
    return replace(obligation, blockers=groups.by_goal.get(goal, (_PLACEHOLDER,)))


def _create_blocked(template: ObligationReport, blockers: _Blockers) -> ObligationReport:
    """Return an obligation of no goal, whose only issues are those of `blockers`."""
    members = ("counterexample", "possible_execution", "check_cause", "named_digest")
    return replace(
        template, id="", verdict="proven", findings=(), blockers=blockers, **dict.fromkeys(members)
    )


def _unite_changes(goals: dict[str, _GoalChanges]) -> _ListChanges:
    changes = _join_changes([item.changes for item in goals.values()])
    resolved = {id(item.resolved): item.resolved for item in goals.values() if item.resolved}
    return _ListChanges(goals, changes, resolved)


def _join_changes(parts: list[IssueChanges]) -> IssueChanges:
    joined = IssueChanges()
    for part in parts:
        joined.new += part.new
        joined.undecided += part.undecided
        joined.edited += part.edited
        joined.excused += part.excused
    return joined
