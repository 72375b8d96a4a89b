"""Finds the edited steps of which only an unfinished check can tell whether a finding hides them.

A report assumes that the sends of such a check repeat, and that it needs every premise. The steps
that this exposes are a weakening only if the finished check still exposes them. The report does not
assume that a sender reuses an identity, which would expose every receiver.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from functools import cache, partial

from retrycheck.analysis.footprints import get_output_channel
from retrycheck.model.declarations import Model, Operation
from retrycheck.model.expressions import Constant, Fresh
from retrycheck.model.linking.indexes import find_replaced_keys
from retrycheck.report.comparison.hidden_steps import HAZARD_CAUSE, UNCHECKED_SEND_CAUSE
from retrycheck.report.comparison.path_counts import INCOMPLETE_CHECK
from retrycheck.report.reading import LazyReport
from retrycheck.report.references import get_input_key
from retrycheck.rollout.operations import find_operation, map_work
from retrycheck.rollout.routes import Routes, find_message, get_channel_of, iter_sends
from retrycheck.rollout.written_values import map_writes
from retrycheck.schema.changes import Change
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

# For an operation with such a step, the operations with the unfinished checks.
UndecidedOperations = Mapping[str, frozenset[str]]


def map_undecided_operations(
    changes: Iterable[Change], report: LazyReport, base: Model, edit: Model
) -> UndecidedOperations:
    """`report` is that of `edit`, and `changes` its comparison with that of `base`."""
    routes, candidates = Routes(edit), defaultdict[str, frozenset[str]](frozenset)
    for change in changes:
        if (operation := find_operation(edit, change.id)) is not None:
            if any(UNCHECKED_SEND_CAUSE in cause for cause in change.causes):
                candidates[change.id] |= _collect_unchecked_senders(operation, routes, report)
            if any(INCOMPLETE_CHECK.format("") in cause for cause in change.causes):
                candidates[change.id] |= {change.id, *routes.collect_downstream(operation)}
            if any(HAZARD_CAUSE in cause for cause in change.causes):
                candidates[change.id] |= frozenset(_iter_neighbors(operation, routes))
    has_open_identity = cache(partial(_has_unfinished_check, report, suffix="keeps_identity"))
    for operation in _iter_edited_workers(base, edit):
        if _sends_other_literals(operation, base):
            candidates[operation.name] |= {operation.name, *routes.collect_downstream(operation)}
        origins = _collect_identity_origins(operation, routes)
        candidates[operation.name] |= frozenset(filter(has_open_identity, origins))
    return remove_finished_operations(candidates, report)


def remove_finished_operations(
    undecided: UndecidedOperations, report: LazyReport
) -> UndecidedOperations:
    is_unfinished = cache(partial(_has_unfinished_check, report))
    remaining = {key: frozenset(filter(is_unfinished, names)) for key, names in undecided.items()}
    return {key: names for key, names in remaining.items() if names}


def _has_unfinished_check(report: LazyReport, name: str, suffix: str = "") -> bool:
    """A check that is no requirement appears only as a blocker."""
    for item in report.find_obligations(name).values():
        checks = (item.id, item.check_cause), *((b.goal, b.cause) for b in item.blockers)
        goals = (goal for goal, cause in checks if cause in TRANSIENT_CAUSES)
        if any(goal.startswith(f"{name}/{suffix}") for goal in goals):
            return True
    return False


def _iter_edited_workers(base: Model, edit: Model) -> Iterator[Operation]:
    """Yield the new and the edited operations that do work."""
    for name in find_replaced_keys(base.services, edit.services) & edit.services.keys():
        for operation in edit.services[name].operations.values():
            old = find_operation(base, operation.name)
            is_edited = old is None or (old.topic, old.steps) != (operation.topic, operation.steps)
            if is_edited and map_work(operation, edit):
                yield operation


def _sends_other_literals(operation: Operation, base: Model) -> bool:
    """A check lacks such a value, but the receiver's part of its counterexample depends on it."""
    old = find_operation(base, operation.name)
    old_writes = map_writes(old) if old else {}
    messages = {
        c.name: find_message(base, c) for c in map(get_output_channel, iter_sends(operation))
    }
    return any(
        cell.kind != "table" and message and cell.member in message.fields
        for cell, values in map_writes(operation).items()
        for message in [messages.get(cell.owner)]
        if values != old_writes.get(cell)
    )


def _collect_identity_origins(operation: Operation, routes: Routes) -> set[str]:
    """Return the senders, and theirs as long as an identity comes from the input."""
    senders, receivers, visited = set[str](), [operation], {operation.name}
    for receiver in receivers:
        channel = get_channel_of(receiver)
        for sender, send in routes.list_sends(channel) if channel else ():
            senders.add(sender.name)
            values = (send.values.get(name) for name in receiver.input.identity)
            is_forwarded = not all(isinstance(value, Constant | Fresh) for value in values)
            if is_forwarded and sender.name not in visited:
                visited.add(sender.name)
                receivers.append(sender)
    return senders


def _iter_senders(operation: Operation, routes: Routes) -> Iterator[Operation]:
    if channel := get_channel_of(operation):
        return (sender for sender, _ in routes.list_sends(channel))
    return iter(routes.model.services[get_service_name(operation.name)].operations.values())


def _collect_unchecked_senders(
    operation: Operation, routes: Routes, report: LazyReport
) -> frozenset[str]:
    """Follow the inputs that `report` takes to be repeated, back to their origins."""
    senders, receivers = set[str](), [operation]
    for receiver in receivers:
        if get_input_key(get_service_name(receiver.name), receiver) in report.unchecked_steps:
            for sender in _iter_senders(receiver, routes):
                if sender.name not in senders:
                    senders.add(sender.name)
                    receivers.append(sender)
    return frozenset(senders)


def _iter_neighbors(operation: Operation, routes: Routes) -> Iterator[str]:
    """Yield the operations whose premises can name a hazard of `operation`."""
    yield from routes.model.services[get_service_name(operation.name)].operations
    yield from (sender.name for sender in _iter_senders(operation, routes))
    yield from (receiver.name for _, receiver in routes.iter_successors(operation))
