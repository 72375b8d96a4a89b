"""Writes the insert of a row that a poller only publishes as a `publish` with an `outbox`.

The lints follow a message from its publisher to its subscribers, but not through a table. The
result keeps all step indexes.
"""

from collections import defaultdict

from msgspec.structs import replace

from retrycheck.analysis.data_flows import DataFlow, get_data_flow, is_marked_as_work
from retrycheck.analysis.footprints import is_input_function
from retrycheck.analysis.handoffs import map_inserted_row
from retrycheck.analysis.reachability import collect_reached_steps
from retrycheck.model.declarations import Service
from retrycheck.model.expressions import Constant, Expression, InputField
from retrycheck.model.rewriting import remove_steps, substitute_operands
from retrycheck.model.steps import Insert, Publish, Step, Write, iter_steps, map_steps


def fold_outboxes(service: Service) -> dict[str, tuple[Step, ...]]:
    """Return the steps of each operation of `service`, which is in normal form."""
    relays = {
        operation.poll.table: operation
        for operation in service.operations.values()
        if operation.poll and _is_relay(operation.steps, operation.poll.table)
    }
    steps = {name: operation.steps for name, operation in service.operations.items()}
    moved = defaultdict[str, set[int]](set)

    def fold_insert(step: Step) -> Step:
        if not isinstance(step, Insert) or step.table not in relays or step.binding:
            return step
        poller, values = relays[step.table], map_inserted_row(step, service.tables[step.table])
        row: dict[Expression, Expression] = {InputField(n): value for n, value in values.items()}
        if (send := _find_only_send(get_data_flow(poller), row)) is None:
            return step
        moved[poller.name].add(send.index)
        return replace(
            substitute_operands(send, row),
            index=step.index,
            outbox=f"{service.name}.{step.table}",
            required=step.required,
            compensates=step.compensates,
            on_error=step.on_error,
        )

    if not relays:
        return steps
    steps = {name: map_steps(block, fold_insert) for name, block in steps.items()}
    return {name: remove_steps(block, moved[name]) for name, block in steps.items()}


def _is_relay(steps: tuple[Step, ...], table: str) -> bool:
    """With further work, a publish reports that work, and must stay beside it."""
    work = (step for step in iter_steps(steps) if is_marked_as_work(step))
    others = (step for step in work if not isinstance(step, Write) or step.table != table)
    return set(map(type, others)) == {Publish}


def _find_only_send(flow: DataFlow, row: dict[Expression, Expression]) -> Publish | None:
    """A literal in `row`, such as the type of the event, can select one of several publishes."""
    known = {field: value.value for field, value in row.items() if isinstance(value, Constant)}
    reached = collect_reached_steps(flow, known)
    match [step for step in flow.steps if step.index in reached and isinstance(step, Publish)]:
        case [send] if all(map(is_input_function, send.values.values())):
            return send
    return None
