"""Tells which slices are too wide for a trial of the kernel: see journal/layers.md."""

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import If, iter_steps
from retrycheck.slices.slices import Slice

_MAX_NARROW_IF_COUNT = 14


def is_wide(operation: Operation) -> bool:
    return sum(isinstance(step, If) for step in iter_steps(operation.steps)) > _MAX_NARROW_IF_COUNT


def has_wide_operation(slice_: Slice) -> bool:
    return any(map(is_wide, (slice_.operation, *slice_.peers)))
