"""The partitions that one worker owns: their visited sets and their frontier."""

from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from retrycheck.cluster.partitioned.successor_cache import SuccessorCache
from retrycheck.search.interfaces import States, StateSet


class RoundMark(NamedTuple):
    """The length of a log after an insertion. A local successor has the last completed round."""

    round_number: int
    length: int


class Progress(NamedTuple):
    """How far a partition was expanded and replayed at some moment."""

    expanded_count: int
    replayed_count: int


class Partition:
    """The states from `expanded_count` to the end of the log are the frontier.

    The successors of all earlier states were sent, except that the targets of the replay may lack
    those of the states from `replayed_count` to `replay_stop`. The chain of `head`, which is empty
    at first, holds the first `saved_count` states on the local disk.

    While it `is_loading` from that chain, it has no frontier, and the rounds that it receives wait.
    """

    def __init__(self, index: int, states: StateSet) -> None:
        self.index = index
        self.states = states
        self.expanded_count = self.replayed_count = self.replay_stop = 0
        self.marks: list[RoundMark] = []
        self.head, self.saved_count = b"", 0
        self.cache = SuccessorCache()
        self._coverage: tuple[int, tuple[int, int]] | None = None
        self.is_loading = False
        self.deferred_byte_count = 0
        self._deferred_rounds = deque[tuple[States, int]]()

    @property
    def is_behind(self) -> bool:
        """Whether the log lacks saved or received states."""
        return self.is_loading or bool(self._deferred_rounds)

    @property
    def has_replay(self) -> bool:
        return self.replayed_count < self.replay_stop

    def get_progress(self) -> Progress:
        return Progress(self.expanded_count, self.replayed_count)

    def count_settled_states(self, progress: Progress) -> int:
        """Return the length of the prefix whose successors were all sent, given `progress`."""
        is_replayed = progress.replayed_count >= self.replay_stop
        return progress.expanded_count if is_replayed else progress.replayed_count

    def compute_coverage(self) -> tuple[int, int]:
        """A failure during the last reports must not repeat this pass over all logs."""
        if self._coverage is None or self._coverage[0] != len(self.states):
            self._coverage = len(self.states), self.states.compute_coverage()
        return self._coverage[1]

    def add_replay(self, start: int) -> None:
        """Note that some partitions have lost their successors of the states from `start` on."""
        if self.has_replay:
            start = min(start, self.replayed_count)
        self.replayed_count, self.replay_stop = start, self.expanded_count

    def append_states(self, states: States) -> int:
        """Append the new members of `states` to the log, and return their count."""
        return self.states.insert_states(states, np.empty(len(states), np.bool_))

    def insert_round(self, states: States, round_number: int) -> None:
        if self.is_behind:
            # A view would keep the states of all partitions of that round.
            self._deferred_rounds.append((states.copy(), round_number))
            self.deferred_byte_count += states.nbytes
        else:
            self._append_round(states, round_number)

    def insert_deferred_round(self) -> bool:
        """Return false if there is none, or the log is not ready for it."""
        if self.is_loading or not self._deferred_rounds:
            return False
        states, round_number = self._deferred_rounds.popleft()
        self.deferred_byte_count -= states.nbytes
        self._append_round(states, round_number)
        return True

    def _append_round(self, states: States, round_number: int) -> None:
        if len(states) and self.append_states(states):
            self.marks.append(RoundMark(round_number, len(self.states)))

    def get_marks(self, start: int, stop: int) -> list[RoundMark]:
        """Return the marks of the rounds whose last state is in the range `start` to `stop`."""
        first, last = (bisect_right(self.marks, n, key=lambda m: m.length) for n in (start, stop))
        return self.marks[first:last]

    def count_states_before(self, round_number: int) -> int:
        position = bisect_left(self.marks, round_number, key=lambda mark: mark.round_number)
        return self.marks[position - 1].length if position else 0

    def get_insertion_round(self, state_index: int) -> int:
        position = bisect_right(self.marks, state_index, key=lambda mark: mark.length)
        return self.marks[position].round_number


class Frontier:
    """The unexpanded states of `partitions`, taken in turn and first in, first out."""

    def __init__(self, partitions: Sequence[Partition], word_count: int) -> None:
        self._partitions = partitions
        self._no_states = np.empty((0, word_count), np.uint64)
        self._next_position = 0

    def __len__(self) -> int:
        loaded = (item for item in self._partitions if not item.is_loading)
        return sum(len(item.states) - item.expanded_count for item in loaded)

    def choose_partition(self) -> Partition | None:
        """Return the next one that has an unexpanded state."""
        for _ in self._partitions:
            partition = self._partitions[self._next_position]
            self._next_position = (self._next_position + 1) % len(self._partitions)
            if not partition.is_loading and partition.expanded_count < len(partition.states):
                return partition
        return None

    def take_states(self, maximum_count: int) -> States:
        """Remove up to `maximum_count` states, and return a copy of them."""
        parts = [self._no_states]
        while maximum_count > 0 and (partition := self.choose_partition()):
            start = partition.expanded_count
            partition.expanded_count = min(len(partition.states), start + maximum_count)
            parts.append(partition.states.get_states(start, partition.expanded_count))
            maximum_count -= len(parts[-1])
        return np.concatenate(parts)
