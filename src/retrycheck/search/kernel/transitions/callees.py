"""The calls of operations that run in a composed search.

The `CellKind.REPLY` of a callee's input is `NULL` unless its caller waits. It is then `TRUE` until
the attempt ends, `FALSE` if that has failed, or else the pair of a status and a result.
"""

from retrycheck.search.kernel.accessors import get_acting_input, get_operation, has_pooled_inputs
from retrycheck.search.kernel.cells import CellKind
from retrycheck.search.kernel.continuations.arrivals import add_input, get_arisen_operation
from retrycheck.search.kernel.enums import ActionKind, Arisen, Delivery, EventKind, Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.tables import NONE, get_list
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    TermKind,
    add_member,
    get_element,
    get_elements,
    make_number,
    make_pair,
    pop_term,
    push_operand,
)
from retrycheck.search.kernel.transitions.results import bind_members
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    emit_event,
    find_input_cell,
    have_faults_stopped,
    read_cell,
    read_number,
    record_action,
    set_status,
    write_cell,
)
from retrycheck.search.kernel.values import are_equal
from retrycheck.search.native.primitives import compiled


@compiled
def read_reply(machine: Machine, input_index: int) -> int:
    return read_cell(machine, find_input_cell(machine, CellKind.REPLY, input_index))


@compiled
def _write_reply(machine: Machine, input_index: int, reply: int) -> None:
    write_cell(machine, find_input_cell(machine, CellKind.REPLY, input_index), reply)


@compiled
def _find_input(machine: Machine, callee: int, fields: int) -> int:
    """Return the first equal input that has ended and is not awaited, or else a new one."""
    store, scenario, last_index = machine.terms, machine.scenario, NONE
    arisen = get_elements(store, read_cell(machine, scenario.arisen_cell))
    for position in range(len(arisen)):
        if get_arisen_operation(machine, arisen[position]) == callee and are_equal(
            machine, get_element(store, arisen[position], Arisen.FIELDS), fields
        ):
            last_index = scenario.root_count + position
            if has_pooled_inputs(machine):
                return last_index
            flags = read_number(machine, scenario.inputs[last_index].delivery_cell)
            has_ended = flags & (Delivery.IS_SETTLED | Delivery.IS_DROPPED) != 0
            if has_ended and read_reply(machine, last_index) == NULL:
                return last_index
    return add_input(machine, callee, fields, machine.actor.input_index, last_index, NULL)


@compiled
def send_request(machine: Machine, callee: int, values: int) -> None:
    """`values` is the tuple of the sent values, in the order of their names."""
    store, scenario = machine.terms, machine.scenario
    record_action(machine, ActionKind.STEP, NULL)
    sources = get_list(machine.model, machine.model.operations[callee].field_sources)
    for item in range(len(sources)):
        push_operand(store, get_element(store, values, sources[item]))
    fields = pop_term(store, TermKind.TUPLE, len(sources))
    index = _find_input(machine, callee, fields)
    write_cell(machine, scenario.inputs[index].delivery_cell, NULL)
    if not has_pooled_inputs(machine) or have_faults_stopped(machine):
        _write_reply(machine, index, TRUE)
    machine.actor.awaited_input = index


@compiled
def end_request(machine: Machine, reply: int, is_return: bool) -> None:
    """The attempt of a callee ends. Its reply is lost unless the caller still waits.

    A durable callee that fails `IS_DROPPED`, and is retried once faults have stopped.
    """
    if has_pooled_inputs(machine):
        if reply != FALSE or have_faults_stopped(machine):
            subject = make_pair(machine.terms, make_number(machine.actor.input_index), reply)
            emit_event(machine, EventKind.REPLY, subject)
        return
    is_durable = get_operation(machine, machine.actor.input_index).is_durable
    cell_index, has_stopped = get_acting_input(machine).delivery_cell, have_faults_stopped(machine)
    flags = Delivery.IS_STARTED | Delivery.IS_SETTLED
    if is_durable and reply == FALSE and not (is_return and has_stopped):
        failure_count = (read_number(machine, cell_index) // Delivery.ONE_FAILURE + 1) * has_stopped
        flags = Delivery.IS_STARTED | Delivery.IS_DROPPED | failure_count * Delivery.ONE_FAILURE
    write_cell(machine, cell_index, make_number(flags))
    if read_reply(machine, machine.actor.input_index) != NULL:
        _write_reply(machine, machine.actor.input_index, reply)


@compiled
def make_reply(machine: Machine, point: Point, values: int) -> int:
    """Return the reply of the `return` at `point`, which has evaluated the tuple `values`."""
    if point.is_failure:
        return FALSE
    store, numbers, members = machine.terms, get_list(machine.model, point.member_numbers), NULL
    for item in range(len(numbers)):
        member = make_pair(store, make_number(numbers[item]), get_element(store, values, item))
        members = add_member(store, members, member)
    return make_pair(store, point.status, make_pair(store, NULL, members))


@compiled
def stop_waiting(machine: Machine) -> None:
    if machine.actor.awaited_input != NONE:
        _write_reply(machine, machine.actor.awaited_input, NULL)
        machine.actor.awaited_input, machine.actor.replies = NONE, NULL


@compiled
def take_request(machine: Machine) -> None:
    """A callee of a pooled search starts, so no second attempt may start for this send."""
    _write_reply(machine, machine.actor.input_index, NULL)


@compiled
def _choose_reply(machine: Machine) -> int:
    """Return `TRUE` if the actor has to wait."""
    if not has_pooled_inputs(machine):
        return read_reply(machine, machine.actor.awaited_input)
    replies = get_elements(machine.terms, machine.actor.replies)
    return TRUE if len(replies) == 0 else replies[choose_alternative(machine, len(replies))]


@compiled
def receive_callee_reply(machine: Machine, point: Point) -> int:
    """A caller treats the failure or the crash of its callee like a timeout."""
    model, reply = machine.model, _choose_reply(machine)
    stop_waiting(machine)
    if reply == FALSE and point.other_point != NONE:
        return point.other_point
    if reply in (TRUE, FALSE):
        set_status(machine, Status.DISABLED if reply == TRUE else Status.FAILED)
        return NONE
    call, index = model.calls[point.target], 0
    bind_members(machine, model.points[call.send_point], get_element(machine.terms, reply, 1))
    while model.outcomes[call.first_outcome + index].literal != get_element(
        machine.terms, reply, 0
    ):
        index += 1
    machine.transition.is_visible = False  # Only this attempt can take or change the reply.
    return model.points[model.outcomes[call.first_outcome + index].reply_point].next_point
