"""The state space of a search on one worker, and the contexts that define it."""

from collections.abc import Callable
from functools import cached_property

import zstandard

from retrycheck.cluster.interfaces import PartitionedTask
from retrycheck.cluster.partitioned.checkpoints import SearchContext
from retrycheck.cluster.partitioned.locality import measure_owner_masks
from retrycheck.search.interfaces import PartitionableEngine, StateSpace
from retrycheck.slices.searches import ScenarioSearch

SearchLowering = Callable[[ScenarioSearch], PartitionableEngine]


class SpaceFactory:
    """Its methods can take seconds, so only background jobs use it."""

    def __init__(
        self, task: PartitionedTask, lower_search: SearchLowering, beam_width: int
    ) -> None:
        self._beam_width = beam_width
        self._task = task
        self._lower_search = lower_search

    @cached_property
    def _search(self) -> PartitionableEngine:
        return self._lower_search(self._task.scenario_search)

    def prepare_context(self) -> SearchContext:
        return self.pack_context(self._search.prepare_context(self._task.search_task))

    def pack_context(self, data: bytes) -> SearchContext:
        space = self._search.open_state_space(self._task.search_task, data)
        masks = measure_owner_masks(space, self._beam_width)
        return SearchContext(space.layout_id, zstandard.compress(data), space.subtask_cubes, masks)

    def open_space(self, context: SearchContext) -> StateSpace:
        data = zstandard.decompress(context.compressed_data)
        return self._search.open_state_space(self._task.search_task, data)
