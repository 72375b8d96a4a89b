"""Finds the steps that can fail on a `null`, and the fields and columns that can get one."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from retrycheck.analysis.footprints import (
    Channel,
    can_reach_end,
    get_input_channel,
    get_output_channel,
    is_send,
)
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
    Unary,
    iter_nodes,
)
from retrycheck.model.steps import (
    If,
    Insert,
    Let,
    PrefixRead,
    Read,
    Step,
    Transaction,
    Update,
    get_blocks,
    get_expressions,
)
from retrycheck.relations.profiles import ServiceProfile

# A channel and a field, or a service, a table and a column.
NullLocation = tuple[Channel, str] | tuple[str, str, str]
# The `let` names that are not `null`, and the bindings of the reads that have found a row.
_Known = frozenset[Expression]


def is_arithmetic(node: Expression) -> bool:
    return isinstance(node, Unary | Binary) and node.operator in ("+", "-")


class NullResult(NamedTuple):
    """`failing_steps` can compute with `null`, or insert under it. `outputs` can get `null`.

    That holds for any set of locations that has `present` and lacks `absent`.
    """

    failing_steps: set[int]
    outputs: set[NullLocation]
    present: set[NullLocation]
    absent: set[NullLocation]

    def is_valid_for(self, locations: set[NullLocation]) -> bool:
        return self.present <= locations and self.absent.isdisjoint(locations)


def analyze_nulls(profile: ServiceProfile, name: str, locations: set[NullLocation]) -> NullResult:
    """`locations` can hold `null`. The caller must repeat this once it has added the outputs."""
    return _NullAnalysis(profile, name, locations).result


class _NullAnalysis:
    def __init__(self, profile: ServiceProfile, name: str, locations: set[NullLocation]) -> None:
        self._profile, self._locations = profile, locations
        self._operation = profile.service.operations[name]
        self._steps = profile.footprints[name].steps
        self.result = NullResult(set(), set(), set(), set())
        self._visit_block(self._operation.steps, frozenset())

    def _has_location(self, location: NullLocation) -> bool:
        is_present = location in self._locations
        (self.result.present if is_present else self.result.absent).add(location)
        return is_present

    def _visit_block(self, steps: tuple[Step, ...], known: _Known) -> _Known:
        for step in steps:
            known = self._visit_step(step, known)
        return known

    def _visit_step(self, step: Step, known: _Known) -> _Known:
        table = getattr(step, "table", "")
        if isinstance(step, Let):
            for name, value in step.bindings:
                self._note_failure(step, _iter_operands([value]), known)
                is_null = self._can_be_null(value, table, known)
                known = known - {Binding(name)} if is_null else known | {Binding(name)}
            return known
        self._note_failure(step, _iter_operands(get_expressions(step)), known)
        self._note_failure(step, step.key if isinstance(step, Insert) else (), known)
        self.result.outputs.update(
            location
            for location, value in self._iter_outputs(step)
            if self._can_be_null(value, table, known)
        )
        if isinstance(step, If):
            ends = [
                (block, self._visit_block(block, known | _list_found_rows(step.condition, is_true)))
                for block, is_true in ((step.then_steps, True), (step.else_steps, False))
            ]
            continuing = [end for block, end in ends if can_reach_end(block)]
            return frozenset.intersection(*continuing) if continuing else known
        results = [self._visit_block(block, known) for block in get_blocks(step)]
        if isinstance(step, Transaction) and step.on_error is None:
            return results[0]
        if isinstance(step, Read | PrefixRead) and not results and self._finds_row(step):
            return known | {Exists(step.binding or "")}
        return known.intersection(*results)

    def _note_failure(self, step: Step, operands: Iterable[Expression], known: _Known) -> None:
        if any(self._can_be_null(item, getattr(step, "table", ""), known) for item in operands):
            self.result.failing_steps.add(step.index)

    def _iter_outputs(self, step: Step) -> Iterator[tuple[NullLocation, Expression]]:
        service = self._profile.service
        if is_send(step):
            yield from (((get_output_channel(step), n), v) for n, v in step.values.items())
        elif isinstance(step, Insert | Update):
            values = [*(step.assignments or {}).items()]
            if isinstance(step, Insert):
                columns = service.tables[step.table].columns
                values += ((name, step.values.get(name, Constant(None))) for name in columns)
            yield from (((service.name, step.table, name), value) for name, value in values)

    def _finds_row(self, read: Read | PrefixRead) -> bool:
        if isinstance(read, PrefixRead):
            return True
        table, footprints = self._profile.service.tables[read.table], self._profile.footprints
        return (
            table.initial == "present"
            and table.retention is None
            and not any(read.table in item.deleted_tables for item in footprints.values())
            and all(isinstance(part, Constant | InputField) for part in read.key)
            and not any(self._can_be_null(part, "", frozenset()) for part in read.key)
        )

    def _can_be_null(self, value: Expression, table: str, known: _Known) -> bool:
        match value:
            case Constant(literal):
                return literal is None
            case InputField(name) if self._operation.poll is not None:
                return self._is_nullable_column(self._operation.poll.table, name)
            case InputField(name):
                is_sent = self._has_location((get_input_channel(self._operation), name))
                return is_sent or name in self._profile.collect_nullable_fields(
                    self._operation.name
                )
            case RowColumn(name):
                return self._is_nullable_column(table, name)
            case Binding():
                return value not in known
            case BindingMember(binding, name):
                reads = (s for s in self._steps if getattr(s, "binding", None) == binding)
                return Exists(binding) not in known or not all(
                    isinstance(read, PrefixRead)
                    or (isinstance(read, Read) and not self._is_nullable_column(read.table, name))
                    for read in reads
                )
        return False

    def _is_nullable_column(self, table_name: str, name: str) -> bool:
        service = self._profile.service
        table = service.tables[table_name]
        if (type_ := table.columns.get(name)) is None:
            return False
        return (
            type_.optional
            or None in (*type_.literals, *table.initial_values.get(name, ()))
            or (table_name, name) in self._profile.null_tested_columns
            or self._has_location((service.name, table_name, name))
        )


def _iter_operands(expressions: Iterable[Expression]) -> Iterator[Expression]:
    """Yield the operands of each sum, difference and negation."""
    for node in filter(is_arithmetic, iter_nodes(expressions)):
        assert isinstance(node, Unary | Binary)
        yield from (node.left, node.right) if isinstance(node, Binary) else (node.operand,)


def _list_found_rows(condition: Expression, is_true: bool) -> _Known:
    match condition:
        case Exists() if is_true:
            return frozenset([condition])
        case Unary("not", operand):
            return _list_found_rows(operand, not is_true)
        case Binary("and" | "or" as operator, left, right):
            rows = _list_found_rows(left, is_true), _list_found_rows(right, is_true)
            return rows[0] | rows[1] if (operator == "and") == is_true else rows[0] & rows[1]
        case Binary(operator, BindingMember(binding), Constant(value)):
            is_equal = operator == ("==" if is_true else "!=")
            is_unequal = operator == ("!=" if is_true else "==")
            if is_unequal if value is None else is_equal or (is_true and not is_unequal):
                return frozenset([Exists(binding)])
    return frozenset()
