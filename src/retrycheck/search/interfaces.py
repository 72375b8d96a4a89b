"""What the kernel offers to the partitioned search."""

from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from retrycheck.schema.traces import Trace
from retrycheck.schema.values import Value
from retrycheck.slices.engines import SearchBudget as SearchBudget
from retrycheck.slices.searches import ExplorationSummary, SearchTask

# A C-contiguous array of packed states, of shape (state count, word count).
States = NDArray[np.uint64]


class Expansion(Value, frozen=True):
    """The result of `StateSpace.expand_states`.

    The first `expanded_count` states were expanded completely. `violating_index` is a state that
    violates the goal or has a violating transition. `wider_context` is set if the next state has a
    successor that the context cannot encode: all workers must change to that context. The states
    found so far stay valid if its `StateSpace.layout_id` is the same.
    """

    expanded_count: int
    successor_count: int
    summary: ExplorationSummary
    violating_index: int | None = None
    wider_context: bytes | None = None

    @property
    def is_interruption(self) -> bool:
        return self.violating_index is not None or bool(self.wider_context or self.summary.limit)


class StateSet(Protocol):
    """An exact visited set, as an append-only log of states with a hash index."""

    def __len__(self) -> int: ...

    def insert_states(self, states: States, is_new: NDArray[np.bool_]) -> int:
        """Append the states that no member equals or subsumes, mark them, and return their count.

        Raises `MemoryError`, with the set unchanged, at the memory limit.
        """

    def get_states(self, start: int, stop: int) -> States:
        """Return the log entries from `start` to `stop`."""

    def compute_coverage(self) -> tuple[int, int]:
        """Return the number and the digest of the undominated states."""

    def get_memory_bytes(self) -> int: ...


class StateSpace(Protocol):
    """One leaf of a task. Equal searches, tasks and contexts give equal packed states.

    If the leaf is searched to its end in this context, `subtask_cubes` cover the rest of the task.
    """

    word_count: int
    layout_id: bytes
    subtask_cubes: tuple[bytes, ...]

    def get_initial_states(self) -> States: ...

    def expand_states(
        self, states: States, successors: States, parent_indexes: NDArray[np.int32]
    ) -> Expansion:
        """Fill `successors` with those of a prefix of `states`, without holding the GIL."""

    def compute_owner_hashes(self, states: States, hashes: NDArray[np.uint64]) -> None:
        """Hash each state without the budgets that subsumption compares."""

    def list_owner_masks(self) -> list[States]:
        """Return rows of more and more bits, which most transitions do not change."""

    def create_state_set(self, memory_bytes: int) -> StateSet: ...

    def build_trace(self, path: States) -> Trace:
        """Return the trace of a path from an initial state to a violating state."""


class PartitionableEngine(Protocol):
    """An engine that can give the first leaf of a task to a partitioned search."""

    def prepare_context(self, task: SearchTask) -> bytes:
        """Compute what all workers share: the baseline's totals, the layout and the trail."""

    def open_state_space(self, task: SearchTask, context: bytes) -> StateSpace: ...
