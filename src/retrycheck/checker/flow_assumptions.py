"""Refuses the proof of a flow whose `assume` discards what it would have to check.

`needed_lists.py` requires that `assume.invariant` admits each count.
"""

from retrycheck.checker.count_witnesses import create_witness_slice
from retrycheck.checker.coverage import is_exhaustive
from retrycheck.checker.layers import LayeredSearch
from retrycheck.checker.verdicts import describe_early_end
from retrycheck.model.expressions import Binary, Constant, Unary, join_conditions
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice, edit_composition

_NO_FINAL_STATE = create_unknown(
    "low_bounds", "No execution within the bounds ends in a state that meets `assume.final_state`."
)
_DISCARDED_VIOLATION = create_unknown(
    "unconfirmed",
    "A step can break its `invariant`, and only `assume.invariant` discards that very step. An "
    "`assume` describes inputs from outside the model: count those on the operation that receives "
    "them, and guard the step.",
)


def check_flow_assumptions(slice_: Slice, search: LayeredSearch) -> LocalResult | None:
    composition = slice_.composition
    assert composition is not None
    if composition.assumed_final_state:
        variant = create_witness_slice(slice_, (), Constant(True), is_final=True)
        if search.run_search(variant, "may").find_violation() is None:
            return _NO_FINAL_STATE
    if not (
        composition.assumed_invariant and (invariant := slice_.tables[composition.table].invariant)
    ):
        return None
    is_broken = Unary("not", join_conditions(invariant))
    assumed = Binary("or", is_broken, join_conditions(composition.assumed_invariant))
    result = search.run_search(edit_composition(slice_, assumed_invariant=(assumed,)), "may")
    if result.find_violation() is not None:
        return _DISCARDED_VIOLATION
    return None if is_exhaustive(result) else describe_early_end(result)
