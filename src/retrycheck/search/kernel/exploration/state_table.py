"""The visited set: an append-only log of packed states, with an open-addressing index.

The *core* of a state is the state without its budget bits. The index has one entry for each core.
If there are budget bits, that entry heads a linked list of the undominated states with the core
(docs/reductions.md, "Budget subsumption"). An action that ends budgets spends them entirely, and
the owner hash of a partitioned search omits them, so one worker holds the whole list.

States are inserted a chunk at a time, in short passes without unpredictable branches, so that many
loads from memory overlap. Only states that may be new reach the last pass, which changes the set.
"""

from retrycheck.search.kernel.words import copy_words, fill_words, finish_hash, mix_hash
from retrycheck.search.native.primitives import (
    CACHE_LINE_LENGTH,
    Abort,
    abort,
    add_wrapping,
    advance_pointer,
    compiled,
    entry_point,
    find_zero_or_match,
    get_pointer,
    get_slice,
    inlined,
    prefetch,
    subtract_wrapping,
)
from retrycheck.search.native.records import WORD_BITS, WORD_BYTES, Pointer, Record, Vector

MAX_WORD_COUNT = 256
MIN_INDEX_LENGTH = 512
CHUNK_LENGTH = 512
DOMINATED = -1
NOT_INSERTED = -1
# An index entry is 0 if it is free. Otherwise its low half holds a log index plus 1, and its high
# half that of the hash, which also selects the slot. So the index grows without reading the log.
_POSITION_BITS = 32
_POSITION_MASK = (1 << _POSITION_BITS) - 1
_TAG_MASK = ~_POSITION_MASK
_MAX_INDEX_LENGTH = 1 << 31
_MAX_LOAD_PERCENT = 70


class StateTable(Record):
    """A budget is a bit field that counts what was spent, so a smaller one dominates.

    For each word, `budget_bits` marks all bits of the budgets and `budget_top_bits` the highest bit
    of each. `links[i]` is the next log index of the list plus 1, 0 at its end, or `DOMINATED`.
    `extra_bit_count` is what the owner stores for each state, which `memory_limit` covers too.

    For each state of a chunk, `chunk_hashes` holds its hash, `chunk_slots` the slot that its probe
    has reached, and `chunk_members` the log index in that slot. `pending_items` lists the states
    that the next pass handles. `chunk_results` is the unused output of a rebuild.
    """

    word_count: int
    count: int
    core_count: int
    index_length: int
    has_budgets: bool
    extra_bit_count: int
    memory_limit: int
    log: Vector
    index: Vector
    links: Vector
    budget_bits: Vector
    budget_top_bits: Vector
    chunk_hashes: Vector
    chunk_slots: Vector
    chunk_members: Vector
    chunk_results: Vector
    pending_items: Vector


class StateBatch(Record):
    """The argument of the entry points: `count` states, and one result for each."""

    table: StateTable
    count: int
    states: Vector
    results: Vector


@inlined
def get_state(table: StateTable, log_index: int) -> Pointer:
    return get_pointer(table.log, log_index * table.word_count)


@inlined
def is_dominated(table: StateTable, log_index: int) -> bool:
    return table.has_budgets and table.links[log_index] == DOMINATED


@inlined
def hash_core(state: Pointer, budget_bits: Pointer, word_count: int) -> int:
    hash_value = 0
    for word in range(word_count):
        hash_value = mix_hash(hash_value, state[word] & ~budget_bits[word])
    return finish_hash(hash_value)


@inlined
def _have_equal_cores(left: Pointer, right: Pointer, budget_bits: Pointer, word_count: int) -> bool:
    difference = 0
    for word in range(word_count):
        difference |= (left[word] ^ right[word]) & ~budget_bits[word]
    return difference == 0


@inlined
def _has_spent_no_more(table: StateTable, left: Pointer, right: Pointer, word_count: int) -> bool:
    """Compare all budgets at once: `right - left` borrows out of a field where `left` is larger."""
    budget_bits, top_bits = get_pointer(table.budget_bits, 0), get_pointer(table.budget_top_bits, 0)
    borrows = 0
    for word in range(word_count):
        subtrahend, minuend = left[word] & budget_bits[word], right[word] & budget_bits[word]
        difference = subtract_wrapping(minuend, subtrahend)
        borrows |= (~minuend & subtrahend | ~(minuend ^ subtrahend) & difference) & top_bits[word]
    return borrows == 0


@inlined
def _join_antichain(table: StateTable, state: Pointer, head: int, word_count: int) -> bool:
    """Link the next log entry to the members that `state` does not dominate, unless one does it.

    No member of an antichain dominates `state` if `state` dominates another, so the list is
    unchanged when the result is false.
    """
    links = get_pointer(table.links, 0)
    last, position = table.count, head
    links[last] = head
    while position != 0:
        member = get_pointer(table.log, (position - 1) * word_count)
        following = links[position - 1]
        if _has_spent_no_more(table, member, state, word_count):
            return False
        if _has_spent_no_more(table, state, member, word_count):
            links[position - 1] = DOMINATED
            links[last] = following
        else:
            last = position - 1
        position = following
    return True


