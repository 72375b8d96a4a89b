"""Widens `select` to the senders whose duplicates can reach a selected operation.

Such a duplicate is a finding of the sender, and the gate needs it to judge an edit of the receiver.
The report has no obligation for it.
"""

import glob
from collections import defaultdict

from msgspec.structs import replace

from retrycheck.model.declarations import Model, Operation
from retrycheck.model.steps import Call, Insert, Publish, iter_steps
from retrycheck.schema.options import RunOptions, is_selected
from retrycheck.schema.requirements import get_service_name

# The kind of a source of inputs, and its qualified name.
_Source = tuple[str, str]


def select_senders(model: Model, options: RunOptions) -> RunOptions:
    if not options.select:
        return options
    operations = [item for s in model.services.values() for item in s.operations.values()]
    senders = defaultdict[_Source, list[Operation]](list)
    for operation in operations:
        for source in _collect_outputs(operation):
            senders[source].append(operation)
    receivers = [
        operation
        for operation in operations
        if any(is_selected(f"{operation.name}/{n}", options.select) for n in operation.requirements)
    ]
    goal_ids = set[str]()
    for receiver in receivers:
        found = senders.pop(_get_source(receiver), [])
        receivers += found
        goal_ids.update(f"{sender.name}/{name}" for sender in found for name in sender.requirements)
    unselected = sorted(name for name in goal_ids if not is_selected(name, options.select))
    return replace(options, select=(*options.select, *map(glob.escape, unselected)))


def _get_source(operation: Operation) -> _Source:
    if operation.poll is not None:
        return "table", f"{get_service_name(operation.name)}.{operation.poll.table}"
    return ("request", operation.name) if operation.topic is None else ("topic", operation.topic)


def _collect_outputs(operation: Operation) -> set[_Source]:
    outputs = set[_Source]()
    for step in iter_steps(operation.steps):
        if isinstance(step, Insert):
            outputs.add(("table", f"{get_service_name(operation.name)}.{step.table}"))
        elif isinstance(step, Publish):
            outputs.add(("topic", step.topic))
        elif isinstance(step, Call):
            outputs.add(("request", step.target))
    return outputs
