"""Keeps a server from computing a slow check that another server is computing.

Each server repeats the keys of its slow checks in notices. A check that another has named is
*deferred*: its run reads the result from the cache, or else it starts once the notices stop.
A deferred check is in no notice, so two servers never wait for each other.
"""

import time
from collections.abc import Iterable, Sequence

from retrycheck.cluster.pool import CheckStream, ResultCallback, WorkerPool
from retrycheck.cluster.scheduling.instructions import KeyedResult, KeyedTask
from retrycheck.cluster.statistics import SearchProgress

# Computing a faster check again costs less than the wait for the next read of the cache.
_SLOW_SECONDS = 0.3
# This outlasts a few lost notices, and that wait.
_EXPIRY_SECONDS = 2.0
# The checks of a larger run mostly wait in a backlog.
_MAX_PENDING_COUNT = 256
_DEFERRED_PROGRESS = SearchProgress(0, 0.0, 0, 1, 0, 0)


class PeerChecks:
    def __init__(self, workers: WorkerPool) -> None:
        self.deferred_count = 0
        self._workers = workers
        self._streams: set[SharedStream] = set()
        self._notice_times: dict[bytes, float] = {}

    def open_stream(self, submitter: str, deliver_results: ResultCallback) -> "SharedStream":
        self._streams.add(stream := SharedStream(self, self._workers, submitter, deliver_results))
        return stream

    def record_notice(self, task_keys: Iterable[bytes]) -> None:
        self._notice_times.update(dict.fromkeys(task_keys, time.monotonic()))

    def is_running_on_peer(self, task_key: bytes) -> bool:
        return task_key in self._notice_times

    def list_slow_checks(self) -> list[bytes]:
        latest_time = time.monotonic() - _SLOW_SECONDS
        streams = (s for s in self._streams if len(s.start_times) <= _MAX_PENDING_COUNT)
        return list({k for s in streams for k, t in s.start_times.items() if t <= latest_time})

    def start_abandoned_checks(self) -> None:
        earliest_time = time.monotonic() - _EXPIRY_SECONDS
        self._notice_times = {k: t for k, t in self._notice_times.items() if t > earliest_time}
        for stream in self._streams:
            if keys := stream.deferred_tasks.keys() - self._notice_times.keys():
                stream.submit_checks([stream.deferred_tasks.pop(key) for key in keys])

    def get_progress(self, task_key: bytes) -> SearchProgress | None:
        """A deferred check counts as being searched, so that a run can skip it as slow."""
        is_deferred = any(task_key in stream.deferred_tasks for stream in self._streams)
        return _DEFERRED_PROGRESS if is_deferred else self._workers.get_progress(task_key)


class SharedStream:
    """A `CheckStream` that defers the checks that other servers are computing."""

    def __init__(
        self, peers: PeerChecks, workers: WorkerPool, submitter: str, deliver: ResultCallback
    ) -> None:
        self.start_times: dict[bytes, float] = {}
        self.deferred_tasks: dict[bytes, KeyedTask] = {}
        self._peers, self._deliver_results = peers, deliver
        self._stream: CheckStream = workers.open_stream(submitter, self._finish_checks)

    def submit_checks(self, tasks: Sequence[KeyedTask]) -> None:
        deferred = {task[0]: task for task in tasks if self._peers.is_running_on_peer(task[0])}
        self.deferred_tasks |= deferred
        self._peers.deferred_count += len(deferred)
        tasks = [task for task in tasks if task[0] not in deferred]
        self.start_times.update(dict.fromkeys((key for key, _ in tasks), time.monotonic()))
        self._stream.submit_checks(tasks)

    def cancel_checks(self, task_keys: Sequence[bytes]) -> None:
        for task_key in task_keys:
            self.start_times.pop(task_key, None)
            self.deferred_tasks.pop(task_key, None)
        self._stream.cancel_checks(task_keys)

    def close(self) -> None:
        self._peers._streams.discard(self)
        self._stream.close()

    def _finish_checks(self, results: list[KeyedResult]) -> None:
        for task_key, _ in results:
            self.start_times.pop(task_key, None)
        self._deliver_results(results)
