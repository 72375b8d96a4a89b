"""Searches the lists of roots beyond the bounds of a composed slice, within low limits."""

from collections.abc import Iterable
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.layers import LayeredSearch
from retrycheck.slices.assumptions import ASSUMPTIONS
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.root_lists import list_sources, replace_root_lists
from retrycheck.slices.searches import SearchResult
from retrycheck.slices.slices import RootList, Slice, edit_composition

# A proof must cover the lists of this length without their faults.
_MAX_REQUIRED_ROOT_COUNT = 4
# The search ends at its limits before it reaches a longer list.
_MAX_ROOT_COUNT = 6


class FurtherResult(NamedTuple):
    """`violation` has the searched lists, their result and its search.

    With `has_short_lists`, those that a proof needs are covered. `covered` has the lists and the
    result of each search that ended. With `has_open_states`, the last root performs a new write.
    """

    violation: tuple[tuple[RootList, ...], SearchResult, LayeredSearch] | None = None
    has_short_lists: bool = True
    has_all_lists: bool = True
    fault: str | None = None
    covered: tuple[tuple[tuple[RootList, ...], SearchResult], ...] = ()
    has_open_states: bool = False

    def join_result(self, other: "FurtherResult") -> "FurtherResult":
        return FurtherResult(
            self.violation or other.violation,
            self.has_short_lists and other.has_short_lists,
            self.has_all_lists and other.has_all_lists,
            self.fault or other.fault,
            self.covered + other.covered,
            self.has_open_states or other.has_open_states,
        )


def search_further_lists(
    slice_: Slice, root_lists: Iterable[RootList], search: LayeredSearch, is_required: bool = False
) -> FurtherResult:
    """The short lists are likely to end with their faults, and the long ones not even without.

    With `is_required`, the short ones without their faults have the limits of `search`.
    """
    ordered = sorted(dict.fromkeys(root_lists), key=_count_roots)
    short = [item for item in ordered if _count_roots(item) <= _MAX_REQUIRED_ROOT_COUNT]
    long = [item for item in ordered[len(short) :] if _count_roots(item) <= _MAX_ROOT_COUNT]
    slice_ = edit_composition(slice_, reports_marks=False, reports_writes=True)

    @cache
    def search_lists(lists: tuple[RootList, ...], is_full: bool = False) -> FurtherResult:
        if not lists:
            return FurtherResult()
        trial = search if is_full else search.create_trial_search()
        may = trial.run_search(replace_root_lists(slice_, lists), "may")
        if may.find_violation() is not None:
            return FurtherResult((lists, may, trial))
        if not is_exhaustive(may):
            return FurtherResult(has_all_lists=False, fault=may.find_fault())
        return FurtherResult(covered=((lists, may),))

    result = search_lists(tuple(short))
    if not result.has_all_lists:
        faultless = search_lists(_remove_faults(short), is_required)
        result = result.join_result(faultless._replace(has_short_lists=faultless.has_all_lists))
    for lists in (_remove_faults(long), tuple(long)):
        if result.violation or result.fault:
            break
        result = result.join_result(latest := search_lists(lists))
        if not latest.has_all_lists:
            break
    return result.join_result(FurtherResult(has_all_lists=len(short + long) == len(ordered)))


def _remove_faults(lists: Iterable[RootList]) -> tuple[RootList, ...]:
    return tuple(dict.fromkeys(replace(item, fault_limit=0) for item in lists))


def restrict_proof(slice_: Slice, proof: LocalResult, further: FurtherResult) -> LocalResult:
    """Return `proof` with what the further searches have left out, or an unknown in its place."""
    assert slice_.composition is not None
    if further.fault is not None:
        return create_unknown("fault", f"A search of further roots ended early: {further.fault}.")
    if further.has_open_states and not slice_.composition.declares_inputs:
        return create_unknown(
            "low_bounds",
            "The search found no violation, but each further root has performed a write that fewer "
            "roots do not, until the search reached a limit. Declare as `bounds.inputs` the number "
            "of roots that a violation could need.",
        )
    if not (further.has_short_lists or slice_.composition.declares_inputs):
        return create_unknown(
            "limit",
            "The search found no violation within the bounds, but reached a limit with a further "
            "root. Declare `bounds: {inputs: 2}` if no violation can need a third, or give each "
            "flow only the counters that one condition relates.",
        )
    if further.has_all_lists and not slice_.composition.omits_further_lists:
        return proof
    assumptions = sorted({*proof.assumptions, ASSUMPTIONS["unsearched-roots"]})
    return replace(proof, assumptions=tuple(assumptions))


def _count_roots(root_list: RootList) -> int:
    return len(list_sources(root_list))
