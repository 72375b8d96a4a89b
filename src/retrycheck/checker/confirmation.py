"""Searches for a counterexample that needs no `SliceApproximation`, if all found ones do."""

from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from retrycheck.checker.findings import FindingBuilder
from retrycheck.checker.layers import LayeredSearch, UnsupportedFeaturesError
from retrycheck.checker.missing_facts import MissingFactFinder
from retrycheck.model.declarations import Operation
from retrycheck.semantics.traces.replay import ReplayError
from retrycheck.slices.approximations import SliceApproximation, explain_approximations
from retrycheck.slices.results import Finding, LocalResult
from retrycheck.slices.sent_conditions import ignore_unsent_inputs
from retrycheck.slices.slices import Slice


def confirm_counterexample(
    slice_: Slice,
    approximations: tuple[SliceApproximation, ...],
    result: LocalResult,
    search: LayeredSearch,
) -> LocalResult:
    """Otherwise the verdict would depend on which trace comes first, and so on unrelated facts."""
    disproofs = [each for each in result.findings if each.semantics == "must"]
    if not disproofs or not all(
        explain_approximations(approximations, disproof.segment) for disproof in disproofs
    ):
        return result
    for finding in disproofs:
        real = replace(slice_, goal=finding.segment.goal)
        for variant in _iter_restrictions(real, approximations):
            other = _find_counterexample(real, variant, search)
            if other and not explain_approximations(approximations, other.segment):
                findings = {each.key: each for each in (*result.findings, other)}
                ordered = tuple(findings[key] for key in sorted(findings))
                return replace(result, findings=ordered, reason=other.reason)
    return result


def _find_counterexample(slice_: Slice, variant: Slice, search: LayeredSearch) -> Finding | None:
    """A violation of `variant` can be none of `slice_`, whose baseline has more executions."""
    with suppress(ReplayError, UnsupportedFeaturesError):
        if trace := search.run_search(variant, "must").find_violation():
            return FindingBuilder(MissingFactFinder(search)).create_must_finding(slice_, trace)
    return None


def _iter_restrictions(
    slice_: Slice, approximations: tuple[SliceApproximation, ...]
) -> Iterator[Slice]:
    """Yield slices that have only executions of `slice_`, and fewer of the doubtful ones."""
    restricted = slice_
    for approximation in approximations:
        if approximation.kind in ("excludes_status", "precedes_status"):
            restricted = _remove_status(restricted, approximation)
        elif approximation.kind == "sends_once":
            restricted = replace(
                restricted, operation=_separate_messages(restricted, approximation)
            )
        elif approximation.kind == "applies_transient":
            restricted = _remove_outcome(restricted, approximation)
        elif approximation.kind == "excludes_input":
            operation = ignore_unsent_inputs(restricted.operation, approximation.conditions)
            restricted = replace(restricted, operation=operation)
    if restricted != slice_:
        yield restricted
    names = {
        d.subject
        for d in approximations
        if d.kind in ("follows_publish", "shares_work", "reports_call")
    }
    names -= {*slice_.continuations, *slice_.goal.joined}
    if (peers := tuple(peer for peer in slice_.peers if peer.name not in names)) != slice_.peers:
        yield replace(restricted, peers=peers)


def _remove_status(slice_: Slice, approximation: SliceApproximation) -> Slice:
    callee = slice_.callees[approximation.target]
    outcomes, rejections = (
        tuple(status for status in statuses if status != approximation.subject)
        for statuses in (callee.outcomes, callee.rejections)
    )
    narrowed = replace(callee, outcomes=outcomes, rejections=rejections) if outcomes else callee
    return replace(slice_, callees=slice_.callees | {approximation.target: narrowed})


def _remove_outcome(slice_: Slice, approximation: SliceApproximation) -> Slice:
    if (external := slice_.externals.get(approximation.target)) is None:
        return slice_
    outcomes, failed = (
        tuple(outcome for outcome in names if outcome != approximation.subject)
        for names in (external.outcomes, external.failed_outcomes)
    )
    narrowed = (
        replace(external, outcomes=outcomes, failed_outcomes=failed) if outcomes else external
    )
    return replace(slice_, externals=slice_.externals | {approximation.target: narrowed})


def _separate_messages(slice_: Slice, approximation: SliceApproximation) -> Operation:
    """Two subscribers of one message must agree on its types, so such a slice stays as it is."""
    operation = slice_.operation
    fields = operation.input.fields
    if operation.topic is not None and any(p.topic == operation.topic for p in slice_.peers):
        return operation
    names = [
        name for name in approximation.fields if name in fields and fields[name].kind == "string"
    ]
    types = {name: replace(fields[name], kind="unique") for name in names[:1]}
    return replace(operation, input=replace(operation.input, fields=fields | types))
