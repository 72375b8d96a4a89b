"""A second copy of the committed frames of a SQLite WAL (https://sqlite.org/fileformat.html).

After a crash, SQLite takes the first damaged frame for the end of the WAL, and drops every later
commit from the tables and from their copies. The caller of a function that writes holds the lock
of the writers.
"""

import contextlib
import logging
import os
import sqlite3
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import IO

_HEADER_BYTES = 32
_HEADER_PAGE_SIZE = slice(8, 12)
_HEADER_SALTS = slice(16, 24)
_FRAME_HEADER_BYTES = 24
_FRAME_SALTS = slice(8, 16)
# This is 0 unless the frame ends a commit.
_FRAME_PAGE_COUNT = slice(4, 8)
# The first is the default of SQLite. The second replaces it if that frame is damaged.
_CHECKPOINT_FRAME_INDEXES = (1000, 1100)
_LOGGER = logging.getLogger(__name__)


def copy_commits(path: Path) -> bool:
    """Append the commits that the copy lacks, flush it, and return whether a checkpoint is due."""
    with _get_wal_path(path).open("rb") as wal, _open_copy(path) as copy:
        if not _is_valid_header(header := wal.read(_HEADER_BYTES)):
            return bool(header)
        if copy.read(_HEADER_BYTES) != header:
            copy.truncate(0)
            copy.seek(0)
            copy.write(header)
        copy.flush()
        frame_bytes = _get_frame_bytes(header)
        start = _find_first_missing_frame(wal, copy, header)
        if start < (end := _find_last_commit_end(wal, copy, header, start)):
            wal.seek(start)
            copy.truncate(copy.seek(start))
            copy.writelines(wal.read(frame_bytes) for _ in range(start, end, frame_bytes))
            copy.flush()
            os.fsync(copy.fileno())
        offsets = (_HEADER_BYTES + index * frame_bytes for index in _CHECKPOINT_FRAME_INDEXES)
        salts = [_read_frame_header(wal, offset)[_FRAME_SALTS] for offset in offsets]
        return header[_HEADER_SALTS] in salts


def _find_first_missing_frame(wal: IO[bytes], copy: IO[bytes], header: bytes) -> int:
    """The last commit of `copy` may be that of a killed writer, which SQLite then overwrites."""
    offsets = _list_frame_offsets(copy, header)
    missing_offset = _HEADER_BYTES + len(offsets) * offsets.step
    for offset in reversed(offsets):
        twin = _read_frame_header(copy, offset)
        if offset != offsets[-1] and any(twin[_FRAME_PAGE_COUNT]):
            break
        if twin != _read_frame_header(wal, offset) and _has_valid_frame(wal, wal, header, offset):
            missing_offset = offset
    return missing_offset


def _find_last_commit_end(wal: IO[bytes], copy: IO[bytes], header: bytes, start: int) -> int:
    """The frames of an aborted commit can follow it, but do not continue its checksum."""
    end = offset = start
    while (frame_header := _read_frame_header(wal, offset))[_FRAME_SALTS] == header[_HEADER_SALTS]:
        # The WAL's version of a copied frame may be damaged.
        predecessors = copy if offset == start else wal
        if offset == end and not _has_valid_frame(wal, predecessors, header, offset):
            break
        offset += _get_frame_bytes(header)
        end = offset if any(frame_header[_FRAME_PAGE_COUNT]) else end
    return end


def is_wal_different(path: Path) -> bool:
    """A concurrent writer can cause a wrong `True`."""
    if not _get_wal_path(path).exists():
        return _get_copy_path(path).exists()
    with (
        contextlib.suppress(FileNotFoundError),
        _get_wal_path(path).open("rb") as wal,
        _get_copy_path(path).open("rb") as copy,
    ):
        return any(record != twin for _, record, twin in _iter_records(wal, copy))
    return False


def delete_copy(path: Path) -> None:
    """The next commit writes the whole copy again."""
    _get_copy_path(path).unlink(missing_ok=True)


