"""Searches the lists of roots beyond the bounds of a composed slice, within low limits."""

from collections.abc import Iterable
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
MAX_ROOT_COUNT = 6


class FurtherResult(NamedTuple):
    """`violation` has the searched lists, their result and its search.

    With `has_short_lists`, those that a proof needs are covered. `covered` has the lists and the
    result of a search that has ended. With `has_open_states`, the last root performs a new write.
    """

    violation: tuple[tuple[RootList, ...], SearchResult, LayeredSearch] | None = None
    has_short_lists: bool = True
    has_all_lists: bool = True
    fault: str | None = None
    covered: tuple[tuple[RootList, ...], SearchResult] | None = None
    has_open_states: bool = False

    def join_result(self, other: "FurtherResult") -> "FurtherResult":
        return FurtherResult(
            self.violation or other.violation,
            self.has_short_lists and other.has_short_lists,
            self.has_all_lists and other.has_all_lists,
            self.fault or other.fault,
            has_open_states=self.has_open_states or other.has_open_states,
        )


def search_further_lists(
    slice_: Slice, root_lists: Iterable[RootList], search: LayeredSearch
) -> FurtherResult:
    """After an early end, search the lists without their faults, and then only the short ones."""
    ordered = sorted(dict.fromkeys(root_lists), key=_count_roots)
    lists = tuple(item for item in ordered if _count_roots(item) <= MAX_ROOT_COUNT)
    faultless = tuple(dict.fromkeys(replace(item, fault_limit=0) for item in lists))
    short = tuple(item for item in faultless if _count_roots(item) <= _MAX_REQUIRED_ROOT_COUNT)
    slice_ = edit_composition(slice_, reports_marks=False, reports_writes=True)
    for part in dict.fromkeys((lists, faultless, short)):
        if part:
            trial = search.create_trial_search()
            may = trial.run_search(replace_root_lists(slice_, part), "may")
            if may.find_violation() is not None:
                return FurtherResult((part, may, trial))
            if fault := may.find_fault():
                return FurtherResult(fault=fault)
        if not part or is_exhaustive(may):
            covered = (part, may) if part else None
            return FurtherResult(has_all_lists=part == tuple(ordered), covered=covered)
    return FurtherResult(has_short_lists=False, has_all_lists=False)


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
            "root. Declare `bounds: {inputs: 3}` to cover three roots within higher limits, or "
            "`bounds: {inputs: 2}` if no violation can need a third.",
        )
    if further.has_all_lists and not slice_.composition.omits_further_lists:
        return proof
    assumptions = sorted({*proof.assumptions, ASSUMPTIONS["unsearched-roots"]})
    return replace(proof, assumptions=tuple(assumptions))


def _count_roots(root_list: RootList) -> int:
    return len(list_sources(root_list))
