"""Builds the blockers of obligations, and stores a long list of them only once.

In a tangled model, most obligations have hundreds of blockers, and few lists of them differ. So all
work here is done once for each distinct list, which obligations share as one tuple.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.planner.fixpoint import PremiseStatus
from retrycheck.premises.premises import Premise
from retrycheck.report.acceptances import AcceptanceMatcher
from retrycheck.report.chunks import (
    ReportChunk,
    create_chunk,
    create_member_chunk,
    iter_entry_contents,
)
from retrycheck.report.digests import abbreviate_digest, compute_short_digest
from retrycheck.schema.findings import BLOCKER_SET_KEY, AcceptEntry, BlockerReport
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.report import ObligationReport
from retrycheck.slices.blockers import Blocker

# An obligation with more blockers cites a set of them.
MAX_LISTED_BLOCKER_COUNT = 8
_MEAN_BLOCKER_COUNT = 64
# These causes of an unknown say no more than its findings do.
_CAUSES_OF_FINDINGS = ("absent_facts", "unconfirmed", "dependency")

_BlockerSets = frozenset[frozenset[Blocker]]


@dataclass(frozen=True, eq=False)
class BlockerSet:
    """`members` has the JSON of each blocker, by its identifier. `id` is a digest of those."""

    id: str
    members: dict[str, bytes]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, BlockerSet) and self.id == other.id

    def __hash__(self) -> int:
        return hash(self.id)


class _BlockerBuilder:
    """Serves one version of a model, on whose entries of `accept` a blocker's report depends."""

    def __init__(self, loaded: LoadedModel) -> None:
        self._loaded = loaded
        self._reports: dict[tuple[Blocker, bool], tuple[BlockerReport, str, set[AcceptEntry]]] = {}
        self._lists: dict[object, tuple[tuple[BlockerReport, ...], set[AcceptEntry]]] = {}

    def get_list(
        self, failing: _BlockerSets, accepted: _BlockerSets, others: frozenset[BlockerReport]
    ) -> tuple[tuple[BlockerReport, ...], set[AcceptEntry]]:
        """Return the sorted reports, and the entries of `accept` that cover a finding of one."""
        if (key := (failing, accepted, others)) not in self._lists:
            blockers = dict.fromkeys(frozenset[Blocker]().union(*accepted), True)
            blockers |= dict.fromkeys(frozenset[Blocker]().union(*failing), False)
            built = [self._get_report(*item) for item in blockers.items()]
            reports = {text: report for report, text, _ in built} | {repr(r): r for r in others}
            self._lists[key] = (
                tuple(reports[text] for text in sorted(reports)),
                set[AcceptEntry]().union(*(entries for _, _, entries in built)),
            )
        return self._lists[key]

    def _get_report(
        self, blocker: Blocker, is_accepted: bool
    ) -> tuple[BlockerReport, str, set[AcceptEntry]]:
        if (key := (blocker, is_accepted)) not in self._reports:
            matcher = AcceptanceMatcher(self._loaded)
            report = build_blocker(blocker, matcher, is_accepted)
            self._reports[key] = report, repr(report), matcher.matched
        return self._reports[key]


_get_builder = memoize_by_identity(1, lambda loaded: (loaded,))(_BlockerBuilder)


def build_blockers(
    statuses: Mapping[Premise, PremiseStatus],
    matcher: AcceptanceMatcher,
    accepted_premises: Collection[Premise] = (),
    others: Iterable[BlockerReport] = (),
) -> tuple[BlockerReport, ...]:
    """A blocker to which only `accepted_premises` lead is accepted."""
    sets = {True: set[frozenset[Blocker]](), False: set[frozenset[Blocker]]()}
    for premise, status in statuses.items():
        sets[premise in accepted_premises].add(status.blockers)
    reports, entries = _get_builder(matcher.loaded).get_list(
        frozenset(sets[False]), frozenset(sets[True]), frozenset(others)
    )
    matcher.matched |= entries
    return reports


def build_blocker(blocker: Blocker, matcher: AcceptanceMatcher, is_accepted: bool) -> BlockerReport:
    keys = blocker.finding_keys
    accepted = [key for key in keys if matcher.find_entry(blocker.goal_id, key) or is_accepted]
    return BlockerReport(
        blocker.goal_id,
        blocker.verdict,
        abbreviate_digest(blocker.check_digest),
        tuple(key for key in keys if key not in accepted),
        tuple(accepted),
        None if keys and blocker.cause in _CAUSES_OF_FINDINGS else blocker.cause,
        named_digest=blocker.named_digest,
    )


def iter_blocker_groups(
    obligations: Iterable[ObligationReport],
) -> Iterator[tuple[tuple[BlockerReport, ...], list[ObligationReport]]]:
    """Yield each list of blockers, with the obligations that share it."""
    groups = defaultdict[int, list[ObligationReport]](list)
    for obligation in obligations:
        groups[id(obligation.blockers)].append(obligation)
    return ((group[0].blockers, group) for group in groups.values())


@memoize_by_identity(1024, lambda blockers: (blockers,))
def get_blocker_set(blockers: tuple[BlockerReport, ...]) -> BlockerSet:
    members = dict(map(_encode_blocker, blockers))
    return BlockerSet(compute_short_digest(list(members)), members)


@memoize_by_identity(16_384, lambda blocker: (blocker,))
def _encode_blocker(blocker: BlockerReport) -> tuple[str, bytes]:
    content = msgspec.json.encode(blocker)
    return compute_short_digest(content), content


def abridge_blockers(obligation: ObligationReport) -> ObligationReport:
    """Return `obligation` as a report stores it, in bytes that a further blocker leaves equal."""
    if len(obligation.blockers) <= MAX_LISTED_BLOCKER_COUNT:
        return obligation
    entry = BlockerReport(obligation.id, "unknown", "", (BLOCKER_SET_KEY,))
    return replace(obligation, blockers=(entry,))


def encode_blocker_sets(citations: Collection[tuple[str, BlockerSet]]) -> list[ReportChunk]:
    """Return the members that hold the set of each obligation of `citations`."""
    if not citations:
        return []
    sets, blockers = {each.id: each for _, each in citations}, dict[str, bytes]()
    for each in sets.values():
        blockers |= each.members
    lists = ((key, msgspec.json.encode(list(sets[key].members))) for key in sorted(sets))
    set_ids = sorted((name, msgspec.json.encode([each.id])) for name, each in citations)
    chunks = list[ReportChunk]()
    for name, contents in (
        ("shared_blockers", iter_entry_contents(sorted(blockers.items()), _MEAN_BLOCKER_COUNT)),
        ("blocker_sets", iter_entry_contents(lists, mean_group_count=1)),
        ("blocker_set_ids", iter_entry_contents(set_ids)),
    ):
        chunks += (create_member_chunk(name), *map(create_chunk, (*contents, b"}")))
    return chunks
