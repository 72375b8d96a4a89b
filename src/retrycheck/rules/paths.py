"""Symbolic execution: enumerates the paths through an operation with their conditions.

A path forks at `if`, `on_busy`, `on_timeout` and transient outcomes. Whether a write matched stays
symbolic until a condition tests it. A crash or a failure can end any path after any prefix.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple, assert_never

from retrycheck.analysis.footprints import is_input_function
from retrycheck.analysis.nullability import collect_nullable_fields
from retrycheck.model.declarations import External, Operation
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
    TableStatement,
    Transaction,
    Update,
    get_blocks,
    ignores_rejection,
)
from retrycheck.rules.bindings import get_field_binding, resolve_reference
from retrycheck.rules.events import (
    Acquire,
    Begin,
    Commit,
    Ending,
    Paths,
    Point,
    Send,
    Statement,
)
from retrycheck.rules.terms import (
    EXISTS,
    NULL,
    TRUE,
    ZERO,
    Apply,
    Column,
    Const,
    Expiry,
    FreshValue,
    Input,
    Matched,
    Not,
    OptionalInput,
    PathTerm,
    PathTerms,
    PolledValue,
    Reply,
    Select,
    apply_operator,
    compute_size,
    create_const,
    decide_atom,
    negate_term,
    split_condition,
)
from retrycheck.schema.values import Value
from retrycheck.semantics.execution.flatten import convert_lookup
from retrycheck.semantics.properties.labels import TIMEOUT_OUTCOME


class PathLimits(NamedTuple):
    """The steps on all paths, the events on one, all changes and returns, and a term's size."""

    step_count: int
    trail_length: int
    outcome_count: int
    term_size: int


NARROW_LIMITS = PathLimits(500, 80, 200, 64)


class UnsupportedOperationError(Exception):
    """No argument on paths applies to an operation. The message is a sentence that says why."""


class PathLimitError(UnsupportedOperationError):
    """An operation exceeds the `PathLimits` of its executor."""


class Receiver(Value, frozen=True):
    """The target of a call. A callee is a keyed external, which may not replay its results."""

    external: External
    rejections: tuple[str, ...] = ()
    replays_result: bool = True


