"""Batches of states that are grouped by partition."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from retrycheck.cluster.partitioned.compression import compress_states, decompress_states
from retrycheck.cluster.partitioned.messages import PackedBatch
from retrycheck.search.interfaces import States, StateSpace
from retrycheck.search.kernel.exploration import routing
from retrycheck.search.native.loader import call_kernel
from retrycheck.search.native.records import Vector, Words

_MIN_COMPRESSED_COUNT = 512


class CorruptBatchError(ValueError):
    """A batch does not match its route or its checksums."""


class Batch(NamedTuple):
    """`counts[i]` consecutive `states` belong to the i-th partition of a route.

    `checksums[i]` is the sum of their hashes. Merging adds checksums, so the owner verifies the
    sums that the senders computed.
    """

    counts: Words
    checksums: Words
    states: States


def _create_record(batch: Batch) -> routing.GroupedStates:
    return routing.GroupedStates(
        word_count=batch.states.shape[1],
        states=Vector.from_array(batch.states),
        counts=Vector(batch.counts),
        checksums=Vector(batch.checksums),
    )


def sort_states(
    space: StateSpace, states: States, ranks: Words, owner_mask: States | None = None
) -> Batch:
    """Group `states` so that partition `p` is group `ranks[p]`. `owner_mask` is hashed, or all."""
    batch = Batch(np.zeros_like(ranks), np.zeros_like(ranks), np.empty_like(states))
    if len(states):
        hashes = np.empty(len(states), np.uint64)
        space.compute_owner_hashes(states if owner_mask is None else states & owner_mask, hashes)
        sort = routing.GroupSort(
            states=Vector.from_array(states),
            hashes=Vector.from_array(hashes),
            ranks=Vector(ranks),
            cursors=Vector.allocate(len(ranks)),
            output=_create_record(batch),
        )
        call_kernel(routing.sort_into_groups, sort)
    return batch


def split_batch(batch: Batch, bounds: Sequence[int]) -> list[Batch]:
    """Return views of the groups between consecutive `bounds`."""
    offsets = np.zeros(len(batch.counts) + 1, np.int64)
    np.cumsum(batch.counts, out=offsets[1:])
    return [
        Batch(batch.counts[start:stop], batch.checksums[start:stop], batch.states[first:last])
        for (start, stop), (first, last) in zip(
            pairwise(bounds), pairwise(offsets[list(bounds)].tolist()), strict=True
        )
    ]


def merge_batches(batches: Sequence[Batch]) -> Batch:
    """Concatenate the corresponding groups of `batches`."""
    parts = [batch for batch in batches if len(batch.states)]
    if len(parts) <= 1:
        return parts[0] if parts else batches[0]
    counts = np.sum([part.counts for part in parts], axis=0)
    checksums = np.sum([part.checksums for part in parts], axis=0)
    output = np.empty((counts.sum(), parts[0].states.shape[1]), np.uint64)
    append = routing.GroupAppend(
        cursors=Vector(np.cumsum(counts) - counts), output=Vector.from_array(output)
    )
    for part in parts:
        append.source = _create_record(part)
        call_kernel(routing.append_groups, append)
    return Batch(counts, checksums, output)


def verify_batch(batch: Batch) -> None:
    if len(batch.states) and call_kernel(routing.count_corrupt_groups, _create_record(batch)):
        raise CorruptBatchError(f"a batch of {len(batch.states)} states has a wrong checksum")


def pack_batch(batch: Batch, is_remote: bool) -> PackedBatch:
    """Compression pays only for a batch that leaves the machine."""
    is_compressed = is_remote and len(batch.states) >= _MIN_COMPRESSED_COUNT
    data = compress_states(batch.states) if is_compressed else batch.states.reshape(-1).data
    return PackedBatch(batch.counts.data, batch.checksums.data, memoryview(data), is_compressed)


def unpack_states(data: bytes | memoryview, word_count: int) -> States:
    """Return a read-only view of `data`."""
    return np.frombuffer(data, np.uint64).reshape(-1, word_count)


def unpack_batch(packed: PackedBatch, group_count: int, word_count: int) -> Batch:
    """Raises `ValueError` unless the sizes agree with each other and with `group_count`."""
    counts = np.frombuffer(packed.counts, np.int64)
    checksums = np.frombuffer(packed.checksums, np.int64)
    if packed.is_compressed:
        states = decompress_states(packed.states, int(counts.sum()), word_count)
    else:
        states = unpack_states(packed.states, word_count)
    if not (len(counts) == len(checksums) == group_count and counts.sum() == len(states)):
        raise CorruptBatchError(
            f"a batch of {len(states)} states has {len(counts)} groups of {counts.sum()} states "
            f"and {len(checksums)} checksums, but its route has {group_count} partitions"
        )
    return Batch(counts, checksums, states)
