"""Finds the records of a WAL stream that assume that rows are gone, or that lock a table.

The layouts are those of PostgreSQL 15 and later, in the machine's byte order, with pages of 8 KiB
and an alignment of 8 bytes. There is no I/O here.
"""

import contextlib
import struct
from collections.abc import Iterator
from typing import NamedTuple

PAGE_BYTES = 8192
FIRST_USER_OID = 16384

# Magic number, flags, timeline, address, and the remaining length of a continued record.
_PAGE_HEADER = struct.Struct("=HHIQI4x")
_LONG_PAGE_HEADER_BYTES = 40
_SEGMENT_BYTES = 2**24
_PAGE_CONTINUES_RECORD, _PAGE_HAS_LONG_HEADER = 0x1, 0x2
_RECORD_LENGTH = struct.Struct("=I")
# The transaction, the LSN of the previous record, the operation, and the resource manager.
_RECORD_HEADER = struct.Struct("=4xIQBB6x")
_XLOG_MANAGER, _HEAP2_MANAGER, _HEAP_MANAGER, _BTREE_MANAGER = 0, 9, 10, 11
_TRANSACTION_MANAGER, _STANDBY_MANAGER = 1, 8
_OPERATION_MASK = 0xF0
_SHUTDOWN_CHECKPOINT, _END_OF_RECOVERY, _EXCLUSIVE_LOCK = 0x00, 0x90, 0x00
_COMMIT, _ABORT, _TRANSACTION_HAS_FLAGS = 0x00, 0x20, 0x80
_TRANSACTION_HAS_DATABASE, _TRANSACTION_HAS_CHILDREN, _TRANSACTION_DROPS_FILES = 0x1, 0x2, 0x4
# The flags that follow the time of a commit or an abort.
_TRANSACTION_HEADER = struct.Struct("=8xI")
_DATABASE_BYTES = 8
_COUNT = struct.Struct("=I")
# The transaction, the database and the relation of the first lock in a record.
_LOCK = struct.Struct("=4xIII")
_INITIALIZES_PAGE = 0x80
# The block's identifier in the record, its fork with flags, and the length of its data.
_BLOCK_HEADER = struct.Struct("=BBH")
_MAX_BLOCK_ID = 32
_FORK_MASK, _BLOCK_HAS_IMAGE, _BLOCK_HAS_SAME_RELATION = 0x0F, 0x10, 0x80
# The length of the image, the offset of its omitted free space, and flags.
_IMAGE_HEADER = struct.Struct("=HHB")
_IMAGE_IS_COMPRESSED = 0x1C
_RELATION = struct.Struct("=III")
_BLOCK_NUMBER = struct.Struct("=I")
# The lengths of the headers that follow those of the blocks, by identifier.
_OTHER_HEADER_BYTES = {252: 5, 253: 3, 254: 5, 255: 2}
_MAIN_DATA_IDS = (254, 255)
# The end of the line pointers, and the flags of a B-tree page.
_INDEX_PAGE = struct.Struct(f"=12xH{PAGE_BYTES - 18}xH2x")
_INDEX_PAGE_IS_LEAF, _INDEX_PAGE_TYPE_MASK = 0x1, 0x1D
_LINE_POINTERS_OFFSET = 24
_LINE_POINTER = struct.Struct("=I")
_ITEM_OFFSET_MASK, _ITEM_IS_DEAD = 0x7FFF, 0x18000
_ITEM_LENGTH_SHIFT = 17
_TID = struct.Struct("=HHH")


class RelationFile(NamedTuple):
    tablespace_oid: int
    database_oid: int
    file_number: int


class Removal(NamedTuple):
    """The record at `lsn` initializes `block` of a table, or marks `tids` as dead in an index."""

    lsn: int
    previous_lsn: int
    relation: RelationFile
    block: int
    tids: tuple[tuple[int, int], ...] = ()
    # No transaction commits after this LSN and before `lsn`.
    last_commit_lsn: int = 0


class TableLock(NamedTuple):
    """The transaction `xid` has locked a relation exclusively. See `Removal` for the LSNs."""

    lsn: int
    xid: int
    database_oid: int
    relation_oid: int
    last_commit_lsn: int


class TransactionEnd(NamedTuple):
    """`xids` has the transaction and then its subtransactions. It is empty if all have ended."""

    lsn: int
    xids: tuple[int, ...] = ()
    is_commit_with_dropped_files: bool = False


Event = Removal | TableLock | TransactionEnd


class _BlockReference(NamedTuple):
    relation: RelationFile
    block: int
    image: bytes


