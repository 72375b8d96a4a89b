"""Decides the declarations that no rule covers, by a composed search."""

import dataclasses

from msgspec.structs import replace

from retrycheck.model.intent import DEFAULT_FAULT_BOUND
from retrycheck.planner.intent.composition import (
    build_composed_slice,
    find_unsupported_use,
    lower_operation,
    restore_step_indexes,
)
from retrycheck.planner.intent.cuts import Counts, Cut, cut_model
from retrycheck.planner.intent.needed_bounds import (
    MAX_RAISED_INPUT_BOUND,
    count_needed_roots,
    find_stored_limits,
)
from retrycheck.planner.intent.returned_identifiers import call_generator
from retrycheck.planner.intent.root_lists import (
    MAX_ROOT_LIST_COUNT,
    MAX_SETUP_ROOT_COUNT,
    RootBounds,
    list_root_lists,
)
from retrycheck.planner.intent.scopes import describe_scope, find_uncut_operations
from retrycheck.planner.intent.verdicts import IntentVerdict
from retrycheck.planner.intent.views import RunView
from retrycheck.premises.checks import Outcome
from retrycheck.schema.requirements import Bounds
from retrycheck.semantics.bounds.returned_values import find_returned_values
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import RootList

_MAX_OPERATION_COUNT = 48
_OPEN_QUESTIONS = create_unknown("unsupported_feature", "It is searched once each call counts.")
_NO_ROOT = create_unknown(
    "unconfirmed", "No input leads to a step that counts for it. Add `counts` to its steps."
)
_LOW_BOUNDS = create_unknown(
    "low_bounds",
    f"The search found no violation, but a proof needs `bounds` of at least {Bounds().inputs} "
    f"inputs and {DEFAULT_FAULT_BOUND} faults.",
)
_TOO_MANY_ROOTS = create_unknown(
    "limit",
    f"The search found no violation, but its roots need more than {MAX_SETUP_ROOT_COUNT} others "
    f"that set up rows, or form more than {MAX_ROOT_LIST_COUNT} lists. A table without "
    "`initial: absent` needs none.",
)


def decide_by_search(
    view: RunView, verdict: IntentVerdict, counts: Counts, obstacle: str
) -> IntentVerdict:
    """Return `verdict` with a result, or with a check. `obstacle` says why no rule applies."""
    cut = None if verdict.questions else cut_model(view, counts, _MAX_OPERATION_COUNT)
    scope = describe_scope(view, verdict.goal, cut or find_uncut_operations(view, verdict))
    verdict = dataclasses.replace(verdict, scope=scope)
    if verdict.questions or not scope.root_operations:
        result = _OPEN_QUESTIONS if verdict.questions else _NO_ROOT
        return dataclasses.replace(verdict, result=result)
    use = cut and find_unsupported_use(view, verdict.goal, cut, counts)
    if cut is not None and use is None:
        return _add_check(view, verdict, counts, cut)
    use = use or f"more than {_MAX_OPERATION_COUNT} operations can influence its steps"
    reason = f"It needs a search, as {obstacle}. No search of several services covers it: {use}."
    return dataclasses.replace(verdict, result=create_unknown("unsupported_feature", reason))


def try_search(view: RunView, verdict: IntentVerdict, counts: Counts) -> IntentVerdict | None:
    """Return `verdict` with a check, or `None` if no search covers it."""
    cut = cut_model(view, counts, _MAX_OPERATION_COUNT)
    if cut is None or not cut.operations or find_unsupported_use(view, verdict.goal, cut, counts):
        return None
    scope = describe_scope(view, verdict.goal, cut)
    verdict = dataclasses.replace(verdict, scope=scope)
    return _add_check(view, verdict, counts, cut) if scope.root_operations else None


def _add_check(view: RunView, verdict: IntentVerdict, counts: Counts, cut: Cut) -> IntentVerdict:
    """Beside a check, a result is the unknown that takes the place of its proof."""
    goal, root_names = verdict.goal, verdict.scope.root_operations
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
    has_low_bounds = goal.input_bound < Bounds().inputs or goal.fault_bound < DEFAULT_FAULT_BOUND
    if not has_low_bounds:
        counted = needed_count * (needed_count <= MAX_RAISED_INPUT_BOUND)
        input_count = max(goal.input_bound, limits.input_count, counted)
        bounds = RootBounds(
            input_count, goal.fault_bound, max(goal.fault_bound, limits.fault_count)
        )
    roots = list_root_lists(operations, draft.tables, root_names, bounds)
    if not roots.is_complete and bounds != declared:
        roots = list_root_lists(operations, draft.tables, root_names, bounds := declared)
    slice_ = build_composed_slice(view, goal, operations, counts, roots.lists)
    if (
        limits.is_too_far
        or limits.input_count > bounds.input_count
        or limits.fault_count > bounds.single_fault_count
    ):
        assert slice_.composition is not None
        slice_ = replace(slice_, composition=replace(slice_.composition, has_later_rows=True))
    result = None if roots.is_complete else _TOO_MANY_ROOTS
    if result is None and needed_count > bounds.input_count:
        result = _describe_needed_roots(needed_count)
    check = view.get_plan(slice_.operation.name).create_composed_check(slice_)
    result = result or (_LOW_BOUNDS if has_low_bounds else None)
    return dataclasses.replace(verdict, result=result, check=check, cut=cut)


def apply_outcome(verdict: IntentVerdict, outcome: Outcome) -> IntentVerdict:
    """Return `verdict` with the result of its check. An equal outcome gives the same object."""
    memo = outcome.check.memo
    if memo.get("outcome") is not outcome:
        is_proven = outcome.result.verdict == "proven"
        result = (is_proven and verdict.result) or outcome.result
        if verdict.result is not None and result.findings and result.incomplete_cause is None:
            result = replace(result, incomplete_cause=verdict.result.cause)
        assert verdict.cut is not None
        findings = tuple(
            replace(item, segment=restore_step_indexes(item.segment, verdict.cut))
            for item in result.findings
        )
        result = replace(result, findings=findings)
        memo.update(outcome=outcome, verdict=dataclasses.replace(verdict, result=result))
    resolved: IntentVerdict = memo["verdict"]
    return resolved


def _describe_needed_roots(root_count: int) -> LocalResult:
    reason = (
        f"The search found no violation, but a counter needs {root_count} inputs to pass a "
        f"constant of its condition. Give the flow `bounds: {{inputs: {root_count}}}`."
    )
    return create_unknown("low_bounds", reason)