@inlined
def _get_home_slot(hash_value: int, index_length: int) -> int:
    """Return the slot at which a probe starts, which is the first of a cache line."""
    slot = (hash_value >> _POSITION_BITS & _POSITION_MASK) * index_length >> _POSITION_BITS
    return slot & -CACHE_LINE_LENGTH


@inlined
def _hash_chunk(table: StateTable, states: Pointer, count: int, word_count: int) -> None:
    hashes, slots = get_pointer(table.chunk_hashes, 0), get_pointer(table.chunk_slots, 0)
    budget_bits, index = get_pointer(table.budget_bits, 0), get_pointer(table.index, 0)
    pending = get_pointer(table.pending_items, 0)
    for item in range(count):
        state = advance_pointer(states, item * word_count)
        hashes[item] = hash_core(state, budget_bits, word_count)
        slots[item] = slot = _get_home_slot(hashes[item], table.index_length)
        pending[item] = item
        prefetch(index, slot)


@inlined
def _probe_chunk(table: StateTable, count: int) -> None:
    """Advance each probe to a slot that is free or has its tag, by one cache line in each round."""
    hashes, slots = get_pointer(table.chunk_hashes, 0), get_pointer(table.chunk_slots, 0)
    index, pending = get_pointer(table.index, 0), get_pointer(table.pending_items, 0)
    while count != 0:
        remaining_count = 0
        for position in range(count):
            item = pending[position]
            line = advance_pointer(index, slots[item])
            offset = find_zero_or_match(line, hashes[item] & _TAG_MASK, _TAG_MASK)
            slots[item] = slot = (slots[item] + offset) & (table.index_length - 1)
            prefetch(index, slot)
            pending[remaining_count] = item
            remaining_count += offset == CACHE_LINE_LENGTH
        count = remaining_count


@inlined
def _discard_duplicates(table: StateTable, states: Pointer, count: int, word_count: int) -> int:
    """List the states that may be new in `pending_items`, and return their number.

    A state is not new if the member at its slot equals or dominates it. For a free slot, log
    entry 0 is compared instead, which needs no branch and is as valid unless the log is empty.
    """
    index, slots = get_pointer(table.index, 0), get_pointer(table.chunk_slots, 0)
    budget_bits, pending = get_pointer(table.budget_bits, 0), get_pointer(table.pending_items, 0)
    log, members = get_pointer(table.log, 0), get_pointer(table.chunk_members, 0)
    pending_count, is_empty = 0, table.count == 0
    for item in range(count):
        members[item] = log_index = max(index[slots[item]] & _POSITION_MASK, 1) - 1
        prefetch(log, log_index * word_count)
        if table.has_budgets:
            prefetch(get_pointer(table.links, 0), log_index)
    for item in range(count):
        state = advance_pointer(states, item * word_count)
        member = advance_pointer(log, members[item] * word_count)
        is_covered = _have_equal_cores(state, member, budget_bits, word_count)
        if table.has_budgets:
            is_covered &= _has_spent_no_more(table, member, state, word_count)
        pending[pending_count] = item
        pending_count += is_empty | (not is_covered)
    return pending_count


@inlined
def _insert_state(table: StateTable, state: Pointer, item: int, word_count: int) -> int:
    """Continue the probe of `item`. Return the log index of `state`, or `NOT_INSERTED`."""
    index, log = get_pointer(table.index, 0), get_pointer(table.log, 0)
    slot, tag = table.chunk_slots[item], table.chunk_hashes[item] & _TAG_MASK
    while index[slot] != 0:
        if index[slot] & _TAG_MASK == tag:
            member = advance_pointer(log, ((index[slot] & _POSITION_MASK) - 1) * word_count)
            if _have_equal_cores(state, member, get_pointer(table.budget_bits, 0), word_count):
                break
        slot = (slot + 1) & (table.index_length - 1)
    table.chunk_slots[item] = slot
    head, log_index = index[slot] & _POSITION_MASK, table.count
    if not (_join_antichain(table, state, head, word_count) if table.has_budgets else head == 0):
        return NOT_INSERTED
    copy_words(state, advance_pointer(log, log_index * word_count), word_count)
    index[slot] = tag | (log_index + 1)
    table.count = log_index + 1
    table.core_count += head == 0
    return log_index


@inlined
def _insert_chunk(table: StateTable, states: Pointer, results: Vector, word_count: int) -> None:
    _hash_chunk(table, states, len(results), word_count)
    _probe_chunk(table, len(results))
    pending_count = _discard_duplicates(table, states, len(results), word_count)
    fill_words(results, len(results), NOT_INSERTED)
    for position in range(pending_count):
        item = table.pending_items[position]
        state = advance_pointer(states, item * word_count)
        results[item] = _insert_state(table, state, item, word_count)


