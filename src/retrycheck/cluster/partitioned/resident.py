"""What a worker keeps between the epochs of one grant."""

from retrycheck.cluster.partitioned.checkpoints import SearchContext
from retrycheck.cluster.partitioned.messages import Assignment, Cut, Inventory
from retrycheck.cluster.partitioned.partitions import Partition, Progress
from retrycheck.cluster.partitioned.segments import SegmentDirectory
from retrycheck.cluster.partitioned.settings import Settings
from retrycheck.cluster.partitioned.spaces import SpaceFactory
from retrycheck.search.interfaces import StateSpace
from retrycheck.slices.searches import ExplorationSummary

# The verified cut is a few rounds old. A worker that has forgotten it restores its partitions.
_MAX_CUT_COUNT = 10_000


class ResidentSearch:
    """`partitions` holds only completely restored ones. `summaries` are those of all expansions.

    `ticks_until_save` outlasts an epoch, which can be shorter than the interval between saves.
    """

    def __init__(
        self,
        settings: Settings,
        memory_bytes: int,
        spaces: SpaceFactory,
        directory: SegmentDirectory,
    ) -> None:
        self.settings, self.memory_bytes = settings, memory_bytes
        self.spaces, self.directory = spaces, directory
        self.context: SearchContext | None = None
        self.space: StateSpace | None = None
        self.partitions: dict[int, Partition] = {}
        self.summaries: set[ExplorationSummary] = set()
        self.ticks_until_save: int | None = None
        # The progress of each partition at the end of each round of the last assigned epoch.
        self._cut_epoch = 0
        self._cuts: dict[int, dict[int, Progress]] = {}
        self._live_progress: dict[int, Progress] = {}

    def replace_context(self, context: SearchContext) -> None:
        self.context, self.space, self.partitions, self.summaries = context, None, {}, set()

    def record_cut(self, round_number: int, progress: dict[int, Progress]) -> None:
        self._cuts[round_number] = progress
        self._cuts.pop(round_number - _MAX_CUT_COUNT, None)

    def create_inventory(self, stored_heads: list[bytes], cut: Cut | None) -> Inventory:
        """A log whose segments are not among `stored_heads` will be saved anew."""
        is_known = cut is not None and cut.epoch == self._cut_epoch
        progress = self._cuts.get(cut.round_number, {}) if cut and is_known else {}
        self._live_progress = {i: each for i, each in progress.items() if i in self.partitions}
        for partition in self.partitions.values():
            if partition.head not in stored_heads:
                partition.head, partition.saved_count = b"", 0
        logs = (self.partitions[index].marks for index in self._live_progress)
        return Inventory(
            tuple(stored_heads),
            tuple(self._live_progress),
            max((marks[-1].round_number for marks in logs if marks), default=0),
        )

    def begin_assignment(self, epoch: int, assignment: Assignment) -> None:
        """Take the kept partitions back to the cut, and discard the others."""
        kept_indexes = (owned.index for owned in assignment.partitions if owned.is_kept)
        self.partitions = {index: self.partitions[index] for index in kept_indexes}
        for index, partition in self.partitions.items():
            partition.expanded_count, partition.replayed_count = self._live_progress[index]
        self._cut_epoch, self._cuts = epoch, {}

    def add_partition(self, partition: Partition, round_number: int) -> None:
        """`partition` is ready for the round after `round_number`."""
        self.partitions[partition.index] = partition
        self._cuts.setdefault(round_number, {})[partition.index] = partition.get_progress()
