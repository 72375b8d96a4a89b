"""What the steps of an operation name: tables, locks, fields, receivers and statuses."""

import functools
from collections.abc import Hashable, Iterable, Iterator
from typing import NamedTuple, TypeGuard
from weakref import WeakValueDictionary

from msgspec.structs import replace

from retrycheck.analysis.columns import Column as Column
from retrycheck.analysis.locks import list_locked_calls, map_waits
from retrycheck.analysis.nullability import collect_null_tested_columns, collect_null_tested_fields
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Expression,
    InputField,
    RowColumn,
    Unary,
    iter_nodes,
    iter_subexpressions,
)
from retrycheck.model.steps import (
    Call,
    Delete,
    Fail,
    If,
    Insert,
    Let,
    Lock,
    Lookup,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    Transaction,
    Update,
    Write,
    get_expressions,
    iter_steps,
)
from retrycheck.schema.values import Scalar, Value, compute_digest


class Channel(Value, frozen=True, order=True, cache_hash=True):
    """A topic, or the requests of an operation."""

    name: str
    is_topic: bool


class RowPattern(NamedTuple):
    """The rows that a statement can name.

    A position of `key` is `None` unless it is a literal. `key` can be a prefix of the table's key.
    """

    table: str
    key: tuple[Scalar, ...]

    def overlaps(self, other: "RowPattern") -> bool:
        return self.table == other.table and all(
            left is None or right is None or left == right
            for left, right in zip(self.key, other.key, strict=False)
        )


class FieldUses(NamedTuple):
    """How the steps use fields and columns, apart from a field that is a whole sent value.

    `tested` has the literals with which `==` or `!=` compares a field, and `computed` the fields
    that have any other use. `columns` has names of any table. The steps can observe each column of
    `whole_tables`.
    """

    computed: frozenset[str]
    tested: dict[str, set[Scalar]]
    columns: frozenset[str]
    whole_tables: frozenset[str]


