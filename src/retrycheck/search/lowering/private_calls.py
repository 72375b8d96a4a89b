"""The calls that `kernel/reductions/eager_calls.py` may send early."""

from collections import defaultdict
from itertools import combinations

from retrycheck.model.expressions import Constant, Expression
from retrycheck.model.steps import Call, iter_steps
from retrycheck.semantics.bounds.call_results import list_result_members
from retrycheck.semantics.execution.providers import get_provider, is_keyed_call
from retrycheck.semantics.properties.checks import Checks, list_operations
from retrycheck.slices.slices import Slice

_COVERED_MONITORS = ("idempotency", "recoverability", "invariants")


def can_move_steps(slice_: Slice, checks: Checks) -> bool:
    """Tell whether no monitor judges a call or a miss by its time, as that of a rejection does.

    Without pollers and continuations, no attempt is left behind, and the gain is small.
    """
    is_covered = checks.monitor in _COVERED_MONITORS and not checks.denied_steps
    return is_covered and bool(checks.consumers) and slice_.composition is None


def find_private_targets(slice_: Slice, checks: Checks) -> set[str]:
    """Return the targets whose calls are all private."""
    if not can_move_steps(slice_, checks):
        return set()
    calls, excluded = defaultdict[str, list[Call]](list), set(checks.stateful_targets)
    members = list_result_members(slice_)
    for operation in list_operations(slice_):
        inspected_steps = {index for index, _ in members[operation.name]}
        for step in iter_steps(operation.steps):
            if isinstance(step, Call):
                calls[step.target].append(step)
                is_ordered = step.index in inspected_steps or checks.compensations[operation.name]
                if is_ordered or get_provider(slice_, step).on_duplicate is not None:
                    excluded.add(step.target)
    return {
        target
        for target, steps in calls.items()
        if target not in excluded
        if not any(_can_share_key(slice_, *pair) for pair in combinations(steps, 2))
    }


def _can_share_key(slice_: Slice, first: Call, second: Call) -> bool:
    if not (is_keyed_call(slice_, first) and is_keyed_call(slice_, second)):
        return False
    left, right = _get_stored_key(first), _get_stored_key(second)
    return len(left) == len(right) and not any(
        isinstance(own, Constant) and isinstance(other, Constant) and own.value != other.value
        for own, other in zip(left, right, strict=True)
    )


def _get_stored_key(call: Call) -> tuple[Expression, ...]:
    return tuple(call.values.values()) if call.calls_operation else call.key
