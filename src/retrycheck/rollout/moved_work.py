"""Finds work that an edit moves from one operation to another.

No search sees that, as each operation is complete in either release.
"""

from collections.abc import Iterator

from retrycheck.model.declarations import Model, Operation
from retrycheck.model.steps import Step
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.operations import WorkTarget, map_work, substitute_in_steps
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import Fields, Routes, is_same_work

_COLUMN = "column"

_Work = dict[WorkTarget, list[Step]]


def iter_moved_work(releases: Releases) -> Iterator[Hazard]:
    losses: list[tuple[Operation, WorkTarget, list[Step]]] = []
    gains: list[tuple[Operation, WorkTarget, list[Step]]] = []
    for name, (old, new) in releases.changed_operations.items():
        old_work, work = _map_parts(old, releases.old), _map_parts(new, releases.new)
        if old is not None and name not in releases.retired:
            losses += ((old, *item) for item in _subtract_work(old_work, work).items())
        if new is not None:
            gains += ((new, *item) for item in _subtract_work(work, old_work).items())
    reported = set[tuple[str, str]]()
    for donor, target, old_steps in losses:
        for recipient, new_target, steps in gains:
            # A table that moves with its work is one of another service.
            if target[:2] != new_target[:2] or donor.name == recipient.name:
                continue
            if not (releases.is_checked(donor.name) and releases.is_checked(recipient.name)):
                continue
            if target.namespace == _COLUMN and (donor.name, recipient.name) in reported:
                continue
            if reason := _explain_move(releases, donor, recipient, old_steps, steps):
                reported.add((donor.name, recipient.name))
                text = f"The work on {target.name} moves from {donor.name} to {recipient.name}: "
                yield Hazard(recipient.name, text + reason, ADVICE["moved_work"])


def _map_parts(operation: Operation | None, model: Model) -> _Work:
    """Return the work by target, and then by assigned column, which can move on its own."""
    work = map_work(operation, model)
    for target, steps in list(work.items()):
        for step in steps:
            for column in getattr(step, "assignments", None) or ():
                key = WorkTarget(_COLUMN, f"`{column}` of {target.name}", target.service)
                work.setdefault(key, []).append(step)
    return work


def _subtract_work(work: _Work, other: _Work) -> _Work:
    """Return the targets with more steps in `work` than in `other`."""
    return {key: steps for key, steps in work.items() if len(steps) > len(other.get(key, ()))}


def _explain_move(
    releases: Releases,
    donor: Operation,
    recipient: Operation,
    old_steps: list[Step],
    steps: list[Step],
) -> str | None:
    new_donor = releases.changed_operations[donor.name][1]
    if releases.changed_operations[recipient.name][0] is not None:
        return (
            f"an input that the new release of {donor.name} and the old release of "
            f"{recipient.name} handle does not get it."
        )
    routes = releases.new_routes
    fields = _find_sent_fields(routes, donor, recipient)
    if fields is None and new_donor and recipient.name in routes.collect_downstream(new_donor):
        return None
    old_leaves = [releases.old_routes.collect_leaves(step, donor) for step in old_steps]
    moved_steps = substitute_in_steps(tuple(steps), fields or {})
    leaves = (routes.collect_leaves(step, recipient) for step in moved_steps)
    if all(any(is_same_work(old, new) for old in old_leaves) for new in leaves):
        return None
    return (
        f"the old release of {donor.name} and the new operation both do it for one input, and "
        "share no key."
    )


def _find_sent_fields(routes: Routes, donor: Operation, recipient: Operation) -> Fields | None:
    """Return the input of `recipient` in terms of that of `donor`, if the base's steps lead to it.

    A route that only the edit starts is a step of `donor`, which the search covers.
    """
    pending: list[tuple[Operation, Fields]] = [(donor, {})]
    visited = {donor.name}
    for sender, fields in pending:
        for step, receiver in routes.iter_successors(sender):
            if receiver.name not in visited:
                (sent,) = substitute_in_steps((step,), fields)
                visited.add(receiver.name)
                pending.append((receiver, routes.map_input_fields(sent, sender)))
    return next((fields for item, fields in pending if item.name == recipient.name), None)
