"""Follows the values of one input through callees, subscribers, polled rows and stored cells.

Two values are equal only if the steps show that. Each write that an attempt can reach is taken to
be applied, so a key that some branch replaces counts as replaced.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, NamedTuple, TypeVar

from retrycheck.analysis.cell_accesses import get_assignments
from retrycheck.analysis.continuations import collect_polled_columns
from retrycheck.analysis.data_flows import EXISTENCE, DataFlow, memoize_by_step
from retrycheck.analysis.footprints import get_output_channel, is_send
from retrycheck.analysis.reachability import (
    collect_reached_steps,
    collect_statuses,
    decide_condition,
)
from retrycheck.lints.repeated_jobs import list_subscribers
from retrycheck.lints.version_guards import is_column, list_guards
from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import (
    Binary,
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expression,
    InputField,
    RowColumn,
)
from retrycheck.model.steps import (
    Call,
    Delete,
    Insert,
    Publish,
    Read,
    Return,
    Step,
    Update,
    Write,
    get_step_target,
)
from retrycheck.relations.index import Relations
from retrycheck.relations.work_limit import spend_work
from retrycheck.schema.requirements import get_service_name
from retrycheck.schema.values import Scalar

_T = TypeVar("_T")
_Statement = Read | Write
_Handoff = Insert | Update | Publish | Call


class Row(NamedTuple):
    service: str
    table: str
    key: tuple[TracedValue, ...]


class StoredValue(NamedTuple):
    """What `column` of `row` holds before the first traced attempt."""

    row: Row
    column: str


class OpaqueValue(NamedTuple):
    """A value that `attempt` generates, or gets from outside the trace."""

    attempt: Attempt
    expression: Expression


class ComputedValue(NamedTuple):
    function: str
    operands: tuple[TracedValue, ...]


TracedValue = Constant | InputField | StoredValue | OpaqueValue | ComputedValue


class StepInstance(NamedTuple):
    attempt: Attempt
    step: Step

    def __hash__(self) -> int:
        return hash((self.attempt, self.step.index))

    def resolve_values(self, expressions: Iterable[Expression]) -> tuple[TracedValue, ...]:
        return tuple(
            [self.attempt.resolve_value(expression, self.step) for expression in expressions]
        )

    def map_values(self) -> dict[str, TracedValue]:
        return _map_values(self)

    def get_row(self) -> Row:
        assert isinstance(self.step, _Statement)
        service = self.attempt.profile.service.name
        return Row(service, self.step.table, self.resolve_values(self.step.key))

    def list_path(self) -> list[StepInstance]:
        """Return the sends that lead to this step, and then the step."""
        path = [self]
        while source := path[-1].attempt.source:
            path.append(source)
        return path[::-1]


def memoize_by_site(compute: Callable[[StepInstance], _T]) -> Callable[[StepInstance], _T]:
    """Keep each result as long as its attempt, which belongs to one query."""

    @functools.wraps(compute)
    def get_result(site: StepInstance) -> _T:
        memo, key = site.attempt.site_memo, (compute, site.step.index)
        if key not in memo:
            memo[key] = compute(site)
        result: _T = memo[key]
        return result

    return get_result


@memoize_by_site
def _map_values(site: StepInstance) -> dict[str, TracedValue]:
    values: dict[str, Expression] = getattr(site.step, "values", {})
    return dict(zip(values, site.resolve_values(values.values()), strict=True))


class Attempt:
    """An attempt of the operation `name`, whose input has `fields` and opaque values otherwise.

    `source` is the step that has sent that input. Without one, the attempt starts on the rows that
    the write `previous` has left, if that is given.
    """

    def __init__(
        self,
        relations: Relations,
        name: str,
        fields: Mapping[str, TracedValue] | None = None,
        source: StepInstance | None = None,
        previous: StepInstance | None = None,
    ) -> None:
        self.relations, self.name, self.source, self.previous = relations, name, source, previous
        self.profile = relations.profiles[get_service_name(name)]
        self.operation = self.profile.service.operations[name]
        self.flow = self.profile.get_data_flow(name)
        self._fields = fields
        origin = source or previous
        # The value of each cell that only its first write can set, shared by the whole trace.
        self._first_values: dict[StoredValue, TracedValue] = (
            origin.attempt._first_values if origin else {}
        )
        # A row can change while a message is queued, so it decides no condition of a subscriber.
        self._knows_rows: bool = previous is not None or (
            source is not None and isinstance(source.step, Call) and source.attempt._knows_rows
        )
        self._values: dict[tuple[Expression, int], TracedValue] = {}
        self.site_memo: dict[tuple[object, int], Any] = {}
        self._receivers: dict[int, list[Attempt]] = {}
        self._subscribers: dict[tuple[int, str], Attempt] = {}
        self._find_reached_steps()

    def _find_reached_steps(self) -> None:
        known: dict[Expression, Scalar] = {
            InputField(name): value.value
            for name, value in (self._fields or {}).items()
            if type(value) is Constant
        }
        self._reached = collect_reached_steps(self.flow, known)
        for step in self.flow.steps if self._knows_rows else ():
            if step.index in self._reached and (bound := self._evaluate_step(step, known)):
                known |= bound
                self._reached &= collect_reached_steps(self.flow, known)

    def _evaluate_step(
        self, step: Step, known: dict[Expression, Scalar]
    ) -> dict[Expression, Scalar]:
        """Return the literals that `step` binds. A write that misses counts as not reached."""
        binding = getattr(step, "binding", None) or ""
        if isinstance(step, Call) and binding:
            for callee in self.list_receivers(step):
                if len(statuses := collect_statuses(callee.flow, callee._reached)) == 1:
                    return {BindingMember(binding, "outcome"): statuses.pop()}
        if not isinstance(step, Read | Write) or getattr(step, "lagging", False):
            return {}
        row, names = (
            StepInstance(self, step).get_row(),
            (EXISTENCE, *self._list_tested_columns(step.table)),
        )
        literals = map_literals({name: self.get_cell(row, name, step) for name in names})
        exists = literals.pop(EXISTENCE, None)
        if isinstance(step, Read):
            members: dict[Expression, Scalar] = {
                BindingMember(binding, name): value for name, value in literals.items()
            }
            return members if exists is None else members | {Exists(binding): exists}
        columns = known | {RowColumn(name): value for name, value in literals.items()}
        misses = step.where and decide_condition(self.flow, step.where, columns) is False
        if isinstance(step, Insert) and step.on_conflict != "update":
            misses = bool(exists) and self.profile.service.tables[step.table].unique
            if misses and step.on_conflict == "fail" and step.on_error is None:
                self._reached -= {
                    each.index
                    for each in self.flow.steps
                    if self.flow.share_transaction(step, each)
                    or (each.index > step.index and self._is_implied(step, each))
                }
        if not misses and (exists is not False or isinstance(step, Insert)):
            return {}
        self._reached.discard(step.index)
        return {Binding(binding): False}

    def _list_tested_columns(self, table: str) -> list[str]:
        names = _collect_tested_names(self.flow, self.flow.steps[0])
        return [c for c in self.profile.service.tables[table].columns if c in names]

    def _is_implied(self, step: Step, later: Step) -> bool:
        return {*self.flow.list_conditions(step)} <= {*self.flow.list_conditions(later)}

    def can_reach(self, step: Step) -> bool:
        return step.index in self._reached

    def list_sites(self) -> list[StepInstance]:
        return [StepInstance(self, step) for step in self.flow.steps if step.index in self._reached]

    def get_field(self, name: str) -> TracedValue:
        if self._fields is None:
            return InputField(name)
        return self._fields.get(name) or OpaqueValue(self, InputField(name))

    def resolve_value(self, expression: Expression, step: Step) -> TracedValue:
        if type(expression) is Constant:
            return expression
        if type(expression) is InputField:
            return self.get_field(expression.name)
        if (key := (expression, step.index)) not in self._values:
            self._values[key] = OpaqueValue(self, expression)  # For a `let` that uses itself.
            self._values[key] = self._compute_value(self.flow.resolve_binding(expression), step)
        return self._values[key]

    def _compute_value(self, expression: Expression, step: Step) -> TracedValue:
        match expression:
            case Constant():
                return expression
            case InputField(name):
                return self.get_field(name)
            case RowColumn(column):
                return self.get_cell(StepInstance(self, step).get_row(), column, step)
            case Binary(operator, left, right):
                return ComputedValue(
                    operator, StepInstance(self, step).resolve_values((left, right))
                )
            case BindingMember(binding, member):
                definition = self.flow.find_first_definition(binding)
                if isinstance(definition, Read):
                    return self.get_cell(
                        StepInstance(self, definition).get_row(), member, definition
                    )
                if isinstance(definition, Call) and (value := self._get_result(definition, member)):
                    return value
        return OpaqueValue(self, expression)

    def _get_result(self, call: Call, member: str) -> TracedValue | None:
        if call.key and self.relations.externals[call.target].idempotency == "by_key":
            key = StepInstance(self, call).resolve_values(call.key)
            return ComputedValue(f"{call.target}.{member}", key)
        # Each path of calls has its own attempts, so long paths can be exponentially many.
        spend_work(len(StepInstance(self, call).list_path()) ** 2)
        values = {
            callee.resolve_value(step.values[member], step)
            for callee in self.list_receivers(call)
            for _, step in callee.list_sites()
            if isinstance(step, Return) and member in step.values
        }
        return values.pop() if len(values) == 1 else None

    def map_row(self, row: Row, step: Step, is_after: bool = False) -> dict[str, TracedValue]:
        table = self.relations.profiles[row.service].service.tables[row.table]
        columns = (EXISTENCE, *table.key, *table.columns)
        return {column: self.get_cell(row, column, step, is_after) for column in columns}

    def get_cell(self, row: Row, column: str, step: Step, is_after: bool = False) -> TracedValue:
        """Return the value before `step`, or with `is_after` at the commit of `step`."""
        key = self.relations.profiles[row.service].service.tables[row.table].key
        if column in key:
            return row.key[key.index(column)]
        cell = StoredValue(row, column)
        for earlier in self._list_writing_steps(cell):
            is_applied = earlier.index < step.index or (
                is_after and (earlier is step or self.flow.share_transaction(earlier, step))
            )
            if is_applied and self.flow.can_both_run(earlier, step):  # noqa: SIM102
                if value := self._get_written_value(earlier, cell):
                    return value
        if (
            is_after
            and not column
            and isinstance(step, Update)
            and StepInstance(self, step).get_row() == row
        ):
            return Constant(True)
        if origin := self.source or self.previous:
            return origin.attempt.get_cell(row, column, origin.step, type(origin.step) is not Call)
        poll = self.operation.poll
        polled_key = tuple(map(InputField, key))
        is_polled = poll is not None and row == (self.profile.service.name, poll.table, polled_key)
        return InputField(column) if is_polled and column else cell

    def _list_writing_steps(self, cell: StoredValue) -> list[Step]:
        """Return the writes of the column of `cell` and the calls of operations, last first."""
        steps = _list_possible_writes(self.flow, cell.row.table, cell.column)
        return [step for step in steps if step.index in self._reached]

    def _get_written_value(self, step: Step, cell: StoredValue) -> TracedValue | None:
        if not isinstance(step, Write):
            values = (
                callee._get_written_value(each, cell)
                for callee in self.list_receivers(step)
                for each in callee._list_writing_steps(cell)
            )
            return next(filter(None, values), None)
        assigned = get_assignments(step).get(cell.column)
        expression = assigned or getattr(step, "values", {}).get(cell.column)
        if (cell.column and not expression) or StepInstance(self, step).get_row() != cell.row:
            return None
        if not expression:
            return Constant(not isinstance(step, Delete))
        value = self.resolve_value(expression, step)
        exists = None if assigned else self.get_cell(cell.row, EXISTENCE, step)
        if exists == Constant(True):
            return None
        null_tests = _list_null_tests(self.flow, step) if assigned else ()
        is_tested = any(is_column(test.left, cell.column) for test in null_tests)
        is_kept = is_tested if assigned else exists != Constant(False)
        if not is_kept or Constant in (type(value), type(self.get_cell(*cell, step))):
            return value
        return self._first_values.setdefault(cell, value)

    def list_receivers(self, step: Step) -> list[Attempt]:
        """Return an attempt of each callee, subscriber or poller to which `step` gives an input."""
        if step.index not in self._receivers:
            self._receivers[step.index] = list(self._iter_receivers(StepInstance(self, step)))
        return self._receivers[step.index]

    def list_subscribers(self, publish: Publish, names: Iterable[str]) -> list[Attempt]:
        """Return those of `list_receivers` that have `names`."""
        site, attempts = StepInstance(self, publish), []
        for name in _omit_visited(site, names):
            if (attempt := self._subscribers.get((publish.index, name))) is None:
                attempt = Attempt(self.relations, name, site.map_values(), site)
                self._subscribers[publish.index, name] = attempt
            attempts.append(attempt)
        return attempts

    def list_named_receivers(self, step: Step, names: Collection[str]) -> list[Attempt]:
        if isinstance(step, Publish):
            return self.list_subscribers(step, names)
        return [attempt for attempt in self.list_receivers(step) if attempt.name in names]

    def _iter_receivers(self, site: StepInstance) -> Iterator[Attempt]:
        if isinstance(step := site.step, Publish):
            yield from self.list_subscribers(step, list_subscribers(self.relations, step.topic))
            return
        if is_send(step):
            names, fields = [get_step_target(step)], site.map_values()
        elif names := self.list_pollers(step):
            fields = self.map_row(site.get_row(), step, is_after=True)
            names = [name for name in names if can_poll(self.relations, name, fields)]
        yield from (Attempt(self.relations, n, fields, site) for n in _omit_visited(site, names))

    @functools.cached_property
    def _pollers(self) -> list[tuple[str, Operation]]:
        return list(self.profile.pollers.items())

    def list_pollers(self, step: Step) -> list[str]:
        if not isinstance(step, Insert | Update):
            return []
        return [
            name
            for name, poller in self._pollers
            if poller.poll and poller.poll.table == step.table
            if name != self.name
            if isinstance(step, Insert) or collect_polled_columns(poller) & step.assignments.keys()
        ]


@memoize_by_step
def _collect_tested_names(flow: DataFlow, _: Step) -> set[str]:
    nodes = flow.iter_nodes(list_tests(flow))
    return {getattr(node, "member", None) or getattr(node, "name", "") for node in nodes}


@memoize_by_step
def _list_null_tests(flow: DataFlow, write: Step) -> list[Binary]:
    nodes = flow.iter_nodes(list_guards(flow, write))
    return [node for node in nodes if type(node) is Binary and node.right == Constant(None)]


def _list_possible_writes(flow: DataFlow, table: str, column: str) -> list[Step]:
    if (steps := flow.step_memo.get(key := (Attempt, table, column))) is None:
        steps = flow.step_memo[key] = [
            step
            for step in reversed(flow.steps)
            if (isinstance(step, Call) and step.calls_operation)
            or (
                isinstance(step, Write)
                and step.table == table
                and (not isinstance(step, Update) or column in step.assignments)
            )
        ]
    return steps


def _omit_visited(send: StepInstance, names: Iterable[str]) -> list[str]:
    """The first attempt can get an input again, as a receiver does from its own dispatcher."""
    visited = {site.attempt.name for site in send.list_path()[1:]} if names else ()
    return [name for name in names if name not in visited]


def list_tests(flow: DataFlow) -> list[Expression]:
    """Return each condition of an `if` and each `where`."""
    tests = (getattr(s, "condition", None) or getattr(s, "where", None) for s in flow.steps)
    return list(filter(None, tests))


def iter_traced_fields(values: Iterable[TracedValue | None]) -> Iterator[InputField]:
    """Yield the fields that `values` are, or from which arithmetic computes them."""
    for value in values:
        if isinstance(value, InputField):
            yield value
        elif isinstance(value, ComputedValue) and "." not in value.function:
            yield from iter_traced_fields(value.operands)


def map_literals(values: Mapping[str, object]) -> dict[str, Scalar]:
    return {name: value.value for name, value in values.items() if type(value) is Constant}


def can_poll(relations: Relations, name: str, row: Mapping[str, TracedValue]) -> bool:
    """Tell whether the columns `row` can match the `where` of the poller `name`."""
    profile = relations.profiles[get_service_name(name)]
    poll = profile.service.operations[name].poll
    known: dict[Expression, Scalar] = {RowColumn(n): v for n, v in map_literals(row).items()}
    where = (poll and poll.where) or Constant(True)
    exists = row[EXISTENCE] != Constant(False)
    return exists and decide_condition(profile.get_data_flow(name), where, known) is not False


def iter_reached_sites(
    starts: Iterable[StepInstance],
    is_followed: Callable[[StepInstance], bool] = lambda site: True,
    list_receivers: Callable[[StepInstance], list[Attempt]] = lambda s: s.attempt.list_receivers(
        s.step
    ),
    list_sites: Callable[[Attempt], list[StepInstance]] = Attempt.list_sites,
) -> Iterator[StepInstance]:
    """Yield `starts`, and the steps of the receivers of each step that `is_followed`.

    Of the messages of one topic that differ only in generated values, the first stands for all.
    """
    pending, messages = list(starts), set()
    for site in pending:
        yield site
        if not isinstance(step := site.step, _Handoff) or not is_followed(site):
            continue
        if type(step) is Call and not step.calls_operation:
            continue
        if is_send(step):
            values = site.map_values().values()
            fields = (
                value if isinstance(value, Constant | InputField) else None for value in values
            )
            message = (get_output_channel(step), *fields)
            if message in messages:
                continue
            messages.add(message)
        for receiver in list_receivers(site):
            pending += list_sites(receiver)


def iter_called_sites(attempt: Attempt) -> Iterator[StepInstance]:
    """Yield the steps of `attempt` and of its callees."""
    return iter_reached_sites(attempt.list_sites(), lambda site: isinstance(site.step, Call))
