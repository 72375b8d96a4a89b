"""The limits that a server enforces on its planners. journal/enforced-deadlines.md has reasons."""

from typing import NamedTuple

from retrycheck.memory import get_memory_limit, measure_free_fraction

# After this multiple of the stall limit, an overdue run or a call of the service loses its planner.
OVERDUE_FACTOR = 2

_SMALL_STALL_SECONDS = 5.0
# Loading a large model, and rendering its report, are single steps.
_LARGE_STALL_SECONDS = 60.0
_STALL_SECONDS_PER_PAGE = 2.0
_MIN_MEMORY_BYTES = 2 * 2**30
_MEMORY_FRACTION = 1 / 16
# The supply replaces a planner at three times its warm size, but lets it finish its runs.
_MEMORY_GROWTH_FACTOR = 8
# With less free memory, the kernel is about to kill a process, and no run would learn the cause.
_MIN_FREE_FRACTION = 0.03


class PlannerLimits(NamedTuple):
    """`stall_seconds` is the CPU time that one step may take in a shared planner."""

    stall_seconds: float
    memory_bytes: int


def compute_stall_limit(size: int) -> float:
    return _LARGE_STALL_SECONDS + _STALL_SECONDS_PER_PAGE * size if size else _SMALL_STALL_SECONDS


def compute_limits(
    size: int = 0, warm_memory_bytes: int = 0, is_cold: bool = False, is_isolated: bool = False
) -> PlannerLimits:
    """`size` is that of the largest model in use. A cold load has no known need of memory."""
    machine_bytes = get_memory_limit()
    memory_bytes = max(_MIN_MEMORY_BYTES, int(machine_bytes * _MEMORY_FRACTION))
    if not (is_cold or is_isolated) or measure_free_fraction() >= _MIN_FREE_FRACTION:
        needed_bytes = machine_bytes if is_cold else _MEMORY_GROWTH_FACTOR * warm_memory_bytes
        memory_bytes = max(memory_bytes, needed_bytes)
    # A collection of garbage takes time in proportion to the memory.
    collection_seconds = _SMALL_STALL_SECONDS * warm_memory_bytes / 2**30
    return PlannerLimits(max(compute_stall_limit(size), collection_seconds), memory_bytes)