class RemovalFinder:
    """A stream starts at a page, and each of its chunks ends with a page or a record."""

    def __init__(self) -> None:
        self._next_lsn = 0
        # None if the stream has started within the current record.
        self._record_lsn: int | None = None
        self._parts: list[bytes] = []
        self._missing_byte_count = 0
        self._last_record_lsn = 0
        self._last_commit_lsn = 0

    def get_last_record_lsn(self, chunk_lsn: int) -> int:
        """Return the LSN of the last whole record before the next chunk, or 0 if it is unknown."""
        return self._last_record_lsn if chunk_lsn == self._next_lsn else 0

    def find_events(self, chunk_lsn: int, chunk: bytes) -> Iterator[Event]:
        for lsn, record in self.split_records(chunk_lsn, chunk):
            # The standby rejects a damaged record by its checksum, unless it already has it.
            with contextlib.suppress(struct.error, LookupError):
                *_, manager = _RECORD_HEADER.unpack_from(record)
                if manager == _TRANSACTION_MANAGER:
                    self._last_commit_lsn = lsn
                yield from _decode_locking(lsn, record, self._last_commit_lsn)
                for removal in _decode_removals(lsn, record):
                    yield removal._replace(last_commit_lsn=self._last_commit_lsn)

    def split_records(self, chunk_lsn: int, chunk: bytes) -> Iterator[tuple[int, bytes]]:
        """Yield the LSN and the content of each record that ends in `chunk`."""
        if chunk_lsn != self._next_lsn:
            self._missing_byte_count = self._last_record_lsn = 0
            self._last_commit_lsn = chunk_lsn
        self._next_lsn, offset = chunk_lsn + len(chunk), 0
        while offset < len(chunk):
            page_end = min(len(chunk), offset + PAGE_BYTES - (chunk_lsn + offset) % PAGE_BYTES)
            if (chunk_lsn + offset) % PAGE_BYTES == 0:
                offset += self._read_page_header(chunk, offset)
                continue
            if not self._missing_byte_count:
                (self._missing_byte_count,) = _RECORD_LENGTH.unpack_from(chunk, offset)
                self._record_lsn, self._parts = chunk_lsn + offset, []
            if not self._missing_byte_count:
                # Zeros fill the rest of a segment after a switch.
                offset = page_end
                continue
            part = chunk[offset : min(page_end, offset + self._missing_byte_count)]
            self._parts.append(part)
            self._missing_byte_count -= len(part)
            offset += len(part) + -len(part) % 8
            if not self._missing_byte_count and self._record_lsn is not None:
                self._last_record_lsn = self._record_lsn
                yield self._record_lsn, b"".join(self._parts)

    def _read_page_header(self, chunk: bytes, offset: int) -> int:
        """Return its length. A crash can leave a record that the next page does not continue."""
        _, flags, _, _, remaining_byte_count = _PAGE_HEADER.unpack_from(chunk, offset)
        expected_count = remaining_byte_count if flags & _PAGE_CONTINUES_RECORD else 0
        if expected_count != self._missing_byte_count:
            self._record_lsn, self._missing_byte_count = None, expected_count
        return _LONG_PAGE_HEADER_BYTES if flags & _PAGE_HAS_LONG_HEADER else _PAGE_HEADER.size


def get_previous_end(lsn: int) -> int:
    """Return where the WAL before the record at `lsn` ends, without a page header between them.

    A standby that has a page header expects its first record. If the page starts a segment, it then
    stops each new WAL receiver before that connects.
    """
    if lsn % PAGE_BYTES == _PAGE_HEADER.size or lsn % _SEGMENT_BYTES == _LONG_PAGE_HEADER_BYTES:
        return lsn - lsn % PAGE_BYTES
    return lsn


def is_same_record(first: Event, second: Event) -> bool:
    """Two timelines can share an LSN, and `last_commit_lsn` depends on the start of the stream."""
    return first[:3] == second[:3]


def _decode_locking(
    lsn: int, record: bytes, last_commit_lsn: int
) -> Iterator[TableLock | TransactionEnd]:
    xid, previous_lsn, operation, manager = _RECORD_HEADER.unpack_from(record)
    operation &= _OPERATION_MASK
    if manager == _XLOG_MANAGER and operation in (_SHUTDOWN_CHECKPOINT, _END_OF_RECOVERY):
        yield TransactionEnd(lsn)
    elif manager == _STANDBY_MANAGER and operation == _EXCLUSIVE_LOCK:
        holder_xid, database_oid, relation_oid = _LOCK.unpack_from(_get_main_data(record))
        # Other processes repeat the locks for new standbys, even after the holder has ended.
        if holder_xid == xid:
            # `last_commit_lsn` can be the start of the stream, with no record before `lsn`.
            commit_lsn = min(last_commit_lsn, previous_lsn)
            yield TableLock(lsn, xid, database_oid, relation_oid, commit_lsn)
    elif manager == _TRANSACTION_MANAGER and operation in (_COMMIT, _ABORT):
        yield TransactionEnd(lsn, (xid,))
    elif manager == _TRANSACTION_MANAGER and operation ^ _TRANSACTION_HAS_FLAGS in (
        _COMMIT,
        _ABORT,
    ):
        content, children = _get_main_data(record), tuple[int, ...]()
        (flags,) = _TRANSACTION_HEADER.unpack_from(content)
        if flags & _TRANSACTION_HAS_CHILDREN:
            offset = _TRANSACTION_HEADER.size + _DATABASE_BYTES * (
                flags & _TRANSACTION_HAS_DATABASE
            )
            (count,) = _COUNT.unpack_from(content, offset)
            children = struct.unpack_from(f"={count}I", content, offset + _COUNT.size)
        drops_files = not operation & _ABORT and bool(flags & _TRANSACTION_DROPS_FILES)
        yield TransactionEnd(lsn, (xid, *children), drops_files)