@compiled
def insert_states(table: StateTable, states: Vector, results: Vector) -> None:
    """Set each of `results` to the log index of its state, or to `NOT_INSERTED`.

    `reserve_states` must have made room. The common word counts get code without inner loops.
    """
    word_count = table.word_count
    for start in range(0, len(results), CHUNK_LENGTH):
        length = min(CHUNK_LENGTH, len(results) - start)
        chunk = get_pointer(get_slice(states, start * word_count, length * word_count), 0)
        if word_count == 1:
            _insert_chunk(table, chunk, get_slice(results, start, length), 1)
        elif word_count == 2:
            _insert_chunk(table, chunk, get_slice(results, start, length), 2)
        else:
            _insert_chunk(table, chunk, get_slice(results, start, length), word_count)


@compiled
def rebuild_index(table: StateTable, count: int) -> None:
    """Keep `count` log entries. Each was undominated when it came, so each is inserted again."""
    fill_words(table.index, table.index_length, 0)
    table.count = table.core_count = 0
    for start in range(0, count, CHUNK_LENGTH):
        length = min(CHUNK_LENGTH, count - start)
        states = get_slice(table.log, start * table.word_count, length * table.word_count)
        insert_states(table, states, get_slice(table.chunk_results, 0, length))


@compiled
def _double_index(table: StateTable) -> None:
    """Move each entry to about twice its slot, in one backward pass over the same memory.

    The few entries that would land on slots that have not moved yet wait behind the new index.
    """
    old_length, length = table.index_length, 2 * table.index_length
    index, waiting_stop = table.index, length
    fill_words(get_slice(index, old_length, old_length), old_length, 0)
    for old_slot in range(old_length - 1, -1, -1):
        entry = index[old_slot]
        if entry != 0:
            index[old_slot], slot = 0, _get_home_slot(entry, length)
            while old_slot <= slot < length and index[slot] != 0:
                slot += 1
            if not old_slot <= slot < length:
                slot, waiting_stop = waiting_stop, waiting_stop + 1
            index[slot] = entry
    for waiting_slot in range(length, waiting_stop):
        slot = _get_home_slot(index[waiting_slot], length)
        while index[slot] != 0:
            slot = (slot + 1) & (length - 1)
        index[slot] = index[waiting_slot]
    table.index_length = length


@compiled
def check_memory(table: StateTable, count: int, word_count: int, index_length: int) -> None:
    state_bit_count = (word_count + table.has_budgets) * WORD_BITS + table.extra_bit_count
    byte_count = (count * state_bit_count // WORD_BITS + index_length) * WORD_BYTES
    is_too_large = count >= _POSITION_MASK or index_length > _MAX_INDEX_LENGTH
    if is_too_large or byte_count > table.memory_limit:
        abort(Abort.MEMORY_LIMIT)


@compiled
def reserve_states(table: StateTable, count: int) -> None:
    """Make room for `count` more states, or abort with the set unchanged."""
    index_length = table.index_length
    while (table.core_count + count) * 100 > index_length * _MAX_LOAD_PERCENT:
        index_length *= 2
    check_memory(table, table.count + count, table.word_count, index_length)
    while table.index_length < index_length:
        _double_index(table)


@inlined
def intern_state(table: StateTable, state: Pointer) -> int:
    """Return the log index of `state`, and add it if it is new.

    The table must have no budgets, and `reserve_states` must have made room.
    """
    budget_bits = get_pointer(table.budget_bits, 0)
    hash_value = table.chunk_hashes[0] = hash_core(state, budget_bits, table.word_count)
    table.chunk_slots[0] = _get_home_slot(hash_value, table.index_length)
    _insert_state(table, state, 0, table.word_count)
    return (table.index[table.chunk_slots[0]] & _POSITION_MASK) - 1


@entry_point
def insert_batch(batch: StateBatch) -> int:
    previous_count = batch.table.count
    reserve_states(batch.table, batch.count)
    insert_states(batch.table, batch.states, get_slice(batch.results, 0, batch.count))
    return batch.table.count - previous_count


@entry_point
def hash_owners(batch: StateBatch) -> int:
    """Hash the cores independently of the index, so that a partition fills its index evenly."""
    word_count, budget_bits = batch.table.word_count, get_pointer(batch.table.budget_bits, 0)
    for item in range(batch.count):
        state = get_pointer(get_slice(batch.states, item * word_count, word_count), 0)
        batch.results[item] = finish_hash(hash_core(state, budget_bits, word_count))
    return 0


@entry_point
def sum_word_hashes(batch: StateBatch) -> int:
    """Return the digest of the raw words of the undominated states; store their number."""
    table, digest = batch.table, 0
    batch.count = 0
    for log_index in range(table.count):
        if not is_dominated(table, log_index):
            state, hash_value = get_state(table, log_index), 0
            for word in range(table.word_count):
                hash_value = mix_hash(hash_value, state[word])
            digest = add_wrapping(digest, finish_hash(hash_value))
            batch.count += 1
    return digest
