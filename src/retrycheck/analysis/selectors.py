"""The field by which an operation chooses among several jobs, as `message` does for a topic."""

from itertools import combinations
from typing import NamedTuple

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import Binary, Constant, InputField
from retrycheck.model.type_channels import list_message_types


class Selector(NamedTuple):
    field: str
    values: tuple[str, ...]


def find_selector(operation: Operation, flow: DataFlow) -> Selector | None:
    """Return the field whose values lead to the most jobs, if those share no work.

    Work that two types share would look like a conflict between their handlers.
    """
    if operation.poll or list_message_types(operation.input):
        return None
    work = {step.index for step in flow.steps if is_marked_as_work(step)}
    candidates = []
    for name, field_type in operation.input.fields.items() if len(work) > 1 else ():
        if (field := InputField(name)) in flow.tested_expressions and name.isidentifier():
            values = _list_values(flow, field, field_type)
            jobs = {frozenset(collect_reached_steps(flow, {field: v}) & work) for v in values}
            jobs.discard(frozenset())
            if len(jobs) > 1 and all(a.isdisjoint(b) for a, b in combinations(jobs, 2)):
                candidates.append((-len(jobs), Selector(name, values)))
    return min(candidates)[1] if candidates else None


def _list_values(flow: DataFlow, field: InputField, field_type: FieldType) -> tuple[str, ...]:
    """A `string` has the literals with which the branches compare it."""
    literals = field_type.literals
    if field_type.kind == "string":
        tests = (node for node in flow.tested_expressions if isinstance(node, Binary))
        sides = (side for t in tests if field in (t.left, t.right) for side in (t.left, t.right))
        literals = tuple(side.value for side in sides if isinstance(side, Constant))
    return tuple(sorted({literal for literal in literals if isinstance(literal, str)}))
