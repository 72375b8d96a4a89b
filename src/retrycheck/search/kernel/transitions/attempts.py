"""The conversion between an unpacked attempt and its code."""

from enum import IntEnum

from retrycheck.search.kernel.accessors import get_operation
from retrycheck.search.kernel.cells import NO_PROFILE, record_new_code
from retrycheck.search.kernel.enums import Precision
from retrycheck.search.kernel.machine import Attempt, Machine
from retrycheck.search.kernel.stacks import push_word
from retrycheck.search.kernel.tables import NONE, get_list
from retrycheck.search.kernel.terms import (
    NULL,
    Tag,
    TermKind,
    TermStore,
    get_element,
    get_elements,
    get_payload,
    get_term,
    has_generated,
    make_number,
    make_value,
    pop_term,
    push_elements,
    push_operand,
)
from retrycheck.search.kernel.words import fill_words
from retrycheck.search.native.primitives import Abort, abort, compiled, get_slice
from retrycheck.search.native.records import Vector


class _Element(IntEnum):
    """The elements of the term of an attempt. Its live registers come last."""

    INPUT = 0
    POINT = 1
    FLAGS = 2
    LOCKS = 3
    WRITES = 4
    ROW_LOCKS = 5
    EFFECTS = 6
    RARE_MEMBERS = 7  # `NULL`, or a tuple of the members that few searches use.
    RACE_STATE = 8  # `NULL`, or a tuple of the members for race freedom.
    REGISTERS = 9


_IS_STALE = 1
_RAN_STATEMENT = 2
_IS_DISCONNECTED = 4
_FOLLOWS_WORK = 8
_HAS_STALE_SKIP = 16
_IS_UNMONITORED = 32
_IS_WITNESS = 64
_HAS_OWN_VALUE = 128
_IS_TOKEN = 256
# The higher bits of the flags hold `awaited_input` plus 1.
_FLAG_COUNT = 9
_MAX_POOLED_VALUE_COUNT = 62


@compiled
def clear_transaction(attempt: Attempt) -> None:
    attempt.writes = attempt.row_locks = attempt.snapshot_tables = NULL
    attempt.overwrites = attempt.named_rows = attempt.effects = NULL
    attempt.concurrent_accesses = attempt.replacements = NULL
    attempt.appended_rows = attempt.newest_appends = attempt.inserted_rows = NULL
    attempt.pending_cell_accesses = attempt.snapshot_changes = NULL


@compiled
def _pop_members(store: TermStore, length: int) -> int:
    """Return the tuple of the last `length` operands, or `NULL` if they all are."""
    for index in range(store.operands.count - length, store.operands.count):
        if store.operands.words[index] != NULL:
            return pop_term(store, TermKind.TUPLE, length)
    store.operands.count -= length
    return NULL


@compiled
def _pack_rare_members(store: TermStore, attempt: Attempt) -> int:
    members = (
        attempt.snapshot_tables,
        attempt.overwrites,
        attempt.named_rows,
        attempt.concurrent_accesses,
        attempt.replacements,
        attempt.appended_rows,
        attempt.newest_appends,
        attempt.replaced_rows,
        attempt.accesses,
        attempt.pending_accesses,
        attempt.written_rows,
        attempt.interruptions,
        attempt.inserted_rows,
        attempt.missing_keys,
        attempt.selection,
        attempt.replies,
    )
    for member in members:
        push_operand(store, member)
    return _pop_members(store, len(members))


@compiled
def _unpack_rare_members(attempt: Attempt, members: Vector) -> None:
    attempt.snapshot_tables, attempt.overwrites = members[0], members[1]
    attempt.named_rows, attempt.concurrent_accesses = members[2], members[3]
    attempt.replacements, attempt.appended_rows = members[4], members[5]
    attempt.newest_appends, attempt.replaced_rows = members[6], members[7]
    attempt.accesses, attempt.pending_accesses = members[8], members[9]
    attempt.written_rows, attempt.interruptions = members[10], members[11]
    attempt.inserted_rows, attempt.missing_keys = members[12], members[13]
    attempt.selection, attempt.replies = members[14], members[15]


@compiled
def _pack_race_state(store: TermStore, attempt: Attempt) -> int:
    members = (
        attempt.visits,
        attempt.pending_cell_accesses,
        attempt.snapshot_changes,
        attempt.assigned_cells,
        attempt.overwritten_cells,
        attempt.stale_targets,
        attempt.missed_steps,
        attempt.conflicting_step,
        attempt.own_keys,
        attempt.replaced_keys,
    )
    for member in members:
        push_operand(store, member)
    return _pop_members(store, len(members))


