"""Decides the declarations that no rule covers, by a composed search."""

import dataclasses

from msgspec.structs import replace

from retrycheck.planner.intent.composition import (
    find_unsupported_use,
    restore_step_indexes,
)
from retrycheck.planner.intent.cuts import (
    MAX_OPERATION_COUNT,
    Counts,
    Cut,
    cut_model,
    cut_without_failures,
    iter_abstract_cuts,
)
from retrycheck.planner.intent.scopes import describe_scope, find_uncut_operations
from retrycheck.planner.intent.searched_slices import build_searched_slice
from retrycheck.planner.intent.verdicts import IntentVerdict
from retrycheck.planner.intent.views import RunView
from retrycheck.premises.checks import Outcome
from retrycheck.slices.results import create_unknown
from retrycheck.slices.slices import edit_composition

_OPEN_QUESTIONS = create_unknown("unsupported_feature", "It is searched once each call counts.")
_TOO_MANY_OPERATIONS = (
    f"more than {MAX_OPERATION_COUNT} operations can influence its steps. The other users of a "
    "shared service stay out if their keys have another literal or `namespace`"
)
_NO_ROOT = create_unknown(
    "unconfirmed", "No input leads to a step that counts for it. Add `counts` to its steps."
)


def decide_by_search(
    view: RunView, verdict: IntentVerdict, counts: Counts, obstacle: str
) -> IntentVerdict:
    """Return `verdict` with a result, or with a check. `obstacle` says why no rule applies."""
    cut = None if verdict.questions else cut_model(view, counts, verdict.goal.open_topics)
    scope = describe_scope(view, cut or find_uncut_operations(view, verdict))
    verdict = dataclasses.replace(verdict, scope=scope)
    if verdict.questions or not scope.root_operations:
        result = _OPEN_QUESTIONS if verdict.questions else _NO_ROOT
        return dataclasses.replace(verdict, result=result)
    use = cut and find_unsupported_use(view, verdict.goal, cut, counts)
    if use is None and (checked := _add_check(view, verdict, counts, cut)):
        return checked
    use = use or _TOO_MANY_OPERATIONS
    reason = f"It needs a search, as {obstacle}. No search of several services covers it: {use}."
    return dataclasses.replace(verdict, result=create_unknown("unsupported_feature", reason))


def try_search(view: RunView, verdict: IntentVerdict, counts: Counts) -> IntentVerdict | None:
    """Return `verdict` with a check, or `None` if no search covers it."""
    cut = cut_model(view, counts, verdict.goal.open_topics)
    if cut is None or find_unsupported_use(view, verdict.goal, cut, counts):
        return None
    verdict = dataclasses.replace(verdict, scope=describe_scope(view, cut))
    return _add_check(view, verdict, counts, cut) if verdict.scope.root_operations else None


def _add_check(
    view: RunView, verdict: IntentVerdict, counts: Counts, cut: Cut | None
) -> IntentVerdict | None:
    """Return `None` if `cut` is, and its abstractions are too large as well."""
    goal, slice_ = verdict.goal, None
    abstract_cuts = list(iter_abstract_cuts(view, counts, goal.open_topics, cut))
    if not (goal.flow and goal.flow.final_state):
        abstract_cuts += filter(None, [cut_without_failures(view, counts, goal.open_topics, cut)])
    for abstract_cut in reversed(abstract_cuts):
        if abstract_cut.roots and not find_unsupported_use(view, goal, abstract_cut, counts):
            abstract_slice, _ = build_searched_slice(view, goal, counts, abstract_cut)
            slice_ = edit_composition(
                abstract_slice,
                is_abstract=True,
                abstraction=slice_,
                has_free_failures=abstract_cut.has_free_failures,
            )
    if cut is not None:
        exact, cut = build_searched_slice(view, goal, counts, cut)
        slice_ = edit_composition(exact, abstraction=slice_)
    if slice_ is None:
        return None
    check = view.get_plan(slice_.operation.name).create_composed_check(slice_)
    return dataclasses.replace(verdict, check=check, cut=cut)


def apply_outcome(verdict: IntentVerdict, outcome: Outcome) -> IntentVerdict:
    """Return `verdict` with the result of its check. An equal outcome gives the same object."""
    memo = outcome.check.memo
    if memo.get("outcome") is not outcome:
        result, cut = outcome.result, verdict.cut
        if cut is not None and result.findings:
            findings = (
                replace(f, segment=restore_step_indexes(f.segment, cut)) for f in result.findings
            )
            result = replace(result, findings=tuple(findings))
        memo.update(outcome=outcome, verdict=dataclasses.replace(verdict, result=result))
    resolved: IntentVerdict = memo["verdict"]
    return resolved
