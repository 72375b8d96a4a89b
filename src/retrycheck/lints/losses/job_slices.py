"""The poller of a job table as a request with the identity of the input that inserts a job.

The comparisons of serial runs take each polled column for a token of its row. A copied field is
none: two jobs share it whenever their inputs do.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from retrycheck.analysis.data_flows import get_data_flow
from retrycheck.analysis.handoffs import map_job, mark_job_step
from retrycheck.lints.repeated_work import list_marks
from retrycheck.model.declarations import FieldType, Message, Operation
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.rewriting import substitute_operands
from retrycheck.model.steps import Step, iter_steps, map_steps
from retrycheck.slices.slices import Slice


def iter_job_slices(slice_: Slice) -> Iterator[Slice]:
    """Yield a slice for each insert that can add a job for each input of its operation."""
    poller, poll = slice_.operation, slice_.operation.poll
    if poll is None or slice_.goal.property != "recoverability":
        return
    table = slice_.tables[poll.table]
    tables = slice_.tables | {poll.table: replace(table, initial="any", initial_values={})}
    for inserter in slice_.peers:
        for insert in iter_steps(inserter.steps):
            row = map_job(insert, poller, slice_.tables)
            if row and _runs_for_each_input(slice_, inserter, insert):
                operation = _convert_poller(poller, inserter, row)
                peers = (replace(each, poll=None) for each in slice_.peers if each is not inserter)
                yield replace(
                    slice_,
                    goal=replace(slice_.goal, key=operation.input.identity),
                    operation=operation,
                    peers=tuple(peers),
                    tables=tables,
                    continuations=(),
                )


def _runs_for_each_input(slice_: Slice, inserter: Operation, insert: Step) -> bool:
    """A row with a coarser key, such as that of an order, can admit one job for each entity."""
    flow, message = get_data_flow(inserter), inserter.input
    requirement = inserter.requirements.get("idempotency")
    marks = (mark for mark in list_marks(flow, insert) if slice_.tables[mark.table].unique)
    is_merged = requirement is not None and not {*message.identity} <= {*requirement.key}
    return not is_merged and all(
        flow.collect_fields(mark.key) >= {*message.identity} for mark in marks
    )


def _convert_poller(
    poller: Operation, inserter: Operation, row: dict[str, Expression]
) -> Operation:
    """A column that holds no field of the inserter is taken to differ between jobs."""
    assert poller.poll is not None
    table, message = poller.poll.table, inserter.input
    columns = {v.name: column for column, v in row.items() if isinstance(v, InputField)}
    names = {field: columns.get(field, f"{field} of {inserter.name}") for field in message.identity}
    fields = {names[field]: message.fields[field] for field in message.identity}
    values = dict[Expression, Expression]()
    for column, field_type in poller.input.fields.items():
        match row.get(column):
            case Constant() as value:
                values[InputField(column)] = value
            case InputField(field):
                values[InputField(column)] = InputField(columns[field])
                fields[columns[field]] = message.fields[field]
            case _:
                fields[column] = FieldType("unique") if field_type.kind == "string" else field_type

    requirements = {
        name: each
        for name, each in poller.requirements.items()
        if each.key != poller.input.identity and fields.keys() >= {*each.key}
    }
    return replace(
        poller,
        input=Message(fields, tuple(names.values())),
        steps=map_steps(
            poller.steps, lambda s: mark_job_step(table, substitute_operands(s, values))
        ),
        requirements=requirements,
        poll=None,
    )