class PathExecutor:
    """`receivers` declares each target of a call. `polled_key` is the key of a poller's table."""

    limits = NARROW_LIMITS

    def __init__(
        self, operation: Operation, receivers: Mapping[str, Receiver], polled_key: tuple[str, ...]
    ) -> None:
        optional_fields = {name for name, type_ in operation.input.fields.items() if type_.optional}
        self._paths = Paths(
            operation, frozenset(optional_fields | collect_nullable_fields(operation))
        )
        self._name = operation.name
        self._receivers = receivers
        self._polled_key = polled_key
        self._event_count = 0
        self._expiry_count = 0
        self._step_index = 0

    def execute_operation(self) -> Paths:
        start = Point({}, {}, (), (), None)
        for name in self._paths.nullable_fields:
            start = start.add_binding(get_field_binding(name), OptionalInput(name))
        for name in self._paths.operation.input.fields if self._paths.operation.poll else ():
            value = PolledValue(name, name in self._polled_key)
            start = start.add_binding(get_field_binding(name), value)
        for point in self._execute_block(self._paths.operation.steps, [start]):
            self._paths.endings.append(Ending(point, None, {}))
        events = (point.trail[-1] for point in self._paths.actions)
        change_count = sum(len(e.changes) if isinstance(e, Commit) else 1 for e in events)
        self._check_limit(
            change_count + len(self._paths.endings),
            self.limits.outcome_count,
            "changes and returns",
        )
        return self._paths

    def _execute_block(self, steps: Iterable[Step], points: list[Point]) -> list[Point]:
        """Return the points that reach the end of `steps` from `points`."""
        for step in steps:
            self._count_events(len(points))
            points = [after for point in points for after in self._execute_step(step, point)]
        return points

    def _count_events(self, count: int) -> None:
        self._event_count += count
        self._check_limit(self._event_count, self.limits.step_count, "steps on all paths together")

    def _check_limit(self, count: int, limit: int, subject: str) -> None:
        if count > limit:
            raise PathLimitError(f"{self._name} has more than {limit} {subject}.")

    def _execute_step(self, step: Step, point: Point) -> list[Point]:
        self._check_limit(len(point.trail), self.limits.trail_length, "events on one path")
        self._step_index = step.index
        handler = getattr(step, "on_error", None)
        if handler is not None and not _only_fails(handler):
            raise UnsupportedOperationError(f"An `on_error` of {self._name} does more than fail.")
        match step:
            case If():
                return self._execute_if(step, point)
            case Transaction():
                point = point.add_event(Begin(step.index, step.index, point))
                point.transaction = step
                return [self._commit(p, step) for p in self._execute_block(step.steps, [point])]
            case Publish():
                return [self._execute_publish(step, point)]
            case Call():
                return self._execute_call(step, point)
            case Lookup():
                return self._execute_call(convert_lookup(step), point, is_lookup=True)
            case Lock():
                return self._execute_lock(step, point)
            case Let():
                for name, expression in step.bindings:
                    point = point.add_binding(name, self._evaluate(expression, point))
                return [point]
            case Return():
                values = self._evaluate_mapping(step.values, point)
                if point.transaction is not None and not step.rollback:
                    point = self._commit(point, point.transaction)
                self._paths.endings.append(Ending(point, step, values))
                return []
            case Fail():
                self._paths.failures.append(point)
                return []
            case Read() | Insert() | Update() | Delete():
                return [self._execute_statement(step, point)]
            case PrefixRead():
                raise UnsupportedOperationError("No rule covers a read by prefix.")
            case _:
                assert_never(step)

    def _execute_if(self, step: If, point: Point) -> list[Point]:
        sides = self._branch(self._evaluate(step.condition, point), point)
        points = []
        for starts, value, steps in zip(sides, (True, False), get_blocks(step), strict=True):
            starts = [
                replace(start, branches=(*start.branches, (step.index, value))) for start in starts
            ]
            points += self._execute_block(steps, starts)
        return points

    def _branch(self, condition: PathTerm, point: Point) -> tuple[list[Point], list[Point]]:
        """Return the points at which `condition` is true, and those at which it is false."""
        if isinstance(condition, Not):
            true_points, false_points = self._branch(condition.operand, point)
            return false_points, true_points
        if isinstance(condition, Apply) and condition.operator in ("and", "or"):
            true_points, false_points = self._branch(condition.left, point)
            if condition.operator == "and":
                undecided, true_points = true_points, []
            else:
                undecided, false_points = false_points, []
            self._count_events(len(undecided))
            for each in undecided:
                more_true, more_false = self._branch(condition.right, each)
                true_points += more_true
                false_points += more_false
            return true_points, false_points
        value = decide_atom(condition, point.conditions)
        if value is None:
            self._record_comparison(condition, TRUE)
            return [point.add_condition(condition, True)], [point.add_condition(condition, False)]
        return ([point], []) if value else ([], [point])

    def _execute_statement(self, step: TableStatement, point: Point) -> Point:
        key = self._evaluate_all(step.key, point)
        if isinstance(step, Insert):
            self._record_deduplicating_key(key, point)
        isolation = point.transaction.isolation if point.transaction else "read_committed"
        unit, read = _get_unit(step, point), _find_previous_read(point, step.table, key)
        statement = Statement(
            step.index, unit, point, self._name, step, step.table, key, isolation, read
        )
        self._paths.statements.append(statement)
        after = point.add_event(statement)
        if isinstance(step, Read):
            after = after.add_binding(step.binding, statement)
        else:
            if isinstance(step, Insert):
                statement.values = self._evaluate_mapping(step.values, point)
                if step.on_conflict == "update" and step.assignments is None:
                    statement.assignments = statement.values
                if step.on_conflict == "fail":
                    self._paths.failures.append(after.add_condition(Matched(step.index), False))
            if step.where is not None:
                statement.where = self._evaluate(step.where, point, statement)
                self._record_comparison(statement.where, TRUE)
            if isinstance(step, Insert | Update) and step.assignments is not None:
                statement.assignments = self._evaluate_mapping(step.assignments, point, statement)
            after = after.add_binding(step.binding, Matched(step.index))
        return after if point.transaction else self._commit(after, step)

    def _commit(self, point: Point, unit: Step) -> Point:
        changes = tuple(
            event
            for event in point.trail
            if event.unit == unit.index
            and point.has_run(event) is not False
            and (
                (isinstance(event, Statement) and event.is_write)
                or (isinstance(event, Send) and event.is_deferred)
            )
        )
        after = point.add_event(Commit(_get_last_index(unit), unit.index, point, changes))
        after.transaction = None
        if changes:
            self._paths.actions.append(after)
        return after

    def _execute_publish(self, step: Publish, point: Point) -> Point:
        values = self._evaluate_mapping(step.values, point)
        key = tuple(values.values())
        unit = _get_unit(step, point)
        send = Send(step.index, unit, point, self._name, step, step.topic, key, values)
        send.is_deferred = step.outbox is not None and point.transaction is not None
        return self._add_send(send)

    def _execute_call(self, step: Call, point: Point, is_lookup: bool = False) -> list[Point]:
        receiver = self._receivers[step.target]
        external = receiver.external
        if is_lookup:
            external = External("read_only", external.outcomes)
        values = self._evaluate_mapping(step.values, point)
        declared_key = self._evaluate_all(step.key, point)
        key: PathTerms | None = declared_key
        if step.calls_operation:
            key = tuple(values.values())
        elif not key or external.idempotency not in ("by_key", "overwrite"):
            key = None
        else:
            self._record_deduplicating_key(key, point)
        unit = _get_unit(step, point)
        send = Send(
            step.index, unit, point, self._name, step, step.target, key, values, declared_key
        )
        send.overwrites = external.idempotency == "overwrite"
        send.is_read_only = external.idempotency == "read_only"
        send.is_lookup = is_lookup
        send.outcomes = tuple(map(Const, external.outcomes))
        send.failed_outcomes = tuple(map(Const, external.failed_outcomes))
        if external.on_duplicate is not None and key is not None:
            send.duplicate_outcome = external.on_duplicate
            send.outcomes += (Const(external.on_duplicate),)
        send.can_reply_vary = send.duplicate_outcome is not None or not receiver.replays_result
        # The baseline of recoverability lacks a rejection that the caller does not read.
        send.ignores_rejection = ignores_rejection(self._paths.operation.steps, step)
        if receiver.replays_result and not send.ignores_rejection:
            send.stored_rejections = tuple(map(Const, receiver.rejections))
        points = [self._add_send(send).add_binding(step.binding, send)]
        for status in () if send.stored_rejections else receiver.rejections:
            rejected = replace(send, fault="transient", fault_outcome=status, is_rejected=True)
            points.append(point.add_event(rejected).add_binding(step.binding, rejected))
        # The path after a fault is the same if nothing can tell whether the call was applied.
        is_silent = step.binding is None and send.key is None and not send.does_work
        for outcome in () if is_silent else external.transient_outcomes:
            faulty = replace(send, fault="transient", fault_outcome=outcome)
            points.append(point.add_event(faulty).add_binding(step.binding, faulty))
        if step.on_timeout or (step.on_timeout is not None and not is_silent):
            faulty = replace(send, fault="timeout", fault_outcome=TIMEOUT_OUTCOME)
            timed_out = point.add_event(faulty).add_binding(step.binding, faulty)
            points += self._execute_block(step.on_timeout, [timed_out])
        return points

    def _add_send(self, send: Send) -> Point:
        self._paths.sends.append(send)
        after = send.before.add_event(send)
        if not send.is_deferred:
            self._paths.actions.append(after)
        return after

    def _execute_lock(self, step: Lock, point: Point) -> list[Point]:
        key = self._evaluate_all(step.key, point)
        self._record_deduplicating_key(key, point)
        acquire = Acquire(step.index, _get_unit(step, point), point, step, key, is_busy=False)
        self._paths.acquires.append(acquire)
        locked = point.add_event(acquire)
        locked.locks = (*point.locks, acquire)
        points = [replace(p, locks=point.locks) for p in self._execute_block(step.steps, [locked])]
        if step.on_busy is not None:
            busy = point.add_event(replace(acquire, is_busy=True))
            points += self._execute_block(step.on_busy, [busy])
        return points

    def _evaluate_all(self, expressions: Iterable[Expression], point: Point) -> PathTerms:
        return tuple([self._evaluate(expression, point) for expression in expressions])

    def _evaluate_mapping(
        self, expressions: Mapping[str, Expression], point: Point, row: Statement | None = None
    ) -> dict[str, PathTerm]:
        return {name: self._evaluate(value, point, row) for name, value in expressions.items()}

    def _evaluate(
        self, expression: Expression, point: Point, row: Statement | None = None
    ) -> PathTerm:
        match expression:
            case InputField() | Binding() | BindingMember() | Exists():
                self._paths.references[self._step_index, expression] = None
                term = resolve_reference(expression, point)
                self._check_limit(
                    compute_size(term), self.limits.term_size, "operands in one value"
                )
                return term
            case Constant():
                return create_const(expression.value)
            case RowColumn():
                assert row is not None
                return row.get_column(expression.name)
            case Binary():
                left = self._evaluate(expression.left, point, row)
                right = self._evaluate(expression.right, point, row)
                return self._apply(expression.operator, left, right, point)
            case Unary():
                operand = self._evaluate(expression.operand, point, row)
                if expression.operator == "-":
                    return self._apply("-", ZERO, operand, point)
                self._record_comparison(operand, TRUE)
                return negate_term(operand)
            case Fresh():
                return FreshValue(expression.site)
            case Expired():
                self._expiry_count += 1
                return Expiry(self._step_index, self._expiry_count)
            case _:
                assert_never(expression)

    def _apply(self, operator: str, left: PathTerm, right: PathTerm, point: Point) -> PathTerm:
        for operand, other in ((left, right), (right, left)):
            if operator in ("+", "-"):
                self._record_operand(operand, point)
            else:
                self._record_comparison(operand, TRUE if operator in ("and", "or") else other)
        return apply_operator(operator, left, right)

    def _record_deduplicating_key(self, key: PathTerms, point: Point) -> None:
        self._paths.deduplicating_keys += [(point, t) for t in key if not isinstance(t, Input)]

    def _record_operand(self, term: PathTerm, point: Point) -> None:
        if isinstance(term, Select):
            for value, operand in ((True, term.first), (False, term.second)):
                conditions = split_condition(term.condition, value)
                self._record_operand(operand, point.add_conditions(*conditions))
        if isinstance(term, Column) and term.column == EXISTS:
            return
        if isinstance(term, Column | Reply | OptionalInput | PolledValue) or term == NULL:
            self._paths.operands.append((point, term))
        if isinstance(term, Column) and any(event.index == term.site for event in point.trail):
            exists = term.existence
            if not point.conditions.get(exists):
                self._paths.missing_rows.append(point.add_condition(exists, False))

    def _record_comparison(self, term: PathTerm, other: PathTerm) -> None:
        if isinstance(term, Column) and term.column != EXISTS:
            self._paths.comparisons.setdefault(term.table, {})[term.column, other] = None


