"""Subscribers that acknowledge an early message in a way that the overtaken one invalidates."""

from collections.abc import Iterator
from itertools import combinations

from msgspec.structs import replace

from retrycheck.model.expressions import Constant
from retrycheck.model.steps import Call, Lookup, PrefixRead, TableStatement, Update
from retrycheck.plan.footprints import get_key
from retrycheck.plan.hazards.delivery_order import check_delivery_order
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.index import Relations
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.schema.facts import Fact
from retrycheck.schema.values import Scalar


def check_early_inputs(relations: Relations, name: str, hazard: Hazard) -> Hazard:
    """Return `hazard` as holding if no input of the operation `name` is early."""
    path = ("operations", name, "early_inputs")
    if not hazard.reason or (value := relations.facts.get(path)) == "possible":
        return hazard
    if value is None:
        return replace(hazard, missing_facts=(path, *hazard.missing_facts))
    return replace(hazard, reason="", missing_facts=(), consumed_facts=(Fact(path, value),))


def iter_transitions(profile: ServiceProfile, name: str) -> Iterator[tuple[Update, str, Scalar]]:
    """Yield each literal that the subscriber `name` assigns to a column with a list type."""
    footprint = profile.footprints[name]
    for step in footprint.steps if footprint.input_channel.is_topic else ():
        if isinstance(step, Update) and not step.bookkeeping:
            columns = profile.service.tables[step.table].columns
            for column, value in step.assignments.items():
                if isinstance(value, Constant) and columns[column].kind == "list":
                    yield step, column, value.value


def iter_blind_statuses(
    relations: Relations, profile: ServiceProfile, name: str
) -> Iterator[Hazard]:
    """The fields of a message choose a status, which is stored whatever the row holds."""
    operation = profile.service.operations[name]
    pairs = combinations(iter_transitions(profile, name), 2)
    for (first, column, status), (second, other_column, other_status) in pairs:
        flow = profile.get_data_flow(name)
        conditions = set(flow.list_conditions(first)).union(flow.list_conditions(second))
        if (
            (first.table, first.key, column) == (second.table, second.key, other_column)
            and status != other_status
            and not flow.can_both_run(first, second)
            and not flow.collect_fields(first.key).issuperset(operation.input.identity)
            and flow.collect_fields(conditions)
            and not any(_has_row_guard(profile, name, each) for each in (first, second))
        ):
            reason = (
                f"It stores {status} or {other_status} in {first.table}.{column} whatever the row "
                "holds, so an older message that arrives last overwrites a newer one. Compare a "
                "version, or admit only the earlier statuses in the `where`."
            )
            key = tuple(map(flow.resolve_value, first.key))
            hazard = Hazard(name, "repeats_test", first.table, reason)
            yield check_early_inputs(
                relations, name, check_delivery_order(relations, operation, key, hazard)
            )


def _has_row_guard(profile: ServiceProfile, name: str, update: Update) -> bool:
    """Tell whether `update` tests a row that another input can write, as opposed to an inbox."""
    flow, identity = profile.get_data_flow(name), profile.service.operations[name].input.identity
    return update.where is not None or any(
        isinstance(step, TableStatement | PrefixRead | Call | Lookup)
        and not flow.collect_fields(get_key(step)).issuperset(identity)
        for step in flow.list_dependencies(update)
    )
