"""Refuses the proof of a flow whose `assume` discards every final state."""

from retrycheck.checker.count_witnesses import create_witness_slice
from retrycheck.checker.layers import LayeredSearch
from retrycheck.model.expressions import Constant
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice


def check_flow_assumptions(slice_: Slice, search: LayeredSearch) -> LocalResult | None:
    """`needed_lists.py` requires that `assume.invariant` admits each count."""
    assert slice_.composition is not None
    if not slice_.composition.assumed_final_state:
        return None
    variant = create_witness_slice(slice_, (), Constant(True), is_final=True)
    if search.run_search(variant, "may").find_violation() is not None:
        return None
    reason = "No execution within the bounds ends in a state that meets `assume.final_state`."
    return create_unknown("low_bounds", reason)
