"""Translate the nested steps of an operation into a `Program`."""

from typing import Literal, NamedTuple

from retrycheck.model import steps as syntax
from retrycheck.model.declarations import External, Operation
from retrycheck.model.expressions import (
    Binding,
    BindingMember,
    Constant,
    Exists,
    Expired,
    Expression,
    Fresh,
    iter_nodes,
)
from retrycheck.model.rewriting import map_operands
from retrycheck.model.steps import Call, Step, get_expressions, ignores_rejection, iter_steps
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.semantics.execution.dataflow import compute_live_registers, find_abandoning_points
from retrycheck.semantics.execution.program import (
    IMPLICIT_RETURN_INDEX,
    NOT_FOUND,
    Abort,
    Acquire,
    Aggregate,
    Assign,
    Branch,
    Commit,
    Emit,
    Finish,
    Handler,
    Point,
    Program,
    Release,
    Reply,
    ReplyKind,
    Send,
    Statement,
    TransactionScope,
    Variable,
    is_silent,
    list_successor_points,
)
from retrycheck.semantics.execution.providers import (
    get_provider,
    get_status,
    is_keyed_call,
    runs_callee,
)
from retrycheck.semantics.properties.checks import Checks, build_checks, list_static_parts
from retrycheck.semantics.properties.labels import TIMEOUT_OUTCOME
from retrycheck.semantics.properties.provider_keys import find_source_cell, resolve_aliases
from retrycheck.slices.slices import GENERATED_MEMBER, Slice

OUTCOME_MEMBER = "outcome"


class _Enclosure(NamedTuple):
    """The transaction, the locks, outermost first, and the `on_error` that enclose a step."""

    scope: TransactionScope | None = None
    locks: tuple[syntax.Lock, ...] = ()
    handler: Handler | None = None


@memoize_by_identity(8, list_static_parts)
def build_programs(slice_: Slice) -> dict[str, Program]:
    """Return the programs of the checked operation and its peers, by qualified name."""
    operations = (slice_.operation, *slice_.peers)
    opaque_targets = {
        target for operation in operations for target in _list_opaque_targets(operation)
    }
    checks = build_checks(slice_)
    return {
        operation.name: _Builder(slice_, checks, operation, opaque_targets).build()
        for operation in operations
    }


def find_replaceable_tables(slice_: Slice, operation: Operation) -> frozenset[str]:
    """Return the tables in which `operation` can replace a row for which a statement waits.

    It deletes and inserts the row in one transaction. `contention.py` covers the other tables.
    """
    tables = set[str]()
    for transaction in iter_steps(operation.steps):
        if isinstance(transaction, syntax.Transaction):
            nested = list(iter_steps(transaction.steps))
            inserted = {step.table for step in nested if isinstance(step, syntax.Insert)}
            tables |= inserted & {step.table for step in nested if isinstance(step, syntax.Delete)}
    return frozenset(table for table in tables if slice_.tables[table].unique)


def _list_nodes(operation: Operation) -> list[Expression]:
    return [n for step in iter_steps(operation.steps) for n in iter_nodes(get_expressions(step))]


def _list_opaque_targets(operation: Operation) -> list[str]:
    bindings = {
        node.binding
        for node in _list_nodes(operation)
        if isinstance(node, BindingMember) and node.member != OUTCOME_MEMBER
    }
    calls = (step for step in iter_steps(operation.steps) if isinstance(step, Call | syntax.Lookup))
    return [call.target for call in calls if call.binding in bindings]


def _count_expired(step: Step) -> int:
    return sum(isinstance(node, Expired) for node in iter_nodes(get_expressions(step)))


def _get_hoisted_variable(node: Fresh) -> Binding:
    return Binding(f"fresh() {node.site}")


def _replace_fresh(expression: Expression) -> Expression:
    return map_operands(
        expression, lambda node: _get_hoisted_variable(node) if isinstance(node, Fresh) else node
    )


