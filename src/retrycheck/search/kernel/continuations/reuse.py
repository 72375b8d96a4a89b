"""Give a new period of a row the position of an earlier one, in a relaxed search of `invariants`.

There each period is an input of its own, with new budgets, until the poller's capacity is spent. So
a row that is claimed and requeued makes ever longer tuples of inputs, which no state has in common.

A continuation is not monitored there, and has no history. Once a later period has begun and no
attempt of it runs, nothing starts it again, and no step reads its cells. So an equal new input can
have its position, with the cells of a new input. A budget counts how often that has happened, so
the capacity admits the same executions. A cell names the latest input, which a peer can reopen.
Otherwise only an order and a retry window relate inputs by position or parent, and exclude this.

Attempts of the earlier period may still run, if they can neither spend the budget of the new one
nor prevent its starts. Then a row has one input for each poller, and a past phase leaves no trace.
"""

from retrycheck.search.kernel.accessors import (
    get_operation,
    has_relaxed_deliveries,
    is_pooled,
    is_relaxed,
)
from retrycheck.search.kernel.cells import CellKind, encode_value, find_cell, find_cell_of
from retrycheck.search.kernel.enums import Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import NONE, Monitor, get_list
from retrycheck.search.kernel.terms import NULL, make_number, make_triple
from retrycheck.search.kernel.transitions.transition import (
    has_running_attempt,
    have_faults_stopped,
    read_number,
    spend_budgets,
    write_cell,
)
from retrycheck.search.kernel.values import are_equal
from retrycheck.search.native.primitives import compiled


@compiled
def _can_reuse_inputs(machine: Machine, operation_index: int) -> bool:
    model, operation = machine.model, machine.model.operations[operation_index]
    return (
        is_relaxed(machine)
        and not is_pooled(machine)  # The slots do not show which attempts run.
        and model.monitor == Monitor.INVARIANTS
        and len(model.retentions) == 0
        and not model.has_late_calls
        and operation.polled_table != NONE
        and len(get_list(model, operation.identity))
        == model.tables[operation.polled_table].key_length
        and operation.class_key == NONE
        and operation.ordering == NONE
        and operation.waiting == NONE
    )


@compiled
def _find_reuse_cell(machine: Machine, operation_index: int) -> int:
    return find_cell_of(machine.dictionary, CellKind.REUSES, make_number(operation_index))


@compiled
def _find_latest_cell(machine: Machine, operation_index: int, row_name: int) -> int:
    kind = make_number(CellKind.LATEST_INPUT)
    name = make_triple(machine.terms, kind, make_number(operation_index), row_name)
    return find_cell(machine.dictionary, name)


@compiled
def find_latest_input(
    machine: Machine, operation_index: int, row_name: int, last_index: int
) -> int:
    """Return the input of the latest period of a row. `last_index` has the last position."""
    if not _can_reuse_inputs(machine, operation_index):
        return last_index
    index = read_number(machine, _find_latest_cell(machine, operation_index, row_name))
    return last_index if index == 0 else index


@compiled
def count_reuses(machine: Machine, operation_index: int) -> int:
    if not _can_reuse_inputs(machine, operation_index):
        return 0
    return read_number(machine, _find_reuse_cell(machine, operation_index))


@compiled
def _spend_capacity(machine: Machine, operation_index: int) -> None:
    """The code of a budget is its amount, so all amounts are encoded in order."""
    scenario, cell_index = machine.scenario, _find_reuse_cell(machine, operation_index)
    capacity = machine.model.operations[operation_index].capacity
    machine.dictionary.cells[cell_index].is_budget = True
    for amount in range(1, capacity + 1):
        encode_value(machine.dictionary, cell_index, make_number(amount))
    input_count = reuse_count = count_reuses(machine, operation_index)
    for index in range(scenario.root_count, scenario.input_count):
        input_count += scenario.inputs[index].operation == operation_index
    if input_count >= capacity:
        machine.transition.status = Status.DISABLED
    else:
        write_cell(machine, cell_index, make_number(reuse_count + 1))


@compiled
def _ignores_earlier_attempts(machine: Machine, input_index: int) -> bool:
    """Only a resend spends a budget, and a start beside any attempts must pass as a redelivery."""
    model, operation = machine.model, get_operation(machine, input_index)
    for index in range(len(model.calls)):
        if model.calls[index].can_resend:
            return False
    return (
        has_relaxed_deliveries(machine, input_index)
        and (operation.can_redeliver_running or operation.can_redeliver_settled)
        and model.redelivery_limit >= max(1, model.concurrency - 1)
        and not have_faults_stopped(machine)
    )


@compiled
def _is_free(machine: Machine, input_index: int) -> bool:
    return _ignores_earlier_attempts(machine, input_index) or not (
        input_index == machine.actor.input_index or has_running_attempt(machine, input_index)
    )


@compiled
def _is_last_input(machine: Machine, input_index: int) -> bool:
    """Return whether no input of the same poller and row has a later position."""
    inputs = machine.scenario.inputs
    for index in range(input_index + 1, machine.scenario.input_count):
        is_same_row = inputs[index].rows == inputs[input_index].rows
        if is_same_row and inputs[index].operation == inputs[input_index].operation:
            return False
    return True


@compiled
def reuse_input(machine: Machine, operation_index: int, row_name: int, fields: int) -> bool:
    """Return whether an earlier input has become the new continuation, which has `fields`."""
    scenario = machine.scenario
    if not _can_reuse_inputs(machine, operation_index):
        return False
    latest_cell = _find_latest_cell(machine, operation_index, row_name)
    write_cell(machine, latest_cell, NULL)
    for index in range(scenario.root_count, scenario.input_count):
        earlier = scenario.inputs[index]
        if (
            earlier.operation == operation_index
            and earlier.parent != NONE
            and are_equal(machine, earlier.fields, fields)
            and _is_free(machine, index)
        ):
            _spend_capacity(machine, operation_index)
            if not _is_last_input(machine, index):
                write_cell(machine, latest_cell, make_number(index))
            for cell_index in (earlier.delivery_cell, earlier.retry_cell, earlier.redelivery_cell):
                write_cell(machine, cell_index, NULL)
            if have_faults_stopped(machine):
                spend_budgets(machine, earlier)
            return True
    return False
