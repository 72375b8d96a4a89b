"""Events: the ways in which a step changes the other running attempts."""

from typing import assert_never

from retrycheck.search.kernel.accessors import get_operation, is_in_snapshot, make_fixed_name
from retrycheck.search.kernel.cells import TARGET_ELEMENT
from retrycheck.search.kernel.enums import EventKind
from retrycheck.search.kernel.machine import Attempt, Machine, OverwriteFlag
from retrycheck.search.kernel.races.copies import mark_replaced_keys
from retrycheck.search.kernel.races.visits import apply_commit_event
from retrycheck.search.kernel.stacks import NOT_CACHED, get_cached, set_cached
from retrycheck.search.kernel.tables import get_list
from retrycheck.search.kernel.terms import (
    NULL,
    TAG_BITS,
    Tag,
    TermStore,
    add_member,
    find_entry,
    get_element,
    get_elements,
    get_payload,
    has_member,
    make_number,
    make_pair,
    make_triple,
    put_entry,
    remove_member,
)
from retrycheck.search.kernel.transitions.attempts import encode_attempt, load_attempt
from retrycheck.search.kernel.transitions.serialization import interrupt_attempt
from retrycheck.search.kernel.values import resolve_name
from retrycheck.search.native.primitives import compiled, convert_to_enum

# A version column is always the integer 0, so this is the copy of an earlier version.
_OUTDATED_VERSION = 1 << TAG_BITS | int(Tag.INTEGER)
_COPY_LENGTH = 4


@compiled
def remove_lock(store: TermStore, locks: int, lock: int) -> int:
    """Return `Attempt.locks` with `NULL` in place of `lock`."""
    if locks == NULL:
        return NULL
    innermost = get_element(store, locks, 1)
    outer_locks = remove_lock(store, get_element(store, locks, 0), lock)
    return make_pair(store, outer_locks, NULL if innermost == lock else innermost)


@compiled
def _record_overwrite(machine: Machine, attempt: Attempt, overwrite: int) -> None:
    store, elements = machine.terms, get_elements(machine.terms, overwrite)
    row_name, row, flags = elements[0], elements[1], get_payload(elements[2])
    write = find_entry(store, attempt.writes, row_name)
    is_superseded = (
        flags & OverwriteFlag.SUPERSEDES != 0
        and write != NULL
        and not has_member(store, attempt.newest_appends, row_name)
    )
    if is_in_snapshot(machine, attempt, row_name):
        first = find_entry(store, attempt.overwrites, row_name)
        flags &= ~OverwriteFlag.SUPERSEDES
        if first != NULL:
            row, first_flags = get_element(store, first, 1), get_element(store, first, 2)
            flags = flags & OverwriteFlag.BY_SERIALIZABLE | get_payload(first_flags)
        if is_superseded:
            row, flags = get_element(store, write, 1), flags | OverwriteFlag.IS_APPEND
            flags |= OverwriteFlag.IS_SUPERSEDED
        latest = make_triple(store, row_name, row, make_number(flags))
        attempt.overwrites = put_entry(store, attempt.overwrites, latest)
    if is_superseded:  # The attempt has written a row that is no longer the newest of its key.
        attempt.writes = remove_member(store, attempt.writes, write)
        attempt.appended_rows = remove_member(store, attempt.appended_rows, row_name)


@compiled
def _record_replacement(machine: Machine, attempt: Attempt, row_name: int) -> None:
    store, point = machine.terms, machine.model.points[attempt.point]
    if point.can_miss and point.target == get_payload(get_element(store, row_name, TARGET_ELEMENT)):
        attempt.replaced_rows = add_member(store, attempt.replaced_rows, row_name)


@compiled
def _record_dependencies(machine: Machine, attempt: Attempt, accesses: int) -> None:
    store = machine.terms
    writes = get_elements(store, get_element(store, accesses, 0))
    named = get_elements(store, get_element(store, accesses, 1))
    for write_index in range(len(writes)):
        written = get_element(store, writes[write_index], 0)
        for index in range(len(named) if is_in_snapshot(machine, attempt, written) else 0):
            if is_in_snapshot(machine, attempt, named[index]):
                access = make_pair(store, written, named[index])
                attempt.concurrent_accesses = add_member(store, attempt.concurrent_accesses, access)


@compiled
def _names_row(machine: Machine, attempt: Attempt, table: int, key: int, row_name: int) -> bool:
    if get_payload(get_element(machine.terms, row_name, TARGET_ELEMENT)) != table:
        return False
    own_name = make_fixed_name(machine, attempt.input_index, table, key)
    return resolve_name(machine, own_name, True) == row_name


@compiled
def outdate_copies(machine: Machine, attempt: Attempt, step_index: int, row_name: int) -> None:
    """Mark the attempt's copies of the versions that a step has incremented in one row."""
    columns = get_list(machine.model, machine.model.steps[step_index].version_columns)
    copies = get_list(machine.model, get_operation(machine, attempt.input_index).version_copies)
    for start in range(0, len(copies), _COPY_LENGTH):
        register, table, key = copies[start], copies[start + 1], copies[start + 3]
        if attempt.registers[register] != NULL and _names_row(
            machine, attempt, table, key, row_name
        ):
            for index in range(len(columns)):
                if columns[index] == copies[start + 2]:
                    attempt.registers[register] = _OUTDATED_VERSION


@compiled
def _notify_attempt(machine: Machine, attempt: Attempt, kind: EventKind, subject: int) -> None:
    store = machine.terms
    match kind:
        case EventKind.OVERWRITE:
            _record_overwrite(machine, attempt, subject)
        case EventKind.INCREMENT:
            step_index = get_payload(get_element(store, subject, 0))
            outdate_copies(machine, attempt, step_index, get_element(store, subject, 2))
        case EventKind.EXPIRY:
            attempt.locks = remove_lock(store, attempt.locks, subject)
        case EventKind.EFFECT:
            interrupt_attempt(machine, attempt, get_elements(store, subject))
        case EventKind.APPEND:
            attempt.newest_appends = remove_member(store, attempt.newest_appends, subject)
        case EventKind.REPLACEMENT:
            _record_replacement(machine, attempt, subject)
        case EventKind.DEPENDENCY:
            _record_dependencies(machine, attempt, subject)
        case EventKind.CHANGE:
            apply_commit_event(machine, attempt, get_elements(store, subject))
        case EventKind.COPY:
            mark_replaced_keys(machine, attempt, subject)
        case EventKind.REPLY:
            if attempt.awaited_input == get_payload(get_element(store, subject, 0)):
                attempt.replies = add_member(store, attempt.replies, get_element(store, subject, 1))
        case _:
            assert_never(kind)


@compiled
def apply_event(machine: Machine, event: int, attempt_code: int) -> int:
    """Return the code of an attempt after `event`."""
    result = get_cached(machine.memo.event_results, get_payload(event), attempt_code)
    if result != NOT_CACHED:
        return result
    attempt, store = machine.listener, machine.terms
    load_attempt(machine, attempt, attempt_code)
    kind = convert_to_enum(EventKind, get_payload(get_element(store, event, 0)))
    _notify_attempt(machine, attempt, kind, get_element(store, event, 1))
    result = encode_attempt(machine, attempt)
    set_cached(machine.memo.event_results, get_payload(event), attempt_code, result)
    return result
