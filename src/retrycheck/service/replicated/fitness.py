"""A standby's judgement of a leader that replies, but serves badly. There is no I/O here.

The leader is *unfit* if a commit through it takes much longer than one through the two standbys
would, if it sends them no WAL, or if servers reach the standbys but not the leader. A server that
looks for the leader connects to every node in turn, so a standby sees it.

A slow leader stays unfit after its Patroni has demoted it, because its etcd still leads, and makes
the requests of every candidate time out.
"""

import math
import statistics
from collections import deque
from collections.abc import Mapping

from retrycheck.service.replicated.gate import NodeStatus, Position

_MIN_SLOW_SECONDS = 0.15
_SLOWNESS_FACTOR = 4
_SAMPLE_COUNT = 5
# A server sends a heartbeat each second. Without a leader, it tries all nodes within this time.
_MAX_ATTEMPT_INTERVAL_SECONDS = 8.0
# A server that connects to a standby and can reach the leader does so within this time.
_CONNECT_SECONDS = 1.0
# The first verification of a node's data opens one session, while a server tries again.
_MIN_ATTEMPT_COUNT = 2
# A standby connects again after 15 s of silence, and discards its data after a stall of 30 s.
_MAX_STALL_SECONDS = 20.0


def is_much_slower(leader_seconds: float, standby_seconds: float) -> bool:
    return leader_seconds > max(_MIN_SLOW_SECONDS, _SLOWNESS_FACTOR * standby_seconds)


class LeaderAssessment:
    def __init__(self) -> None:
        self._leader_index: int | None = None
        # The estimated seconds of a commit through the leader, and through the standbys.
        self._samples = deque[tuple[float, float]](maxlen=_SAMPLE_COUNT)
        self._counters: dict[int, tuple[float, ...]] = {}
        self._activity_times: dict[int, float] = {}
        # How often this node has had new sessions since the last activity of the leader.
        self._attempt_count = 0
        # This node's position, and since when it has been behind the leader at that position.
        self._stall: tuple[Position, float] | None = None

    def find_problem(
        self,
        own: NodeStatus,
        leader: NodeStatus,
        other: NodeStatus,
        round_trip_seconds: Mapping[int, float],
        now: float,
    ) -> str | None:
        """Add an observation. `other` is the second standby, and round trips are by node index."""
        is_primary = leader.database is not None and leader.database.is_primary
        if leader.index != self._leader_index:
            if not is_primary:
                return None
            self._leader_index = leader.index
            self._samples.clear()
            self._stall = None
            self._activity_times = {leader.index: now}
            self._attempt_count = 0
        self._attempt_count += self._record_activity(own, now)
        if self._record_activity(leader, now):
            self._attempt_count = 0
        self._samples.append(
            (
                round_trip_seconds[leader.index] + leader.sync_seconds,
                round_trip_seconds[other.index] + max(own.sync_seconds, other.sync_seconds),
            )
        )
        seconds, standby_seconds = map(statistics.median, zip(*self._samples, strict=True))
        if is_much_slower(seconds, standby_seconds):
            return f"needs {seconds:.2f} s for a commit, and the standbys {standby_seconds:.2f} s"
        if not is_primary:
            return None
        if (stall_seconds := self._measure_stall(own, leader, now)) > _MAX_STALL_SECONDS:
            return f"has not sent its new WAL for {stall_seconds:.0f} s"
        attempt_time = self._activity_times.get(own.index, -math.inf)
        if (
            self._counters.get(leader.index)
            and self._attempt_count >= _MIN_ATTEMPT_COUNT
            and now - attempt_time < _MAX_ATTEMPT_INTERVAL_SECONDS
            and attempt_time - self._activity_times[leader.index] > _CONNECT_SECONDS
        ):
            return "is not reached by the servers that reach this node"
        return None

    def _measure_stall(self, own: NodeStatus, leader: NodeStatus, now: float) -> float:
        if not (own.database and leader.database):
            self._stall = None
            return 0.0
        position = own.database.position
        if not self._stall or self._stall[0] != position or position >= leader.database.position:
            self._stall = (position, now)
        return now - self._stall[1]

    def _record_activity(self, status: NodeStatus, now: float) -> bool:
        """Return whether a counter of the node has grown."""
        if status.database is None:
            return False
        counters = status.database.client_counters
        previous = self._counters.get(status.index, counters)
        self._counters[status.index] = counters
        if is_active := any(new > old for new, old in zip(counters, previous, strict=False)):
            self._activity_times[status.index] = now
        return is_active
