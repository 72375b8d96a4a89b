"""Decides when a node may give up intact data for a rewind or a clone. There is no I/O here.

A confirmed commit must stay on two disks. A node therefore waits until the third node, which is
neither itself nor the leader, has a later position, and so every confirmed commit that it has.
It never takes the data of an earlier timeline, whoever holds the leader key.

A node that refuses the leader's WAL may have the only intact rows. It keeps them unless the third
node, which checks the same record against its own rows, has accepted it.
"""

import sys
from collections.abc import Sequence

from retrycheck.service.replicated.gate import NodeStatus, Position, rank_disk
from retrycheck.service.replicated.members import NODE_COUNT


def record_positions(own: NodeStatus, peers: Sequence[NodeStatus]) -> dict[int, Position | None]:
    """Return the new `known_positions` of `own`. `peers` are the nodes that replied."""
    return own.known_positions | {status.index: _get_position(status) for status in (own, *peers)}


def can_discard_data(own: NodeStatus, leader: NodeStatus, peers: Sequence[NodeStatus]) -> bool:
    if (own_position := _get_position(own)) is None:
        return True
    if leader.database is None or leader.database.position.timeline < own_position.timeline:
        return False
    (index,) = set(range(NODE_COUNT)) - {own.index, leader.index}
    position = record_positions(leader, peers).get(index)
    if position is None or (own.refused_nonce and position.lsn < own.refused_end_lsn):
        return False
    # Of two nodes with equal positions, only one may go first.
    return (position, index) > (own_position, own.index)


def can_clone_leader(leader: NodeStatus, peers: Sequence[NodeStatus]) -> bool:
    """Return False while a standby refuses a record that no second node is known to have.

    A clone would get that record without a check, and then confirm commits that follow it.
    """
    return not any(
        peer.refused_nonce == leader.nonce
        and peer.database.position.timeline == leader.database.position.timeline
        for peer in peers
        if peer.database and leader.database
    )


def _get_position(status: NodeStatus) -> Position | None:
    """Return the latest position that the node was seen at, or None without intact data."""
    if status.is_damaged:
        return None
    if status.database is None:
        disk_position = rank_disk(status) if status.disk else None
        return status.known_positions.get(status.index, disk_position)
    position = status.database.position
    # A primary confirms more commits after each status.
    return Position(position.timeline, sys.maxsize) if status.database.is_primary else position
