"""The greatest fixpoint over premises: a premise holds unless it leads to an unproven check.

Everything here is a function of the premises that a premise leads to, with ties broken by name. An
update therefore decides again only the *region* upstream of a change, and its result does not
depend on the order of earlier runs.
"""

import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec.structs import replace

from retrycheck.planner.blocker_masks import BlockerMasks, BlockerNumbering, list_bit_indexes
from retrycheck.planner.graph import PremiseGraph, ReplacedParts
from retrycheck.premises.checks import Outcomes, TransientReads
from retrycheck.premises.groups import Basis, Summary, has_equal_effect, merge_summaries
from retrycheck.premises.premises import Premise
from retrycheck.schema.facts import Fact
from retrycheck.schema.values import Value
from retrycheck.schema.verdicts import Assumption
from retrycheck.slices.blockers import Blocker

# A status lists at most this many blockers, so a further one leaves most statuses equal.
MAX_LISTED_BLOCKER_COUNT = 8

_Items = TypeVar("_Items", int, Basis)
# Maps a premise to its distance from the nearest origin that it leads to, and to that origin.
_Origins = dict[Premise, tuple[int, Premise]]


class PremiseStatus(Value, frozen=True, cache_hash=True):
    """A premise holds unless it has a `blocker`, and is assumed if the model has no member of it.

    `blockers` holds all that the premise leads to, or none if they are many: `BlockerMasks` has
    those. `blocker` is the nearest. A transient one takes precedence, so that the verdict names the
    fault or the deadline. `basis` holds what the proofs behind a premise that holds rest on.
    """

    is_assumed: bool = False
    blocker: Blocker | None = None
    blockers: frozenset[Blocker] = frozenset()
    basis: Basis = frozenset()

    @property
    def has_unlisted_blockers(self) -> bool:
        return self.blocker is not None and not self.blockers

    @property
    def facts(self) -> frozenset[Fact]:
        return frozenset(item for item in self.basis if isinstance(item, Fact))

    @property
    def assumptions(self) -> frozenset[Assumption]:
        return frozenset(item for item in self.basis if isinstance(item, Assumption))


class Fixpoint:
    """Decides every premise of a graph.

    `summaries` holds the outcomes of the members before any search replaces a rule's proof.
    `duplicating` holds the premises from which a chain of repeats may lead to a disproven receiver.
    """

    def __init__(self, graph: PremiseGraph) -> None:
        self.summaries: dict[Premise, Summary] = {}
        self.statuses: dict[Premise, PremiseStatus] = {}
        self.duplicating: _Origins = {}
        self._graph = graph
        self._failed: _Origins = {}
        self._unavoidable: _Origins = {}
        self._blocked: _Origins = {}
        self._interrupted: _Origins = {}
        self._searched_summaries: dict[Premise, Summary] = {}
        self._volatile_premises: dict[Premise, TransientReads | None] = {}
        self._masks: dict[Premise, int] = {}
        self._numbering = BlockerNumbering()

    def copy(self, graph: PremiseGraph) -> "Fixpoint":
        """`graph` is a copy of this one's. Every other member has a method `copy`."""
        fixpoint = Fixpoint(graph)
        vars(fixpoint).update((n, v.copy()) for n, v in vars(self).items() if v is not self._graph)
        return fixpoint

    def copy_masks(self) -> BlockerMasks:
        return BlockerMasks(self._masks.copy(), tuple(self._numbering.blockers))

    def update_statuses(self, replaced_parts: ReplacedParts, outcomes: Outcomes) -> list[Premise]:
        """Return the premises whose status or whose chains of repeats may have changed."""
        self._numbering.release_bits(self._masks.values())
        premises = self._graph.find_upstream_premises(
            self._update_summaries(replaced_parts) | self._list_outdated_searches(outcomes)
        )
        was_duplicating = premises & self.duplicating.keys()
        previous_statuses = {premise: self._forget_status(premise) for premise in premises}
        region = _Region({premise: self.summaries[premise] for premise in premises})
        region.find_origins(self.duplicating, _has_duplicating_receiver, lambda s: s.successors)
        region.find_origins(self._failed, _has_blocker, lambda s: s.premises)
        region.find_origins(self._unavoidable, _has_blocker, lambda s: s.required_premises)
        for premise in premises & self._failed.keys():
            if premise not in self._unavoidable:
                region.summaries[premise] = self._search_members(premise, outcomes)
        region.find_origins(self._blocked, _has_blocker, lambda s: s.premises)
        region.find_origins(self._interrupted, _has_transient_blocker, lambda s: s.premises)
        self._set_statuses(region)
        return [
            premise
            for premise, status in previous_statuses.items()
            if status != self.statuses[premise]
            or premise in was_duplicating
            or premise in self.duplicating
        ]

    def _set_statuses(self, region: "_Region") -> None:
        summaries, statuses = region.summaries, self.statuses
        blocked = summaries.keys() & self._blocked.keys()
        self._masks |= region.unite_items(
            {p: self._numbering.create_mask(summaries[p].blockers) for p in blocked},
            lambda premise: self._masks.get(premise, 0),
        )
        for premise in blocked:
            _, origin = self._interrupted.get(premise) or self._blocked[premise]
            nearest = self._searched_summaries.get(origin, self.summaries[origin]).select_blocker()
            mask = self._masks[premise]
            indexes = list_bit_indexes(mask) if mask.bit_count() <= MAX_LISTED_BLOCKER_COUNT else ()
            listed = frozenset(map(self._numbering.blockers.__getitem__, indexes))
            statuses[premise] = PremiseStatus(blocker=nearest, blockers=listed)
        bases = region.unite_items(
            {premise: summaries[premise].basis for premise in summaries.keys() - blocked},
            lambda premise: statuses[premise].basis,
        )
        for premise, basis in bases.items():
            statuses[premise] = PremiseStatus(not summaries[premise].has_members, basis=basis)

    def _update_summaries(self, replaced_parts: ReplacedParts) -> set[Premise]:
        """Merge the parts that changed, and return the premises that must be decided again."""
        changed = set[Premise]()
        for premise, previous_parts in replaced_parts.items():
            if premise is None:
                continue
            if premise not in self._graph.parts:
                self.summaries.pop(premise, None)
                self._forget_status(premise)
            elif self._update_summary(premise, previous_parts):
                changed.add(premise)
        return changed

    def _list_outdated_searches(self, outcomes: Outcomes) -> set[Premise]:
        """Return the premises whose searches had an outcome that `outcomes` lacks, or none."""
        volatile = self._volatile_premises.items()
        return {premise for premise, reads in volatile if not outcomes.repeat_reads(reads)}

    def _update_summary(self, premise: Premise, previous_parts: dict[str, Summary | None]) -> bool:
        parts, previous = self._graph.parts[premise], self.summaries.get(premise)
        if previous is None or not all(
            has_equal_effect(parts.get(name), part) for name, part in previous_parts.items()
        ):
            self.summaries[premise] = merge_summaries(list(self._graph.iter_parts(premise)))
        # Searches and chains read the checks of the parts, and not only the merged summary.
        if premise in self._searched_summaries or premise in self.duplicating:
            return any(parts.get(name) is not part for name, part in previous_parts.items())
        return not has_equal_effect(self.summaries[premise], previous)

    def _forget_status(self, premise: Premise) -> PremiseStatus | None:
        for origins in (
            self.duplicating,
            self._failed,
            self._unavoidable,
            self._blocked,
            self._interrupted,
            self._masks,
        ):
            origins.pop(premise, None)
        self._searched_summaries.pop(premise, None)
        self._volatile_premises.pop(premise, None)
        return self.statuses.pop(premise, None)

    def _search_members(self, premise: Premise, outcomes: Outcomes) -> Summary:
        """Summarize again, with search, a premise that fails only through rules' repeats."""
        parts, reads = outcomes.track_reads(lambda: self._list_searched_parts(premise, outcomes))
        if reads != ():
            self._volatile_premises[premise] = reads
        self._searched_summaries[premise] = summary = merge_summaries(parts)
        return summary

    def _list_searched_parts(self, premise: Premise, outcomes: Outcomes) -> list[Summary]:
        parts = []
        for name, part in sorted(self._graph.parts[premise].items()):
            group = self._graph.services[name].get_group(premise)
            assert group is not None
            failed = frozenset(filter(self._failed.__contains__, part.optional_premises))
            searched = group.get_summary(outcomes, failed) if failed else part
            # A restored part can lack premises of a transient outcome, which blocks it in any case.
            if _has_transient_blocker(premise, searched) and searched.premises - part.successors:
                searched = replace(searched, premises=searched.premises & part.successors)
            parts.append(searched)
        return parts


