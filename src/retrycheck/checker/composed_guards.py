"""The cases in which a composed search without a violation is no proof."""

from collections.abc import Iterator

from retrycheck.analysis.footprints import get_input_channel, get_output_channel, is_send
from retrycheck.checker.guards import check_unsearched_behaviors
from retrycheck.checker.limit_tests import collect_limit_tests
from retrycheck.checker.message_cycles import has_endless_cycle
from retrycheck.model.expressions import Constant
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.steps import (
    If,
    PrefixRead,
    Step,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.semantics.bounds.counter_starts import collect_column_uses
from retrycheck.semantics.bounds.outside_results import admit_outside_results
from retrycheck.semantics.execution.runtime import resolve_facts
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.traces.phrases import format_expression
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.searches import SearchResult, number_composed_marks
from retrycheck.slices.slices import Slice


def find_proof_obstacle(slice_: Slice, may: SearchResult) -> LocalResult | None:
    if clause := next(_iter_uncovered_executions(slice_), None):
        reason = f"The search found no violation, but cannot prove it: {clause}."
        return create_unknown("unsupported_feature", reason)
    if clause := next(_iter_unreached_steps(slice_, may), None):
        reason = (
            f"The search found no violation, but in no execution within the bounds {clause}. "
            "Raise `bounds.faults` or `bounds.inputs`, or remove what cannot happen."
        )
        return create_unknown("low_bounds", reason)
    return check_unsearched_behaviors(slice_)


def _iter_uncovered_executions(slice_: Slice) -> Iterator[str]:
    composition, operations = slice_.composition, list_operations(slice_)
    assert composition is not None
    runtimes = resolve_facts(slice_, "may")
    roots = composition.root_operations
    for operation in operations:
        is_ordered = runtimes[operation.name].ordering.condition is not None
        if is_ordered and operation.name in roots and operation.topic in slice_.topics:
            yield f"{operation.topic} is ordered, and has both roots and a publisher"
        if any(len(item.elements) < DEFAULT_ITEM_COUNT for item in operation.input.lists.values()):
            yield f"`bounds.items` is below {DEFAULT_ITEM_COUNT}"
    if admit_outside_results(slice_, has_lookups=False) is not None:
        yield "its steps can tell a result that is `null`, an integer or equal to another"
    if not slice_.tables[composition.table].final_state:
        return
    if has_endless_cycle(slice_):
        yield "its messages form a cycle, which might never reach a final state"


def has_unreached_send(slice_: Slice, may: SearchResult) -> bool:
    reached, marks = may.collect_reached_steps(), number_composed_marks(slice_)
    channels = set(map(get_input_channel, list_operations(slice_)))
    return any(
        marks[operation.name, step.index, "performed"] not in reached
        for operation in list_operations(slice_)
        for step in iter_steps(operation.steps)
        if is_send(step) and get_output_channel(step) in channels
    )


def _iter_unreached_steps(slice_: Slice, may: SearchResult) -> Iterator[str]:
    """A step that neither counts nor sends matters only if a higher count could reach it."""
    reached, marks = may.collect_reached_steps(), number_composed_marks(slice_)
    has_limits = any(use.is_limited_counter for use in collect_column_uses(slice_).values())
    operations = list_operations(slice_)
    channels = set(map(get_input_channel, operations))
    for operation in operations:
        name, steps = operation.name, list(iter_steps(operation.steps))
        has_limit = has_limits or any(isinstance(step, PrefixRead) for step in steps)
        limit_tests = collect_limit_tests(slice_, operation)
        for step in steps:
            is_branch = isinstance(step, If) and not isinstance(step.condition, Constant)
            is_limit = step.index in limit_tests
            kinds: tuple[str, ...] = (
                ("true", "false") if is_branch and (has_limit or is_limit) else ()
            )
            if (
                getattr(step, "counts", ())
                or (is_limit and isinstance(step, Write))
                or (is_send(step) and get_output_channel(step) in channels)
            ):
                kinds = ("performed",)
            for kind in (kind for kind in kinds if marks[name, step.index, kind] not in reached):
                yield f"is `{_describe_step(step)}` {kind} in {name}"


def _describe_step(step: Step) -> str:
    if isinstance(step, If):
        return format_expression(step.condition)
    return f"{type(step).__name__.lower()}: {get_step_target(step)}"
