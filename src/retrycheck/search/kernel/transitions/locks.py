"""Named locks, each the pair of the name of its cell and its lifetime, and lost connections."""

from retrycheck.search.kernel.accessors import has_alternatives, is_continued_baseline, is_relaxed
from retrycheck.search.kernel.cells import CellKind, find_cell
from retrycheck.search.kernel.enums import ActionKind, EventKind, Status
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.points import Lifetime, Point
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.kernel.terms import (
    NULL,
    TermStore,
    add_member,
    find_entry,
    get_element,
    get_elements,
    get_payload,
    make_number,
    make_pair,
    remove_member,
)
from retrycheck.search.kernel.transitions.attempts import clear_transaction
from retrycheck.search.kernel.transitions.events import remove_lock
from retrycheck.search.kernel.transitions.expressions import evaluate_name
from retrycheck.search.kernel.transitions.serialization import end_transaction
from retrycheck.search.kernel.transitions.transition import (
    choose_alternative,
    choose_alternative_action,
    emit_event,
    have_faults_stopped,
    is_running,
    read_cell,
    read_number,
    set_status,
    wait_for_holder,
    write_cell,
)
from retrycheck.search.kernel.values import has_null_key, is_null_key, resolve_name
from retrycheck.search.native.primitives import compiled


@compiled
def _find_held_lock(machine: Machine, point: Point, name: int) -> int:
    """Return the lock of that name that a running or crashed attempt holds, or `NULL`."""
    held_lifetime = read_number(machine, find_cell(machine.dictionary, name)) - 1
    if held_lifetime != NONE:
        return make_pair(machine.terms, name, make_number(held_lifetime))
    if point.is_mover:
        return NULL  # Every lock of this name ends with its session.
    return find_entry(machine.terms, read_cell(machine, machine.scenario.orphans_cell), name)


@compiled
def _get_lifetime(machine: Machine, lock: int) -> int:
    return get_payload(get_element(machine.terms, lock, 1))


@compiled
def _expire_lock(machine: Machine, lock: int) -> None:
    store, orphans_cell = machine.terms, machine.scenario.orphans_cell
    write_cell(machine, orphans_cell, remove_member(store, read_cell(machine, orphans_cell), lock))
    machine.actor.locks = remove_lock(store, machine.actor.locks, lock)
    emit_event(machine, EventKind.EXPIRY, lock)


@compiled
def _handle_held_lock(machine: Machine, point: Point, held_lock: int) -> bool:
    """Choose between `step` and `expire`. Return whether the attempt continues at `on_busy`."""
    name = get_element(machine.terms, held_lock, 0)
    is_lease = _get_lifetime(machine, held_lock) == Lifetime.TTL
    if not has_alternatives(machine) and has_null_key(machine, name):
        set_status(machine, Status.DISABLED)
    elif is_lease and not have_faults_stopped(machine) and choose_alternative(machine, 2) == 1:
        machine.transition.action_kind = ActionKind.EXPIRE
        _expire_lock(machine, held_lock)
    elif point.other_point != NONE:
        return True
    elif have_faults_stopped(machine):
        set_status(machine, Status.FAILED)
    elif is_lease:
        set_status(machine, Status.DISABLED)
    else:
        wait_for_holder(machine, name)
    return False


@compiled
def acquire_lock(machine: Machine, point: Point) -> int:
    """Set the kind of the action, and return the next point."""
    store, attempt = machine.terms, machine.actor
    name = evaluate_name(machine, CellKind.LOCK, point.target, point.key)
    if not is_running(machine):
        return NONE
    is_skipped = point.is_plain_lease and (is_relaxed(machine) or is_continued_baseline(machine))
    if (
        is_skipped
        or is_null_key(machine, name)
        or (
            has_null_key(machine, name)
            and choose_alternative_action(machine, ActionKind.IGNORE_KEY)
        )
    ):
        attempt.locks = make_pair(store, attempt.locks, NULL)
        return point.next_point
    name = resolve_name(machine, name, True)
    held_lock = _find_held_lock(machine, point, name)
    if held_lock != NULL and _handle_held_lock(machine, point, held_lock):
        return point.other_point
    if is_running(machine):
        write_cell(machine, find_cell(machine.dictionary, name), make_number(point.lifetime + 1))
        lock = make_pair(store, name, make_number(point.lifetime))
        attempt.locks = make_pair(store, attempt.locks, lock)
        machine.transition.is_visible = not point.is_mover
    return point.next_point


@compiled
def release_lock(machine: Machine) -> int:
    """Release the innermost lock and return it. If it has expired, its new holder keeps it."""
    store, attempt = machine.terms, machine.actor
    lock = get_element(store, attempt.locks, 1)
    attempt.locks = get_element(store, attempt.locks, 0)
    machine.transition.is_visible = True
    if lock != NULL:
        write_cell(machine, find_cell(machine.dictionary, get_element(store, lock, 0)), NULL)
    return lock


@compiled
def release_all_locks(machine: Machine, is_crash: bool) -> None:
    """After a crash, the locks that outlive a session become orphans."""
    orphans_cell = machine.scenario.orphans_cell
    while machine.actor.locks != NULL:
        lock = release_lock(machine)
        if is_crash and lock != NULL and _get_lifetime(machine, lock) != Lifetime.SESSION:
            orphans = add_member(machine.terms, read_cell(machine, orphans_cell), lock)
            write_cell(machine, orphans_cell, orphans)


@compiled
def count_locks(store: TermStore, locks: int) -> int:
    return 0 if locks == NULL else 1 + count_locks(store, get_element(store, locks, 0))


@compiled
def find_session_lock(machine: Machine, lock_count: int) -> int:
    """Return a `session` lock that the actor holds among its outer `lock_count`, or `NULL`."""
    store, locks = machine.terms, machine.actor.locks
    while locks != NULL:
        lock = get_element(store, locks, 1)
        is_session = lock != NULL and _get_lifetime(machine, lock) == Lifetime.SESSION
        if is_session and count_locks(store, locks) <= lock_count:
            return lock
        locks = get_element(store, locks, 0)
    return NULL


@compiled
def lose_connection(machine: Machine) -> None:
    """Release the `session` locks of the actor, and roll its transaction back."""
    store, attempt = machine.terms, machine.actor
    lock_count = count_locks(store, attempt.locks)
    while find_session_lock(machine, lock_count) != NULL:
        lock = find_session_lock(machine, lock_count)
        write_cell(machine, find_cell(machine.dictionary, get_element(store, lock, 0)), NULL)
        attempt.locks = remove_lock(store, attempt.locks, lock)
    clear_transaction(attempt)
    end_transaction(machine, NULL)
    attempt.is_disconnected = machine.transition.is_visible = True


@compiled
def expire_orphans(machine: Machine) -> None:
    orphans = read_cell(machine, machine.scenario.orphans_cell)
    locks = get_elements(machine.terms, orphans)
    for index in range(len(locks)):
        if _get_lifetime(machine, locks[index]) == Lifetime.TTL:
            orphans = remove_member(machine.terms, orphans, locks[index])
    write_cell(machine, machine.scenario.orphans_cell, orphans)
