"""The decisions that keep a node with an old or empty disk from voting. There is no I/O here.

A confirmed commit is on two disks, and a node cannot tell that its disk is old. It therefore
trusts nothing from before its start:

- etcd never starts from its disk. A node joins the running etcd cluster as a new member, which
  takes the votes of both other nodes.
- A node is *caught up* once it has the WAL that the leader had after the node's start. A promotion
  needs two caught-up nodes: the candidate, and a voter that follows only the candidate and has no
  WAL that the candidate lacks. One of the two has each confirmed commit, and the old leader is left
  without a standby, so it confirms no more. No timeout or clock takes part in this.
- Otherwise all three nodes stop and compare their disks. While at most one disk is old or empty,
  the newest has each confirmed commit. That node *bootstraps* a new *generation*: an empty etcd
  cluster in which it is promoted without a vote.
- A timeline that only one disk has seen may be abandoned, and its number used again while that disk
  is away. Such a disk therefore ranks as the end of the timeline from which it was promoted.
"""

import sys
from collections.abc import Sequence

import msgspec

from retrycheck.service.replicated.address_book import History
from retrycheck.service.replicated.members import NODE_COUNT

MAJORITY = NODE_COUNT // 2 + 1


class Position(msgspec.Struct, frozen=True, order=True):
    """The end of a WAL. Each promotion starts a higher timeline."""

    timeline: int
    lsn: int

    def __str__(self) -> str:
        return f"timeline {self.timeline}, LSN {self.lsn >> 32:X}/{self.lsn & 0xFFFFFFFF:X}"


class DatabaseState(msgspec.Struct, frozen=True):
    """`upstreams` are the addresses from which a standby receives WAL, or is configured to.

    One of `client_counters` grows whenever a server connects or sends a statement.
    `received_lsn` can be on a later timeline than `position`, until the replay has reached it.
    """

    system_id: str
    position: Position
    is_primary: bool
    is_replay_idle: bool
    upstreams: frozenset[str]
    client_counters: tuple[float, ...] = ()
    received_lsn: int = 0


class Generation(msgspec.Struct, frozen=True):
    """One etcd cluster. A nonce starts etcd at most once, so only one generation has a quorum."""

    nonces: tuple[str, ...]
    bootstrap_index: int


class Lineage(msgspec.Struct, frozen=True):
    """What a disk records before its timeline can change. No `generation` reuses a timeline.

    `base_timeline` is the one before a promotion, until a second node has the new one.
    `epoch` is that of `generation`.
    """

    generation: Generation | None = None
    base_timeline: int | None = None
    epoch: int = 0


class NodeStatus(msgspec.Struct):
    """What a node tells the others. Without a `generation`, it waits and its disk does not change.

    `disk` and `lineage` are from the start. An empty or unusable `disk` is None. `sync_seconds` is
    how long the disk now takes to flush a write. A node that `is_damaged` does not catch up, and
    bootstraps only as the sole copy. The leader repairs the `repairable_tables` of every node.
    `is_suspicion_shared` is true if the other standby can vote and has the same `suspected_leader`.
    `known_positions` is what this node last saw of each node; see `positions`.
    `epoch` is that of the last generation that the node entered; see `compute_epoch`.
    `refused_nonce` is that of the leader whose WAL would remove rows of this node; see `wal_relay`.
    `is_partly_verified` is true until a pass after the start has read the large tables too.
    `can_skip_timeline` is true if the node has seen no timeline after its own; see `fences`.
    A node whose WAL reaches `refused_end_lsn` has accepted that record.
    """

    index: int
    members: str
    nonce: str
    disk: DatabaseState | None = None
    lineage: Lineage = Lineage()
    epoch: int = 0
    is_sole_copy: bool = False
    generation: Generation | None = None
    is_bootstrapping: bool = False
    is_caught_up: bool = False
    database: DatabaseState | None = None
    suspected_leader: str | None = None
    is_suspicion_shared: bool = False
    sync_seconds: float = 0.0
    is_damaged: bool = False
    repairable_tables: dict[str, int] = {}
    known_positions: dict[int, Position | None] = {}
    refused_nonce: str | None = None
    refused_end_lsn: int = 0
    is_partly_verified: bool = False
    can_skip_timeline: bool = False
    address_history: History = ()
    # The addresses of the standbys that this leader is replacing right now.
    departing_addresses: tuple[str, ...] = ()

    @property
    def is_primary(self) -> bool:
        return self.is_caught_up and self.database is not None and self.database.is_primary


class GateClosedError(Exception):
    """No generation can be bootstrapped. The message tells the operator why."""


def find_generation(own: NodeStatus, peers: Sequence[NodeStatus]) -> Generation:
    """Return the new generation of a waiting node. `peers` are the nodes that replied."""
    for peer in peers:
        if peer.generation is not None and own.nonce in peer.generation.nonces:
            return peer.generation
    statuses = sorted((own, *peers), key=lambda status: status.index)
    if missing := sorted(set(range(NODE_COUNT)) - {status.index for status in statuses}):
        raise GateClosedError(f"there is no leader, and the nodes {missing} do not reply")
    if any(status.generation is not None for status in statuses):
        raise GateClosedError("the other nodes have no leader yet")
    return Generation(tuple(status.nonce for status in statuses), _select_bootstrap_node(statuses))


def compute_epoch(generation: Generation, own: NodeStatus, peers: Sequence[NodeStatus]) -> int:
    """Return the number that orders `generation` after every earlier one with a promotion.

    It is no field of `Generation`, which nodes of earlier releases would copy without it.
    """
    if epochs := [peer.epoch for peer in peers if peer.generation == generation]:
        return max(own.epoch, *epochs)
    return max(status.epoch for status in (own, *peers)) + 1


