"""The actions of a running attempt, and their fusion into atomic blocks.

An attempt runs several steps as one transition: *right movers*, then one step of any kind, then
*left movers*. This is Lipton's reduction, and what a step is depends on what it accessed when it
ran.

- Right mover: a statement on a row whose lock the transaction holds afterwards, in a table with a
  unique constraint.
- Right mover: a read from a snapshot, of the transaction's own write, or of a table that nothing
  writes.
- Right mover: taking a `session` lock, if no step with that name has `on_busy` or another lifetime.
- Right mover: any other step that reads and writes no cell, tests and releases no row lock, emits
  no event and is no first access under serialization.
- Left mover: releasing such a `session` lock.
- Left mover: the commit of a transaction that has no write or effect and cannot fail, if the slice
  has no append and no abandonment.

A start, a return, a failure, a crash, an error, a lost connection, a snapshot, a resend, a prefix
read, a commit that writes, and a step that changes what a monitor remembers are never right movers.
Race freedom has no left movers, because its monitor checks an attempt when it releases a lock.

Some checks observe where an attempt stands, so a block always starts at these steps:

- a step that can wait for a lock, if the slice can deadlock;
- a statement that can miss a row that another transaction has just committed;
- in a baseline, a step at which the attempt can pause.

Argument: take any execution, and move each right mover later, up to the next step of its attempt.
It gives the same result there, because what it read is constant or protected by its lock. The steps
that it passes give the same results too, because others observe these locks only by waiting, and
they now wait less. Moving a left mover earlier also only frees a lock. No monitor sees either kind.

- If a crash follows right movers, drop them: the crash undoes all that they did. So a crash is
  offered only before a block.
- If a crash comes in place of a left mover, add that step before it: the crash would free the same
  locks.
- Right movers at the end of an execution affect no violation. Their findings are recorded when a
  block runs them, even if the block then waits.

The result is an execution of whole blocks with the same violation. Every enabled block of every
state is expanded, so there is no cycle condition, and the reduction composes with subsumption. A
block ends early after too many choices, which is always allowed. Once faults have stopped, one
attempt runs at a time and nothing observes it, so in a relaxed search it is a single block.

In a composed slice, an attempt also starts with its first block. That needs an operation without a
poll, a count of its own, an order, a retry window or a shared member, in which a running input and
a settled one are redelivered alike. Nothing then observes an attempt that has taken no step, so its
start can move later.

An attempt also ends with its last block. But a later acknowledgement settles a redelivery that has
started in between, even if that fails, so such a start must stay possible:

- If starts are not fused, it can move before the last block, unless the member is full there.
- If they are, only a final state observes the difference. The operation is then one of
  `Environment.late_acknowledgers`, whose input can stay settled during a later redelivery.

A send that only adds inputs moves earlier too: a call of an operation, or a publish to a topic
without a count or an order. The repeat of a key that is stored permanently, and the receipt of a
callee's reply, are right movers. Such a slice uses neither input symmetry, dead values nor
relaxation. Its count of faults is one more budget for subsumption, and each independent component
gets all of it.
"""

from typing import assert_never

