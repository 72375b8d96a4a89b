"""Lower the program points of one operation."""

from typing import assert_never

from retrycheck.model import steps as syntax
from retrycheck.model.expressions import Binary, Binding, Constant, Exists, Expression
from retrycheck.schema.goals import StepReference
from retrycheck.search.kernel.points import Conflict, Lifetime, Output, PointKind, ReplyKind
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.lowering.builders import Members
from retrycheck.search.lowering.calls import CallLowering
from retrycheck.search.lowering.context import LoweringContext
from retrycheck.search.lowering.expressions import ExpressionLowering, get_aggregate_output
from retrycheck.semantics.bounds.counters import Column
from retrycheck.semantics.execution import program as points
from retrycheck.semantics.execution.dataflow import compute_live_registers
from retrycheck.semantics.execution.program import Variable, is_silent, uses_connection
from retrycheck.semantics.execution.providers import runs_callee
from retrycheck.slices.slices import INTERNAL_TARGETS

_STATEMENT_KINDS = {
    syntax.Read: PointKind.READ,
    syntax.Insert: PointKind.INSERT,
    syntax.Update: PointKind.UPDATE,
    syntax.Delete: PointKind.DELETE,
}
_DECISIONS = (points.Statement, points.Aggregate, points.Send, points.Acquire, points.Branch)


