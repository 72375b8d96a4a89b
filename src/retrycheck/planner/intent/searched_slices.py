"""Builds the slice of a cut, with the bound that its counters need."""

from msgspec.structs import replace

from retrycheck.model.intent import DEFAULT_FAULT_BOUND
from retrycheck.planner.intent.composition import build_composed_slice, lower_operation
from retrycheck.planner.intent.cuts import Counts, Cut
from retrycheck.planner.intent.endless_waits import find_endless_wait
from retrycheck.planner.intent.needed_bounds import (
    MAX_RAISED_INPUT_BOUND,
    count_needed_roots,
    find_stored_limits,
)
from retrycheck.planner.intent.resettable_guards import has_long_reset
from retrycheck.planner.intent.returned_identifiers import call_generator, iter_unexposed_values
from retrycheck.planner.intent.root_lists import (
    MAX_ROOT_LIST_COUNT,
    MAX_SETUP_ROOT_COUNT,
    RootBounds,
    list_root_lists,
)
from retrycheck.planner.intent.verdicts import IntentGoal
from retrycheck.planner.intent.views import RunView
from retrycheck.schema.facts import Fact
from retrycheck.schema.requirements import Bounds
from retrycheck.schema.verdicts import UnknownCause
from retrycheck.semantics.bounds.returned_values import find_returned_values
from retrycheck.slices.facts import sort_facts
from retrycheck.slices.slices import RootList, Slice, edit_composition

# Each further root takes a fault away, so three roots get one.
_FURTHER_FAULTS = 3
_Obstacle = tuple[UnknownCause, str]
_LOW_BOUNDS: _Obstacle = (
    "low_bounds",
    f"a proof needs at least {Bounds().inputs} inputs and {DEFAULT_FAULT_BOUND} faults.",
)
_TOO_MANY_ROOTS: _Obstacle = (
    "limit",
    f"its roots need more than {MAX_SETUP_ROOT_COUNT} others that set up rows, or form more than "
    f"{MAX_ROOT_LIST_COUNT} lists. A table without `initial: absent` needs none.",
)


def build_searched_slice(
    view: RunView, goal: IntentGoal, counts: Counts, cut: Cut
) -> tuple[Slice, Cut]:
    """Return the slice, and `cut` with a step for each of its steps."""
    root_names = tuple(sorted(cut.roots))
    operations = {name: lower_operation(item) for name, item in cut.operations.items()}
    # The analyses of a slice read only which operations have roots.
    draft = build_composed_slice(view, goal, operations, counts, (RootList(root_names, (), 0),))
    if fresh_sites := find_returned_values(draft).fresh_sites:
        converted = {name: call_generator(o, fresh_sites) for name, o in cut.operations.items()}
        cut = cut._replace(operations=converted)
        operations = {name: lower_operation(item) for name, item in converted.items()}
    limits = find_stored_limits(draft, operations)
    needed_count = count_needed_roots(goal.flow, counts) if goal.flow else 0
    bounds = declared = RootBounds(goal.input_bound, goal.fault_bound, goal.fault_bound)
    obstacle = None
    if goal.input_bound < Bounds().inputs or goal.fault_bound < DEFAULT_FAULT_BOUND:
        obstacle = _LOW_BOUNDS
    else:
        counted = needed_count * (needed_count <= MAX_RAISED_INPUT_BOUND)
        input_count = max(goal.input_bound, limits.input_count, counted)
        bounds = RootBounds(
            input_count, goal.fault_bound, max(goal.fault_bound, limits.fault_count)
        )
    roots = list_root_lists(operations, draft.tables, root_names, bounds)
    if not roots.is_complete and bounds != declared:
        roots = list_root_lists(operations, draft.tables, root_names, bounds := declared)
    wait = find_endless_wait(view, cut) if goal.flow and goal.flow.final_state else set[Fact]()
    if not roots.is_complete:
        obstacle = _TOO_MANY_ROOTS
    elif needed_count > bounds.input_count:
        obstacle = _describe_needed_roots(needed_count)
    elif isinstance(wait, str):
        obstacle = "unsupported_feature", f"cannot prove it: {wait}."
    has_later_rows = (
        limits.is_too_far
        or limits.input_count > bounds.input_count
        or limits.fault_count > bounds.single_fault_count
    )
    slice_ = build_composed_slice(view, goal, operations, counts, roots.lists)
    unexposed_values = tuple(iter_unexposed_values(view, cut.operations, fresh_sites))
    slice_ = edit_composition(
        slice_, unexposed_values=unexposed_values, declares_inputs=goal.declares_inputs
    )
    slice_ = edit_composition(
        slice_, input_bound=bounds.input_count, infallible_operations=tuple(sorted(cut.infallible))
    )
    if not isinstance(wait, str):
        slice_ = replace(slice_, facts=sort_facts(wait.union(slice_.facts)))
    # A third root can change what the second reads, or pass a guard that forgets an earlier amount.
    further_bounds = RootBounds(Bounds().inputs + 1 + has_long_reset(draft), *[_FURTHER_FAULTS] * 2)
    longer = list_root_lists(operations, draft.tables, root_names, further_bounds)
    known = {item.operations: item.fault_limit for item in roots.lists}
    limited = (replace(item, fault_limit=min(item.fault_limit, 1)) for item in longer.lists)
    further = tuple(item for item in limited if item.fault_limit > known.get(item.operations, -1))
    length = max(len(item.operations) for item in (*roots.lists, *further))
    slice_ = replace(slice_, bounds=replace(slice_.bounds, inputs=length))
    slice_ = edit_composition(
        slice_, further_root_lists=further, omits_further_lists=not longer.is_complete
    )
    return edit_composition(slice_, has_later_rows=has_later_rows, obstacle=obstacle), cut


def _describe_needed_roots(root_count: int) -> _Obstacle:
    return "low_bounds", (
        f"a counter needs {root_count} inputs to pass a constant of its condition. Give the flow "
        f"`bounds: {{inputs: {root_count}}}`."
    )
