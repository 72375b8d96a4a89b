"""The attempts that the state of a row enables, one after another."""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.footprints import Channel
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.lints.attempts import (
    Attempt,
    OpaqueValue,
    StepInstance,
    TracedValue,
    can_poll,
    iter_called_sites,
    list_tests,
)
from retrycheck.model.declarations import Poll
from retrycheck.model.expressions import Expired, InputField
from retrycheck.model.steps import Insert, Publish, Read, Write, get_expressions
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import register_projection
from retrycheck.schema.requirements import get_service_name


class Successor(NamedTuple):
    """The last of `attempts` can run after the others. `is_timed` if one waits for `expired()`."""

    attempts: tuple[Attempt, ...]
    is_timed: bool


def collect_timed_tables(profile: ServiceProfile, name: str) -> set[str]:
    """Return the tables for whose rows the operation `name` tests `expired()`."""
    flow, poll = profile.get_data_flow(name), profile.service.operations[name].poll
    if poll and poll.where and Expired() in flow.iter_nodes([poll.where]):
        return set(profile.footprints[name].accessed_tables)
    if Expired() not in flow.iter_nodes(list_tests(flow)):
        return set()
    unexpired = collect_reached_steps(flow, {Expired(): False})
    steps = [step for step in flow.steps if step.index not in unexpired]
    for test in (s for s in flow.steps if Expired() in flow.iter_nodes(get_expressions(s))):
        steps += (test, *flow.list_dependencies(test))
    return {each.table for each in (poll, *steps) if isinstance(each, Poll | Read | Write)}


def list_callers(relations: Relations, channel: Channel) -> list[str]:
    services = sorted(relations.sending_services.get(channel, ()))
    return [name for each in services for name in relations.profiles[each].senders[channel]]


def has_outside_sender(relations: Relations, channel: Channel) -> bool:
    """Tell whether `channel` is `open`, so that `list_callers` lacks one of its senders."""
    if channel.is_topic:
        return channel.name in relations.open_topics
    return channel.name in _list_open_requests(relations.profiles[get_service_name(channel.name)])


@register_projection
def _list_open_requests(profile: ServiceProfile) -> tuple[str, ...]:
    return profile.service.open_requests


def iter_successors(
    write: StepInstance, names: Collection[str], timed_names: Collection[str]
) -> Iterator[Successor]:
    """Yield the attempts of the operations `names` that can follow `write` on its row.

    An attempt that stores a field of its own input begins new work, and has no successors.
    """
    pending, visited = [(write, Successor((), False))], set()
    for previous, (earlier, was_timed) in pending:
        for name in names:
            is_timed = was_timed or name in timed_names
            is_repeated = any(each.name == name for each in earlier)
            if is_repeated or not (attempt := create_successor(write, previous, name)):
                continue
            yield (successor := Successor((*earlier, attempt), is_timed))
            for site in iter_called_sites(attempt) if timed_names or not earlier else ():
                key = site.attempt.name, site.step.index, is_timed
                if (
                    isinstance(site.step, Write)
                    and key not in visited
                    and (
                        site.get_row() == previous.get_row()
                        or (name in timed_names and _replaces_row(site, write))
                    )
                    and (name in timed_names or not _stores_input(site, site.step))
                ):
                    visited.add(key)
                    pending.append((site, successor))


def _replaces_row(site: StepInstance, write: StepInstance) -> bool:
    """A sweeper can insert the row of the next attempt into the same table."""
    poll = site.attempt.operation.poll
    is_polled = isinstance(site.step, Insert) and poll is not None and poll.table == site.step.table
    return is_polled and site.get_row()[:2] == write.get_row()[:2]


def is_new_input(value: TracedValue) -> bool:
    """Tell whether `value` is a field of a successor, and no part of its identity."""
    return (
        isinstance(value, OpaqueValue)
        and isinstance(value.expression, InputField)
        and value.expression.name not in value.attempt.operation.input.identity
    )


def _stores_input(site: StepInstance, write: Write) -> bool:
    return any(map(is_new_input, site.resolve_values(get_assignments(write).values())))


def create_successor(write: StepInstance, previous: StepInstance, name: str) -> Attempt | None:
    """Return an attempt of `name` on the row that `previous` leaves. `write` begins the trace."""
    first, row = write.attempt, previous.get_row()
    relations = first.relations
    unbound = Attempt(relations, name, {})
    operation = unbound.operation
    if operation.poll and (unbound.profile.service.name, operation.poll.table) == row[:2]:
        columns = previous.attempt.map_row(row, previous.step, is_after=True)
        is_polled = can_poll(relations, name, columns)
        return Attempt(relations, name, columns, previous=previous) if is_polled else None
    sites = (s for s in iter_called_sites(unbound) if isinstance(s.step, Read | Write))
    rows = (
        instance.get_row() for instance in sites if getattr(instance.step, "table", "") == row.table
    )
    if not (own := next((each for each in rows if each.service == row.service), None)):
        return None
    fields = {
        part.expression.name: value
        for part, value in zip(own.key, row.key, strict=True)
        if isinstance(part, OpaqueValue) and isinstance(part.expression, InputField)
    }
    if fields.keys() >= {*operation.input.identity}:
        fields = {field: first.get_field(field) for field in first.operation.input.fields} | fields
    for site in first.list_sites():
        if isinstance(site.step, Publish) and site.step.topic == operation.topic:
            fields |= site.map_values()
    return Attempt(relations, name, fields, previous=previous)
