"""Measures how long the result cache has not answered, which no deadline counts."""

import contextlib
import time
from collections.abc import Iterator, Sequence

from retrycheck.pipeline.interfaces import CacheEntry, ResultCache

# A store under load answers some call within this time.
MIN_OUTAGE_SECONDS = 2.0


class OutageTimer:
    """An outage is a period in which calls are pending and none ends. Runs share one timer."""

    def __init__(self) -> None:
        self._pending_count = 0
        self._progress_time = 0.0
        self._ended_seconds = 0.0

    def measure_seconds(self) -> float:
        """Return the total length of all outages so far."""
        seconds = time.monotonic() - self._progress_time if self._pending_count else 0.0
        return self._ended_seconds + (seconds if seconds >= MIN_OUTAGE_SECONDS else 0.0)

    @contextlib.contextmanager
    def track_call(self) -> Iterator[None]:
        if not self._pending_count:
            self._progress_time = time.monotonic()
        self._pending_count += 1
        try:
            yield
        finally:
            self._ended_seconds, self._progress_time = self.measure_seconds(), time.monotonic()
            self._pending_count -= 1


class TimedCache:
    """Reports each call of `cache` to `timer`."""

    def __init__(self, cache: ResultCache, timer: OutageTimer) -> None:
        self._cache = cache
        self._timer = timer

    async def get_entries(self, keys: Sequence[bytes]) -> list[CacheEntry]:
        with self._timer.track_call():
            return await self._cache.get_entries(keys)

    async def put_entries(
        self, entries: Sequence[CacheEntry], should_replace: bool = False
    ) -> list[CacheEntry]:
        with self._timer.track_call():
            return await self._cache.put_entries(entries, should_replace)
