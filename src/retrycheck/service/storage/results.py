"""The result cache. Only a corrupt entry is replaced, and eviction only costs a recomputation."""

import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from retrycheck.pipeline.interfaces import CacheEntry
from retrycheck.service.storage.batches import Operation, WriteOrder
from retrycheck.service.storage.database import Database, retry_until_available
from retrycheck.service.storage.migrations import migrate_schema
from retrycheck.service.storage.transactions import (
    Mode,
    RolledBackError,
    StoreError,
    StoreUnavailableError,
    Transaction,
)
from retrycheck.service.storage.urls import SQLITE_PREFIX, open_database

SECONDS_PER_DAY = 86_400
DEFAULT_RETENTION_DAYS = 30

_BATCH_SIZE = 5000

_Result = TypeVar("_Result")


class _StoredEntry(NamedTuple):
    entry: CacheEntry
    used_day: int


class _Insertion(NamedTuple):
    entries: Sequence[CacheEntry]
    should_replace: bool


class SqlResultCache:
    """A `ResultCache`. If `should_wait`, it waits for an unavailable store instead of raising."""

    def __init__(self, database: Database, should_wait: bool) -> None:
        self._database = database
        self._should_wait = should_wait

    async def get_entries(self, keys: Sequence[bytes]) -> list[CacheEntry]:
        database, today = self._database, _get_day()
        found = await self._call(lambda: self._look_up_entries(set(keys)))
        stored = [item for items in found.values() for item in items]
        if first_used := [entry.key for entry, used_day in stored if used_day < today]:
            await self._call(
                lambda: database.write_in_batch(_RECORD_USE, first_used, len(first_used))
            )
        return [entry for entry, _ in stored]

    async def put_entries(
        self, entries: Sequence[CacheEntry], should_replace: bool = False
    ) -> list[CacheEntry]:
        insertion = _Insertion(entries, should_replace)
        return await self._call(
            lambda: self._database.write_in_batch(_PUT_ENTRIES, insertion, len(entries))
        )

    async def _look_up_entries(self, keys: set[bytes]) -> dict[bytes, list[_StoredEntry]]:
        """An entry is true even on a deposed primary, and the commit of its report follows it."""
        try:
            return await self._database.look_up(Mode.UNCONFIRMED, _get_entries, keys)
        except StoreUnavailableError:
            raise
        except StoreError:
            # Only a confirmed transaction repairs a store that has lost its schema.
            return await self._database.look_up(Mode.READ, _get_entries, keys)

    async def _call(self, call: Callable[[], Awaitable[_Result]]) -> _Result:
        return await (retry_until_available(call) if self._should_wait else call())


@contextlib.asynccontextmanager
async def open_local_cache(path: Path) -> AsyncIterator[SqlResultCache]:
    """Open or create a cache in the SQLite file `path`. Its methods raise `StoreError`."""
    with contextlib.closing(open_database(f"{SQLITE_PREFIX}{path}", is_cache=True)) as database:
        await database.run(Mode.WRITE, migrate_schema)
        await evict_entries(database, DEFAULT_RETENTION_DAYS)
        yield SqlResultCache(database, should_wait=False)


async def evict_entries(database: Database, unused_day_count: int) -> int:
    """Delete the entries last read or written `unused_day_count` or more days ago, by UTC date."""
    last_day = _get_day() - unused_day_count
    evicted_count = 0
    while batch_count := await database.run(Mode.WRITE, _evict_batch, last_day):
        evicted_count += batch_count
    return evicted_count


def _get_day() -> int:
    return int(time.time() // SECONDS_PER_DAY)


def _get_entries(
    transaction: Transaction, keys: Sequence[bytes]
) -> dict[bytes, list[_StoredEntry]]:
    found = defaultdict(list)
    for key, facts_digest, result, used_day in transaction.query_keys(
        "SELECT key, facts_digest, result, used_day FROM cached_results WHERE key IN {keys}", keys
    ):
        # A flipped bit can change the type of a value in SQLite. An empty result is corrupt.
        if isinstance(key, bytes) and isinstance(facts_digest, bytes):
            entry = CacheEntry(key, facts_digest, result if isinstance(result, bytes) else b"")
            found[key].append(_StoredEntry(entry, used_day if isinstance(used_day, int) else 0))
    return found


def _put_entries(
    transaction: Transaction, insertions: Sequence[_Insertion]
) -> list[list[CacheEntry]]:
    """Insert the entries that are new or replace one, and return the stored entry for each."""
    replacements = {
        (entry.key, entry.facts_digest): entry
        for entries, should_replace in insertions
        if should_replace
        for entry in entries
    }
    stored = {(e.key, e.facts_digest): e for entries, _ in insertions for e in entries}
    stored |= replacements
    transaction.execute_many(
        "DELETE FROM cached_results WHERE key = ? AND facts_digest = ?", sorted(replacements)
    )
    today = _get_day()
    inserted_count = transaction.insert_rows(
        "INSERT INTO cached_results (key, facts_digest, result, used_day) {rows} "
        "ON CONFLICT DO NOTHING",
        sorted((*identifier, entry.result, today) for identifier, entry in stored.items()),
    )
    if inserted_count < len(stored):
        found = _get_entries(transaction, list({key for key, _ in stored}))
        stored = {(e.key, e.facts_digest): e for items in found.values() for e, _ in items}
    try:
        return [[stored[e.key, e.facts_digest] for e in entries] for entries, _ in insertions]
    except KeyError:
        raise RolledBackError("a cached result was evicted during its insertion") from None


def _record_use(transaction: Transaction, requests: Sequence[list[bytes]]) -> list[None]:
    # Waiting for a row that another server is updating could deadlock, and would gain nothing.
    transaction.query_keys(
        "UPDATE cached_results SET used_day = ? WHERE (key, facts_digest) IN "
        "(SELECT key, facts_digest FROM cached_results WHERE key IN {keys} "
        f"{transaction.skip_locked_clause})",
        list(set[bytes]().union(*requests)),
        _get_day(),
    )
    return [None] * len(requests)


_PUT_ENTRIES = Operation(_put_entries, WriteOrder.RESULTS)
_RECORD_USE = Operation(_record_use, WriteOrder.USES)


def _evict_batch(transaction: Transaction, last_day: int) -> int:
    return len(
        transaction.query(
            "DELETE FROM cached_results WHERE (key, facts_digest) IN "
            "(SELECT key, facts_digest FROM cached_results WHERE used_day <= ? LIMIT ?) "
            "RETURNING 1",
            last_day,
            _BATCH_SIZE,
        )
    )
