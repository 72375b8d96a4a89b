"""Keeps the garbage collector of a planner away from its runs, and from its base.

A planner memoizes millions of objects. A collection of those takes a second, frees none, and copies
the pages that its forks share. Even one of only the objects of the last few runs takes 0.1 s.
"""

import gc

# Of new objects. A planner reaches the second only in a wide edit, or if it is never idle.
_IDLE_THRESHOLD = 20_000
_BUSY_THRESHOLD = 2_000_000
_FROZEN_OBJECT_COUNT = 250_000
# Each generation is collected after this many collections of the one before.
_GENERATION_RATIO = 20


def defer_collector() -> None:
    gc.set_threshold(_BUSY_THRESHOLD, _GENERATION_RATIO, _GENERATION_RATIO)
    gc.disable()


def start_collector() -> None:
    """Enable the collector once the first large model is memoized, and exempt that model."""
    if not gc.isenabled() and gc.get_count()[0] > _FROZEN_OBJECT_COUNT:
        gc.freeze()
        gc.enable()


def freeze_objects() -> None:
    """Exempt every object, before a fork. A collection would copy the pages that hold them."""
    gc.freeze()
    gc.enable()


def collect_while_idle() -> None:
    """Call it only while the server gives the planner no run."""
    new_count, *counts = gc.get_count()
    if gc.isenabled() and new_count > _IDLE_THRESHOLD:
        due = (index for index, count in enumerate(counts, 1) if count >= _GENERATION_RATIO)
        gc.collect(max(due, default=0))
