"""Refuses the proof of an upper limit that fails once a stored counter has gone far enough.

A search from later rows lacks the counts of the inputs that led to those rows, so it never has one
count before a distant threshold and another behind it. Here a counter can skip to the value before
its next threshold, as if further inputs had moved it. Their counts are omitted, so only conditions
that fewer counts cannot break are tested.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.analysis.counter_limits import list_counter_limits
from retrycheck.analysis.footprints import Column
from retrycheck.checker.count_witnesses import iter_count_sites
from retrycheck.checker.layers import LayeredSearch
from retrycheck.model.expressions import (
    Binary,
    BinaryOperator,
    Constant,
    Expression,
    RowColumn,
    join_conditions,
)
from retrycheck.model.rewriting import NO_INDEX, expand_steps, renumber_steps
from retrycheck.model.steps import Call, If, Step, Update, Write
from retrycheck.planner.intent.data_conditions import create_choice_test
from retrycheck.semantics.bounds.counter_starts import ColumnUse, collect_column_uses
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.root_lists import replace_root_lists
from retrycheck.slices.slices import INTERNAL_TARGETS, ORACLE, RootList, Slice, edit_composition


def check_distant_thresholds(
    slice_: Slice, root_lists: tuple[RootList, ...], search: LayeredSearch
) -> LocalResult | None:
    """Search `root_lists` within low limits."""
    uses = {c: use for c, use in collect_column_uses(slice_).items() if use.is_limited_counter}
    if not uses or (variant := _keep_upper_limits(slice_)) is None:
        return None
    variant = replace_root_lists(_add_skips(variant, uses), root_lists)
    if search.create_trial_search().run_search(variant, "may").find_violation() is None:
        return None
    names = ", ".join(f"`{column.name}` of {column.table}" for column in sorted(uses))
    return create_unknown(
        "low_bounds",
        "The search found no violation, but there may be one once further inputs have taken a "
        f"counter to a value with which it is compared: {names}. Raise `bounds.inputs` past that "
        "value, or guard the counted step with a key or a row that does not depend on the counter.",
    )


def _keep_upper_limits(slice_: Slice) -> Slice | None:
    """Return `None` if no `invariant` or `before` is such a condition."""
    composition = slice_.composition
    assert composition is not None
    counts = [site.counted for site in iter_count_sites(slice_)]

    def is_upper_limit(condition: Expression) -> bool:
        limits = list_counter_limits([condition], {})
        return all(limit.get_weight(count) >= 0 for limit in limits for count in counts)

    counters = slice_.tables[composition.table]
    invariant = tuple(filter(is_upper_limit, counters.invariant))
    before = {name: tuple(filter(is_upper_limit, own)) for name, own in composition.before.items()}
    if not invariant and not any(before.values()):
        return None
    tables = slice_.tables | {
        composition.table: replace(counters, invariant=invariant, final_state=())
    }
    return edit_composition(replace(slice_, tables=tables), before=before, has_later_rows=False)


def _add_skips(slice_: Slice, uses: dict[Column, ColumnUse]) -> Slice:
    def expand_step(step: Step) -> tuple[Step, ...]:
        if not isinstance(step, Write):
            return (step,)
        skips = [
            skip
            for name, value in get_updates(step).items()
            if not isinstance(value, Constant) and Column(step.table, name) in uses
            for skip in _iter_skips(step, name, uses[Column(step.table, name)])
        ]
        binding = f"{ORACLE} skip {step.index}"
        choice = If(NO_INDEX, create_choice_test(binding), tuple(skips))
        return (Call(NO_INDEX, ORACLE, binding=binding), choice, step) if skips else (step,)

    first, *peers = (
        replace(item, steps=renumber_steps(expand_steps(item.steps, expand_step))[0])
        for item in list_operations(slice_)
    )
    externals = dict(sorted((slice_.externals | {ORACLE: INTERNAL_TARGETS[ORACLE]}).items()))
    return replace(slice_, operation=first, peers=tuple(peers), externals=externals)


def _iter_skips(step: Write, name: str, use: ColumnUse) -> Iterator[Update]:
    """A skip passes no threshold. One of a counter that moves both ways follows `step`."""
    value = get_updates(step)[name]
    is_decrement = isinstance(value, Binary) and value.operator == "-"
    direction = min(use.directions) if is_decrement else max(use.directions)
    ahead: BinaryOperator = "<" if direction > 0 else ">"
    behind: BinaryOperator = ">=" if direction > 0 else "<="
    previous = None
    for threshold in sorted(use.thresholds, reverse=direction < 0):
        target = Constant(threshold - direction)
        conditions = [Binary(ahead, RowColumn(name), target)]
        if previous is not None:
            conditions.append(Binary(behind, RowColumn(name), Constant(previous)))
        yield Update(NO_INDEX, step.table, step.key, {name: target}, join_conditions(conditions))
        previous = threshold