class Footprint:
    """`steps` is in index order. `sends` holds the publishes and the calls of operations.

    `key_fields` holds the fields that can become part of a key. `reduced_steps` is the memo of
    `reduction.py`. Nothing here depends on the types of the input.
    """

    def __init__(self, operation: Operation, digest: bytes) -> None:
        self._operation = operation
        self.digest = digest
        self.steps = steps = tuple(iter_steps(operation.steps))
        self.is_request = operation.kind == "request"
        self.input_channel = get_input_channel(operation)
        self.sends: dict[Channel, tuple[Publish | Call, ...]] = {}
        self.reduced_steps: dict[Hashable, tuple[tuple[Step, ...], bytes]] = {}
        self.accessed_rows = {RowPattern(operation.poll.table, ())} if operation.poll else set()
        self.written_rows: set[RowPattern] = set()
        self.deleted_tables = {step.table for step in steps if type(step) is Delete}
        self.locks: set[str] = set()
        self.externals: set[str] = set()
        for step in steps:
            if isinstance(step, _STATEMENTS):
                self.accessed_rows.add(pattern := create_row_pattern(step))
                if not isinstance(step, Read | PrefixRead):
                    self.written_rows.add(pattern)
            elif is_send(step):
                channel = get_output_channel(step)
                self.sends[channel] = (*self.sends.get(channel, ()), step)
            elif isinstance(step, Call | Lookup):
                self.externals.add(step.target)
            elif isinstance(step, Lock):
                self.locks.add(step.name)
        self.accessed_tables = frozenset(pattern.table for pattern in self.accessed_rows)
        self.written_tables = frozenset(pattern.table for pattern in self.written_rows)
        self.callees = sorted(channel.name for channel in self.sends if not channel.is_topic)

    @functools.cached_property
    def read_fields(self) -> frozenset[str]:
        values = (
            v for steps in self.sends.values() for step in steps for v in step.values.values()
        )
        sent = (value.name for value in values if isinstance(value, InputField))
        return self.field_uses.computed.union(self.field_uses.tested, sent)

    @functools.cached_property
    def key_fields(self) -> frozenset[str]:
        return collect_input_fields(
            part
            for step in self.steps
            for part in (get_expressions(step) if isinstance(step, Let) else get_key(step))
        )

    @functools.cached_property
    def locked_calls(self) -> list[tuple[Call, str]]:
        return list_locked_calls(self._operation.steps) if self.callees else []

    @functools.cached_property
    def valued_tables(self) -> set[str]:
        """The tables whose cells an expression can use: an insert uses none, unless it upserts.

        It may also start a counter, with an integer literal.
        """
        polled = {self._operation.poll.table} if self._operation.poll else set()
        return polled | {
            step.table
            for step in self.steps
            if isinstance(step, _STATEMENTS)
            and (
                not isinstance(step, Insert)
                or step.on_conflict == "update"
                or any(isinstance(getattr(v, "value", None), int) for v in get_expressions(step))
            )
        }

    @functools.cached_property
    def tested_tables(self) -> set[str]:
        """The tables whose rows can decide what it does, other than by an insert's conflict."""
        polled = {self._operation.poll.table} if self._operation.poll else set()
        return polled | {
            step.table
            for step in self.steps
            if isinstance(step, _STATEMENTS)
            and (getattr(step, "where", None) or (step.binding and not isinstance(step, Insert)))
        }

    @functools.cached_property
    def waits(self) -> dict[str | None, set[tuple[str, bool]]]:
        return map_waits(self._operation.steps)

    @functools.cached_property
    def callee_values(self) -> set[tuple[str, str]]:
        """The callees and names of the returned values that a step other than a `return` uses."""
        steps = (step for step in self.steps if not isinstance(step, Return))
        return self._collect_callee_values(e for step in steps for e in get_expressions(step))

    @functools.cached_property
    def identifying_callee_values(self) -> set[tuple[str, str]]:
        """Those of `callee_values` that are more than a stored value or an external's argument."""
        expressions = list[Expression]()
        # A binding follows its `let`, so in reverse order each use comes first.
        for step in reversed(self.steps) if self.callee_values else ():
            if isinstance(step, Let):
                for name, value in reversed(step.bindings):
                    if Binding(name) in iter_nodes(expressions):
                        expressions.append(value)
            elif isinstance(step, Write | Call) and not is_send(step):
                expressions += filter(None, (*step.key, getattr(step, "where", None)))
            elif not isinstance(step, Return):
                expressions += get_expressions(step)
        return self._collect_callee_values(expressions)

    @functools.cached_property
    def work_targets(self) -> set[str]:
        """The topics, externals and operations to which it sends work."""
        return {
            step.topic if isinstance(step, Publish) else step.target
            for step in self.steps
            if isinstance(step, Publish | Call) and not step.bookkeeping
        }

    def _collect_callee_values(self, expressions: Iterable[Expression]) -> set[tuple[str, str]]:
        calls = [
            s for steps in self.sends.values() for s in steps if isinstance(s, Call) and s.binding
        ]
        return {
            (call.target, node.member)
            for node in iter_nodes(expressions if calls else ())
            if isinstance(node, BindingMember) and node.member != "outcome"
            for call in calls
            if call.binding == node.binding
        }

    @functools.cached_property
    def null_tested_fields(self) -> set[str]:
        return collect_null_tested_fields(self._operation)

    @functools.cached_property
    def null_tested_columns(self) -> set[Column]:
        return collect_null_tested_columns([self._operation])

    @functools.cached_property
    def field_uses(self) -> FieldUses:
        computed, columns = set[str](), set[str]()
        tested: dict[str, set[Scalar]] = {}
        whole_tables = {self._operation.poll.table} if self._operation.poll else set()
        pending: list[Expression] = []
        for step in self.steps:
            expressions = get_expressions(step)
            if is_send(step):
                expressions = tuple(e for e in expressions if not isinstance(e, InputField))
            elif isinstance(step, Insert | Update):
                columns.update(getattr(step, "values", ()), step.assignments or ())
            elif isinstance(step, Read | PrefixRead) and step.lagging:
                whole_tables.add(step.table)
            pending += expressions
        for node in pending:
            if isinstance(node, InputField):
                computed.add(node.name)
            elif isinstance(node, Binary):
                left, right = node.left, node.right
                field, other = (left, right) if isinstance(left, InputField) else (right, left)
                if (
                    node.operator in ("==", "!=")
                    and type(field) is InputField
                    and type(other) is Constant
                ):
                    tested.setdefault(field.name, set()).add(other.value)
                else:
                    pending += (left, right)
            elif isinstance(node, Unary):
                pending.append(node.operand)
            elif isinstance(node, RowColumn | BindingMember):
                columns.add(node.name if isinstance(node, RowColumn) else node.member)
        return FieldUses(frozenset(computed), tested, frozenset(columns), frozenset(whole_tables))


