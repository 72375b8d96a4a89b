"""Tells which slices are too wide for a trial of the kernel: see journal/layers.md."""

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Expression
from retrycheck.model.steps import If, Step, iter_steps
from retrycheck.slices.slices import Slice

_MAX_NARROW_IF_COUNT = 14


def is_wide(operation: Operation) -> bool:
    return sum(isinstance(step, If) for step in iter_steps(operation.steps)) > _MAX_NARROW_IF_COUNT


def has_wide_operation(slice_: Slice) -> bool:
    return any(map(is_wide, (slice_.operation, *slice_.peers)))


def has_many_cases(slice_: Slice) -> bool:
    """Tell whether a wide operation tests so many values that the kernel would split too often.

    The tests of outcomes and of rows that start absent split no scenario. A workflow has one of
    each for every call, and the kernel decides it hundreds of times faster than the solver.
    """
    operations = filter(is_wide, (slice_.operation, *slice_.peers))
    return any(_count_value_tests(slice_, each) > _MAX_NARROW_IF_COUNT // 3 for each in operations)


def _count_value_tests(slice_: Slice, operation: Operation) -> int:
    flow = get_data_flow(operation)

    def has_initial_values(step: Step) -> bool:
        table = slice_.tables.get(getattr(step, "table", ""))
        return table is not None and not (table.initial == "absent" and table.bookkeeping)

    def is_value_test(condition: Expression) -> bool:
        sources = (flow.steps[use.step_index] for use in flow.collect_uses([condition]))
        return bool(flow.collect_fields([condition])) or any(map(has_initial_values, sources))

    return sum(is_value_test(step.condition) for step in flow.steps if isinstance(step, If))
