"""The connected workers, and which of their slots are free."""

import itertools
from collections import Counter, OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass, field

from retrycheck.cluster.interfaces import WorkerInfo
from retrycheck.cluster.messages import LOWERED_SEARCH_COUNT, SHORT_SLOT_COUNT, ServerMessage
from retrycheck.cluster.scheduling.fairness import Flow, SlotUsage
from retrycheck.cluster.scheduling.instructions import Instruction, SendMessage

# A smaller cluster reserves no worker. Its short tasks still have their own slots.
_MIN_RESERVING_WORKER_COUNT = 4
# Bounds the search for a worker that has lowered a search.
_RECENT_WORKER_COUNT = 8
# A group has more active workers than cores, since the reserved ones are mostly idle.
_CORES_PER_EXTRA_WORKER = 7


@dataclass(slots=True, eq=False)
class Worker:
    """`has_offer` says that the long slot was offered and has not been assigned since.

    `short_flows` has the flow of each assignment of a short slot.
    `lowered_keys` mirrors the searches that the short slot keeps lowered, the most recent last.
    A worker that `is_standby` has no core, so it gets no new work.
    """

    info: WorkerInfo
    short_flows: dict[int, Flow] = field(default_factory=dict)
    long_assignment_id: int | None = None
    has_offer: bool = False
    is_draining: bool = False
    is_reserved: bool = False
    is_standby: bool = False
    silent_tick_count: int = 0
    memberships: list["_WorkerSet"] = field(default_factory=list)
    lowered_keys: dict[bytes, None] = field(default_factory=dict)

    @property
    def is_idle(self) -> bool:
        return not self.short_flows and self.long_assignment_id is None

    def record_lowering(self, search_key: bytes) -> None:
        self.lowered_keys.pop(search_key, None)
        self.lowered_keys[search_key] = None
        if len(self.lowered_keys) > LOWERED_SEARCH_COUNT:
            del self.lowered_keys[next(iter(self.lowered_keys))]


_WorkerSet = OrderedDict[Worker, None]


