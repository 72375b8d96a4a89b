"""The observations of recoverability, as budgets (docs/reductions.md, "Budget subsumption").

With pollers or continuations, the main search keeps each observation in a cell of its own, and not
in the history. Otherwise each call that can be declined or time out, and then succeed, would double
the states of all later phases.

No step reads an observation, so a state that has fewer can take every action of the other. Each
test for lost work is monotone in them: a total with fewer observations contains fewer complete
totals, has fewer followers and gets fewer fallbacks. So that state has each violation too. A
rejection is no such observation, since it also exempts `required` steps.
"""

from retrycheck.search.kernel.accessors import get_acting_input, get_operation, uses_reduction
from retrycheck.search.kernel.cells import CellKind, find_cell
from retrycheck.search.kernel.machine import Input, Machine
from retrycheck.search.kernel.tables import NONE, REJECTION_ENTRY, Monitor, Reduction
from retrycheck.search.kernel.terms import TRUE, add_member, make_number, make_triple
from retrycheck.search.kernel.transitions.transition import add_entry, read_cell, write_cell
from retrycheck.search.native.primitives import compiled


@compiled
def _has_observation_cells(machine: Machine) -> bool:
    model = machine.model
    is_covered = model.has_consumers and model.monitor == Monitor.RECOVERABILITY
    is_subsumed = uses_reduction(machine, Reduction.SUBSUMPTION)
    return is_covered and is_subsumed and not machine.scenario.is_baseline


@compiled
def _find_observation_cell(machine: Machine, owner: Input, entry: int) -> int:
    dictionary, kind = machine.dictionary, make_number(CellKind.OBSERVATION)
    history_name = dictionary.cells[owner.history_cell].name
    cell_index = find_cell(
        dictionary, make_triple(machine.terms, kind, history_name, make_number(entry))
    )
    dictionary.cells[cell_index].is_budget = True
    return cell_index


@compiled
def record_observation(machine: Machine, entry: int) -> None:
    owner = get_acting_input(machine)
    is_copied = owner.can_be_copy and entry != REJECTION_ENTRY
    if not (machine.transition.monitor == Monitor.RECOVERABILITY or is_copied) or entry == NONE:
        return
    if entry != REJECTION_ENTRY and _has_observation_cells(machine):
        write_cell(machine, _find_observation_cell(machine, owner, entry), TRUE)
    else:
        add_entry(machine, owner, entry)


@compiled
def read_history(machine: Machine, input_index: int) -> int:
    """Return the set of the entries of an input, with its observations."""
    model, owner = machine.model, machine.scenario.inputs[input_index]
    history, operation = read_cell(machine, owner.history_cell), get_operation(machine, input_index)
    if _has_observation_cells(machine):
        for entry in range(operation.first_entry, operation.stop_entry):
            if (
                model.entries[entry].label >= model.work_label_count
                and read_cell(machine, _find_observation_cell(machine, owner, entry)) == TRUE
            ):
                history = add_member(machine.terms, history, make_number(entry))
    return history
