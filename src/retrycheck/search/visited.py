"""The visited set of the kernel, as the partitioned search uses it."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from retrycheck.search.interfaces import States
from retrycheck.search.kernel.exploration import state_table
from retrycheck.search.kernel.exploration.state_table import StateBatch, StateTable
from retrycheck.search.native.loader import KernelAbortError, call_kernel
from retrycheck.search.native.records import HUGE_PAGE_BYTES, WORD_BYTES, Vector

DIGEST_MASK = (1 << 64) - 1


def create_state_table(memory_bytes: int) -> StateTable:
    """Return an empty table whose vectors can each fill `memory_bytes`."""
    length = max(memory_bytes // WORD_BYTES, state_table.MIN_INDEX_LENGTH)
    return StateTable(
        word_count=1,
        index_length=state_table.MIN_INDEX_LENGTH,
        memory_limit=memory_bytes,
        log=Vector.reserve(length),
        index=Vector.reserve(2 * length, HUGE_PAGE_BYTES),
        links=Vector.reserve(length),
        budget_bits=Vector.allocate(state_table.MAX_WORD_COUNT),
        budget_top_bits=Vector.allocate(state_table.MAX_WORD_COUNT),
        chunk_hashes=Vector.allocate(state_table.CHUNK_LENGTH),
        chunk_slots=Vector.allocate(state_table.CHUNK_LENGTH),
        chunk_members=Vector.allocate(state_table.CHUNK_LENGTH),
        chunk_results=Vector.allocate(state_table.CHUNK_LENGTH),
        pending_items=Vector.allocate(state_table.CHUNK_LENGTH),
    )


class PackedStateSet:
    """A `StateSet` of states of `word_count` words, whose digest hashes those words.

    `budget_bits` and `budget_top_bits` enable subsumption; `StateTable` defines them.
    """

    def __init__(
        self,
        word_count: int,
        memory_bytes: int,
        budget_bits: Sequence[int] = (),
        budget_top_bits: Sequence[int] = (),
    ) -> None:
        self._table = table = create_state_table(memory_bytes)
        table.word_count = self._word_count = word_count
        table.has_budgets = any(budget_bits)
        table.budget_bits.words.view(np.uint64)[: len(budget_bits)] = budget_bits
        table.budget_top_bits.words.view(np.uint64)[: len(budget_top_bits)] = budget_top_bits
        self._batch = StateBatch(table=table, results=Vector.allocate(0))

    def __len__(self) -> int:
        return self._table.count

    def insert_states(self, states: States, is_new: NDArray[np.bool_]) -> int:
        batch, count = self._batch, len(states)
        if count > len(batch.results):
            batch.results = Vector.allocate(count)
        batch.count, batch.states = count, Vector.from_array(states)
        try:
            new_count = call_kernel(state_table.insert_batch, batch)
        except KernelAbortError as error:
            limit = self._table.memory_limit
            raise MemoryError(f"the visited set would exceed memory_bytes={limit}") from error
        np.not_equal(batch.results.words[:count], state_table.NOT_INSERTED, out=is_new[:count])
        return new_count

    def get_states(self, start: int, stop: int) -> States:
        """Return a view of the log."""
        words = self._table.log.words[start * self._word_count : stop * self._word_count]
        return words.view(np.uint64).reshape(-1, self._word_count)

    def compute_coverage(self) -> tuple[int, int]:
        digest = call_kernel(state_table.sum_word_hashes, self._batch)
        return self._batch.count, digest & DIGEST_MASK

    def get_memory_bytes(self) -> int:
        table = self._table
        word_count = table.count * (self._word_count + table.has_budgets) + table.index_length
        return word_count * WORD_BYTES
