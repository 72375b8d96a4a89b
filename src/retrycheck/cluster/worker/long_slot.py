"""Arbitrates a worker's long slot, and so most of its memory, among its servers."""

import asyncio
from dataclasses import dataclass

from retrycheck.cluster.messages import LongSlotOffered
from retrycheck.cluster.transport import Connection

# The time for which the preferred server alone holds the offer of a slot that has become free.
_EXCLUSIVE_OFFER_SECONDS = 0.1


@dataclass(eq=False)
class Claimant:
    """One connected server. Each worker ranks its servers at random, so they share evenly."""

    connection: Connection
    rank: float
    has_offer: bool = False
    is_waiting: bool = False


class LongSlot:
    def __init__(self) -> None:
        self._claimants: list[Claimant] = []
        self._is_occupied = False

    def add_claimant(self, claimant: Claimant) -> None:
        self._claimants.append(claimant)
        self._send_offers([claimant])

    def remove_claimant(self, claimant: Claimant) -> None:
        self._claimants.remove(claimant)

    def promote_claimant(self, claimant: Claimant) -> None:
        claimant.rank = 1 + max(other.rank for other in self._claimants)

    def acquire(self, claimant: Claimant) -> bool:
        """Consume the offer to `claimant`, and say whether the slot was still free."""
        claimant.has_offer = False
        if self._is_occupied:
            claimant.is_waiting = True
            return False
        self._is_occupied = True
        return True

    def release(self) -> None:
        self._is_occupied = False
        preferred = self.find_preferred_claimant()
        if preferred is None or len(self._claimants) == 1:
            self._send_offers(self._claimants)
            return
        self._send_offers([preferred])
        loop = asyncio.get_running_loop()
        loop.call_later(_EXCLUSIVE_OFFER_SECONDS, self._send_offers, self._claimants)

    def find_preferred_claimant(self) -> Claimant | None:
        """Return the waiting server with the highest rank."""
        waiting = [claimant for claimant in self._claimants if claimant.is_waiting]
        return max(waiting, key=lambda claimant: claimant.rank, default=None)

    def _send_offers(self, claimants: list[Claimant]) -> None:
        for claimant in claimants:
            if not self._is_occupied and not claimant.has_offer:
                claimant.has_offer = True
                claimant.connection.send_message(LongSlotOffered())
