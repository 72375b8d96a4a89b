"""A parallel map over forked processes, which inherit their input and exist for one call."""

import contextlib
import itertools
import math
import os
import pickle
import signal
import threading
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from multiprocessing.connection import Connection, Pipe, wait
from queue import SimpleQueue
from typing import Any, cast

from retrycheck.cores import find_cpu_quota, list_allowed_cores
from retrycheck.memory import measure_free_bytes
from retrycheck.orphans import set_parent_death_signal

# The parent decodes all results, which it cannot do for more processes than this.
_MAX_PROCESS_COUNT = 8
# The entries of memos are mostly bytes, which take little decoding.
_MAX_FILLING_COUNT = 16
# The first indexes of so many chunks fit into the smallest buffer of a pipe.
_MAX_CHUNK_COUNT = 1024
_INDEX_BYTES = 4
_WATCH_INTERVAL_SECONDS = 1.0

_is_forking_enabled = True


def set_parallel_maps(is_enabled: bool) -> None:
    """Without them, this process computes each map itself, unless it `must_fork`."""
    global _is_forking_enabled
    _is_forking_enabled = is_enabled


def count_usable_cores() -> int:
    core_count, quota = len(list_allowed_cores()), find_cpu_quota()
    return min(core_count, quota.core_count) if quota else core_count


def map_in_forks(
    function: Callable[[int], bytes], count: int, core_count: int | None = None
) -> Iterator[bytes]:
    """Yield `function(index)` for each index below `count`, in order.

    `function` must be pure and take no lock. If a process cannot be started, is killed, is paused
    or raises an exception, this process computes the results that are missing.
    """
    with contextlib.closing(poll_forks(function, count, None, core_count)) as results:
        for index, result in enumerate(results):
            yield result or function(index)


def poll_forks(
    function: Callable[[int], bytes],
    count: int,
    timeout_seconds: float | None,
    core_count: int | None = None,
    max_process_count: int = _MAX_PROCESS_COUNT,
    *,
    must_fork: bool = False,
    runs_ahead: bool = False,
) -> Generator[bytes | None, None, None]:
    """Like `map_in_forks`, but also yield `None` whenever a wait times out.

    A result that no process has delivered is empty, and left to the caller. So are all, if only one
    process would compute them, unless `must_fork`. A process gets its indexes in ascending order.
    With `runs_ahead`, it keeps its results and goes on while the caller reads none.
    """
    process_count = min(core_count or count_usable_cores(), max_process_count, count)
    process_count = _limit_by_memory(
        process_count if _is_forking_enabled else min(process_count, 1)
    )
    parent_pid, pids = os.getpid(), list[int]()
    pending = set[Connection]()
    results: dict[int, bytes] = {}
    wait_seconds = _WATCH_INTERVAL_SECONDS if timeout_seconds is None else timeout_seconds
    try:
        if process_count > 1 or must_fork:
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                queue = _IndexQueue(count, process_count)
                stack.callback(os.close, queue.descriptor)
                for index in range(process_count):
                    pids.append(_start_process(function, queue, index, pending, runs_ahead))
        for index in range(count):
            watch_time = time.monotonic()
            while index not in results and pending:
                _receive_results(pending, results, wait_seconds)
                if time.monotonic() - watch_time >= _WATCH_INTERVAL_SECONDS:
                    watch_time = time.monotonic()
                    _kill_paused_processes(pids)
                if timeout_seconds is not None and index not in results:
                    yield None
            yield results.pop(index, b"")
    finally:
        for connection in pending:
            connection.close()
        # A fork of the caller inherits this generator, but none of the processes.
        for pid in pids if os.getpid() == parent_pid else ():
            # The kernel has reaped the process if the caller ignores `SIGCHLD`.
            with contextlib.suppress(ProcessLookupError, ChildProcessError):
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)


