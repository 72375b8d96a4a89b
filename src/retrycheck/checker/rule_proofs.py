"""Proves a slice by rules, together with the variants whose values the rules would exclude."""

from msgspec.structs import replace

from retrycheck.plan.results import RuleProof
from retrycheck.plan.slices import Slice
from retrycheck.rules.prove import prove_by_rule
from retrycheck.semantics.bounds.generated_keys import name_generated_keys
from retrycheck.semantics.bounds.outside_results import ResultVariant, admit_outside_results


def prove_variants_by_rule(slice_: Slice) -> RuleProof | None:
    """The rules let a lookup yield anything, so it needs no variant."""
    if (proof := prove_by_rule(slice_)) is None:
        return None
    variants = [admit_outside_results(slice_, has_lookups=False)]
    if (named_slice := name_generated_keys(slice_)) is not None:
        variants.append(ResultVariant(named_slice, {}))
    for variant, origins in filter(None, variants):
        if (other := prove_by_rule(variant)) is None:
            return None
        facts = (*proof.consumed_facts, *other.consumed_facts)
        proof = replace(
            proof,
            consumed_facts=tuple(fact for fact in slice_.facts if fact in facts),
            repeats=tuple(sorted({*proof.repeats, *(origins.get(r, r) for r in other.repeats)})),
        )
    return proof