def _get_main_data(record: bytes) -> bytes:
    """`record` refers to no block."""
    offset = _RECORD_HEADER.size
    while record[offset] not in _MAIN_DATA_IDS:
        offset += _OTHER_HEADER_BYTES[record[offset]]
    return record[offset + _OTHER_HEADER_BYTES[record[offset]] :]


def _decode_removals(lsn: int, record: bytes) -> Iterator[Removal]:
    _, previous_lsn, operation, manager = _RECORD_HEADER.unpack_from(record)
    if manager in (_HEAP_MANAGER, _HEAP2_MANAGER) and operation & _INITIALIZES_PAGE:
        relation, block, _ = _decode_blocks(record)[0]
        yield Removal(lsn, previous_lsn, relation, block)
    elif manager in (_XLOG_MANAGER, _BTREE_MANAGER):
        for relation, block, image in _decode_blocks(record):
            # The leader builds the other indexes again; see `repairs`.
            is_catalog = relation.file_number < FIRST_USER_OID
            if is_catalog and image and (tids := _list_dead_tids(image)):
                yield Removal(lsn, previous_lsn, relation, block, tids)


def _decode_blocks(record: bytes) -> list[_BlockReference]:
    """All headers come first, and then the image and the data of each block."""
    offset, payload_bytes, headers = _RECORD_HEADER.size, 0, []
    relation = RelationFile(0, 0, 0)
    while offset + payload_bytes < len(record):
        if (block_id := record[offset]) > _MAX_BLOCK_ID:
            offset += _OTHER_HEADER_BYTES[block_id]
            if block_id in _MAIN_DATA_IDS:
                break
            continue
        _, flags, data_bytes = _BLOCK_HEADER.unpack_from(record, offset)
        offset += _BLOCK_HEADER.size
        image_bytes = hole_offset = image_flags = 0
        if flags & _BLOCK_HAS_IMAGE:
            image_bytes, hole_offset, image_flags = _IMAGE_HEADER.unpack_from(record, offset)
            # A compressed image with a hole also has the length of the hole.
            offset += _IMAGE_HEADER.size + 2 * bool(
                image_flags & _IMAGE_IS_COMPRESSED and hole_offset
            )
        if not flags & _BLOCK_HAS_SAME_RELATION:
            relation = RelationFile(*_RELATION.unpack_from(record, offset))
            offset += _RELATION.size
        (block,) = _BLOCK_NUMBER.unpack_from(record, offset)
        offset += _BLOCK_NUMBER.size
        is_readable = not (flags & _FORK_MASK or image_flags & _IMAGE_IS_COMPRESSED)
        headers.append((relation, block, payload_bytes, image_bytes * is_readable, hole_offset))
        payload_bytes += image_bytes + data_bytes
    references = []
    for relation, block, start, image_bytes, hole_offset in headers:
        if image := record[offset + start : offset + start + image_bytes]:
            image = image[:hole_offset] + bytes(PAGE_BYTES - image_bytes) + image[hole_offset:]
        references.append(_BlockReference(relation, block, image))
    return references


def _list_dead_tids(page: bytes) -> tuple[tuple[int, int], ...]:
    """Return the rows of the dead entries of a B-tree leaf. A table's dead items have no length."""
    pointers_end, flags = _INDEX_PAGE.unpack(page)
    if flags & _INDEX_PAGE_TYPE_MASK != _INDEX_PAGE_IS_LEAF:
        return ()
    entries = (
        _TID.unpack_from(page, pointer & _ITEM_OFFSET_MASK)
        for (pointer,) in _LINE_POINTER.iter_unpack(page[_LINE_POINTERS_OFFSET:pointers_end])
        if pointer & _ITEM_IS_DEAD == _ITEM_IS_DEAD and pointer >> _ITEM_LENGTH_SHIFT
    )
    return tuple((high << 16 | low, number) for high, low, number in entries)
