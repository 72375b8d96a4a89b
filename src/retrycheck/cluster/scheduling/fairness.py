"""Fair shares of slots among submitters, and among the flows of one submitter."""

from collections import OrderedDict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

_MAX_BATCH_SIZE = 8192
# The size of a flow is its worker time, plus this much for each of its checks.
_CHECK_SECONDS = 0.1
# Beyond this size, the price of a slot grows with the size, up to the maximum.
_SMALL_FLOW_SECONDS = 30.0
_MAX_SLOT_PRICE = 16.0

_Item = TypeVar("_Item")


@dataclass(slots=True)
class BatchSizer:
    """Estimates the number of items that a worker starts in one time slice."""

    size: int = 16

    def record_batch(self, assigned_count: int, started_count: int) -> None:
        if started_count < assigned_count:
            self.size = max(1, (min(self.size, assigned_count) + started_count) // 2)
        else:
            self.size = min(max(self.size, 2 * assigned_count), _MAX_BATCH_SIZE)


@dataclass(slots=True, eq=False)
class Flow:
    """The checks of one stream, which usually serves one run."""

    submitter: str
    batch_sizer: BatchSizer = field(default_factory=BatchSizer)
    worker_seconds: float = 0.0
    check_count: int = 0

    @property
    def slot_price(self) -> float:
        """A large run gets a smaller share than a small one, but never none."""
        seconds = self.worker_seconds + _CHECK_SECONDS * self.check_count
        return min(max(seconds / _SMALL_FLOW_SECONDS, 1.0), _MAX_SLOT_PRICE)


class SlotUsage:
    """The slots that each flow occupies. Their cost is their number times the flow's price."""

    def __init__(self) -> None:
        self._counts: dict[str, dict[Flow, int]] = {}

    def add_slots(self, flow: Flow, slot_count: int) -> None:
        counts = self._counts.setdefault(flow.submitter, {})
        counts[flow] = counts.get(flow, 0) + slot_count
        if not counts[flow]:
            del counts[flow]
        if not counts:
            del self._counts[flow.submitter]

    def compute_flow_cost(self, flow: Flow) -> float:
        return self._counts.get(flow.submitter, {}).get(flow, 0) * flow.slot_price

    def compute_submitter_cost(self, submitter: str) -> float:
        counts = self._counts.get(submitter, {})
        return sum(count * flow.slot_price for flow, count in counts.items())

    def may_overtake(self, flow: Flow, other: Flow) -> bool:
        """Tell whether `flow` has so much less than `other` that it need not wait for a slot."""
        if flow.submitter == other.submitter:
            cost, other_cost = map(self.compute_flow_cost, (flow, other))
        else:
            cost, other_cost = map(self.compute_submitter_cost, (flow.submitter, other.submitter))
        return 2 * cost + flow.slot_price < other_cost


class FairQueue(Generic[_Item]):
    """An ordered set of items for each flow. A shared item is in the set of each of its flows."""

    def __init__(self, usage: SlotUsage) -> None:
        self.usage = usage
        # No level has an empty member. The order of the two outer levels breaks ties.
        self._submitters: dict[str, dict[Flow, OrderedDict[_Item, None]]] = {}

    def __bool__(self) -> bool:
        return bool(self._submitters)

    def add_item(self, item: _Item, flows: Iterable[Flow], at_front: bool = False) -> None:
        for flow in flows:
            queues = self._submitters.setdefault(flow.submitter, {})
            if flow not in queues:
                queues[flow] = OrderedDict()
            queues[flow][item] = None
            if at_front:
                queues[flow].move_to_end(item, last=False)

    def discard_item(self, item: _Item, flows: Iterable[Flow]) -> None:
        for flow in flows:
            queues = self._submitters.get(flow.submitter, {})
            if item in queues.get(flow, ()):
                del queues[flow][item]
                if not queues[flow]:
                    del queues[flow]
                if not queues:
                    del self._submitters[flow.submitter]

    def find_next_flow(self) -> Flow:
        """Return the flow that is entitled to the next slot."""
        submitter = min(self._submitters, key=self.usage.compute_submitter_cost)
        return min(self._submitters[submitter], key=self.usage.compute_flow_cost)

    def compute_next_cost(self) -> tuple[float, float]:
        """Rank the next flow against that of another queue."""
        flow = self.find_next_flow()
        return self.usage.compute_submitter_cost(flow.submitter), self.usage.compute_flow_cost(flow)

    def select_flow(self) -> tuple[Flow, OrderedDict[_Item, None]]:
        """Return the next flow and its items. Ties rotate."""
        flow = self.find_next_flow()
        queues = self._submitters[flow.submitter] = self._submitters.pop(flow.submitter)
        items = queues[flow] = queues.pop(flow)
        return flow, items


def compute_fair_level(capacity: int, demands: Sequence[int]) -> int:
    """Return the largest share of a max-min fair division of `capacity`, and at least 1."""
    for index, demand in enumerate(sorted(demands)):
        level = -(-capacity // (len(demands) - index))
        if demand >= level:
            return max(1, level)
        capacity -= demand
    return max(1, capacity, *demands)
