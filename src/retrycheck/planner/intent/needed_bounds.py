"""The roots and faults that take a counter past a constant, which may exceed the declared ones."""

from collections.abc import Iterator, Mapping
from itertools import chain
from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Constant,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.intent import Flow
from retrycheck.model.steps import Write, iter_steps
from retrycheck.planner.intent.cuts import Counts
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.slices.slices import Slice

MAX_RAISED_INPUT_BOUND = 4
MAX_RAISED_FAULT_BOUND = 6


class StoredLimits(NamedTuple):
    """With `is_too_far`, some stored counter needs more than these to pass its limit."""

    input_count: int
    fault_count: int
    is_too_far: bool


def count_needed_roots(flow: Flow, counts: Counts) -> int:
    """Return how many roots take a counter with constant amounts past each constant beside it."""
    amounts = {
        (count.counter, abs(count.amount.value))
        for items in counts.values()
        for count in items
        if isinstance(count.amount, Constant) and isinstance(count.amount.value, int)
    }
    root_count = 0
    for condition in chain(flow.invariant, flow.final_state, *flow.before.values()):
        nodes = list(iter_nodes((condition,)))
        values = [node.value for node in nodes if isinstance(node, Constant)]
        limit = max((abs(value) for value in values if isinstance(value, int)), default=0)
        for counter, amount in amounts:
            if amount and RowColumn(counter) in nodes:
                root_count = max(root_count, limit // amount + 1)
    return root_count


def find_stored_limits(slice_: Slice, operations: Mapping[str, Operation]) -> StoredLimits:
    """A counter under the identity of its input counts attempts, and any other counts inputs."""
    input_count, fault_count, is_too_far = 0, 0, False
    for (table, column), use in collect_column_uses(slice_).items():
        literals = (*use.stored_literals, *slice_.tables[table].initial_values.get(column, ()))
        starts = [value for value in literals if type(value) is int]
        if not (use.is_limited_counter and starts):
            continue
        step_count = 1 + max(min(abs(limit - s) for s in starts) for limit in use.thresholds)
        counts_attempts = all(_iter_own_row_flags(operations, table, column))
        if step_count > (MAX_RAISED_FAULT_BOUND if counts_attempts else MAX_RAISED_INPUT_BOUND):
            is_too_far = True
        elif counts_attempts:
            fault_count = max(fault_count, step_count)
        else:
            input_count = max(input_count, step_count)
    return StoredLimits(input_count, fault_count, is_too_far)


def _iter_own_row_flags(
    operations: Mapping[str, Operation], table: str, column: str
) -> Iterator[bool]:
    """Yield, for each write that computes the column, whether its key has the input's identity."""
    for operation in operations.values():
        for step in iter_steps(operation.steps):
            if isinstance(step, Write) and step.table == table:
                value = get_updates(step).get(column, Constant(None))
                if not isinstance(value, Constant):
                    identity = map(InputField, operation.input.identity)
                    yield operation.poll is not None or set(identity) <= set(step.key)
