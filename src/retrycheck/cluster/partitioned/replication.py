"""The transfer of segments between the disks of workers.

The recipient pulls a chain from its head backwards, until it meets a segment that it has. That
replicates a saved log, and moves a partition to a new owner.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from retrycheck.cluster.partitioned.messages import (
    ChainReplicated,
    FetchSegments,
    ReplicateChain,
    SegmentData,
)
from retrycheck.cluster.partitioned.ports import EpochPort
from retrycheck.cluster.partitioned.segments import SegmentDirectory

ReplicationBody = ReplicateChain | ChainReplicated | FetchSegments | SegmentData

# Each request of a transfer asks for this multiple of the segments of the previous one. A long
# chain then takes few round trips, and a short gap fetches few segments that the recipient has.
_REQUEST_GROWTH_FACTOR = 4
_MAX_REQUEST_COUNT = 1024


class _Transfer(NamedTuple):
    """The chain of `head` moves from or to `peer`. `callback` runs when it is on disk.

    An owner that restores a log does not wait until it is durable: its next save syncs it.
    """

    head: bytes
    peer: str
    callback: Callable[[], None]
    request_count: int = 1
    should_sync: bool = True


class Replication:
    """A message has segments of up to `message_bytes`, and one more."""

    def __init__(self, port: EpochPort, directory: SegmentDirectory, message_bytes: int) -> None:
        self._port = port
        self._directory = directory
        self._message_bytes = message_bytes
        # The first is keyed by the requested segment, and the second by the head.
        self._downloads: dict[bytes, _Transfer] = {}
        self._uploads: dict[bytes, _Transfer] = {}
        self._upload_tick_counts: dict[bytes, int] = {}

    def download_chain(self, head: bytes, source: str, callback: Callable[[], None]) -> None:
        self._continue_download(_Transfer(head, source, callback, _REQUEST_GROWTH_FACTOR**2, False))

    def upload_chain(
        self, head: bytes, data: bytes, replica: str, callback: Callable[[], None]
    ) -> None:
        """`data` is the segment `head`, which is usually all that `replica` lacks."""
        self._uploads[head] = _Transfer(head, replica, callback)
        self._port.send_peer_message(replica, ReplicateChain(head, data))

    def get_awaited_peers(self) -> set[str]:
        return {item.peer for item in (*self._downloads.values(), *self._uploads.values())}

    def repeat_overdue_uploads(self, timeout_ticks: int) -> None:
        """Call this at each tick. A replica that lost a message still answers pings."""
        counts = self._upload_tick_counts
        self._upload_tick_counts = {head: counts.get(head, 0) + 1 for head in self._uploads}
        for head, tick_count in self._upload_tick_counts.items():
            if tick_count % timeout_ticks == 0:
                self._port.send_peer_message(self._uploads[head].peer, ReplicateChain(head, b""))

    def handle_message(self, sender: str, body: ReplicationBody) -> None:
        send = self._port.send_peer_message
        match body:
            case ReplicateChain(head, data):
                transfer = _Transfer(head, sender, lambda: send(sender, ChainReplicated(head)))
                self._continue_download(transfer, head, [data] if data else [])
            case ChainReplicated(head) if head in self._uploads:
                self._uploads.pop(head).callback()
            case FetchSegments(digest, count):
                self._port.run_in_background(
                    lambda: self._directory.read_chain(digest, count, self._message_bytes),
                    lambda segments: send(sender, SegmentData(digest, segments)),
                )
            case SegmentData(digest, segments) if digest in self._downloads:
                self._continue_download(self._downloads.pop(digest), digest, segments)

    def _continue_download(
        self, transfer: _Transfer, first_digest: bytes = b"", segments: Sequence[bytes] = ()
    ) -> None:
        def store_segments() -> bytes | None:
            self._directory.write_chain(first_digest, segments)
            missing = self._directory.find_missing_segment(transfer.head)
            if missing is None and transfer.should_sync:
                self._directory.sync_segments()
            return missing

        def request_segments(digest: bytes | None) -> None:
            if digest is None:
                transfer.callback()
                return
            count = min(transfer.request_count * _REQUEST_GROWTH_FACTOR, _MAX_REQUEST_COUNT)
            self._downloads[digest] = transfer._replace(request_count=count)
            self._port.send_peer_message(
                transfer.peer, FetchSegments(digest, transfer.request_count)
            )

        self._port.run_in_background(store_segments, request_segments)
