"""An extension of the language gets no proof from a rule whose argument does not cover it."""

import pytest
from msgspec.structs import replace

from retrycheck.model.expressions import Constant
from retrycheck.model.steps import If
from retrycheck.rules.catalog import RULE_EXPLANATIONS
from retrycheck.rules.features import RULE_FEATURES
from retrycheck.rules.prove import apply_rules
from retrycheck.rules.writers import can_expire
from retrycheck.schema.facts import Fact
from retrycheck.slices.results import RuleProof
from tests.rules.cases import (
    CHECK_THEN_INSERT,
    INCREMENT,
    build_case_slice,
    wrap_in_inbox,
    wrap_in_lock,
    wrap_in_transaction,
)
from tests.support.rule_oracle import find_proof_error, is_violated

IDEMPOTENT = {"idempotency": True}


class RepeatedBlock(If, frozen=True, tag="repeated_block"):
    """A block that runs twice. Code that does not know it takes it for an `If`."""


def replace_steps(slice_, steps):
    return replace(slice_, operation=replace(slice_.operation, steps=steps))


def assert_uncovered(slice_, feature):
    miss = apply_rules(slice_)
    assert not isinstance(miss, RuleProof)
    assert f"does not cover {feature}" in miss.reason


def test_second_lock_lifetime_that_expires_is_no_mutex():
    slice_ = build_case_slice(IDEMPOTENT, wrap_in_lock(wrap_in_transaction(CHECK_THEN_INSERT)))
    (lock,) = slice_.operation.steps
    assert isinstance(apply_rules(slice_), RuleProof)
    assert is_violated(replace_steps(slice_, (replace(lock, lifetime="ttl"),)))
    extended = replace_steps(slice_, (replace(lock, lifetime="renewable"),))
    assert_uncovered(extended, "Lock.lifetime=renewable")
    with pytest.raises(AssertionError):
        can_expire("renewable")


def test_block_that_runs_twice_is_not_proven_as_one_that_runs_once():
    slice_ = build_case_slice(IDEMPOTENT, wrap_in_inbox(INCREMENT))
    (transaction,) = slice_.operation.steps
    insert, branch = transaction.steps
    assert isinstance(apply_rules(slice_), RuleProof)
    block = RepeatedBlock(branch.index, Constant(True), branch.then_steps)
    extended = replace_steps(slice_, (replace(transaction, steps=(insert, block)),))
    assert_uncovered(extended, "RepeatedBlock")


def test_new_value_of_fact_is_not_covered():
    slice_ = build_case_slice(IDEMPOTENT, wrap_in_inbox(INCREMENT))
    fact = Fact(("services", "shop", "connection_loss"), "reconnects")
    assert_uncovered(replace(slice_, facts=(fact,)), "connection_loss=reconnects")


def test_each_rule_lists_its_features():
    # `no-work` is a case of the rules for idempotency and ordering.
    assert RULE_FEATURES.keys() == RULE_EXPLANATIONS.keys() - {"no-work"}


def test_subscriber_that_can_run_before_the_commit_is_covered_only_as_a_peer():
    steps = wrap_in_inbox(
        f"{INCREMENT}, {{publish: inputs, values: {{id: input.id, key: input.key}}}}"
    )
    reset = "{update: totals, key: input.key, set: {total: 0}}"
    slice_ = build_case_slice({"recoverability": "resumable"}, steps, reset)
    assert slice_.continuations == ("shop.peer",)
    assert_uncovered(slice_, "Slice.continuations")
    slice_ = build_case_slice({"race_freedom": True}, steps, reset)
    assert find_proof_error(slice_, apply_rules(slice_)) == (None, True)
