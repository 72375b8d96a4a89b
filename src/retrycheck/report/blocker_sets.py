"""Encodes and counts the blockers of the obligations that have too many to list.

In a tangled model, most obligations have about a thousand blockers. The section of a service only
*cites* the premises that lead to them, so a further blocker leaves that section valid. Most lists
are a few *common* lists and a short remainder, and are stored and counted that way.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

import msgspec

from retrycheck.model.loader import LoadedModel
from retrycheck.planner.blocker_masks import BlockerMasks, list_bit_indexes
from retrycheck.premises.premises import Premise
from retrycheck.report.acceptances import AcceptanceMatcher
from retrycheck.report.blockers import build_blocker
from retrycheck.report.chunks import (
    ENTRY_SEPARATOR,
    ReportChunk,
    create_chunk,
    create_member_chunk,
    iter_entry_contents,
)
from retrycheck.report.digests import compute_short_digest
from retrycheck.report.hazard_steps import HazardRole, iter_blocker_roles
from retrycheck.report.reading import get_operation_name
from retrycheck.report.totals import Citation, CitingObligation, Totals, count_blockers
from retrycheck.schema.findings import BLOCKER_SET_KEY, AcceptEntry, BlockerReport
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.blockers import Blocker

_MEAN_ENTRY_COUNT = 64
# A list is common if this many obligations have it. Each list is compared with each of those.
_MIN_CITATION_COUNT = 8
_MAX_COMMON_COUNT = 64
# A set includes a common list if that saves more items than this.
_MIN_SAVED_COUNT = 4


class BlockerList(NamedTuple):
    """The blockers of `accepted_mask` count as accepted."""

    mask: int
    accepted_mask: int = 0
    reports: tuple[BlockerReport, ...] = ()


class _Entry(NamedTuple):
    """An item of `shared_blockers`.

    `goals` has those of the blockers that it stands for and that are not accepted. `matched` has
    the entries of `accept` that cover a finding.
    """

    key: str
    content: bytes
    report: BlockerReport
    goals: frozenset[str]
    matched: frozenset[AcceptEntry] = frozenset()


class _Set(NamedTuple):
    common: tuple[_Entry, ...]
    remainder: list[_Entry]

    def list_keys(self) -> list[str]:
        return sorted({entry.key for entry in (*self.common, *self.remainder)})


class BlockerSets(NamedTuple):
    """`entries` holds those that no `accept` affects, which the next report takes over."""

    chunks: tuple[ReportChunk, ...] = ()
    totals: Totals = Totals()
    entries: Mapping[tuple[Blocker, bool], _Entry] = {}


BlockerLists = dict[BlockerList, set[CitingObligation]]


def group_citations(citations: Iterable[Citation], blockers: BlockerMasks) -> BlockerLists:
    lists = defaultdict[tuple[int, int, tuple[BlockerReport, ...]], set[CitingObligation]](set)
    for obligation, premises, accepted_premises, reports in citations:
        mask = blockers.unite_masks(premises)
        accepted_mask = blockers.unite_masks(accepted_premises) & ~mask if accepted_premises else 0
        lists[mask, accepted_mask, reports].add(obligation)
    return {BlockerList(*key): obligations for key, obligations in lists.items()}


def has_unaccepted_disproof(premise: Premise, blockers: BlockerMasks, loaded: LoadedModel) -> bool:
    members = blockers.iter_blockers(blockers.masks.get(premise, 0))
    disproven = (blocker for blocker in members if blocker.verdict == "disproven")
    matcher = AcceptanceMatcher(loaded)
    return any(build_blocker(blocker, matcher, False).findings for blocker in disproven)


class BlockerSetBuilder:
    """Serves one report. `previous` is of any other."""

    def __init__(
        self,
        lists: BlockerLists,
        blockers: tuple[Blocker, ...],
        loaded: LoadedModel,
        previous: BlockerSets,
    ) -> None:
        self._lists, self._blockers, self._loaded = lists, blockers, loaded
        self._previous_entries = previous.entries
        self._kept_entries = dict[tuple[Blocker, bool], _Entry]()
        self._selected = {
            key: selected
            for key, obligations in lists.items()
            if (selected := [item for item in obligations if item.is_selected])
        }
        # By whether they count as accepted, and then by the index of their bit.
        self._entries = [
            {index: self._get_entry(index, is_accepted) for index in list_bit_indexes(mask)}
            for is_accepted, mask in zip((False, True), _unite_masks(lists), strict=True)
        ]
        # The longest lists come first.
        self._common: list[tuple[int, _Entry]] = []
        for mask in self._list_common_masks():
            self._common.insert(0, (mask, _describe_set(self._split_list(BlockerList(mask)))))

    def build_sets(self) -> BlockerSets:
        sets = {key: self._split_list(key) for key in self._selected}
        chunks = tuple(self._iter_chunks(sets)) if sets else ()
        return BlockerSets(chunks, self._count_totals(sets), self._kept_entries)

    def _get_entry(self, index: int, is_accepted: bool) -> _Entry:
        key = blocker, _ = self._blockers[index], is_accepted
        if self._loaded.model.services[get_service_name(blocker.goal_id)].acceptances:
            matcher = AcceptanceMatcher(self._loaded)
            entry = _describe_report(build_blocker(blocker, matcher, is_accepted))
            return entry._replace(matched=frozenset(matcher.matched))
        if (known := self._previous_entries.get(key)) is None:
            matcher = AcceptanceMatcher(self._loaded)
            known = _describe_report(build_blocker(blocker, matcher, is_accepted))
        self._kept_entries[key] = known
        return known

    def _list_common_masks(self) -> list[int]:
        """Return them, the shortest first. Names break ties, as the order of bits is arbitrary."""
        ranks = {
            key.mask: (-len(obligations), min(obligations).id)
            for key, obligations in self._selected.items()
            if len(obligations) >= _MIN_CITATION_COUNT and not (key.accepted_mask or key.reports)
        }
        masks = sorted(ranks, key=ranks.__getitem__)[:_MAX_COMMON_COUNT]
        return sorted(masks, key=int.bit_count)

    def _split_list(self, blockers: BlockerList) -> _Set:
        mask = rest = blockers.mask
        common = []
        for other, entry in self._common:
            if other & mask == other and (other & rest).bit_count() > _MIN_SAVED_COUNT:
                common.append(entry)
                if (rest := rest & ~other).bit_count() <= _MIN_SAVED_COUNT:
                    break
        remainder = [
            *map(self._entries[False].__getitem__, list_bit_indexes(rest)),
            *map(self._entries[True].__getitem__, list_bit_indexes(blockers.accepted_mask)),
            *map(_describe_report, blockers.reports),
        ]
        return _Set(tuple(common), remainder)

    def _iter_selected_entries(self) -> Iterator[tuple[Blocker, _Entry]]:
        for entries, mask in zip(self._entries, _unite_masks(self._selected), strict=True):
            yield from ((self._blockers[i], entries[i]) for i in list_bit_indexes(mask))

    def _iter_chunks(self, sets: Mapping[BlockerList, _Set]) -> Iterator[ReportChunk]:
        blockers = {entry.key: entry.content for _, entry in self._iter_selected_entries()}
        blockers |= {e.key: e.content for key in sets for e in map(_describe_report, key.reports)}
        lists, set_ids = dict[str, bytes](), list[tuple[str, bytes]]()
        for key, members in sets.items():
            content = msgspec.json.encode(members.list_keys())
            lists[set_id := compute_short_digest(content)] = content
            citation = b'["%b"]' % set_id.encode()
            set_ids += ((obligation.id, citation) for obligation in self._selected[key])
        # The common lists change together, so they share one chunk.
        common = [
            b'%b"%b":%b' % (ENTRY_SEPARATOR, e.key.encode(), e.content) for _, e in self._common
        ]
        yield create_member_chunk("shared_blockers")
        yield from map(
            create_chunk, iter_entry_contents(sorted(blockers.items()), _MEAN_ENTRY_COUNT)
        )
        yield create_chunk(b"".join(common) + b"}")
        for name, contents in (
            ("blocker_sets", iter_entry_contents(sorted(lists.items()), _MEAN_ENTRY_COUNT)),
            ("blocker_set_ids", iter_entry_contents(sorted(set_ids))),
        ):
            yield from (create_member_chunk(name), *map(create_chunk, (*contents, b"}")))

    def _count_totals(self, sets: Mapping[BlockerList, _Set]) -> Totals:
        entries = list(self._iter_selected_entries())
        totals = count_blockers({blocker for blocker, _ in entries})
        totals.causes = dict.fromkeys((entry.report.cause for _, entry in entries), 1)
        totals.matched_entries = {
            item: 1 for group in self._entries for e in group.values() for item in e.matched
        }
        totals.hazard_roles = dict.fromkeys(self._iter_roles(), 1)
        groups = defaultdict[tuple[str, ...], list[BlockerList]](list)
        for key, members in sets.items():
            groups[tuple(entry.key for entry in members.common)].append(key)
        counts, verdicts = Counter[str](), Counter(totals.verdicts)
        for keys in groups.values():
            common_goals = set[str]().union(*(entry.goals for entry in sets[keys[0]].common))
            counts.update(dict.fromkeys(common_goals, sum(len(self._selected[k]) for k in keys)))
            for key in keys:
                obligations = self._selected[key]
                goals = set[str]().union(*(e.goals for e in sets[key].remainder)) - common_goals
                for goal in goals:
                    counts[goal] += len(obligations)
                is_blocked = bool(common_goals or goals)
                verdicts.update([item.get_verdicts(is_blocked) for item in obligations])
        totals.blocked_counts, totals.verdicts = dict(counts), dict(verdicts)
        return totals

    def _iter_roles(self) -> Iterator[HazardRole]:
        for is_accepted, entries in enumerate(self._entries):
            operation_masks = defaultdict[str, int](int)
            for index, entry in entries.items():
                operation_masks[get_operation_name(entry.report.goal)] |= 1 << index
            own_mask = foreign_mask = 0
            for key, obligations in self._lists.items():
                if mask := key.accepted_mask if is_accepted else key.mask:
                    names, own = {item.operation for item in obligations}, 0
                    for name in names & operation_masks.keys():
                        own |= operation_masks[name]
                    own_mask |= mask & own
                    foreign_mask |= mask if len(names) > 1 else mask & ~own
            blockers = map(self._blockers.__getitem__, entries)
            static_goals = {item.goal_id for item in blockers if not item.encoded_findings}
            for is_own, mask in ((True, own_mask), (False, foreign_mask)):
                for report in (entries[index].report for index in list_bit_indexes(mask)):
                    yield from iter_blocker_roles(report, is_own, report.goal in static_goals)


def _unite_masks(lists: Iterable[BlockerList]) -> tuple[int, int]:
    mask = accepted_mask = 0
    for key in lists:
        mask, accepted_mask = mask | key.mask, accepted_mask | key.accepted_mask
    return mask, accepted_mask


def _describe_report(report: BlockerReport) -> _Entry:
    content = msgspec.json.encode(report)
    goals = frozenset(() if report.is_accepted else (report.goal,))
    return _Entry(compute_short_digest(content), content, report, goals)


def _describe_set(members: _Set) -> _Entry:
    entries, keys = (*members.common, *members.remainder), tuple(members.list_keys())
    goal = min(entry.report.goal for entry in entries)
    report = BlockerReport(goal, "unknown", "", (BLOCKER_SET_KEY,), members=keys)
    goals = frozenset[str]().union(*(entry.goals for entry in entries))
    return _describe_report(report)._replace(goals=goals)
