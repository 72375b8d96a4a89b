"""Split a scenario into components whose inputs cannot affect each other.

Inputs of one class or one message, and inputs that a subscription orders, form a *component*. An
input that arises belongs to the component in which it arose. Race freedom and invariants have no
classes.

The kernel first searches each component alone, with its own baseline, and records which rows,
messages, stored calls, locks and identities it accesses and changes. A write that affects other
attempts counts as a change even if its row keeps its value, and so does a row lock if the slice can
deadlock. A commit also changes the shortest prefix of its row that a read uses, and each read under
that prefix accesses it. If no component changes a cell that another accesses, and none has a
violation or is skipped, the scenario is done, and its record is the sum of theirs. Otherwise the
components that conflict are joined and searched again. A counter that all inputs increment is dead,
so it ties nothing.

A component is checked more strictly than a scenario:

- Idempotency: it also fails if its total exceeds its baseline before any second attempt, because
  another component could start the comparison.
- Recoverability: it also fails if any of its work is in no complete total that it contains, it
  would lose work had some input been dropped, or any of its inputs fails twice after faults stop.
- Invariants: it also fails if any of its inputs fails twice after faults stop, because an input of
  another component could wait for it.

Argument: by induction on an execution of the whole scenario, the steps of one component read only
what they would read alone. Slots, members, row locks and the order of a topic merely make steps
wait, and a component waits for no input outside it. So the execution projects to an execution of
each component. Conversely, a component can run while the others never start, so the findings are
equal.

Ordering, serialization, result replay and repeated work concern one class. The baseline of the
whole scenario can run the components one after another, so it has every sum of their totals; a
total that is explained in each component is then explained in the sum. If an input never completes,
some input has failed twice since the last return, and so also since the last return in its own
component.
"""

from retrycheck.search.kernel.cells import Cell, CellKind
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.kernel.terms import get_element, get_payload, has_generated
from retrycheck.search.kernel.words import has_bit
from retrycheck.search.native.primitives import compiled

# The kinds of cells through which the attempts of one class can change what those of another do.
_SHARED_KINDS = sum(
    1 << kind
    for kind in (
        CellKind.ROW,
        CellKind.MESSAGE,
        CellKind.APPLICATION,
        CellKind.LOCK,
        CellKind.IDENTITY,
        CellKind.RETURNED,
    )
)


@compiled
def find_component(machine: Machine, remaining_inputs: int) -> int:
    """Return the first of `remaining_inputs`, with all that a class or an order ties to it."""
    scenario, component = machine.scenario, remaining_inputs & -remaining_inputs
    for _ in range(scenario.input_count):
        for later in range(scenario.input_count):
            current = scenario.inputs[later]
            group = 1 << later | current.earlier_inputs | machine.valuation.groups[later]
            class_index = max(current.class_index, current.shared_class)
            if class_index != NONE and machine.model.compares_classes:
                group |= 1 << class_index
            if group & component:
                component |= group
    return component


@compiled
def _ties_inputs(machine: Machine, cell: Cell) -> bool:
    """Components number their arisen inputs alike, so equal generated names are other cells.

    A generated value can reach another component only through a cell that ties the two.
    """
    kind = get_payload(get_element(machine.terms, cell.name, 0))
    is_private = not machine.model.is_composed and has_generated(machine.terms, cell.name)
    return cell.changing_inputs != 0 and has_bit(_SHARED_KINDS, kind) and not is_private


@compiled
def has_conflict(machine: Machine, component: int) -> bool:
    """Return whether a cell is changed on one side of the component and accessed on the other."""
    dictionary = machine.dictionary
    for cell_index in range(dictionary.cell_count):
        cell = dictionary.cells[cell_index]
        is_shared = cell.accessing_inputs & component and cell.accessing_inputs & ~component
        if is_shared and _ties_inputs(machine, cell):
            return True
    return False


@compiled
def _join_inputs(machine: Machine, inputs: int) -> None:
    groups, members = machine.valuation.groups, inputs
    for index in range(machine.scenario.input_count):
        if has_bit(inputs, index):
            members |= groups[index]
    for index in range(machine.scenario.input_count):
        if has_bit(members, index):
            groups[index] = members


@compiled
def group_inputs(machine: Machine) -> bool:
    """Join the components that have a conflict. Return whether several groups remain."""
    all_inputs = remaining_inputs = (1 << machine.scenario.input_count) - 1
    while remaining_inputs != 0:
        component = find_component(machine, remaining_inputs)
        _join_inputs(machine, component)
        remaining_inputs &= ~component
    for cell_index in range(machine.dictionary.cell_count):
        cell = machine.dictionary.cells[cell_index]
        if _ties_inputs(machine, cell):
            _join_inputs(machine, cell.accessing_inputs)
    return machine.valuation.groups[0] != all_inputs
