"""One input that reaches the same work twice.

The two routes are two sends, or a send and an own increment or insert. Their work has equal
arguments and no shared key. A route ends at a receiver that sends after work of its own, unless
that reports a failure or only stores generated identifiers.
"""

import functools
import itertools
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.footprints import Channel, get_output_channel, is_send
from retrycheck.lints.attempts import Attempt, OpaqueValue, StepInstance, TracedValue
from retrycheck.lints.comparable_sends import select_comparable_targets
from retrycheck.lints.fan_out import (
    WORK_LEVEL,
    can_fan_out,
    guard_fan_out,
    iter_all_sites,
    map_relayed_work,
    select_common_targets,
    select_reached_targets,
)
from retrycheck.lints.field_sources import ANY_FIELD, map_field_sources
from retrycheck.lints.relays import list_failure_sites
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.repeated_work import (
    StoredKey,
    Work,
    collect_keys,
    collect_payload,
    get_work_target,
    have_different_literals,
    have_different_sends,
    is_same_work,
    iter_repeats,
    iter_until_failure,
    map_work,
    record_failures,
)
from retrycheck.lints.resends import iter_repeat_hazards
from retrycheck.lints.return_paths import list_leading_subscribers
from retrycheck.lints.version_guards import is_increment
from retrycheck.lints.work_records import (
    RecordedWork,
    SubscriberGroups,
    group_subscribers,
    map_signatures,
    record_work,
    select_subscribers,
)
from retrycheck.model.expressions import Constant
from retrycheck.model.steps import (
    Call,
    Insert,
    Publish,
    Write,
    get_step_target,
    map_iterations,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.relays import list_relayed_topics
from retrycheck.relations.traced_relations import derive_trace
from retrycheck.relations.views import derive_relation
from retrycheck.slices.values import Hazard


def iter_double_routes(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    footprint = profile.footprints[name]
    if footprint.sends:
        yield from guard_fan_out(_iter_own_routes(relations, profile, name), name, "works_once")
        yield from guard_fan_out(_iter_local_routes(relations, profile, name), name, "works_once")
        yield from guard_fan_out(_iter_second_rows(relations, profile, name), name, "works_once")
    topic = profile.service.operations[name].topic
    if topic and (footprint.sends or footprint.externals):
        yield from guard_fan_out(_iter_shared_failures(relations, name, topic), name, "works_once")


def _iter_own_routes(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    flow = profile.get_data_flow(name)
    steps = [s for s in flow.steps if isinstance(s, Publish | Call) and not s.compensates]
    iterations = map_iterations(flow.top_steps)
    pairs = [
        (first, second)
        for first, second in itertools.combinations(steps, 2)
        if is_send(first) or is_send(second)
        if first.index not in iterations or second.index not in iterations
        if not have_different_literals(first.values, second.values)
        if flow.can_both_run(first, second)
    ]
    if not pairs:
        return
    attempt = Attempt(relations, name)
    get_work = functools.cache(lambda site, targets: map_relayed_work([site], targets))
    after_failure, failed = list_failure_sites(attempt), set[str]()
    for pair in pairs:
        first, second = (StepInstance(attempt, step) for step in pair)
        own, other = map(collect_payload, (first, second))
        is_alternative = second in after_failure and flow.depends_on(second.step, first.step)
        if is_alternative or (own and other and own.isdisjoint(other)):
            continue
        if have_different_sends(first, second):
            continue
        targets = select_common_targets(first, second, failed, is_relayed=True)
        if not (targets := select_comparable_targets(first, second, targets)):
            continue
        # A topic costs an attempt of each subscriber, so a call is followed first.
        works = {}
        for site in sorted((first, second), key=lambda site: type(site.step) is Publish):
            works[site] = get_work(site, targets) if targets else {}
            targets = select_reached_targets(targets, works[site])
        cause = f"One input is sent to both {' and '.join(map(get_step_target, pair))}"
        for repeat in iter_repeats(works[first], works[second], is_same_work, failed):
            if all(_is_acyclic(work.site) for work in (repeat.first, repeat.second)):
                yield from record_failures(iter_repeat_hazards(name, cause, repeat), failed)


def _iter_local_routes(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """An operation adds an amount to a cell, and a receiver of its send adds it again."""
    flow = profile.get_data_flow(name)
    if not any(
        is_increment(flow, column, value) and flow.collect_fields([value])
        for step in flow.steps
        if isinstance(step, Write)
        for column, value in get_assignments(step).items()
    ):
        return
    attempt = Attempt(relations, name)
    originals = map_work(site for site in attempt.list_sites() if isinstance(site.step, Write))
    channels = {
        profile.footprints[other].input_channel
        for group in originals.values()
        if group[0].column
        for other in _list_incrementing_operations(profile, group[0])
        if other != name
    }
    for send in attempt.list_sites() if channels else ():
        if not is_send(send.step) or send.step.compensates:
            continue
        channel = get_output_channel(send.step)
        sources = (map_field_sources(relations, each, ANY_FIELD) for each in sorted(channels))
        if channel not in channels and not any(channel in source for source in sources):
            continue
        cause = f"It does its work and also sends its input to {get_step_target(send.step)}"
        targets = frozenset(get_work_target(group[0]) for group in originals.values())
        for repeat in iter_repeats(originals, map_relayed_work([send], targets), is_same_work):
            first, second = repeat.first.site, repeat.second.site
            can_repeat = flow.can_both_run(first.step, send.step) and _is_acyclic(second)
            if repeat.first.column and can_repeat:
                keys = collect_keys(first) & collect_keys(second, {attempt})
                yield from iter_repeat_hazards(name, cause, repeat._replace(shared_keys=keys))


def _iter_second_rows(relations: Relations, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """An operation inserts a row, and a receiver of its send inserts its data under another key."""
    flow = profile.get_data_flow(name)
    for insert in (s for s in flow.steps if isinstance(s, Insert) and not s.bookkeeping):
        writers = {
            other: profile.footprints[other].input_channel
            for other, _ in profile.table_writers[insert.table]
            for step in profile.footprints[other].steps
            if other != name and isinstance(step, Insert) and step.table == insert.table
            if step.values.keys() == insert.values.keys()
        }
        if not (writers and flow.collect_fields(insert.values.values())):
            continue
        own = StepInstance(Attempt(relations, name), insert)
        for site in _iter_receiving_sites(own, writers):
            if (
                isinstance(site.step, Insert)
                and site.attempt.name != name
                and site.get_row()[:2] == own.get_row()[:2]
                and site.get_row() != own.get_row()
                and _map_data(site) == _map_data(own)
            ):
                reason = (
                    f"It inserts a row of {insert.table}, and {site.attempt.name} inserts the same "
                    "values for its input under another key. Give both inserts one key, or remove "
                    "one."
                )
                yield Hazard(name, "works_once", insert.table, reason)


def _iter_receiving_sites(
    own: StepInstance, names: Mapping[str, Channel]
) -> Iterator[StepInstance]:
    """Yield the steps of those of `names` that get an input from a send beside `own`."""
    attempt = own.attempt
    for site in attempt.list_sites():
        send = site.step
        if not is_send(send) or send.compensates or not attempt.flow.can_both_run(own.step, send):
            continue
        direct = [name for name, channel in names.items() if channel == get_output_channel(send)]
        if isinstance(send, Call):
            yield from iter_all_sites([site] if direct else [])
        elif direct:
            subscribers = attempt.list_subscribers(send, direct)
            yield from (each for subscriber in subscribers for each in subscriber.list_sites())
        elif any(
            send.topic in list_relayed_topics(attempt.relations, channel.name, is_downstream=False)
            for channel in names.values()
            if channel.is_topic
        ):
            is_wide = can_fan_out(site, is_relayed=False)
            select = functools.partial(_select_inserting_subscribers, own)
            yield from (
                iter_all_sites([site])
                if is_wide
                else iter_all_sites([site], select_subscribers=select)
            )


def _select_inserting_subscribers(insert: StepInstance, publish: StepInstance) -> list[str]:
    """Return the subscribers of `publish` that write the table of `insert`, or lead to a writer."""
    profile, topic = insert.attempt.profile, get_step_target(publish.step)
    writers = {name for name, _ in profile.table_writers[get_step_target(insert.step)]}
    ends = frozenset(profile.footprints[name].input_channel for name in writers)
    names = list_leading_subscribers(insert.attempt.relations, topic, ends)[None].union(
        writers.intersection(profile.subscribers.get(topic, ()))
    )
    return [name for name in list_subscribers(insert.attempt.relations, topic) if name in names]


def _map_data(insert: StepInstance) -> dict[str, TracedValue]:
    values = insert.map_values().items()
    return {name: v for name, v in values if not isinstance(v, Constant | OpaqueValue)}


def _list_incrementing_operations(profile: ServiceProfile, work: Work) -> list[str]:
    table = get_step_target(work.site.step)
    return [
        name
        for name, _ in profile.table_writers[table]
        for step in profile.footprints[name].steps
        if isinstance(step, Write) and step.table == table
        if (value := get_assignments(step).get(work.column))
        if is_increment(profile.get_data_flow(name), work.column, value)
    ]


def _is_acyclic(site: StepInstance) -> bool:
    first, *others = (instance.attempt.name for instance in site.list_path())
    return first not in others


def _iter_shared_failures(relations: Relations, name: str, topic: str) -> Iterator[Hazard]:
    """Two subscribers of one message can both fail, and then both start its compensation."""
    signatures = _record_failure_work(relations, name)[None]
    if not signatures:
        return
    groups, recorded = _group_by_failure_work(relations, topic), RecordedWork(relations)
    for label, own in signatures.items():
        siblings = select_subscribers(groups[label], own, _can_expire)
        for sibling in (other for other in siblings if other != name):
            cause = f"It and {sibling} can both fail for one message"
            originals, repeats = (
                _record_failure_work(relations, n)[label] for n in (sibling, name)
            )
            pairs = recorded.iter_repeats(originals, repeats, is_same_work)
            hazards = (h for pair in pairs for h in iter_repeat_hazards(name, cause, pair))
            if (yield from iter_until_failure(hazards)):
                break


def _can_expire(shared_keys: set[StoredKey]) -> bool:
    return all(key.retention for key in shared_keys)


@derive_trace(level=WORK_LEVEL)
def _record_failure_work(relations: Relations, name: str) -> Mapping[Hashable, Any]:
    """Return the records by label, and as the item `None` their signatures."""
    works = map_relayed_work(list_failure_sites(Attempt(relations, name)))
    records = {label: list(map(record_work, group)) for label, group in works.items()}
    return {**records, None: map_signatures(records)}


@derive_relation(level=WORK_LEVEL + 1)
def _group_by_failure_work(relations: Relations, topic: str) -> Mapping[Hashable, SubscriberGroups]:
    """Only subscribers whose work has a common label can repeat it."""
    names = list_subscribers(relations, topic)
    return group_subscribers((n, _record_failure_work(relations, n)[None]) for n in names)
