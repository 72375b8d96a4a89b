"""Converts between the lists of roots of a composed slice and their sources."""

from collections import Counter
from collections.abc import Iterable
from itertools import groupby
from operator import itemgetter

from msgspec.structs import replace

from retrycheck.slices.slices import RootList, Slice, edit_composition

# The operations that receive one root.
Source = tuple[str, ...]
# The sources of a list of roots, sorted.
Sources = tuple[Source, ...]


def list_sources(root_list: RootList) -> Sources:
    pairs = zip(root_list.message_indexes, root_list.operations, strict=True)
    return tuple(sorted(tuple(name for _, name in g) for _, g in groupby(pairs, itemgetter(0))))


def create_root_list(sources: Iterable[Source], fault_limit: int) -> RootList:
    """Nothing shows the order in which different sources produce their roots."""
    roots = sorted(sources)
    return RootList(
        tuple(name for source in roots for name in source),
        tuple(index for index, source in enumerate(roots) for _ in source),
        fault_limit,
    )


def includes_sources(sources: Sources, part: Sources) -> bool:
    return Counter(part) <= Counter(sources)


def select_smallest(lists: Iterable[Sources]) -> list[Sources]:
    items = list(dict.fromkeys(lists))
    return [a for a in items if not any(a != b and includes_sources(a, b) for b in items)]


def replace_root_lists(slice_: Slice, root_lists: Iterable[RootList]) -> Slice:
    """Return the slice with only `root_lists`, of which there is at least one."""
    lists = tuple(root_lists)
    bounds = replace(slice_.bounds, inputs=max(len(item.operations) for item in lists))
    return replace(edit_composition(slice_, root_lists=lists, further_root_lists=()), bounds=bounds)