_STATEMENTS = (Read, PrefixRead, Insert, Update, Delete)
_FOOTPRINTS = WeakValueDictionary[bytes, Footprint]()


def compute_footprint(operation: Operation) -> Footprint:
    """Operations that differ only in their types or requirements share one, while it is in use."""
    key = compute_digest((operation.name, operation.topic, operation.poll, operation.steps))
    return _FOOTPRINTS.get(key) or _FOOTPRINTS.setdefault(key, Footprint(operation, key))


def intern_steps(operation: Operation, footprint: Footprint) -> Operation:
    """Return `operation` with the step objects of `footprint`, which equal operations share.

    Analyses compare the steps of the two by identity.
    """
    steps = footprint._operation.steps
    return operation if steps is operation.steps else replace(operation, steps=steps)


def is_send(step: Step) -> TypeGuard[Publish | Call]:
    return isinstance(step, Publish) or (isinstance(step, Call) and step.calls_operation)


def get_key(step: Step) -> tuple[Expression, ...]:
    """Return the key or the prefix of `step`, which is empty if it has neither."""
    return step.prefix if isinstance(step, PrefixRead) else getattr(step, "key", ())


def create_row_pattern(statement: TableStatement | PrefixRead) -> RowPattern:
    key = tuple(part.value if isinstance(part, Constant) else None for part in get_key(statement))
    return RowPattern(statement.table, key)


def iter_assignments(write: Write, table: Table) -> Iterator[tuple[str, Expression]]:
    """Yield each column, key columns included, to which `write` can assign, with the value."""
    if isinstance(write, Insert):
        yield from zip(table.key, write.key, strict=True)
        yield from write.values.items()
    if isinstance(write, Insert | Update):
        yield from (write.assignments or {}).items()


def collect_input_fields(expressions: Iterable[Expression]) -> frozenset[str]:
    return frozenset(
        part.name
        for expression in expressions
        for part in iter_subexpressions(expression)
        if isinstance(part, InputField)
    )


def is_input_function(expression: Expression) -> bool:
    """Tell whether `expression` reads nothing but input fields and literals."""
    parts = iter_subexpressions(expression)
    return all(isinstance(part, Constant | InputField | Unary | Binary) for part in parts)


def get_input_channel(operation: Operation) -> Channel:
    if operation.topic is None:
        return Channel(operation.name, is_topic=False)
    return Channel(operation.topic, is_topic=True)


def get_output_channel(step: Publish | Call) -> Channel:
    if isinstance(step, Publish):
        return Channel(step.topic, is_topic=True)
    return Channel(step.target, is_topic=False)


def list_return_statuses(operation: Operation, is_rejected: bool = False) -> tuple[str, ...]:
    """Return the sorted statuses of the rejections, or else of all other ways to return."""
    returns = (step for step in iter_steps(operation.steps) if isinstance(step, Return))
    statuses = {step.status for step in returns if step.rejected == is_rejected}
    if not is_rejected and (can_reach_end(operation.steps) or not statuses):
        statuses.add("ok")
    return tuple(sorted(statuses))


def can_reach_end(steps: tuple[Step, ...]) -> bool:
    return all(map(_can_continue_after, steps))


def _can_continue_after(step: Step) -> bool:
    match step:
        case Return() | Fail():
            return False
        case If():
            return can_reach_end(step.then_steps) or can_reach_end(step.else_steps)
        case Transaction():
            has_error_path = step.on_error is not None and can_reach_end(step.on_error)
            return has_error_path or can_reach_end(step.steps)
        case Lock():
            has_busy_path = step.on_busy is not None and can_reach_end(step.on_busy)
            return has_busy_path or can_reach_end(step.steps)
    return True
