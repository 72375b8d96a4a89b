"""Reduces two long lists of blockers to those whose comparison can show a change."""

import bisect
import functools
import itertools
import operator
from collections import defaultdict
from collections.abc import Container, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.report.comparison.issues import INCOMPLETE_CAUSES
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import InvalidReportError, LazyReport
from retrycheck.schema.findings import BlockerReport
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name

# If no more obligations differ only in their sets of blockers, each gets its own change.
MAX_COMPARED_COUNT = 50

# A bit for each blocker in the list of a `BlockerFilter`.
_Members = int


class _Difference(NamedTuple):
    """`changed_goals` have other blockers now, or blockers that an edit can affect.

    `changed_members` has each blocker of those goals that one of the two lists has.
    `kept_goal` is one of the others, as an unknown without any blocker is that of a release without
    findings.
    """

    changed_goals: set[str]
    changed_members: _Members
    kept_goal: str | None

    def includes(self, goal: str) -> bool:
        return goal in self.changed_goals or goal == self.kept_goal


class BlockerFilter:
    """Thousands of obligations share a few sets of blockers, so each pair is compared once."""

    def __init__(self, base: LazyReport, report: LazyReport, renames: Renames) -> None:
        self._base, self._report = base, report
        # Only an edited service can have a renamed operation or target.
        self._edited_services = set(renames.service_names)
        self._indexes: dict[BlockerReport, int] = {}
        self._goals: list[str] = []
        self._sorted_goals: list[str] = []
        self._goal_members = defaultdict[str, _Members](int)
        self._affected_members = 0
        self._key_members = defaultdict[LazyReport, dict[str, _Members]](dict)
        self._selections: dict[tuple[LazyReport, _Members], tuple[BlockerReport, ...]] = {}
        self._get_set = functools.cache(self._read_set)
        self._get_goals = functools.cache(self._collect_goals)
        self._get_difference = functools.cache(self._compute_difference)

    def select_obligations(self, compared_ids: Container[str]) -> dict[str, int]:
        """Return the obligations to compare although only their sets of blockers differ.

        Those with the same difference get the same result, so a few stand for the others, whose
        number is the value. One whose own goal is in that difference stands for no other.
        """
        base, report, groups = self._base, self._report, defaultdict[object, list[str]](list)
        selected, group_keys = dict[str, int](), dict[object, tuple[object, _Difference]]()
        for name, set_id in report.blocker_set_ids.items():
            if name in compared_ids or (old_id := base.blocker_set_ids.get(name, set_id)) == set_id:
                continue
            if (old_id, set_id) not in group_keys:
                old, new = self._get_set(base, *old_id), self._get_set(report, *set_id)
                difference = self._get_difference(old, new)
                mask = difference.changed_members
                group_keys[old_id, set_id] = (old & mask, new & mask), difference
            group_key, difference = group_keys[old_id, set_id]
            if difference.includes(name):
                selected[name] = 0
            else:
                groups[group_key, is_intent_id(name)].append(name)
        is_small = sum(map(len, groups.values())) <= MAX_COMPARED_COUNT
        for names in groups.values():
            selected |= dict.fromkeys(names, 0) if is_small else {names[0]: len(names) - 1}
        return selected

    def remove_unchanged_blockers(
        self, old: ObligationReport, new: ObligationReport
    ) -> tuple[ObligationReport, ObligationReport]:
        if new.id not in self._report.blocker_set_ids:
            return old, new
        members = self._get_members(self._base, old), self._get_members(self._report, new)
        difference = self._get_difference(*members)
        mask = difference.changed_members | self._goal_members.get(difference.kept_goal or "", 0)
        return (
            self._select_blockers(self._base, old, members[0] & mask, difference),
            self._select_blockers(self._report, new, members[1] & mask, difference),
        )

    def _select_blockers(
        self,
        report: LazyReport,
        obligation: ObligationReport,
        members: _Members,
        difference: _Difference,
    ) -> ObligationReport:
        """Obligations of `report` that keep the same `members` get the same tuple."""
        if (blockers := self._selections.get((report, members))) is None:
            selected = (item for item in obligation.blockers if difference.includes(item.goal))
            blockers = self._selections[report, members] = tuple(selected)
        return replace(obligation, blockers=blockers)

    def _get_members(self, report: LazyReport, obligation: ObligationReport) -> _Members:
        if set_id := report.blocker_set_ids.get(obligation.id):
            return self._get_set(report, *set_id)
        return _join_members(map(self._index_blocker, obligation.blockers))

    def _read_set(self, report: LazyReport, set_id: str) -> _Members:
        try:
            return self._join_keys(report, report.blocker_sets[set_id])
        except KeyError as error:
            raise InvalidReportError(f"the report lacks the blockers {error}") from error

    def _join_keys(self, report: LazyReport, keys: Sequence[str]) -> _Members:
        """Replace each key whose blocker has `members` with those."""
        known = self._key_members[report]
        for key in set(keys).difference(known):
            if key not in known:
                blocker, known[key] = report.shared_blockers[key], 0
                known[key] = (
                    self._join_keys(report, blocker.members)
                    if blocker.members
                    else self._index_blocker(blocker)
                )
        return _join_members(map(known.__getitem__, keys))

    def _index_blocker(self, blocker: BlockerReport) -> _Members:
        index = self._indexes.setdefault(blocker, len(self._goals))
        if index == len(self._goals):
            self._goals.append(blocker.goal)
            if blocker.goal not in self._goal_members:
                bisect.insort(self._sorted_goals, blocker.goal)
            self._goal_members[blocker.goal] |= 1 << index
            is_edited = get_service_name(blocker.goal) in self._edited_services
            if is_edited or blocker.cause in INCOMPLETE_CAUSES:
                self._affected_members |= 1 << index
        return 1 << index

    def _compute_difference(self, old: _Members, new: _Members) -> _Difference:
        changed = (old ^ new) | (new & self._affected_members)
        goals = self._get_goals(changed)
        members = _join_members(map(self._goal_members.__getitem__, goals)) & (old | new)
        others = self._sorted_goals if new & ~members else ()
        kept = (goal for goal in others if goal not in goals and new & self._goal_members[goal])
        return _Difference(goals, members, next(kept, None))

    def _collect_goals(self, members: _Members) -> set[str]:
        return set(itertools.compress(self._goals, map(int, reversed(f"{members:b}"))))


def _join_members(parts: Iterable[_Members]) -> _Members:
    return functools.reduce(operator.or_, parts, 0)