from retrycheck.search.kernel.accessors import (
    get_acting_input,
    get_operation,
    has_alternatives,
    has_atomic_starts,
    has_pooled_inputs,
    has_relaxed_deliveries,
    is_called,
    is_continued_baseline,
    is_exact,
    is_fused,
    is_poller,
    is_relaxed,
    uses_reduction,
)
from retrycheck.search.kernel.cells import CellKind, find_cell
from retrycheck.search.kernel.continuations.arrivals import update_consumer_inputs
from retrycheck.search.kernel.continuations.lineage import (
    has_returned,
    has_shared_target,
    mark_acting_input,
    record_returned_input,
)
from retrycheck.search.kernel.continuations.pooled_inputs import needs_token
from retrycheck.search.kernel.enums import ACTION_WORD_COUNT, ActionKind, Delivery, Presence, Status
from retrycheck.search.kernel.machine import Machine, StepMark
from retrycheck.search.kernel.points import Point, PointKind, ReplyKind
from retrycheck.search.kernel.races.monitor import has_open_skip, judge_skips, record_race_step
from retrycheck.search.kernel.reductions.eager_calls import (
    can_send_eagerly,
    has_redundant_faults,
    is_eager_call,
    is_lock_free,
)
from retrycheck.search.kernel.tables import NONE, Monitor, Reduction, get_list
from retrycheck.search.kernel.terms import FALSE, NULL, Tag, make_number, make_value
from retrycheck.search.kernel.transitions.attempts import (
    clear_transaction,
    create_attempt,
    holds_any_lock,
)
from retrycheck.search.kernel.transitions.callees import end_request, make_reply, stop_waiting
from retrycheck.search.kernel.transitions.calls import is_replayed, send_call
from retrycheck.search.kernel.transitions.commits import commit_transaction, take_snapshot
from retrycheck.search.kernel.transitions.counts import judge_counters
from retrycheck.search.kernel.transitions.expressions import (
    evaluate_condition,
    evaluate_name,
    evaluate_node,
    evaluate_tuple,
)
from retrycheck.search.kernel.transitions.histories import record_abandonment
from retrycheck.search.kernel.transitions.locks import (
    acquire_lock,
    count_locks,
    find_session_lock,
    lose_connection,
    release_all_locks,
    release_lock,
)
from retrycheck.search.kernel.transitions.messages import run_publish
from retrycheck.search.kernel.transitions.monitors import (
    record_decision,
    record_return,
    record_uncertain_timeout,
    select_monitor,
)
from retrycheck.search.kernel.transitions.prefix_reads import run_prefix_read
from retrycheck.search.kernel.transitions.private_values import load_acting_attempt
from retrycheck.search.kernel.transitions.replies import receive_reply
from retrycheck.search.kernel.transitions.results import has_guessed_register
from retrycheck.search.kernel.transitions.serialization import end_transaction
from retrycheck.search.kernel.transitions.statements import run_statement
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    choose_alternative_action,
    forget_start,
    has_spent_faults,
    have_faults_stopped,
    is_running,
    mark_step,
    peek_cell,
    read_number,
    read_summary,
    record_action,
    record_indexed_action,
    restart_failure_counts,
    set_status,
    settle_input,
    write_cell,
)
from retrycheck.search.kernel.values import has_null_key, resolve_name
from retrycheck.search.native.primitives import compiled

# A block ends once its path has made this many choices, which bounds the paths of one actor.
_MAX_BLOCK_CHOICES = 7
# It may make this many if it takes the first alternative of the others, which is no fault.
_MAX_PLAIN_CHOICES = 48


@compiled
def _run_local_point(machine: Machine, point: Point) -> int:
    machine.transition.row = NULL
    if point.kind == PointKind.BRANCH:
        is_taken = evaluate_condition(machine, point.expression)
        record_race_step(machine, point, is_taken)
        if machine.model.is_composed and is_running(machine):
            mark_step(machine, point.step, StepMark.IS_TRUE if is_taken else StepMark.IS_FALSE)
        return point.next_point if is_taken else point.other_point
    value = evaluate_node(machine, point.expression)
    if point.target != NONE and is_running(machine):
        machine.actor.registers[point.target] = value
    if point.is_let:
        record_race_step(machine, point, False)
    return point.next_point


@compiled
def advance_attempt(machine: Machine, point_index: int) -> None:
    """Run the silent points from `point_index` on, and stop before one that fails."""
    while machine.model.points[point_index].is_silent:
        next_point = _run_local_point(machine, machine.model.points[point_index])
        if not is_running(machine):
            machine.transition.status = Status.RUNNING
            break
        point_index = next_point
    machine.actor.point = point_index


@compiled
def _count_failure(machine: Machine) -> None:
    if have_faults_stopped(machine):
        cell_index = get_acting_input(machine).delivery_cell
        flags = read_number(machine, cell_index) + Delivery.ONE_FAILURE
        write_cell(machine, cell_index, make_number(flags))