class _Builder:
    """Adds points backwards: each `add_...` method takes the continuation and returns an entry."""

    def __init__(
        self, slice_: Slice, checks: Checks, operation: Operation, opaque_targets: set[str]
    ) -> None:
        self._slice = slice_
        self._operation = operation
        self._opaque_targets = opaque_targets
        self._points: list[Point] = []
        self._error_points: set[int] = set()
        self._handlers: dict[int, Handler] = {}
        self._pause_points: set[int] = set()
        self._looked_up_targets = checks.looked_up_targets
        is_monitored = checks.monitor == "race_freedom" and operation is slice_.operation
        self._retained = checks.races[operation.name].retained_variables if is_monitored else ()
        calls = [step for step in iter_steps(operation.steps) if isinstance(step, Call)]
        self._call_bindings = {call.binding for call in calls}
        self._sources = {
            call.index: find_source_cell(slice_, operation, call)
            for call in calls
            if call.target in checks.collision_targets
        }
        nodes = _list_nodes(operation)
        nodes += (part for _, row_key in self._sources.values() for part in row_key)
        variables = dict.fromkeys(node for node in nodes if isinstance(node, Variable))
        self._registers = {variable: index for index, variable in enumerate(variables)}
        self._first_call_site = 1 + max((n.site for n in nodes if isinstance(n, Fresh)), default=-1)

    def build(self) -> Program:
        end = self._add_point(Finish(syntax.Return(IMPLICIT_RETURN_INDEX, "ok")))
        entry_point = self._add_block(self._operation.steps, end, _Enclosure())
        points = tuple(self._points)
        retained = {self._registers[variable] for variable in self._retained}
        unexposed = self._map_unexposed_registers()
        live_registers = tuple(
            live | retained
            for live in compute_live_registers(points, self._registers, self._handlers, unexposed)
        )
        name, steps = self._operation.name, tuple(iter_steps(self._operation.steps))
        return Program(
            name,
            points,
            entry_point,
            self._registers,
            live_registers,
            steps,
            frozenset(self._error_points),
            find_replaceable_tables(self._slice, self._operation),
            self._handlers,
            find_abandoning_points(points),
            frozenset(self._pause_points),
            unexposed,
        )

    def _map_unexposed_registers(self) -> dict[int, tuple[int, ...]]:
        composition, registers = self._slice.composition, dict[int, tuple[int, ...]]()
        for value in composition.unexposed_values if composition else ():
            if value.operation == self._operation.name:
                register = self._registers[BindingMember(value.binding, GENERATED_MEMBER)]
                for index, point in enumerate(self._points):
                    is_effect = isinstance(point, Statement | Emit | Send | Commit)
                    if is_effect and point.step.index == value.step_index:
                        registers[index] = (*registers.get(index, ()), register)
        return registers

    def _add_point(self, point: Point) -> int:
        self._points.append(point)
        return len(self._points) - 1

    def _add_fallible_point(self, point: Point, enclosure: _Enclosure) -> int:
        """An error differs from a crash only if it is caught or releases an `unlimited` lock."""
        if enclosure.handler is not None:
            self._handlers[len(self._points)] = enclosure.handler
        if enclosure.handler is not None or any(
            lock.lifetime == "unlimited" for lock in enclosure.locks
        ):
            self._error_points.add(len(self._points))
        return self._add_point(point)

    def _add_block(self, block: tuple[Step, ...], after: int, enclosure: _Enclosure) -> int:
        for step in reversed(block):
            after = self._add_step(step, after, enclosure)
            if enclosure.scope is None and is_compensating(step):
                self._add_pause_points(after)
        return after

    def _add_pause_points(self, entry: int) -> None:
        """Add the points at which an attempt can stand when it has entered `entry`."""
        if is_silent(point := self._points[entry]):
            for successor in list_successor_points(point):
                self._add_pause_points(successor)
        else:
            self._pause_points.add(entry)

    def _add_step(self, step: Step, after: int, enclosure: _Enclosure) -> int:
        if (on_error := getattr(step, "on_error", None)) is not None:
            handler = Handler(self._add_block(on_error, after, enclosure), len(enclosure.locks))
            enclosure = enclosure._replace(handler=handler)
        match step:
            case syntax.Let():
                for name, expression in reversed(step.bindings):
                    register = self._registers.get(Binding(name))
                    after = self._add_point(Assign(step, register, expression, after))
                return after
            case syntax.If():
                else_point = self._add_block(step.else_steps, after, enclosure)
                then_point = self._add_block(step.then_steps, after, enclosure)
                return self._add_point(Branch(step, _count_expired(step), then_point, else_point))
            case syntax.Transaction():
                nested = iter_steps(step.steps)
                tables = frozenset(
                    s.table
                    for s in nested
                    if isinstance(s, syntax.TableStatement | syntax.PrefixRead)
                )
                scope = TransactionScope(step, tables)
                commit_point = self._add_fallible_point(Commit(scope, after), enclosure)
                return self._add_block(step.steps, commit_point, enclosure._replace(scope=scope))
            case syntax.Publish():
                is_deferred = step.outbox is not None and enclosure.scope is not None
                return self._add_fallible_point(Emit(step, is_deferred, after), enclosure)
            case syntax.Call():
                return self._add_call(step, after, enclosure)
            case syntax.Lock():
                return self._add_lock(step, after, enclosure)
            case syntax.Return():
                return self._add_return(step, enclosure)
            case syntax.Fail(abandoned=True):
                ending = syntax.Return(step.index, step.reason, rollback=True, abandoned=True)
                return self._add_return(ending, enclosure)
            case syntax.Fail():
                return self._add_point(Abort(step))
            case syntax.Lookup():
                return self._add_call(convert_lookup(step), after, enclosure, is_lookup=True)
            case syntax.PrefixRead():
                outputs = self._list_outputs(step.binding)
                aggregate = Aggregate(step, enclosure.scope, _count_expired(step), outputs, after)
                return self._add_fallible_point(aggregate, enclosure)
        outputs = self._list_outputs(step.binding)
        result_parts = self._find_result_parts(step) if isinstance(step, syntax.Insert) else ()
        point = Statement(step, enclosure.scope, _count_expired(step), outputs, after, result_parts)
        return self._add_fallible_point(point, enclosure)

    def _find_result_parts(self, step: syntax.Insert) -> tuple[int, ...]:
        parts = (resolve_aliases(self._operation, part) for part in step.key)
        return tuple(
            position
            for position, part in enumerate(parts)
            if isinstance(part, BindingMember) and part.member != OUTCOME_MEMBER
            if part.binding in self._call_bindings
        )

    def _list_outputs(self, binding: str | None) -> tuple[tuple[int, Variable], ...]:
        return tuple(
            (register, variable)
            for variable, register in self._registers.items()
            if binding == (variable.name if isinstance(variable, Binding) else variable.binding)
        )

    def _add_lock(self, step: syntax.Lock, after: int, enclosure: _Enclosure) -> int:
        busy_point = None
        if step.on_busy is not None:
            busy_point = self._add_block(step.on_busy, after, enclosure)
        release_point = self._add_point(Release(step, after))
        inside = enclosure._replace(locks=(*enclosure.locks, step))
        body_point = self._add_block(step.steps, release_point, inside)
        return self._add_fallible_point(
            Acquire(step, body_point, busy_point, enclosure.scope), enclosure
        )

    def _add_return(self, step: syntax.Return, enclosure: _Enclosure) -> int:
        entry = self._add_point(Finish(step))
        for lock in enclosure.locks:
            entry = self._add_point(Release(lock, entry))
        if enclosure.scope is not None and not step.rollback:
            entry = self._add_fallible_point(Commit(enclosure.scope, entry), enclosure)
        return entry

    def _add_outcome(self, step: Call, outcome: str, after: int) -> int:
        status = None if outcome == NOT_FOUND else get_status(step, outcome)
        values: dict[Variable, Constant] = {
            BindingMember(step.binding or "", OUTCOME_MEMBER): Constant(status),
            Exists(step.binding or ""): Constant(
                outcome not in (NOT_FOUND, TIMEOUT_OUTCOME) or None
            ),
        }
        for variable, value in values.items():
            if variable in self._registers:
                after = self._add_point(Assign(step, self._registers[variable], value, after))
        return after

    def _choose_storage(self, step: Call) -> Literal["first", "latest", "for_lookup"] | None:
        if is_keyed_call(self._slice, step):
            return "first"
        if step.key and get_provider(self._slice, step).idempotency == "overwrite":
            return "latest"
        return "for_lookup" if step.key and step.target in self._looked_up_targets else None

    def _add_call(
        self, step: Call, after: int, enclosure: _Enclosure, is_lookup: bool = False
    ) -> int:
        provider = get_provider(self._slice, step)
        if is_lookup:
            provider = External("read_only", (*provider.outcomes, NOT_FOUND))
        is_read_only = provider.idempotency == "read_only"
        is_keyed = is_keyed_call(self._slice, step) and not is_lookup
        on_duplicate = provider.on_duplicate if is_keyed else None
        members = tuple(
            (register, variable.member)
            for register, variable in self._list_outputs(step.binding)
            if isinstance(variable, BindingMember) and variable.member != OUTCOME_MEMBER
        )
        timeout_point = None
        if step.on_timeout is not None:
            handler_point = self._add_block(step.on_timeout, after, enclosure)
            timeout_point = self._add_outcome(step, TIMEOUT_OUTCOME, handler_point)
            for register, _ in members:
                timeout_point = self._add_point(
                    Assign(step, register, Constant(None), timeout_point)
                )
        # The replies refer back to the send, so its index is reserved first.
        send_point = self._add_point(self._points[after])

        def add_reply(kind: ReplyKind, outcome: str | None = None) -> int:
            next_point = None if outcome is None else self._add_outcome(step, outcome, after)
            return self._add_point(
                Reply(step, kind, outcome, is_read_only, next_point, timeout_point, send_point)
            )

        answers = dict.fromkeys((*provider.outcomes, *filter(None, [on_duplicate])))
        answered_points = {outcome: add_reply("answered", outcome) for outcome in answers}
        awaited_point = None
        if runs_callee(self._slice, step.target):
            replies = tuple(answered_points.values())
            awaited_point = self._add_point(
                Reply(step, "awaited", None, is_read_only, None, timeout_point, send_point, replies)
            )
        rewrite = _replace_fresh if step.retry else lambda expression: expression
        has_result = step.target in self._opaque_targets
        source_cell, source_row = self._sources.get(step.index, (None, ()))
        self._points[send_point] = Send(
            step=step,
            key=tuple(map(rewrite, step.key)),
            values={name: rewrite(value) for name, value in step.values.items()},
            is_read_only=is_read_only,
            has_shared_values=is_read_only
            or (step.calls_operation and self._slice.callees[step.target].has_shared_values),
            outcomes=provider.outcomes,
            on_duplicate=on_duplicate,
            site=self._first_call_site + step.index if has_result else None,
            members=members,
            answered_points=answered_points,
            transient_points={o: add_reply("transient", o) for o in provider.transient_outcomes},
            refused_point=add_reply("refused") if is_keyed and not step.calls_operation else None,
            lost_point=add_reply("lost"),
            failed_outcomes=provider.failed_outcomes,
            on_mismatch=provider.on_mismatch,
            source_cell=source_cell,
            source_row=source_row,
            storage=None if is_lookup else self._choose_storage(step),
            is_lookup=is_lookup,
            ignores_rejection=ignores_rejection(self._operation.steps, step),
            awaited_point=awaited_point,
        )
        return self._add_hoisted_values(step, send_point) if step.retry else send_point

    def _add_hoisted_values(self, step: Call, after: int) -> int:
        for node in iter_nodes(get_expressions(step)):
            if isinstance(node, Fresh):
                variable = _get_hoisted_variable(node)
                register = self._registers.setdefault(variable, len(self._registers))
                after = self._add_point(Assign(step, register, node, after))
        return after


def convert_lookup(step: syntax.Lookup) -> Call:
    return Call(
        step.index,
        step.target,
        step.key,
        {},
        step.retry,
        step.on_timeout,
        step.reconciles,
        step.binding,
    )


def is_compensating(step: Step) -> bool:
    steps = iter_steps(step.steps) if isinstance(step, syntax.Transaction) else (step,)
    return any(getattr(each, "compensates", ()) for each in steps)
