"""Two handlers that meet through one message, of which one is behind a forwarding subscriber.

The check of a slice and the index compare the publisher and the subscribers of one message, but
take a request for unrelated to them.
"""

from collections.abc import Iterator
from itertools import product

from retrycheck.analysis.continuations import map_effect_times
from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import create_row_pattern
from retrycheck.lints.collection import iter_null_keys
from retrycheck.lints.losses.shared_marks import erases_read
from retrycheck.lints.remote_marks import is_guarded_by
from retrycheck.lints.shared_keys import create_collision_hazard
from retrycheck.lints.version_guards import is_increment
from retrycheck.model.steps import (
    Call,
    Insert,
    Lookup,
    PrefixRead,
    Step,
    TableStatement,
    Update,
    Write,
    get_expressions,
    get_step_target,
)
from retrycheck.model.type_channels import (
    get_origin,
    is_forwarded,
    remove_type_suffixes,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.skipped_work import can_do_work
from retrycheck.slices.values import Hazard


def iter_forwarded_siblings(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    if (topic := profile.service.operations[name].topic) is not None:
        yield from _iter_shared_marks(relations, profile, name, topic)
        yield from _iter_shared_keys(relations, profile, name, topic)
    for channel, sends in profile.footprints[name].sends.items():
        peers = profile.subscribers.get(channel.name, ()) if channel.is_topic else ()
        for peer in filter(is_forwarded, peers):
            yield from _iter_erasures(relations, profile, name, sends[0], peer)


def _iter_shared_keys(
    relations: Relations, profile: ServiceProfile, name: str, topic: str
) -> Iterator[Hazard]:
    for tester, hazard in iter_null_keys(relations, profile, name, topic):
        if is_forwarded(name) or is_forwarded(tester):
            yield hazard
    for external in sorted(profile.footprints[name].externals) if is_forwarded(name) else ():
        if other := relations.key_collisions.get(topic, {}).get((name, external)):
            yield create_collision_hazard(name, other, external)


def _iter_erasures(
    relations: Relations, profile: ServiceProfile, name: str, send: Step, peer: str
) -> Iterator[Hazard]:
    """Find work after `send` that needs a row which `peer` erases once it gets the message."""
    operation, flow = profile.service.operations[name], profile.get_data_flow(name)
    times = map_effect_times(operation)
    for read, write in product(flow.steps, profile.footprints[peer].steps):
        for work in flow.steps if erases_read(operation, read, write) else ():
            uses = flow.collect_uses((*get_expressions(work), *flow.list_conditions(work)))
            if (
                can_do_work(work, relations.externals)
                and times[work.index] > times[send.index]
                and flow.can_both_run(send, work)
                and any(use.step_index == read.index for use in uses)
            ):
                target, eraser = get_step_target(work), remove_type_suffixes(peer)
                reason = (
                    f"After a crash, {eraser} can run before the retry, and delete or clear what "
                    f"that needs for its step on {target}. Do that step before the publish to "
                    f"{get_step_target(send)}, or store its values under the input's identity."
                )
                yield Hazard(name, "keeps_values", target, reason)


def _iter_shared_marks(
    relations: Relations, profile: ServiceProfile, name: str, topic: str
) -> Iterator[Hazard]:
    flow = profile.get_data_flow(name)
    for peer in profile.subscribers[topic]:
        # The steps of one subscriber order its callees, or choose among them.
        if get_origin(peer) == get_origin(name) or not (is_forwarded(name) or is_forwarded(peer)):
            continue
        tables = set(_iter_shared_targets(profile, flow, profile.get_data_flow(peer)))
        for work in (step for step in flow.steps if can_do_work(step, relations.externals)):
            for table in sorted(each for each in tables if is_guarded_by(flow, work, each)):
                target = get_step_target(work)
                reason = (
                    f"{remove_type_suffixes(peer)} changes a row of {table} for the same message, "
                    f"so it can run first, and that row decides the work on {target}. Give each "
                    "handler a row of its own, or let one of the two send the input of the other."
                )
                yield Hazard(name, "owns_marks", target, reason)


def _iter_shared_targets(profile: ServiceProfile, flow: DataFlow, peer: DataFlow) -> Iterator[str]:
    statements = [
        step
        for step in flow.steps
        if isinstance(step, TableStatement | PrefixRead)
        if not isinstance(step, Insert) or _can_conflict(profile, step)
    ]
    for write in (s for s in peer.steps if isinstance(s, Write) and not _only_adds(peer, s)):
        if any(create_row_pattern(write).overlaps(create_row_pattern(s)) for s in statements):
            yield write.table
    keys = {(step.target, step.key) for step in flow.steps if isinstance(step, Lookup)}
    yield from (s.target for s in peer.steps if isinstance(s, Call) and (s.target, s.key) in keys)


def _can_conflict(profile: ServiceProfile, insert: Insert) -> bool:
    is_upsert = insert.on_conflict == "update" and insert.where is None
    return profile.service.tables[insert.table].unique and not is_upsert


def _only_adds(flow: DataFlow, write: Step) -> bool:
    return isinstance(write, Update) and all(
        is_increment(flow, column, value) for column, value in write.assignments.items()
    )
