"""Observes a child of the server from outside, so that no loop in the child can hide."""

import contextlib

import psutil

WATCH_INTERVAL_SECONDS = 1.0

# A process that neither answers nor uses the CPU during this many intervals is paused or blocked.
_BLOCKED_INTERVAL_COUNT = 10
# A signal has stopped it, so it is not merely slow, and none of its calls is the cause.
_STOPPED_INTERVAL_COUNT = 2


class ProcessMonitor:
    """It counts intervals and CPU time, so neither a pause of the server nor load is a timeout.

    `busy_seconds` is the time for which the process or one of its children has computed, and
    `stalled_seconds` the part of it since the process last answered. `excessive_bytes` is its
    memory if that has exceeded the limit, and otherwise 0.
    """

    def __init__(self, process: psutil.Process) -> None:
        self.busy_seconds = self.stalled_seconds = 0.0
        self.excessive_bytes = 0
        self._process = process
        self._cpu_seconds = 0.0
        self._blocked_count = self._stopped_count = 0

    @property
    def was_stopped(self) -> bool:
        return self._stopped_count >= _STOPPED_INTERVAL_COUNT

    def get_memory_bytes(self) -> int:
        with contextlib.suppress(psutil.NoSuchProcess):
            return int(self._process.memory_info().rss)
        return 0

    def find_fault(self, silent_seconds: float, memory_limit_bytes: int) -> str | None:
        """Call this once in each interval. `silent_seconds` is the age of the unanswered call."""
        is_stalled, is_stopped = silent_seconds >= WATCH_INTERVAL_SECONDS, False
        previous_seconds, self._cpu_seconds = self._cpu_seconds, 0.0
        with contextlib.suppress(psutil.NoSuchProcess):
            is_stopped = self._process.status() == psutil.STATUS_STOPPED
            # A planner waits while its forks parse a large model. Finding them reads all of /proc.
            for member in (self._process, *(self._process.children() if is_stalled else ())):
                self._cpu_seconds += sum(member.cpu_times()[:2])
        seconds = min(max(self._cpu_seconds - previous_seconds, 0.0), WATCH_INTERVAL_SECONDS)
        self.busy_seconds += seconds
        self.stalled_seconds = min(self.stalled_seconds + seconds, silent_seconds)
        is_blocked = is_stalled and self._cpu_seconds == previous_seconds
        self._blocked_count = self._blocked_count + 1 if is_blocked else 0
        self._stopped_count = self._stopped_count + 1 if is_stalled and is_stopped else 0
        if self.was_stopped or self._blocked_count >= _BLOCKED_INTERVAL_COUNT:
            return "is paused or blocked"
        if (byte_count := self.get_memory_bytes()) > memory_limit_bytes:
            self.excessive_bytes = byte_count
            return f"uses {byte_count} bytes, over its limit of {memory_limit_bytes}"
        return None
