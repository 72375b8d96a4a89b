"""The owners of provider keys, and the collisions between them.

An owner is a triple: the step that stored the key, the class of its input, and the name of the
initial row from which the key was read, or `NULL`.
"""

from retrycheck.search.kernel.accessors import get_operation, get_table, is_poller, pack_fields
from retrycheck.search.kernel.cells import KEY_ELEMENT, CellKind
from retrycheck.search.kernel.continuations.lineage import are_linked
from retrycheck.search.kernel.enums import Status
from retrycheck.search.kernel.initial_rows import create_initial_row
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.tables import NONE, Call, KeyRelation, Monitor, Violation, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    Tag,
    get_element,
    get_elements,
    get_payload,
    make_number,
    make_triple,
    make_value,
)
from retrycheck.search.kernel.transitions.expressions import evaluate_name
from retrycheck.search.kernel.transitions.transition import report_violation, set_status
from retrycheck.search.kernel.values import are_equal, has_null_key, resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def _find_source_row(machine: Machine, call: Call, name: int) -> int:
    if call.source_table == NONE:
        return NULL
    row_name = evaluate_name(machine, CellKind.ROW, call.source_table, call.source_key)
    if has_null_key(machine, row_name):
        return NULL
    row_name = resolve_name(machine, row_name, get_table(machine, row_name).is_written)
    row = create_initial_row(machine, row_name)
    if row == NULL:
        return NULL
    part = get_element(machine.terms, name, KEY_ELEMENT + call.source_position)
    is_initial = are_equal(machine, get_element(machine.terms, row, call.source_column), part)
    return row_name if is_initial else NULL


@compiled
def create_owner(machine: Machine, point: Point, name: int) -> int:
    """Return the owner of the key in `name`, or `NULL` if the search keeps none."""
    call, input_index = machine.model.calls[point.target], machine.actor.input_index
    if not call.has_owner or machine.scenario.is_baseline:
        return NULL
    owner_class = _get_owner_class(machine, input_index)
    source_row = _find_source_row(machine, call, name)
    return make_triple(machine.terms, make_number(point.step), owner_class, source_row)


@compiled
def _find_relation(machine: Machine, call: Call, other_step: int) -> int:
    relations = get_list(machine.model, call.key_relations)
    for index in range(0, len(relations), 2):
        if relations[index] == other_step:
            return relations[index + 1]
    return NONE


@compiled
def _get_owner_class(machine: Machine, input_index: int) -> int:
    owner_key = get_operation(machine, input_index).owner_key
    if owner_key == NONE:
        return make_value(Tag.INPUT, input_index)
    return pack_fields(machine, input_index, get_list(machine.model, owner_key), 0, 1)


@compiled
def _is_linked_owner(machine: Machine, owner_class: int) -> bool:
    """Return whether the acting input is linked to the first input of `owner_class`."""
    scenario = machine.scenario
    for index in range(scenario.input_count * machine.model.has_consumers):
        is_row = index < scenario.root_count and is_poller(machine, index)
        if not is_row and are_equal(machine, _get_owner_class(machine, index), owner_class):
            return are_linked(machine, machine.actor.input_index, index)
    return False


@compiled
def check_key_reuse(
    machine: Machine, point: Point, name: int, owner: int, is_mismatch: bool
) -> None:
    """The call repeats a key that `owner` has stored."""
    store, step = machine.terms, machine.model.steps[point.step]
    if owner == NULL or machine.transition.monitor != Monitor.RECOVERABILITY:
        return
    other = get_elements(store, owner)
    relation = _find_relation(machine, machine.model.calls[point.target], get_payload(other[0]))
    if relation == NONE or not (is_mismatch or step.is_required):
        return
    own = get_elements(store, create_owner(machine, point, name))
    is_other_use = own[0] != other[0] and (
        is_mismatch or relation & KeyRelation.OTHER_ITERATION != 0
    )
    if not is_other_use and (
        are_equal(machine, own[1], other[1])
        or (not is_mismatch and _is_linked_owner(machine, other[1]))
    ):
        return
    if relation & KeyRelation.UNRELATED or (
        relation & KeyRelation.SAME_SOURCE and not are_equal(machine, own[2], other[2])
    ):
        set_status(machine, Status.DISABLED)  # Such keys are assumed to differ.
    else:
        report_violation(machine, Violation.KEY_COLLISION, step.closed_violations)
