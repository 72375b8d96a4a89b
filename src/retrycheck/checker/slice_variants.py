"""Extends a proof to what no search of its slice sees, by checking a variant of that slice."""

from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.searching import check_by_search
from retrycheck.checker.verdicts import join_proofs
from retrycheck.lints.losses.patterns import describe_loss_pattern
from retrycheck.lints.losses.race_variants import iter_race_variants
from retrycheck.lints.losses.variants import Variant, fix_peer_results, iter_variants
from retrycheck.schema.goals import StepReference
from retrycheck.semantics.bounds.counter_resets import accelerate_counters
from retrycheck.semantics.bounds.generated_keys import name_generated_keys
from retrycheck.semantics.bounds.outside_results import (
    MAX_ALTERNATIVE_COUNT,
    admit_outside_results,
    find_unsearched_target,
)
from retrycheck.semantics.properties.baseline import Baseline
from retrycheck.slices.results import Finding, LocalResult, create_unknown
from retrycheck.slices.slices import Slice
from retrycheck.solver.mixed_values import may_mix_values

_EXCUSABLE_KINDS = ("lost-work", "dropped-input", "required-step-skipped", "surplus-work")


def check_with_awaited_results(slice_: Slice, search: LayeredSearch) -> LocalResult:
    """Check `slice_`, and decide `never-completes` with the results of peers as fields.

    Otherwise, an input that names a result which no call has returned would count as stuck, since
    that call can return it in the baseline.
    """
    result = check_by_search(slice_, search)
    keys = [finding.key for finding in result.findings if finding.key.kind == "never-completes"]
    if not keys or (variant := fix_peer_results(slice_)) is None:
        return result
    search.is_disproven = False
    other = check_by_search(variant, search)
    if other.verdict == "disproven":
        return result
    closed = tuple(sorted({*slice_.goal.closed_findings, *keys}))
    rest = check_by_search(
        replace(slice_, goal=replace(slice_.goal, closed_findings=closed)), search
    )
    if rest.verdict != "proven":
        # Without the fault, `rest` may be the proof that refutes `keys`.
        return result if rest.is_cacheable else rest
    if other.cause is None:
        return join_proofs(slice_, rest, replace(other, repeats=()))
    return replace(create_unknown(other.cause, other.reason), missing_facts=other.missing_facts)


def cover_generated_keys(slice_: Slice, result: LocalResult, search: LayeredSearch) -> LocalResult:
    """Return `result` unless it is a proof that fails once those keys are fields.

    The second check lets a peer name a key before it is sent, so its findings give only an unknown.
    """
    if result.verdict != "proven" or (named_slice := name_generated_keys(slice_)) is None:
        return result
    return check_variant(
        named_slice,
        result,
        search,
        "Another input can carry a value from `fresh()` once it is sent or stored. Then this may "
        "happen: {}. Guard the accesses to its row, or send the value after them. To see the "
        "execution, take the value from a `unique` field.",
        origins={},
    )


def cover_outside_results(slice_: Slice, result: LocalResult, search: LayeredSearch) -> LocalResult:
    """Return `result` unless it is a proof that fails with a result that no search produces."""
    if result.verdict != "proven" or (variant := admit_outside_results(slice_)) is None:
        return result
    if (target := find_unsearched_target(slice_)) is not None:
        return create_unknown(
            "limit",
            f"The steps can tell more than {MAX_ALTERNATIVE_COUNT} results of {target} apart, by "
            "members that are `null`, numbers or equal. Model those that occur as its `outcomes`.",
        )
    return check_variant(
        name_generated_keys(variant.slice) or variant.slice,
        result,
        search,
        "A member of a result can be `null`, a number or equal to another, and a `lookup` can find "
        "a call from elsewhere. Then this may happen: {}. To see the execution, model that answer "
        "as one of the target's `outcomes`.",
        origins=variant.origins,
    )


def check_shared_results(variant: Slice, proof: LocalResult, search: LayeredSearch) -> LocalResult:
    """Check a variant of `cover_shared_results`, whose real slice has `proof`."""
    result = check_variant(variant, proof, search, "Then this may happen: {}.", origins={})
    return cover_excused_work(variant, cover_generated_keys(variant, result, search), search)


