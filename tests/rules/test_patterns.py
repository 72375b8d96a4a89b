"""Each rule proves its patterns and none of the near misses. The search confirms every case."""

import pytest
from msgspec.structs import replace

from retrycheck.rules.catalog import RULE_EXPLANATIONS
from retrycheck.rules.prove import prove_by_rule
from tests.rules.cases import ADVANCE, build_case_slice
from tests.rules.patterns import NEAR_MISSES, ORDERED, PROVEN, REPEATS
from tests.support.random_proofs import RULE_METHODS, find_proof
from tests.support.rule_oracle import find_proof_error, is_violated


@pytest.mark.parametrize(("expected", "arguments", "options"), PROVEN)
def test_rule_proves_pattern_from_minimal_facts(expected, arguments, options):
    rule, attributes = (expected, set()) if isinstance(expected, str) else expected
    slice_ = build_case_slice(*arguments, **options)
    proof = prove_by_rule(slice_)
    assert proof is not None
    assert (proof.rule, {fact.path[2] for fact in proof.consumed_facts}) == (rule, attributes)
    assert find_proof_error(slice_, proof) == (None, True)
    assert prove_by_rule(replace(slice_, facts=proof.consumed_facts)) == proof
    for fact in proof.consumed_facts:
        remaining = tuple(other for other in proof.consumed_facts if other != fact)
        assert prove_by_rule(replace(slice_, facts=remaining)) is None


@pytest.mark.parametrize(("expected", "arguments", "options"), NEAR_MISSES)
def test_no_rule_proves_near_miss(expected, arguments, options):
    slice_ = build_case_slice(*arguments, **options)
    assert prove_by_rule(slice_) is expected
    assert not any(find_proof(method, slice_) for method in RULE_METHODS)
    assert is_violated(slice_)


def test_no_rule_proves_what_fails_only_beyond_the_bound():
    create = "{insert: positions, key: input.key, values: {version: 0}, on_conflict: ignore}"
    slice_ = build_case_slice(ORDERED, ADVANCE, create, tables={"positions": {"initial": "any"}})
    assert prove_by_rule(slice_) is None
    assert not is_violated(slice_)
    assert is_violated(replace(slice_, bounds=replace(slice_.bounds, inputs=3)))


@pytest.mark.parametrize(("expected", "arguments", "options"), REPEATS)
def test_proof_lists_possible_repeats(expected, arguments, options):
    slice_ = build_case_slice(*arguments, **options)
    proof = prove_by_rule(slice_)
    assert [step.index for step in proof.repeats] == expected
    assert find_proof_error(slice_, proof) == (None, True)


def test_catalog_explains_exactly_the_rules_that_apply():
    slices = [build_case_slice(*case.values[1], **case.values[2]) for case in PROVEN]
    rules = {prove_by_rule(each).rule for each in slices}
    assert rules == RULE_EXPLANATIONS.keys()
