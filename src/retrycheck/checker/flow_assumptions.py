"""Refuses the proof of a flow whose `assume` discards all that it would have to check."""

from msgspec.structs import replace

from retrycheck.checker.layers import LayeredSearch
from retrycheck.model.declarations import FieldType, Operation, Table
from retrycheck.model.expressions import Binary, Constant, RowColumn
from retrycheck.model.steps import (
    Call,
    Publish,
    Step,
    Write,
    get_step_target,
    iter_steps,
    map_steps,
)
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.slices import Slice

# No model can name a counter so.
_WITNESS_COUNTER = "counts of one step"


def check_flow_assumptions(slice_: Slice, search: LayeredSearch) -> LocalResult | None:
    """Search for a violation of conditions that any counted step, or any final state, violates."""
    composition = slice_.composition
    assert composition is not None
    counters = slice_.tables[composition.table]

    def has_violation(variant: Slice, table: Table) -> bool:
        tables = variant.tables | {composition.table: table}
        result = search.run_search(replace(variant, tables=tables), "may")
        return result.find_violation() is not None

    if composition.assumed_final_state and not has_violation(
        slice_, replace(counters, final_state=(Constant(False),))
    ):
        reason = "No execution within the bounds ends in a state that meets `assume.final_state`."
        return create_unknown("low_bounds", reason)
    witnessed = replace(
        counters,
        columns=counters.columns | {_WITNESS_COUNTER: FieldType("int")},
        invariant=(Binary("==", RowColumn(_WITNESS_COUNTER), Constant(0)),),
    )
    for operation in list_operations(slice_) if composition.assumed_invariant else ():
        for step in iter_steps(operation.steps):
            is_counted = isinstance(step, Write | Publish | Call) and bool(step.counts)
            if is_counted and not has_violation(_add_witness(slice_, operation, step), witnessed):
                assert isinstance(step, Write | Publish | Call)
                reason = (
                    "No execution within the bounds that meets `assume.invariant` counts the step "
                    f"on {get_step_target(step)} in {operation.name}."
                )
                return create_unknown("low_bounds", reason)
    return None


def _add_witness(slice_: Slice, operation: Operation, counted_step: Step) -> Slice:
    def add_counts(step: Step) -> Step:
        if step.index != counted_step.index or not isinstance(step, Write | Publish | Call):
            return step
        added = (replace(c, counter=_WITNESS_COUNTER, amount=Constant(1)) for c in step.counts)
        return replace(step, counts=(*step.counts, *added))

    edited = replace(operation, steps=map_steps(operation.steps, add_counts))
    first, *peers = (edited if item is operation else item for item in list_operations(slice_))
    return replace(slice_, operation=first, peers=tuple(peers))