def cover_counter_resets(slice_: Slice, result: LocalResult, search: LayeredSearch) -> LocalResult:
    """Return `result` unless it is a proof whose guard is a counter that many inputs reset."""
    if result.verdict != "proven" or (variant := accelerate_counters(slice_)) is None:
        return result
    return check_variant(
        variant,
        result,
        search,
        "Several inputs can move a counter back to a value that passes its test. Then this may "
        "happen: {}. Guard the work with a row that nothing resets, such as an inbox.",
        origins={},
    )


def cover_excused_work(slice_: Slice, result: LocalResult, search: LayeredSearch) -> LocalResult:
    """Return `result` unless it is a proof whose baseline may have excused lost or surplus work."""
    if result.verdict != "proven":
        return result
    if reason := describe_loss_pattern(slice_):
        return create_unknown("unconfirmed", reason)
    for variant in iter_variants(slice_):
        is_relevant = partial(_is_excused_work, slice_, variant)
        result = check_variant(variant.slice, result, search, variant.reason_template, is_relevant)
        if result.verdict != "proven":
            break
    return result


def cover_excused_races(slice_: Slice, result: LocalResult, search: LayeredSearch) -> LocalResult:
    """Return `result` unless it is a proof that rests on an unrelated exit or mark."""
    for variant, reason_template in iter_race_variants(slice_):
        if result.verdict == "proven":
            result = check_variant(variant, result, search, reason_template)
    return result


def _is_excused_work(slice_: Slice, variant: Variant, finding: Finding) -> bool:
    if finding.key.kind not in _EXCUSABLE_KINDS:
        return False
    if not variant.needs_new_total:
        return True
    scenario = finding.segment.trace.scenario
    totals = Baseline(slice_, scenario).list_complete_totals()
    return any(t not in totals for t in Baseline(variant.slice, scenario).list_complete_totals())


def check_variant(
    variant: Slice,
    proof: LocalResult,
    search: LayeredSearch,
    reason_template: str,
    is_relevant: Callable[[Finding], bool] = lambda _: True,
    origins: Mapping[StepReference, StepReference] | None = None,
) -> LocalResult:
    """The findings of `variant` do not replay in the real slice, so they give only an unknown.

    An irrelevant finding is closed, and the check repeated, as only a proof shows it exhaustive.
    With `origins`, which maps renumbered steps, the repeats of `variant` are real ones too.
    """

    def check_with_consumed_facts(slice_: Slice) -> LocalResult:
        with search.consume_facts(proof.consumed_facts):
            return check_by_search(slice_, search)

    while (result := check_with_consumed_facts(variant)).findings:
        if finding := next(filter(is_relevant, result.findings), None):
            text = finding.segment.violation.text
            return create_unknown("unconfirmed", reason_template.replace("{}", text, 1))
        closed = sorted({*variant.goal.closed_findings, *(each.key for each in result.findings)})
        variant = replace(variant, goal=replace(variant.goal, closed_findings=tuple(closed)))
        search.is_disproven = False
    if result.verdict != "proven":
        return result
    repeats = (
        () if origins is None else tuple(origins.get(repeat, repeat) for repeat in result.repeats)
    )
    return join_proofs(variant, proof, replace(result, repeats=repeats))


def cover_poller_values(slice_: Slice, result: LocalResult) -> LocalResult:
    """Return `result` unless it proves a poller that, as a request, has `mixed-values`."""
    if result.verdict != "proven" or slice_.operation.poll is None:
        return result
    request = replace(slice_.operation, poll=None)
    if not may_mix_values(replace(slice_, operation=request, continuations=())):
        return result
    return create_unknown(
        "unconfirmed",
        "Two steps of this poller may store or send one variable with its values of two attempts, "
        "as when a row keeps the first token and a retry mails another. Let the later step use "
        "what a `read` of the stored row returns, or put both steps into one transaction.",
    )
