"""The limits and the order of the queue of unfinished runs."""

import math
from collections import Counter
from typing import NamedTuple

from retrycheck.service.shares import check_share
from retrycheck.service.storage.transactions import Transaction

_MAX_RETRY_AFTER_SECONDS = 30
# The hint is the time in which this part of the queue ends. The queue then has room for many
# retries, and has not run empty.
_DRAINED_FRACTION = 0.25
_MIN_ASSUMED_RUNS_PER_SECOND = 5.0


class QueueLimit(NamedTuple):
    """`runs_per_second` is the rate at which the cluster has recently ended runs.

    `capacity` follows that rate, up to `maximum_capacity`.
    """

    capacity: int
    runs_per_second: float = 0.0
    maximum_capacity: int = 0


class RunQueue:
    """The queue as one transaction sees it, with the runs that it adds.

    On PostgreSQL, the transactions of different servers do not see each other, and can each fill
    the same free space.
    """

    def __init__(self, transaction: Transaction) -> None:
        self._counts = Counter[str]()
        self._last_ranks = Counter[str]()
        front_ranks = []
        for submitter, state, count, first_rank, last_rank in transaction.query(
            "SELECT submitter, state, count(*), min(queue_rank), max(queue_rank) FROM runs "
            "WHERE finished_at IS NULL GROUP BY state, submitter"
        ):
            self._counts[submitter] += count
            if state == "queued":
                self._last_ranks[submitter] = last_rank
                # A cancelled run has rank 0, which says nothing about the front of the queue.
                front_ranks.append(first_rank or last_rank)
        self._front_rank: int = min(filter(None, front_ranks), default=0)

    def check_limit(self, submitter: str, limit: QueueLimit) -> None:
        """Raise a `RequestError` with a retry hint if `submitter` may not add a run."""
        total_count = self._counts.total()
        rate = max(limit.runs_per_second, _MIN_ASSUMED_RUNS_PER_SECOND)
        seconds = min(math.ceil(total_count * _DRAINED_FRACTION / rate), _MAX_RETRY_AFTER_SECONDS)
        # When the capacity falls, what some submitters hold beyond a share must not exclude all.
        share = math.ceil(limit.capacity / (len(self._counts) + 1))
        excess_count = sum(max(count - share, 0) for count in self._counts.values())
        capacity = max(min(limit.capacity + excess_count, limit.maximum_capacity), limit.capacity)
        check_share("unfinished runs", self._counts[submitter], total_count, capacity, seconds)

    def add_run(self, submitter: str) -> int:
        """Return a rank after the submitter's queued runs, but level with the front of the queue.

        Runs start in the order of their ranks, so submitters take turns.
        """
        self._counts[submitter] += 1
        self._last_ranks[submitter] = max(self._last_ranks[submitter], self._front_rank) + 1
        return self._last_ranks[submitter]
