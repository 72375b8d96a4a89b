"""The routes of one worker in the all-to-all exchange.

A state travels from its sender to a *relay* in the row of the sender, from there to a *receiver*,
and from there to its owner. In a small search each owner is its own receiver, and with rows of one
worker each sender is its own relay. In a large one the receiver is a member of the owner's row, so
two rows share one connection. A death changes only the routes of its own row.
"""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import accumulate, pairwise

import numpy as np

from retrycheck.cluster.partitioned.messages import OWNER_TYPE, Assignment, Topology


def _find_range(bounds: tuple[int, ...], index: int) -> range:
    position = bisect_right(bounds, index)
    return range(bounds[position - 1], bounds[position])


class Routes:
    """Batches list the partitions by relay, then by owner, then by index.

    `ranks` maps a partition to its position in that order. `relay_bounds` splits all partitions
    among the members of `row`, and `target_bounds` splits the share of this worker among the
    receivers `targets`. `sources` holds the relays that deliver to this worker, and `owner_bounds`
    splits their batches among `owners`, which are also the receivers of this worker.
    """

    def __init__(self, topology: Topology, worker_index: int) -> None:
        rows = [range(start, stop) for start, stop in pairwise(topology.row_bounds)]
        partition_owners = np.frombuffer(topology.owners, OWNER_TYPE).astype(np.int64)
        loads = np.bincount(partition_owners, minlength=len(topology.addresses))
        self.worker_index = worker_index
        self.row = row = _find_range(topology.row_bounds, worker_index)
        self.machine = _find_range(topology.machine_bounds, worker_index)
        self.partition_count = int(loads[worker_index])

        # A group of owners shares its receivers. Its key selects its relay in a row.
        if topology.has_shared_receivers:
            groups, self.owners, row_index = rows, row, rows.index(row)
            keys = [row_index + index for index in range(len(rows))]
            pairs = zip(rows, keys, strict=True)
            self.sources = [
                _select_worker(each, key) for each, key in pairs if self._is_selected(key)
            ]
        else:
            groups = [range(index, index + 1) for index in range(len(loads))]
            keys = np.frombuffer(topology.route_keys, OWNER_TYPE).tolist()
            self.owners = groups[worker_index]
            self.sources = [_select_worker(each, keys[worker_index]) for each in rows]
        relayed = [pair for pair in zip(groups, keys, strict=True) if self._is_selected(pair[1])]
        self.targets = [_select_worker(group, key) for group, key in relayed]

        relays = np.repeat(keys, [len(group) for group in groups])[partition_owners] % len(row)
        self.ranks = np.empty_like(partition_owners)
        self.ranks[np.lexsort((partition_owners, relays))] = np.arange(len(relays))
        self.relay_bounds = _list_bounds(np.bincount(relays, minlength=len(row)).tolist())
        self.target_bounds = _list_bounds(
            loads[each.start : each.stop].sum() for each, _ in relayed
        )
        self.owner_bounds = _list_bounds(loads[self.owners.start : self.owners.stop])

    def _is_selected(self, key: int) -> bool:
        return _select_worker(self.row, key) == self.worker_index


def _select_worker(workers: range, key: int) -> int:
    return workers[key % len(workers)]


def _list_bounds(counts: Iterable[int]) -> list[int]:
    return [0, *accumulate(map(int, counts))]


def list_peer_addresses(assignment: Assignment) -> set[str]:
    """Return the workers to which the worker of `assignment` sends batches or segments."""
    topology = assignment.unpack_topology()
    routes = Routes(topology, assignment.worker_index)
    indexes = (*routes.row, *routes.targets, *routes.sources)
    replicas = {owned.replica for owned in assignment.partitions if owned.replica}
    return replicas | {topology.addresses[index] for index in indexes}
