"""Reduces two long lists of blockers to those whose comparison can show a change."""

from collections import defaultdict

from msgspec.structs import replace

from retrycheck.report.comparison.issues import INCOMPLETE_CAUSES
from retrycheck.report.comparison.renames import Renames
from retrycheck.schema.findings import BlockerReport
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name

_Blockers = tuple[BlockerReport, ...]


class BlockerFilter:
    """Thousands of obligations share a few sets of blockers, so each pair is reduced once."""

    def __init__(self, renames: Renames) -> None:
        # Only an edited service can have a renamed operation or target.
        self._edited_services = set(renames.service_names)
        self._pairs: dict[object, tuple[_Blockers, _Blockers]] = {}

    def remove_unchanged_blockers(
        self, old: ObligationReport, new: ObligationReport
    ) -> tuple[ObligationReport, ObligationReport]:
        if new.blocker_set is None:
            return old, new
        if (key := (old.blocker_set or old.blockers, new.blocker_set)) not in self._pairs:
            self._pairs[key] = self._reduce_lists(old.blockers, new.blockers)
        old_blockers, blockers = self._pairs[key]
        return replace(old, blockers=old_blockers), replace(new, blockers=blockers)

    def _reduce_lists(self, old: _Blockers, new: _Blockers) -> tuple[_Blockers, _Blockers]:
        old_groups, groups = _group_by_goal(old), _group_by_goal(new)
        unchanged_goals = [
            goal
            for goal, group in groups.items()
            if group == old_groups.get(goal)
            and get_service_name(goal) not in self._edited_services
            and INCOMPLETE_CAUSES.isdisjoint(blocker.cause for blocker in group)
        ]
        # One stays, as an unknown without any blocker is that of a release without findings.
        removed = set(unchanged_goals[1:])
        return (
            tuple(blocker for blocker in old if blocker.goal not in removed),
            tuple(blocker for blocker in new if blocker.goal not in removed),
        )


def _group_by_goal(blockers: _Blockers) -> dict[str, set[BlockerReport]]:
    groups = defaultdict[str, set[BlockerReport]](set)
    for blocker in blockers:
        groups[blocker.goal].add(blocker)
    return groups
