"""The saving of partitions to segments, and their restoration. The disk works in the background."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

from retrycheck.cluster.partitioned.messages import SavedLog, SaveReport
from retrycheck.cluster.partitioned.partitions import Partition, RoundMark
from retrycheck.cluster.partitioned.ports import EpochPort
from retrycheck.cluster.partitioned.replication import Replication
from retrycheck.cluster.partitioned.segments import (
    SegmentDirectory,
    SegmentHeader,
    decode_segment,
    encode_segment,
)
from retrycheck.search.interfaces import States


class LogWriter:
    """Saves logs up to the lengths that they have at the start, while the search appends to them.

    No save waits for another: one may have to copy a whole chain to a new replica.
    """

    def __init__(
        self,
        port: EpochPort,
        directory: SegmentDirectory,
        replication: Replication,
        replicas: Mapping[int, str | None],
        segment_state_count: int,
    ) -> None:
        self._port = port
        self._directory = directory
        self._replication = replication
        self._replicas = replicas
        self._segment_state_count = segment_state_count
        self._started_rounds: dict[int, int] = {}
        self._unreported: dict[int, SavedLog] = {}
        self.saving_indexes: set[int] = set()

    def save_partitions(self, partitions: Sequence[Partition], round_number: int) -> None:
        """`round_number` is the last completed round. A log without new states is saved too."""
        for partition in partitions:
            index, start, end = partition.index, partition.saved_count, len(partition.states)
            is_saved = start == end and self._started_rounds.get(index) == round_number
            if not is_saved and index not in self.saving_indexes:
                self.saving_indexes.add(index)
                self._started_rounds[index] = round_number
                self._write_segment(partition, partition.head, start, end)

    def report_saved_logs(self) -> None:
        if self._unreported:
            logs, self._unreported = self._unreported, {}
            self._port.send_report(SaveReport(logs))

    def _write_segment(self, partition: Partition, previous: bytes, start: int, end: int) -> None:
        index, stop = partition.index, min(end, start + self._segment_state_count)
        header = SegmentHeader(previous, index, self._port.epoch, self._started_rounds[index])
        marks = partition.get_marks(start, stop)
        states = partition.states.get_states(start, stop).copy()

        def write_segment() -> tuple[bytes, bytes]:
            data = encode_segment(header, marks, states)
            digest = self._directory.write_segment(data)
            self._directory.sync_segments()
            return digest, data

        def continue_chain(segment: tuple[bytes, bytes]) -> None:
            digest, data = segment
            if stop < end:
                self._write_segment(partition, digest, stop, end)
                return
            partition.head, partition.saved_count = digest, end
            confirm = partial(self._confirm_log, index, SavedLog(digest, header.round_number))
            if (replica := self._replicas[index]) is None:
                confirm()
            else:
                self._replication.upload_chain(digest, data, replica, confirm)

        self._port.run_in_background(write_segment, continue_chain)

    def _confirm_log(self, index: int, log: SavedLog) -> None:
        self.saving_indexes.remove(index)
        self._unreported[index] = log
        if not self.saving_indexes:
            self.report_saved_logs()


class PartitionLoader:
    """Rebuilds the log of an empty `partition` from the chain of `head` on the local disk."""

    def __init__(
        self,
        port: EpochPort,
        directory: SegmentDirectory,
        word_count: int,
        partition: Partition,
        head: bytes,
        callback: Callable[[], None],
    ) -> None:
        self._port = port
        self._directory = directory
        self._word_count = word_count
        self._partition = partition
        self._head = head
        self._callback = callback

    def start_loading(self) -> None:
        self._port.run_in_background(
            lambda: self._directory.list_chain(self._head), self._load_segments
        )

    def _load_segments(self, digests: list[bytes], start: int = 0) -> None:
        """`start` is the log index of the first state of `digests`."""
        partition = self._partition

        def append_segment(content: tuple[tuple[RoundMark, ...], States]) -> None:
            marks, states = content
            if len(partition.states) != start:
                return  # The previous segment has failed the epoch.
            if digests[1:]:  # The disk reads the next segment meanwhile.
                self._load_segments(digests[1:], start + len(states))
            # The frontier is an index into the log, so the log must come back entry for entry.
            if partition.append_states(states) != len(states):
                raise RuntimeError(f"the segment {digests[0].hex()} has states that are not new")
            partition.marks.extend(marks)
            if not digests[1:]:
                partition.head, partition.saved_count = self._head, len(partition.states)
                self._callback()

        self._port.run_in_background(
            lambda: decode_segment(self._directory.read_segment(digests[0]), self._word_count),
            append_segment,
        )