class _Region:
    """Premises that are being decided. Their successors outside the region are decided already."""

    def __init__(self, summaries: dict[Premise, Summary]) -> None:
        self.summaries = summaries
        self._dependents: dict[Premise, list[Premise]] = defaultdict(list)
        for premise, summary in summaries.items():
            for successor in summary.successors:
                self._dependents[successor].append(premise)

    def find_origins(
        self,
        origins: _Origins,
        is_origin: Callable[[Premise, Summary], bool],
        get_edges: Callable[[Summary], frozenset[Premise]],
    ) -> None:
        """Add each premise that leads to an origin, with the nearest one, the first of equals."""
        heap = [(0, p, p) for p, summary in self.summaries.items() if is_origin(p, summary)]
        for successor in self._dependents.keys() & origins.keys():
            distance, origin = origins[successor]
            heap += [(distance + 1, origin, p) for p in self._iter_dependents(successor, get_edges)]
        heapq.heapify(heap)
        while heap:
            distance, origin, premise = heapq.heappop(heap)
            if premise not in origins:
                origins[premise] = (distance, origin)
                for dependent in self._iter_dependents(premise, get_edges):
                    if dependent not in origins:
                        heapq.heappush(heap, (distance + 1, origin, dependent))

    def unite_items(
        self, items: dict[Premise, _Items], get_other_items: Callable[[Premise], _Items]
    ) -> dict[Premise, _Items]:
        """Add to each premise of `items` the items of all premises that it leads to."""
        queue = dict.fromkeys(self._dependents)
        while queue:
            batch, queue = queue, {}
            for premise in batch:
                own = items[premise] if premise in items else get_other_items(premise)
                for dependent in (
                    self._iter_dependents(premise, lambda s: s.premises) if own else ()
                ):
                    if (old := items.get(dependent)) is not None and old & own != own:
                        items[dependent] = old | own
                        queue[dependent] = None
        return items

    def _iter_dependents(
        self, premise: Premise, get_edges: Callable[[Summary], frozenset[Premise]]
    ) -> Iterable[Premise]:
        dependents = self._dependents.get(premise, ())
        return (p for p in dependents if premise in get_edges(self.summaries[p]))


def _has_blocker(_: Premise, summary: Summary) -> bool:
    return bool(summary.blockers)


def _has_transient_blocker(_: Premise, summary: Summary) -> bool:
    return any(blocker.is_transient for blocker in summary.blockers)


def _has_duplicating_receiver(premise: Premise, summary: Summary) -> bool:
    return bool(summary.disproven_checks) and premise.kind == "absorbs_duplicates"
