"""Segments: the immutable files that hold the log of a partition.

A segment is named by the digest of its content, and names its predecessor. The digest in a
committed checkpoint therefore vouches for a whole log, and no old, torn or corrupt file matches it.
"""

import contextlib
import hashlib
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence

import msgspec

from retrycheck.cluster.partitioned.compression import compress_states, decompress_states
from retrycheck.cluster.partitioned.partitions import RoundMark
from retrycheck.cluster.partitioned.ports import Disk
from retrycheck.schema.values import Value
from retrycheck.search.interfaces import States


class SegmentError(Exception):
    """A segment is missing, or does not match its digest."""


class SegmentHeader(Value, frozen=True, array_like=True):
    """`previous` is empty in the first segment. `round_number` is that of its `SavedLog`."""

    previous: bytes
    partition_index: int
    epoch: int
    round_number: int


class Segment(Value, frozen=True, array_like=True):
    header: SegmentHeader
    marks: tuple[RoundMark, ...]
    state_count: int
    compressed_states: memoryview


_DECODER = msgspec.msgpack.Decoder(Segment)


def encode_segment(header: SegmentHeader, marks: list[RoundMark], states: States) -> bytes:
    compressed_states = memoryview(compress_states(states))
    return msgspec.msgpack.encode(Segment(header, tuple(marks), len(states), compressed_states))


def decode_segment(data: bytes, word_count: int) -> tuple[tuple[RoundMark, ...], States]:
    """Return the marks and the states of a segment that matches its digest."""
    segment = _DECODER.decode(data)
    states = decompress_states(segment.compressed_states, segment.state_count, word_count)
    return segment.marks, states


def compute_segment_digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


class SegmentDirectory:
    """The verified segments of one search on one disk. Only background jobs use it."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._headers: dict[bytes, SegmentHeader] = {}
        self._is_verified = False
        self._unsynced: set[bytes] = set()

    def list_heads(self, first_round: int) -> list[bytes]:
        """Return the segments from `first_round` on whose predecessors are all present."""
        if not self._is_verified:
            self._verify_files()
        successors = defaultdict[bytes, list[bytes]](list)
        for digest, header in self._headers.items():
            successors[header.previous].append(digest)
        complete = successors.pop(b"", [])
        for digest in complete:
            complete += successors.pop(digest, ())
        return [digest for digest in complete if self._headers[digest].round_number >= first_round]

    def find_missing_segment(self, head: bytes) -> bytes | None:
        """Return the newest segment that the chain of `head` lacks."""
        *_, oldest = self._iter_chain(head)
        return None if oldest in self._headers else oldest

    def list_chain(self, head: bytes) -> list[bytes]:
        """Return the segments of a complete chain, oldest first."""
        return list(self._iter_chain(head))[::-1]

    def write_segment(self, data: bytes) -> bytes:
        """Store a segment, and return its digest. It is durable after `sync_segments`."""
        digest = compute_segment_digest(data)
        if digest not in self._headers:
            self._disk.write_file(digest.hex(), data)
            self._unsynced.add(digest)
            self._headers[digest] = _DECODER.decode(data).header
        return digest

    def sync_segments(self) -> None:
        if names := sorted(digest.hex() for digest in self._unsynced & self._headers.keys()):
            self._disk.sync_files(names)
        self._unsynced.clear()

    def write_chain(self, digest: bytes, segments: Sequence[bytes]) -> None:
        """Store the segment `digest` and some of its predecessors, as `read_chain` lists them."""
        for data in segments:
            if compute_segment_digest(data) != digest:
                raise SegmentError(f"a peer sent a corrupt copy of the segment {digest.hex()}")
            digest = self._headers[self.write_segment(data)].previous

    def read_chain(self, digest: bytes, max_count: int, max_bytes: int) -> list[bytes]:
        """Return `digest` and its predecessors, newest first, until either limit is reached."""
        segments, byte_count = [], 0
        for each in itertools.islice(self._iter_chain(digest), max_count):
            segments.append(self.read_segment(each))
            if (byte_count := byte_count + len(segments[-1])) >= max_bytes:
                break
        return segments

    def read_segment(self, digest: bytes) -> bytes:
        with contextlib.suppress(OSError):
            data = self._disk.read_file(digest.hex())
            if compute_segment_digest(data) == digest:
                return data
        self._is_verified = False
        raise SegmentError(f"the segment {digest.hex()} is missing or corrupt")

    def remove_unreachable_segments(self, epoch: int) -> None:
        """Keep only the segments that `epoch` wrote, and their predecessors."""
        retained: set[bytes] = set()
        for digest, header in self._headers.items():
            if header.epoch == epoch:
                retained.update(self._iter_chain(digest))
        for digest in [digest for digest in self._headers if digest not in retained]:
            del self._headers[digest]
            self._disk.remove_file(digest.hex())

    def _iter_chain(self, digest: bytes) -> Iterator[bytes]:
        """Yield `digest` and its predecessors, up to the first or a missing one."""
        while digest:
            yield digest
            header = self._headers.get(digest)
            digest = header.previous if header else b""

    def _verify_files(self) -> None:
        """Index the intact files. A file that cannot be read counts as absent."""
        self._headers.clear()
        with contextlib.suppress(OSError):
            for name in self._disk.list_files():
                with contextlib.suppress(OSError):
                    self._verify_file(name)
        self._is_verified = True

    def _verify_file(self, name: str) -> None:
        data = self._disk.read_file(name)
        digest = compute_segment_digest(data)
        if digest.hex() == name:
            # A process that was killed may have written the file without syncing it.
            self._unsynced.add(digest)
            self._headers[digest] = _DECODER.decode(data).header
        else:
            self._disk.remove_file(name)
