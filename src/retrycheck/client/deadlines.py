"""The part of a submission's deadline that the client enforces."""

import math
import time

from retrycheck.client.errors import ServiceError


class DeadlineError(ServiceError):
    """The run has ended, but its base, its comparison or the download of its report has not."""


class ReportDeadline:
    """The service ends a run at its deadline, so this applies only once the run has ended.

    It expires at the monotonic `end_time`, but no sooner than `min_seconds` after that.
    """

    def __init__(self, end_time: float = math.inf, min_seconds: float = 0.0) -> None:
        self._end_time, self._min_seconds = end_time, min_seconds
        self._expiry_time: float | None = None

    def record_ended_run(self) -> None:
        if self._expiry_time is None:
            self._expiry_time = max(self._end_time, time.monotonic() + self._min_seconds)

    def limit_timeout(self, seconds: float) -> float:
        """Return the part of `seconds` that precedes the expiry, or raise `DeadlineError`."""
        remaining_seconds = (self._expiry_time or math.inf) - time.monotonic()
        if remaining_seconds <= 0:
            raise DeadlineError(
                "the deadline passed during the comparison, the wait for the base, or a download"
            )
        return min(seconds, remaining_seconds)
