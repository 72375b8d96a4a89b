"""The reply to a call, and the faults that take its place."""

from retrycheck.search.kernel.accessors import get_acting_input, has_alternatives, is_pooled
from retrycheck.search.kernel.enums import ActionKind, Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point, ReplyKind
from retrycheck.search.kernel.tables import NONE, Call, Mismatch
from retrycheck.search.kernel.terms import NULL, make_number
from retrycheck.search.kernel.transitions.callees import receive_callee_reply, stop_waiting
from retrycheck.search.kernel.transitions.calls import allows_call_faults
from retrycheck.search.kernel.transitions.monitors import record_uncertain_timeout
from retrycheck.search.kernel.transitions.observations import record_observation
from retrycheck.search.kernel.transitions.serialization import record_effect
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    get_retry_limit,
    read_number,
    record_action,
    set_status,
    write_cell,
)
from retrycheck.search.native.primitives import compiled


@compiled
def _handle_timeout(machine: Machine, point: Point, call: Call) -> int:
    record_action(machine, ActionKind.TIMEOUT, NULL)
    stop_waiting(machine)
    if point.other_point == NONE:
        set_status(machine, Status.FAILED)
        return NONE
    record_observation(machine, call.timeout_entry)
    if point.reply_kind != ReplyKind.LOST:
        record_uncertain_timeout(machine)
    return point.other_point


@compiled
def _resend_call(machine: Machine, point: Point, call: Call) -> int:
    record_action(machine, ActionKind.RESEND, NULL)
    stop_waiting(machine)
    cell_index = get_acting_input(machine).retry_cell
    spent_count = read_number(machine, cell_index)
    if spent_count == get_retry_limit(machine):
        set_status(machine, Status.DISABLED)
    if not (machine.model.is_composed or is_pooled(machine)):
        write_cell(machine, cell_index, make_number(spent_count + 1))
    if point.reply_kind != ReplyKind.LOST:
        record_uncertain_timeout(machine)
    return call.send_point


@compiled
def receive_reply(machine: Machine, point: Point) -> int:
    """Choose among `step`, `timeout` and `resend`, and return the next point."""
    call, kind = machine.model.calls[point.target], point.reply_kind
    is_lost, fault_count = kind == ReplyKind.LOST, 0
    if kind != ReplyKind.TRANSIENT and allows_call_faults(machine, call, is_lost):
        fault_count = 2 if call.can_resend and not machine.scenario.is_baseline else 1
    # A lost call has no `step`, and it was lost only because it meets call faults.
    fault = is_lost + choose_alternative(machine, 1 + fault_count - is_lost)
    if fault == 1:
        return _handle_timeout(machine, point, call)
    if fault == 2:
        return _resend_call(machine, point, call)
    record_action(machine, ActionKind.STEP, NULL)
    if kind == ReplyKind.AWAITED:
        return receive_callee_reply(machine, point)
    step = machine.model.steps[point.step]
    if not step.is_bookkeeping and not call.is_read_only:
        record_effect(machine, step)
    if kind == ReplyKind.REFUSED:
        is_known = call.on_mismatch == Mismatch.FAIL or has_alternatives(machine)
        set_status(machine, Status.FAILED if is_known else Status.DISABLED)
    record_observation(machine, point.entry)
    return point.next_point
