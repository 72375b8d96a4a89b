"""Conditions under which a check must not answer "proven"."""

from collections.abc import Container

import msgspec

from retrycheck.model.expressions import BindingMember
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.steps import Call, Publish, Step, Write, get_blocks, iter_steps
from retrycheck.plan.nullability import iter_null_tests
from retrycheck.plan.results import LocalResult, create_unknown
from retrycheck.plan.slices import Slice
from retrycheck.schema.requirements import Bounds
from retrycheck.semantics.bounds.guard_resets import MAX_RESET_INPUT_COUNT, find_unsearched_reset


def check_bounds(slice_: Slice) -> LocalResult | None:
    """Return an unknown if a bound is below its default."""
    low_bounds = [
        f"{name} is {value}, below its default of {default}"
        for name, default in msgspec.structs.asdict(Bounds()).items()
        if (value := getattr(slice_.bounds, name)) < default
    ]
    if (item_count := count_items(slice_)) < DEFAULT_ITEM_COUNT:
        low_bounds.append(f"items is {item_count}, below its default of {DEFAULT_ITEM_COUNT}")
    if not low_bounds:
        return None
    reason = f"The search found no violation, but cannot prove: {'; '.join(low_bounds)}."
    return create_unknown("low_bounds", reason)


def count_items(slice_: Slice) -> int:
    """Return the lowest bound on the length of a list, which also bounds the proofs of rules."""
    lists = (each for o in (slice_.operation, *slice_.peers) for each in o.input.lists.values())
    return min((len(field.elements) for field in lists), default=DEFAULT_ITEM_COUNT)


def check_guard_resets(slice_: Slice) -> LocalResult | None:
    """Return an unknown if a guard can be reset by more inputs than a search includes."""
    reset = find_unsearched_reset(slice_)
    if reset is None:
        return None
    count = len(reset.operations)
    return create_unknown(
        "low_bounds",
        f"A sequence of {count} inputs ({', '.join(reset.operations)}) may reset "
        f"{'.'.join(filter(None, reset.cell))}, and a search includes at most "
        f"{MAX_RESET_INPUT_COUNT}. Set `bounds.inputs` to {count}, or guard the work with a row "
        "that nothing resets, such as an inbox.",
    )


def check_result_tests(slice_: Slice) -> LocalResult | None:
    """Return an unknown if a step compares a result's member with `null`, which it never is."""
    for step, operand in iter_null_tests(slice_.operation):
        if not isinstance(operand, BindingMember) or operand.member == "outcome":
            continue
        call = _find_preceding_call(slice_.operation.steps, step, operand.binding)
        if call is not None and not _can_lack_result(slice_, call):
            return create_unknown(
                "unsupported_feature",
                f"A step compares {operand.binding}.{operand.member} with null, but no search "
                f"gives {call.target} such a result. Model that answer as an outcome, and test "
                f"{operand.binding}.outcome.",
            )
    return None


def _find_preceding_call(steps: tuple[Step, ...], test: Step, binding: str) -> Call | None:
    """Return the call that defines `binding` on every path to `test`, if there is one."""
    call = None
    for step in steps:
        if any(nested is test for nested in iter_steps((step,))):
            calls = (_find_preceding_call(block, test, binding) for block in get_blocks(step))
            return call or next(filter(None, calls), None)
        if isinstance(step, Call) and step.binding == binding:
            call = step
    return None


def _can_lack_result(slice_: Slice, call: Call) -> bool:
    if call.on_timeout is not None:
        return True
    if call.calls_operation:
        return bool(slice_.callees[call.target].rejections)
    external = slice_.externals[call.target]
    return bool(external.transient_outcomes) or external.on_duplicate is not None


def find_unreached_step(slice_: Slice, reached: Container[int]) -> Write | Call | Publish | None:
    for step in iter_steps(slice_.operation.steps):
        is_work = isinstance(step, Write | Call | Publish) and not step.bookkeeping
        if is_work and step.index not in reached:
            assert isinstance(step, Write | Call | Publish)
            return step
    return None
