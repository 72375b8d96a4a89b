"""When a leader restarts itself. A restart keeps its disk, so it loses no commit.

A restarted node joins only with both others, so it resigns only while these two can vote.
"""

import asyncio
import time
from collections.abc import Callable, Sequence

import aiohttp

from retrycheck.service.replicated import gate
from retrycheck.service.replicated.gate import NodeStatus
from retrycheck.service.replicated.peers import StatusClient
from retrycheck.service.replicated.settings import NodeSettings

UNFIT_REASON = "both standbys find this leader unfit"

_POLL_SECONDS = 1.0
# A request on a new connection takes three round trips.
_SLOW_REQUEST_TIMEOUT_SECONDS = 60.0
# A running Patroni demotes its primary within this many polls, and the node keeps its vote.
_DEMOTION_POLL_COUNT = 5
# A standby's report for the other is as old as its last pass, which can wait for three timeouts.
_SHARED_REPORT_SECONDS = 8.0


def is_found_unfit(own: NodeStatus, name: str, peers: Sequence[NodeStatus]) -> bool:
    """Return whether both standbys suspect `own`, which last led. One can report for both."""
    return (
        own.is_caught_up
        and all(gate.can_vote(peer, own) and peer.suspected_leader == name for peer in peers)
        and (gate.can_resign(own, peers) or any(peer.is_suspicion_shared for peer in peers))
    )


class UnfitnessDetector:
    """Accepts one standby's report for both only once it cannot predate the other's death."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._first_report_time: float | None = None

    def must_resign(self, own: NodeStatus, peers: Sequence[NodeStatus], now: float) -> bool:
        if not is_found_unfit(own, self._name, peers):
            self._first_report_time = None
            return False
        if self._first_report_time is None:
            self._first_report_time = now
        return (
            len(peers) >= gate.MAJORITY or now >= self._first_report_time + _SHARED_REPORT_SECONDS
        )


def has_successor(own: NodeStatus, peers: Sequence[NodeStatus]) -> bool:
    """Return whether `own` is still a primary, although `peers` have elected another."""
    return gate.can_resign(own, peers) and any(
        peer.is_primary and peer.database.position.timeline > own.database.position.timeline
        for peer in peers
        if peer.database and own.database
    )


async def wait_for_resignation(
    settings: NodeSettings, session: aiohttp.ClientSession, get_status: Callable[[], NodeStatus]
) -> str:
    """Return the reason once this node must resign.

    Unlike the supervisor's loop, this needs neither a reply of the local PostgreSQL nor fast links.
    """
    client = StatusClient(session, settings, _SLOW_REQUEST_TIMEOUT_SECONDS)
    detector = UnfitnessDetector(settings.member.name)
    poll_count = 0
    while poll_count < _DEMOTION_POLL_COUNT:
        await asyncio.sleep(_POLL_SECONDS)
        peers = await client.fetch_statuses(settings.peers) if get_status().is_caught_up else []
        if detector.must_resign(get_status(), peers, time.monotonic()):
            return UNFIT_REASON
        poll_count = poll_count + 1 if has_successor(get_status(), peers) else 0
    return "another node leads, and Patroni has not demoted this one"
