"""Work stealing: a worker with a short frontier expands states of one with a long frontier.

The owner attaches the stolen states to its batch of some round, and the thief expands them exactly
`round_window` rounds later. Until then, every checkpoint has them in the frontier of the owner.
"""

import numpy as np

from retrycheck.cluster.partitioned.batches import unpack_states
from retrycheck.cluster.partitioned.exchange import StealOffer
from retrycheck.cluster.partitioned.messages import ReceiverBatch, StealRequest, Topology
from retrycheck.cluster.partitioned.partitions import Frontier
from retrycheck.cluster.partitioned.ports import EpochPort
from retrycheck.cluster.partitioned.routing import Routes
from retrycheck.search.interfaces import States

# A victim's frontier exceeds that of the thief by this factor, plus the states of one round.
_IMBALANCE_FACTOR = 1.25
# The states that a victim grants in one round, as a multiple of those that one round expands.
_GRANT_LIMIT_FACTOR = 2


class WorkStealing:
    """Both roles of one worker. `round_state_count` is the number of states that fill a round."""

    def __init__(
        self,
        port: EpochPort,
        topology: Topology,
        routes: Routes,
        frontier: Frontier,
        word_count: int,
    ) -> None:
        self._port = port
        self._addresses = topology.addresses
        self._round_window = topology.round_window
        # A thief would send the local successors back, which costs the owner more than expansion.
        self._may_steal = not topology.owner_mask
        self._routes = routes
        self._frontier = frontier
        self._word_count = word_count
        self._requests: dict[int, int] = {}
        self._offered_counts: dict[int, int] = {}
        self._stolen_states: dict[int, States] = {}
        self.granted_count = 0

    def handle_request(self, thief: int, request: StealRequest) -> None:
        if thief in self._routes.targets:
            self._requests[thief] = request.state_count

    def create_offer(self, round_number: int, round_state_count: int) -> StealOffer:
        """Grant the pending requests, but keep enough states for the next round."""
        surplus = min(
            len(self._frontier) - round_state_count, _GRANT_LIMIT_FACTOR * round_state_count
        )
        grants = {}
        for thief, requested_count in self._requests.items():
            states = self._frontier.take_states(
                min(requested_count, surplus // len(self._requests))
            )
            if len(states):
                grants[thief] = states.tobytes()
                self.granted_count += len(states)
        self._requests.clear()
        self._offered_counts[round_number] = len(self._frontier)
        return StealOffer(self._offered_counts[round_number], grants)

    def handle_offers(
        self, round_number: int, offers: dict[int, ReceiverBatch], round_state_count: int
    ) -> None:
        """Queue the states that were granted in a round, and request more if a source is behind."""
        grants = [
            unpack_states(offer.stolen_states, self._word_count)
            for offer in offers.values()
            if offer.stolen_states
        ]
        if grants:
            self._stolen_states[round_number + self._round_window] = np.concatenate(grants)
        worker_index = self._routes.worker_index
        own_count = self._offered_counts.pop(round_number)
        threshold = _IMBALANCE_FACTOR * own_count + round_state_count
        victims = [source for source, offer in offers.items() if offer.frontier_count > threshold]
        if victims and self._may_steal:
            victim = victims[(worker_index + round_number) % len(victims)]
            state_count = min(round_state_count, (offers[victim].frontier_count - own_count) // 2)
            self._port.send_peer_message(self._addresses[victim], StealRequest(state_count))

    def pop_stolen_states(self, round_number: int) -> States | None:
        """Return the stolen states that round `round_number` must expand."""
        return self._stolen_states.pop(round_number, None)

    def has_stolen_states(self) -> bool:
        return bool(self._stolen_states)
