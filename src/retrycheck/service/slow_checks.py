"""Keeps a run from waiting for a slow or overdue check that its edit did not change.

The run skips such a check once its base is known to need it too. If that base is unfinished, the
comparison uses a *stand-in*: a run of the base's files that takes its results from the cache. A
long run finishes the base, and later runs use its results.
"""

import time
from collections.abc import Callable, Collection

from cachetools import LRUCache, TTLCache

from retrycheck.batching import iter_batches
from retrycheck.cluster.statistics import SearchProgress
from retrycheck.service.storage.blobs import DIGEST_BYTES

# A wide handler takes about half of this, and a report without it would be of less use.
SLOW_CHECK_SECONDS = 10.0
SAMPLE_INTERVAL_SECONDS = 0.25
# If more checks pass a deadline, they are a backlog: the cache was empty, or workers were missing.
MAX_SLOW_CHECK_COUNT = 256
# After this time, a run no longer waits for the backlog of its base.
BACKLOG_SECONDS = 30.0
MAX_OVERDUE_CHECK_COUNT = 10_000

_REMEMBERED_CHECK_COUNT = 10_000
# Each run that skips an overdue check renews it.
_RECENT_SECONDS = 30.0
_TASK_KEY_BYTES = 2 * DIGEST_BYTES


def split_task_keys(content: bytes) -> frozenset[bytes]:
    return frozenset(map(bytes, iter_batches(content, _TASK_KEY_BYTES)))


class SlowCheckTracker:
    """Counts the time in which workers searched for each check, over all runs of one server.

    Time in a queue counts only for a large search, and only while a slow one has the workers. So
    neither a backlog nor an outage makes a check slow.
    """

    def __init__(self, get_progress: Callable[[bytes], SearchProgress | None]) -> None:
        self._get_progress = get_progress
        self._seconds = LRUCache[bytes, float](_REMEMBERED_CHECK_COUNT)
        self._passed_deadlines = LRUCache[bytes, float](MAX_OVERDUE_CHECK_COUNT)
        self._recent_deadlines: TTLCache[bytes, float] = TTLCache(
            MAX_OVERDUE_CHECK_COUNT, _RECENT_SECONDS
        )
        self._sample_time = time.monotonic()

    def record_overdue_checks(self, task_keys: Collection[bytes], deadline_seconds: float) -> None:
        for key in task_keys:
            self._passed_deadlines[key] = max(self._passed_deadlines.get(key, 0), deadline_seconds)
            self._recent_deadlines[key] = self._passed_deadlines[key]

    def join_recent_overdue_checks(self, deadline_seconds: float) -> bytes:
        """Return the keys of those that are recent, and have passed at least `deadline_seconds`."""
        items = self._recent_deadlines.items()
        return b"".join(key for key, seconds in items if seconds >= deadline_seconds)

    def has_overdue_check(self, task_keys: Collection[bytes], deadline_seconds: float) -> bool:
        """Tell whether one of `task_keys` has passed a deadline of at least `deadline_seconds`."""
        return any(self._passed_deadlines.get(key, 0) >= deadline_seconds for key in task_keys)

    def sample_checks(self, task_keys: Collection[bytes]) -> None:
        previous_time, self._sample_time = self._sample_time, time.monotonic()
        seconds = min(self._sample_time - previous_time, 2 * SAMPLE_INTERVAL_SECONDS)
        searches = {key: search for key in task_keys if (search := self._get_progress(key))}
        running_keys = [key for key, search in searches.items() if search.worker_count]
        for task_key in searches if self.select_slow_checks(running_keys) else running_keys:
            self._seconds[task_key] = self._seconds.get(task_key, 0.0) + seconds

    def select_slow_checks(self, task_keys: Collection[bytes]) -> set[bytes]:
        return {key for key in task_keys if self._seconds.get(key, 0.0) >= SLOW_CHECK_SECONDS}
