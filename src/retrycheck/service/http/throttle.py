"""Bounds the request rate of each submitter, and the number and memory of requests in progress."""

import contextlib
import time
from collections import Counter
from collections.abc import Callable, Iterator
from http import HTTPStatus

from cachetools import TTLCache

from retrycheck.service.errors import RequestError
from retrycheck.service.shares import check_share

REQUESTS_PER_SECOND = 1000
REQUEST_BURST_COUNT = 2000
IN_PROGRESS_BYTES = 256 * 2**20
# What a request counts as in addition to its body: its buffers, its task and its connection.
REQUEST_OVERHEAD_BYTES = 2**16
IN_PROGRESS_REQUEST_COUNT = IN_PROGRESS_BYTES // REQUEST_OVERHEAD_BYTES
# The submissions, publications and uploads in progress. Each waits for the store.
IN_PROGRESS_WRITE_COUNT = 512
# Beyond a burst of refusals, clients return as fast as runs end, but at least at the minimum rate.
RETRY_BURST_COUNT = 1000
MIN_RETRIES_PER_SECOND = 25
MAX_RETRY_AFTER_SECONDS = 300

# A submitter without a refusal for this long starts with an empty schedule.
_SCHEDULE_RETENTION_SECONDS = 10
_SCHEDULED_SUBMITTER_COUNT = 10_000


class RetrySchedule:
    """Lengthens the hints of a submitter who has many refused clients, so that they take turns.

    With a constant hint, the rate of retries would grow with the number of waiting clients.
    """

    def __init__(self, get_runs_per_second: Callable[[], float]) -> None:
        self._get_runs_per_second = get_runs_per_second
        # The refused clients of each submitter that await their turn, and the time of that count.
        self._backlogs: TTLCache[str, tuple[float, float]] = TTLCache(
            _SCHEDULED_SUBMITTER_COUNT, _SCHEDULE_RETENTION_SECONDS, time.monotonic
        )

    @contextlib.contextmanager
    def spread_refusal(self, submitter: str) -> Iterator[None]:
        """Raise the hint of a `RequestError` that has one to the next free turn of `submitter`."""
        try:
            yield
        except RequestError as error:
            reply = error.reply
            if reply.retry_after_seconds is None:
                raise
            seconds = max(
                reply.retry_after_seconds, self._reserve_turn(submitter, time.monotonic())
            )
            # `SubmissionService` remembers `error`, so its hint must not change.
            raise RequestError(error.status, reply.code, reply.message, seconds) from None

    def _reserve_turn(self, submitter: str, now: float) -> int:
        """Return the seconds until that turn. The submitters share the rate evenly."""
        rate = max(self._get_runs_per_second(), MIN_RETRIES_PER_SECOND)
        rate /= max(len(self._backlogs), 1)
        count, count_time = self._backlogs.get(submitter, (0.0, now))
        count = max(count - rate * (now - count_time), 0.0) + 1
        count = min(count, RETRY_BURST_COUNT + rate * MAX_RETRY_AFTER_SECONDS)
        self._backlogs[submitter] = (count, now)
        return round((count - RETRY_BURST_COUNT) / rate)


class Throttle:
    def __init__(self, request_limit: int = IN_PROGRESS_REQUEST_COUNT) -> None:
        self._request_limit = request_limit
        self._request_counts = Counter[str]()
        self._total_request_count = 0
        self._held_bytes = Counter[str]()
        self._total_bytes = 0
        self._write_counts = Counter[str]()
        self._total_write_count = 0
        # The generic cell rate algorithm: the time at which each submitter's burst is whole again.
        self._recovery_times: dict[str, float] = {}

    @contextlib.contextmanager
    def admit_request(self, submitter: str, body_bytes: int, is_write: bool) -> Iterator[None]:
        self._count_request(submitter, time.monotonic())
        check_share(
            "bytes of requests in progress",
            self._held_bytes[submitter],
            self._total_bytes,
            IN_PROGRESS_BYTES,
            retry_after_seconds=1,
        )
        counts = (self._request_counts[submitter], self._total_request_count)
        check_share("requests in progress", *counts, self._request_limit, retry_after_seconds=1)
        if is_write:
            counts = (self._write_counts[submitter], self._total_write_count)
            check_share("submissions in progress", *counts, IN_PROGRESS_WRITE_COUNT, 1)
        self._request_counts[submitter] += 1
        self._total_request_count += 1
        self._write_counts[submitter] += is_write
        self._total_write_count += is_write
        cost = body_bytes + REQUEST_OVERHEAD_BYTES
        self._held_bytes[submitter] += cost
        self._total_bytes += cost
        try:
            yield
        finally:
            self._request_counts[submitter] -= 1
            self._total_request_count -= 1
            self._held_bytes[submitter] -= cost
            self._total_bytes -= cost
            self._write_counts[submitter] -= is_write
            self._total_write_count -= is_write

    def _count_request(self, submitter: str, now: float) -> None:
        recovery_time = max(self._recovery_times.get(submitter, now), now) + 1 / REQUESTS_PER_SECOND
        if recovery_time - now > REQUEST_BURST_COUNT / REQUESTS_PER_SECOND:
            message = f"this submitter exceeds {REQUESTS_PER_SECOND:,} requests per second"
            raise RequestError(HTTPStatus.TOO_MANY_REQUESTS, "rate_exceeded", message, 1)
        self._recovery_times[submitter] = recovery_time
