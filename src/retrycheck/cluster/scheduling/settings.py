"""The scheduler's parameters. A tick is one heartbeat interval."""

from retrycheck.schema.values import Value

# Longer slices save messages, but a busy cluster must still free a short slot this often.
_SLOT_INTERVAL_SECONDS = 0.002
# A run may end with one worker in its last slice, so a slice is at most this part of its age.
_SLICE_FRACTION_OF_AGE = 0.25


class SchedulerSettings(Value, frozen=True):
    # The search time of a check, before its search is spread over the workers.
    check_seconds: float = 0.1
    # The search time of a task in a short slot, before it moves to a long slot.
    short_task_seconds: float = 0.25
    # The search time of a task in a long slot, before it is partitioned.
    long_task_seconds: float = 60.0
    # The same in a search with a limit on states, which normally ends the task much earlier.
    limited_task_seconds: float = 3600.0
    # The time of a task of the solver, which its limit on resources normally ends much earlier.
    solver_task_seconds: float = 3600.0
    # The age at which a task is partitioned if enough long slots are free to speed it up.
    promotion_ticks: int = 3
    # The time for which a batch is sized. The short one grows with a run's age.
    short_slice_seconds: float = 0.05
    maximum_short_slice_seconds: float = 0.25
    long_slice_seconds: float = 0.5
    # The time in tasks that exceeded their budget, after which a search leaves the short slots.
    discarded_search_seconds: float = 2.0
    # The worker time after which a search leaves the long slots of the reserved workers.
    reserved_search_seconds: float = 30.0
    # The fraction of the workers that long searches and partitioned searches cannot take.
    reserved_fraction: float = 0.125
    # The time for which a violation waits for the tasks before it.
    violation_wait_ticks: int = 10
    # The silence after which a worker is considered lost.
    worker_timeout_ticks: int = 5
    # The number of workers that one item may lose before its check becomes unknown. From the
    # second loss on, it runs again only at the next tick: the workers of a failing machine are lost
    # one by one, and immediate retries could reach this number on them alone.
    maximum_loss_count: int = 4

    def compute_short_slice(self, flow_seconds: float, worker_count: int) -> float:
        """Return the seconds of a slice for a flow that has had `flow_seconds` of worker time."""
        seconds = min(
            _SLOT_INTERVAL_SECONDS * worker_count,
            _SLICE_FRACTION_OF_AGE * flow_seconds / worker_count,
            self.maximum_short_slice_seconds,
        )
        return max(seconds, self.short_slice_seconds)
