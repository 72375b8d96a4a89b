"""Follows the work of a send through its receivers, unless a message fans out too widely.

Each receiver costs an `Attempt`. Where subscribers forward between busy topics, one message reaches
most of the model in many variants. Summaries of single operations, which all queries share, tell
that in advance. A lint then takes such a message to lead to the work that it is looking for.
"""

from collections.abc import Callable, Container, Hashable, Iterable, Iterator, Mapping
from graphlib import CycleError, TopologicalSorter
from typing import Any

from retrycheck.lints.attempts import Attempt, StepInstance, iter_reached_sites, map_literals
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
)
from retrycheck.lints.work_targets import collect_common_targets, list_working_subscribers
from retrycheck.model.expressions import InputField
from retrycheck.model.steps import Call, Publish
from retrycheck.relations.index import Relations
from retrycheck.relations.views import derive_relation
from retrycheck.slices.values import Hazard, HazardKind

# The deliveries to which one message may lead, counted for each variant of its literals.
MAX_DELIVERY_COUNT = 1000
# A cycle that forwards identities combines the fields of its messages into further variants.
_CYCLE_FACTOR = 5
# A trace with fewer deliveries than this share of the limit goes on, whatever could follow.
_UNCHECKED_FRACTION = 0.05
# The `level` of a derived relation that follows work.
WORK_LEVEL = 4
_REASON_PREFIX = "Subscribers forward a message of"


class FanOutError(Exception):
    """A message of the topic in `args` can lead to more than `MAX_DELIVERY_COUNT` deliveries."""


def guard_fan_out(hazards: Iterable[Hazard], operation: str, kind: HazardKind) -> Iterator[Hazard]:
    """Yield `hazards`, which are of `kind`, and one of that kind if a fan-out has ended them."""
    try:
        yield from hazards
    except FanOutError as error:
        (topic,) = error.args
        reason = (
            f"{_REASON_PREFIX} {topic} to hundreds of others, "
            "so the steps cannot show that none of them repeats or undoes its work. "
            "Forward fewer of these messages to busy topics, or `accept` this."
        )
        yield Hazard(operation, kind, topic, reason)


def is_untraced_resend(hazard: Hazard) -> bool:
    """Its target is a wide topic, but it stands for repeats on the targets of the subscribers."""
    return hazard.kind == "shares_job_key" and hazard.reason.startswith(_REASON_PREFIX)


def iter_all_sites(
    starts: Iterable[StepInstance],
    is_followed: Callable[[StepInstance], bool] = lambda site: True,
    targets: frozenset[Target] | None = None,
    is_relayed: bool = False,
    list_sites: Callable[[Attempt], list[StepInstance]] = Attempt.list_sites,
    select_subscribers: Callable[[StepInstance], Iterable[str] | None] = lambda site: None,
) -> Iterator[StepInstance]:
    """As `iter_reached_sites`, but it raises `FanOutError` in place of following a wide message.

    With `targets`, it skips the subscribers that lead to no work on these. `select_subscribers`
    can return the only ones to follow for a publish.
    """
    delivery_count, topics = 0, list[str]()

    def list_receivers(site: StepInstance) -> list[Attempt]:
        nonlocal delivery_count
        attempt, step = site
        if not isinstance(step, Publish):
            return attempt.list_receivers(step)
        relations = attempt.relations
        if (selected := select_subscribers(site)) is not None:
            names = list(selected)
        elif targets is None:
            names = list_subscribers(relations, step.topic)
        else:
            names = list_working_subscribers(relations, step.topic, targets, is_relayed)
        delivery_count += len(names)
        topics.append(step.topic)
        if delivery_count > 2 * MAX_DELIVERY_COUNT:
            raise FanOutError(step.topic)
        while topics and delivery_count > MAX_DELIVERY_COUNT * _UNCHECKED_FRACTION:
            if _is_wide(relations, topic := topics.pop(0), is_relayed)[None]:
                raise FanOutError(topic)
        return attempt.list_subscribers(step, names)

    return iter_reached_sites(starts, is_followed, list_receivers, list_sites)


