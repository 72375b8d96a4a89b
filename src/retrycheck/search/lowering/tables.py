"""Lower the tables of a slice, and its targets with `retention`."""

from retrycheck.model.declarations import Table as Declaration
from retrycheck.model.steps import Read
from retrycheck.search.kernel.cells import CellKind
from retrycheck.search.kernel.tables import Retention, TableType
from retrycheck.search.lowering.builders import Members, TableBuilder
from retrycheck.search.lowering.context import LoweringContext
from retrycheck.search.lowering.expressions import ExpressionLowering
from retrycheck.search.lowering.other_rows import OtherRowGroups
from retrycheck.search.native.records import Table
from retrycheck.semantics.bounds.counters import Column
from retrycheck.semantics.races.analysis import EXISTENCE


def lower_tables(context: LoweringContext) -> Table[TableType]:
    checks, add_list, rows = context.checks, context.lists.add_list, TableBuilder(TableType)
    for name, table in context.slice.tables.items():
        limits = (
            item
            for index, column in enumerate(table.columns)
            for limit in checks.counter_limits.get(Column(name, column), ())
            for item in (index, context.codec.encode_value(limit))
        )
        raced = (position for each, position in checks.raced_cells if each == name)
        watched = {position for each, position in checks.copies.watched_cells if each == name}
        other_rows = context.other_rows.get(name, OtherRowGroups())
        rows.add_row(
            key_length=len(table.key),
            column_count=len(table.columns),
            counter_limits=add_list(limits),
            closed_violations=context.lower_closed_violations(name),
            contention_limit=checks.ambiguous_reads.contention_limits.get(name, 0),
            raced_positions=add_list(sorted(raced)),
            followed_positions=add_list(sorted(_collect_read_positions(context, name))),
            watched_positions=add_list(sorted(watched)),
            is_unique=table.unique,
            is_written=name in context.written_tables,
            can_be_shared=name in checks.written_tables,
            is_lagging=name in checks.lagging_tables,
            is_polled=name in context.polled_tables,
            is_retained=table.retention is not None,
            is_expiring=name in checks.expiring_tables,
            has_any_initial_row=table.initial == "any",
            can_lack_initial_row=table.initial != "present",
            is_recreated=name in checks.recreated_tables,
            is_aggregated=name in context.other_rows,
            shares_groups=other_rows.is_partition,
            shortest_prefix_length=min((len(read.prefix) for read in other_rows.reads), default=0),
            **_lower_conditions(context, name, table),
        )
    return rows.build_table()


def _list_retentions(context: LoweringContext) -> list[tuple[CellKind, str, int]]:
    groups = (
        (CellKind.ROW, context.slice.tables.items()),
        (CellKind.APPLICATION, context.slice.externals.items()),
    )
    return [
        (kind, name, each.retention)
        for kind, items in groups
        for name, each in items
        if each.retention is not None
    ]


def lower_retentions(context: LoweringContext) -> Table[Retention]:
    rows = TableBuilder(Retention)
    for kind, name, seconds in _list_retentions(context):
        target = (
            context.table_indexes[name] if kind == CellKind.ROW else context.names.get_number(name)
        )
        literal = context.codec.encode_value(name)
        rows.add_row(cell_kind=kind, target=target, name_literal=literal, seconds=seconds)
    return rows.build_table()


def lower_used_retentions(context: LoweringContext, operation_name: str) -> int:
    steps = context.programs[operation_name].steps
    names = {getattr(step, member, None) for step in steps for member in ("table", "target")}
    retentions = enumerate(_list_retentions(context))
    return context.lists.add_list(index for index, (_, name, _) in retentions if name in names)


def _collect_read_positions(context: LoweringContext, table: str) -> set[int]:
    races, positions = context.checks.races.get(context.slice.operation.name), set[int]()
    if races is not None:
        for index, used in races.used_positions.items():
            if getattr(races.steps[index], "table", None) == table:
                positions |= {EXISTENCE, *used}
    return positions


def _lower_conditions(context: LoweringContext, name: str, table: Declaration) -> Members:
    expressions, add_list = (
        ExpressionLowering(context, context.slice.operation),
        context.lists.add_list,
    )
    transitions: list[int] = []
    for index, column in enumerate(table.columns):
        if column in table.transitions:
            pairs = (
                (transition.source, target)
                for transition in table.transitions[column]
                for target in transition.targets
            )
            values = (context.codec.encode_value(value) for pair in pairs for value in pair)
            transitions += (index, add_list(values))
    reader = Read(0, name, ())  # It tells whose columns the conditions name.
    return {
        "invariants": expressions.lower_list(table.invariant, reader),
        "final_conditions": expressions.lower_list(table.final_state, reader),
        "transitions": add_list(transitions),
    }
