"""The first phase of an epoch: the workers say what they have."""

import math
from collections.abc import Callable, Set

from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.partitioned import messages
from retrycheck.cluster.partitioned.membership import Membership


class InventoryRound:
    """`inventories` has the answers of the workers that are still members."""

    def __init__(self, send_command: Callable[[str, messages.CommandBody], None]) -> None:
        self._send_command = send_command
        self._asked_times: dict[str, float] = {}
        self._awaited_ids: set[str] = set()
        self._wait_start = math.inf
        self.inventories: dict[WorkerInfo, messages.Inventory] = {}

    def add_inventory(
        self, worker: WorkerInfo, inventory: messages.Inventory, required_ids: Set[str]
    ) -> bool:
        """Return false if one of `required_ids` has yet to answer."""
        self.inventories[worker] = inventory
        self._awaited_ids.discard(worker.worker_id)
        return self._awaited_ids.isdisjoint(required_ids)

    def forget_worker(self, worker: WorkerInfo) -> None:
        self.inventories.pop(worker, None)
        self._asked_times.pop(worker.worker_id, None)

    def request_context(self, membership: Membership, timeout: float, now: float) -> None:
        """Have one worker compute the first context, and one more after each `timeout`."""
        if all(now - asked_time > timeout for asked_time in self._asked_times.values()):
            workers = [*membership.choose_participants()[0]]
            workers += membership.list_reachable_workers() if self._asked_times else ()
            for worker in [w for w in workers if w.worker_id not in self._asked_times][:1]:
                self._asked_times[worker.worker_id] = now
                self._send_command(worker.worker_id, messages.PrepareContext())

    def request_inventories(
        self, membership: Membership, command: messages.BeginEpoch, timeout: float, now: float
    ) -> set[str]:
        """Ask each reachable worker once, and return those that have not answered."""
        self._awaited_ids = awaited_ids = set()
        for worker in membership.list_reachable_workers():
            if worker.worker_id not in self._asked_times:
                self._asked_times[worker.worker_id] = now
                self._send_command(worker.worker_id, command)
            if worker not in self.inventories:
                awaited_ids.add(worker.worker_id)
                if now - self._asked_times[worker.worker_id] > timeout:
                    membership.suspend_worker(worker.worker_id, "unreachable", now)
        return awaited_ids

    def measure_wait_seconds(self, now: float) -> float:
        """Return the time since the first call, at which the epoch could have started."""
        self._wait_start = min(self._wait_start, now)
        return now - self._wait_start
