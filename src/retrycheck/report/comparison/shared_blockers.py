"""Reduces two long lists of blockers to those whose comparison can show a change."""

from collections import defaultdict
from collections.abc import Container

from msgspec.structs import replace

from retrycheck.report.comparison.issues import INCOMPLETE_CAUSES
from retrycheck.report.comparison.renames import Renames
from retrycheck.report.reading import LazyReport
from retrycheck.schema.findings import BlockerReport
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.intent import is_intent_id
from retrycheck.schema.report import ObligationReport
from retrycheck.schema.requirements import get_service_name

# If no more obligations differ only in their sets of blockers, each gets its own change.
MAX_COMPARED_COUNT = 50
_MAX_PAIR_COUNT = 4096

_Blockers = tuple[BlockerReport, ...]


class BlockerFilter:
    """Thousands of obligations share a few sets of blockers, so each pair is reduced once."""

    def __init__(self, base: LazyReport, report: LazyReport, renames: Renames) -> None:
        self._base, self._report = base, report
        # Only an edited service can have a renamed operation or target.
        self._edited_services = set(renames.service_names)
        self._reduce_lists = memoize_by_identity(_MAX_PAIR_COUNT)(self._compute_reduced_lists)

    def select_obligations(self, compared_ids: Container[str]) -> dict[str, int]:
        """Return the obligations to compare although only their sets of blockers differ.

        Those with the same difference get the same result, so a few stand for the others, whose
        number is the value. One whose own goal is in that difference stands for no other.
        """
        base, report, groups = self._base, self._report, defaultdict[object, list[str]](list)
        selected, group_keys = dict[str, int](), dict[object, tuple[int, set[str]]]()
        indexes = dict[object, int]()
        for name, set_id in report.blocker_set_ids.items():
            if name in compared_ids or (old_id := base.blocker_set_ids.get(name, set_id)) == set_id:
                continue
            if (old_id, set_id) not in group_keys:
                lists = base.get_shared_blockers(name), report.get_shared_blockers(name)
                old, new = self._reduce_lists(*lists)
                kept = self._list_unchanged_goals(old, new)
                difference = tuple(
                    tuple(b for b in each if b.goal not in kept) for each in (old, new)
                )
                index = indexes.setdefault(difference, len(indexes))
                group_keys[old_id, set_id] = index, {blocker.goal for blocker in (*old, *new)}
            index, goals = group_keys[old_id, set_id]
            if name in goals:
                selected[name] = 0
            else:
                groups[index, is_intent_id(name)].append(name)
        is_small = sum(map(len, groups.values())) <= MAX_COMPARED_COUNT
        for names in groups.values():
            selected |= dict.fromkeys(names, 0) if is_small else {names[0]: len(names) - 1}
        return selected

    def remove_unchanged_blockers(
        self, old: ObligationReport, new: ObligationReport
    ) -> tuple[ObligationReport, ObligationReport]:
        if new.id not in self._report.blocker_set_ids:
            return old, new
        old_blockers, blockers = self._reduce_lists(old.blockers, new.blockers)
        return replace(old, blockers=old_blockers), replace(new, blockers=blockers)

    def _compute_reduced_lists(self, old: _Blockers, new: _Blockers) -> tuple[_Blockers, _Blockers]:
        # One stays, as an unknown without any blocker is that of a release without findings.
        removed = set(self._list_unchanged_goals(old, new)[1:])
        return (
            tuple(blocker for blocker in old if blocker.goal not in removed),
            tuple(blocker for blocker in new if blocker.goal not in removed),
        )

    def _list_unchanged_goals(self, old: _Blockers, new: _Blockers) -> list[str]:
        old_groups = _group_by_goal(old)
        return [
            goal
            for goal, group in _group_by_goal(new).items()
            if group == old_groups.get(goal)
            and get_service_name(goal) not in self._edited_services
            and INCOMPLETE_CAUSES.isdisjoint(blocker.cause for blocker in group)
        ]


def _group_by_goal(blockers: _Blockers) -> dict[str, list[BlockerReport]]:
    groups = defaultdict[str, list[BlockerReport]](list)
    for blocker in blockers:
        groups[blocker.goal].append(blocker)
    return groups
