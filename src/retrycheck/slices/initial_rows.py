"""The initial rows of a composed slice that a counterexample may not rest on."""

from msgspec.structs import replace

from retrycheck.model.steps import Insert, iter_steps
from retrycheck.slices.slices import Slice


def list_inserted_tables(slice_: Slice) -> list[str]:
    """Return the tables with `initial: any` into which a step inserts."""
    steps = (step for item in (slice_.operation, *slice_.peers) for step in iter_steps(item.steps))
    names = {step.table for step in steps if isinstance(step, Insert)}
    return sorted(name for name in names if slice_.tables[name].initial == "any")


def remove_inserted_rows(slice_: Slice) -> Slice:
    """Return the slice in which a row exists only once its insert has run."""
    emptied = {n: replace(slice_.tables[n], initial="absent") for n in list_inserted_tables(slice_)}
    return replace(slice_, tables=slice_.tables | emptied)