@compiled
def _acknowledge_input(machine: Machine) -> None:
    """A relaxed search does not remember whether an arisen input has returned before."""
    input_index = machine.actor.input_index
    if have_faults_stopped(machine):
        is_repeat = input_index >= machine.scenario.root_count and (
            choose_alternative(machine, 2) == 1
            if has_relaxed_deliveries(machine, input_index)
            else has_returned(machine, input_index)
        )
        if not is_repeat:
            restart_failure_counts(machine)
    settle_input(machine, 0)
    if is_relaxed(machine) and have_faults_stopped(machine):
        forget_start(machine, input_index)


@compiled
def _return_result(machine: Machine, point: Point) -> None:
    values, input_index = evaluate_tuple(machine, point.values, 0), machine.actor.input_index
    if not is_running(machine):
        return
    record_return(machine, point, values)
    is_open = has_relaxed_deliveries(machine, input_index)
    if is_poller(machine, input_index):
        _count_failure(machine)  # Only its row settles the input of a poller.
    elif has_pooled_inputs(machine):
        machine.transition.leaves_token = needs_token(machine, input_index)
    elif machine.model.has_recovery or not is_open:
        _acknowledge_input(machine)
    if is_called(machine, input_index):
        end_request(machine, make_reply(machine, point, values), True)
    is_read_later = machine.model.has_recovery and input_index >= machine.scenario.root_count
    is_read_later &= machine.model.is_composed or not is_poller(machine, input_index)
    if machine.model.has_consumers and (is_exact(machine) or (is_read_later and not is_open)):
        record_returned_input(machine)
    set_status(machine, Status.ENDED)


@compiled
def _lacks_snapshot(machine: Machine, point: Point) -> bool:
    return point.needs_snapshot and machine.actor.snapshot_tables == NULL


@compiled
def _record_step(machine: Machine, expired_count: int) -> None:
    """Record the current action, whose choice has `expired_count` values of `expired()`."""
    transition, choice = machine.transition, NULL
    if expired_count > 0 and transition.action_kind != ActionKind.IGNORE_KEY:
        bits = (1 << expired_count) - 1 if have_faults_stopped(machine) else transition.expired_bits
        choice = make_value(Tag.INTEGER, bits)
    record_indexed_action(machine, transition.action_kind, choice, transition.action_index)


@compiled
def _run_point(machine: Machine, point: Point) -> int:
    """Take one of the actions of `point`, and return the next point."""
    kind, next_point = point.kind, point.next_point
    if _lacks_snapshot(machine, point) or (
        point.can_take_snapshot
        and machine.actor.snapshot_tables == NULL
        and choose_alternative_action(machine, ActionKind.SNAPSHOT)
    ):
        _record_step(machine, 0)
        take_snapshot(machine, point)
        return machine.actor.point
    match kind:
        case PointKind.SEND:
            return send_call(machine, point)
        case PointKind.REPLY:
            return receive_reply(machine, point)
        case PointKind.ACQUIRE:
            next_point = acquire_lock(machine, point)
            record_race_step(machine, point, False)
        case PointKind.ASSIGN | PointKind.BRANCH:
            next_point = _run_local_point(machine, point)
        case PointKind.READ | PointKind.INSERT | PointKind.UPDATE | PointKind.DELETE:
            run_statement(machine, point)
        case PointKind.AGGREGATE:
            run_prefix_read(machine, point)
        case PointKind.EMIT:
            run_publish(machine, point)
        case PointKind.COMMIT:
            commit_transaction(machine, point.is_serializable)
        case PointKind.RELEASE:
            if machine.model.monitor == Monitor.RACE_FREEDOM:
                judge_skips(machine, point.step)
            release_lock(machine)
        case PointKind.FINISH:
            _return_result(machine, point)
        case PointKind.ABORT:
            set_status(machine, Status.FAILED)
        case _:
            assert_never(kind)
    _record_step(machine, point.expired_count)
    return next_point


@compiled
def _can_lose_connection(machine: Machine, point: Point) -> bool:
    """A loss is offered only if it releases a lock that the attempt would keep beyond `point`."""
    model, attempt, is_baseline = machine.model, machine.actor, machine.scenario.is_baseline
    if not (model.baseline_loses_connections if is_baseline else model.loses_connections):
        return False
    if get_operation(machine, attempt.input_index).is_connected and not is_baseline:
        return False
    if point.uses_connection:
        return (
            point.handler_point != NONE
            and find_session_lock(machine, point.handler_lock_count) != NULL
        )
    lock_count = count_locks(machine.terms, attempt.locks)
    holds_lock = attempt.row_locks != NULL or find_session_lock(machine, lock_count) != NULL
    return point.shows_disconnection and holds_lock


