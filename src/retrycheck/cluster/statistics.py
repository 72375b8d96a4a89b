"""What the scheduler reports about itself."""

from retrycheck.schema.values import Value


class SearchProgress(Value, frozen=True):
    """The progress of the current search of a check.

    `frontier_count` covers the partitioned searches only.
    """

    state_count: int
    states_per_second: float
    frontier_count: int
    worker_count: int
    scenario_count: int
    completed_scenario_count: int


class PoolStatistics(Value, frozen=True):
    """Members that end in `_count` are gauges, and those that end in `_total` are counters."""

    worker_count: int
    busy_worker_count: int
    standby_worker_count: int
    busy_worker_seconds_total: float
    unfinished_check_count: int
    search_count: int
    partitioned_search_count: int
    completed_checks_total: int
    queued_check_seconds_total: float
    running_check_seconds_total: float
    shared_checks_total: int
    retried_tasks_total: int
    faulted_checks_total: int
    lost_workers_total: int
    partitioned_searches_total: int
    explored_states_total: int
    restarted_searches_total: int
    slow_machines_total: int
    overdue_checkpoints_total: int