class SlotTable:
    """Hands out free slots in rotation, so that servers rarely choose the same worker."""

    def __init__(self, reserved_fraction: float, instructions: list[Instruction]) -> None:
        self.workers: dict[str, Worker] = {}
        self._reserved_fraction = reserved_fraction
        self._instructions = instructions
        self._assignment_ids = itertools.count(1)
        self._is_reservation_stale = False
        self._unreserved_count = self._active_count = self._standby_count = 0
        # The standby workers that searches need for their memory.
        self._activated_count = 0
        self.short_usage = SlotUsage()
        # The workers without short work, by whether their long slot is free too.
        self._short_on_free_core = _WorkerSet()
        self._short_on_busy_core = _WorkerSet()
        # The workers with one short assignment, by its flow. Their second short slot is free.
        self._overtakable: dict[Flow, _WorkerSet] = {}
        # Those whose short assignment was long overdue at the last tick.
        self.blocked_workers: list[Worker] = []
        self._long_unreserved = _WorkerSet()
        self._long_reserved = _WorkerSet()

    def add_worker(self, info: WorkerInfo) -> None:
        worker = self.workers[info.worker_id] = Worker(info)
        self._is_reservation_stale = True
        self._index_worker(worker)

    def drain_worker(self, worker: Worker) -> None:
        worker.is_draining = self._is_reservation_stale = True
        self._index_worker(worker)

    def remove_worker(self, worker: Worker) -> None:
        self.drain_worker(worker)
        del self.workers[worker.info.worker_id]

    def record_offer(self, worker: Worker) -> None:
        worker.has_offer = True
        self._index_worker(worker)

    def activate_standby_workers(self, worker_count: int) -> None:
        """Add `worker_count`, which can be negative, to the workers that need no core."""
        self._activated_count += worker_count
        self._is_reservation_stale |= bool(worker_count)

    def count_active_workers(self) -> int:
        self._update_reservation()
        return self._active_count

    def count_standby_workers(self) -> int:
        self._update_reservation()
        return self._standby_count

    def count_free_short_slots(self) -> int:
        return len(self._short_on_free_core) + len(self._short_on_busy_core)

    def count_free_long_slots(self, is_reserved: bool) -> int:
        self._update_reservation()
        return len(self._long_reserved if is_reserved else self._long_unreserved)

    def count_unreserved_workers(self) -> int:
        self._update_reservation()
        return self._unreserved_count

    def iter_recently_freed_workers(self) -> Iterator[Worker]:
        """Yield the workers whose short work ended last, with a free core if any has one."""
        members = self._short_on_free_core or self._short_on_busy_core
        return itertools.islice(reversed(members), _RECENT_WORKER_COUNT)

    def count_sharing_workers(self) -> int:
        """Return the number of workers over which a few items are spread."""
        return self.count_free_short_slots() or self.count_active_workers()

    def find_short_slot(self, flow: Flow, preferred: Worker | None = None) -> Worker | None:
        """Return a worker without short work, or else one whose work `flow` may overtake."""
        self._update_reservation()
        if members := self._short_on_free_core or self._short_on_busy_core:
            return preferred if preferred in members else next(iter(members))
        usage = self.short_usage
        other = max(self._overtakable, key=usage.compute_flow_cost, default=flow)
        if usage.may_overtake(flow, other):
            return next(iter(self._overtakable[other]))
        return next((w for w in self.blocked_workers if self._is_held_by_other(w, flow)), None)

    def _is_held_by_other(self, worker: Worker, flow: Flow) -> bool:
        return any(
            other is not flow and worker in self._overtakable.get(other, ())
            for other in worker.short_flows.values()
        )

    def take_short_slot(self, worker: Worker, flow: Flow) -> int:
        """Occupy a free short slot, and return the new assignment identifier."""
        assignment_id = next(self._assignment_ids)
        self._unindex_worker(worker)
        worker.short_flows[assignment_id] = flow
        self.short_usage.add_slots(flow, 1)
        self._index_worker(worker)
        return assignment_id

    def list_leasable_workers(self) -> list[Worker]:
        """Sort by identifier, so that a search that another server resumes meets its workers."""
        self._update_reservation()
        return sorted(self._long_unreserved, key=lambda worker: worker.info.worker_id)

    def take_long_slot(self, worker: Worker | None = None) -> tuple[Worker, int]:
        """Occupy a free long slot: by default, on a reserved worker only if no other is free.

        Among those, a worker without short work comes first.
        """
        members = self._long_unreserved or self._long_reserved
        idle_workers = (each for each in self._short_on_free_core if each in members)
        worker = worker or next(idle_workers, None) or next(iter(members))
        assignment_id = worker.long_assignment_id = next(self._assignment_ids)
        worker.has_offer = False
        self._index_worker(worker)
        return worker, assignment_id

    def free_slot(self, worker: Worker, assignment_id: int) -> None:
        self._unindex_worker(worker)
        if flow := worker.short_flows.pop(assignment_id, None):
            self.short_usage.add_slots(flow, -1)
        else:
            worker.long_assignment_id = None
        self._index_worker(worker)

    def send_message(self, worker: Worker, message: ServerMessage) -> None:
        self._instructions.append(SendMessage(worker.info.worker_id, message))

    def _unindex_worker(self, worker: Worker) -> None:
        while worker.memberships:
            del worker.memberships.pop()[worker]
        for flow in worker.short_flows.values():
            if not self._overtakable.get(flow, True):
                del self._overtakable[flow]

    def _index_worker(self, worker: Worker) -> None:
        self._unindex_worker(worker)
        if worker.is_draining or worker.is_standby:
            return
        is_long_slot_free = worker.has_offer and worker.long_assignment_id is None
        if not worker.short_flows:
            worker.memberships.append(
                self._short_on_free_core if is_long_slot_free else self._short_on_busy_core
            )
        elif len(worker.short_flows) < SHORT_SLOT_COUNT:
            (flow,) = worker.short_flows.values()
            worker.memberships.append(self._overtakable.setdefault(flow, _WorkerSet()))
        if is_long_slot_free:
            worker.memberships.append(
                self._long_reserved if worker.is_reserved else self._long_unreserved
            )
        for members in worker.memberships:
            members[worker] = None

    def _update_reservation(self) -> None:
        """Reserve the workers with the lowest identifiers, on which all servers agree."""
        if not self._is_reservation_stale:
            return
        self._is_reservation_stale = False
        workers = [worker for _, worker in sorted(self.workers.items()) if not worker.is_draining]
        standby = set(_list_workers_without_core(workers)[self._activated_count :])
        active = [worker for worker in workers if worker not in standby]
        self._active_count, self._standby_count = len(active), len(standby)
        reserved_count = 0
        if self._reserved_fraction and len(active) >= _MIN_RESERVING_WORKER_COUNT:
            reserved_count = max(1, int(len(active) * self._reserved_fraction))
        self._unreserved_count = len(active) - reserved_count
        reserved = set(active[:reserved_count])
        for worker in workers:
            roles = (worker in reserved, worker in standby)
            if (worker.is_reserved, worker.is_standby) != roles:
                worker.is_reserved, worker.is_standby = roles
                self._index_worker(worker)


def _list_workers_without_core(workers: list[Worker]) -> list[Worker]:
    """Return those of the least crowded groups first.

    The machine identifiers of a group take turns, so that a search can copy its states to another.
    """
    machine_counts, group_counts = Counter[object](), Counter[str]()
    turns: dict[Worker, int] = {}
    for worker in workers:
        machine = (worker.info.core_group, worker.info.machine_id)
        turns[worker] = machine_counts[machine] = machine_counts[machine] + 1
    loads: dict[Worker, float] = {}
    for worker in sorted(workers, key=turns.__getitem__):
        if group := worker.info.core_group:
            group_counts[group.id] += 1
            core_count = max(group.core_count, 1)
            if group_counts[group.id] > core_count + max(core_count // _CORES_PER_EXTRA_WORKER, 1):
                loads[worker] = group_counts[group.id] / core_count
    return sorted(loads, key=loads.__getitem__)
