"""Subscribers that acknowledge an early message in a way that the overtaken one invalidates."""

from collections.abc import Iterable, Iterator
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.data_flows import EXISTENCE
from retrycheck.analysis.footprints import get_key
from retrycheck.analysis.reachability import collect_reached_steps, decide_condition
from retrycheck.lints.delivery_order import check_delivery_order
from retrycheck.model.expressions import (
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import (
    Call,
    Lookup,
    PrefixRead,
    Read,
    Step,
    TableStatement,
    Update,
    Write,
    get_expressions,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.facts import Fact
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar
from retrycheck.slices.values import Hazard

_STATUS_KINDS = ("list", "string")


def check_early_inputs(relations: Relations, name: str, hazard: Hazard) -> Hazard:
    """Return `hazard` as holding if no input of the operation `name` is early."""
    path = ("operations", name, "early_inputs")
    if not hazard.reason or (value := relations.facts.get(path)) == "possible":
        return hazard
    if value is None:
        return replace(hazard, missing_facts=(path, *hazard.missing_facts))
    return replace(hazard, reason="", missing_facts=(), consumed_facts=(Fact(path, value),))


def iter_transitions(profile: ServiceProfile, name: str) -> Iterator[tuple[Update, str, Scalar]]:
    """Yield each literal that the subscriber `name` assigns to a status column."""
    footprint = profile.footprints[name]
    for step in footprint.steps if footprint.input_channel.is_topic else ():
        if isinstance(step, Update) and not step.bookkeeping:
            columns = profile.service.tables[step.table].columns
            for column, value in step.assignments.items():
                if isinstance(value, Constant) and columns[column].kind in _STATUS_KINDS:
                    yield step, column, value.value


class _StatusWrite(NamedTuple):
    """`step` can store `status` in `column`, as the literal or input field `value`."""

    step: Write
    column: str
    value: Expression
    status: Scalar


def iter_blind_statuses(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """The fields of a message choose one of two statuses, each of which overwrites the other."""
    operation = profile.service.operations[name]
    if not operation.topic:
        return
    steps = profile.footprints[name].steps
    calls = (s for s in steps if isinstance(s, Call) and s.calls_operation and not s.bookkeeping)
    for call in (None, *calls):
        writer = call.target if call else name
        owner = relations.profiles[get_service_name(writer)] if call else profile
        for first, second, fields in _iter_status_choices(owner, writer):
            flow, table = profile.get_data_flow(name), first.step.table
            key = tuple(map(owner.get_data_flow(writer).resolve_value, first.step.key))
            if call:
                key = tuple(
                    flow.resolve_value(call.values[p.name]) if isinstance(p, InputField) else p
                    for p in key
                )
                if _list_shared_dependencies(profile, name, call, key) or not flow.collect_fields(
                    call.values[field] for field in fields
                ):
                    continue
            if set(key).issuperset(map(InputField, operation.input.identity)):
                continue
            reason = (
                f"{writer if call else 'It'} stores {first.status} or {second.status} in "
                f"{table}.{first.column} whichever of them the row "
                "holds, so an older message that arrives last overwrites a newer one. Compare a "
                "version, or admit only the earlier statuses in the `where`."
            )
            hazard = Hazard(name, "repeats_test", writer if call else table, reason)
            yield check_early_inputs(
                relations, name, check_delivery_order(relations, operation, key, hazard)
            )


def _iter_status_writes(profile: ServiceProfile, name: str) -> Iterator[_StatusWrite]:
    operation = profile.service.operations[name]
    for step in profile.footprints[name].steps:
        if not isinstance(step, Write) or step.bookkeeping:
            continue
        for column, expression in get_assignments(step).items():
            if profile.service.tables[step.table].columns[column].kind not in _STATUS_KINDS:
                continue
            value = profile.get_data_flow(name).resolve_value(expression)
            if isinstance(value, Constant):
                yield _StatusWrite(step, column, value, value.value)
            elif value and "ordering" not in operation.requirements:
                for status in operation.input.fields[value.name].literals:
                    yield _StatusWrite(step, column, value, status)


def _iter_status_choices(
    profile: ServiceProfile, name: str
) -> Iterator[tuple[_StatusWrite, _StatusWrite, set[str]]]:
    """Yield each pair of statuses that overwrite each other, and the fields that choose one."""
    identity = profile.service.operations[name].input.identity
    for pair in combinations(_iter_status_writes(profile, name), 2):
        (first, second), flow = pair, profile.get_data_flow(name)
        cells = {(write.step.table, write.step.key, write.column) for write in pair}
        if len(cells) > 1 or first.status == second.status:
            continue
        fields = flow.collect_fields(
            expression for w in pair for expression in (w.value, *flow.list_conditions(w.step))
        )
        if (
            fields
            and (first.step is second.step or not flow.can_both_run(first.step, second.step))
            and not flow.collect_fields(first.step.key).issuperset(identity)
            and _overwrites_status(profile, name, first, second.status)
            and _overwrites_status(profile, name, second, first.status)
        ):
            yield first, second, fields


def _overwrites_status(
    profile: ServiceProfile, name: str, write: _StatusWrite, stored_status: Scalar
) -> bool:
    """Tell whether `write` matches a row with `stored_status`, and tests no other shared cell."""
    flow, (step, column, value, status) = profile.get_data_flow(name), write
    known: dict[Expression, Scalar] = {RowColumn(column): stored_status, value: status}
    uses = flow.collect_uses(flow.list_conditions(step))
    for read in _list_shared_dependencies(profile, name, step, step.key):
        if (
            not isinstance(read, Read)
            or (read.table, read.key) != (step.table, step.key)
            or {use.member for use in uses if use.step_index == read.index} - {EXISTENCE, column}
        ):
            return False
        binding = read.binding or ""
        known |= {Exists(binding): True, BindingMember(binding, column): stored_status}
    where = step.where or Constant(True)
    tests_other_column = any(
        isinstance(node, RowColumn) and node.name != column and node.name in get_assignments(step)
        for node in flow.iter_nodes([where])
    )
    is_admitted = decide_condition(flow, where, known)
    if is_admitted is None and RowColumn(column) not in flow.iter_nodes([where]):
        is_admitted = not tests_other_column
    return step.index in collect_reached_steps(flow, known) and bool(is_admitted)


def _list_shared_dependencies(
    profile: ServiceProfile, name: str, work: Step, key: Iterable[Expression | None]
) -> list[Step]:
    """Return the dependencies of `work` that another input of `name` can affect.

    Those are statements on a table that it writes, other than an inbox, and calls that name `key`.
    """
    flow, identity = profile.get_data_flow(name), profile.service.operations[name].input.identity
    tables = profile.footprints[name].written_tables
    row_fields = flow.collect_fields(filter(None, key))
    return [
        step
        for step in flow.list_dependencies(work)
        if (isinstance(step, TableStatement | PrefixRead) and step.table in tables)
        or (
            isinstance(step, Call | Lookup)
            and row_fields & flow.collect_fields(get_expressions(step))
        )
        if not flow.collect_fields(get_key(step)).issuperset(identity)
    ]