@compiled
def _unpack_race_state(attempt: Attempt, members: Vector) -> None:
    attempt.visits, attempt.pending_cell_accesses = members[0], members[1]
    attempt.snapshot_changes, attempt.assigned_cells = members[2], members[3]
    attempt.overwritten_cells, attempt.stale_targets = members[4], members[5]
    attempt.missed_steps, attempt.conflicting_step = members[6], members[7]
    attempt.own_keys, attempt.replaced_keys = members[8], members[9]


@compiled
def create_attempt(machine: Machine, attempt: Attempt, input_index: int) -> None:
    operation = get_operation(machine, input_index)
    attempt.input_index, attempt.point = input_index, operation.entry_point
    attempt.awaited_input, attempt.replies = NONE, NULL
    attempt.has_own_value = attempt.is_token = False
    attempt.is_stale = attempt.ran_statement = attempt.is_unmonitored = attempt.is_witness = False
    attempt.is_disconnected = attempt.follows_work = attempt.has_stale_skip = False
    attempt.visits = attempt.assigned_cells = attempt.overwritten_cells = NULL
    attempt.stale_targets = attempt.missed_steps = attempt.conflicting_step = NULL
    attempt.own_keys = attempt.replaced_keys = NULL
    attempt.accesses = attempt.pending_accesses = NULL
    attempt.written_rows = attempt.interruptions = NULL
    attempt.locks = attempt.replaced_rows = attempt.missing_keys = attempt.selection = NULL
    clear_transaction(attempt)
    fill_words(attempt.registers, operation.register_count, NULL)


@compiled
def _get_live_registers(machine: Machine, attempt: Attempt) -> Vector:
    point = machine.model.points[attempt.point]
    registers = point.unmonitored_registers if attempt.is_unmonitored else point.live_registers
    return get_list(machine.model, registers)


@compiled
def load_attempt(machine: Machine, attempt: Attempt, code: int) -> None:
    unpack_attempt(machine, attempt, machine.dictionary.attempts[code].term)


@compiled
def unpack_attempt(machine: Machine, attempt: Attempt, term: int) -> None:
    elements = get_elements(machine.terms, term)
    create_attempt(machine, attempt, get_payload(elements[_Element.INPUT]))
    attempt.point = get_payload(elements[_Element.POINT])
    flags = get_payload(elements[_Element.FLAGS])
    attempt.is_stale = flags & _IS_STALE != 0
    attempt.ran_statement = flags & _RAN_STATEMENT != 0
    attempt.is_disconnected = flags & _IS_DISCONNECTED != 0
    attempt.has_stale_skip = flags & _HAS_STALE_SKIP != 0
    attempt.follows_work = flags & _FOLLOWS_WORK != 0
    attempt.is_unmonitored = flags & _IS_UNMONITORED != 0
    attempt.is_witness = flags & _IS_WITNESS != 0
    attempt.has_own_value = flags & _HAS_OWN_VALUE != 0
    attempt.is_token = flags & _IS_TOKEN != 0
    attempt.awaited_input = (flags >> _FLAG_COUNT) - 1
    attempt.locks = elements[_Element.LOCKS]
    attempt.writes = elements[_Element.WRITES]
    attempt.row_locks = elements[_Element.ROW_LOCKS]
    if elements[_Element.RARE_MEMBERS] != NULL:
        _unpack_rare_members(attempt, get_elements(machine.terms, elements[_Element.RARE_MEMBERS]))
    if elements[_Element.RACE_STATE] != NULL:
        _unpack_race_state(attempt, get_elements(machine.terms, elements[_Element.RACE_STATE]))
    attempt.effects = elements[_Element.EFFECTS]
    live_registers = _get_live_registers(machine, attempt)
    for index in range(len(live_registers)):
        attempt.registers[live_registers[index]] = elements[_Element.REGISTERS + index]


@compiled
def holds_any_lock(store: TermStore, locks: int) -> bool:
    return locks != NULL and (
        get_element(store, locks, 1) != NULL or holds_any_lock(store, get_element(store, locks, 0))
    )


@compiled
def _collect_generated_values(machine: Machine, value: int) -> int:
    """Return the bits of the generated values in `value`, and number those that are new."""
    store, known = machine.terms, machine.dictionary.generated_values
    elements, bits = get_elements(store, value if has_generated(store, value) else NULL), 0
    if len(elements) == 0 or get_term(store, value).kind != TermKind.GENERATED:
        for index in range(len(elements)):
            bits |= _collect_generated_values(machine, elements[index])
        return bits
    length = push_elements(store, value)
    store.operands.words[store.operands.count - 1] = NULL  # The members of a result count as one.
    value = pop_term(store, TermKind.GENERATED, length)
    for index in range(known.count):
        if known.words[index] == value:
            return 1 << index
    if known.count == _MAX_POOLED_VALUE_COUNT:
        abort(Abort.IMPRECISE)
    push_word(known, value)
    return 1 << known.count - 1


