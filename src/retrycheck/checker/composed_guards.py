"""The cases in which a composed search without a violation is no proof."""

from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter

from retrycheck.analysis.call_graphs import map_callers
from retrycheck.analysis.footprints import Channel, get_input_channel, get_output_channel, is_send
from retrycheck.checker.generated_values import find_returned_value
from retrycheck.checker.guards import check_unsearched_behaviors
from retrycheck.model.limits import DEFAULT_ITEM_COUNT
from retrycheck.model.steps import (
    Call,
    If,
    Publish,
    Step,
    Transaction,
    Write,
    get_step_target,
    iter_steps,
)
from retrycheck.schema.facts import Fact
from retrycheck.schema.requirements import get_service_name
from retrycheck.semantics.bounds.outside_results import admit_outside_results
from retrycheck.semantics.execution.environment import has_nested_wait
from retrycheck.semantics.execution.runtime import resolve_facts
from retrycheck.semantics.properties.checks import list_operations
from retrycheck.semantics.traces.phrases import format_expression
from retrycheck.slices.results import LocalResult, create_unknown
from retrycheck.slices.searches import REACH_KINDS, SearchResult, number_composed_marks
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
    roots = {name for item in composition.root_lists for name in item.operations}
    for operation in operations:
        is_ordered = runtimes[operation.name].ordering.condition is not None
        if is_ordered and operation.name in roots and operation.topic in slice_.topics:
            yield f"{operation.topic} is ordered, and has both roots and a publisher"
        if any(len(item.elements) < DEFAULT_ITEM_COUNT for item in operation.input.lists.values()):
            yield f"`bounds.items` is below {DEFAULT_ITEM_COUNT}"
    if clause := find_returned_value(slice_):
        yield clause
    if admit_outside_results(slice_, has_lookups=False) is not None:
        yield "its steps can tell a result that is `null`, an integer or equal to another"
    if not slice_.tables[composition.table].final_state:
        return
    if _has_message_cycle(slice_):
        yield "its messages form a cycle, which might never reach a final state"
    yield from _iter_waits_for_callers(slice_)
    paths = (("services", get_service_name(item.name), "lock_wait") for item in operations)
    if has_nested_wait(slice_) and not all(Fact(path, "bounded") in slice_.facts for path in paths):
        yield "its locks can wait for each other, unless each service has `lock_wait: bounded`"


def _iter_waits_for_callers(slice_: Slice) -> Iterator[str]:
    """Such a wait ends only by a timeout, so a search has no final state for it."""
    operations = list_operations(slice_)
    callers = map_callers(operations)
    for operation in operations:
        service, steps = get_service_name(operation.name), iter_steps(operation.steps)
        enclosed = (s for t in steps if isinstance(t, Transaction) for s in iter_steps(t.steps))
        targets = {step.target for step in enclosed if isinstance(step, Call)}
        for name, names in callers.items():
            if get_service_name(name) == service and not targets.isdisjoint({name, *names}):
                yield f"{name} can wait for a transaction of {operation.name}, which waits for it"


def _has_message_cycle(slice_: Slice) -> bool:
    graph = TopologicalSorter[Channel]()
    for operation in list_operations(slice_):
        for step in iter_steps(operation.steps):
            if is_send(step):
                graph.add(get_output_channel(step), get_input_channel(operation))
    try:
        graph.prepare()
    except CycleError:
        return True
    return False


def _iter_unreached_steps(slice_: Slice, may: SearchResult) -> Iterator[str]:
    reached, marks = may.collect_reached_steps(), number_composed_marks(slice_)
    for name, step in ((o.name, s) for o in list_operations(slice_) for s in iter_steps(o.steps)):
        for kind in REACH_KINDS:
            is_reached = marks[name, step.index, kind] in reached
            if not is_reached and (subject := _describe_needed_step(step, kind)):
                yield f"is `{subject}` {kind} in {name}"


def _describe_needed_step(step: Step, kind: str) -> str | None:
    """Return the text of `step`, if a proof needs an execution in which it is `kind`."""
    if isinstance(step, If) and kind != "performed":
        return format_expression(step.condition)
    if isinstance(step, Write | Publish | Call) and kind == "performed":
        return f"{type(step).__name__.lower()}: {get_step_target(step)}"
    return None
