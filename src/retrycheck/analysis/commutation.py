"""Tells whether the order of the statements of two operations can matter, column by column."""

from collections.abc import Iterator, Mapping, Set
from typing import Literal, NamedTuple

from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.steps import (
    Call,
    Fail,
    Insert,
    Lock,
    Lookup,
    PrefixRead,
    Read,
    Step,
    TableStatement,
    Transaction,
    Update,
    get_expressions,
    get_step_target,
    iter_steps,
)

# No column has these names.
_EXISTENCE = "exists()"
_STORED_CALLS = "calls()"


class ColumnAccess(NamedTuple):
    """Two accesses of one column commute if both `read`, or both `add`.

    An external or a callee counts as a table.
    """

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
    calls = (s for s in iter_steps(operation.steps) if isinstance(s, Call | Lookup))
    accesses = {access for step in steps for access in analysis.iter_accesses(step)}
    return accesses | {ColumnAccess(call.target, _STORED_CALLS, "assign") for call in calls}


def can_end_unfinished(operation: Operation, tables: Mapping[str, Table]) -> bool:
    """Tell whether an input may fail on every attempt, or give up at a busy lock.

    If every run fails, its own check has no baseline, and only one with the other side shows that.
    """
    steps = list(iter_steps(operation.steps))
    handlers = [
        step.on_busy for step in steps if isinstance(step, Lock) and step.on_busy is not None
    ]
    if not all(len(block) == 1 and isinstance(block[0], Fail) for block in handlers):
        return True

    def can_be_null(step: Step, value: Expression) -> bool:
        match value:
            case InputField(name):
                return operation.input.fields[name].optional
            case RowColumn(name):
                return _is_optional(tables[get_step_target(step)], name)
            case BindingMember(binding, name):
                return not all(
                    isinstance(read, Read)
                    and tables[read.table].initial == "present"
                    and not _is_optional(tables[read.table], name)
                    for read in steps
                    if getattr(read, "binding", None) == binding
                )
        return isinstance(value, Binding) or value == Constant(None)

    def can_fail(step: Step) -> bool:
        if isinstance(step, Insert) and step.on_conflict == "fail" and not _is_append(step, tables):
            return True
        return (isinstance(step, Fail) and (step,) not in handlers) or any(
            can_be_null(step, operand)
            for node in iter_nodes(get_expressions(step))
            if isinstance(node, Unary | Binary) and node.operator in ("+", "-")
            for operand in iter_nodes([node])
        )

    return any(map(can_fail, steps))


def _is_optional(table: Table, column: str) -> bool:
    type_ = table.columns.get(column)
    initial_values = table.initial_values.get(column, ())
    return type_ is not None and (type_.optional or None in (*type_.literals, *initial_values))


def _is_append(step: Insert, tables: Mapping[str, Table]) -> bool:
    return not tables[step.table].unique or Fresh in map(type, step.key)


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
        if isinstance(step, Insert) and _is_append(step, self._tables):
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