@compiled
def _choose_fault(machine: Machine, point: Point) -> ActionKind:
    """Choose among `step` and the faults of the database that `point` can meet."""
    is_baseline = machine.scenario.is_baseline
    can_disconnect = _can_lose_connection(machine, point)
    if not (point.is_fallible or can_disconnect) or have_faults_stopped(machine):
        return ActionKind.STEP
    if can_disconnect and choose_alternative(machine, 2) == 1:
        return ActionKind.DISCONNECT
    if not point.is_fallible or (is_baseline and machine.model.monitor == Monitor.RECOVERABILITY):
        return ActionKind.STEP
    fault = choose_alternative(machine, 3 if point.is_immediate and not is_baseline else 2)
    if fault == 0:
        return ActionKind.STEP
    return ActionKind.ERROR if fault == 1 else ActionKind.ERROR_AFTER


@compiled
def _catch_error(machine: Machine, point: Point) -> None:
    """Roll back and continue at `on_error`, or fail if there is none."""
    transition, attempt = machine.transition, machine.actor
    transition.status = Status.FAILED if point.handler_point == NONE else Status.RUNNING
    if not is_running(machine):
        return
    outputs = get_list(machine.model, point.outputs)
    for index in range(0, len(outputs), 2):
        attempt.registers[outputs[index]] = NULL
    while count_locks(machine.terms, attempt.locks) > point.handler_lock_count:
        release_lock(machine)
    clear_transaction(attempt)
    end_transaction(machine, NULL)
    attempt.replaced_rows, transition.is_visible = NULL, True
    advance_attempt(machine, point.handler_point)


@compiled
def _finish_step(machine: Machine, point: Point, next_point: int) -> None:
    attempt = machine.actor
    if point.is_decision:
        record_decision(machine)
    attempt.replaced_rows = NULL
    advance_attempt(machine, next_point)
    is_commit = point.is_immediate and point.kind != PointKind.EMIT
    if is_commit and machine.model.points[attempt.point].leads_to_abandonment:
        record_abandonment(machine)


@compiled
def _run_step(machine: Machine) -> None:
    transition, attempt = machine.transition, machine.actor
    point = machine.model.points[attempt.point]
    transition.row, transition.is_visible = NULL, False
    transition.action_index, transition.missed_versions = NONE, NULL
    transition.expired_bits = transition.expired_count = 0
    kind = transition.action_kind = _choose_fault(machine, point)
    is_lost = attempt.is_disconnected and point.uses_connection
    if kind == ActionKind.DISCONNECT:
        _record_step(machine, 0)
        lose_connection(machine)
    elif (
        point.unexposed_registers != 0
        and has_guessed_register(machine, point)
        and not is_replayed(machine, point)
    ):
        set_status(machine, Status.DISABLED)
    elif kind == ActionKind.ERROR or is_lost:
        has_choice = kind == ActionKind.STEP and not _lacks_snapshot(machine, point)
        _record_step(machine, point.expired_count if has_choice else 0)
        set_status(machine, Status.DISABLED if kind == ActionKind.ERROR_AFTER else Status.RAISED)
        attempt.is_disconnected &= kind == ActionKind.ERROR  # After that error it reconnects.
    else:
        next_point = _run_point(machine, point)
        judge_counters(machine)
        if kind == ActionKind.ERROR_AFTER and is_running(machine):
            set_status(machine, Status.RAISED)
            if point.handler_point != NONE:
                record_uncertain_timeout(machine)
        if is_running(machine):
            _finish_step(machine, point, next_point)
    if transition.status == Status.RAISED:
        _catch_error(machine, point)
    update_consumer_inputs(machine, attempt.input_index)


