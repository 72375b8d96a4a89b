"""The externals and tables on which a send can lead to work, from summaries that queries share.

They are supersets. Two sends can repeat work only on a common target, so a trace of both skips
each subscriber that leads to none, and an edit of that subscriber repeats no query.
"""

import itertools
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.lints.attempts import Attempt, StepInstance, memoize_by_site
from retrycheck.lints.relays import is_relay
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.repeated_work import (
    Target,
    Work,
    get_keyed_target,
    get_work_target,
    is_keyed_target,
    list_work_sites,
    map_work,
    uses_retention,
)
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Insert, Update
from retrycheck.relations.index import Relations
from retrycheck.relations.views import derive_relation

# For more targets, reading all of a topic is cheaper, although more edits then repeat the query.
_MAX_LOOKUP_COUNT = 32


class _Summary(NamedTuple):
    targets: frozenset[Target]
    outputs: frozenset[Channel]
    has_retention: bool = False


def collect_targets(site: StepInstance, is_relayed: bool) -> frozenset[Target]:
    """With `is_relayed`, follow only the receivers that pass their input on."""
    targets = _close_summary(site.attempt.relations, _summarize_site(site), is_relayed)
    return frozenset(itertools.filterfalse(is_keyed_target, targets))


def can_lead_to_work(site: StepInstance) -> bool:
    relations = site.attempt.relations
    return any(_has_targets(relations, channel)[None] for channel in _iter_outputs(site))


def collect_common_targets(
    first: StepInstance, second: StepInstance, failed: Container[str], is_relayed: bool
) -> frozenset[Target]:
    """Return both plain and keyed targets. Leave out those whose names are in `failed`."""
    relations = first.attempt.relations
    own, other = _summarize_site(first), _summarize_site(second)
    # A query reads only the intersections, which most new subscribers leave equal.
    common = {*own.targets & other.targets}
    for targets, outputs in ((own.targets, other.outputs), (other.targets, own.outputs)):
        for channel in outputs if targets else ():
            common |= _intersect_closure(relations, channel, targets, is_relayed)[None]
    for pair in itertools.product(own.outputs, other.outputs):
        common |= _intersect_closure(relations, min(pair), max(pair), is_relayed)[None]
    return frozenset(target for target in common if target[1] not in failed)


def list_working_subscribers(
    relations: Relations, topic: str, targets: frozenset[Target], is_relayed: bool
) -> list[str]:
    """Return the subscribers of `topic` that can lead to work on one of `targets`."""
    if len(targets) > _MAX_LOOKUP_COUNT:
        reached = _map_subscriber_targets(relations, topic, is_relayed)[None]
        return sorted(name for name, each in reached.items() if not each.isdisjoint(targets))
    subscribers = _group_by_target(relations, topic, is_relayed)
    return sorted({name for target in targets for name in subscribers.get(target, ())})


def list_forwarding_subscribers(
    relations: Relations, topic: str, targets: frozenset[Target], is_relayed: bool
) -> list[str]:
    """Return the subscribers of `topic` whose receivers can lead to work on one of `targets`."""
    reached = _map_forwarded_targets(relations, topic, is_relayed)[None]
    return sorted(name for name, each in reached.items() if not each.isdisjoint(targets))


def can_lead_to_expiring_key(site: StepInstance) -> bool:
    """Tell whether a receiver of `site`, or one of theirs, has a key or a row with `retention`."""
    relations = site.attempt.relations
    return any(_reaches_retention(relations, channel)[None] for channel in _iter_outputs(site))


def collect_own_targets(site: StepInstance) -> frozenset[Target]:
    return _summarize_site(site).targets


def iter_receiver_targets(site: StepInstance, is_relayed: bool) -> Iterator[frozenset[Target]]:
    """Yield for each output of `site` the targets of the own steps of its receivers."""
    for channel in _iter_outputs(site):
        yield _summarize_receivers(site.attempt.relations, channel, is_relayed)[None].targets


@memoize_by_site
def _summarize_site(site: StepInstance) -> _Summary:
    return _summarize_sites([site])


def _summarize_sites(sites: list[StepInstance]) -> _Summary:
    """A row that a poller can select is a job, but literals can make it work."""
    works = [work for group in map_work(sites).values() for work in group]
    works += (Work(site, {}) for site in sites if site.attempt.list_pollers(site.step))
    targets = {*map(get_work_target, works), *(get_keyed_target(work.site) for work in works)}
    outputs = (channel for site in sites for channel in _iter_outputs(site))
    return _Summary(frozenset(targets), frozenset(outputs))