def _only_fails(handler: tuple[Step, ...]) -> bool:
    """Tell whether `handler` ends the attempt as an uncaught error does, at most after logging.

    A `bookkeeping` call of an external, without a key or a binding and with values of the input,
    is no work, uses no read, and stores nothing that a step can find. Whatever its reply, the
    attempt then fails. So it only delays that, and at most adds an observation to a total.
    """
    return (
        bool(handler)
        and isinstance(handler[-1], Fail)
        and all(
            isinstance(step, Call)
            and step.bookkeeping
            and not (step.calls_operation or step.key or step.binding or step.on_timeout)
            and not (step.required or step.compensates)
            and all(map(is_input_function, step.values.values()))
            for step in handler[:-1]
        )
    )


def _get_unit(step: Step, point: Point) -> int:
    return step.index if point.transaction is None else point.transaction.index


def _get_last_index(step: Step) -> int:
    handler = getattr(step, "on_error", None)
    blocks = [block for block in get_blocks(step) if block and block is not handler]
    return _get_last_index(blocks[-1][-1]) if blocks else step.index


def _find_previous_read(point: Point, table: str, key: PathTerms) -> Statement | None:
    for event in reversed(point.trail):
        if isinstance(event, Statement) and event.table == table and not event.is_lagging:
            if event.is_write and point.has_run(event) is not False:
                break
            if not event.is_write and event.key == key and point.has_run(event):
                return event
    return None
