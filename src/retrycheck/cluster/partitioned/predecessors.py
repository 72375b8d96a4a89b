"""The search for a predecessor, which rebuilds a counterexample without parent pointers.

All workers expand the states of a range of rounds again, newest round first, until one of them
meets the target. Unless a partition was lost, the next target is older, so a whole trace costs at
most one more expansion of each state.
"""

from collections.abc import Sequence

import numpy as np

from retrycheck.cluster.partitioned.batches import unpack_states
from retrycheck.cluster.partitioned.expansion import SuccessorBuffer
from retrycheck.cluster.partitioned.messages import FindPredecessor, NoPredecessor, PathReport
from retrycheck.cluster.partitioned.partitions import Partition
from retrycheck.cluster.partitioned.ports import EpochPort
from retrycheck.search.interfaces import States, StateSpace


def find_state(states: States, target: States) -> int | None:
    """Return the index of the first row of `states` that equals the one-dimensional `target`."""
    matches = np.flatnonzero(states[:, 0] == target[0])
    for column in range(1, len(target)):
        matches = matches[states[matches, column] == target[column]]
    return int(matches[0]) if len(matches) else None


def create_path_report(
    space: StateSpace, position: int, state: States, round_number: int
) -> PathReport:
    is_initial = find_state(space.get_initial_states(), state) is not None
    return PathReport(position, state.tobytes(), round_number, is_initial)


class PredecessorScan:
    def __init__(
        self,
        port: EpochPort,
        space: StateSpace,
        partitions: Sequence[Partition],
        request: FindPredecessor,
        chunk_state_count: int,
    ) -> None:
        self._port = port
        self._space = space
        self._request = request
        self._chunk_state_count = chunk_state_count
        self._target = unpack_states(request.state, space.word_count)[0]
        self._successors = SuccessorBuffer(space, chunk_state_count)
        # The number of states of each partition that remain to be scanned.
        self._remaining_counts = {
            partition: count
            for partition in partitions
            if (count := self._count_candidates(partition))
            > partition.count_states_before(request.start_round)
        }
        self._has_answered = False

    def run_step(self) -> bool:
        """Scan one chunk. Returns false once the request is answered."""
        if not self._remaining_counts:
            if not self._has_answered:
                self._has_answered = True
                request = self._request
                self._port.send_report(NoPredecessor(request.position, request.stop_round))
            return False
        partition, stop = max(
            self._remaining_counts.items(),
            key=lambda item: item[0].get_insertion_round(item[1] - 1),
        )
        round_number = partition.get_insertion_round(stop - 1)
        start = max(partition.count_states_before(round_number), stop - self._chunk_state_count)
        self._remaining_counts[partition] = start
        if start == partition.count_states_before(self._request.start_round):
            del self._remaining_counts[partition]
        predecessor = self._find_predecessor(partition.states.get_states(start, stop))
        if predecessor is not None:
            self._remaining_counts, self._has_answered = {}, True
            self._port.send_report(
                create_path_report(self._space, self._request.position, predecessor, round_number)
            )
        return True

    def _count_candidates(self, partition: Partition) -> int:
        """A local successor can have the round of its parent, which precedes it in the log."""
        round_number = self._request.stop_round
        start, stop = map(partition.count_states_before, (round_number, round_number + 1))
        return start + (find_state(partition.states.get_states(start, stop), self._target) or 0)

    def _find_predecessor(self, states: States) -> States | None:
        if (position := find_state(states, self._target)) is not None:
            states = np.delete(states, position, axis=0)  # A state may be its own successor.
        while len(states):
            expansion = self._successors.expand_states(states)
            parent_indexes = self._successors.get_parent_indexes()
            match = find_state(self._successors.pop_states(), self._target)
            stop = expansion.violating_index
            stop = expansion.expanded_count if stop is None else stop
            if match is not None and parent_indexes[match] < stop:
                predecessor: States = states[parent_indexes[match]]
                return predecessor
            # A state that interrupts its own expansion has never been a predecessor in the search.
            states = states[max(1, stop) :]
        return None