def can_fan_out(site: StepInstance, is_relayed: bool) -> bool:
    """Tell whether `site` leads to a wide message. If not, a trace may skip any subscriber."""
    relations, step = site.attempt.relations, site.step
    if isinstance(step, Publish):
        return _is_wide(relations, step.topic, is_relayed)[None]
    names = (
        [step.target]
        if isinstance(step, Call) and step.calls_operation
        else site.attempt.list_pollers(step)
    )
    return any(_sends_wide_message(relations, name, is_relayed)[None] for name in names)


def select_common_targets(
    first: StepInstance, second: StepInstance, failed: Container[str], is_relayed: bool
) -> frozenset[Target]:
    """Return the targets on which the two can lead to works that `is_same_work` accepts.

    A trace of a wide message takes the plain ones, as its `FanOutError` stands for any work there.
    """
    targets = collect_common_targets(first, second, failed, is_relayed)
    is_keyed = not (targets and any(can_fan_out(site, is_relayed) for site in (first, second)))
    return frozenset(target for target in targets if is_keyed_target(target) == is_keyed)


def select_reached_targets(
    targets: frozenset[Target], works: Mapping[Hashable, list[Work]]
) -> frozenset[Target]:
    reached = (work for group in works.values() for work in group)
    return targets.intersection(
        target
        for work in reached
        for target in (get_work_target(work), get_keyed_target(work.site))
    )


def map_relayed_work(
    starts: Iterable[StepInstance], targets: frozenset[Target] | None = None
) -> dict[Hashable, list[Work]]:
    """Return the work of `starts` and of the receivers of their input, or raise `FanOutError`."""
    return map_work(iter_all_sites(starts, passes_input, targets, True, list_work_sites), targets)


def passes_input(site: StepInstance) -> bool:
    """Tell whether `map_relayed_work` follows the receivers of `site`."""
    return site.attempt.source is None or is_relay(site)


@derive_relation()
def _collect_messages(
    relations: Relations, name: str, is_relayed: bool
) -> Mapping[None, frozenset[tuple[str, str, bool]]]:
    """Return the topic and the literals of each publish of `name`, its callees and its jobs.

    The third item tells whether its identity has only fields of the input.
    """

    def describe_message(site: StepInstance, topic: str) -> tuple[str, str, bool]:
        values = site.map_values()
        identity = (values.get(field) for field in relations.topics[topic].identity)
        forwards = all(isinstance(value, InputField) for value in identity)
        return topic, repr(sorted(map_literals(values).items())), forwards

    def is_followed(site: StepInstance) -> bool:
        return not is_relayed or is_relay(site)

    starts = list_work_sites(Attempt(relations, name))
    sites = iter_reached_sites(
        starts,
        lambda s: not isinstance(s.step, Publish) and is_followed(s),
        list_sites=list_work_sites,
    )
    return {
        None: frozenset(
            describe_message(site, site.step.topic)
            for site in sites
            if isinstance(site.step, Publish) and is_followed(site)
        )
    }


@derive_relation(level=1)
def _summarize_topic(relations: Relations, topic: str, is_relayed: bool) -> Mapping[str, Any]:
    names = list_subscribers(relations, topic)
    messages = (_collect_messages(relations, name, is_relayed)[None] for name in names)
    return {"count": len(names), "messages": sorted(frozenset().union(*messages))}


@derive_relation(level=2)
def _is_wide(relations: Relations, first: str, is_relayed: bool) -> Mapping[None, bool]:
    topics, visited = [first], set[tuple[str, str]]()
    count, graph = _summarize_topic(relations, first, is_relayed)["count"], TopologicalSorter[str]()
    for topic in topics:
        for output, literals, forwards in _summarize_topic(relations, topic, is_relayed)[
            "messages"
        ]:
            graph.add(output, *[topic] * forwards)
            if (output, literals) not in visited:
                visited.add((output, literals))
                count += _summarize_topic(relations, output, is_relayed)["count"]
                topics += {output}.difference(topics)
        if count > MAX_DELIVERY_COUNT:
            return {None: True}
    try:
        graph.prepare()
    except CycleError:
        count *= _CYCLE_FACTOR
    return {None: count > MAX_DELIVERY_COUNT}


@derive_relation(level=3)
def _sends_wide_message(relations: Relations, name: str, is_relayed: bool) -> Mapping[None, bool]:
    topics = {topic for topic, _, _ in _collect_messages(relations, name, is_relayed)[None]}
    return {None: any(_is_wide(relations, topic, is_relayed)[None] for topic in sorted(topics))}
