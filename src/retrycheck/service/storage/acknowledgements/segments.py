"""The files of the log. One process creates a *segment*, and no other ever appends to it.

A record is written before its transaction commits, and followed by an empty entry with the same
number afterwards. Only the last record can therefore be in doubt, and the store's count decides it.
"""

import fcntl
import hashlib
import os
import struct
from collections.abc import Iterator
from pathlib import Path

import msgspec
import zstandard

from retrycheck.durable_files import adopt_owner, sync_path
from retrycheck.service.storage.acknowledgements.recording import TableRows

# The marker includes the version of the format, and lets a reader continue after damage.
_MARKER = b"rcklog1\n"
# The marker, the number of the record, the length of its content, and the digest.
_HEADER = struct.Struct("!8sIQ32s")


class SegmentWriter:
    """The file is locked until `close`, which keeps other processes from deleting it."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.record_count = self.last_record_bytes = 0
        self._file = open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb", 0)  # noqa: SIM115
        fcntl.flock(self._file, fcntl.LOCK_EX)
        adopt_owner(path, path.parent)
        sync_path(path.parent)

    def get_byte_count(self) -> int:
        return self._file.tell()

    def append_record(self, rows: TableRows) -> None:
        content = zstandard.compress(msgspec.msgpack.encode(rows), 1)
        self.last_record_bytes = len(content)
        self._write_entry(content)

    def confirm_record(self) -> None:
        self._write_entry(b"")
        os.fdatasync(self._file.fileno())
        self.record_count += 1

    def close(self) -> None:
        with self._file:
            # A fork may hold a copy of the descriptor.
            fcntl.flock(self._file, fcntl.LOCK_UN)
            # A record in doubt may have committed.
            os.fdatasync(self._file.fileno())

    def _write_entry(self, content: bytes) -> None:
        number = self.record_count + 1
        digest = _compute_digest(self.path, number, content)
        remainder = memoryview(_HEADER.pack(_MARKER, number, len(content), digest) + content)
        while remainder:
            remainder = remainder[self._file.write(remainder) :]


def count_confirmed_records(path: Path) -> int:
    """Read only the last entry, unless the segment ends with a record in doubt or with damage."""
    with path.open("rb") as file:
        file.seek(max(os.fstat(file.fileno()).st_size - _HEADER.size, 0))
        entries = list(_iter_entries(path, file.read(_HEADER.size)))
    entries = entries or list(_iter_entries(path, path.read_bytes()))
    return max((number - bool(content) for number, content in entries), default=0)


def read_records(path: Path) -> dict[int, bytes]:
    """Return the intact records by number, which starts at 1. A deleted segment has none."""
    try:
        return {n: content for n, content in _iter_entries(path, path.read_bytes()) if content}
    except FileNotFoundError:
        return {}


def decode_record(content: bytes) -> TableRows:
    return msgspec.msgpack.decode(zstandard.decompress(content), type=TableRows)


def delete_covered_segment(path: Path, record_count: int) -> bool:
    """Delete the file if it is closed, and has no confirmed record after `record_count`."""
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if count_confirmed_records(path) > record_count:
                return False
            path.unlink()
    except (BlockingIOError, FileNotFoundError):
        return False
    return True


def _iter_entries(path: Path, data: bytes) -> Iterator[tuple[int, bytes]]:
    offset = data.find(_MARKER)
    while 0 <= offset <= len(data) - _HEADER.size:
        _, number, length, digest = _HEADER.unpack_from(data, offset)
        start = offset + _HEADER.size
        content = data[start : min(start + length, len(data))]
        is_intact = digest == _compute_digest(path, number, content)
        if is_intact:
            yield number, content
        offset = data.find(_MARKER, start + length if is_intact else offset + 1)


def _compute_digest(path: Path, number: int, content: bytes) -> bytes:
    """The name and the number bind an entry to its position."""
    digest = hashlib.sha256(f"{path.stem}/{number}/".encode())
    digest.update(content)
    return digest.digest()
