"""Estimates how many inputs take an integer column from its initial values to a later one."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from retrycheck.analysis.data_flows import DataFlow, get_data_flow
from retrycheck.analysis.footprints import Column
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import Binary, Constant, Expression, InputField, RowColumn
from retrycheck.model.steps import Insert, PrefixRead, Read, Write, get_expressions, iter_steps
from retrycheck.semantics.bounds.cell_plans import Plan
from retrycheck.semantics.bounds.counters import get_updates
from retrycheck.slices.slices import Slice

_ORDER_OPERATORS = ("<", "<=", ">", ">=")


@dataclass
class _Growth:
    """A column starts within one of `starts`. Each of `steps` is what one input can add to it.

    One input can move it by any amount in each of `free_directions`, which are 1 or -1.
    """

    starts: list[tuple[int, int]] = field(default_factory=list)
    steps: list[tuple[int, str]] = field(default_factory=list)
    free_directions: set[int] = field(default_factory=set)


def plan_increments(slice_: Slice, column: Column, value: int) -> Plan:
    """Count the inputs for `value`. An addend of unknown size counts as 1, which needs the most.

    The plan is empty if one input can store any value, in `column` or in one that it is made from.
    """
    growth, columns = _Growth(), [column]
    for each in columns:
        sources = _add_column(slice_, each, growth)
        if sources is None:
            return Plan()
        columns += [source for source in dict.fromkeys(sources) if source not in columns]
    if not (growth.starts and growth.steps):
        return Plan()
    offset = min((value - max(low, min(value, high)) for low, high in growth.starts), key=abs)
    if (1 if offset > 0 else -1) in growth.free_directions:
        return Plan()
    amount, name = max(growth.steps)
    return Plan({name: math.ceil(abs(offset) / amount)})


def _add_column(slice_: Slice, column: Column, growth: _Growth) -> list[Column] | None:
    """Return the columns that the values of `column` are made from, or `None` if it can be any."""
    table, sources = slice_.tables[column.table], list[Column]()
    if column.name not in table.columns or column.table in slice_.foreign_written_tables:
        return None
    if table.initial != "absent":
        literals = table.initial_values.get(column.name)
        declared = table.columns[column.name]
        if (start := _get_range(FieldType("list", literals) if literals else declared)) is None:
            return None
        growth.starts.append(start)
    for operation, value in _iter_stored_values(slice_, column):
        flow = get_data_flow(operation)
        nodes = list(flow.iter_nodes([value]))
        ranges = [(n.value, n.value) for n in nodes if type(n) is Constant and type(n.value) is int]
        read = [Column(column.table, node.name) for node in nodes if isinstance(node, RowColumn)]
        is_computed = any(isinstance(node, Binary) for node in nodes)
        for use in sorted(flow.collect_uses([value])):
            if not isinstance(step := flow.steps[use.step_index], Read | PrefixRead):
                return None
            read += [Column(step.table, use.member)] if isinstance(step, Read) else []
            is_computed |= isinstance(step, PrefixRead)
        for node in (node for node in nodes if isinstance(node, InputField)):
            if operation.poll is not None:
                read.append(Column(operation.poll.table, node.name))
            elif field_range := _get_range(operation.input.fields[node.name]):
                ranges.append(field_range)
            elif not _has_tested_limit(flow, node):
                if not (direction := _find_direction(operation, flow.resolve_binding(value), node)):
                    return None
                growth.free_directions.add(direction)
                is_computed = False
            elif not is_computed:
                growth.starts.append((0, 0))
        if is_computed:
            amount = sum(max(map(abs, each)) for each in ranges)
            growth.steps.append((max(amount, 1), operation.name))
        growth.starts += [] if read else ranges
        sources += read
    return sources


def _iter_stored_values(slice_: Slice, column: Column) -> Iterator[tuple[Operation, Expression]]:
    for operation in (slice_.operation, *slice_.peers):
        for step in iter_steps(operation.steps):
            if isinstance(step, Write) and step.table == column.table:
                for row in (step.values if isinstance(step, Insert) else {}, get_updates(step)):
                    yield from ((operation, v) for name, v in row.items() if name == column.name)


def _find_direction(operation: Operation, value: Expression, addend: InputField) -> int:
    """Return the only direction in which `addend` can move `value`, or 0 if that is unknown."""
    minimum = operation.input.fields[addend.name].minimum
    if minimum is None or minimum < 0 or not isinstance(value, Binary):
        return 0
    if value.operator == "+" and addend in (value.left, value.right):
        return 1
    return -1 if value.operator == "-" and value.right == addend else 0


def _get_range(type_: FieldType) -> tuple[int, int] | None:
    if numbers := [literal for literal in type_.literals if type(literal) is int]:
        return min(numbers), max(numbers)
    if type_.kind == "list":
        return 0, 0
    return None if type_.maximum is None else (type_.minimum or 0, type_.maximum)


def _has_tested_limit(flow: DataFlow, operand: InputField) -> bool:
    """Tell whether a step compares `operand` with a positive literal, which may limit it."""
    nodes = flow.iter_nodes(e for step in flow.steps for e in get_expressions(step))
    tests = (n for n in nodes if isinstance(n, Binary) and n.operator in _ORDER_OPERATORS)
    return any(
        operand in sides and any(isinstance(s, Constant) and s.value != 0 for s in sides)
        for sides in (tuple(map(flow.resolve_binding, (test.left, test.right))) for test in tests)
    )