class PointLowering:
    """Appends to the tables of `context` the points of the operation of `expressions`."""

    def __init__(self, context: LoweringContext, expressions: ExpressionLowering) -> None:
        self._context = context
        self.expressions = expressions
        self._operation = expressions.operation
        self._program = program = context.programs[self._operation.name]
        self._first_point = len(context.points)
        self.entry_point = self._first_point + program.entry_point
        self._calls = CallLowering(context, expressions, self._first_point)
        self._call_indexes = {
            index: self._calls.add_call(index, point)
            for index, point in enumerate(program.points)
            if isinstance(point, points.Send)
        }

    def add_rows(self) -> None:
        context, program = self._context, self._program
        unmonitored_registers = program.live_registers
        if context.checks.races:
            unmonitored_registers = compute_live_registers(
                program.points, program.registers, program.handlers, program.unexposed_registers
            )
        for index, point in enumerate(program.points):
            common = {
                "step": self.expressions.get_step_row(point.step),
                "live_registers": context.lists.add_list(sorted(program.live_registers[index])),
                "unmonitored_registers": context.lists.add_list(
                    sorted(unmonitored_registers[index])
                ),
                "unexposed_registers": context.lists.add_list(
                    program.unexposed_registers.get(index, ())
                ),
                "next_point": self._get_point(getattr(point, "next_point", None)),
                "is_silent": is_silent(point),
                "is_decision": isinstance(point, _DECISIONS),
                "is_fallible": index in program.error_points,
                "uses_connection": uses_connection(point),
                "is_pause_point": index in program.pause_points and context.checks.has_recovery,
                "leads_to_abandonment": index in program.abandoning_points,
            }
            if (handler := program.handlers.get(index)) is not None:
                common["handler_point"] = self._get_point(handler.point)
                common["handler_lock_count"] = handler.lock_count
            context.points.add_row(**common | self._lower_point(index, point))

    def _get_point(self, index: int | None) -> int:
        return NONE if index is None else self._first_point + index

    def lower_version_copies(self) -> int:
        context, items = self._context, []
        for operation_name, (variable, read) in context.relevance.version_copies:
            if operation_name == self._operation.name:
                items += [
                    self._program.registers[variable],
                    context.table_indexes[read.table],
                    self.expressions.find_row_member(read, variable.member),
                    self.expressions.lower_list(read.key, read),
                ]
        return context.lists.add_list(items)

    def _lower_point(self, index: int, point: points.Point) -> Members:
        context, expressions = self._context, self.expressions
        match point:
            case points.Assign():
                return {
                    "kind": PointKind.ASSIGN,
                    "is_let": isinstance(point.step, syntax.Let),
                    "target": NONE if point.register is None else point.register,
                    "expression": expressions.lower_node(point.expression, point.step),
                }
            case points.Branch():
                return {
                    "kind": PointKind.BRANCH,
                    "expression": expressions.lower_node(point.step.condition, point.step),
                    "expired_count": point.expired_count,
                    "next_point": self._get_point(point.then_point),
                    "other_point": self._get_point(point.else_point),
                }
            case points.Statement():
                return self._lower_statement(point)
            case points.Emit():
                return {
                    "kind": PointKind.EMIT,
                    "values": expressions.lower_list(point.step.values.values(), point.step),
                    "is_deferred": point.is_deferred,
                    "is_immediate": not point.is_deferred,
                    "shows_disconnection": point.step.outbox is None,
                }
            case points.Send():
                return self._lower_send(index, point)
            case points.Reply():
                return self._lower_reply(point)
            case points.Commit():
                members = {"kind": PointKind.COMMIT, "is_immediate": True}
                return members | self._lower_scope(point.scope)
            case points.Acquire() | points.Release():
                return self._lower_lock(point)
            case points.Finish():
                return {
                    "kind": PointKind.FINISH,
                    "target": context.names.get_number((point.step.status, *point.step.values)),
                    "values": expressions.lower_list(point.step.values.values(), point.step),
                    "is_rejected": point.step.rejected,
                    "is_abandoned": point.step.abandoned,
                    "is_failure": self._is_instance(point.step, syntax.Fail),
                    **self._lower_callee_reply(point.step),
                }
            case points.Abort():
                return {"kind": PointKind.ABORT}
            case points.Aggregate():
                return self._lower_aggregate(point)
        assert_never(point)

    def _lower_callee_reply(self, step: syntax.Return) -> Members:
        context = self._context
        if not runs_callee(context.slice, self._operation.name):
            return {}
        numbers = context.lists.add_list(map(self._calls.get_member_number, step.values))
        return {"status": context.codec.encode_value(step.status), "member_numbers": numbers}

    def _is_instance(self, step: syntax.Step, step_class: type) -> bool:
        """Test the step as it was written, for which a point can have a stand-in."""
        return step.index >= 0 and isinstance(self._program.steps[step.index], step_class)

    def _lower_scope(self, scope: points.TransactionScope | None) -> Members:
        if scope is None:
            return {}
        tables = sorted(self._context.table_indexes[name] for name in scope.tables)
        return {
            # List 0 stands for no snapshot, so a scope without tables needs another list.
            "scope_tables": self._context.lists.add_list(tables or [NONE]),
            "is_serializable": scope.isolation == "serializable",
        }

    def _lower_statement(self, point: points.Statement) -> Members:
        context, step = self._context, point.step
        outputs = (
            item
            for register, variable in point.outputs
            for item in (register, self._lower_output(step, variable))
        )
        members = {
            "kind": _STATEMENT_KINDS[type(step)],
            "target": context.table_indexes[step.table],
            "key": self.expressions.lower_list(step.key, step),
            "outputs": context.lists.add_list(outputs),
            "expired_count": point.expired_count,
            "needs_snapshot": point.needs_snapshot,
            "can_miss": point.can_miss and step.table in context.replaceable_tables,
            **self._lower_scope(point.scope),
            "is_serializable": point.is_serializable,
            "is_lagging": point.is_lagging,
            **self._lower_ambiguity(step),
        }
        if isinstance(step, syntax.Read):
            is_plain = point.scope is None and not (point.is_lagging or step.for_update)
            members["reads_permanent_rows"] = is_plain and step.table in context.permanent_tables
            return members | {"is_for_update": step.for_update, "can_wait": step.for_update}
        isolation = None if point.scope is None else point.scope.isolation
        members |= {
            "can_wait": True,
            "can_replace": step.table in self._program.replaceable_tables,
            "is_immediate": point.scope is None,
            "skips_unchanged": isolation == "mysql_repeatable_read",
        }
        if any(context.result_members.values()):
            members["result_parts"] = context.lists.add_list(point.result_parts)
        reference = StepReference(self._operation.name, step.index)
        members["expression"] = self.expressions.lower_node(step.where, step)
        members["is_inert"] = reference in context.relevance.inert_steps
        members["is_relaxed_inert"] = step.table in context.relevance.unobserved_tables
        members["always_changes"] = reference in context.relevance.changing_steps
        members["dead_changes"] = self.expressions.lower_list(
            [
                Binary("!=", addend, Constant(0))
                for name, addend in context.relevance.addends.get(reference, {}).items()
                if Column(step.table, name) in context.relevance.dead_columns
            ],
            step,
        )
        if isinstance(step, syntax.Update):
            members["assignments"] = self._lower_columns(step, step.assignments)
            miss = context.final_misses.find_final_miss(self._operation, step)
            if miss and not (point.needs_snapshot or point.is_serializable):
                columns = list(context.slice.tables[step.table].columns)
                members["final_column"] = columns.index(miss.column)
                members["final_values"] = context.lists.add_list(
                    map(context.codec.encode_value, miss.values)
                )
        elif isinstance(step, syntax.Insert):
            table = context.slice.tables[step.table]
            values = dict.fromkeys(table.columns, Constant(None)) | step.values
            assignments = step.values if step.assignments is None else step.assignments
            members["values"] = self._lower_columns(step, values)
            members["assignments"] = self._lower_columns(step, assignments)
            members["assigns_values"] = step.assignments is None
            members["on_conflict"] = Conflict[step.on_conflict.upper()]
        return members

    def _lower_aggregate(self, point: points.Aggregate) -> Members:
        outputs = (
            item
            for register, variable in point.outputs
            for item in (register, get_aggregate_output(variable))
        )
        return {
            "kind": PointKind.AGGREGATE,
            "target": self._context.table_indexes[point.step.table],
            "key": self.expressions.lower_list(point.step.prefix, point.step),
            "outputs": self._context.lists.add_list(outputs),
            "needs_snapshot": point.needs_snapshot,
            **self._lower_scope(point.scope),
            "is_serializable": point.is_serializable,
            "is_lagging": point.is_lagging,
            **self._lower_ambiguity(point.step),
        }

    def _lower_ambiguity(self, step: syntax.Step) -> Members:
        reads = self._context.checks.ambiguous_reads
        reference = StepReference(self._operation.name, step.index)
        return {
            "follows_reinsert": reference in reads.reinserts,
            "can_add_version": reference in reads.unchanged_writes,
        }

    def _lower_columns(self, step: syntax.Write, assignments: dict[str, Expression]) -> int:
        context, nodes = self._context, []
        for name in context.slice.tables[step.table].columns:
            if name in assignments and Column(step.table, name) in context.relevance.dead_columns:
                nodes.append(self.expressions.lower_erased(assignments[name], step))
            else:
                nodes.append(self.expressions.lower_node(assignments.get(name), step))
        return context.lists.add_list(nodes)

    def _lower_output(self, step: syntax.TableStatement, variable: Variable) -> int:
        is_read = isinstance(step, syntax.Read)
        if isinstance(variable, Binding):
            return Output.NOTHING if is_read else Output.MATCHED
        if not is_read:
            return Output.NOTHING
        if isinstance(variable, Exists):
            return Output.EXISTS
        index = self.expressions.find_row_member(step, variable.member)
        return Output.NOTHING if index == NONE else index

    def _lower_send(self, index: int, point: points.Send) -> Members:
        context = self._context
        outputs = (
            item
            for register, member in point.members
            for item in (register, self._calls.get_member_number(member))
        )
        return {
            "kind": PointKind.SEND,
            "shows_disconnection": point.step.target not in INTERNAL_TARGETS,
            "target": self._call_indexes[index],
            "key": self.expressions.lower_list(point.key, point.step),
            "values": self.expressions.lower_list(point.values.values(), point.step),
            "outputs": context.lists.add_list(outputs),
        }

    def _lower_reply(self, point: points.Reply) -> Members:
        step, entry = point.step, NONE
        is_observed = step.binding is not None and (point.is_read_only or step.bookkeeping)
        is_observed &= not self._is_instance(step, syntax.Lookup)
        if point.outcome is not None and (is_observed or point.kind == "transient"):
            entry = self._calls.get_outcome_entry(step, point.outcome)
        return {
            "kind": PointKind.REPLY,
            "target": self._call_indexes[point.send_point],
            "reply_kind": ReplyKind[point.kind.upper()],
            "other_point": self._get_point(point.timeout_point),
            "entry": entry,
            "shows_disconnection": self._context.checks.monitor == "serialization",
        }

    def _lower_lock(self, point: points.Acquire | points.Release) -> Members:
        step = point.step
        is_mover = step.name not in self._context.observable_locks
        if isinstance(point, points.Release):
            return {"kind": PointKind.RELEASE, "is_mover": is_mover}
        return {
            "kind": PointKind.ACQUIRE,
            "target": self._context.names.get_number(step.name),
            "key": self.expressions.lower_list(step.key, step),
            "lifetime": Lifetime[step.lifetime.upper()],
            "other_point": self._get_point(point.busy_point),
            "is_mover": is_mover,
            "is_plain_lease": step.name in self._context.plain_leases,
            "can_wait": point.busy_point is None,
            "can_take_snapshot": point.can_take_snapshot,
            **self._lower_scope(point.scope),
        }
