"""A losing design of hot-search-under-churn.md: random walks choose the bits of the owner hash.

Most transitions change only a few fields, such as the position of an attempt. If the owner hash
omits those, most successors are *local*: they stay in the partition of their parent, and are never
sent. The other bits must still take enough values to spread the states evenly. Random walks
estimate both. A poor estimate costs time, and never changes a result.
"""

from collections.abc import Sequence

import numpy as np

from retrycheck.cluster.partitioned.checkpoints import OwnerMask
from retrycheck.cluster.partitioned.expansion import SuccessorBuffer
from retrycheck.search.interfaces import States, StateSpace

_MAX_STEP_COUNT = 96
# The spread is measured at these fractions of the length of the median walk.
_SAMPLED_FRACTIONS = (0.3, 0.4, 0.5, 0.6)
# With fewer local successors, a mask gains less than the work stealing that it disables.
_MIN_LOCAL_FRACTION = 0.4
_MAX_MASK_COUNT = 64


def list_owner_masks(space: StateSpace, walk_count: int) -> tuple[OwnerMask, ...]:
    """Return masks of more and more bits, which add the rarely changed ones first."""
    steps, changes = _run_walks(space, walk_count)
    if not len(changes):
        return ()
    length = sum(2 * len(states) >= walk_count for states in steps)
    samples = [steps[int(fraction * length)] for fraction in _SAMPLED_FRACTIONS]
    change_counts = np.unpackbits(changes.view(np.uint8), axis=1, bitorder="little").sum(axis=0)
    order = np.argsort(change_counts, kind="stable")
    changed_bits = order[change_counts[order] > 0]
    is_hashed = change_counts == 0
    masks: list[OwnerMask] = []
    for bits in np.array_split(changed_bits, _MAX_MASK_COUNT)[: len(changed_bits)]:
        is_hashed[bits] = True
        mask = np.packbits(is_hashed, bitorder="little").view(np.uint64)
        if (changes & mask).any(axis=1).mean() > 1 - _MIN_LOCAL_FRACTION:
            break
        masks.append(OwnerMask(mask.tobytes(), _estimate_value_count(space, samples, mask)))
    return tuple(masks)


def choose_owner_mask(masks: Sequence[OwnerMask], min_value_count: int) -> bytes:
    """Return the first with `min_value_count` values, or else no bytes, which hash all bits."""
    return next((each.bits for each in masks if each.value_count >= min_value_count), b"")


def _run_walks(space: StateSpace, walk_count: int) -> tuple[list[States], States]:
    """Return the states of the unfinished walks after each step, and the bits of each change.

    All walks end at a state that would interrupt the search.
    """
    generator, buffer = np.random.default_rng(0), SuccessorBuffer(space, walk_count)
    states = np.repeat(space.get_initial_states()[:1], walk_count, axis=0)
    steps, changes = [states], [states[:0]]
    while len(states) and len(steps) < _MAX_STEP_COUNT:
        chosen = []
        while len(states):
            expansion = buffer.expand_states(states)
            if expansion.is_interruption or not expansion.expanded_count:
                return steps, np.concatenate(changes)
            counts = np.bincount(buffer.get_parent_indexes())
            parents = np.flatnonzero(counts)
            indexes = np.cumsum(counts)[parents] - 1 - generator.integers(counts[parents])
            by_parent = np.argsort(buffer.get_parent_indexes(), kind="stable")
            chosen.append(buffer.pop_states()[by_parent[indexes]])
            changes.append(chosen[-1] ^ states[parents])
            states = states[expansion.expanded_count :]
        steps.append(states := np.concatenate(chosen))
    changed = np.concatenate(changes)
    return steps, changed[:: 1 + len(changed) // (8 * walk_count)]


def _estimate_value_count(space: StateSpace, samples: Sequence[States], mask: States) -> int:
    """Return the inverse of the probability that two states of a sample have the same owner."""
    pair_count = collision_count = 0
    for states in samples:
        hashes = np.empty(len(states), np.uint64)
        space.compute_owner_hashes(states & mask, hashes)
        counts = np.unique(hashes, return_counts=True)[1]
        pair_count += len(states) * (len(states) - 1) // 2
        collision_count += int(counts @ (counts - 1)) // 2
    return pair_count // (collision_count + 1)
