"""Asks about work whose order a sender decides, and that its receivers can apply in another."""

from collections.abc import Iterator, Mapping
from itertools import islice, product
from typing import NamedTuple

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import Channel, get_key
from retrycheck.lints.overtaken_messages import check_early_inputs
from retrycheck.lints.questions.sites import (
    get_assignments,
    get_flow,
    get_profile,
    is_applied_call,
    is_blind_write,
    list_callees,
    list_other_writers,
    list_sources,
    map_sources,
)
from retrycheck.model.expressions import Constant, Expression, RowColumn
from retrycheck.model.steps import Insert, Read, Write, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import derive_relation
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard

_Cell = tuple[str, str]


class _Contender(NamedTuple):
    """`operation` calls `external` beside a change of `table`."""

    operation: str
    table: str
    external: str
    written: frozenset[tuple[str, str]]


def iter_unordered_writes(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Two copies of a sent value are the subject of `published_copies`, so one is a literal."""
    ordering = profile.service.operations[name].requirements.get("ordering")
    for cell, value in _iter_overwrites(profile.get_data_flow(name)):
        table, column = cell
        for other in list_other_writers(profile, table, name):
            overwrites = _iter_overwrites(profile.get_data_flow(other))
            contenders = (contender for other_cell, contender in overwrites if other_cell == cell)
            if other in ((ordering and ordering.joined) or ()) or not any(
                contender != value and Constant in (type(contender), type(value))
                for contender in contenders
            ):
                continue
            if source := _find_shared_table(relations, name, other):
                reason = (
                    f"It and {other} overwrite {table}.{column} for inputs whose order {source} "
                    "decides, and can handle them in the other order. Send a version, and compare "
                    "it. If the last write may win, mark it `bookkeeping`."
                )
                hazard = Hazard(name, "orders_writes", table, reason)
                yield check_early_inputs(relations, name, hazard)


def iter_unordered_jobs(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """A job is a subscriber in the same service."""
    operations = profile.service.operations
    if "ordering" not in operations[name].requirements:
        return
    for job in (job for names in profile.subscribers.values() for job in names):
        if "ordering" in operations[job].requirements or not any(
            _iter_overwrites(profile.get_data_flow(job))
        ):
            continue
        for target in map_sources(relations, profile.footprints[job].input_channel).get(name, ()):
            reason = (
                f"It leaves a write to {job}, which can handle its inputs in any order. Require "
                "`ordering` of that too. If the order is irrelevant, mark the write `bookkeeping`."
            )
            yield Hazard(name, "orders_job", target, reason)


def iter_overtaken_jobs(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """The job `name` belongs to a new row, and a later input from outside changes that row."""
    footprint = profile.footprints[name]
    targets = [
        get_step_target(step) for step in footprint.steps if is_applied_call(relations, step)
    ]
    if not (footprint.input_channel.is_topic and targets):
        return
    if not (contenders := _list_channel_contenders(relations, footprint.input_channel)[None]):
        return
    tested = {
        (get_service_name(reader), table)
        for reader in list_callees(relations, name)
        for table in get_profile(relations, reader).footprints[reader].tested_tables
        if table in get_flow(relations, reader).deciding_tables
    }
    # Each has the same hazard, of which a report has only the first.
    others = (r for r in contenders if r.operation != name and not r.written & tested)
    for contender, target in product(islice(others, 1), targets):
        reason = (
            f"Its input waits in a queue while {contender.operation} can change the row of "
            f"{contender.table} and call {contender.external}, which leaves nothing that it tests. "
            f"Its call of {target} then comes last. Test a row that the other writes. If the order "
            "is irrelevant, mark one of the calls `bookkeeping`."
        )
        yield Hazard(name, "orders_writes", target, reason)


@derive_relation(level=3)
def _list_channel_contenders(
    relations: Relations, channel: Channel
) -> Mapping[None, list[_Contender]]:
    senders = list_sources(relations, channel)
    return {
        None: [
            contender for name in senders for contender in _list_contenders(relations, name)[None]
        ]
    }


@derive_relation()
def _list_contenders(relations: Relations, sender: str) -> Mapping[None, list[_Contender]]:
    """Return the operations that can change a row that `sender` inserts, and call an external."""
    profile = get_profile(relations, sender)
    inserts = (s for s in profile.footprints[sender].steps if isinstance(s, Insert))
    contenders = (
        _create_contender(relations, other, table)
        for table in dict.fromkeys(step.table for step in inserts if not step.bookkeeping)
        for other in list_other_writers(profile, table, sender)
    )
    return {None: list(filter(None, contenders))}


def _create_contender(relations: Relations, name: str, table: str) -> _Contender | None:
    profile, flow = get_profile(relations, name), get_flow(relations, name)
    changes = (s for s in flow.steps if get_step_target(s) == table and get_assignments(s))
    operation = profile.service.operations[name]
    # Such an input happens once for a row, as a cancellation does.
    if operation.kind != "request" or not any(
        flow.collect_fields(get_key(step)) >= set(operation.input.identity) for step in changes
    ):
        return None
    names = list_callees(relations, name)
    steps = [(callee, step) for callee in names for step in get_flow(relations, callee).steps]
    written = {(get_service_name(n), step.table) for n, step in steps if isinstance(step, Write)}
    calls = (get_step_target(step) for _, step in steps if is_applied_call(relations, step))
    external = next(calls, None)
    return _Contender(name, table, external, frozenset(written)) if external else None


def _iter_overwrites(flow: DataFlow) -> Iterator[tuple[_Cell, Expression]]:
    for step in (step for step in flow.steps if is_blind_write(flow, step)):
        for column, value in get_assignments(step).items():
            if not any(isinstance(node, RowColumn) for node in flow.iter_nodes([value])):
                yield (get_step_target(step), column), flow.resolve_binding(value)


def _find_shared_table(relations: Relations, first: str, second: str) -> str | None:
    """Return a table that a sender of one operation writes, and a sender of the other uses."""
    footprints = (get_profile(relations, name).footprints[name] for name in (first, second))
    tables, other_tables = (
        _map_sender_tables(relations, footprint.input_channel)[None] for footprint in footprints
    )
    shared = (name for name in sorted(tables.keys() & other_tables.keys()))
    return next((name for name in shared if tables[name] or other_tables[name]), None)


@derive_relation(level=3)
def _map_sender_tables(relations: Relations, channel: Channel) -> Mapping[None, dict[str, bool]]:
    """Return each qualified table of a source of `channel`, and whether one writes it."""
    tables: dict[str, bool] = {}
    for sender in list_sources(relations, channel):
        for step in get_flow(relations, sender).steps:
            if isinstance(step, Read | Write) and not step.bookkeeping:
                table = f"{get_service_name(sender)}.{step.table}"
                tables[table] = tables.get(table, False) or isinstance(step, Write)
    return {None: tables}
