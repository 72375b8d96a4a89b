"""The rows that a process keeps in memory, because a stale page would make it answer wrongly.

These are all tokens and projects, whoever wrote them, and the latest runs that this process wrote.
A transaction need not see a row that was confirmed after its monotonic `start_time`.
"""

import threading
import time
from collections.abc import Callable, Collection, MutableMapping

from cachetools import FIFOCache

from retrycheck.service.storage.acknowledgements import rows
from retrycheck.service.storage.acknowledgements.recording import Columns, TableRows
from retrycheck.service.storage.run_index import HiddenRunsError
from retrycheck.service.storage.transactions import RepairNeededError, Transaction

COMPLETE_TABLES = ("tokens", "projects")

_RUN_COUNT = 10_000

# A row, and the monotonic time from which the store has had it.
_Entry = tuple[Columns, float]


class StaleRowsError(RepairNeededError):
    """A table of `lost`, or an index of it, lacks those rows or is damaged otherwise."""

    def __init__(self, lost: TableRows) -> None:
        super().__init__(f"the table {', '.join(lost)} is damaged, and not yet repaired")
        self.lost = lost


class RowMemory:
    def __init__(self) -> None:
        # The hidden runs for which every server has scrubbed, until a query finds them.
        self.scrubbed_run_ids: set[str] = set()
        self._lock = threading.Lock()
        self._tables: dict[str, MutableMapping[object, _Entry]] = {
            "runs": FIFOCache(_RUN_COUNT),
            **{table: {} for table in COMPLETE_TABLES},
        }
        self._runs_by_key: FIFOCache[tuple[str, str], _Entry] = FIFOCache(_RUN_COUNT)

    def add_rows(self, confirmed: TableRows, should_replace_equal: bool = True) -> None:
        now = time.monotonic()
        with self._lock:
            for table in confirmed.keys() & self._tables.keys():
                entries = self._tables[table]
                for row in confirmed[table]:
                    key = rows.get_key(table, row)
                    if key is None or not _supersedes(
                        table, row, entries.get(key), should_replace_equal
                    ):
                        continue
                    entries[key] = (row, now)
                    if table == "runs":
                        self._runs_by_key[row["submitter"], row["idempotency_key"]] = (row, now)

    def forget_projects(self) -> None:
        with self._lock:
            self._tables["projects"].clear()

    def list_complete_tables(self) -> TableRows:
        with self._lock:
            return {t: [row for row, _ in self._tables[t].values()] for t in COMPLETE_TABLES}

    def list_entries(self, table: str, keys: Collection[object] | None) -> list[_Entry]:
        with self._lock:
            entries = self._tables[table]
            if keys is None:
                return list(entries.values())
            return [entries[key] for key in keys if key in entries]

    def list_runs_by_key(self, keys: Collection[tuple[str, str]]) -> list[_Entry]:
        with self._lock:
            return [self._runs_by_key[key] for key in keys if key in self._runs_by_key]


class MemoryVerifier:
    """The `Verifier` of one transaction. `observed` has the tokens and projects that it read."""

    def __init__(self, memory: RowMemory, transaction: Transaction, start_time: float) -> None:
        self.observed: TableRows = {}
        self._memory = memory
        self._transaction = transaction
        self._start_time = start_time

    def verify_keys(self, table: str, keys: Collection[object] | None) -> None:
        entries = self._memory.list_entries(table, keys)
        known = {rows.get_key(table, row): row for row in self._select_rows(entries)}
        if table in COMPLETE_TABLES:
            stored = rows.read_rows(self._transaction, table, keys)
            self.observed.setdefault(table, []).extend(stored.values())
        else:
            stored = rows.read_rows(self._transaction, table, known)
        lost = [
            row
            for key, row in known.items()
            if row != stored.get(key)
            and rows.is_lost(self._transaction, table, row, stored.get(key))
        ]
        _refuse_lost_rows(table, lost)

    def is_latest_version(self, project: str, version: int) -> bool:
        entries = self._memory.list_entries("projects", [project])
        return all(rows.get_rank("projects", row) <= (version,) for row, _ in entries)

    def verify_unfinished_runs(self) -> None:
        """Another server would execute a run again that a stale page shows as unfinished."""
        stored = self._transaction.query("SELECT id FROM runs WHERE finished_at IS NULL")
        known = self._select_rows(self._memory.list_entries("runs", [row[0] for row in stored]))
        _refuse_lost_rows("runs", [row for row in known if row["finished_at"] is not None])

    def verify_unused_keys(self, keys: Collection[tuple[str, str]]) -> None:
        _refuse_lost_rows("runs", self._select_rows(self._memory.list_runs_by_key(keys)))

    def verify_listing(self, is_omitted: Callable[[Columns], bool]) -> None:
        known = self._select_rows(self._memory.list_entries("runs", None))
        if lost := list(filter(is_omitted, known)):
            raise StaleRowsError({"runs": lost, "run_labels": []})

    def verify_indexed_runs(self, indexed_ids: set[str], found_ids: set[str]) -> None:
        self._memory.scrubbed_run_ids -= found_ids
        if hidden_ids := indexed_ids - found_ids - self._memory.scrubbed_run_ids:
            raise HiddenRunsError(hidden_ids)

    def _select_rows(self, entries: list[_Entry]) -> list[Columns]:
        return [row for row, confirmation_time in entries if confirmation_time < self._start_time]


def _supersedes(table: str, row: Columns, known: _Entry | None, can_be_equal: bool) -> bool:
    if known is None:
        return True
    rank, known_rank = rows.get_rank(table, row), rows.get_rank(table, known[0])
    return known_rank < rank or (can_be_equal and known_rank == rank and known[0] != row)


def _refuse_lost_rows(table: str, lost: list[Columns]) -> None:
    if lost:
        raise StaleRowsError({table: lost})
