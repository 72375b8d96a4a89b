"""Finds what the lowering of a construct admits, although the real system does not."""

from collections.abc import Iterator
from itertools import pairwise

from retrycheck.model.constructs.dead_letters import is_last_delivery
from retrycheck.model.constructs.topics import TRANSACTION_OUTBOX
from retrycheck.model.expressions import Fresh
from retrycheck.model.plain_forms import has_history
from retrycheck.model.steps import Call, Delete, Insert, Publish, Read, get_step_target, iter_steps
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.slices.approximations import SliceApproximation


def iter_construct_approximations(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[SliceApproximation]:
    footprint, tables = profile.footprints[name], profile.service.tables
    if (branch := next(filter(is_last_delivery, footprint.steps), None)) is not None:
        indexes = tuple(str(step.index) for step in iter_steps((branch,)))[1:]
        topic = footprint.input_channel.name
        yield SliceApproximation(name, "resumes_source", topic, fields=indexes)
        if ("operations", name, "source_retry") in relations.facts:
            yield SliceApproximation(name, "repeats_source", topic, fields=indexes)
    for first, second in pairwise(footprint.steps if footprint.deleted_tables else ()):
        if isinstance(first, Delete) and isinstance(second, Insert):
            is_same_row = (first.table, first.key) == (second.table, second.key)
            if is_same_row and profile.get_data_flow(name).share_transaction(first, second):
                yield SliceApproximation(name, "replaces_row", first.table)
    if any(_is_transactional(step) for step in footprint.steps) and _has_single_offsets(
        relations, profile, name
    ):
        yield SliceApproximation(name, "repeats_offset", footprint.input_channel.name)
    yield from _iter_recorded_keys(profile, name)
    for table in (table for table in tables if tables[table].role == "signal"):
        for workflow, other in profile.footprints.items():
            if any(isinstance(step, Read) and step.table == table for step in other.steps):
                yield SliceApproximation(name, "awaits_signal", table, workflow)


def _iter_recorded_keys(profile: ServiceProfile, name: str) -> Iterator[SliceApproximation]:
    """Behind a history, the searches do not know the row from which a provider key was read."""
    footprint = profile.footprints[name]
    if not (footprint.externals and has_history(name, profile.service.tables)):
        return
    flow = profile.get_data_flow(name)
    inserts = [step for step in footprint.steps if isinstance(step, Insert)]
    for call in (step for step in footprint.steps if isinstance(step, Call)):
        for use in flow.collect_uses(call.key):
            table = get_step_target(flow.steps[use.step_index])
            values = (each.values.get(use.member) for each in inserts if each.table == table)
            if any(value and isinstance(flow.resolve_binding(value), Fresh) for value in values):
                yield SliceApproximation(name, "records_key", call.target, table)


def _is_transactional(step: object) -> bool:
    return isinstance(step, Publish) and (step.outbox or "").endswith(f".{TRANSACTION_OUTBOX}")


def _has_single_offsets(relations: Relations, profile: ServiceProfile, name: str) -> bool:
    """Tell whether each sender of the input of `name` commits its publish once."""
    channel = profile.footprints[name].input_channel
    owners = [relations.profiles[each] for each in relations.sending_services.get(channel, ())]
    senders = [(owner, owner.footprints[n]) for owner in owners for n in owner.senders[channel]]
    return bool(senders) and all(
        all(map(_is_transactional, sender.sends[channel]))
        and (
            any(owner.service.tables[table].role == "offsets" for table in sender.written_tables)
            or sender.input_channel in relations.sending_services
        )
        for owner, sender in senders
    )
