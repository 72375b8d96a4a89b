"""Extends a proof to what no search of its slice sees, by checking a variant of that slice."""

from msgspec.structs import replace

from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.searching import check_by_search
from retrycheck.plan.results import LocalResult, create_unknown
from retrycheck.plan.slices import Slice
from retrycheck.semantics.bounds.generated_keys import name_generated_keys
from retrycheck.semantics.properties.checks import build_checks
from retrycheck.solver.mixed_values import may_mix_values


def cover_generated_keys(slice_: Slice, result: LocalResult, search: LayeredSearch) -> LocalResult:
    """Return `result` unless it is a proof that fails once those keys are fields.

    The second check lets a peer name a key before it is sent, so its findings give only an unknown.
    """
    if result.verdict != "proven" or (named_slice := name_generated_keys(slice_)) is None:
        return result
    return _check_variant(
        named_slice,
        result,
        search,
        "A key from `fresh()` is sent before the last access to its row, so another input can name "
        "it meanwhile. Then this may happen: {}. Guard that access, or send the key after it. To "
        "see the execution, take the key from a `unique` field.",
    )


def cover_kept_rows(slice_: Slice, result: LocalResult, search: LayeredSearch) -> LocalResult:
    """Return `result` unless it is a proof that fails if the initial rows never expire.

    A baseline in which they have expired may have no work, and would then explain every loss.
    """
    is_proof = result.verdict == "proven" and slice_.goal.property == "recoverability"
    if not is_proof or not (names := build_checks(slice_).expiring_tables):
        return result
    tables = {name: replace(slice_.tables[name], retention=None) for name in names}
    return _check_variant(
        replace(slice_, tables=slice_.tables | tables),
        result,
        search,
        "While no row has expired, this may happen: {}. To see the execution and its fix, remove "
        f"`retention` from {', '.join(names)}.",
    )


def _check_variant(
    variant: Slice, proof: LocalResult, search: LayeredSearch, reason_template: str
) -> LocalResult:
    """The findings of `variant` do not replay in the real slice, so they give only an unknown."""
    result = check_by_search(variant, search)
    if result.verdict == "proven":
        needed = (*proof.consumed_facts, *result.consumed_facts)
        return replace(
            proof,
            consumed_facts=tuple(fact for fact in variant.facts if fact in needed),
            uses_invariants=proof.uses_invariants or result.uses_invariants,
        )
    if not result.findings:
        return result
    text = result.findings[0].segment.violation.text
    return create_unknown("unconfirmed", reason_template.replace("{}", text, 1))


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
