"""The loops that group states by partition for the exchange of the partitioned search."""

from retrycheck.search.kernel.words import copy_words, finish_hash, mix_hash
from retrycheck.search.native.primitives import (
    add_wrapping,
    entry_point,
    get_pointer,
    get_slice,
    inlined,
)
from retrycheck.search.native.records import Pointer, Record, Vector

_FRACTION_BITS = 31
_FRACTION_MASK = (1 << _FRACTION_BITS) - 1


class GroupedStates(Record):
    """`states` of `word_count` words, of which `counts[i]` consecutive ones form group `i`."""

    word_count: int
    states: Vector
    counts: Vector
    checksums: Vector


class GroupSort(Record):
    """The state with the owner hash `hashes[i]` is in partition `p`, which is group `ranks[p]`."""

    states: Vector
    hashes: Vector
    ranks: Vector
    cursors: Vector
    output: GroupedStates


class GroupAppend(Record):
    """`cursors[i]` is the index in `output` of the next state of group `i`."""

    source: GroupedStates
    cursors: Vector
    output: Vector


class SuccessorSplit(Record):
    """A successor is local if it equals its parent in the bits of `mask`."""

    mask: Vector
    parents: Vector
    parent_indexes: Vector
    successors: Vector
    local_successors: Vector


@inlined
def _hash_words(state: Pointer, word_count: int) -> int:
    hash_value = 0
    for word in range(word_count):
        hash_value = mix_hash(hash_value, state[word])
    return hash_value


@entry_point
def sort_into_groups(sort: GroupSort) -> int:
    """A stable counting sort into a zeroed `output`. It overwrites each hash with its group."""
    word_count, state_count = sort.output.word_count, len(sort.hashes)
    states = get_slice(sort.states, 0, state_count * word_count)
    output = get_slice(sort.output.states, 0, state_count * word_count)
    hashes, ranks, cursors = sort.hashes, sort.ranks, sort.cursors
    counts, checksums = sort.output.counts, sort.output.checksums
    for item in range(state_count):
        fraction = finish_hash(hashes[item]) & _FRACTION_MASK
        group = ranks[(fraction * len(ranks)) >> _FRACTION_BITS]
        hashes[item] = group
        counts[group] += 1
        checksum = _hash_words(get_pointer(states, item * word_count), word_count)
        checksums[group] = add_wrapping(checksums[group], checksum)
    start = 0
    for group in range(len(counts)):
        cursors[group] = start
        start += counts[group] * word_count
    for item in range(state_count):
        target = cursors[hashes[item]]
        cursors[hashes[item]] = target + word_count
        copy_words(get_pointer(states, item * word_count), get_pointer(output, target), word_count)
    return 0


@entry_point
def append_groups(append: GroupAppend) -> int:
    source, cursors, start = append.source, append.cursors, 0
    for group in range(len(source.counts)):
        length = source.counts[group] * source.word_count
        words = get_slice(source.states, start, length)
        target = get_slice(append.output, cursors[group] * source.word_count, length)
        copy_words(get_pointer(words, 0), get_pointer(target, 0), length)
        cursors[group] += source.counts[group]
        start += length
    return 0


@entry_point
def count_corrupt_groups(groups: GroupedStates) -> int:
    """Return the number of groups whose states do not add up to their checksum."""
    word_count, start, corrupt_count = groups.word_count, 0, 0
    for group in range(len(groups.counts)):
        states = get_slice(groups.states, start, groups.counts[group] * word_count)
        checksum = 0
        for item in range(groups.counts[group]):
            state = get_pointer(states, item * word_count)
            checksum = add_wrapping(checksum, _hash_words(state, word_count))
        if checksum != groups.checksums[group]:
            corrupt_count += 1
        start += len(states)
    return corrupt_count


@inlined
def _split_rows(split: SuccessorSplit, word_count: int) -> int:
    count, foreign_stop, local_stop = len(split.parent_indexes), 0, 0
    successors = get_pointer(get_slice(split.successors, 0, count * word_count), 0)
    output = get_pointer(get_slice(split.local_successors, 0, count * word_count), 0)
    mask = get_pointer(split.mask, 0)
    for item in range(count):
        parent = get_slice(split.parents, split.parent_indexes[item] * word_count, word_count)
        difference = 0
        for word in range(word_count):
            value = successors[item * word_count + word]
            difference |= (value ^ parent[word]) & mask[word]
            successors[foreign_stop + word] = value
            output[local_stop + word] = value
        foreign_stop += word_count * (difference != 0)
        local_stop += word_count * (difference == 0)
    return local_stop // word_count


@entry_point
def split_successors(split: SuccessorSplit) -> int:
    """Return the number of local successors. The others move to the start of `successors`."""
    if len(split.mask) == 1:
        return _split_rows(split, 1)
    if len(split.mask) == 2:
        return _split_rows(split, 2)
    return _split_rows(split, len(split.mask))
