"""The target of a call, as an external."""

from retrycheck.model.declarations import External, Operation
from retrycheck.model.steps import Call, Publish, Write, iter_steps
from retrycheck.slices.slices import Slice

# Tells a rejection from a success that has the same status.
_REJECTION_SUFFIX = " (rejected)"


def get_provider(slice_: Slice, call: Call) -> External:
    """Return the external of `call`, or the external that its callee behaves like.

    The `failed_outcomes` of a callee are its rejections. `get_status` gives their statuses.
    """
    if not call.calls_operation:
        return slice_.externals[call.target]
    callee = slice_.callees[call.target]
    rejections = tuple(s + _REJECTION_SUFFIX * (s in callee.outcomes) for s in callee.rejections)
    return External("by_key", (*callee.outcomes, *rejections), failed_outcomes=rejections)


def runs_callee(slice_: Slice, target: str) -> bool:
    """Tell whether the steps of the operation `target` run when it is called."""
    return slice_.composition is not None and target in slice_.continuations


def get_status(call: Call, outcome: str) -> str:
    """Return what `call` binds as `outcome` if it has that outcome of `get_provider`."""
    return outcome.removesuffix(_REJECTION_SUFFIX) if call.calls_operation else outcome


def list_working_steps(slice_: Slice, operation: Operation) -> list[Write | Publish | Call]:
    """Return the steps of `operation` that can do work."""
    return [
        step
        for step in iter_steps(operation.steps)
        if isinstance(step, Write | Publish | Call) and not step.bookkeeping
        if not isinstance(step, Call) or get_provider(slice_, step).idempotency != "read_only"
    ]


def is_keyed_call(slice_: Slice, call: Call) -> bool:
    """Return whether the target stores the result of `call`, and deduplicates it."""
    is_by_key = get_provider(slice_, call).idempotency == "by_key"
    return is_by_key and (call.calls_operation or bool(call.key))
