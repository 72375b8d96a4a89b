"""The limit on the work of one analysis in the planner, beyond which its answer is unknown.

Work is counted, never timed, and each look-up in a view of the model counts. A count must depend
on the model alone: do not call `spend_work` under a memo that outlives the analysis.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from retrycheck.slices.values import Hazard

# A few CPU-seconds. No analysis of the generated companies needs half of it.
MAX_WORK = 100_000
WORK_LIMIT_REASON = (
    "Its values reach too many steps of other operations, and the planner stopped following them "
    "at its limit on work. Send a `fresh()` identifier where one is only passed on."
)


class WorkLimitError(Exception):
    pass


class WorkCounter:
    __slots__ = ("count", "limit")

    def __init__(self, limit: int) -> None:
        self.count, self.limit = 0, limit


_COUNTER = ContextVar[WorkCounter | None]("work_counter", default=None)


@contextmanager
def limit_work(limit: int = MAX_WORK) -> Iterator[WorkCounter]:
    """Count the work of one analysis. That of a nested one is not added, as it may be memoized."""
    token = _COUNTER.set(counter := WorkCounter(limit))
    try:
        yield counter
    finally:
        _COUNTER.reset(token)


def spend_work(count: int = 1) -> None:
    """Raise `WorkLimitError` once the current analysis has spent more than its limit."""
    if (counter := _COUNTER.get()) is not None:
        counter.count += count
        if counter.count > counter.limit:
            raise WorkLimitError


def create_limit_hazard(operation: str) -> Hazard:
    """Return the hazard that keeps every goal of `operation` from being proven."""
    return Hazard(operation, "is_analyzed", operation, WORK_LIMIT_REASON, cause="limit")
