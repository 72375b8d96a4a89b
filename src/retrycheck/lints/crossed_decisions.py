"""Two operations that exclude each other only by messages, which can cross."""

import functools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import is_marked_as_work
from retrycheck.analysis.footprints import Channel
from retrycheck.lints.attempts import Attempt, StepInstance, iter_reached_sites
from retrycheck.lints.fan_out import WORK_LEVEL
from retrycheck.lints.repeated_work import list_work_sites, map_work
from retrycheck.lints.successors import create_successor
from retrycheck.lints.version_guards import is_column, list_guards
from retrycheck.lints.work_targets import can_lead_to_work
from retrycheck.model.expressions import Binary, Constant
from retrycheck.model.steps import Publish, Read, Write, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relayed_topics
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard


class _Publish(NamedTuple):
    step_index: int
    topic: str


def iter_crossed_decisions(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Each side publishes while its copy admits that, and its message ends that of the other."""
    replicates_debit = functools.cache(_replicates_debit)
    for publish, subscriber, topic in _list_copies(relations, name)[None]:
        outgoing = list_relayed_topics(relations, publish.topic)
        incoming = list_relayed_topics(relations, topic, is_downstream=False)
        channels = [Channel(each, is_topic=True) for each in incoming]
        services = _find_bridges(relations, publish.topic, topic)[None]
        for remote in (relations.profiles[each] for each in services):
            for contender in (
                name for channel in channels for name in remote.senders.get(channel, ())
            ):
                for reply, receiver, received in _list_copies(relations, contender)[None]:
                    if reply.topic not in incoming or received not in outgoing or remote is profile:
                        continue
                    if replicates_debit(profile, name, subscriber) and replicates_debit(
                        remote, contender, receiver
                    ):
                        reason = (
                            f"It and {contender} each test and decrement their own copy of an "
                            "amount, so both spend it if the messages cross. Let one service "
                            "decide."
                        )
                        yield Hazard(name, "repeats_test", publish.topic, reason)
                    elif (
                        _is_final_decision(relations, name, publish.step_index, subscriber)[None]
                        and _is_final_decision(relations, contender, reply.step_index, receiver)[
                            None
                        ]
                        and _decide_separately(relations, (name, receiver), (contender, subscriber))
                    ):
                        reason = (
                            f"It and {contender} each test a copy that the message of the other "
                            "changes, so both do their work if the messages cross. Let one service "
                            f"decide, or let {subscriber} undo the work if its write misses."
                        )
                        yield Hazard(name, "repeats_test", publish.topic, reason)


@derive_relation()
def _find_bridges(relations: Relations, sent: str, received: str) -> Mapping[None, list[str]]:
    """Return the services that get the messages of `sent`, and send those of `received`."""
    outgoing = list_relayed_topics(relations, sent)
    incoming = list_relayed_topics(relations, received, is_downstream=False)
    senders = {s for t in incoming for s in relations.sending_services.get(Channel(t, True), ())}
    services = {s for each in outgoing for s in relations.subscribing_services.get(each, ())}
    return {None: sorted(services & senders)}


@derive_relation()
def _list_copies(relations: Relations, name: str) -> Mapping[None, list[tuple[_Publish, str, str]]]:
    copies = _iter_copies(relations.profiles[get_service_name(name)], name)
    return {None: [(_Publish(s.index, s.topic), other, topic) for s, other, topic in copies]}


def _iter_copies(profile: ServiceProfile, name: str) -> Iterator[tuple[Publish, str, str]]:
    """Yield each publish of `name`, each subscriber that writes a table it needs, and its topic."""
    footprint = profile.footprints[name]
    for publish in footprint.steps if footprint.tested_tables else ():
        if isinstance(publish, Publish):
            steps = profile.get_data_flow(name).list_dependencies(publish)
            tables = footprint.tested_tables.intersection(map(get_step_target, steps))
            for topic, subscribers in profile.subscribers.items():
                for each in subscribers if topic != publish.topic else ():
                    if each != name and tables & profile.footprints[each].written_tables:
                        yield publish, each, topic


def _replicates_debit(profile: ServiceProfile, name: str, subscriber: str) -> bool:
    """Tell whether `name` decrements a column after a test of it, and `subscriber` without one."""
    tested = set(_iter_decrements(profile, name, is_tested=True))
    return not tested.isdisjoint(_iter_decrements(profile, subscriber, is_tested=False))


def _iter_decrements(
    profile: ServiceProfile, name: str, is_tested: bool
) -> Iterator[tuple[str, str]]:
    """Yield the table and column of each decrement, by whether any work tests that column."""
    flow = profile.get_data_flow(name)
    steps = list(filter(is_marked_as_work, flow.steps))
    nodes = set(flow.iter_nodes(guard for step in steps for guard in list_guards(flow, step)))
    for write in (step for step in steps if isinstance(step, Write)):
        for column, value in get_assignments(write).items():
            if (
                isinstance(value, Binary)
                and value.operator == "-"
                and is_column(value.left, column)
                and any(is_column(node, column) for node in nodes) == is_tested
            ):
                yield write.table, column


@derive_relation()
def _is_final_decision(
    relations: Relations, name: str, index: int, subscriber: str
) -> Mapping[None, bool]:
    """Tell whether `subscriber` prevents step `index` if it is first, and else undoes nothing."""
    after_subscriber = _iter_later_attempts(Attempt(relations, subscriber), name)
    if all(later.can_reach(later.flow.steps[index]) for later in after_subscriber):
        return {None: False}
    after_decision = _iter_later_attempts(Attempt(relations, name), subscriber)
    return {None: not any(map(_has_reaction, after_decision))}


def _decide_separately(relations: Relations, *sides: tuple[str, str]) -> bool:
    """Tell whether a side decides some work, and none leaves all its work to the other's copy.

    Each of `sides` is an operation, and the receiver of its message in the other service.
    """
    passive = [name for name, other in sides if not _reaches_work(relations, name, other)[None]]
    return len(passive) < len(sides) and not any(
        _reaches_work(relations, name, None)[None] for name in passive
    )


@derive_relation(level=WORK_LEVEL)
def _reaches_work(relations: Relations, name: str, receiver: str | None) -> Mapping[None, bool]:
    """The work of `receiver`, which tests the copy of the other side, does not count."""
    starts = list_work_sites(Attempt(relations, name))
    # Its own steps come first, as following a publish costs an attempt of each subscriber.
    if name != receiver and map_work(starts):
        return {None: True}

    def is_followed(site: StepInstance) -> bool:
        return site.attempt.name != receiver and can_lead_to_work(site)

    sites = iter_reached_sites(starts, is_followed, list_sites=list_work_sites)
    return {None: any(map_work([site]) for site in sites if site.attempt.name != receiver)}


def _iter_later_attempts(first: Attempt, name: str) -> Iterator[Attempt]:
    writes = (s for s in first.list_sites() if isinstance(s.step, Write) and not s.step.bookkeeping)
    return filter(None, (create_successor(write, write, name) for write in writes))


def _has_reaction(attempt: Attempt) -> bool:
    """Tell whether `attempt` reaches work that depends on another table than its own target."""
    return any(
        isinstance(dependency, Read | Write)
        and not dependency.bookkeeping
        and dependency.table != get_step_target(step)
        and dependency.table in attempt.profile.table_writers
        and not all(isinstance(part, Constant) for part in dependency.key)
        for _, step in attempt.list_sites()
        if is_marked_as_work(step)
        for dependency in attempt.flow.list_dependencies(step)
    )
