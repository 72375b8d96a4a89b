"""The exchange of successors in rounds: every route carries one batch in each round.

A worker that has the batches of all its sources therefore has every successor that any worker sent
to it in that round, and the union of the flags of all workers. No other barrier exists.
"""

import zlib
from collections import defaultdict
from collections.abc import Sequence
from typing import Generic, NamedTuple, TypeVar

from retrycheck.cluster.partitioned import batches
from retrycheck.cluster.partitioned.batches import Batch
from retrycheck.cluster.partitioned.messages import OwnerBatch, ReceiverBatch, RelayBatch, Topology
from retrycheck.cluster.partitioned.ports import EpochPort
from retrycheck.cluster.partitioned.routing import Routes

# The sender expanded or granted a state, or may still have one to expand.
ACTIVE_FLAG = 1
# The sender used its whole credit.
FULL_FLAG = 2

BatchBody = RelayBatch | ReceiverBatch | OwnerBatch
_Body = TypeVar("_Body", bound=BatchBody)


class StealOffer(NamedTuple):
    """The frontier size of a worker at the end of a round, and the states for each thief."""

    frontier_count: int
    stolen_states: dict[int, bytes]


class CompletedRound(NamedTuple):
    """`batch` has one group for each owned partition. `offers` is keyed by source."""

    flags: int
    batch: Batch
    offers: dict[int, ReceiverBatch]


class _Inbox(Generic[_Body]):
    """The batches of one hop. All `senders` have delivered the rounds up to `round_number`."""

    def __init__(self, senders: Sequence[int], round_number: int) -> None:
        self._senders = senders
        self.round_number = round_number
        # Keyed by round and sender, so a duplicate replaces its original.
        self.messages: defaultdict[int, dict[int, _Body]] = defaultdict(dict)

    def add_message(self, sender: int, message: _Body) -> None:
        if message.round_number > self.round_number:
            self.messages[message.round_number][sender] = message

    def pop_round(self) -> dict[int, _Body] | None:
        """Return the next round in the order of the senders, if it is complete."""
        if len(self.messages[self.round_number + 1]) < len(self._senders):
            return None
        self.round_number += 1
        received = self.messages.pop(self.round_number)
        return {sender: received[sender] for sender in self._senders}

    def list_awaited_senders(self) -> list[int]:
        received = self.messages[self.round_number + 1]
        return [sender for sender in self._senders if sender not in received]


class Exchange:
    """Each hop handles the rounds in order, starting after `round_number`."""

    def __init__(
        self,
        port: EpochPort,
        topology: Topology,
        routes: Routes,
        word_count: int,
        round_number: int,
    ) -> None:
        self._port = port
        self._addresses = topology.addresses
        self._routes = routes
        self._word_count = word_count
        self.relay_inbox = _Inbox[RelayBatch](routes.row, round_number)
        self.receiver_inbox = _Inbox[ReceiverBatch](routes.sources, round_number)
        self._owner_inbox = _Inbox[OwnerBatch](routes.owners, round_number)
        # The rounds that this worker has passed on to the owners, and has not completed.
        self._delivered: dict[int, dict[int, ReceiverBatch]] = {}
        self._offers: dict[int, StealOffer] = {}

    def send_round(self, round_number: int, flags: int, batch: Batch, offer: StealOffer) -> None:
        """Send the successors of this worker, which `Routes.ranks` orders."""
        self._offers[round_number] = offer
        shares = batches.split_batch(batch, self._routes.relay_bounds)
        for relay, share in zip(self._routes.row, shares, strict=True):
            packed = batches.pack_batch(share, relay not in self._routes.machine)
            self._send_batch(relay, RelayBatch(round_number, flags, packed))

    def handle_batch(self, sender: int, message: BatchBody) -> None:
        if isinstance(message, RelayBatch):
            self.relay_inbox.add_message(sender, message)
            while (relayed := self.relay_inbox.pop_round()) is not None:
                self._relay_round(self.relay_inbox.round_number, [*relayed.values()])
        elif isinstance(message, ReceiverBatch):
            self.receiver_inbox.add_message(sender, message)
            while (received := self.receiver_inbox.pop_round()) is not None:
                self._deliver_round(self.receiver_inbox.round_number, received)
        else:
            self._owner_inbox.add_message(sender, message)

    def pop_next_round(self) -> CompletedRound | None:
        """Return the next round, if all its batches have arrived."""
        if (received := self._owner_inbox.pop_round()) is None:
            return None
        flags, batch = self._merge_messages([*received.values()], self._routes.partition_count)
        batches.verify_batch(batch)
        offers = self._delivered.pop(self._owner_inbox.round_number)
        if any(zlib.crc32(item.stolen_states) != item.stolen_checksum for item in offers.values()):
            raise batches.CorruptBatchError("stolen states have a wrong checksum")
        return CompletedRound(flags, batch, offers)

    def count_full_sources(self, round_number: int) -> int:
        """Return the number of rows that have used their credit for a round and delivered it."""
        messages = self._delivered.get(round_number) or self.receiver_inbox.messages[round_number]
        return sum(1 for message in messages.values() if message.flags & FULL_FLAG)

    def has_full_sender(self, round_number: int) -> bool:
        """Return whether a worker of this row or of another has used its credit for a round."""
        relayed = self.relay_inbox.messages[round_number].values()
        return any(m.flags & FULL_FLAG for m in relayed) or bool(
            self.count_full_sources(round_number)
        )

    def get_awaited_peers(self) -> set[str]:
        """Return the addresses of the workers whose next batch has not arrived."""
        inboxes = (self.relay_inbox, self.receiver_inbox, self._owner_inbox)
        awaited = {sender for inbox in inboxes for sender in inbox.list_awaited_senders()}
        return {self._addresses[index] for index in awaited - {self._routes.worker_index}}

    def _relay_round(self, round_number: int, messages: Sequence[RelayBatch]) -> None:
        routes, offer = self._routes, self._offers.pop(round_number)
        flags, batch = self._merge_messages(messages, routes.target_bounds[-1])
        shares = batches.split_batch(batch, routes.target_bounds)
        for target, share in zip(routes.targets, shares, strict=True):
            stolen_states = offer.stolen_states.get(target, b"")
            packed = batches.pack_batch(share, target not in routes.machine)
            self._send_batch(
                target,
                ReceiverBatch(
                    round_number,
                    flags,
                    packed,
                    offer.frontier_count,
                    stolen_states,
                    zlib.crc32(stolen_states),
                ),
            )

    def _deliver_round(self, round_number: int, messages: dict[int, ReceiverBatch]) -> None:
        routes = self._routes
        flags, batch = self._merge_messages([*messages.values()], routes.owner_bounds[-1])
        self._delivered[round_number] = messages
        shares = batches.split_batch(batch, routes.owner_bounds)
        for owner, share in zip(routes.owners, shares, strict=True):
            packed = batches.pack_batch(share, owner not in routes.machine)
            self._send_batch(owner, OwnerBatch(round_number, flags, packed))

    def _merge_messages(self, messages: Sequence[BatchBody], group_count: int) -> tuple[int, Batch]:
        flags = 0
        for message in messages:
            flags |= message.flags
        unpacked = [batches.unpack_batch(m.batch, group_count, self._word_count) for m in messages]
        return flags, batches.merge_batches(unpacked)

    def _send_batch(self, recipient: int, message: BatchBody) -> None:
        if recipient == self._routes.worker_index:
            self.handle_batch(recipient, message)
        else:
            self._port.send_peer_message(self._addresses[recipient], message)
