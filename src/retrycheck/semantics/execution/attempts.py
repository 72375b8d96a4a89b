"""What the actions of a running attempt do."""

from typing import assert_never

from retrycheck.model.steps import Fail, Let, Write
from retrycheck.semantics.execution import (
    actions,
    callees,
    calls,
    commits,
    locks,
    prefix_reads,
    tables,
)
from retrycheck.semantics.execution.attempt_actions import lacks_snapshot
from retrycheck.semantics.execution.evaluation import Evaluator
from retrycheck.semantics.execution.messages import run_publish
from retrycheck.semantics.execution.notes import BranchNote, FailureNote, ReturnNote
from retrycheck.semantics.execution.program import (
    Abort,
    Acquire,
    Aggregate,
    Assign,
    Branch,
    Commit,
    Emit,
    Finish,
    Point,
    Release,
    Reply,
    Send,
    Statement,
    is_silent,
    uses_connection,
)
from retrycheck.semantics.execution.state import CalleeReply, OpenTransaction
from retrycheck.semantics.execution.transition import (
    AttemptFailedError,
    StepDisabledError,
    Transition,
)
from retrycheck.semantics.properties.monitors import Monitor

_UNCAUGHT_CAUSES = ("null_arithmetic", "lock_wait")


def run_attempt(transition: Transition, monitor: Monitor) -> None:
    """Perform the action at the point of the selected attempt."""
    point, kind = transition.program.points[transition.attempt.point], transition.action.kind
    if registers := transition.program.unexposed_registers.get(transition.attempt.point):
        values = {transition.attempt.registers[register] for register in registers} - {None}
        is_guessed = values & calls.collect_started_fields(transition)
        if is_guessed and not calls.is_replayed(transition, monitor, point):
            raise StepDisabledError
    try:
        if kind == actions.ERROR:
            raise AttemptFailedError(FailureNote("error"))
        if transition.attempt.is_disconnected and uses_connection(point):
            if kind != actions.STEP:
                raise StepDisabledError
            raise AttemptFailedError(FailureNote("disconnected"))
        next_point = _run_point(transition, monitor, point)
        if kind == actions.ERROR_AFTER:
            raise AttemptFailedError(FailureNote("error_after"))
    except AttemptFailedError as error:
        if not _catch_error(transition, monitor, point, error.note):
            _fail_attempt(transition, error.note)
        return
    if next_point is None:
        transition.set_slot(transition.slot, None)
        return
    if isinstance(point, Statement | Aggregate | Send | Acquire | Branch):
        monitor.record_decision(transition)
    if transition.attempt.replaced_rows:
        transition.update_attempt(replaced_rows=frozenset())
    advance_attempt(transition, monitor, next_point)
    is_commit = isinstance(point, Commit) or (
        isinstance(point, Statement) and isinstance(point.step, Write) and point.scope is None
    )
    if is_commit and transition.attempt.point in transition.program.abandoning_points:
        monitor.record_abandonment(transition)


def _catch_error(transition: Transition, monitor: Monitor, point: Point, note: FailureNote) -> bool:
    """Run the `on_error` of `point`, if it has one that catches `note`."""
    attempt = transition.attempt
    handler = transition.program.handlers.get(attempt.point)
    if handler is None or note.cause in _UNCAUGHT_CAUSES:
        return False
    transition.notes.append(note._replace(is_caught=True))
    if note.cause == "error_after":
        monitor.record_uncertain_timeout(transition)
    for register, _ in point.outputs if isinstance(point, Statement | Aggregate) else ():
        transition.set_register(register, None)
    transition.update_attempt(
        transaction=OpenTransaction(),
        locks=attempt.locks[: handler.lock_count],
        is_disconnected=attempt.is_disconnected and note.cause != "disconnected",
        replaced_rows=frozenset(),
    )
    monitor.record_rollback(transition)
    advance_attempt(transition, monitor, handler.point)
    return True


def advance_attempt(transition: Transition, monitor: Monitor, point_index: int) -> None:
    """Run the silent points from `point_index` on, and store the attempt in its slot."""
    program = transition.program
    while is_silent(point := program.points[point_index]):
        assert isinstance(point, Assign | Branch)
        try:
            point_index = _run_local_point(transition, monitor, point)
        except AttemptFailedError:
            break
    live = program.live_registers[point_index]
    registers = enumerate(transition.attempt.registers)
    cleared = tuple(value if register in live else None for register, value in registers)
    transition.update_attempt(point=point_index, registers=cleared)
    transition.set_slot(transition.slot, transition.attempt)


