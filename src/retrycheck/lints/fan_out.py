"""Follows the work of a send through its receivers, unless a message fans out too widely.

Each receiver costs an `Attempt`. Where subscribers forward between busy topics, one message reaches
most of the model in many variants. Summaries of single operations, which all queries share, tell
that in advance. A lint then takes such a message to lead to the work that it is looking for.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from graphlib import CycleError, TopologicalSorter
from typing import Any

from retrycheck.analysis.data_flows import DataFlow, is_marked_as_work
from retrycheck.analysis.footprints import is_send
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.attempts import Attempt, Site, iter_reached_sites, map_literals
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.repeated_work import Work, list_marks, map_work
from retrycheck.model.expressions import Binding, BindingMember, Expression, Fresh
from retrycheck.model.steps import Call, Insert, Publish, Step, Update, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard, HazardKind

# The deliveries to which one message may lead, counted for each variant of its literals.
MAX_DELIVERY_COUNT = 1000
# A cycle combines the literals and fields of its messages into further variants.
_CYCLE_FACTOR = 5
# The `level` of a derived relation that follows work.
WORK_LEVEL = 3


class FanOutError(Exception):
    """A message of the topic in `args` can lead to more than `MAX_DELIVERY_COUNT` deliveries."""


def guard_fan_out(hazards: Iterable[Hazard], operation: str, kind: HazardKind) -> Iterator[Hazard]:
    """Yield `hazards`, which are of `kind`, and one of that kind if a fan-out has ended them."""
    try:
        yield from hazards
    except FanOutError as error:
        (topic,) = error.args
        reason = (
            f"Subscribers forward a message of {topic} to hundreds of others, "
            "so the steps cannot show that none of them repeats or undoes its work. "
            "Forward fewer of these messages to busy topics, or `accept` this."
        )
        yield Hazard(operation, kind, topic, reason)


def iter_all_sites(
    starts: Iterable[Site], is_followed: Callable[[Site], bool] = lambda site: True
) -> Iterator[Site]:
    """As `iter_reached_sites`, but it raises `FanOutError` in place of following a wide message."""
    return iter_reached_sites(starts, lambda s: is_followed(s) and _check_fan_out(s, False))


def map_relayed_work(starts: Iterable[Site]) -> dict[Hashable, list[Work]]:
    """Return the work of `starts` and of the receivers of their input, or raise `FanOutError`."""

    def is_followed(site: Site) -> bool:
        return (site.attempt.source is None or _is_relay(site)) and _check_fan_out(site, True)

    return map_work(iter_reached_sites(starts, is_followed))


def _check_fan_out(site: Site, is_relayed: bool) -> bool:
    attempt, step = site
    if isinstance(step, Publish) and _is_wide(attempt.relations, step.topic, is_relayed)[None]:
        raise FanOutError(step.topic)
    return True


@derive_relation()
def _collect_messages(
    relations: Relations, name: str, is_relayed: bool
) -> Mapping[None, frozenset[tuple[str, str]]]:
    """Return the topic and the literals of each publish of `name`, its callees and its jobs."""

    def is_followed(site: Site) -> bool:
        return not is_relayed or _is_relay(site)

    starts = Attempt(relations, name).list_sites()
    sites = iter_reached_sites(starts, lambda s: not isinstance(s.step, Publish) and is_followed(s))
    return {
        None: frozenset(
            (site.step.topic, repr(sorted(map_literals(site.map_values()).items())))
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
        for message in _summarize_topic(relations, topic, is_relayed)["messages"]:
            graph.add(message[0], topic)
            if message not in visited:
                visited.add(message)
                count += _summarize_topic(relations, message[0], is_relayed)["count"]
                topics += {message[0]}.difference(topics)
        if count > MAX_DELIVERY_COUNT:
            return {None: True}
    try:
        graph.prepare()
    except CycleError:
        count *= _CYCLE_FACTOR
    return {None: count > MAX_DELIVERY_COUNT}


def _is_relay(site: Site) -> bool:
    """A receiver that has done work of its own reports that, and does not pass its input on."""
    attempt, step = site
    if not is_send(step):
        return True
    poll, marks = attempt.operation.poll, list_marks(attempt.flow, step)
    return site in list_failure_sites(attempt) or all(
        is_send(each)
        or each in marks
        or _maps_identifier(attempt.flow, each)
        or (poll and poll.table == get_step_target(each))
        for _, each in attempt.list_sites()
        if is_marked_as_work(each)
    )


def _maps_identifier(flow: DataFlow, step: Step) -> bool:
    """Tell whether `step` inserts nothing but generated values."""
    values = step.values.values() if isinstance(step, Insert) else ()
    return {type(flow.resolve_binding(value)) for value in values} == {Fresh}


def list_failure_sites(attempt: Attempt) -> list[Site]:
    """Return the steps that cannot run if each call succeeds and each update matches."""
    known: dict[Expression, str | bool] = {}
    for step in attempt.flow.steps:
        if isinstance(step, Call) and step.binding:
            outcomes = get_outcomes(attempt.relations, step)
            known[BindingMember(step.binding, "outcome")] = (
                "ok" if "ok" in outcomes else outcomes[0]
            )
        elif isinstance(step, Update) and step.binding:
            known[Binding(step.binding)] = True
    reached = collect_reached_steps(attempt.flow, known)
    return [site for site in attempt.list_sites() if site.step.index not in reached]


def get_outcomes(relations: Relations, call: Call) -> tuple[str, ...]:
    if call.calls_operation:
        return relations.profiles[get_service_name(call.target)].callees[call.target].outcomes
    return relations.externals[call.target].outcomes
