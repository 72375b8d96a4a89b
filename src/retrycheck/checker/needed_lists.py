"""Finds the roots and faults without which a composed search could not have broken its conditions.

The *setup* of a count is a smallest list of roots with which the search has reached it. A condition
fails by two counts in one row, or by as many as its limit needs. The setups of all those counts
together always suffice for that. Where the lists so far lack that sum, a search of the slice
without its guards finds the smallest part of it in which the counts meet. A proof must cover that
part. The rest of the sum is searched within low limits.

A count can also repeat by faults, so each setup gets the faults of a single root, and one for each
repeat that a limit admits.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import reduce
from itertools import combinations, combinations_with_replacement, product
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.counter_limits import CounterLimit, list_counter_limits
from retrycheck.analysis.footprints import is_send
from retrycheck.checker.count_witnesses import CountSite, create_witness_slice, iter_count_sites
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.unguarded_slices import disable_guards
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Constant,
    Expression,
    RowColumn,
    iter_nodes,
    join_conditions,
)
from retrycheck.model.steps import map_iterations
from retrycheck.planner.intent.needed_bounds import MAX_RAISED_FAULT_BOUND, MAX_RAISED_INPUT_BOUND
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.limit_tests import collect_limit_tests
from retrycheck.semantics.properties.needed_marks import (
    Mark,
    iter_needed_marks,
    number_marks,
)
from retrycheck.slices.root_lists import (
    Sources,
    create_root_list,
    includes_sources,
    list_sources,
    replace_root_lists,
    select_smallest,
)
from retrycheck.slices.searches import SearchResult
from retrycheck.slices.slices import RootList, Slice

# A witness has a case for each set of opposite counters, up to this many counters.
_MAX_OPPOSITE_COUNT = 4


class NeededLists(NamedTuple):
    """A proof must cover `required`. A violation in `optional` counts too.

    `obstacle` is a sentence on a higher bound that a proof needs.
    """

    required: tuple[RootList, ...] = ()
    optional: tuple[RootList, ...] = ()
    obstacle: str | None = None


class _Condition(NamedTuple):
    counters: set[str]
    limits: list[CounterLimit]


class _EarlyEndError(Exception):
    """A search for a witness has reached a limit."""


def find_needed_lists(slice_: Slice, may: SearchResult, search: LayeredSearch) -> NeededLists:
    """`may` has covered `slice_` without a violation."""
    assert slice_.composition is not None
    finder = _ListFinder(slice_, may, search)
    finder.add_lists(is_final=False)
    if (
        slice_.composition.assumed_final_state
        and slice_.tables[slice_.composition.table].final_state
    ):
        finder.add_lists(is_final=True)
    return finder.build_lists()


class _ListFinder:
    """`_covered`, `_required` and `_optional` have the fault limit of each list of sources."""

    def __init__(self, slice_: Slice, may: SearchResult, search: LayeredSearch) -> None:
        assert slice_.composition is not None
        self._slice, self._composition, self._search = slice_, slice_.composition, search
        self._operations = {operation.name: operation for operation in list_operations(slice_)}
        lists = self._composition.root_lists
        self._covered = {list_sources(item): item.fault_limit for item in lists}
        self._required, self._optional = dict[Sources, int](), dict[Sources, int]()
        self._obstacles = list[str]()
        self._large_candidates = set[tuple[Sources, ...]]()
        self._marks = number_marks(slice_)
        self._reached_marks = {sources: set[int]() for sources in self._covered}
        for record in may.records:
            sources = list_sources(lists[record.list_index])
            self._reached_marks[sources].update(record.summary.reached_steps)
        counters, before = slice_.tables[self._composition.table], self._composition.before
        conditions = (*counters.invariant, *counters.final_state)
        self._conditions = [
            _Condition(_collect_columns(item), list_counter_limits([item], {}))
            for item in conditions
        ] + [
            _Condition({name} | _collect_columns(item), list_counter_limits([], {name: [item]}))
            for name, items in before.items()
            for item in items
        ]
        tested = set[str]().union(*(condition.counters for condition in self._conditions))
        self._sites = [site for site in iter_count_sites(slice_) if site.counted.counter in tested]
        self._pair_fault_limit = max(0, self._composition.fault_bound - 1)

    def add_lists(self, is_final: bool) -> None:
        """With `is_final`, a count must be part of a final state that meets `assume`."""
        pairs = [(s, setup) for s in self._sites for setup in self._find_setups(s, is_final)]
        for _, setup in pairs:
            self._add_list(self._required, setup, self._composition.fault_bound)
        for condition in self._conditions:
            self._cover_condition(condition, pairs, is_final)
        for (site, setup), (other, other_setup) in combinations_with_replacement(pairs, 2):
            counters = {site.counted.counter, other.counted.counter}
            if any(counters <= condition.counters for condition in self._conditions):
                self._cover_pair(site, setup, other, other_setup, is_final)
        # A send, or a branch behind a limit, can be a longer way to a count with a short setup.
        setups = {setup for _, setup in pairs}
        for longer, setup in product(sorted(set(self._iter_path_setups()) - setups), setups):
            for total in (_add_sources(longer, setup), _add_sources(longer, longer)):
                self._add_list(self._optional, total, self._pair_fault_limit)

    def build_lists(self) -> NeededLists:
        required = _create_lists(self._required.items())
        optional = [
            (sources, fault_limit)
            for sources, fault_limit in self._optional.items()
            if fault_limit > self._required.get(sources, -1)
        ]
        return NeededLists(required, _create_lists(optional), next(iter(self._obstacles), None))

    def _find_setups(self, site: CountSite, is_final: bool) -> list[Sources]:
        """The mark of a step does not show that its count has a `when`, or fails an `assume`."""
        if not (site.counted.when or self._composition.assumed_invariant or is_final):
            if site.step_index is not None:
                return self._list_marking_setups(Mark(site.operation, site.step_index, "performed"))
            if site.operation not in self._slice.continuations:
                return select_smallest(s for s in self._covered if site.operation in sum(s, ()))
        witness = _create_minimum(site.witness, 1)
        variant, setups = create_witness_slice(self._slice, [site], witness, is_final), []
        lists = self._composition.root_lists
        try:
            while lists and (setup := self._find_witness(variant, lists, self._search)):
                setups.append(setup)
                lists = tuple(
                    item for item in lists if not includes_sources(list_sources(item), setup)
                )
        except _EarlyEndError:
            setups += map(list_sources, lists)
        if not setups and site.counted.when and site.step_index is not None:
            # Its `when` can describe a fault, which a correct design never counts.
            return self._list_marking_setups(Mark(site.operation, site.step_index, "performed"))
        if not (setups or is_final or site.counted.when):
            assumed = " that meets `assume.invariant`" * bool(self._composition.assumed_invariant)
            self._obstacles.append(
                f"No execution within the bounds{assumed} counts {site.description}. Raise "
                "`bounds.faults` or `bounds.inputs`, or remove what cannot happen."
            )
        return select_smallest(setups)

    def _list_marking_setups(self, mark: Mark) -> list[Sources]:
        number = self._marks[mark]
        return select_smallest(s for s, marks in self._reached_marks.items() if number in marks)

    def _iter_path_setups(self) -> Iterator[Sources]:
        limit_tests = {n: collect_limit_tests(self._slice, o) for n, o in self._operations.items()}
        for mark, step in iter_needed_marks(self._slice):
            if is_send(step) or step.index in limit_tests[mark.operation]:
                yield from (setup for setup in self._list_marking_setups(mark) if len(setup) > 1)

    def _cover_condition(
        self, condition: _Condition, pairs: Sequence[tuple[CountSite, Sources]], is_final: bool
    ) -> None:
        """A condition can fail only once each of its counters has counted."""

        def iter_setups(counters: set[str]) -> Iterator[tuple[Sources, ...]]:
            setups = ({s for site, s in pairs if site.counted.counter == n} for n in counters)
            return product(*sorted(map(sorted, filter(None, setups))))

        limits = [limit for limit in condition.limits if not limit.is_equation]
        for setups in iter_setups(condition.counters) if limits else ():
            if len(setups) > 2:
                self._add_list(self._required, _unite_sources(*setups), 0)
                self._add_list(self._optional, _add_sources(*setups), 0)
        for limit, (site, setup) in product(limits, pairs):
            for sources, fault_limit in self._iter_limit_lists(limit, site, setup, is_final):
                # A count of another counter can reset a guard, as a release does.
                for others in iter_setups(condition.counters - {site.counted.counter}):
                    self._add_list(self._optional, _add_sources(sources, *others), 0)
                for others in iter_setups(condition.counters - limit.factors.keys()):
                    self._add_list(self._required, _unite_sources(sources, *others), fault_limit)

    def _cover_pair(
        self,
        site: CountSite,
        setup: Sources,
        other: CountSite,
        other_setup: Sources,
        is_final: bool,
    ) -> None:
        total = _add_sources(setup, other_setup)
        fault_limit = max(self._covered.get(total, -1), self._required.get(total, -1))
        if fault_limit >= self._pair_fault_limit:
            return
        self._add_list(self._optional, total, self._pair_fault_limit)
        candidates = _list_parts(total, (setup, other_setup))
        minimum = 1 + (site.witness == other.witness)
        witness = join_conditions(_create_minimum(s.witness, minimum) for s in (site, other))
        if needed := self._find_unguarded_roots([site, other], witness, candidates, is_final):
            self._add_list(self._required, needed, self._pair_fault_limit)

    def _iter_limit_lists(
        self, limit: CounterLimit, site: CountSite, setup: Sources, is_final: bool
    ) -> Iterator[tuple[Sources, int]]:
        """Yield the roots and faults with which `site` passes `limit`, if two counts cannot."""
        fault_bound, input_bound = self._composition.fault_bound, self._composition.input_bound
        needs = _list_needed_counts(limit, site, self._sites, input_bound)
        count = max((needed for _, needed in needs), default=0)
        if count <= 2:
            return
        repeat, subject = _create_minimum(site.witness, 2), f"`{site.counted.counter}` needs"
        if isinstance(site.counted.amount, Constant):
            self._obstacles += _iter_short_lists(self._operations[site.operation], site, count)
        if count - 1 <= max(MAX_RAISED_FAULT_BOUND, fault_bound):
            yield setup, count - 1
        elif self._can_repeat_by_faults(site, repeat, setup, is_final):
            self._obstacles.append(_describe_bound(subject, count - 1, "faults"))
        if count > max(MAX_RAISED_INPUT_BOUND, input_bound):
            candidates = _list_parts(_add_sources(setup, setup), (setup,))
            if self._find_unguarded_roots([site], repeat, candidates, is_final):
                self._obstacles.append(_describe_bound(subject, count, "inputs"))
            return
        total = _add_sources(*[setup] * count)
        # The search can have reached the count with `setup` only by its faults.
        self._add_list(self._optional, total, fault_bound)
        if total in self._covered:
            yield total, 0
        else:
            witness = join_conditions(_create_implication(site, *need) for need in needs)
            candidates = [
                s for s in _list_parts(total, (setup,)) if len(s) >= len(setup) + count - 1
            ]
            if needed := self._find_unguarded_roots([site], witness, candidates, is_final):
                yield needed, max(0, fault_bound - count + 1)

    def _can_repeat_by_faults(
        self, site: CountSite, repeat: Expression, setup: Sources, is_final: bool
    ) -> bool:
        variant = disable_guards(create_witness_slice(self._slice, [site], repeat, is_final))
        lists = _create_lists([(setup, self._composition.fault_bound)])
        try:
            return bool(self._find_witness(variant, lists, self._search.create_trial_search()))
        except _EarlyEndError:
            return True

    def _find_unguarded_roots(
        self,
        sites: Sequence[CountSite],
        witness: Expression,
        candidates: Sequence[Sources],
        is_final: bool,
    ) -> Sources | None:
        """Return the first candidate whose roots meet `witness` with one attempt for each input.

        Return the last one if this search cannot tell, or if an earlier one of these candidates
        could not. A poller can need several attempts.
        """
        if tuple(candidates) in self._large_candidates:
            return candidates[-1]
        variant = disable_guards(create_witness_slice(self._slice, sites, witness, is_final))
        variant = replace(variant, bounds=replace(variant.bounds, retries=0))
        lists = _create_lists((sources, 0) for sources in candidates)
        try:
            found = self._find_witness(variant, lists, self._search.create_trial_search())
        except _EarlyEndError:
            self._large_candidates.add(tuple(candidates))
            return candidates[-1]
        has_poller = any(operation.poll for operation in self._operations.values())
        return found or (candidates[-1] if has_poller else None)

    def _find_witness(
        self, variant: Slice, lists: Sequence[RootList], search: LayeredSearch
    ) -> Sources | None:
        result = search.run_search(replace_root_lists(variant, lists), "may")
        for record in result.records:
            if record.summary.violation is not None:
                return list_sources(lists[record.list_index])
        if not is_exhaustive(result):
            raise _EarlyEndError
        return None

    def _add_list(self, lists: dict[Sources, int], sources: Sources, fault_limit: int) -> None:
        """Each root of a list arrives before its final state, so its parts are lists too."""
        for part in _list_parts(sources, ()):
            if fault_limit > max(self._covered.get(part, -1), lists.get(part, -1)):
                lists[part] = fault_limit


def _create_lists(items: Iterable[tuple[Sources, int]]) -> tuple[RootList, ...]:
    ordered = sorted(items, key=lambda item: (len(item[0]), item))
    return tuple(create_root_list(sources, fault_limit) for sources, fault_limit in ordered)


def _list_needed_counts(
    limit: CounterLimit, site: CountSite, sites: Sequence[CountSite], input_bound: int
) -> list[tuple[tuple[str, ...], int]]:
    """Return how often `site` must count to pass `limit`, if a set of counters has counted once.

    The first set is empty, and stands for the largest single count of an opposite counter.
    If its amount is no literal, `counted_amounts.py` requires that `input_bound` counts suffice.
    """
    weight = limit.get_weight(site.counted)
    if weight <= 0:
        return []
    if not isinstance(site.counted.amount, Constant):
        return [((), input_bound)]
    opposite = Counter[str]()
    for other in sites:
        if other.counted.counter != site.counted.counter:
            opposite |= Counter({other.counted.counter: -limit.get_weight(other.counted)})

    def count_repeats(stored: int) -> int:
        return (
            (limit.maximum + stored) // weight + 1 + (limit.tested_before == site.counted.counter)
        )

    names = sorted(opposite)
    sizes = range(2, len(names) + 1) if len(names) <= _MAX_OPPOSITE_COUNT else [len(names)]
    subsets = (subset for size in sizes for subset in combinations(names, size))
    return [
        ((), count_repeats(max(opposite.values(), default=0))),
        *((subset, count_repeats(sum(opposite[name] for name in subset))) for subset in subsets),
    ]


def _iter_short_lists(operation: Operation, site: CountSite, count: int) -> Iterator[str]:
    """A loop could pass the limit alone, with a longer list."""
    steps = map_iterations(operation.steps)
    for iteration in steps.get(site.step_index, ()) if site.step_index is not None else ():
        if len(operation.input.lists[iteration.field].elements) < count:
            yield (
                f"The search found no violation, but the counter `{site.counted.counter}` needs a "
                f"list of {count} elements to pass the limit in its condition. Give "
                f"{operation.name} `bounds: {{items: {count}}}`."
            )


def _create_implication(site: CountSite, counters: Iterable[str], count: int) -> Expression:
    """Return the condition that one of `counters` is 0, or that `site` has counted often enough."""
    zeros = (Binary("==", RowColumn(name), Constant(0)) for name in counters)
    return reduce(lambda a, b: Binary("or", a, b), zeros, _create_minimum(site.witness, count))


def _create_minimum(counter: RowColumn, minimum: int) -> Expression:
    return Binary(">=", counter, Constant(minimum))


def _describe_bound(subject: str, value: int, bound: str) -> str:
    return (
        f"The search found no violation, but the counter {subject} {value} {bound} to pass the "
        f"limit in its condition. Give the flow `bounds: {{{bound}: {value}}}`."
    )


def _collect_columns(condition: Expression) -> set[str]:
    return {node.name for node in iter_nodes((condition,)) if isinstance(node, RowColumn)}


def _add_sources(*lists: Sources) -> Sources:
    return tuple(sorted(source for sources in lists for source in sources))


def _unite_sources(*lists: Sources) -> Sources:
    return tuple(sorted(reduce(Counter.__or__, map(Counter, lists)).elements()))


def _list_parts(total: Sources, setups: Sequence[Sources]) -> list[Sources]:
    """Return the parts of `total` that include each of `setups` and are longer, by their length."""
    counts = Counter(total)
    parts = (
        tuple(sorted(Counter(dict(zip(counts, numbers, strict=True))).elements()))
        for numbers in product(*(range(count + 1) for count in counts.values()))
    )
    length = min(map(len, setups), default=0)
    selected = (p for p in parts if len(p) > length and all(includes_sources(p, s) for s in setups))
    return sorted(selected, key=lambda part: (len(part), part))
