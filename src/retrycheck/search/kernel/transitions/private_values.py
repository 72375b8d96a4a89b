"""Lets a pooled search pool an attempt that holds a generated value which nobody else knows.

Such a value is *private*. While its attempt rests, it has `_PRIVATE_SERIAL`, which no other value
has, so the copies of a member stand for attempts with different values. The attempt draws an unused
serial when it acts again. That is a renaming, since generated values have only equality.
"""

from retrycheck.search.kernel.accessors import is_pooled
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.stacks import Stack, push_word
from retrycheck.search.kernel.terms import (
    NULL,
    TermKind,
    TermStore,
    get_element,
    get_elements,
    get_payload,
    get_term,
    has_generated,
    make_number,
    pop_term,
    push_operand,
)
from retrycheck.search.kernel.transitions.attempts import (
    encode_attempt_term,
    pack_attempt,
    unpack_attempt,
)
from retrycheck.search.kernel.transitions.transition import draw_serial
from retrycheck.search.native.primitives import compiled

_PRIVATE_SERIAL = 63
# The elements of a generated value.
_SITE, _SERIAL = 1, 2


@compiled
def _is_same_value(store: TermStore, left: int, right: int) -> bool:
    """The members of one result count as one value."""
    for index in range(_SERIAL + 1):
        if get_element(store, left, index) != get_element(store, right, index):
            return False
    return True


@compiled
def _holds_value(store: TermStore, term: int, value: int) -> bool:
    elements = get_elements(store, term if has_generated(store, term) else NULL)
    if len(elements) > 0 and get_term(store, term).kind == TermKind.GENERATED:
        return _is_same_value(store, term, value)
    for index in range(len(elements)):  # noqa: SIM110
        if _holds_value(store, elements[index], value):
            return True
    return False


@compiled
def _is_exposed(machine: Machine, value: int) -> bool:
    """Return whether the current path has written or announced `value`, or holds it in a lock."""
    store, transition, attempt = machine.terms, machine.transition, machine.actor
    writes, is_exposed = transition.writes.words, False
    for index in range(0, transition.writes.count, 2):
        is_exposed |= _holds_value(store, machine.dictionary.cells[writes[index]].name, value)
        is_exposed |= _holds_value(store, writes[index + 1], value)
    for index in range(transition.events.count):
        is_exposed |= _holds_value(store, transition.events.words[index], value)
    for term in (attempt.locks, attempt.row_locks, attempt.writes, attempt.newest_appends):
        is_exposed |= _holds_value(store, term, value)
    return is_exposed


@compiled
def _is_listed(store: TermStore, values: Stack, value: int) -> bool:
    for index in range(values.count):  # noqa: SIM110
        if _is_same_value(store, values.words[index], value):
            return True
    return False


@compiled
def _rename_values(machine: Machine, term: int, is_resting: bool) -> int:
    """If `is_resting`, make the unexposed `own_values` private. Otherwise draw their serials."""
    store, own_values = machine.terms, machine.transition.own_values
    elements = get_elements(store, term if has_generated(store, term) else NULL)
    if len(elements) == 0:
        return term
    kind = get_term(store, term).kind
    if kind != TermKind.GENERATED:
        for index in range(len(elements)):
            push_operand(store, _rename_values(machine, elements[index], is_resting))
        return pop_term(store, kind, len(elements))
    serial = get_payload(elements[_SERIAL])
    is_drawn = not is_resting and serial == _PRIVATE_SERIAL
    if is_drawn:
        serial = draw_serial(machine, get_payload(elements[_SITE]))
    elif is_resting and _is_listed(store, own_values, term):
        is_exposed = _is_exposed(machine, term)
        machine.actor.has_own_value |= is_exposed
        serial = serial if is_exposed else _PRIVATE_SERIAL
    for index in range(len(elements)):
        push_operand(store, make_number(serial) if index == _SERIAL else elements[index])
    value = pop_term(store, kind, len(elements))
    if is_drawn:
        push_word(own_values, value)
    return value


@compiled
def load_acting_attempt(machine: Machine, code: int) -> None:
    item = machine.dictionary.attempts[code]
    machine.actor.input_index = item.input_index
    term = _rename_values(machine, item.term, False) if is_pooled(machine) else item.term
    unpack_attempt(machine, machine.actor, term)


@compiled
def encode_acting_attempt(machine: Machine) -> int:
    """An attempt keeps its slot for as long as it holds a value that it has exposed itself."""
    term = pack_attempt(machine, machine.actor)
    if machine.transition.own_values.count > 0:
        unpack_attempt(machine, machine.listener, _rename_values(machine, term, True))
        machine.listener.has_own_value = machine.actor.has_own_value
        term = pack_attempt(machine, machine.listener)
    return encode_attempt_term(machine, term)
