"""The steps by which an operation hands work on: a call of a request, and the insert of a job.

A job is a row that a poller selects as it is inserted.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow, get_data_flow, is_marked_as_work
from retrycheck.analysis.footprints import is_input_function
from retrycheck.analysis.reachability import collect_reached_steps, decide_condition
from retrycheck.analysis.selectors import Selector, find_selector
from retrycheck.model.declarations import Operation, Service, Table
from retrycheck.model.expressions import (
    Constant,
    Expired,
    Expression,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.steps import Call, If, Insert, Step, Write, iter_steps
from retrycheck.model.type_channels import FILTER_NOTE
from retrycheck.schema.values import Scalar


class Handoff(NamedTuple):
    """The step at `step_index` gives `target` an input with `values`.

    `conditions` are the tests of fields on its path, and `type_filter` is that of `messages`.
    """

    step_index: int
    target: str
    values: dict[str, Expression]
    conditions: tuple[Expression, ...]
    type_filter: If | None
    is_work: bool


class HandoffSummary(NamedTuple):
    """`operation` has no steps. `is_worker` is false for a query, and for an input with lists."""

    operation: Operation
    handoffs: tuple[Handoff, ...]
    is_worker: bool
    selector: Selector | None


def summarize_handoffs(service: Service) -> dict[str, HandoffSummary]:
    """`service` is in normal form, so no `let` names a field that a step passes on."""
    pollers = [each for each in service.operations.values() if each.poll]
    return {
        name: HandoffSummary(
            replace(operation, steps=()),
            tuple(_iter_handoffs(service, operation, pollers)),
            not operation.input.lists and any(map(is_marked_as_work, iter_steps(operation.steps))),
            _find_receiver_selector(operation),
        )
        for name, operation in service.operations.items()
    }


def _find_receiver_selector(operation: Operation) -> Selector | None:
    if operation.topic:
        return None
    selector = find_selector(replace(operation, poll=None), get_data_flow(operation))
    return selector if selector and (operation.poll or selector.has_meeting_jobs) else None


def map_inserted_row(insert: Insert, table: Table) -> dict[str, Expression]:
    omitted: dict[str, Expression] = dict.fromkeys(table.columns, Constant(None))
    return omitted | insert.values | dict(zip(table.key, insert.key, strict=True))


def _iter_handoffs(
    service: Service, operation: Operation, pollers: list[Operation]
) -> Iterator[Handoff]:
    for step in iter_steps(operation.steps):
        if isinstance(step, Call) and step.calls_operation:
            yield _create_handoff(get_data_flow(operation), step, step.target, step.values)
        for poller in pollers if isinstance(step, Insert) else ():
            if poller is not operation and (row := map_job(step, poller, service.tables)):
                yield _create_handoff(get_data_flow(operation), step, poller.name, row)


def map_job(
    step: Step, poller: Operation, tables: Mapping[str, Table]
) -> dict[str, Expression] | None:
    """Return the row of `step` if that inserts a job of `poller`.

    A sweeper, which waits for `expired()`, gets only the rows that no other step has ended.
    """
    if not (isinstance(step, Insert) and poller.poll and poller.poll.table == step.table):
        return None
    row, where = map_inserted_row(step, tables[step.table]), poller.poll.where or Constant(True)
    known: dict[Expression, Scalar] = {
        RowColumn(name): value.value for name, value in row.items() if isinstance(value, Constant)
    }
    if (is_selected := decide_condition(get_data_flow(poller), where, known)) is None:
        is_selected = Expired() not in iter_nodes([where])
    return row if is_selected and tables[step.table].role is None else None


def _create_handoff(
    flow: DataFlow, step: Step, target: str, values: dict[str, Expression]
) -> Handoff:
    """A condition on a row or a result is omitted, so it stands for more inputs than `step`."""
    branches = (each for each in flow.list_dependencies(step) if isinstance(each, If))
    tests = [
        (branch, is_true)
        for branch in branches
        if is_input_function(branch.condition)
        for is_true in (False, True)
        if step.index not in collect_reached_steps(flow, {branch.condition: not is_true})
    ]
    conditions = (b.condition if is_true else Unary("not", b.condition) for b, is_true in tests)
    type_filter = next((branch for branch, _ in tests if branch.note == FILTER_NOTE), None)
    is_work = not (isinstance(step, Call) and step.bookkeeping)
    return Handoff(step.index, target, values, tuple(conditions), type_filter, is_work)


def mark_job_step(table: str, step: Step) -> Step:
    """A poller's write of its own `table` only ends the job, as an acknowledgement does."""
    if isinstance(step, Write) and step.table == table:
        return replace(step, bookkeeping=True)
    return step
