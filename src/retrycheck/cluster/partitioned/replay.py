"""The replay, which expands states again for the partitions that have lost their successors."""

from collections.abc import Sequence

import numpy as np

from retrycheck.cluster.partitioned import batches
from retrycheck.cluster.partitioned.expansion import SuccessorBuffer
from retrycheck.cluster.partitioned.partitions import Partition
from retrycheck.search.interfaces import Expansion, States, StateSpace

# The rows for the successors of each state of a chunk. A chunk with more is expanded in parts.
_ROWS_PER_STATE = 8


class Replay:
    """Every other partition still has its successors of these states, so none is sent again."""

    def __init__(
        self,
        space: StateSpace,
        partitions: Sequence[Partition],
        targets: Sequence[int],
        partition_count: int,
        chunk_state_count: int,
        owner_mask: States | None,
    ) -> None:
        self._owner_mask = owner_mask
        self._space = space
        self._chunk_state_count = chunk_state_count
        self._pending = [partition for partition in partitions if partition.has_replay]
        self._successors = SuccessorBuffer(space, _ROWS_PER_STATE * chunk_state_count)
        # The targets form group 0, and all other partitions group 1.
        self._groups = np.ones(partition_count, np.int64)
        self._groups[list(targets)] = 0

    def __bool__(self) -> bool:
        return any(not partition.is_loading for partition in self._pending)

    def expand_chunk(self, output: SuccessorBuffer) -> tuple[States, Expansion] | None:
        """Append the targets' successors of some states. Return their expansion, unless cached."""
        partition = next(item for item in reversed(self._pending) if not item.is_loading)
        start = partition.replayed_count
        if cached := partition.cache.find_range(start):
            successors, result = cached.successors, None
            partition.replayed_count = min(partition.replay_stop, cached.stop)
        else:
            stop = min(partition.replay_stop, start + self._chunk_state_count)
            states = partition.states.get_states(start, stop)
            expansion = self._successors.expand_states(states)
            successors, result = self._successors.pop_states(), (states, expansion)
            partition.replayed_count += expansion.expanded_count
        batch = batches.sort_states(self._space, successors, self._groups, self._owner_mask)
        output.append_states(batch.states[: batch.counts[0]])
        if not partition.has_replay:
            self._pending.remove(partition)
        return result
