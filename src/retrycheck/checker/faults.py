"""Keeps a result out of the cache if a fault, such as exhausted memory, has influenced it."""

from msgspec.structs import replace

from retrycheck.checker.consumed_facts import list_dependent_paths
from retrycheck.premises.premises import iter_timing_premises
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice


def record_fault(slice_: Slice, result: LocalResult, fault: str | None) -> LocalResult:
    """`fault` ended one of the searches, which the check took to mean that no proof exists there.

    A proof can then have a dependency that it does not need, and that makes its obligation unknown.
    """
    if fault is None or not result.is_cacheable:
        return result
    reason = f"A search ended early: {fault}."
    if result.verdict != "proven":
        reason = f"{result.reason} {reason}"
        return replace(
            result, reason=reason, cause=result.cause and "fault", incomplete_cause="fault"
        )
    has_dependency = (
        result.uses_invariants
        or list_dependent_paths(replace(slice_, facts=result.consumed_facts))
        or any(iter_timing_premises(slice_, result.consumed_facts))
    )
    return create_unknown("fault", reason) if has_dependency else result
