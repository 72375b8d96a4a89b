"""Snapshots and commits."""

from retrycheck.search.kernel.accessors import has_alternatives, is_pooled
from retrycheck.search.kernel.enums import ActionKind, EventKind, Status
from retrycheck.search.kernel.machine import Machine, OverwriteFlag
from retrycheck.search.kernel.points import Point
from retrycheck.search.kernel.races.monitor import record_matched_write, record_race_commit
from retrycheck.search.kernel.reductions.pools import count_growing_commit
from retrycheck.search.kernel.tables import Monitor
from retrycheck.search.kernel.terms import (
    FALSE,
    NULL,
    TRUE,
    Tag,
    find_entry,
    get_element,
    get_elements,
    get_payload,
    has_member,
    make_number,
    make_pair,
    make_triple,
    make_value,
    remove_member,
)
from retrycheck.search.kernel.transitions.attempts import clear_transaction
from retrycheck.search.kernel.transitions.counts import apply_increments
from retrycheck.search.kernel.transitions.invariants import judge_changes
from retrycheck.search.kernel.transitions.messages import deliver_message
from retrycheck.search.kernel.transitions.monitors import record_execution, record_work
from retrycheck.search.kernel.transitions.serialization import record_commit_effects
from retrycheck.search.kernel.transitions.stored_rows import set_retainer, store_row
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative_action,
    emit_event,
    have_faults_stopped,
    is_running,
    read_committed_row,
    record_row_conflict,
    set_status,
)
from retrycheck.search.kernel.values import covers_row
from retrycheck.search.native.primitives import compiled


@compiled
def take_snapshot(machine: Machine, point: Point) -> None:
    machine.actor.snapshot_tables = make_number(point.scope_tables)
    machine.transition.is_visible = True


@compiled
def _emit_overwrite_event(machine: Machine, row_name: int, row: int, is_serializable: bool) -> None:
    store, attempt = machine.terms, machine.actor
    is_append = has_member(store, attempt.appended_rows, row_name)
    has_appended = is_append or has_member(store, attempt.newest_appends, row_name)
    flags = is_serializable * OverwriteFlag.BY_SERIALIZABLE | is_append * OverwriteFlag.IS_APPEND
    flags |= (not is_serializable) * OverwriteFlag.IS_FIRST_WEAK
    flags |= (has_appended and row != NULL) * OverwriteFlag.SUPERSEDES
    if machine.model.has_snapshots or flags & OverwriteFlag.SUPERSEDES:
        old_row = read_committed_row(machine, row_name) if machine.model.has_snapshots else NULL
        overwrite = make_triple(store, row_name, old_row, make_number(flags))
        emit_event(machine, EventKind.OVERWRITE, overwrite)
        record_row_conflict(machine, row_name)


@compiled
def _commit_row(machine: Machine, row_name: int, row: int, is_serializable: bool) -> None:
    attempt = machine.actor
    _emit_overwrite_event(machine, row_name, row, is_serializable)
    store_row(machine, row_name, row, make_value(Tag.INPUT, attempt.input_index))
    if row != NULL and has_member(machine.terms, attempt.inserted_rows, row_name):
        set_retainer(machine, row_name, attempt.input_index)
        record_row_conflict(machine, row_name)


@compiled
def _is_named(machine: Machine, names: int, row_name: int) -> bool:
    named = get_elements(machine.terms, names)
    for index in range(len(named)):  # noqa: SIM110
        if covers_row(machine, named[index], row_name):
            return True
    return False


@compiled
def _has_read_conflict(machine: Machine) -> bool:
    store, attempt = machine.terms, machine.actor
    overwrites = get_elements(store, attempt.overwrites)
    for index in range(len(overwrites)):
        overwrite = get_elements(store, overwrites[index])
        is_serializable = get_payload(overwrite[2]) & OverwriteFlag.BY_SERIALIZABLE != 0
        if is_serializable and _is_named(machine, attempt.named_rows, overwrite[0]):
            return True
    return False


@compiled
def _collect_locked_names(machine: Machine) -> int:
    """Return the named rows, but for those that a weaker transaction was the first to overwrite."""
    store, names = machine.terms, machine.actor.named_rows
    named, overwrites = get_elements(store, names), get_elements(store, machine.actor.overwrites)
    for index in range(len(overwrites)):
        overwrite = get_elements(store, overwrites[index])
        is_weak = get_payload(overwrite[2]) & OverwriteFlag.IS_FIRST_WEAK != 0
        for item in range(len(named) * is_weak):
            if covers_row(machine, named[item], overwrite[0]):
                names = remove_member(store, names, named[item])
    return names


