"""Adds roots while each further one lets a search perform a write that fewer roots do not.

A status can need many inputs to reach a value at which a step counts again. The list that first
performs a write has left a state on which no root has acted yet, so it gets one more of each kind.
"""

from collections.abc import Iterator, Sequence

from retrycheck.checker.further_lists import MAX_ROOT_COUNT, FurtherResult, search_further_lists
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
    lists, result = slice_.composition.root_lists, may
    if further.covered is not None:
        lists, result = (*lists, *further.covered[0]), join_results((may, further.covered[1]))
    unreached, searched = set(number_marks(slice_).values()), set(map(list_sources, lists))
    sources = {source for item in searched for source in item}
    while True:
        setups = (
            s for s in _iter_first_setups(lists, result, unreached) if len(s) >= _MIN_ROOT_COUNT
        )
        longer = {tuple(sorted((*s, source))) for s in setups for source in sources} - searched
        if not longer:
            return FurtherResult()
        if max(map(len, longer)) > MAX_ROOT_COUNT:
            return FurtherResult(has_all_lists=False, has_open_states=True)
        searched |= longer
        unreached -= result.collect_reached_steps()
        deeper = search_further_lists(
            slice_, (create_root_list(s, 1) for s in sorted(longer)), search
        )
        if deeper.violation or deeper.fault:
            return deeper
        if deeper.covered is None or {list_sources(item) for item in deeper.covered[0]} != longer:
            return FurtherResult(has_all_lists=False, has_open_states=True)
        lists, result = deeper.covered


def _iter_first_setups(
    lists: Sequence[RootList], result: SearchResult, marks: set[int]
) -> Iterator[Sources]:
    for mark in marks:
        records = (record for record in result.records if mark in record.summary.reached_steps)
        yield from select_smallest(list_sources(lists[record.list_index]) for record in records)
