"""Asks about work whose order a sender decides, and that its receivers can apply in another."""

from collections.abc import Iterator

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.analysis.footprints import get_key
from retrycheck.lints.overtaken_messages import check_early_inputs
from retrycheck.lints.questions.sites import (
    get_assignments,
    get_flow,
    get_profile,
    is_applied_call,
    is_blind_write,
    iter_sources,
    list_callees,
    list_other_writers,
)
from retrycheck.model.expressions import Constant, Expression, RowColumn
from retrycheck.model.steps import Insert, Read, Write, get_step_target
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard

_Cell = tuple[str, str]


def iter_unordered_writes(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """Two copies of a sent value are the subject of `published_copies`, so one is a literal."""
    ordering = profile.service.operations[name].requirements.get("ordering")
    for cell, value in _iter_overwrites(profile.get_data_flow(name)):
        table, column = cell
        for other in list_other_writers(profile, table, name):
            overwrites = _iter_overwrites(profile.get_data_flow(other))
            rivals = (rival for other_cell, rival in overwrites if other_cell == cell)
            if other in ((ordering and ordering.joined) or ()) or not any(
                rival != value and Constant in (type(rival), type(value)) for rival in rivals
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
        for step in (step for sender, step in iter_sources(relations, job) if sender == name):
            reason = (
                f"It leaves a write to {job}, which can handle its inputs in any order. Require "
                "`ordering` of that too. If the order is irrelevant, mark the write `bookkeeping`."
            )
            yield Hazard(name, "orders_job", get_step_target(step), reason)


def iter_overtaken_jobs(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """The job `name` belongs to a new row, and a later input from outside changes that row."""
    footprint = profile.footprints[name]
    calls = (get_step_target(step) for step in footprint.steps if is_applied_call(relations, step))
    if not footprint.input_channel.is_topic or (target := next(calls, None)) is None:
        return
    for sender, _ in iter_sources(relations, name):
        source = get_profile(relations, sender)
        inserts = (s for s in source.footprints[sender].steps if isinstance(s, Insert))
        for table in dict.fromkeys(step.table for step in inserts if not step.bookkeeping):
            for other in list_other_writers(source, table, sender):
                if other != name and (work := _find_overtaking_work(relations, other, table, name)):
                    reason = (
                        f"Its input waits in a queue while {other} can change the row of {table} "
                        f"and call {work}, which leaves nothing that it tests. Its call of "
                        f"{target} then comes last. Test a row that the other writes. If the order "
                        "is irrelevant, mark one of the calls `bookkeeping`."
                    )
                    yield Hazard(name, "orders_writes", target, reason)


def _find_overtaking_work(relations: Relations, name: str, table: str, job: str) -> str | None:
    """Return an external that `name` calls beside a change of `table`, unless `job` can notice."""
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
    tested = {
        (get_service_name(reader), tested_table)
        for reader in list_callees(relations, job)
        for tested_table in get_profile(relations, reader).footprints[reader].tested_tables
    }
    calls = (get_step_target(step) for _, step in steps if is_applied_call(relations, step))
    return next(calls, None) if written.isdisjoint(tested) else None


def _iter_overwrites(flow: DataFlow) -> Iterator[tuple[_Cell, Expression]]:
    for step in (step for step in flow.steps if is_blind_write(flow, step)):
        for column, value in get_assignments(step).items():
            if not any(isinstance(node, RowColumn) for node in flow.iter_nodes([value])):
                yield (get_step_target(step), column), flow.resolve_binding(value)


def _find_shared_table(relations: Relations, first: str, second: str) -> str | None:
    """Return a table that a sender of one operation writes, and a sender of the other uses."""
    tables, other_tables = (_map_sender_tables(relations, name) for name in (first, second))
    shared = (name for name in sorted(tables.keys() & other_tables.keys()))
    return next((name for name in shared if tables[name] or other_tables[name]), None)


def _map_sender_tables(relations: Relations, name: str) -> dict[str, bool]:
    """Return each qualified table of a sender of `name`, and whether one writes it."""
    tables: dict[str, bool] = {}
    for sender, _ in iter_sources(relations, name):
        for step in get_flow(relations, sender).steps:
            if isinstance(step, Read | Write) and not step.bookkeeping:
                table = f"{get_service_name(sender)}.{step.table}"
                tables[table] = tables.get(table, False) or isinstance(step, Write)
    return tables
