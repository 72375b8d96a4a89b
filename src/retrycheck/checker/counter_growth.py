"""Tells whether a further root takes a counter nearer to its limit than the bounded search does.

The amounts of single counts do not show that, since a large amount need not be repeatable.
"""

from bisect import bisect_left

from msgspec.structs import replace

from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.layers import LayeredSearch
from retrycheck.model.expressions import Binary, Constant, Expression, RowColumn
from retrycheck.planner.intent.root_lists import RootBounds, list_root_lists
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.root_lists import replace_root_lists
from retrycheck.slices.slices import RootList, Slice, edit_composition


def can_counter_grow(
    slice_: Slice, search: LayeredSearch, counter: str, excess: Expression, limit: int
) -> bool:
    """`excess` is the value by which `counter` exceeds `limit`. An early end gives True.

    The searches have no faults. If the bound lets `excess` be positive, it has tested both sides.
    """
    assert slice_.composition is not None
    composition = slice_.composition

    def is_upper_bound(root_lists: tuple[RootList, ...], maximum: int) -> bool:
        is_unused = Binary("==", RowColumn(counter), Constant(0))
        condition = Binary("or", is_unused, Binary("<=", excess, Constant(maximum)))
        counters = replace(slice_.tables[composition.table], invariant=(condition,), final_state=())
        variant = replace(
            replace_root_lists(
                edit_composition(slice_, before={}, reports_marks=False), root_lists
            ),
            tables=slice_.tables | {composition.table: counters},
        )
        result = search.run_search(variant, "may")
        if not is_exhaustive(result) and result.find_violation() is None:
            raise _EarlyEndError
        return is_exhaustive(result)

    lists = tuple(replace(item, fault_limit=0) for item in composition.root_lists)
    try:
        if not is_upper_bound(lists, 0):
            return False
        maximum = 0
        if is_upper_bound(lists, -1):
            maxima = range(-limit, 0)
            maximum = maxima[bisect_left(maxima, True, key=lambda m: is_upper_bound(lists, m))]
        longer_lists = _list_longer_root_lists(slice_)
        return not (longer_lists and is_upper_bound(longer_lists, maximum))
    except _EarlyEndError:
        return True


class _EarlyEndError(Exception):
    """A search has reached a limit without a violation."""


def _list_longer_root_lists(slice_: Slice) -> tuple[RootList, ...]:
    """Return the lists with up to one further root, or none if there are too many."""
    assert slice_.composition is not None
    operations = {operation.name: operation for operation in list_operations(slice_)}
    bounds = RootBounds(slice_.composition.input_bound + 1, 0, 0)
    result = list_root_lists(operations, slice_.tables, slice_.composition.root_operations, bounds)
    return result.lists if result.is_complete else ()
