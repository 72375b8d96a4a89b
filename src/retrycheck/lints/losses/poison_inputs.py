"""The slice in which no test of a row that never changes lets an input escape its failure.

The probe of `failing_inputs` lets each test of a row go either way, as the row may be written
later. That is not so for the columns of a table without a writer, nor for a row that exists and
that nothing deletes. A test that leads straight to a `fail` waits for a writer outside the model.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow, collect_members, get_data_flow
from retrycheck.model.declarations import FieldType
from retrycheck.model.expressions import Exists, Expression, InputField
from retrycheck.model.rewriting import substitute_operands
from retrycheck.model.steps import Delete, Fail, If, Insert, Read, Write, iter_steps, map_steps
from retrycheck.semantics.bounds.generated_keys import add_input_fields
from retrycheck.semantics.properties.partial_paths import TRUE
from retrycheck.slices.slices import Slice


def _iter_awaited_conditions(flow: DataFlow) -> Iterator[Expression]:
    for step in flow.steps:
        if isinstance(step, If) and Fail in map(type, (*step.then_steps, *step.else_steps)):
            yield step.condition


def fix_constant_rows(slice_: Slice) -> Slice | None:
    """Let each such row exist, and turn its columns into fields. Return `None` without one."""
    operation, flow = slice_.operation, get_data_flow(slice_.operation)
    if slice_.goal.property != "recoverability" or operation.poll is not None:
        return None
    all_steps = [step for each in (operation, *slice_.peers) for step in iter_steps(each.steps)]
    values: dict[Expression, Expression] = {}
    fields: dict[str, FieldType] = {}
    for read in (step for step in flow.steps if isinstance(step, Read)):
        table = slice_.tables[read.table]
        writes = {type(s) for s in all_steps if isinstance(s, Write) and s.table == read.table}
        is_own = any(isinstance(s, Insert) and s.table == read.table for s in flow.steps)
        can_exist = table.initial != "absent" or Insert in writes
        if not read.binding or is_own or not can_exist or Delete in writes or table.retention:
            continue
        values[Exists(read.binding)] = TRUE
        if writes or read.table in slice_.foreign_written_tables:
            continue
        for column, member in collect_members(operation.steps).get(read.binding, {}).items():
            if (type_ := table.columns.get(column)) is not None:
                literals = table.initial_values.get(column)
                name = f"{column} of {read.binding}"
                fields[name] = FieldType("list", literals) if literals else type_
                values[member] = InputField(name)
    awaited = set(flow.iter_nodes(_iter_awaited_conditions(flow)))
    values = {variable: value for variable, value in values.items() if variable not in awaited}
    steps = map_steps(operation.steps, lambda step: substitute_operands(step, values))
    converted = replace(operation, steps=steps)
    if converted.steps == operation.steps:
        return None
    (converted,) = add_input_fields([converted], {operation.name: fields})
    return replace(slice_, operation=converted, peers=(), continuations=())