@compiled
def _is_left_mover(machine: Machine) -> bool:
    """Return whether the next step only releases locks that others observe by waiting alone."""
    attempt, point = machine.actor, machine.model.points[machine.actor.point]
    if machine.model.monitor == Monitor.RACE_FREEDOM:
        return False  # It judges skips, and the steps after it publish accesses.
    if point.kind == PointKind.COMMIT:
        can_fail = point.is_serializable or point.is_fallible or attempt.is_disconnected
        is_empty = attempt.writes == NULL and attempt.effects == NULL
        return is_empty and not (can_fail or machine.model.has_appends or machine.model.can_abandon)
    return point.kind == PointKind.RELEASE and point.is_mover


@compiled
def _is_observed_waiting(machine: Machine) -> bool:
    """Return whether it matters that the attempt stands at its point, so a block starts there."""
    point = machine.model.points[machine.actor.point]
    can_deadlock = machine.model.can_deadlock and not machine.scenario.is_baseline
    can_pause = point.is_pause_point and machine.scenario.is_baseline
    return (
        can_pause
        or (point.can_wait and can_deadlock)
        or (point.can_miss and has_alternatives(machine))
    )


@compiled
def _only_adds_inputs(machine: Machine, point: Point) -> bool:
    """Return whether a send of a composed search enables steps of others, and changes none."""
    model, step = machine.model, machine.model.steps[point.step]
    if point.kind == PointKind.SEND:
        return model.calls[point.target].callee != NONE
    for index in range(len(model.operations)):
        operation = model.operations[index]
        if operation.consumed_topic == step.target and operation.ordering != NONE:
            return False
    return model.is_composed and not step.has_counted_topic


@compiled
def _reads_constant_row(machine: Machine, point: Point) -> bool:
    """Return whether the read finds a row that cannot change, and nothing observes its time."""
    model, attempt = machine.model, machine.actor
    if not point.reads_permanent_rows or point.is_fallible or model.is_composed:
        return False
    if (
        model.monitor in (Monitor.SERIALIZATION, Monitor.ORDERING)
        or (model.monitor == Monitor.RACE_FREEDOM and not attempt.is_unmonitored)
        or model.has_denied_work
        or holds_any_lock(machine.terms, attempt.locks)
    ):
        return False
    row_name = evaluate_name(machine, CellKind.ROW, point.target, point.key)
    if not is_running(machine):
        machine.transition.status = Status.RUNNING
        return False
    if has_null_key(machine, row_name):
        return False
    cell_index = find_cell(machine.dictionary, resolve_name(machine, row_name, True))
    return peek_cell(machine, cell_index) != NULL


@compiled
def _can_acknowledge_late(machine: Machine) -> bool:
    """Return whether a redelivery may have to start between the last block and the return."""
    attempt, operation = machine.actor, get_operation(machine, machine.actor.input_index)
    if not (machine.model.is_composed and operation.can_redeliver_running) or operation.can_fuse:
        return False
    if is_called(machine, attempt.input_index) or is_poller(machine, attempt.input_index):
        return False
    if operation.member_limit == NONE or (operation.member_limit == 1 and not attempt.is_stale):
        return False
    presence = read_summary(machine, get_acting_input(machine).summary_cell)
    return not presence & Presence.HAS_ROOM and not has_spent_faults(machine)


@compiled
def _is_eager(machine: Machine) -> bool:
    """Return whether a fused attempt loses nothing by taking its next step or crashing now."""
    model, attempt = machine.model, machine.actor
    point = model.points[attempt.point]
    if has_pooled_inputs(machine):
        return False  # A member costs less than the crash that could take the place of its step.
    if model.has_observable_locks and holds_any_lock(machine.terms, attempt.locks):
        return False
    if is_continued_baseline(machine):
        return point.kind in (PointKind.REPLY, PointKind.RELEASE, PointKind.FINISH, PointKind.ABORT)
    if not (is_fused(machine) or model.is_composed):
        return False
    if point.kind == PointKind.REPLY:
        return model.monitor != Monitor.SERIALIZATION and attempt.awaited_input == NONE
    if point.kind in (PointKind.EMIT, PointKind.SEND):
        return _only_adds_inputs(machine, point) or can_send_eagerly(machine, point)
    if point.kind == PointKind.READ:
        return _reads_constant_row(machine, point)
    if point.kind == PointKind.COMMIT:
        is_monitored = model.monitor == Monitor.RACE_FREEDOM and not attempt.is_unmonitored
        is_empty = attempt.writes == NULL and attempt.effects == NULL and attempt.named_rows == NULL
        return is_empty and not (is_monitored and attempt.visits != NULL)
    if point.kind == PointKind.FINISH and _can_acknowledge_late(machine):
        return False
    if point.kind in (PointKind.FINISH, PointKind.RELEASE):
        return not has_open_skip(machine) and not (point.is_rejected and model.has_compensations)
    return point.kind == PointKind.ABORT


