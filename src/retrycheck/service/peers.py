"""What a server concludes from the heartbeats of all servers."""

import math
from collections import deque
from collections.abc import Sequence

from retrycheck.service.storage.queue import QueueLimit
from retrycheck.service.storage.servers import ServerIdentity, ServerRecord

MISSED_HEARTBEAT_LIMIT = 5
# The queue holds what the cluster ends in this time. Each waiting client polls, so a longer queue
# would lower the rate.
QUEUE_SECONDS = 30
# An idle cluster has shown no rate, and must still take a burst.
MIN_QUEUE_CAPACITY = 200

_RATE_HEARTBEAT_COUNT = 10
# A cluster that has shown a low rate with a long queue takes at least this many runs. It remembers
# that rate for some time, or each refilled queue would outlast the deadlines.
_MIN_SATURATED_CAPACITY = 20
_SATURATION_MEMORY_SECONDS = 120.0
# Two servers' heartbeats drift, so one can seem to be missed.
_LATE_HEARTBEAT_COUNT = 2
# A server leaves the runs to one that has more than this many times its workers.
_WORKER_RATIO = 4


class PeerMonitor:
    """Suspects a server whose counter stands still during the observer's own heartbeats.

    Nobody is therefore suspected because of clock skew, a pause of the observer, or an outage of
    the store.
    """

    def __init__(self, identity: ServerIdentity) -> None:
        self._identity = identity
        self._servers: dict[str, ServerRecord] = {}
        self._missed_counts: dict[str, int] = {}
        # The time of each recent heartbeat, and the runs that all servers had ended by then.
        self._samples = deque[tuple[float, int]](maxlen=_RATE_HEARTBEAT_COUNT)
        self._saturation_time = -math.inf
        self._saturated_rate = 0.0

    def observe_servers(self, servers: Sequence[ServerRecord], now: float) -> None:
        ended_count = self._samples[-1][1] if self._samples else 0
        missed_counts = {}
        for server in servers:
            if previous := self._servers.get(server_id := server.identity.id):
                ended_count += server.activity.ended_run_count - previous.activity.ended_run_count
                if previous.heartbeat_count == server.heartbeat_count:
                    missed_counts[server_id] = self._missed_counts.get(server_id, 0) + 1
        self._servers = {server.identity.id: server for server in servers}
        self._missed_counts = missed_counts
        self._samples.append((now, ended_count))

    def get_suspects(self) -> dict[str, int]:
        """Return the last heartbeat count of each suspected server."""
        return {
            server_id: self._servers[server_id].heartbeat_count
            for server_id, missed_count in self._missed_counts.items()
            if missed_count >= MISSED_HEARTBEAT_LIMIT
        }

    def count_servers(self) -> int:
        return len(self._servers)

    @property
    def has_peers(self) -> bool:
        return len(self._servers) > 1

    def list_api_urls(self) -> list[str]:
        """Return those of the servers that accept submissions and send heartbeats."""
        return [
            server.activity.api_url
            for server_id, server in self._servers.items()
            if server.activity.api_url
            and self._missed_counts.get(server_id, 0) < _LATE_HEARTBEAT_COUNT
        ]

    def map_worker_addresses(self) -> dict[str, str]:
        """Return those of the servers of this version, by name."""
        return {
            server.identity.name: server.activity.worker_address
            for server in self._servers.values()
            if server.activity.worker_address
            and server.identity.checker_version == self._identity.checker_version
        }

    def has_better_server(self, worker_count: int) -> bool:
        """Return whether a server with `worker_count` workers should leave the runs to another."""
        return any(
            server.activity.worker_count > _WORKER_RATIO * worker_count
            for server in self._servers.values()
            if server.identity.id != self._identity.id
            and server.identity.checker_version == self._identity.checker_version
        )

    def record_saturation(self) -> None:
        """Record that runs have waited in the queue for all the time that the rate covers."""
        if rate := self._measure_rate():
            # The rate is lower while planners are cold, or the store is down.
            self._saturated_rate = max(rate, self._get_saturated_rate() or 0.0)
            self._saturation_time = self._samples[-1][0]

    def get_queue_limit(self, maximum_capacity: int) -> QueueLimit:
        rate, minimum = self._measure_rate(), MIN_QUEUE_CAPACITY
        if saturated_rate := self._get_saturated_rate():
            # One submitter gets half of the capacity.
            saturated_capacity = int(2 * saturated_rate * QUEUE_SECONDS)
            minimum = min(max(saturated_capacity, _MIN_SATURATED_CAPACITY), minimum)
        capacity = max(int(rate * QUEUE_SECONDS), minimum)
        return QueueLimit(min(capacity, maximum_capacity), rate, maximum_capacity)

    def _get_saturated_rate(self) -> float | None:
        now = self._samples[-1][0] if self._samples else 0.0
        is_recent = now - self._saturation_time < _SATURATION_MEMORY_SECONDS
        return self._saturated_rate if is_recent else None

    def _measure_rate(self) -> float:
        if len(self._samples) < 2:
            return 0.0
        (first_time, first_count), (last_time, last_count) = self._samples[0], self._samples[-1]
        return max(last_count - first_count, 0) / (last_time - first_time)
