"""Builds the local result from searches and findings."""

from msgspec.structs import replace

from retrycheck.checker.coverage import sum_coverage
from retrycheck.premises.premises import filter_relevant_repeats
from retrycheck.schema.verdicts import Method, UnknownCause
from retrycheck.slices.results import Finding, LocalResult, create_unknown
from retrycheck.slices.searches import SearchResult
from retrycheck.slices.slices import Slice


def add_findings(rest: LocalResult, findings: list[Finding]) -> LocalResult:
    """`rest` is the result with `findings` closed. The first must finding gives the reason."""
    if not findings:
        return rest
    first = min(findings, key=lambda finding: finding.semantics != "must")
    is_segment = first.segment.goal.repeat_step or first.segment.goal.input_constraints
    incomplete_cause = None if is_segment else rest.cause
    is_disproven = first.semantics == "must"
    missing_facts = tuple(sorted({path for finding in findings for path in finding.missing_facts}))
    may_cause: UnknownCause = "absent_facts" if missing_facts else "unconfirmed"
    return LocalResult(
        "disproven" if is_disproven else "unknown",
        "search",
        first.reason + (f" {rest.reason}" if incomplete_cause else ""),
        cause=None if is_disproven else incomplete_cause or may_cause,
        consumed_facts=rest.consumed_facts,
        missing_facts=() if is_disproven else missing_facts,
        repeats=rest.repeats,
        findings=tuple(sorted(findings, key=lambda finding: finding.key)),
        incomplete_cause=incomplete_cause,
    )


def join_proofs(slice_: Slice, proof: LocalResult, other: LocalResult) -> LocalResult:
    """Add to `proof` what `other`, the proof of a variant of `slice_`, relies on."""
    needed = (*proof.consumed_facts, *other.consumed_facts)
    return replace(
        proof,
        consumed_facts=tuple(fact for fact in slice_.facts if fact in needed),
        repeats=tuple(sorted({*proof.repeats, *other.repeats})),
        uses_invariants=proof.uses_invariants or other.uses_invariants,
    )


def describe_early_end(result: SearchResult) -> LocalResult:
    if (limit := result.find_limit()) and not result.find_fault():
        return create_unknown("limit", f"The search ended early: {limit}.")
    fault = result.find_fault() or "its records do not cover the bound"
    return create_unknown("fault", f"The search ended early: {fault}.")


def add_repeats(result: LocalResult, slice_: Slice, search_result: SearchResult) -> LocalResult:
    """Attach the repeats, from which a counterexample across operations can start."""
    return replace(result, repeats=filter_relevant_repeats(slice_, search_result.collect_repeats()))


def create_proof(slice_: Slice, may: SearchResult, is_by_solver: bool) -> LocalResult:
    coverage = sum_coverage(may)
    extent = f"every value in {may.list_count:,} lists of inputs"
    states = "" if is_by_solver else f", with {coverage.state_count:,} states"
    method: Method = "solver" if is_by_solver else "search"
    proof = LocalResult(
        verdict="proven",
        method=method,
        reason=f"No execution within the bounds violates it: the {method} covered "
        f"{extent}{states}.",
        consumed_facts=slice_.facts,
        coverage=coverage,
        scenario_search=may,
    )
    return add_repeats(proof, slice_, may)
