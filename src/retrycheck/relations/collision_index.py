"""Keeps the collisions of each channel and external, and finds again those that an edit reaches."""

import contextlib
from collections.abc import Callable, Iterable
from typing import Any

from retrycheck.relations.arrivals import ArrivalGroups
from retrycheck.relations.route_collisions import IdentityComparison, KeyComparison
from retrycheck.relations.routes import Senders
from retrycheck.relations.value_flow import Target, TargetViews, iter_value_flows
from retrycheck.relations.views import DerivedRelations, Subject
from retrycheck.relations.work_limit import WorkLimitError, limit_work

# Of pairs of steps, for one target. Each takes a few microseconds.
_MAX_COMPARISON_COUNT = 1_000_000

Comparison = IdentityComparison | KeyComparison


class RouteDependencies:
    """The targets whose sends have read a subject, or continue the flows of a channel.

    All versions of a model share it, so it holds a superset of the dependencies in each.
    """

    def __init__(self) -> None:
        self._dependents: dict[Subject | Target, set[Target]] = {}
        self.groups = ArrivalGroups()

    def collect_affected_targets(self, changes: Iterable[Subject]) -> set[Target]:
        pending: list[Subject | Target] = list(changes)
        affected = set[Target]()
        for change in pending:
            pending += (added := self._dependents.get(change, set()) - affected)
            affected |= added
        return affected

    def add_reads(self, views: TargetViews) -> None:
        for target, subjects in views.subjects.items():
            for source in subjects.union(views.channels[target]):
                self._dependents.setdefault(source, set()).add(target)


def find_route_collisions(
    derived: DerivedRelations,
    dependencies: RouteDependencies,
    targets: Iterable[Target],
    create_comparison: Callable[[Senders, Target], Comparison | None],
) -> dict[Target, Any]:
    """Return the collisions of each of `targets` that has a comparison."""
    views = TargetViews(derived)
    comparisons = {
        target: comparison
        for target in sorted(targets, key=repr)
        if (comparison := create_comparison(views.get_view(target), target))
    }
    starts = {target: comparison.starts for target, comparison in comparisons.items()}
    collisions: dict[Target, Any] = {}
    for target, flow in iter_value_flows(views, starts, dependencies.groups):
        collisions[target] = comparisons[target].assume_collisions()
        with contextlib.suppress(WorkLimitError), limit_work(_MAX_COMPARISON_COUNT):
            if flow is not None:
                collisions[target] = comparisons[target].find_collisions(flow)
    dependencies.add_reads(views)
    return collisions
