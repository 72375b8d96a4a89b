"""The exclusive locks in a WAL stream, and the rows that the standby had before each of them.

A standby cannot read a table while it replays a transaction that has locked it. No vacuum can
remove a row of that table before the transaction ends, so its earlier rows decide meanwhile.
There is no I/O here.
"""

from typing import NamedTuple

from retrycheck.service.replicated.wal_records import (
    FIRST_USER_OID,
    RelationFile,
    TableLock,
    TransactionEnd,
)


class TableSnapshot(NamedTuple):
    """`used_blocks` have visible rows, in the file at `path` of the data directory."""

    table: str
    relation: RelationFile
    path: str
    used_blocks: frozenset[int]


class TableLocks:
    """This outlives a stream, because the standby keeps the locks when it connects again."""

    def __init__(self) -> None:
        self._snapshots: dict[TableLock, list[TableSnapshot]] = {}

    def is_known(self, lock: TableLock) -> bool:
        return any(known.lsn == lock.lsn for known in self._snapshots)

    def add_lock(self, lock: TableLock, snapshots: list[TableSnapshot]) -> None:
        self._snapshots[lock] = snapshots

    def has_lock(self) -> bool:
        return bool(self._snapshots)

    def has_locked_catalog(self) -> bool:
        return any(lock.relation_oid < FIRST_USER_OID for lock in self._snapshots)

    def find_snapshot(self, relation: RelationFile, lsn: int) -> TableSnapshot | None:
        """Return the snapshot of `relation`, if it is locked at `lsn`."""
        for lock, snapshots in self._snapshots.items():
            for snapshot in snapshots:
                if snapshot.relation == relation and lock.lsn < lsn:
                    return snapshot
        return None

    def list_released_locks(
        self, end: TransactionEnd
    ) -> list[tuple[TableLock, list[TableSnapshot]]]:
        return [
            (lock, snapshots)
            for lock, snapshots in self._snapshots.items()
            if lock.lsn < end.lsn and (not end.xids or lock.xid in end.xids)
        ]

    def remove_lock(self, lock: TableLock) -> None:
        self._snapshots.pop(lock, None)
