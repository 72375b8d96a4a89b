"""Keeps the collisions of each channel and external, and finds again those that an edit reaches."""

import contextlib
from collections.abc import Callable, Generator, Iterable
from typing import Any

from retrycheck.relations.arrivals import ArrivalGroups
from retrycheck.relations.projections import Subject
from retrycheck.relations.route_collisions import IdentityComparison, KeyComparison
from retrycheck.relations.routes import Senders
from retrycheck.relations.value_flow import EdgeMemo, Target, TargetViews, iter_value_flows
from retrycheck.relations.views import DerivedRelations
from retrycheck.relations.work_limit import WorkLimitError, limit_work

# Of pairs of steps, for one target. Each takes a few microseconds.
_MAX_COMPARISON_COUNT = 1_000_000

Comparison = IdentityComparison | KeyComparison


class CollisionIndex:
    """Serves one version of a model, and takes over the memos of `previous`."""

    def __init__(self, previous: "CollisionIndex | None" = None) -> None:
        # The targets whose sends have read a subject, or continue the flows of a channel.
        # All versions share it, so it holds a superset of the dependencies in each.
        self._dependents: dict[Subject | Target, set[Target]] = (
            previous._dependents if previous else {}
        )
        self._groups: ArrivalGroups = previous._groups if previous else ArrivalGroups()
        self._comparisons: dict[Target, Comparison | None] = (
            previous._comparisons if previous else {}
        )
        self._edges: EdgeMemo = previous._edges if previous else EdgeMemo()

    def __getstate__(self) -> dict[str, Any]:
        return vars(CollisionIndex()) | {"_dependents": self._dependents}

    def update_collisions(
        self,
        derived: DerivedRelations,
        changes: set[Subject],
        edited: set[Target],
        create_comparison: Callable[[Senders, Target], Comparison | None],
    ) -> Generator[None, None, dict[Target, Any]]:
        """Return the collisions, or `None`, of `edited` and of each target that `changes` reach.

        Yield between two targets.
        """
        readers = self._collect_dependents(changes)
        if not (targets := edited | self._collect_downstream(readers)):
            return {}
        self._edges = self._edges.copy_unchanged(changes)
        views = TargetViews(derived, self._edges)
        self._comparisons = self._comparisons.copy()
        for target in edited | readers | (targets - self._comparisons.keys()):
            self._comparisons[target] = create_comparison(views.get_view(target), target)
            yield
        comparisons = {t: c for t in sorted(targets, key=repr) if (c := self._comparisons[t])}
        collisions: dict[Target, Any] = dict.fromkeys(targets)
        while comparisons:
            comparisons = yield from self._compare_targets(views, comparisons, collisions)
        for target, subjects in views.subjects.items():
            for source in subjects.union(views.channels[target]):
                self._dependents.setdefault(source, set()).add(target)
        return collisions

    def _compare_targets(
        self,
        views: TargetViews,
        comparisons: dict[Target, Comparison],
        collisions: dict[Target, Any],
    ) -> Generator[None, None, dict[Target, Comparison]]:
        """Add the results to `collisions`, or else return the comparisons that replace these."""
        starts = {target: comparison.starts for target, comparison in comparisons.items()}
        refinements: dict[Target, Comparison] = {}
        for item in iter_value_flows(views, starts, self._groups):
            yield
            if item is None:
                continue
            target, flow = item
            comparison = comparisons[target]
            if (
                flow is not None
                and isinstance(comparison, IdentityComparison)
                and (refinement := comparison.find_refinement(views.get_view(target), flow))
            ):
                refinements[target] = refinement
                continue
            with contextlib.suppress(WorkLimitError), limit_work(_MAX_COMPARISON_COUNT):
                if flow is not None:
                    collisions[target] = comparison.find_collisions(flow)
                    continue
            collisions[target] = comparison.assume_collisions()
        return refinements

    def _collect_dependents(self, sources: Iterable[Subject | Target]) -> set[Target]:
        return set[Target]().union(*filter(None, map(self._dependents.get, sources)))

    def _collect_downstream(self, targets: set[Target]) -> set[Target]:
        found = targets.copy()
        while targets := self._collect_dependents(targets) - found:
            found |= targets
        return found
