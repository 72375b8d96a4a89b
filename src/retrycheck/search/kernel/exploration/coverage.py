"""The number and the digest of the states of a visited set."""

from retrycheck.search.kernel.accessors import uses_reduction
from retrycheck.search.kernel.cells import get_item
from retrycheck.search.kernel.exploration.layout import Layout
from retrycheck.search.kernel.exploration.state_table import CHUNK_LENGTH, StateTable, is_dominated
from retrycheck.search.kernel.machine import Machine
from retrycheck.search.kernel.tables import Reduction
from retrycheck.search.kernel.words import fill_words, finish_hash, mix_hash
from retrycheck.search.native.primitives import add_wrapping, compiled, get_pointer, get_slice

# The hashes of a group of several fields fit the level 1 cache.
_MAX_GROUP_LENGTH = 1 << 11


@compiled
def _group_fields(machine: Machine, layout: Layout, max_group_length: int) -> int:
    """Tabulate the hashes of the fields other than slots, and return the number of groups.

    Consecutive fields of one word are adjacent. A field joins the group of its predecessor if that
    then has at most `max_group_length` hashes.
    """
    dictionary, hashes = machine.dictionary, layout.group_hashes
    group, group_count, hash_count = layout.hash_groups[0], 0, 0
    for index in range(machine.dictionary.slot_count, layout.field_count):
        field = layout.fields[index]
        is_adjacent = group_count != 0 and field.word == group.word
        if not is_adjacent or (group.mask + 1) * (field.mask + 1) > max_group_length:
            group, group_count = layout.hash_groups[group_count], group_count + 1
            group.word, group.shift, group.mask = field.word, field.shift, 0
            group.first_hash, hashes[hash_count] = hash_count, 0
        stride = group.mask + 1
        code_count = min(dictionary.cells[field.cell_index].item_count, field.mask + 1)
        sums = get_slice(hashes, group.first_hash, code_count * stride)
        for code in range(1, code_count):  # The hash of code 0 is 0.
            item_hash = get_item(dictionary, field.cell_index, code).hash_value
            for low_bits in range(stride):
                sums[code * stride + low_bits] = add_wrapping(sums[low_bits], item_hash)
        group.mask |= field.mask * stride
        hash_count = group.first_hash + len(sums)
    return group_count


@compiled
def _hash_log_entries(
    machine: Machine, layout: Layout, table: StateTable, group_count: int, start: int, count: int
) -> None:
    """Fill `StateTable.chunk_hashes` one slot or group at a time, which keeps the loops short."""
    word_count, attempts = table.word_count, machine.dictionary.attempts
    slot_weight = 0 if uses_reduction(machine, Reduction.SLOT_SYMMETRY) else 1
    hashes = get_pointer(table.chunk_hashes, 0)
    fill_words(table.chunk_hashes, count, 0)
    for slot in range(machine.dictionary.slot_count):
        field = layout.fields[slot]
        words = get_pointer(table.log, start * word_count + field.word)
        for item in range(count):
            attempt = attempts[words[item * word_count] >> field.shift & field.mask]
            slot_hash = mix_hash(attempt.hash_value, slot * slot_weight)
            hashes[item] = add_wrapping(hashes[item], slot_hash)
    for index in range(group_count):
        group = layout.hash_groups[index]
        words = get_pointer(table.log, start * word_count + group.word)
        for item in range(count):
            bits = words[item * word_count] >> group.shift & group.mask
            hashes[item] = add_wrapping(hashes[item], layout.group_hashes[group.first_hash + bits])


@compiled
def compute_coverage(machine: Machine, layout: Layout, table: StateTable) -> tuple[int, int]:
    """Return the number and the digest of the undominated states.

    The hash of a state depends on the values of its cells, and not on their codes or fields.
    """
    group_count = _group_fields(machine, layout, min(table.count // 2, _MAX_GROUP_LENGTH))
    count = digest = 0
    for start in range(0, table.count, CHUNK_LENGTH):
        length = min(CHUNK_LENGTH, table.count - start)
        _hash_log_entries(machine, layout, table, group_count, start, length)
        for item in range(length):
            if not is_dominated(table, start + item):
                digest = add_wrapping(digest, finish_hash(table.chunk_hashes[item]))
                count += 1
    return count, digest
