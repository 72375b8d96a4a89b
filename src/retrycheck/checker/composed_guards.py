"""The cases in which a composed search without a violation is no proof."""

from collections.abc import Iterator

from retrycheck.analysis.footprints import is_send
from retrycheck.checker.guards import check_unsearched_behaviors
from retrycheck.checker.message_cycles import has_endless_cycle
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.steps import (
    If,
    Step,
    get_step_target,
)
from retrycheck.semantics.bounds.outside_results import admit_outside_results
from retrycheck.semantics.execution.runtime import resolve_facts
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.properties.needed_marks import (
    Mark,
    iter_needed_marks,
    number_marks,
)
from retrycheck.semantics.traces.phrases import format_expression
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.searches import SearchResult
from retrycheck.slices.slices import Slice


def find_proof_obstacle(slice_: Slice, may: SearchResult) -> LocalResult | None:
    if clause := next(_iter_uncovered_executions(slice_), None):
        reason = f"The search found no violation, but cannot prove it: {clause}."
        return create_unknown("unsupported_feature", reason)
    for mark, step in _iter_unreached_marks(slice_, may):
        clause = f"is `{_describe_step(step)}` {mark.kind} in {mark.operation}"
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
    return any(is_send(step) for _, step in _iter_unreached_marks(slice_, may))


def _iter_unreached_marks(slice_: Slice, may: SearchResult) -> Iterator[tuple[Mark, Step]]:
    reached, numbers = may.collect_reached_steps(), number_marks(slice_)
    return (item for item in iter_needed_marks(slice_) if numbers[item[0]] not in reached)


def _describe_step(step: Step) -> str:
    if isinstance(step, If):
        return format_expression(step.condition)
    return f"{type(step).__name__.lower()}: {get_step_target(step)}"