@compiled
def _has_written(machine: Machine, name: int) -> bool:
    """Return whether the actor's transaction has written a row that `name` covers."""
    store, has_written = machine.terms, False
    writes = get_elements(store, machine.actor.writes)
    for index in range(len(writes)):
        has_written = has_written or covers_row(machine, name, get_element(store, writes[index], 0))
    overwrites = get_elements(store, machine.actor.overwrites)
    for index in range(len(overwrites)):
        overwrite = get_elements(store, overwrites[index])
        if get_payload(overwrite[2]) & OverwriteFlag.IS_SUPERSEDED != 0:
            has_written = has_written or covers_row(machine, name, overwrite[0])
    return has_written


@compiled
def _has_mutual_conflict(machine: Machine, names: int) -> bool:
    """Return whether one transaction wrote a row that this one named, and named one it wrote."""
    store, attempt = machine.terms, machine.actor
    accesses = get_elements(store, attempt.concurrent_accesses)
    for index in range(len(accesses)):
        access = get_elements(store, accesses[index])
        if _is_named(machine, names, access[0]) and _has_written(machine, access[1]):
            return True
    return False


@compiled
def _validate_reads(machine: Machine) -> None:
    """A `step` aborts on any read-write conflict, and `commit` on one in both directions."""
    transition, attempt = machine.transition, machine.actor
    transition.is_visible = True  # A later commit could abort this one.
    names = _collect_locked_names(machine)
    if _has_read_conflict(machine) and (
        _has_mutual_conflict(machine, names)
        or not choose_alternative_action(machine, ActionKind.COMMIT)
    ):
        set_status(machine, Status.RAISED)
    elif has_alternatives(machine) and attempt.writes != NULL:
        accesses = make_pair(machine.terms, attempt.writes, names)
        emit_event(machine, EventKind.DEPENDENCY, accesses)


@compiled
def _emit_replacement_events(machine: Machine) -> None:
    """Tell each statement that may be waiting for a locked row that this commit replaces it."""
    store, attempt = machine.terms, machine.actor
    names = get_elements(store, attempt.replacements)
    for index in range(len(names)):
        if get_element(store, find_entry(store, attempt.writes, names[index]), 1) != NULL:
            emit_event(machine, EventKind.REPLACEMENT, names[index])
            record_row_conflict(machine, names[index])


@compiled
def _apply_effect(machine: Machine, effect: int) -> None:
    elements = get_elements(machine.terms, effect)
    step_index = get_payload(elements[0])
    step = machine.model.steps[step_index]
    if elements[1] == NULL:
        emit_event(machine, EventKind.INCREMENT, effect)
        record_row_conflict(machine, elements[2])
    elif step.is_publish:
        increments = NULL if elements[1] == FALSE else elements[1]
        deliver_message(machine, step_index, elements[2], increments)
    elif step.counts != 0:
        apply_increments(machine, elements[2])
    else:
        if elements[1] == TRUE:
            record_work(machine, step_index, 0)
        record_execution(machine, step, False)
        if machine.transition.monitor == Monitor.RACE_FREEDOM:
            record_matched_write(machine, step_index)


@compiled
def commit_transaction(machine: Machine, is_serializable: bool) -> None:
    store, attempt = machine.terms, machine.actor
    if attempt.named_rows != NULL:
        _validate_reads(machine)
        if not is_running(machine):
            return
    if is_pooled(machine) and (machine.model.is_composed or not have_faults_stopped(machine)):
        count_growing_commit(machine)
        if not is_running(machine):
            return
    if attempt.row_locks != NULL:
        machine.transition.is_visible = True  # Releasing a lock is no right mover.
    if machine.transition.monitor == Monitor.SERIALIZATION:
        record_commit_effects(machine)
    elif machine.transition.monitor == Monitor.RACE_FREEDOM:
        record_race_commit(machine)
    elif machine.transition.monitor == Monitor.INVARIANTS and not machine.model.is_composed:
        judge_changes(machine)
    _emit_replacement_events(machine)
    writes, effects = get_elements(store, attempt.writes), get_elements(store, attempt.effects)
    for index in range(len(writes)):
        write = get_elements(store, writes[index])
        _commit_row(machine, write[0], write[1], is_serializable)
    clear_transaction(attempt)
    for index in range(len(effects)):
        _apply_effect(machine, effects[index])