def iter_memo_filling(
    memos: Sequence[Sequence[dict[Any, Any]]],
    fill: Callable[[int], object],
    timeout_seconds: float | None = None,
) -> Generator[None, None, None]:
    """Call `fill(index)` in a fork, and copy here what that adds to each of `memos[index]`.

    The caller then does the same work, and finds its costly parts memoized. Yield after each result
    and each timeout.
    """

    def encode_entries(index: int) -> bytes:
        known_keys = list(map(set, memos[index]))
        fill(index)
        pairs = zip(memos[index], known_keys, strict=True)
        return pickle.dumps([{k: memo[k] for k in memo if k not in keys} for memo, keys in pairs])

    results = poll_forks(encode_entries, len(memos), timeout_seconds, None, _MAX_FILLING_COUNT)
    with contextlib.closing(results):
        for group in memos:
            while (content := next(results)) is None:
                yield
            for memo, entries in zip(group, pickle.loads(content) if content else (), strict=False):
                memo.update(entries)
            yield


def _kill_paused_processes(pids: Sequence[int]) -> None:
    import psutil  # A command that forks nothing starts without it.

    for pid in pids:
        with contextlib.suppress(psutil.Error):
            if (process := psutil.Process(pid)).status() == psutil.STATUS_STOPPED:
                process.kill()


def _limit_by_memory(process_count: int) -> int:
    """A fork copies up to about half of this process, which grows meanwhile."""
    if process_count <= 1:
        return process_count
    import psutil  # A command that forks nothing starts without it.

    memory_limited_count = measure_free_bytes() // psutil.Process().memory_info().rss
    return max(1, min(process_count, memory_limited_count))


class _IndexQueue:
    """Gives each index to one process: its own first, and then the next that no other has taken."""

    def __init__(self, count: int, process_count: int) -> None:
        self._count, self._chunk_size = count, max(1, math.ceil(count / _MAX_CHUNK_COUNT))
        self.descriptor, writer = os.pipe()
        starts = range(process_count, count, self._chunk_size)
        os.write(writer, b"".join(start.to_bytes(_INDEX_BYTES) for start in starts))
        os.close(writer)

    def iter_indexes(self, process_index: int) -> Iterator[int]:
        yield process_index
        while encoded := os.read(self.descriptor, _INDEX_BYTES):
            start = int.from_bytes(encoded)
            yield from range(start, min(start + self._chunk_size, self._count))


def _start_process(
    function: Callable[[int], bytes],
    queue: _IndexQueue,
    process_index: int,
    pending: set[Connection],
    runs_ahead: bool,
) -> int:
    """Add the connection of a new process to `pending`, and return its process ID."""
    reader, writer = Pipe()  # A socket pair, which buffers more than a pipe.
    pending.add(reader)
    with writer:
        if (pid := os.fork()) == 0:
            try:
                _detach_process(writer.fileno(), queue.descriptor)
                _send_results(function, queue.iter_indexes(process_index), writer, runs_ahead)
            finally:
                os._exit(0)
    return pid


def _detach_process(*kept_descriptors: int) -> None:
    # An inherited socket or lock would outlive a killed parent, and an inherited reader would keep
    # `send_bytes` from failing after the parent's death.
    signal.set_wakeup_fd(-1)
    set_parent_death_signal()
    limits = (-1, *sorted(kept_descriptors), os.sysconf("SC_OPEN_MAX"))
    for low, high in itertools.pairwise(limits):
        if low + 1 < high:
            os.closerange(low + 1, high)


def _send_results(
    function: Callable[[int], bytes], indexes: Iterator[int], writer: Connection, runs_ahead: bool
) -> None:
    messages = (index.to_bytes(_INDEX_BYTES) + function(index) for index in indexes)
    if not runs_ahead:
        for message in messages:
            writer.send_bytes(message)
        return
    backlog = SimpleQueue[bytes]()
    sender = threading.Thread(target=lambda: list(map(writer.send_bytes, iter(backlog.get, b""))))
    sender.start()
    for message in messages:
        backlog.put(message)
    backlog.put(b"")
    sender.join()


def _receive_results(
    pending: set[Connection], results: dict[int, bytes], timeout_seconds: float | None
) -> None:
    for connection in cast(list[Connection], wait(pending, timeout_seconds)):
        try:
            message = connection.recv_bytes()
        except (EOFError, OSError):
            pending.remove(connection)
            connection.close()
        else:
            results[int.from_bytes(message[:_INDEX_BYTES])] = message[_INDEX_BYTES:]