def _iter_outputs(site: StepInstance) -> Iterator[Channel]:
    if is_send(step := site.step):
        yield get_output_channel(step)
    elif isinstance(step, Insert | Update):
        yield from (Channel(name, is_topic=False) for name in site.attempt.list_pollers(step))


def _join_summaries(summaries: Iterable[_Summary]) -> _Summary:
    targets, outputs, has_retention = set[Target](), set[Channel](), False
    for summary in summaries:
        has_retention |= summary.has_retention
        targets |= summary.targets
        outputs |= summary.outputs
    return _Summary(frozenset(targets), frozenset(outputs), has_retention)


def _close_summary(relations: Relations, summary: _Summary, is_relayed: bool) -> frozenset[Target]:
    reached = (_close_channel(relations, channel, is_relayed)[None] for channel in summary.outputs)
    return summary.targets.union(*reached)


@derive_relation()
def _summarize_work(relations: Relations, name: str, is_relayed: bool) -> Mapping[None, _Summary]:
    """A literal in a tested field can skip the work that keeps an operation from being a relay."""
    attempt = Attempt(relations, name)
    sites = list_work_sites(attempt)
    if is_relayed and InputField not in map(type, attempt.flow.tested_expressions):
        sites = list(filter(is_relay, sites))
    return {None: _summarize_sites(sites)._replace(has_retention=uses_retention(relations, name))}


@derive_relation(level=1)
def _summarize_receivers(
    relations: Relations, channel: Channel, is_relayed: bool
) -> Mapping[None, _Summary]:
    names = list_subscribers(relations, channel.name) if channel.is_topic else [channel.name]
    return {None: _join_summaries(_summarize_work(relations, n, is_relayed)[None] for n in names)}


@derive_relation(level=2)
def _close_channel(
    relations: Relations, first: Channel, is_relayed: bool
) -> Mapping[None, frozenset[Target]]:
    summaries = _iter_reached_summaries(relations, first, is_relayed)
    return {None: frozenset[Target]().union(*(summary.targets for summary in summaries))}


@derive_relation(level=2)
def _reaches_retention(relations: Relations, first: Channel) -> Mapping[None, bool]:
    return {None: any(s.has_retention for s in _iter_reached_summaries(relations, first, False))}


def _iter_reached_summaries(
    relations: Relations, first: Channel, is_relayed: bool
) -> Iterator[_Summary]:
    channels, visited = [first], {first}
    for channel in channels:
        yield (summary := _summarize_receivers(relations, channel, is_relayed)[None])
        channels += sorted(summary.outputs - visited)
        visited |= summary.outputs


@derive_relation(level=3)
def _intersect_closure(
    relations: Relations, channel: Channel, other: Channel | frozenset[Target], is_relayed: bool
) -> Mapping[None, frozenset[Target]]:
    """Return the targets of `channel` that `other` has, or leads to."""
    if isinstance(other, Channel):
        other = _close_channel(relations, other, is_relayed)[None]
    smaller, larger = sorted((_close_channel(relations, channel, is_relayed)[None], other), key=len)
    return {None: smaller if smaller <= larger else smaller & larger}


@derive_relation(level=3)
def _has_targets(relations: Relations, channel: Channel) -> Mapping[None, bool]:
    own = _summarize_receivers(relations, channel, False)[None].targets
    return {None: bool(own or _close_channel(relations, channel, False)[None])}


@derive_relation(level=3)
def _group_by_target(
    relations: Relations, topic: str, is_relayed: bool
) -> Mapping[Target, list[str]]:
    groups = defaultdict[Target, list[str]](list)
    for name, targets in _iter_subscriber_targets(relations, topic, is_relayed):
        for target in targets:
            groups[target].append(name)
    return dict(groups)


@derive_relation(level=3)
def _map_forwarded_targets(
    relations: Relations, topic: str, is_relayed: bool
) -> Mapping[None, dict[str, frozenset[Target]]]:
    reached = {
        name: _close_summary(relations, _Summary(frozenset(), outputs), is_relayed)
        for name in list_subscribers(relations, topic)
        if (outputs := _summarize_work(relations, name, is_relayed)[None].outputs)
    }
    return {None: {name: targets for name, targets in reached.items() if targets}}


@derive_relation(level=3)
def _map_subscriber_targets(
    relations: Relations, topic: str, is_relayed: bool
) -> Mapping[None, dict[str, frozenset[Target]]]:
    return {None: dict(_iter_subscriber_targets(relations, topic, is_relayed))}


def _iter_subscriber_targets(
    relations: Relations, topic: str, is_relayed: bool
) -> Iterator[tuple[str, frozenset[Target]]]:
    for name in list_subscribers(relations, topic):
        summary = _summarize_work(relations, name, is_relayed)[None]
        yield name, _close_summary(relations, summary, is_relayed)
