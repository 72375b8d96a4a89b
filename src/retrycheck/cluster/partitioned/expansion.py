"""The buffer that collects the successors of expanded states."""

import numpy as np
from numpy.typing import NDArray

from retrycheck.search.interfaces import Expansion, States, StateSpace
from retrycheck.search.kernel.exploration import routing
from retrycheck.search.native.loader import call_kernel
from retrycheck.search.native.records import Vector

# `StateSpace.expand_states` expands at least one state into this many rows.
MIN_FREE_ROWS = 4096


class SuccessorBuffer:
    """It grows when stolen states or the last chunk of a round exceed `capacity`."""

    def __init__(self, space: StateSpace, capacity: int) -> None:
        self._space = space
        self._states = np.empty((capacity + MIN_FREE_ROWS, space.word_count), np.uint64)
        self._parent_indexes = np.empty(len(self._states), np.int32)
        self._local_states = self._states[:0]
        self._length = 0

    def __len__(self) -> int:
        return self._length

    def expand_states(self, states: States) -> Expansion:
        """Append the successors of a prefix of `states`."""
        self._reserve_rows(MIN_FREE_ROWS)
        expansion = self._space.expand_states(
            states, self._states[self._length :], self._parent_indexes[self._length :]
        )
        self._length += expansion.successor_count
        return expansion

    def append_states(self, states: States) -> None:
        self._reserve_rows(len(states))
        self._states[self._length : self._length + len(states)] = states
        self._length += len(states)

    def get_states(self, start: int) -> States:
        """Return a view that is valid until the next change."""
        return self._states[start : self._length]

    def pop_states(self) -> States:
        """Empty the buffer, and return a view that is valid until the next change."""
        states, self._length = self._states[: self._length], 0
        return states

    def pop_local_states(self, start: int, parents: States, mask: States) -> States:
        """Remove the successors from `start` on that equal their parent in the bits of `mask`.

        They must come from one expansion of `parents`. The result is valid until the next call.
        """
        successors = self.get_states(start)
        if len(self._local_states) < len(successors):
            self._local_states = np.empty_like(self._states)
        split = routing.SuccessorSplit(
            mask=Vector.from_array(mask),
            parents=Vector.from_array(parents),
            parent_indexes=Vector(self._parent_indexes[start : self._length].astype(np.int64)),
            successors=Vector.from_array(successors),
            local_successors=Vector.from_array(self._local_states),
        )
        local_count = call_kernel(routing.split_successors, split)
        self._length -= local_count
        return self._local_states[:local_count]

    def get_parent_indexes(self) -> NDArray[np.int32]:
        """Return the position of each parent among the states that it was expanded with."""
        return self._parent_indexes[: self._length]

    def _reserve_rows(self, row_count: int) -> None:
        if self._length + row_count > len(self._states):
            capacity = (self._length + row_count) * 3 // 2
            self._states = np.resize(self._states, (capacity, self._space.word_count))
            self._parent_indexes = np.resize(self._parent_indexes, capacity)
