"""Pollers of two tables that send one provider key for different work.

The slice of a poller has the other one, but not the operation that gives that its rows.
"""

from collections.abc import Iterator
from itertools import product

from retrycheck.analysis.key_patterns import relate_keys
from retrycheck.lints.repeated_work import have_different_literals
from retrycheck.lints.shared_keys import create_collision_hazard
from retrycheck.model.steps import Call
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.values import Hazard


def iter_job_keys(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    if (poll := profile.service.operations[name].poll) is None:
        return
    calls = _list_keyed_calls(relations, profile, name)
    for other, poller in profile.pollers.items() if calls else ():
        if poller.poll is None or poller.poll.table == poll.table:
            continue
        for own, rival in product(calls, _list_keyed_calls(relations, profile, other)):
            if own.target != rival.target or not have_different_literals(own.values, rival.values):
                continue
            key = profile.keys.describe_key(profile.service.operations[name], own.key)
            if relate_keys(key, profile.keys.describe_key(poller, rival.key)) == "overlapping":
                yield create_collision_hazard(name, other, own.target)


def _list_keyed_calls(relations: Relations, profile: ServiceProfile, name: str) -> list[Call]:
    return [
        step
        for step in profile.footprints[name].steps
        if isinstance(step, Call) and step.key and not step.bookkeeping
        if relations.externals[step.target].idempotency == "by_key"
    ]