def rank_disk(own: NodeStatus, others: Sequence[NodeStatus] = ()) -> Position:
    """Return the position by which the usable disk of `own` compares with other disks."""
    assert own.disk is not None
    is_shared = any(
        other.index != own.index
        and other.disk is not None
        and other.disk.position.timeline == own.disk.position.timeline
        and other.lineage.generation == own.lineage.generation
        for other in others
    )
    if is_shared or own.lineage.base_timeline is None:
        return own.disk.position
    return min(own.disk.position, Position(own.lineage.base_timeline, sys.maxsize))


def is_vote_granted(candidate: NodeStatus, candidate_address: str, voter: NodeStatus) -> bool:
    own, other = candidate.database, voter.database
    return (
        own is not None
        and other is not None
        and candidate.is_caught_up
        and voter.is_caught_up
        and voter.generation == candidate.generation
        and not other.is_primary
        and other.upstreams == {candidate_address}
        # During replay, the position can be short of the WAL on the disk.
        and other.is_replay_idle
        and other.position <= own.position
        and other.received_lsn <= own.position.lsn
    )


def can_vote(peer: NodeStatus, own: NodeStatus) -> bool:
    """Return whether `peer` can take part in an election in the generation of `own`."""
    return peer.is_caught_up and peer.database is not None and peer.generation == own.generation


def is_promotion_unseen(own: NodeStatus, other: NodeStatus, closed_timeline: int) -> bool:
    """Return whether two fenced nodes can vote, and have nothing of the third node's promotion."""
    return all(
        status.database is not None
        and own.database is not None
        and can_vote(status, own)
        and status.can_skip_timeline
        and status.database.is_replay_idle
        and not (status.database.is_primary or status.database.upstreams)
        and status.database.position.timeline == own.database.position.timeline <= closed_timeline
        for status in (own, other)
    )


def can_forget_timeline(own: NodeStatus, other: NodeStatus, closed_timeline: int) -> bool:
    """Return whether `own` has only the history file of a promotion that is otherwise unseen."""
    statuses = (msgspec.structs.replace(each, can_skip_timeline=True) for each in (own, other))
    return (
        own.database is not None
        and not own.can_skip_timeline
        and own.database.received_lsn <= own.database.position.lsn
        and is_promotion_unseen(next(statuses), next(statuses), closed_timeline)
    )


def is_following(standby: NodeStatus, leader: NodeStatus, leader_address: str) -> bool:
    """A node stays caught up after a failover, even while it has the previous timeline."""
    return (
        standby.database is not None
        and leader.database is not None
        and can_vote(standby, leader)
        and not standby.is_primary
        and standby.database.position.timeline == leader.database.position.timeline
        and standby.database.upstreams == {leader_address}
        and standby.refused_nonce is None
    )


def can_resign(own: NodeStatus, peers: Sequence[NodeStatus]) -> bool:
    """Return whether `own` leads, and the others can elect a successor without it."""
    return own.is_primary and sum(can_vote(peer, own) for peer in peers) >= MAJORITY


def can_elect_leader(own: NodeStatus, peers: Sequence[NodeStatus]) -> bool:
    """Return whether the generation of `own` can get a leader without a new comparison of disks."""
    assert own.generation is not None
    nonces = own.generation.nonces
    members = [
        status
        for status in (own, *peers)
        if status.generation == own.generation
        or (status.generation is None and status.nonce in nonces)
    ]
    bootstrap_nonce = nonces[own.generation.bootstrap_index]
    is_bootstrapping = any(
        status.nonce == bootstrap_nonce and (status.is_bootstrapping or status.generation is None)
        for status in members
    )
    voters = members if is_bootstrapping else [status for status in members if status.is_caught_up]
    return len(voters) >= MAJORITY


def _compute_priority(
    own: NodeStatus, statuses: Sequence[NodeStatus]
) -> tuple[Position, int, Position]:
    """Of two promotions from one timeline, only the later can have confirmed a commit."""
    assert own.disk is not None
    rank = rank_disk(own, statuses)
    return rank, own.lineage.epoch if rank != own.disk.position else 0, own.disk.position


def _select_bootstrap_node(statuses: Sequence[NodeStatus]) -> int:
    damaged = [status.index for status in statuses if status.is_damaged and not status.is_sole_copy]
    disks = {s.index: s.disk for s in statuses if s.disk is not None and s.index not in damaged}
    if damaged and not disks:
        raise GateClosedError(
            f"the nodes {damaged} have damaged data, and none has intact data; restore a backup "
            "into a new store, or stop one node and run `retrycheck store recover` there"
        )
    if not disks:
        raise GateClosedError(
            "no node has usable data; for a new store, run `retrycheck store init` on one node"
        )
    system_ids = {index: disk.system_id for index, disk in disks.items()}
    if len(set(system_ids.values())) > 1:
        raise GateClosedError(
            f"the nodes hold different stores, with the system identifiers {system_ids}; "
            "empty the data directory of each node that has the wrong one"
        )
    candidates = [index for index in disks if not statuses[index].repairable_tables]
    # Two consistent disks have each confirmed commit, and a repair would believe the third.
    candidates = candidates if len(candidates) >= MAJORITY else list(disks)
    bootstrap_index = max(
        candidates, key=lambda index: _compute_priority(statuses[index], statuses)
    )
    if len(disks) < MAJORITY and not statuses[bootstrap_index].is_sole_copy:
        raise GateClosedError(
            f"only node {bootstrap_index} has usable data, which may lack confirmed writes; "
            "if the other disks are lost, stop it and run `retrycheck store recover` there"
        )
    return bootstrap_index
