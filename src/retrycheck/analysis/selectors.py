"""The field by which an operation chooses among several jobs, as `message` does for a topic."""

from collections.abc import Mapping
from itertools import combinations
from typing import NamedTuple

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import Binary, Constant, InputField
from retrycheck.model.steps import get_step_target
from retrycheck.model.type_channels import list_message_types


class Selector(NamedTuple):
    field: str
    values: tuple[str | bool, ...]


def find_selector(operation: Operation, flow: DataFlow) -> Selector | None:
    """Return the field whose values lead to the most separate jobs."""
    if operation.poll or list_message_types(operation.input):
        return None
    work = {step.index: get_step_target(step) for step in flow.steps if is_marked_as_work(step)}
    candidates = []
    for name, field_type in operation.input.fields.items() if len(work) > 1 else ():
        if (field := InputField(name)) in flow.tested_expressions and name.isidentifier():
            values = _list_values(flow, field, field_type)
            reached = (collect_reached_steps(flow, {field: value}) for value in values)
            jobs = {frozenset(work.keys() & indexes) for indexes in reached}
            if (job_count := _count_separate_jobs(jobs, work)) > 1:
                candidates.append((-job_count, Selector(name, values)))
    return min(candidates)[1] if candidates else None


def _count_separate_jobs(jobs: set[frozenset[int]], targets: Mapping[int, str]) -> int:
    """Each job is a set of step indexes. Return 0 if the jobs are variants of one job.

    Jobs that share a step are separate if their own steps meet on a target, and no shared step has
    the target of an own step. Otherwise the shared step would conflict with itself.
    """
    shared = {index for first, second in combinations(jobs, 2) for index in first & second}
    own = [{targets[index] for index in job - shared} for job in jobs if job - shared]
    can_conflict = any(first & second for first, second in combinations(own, 2))
    is_mixed = any(targets[index] in each for index in shared for each in own)
    return len(own) if not shared or (can_conflict and not is_mixed) else 0


def _list_values(flow: DataFlow, field: InputField, kind: FieldType) -> tuple[str | bool, ...]:
    """A `string` has the literals with which the branches compare it."""
    if kind.kind == "bool":
        return False, True
    literals = kind.literals
    if kind.kind == "string":
        tests = (node for node in flow.tested_expressions if isinstance(node, Binary))
        sides = (side for t in tests if field in (t.left, t.right) for side in (t.left, t.right))
        literals = tuple(side.value for side in sides if isinstance(side, Constant))
    return tuple(sorted({literal for literal in literals if isinstance(literal, str)}))
