"""Lets a flow or a `once_per` settle a hazard: see "Declarations settle hazards" in docs/intent.md.

The obligation of that declaration then takes the place of the hazard.

Each step must count 1, without `when`, and the flow must have no `assume`. Its conditions must
relate the counters, as `row.refunded <= row.charged` does, and must fail from every row that they
admit: that condition covers `refunded` only beside `row.charged <= 1`. The repeats must count in
one row, so a flow whose key is that of each resent command settles nothing.
"""

import functools
import operator
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import product, takewhile
from typing import Any

from msgspec.structs import replace

from retrycheck.model.expressions import Binary, Constant, Expression, RowColumn, Unary, iter_nodes
from retrycheck.model.intent import Count
from retrycheck.relations.index import Relations
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.relations.views import register_projection
from retrycheck.schema.intent import EFFECT_REQUIREMENT, FLOW_REQUIREMENT
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard

# An operation, and the index of one of its steps.
StepId = tuple[str, int]
_Conditions = tuple[Expression, ...]

_COUNTER_VALUES = range(4)
# Beyond this number of partial rows, the conditions of a flow cover nothing.
_MAX_ROW_COUNT = 20_000
_OPERATORS: dict[str, Callable[[Any, Any], Any]] = {
    "+": operator.add,
    "-": operator.sub,
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "and": operator.and_,
    "or": operator.or_,
}


def settle_by_effect(relations: Relations, hazard: Hazard, external: str) -> Hazard:
    """`external` has a `once_per` by names, which says whether two of its calls are one effect."""
    return _replace_by_obligation(relations, hazard, f"{external}/{EFFECT_REQUIREMENT}")


def settle_by_flow(
    relations: Relations,
    hazard: Hazard,
    steps: Sequence[StepId],
    is_owed: bool = False,
    shares_row: Callable[[Sequence[Count]], bool] = lambda _: True,
) -> Hazard:
    """Return `hazard` as settled if the conditions of one flow relate and cover all of `steps`.

    A condition must fail if a step counts once more, or with `is_owed` a `final_state` if it counts
    once less. `shares_row` gets one count of each step, and tells whether the repeated work counts
    in one row of the flow.
    """
    if not hazard.reason:
        return hazard
    counts = list(takewhile(bool, (_list_counts(relations, step) for step in steps)))
    names = [{count.flow for count in items} for items in counts]
    for name in sorted(set.intersection(*names)) if len(counts) == len(steps) else ():
        flow = relations.flows[name]
        if flow.assumed_invariant or flow.assumed_final_state:
            continue
        conditions = (*flow.invariant, *flow.final_state)
        tested, change = (flow.final_state, -1) if is_owed else (conditions, 1)
        covered = [
            [
                count
                for count in items
                if count.flow == name and _is_covered(conditions, tested, count.counter, change)
            ]
            for items in counts
        ]
        if any(
            shares_row(chosen)
            for group in _group_counters(conditions)
            for chosen in product(*([c for c in items if c.counter in group] for items in covered))
        ):
            return _replace_by_obligation(relations, hazard, f"{name}/{FLOW_REQUIREMENT}")
    verb = (
        "a `final_state` fails if it is missing" if is_owed else "a condition fails if it repeats"
    )
    return replace(hazard, reason=f"{hazard.reason} Or count that work in a flow, so that {verb}.")


def _replace_by_obligation(relations: Relations, hazard: Hazard, obligation: str) -> Hazard:
    if obligation in relations.unproven_intents:
        reason = f"{hazard.reason} {obligation} settles this once it is proven."
        return replace(hazard, reason=reason, obligations=(obligation,))
    return replace(hazard, reason="", missing_facts=(), obligations=(obligation,))


def _list_counts(relations: Relations, step: StepId) -> list[Count]:
    """A count with `when`, or with an amount that can be 0, can miss a run of its step."""
    name, index = step
    return [
        count
        for count in _map_flow_counts(relations.profiles[get_service_name(name)]).get(name, ())
        if count.index == index and count.when is None and count.amount == Constant(1)
    ]


@register_projection
def _map_flow_counts(profile: ServiceProfile) -> dict[str, tuple[Count, ...]]:
    return {name: counts.counts for name, counts in profile.service.counts.items()}


def _collect_columns(condition: Expression) -> set[str]:
    return {node.name for node in iter_nodes([condition]) if isinstance(node, RowColumn)}


def _group_counters(conditions: _Conditions) -> list[set[str]]:
    """Return the sets of counters that `conditions` relate, directly or through others."""
    groups: list[set[str]] = []
    for columns in map(_collect_columns, conditions):
        related = [group for group in groups if group & columns]
        groups = [*(group for group in groups if not group & columns), columns.union(*related)]
    return groups


@functools.lru_cache(maxsize=2**12)
def _is_covered(conditions: _Conditions, tested: _Conditions, counter: str, change: int) -> bool:
    """Tell whether `change` breaks `tested` in each row of `conditions` with that counter."""
    columns = next((group for group in _group_counters(conditions) if counter in group), set())
    tested = tuple(condition for condition in tested if counter in _collect_columns(condition))
    try:
        rows = [row for row in _list_rows(conditions, sorted(columns)) if row.get(counter)]
        changed = (row | {counter: row[counter] + change} for row in rows)
        # No `final_state` tests a row in which nothing has counted.
        return bool(rows) and not any(
            not any(row.values()) or all(_evaluate(test, row) for test in tested) for row in changed
        )
    except (KeyError, TypeError):  # A condition compares the key, or has another operator.
        return False


def _list_rows(conditions: _Conditions, columns: list[str]) -> list[dict[str, int]]:
    """Return the values of `columns` that meet those of `conditions` which use them."""

    def iter_rows(rows: list[dict[str, int]], column: str) -> Iterator[dict[str, int]]:
        known = set(columns[: columns.index(column) + 1])
        tests = [c for c in conditions if column in (used := _collect_columns(c)) and used <= known]
        extended = (row | {column: value} for row in rows for value in _COUNTER_VALUES)
        return (row for row in extended if all(_evaluate(test, row) for test in tests))

    rows: list[dict[str, int]] = [{}]
    for column in columns:
        if len(rows := list(iter_rows(rows, column))) > _MAX_ROW_COUNT:
            return []
    return rows


def _evaluate(expression: Expression, row: Mapping[str, int]) -> Any:
    match expression:
        case Constant(int(value)):
            return value
        case RowColumn(name):
            return row[name]
        case Unary(name, operand):
            return not _evaluate(operand, row) if name == "not" else -_evaluate(operand, row)
        case Binary(name, left, right):
            return _OPERATORS[name](_evaluate(left, row), _evaluate(right, row))
    raise TypeError(f"{expression} is no expression of counters")
