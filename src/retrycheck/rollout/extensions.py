"""Recognizes the edits that need no search: those that only add, or only remove, unobserved steps.

An attempt of the longer release then does all that one of the shorter does, with the same values,
so an execution of both is one of the longer release in which some further steps are skipped.
"""

from collections import Counter
from collections.abc import Iterator

from retrycheck.model.declarations import Operation, Service
from retrycheck.model.expressions import Fresh, iter_nodes
from retrycheck.model.steps import (
    Call,
    Fail,
    Insert,
    Lock,
    Lookup,
    PrefixRead,
    Read,
    Return,
    Step,
    Write,
    get_expressions,
    get_step_target,
    iter_steps,
)
from retrycheck.rollout.merging import MergedSteps
from retrycheck.rollout.operations import (
    collect_used_bindings,
    get_binding,
    get_used_binding,
    list_defined_bindings,
)


def needs_search(merged: MergedSteps, old_service: Service, new_service: Service) -> bool:
    if merged.has_edited_step or (merged.old_steps and merged.new_steps):
        return True
    if not (further := list(iter_steps(merged.old_steps or merged.new_steps))):
        return False
    origins = merged.origins
    common = (step for step in iter_steps(merged.steps) if None not in origins[step.index])
    used = set[str]().union(*(_collect_own_uses(step) for step in common))
    call_counts = Counter(s.target for s in iter_steps(merged.steps) if isinstance(s, Call))
    observed = {*iter_observed_targets(old_service), *iter_observed_targets(new_service)}
    return any(
        isinstance(step, Return | Fail | Lock)
        or getattr(step, "compensates", ())
        or getattr(step, "for_update", False)
        or not used.isdisjoint(list_defined_bindings(step))
        or (isinstance(step, Call) and call_counts[step.target] > 1)
        or (isinstance(step, Write | Call) and get_step_target(step) in observed)
        for step in further
    )


def _collect_own_uses(step: Step) -> set[str]:
    return {name for name in map(get_used_binding, iter_nodes(get_expressions(step))) if name}


def iter_observed_targets(service: Service) -> Iterator[str]:
    """Yield the tables and externals whose content can change the path or the values of a step."""
    for name, table in service.tables.items():
        if table.invariant or table.transitions or table.final_state:
            yield name
    for operation in service.operations.values():
        if operation.poll is not None:
            yield operation.poll.table
        yield from _iter_tested_targets(operation, service)


def _iter_tested_targets(operation: Operation, service: Service) -> Iterator[str]:
    used = collect_used_bindings(operation.steps)
    for step in iter_steps(operation.steps):
        if isinstance(step, Read | PrefixRead | Lookup):
            yield get_step_target(step)
        elif isinstance(step, Write):
            can_conflict = (
                isinstance(step, Insert)
                and step.on_conflict == "fail"
                and service.tables[step.table].unique
                and not any(isinstance(part, Fresh) for part in step.key)
            )
            if can_conflict or step.where is not None or get_binding(step) in used:
                yield step.table
