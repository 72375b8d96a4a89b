"""The deadline, cancellation and progress of one run."""

import asyncio
import time
from collections.abc import Callable

from retrycheck.pipeline.phases import PhaseTimer
from retrycheck.premises.checks import Outcome


class RunControl:
    """`deadline_seconds` counts from `start_time`, on the monotonic clock; `None` is no deadline.

    The checks of `skipped_task_keys` are slow, and the base of the run has them too. Unless the
    cache has their results by now, they are unknown at once. With `has_peer_servers`, others may
    be computing the same checks into the same cache.

    The pipeline keeps `check_count`, the number of checks that the cache lacked so far,
    `running_task_keys`, those of them that have no result yet, `overdue_task_keys`, those that
    were skipped or passed the deadline, and `unstarted_task_keys`, those met after a cancellation.
    `abandoned_operations` has the operation of each of the last two, and `abandoned_outcomes` its
    outcome. A skipped check of `inherited_outcomes` gets that outcome, whatever the cache has.
    It sets `is_planned` and calls `report_planned` after the first evaluation, the last step that
    may take seconds before the run waits. A run that `is_preload` is planned to its end, even if it
    is cancelled.
    """

    def __init__(
        self,
        deadline_seconds: float | None = None,
        start_time: float | None = None,
        skipped_task_keys: frozenset[bytes] = frozenset(),
        has_peer_servers: bool = False,
    ) -> None:
        self.start_time = time.monotonic() if start_time is None else start_time
        self.deadline_seconds = deadline_seconds
        self.skipped_task_keys = skipped_task_keys
        self.has_peer_servers = has_peer_servers
        self.overdue_task_keys: set[bytes] = set()
        self.unstarted_task_keys: set[bytes] = set()
        self.abandoned_operations: dict[bytes, str] = {}
        self.abandoned_outcomes: dict[bytes, Outcome] = {}
        self.inherited_outcomes: dict[bytes, Outcome] = {}
        self.outage_seconds = self.earlier_outage_seconds = 0.0
        self.is_cancelled = self.is_planned = self.is_preload = False
        self.check_count = 0
        self.running_task_keys: set[bytes] = set()
        self.timer = PhaseTimer()
        self.wakeup = asyncio.Event()
        self.report_planned: Callable[[], None] = lambda: None

    def cancel(self) -> None:
        """End the run now, with its unfinished obligations unknown."""
        self.is_cancelled = True
        self.wakeup.set()

    def use_only_cache(self) -> None:
        """Plan the whole model, and skip each check that the cache lacks."""
        self.is_preload = True
        self.cancel()

    def record_outages(self, total_seconds: float) -> None:
        """`total_seconds` is the length of all outages of the store, those before the run too."""
        self.outage_seconds = max(total_seconds - self.earlier_outage_seconds, 0.0)

    def skip_checks(self, task_keys: set[bytes]) -> None:
        self.skipped_task_keys |= task_keys
        self.wakeup.set()
