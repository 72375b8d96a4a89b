"""Follows the sends of an operation to the work that cannot be taken back."""

from collections.abc import Iterable, Iterator

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.lints.declarations import StepId
from retrycheck.lints.questions.sites import (
    get_flow,
    is_applied_call,
    iter_increments,
    list_receivers,
)
from retrycheck.model.steps import Call, Lookup, Step, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.work_limit import spend_work
from retrycheck.schema.requirements import get_service_name


def follows_call(flow: DataFlow, step: Step, steps: Iterable[Step], asked: Iterable[str]) -> bool:
    """Tell whether one of `steps` calls or looks up one of `asked`, at `step` or before it."""
    return any(
        isinstance(other, Call | Lookup)
        and other.target in asked
        and other.index <= step.index
        and flow.can_both_run(other, step)
        for other in steps
    )


def iter_effects(
    relations: Relations, name: str, steps: Iterable[Step], asked: frozenset[str] = frozenset()
) -> Iterator[tuple[StepId, str]]:
    """Yield the step and the target of each applied call and increment that `steps` lead to.

    A call or a lookup of one of `asked` ends a path.
    """
    queue, visited = [name], {name}
    for operation in queue:
        flow = get_flow(relations, operation)
        candidates = list(steps if operation == name else flow.steps)
        for step in candidates:
            spend_work()
            is_compensation = bool(getattr(step, "compensates", ()))
            if not is_marked_as_work(step) or (asked and is_compensation):
                continue
            if follows_call(flow, step, candidates, asked):
                continue
            if is_send(step):
                receivers = [n for n in list_receivers(relations, step) if n not in visited]
                visited.update(receivers)
                queue += receivers
            elif is_applied_call(relations, step):
                yield (operation, step.index), get_step_target(step)
            elif any(iter_increments(flow, step)):
                yield (
                    (operation, step.index),
                    f"{get_service_name(operation)}.{get_step_target(step)}",
                )
