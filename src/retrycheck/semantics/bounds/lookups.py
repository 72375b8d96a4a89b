"""The calls of a slice that its lookups are meant to find."""

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Call, Lookup, iter_steps
from retrycheck.plan.key_patterns import KeyAnalysis, relate_keys
from retrycheck.plan.slices import Slice


def list_callers(slice_: Slice, operation: Operation, lookup: Lookup) -> list[Operation]:
    """Return the operations with a call that `lookup`, a step of `operation`, is meant to find."""
    operations = (slice_.operation, *slice_.peers)
    keys = KeyAnalysis(operations, slice_.tables)
    pattern = keys.describe_key(operation, lookup.key)
    return [
        caller
        for caller in operations
        for step in iter_steps(caller.steps)
        if isinstance(step, Call) and step.target == lookup.target
        if relate_keys(pattern, keys.describe_key(caller, step.key)) == "overlapping"
    ]


def list_awaited_callers(slice_: Slice) -> list[Operation]:
    """Return the peers without whose input a lookup of the checked operation finds nothing."""
    operation = slice_.operation
    lookups = (s for s in iter_steps(operation.steps) if isinstance(s, Lookup) and s.binding)
    groups = (list_callers(slice_, operation, step) for step in lookups if operation.poll is None)
    return [
        caller
        for callers in groups
        if not any(each is operation for each in callers)
        for caller in callers
        if caller.poll is None
    ]
