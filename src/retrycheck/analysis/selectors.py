"""The field by which an operation chooses among several jobs, as `message` does for a topic."""

from itertools import combinations, permutations
from typing import NamedTuple

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import Binary, Constant, InputField
from retrycheck.model.steps import Lookup, PrefixRead, Read, Step, Update, get_step_target
from retrycheck.model.type_channels import list_message_types

# The target of a step, with a column if it is an update.
_Target = tuple[str, str]


class Selector(NamedTuple):
    """With `has_meeting_jobs`, its jobs share no step, or their own steps have a common target."""

    field: str
    values: tuple[str | bool, ...]
    has_meeting_jobs: bool = True


def find_selector(operation: Operation, flow: DataFlow) -> Selector | None:
    """Return the field whose values lead to the most separate jobs."""
    if operation.poll or list_message_types(operation.input):
        return None
    work_count = sum(map(is_marked_as_work, flow.steps))
    candidates = []
    for name, field_type in operation.input.fields.items() if work_count > 1 else ():
        if (field := InputField(name)) in flow.tested_expressions and name.isidentifier():
            values = _list_values(flow, field, field_type)
            paths = [collect_reached_steps(flow, {field: value}) for value in values]
            job_count, can_meet = _count_separate_jobs(flow, paths, values)
            if job_count > 1:
                candidates.append((not can_meet, -job_count, Selector(name, values, can_meet)))
    return min(candidates)[-1] if candidates else None


def _collect_targets(step: Step) -> set[_Target]:
    columns = step.assignments if isinstance(step, Update) else ("",)
    return {(get_step_target(step), column) for column in columns}


def _stores_selector(step: Step, values: tuple[str | bool, ...]) -> bool:
    """Tell whether `step` spells one case of `set: {column: input.selector}`."""
    return isinstance(step, Update) and all(
        isinstance(each, Constant) and each.value in values for each in step.assignments.values()
    )


def _count_separate_jobs(
    flow: DataFlow, paths: list[set[int]], values: tuple[str | bool, ...]
) -> tuple[int, bool]:
    """`paths` has the reached step indexes for each value. Return 0 for variants of one job.

    Jobs that share a step are separate if no shared step has the target of an own step. Otherwise
    the shared step would conflict with itself. The second result tells whether they meet: on a
    target, or on a table or external that one of them reads.
    A step that only stores the selector in a table
    of a shared step is part of that step. A column that a shared step sets and no `if` tests, such
    as a timestamp, is no target.
    """
    work = {step.index: _collect_targets(step) for step in flow.steps if is_marked_as_work(step)}
    jobs = {frozenset(work.keys() & path) for path in paths}
    shared = {index for first, second in combinations(jobs, 2) for index in first & second}
    tables = {table for index in shared for table, _ in work[index]}
    shared |= {
        step.index
        for step in flow.steps
        if step.index in work
        and get_step_target(step) in tables
        and _stores_selector(
            step, tuple(v for v, p in zip(values, paths, strict=True) if step.index in p)
        )
    }
    tested = {"", *(getattr(e, "member", getattr(e, "name", "")) for e in flow.tested_expressions)}
    stamps = {t for index in shared for t in work[index] if t[1] not in tested}
    own = [{t for i in job - shared for t in work[i]} - stamps for job in jobs if job - shared]
    can_conflict = any(first & second for first, second in combinations(own, 2))
    can_conflict = can_conflict or _meet_through_read(flow, paths, work.keys() - shared)
    is_mixed = any(work[index] & each for index in shared for each in own)
    return 0 if is_mixed else len(own), can_conflict or not shared


def _meet_through_read(flow: DataFlow, paths: list[set[int]], own_work: set[int]) -> bool:
    """Tell whether a step that only one of two jobs has reads what one of the other uses."""
    reads = {step.index: get_step_target(step) for step in flow.steps if _is_read(step)}
    targets = {index: get_step_target(flow.steps[index]) for index in own_work} | reads
    jobs = {frozenset(targets.keys() & path) for path in paths if path & own_work}
    return any(
        not {reads[i] for i in reads.keys() & first - second}.isdisjoint(
            targets[index] for index in second - first
        )
        for first, second in permutations(jobs, 2)
        if first & own_work != second & own_work
    )


def _is_read(step: Step) -> bool:
    return isinstance(step, Read | PrefixRead | Lookup) or bool(getattr(step, "where", None))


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