@compiled
def _is_poolable(store: TermStore, elements: Vector) -> bool:
    """Return whether no other attempt can observe this one: see `reductions.pools`."""
    rare_members = get_elements(store, elements[_Element.RARE_MEMBERS])
    return (
        elements[_Element.WRITES] == NULL
        and elements[_Element.ROW_LOCKS] == NULL
        and not holds_any_lock(store, elements[_Element.LOCKS])
        and get_payload(elements[_Element.FLAGS]) & _HAS_OWN_VALUE == 0
        and (len(rare_members) == 0 or (rare_members[5] == NULL and rare_members[6] == NULL))
    )


@compiled
def _can_pause(machine: Machine, elements: Vector) -> bool:
    """Return whether an attempt stands before a compensation, with no lock and no transaction."""
    store = machine.terms
    rare_members = elements[_Element.RARE_MEMBERS]
    return (
        machine.model.points[get_payload(elements[_Element.POINT])].is_pause_point
        and not holds_any_lock(store, elements[_Element.LOCKS])
        and (rare_members == NULL or get_element(store, rare_members, 0) == NULL)  # The snapshot.
    )


@compiled
def encode_attempt_term(machine: Machine, value: int) -> int:
    """Return the code of the term of an attempt, adding it to the dictionary if it is new."""
    dictionary, term = machine.dictionary, get_term(machine.terms, value)
    if term.role == 0:
        code = dictionary.attempt_count
        if code == len(dictionary.attempts):
            abort(Abort.DICTIONARY_FULL)
        dictionary.attempt_count = term.role = code + 1
        record_new_code(dictionary, dictionary.cells[0], code)
        item, elements = dictionary.attempts[code], get_elements(machine.terms, value)
        flags = get_payload(elements[_Element.FLAGS])
        item.term, item.hash_value, item.profile = value, term.hash_value, NO_PROFILE
        item.input_index = get_payload(elements[_Element.INPUT])
        item.writes, item.row_locks = elements[_Element.WRITES], elements[_Element.ROW_LOCKS]
        item.locks, item.is_stale = elements[_Element.LOCKS], flags & _IS_STALE != 0
        item.is_listening = (
            elements[_Element.RARE_MEMBERS] != NULL
            or elements[_Element.RACE_STATE] != NULL
            or item.locks != NULL
            or machine.model.has_versions
            or flags >> _FLAG_COUNT != 0
            or (machine.model.has_appends and item.writes != NULL)
            or machine.model.points[get_payload(elements[_Element.POINT])].can_miss
        )
        item.is_witness, item.is_token = flags & _IS_WITNESS != 0, flags & _IS_TOKEN != 0
        item.can_pause = _can_pause(machine, elements)
        item.is_poolable = machine.scenario.precision == Precision.POOLED and _is_poolable(
            machine.terms, elements
        )
        item.is_monitored = machine.model.monitors_one_attempt and flags & _IS_UNMONITORED == 0
        item.generated_values = _collect_generated_values(machine, value) if item.is_poolable else 0
    return term.role - 1


@compiled
def encode_attempt(machine: Machine, attempt: Attempt) -> int:
    return encode_attempt_term(machine, pack_attempt(machine, attempt))


@compiled
def pack_attempt(machine: Machine, attempt: Attempt) -> int:
    store = machine.terms
    flags = attempt.is_stale * _IS_STALE | attempt.ran_statement * _RAN_STATEMENT
    flags |= attempt.is_disconnected * _IS_DISCONNECTED | attempt.follows_work * _FOLLOWS_WORK
    flags |= attempt.has_stale_skip * _HAS_STALE_SKIP | attempt.is_unmonitored * _IS_UNMONITORED
    flags |= attempt.is_token * _IS_TOKEN
    flags |= attempt.is_witness * _IS_WITNESS | attempt.awaited_input + 1 << _FLAG_COUNT
    push_operand(store, make_value(Tag.INPUT, attempt.input_index))
    push_operand(store, make_number(attempt.point))
    push_operand(store, make_number(flags))
    push_operand(store, attempt.locks)
    push_operand(store, attempt.writes)
    push_operand(store, attempt.row_locks)
    push_operand(store, attempt.effects)
    push_operand(store, _pack_rare_members(store, attempt))
    push_operand(store, _pack_race_state(store, attempt))
    live_registers = _get_live_registers(machine, attempt)
    for index in range(len(live_registers)):
        push_operand(store, attempt.registers[live_registers[index]])
    length = _Element.REGISTERS + len(live_registers)
    operands = get_slice(store.operands.words, store.operands.count - length, length)
    for index in range(length * attempt.has_own_value):
        if has_generated(store, operands[index]):
            operands[_Element.FLAGS] = make_number(flags | _HAS_OWN_VALUE)
    return pop_term(store, TermKind.TUPLE, length)
