"""Lost updates in which another operation writes back a value that was computed from a cell."""

from collections.abc import Iterator

from retrycheck.analysis.cell_accesses import AccessAnalysis, Cell, get_assignments
from retrycheck.analysis.footprints import Footprint
from retrycheck.lints.chains import Chains
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Expression,
    InputField,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import Insert, Publish, Read, Step, Update, Write
from retrycheck.relations.profiles import ServiceProfile
from retrycheck.schema.requirements import get_service_name
from retrycheck.slices.values import Hazard

_Carrier = Insert | Update | Publish


def _can_store_read(footprint: Footprint) -> bool:
    """Tell whether a row or a message gets a value from a binding, or from another column."""
    return any(
        isinstance(node, Binding | BindingMember) or (type(node) is RowColumn and node.name != name)
        for step in footprint.steps
        for name, value in _list_stored_values(step)
        for node in iter_nodes([value])
    )


def iter_stored_values(chains: Chains, profile: ServiceProfile, name: str) -> Iterator[Hazard]:
    """No lock or member spans the read and the later write, so nothing excludes this race."""
    if not _can_store_read(profile.footprints[name]):
        return
    profiles, analysis = chains.relations.profiles, chains.get_preconditions(name).analysis
    operation = analysis.operation
    identity = set(map(InputField, operation.input.identity))
    for step in (step for step in analysis.flow.steps if isinstance(step, _Carrier)):
        target = step.topic if isinstance(step, Publish) else step.table
        for name, value in _list_stored_values(step):
            cells = analysis.collect_cells([value])
            for node in iter_nodes([value]):
                if isinstance(node, RowColumn) and isinstance(step, Write) and node.name != name:
                    cells.add(analysis.create_cell(step, node.name))
            for cell in sorted(cells, key=repr):
                is_moved = cell.table.endswith(f".{target}") and not _is_computed(analysis, value)
                if not cell.column or identity <= set(cell.key) or is_moved:
                    continue
                owner = profiles[get_service_name(cell.table)]
                for writer in _list_receivers(owner, operation, step, cell):
                    if _writes_back(owner, writer, step, name, cell):
                        reason = (
                            f"It computes {target}.{name} from {cell.table}.{cell.column}, and "
                            f"{writer.name} writes that back later, over any change in between. "
                            "Store the amount and add it to `row`, or store the version that was "
                            "read and compare it in the `where` of that write."
                        )
                        yield Hazard(operation.name, "repeats_test", target, reason)


def _is_computed(analysis: AccessAnalysis, value: Expression) -> bool:
    """A plain copy within one table saves a value, which a later write may restore."""
    return any(isinstance(node, Binary) for node in analysis.flow.iter_nodes([value]))


def _list_stored_values(step: Step) -> list[tuple[str, Expression]]:
    values = list(step.values.items()) if isinstance(step, Insert | Publish) else []
    return values + (list(get_assignments(step).items()) if isinstance(step, Write) else [])


def _list_receivers(
    owner: ServiceProfile, source: Operation, step: _Carrier, cell: Cell
) -> list[Operation]:
    """Return the other operations that can get a value of `step`, and write the table of `cell`."""
    names = {name for name, _ in owner.table_writers.get(cell.table.partition(".")[2], ())}
    return [
        operation
        for operation in map(owner.service.operations.__getitem__, sorted(names - {source.name}))
        if (
            operation.topic == step.topic
            if isinstance(step, Publish)
            else source.name in owner.footprints
            and step.table in owner.footprints[operation.name].accessed_tables
        )
    ]


def _writes_back(
    owner: ServiceProfile, writer: Operation, carrier: _Carrier, name: str, cell: Cell
) -> bool:
    """Tell whether `writer` sets the column of `cell` from the value `name`, without a test."""
    flow = owner.get_data_flow(writer.name)
    analysis = AccessAnalysis(writer, flow, owner.service.tables, {})
    table = None if isinstance(carrier, Publish) else carrier.table
    is_input = table is None or (writer.poll is not None and writer.poll.table == table)
    for step in (step for step in flow.steps if isinstance(step, Write)):
        if (value := get_assignments(step).get(cell.column)) is None:
            continue
        sources = [flow.steps[u.step_index] for u in flow.collect_uses([value]) if u.member == name]
        is_carried = (
            (is_input and name in flow.collect_fields([value]))
            or (step.table == table and RowColumn(name) in flow.iter_nodes([value]))
            or any(isinstance(source, Read) and source.table == table for source in sources)
        )
        # A value that also uses the cell is computed anew, and the search of `writer` covers it.
        if is_carried and any(
            (write.cell.table, write.cell.column) == (cell.table, cell.column)
            and RowColumn(cell.column) not in flow.iter_nodes([value])
            and write.cell not in write.tested | analysis.collect_cells([value])
            and not any(
                each.table == cell.table and each.column in write.columns for each in write.compared
            )
            for write in analysis.iter_writes(step)
        ):
            return True
    return False
