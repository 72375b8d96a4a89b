"""The Prometheus metrics of one server."""

from collections.abc import Callable, Iterator

import msgspec
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from retrycheck.cluster.statistics import PoolStatistics

_SECONDS_BUCKETS = (0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 20, 30, 60, 120, 300)


class Metrics:
    def __init__(self, get_pool_statistics: Callable[[], PoolStatistics]) -> None:
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        registry.register(_PoolCollector(get_pool_statistics))
        self.requests = Counter(
            "retrycheck_http_requests", "HTTP requests.", ["route", "status"], registry=registry
        )
        self.run_seconds = Histogram(
            "retrycheck_run_seconds",
            "Time from submission to the end of the runs that this server ended.",
            ["state"],
            buckets=_SECONDS_BUCKETS,
            registry=registry,
        )
        self.phase_seconds = Histogram(
            "retrycheck_run_phase_seconds",
            "Time that those runs spent in each phase.",
            ["phase"],
            buckets=_SECONDS_BUCKETS,
            registry=registry,
        )
        self.planner_failures = Counter(
            "retrycheck_planner_failures", "Runs that a planner failed.", registry=registry
        )
        self.takeovers = Counter(
            "retrycheck_takeovers", "Runs resumed after an interruption.", registry=registry
        )
        self.active_runs = Gauge(
            "retrycheck_active_runs", "Runs that this server executes.", registry=registry
        )
        self.servers = Gauge("retrycheck_servers", "Servers in the cluster.", registry=registry)
        self.queue_wait_seconds = Gauge(
            "retrycheck_queue_wait_seconds", "The longest wait of a queued run.", registry=registry
        )
        self.planner_load = Gauge(
            "retrycheck_planner_load",
            "Runs that are being planned or wait for that, for each planner of this server.",
            registry=registry,
        )
        self.warm_planners = Gauge(
            "retrycheck_warm_planners",
            "Planners that hold a large model and its results.",
            registry=registry,
        )
        self.wide_runs = Gauge(
            "retrycheck_wide_runs",
            "Runs that have a planner of their own, or wait for one.",
            registry=registry,
        )
        self.deferred_checks = Gauge(
            "retrycheck_deferred_checks",
            "Checks that this server has left to another, since its start.",
            registry=registry,
        )
        self.unfinished_runs = Gauge(
            "retrycheck_unfinished_runs", "Runs in the whole cluster.", ["state"], registry=registry
        )
        self.queue_capacity = Gauge(
            "retrycheck_queue_capacity", "The present limit on unfinished runs.", registry=registry
        )
        self.repaired_rows = Gauge(
            "retrycheck_repaired_rows", "Rows that this server has restored.", registry=registry
        )
        self.log_complete = Gauge(
            "retrycheck_log_complete", "Whether the log is verified and whole.", registry=registry
        )
        self.data_lost = Gauge(
            "retrycheck_data_lost", "Whether the store lacks confirmed writes.", registry=registry
        )
        self.store_available = Gauge(
            "retrycheck_store_available", "Whether the last heartbeat committed.", registry=registry
        )


class _PoolCollector(Collector):
    def __init__(self, get_statistics: Callable[[], PoolStatistics]) -> None:
        self._get_statistics = get_statistics

    def collect(self) -> Iterator[Metric]:
        for name, value in msgspec.structs.asdict(self._get_statistics()).items():
            description = f"The worker pool's {name.replace('_', ' ')}."
            if name.endswith("_total"):
                yield CounterMetricFamily(f"retrycheck_{name}", description, value)
            else:
                plural = f"{name.removesuffix('_count')}{'es' if 'search' in name else 's'}"
                yield GaugeMetricFamily(f"retrycheck_pool_{plural}", description, value)
