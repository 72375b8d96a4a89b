"""The inputs of two rows get alternating positions, so the order of their arrivals is no state.

Two sagas that share a cell are searched together. With positions in the order of arrival, each
interleaving of their phases would be another tuple of inputs.

Only the order among the inputs of one row, and that of a parent and its continuation, is observed,
if all consumers are pollers without an order, a class or a retry window. Both orders are kept.
"""

from retrycheck.search.kernel.accessors import uses_reduction
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import NONE, Reduction
from retrycheck.search.kernel.terms import NULL, has_member
from retrycheck.search.native.primitives import compiled
from retrycheck.search.native.records import Vector

LANE_COUNT = 2


@compiled
def can_have_lanes(machine: Machine) -> bool:
    model = machine.model
    if machine.scenario.root_count != LANE_COUNT or model.is_composed or len(model.retentions) > 0:
        return False
    for index in range(len(model.operations)):
        operation = model.operations[index]
        is_ordered = operation.ordering != NONE or operation.waiting != NONE
        is_plain = operation.polled_table != NONE and operation.arisen_key == NONE
        if operation.capacity > 0 and (is_ordered or not is_plain):
            return False
    return uses_reduction(machine, Reduction.SLOT_SYMMETRY)


@compiled
def has_lanes(machine: Machine) -> bool:
    scenario = machine.scenario
    is_joint = can_have_lanes(machine) and not scenario.is_component
    return is_joint and scenario.inputs[0].rows != scenario.inputs[1].rows


@compiled
def choose_lane_position(machine: Machine, entries: Vector, row_name: int, parent: int) -> int:
    """`entries` holds the inputs that have arisen, and `NULL` at each unused position."""
    scenario = machine.scenario
    position = 0 if has_member(machine.terms, scenario.inputs[0].rows, row_name) else 1
    for index in range(position, len(entries), LANE_COUNT):
        if entries[index] != NULL:
            position = index + LANE_COUNT
    while scenario.root_count + position <= parent:
        position += LANE_COUNT
    return position
