"""The calls of operations that run in a composed slice.

A send gives the callee an input that has one attempt. `Delivery.reply` is set while the caller
waits for it, and the end of that attempt fills it.
"""

from retrycheck.model.plain_forms import is_durable
from retrycheck.semantics.continuations.lineage import ArisenInput
from retrycheck.semantics.execution.notes import CallNote, FailureNote, ReplyNote
from retrycheck.semantics.execution.program import Reply, Send
from retrycheck.semantics.execution.state import CalleeReply, Delivery, State
from retrycheck.semantics.execution.transition import (
    AttemptFailedError,
    StepDisabledError,
    Transition,
)
from retrycheck.semantics.execution.values import NamedData

PENDING_REPLY = CalleeReply(False)
ERROR_REPLY = CalleeReply(True)


def send_request(transition: Transition, point: Send, values: NamedData) -> None:
    """An equal input that has ended and is not awaited is used again, so free retries end."""
    state, target = transition.state, point.step.target
    root_count, bounds = transition.context.lineage.root_count, transition.context.slice.bounds
    transition.notes.append(CallNote(point.step, (), values, "sent"))
    unused_indexes = (
        index
        for index, item in enumerate(state.arisen, root_count)
        if (item.operation, item.fields) == (target, values)
        if state.deliveries[index].is_settled or state.deliveries[index].is_dropped
        if state.deliveries[index].reply is None
    )
    index = next(unused_indexes, len(state.deliveries))
    if index == len(state.deliveries):
        budgets = (0, 0) if state.have_faults_stopped else (bounds.retries, bounds.redeliveries)
        transition.update_state(
            arisen=(*state.arisen, ArisenInput(target, values, transition.attempt.input_index)),
            deliveries=(*state.deliveries, Delivery(*budgets)),
        )
    transition.update_delivery(
        index,
        is_started=False,
        is_settled=False,
        is_dropped=False,
        reply=PENDING_REPLY,
        failure_count=0,
    )
    transition.update_attempt(awaited_input=index)


def end_request(transition: Transition, reply: CalleeReply, is_return: bool = False) -> None:
    """The attempt of a callee ends. Its reply is lost unless the caller still waits.

    A durable callee that fails `is_dropped`, and is retried like any input once faults have
    stopped. A resend stands for an earlier resumption, which could run beside ever more requests.
    """
    index = transition.attempt.input_index
    is_awaited = transition.state.deliveries[index].reply is not None
    operation = transition.context.lineage.operations[index]
    has_stopped, delivery = transition.state.have_faults_stopped, transition.state.deliveries[index]
    is_resumed = (
        reply == ERROR_REPLY
        and not (is_return and has_stopped)
        and is_durable(operation, transition.context.slice.tables)
    )
    transition.update_delivery(
        index,
        is_settled=not is_resumed,
        is_dropped=is_resumed,
        reply=reply if is_awaited else None,
        failure_count=(delivery.failure_count + 1) * (is_resumed and has_stopped),
    )


def stop_waiting(transition: Transition) -> CalleeReply | None:
    """Return the reply as it stands, if the attempt waits for a callee."""
    if (index := transition.attempt.awaited_input) is None:
        return None
    reply = transition.state.deliveries[index].reply
    transition.update_delivery(index, reply=None)
    transition.update_attempt(awaited_input=None)
    return reply


def has_callee_failed(state: State, awaited_input: int | None) -> bool:
    return awaited_input is not None and state.deliveries[awaited_input].reply == ERROR_REPLY


def receive_callee_reply(transition: Transition, point: Reply) -> int:
    """A caller treats the failure or the crash of its callee like a timeout."""
    reply, points = stop_waiting(transition), transition.program.points
    if reply is None or not reply.has_ended:
        raise StepDisabledError
    if reply.status is None and point.timeout_point is None:
        raise AttemptFailedError(FailureNote("callee"))
    transition.notes.append(ReplyNote(point.step, reply.status, reply.values))
    if reply.status is None:
        assert point.timeout_point is not None
        return point.timeout_point
    send = points[point.send_point]
    assert isinstance(send, Send)
    for register, member in send.members:
        transition.set_register(register, dict(reply.values).get(member))
    answer = points[send.answered_points[reply.status]]
    assert isinstance(answer, Reply) and answer.next_point is not None
    return answer.next_point
