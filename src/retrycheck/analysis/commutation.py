"""Tells whether the order of the statements of two operations can matter, column by column."""

from collections.abc import Iterator, Mapping, Set
from typing import Literal, NamedTuple

from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Expression,
    Fresh,
    RowColumn,
    iter_nodes,
)
from retrycheck.model.steps import (
    Insert,
    PrefixRead,
    Read,
    Step,
    TableStatement,
    Transaction,
    Update,
    get_expressions,
    iter_steps,
)

# No column has this name.
_EXISTENCE = "exists()"


class ColumnAccess(NamedTuple):
    """Two accesses of one column commute if both `read`, or both `add`."""

    table: str
    column: str
    mode: Literal["read", "add", "assign"]


def can_commute(first: Set[ColumnAccess], second: Set[ColumnAccess]) -> bool:
    return not any(
        own[:2] == other[:2] and (own.mode != other.mode or own.mode == "assign")
        for own in first
        for other in second
    )


def collect_accesses(operation: Operation, tables: Mapping[str, Table]) -> set[ColumnAccess]:
    """The result has no keys, since any two rows of a table may be the same."""
    analysis = _AccessAnalysis(operation, tables)
    steps = (s for s in iter_steps(operation.steps) if isinstance(s, TableStatement | PrefixRead))
    return {access for step in steps for access in analysis.iter_accesses(step)}


class _AccessAnalysis:
    def __init__(self, operation: Operation, tables: Mapping[str, Table]) -> None:
        self._tables = tables
        steps = list(iter_steps(operation.steps))
        self._locking_reads = {
            step.index: [
                s for s in iter_steps(transaction.steps) if isinstance(s, Read) and s.for_update
            ]
            for transaction in steps
            if isinstance(transaction, Transaction)
            for step in iter_steps(transaction.steps)
        }
        self._reads = [step for step in steps if isinstance(step, Read)]
        self._used_members = {
            node
            for step in steps
            for node in iter_nodes(self._list_operands(step))
            if isinstance(node, BindingMember)
        }

    def iter_accesses(self, step: TableStatement | PrefixRead) -> Iterator[ColumnAccess]:
        table = self._tables[step.table]
        if isinstance(step, Insert) and (not table.unique or Fresh in map(type, step.key)):
            yield ColumnAccess(step.table, _EXISTENCE, "add")
            return
        # Each other statement reads the existence, so it conflicts with an insert or a delete.
        keeps_existence = isinstance(step, Read | PrefixRead | Update)
        yield ColumnAccess(step.table, _EXISTENCE, "read" if keeps_existence else "assign")
        nodes = iter_nodes(self._list_operands(step))
        columns = [node.name for node in nodes if isinstance(node, RowColumn)]
        if isinstance(step, Read):
            columns += (node.member for node in self._used_members if node.binding == step.binding)
        yield from (ColumnAccess(step.table, column, "read") for column in columns)
        for column in step.assignments if isinstance(step, Update) else ():
            is_addition = self._find_addend(step, column) is not None
            yield ColumnAccess(step.table, column, "add" if is_addition else "assign")

    def _list_operands(self, step: Step) -> list[Expression]:
        """Return the expressions of `step`, with only the addend of each addition."""
        if not isinstance(step, Update):
            return list(get_expressions(step))
        values = (self._find_addend(step, name) or v for name, v in step.assignments.items())
        return [*step.key, *filter(None, [step.where]), *values]

    def _find_addend(self, step: Step, column: str) -> Expression | None:
        assert isinstance(step, Update)
        value = step.assignments[column]
        if not isinstance(value, Binary) or value.operator not in ("+", "-"):
            return None
        base = value.left
        if isinstance(base, BindingMember) and base.member == column:
            reads = [read for read in self._reads if read.binding == base.binding]
            is_locked = bool(reads) and all(
                read in self._locking_reads.get(step.index, ())
                and (read.table, read.key) == (step.table, step.key)
                for read in reads
            )
            return value.right if is_locked else None
        return value.right if base == RowColumn(column) else None
