"""The subscribers of a topic that take a second message for a duplicate of the first, for ever.

If the two messages agree in all fields that such a subscriber reads, each of its works for the
second has a twin for the first, with the same permanent key. So no trace needs to visit it.
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import Any

from retrycheck.lints.attempts import Attempt, StepInstance, iter_reached_sites
from retrycheck.lints.fan_out import WORK_LEVEL
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.repeated_work import collect_keys, is_stored_key, list_work_sites, map_work
from retrycheck.lints.work_targets import can_lead_to_expiring_key
from retrycheck.model.expressions import Constant, InputField
from retrycheck.model.steps import Call, Publish, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.views import derive_relation


def list_repeating_subscribers(first: StepInstance, second: StepInstance) -> tuple[str, ...]:
    """Return all but those subscribers, for two publishes to one topic.

    A subscriber in the service of a publisher can read rows that differ between the two.
    """
    relations, topic = first.attempt.relations, get_step_target(first.step)
    own, other = first.map_values(), second.map_values()
    different = {name for name in own.keys() | other.keys() if own.get(name) != other.get(name)}
    groups = _group_by_read_fields(relations, topic)
    names = {
        name
        for fields in groups["fields"]
        if fields is None or not different.isdisjoint(fields)
        for name in groups[fields]
    }
    names.update(*(site.attempt.profile.subscribers.get(topic, ()) for site in (first, second)))
    return tuple(filter(names.__contains__, list_subscribers(relations, topic))) if names else ()


@derive_relation(level=3)
def _find_deciding_fields(relations: Relations, name: str) -> Mapping[None, frozenset[str]]:
    """Return the fields that `name` reads, if permanent keys of them cover all that it leads to."""
    attempt = Attempt(relations, name)

    sites = iter_reached_sites(list_work_sites(attempt), lambda site: isinstance(site.step, Call))
    is_covered = all(
        _has_only_permanent_keys(site)
        for site in sites
        if isinstance(site.step, Publish)
        or site.attempt.list_pollers(site.step)
        or map_work([site])
    )
    return {None: frozenset(attempt.profile.footprints[name].read_fields)} if is_covered else {}


def _has_only_permanent_keys(site: StepInstance) -> bool:
    """The work of another subscriber can share a key that expires, and no other."""
    keys = collect_keys(site)
    can_expire = any(key.retention for key in keys) or can_lead_to_expiring_key(site)
    return not can_expire and any(
        key.holder[0] != "operation"
        and is_stored_key(site.attempt.relations, key)
        and all(isinstance(part, Constant | InputField) for part in key.parts)
        for key in keys
    )


@derive_relation(level=WORK_LEVEL)
def _group_by_read_fields(relations: Relations, topic: str) -> Mapping[Any, Any]:
    """Return the subscribers by those fields or by `None`, and the keys as the item `fields`."""
    groups = defaultdict[frozenset[str] | None, list[str]](list)
    for name in list_subscribers(relations, topic):
        groups[_find_deciding_fields(relations, name).get(None)].append(name)
    return {**groups, "fields": set(groups)}
