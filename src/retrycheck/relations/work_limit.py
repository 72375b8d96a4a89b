"""The limit on the work of one analysis in the planner, beyond which its answer is unknown.

Work is counted, never timed, and each look-up in a view of the model counts. A count must depend
on the model alone: do not call `spend_work` under a memo that outlives the analysis.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from retrycheck.slices.values import Hazard

# About one CPU-second.
MAX_WORK = 300_000
WORK_LIMIT_REASON = (
    "Its values reach too many steps of other operations, and the planner stopped following them "
    "at its limit on work. Send a `fresh()` identifier where one is only passed on."
)


class WorkLimitError(Exception):
    pass


class WorkCounter:
    __slots__ = ("count",)

    def __init__(self) -> None:
        self.count = 0


_COUNTER = ContextVar[WorkCounter | None]("work_counter", default=None)


@contextmanager
def limit_work() -> Iterator[WorkCounter]:
    """Count the work of one analysis. That of a nested one is not added, as it may be memoized."""
    token = _COUNTER.set(counter := WorkCounter())
    try:
        yield counter
    finally:
        _COUNTER.reset(token)


def spend_work(count: int = 1) -> None:
    """Raise `WorkLimitError` once the current analysis has spent more than `MAX_WORK`."""
    if (counter := _COUNTER.get()) is not None:
        counter.count += count
        if counter.count > MAX_WORK:
            raise WorkLimitError


def create_limit_hazard(operation: str) -> Hazard:
    """Return the hazard that keeps every goal of `operation` from being proven."""
    return Hazard(operation, "is_analyzed", operation, WORK_LIMIT_REASON, cause="limit")
