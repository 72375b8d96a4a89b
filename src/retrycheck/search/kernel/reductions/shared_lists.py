"""The leaves that other lists of the same search cover, with `ScenarioSearch.shares_lists`.

A slice with n pollers has n lists of two inputs, and each has the product of the states of two
rows. Two arguments leave a sum. `lowering/shared_lists.py` has their static conditions.

**An idle poller.** An input of a poller only names a row. That lets the poller run there as a peer,
when no followed input has made the row match. If the poller `is_always_continued` and does not
select the initial row, this never happens. The scenario then has the executions of the one in which
the checked poller names that row instead, or else of the checked input alone.

**Two entities.** If two inputs differ in their `entity_fields`, they and their continuations change
no cell that the other side accesses. So they are independent (`independence.py`), and it suffices
that each passes the stricter checks of a component alone. The list of one input runs those for the
checked operation, so a list of two searches only the component of its peer. If that fails, its leaf
searches both. If the checked input fails those checks alone, and has no violation, its list ends
with `Abort.SHARED_LISTS`, and the checker repeats the search without this reduction.
"""

from retrycheck.search.kernel.accessors import get_operation, pack_fields
from retrycheck.search.kernel.initial_rows import create_initial_row
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.reductions.independence import find_component
from retrycheck.search.kernel.tables import CHECKED_OPERATION, NONE, get_list
from retrycheck.search.kernel.terms import NULL, get_element
from retrycheck.search.kernel.transitions.expressions import holds_for_row
from retrycheck.search.kernel.values import are_equal
from retrycheck.search.native.primitives import compiled

# The masks of the inputs of a list of two.
_FIRST_INPUT = 1
SECOND_INPUT = 2


@compiled
def _is_checked_pair(machine: Machine) -> bool:
    scenario = machine.scenario
    is_pair = machine.model.shares_lists and scenario.root_count == 2
    return is_pair and scenario.inputs[0].operation == CHECKED_OPERATION


@compiled
def _has_idle_poller(machine: Machine) -> bool:
    poller = get_operation(machine, 1)
    if not poller.is_always_continued:
        return False
    row_name = get_element(machine.terms, machine.scenario.inputs[1].rows, 0)
    row, condition = create_initial_row(machine, row_name), poller.early_poll_condition
    condition = poller.poll_condition if condition == NONE else condition
    return row == NULL or (
        condition != NONE and not holds_for_row(machine, condition, row_name, row)
    )


@compiled
def _pack_entity(machine: Machine, input_index: int) -> int:
    fields = get_list(machine.model, get_operation(machine, input_index).entity_fields)
    return pack_fields(machine, input_index, fields, 0, 1)


@compiled
def has_two_entities(machine: Machine) -> bool:
    """Return whether only the component `SECOND_INPUT` needs a search."""
    return (
        _is_checked_pair(machine)
        and get_operation(machine, 0).entity_fields != 0
        and get_operation(machine, 1).entity_fields != 0
        and find_component(machine, _FIRST_INPUT) == _FIRST_INPUT
        and not are_equal(machine, _pack_entity(machine, 0), _pack_entity(machine, 1))
    )


@compiled
def is_covered_elsewhere(machine: Machine) -> bool:
    if not _is_checked_pair(machine):
        return False
    if machine.scenario.inputs[1].operation == CHECKED_OPERATION:
        return has_two_entities(machine)
    return _has_idle_poller(machine)


@compiled
def is_shared_component(machine: Machine) -> bool:
    """Return whether other lists rely on this leaf for the checks of a component."""
    is_single = machine.model.shares_lists and machine.scenario.root_count == 1
    return is_single and get_operation(machine, 0).entity_fields != 0
