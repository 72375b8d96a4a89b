"""Eager calls: an attempt sends a *private* call at once after its previous step.

A call is private if no step looks it up, compensates it or shares its key, and its target keeps the
first application for good or none at all (`lowering/private_calls.py`). In the fused and the
relaxed search, an attempt without locks never pauses before one. It can crash there instead. So an
attempt that its row has left behind stands before a statement, and not at each of its calls.

Argument: take an execution, and move each such call earlier, to the previous step of its attempt.
If the attempt ends there without the call, move its crash, which only frees a slot. The request is
the same, since it depends only on the attempt. The call commutes with every step but a call under
the same key, and it only adds entries to the history of its own input.

- If two calls under one key are of one input and have equal values, either can be the first. It
  then has the outcome that the other had, so both get the same replies, and the input the same
  entries. A late call counts as the first one. Invariants have no histories, so any inputs will do.
- A callee without result replay can give each repeat any outcome. If only one outcome is a success
  and no step reads the result, each order of the replies is possible, and has the same work. Other
  calls of such a callee are not eager.
- Otherwise the key is *contended*. The moved execution is valid up to the first such repeat, so the
  relaxed search reaches it. The leaf then starts again without eager calls.

Recoverability and invariants judge states in which no attempt runs, and those stay as they were.
The total of idempotency only grows, and is the same at the end. The fused search is a subset, so it
needs no argument.
"""

from retrycheck.search.kernel.accessors import is_exact, is_fused, is_relaxed
from retrycheck.search.kernel.enums import Application
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Point, PointKind
from retrycheck.search.kernel.tables import NONE, Call, CallFlag
from retrycheck.search.kernel.terms import NULL, Tag, get_element, get_elements, make_value
from retrycheck.search.kernel.transitions.attempts import holds_any_lock
from retrycheck.search.kernel.values import are_equal, has_null_key
from retrycheck.search.native.primitives import compiled

# A path that has left the first alternative more often ends its block. This keeps the paths of a
# block quadratic in its calls, even if the attempt goes on after each timeout.
_MAX_DEVIATION_COUNT = 1


@compiled
def is_lock_free(machine: Machine) -> bool:
    attempt = machine.actor
    return attempt.row_locks == NULL and not holds_any_lock(machine.terms, attempt.locks)


@compiled
def is_eager_call(machine: Machine, point: Point) -> bool:
    if point.kind != PointKind.SEND or is_exact(machine) or machine.scenario.delays_calls:
        return False
    call = machine.model.calls[point.target]
    is_varying = machine.model.call_flags[point.target] & CallFlag.IS_VARYING != 0
    return call.is_private and (call.has_one_result or not is_varying)


@compiled
def can_send_eagerly(machine: Machine, point: Point) -> bool:
    """Return whether the block of the actor goes on with `point`."""
    transition, deviation_count = machine.transition, 0
    if not (is_eager_call(machine, point) and is_lock_free(machine)):
        return False
    for index in range(transition.choice_index):
        deviation_count += transition.choices.words[2 * index] != 0
    return deviation_count <= _MAX_DEVIATION_COUNT


@compiled
def has_redundant_faults(machine: Machine, call: Call) -> bool:
    """Return whether each fault of a call has the result of a crash before it, or after its reply.

    A relaxed search offers those, so it spares the paths of a long block the others.
    """
    model = machine.model
    send, lost = model.points[call.send_point], model.points[call.lost_point]
    return (
        is_relaxed(machine)
        and is_eager_call(machine, send)
        and lost.other_point == NONE
        and not call.can_resend
        and call.transient_points == 0
        and model.call_flags[send.target] & CallFlag.IS_LATE == 0
        and is_lock_free(machine)
        and is_fused(machine)
        and not (call.has_binding and (call.is_read_only or model.steps[send.step].is_bookkeeping))
    )


@compiled
def get_sender(machine: Machine, point: Point) -> int:
    """Return the input that an application of the call at `point` records, or `NULL`."""
    is_recorded = is_relaxed(machine) and machine.model.has_baseline
    if is_recorded and is_eager_call(machine, point):
        return make_value(Tag.INPUT, machine.actor.input_index)
    return NULL


@compiled
def check_repeat(machine: Machine, point: Point, request: int, application: int) -> None:
    """End the search if the order of this repeat and of the first call may matter."""
    if not (is_relaxed(machine) and is_eager_call(machine, point)):
        return
    store, call = machine.terms, machine.model.calls[point.target]
    stored = get_elements(store, application)
    if (
        stored[Application.SENDER] != get_sender(machine, point)
        or not are_equal(machine, stored[Application.VALUES], get_element(store, request, 1))
        or (not call.calls_operation and has_null_key(machine, get_element(store, request, 0)))
    ):
        machine.scenario.has_contended_key = machine.transition.is_violation = True
