"""Finds the weakenings that a comparison has only because a check is unfinished.

A report assumes the worst of such a check: that its sends repeat, and that it needs every premise.
The steps that this exposes are a weakening only if the finished check still exposes them.
"""

from collections.abc import Iterable, Iterator, Mapping

from retrycheck.model.declarations import Model, Operation
from retrycheck.report.comparison.hidden_steps import HAZARD_CAUSE, UNCHECKED_SEND_CAUSE
from retrycheck.report.reading import LazyReport
from retrycheck.report.references import get_input_key
from retrycheck.rollout.operations import find_operation
from retrycheck.rollout.routes import Routes, get_channel_of
from retrycheck.schema.changes import Change
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.verdicts import TRANSIENT_CAUSES

# For an operation with such a weakening, the operations with the unfinished checks.
UndecidedOperations = Mapping[str, frozenset[str]]


def map_undecided_operations(
    changes: Iterable[Change], report: LazyReport, model: Model
) -> UndecidedOperations:
    """`report` is that of `model`, and `changes` its comparison with a base."""
    routes, candidates = Routes(model), dict[str, frozenset[str]]()
    for change in changes:
        if (operation := find_operation(model, change.id)) is not None:
            names = candidates.get(change.id, frozenset())
            if any(UNCHECKED_SEND_CAUSE in cause for cause in change.causes):
                names |= _collect_unchecked_senders(operation, routes, report)
            if any(HAZARD_CAUSE in cause for cause in change.causes):
                names |= frozenset(_iter_neighbors(operation, routes))
            candidates[change.id] = names
    return remove_finished_operations(candidates, report)


def remove_finished_operations(
    undecided: UndecidedOperations, report: LazyReport
) -> UndecidedOperations:
    def is_unfinished(name: str) -> bool:
        obligations = report.find_obligations(name).values()
        return any(item.check_cause in TRANSIENT_CAUSES for item in obligations)

    remaining = {key: frozenset(filter(is_unfinished, names)) for key, names in undecided.items()}
    return {key: names for key, names in remaining.items() if names}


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
