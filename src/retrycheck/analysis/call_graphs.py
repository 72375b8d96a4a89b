"""Which of some operations call each other, or give each other inputs."""

from collections.abc import Iterable

from retrycheck.analysis.footprints import Footprint, get_input_channel
from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Call, iter_steps


def can_give_input(sender: Footprint, receiver: Operation) -> bool:
    if receiver.poll is not None:
        return receiver.poll.table in sender.written_tables
    return get_input_channel(receiver) in sender.sends


def _map_direct_callers(operations: Iterable[Operation]) -> dict[str, set[str]]:
    callers: dict[str, set[str]] = {}
    for operation in operations:
        for step in iter_steps(operation.steps):
            if isinstance(step, Call) and step.calls_operation:
                callers.setdefault(step.target, set()).add(operation.name)
    return callers


def map_callers(operations: Iterable[Operation]) -> dict[str, set[str]]:
    """Return, for each callee, the operations that call it directly or through others."""
    direct_callers, callers = _map_direct_callers(operations), {}
    for callee, names in sorted(direct_callers.items()):
        reached = list(names)
        for name in reached:
            reached += direct_callers.get(name, set()).difference(reached)
        callers[callee] = set(reached)
    return callers


def count_call_depth(operations: Iterable[Operation]) -> int:
    """Return the number of calls in the longest chain. A cycle counts each callee once."""
    direct_callers = _map_direct_callers(operations)
    callees, depth = set(direct_callers), 0
    while callees and depth < len(direct_callers):
        callees = {name for name in callees if not callees.isdisjoint(direct_callers[name])}
        depth += 1
    return depth