def crash_attempt(transition: Transition) -> None:
    locks.orphan_locks(transition)
    callees.stop_waiting(transition)
    if _is_called(transition):
        callees.end_request(transition, callees.ERROR_REPLY)
    transition.set_slot(transition.slot, None)


def _is_called(transition: Transition) -> bool:
    return transition.context.lineage.is_called(transition.attempt.input_index)


def _run_point(transition: Transition, monitor: Monitor, point: Point) -> int | None:
    """Return the next point, or `None` if the attempt has returned."""
    kind = transition.action.kind
    match point:
        case Statement() | Aggregate() | Acquire() if kind == actions.SNAPSHOT or lacks_snapshot(
            transition.attempt, point
        ):
            commits.take_snapshot(transition, point)
            return transition.attempt.point
        case Statement():
            tables.run_statement(transition, monitor, point)
        case Aggregate():
            prefix_reads.run_aggregate(transition, monitor, point)
        case Commit():
            commits.commit_transaction(transition, monitor, point.scope)
        case Finish():
            _return_result(transition, monitor, point)
            return None
        case Emit():
            run_publish(transition, monitor, point)
        case Send():
            return calls.send_call(transition, monitor, point)
        case Reply() if kind == actions.TIMEOUT:
            return calls.handle_timeout(transition, monitor, point)
        case Reply() if kind == actions.RESEND:
            return calls.resend_call(transition, monitor, point)
        case Reply():
            return calls.receive_reply(transition, monitor, point)
        case Acquire():
            return locks.acquire_lock(transition, monitor, point)
        case Release():
            monitor.record_release(transition, point.step)
            return locks.release_lock(transition, point)
        case Abort():
            raise AttemptFailedError(FailureNote("fail"))
        case Assign() | Branch():
            return _run_local_point(transition, monitor, point)
        case _:
            assert_never(point)
    return point.next_point


def _run_local_point(transition: Transition, monitor: Monitor, point: Assign | Branch) -> int:
    evaluator = Evaluator(transition, monitor, point.step)
    if isinstance(point, Branch):
        is_taken = evaluator.evaluate_condition(point.step.condition)
        transition.notes.append(BranchNote(point.step, is_taken))
        transition.mark_reached(point.step, "true" if is_taken else "false")
        monitor.record_step(transition, point.step, is_taken)
        return point.then_point if is_taken else point.else_point
    value = evaluator.evaluate(point.expression)
    if point.register is not None:
        transition.set_register(point.register, value)
    if isinstance(point.step, Let):
        monitor.record_step(transition, point.step)
    return point.next_point


def _return_result(transition: Transition, monitor: Monitor, point: Finish) -> None:
    values = Evaluator(transition, monitor, point.step).evaluate_named(point.step.values)
    transition.notes.append(ReturnNote(point.step, values))
    if point.step.abandoned:
        monitor.record_abandonment(transition)
    monitor.record_return(transition, point.step, values)
    input_index, state, lineage = (
        transition.attempt.input_index,
        transition.state,
        transition.context.lineage,
    )
    if lineage.operations[input_index].poll is not None:
        # Only its row settles the input of a poller.
        _count_failure(transition)
        return
    transition.settle_input(input_index)
    if _is_called(transition):
        index = point.step.index
        is_failure = index >= 0 and isinstance(transition.program.steps[index], Fail)
        reply = CalleeReply(True, point.step.status, values)
        callees.end_request(
            transition, callees.ERROR_REPLY if is_failure else reply, is_return=True
        )
    is_repeat = input_index >= lineage.root_count and input_index in state.history.returned_inputs
    if state.have_faults_stopped and not is_repeat:
        transition.restart_failure_counts()


def _fail_attempt(transition: Transition, note: FailureNote) -> None:
    """Roll the transaction back and release every lock, both of which are part of the attempt."""
    transition.notes.append(note)
    transition.set_slot(transition.slot, None)
    if _is_called(transition):
        callees.end_request(transition, callees.ERROR_REPLY)
    else:
        _count_failure(transition)


def _count_failure(transition: Transition) -> None:
    if transition.state.have_faults_stopped:
        input_index = transition.attempt.input_index
        failure_count = transition.state.deliveries[input_index].failure_count
        transition.update_delivery(input_index, failure_count=failure_count + 1)
