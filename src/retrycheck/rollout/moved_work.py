"""Finds work that an edit moves between two operations which handle the same input.

No search sees that, as each operation is complete in either release.
"""

from collections.abc import Iterator

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Step
from retrycheck.rollout.advice import ADVICE
from retrycheck.rollout.hazards import Hazard
from retrycheck.rollout.operations import WorkTarget, map_work, substitute_in_steps
from retrycheck.rollout.releases import Releases
from retrycheck.rollout.routes import Fields, Routes, get_channel_of

_Work = dict[WorkTarget, list[Step]]


def iter_moved_work(releases: Releases) -> Iterator[Hazard]:
    losses: list[tuple[Operation, WorkTarget, list[Step]]] = []
    gains: list[tuple[Operation, WorkTarget, list[Step]]] = []
    for name, (old, new) in releases.changed_operations.items():
        old_work, work = map_work(old, releases.old), map_work(new, releases.new)
        if old is not None and name not in releases.retired:
            losses += ((old, *item) for item in _subtract_work(old_work, work).items())
        if new is not None:
            gains += ((new, *item) for item in _subtract_work(work, old_work).items())
    for donor, target, old_steps in losses:
        for recipient, new_target, steps in gains:
            # A table that moves with its work is one of another service.
            if target[:2] != new_target[:2] or donor.name == recipient.name:
                continue
            if not (releases.is_checked(donor.name) and releases.is_checked(recipient.name)):
                continue
            if reason := _explain_move(releases, donor, recipient, old_steps, steps):
                text = f"The work on {target.name} moves from {donor.name} to {recipient.name}: "
                yield Hazard(recipient.name, text + reason, ADVICE["moved_work"])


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
    old_routes, routes = releases.old_routes, releases.new_routes
    old_recipient = releases.changed_operations[recipient.name][0]
    is_sibling = donor.topic is not None and donor.topic == recipient.topic
    if old_recipient is not None:
        if (
            is_sibling
            or recipient.name in old_routes.collect_downstream(donor)
            or donor.name in old_routes.collect_downstream(old_recipient)
            or _have_common_sender(old_routes, donor, old_recipient)
        ):
            return (
                f"an input that the new release of {donor.name} and the old release of "
                f"{recipient.name} handle does not get it."
            )
        return None
    fields = {} if is_sibling else _find_sent_fields(routes, donor, recipient)
    if fields is None:
        return None
    old_leaves = [old_routes.describe_leaves(step, donor) for step in old_steps]
    leaves = [
        routes.describe_leaves(s, recipient) for s in substitute_in_steps(tuple(steps), fields)
    ]
    if None not in leaves and all(item in old_leaves for item in leaves):
        return None
    return (
        f"the old release of {donor.name} and the new operation both do it for one input, and "
        "share no key."
    )


def _have_common_sender(routes: Routes, first: Operation, second: Operation) -> bool:
    channels = filter(None, map(get_channel_of, (first, second)))
    senders = [{sender.name for sender, _ in routes.list_sends(channel)} for channel in channels]
    return len(senders) == 2 and bool(senders[0] & senders[1])


def _find_sent_fields(routes: Routes, donor: Operation, recipient: Operation) -> Fields | None:
    """Return the input of `recipient` in terms of that of `donor`, if the base's steps lead to it.

    A route that only the edit starts is a step of `donor`, which the search covers.
    """
    pending: list[tuple[Operation, Fields]] = [(donor, {})]
    visited = {donor.name}
    for sender, fields in pending:
        for step, receiver in routes.iter_successors(sender):
            (sent,) = substitute_in_steps((step,), fields)
            if receiver.name not in visited:
                visited.add(receiver.name)
                pending.append((receiver, routes.map_input_fields(sent, sender)))
    return next((fields for item, fields in pending if item.name == recipient.name), None)
