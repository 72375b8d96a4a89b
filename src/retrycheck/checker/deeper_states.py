"""Adds roots while each further one lets a search perform a write that fewer roots do not.

A status can need many inputs to reach a value at which a step counts again. The list that first
performs a write has left a state on which no root has acted yet, so it gets one more of each kind.
"""

from collections.abc import Iterable, Iterator, Sequence

from retrycheck.checker.further_lists import FurtherResult, search_further_lists
from retrycheck.checker.layers import LayeredSearch
from retrycheck.semantics.properties.needed_marks import number_marks
from retrycheck.slices.root_lists import (
    Sources,
    create_root_list,
    list_sources,
    select_smallest,
)
from retrycheck.slices.searches import SearchResult, join_results
from retrycheck.slices.slices import RootList, Slice, edit_composition

# The further lists have any three roots.
_MIN_ROOT_COUNT = 3


def search_deeper_states(
    slice_: Slice, may: SearchResult, further: FurtherResult, search: LayeredSearch
) -> FurtherResult:
    """`may` has covered the lists of `slice_`. Both it and `further` report their writes."""
    slice_ = edit_composition(slice_, reports_marks=False, reports_writes=True)
    assert slice_.composition is not None
    covered = ((slice_.composition.root_lists, may), *further.covered)
    unreached, searched = set(number_marks(slice_).values()), _collect_sources(covered)
    sources = {source for item in searched for source in item}
    while True:
        lists = [item for own, _ in covered for item in own]
        result = join_results(result for _, result in covered)
        setups = (
            s for s in _iter_first_setups(lists, result, unreached) if len(s) >= _MIN_ROOT_COUNT
        )
        longer = {tuple(sorted((*s, source))) for s in setups for source in sources} - searched
        if not longer:
            return FurtherResult()
        searched |= longer
        unreached -= result.collect_reached_steps()
        deeper = search_further_lists(
            slice_, (create_root_list(s, 1) for s in sorted(longer)), search
        )
        if deeper.violation or deeper.fault:
            return deeper
        covered = deeper.covered
        if _collect_sources(covered) != longer:
            return FurtherResult(has_all_lists=False, has_open_states=True)


def _collect_sources(covered: Iterable[tuple[Sequence[RootList], SearchResult]]) -> set[Sources]:
    return {list_sources(item) for lists, _ in covered for item in lists}


def _iter_first_setups(
    lists: Sequence[RootList], result: SearchResult, marks: set[int]
) -> Iterator[Sources]:
    for mark in marks:
        records = (record for record in result.records if mark in record.summary.reached_steps)
        yield from select_smallest(list_sources(lists[record.list_index]) for record in records)
