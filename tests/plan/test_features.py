"""A construct or fact that a layer does not list makes it step aside."""

from typing import Literal

from msgspec.structs import replace

from retrycheck.analysis.footprints import compute_footprint
from retrycheck.checker.local import check_by_rule
from retrycheck.model.steps import Fail
from retrycheck.premises.checks import Check, Layers, SharedSlice
from retrycheck.premises.slicing import build_requirement_slice
from retrycheck.schema.facts import Fact
from retrycheck.slices.facts import add_facts
from retrycheck.slices.features import collect_features
from retrycheck.slices.results import CheckTask
from tests.support.models import load_corpus_model
from tests.support.runs import check_task


class Throttle(Fail, frozen=True, tag="throttle"):
    mode: Literal["soft", "hard"] = "soft"
    seconds: int | None = None


def build_proven_slice():
    model = load_corpus_model("inbox_same_transaction").model
    return build_requirement_slice(model, "ledger.post/idempotency")


def append_step(slice_, step):
    operation = slice_.operation
    return replace(slice_, operation=replace(operation, steps=(*operation.steps, step)))


def test_a_new_class_member_or_value_is_a_new_feature():
    slice_ = build_proven_slice()
    extended = append_step(slice_, Throttle(99, "busy", mode="hard", seconds=0))
    new_features = collect_features(extended) - collect_features(slice_)
    assert new_features == {"Throttle", "Throttle.mode=hard", "Throttle.seconds"}


def test_the_verdict_is_unknown_if_no_layer_has_a_feature():
    slice_ = build_proven_slice()
    assert check_task(CheckTask(slice_, True, True)).verdict == "proven"
    result = check_task(CheckTask(append_step(slice_, Throttle(99, "busy")), True, True))
    assert (result.verdict, result.cause) == ("unknown", "unsupported_feature")
    assert "Throttle" in result.reason


def test_a_cached_proof_does_not_carry_over_to_a_fact_that_may_add_executions():
    slice_ = build_proven_slice()
    proof = check_by_rule(CheckTask(slice_, True, True))
    footprints = {o.name: compute_footprint(o) for o in (slice_.operation, *slice_.peers)}

    def is_accepted_with(path, value):
        shared = SharedSlice(add_facts(slice_, [Fact(path, value)]), footprints, "")
        return Check(shared, slice_.goal, Layers()).accepts_result(b"other facts", proof)

    assert is_accepted_with(("services", "ledger", "lock_wait"), "bounded")
    assert not is_accepted_with(("operations", "ledger.post", "retry_limit"), 3)
