"""Refuses the proof of a condition that fails once a counter has gone far enough.

A search from later rows lacks the counts of the inputs that led to those rows, so it never has one
count before a distant threshold and another behind it. So the search is repeated with counters
that can skip ahead. A skip omits counts, which can only help an upper limit. The other conditions
get the skips of those counters alone that the bounds cannot take through all their values.
No skip is needed if the conditions hold whatever results the tests of those counters have.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping

from msgspec.structs import replace

from retrycheck.analysis.counter_limits import list_counter_limits
from retrycheck.analysis.footprints import Channel, Column
from retrycheck.checker.count_witnesses import iter_count_sites
from retrycheck.checker.counter_skips import add_skips, get_skipped_counter
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.free_tests import free_counter_tests
from retrycheck.checker.further_lists import FurtherResult, search_further_lists
from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.tested_counters import CounterTests
from retrycheck.checker.verdicts import describe_early_end
from retrycheck.model.expressions import Binary, Expression, RowColumn
from retrycheck.model.rewriting import replace_operands
from retrycheck.model.steps import Update
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.properties.value_locations import Location, PrefixOwner
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.root_lists import replace_root_lists
from retrycheck.slices.searches import SearchLimits
from retrycheck.slices.slices import RootList, Slice, edit_composition

# Three roots are searched whatever the bounds are.
_MAX_NEAR_SPAN = 2
# A case with distances takes some milliseconds.
_REQUIRED_LIMITS = SearchLimits(2_500, 10_000_000, ends_search=True)
_FURTHER_LIMITS = SearchLimits(1_000, 1_000_000, ends_search=True)


def check_distant_thresholds(
    slice_: Slice, root_lists: tuple[RootList, ...], search: LayeredSearch
) -> LocalResult | FurtherResult:
    """Return an unknown, or what the further lists have covered. A proof needs no further one."""
    assert slice_.composition is not None
    total = FurtherResult()
    tests = CounterTests(slice_)
    further_lists = [replace(item, fault_limit=0) for item in slice_.composition.further_root_lists]
    for variant, counters in _iter_variants(slice_, tests):
        if free := free_counter_tests(slice_, tests, counters):
            lists = replace_root_lists(free, (*root_lists, *further_lists))
            if is_exhaustive(search.create_trial_search().run_search(lists, "may")):
                continue
        required = search.create_trial_search(_REQUIRED_LIMITS)
        result = required.run_search(replace_root_lists(variant, root_lists), "may")
        if result.find_fault():
            return describe_early_end(result)
        if not is_exhaustive(result):
            return _describe_counters(counters, result.find_violation() is not None)
        further = search_further_lists(
            variant, further_lists, search.create_trial_search(_FURTHER_LIMITS)
        )
        if further.violation is not None:
            return _describe_counters(counters, has_violation=True)
        total = total.join_result(further._replace(has_short_lists=True))
    return total


def _iter_variants(slice_: Slice, tests: CounterTests) -> Iterator[tuple[Slice, list[Location]]]:
    """Yield each slice with skips, and the counters that skip in it."""
    is_open = {name: _is_distant(slice_, tests, name) for name in _iter_slow_counters(tests)}
    all_counters = {
        name: value
        for name, value in is_open.items()
        if value or (isinstance(name[0], str) and _has_literal_test(slice_, name))
    }
    needed = {n: value for n, value in all_counters.items() if value or _is_reset(tests, n)}
    counts = [site.counted for site in iter_count_sites(slice_)]

    def is_upper_limit(condition: Expression) -> bool:
        limits = list_counter_limits([condition], {})
        return all(limit.get_weight(count) >= 0 for limit in limits for count in counts)

    if needed:
        yield _build_variant(slice_, tests, needed, None), list(needed)
    if all_counters != needed:
        variant = _build_variant(slice_, tests, all_counters, is_upper_limit)
        assert variant.composition is not None
        counters = variant.tables[variant.composition.table]
        if counters.invariant or any(variant.composition.before.values()):
            yield variant, list(all_counters)


def _iter_slow_counters(tests: CounterTests) -> Iterator[Location]:
    """Omit a counter that one input can move by any amount, whichever step moves it."""
    for name in sorted(tests.counters, key=str):
        moves = [item for item in tests.assignments if item.target == name and item.sources]
        if not moves or not all(map(tests.has_free_addend, moves)):
            yield name


def _has_literal_test(slice_: Slice, name: Location) -> bool:
    return collect_column_uses(slice_)[Column(str(name[0]), name[1])].is_limited_counter


def _is_distant(slice_: Slice, tests: CounterTests, name: Location) -> bool:
    """The planner has raised the bounds for a column with literal starts and literal tests."""
    composition, counter, (owner, member) = slice_.composition, tests.counters[name], name
    assert composition is not None
    if isinstance(owner, Channel):
        return counter.span > max(composition.fault_bound, composition.input_bound)
    if isinstance(owner, str) and _has_literal_test(slice_, name) and not counter.has_indirect_test:
        table = slice_.tables[owner]
        if table.initial == "absent" or member in table.initial_values:
            return composition.has_later_rows and counter.span > _MAX_NEAR_SPAN
    return counter.span > max(_MAX_NEAR_SPAN, composition.input_bound - 1)


def _is_reset(tests: CounterTests, name: Location) -> bool:
    """A counter that starts again can need the roots for its threshold several times."""
    return any(
        item.target == name and isinstance(item.step, Update) and not item.sources
        for item in tests.assignments
    )


def _build_variant(
    slice_: Slice,
    tests: CounterTests,
    is_open: Mapping[Location, bool],
    is_kept: Callable[[Expression], bool] | None,
) -> Slice:
    """With `is_kept`, the variant has only those conditions, and no `final_state`."""
    composition = slice_.composition
    assert composition is not None
    names = slice_.tables[composition.table].columns

    def convert_conditions(conditions: Iterable[Expression]) -> tuple[Expression, ...]:
        return tuple(_add_skipped_counts(c, names) for c in filter(is_kept, conditions))

    variant = add_skips(slice_, tests, is_open)
    counters = variant.tables[composition.table]
    counters = replace(
        counters,
        invariant=convert_conditions(counters.invariant),
        final_state=() if is_kept else convert_conditions(counters.final_state),
    )
    return edit_composition(
        replace(variant, tables=variant.tables | {composition.table: counters}),
        before={name: convert_conditions(own) for name, own in composition.before.items()},
        has_later_rows=False,
        reports_marks=False,
    )


def _add_skipped_counts(condition: Expression, names: Iterable[str]) -> Expression:
    """Add them to each counter whose further counts cannot make `condition` fail."""
    limits = list_counter_limits([condition], {})
    sums: dict[Expression, Expression] = {
        RowColumn(name): Binary("+", RowColumn(name), RowColumn(get_skipped_counter(name)))
        for name in names
        if all(limit.factors.get(name, 0) <= 0 for limit in limits)
    }
    return replace_operands(condition, sums)


def _describe_counters(counters: Iterable[Location], has_violation: bool) -> LocalResult:
    def describe_owner(owner: object) -> str:
        if isinstance(owner, PrefixOwner):
            return f"a read of {owner.table}"
        return owner.name if isinstance(owner, Channel) else str(owner)

    names = ", ".join(f"`{member}` of {describe_owner(owner)}" for owner, member in counters)
    return create_unknown(
        "low_bounds" if has_violation else "limit",
        "The search found no violation, but "
        + ("there may be one" if has_violation else "it reached a limit before it had excluded one")
        + f" once further inputs have taken a counter to a value with which it is compared: "
        f"{names}. Raise `bounds.inputs` past that value, or `bounds.faults` for a sent field, or "
        "guard the counted step with a key or a row that does not depend on the counter.",
    )