@compiled
def _needs_crash(machine: Machine) -> bool:
    """Return whether a crash before an eager step can lead further than one after it."""
    model, point = machine.model, machine.model.points[machine.actor.point]
    if point.kind == PointKind.REPLY and has_redundant_faults(machine, model.calls[point.target]):
        return False
    is_recorded = point.kind == PointKind.REPLY or point.is_rejected or model.can_abandon
    is_needed = not is_relaxed(machine) or (model.has_recovery and is_recorded)
    is_needed = (is_needed or point.kind == PointKind.SEND) and not machine.scenario.is_baseline
    is_free = point.kind == PointKind.REPLY and point.reply_kind == ReplyKind.LOST
    return (
        is_needed
        and not have_faults_stopped(machine)
        and (is_free or not has_spent_faults(machine))
    )


@compiled
def _is_unnoticed(machine: Machine) -> bool:
    """Return whether the actor runs, and no other actor can tell that it has taken a step."""
    transition = machine.transition
    is_clean = transition.awaits_effect and machine.actor.row_locks == NULL
    return is_clean and is_running(machine) and not transition.is_violation


@compiled
def _can_choose(machine: Machine) -> bool:
    transition = machine.transition
    for index in range(_MAX_BLOCK_CHOICES, transition.choice_index):
        if transition.choices.words[2 * index] != 0:
            return False
    return transition.choice_index < _MAX_PLAIN_CHOICES


@compiled
def _runs_alone(machine: Machine) -> bool:
    """Return whether the actor has started in this block, and nothing else can act before its end.

    A block ends when an input arises, since `Scenario.inputs` describes the state before it.
    """
    scenario = machine.scenario
    return (
        is_relaxed(machine)
        and not machine.model.is_composed
        and have_faults_stopped(machine)
        and machine.transition.actions.words[0] <= ActionKind.REDELIVER
        and peek_cell(machine, scenario.arisen_cell) == scenario.bound_arisen
        and _can_choose(machine)
    )


@compiled
def _run_block(machine: Machine) -> bool:
    """Run right movers, then one step of any kind, then left movers.

    Return whether the attempt crashes after them.
    """
    transition = machine.transition
    # Such a call can follow the selection of a poller, which is then the step of any kind.
    is_visible = is_eager_call(machine, machine.model.points[machine.actor.point])
    _run_step(machine)
    transition.is_visible |= is_visible
    while transition.is_atomic and _is_unnoticed(machine):
        if not _can_choose(machine):
            return False
        _run_step(machine)
    while is_running(machine) and not transition.is_violation and not _is_observed_waiting(machine):
        if transition.is_excluded:
            return False
        is_open = not transition.is_visible and _can_choose(machine)
        if not (is_open or _is_left_mover(machine) or _runs_alone(machine)):
            if not _is_eager(machine):
                return False
            if _needs_crash(machine) and choose_alternative(machine, 2) == 1:
                return True
        _run_step(machine)
        transition.is_visible = transition.is_visible or not is_open
    return False


@compiled
def _restrict_baseline(machine: Machine) -> None:
    """For idempotency, note a fault, and exclude an early poller that meets its parent."""
    if machine.model.monitor != Monitor.IDEMPOTENCY:
        return
    actions = machine.transition.actions
    for index in range(0, actions.count, ACTION_WORD_COUNT):
        kind = actions.words[index]
        if ActionKind.CRASH <= kind <= ActionKind.LAG and kind != ActionKind.EXPIRE:
            mark_acting_input(machine, CellKind.FAULTED_INPUTS)
    if has_shared_target(machine):
        machine.transition.status = Status.DISABLED


