"""Decides the declarations that no rule covers, by a composed search."""

import dataclasses
from itertools import chain

from retrycheck.model.expressions import Constant, RowColumn, iter_nodes
from retrycheck.model.intent import DEFAULT_FAULT_BOUND, Flow
from retrycheck.planner.intent.composition import (
    Counts,
    build_composed_slice,
    find_unsupported_use,
    lower_operations,
)
from retrycheck.planner.intent.root_lists import (
    MAX_ROOT_LIST_COUNT,
    MAX_SETUP_ROOT_COUNT,
    list_root_lists,
)
from retrycheck.planner.intent.scopes import find_scope
from retrycheck.planner.intent.verdicts import IntentGoal, IntentVerdict
from retrycheck.planner.intent.views import RunView
from retrycheck.premises.checks import Outcome
from retrycheck.schema.requirements import Bounds
from retrycheck.slices.results import LocalResult, create_unknown

_MAX_OPERATION_COUNT = 24
_OPEN_QUESTIONS = create_unknown("unsupported_feature", "It is searched once each call counts.")
_NO_ROOT = create_unknown(
    "unconfirmed", "No input leads to a step that counts for it. Add `counts` to its steps."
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
    """Return `verdict` with a result, or with a check. `obstacle` says why no rule applies.

    Beside a check, a result is the unknown that takes the place of its proof.
    """
    goal, scope = verdict.goal, find_scope(view, verdict)
    verdict = dataclasses.replace(verdict, scope=scope)
    if verdict.questions or not scope.root_operations:
        return dataclasses.replace(
            verdict, result=_OPEN_QUESTIONS if verdict.questions else _NO_ROOT
        )
    use = find_unsupported_use(view, goal, scope, counts)
    if use is None and len(scope.operations) > _MAX_OPERATION_COUNT:
        use = f"more than {_MAX_OPERATION_COUNT} operations can influence its steps"
    if use is not None:
        reason = (
            f"It needs a search, as {obstacle}. No search of several services covers it: {use}."
        )
        return dataclasses.replace(verdict, result=create_unknown("unsupported_feature", reason))
    operations = lower_operations(view, scope, counts)
    empty_tables = {
        f"{service.name}.{name}"
        for service in (view.get_profile(name).service for name in operations)
        for name, table in service.tables.items()
        if table.initial == "absent"
    }
    roots = list_root_lists(
        operations, empty_tables, scope.root_operations, goal.input_bound, goal.fault_bound
    )
    slice_ = build_composed_slice(view, goal, operations, counts, roots.lists)
    return dataclasses.replace(
        verdict,
        result=_check_bounds(goal, counts) if roots.is_complete else _TOO_MANY_ROOTS,
        check=view.get_plan(scope.operations[0]).create_composed_check(slice_),
    )


def apply_outcome(verdict: IntentVerdict, outcome: Outcome) -> IntentVerdict:
    """Return `verdict` with the result of its check. An equal outcome gives the same object."""
    memo = outcome.check.memo
    if memo.get("outcome") is not outcome:
        is_proven = outcome.result.verdict == "proven"
        result = (is_proven and verdict.result) or outcome.result
        memo.update(outcome=outcome, verdict=dataclasses.replace(verdict, result=result))
    resolved: IntentVerdict = memo["verdict"]
    return resolved


def _count_needed_roots(flow: Flow, counts: Counts) -> int:
    """Return how many roots take a counter with constant amounts past each constant beside it."""
    amounts = {
        (count.counter, abs(count.amount.value))
        for items in counts.values()
        for count in items
        if isinstance(count.amount, Constant) and isinstance(count.amount.value, int)
    }
    root_count = 0
    for condition in chain(flow.invariant, flow.final_state, *flow.before.values()):
        nodes = list(iter_nodes((condition,)))
        values = [node.value for node in nodes if isinstance(node, Constant)]
        limit = max((abs(value) for value in values if isinstance(value, int)), default=0)
        for counter, amount in amounts:
            if amount and RowColumn(counter) in nodes:
                root_count = max(root_count, limit // amount + 1)
    return root_count


def _check_bounds(goal: IntentGoal, counts: Counts) -> LocalResult | None:
    if goal.flow and (root_count := _count_needed_roots(goal.flow, counts)) > goal.input_bound:
        reason = (
            f"The search found no violation, but a counter needs {root_count} inputs to pass a "
            f"constant of its condition. Give the flow `bounds: {{inputs: {root_count}}}`."
        )
        return create_unknown("low_bounds", reason)
    if goal.input_bound >= Bounds().inputs and goal.fault_bound >= DEFAULT_FAULT_BOUND:
        return None
    reason = (
        f"The search found no violation, but a proof needs `bounds` of at least "
        f"{Bounds().inputs} inputs and {DEFAULT_FAULT_BOUND} faults."
    )
    return create_unknown("low_bounds", reason)
