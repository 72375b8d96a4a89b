"""Races between a test of a cell and the subscriber or poller that changes it later."""

from collections.abc import Iterator, Mapping

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Constant, Expression, InputField, iter_nodes
from retrycheck.model.steps import (
    Insert,
    PrefixRead,
    Publish,
    Read,
    Step,
    get_expressions,
    iter_steps,
)
from retrycheck.plan.data_flows import is_marked_as_work
from retrycheck.plan.hazards.cell_accesses import AccessAnalysis, Cell
from retrycheck.plan.hazards.values import Hazard
from retrycheck.plan.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name


def feeds_own_writer(profile: ServiceProfile, operation: str) -> bool:
    """Tell whether a consumer of `operation` in its service writes a table that it reads."""
    footprint = profile.footprints[operation]
    for name, other in profile.service.operations.items():
        is_fed = (
            other.poll.table in footprint.written_tables
            if other.poll
            else profile.footprints[name].input_channel in footprint.sends
        )
        tables = profile.footprints[name].written_tables
        if is_fed and any(
            isinstance(s, Read | PrefixRead) and s.table in tables for s in footprint.steps
        ):
            return True
    return False


def iter_deferred_writes(
    profiles: Mapping[str, ServiceProfile], analysis: AccessAnalysis
) -> Iterator[Hazard]:
    """No lock or member spans the test and the change, so nothing excludes this race."""
    operation, steps = analysis.operation, analysis.flow.steps
    identity = set(map(InputField, operation.input.identity))
    for step in (s for s in steps if isinstance(s, Publish | Insert) and not s.bookkeeping):
        uses = analysis.collect_deciding_uses(step)
        for cell in sorted({c for use in uses for c in analysis.list_cells(use)}, key=repr):
            if not cell.column or identity <= set(cell.key):
                continue
            owner = profiles[get_service_name(cell.table)]
            for consumer, values in _iter_consumers(owner, operation, step):
                is_deferred = _changes_untested(owner, consumer, values, cell, analysis)
                if is_deferred and not any(
                    write.cell == cell for each in steps for write in analysis.iter_writes(each)
                ):
                    reason = (
                        f"It tests {cell.table}.{cell.column}, which {consumer.name} changes only "
                        "later, so another input can pass the same test. Change it in the "
                        "statement that tests it, or test it again in the `where` of that write."
                    )
                    target = step.topic if isinstance(step, Publish) else step.table
                    yield Hazard(operation.name, "repeats_test", target, reason)


def _iter_consumers(
    owner: ServiceProfile, source: Operation, step: Step
) -> Iterator[tuple[Operation, dict[str, Expression]]]:
    """Yield each operation of `owner` to which `step` gives an input, with the fields of that."""
    is_local = source.name in owner.footprints
    for consumer in owner.service.operations.values():
        if isinstance(step, Publish) and consumer.topic == step.topic:
            yield consumer, step.values
        elif (
            isinstance(step, Insert)
            and is_local
            and consumer.poll
            and consumer.poll.table == step.table
        ):
            key = owner.service.tables[step.table].key
            yield consumer, step.values | dict(zip(key, step.key, strict=True))


def _changes_untested(
    owner: ServiceProfile,
    consumer: Operation,
    values: dict[str, Expression],
    cell: Cell,
    source: AccessAnalysis,
) -> bool:
    """Return whether `consumer` increments `cell`, or sets it as a claim, without a test."""
    flow = owner.get_data_flow(consumer.name)
    analysis = AccessAnalysis(consumer, flow, owner.service.tables, {})
    for write in (write for step in flow.steps for write in analysis.iter_writes(step)):
        key = tuple(
            source.flow.resolve_value(values.get(part.name, Constant(None)))
            if isinstance(part, InputField)
            else part
            for part in write.cell.key
        )
        is_same_cell = write.cell._replace(key=key) == cell
        if (
            is_same_cell
            and write.cell not in write.tested
            and (write.kind == "increment" or _works_for_each_input(consumer, values, source))
        ):
            return True
    return False


def _works_for_each_input(
    consumer: Operation, values: dict[str, Expression], source: AccessAnalysis
) -> bool:
    """Return whether work of `consumer` holds the identity of the input that has sent `values`.

    Otherwise a second input that passes the test only makes it do the same again.
    """
    identity = set(map(InputField, source.operation.input.identity))
    fields = {InputField(n) for n, v in values.items() if source.flow.resolve_value(v) in identity}
    steps = filter(is_marked_as_work, iter_steps(consumer.steps))
    return any(not fields.isdisjoint(iter_nodes(get_expressions(step))) for step in steps)