def repair_wal(path: Path) -> bool:
    """Replace each damaged record of the WAL, and return whether there was one.

    A copy that differs from a valid frame is emptied, so the next commit writes it again.
    """
    if not _get_wal_path(path).exists():
        # The last connection has moved all commits into the database.
        delete_copy(path)
        return False
    with _get_wal_path(path).open("r+b") as wal, _open_copy(path) as copy:
        header = previous = b""
        is_copy_intact, is_repaired = True, False
        for offset, record, twin in _iter_records(wal, copy):
            if record != twin:
                if header and _is_valid_frame(record, previous, header):
                    is_copy_intact, twin = False, record
                elif not header or _is_valid_frame(twin, previous, header):
                    os.pwrite(wal.fileno(), twin, offset)
                    is_repaired = True
                    _LOGGER.error("%s was damaged, and is restored from its copy", wal.name)
                elif is_copy_intact:
                    raise sqlite3.DatabaseError("a frame of its WAL is damaged in both copies")
                else:
                    break
            header, previous = header or twin, twin
        os.fsync(wal.fileno())
        if not is_copy_intact:
            copy.truncate(0)
        return is_repaired


def _iter_records(wal: IO[bytes], copy: IO[bytes]) -> Iterator[tuple[int, bytes, bytes]]:
    """Yield the offset and both versions of the header, and of each frame that `copy` has.

    Yield nothing if the copy is of an earlier WAL, whose commits are all in the database.
    """
    header, twin = wal.read(_HEADER_BYTES), copy.read(_HEADER_BYTES)
    if not header or not _is_valid_header(twin):
        return
    offsets = _list_frame_offsets(copy, twin)
    if header != twin and _is_valid_header(header):
        # Each new WAL increments the first salt, so only a lost write leaves the previous one.
        if (int.from_bytes(twin[16:20]) - int.from_bytes(header[16:20])) % 2**32 != 1:
            return
    elif header != twin:
        salts = {_read_frame_header(wal, offset)[_FRAME_SALTS] for offset in offsets}
        if twin[_HEADER_SALTS] not in salts and any(map(any, salts)):
            return
    yield 0, header, twin
    for offset in offsets:
        yield offset, wal.read(offsets.step), copy.read(offsets.step)


def _list_frame_offsets(file: IO[bytes], header: bytes) -> range:
    frame_bytes = _get_frame_bytes(header)
    return range(_HEADER_BYTES, os.fstat(file.fileno()).st_size - frame_bytes + 1, frame_bytes)


def _read_frame_header(file: IO[bytes], offset: int) -> bytes:
    return os.pread(file.fileno(), _FRAME_HEADER_BYTES, offset)


def _has_valid_frame(wal: IO[bytes], predecessors: IO[bytes], header: bytes, offset: int) -> bool:
    frame_bytes = _get_frame_bytes(header)
    is_first = offset == _HEADER_BYTES
    previous = header if is_first else _read_frame_header(predecessors, offset - frame_bytes)
    return _is_valid_frame(os.pread(wal.fileno(), frame_bytes, offset), previous, header)


def _is_valid_frame(record: bytes, previous: bytes, header: bytes) -> bool:
    """The checksum of a frame continues that of the `previous` record."""
    if len(record) != _get_frame_bytes(header) or record[_FRAME_SALTS] != header[_HEADER_SALTS]:
        return False
    initial = header[24:] if previous == header else previous[16:24]
    content = record[:8] + record[_FRAME_HEADER_BYTES:]
    return _compute_checksum(content, initial, header) == record[16:24]


def _is_valid_header(header: bytes) -> bool:
    return (
        len(header) == _HEADER_BYTES
        and any(header)
        and _compute_checksum(header[:24], bytes(8), header) == header[24:]
    )


def _compute_checksum(content: bytes, initial: bytes, header: bytes) -> bytes:
    first, second = struct.unpack(">II", initial)
    for even, odd in struct.iter_unpack(">II" if header[3] & 1 else "<II", content):
        first = (first + even + second) % 2**32
        second = (second + odd + first) % 2**32
    return struct.pack(">II", first, second)


def _get_frame_bytes(header: bytes) -> int:
    return _FRAME_HEADER_BYTES + int.from_bytes(header[_HEADER_PAGE_SIZE])


def _get_wal_path(path: Path) -> Path:
    return Path(f"{path.resolve()}-wal")


def _get_copy_path(path: Path) -> Path:
    return Path(f"{path.resolve()}-wal-copy")


def _open_copy(path: Path) -> IO[bytes]:
    """A new copy gets the mode and the owner of the database, as SQLite's own files do."""
    copy_path = _get_copy_path(path)
    if not copy_path.exists():
        status = path.stat()
        copy_path.touch(0o600)
        copy_path.chmod(status.st_mode & 0o666)
        if os.geteuid() == 0:
            os.chown(copy_path, status.st_uid, status.st_gid)
    return copy_path.open("r+b")
