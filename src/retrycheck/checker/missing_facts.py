"""Finds the absent facts on which it depends whether a may execution can happen."""

from typing import NamedTuple

from retrycheck.checker.layers import LayeredSearch
from retrycheck.model.declarations import Operation
from retrycheck.model.facts import get_definition
from retrycheck.schema.facts import Fact, FactPath, FactValue
from retrycheck.schema.requirements import Bounds
from retrycheck.schema.traces import Trace
from retrycheck.semantics.traces.replay import Baseline, is_counterexample
from retrycheck.slices.assumptions import PRESET_MARKERS
from retrycheck.slices.facts import add_facts, is_replay_path, iter_fact_paths, list_absent_facts
from retrycheck.slices.slices import UNNAMED_OUTBOXES, Slice

_Group = list[FactPath]

# Facts that take effect only together, so that a user needs to hear of all of them.
_GROUP_NAMES = {
    **dict.fromkeys(("routing", "pool", "concurrency", "handoff"), "members"),
    **dict.fromkeys(("ordering", "publish_order", "after_failure"), "order"),
}
# A declared `delivery` takes the place of the first two, and a marker changes no execution.
_UNNAMED_ATTRIBUTES = ("redelivery", "drop", *PRESET_MARKERS)
# No model can declare this pool, as its name is not printable.
_UNBOUNDED_POOL = "\0"


class MissingFacts(NamedTuple):
    """`trace` is a violating must execution of `completed_slice`, which declares `paths`."""

    paths: tuple[FactPath, ...]
    completed_slice: Slice
    trace: Trace


class MissingFactFinder:
    """Serves the findings of one check, whose slices differ only in further closed findings."""

    def __init__(self, search: LayeredSearch) -> None:
        self._search = search
        self._harmless_facts: set[tuple[Fact, ...]] = set()

    def find_missing_facts(
        self, slice_: Slice, trace: Trace, baseline: Baseline
    ) -> MissingFacts | None:
        """Return absent facts that, with some values, disprove the goal.

        `trace` is a violating may execution. The result is `None` if no fact can make it a must
        execution, as when databases differ in whether they admit it.
        """
        # An input that never completes may need an order, because it waits for an earlier input.
        for is_ordered in (False, True):
            groups = _find_needed_groups(slice_, trace, baseline, is_ordered)
            if groups is None:
                continue
            # Another execution may need fewer facts: a retry instead of a concurrent duplicate.
            for group in list(groups):
                others = [other for other in groups if other is not group]
                completed = _declare_facts(slice_, others, is_ordered)
                violation = self._search_violation(completed) if others else None
                # The report replays it on `slice_`, where a `stale` action may not be enabled.
                if violation and is_counterexample(slice_, "may", violation):
                    groups, trace = others, violation
            paths = {path for group in groups for path in group}
            return MissingFacts(
                tuple(sorted(paths)), _declare_facts(slice_, groups, is_ordered), trace
            )
        return None

    def _search_violation(self, slice_: Slice) -> Trace | None:
        """Search only where that is cheap, as the result merely shortens a list of facts."""
        if (
            slice_.bounds != Bounds()
            or self._search.last_engine != "kernel"
            or slice_.facts in self._harmless_facts
        ):
            return None
        violation = self._search.run_search(slice_, "must").find_violation()
        if violation is None:
            self._harmless_facts.add(slice_.facts)
        return violation


def _find_needed_groups(
    slice_: Slice, trace: Trace, baseline: Baseline, is_ordered: bool
) -> list[_Group] | None:
    def is_disproven(groups: list[_Group]) -> bool:
        completed = _declare_facts(slice_, groups, is_ordered)
        return is_counterexample(completed, "must", trace, baseline)

    names = {item.operation for item in trace.scenario.inputs}
    groups: list[_Group] = []
    for operation in (*slice_.peers, slice_.operation):
        if operation.name in names or slice_.composition is not None:
            groups += [g for g in _group_absent_facts(slice_, operation) if g not in groups]
        elif operation.name in slice_.continuations:
            own = _group_absent_facts(slice_, operation)
            groups += [group for group in own if group[0][2] in ("retry_window", "start_delay")]
    if not is_disproven(groups):
        return None
    for group in list(groups):
        others = [other for other in groups if other is not group]
        if is_disproven(others):
            groups = others
    return groups


def _group_absent_facts(slice_: Slice, operation: Operation) -> list[_Group]:
    facts = {fact.path: fact.value for fact in slice_.facts}
    own_paths = set(iter_fact_paths([operation], slice_.topic_sources, facts))
    groups: dict[object, _Group] = {}
    for path in list_absent_facts(slice_):
        is_unnamed = path[2] in _UNNAMED_ATTRIBUTES or (
            path[0] == "outboxes" and path[1] in UNNAMED_OUTBOXES
        )
        if path in own_paths and not is_unnamed and not is_replay_path(path):
            groups.setdefault(_GROUP_NAMES.get(path[2], path), []).append(path)
    return list(groups.values())


def _declare_facts(slice_: Slice, groups: list[_Group], is_ordered: bool) -> Slice:
    values = {path: _choose_value(path, is_ordered) for group in groups for path in group}
    values["pools", _UNBOUNDED_POOL, "concurrency"] = "unbounded"
    return add_facts(slice_, (Fact(path, value) for path, value in values.items()))


def _choose_value(path: FactPath, is_ordered: bool) -> FactValue:
    definition = get_definition(path)
    is_strict = is_ordered and _GROUP_NAMES.get(path[2]) == "order"
    value = definition.must_value if is_strict else definition.may_value
    return _UNBOUNDED_POOL if value is None else value
