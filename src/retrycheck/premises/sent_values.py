"""The values that a service can send and return, by abstract interpretation of its steps.

The result is a superset: it follows conditions on single values, and joins all that any write can
store in a column.
"""

import functools
import itertools
from collections.abc import Hashable, Iterable, Sequence
from typing import NamedTuple, assert_never

from retrycheck.analysis.footprints import (
    Channel,
    Column,
    get_input_channel,
    get_key,
    get_output_channel,
    iter_assignments,
)
from retrycheck.analysis.key_patterns import has_call_result
from retrycheck.analysis.nullability import (
    admit_asserted_nulls,
)
from retrycheck.analysis.value_sets import (
    ANY_VALUE,
    NO_VALUE,
    NULL_VALUE,
    ResultField,
    ValueSet,
    add_sets,
    create_literal_set,
    create_type_set,
    negate_set,
    restrict_set,
)
from retrycheck.model.declarations import FieldType, Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Expression,
    Fresh,
    InputField,
    RowColumn,
    Unary,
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
    Transaction,
    Update,
    iter_steps,
)
from retrycheck.premises.contexts import ServiceContext
from retrycheck.relations.profiles import ServiceProfile

# The range of a column that still grows after this many rounds becomes unbounded.
_EXACT_ROUND_COUNT = 2
_NEGATIONS = {"==": "!=", "!=": "==", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
_REVERSALS = {"==": "==", "!=": "!=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

# What is known on the paths to a step, by expression or `_Row`; `None` if there is no path. The
# entry of `Exists` or `_Row` can be null if the row or the call's result can be absent.
Known = dict[Hashable, ValueSet] | None


class SentField(NamedTuple):
    operation: str
    channel: Channel
    field: str


class ServiceValues(NamedTuple):
    """A step that no path reaches has no entry.

    `key_results` holds, by operation, the values of callees that can become part of a key.
    """

    sent: dict[SentField, ValueSet]
    returned: dict[ResultField, ValueSet]
    key_results: dict[str, set[ResultField]]


class _Row(NamedTuple):
    """With `is_inserted`, the attempt itself has added the row, so each snapshot shows it."""

    table: str
    key: tuple[Expression, ...]
    is_inserted: bool = False


def _is_plain_read(step: Step) -> bool:
    return isinstance(step, PrefixRead) or (isinstance(step, Read) and not step.for_update)


def get_plain_values(
    profile: ServiceProfile, name: str, values: Iterable[Expression]
) -> ValueSet | None:
    """Return a superset of `values` if the types show it alone, which is enough for most sends."""
    operation, united = profile.service.operations[name], NO_VALUE
    for value in values:
        if isinstance(value, InputField) and operation.poll is None:
            nullable_fields = profile.collect_nullable_fields(name)
            united = united.join(_get_input_values(operation, value.name, nullable_fields))
        elif isinstance(value, Constant):
            united = united.join(create_literal_set((value.value,)))
        elif isinstance(value, Fresh | Binary):
            united = united.join(ANY_VALUE)
        else:
            return None
    return united


def _get_input_values(operation: Operation, field: str, nullable_fields: set[str]) -> ValueSet:
    values = create_type_set(operation.input.fields[field])
    values = values._replace(fields=frozenset(((get_input_channel(operation), field),)))
    return values.join(NULL_VALUE) if field in nullable_fields else values


def list_influencing_operations(profile: ServiceProfile, name: str) -> tuple[str, ...]:
    """Return `name`, and the writers of each table from which one of these can take a value."""
    names = [name]
    for member in names:
        for table in profile.footprints[member].valued_tables:
            names += {writer for writer, _ in profile.table_writers.get(table, ())}.difference(
                names
            )
    return tuple(sorted(names))


def compute_sent_values(
    profile: ServiceProfile, context: ServiceContext, names: Sequence[str]
) -> ServiceValues:
    """`names` is a result of `list_influencing_operations`."""
    analysis = ServiceAnalysis(profile, context, names)
    follow_operations(analysis, names, OperationAnalysis)
    return analysis.values


def follow_operations(
    analysis: "ServiceAnalysis", names: Sequence[str], analysis_type: "type[OperationAnalysis]"
) -> None:
    """Follow the operations `names` until no column of `analysis` gains a value."""
    operations = analysis.profile.service.operations
    read_columns: dict[str, set[Column]] = {}
    pending = list(names)
    for round_index in itertools.count(1):
        previous = dict(analysis.columns)
        for name in pending:
            analysis.read_columns = read_columns[name] = set()
            analysis_type(analysis, operations[name]).follow_operation()
        changed = {
            column for column, values in analysis.columns.items() if values != previous[column]
        }
        pending = [name for name, columns in read_columns.items() if columns & changed]
        if not pending:
            break
        for column in changed if round_index >= _EXACT_ROUND_COUNT else ():
            analysis.columns[column] = previous[column].widen(analysis.columns[column])


class ServiceAnalysis:
    def __init__(
        self, profile: ServiceProfile, context: ServiceContext, names: Sequence[str]
    ) -> None:
        self.profile = profile
        self.context = context
        self.tables = profile.service.tables
        self.values = ServiceValues({}, {}, {name: set() for name in names})
        self.read_columns: set[Column] = set()
        footprints = [profile.footprints[name] for name in names]
        steps = [step for footprint in footprints for step in footprint.steps]
        self.shrinking_tables = {step.table for step in steps if isinstance(step, Delete)}
        self.shrinking_tables.update(n for n, t in self.tables.items() if t.retention is not None)
        null_tested = profile.null_tested_columns
        self.columns = {
            Column(name, column): self._get_initial_values(Column(name, column), null_tested)
            for name in set[str]().union(*(footprint.accessed_tables for footprint in footprints))
            for column in (*self.tables[name].key, *self.tables[name].columns)
        }

    def _get_initial_values(self, column: Column, null_tested: set[Column]) -> ValueSet:
        table = admit_asserted_nulls(self.tables[column.table])
        if table.initial == "absent":
            return NO_VALUE
        if column.name in table.initial_values:
            return create_literal_set(table.initial_values[column.name])
        values = create_type_set(table.columns.get(column.name, FieldType("string")))
        return values.join(NULL_VALUE) if column in null_tested else values

    def read_column(self, table: str, name: str) -> ValueSet:
        self.read_columns.add(Column(table, name))
        return self.columns[Column(table, name)]


class OperationAnalysis:
    def __init__(self, service: ServiceAnalysis, operation: Operation) -> None:
        self._service = service
        self._operation = operation
        self._definitions: dict[str, list[Step]] = {}
        self._steps = service.profile.footprints[operation.name].steps
        for step in self._steps:
            if (binding := getattr(step, "binding", None)) is not None:
                self._definitions.setdefault(binding, []).append(step)
            for name, _ in step.bindings if isinstance(step, Let) else ():
                self._definitions.setdefault(name, []).append(step)
        self._table = ""
        self._exits: list[Known] = []

    @functools.cached_property
    def _nullable_fields(self) -> set[str]:
        return self._service.profile.collect_nullable_fields(self._operation.name)

    def follow_operation(self) -> None:
        """The input of a poller is a row that meets its `where`."""
        known: Known = {}
        if (poll := self._operation.poll) and poll.where:
            self._table = poll.table
            known = self._assume(poll.where, True, known)
        if known is not None:
            known = {InputField(k.name): v for k, v in known.items() if isinstance(k, RowColumn)}
        self.follow_steps(self._operation.steps, known)

    def follow_steps(self, steps: Iterable[Step], known: Known) -> Known:
        for step in steps:
            if known is not None:
                known = self._follow_step(step, known)
        return known

    def _follow_step(self, step: Step, before: dict[Hashable, ValueSet]) -> Known:
        known, exit_count = dict(before), len(self._exits)
        for part in get_key(step):
            self._service.values.key_results[self._operation.name] |= self._evaluate(
                part, known
            ).results
        match step:
            case Return() | Fail():
                if isinstance(step, Return):
                    self._record_return(step, known)
                self._exits.append(known)
                return None
            case Let():
                for name, value in step.bindings:
                    known[Binding(name)] = self._evaluate(value, known)
                return known
            case If():
                return self._join(
                    self.follow_steps(step.then_steps, self._assume(step.condition, True, known)),
                    self.follow_steps(step.else_steps, self._assume(step.condition, False, known)),
                )
            case Lock():
                busy = None if step.on_busy is None else self.follow_steps(step.on_busy, known)
                return self._join(self.follow_steps(step.steps, known), busy)
            case Transaction():
                after, handler = self.follow_steps(step.steps, known), step.on_error
            case Call() | Lookup():
                return self._follow_call(step, known)
            case Publish():
                self._record_send(step, known)
                after, handler = known, step.on_error
            case Read() | PrefixRead() | Insert() | Update() | Delete():
                self._follow_statement(step, known)
                after, handler = known, step.on_error
            case _:
                assert_never(step)
        if handler is None:
            return after
        # An error can strike after any statement, so the handler sees what any end has bound.
        ends: list[Known] = [before, after, *self._exits[exit_count:]]
        return self._join(after, self.follow_steps(handler, functools.reduce(self._join, ends)))

    def _follow_call(self, step: Call | Lookup, known: dict[Hashable, ValueSet]) -> Known:
        if isinstance(step, Call) and step.calls_operation:
            self._record_send(step, known)
        timed_out = dict(known)
        if step.binding is not None:
            outcome = BindingMember(step.binding, "outcome")
            known[outcome] = create_literal_set(self._list_replies(step))
            timed_out[outcome] = create_literal_set(("timeout",))
            known[Exists(step.binding)] = timed_out[Exists(step.binding)] = ANY_VALUE
            if isinstance(step, Lookup):
                known[Exists(step.binding)] = ANY_VALUE.join(NULL_VALUE)
        if step.on_timeout is None:
            return known
        return self._join(known, self.follow_steps(step.on_timeout, timed_out))

    def _list_replies(self, step: Call | Lookup) -> tuple[str, ...]:
        """Return the outcomes of `step` if it does not time out."""
        context = self._service.context
        target = context.callees.get(step.target) or context.externals[step.target]
        return target.outcomes + self._list_empty_outcomes(step)

    def _list_empty_outcomes(self, step: Call | Lookup) -> tuple[str, ...]:
        """Return the replies with which the other values of the result are null."""
        if isinstance(step, Call) and step.calls_operation:
            return self._service.context.callees[step.target].rejections
        external = self._service.context.externals[step.target]
        duplicates = () if external.on_duplicate is None else (external.on_duplicate,)
        return (*external.transient_outcomes, *duplicates)

    def _follow_statement(
        self, step: Read | PrefixRead | Insert | Update | Delete, known: dict[Hashable, ValueSet]
    ) -> None:
        table, self._table = self._service.tables[step.table], step.table
        if isinstance(step, Insert | Update):
            matching = known if step.where is None else self._assume(step.where, True, known)
            assigned = [(n, v, matching) for n, v in (step.assignments or {}).items()]
            if isinstance(step, Insert):
                inserted = dict.fromkeys(table.columns, Constant(None)) | step.values
                assigned += [(n, v, known) for n, v in inserted.items()]
                assigned += [(n, v, known) for n, v in zip(table.key, step.key, strict=True)]
                known[_Row(step.table, step.key)] = ANY_VALUE
                if step.on_conflict == "fail":
                    known[_Row(step.table, step.key, is_inserted=True)] = ANY_VALUE
            for name, value, state in assigned:
                if state is not None:
                    self._store_value(Column(step.table, name), value, state)
        if step.binding is None:
            return
        if isinstance(step, PrefixRead):
            known[Exists(step.binding)] = ANY_VALUE
        elif isinstance(step, Read):
            is_present = self._is_row_present(step, known)
            known[Exists(step.binding)] = ANY_VALUE if is_present else ANY_VALUE.join(NULL_VALUE)
            for name, part in zip(table.key, step.key, strict=True):
                key_values = self._evaluate(part, known)._replace(can_be_null=False)
                known[BindingMember(step.binding, name)] = key_values
        else:
            known[Binding(step.binding)] = ANY_VALUE

    def _store_value(
        self, column: Column, value: Expression, known: dict[Hashable, ValueSet]
    ) -> None:
        values = self._evaluate(value, known)
        if column in values.operands:
            counter_tables = values.counter_tables | {column.table}
            values = values._replace(is_increasing=True, counter_tables=counter_tables)
        columns = self._service.columns
        columns[column] = columns[column].join(values._replace(operands=frozenset()))

    def _is_row_present(self, read: Read, known: dict[Hashable, ValueSet]) -> bool:
        service = self._service
        if read.lagging or read.table in service.shrinking_tables:
            return False
        if any(self._evaluate(part, known).can_be_null for part in read.key):
            return False
        row = _Row(read.table, read.key, is_inserted=self._reads_mysql_snapshot(read))
        if not known.get(row, NULL_VALUE).can_be_null:
            return True
        key = service.profile.keys.describe_key(self._operation, read.key)
        is_new = has_call_result(key) or any(o.kind == "fresh" for part in key for o in part)
        return service.tables[read.table].initial == "present" and not is_new

    def _reads_mysql_snapshot(self, read: Read) -> bool:
        """Tell whether `read` sees a snapshot that is older than a write of its table.

        That write can meet a row which the snapshot lacks, and leave it unchanged.
        """
        for transaction in (step for step in self._steps if isinstance(step, Transaction)):
            steps = list(iter_steps(transaction.steps))
            if transaction.isolation == "mysql_repeatable_read" and read in steps:
                earlier = (step for step in steps if step.index < read.index)
                return _is_plain_read(read) and any(
                    isinstance(step, Insert | Update) and step.table == read.table
                    for step in itertools.dropwhile(lambda s: not _is_plain_read(s), earlier)
                )
        return False

    def _record_send(self, step: Publish | Call, known: dict[Hashable, ValueSet]) -> None:
        for field, value in step.values.items():
            values = self._evaluate(value, known)
            if isinstance(value, Constant) and self._starts_counter(value):
                values = values._replace(is_increasing=True)
            elif not values.is_increasing:
                values = values._replace(has_other_source=True)
            key = SentField(self._operation.name, get_output_channel(step), field)
            # A later round sees larger columns, and replaces the entries of this step.
            self._sent[key] = self._sent.get(key, NO_VALUE).join(values)
            self._service.values.sent[key] = self._sent[key]

    def _record_return(self, step: Return, known: dict[Hashable, ValueSet]) -> None:
        returned = self._service.values.returned
        for name, value in step.values.items():
            key = ResultField(self._operation.name, step.status, name)
            returned[key] = returned.get(key, NO_VALUE).join(self._evaluate(value, known))

    @functools.cached_property
    def _sent(self) -> dict[SentField, ValueSet]:
        return {}

    def _starts_counter(self, value: Constant) -> bool:
        return type(value.value) is int and any(
            stored == value and self._service.read_column(step.table, name).is_increasing
            for step in self._steps
            if isinstance(step, Insert)
            for name, stored in iter_assignments(step, self._service.tables[step.table])
        )

    def _evaluate(self, expression: Expression, known: dict[Hashable, ValueSet]) -> ValueSet:
        values = self._look_up(expression, known)
        if isinstance(expression, BindingMember) and self._can_lack_member(expression, known):
            return values.join(NULL_VALUE)
        return ANY_VALUE if isinstance(expression, Exists) else values

    def _can_lack_member(self, member: BindingMember, known: dict[Hashable, ValueSet]) -> bool:
        if self._look_up(Exists(member.binding), known).can_be_null:
            return True
        if member.member == "outcome" or member in known:
            return False
        outcomes = known.get(BindingMember(member.binding, "outcome"), ANY_VALUE).literals
        return any(
            outcomes is None
            or not outcomes.isdisjoint(("timeout", *self._list_empty_outcomes(step)))
            for step in self._definitions[member.binding]
            if isinstance(step, Call | Lookup)
        )

    def _look_up(self, expression: Expression, known: dict[Hashable, ValueSet]) -> ValueSet:
        """Return the values of `expression`, given that the row or result that it names exists."""
        if not isinstance(expression, Constant) and expression in known:
            return known[expression]
        match expression:
            case Constant(value):
                return create_literal_set((value,))
            case InputField(name):
                return self._get_field_values(name)
            case RowColumn(name):
                return self._get_column_values(self._table, name)
            case BindingMember(binding):
                values = NO_VALUE
                for step in self._definitions[binding]:
                    values = values.join(self._get_member_values(step, expression, known))
                return values
            case Binding() | Exists():
                return NULL_VALUE
            case Unary("-", operand):
                return negate_set(self._evaluate(operand, known))
            case Binary("+" | "-" as operator, left, right):
                addend = self._evaluate(right, known)
                addend = addend if operator == "+" else negate_set(addend)
                return add_sets(self._evaluate(left, known), addend)
            case Fresh() | Expired() | Unary() | Binary():
                return ANY_VALUE
            case _:
                assert_never(expression)

    def _get_member_values(
        self, step: Step, member: BindingMember, known: dict[Hashable, ValueSet]
    ) -> ValueSet:
        if isinstance(step, Read):
            # Another definition of the binding can read a table with other columns.
            has_column = Column(step.table, member.member) in self._service.columns
            return self._get_column_values(step.table, member.member) if has_column else NO_VALUE
        if isinstance(step, Call | Lookup) and member.member == "outcome":
            timeouts = () if step.on_timeout is None else ("timeout",)
            return create_literal_set((*self._list_replies(step), *timeouts))
        if not isinstance(step, Call) or not step.calls_operation:
            return ANY_VALUE
        statuses = known.get(BindingMember(member.binding, "outcome"), ANY_VALUE).literals
        results = frozenset(
            ResultField(step.target, status, member.member)
            for status in self._service.context.callees[step.target].outcomes
            if statuses is None or status in statuses
        )
        return ValueSet(results=results)

    def _get_column_values(self, table: str, name: str) -> ValueSet:
        values = self._service.read_column(table, name)
        return values._replace(column=Column(table, name))

    def _get_field_values(self, name: str) -> ValueSet:
        operation = self._operation
        if operation.poll is not None:
            return self._get_column_values(operation.poll.table, name)
        return _get_input_values(operation, name, self._nullable_fields)

    def _assume(self, condition: Expression, is_true: bool, known: Known) -> Known:
        """Return what is known where `condition` is true, or else where it is not."""
        if known is None:
            return None
        match condition:
            case Unary("not", operand):
                return self._assume(operand, not is_true, known)
            case Binary("and" | "or" as operator, left, right):
                if is_true == (operator == "or"):
                    return self._split_knowledge(condition, known)[is_true]
                return self._assume(right, is_true, self._assume(left, is_true, known))
            case Binary(operator, left, right) if operator in _NEGATIONS:
                values = self._evaluate(left, known), self._evaluate(right, known)
                is_order = operator not in ("==", "!=")
                # An order comparison with null is false, and says nothing about the other side.
                if is_order and not is_true and any(value.can_be_null for value in values):
                    return known
                holding = operator if is_true else _NEGATIONS[operator]
                known = self._restrict(left, restrict_set(values[0], holding, values[1]), known)
                restricted = restrict_set(values[1], _REVERSALS[holding], values[0])
                return self._restrict(right, restricted, known)
            case Exists() if is_true:
                return known | {condition: ANY_VALUE}
            case Binding(name) if is_true:
                steps = self._definitions.get(name, ())
                if len(steps) == 1 and isinstance(steps[0], Update):
                    return known | {_Row(steps[0].table, steps[0].key): ANY_VALUE}
        if is_true and isinstance(condition, BindingMember | InputField):
            values_ = self._evaluate(condition, known)._replace(can_be_null=False)
            return self._restrict(condition, values_, known)
        return known

    def _split_knowledge(self, condition: Expression, known: Known) -> dict[bool, Known]:
        """Return `_assume` for both values, with one visit of each operand."""
        match condition:
            case Unary("not", operand):
                return {not k: v for k, v in self._split_knowledge(operand, known).items()}
            case Binary("and" | "or" as operator, left, right):
                decides, first = operator == "or", self._split_knowledge(left, known)
                second = self._split_knowledge(right, first[not decides])
                return second | {decides: self._join(first[decides], second[decides])}
        return {is_true: self._assume(condition, is_true, known) for is_true in (False, True)}

    def _restrict(self, expression: Expression, values: ValueSet, known: Known) -> Known:
        if known is None:
            return None
        if isinstance(expression, BindingMember) and not values.can_be_null:
            return known | {expression: values, Exists(expression.binding): ANY_VALUE}
        if isinstance(expression, InputField | Binding | RowColumn | BindingMember):
            return known | {expression: values}
        return known

    def _join(self, first: Known, second: Known) -> Known:
        if first is None or second is None:
            return second if first is None else first
        joined: dict[Hashable, ValueSet] = {}
        for key in first.keys() | second.keys():
            if key in first and key in second:
                joined[key] = first[key].join(second[key])
            elif isinstance(key, Binding | Exists | _Row):
                joined[key] = first.get(key, NULL_VALUE).join(second.get(key, NULL_VALUE))
        return joined
