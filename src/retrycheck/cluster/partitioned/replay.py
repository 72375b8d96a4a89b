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
    ) -> None:
        self._space = space
        self._chunk_state_count = chunk_state_count
        self._pending = [partition for partition in partitions if partition.has_replay]
        self._successors = SuccessorBuffer(space, _ROWS_PER_STATE * chunk_state_count)
        # The targets form group 0, and all other partitions group 1.
        self._groups = np.ones(partition_count, np.int64)
        self._groups[list(targets)] = 0

    def __bool__(self) -> bool:
        return any(not partition.is_loading for partition in self._pending)

    def expand_chunk(self, output: SuccessorBuffer) -> tuple[States, Expansion]:
        """Append the targets' successors of some states. Return the chunk and its expansion."""
        partition = next(item for item in reversed(self._pending) if not item.is_loading)
        start = partition.replayed_count
        stop = min(partition.replay_stop, start + self._chunk_state_count)
        states = partition.states.get_states(start, stop).copy()
        expansion = self._successors.expand_states(states)
        batch = batches.sort_states(self._space, self._successors.pop_states(), self._groups)
        output.append_states(batch.states[: batch.counts[0]])
        partition.replayed_count += expansion.expanded_count
        if not partition.has_replay:
            self._pending.remove(partition)
        return states, expansion
