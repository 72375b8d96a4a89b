"""Two operations that exclude each other only by messages, which can cross."""

from collections.abc import Iterator

from retrycheck.model.steps import Publish, Read, Write, get_step_target
from retrycheck.plan.data_flows import is_marked_as_work
from retrycheck.plan.footprints import Channel
from retrycheck.plan.hazards.attempts import Attempt, Site, is_broadcast, iter_reached_sites
from retrycheck.plan.hazards.repeated_work import map_work
from retrycheck.plan.hazards.successors import create_successor
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.index import Relations
from retrycheck.plan.profiles import ServiceProfile


def iter_crossed_decisions(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Each side publishes while its copy admits that, and its message ends that of the other."""
    for publish, subscriber, topic in _iter_copies(profile, name):
        if is_broadcast(relations, publish.topic) or is_broadcast(relations, topic):
            continue
        senders = relations.sending_services.get(Channel(topic, is_topic=True), ())
        services = relations.subscribing_services.get(publish.topic, ())
        for remote in (relations.profiles[each] for each in sorted(services) if each in senders):
            for rival in remote.senders[Channel(topic, is_topic=True)]:
                for reply, receiver, received in _iter_copies(remote, rival):
                    if (
                        (reply.topic, received) == (topic, publish.topic)
                        and remote is not profile
                        and _is_final_decision(relations, name, publish, subscriber, receiver)
                        and _is_final_decision(relations, rival, reply, receiver, subscriber)
                    ):
                        reason = (
                            f"It and {rival} each test a copy that the message of the other "
                            "changes, so both do their work if the messages cross. Let one service "
                            f"decide, or let {subscriber} undo the work if its write misses."
                        )
                        yield Hazard(name, "repeats_test", publish.topic, reason)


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


def _is_final_decision(
    relations: Relations, name: str, publish: Publish, subscriber: str, receiver: str
) -> bool:
    """Tell whether `subscriber` prevents `publish` if it is first, and else undoes nothing.

    The work of `receiver`, which tests the copy of the other side, does not count.
    """
    attempt = Attempt(relations, name)
    sites = iter_reached_sites(attempt.list_sites(), lambda site: site.attempt.name != receiver)
    return (
        any(
            Site(later, publish) not in later.list_sites()
            for later in _iter_later_attempts(Attempt(relations, subscriber), name)
        )
        and not any(map(_has_reaction, _iter_later_attempts(attempt, subscriber)))
        and bool(map_work(site for site in sites if site.attempt.name != receiver))
    )


def _iter_later_attempts(first: Attempt, name: str) -> Iterator[Attempt]:
    writes = (s for s in first.list_sites() if isinstance(s.step, Write) and not s.step.bookkeeping)
    return filter(None, (create_successor(write, write, name) for write in writes))


def _has_reaction(attempt: Attempt) -> bool:
    """Tell whether `attempt` reaches work that depends on another table than its own target."""
    return any(
        isinstance(each, Read | Write)
        and not each.bookkeeping
        and each.table != get_step_target(step)
        for _, step in attempt.list_sites()
        if is_marked_as_work(step)
        for each in attempt.flow.list_dependencies(step)
    )