@compiled
def _can_violate(machine: Machine) -> bool:
    """Return whether a later step of the actor can violate race freedom or serialization."""
    attempt = machine.actor
    return is_running(machine) and (
        machine.model.points[attempt.point].kind not in (PointKind.FINISH, PointKind.ABORT)
        or attempt.conflicting_step != NULL
        or attempt.missed_steps != NULL
    )


@compiled
def _prevents_atomic_starts(machine: Machine) -> bool:
    """Return whether the monitored actor rests with a lock that no witness was tested with."""
    attempt = machine.actor
    return (
        has_atomic_starts(machine)
        and machine.model.monitor == Monitor.RACE_FREEDOM
        and is_running(machine)
        and (attempt.row_locks != NULL or holds_any_lock(machine.terms, attempt.locks))
    )


@compiled
def continue_attempt(machine: Machine) -> None:
    """Take one path through the actions of the actor."""
    attempt, transition = machine.actor, machine.transition
    can_become_stale = get_acting_input(machine).can_become_stale and not attempt.is_stale
    fault_count = 2 if can_become_stale and not machine.scenario.is_baseline else 1
    fault = 0 if have_faults_stopped(machine) else choose_alternative(machine, 1 + fault_count)
    is_crash, can_stand_still = fault == 1, is_continued_baseline(machine) and is_lock_free(machine)
    if fault == 2:
        record_action(machine, ActionKind.STALE, NULL)
        attempt.is_stale = True
    elif fault == 0 and uses_reduction(machine, Reduction.ATOMIC_BLOCKS):
        is_crash = _run_block(machine)
    elif fault == 0:
        _run_step(machine)
    if is_crash:
        record_action(machine, ActionKind.CRASH, NULL)
        set_status(machine, Status.ENDED)
        stop_waiting(machine)
    transition.has_attempt = is_running(machine)
    attempt.is_witness = attempt.is_witness and _is_unnoticed(machine)
    if is_called(machine, attempt.input_index):
        if is_crash or transition.status == Status.FAILED:
            end_request(machine, FALSE, False)
            if has_pooled_inputs(machine) and have_faults_stopped(machine):
                transition.leaves_token = needs_token(machine, attempt.input_index)
    elif transition.status == Status.FAILED:
        _count_failure(machine)
        if has_pooled_inputs(machine) and not is_poller(machine, attempt.input_index):
            transition.is_violation |= have_faults_stopped(machine)  # It may be stuck.
    if can_stand_still and not is_running(machine) and transition.writes.count == 0:
        transition.status = Status.DISABLED
    elif machine.model.has_consumers and machine.scenario.is_baseline:
        _restrict_baseline(machine)
    if not is_running(machine):
        release_all_locks(machine, is_crash)
    if transition.leaves_token:
        create_attempt(machine, attempt, attempt.input_index)
        attempt.is_token = transition.has_attempt = True
    is_monitored_attempt = machine.model.monitors_one_attempt and not (
        is_exact(machine) or attempt.is_unmonitored
    )
    if is_monitored_attempt and not transition.is_violation and not _can_violate(machine):
        transition.status = Status.DISABLED
    if is_monitored_attempt and _prevents_atomic_starts(machine):
        transition.is_violation = True


@compiled
def run_attempt(machine: Machine, attempt_code: int) -> None:
    load_acting_attempt(machine, attempt_code)
    select_monitor(machine)
    machine.transition.awaits_effect = machine.actor.is_witness
    continue_attempt(machine)


@compiled
def run_atomic_start(machine: Machine, input_index: int) -> None:
    """Run an attempt that has been delivered but has taken no step, in place of a witness."""
    create_attempt(machine, machine.actor, input_index)
    select_monitor(machine)
    machine.actor.is_unmonitored = machine.model.monitors_one_attempt
    advance_attempt(machine, machine.actor.point)
    machine.transition.is_atomic = machine.transition.awaits_effect = True
    continue_attempt(machine)
