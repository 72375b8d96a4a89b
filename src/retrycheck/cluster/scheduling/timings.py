"""The times of checks. They are reported, and no decision of the scheduler depends on them."""

import logging
import time
from dataclasses import dataclass, field

import msgspec

from retrycheck.slices.results import CheckTask

SLOW_CHECK_SECONDS = 1.0

_LOGGER = logging.getLogger(__name__)


@dataclass(slots=True)
class CheckTiming:
    """`serial_seconds` is the worker time outside the check's spread searches, less first slices.

    `search_seconds` is that of the `search_count` spread searches.
    """

    submission_time: float = field(default_factory=time.monotonic)
    start_time: float = 0.0
    serial_seconds: float = 0.0
    search_seconds: float = 0.0
    search_count: int = 0


class CheckTotals:
    def __init__(self) -> None:
        self.queued_seconds = self.running_seconds = 0.0

    def record_check(self, task: msgspec.Raw, timing: CheckTiming) -> None:
        """Add a check that has just ended, and log it if it was slow."""
        queued_seconds = timing.start_time - timing.submission_time
        seconds = time.monotonic() - timing.start_time
        self.queued_seconds += queued_seconds
        self.running_seconds += seconds
        if seconds >= SLOW_CHECK_SECONDS and _LOGGER.isEnabledFor(logging.INFO):
            members = {
                "goal": _describe_goal(task),
                "queued_seconds": round(queued_seconds, 3),
                "seconds": round(seconds, 3),
                "serial_seconds": round(timing.serial_seconds, 3),
                "search_seconds": round(timing.search_seconds, 3),
                "search_count": timing.search_count,
            }
            _LOGGER.info("ended a slow check", extra=members)


def _describe_goal(task: msgspec.Raw) -> str:
    try:
        goal = msgspec.msgpack.decode(task, type=CheckTask).slice.goal
    except msgspec.DecodeError:
        return ""
    return f"{goal.operation} {goal.property}"
