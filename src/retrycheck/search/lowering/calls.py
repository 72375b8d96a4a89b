"""Lower the calls of one operation: what their sends and replies share, and their outcomes."""

from retrycheck.model import steps as syntax
from retrycheck.schema.goals import StepReference
from retrycheck.search.kernel.tables import NONE, KeyRelation, Mismatch, Storage
from retrycheck.search.lowering.builders import Members
from retrycheck.search.lowering.context import LoweringContext
from retrycheck.search.lowering.expressions import ExpressionLowering
from retrycheck.semantics.execution.program import Send
from retrycheck.semantics.execution.providers import get_provider
from retrycheck.semantics.properties.labels import TIMEOUT_OUTCOME, create_outcome_label
from retrycheck.semantics.properties.provider_keys import SourceCell
from retrycheck.slices.slices import GENERATOR, ORACLE


class CallLowering:
    """`first_point` is the row of point 0 of the operation that `expressions` belongs to."""

    def __init__(
        self, context: LoweringContext, expressions: ExpressionLowering, first_point: int
    ) -> None:
        self._context = context
        self._expressions = expressions
        self._operation = expressions.operation
        self._first_point = first_point

    def get_outcome_entry(self, step: syntax.Call, outcome: str) -> int:
        label = create_outcome_label(step.target, outcome)
        return self._context.entries.get_entries(self._expressions.get_step_row(step), (label,))

    def get_member_number(self, member: str) -> int:
        """Member 0 of a generated value is the result itself."""
        return 1 + self._context.names.get_number(member)

    def add_call(self, send_index: int, send: Send) -> int:
        context, step, add_list = self._context, send.step, self._context.lists.add_list
        first_outcome = len(context.outcomes)
        for outcome in send.outcomes:
            context.outcomes.add_row(
                literal=context.codec.encode_value(outcome),
                reply_point=self._get_point(send.answered_points[outcome]),
                entry=self._get_observed_entry(send, outcome),
                is_failed=outcome in send.failed_outcomes,
            )
        duplicate_point = send.answered_points[send.on_duplicate] if send.on_duplicate else None
        self._add_fallback(send)
        context.call_steps.append(step)
        return context.calls.add_row(
            send_point=self._get_point(send_index),
            signature=context.names.get_number(tuple(send.values)),
            site=NONE if send.site is None else send.site,
            first_outcome=first_outcome,
            outcome_count=len(send.outcomes),
            transient_outcomes=add_list(map(context.codec.encode_value, send.transient_points)),
            transient_points=add_list(map(self._get_point, send.transient_points.values())),
            duplicate_point=self._get_point(duplicate_point),
            refused_point=self._get_point(send.refused_point),
            lost_point=self._get_point(send.lost_point),
            callee=NONE
            if send.awaited_point is None
            else list(context.programs).index(step.target),
            awaited_point=self._get_point(send.awaited_point),
            timeout_entry=self.get_outcome_entry(step, TIMEOUT_OUTCOME),
            result_fields=self._lower_result_fields(step),
            key_relations=self._lower_key_relations(send),
            on_mismatch=Mismatch[(send.on_mismatch or "unknown").upper()],
            has_owner=step.target in context.checks.collision_targets,
            shares_results=self._operation.name in context.consumers,
            is_private=step.target in context.private_targets,
            has_one_result=len({*send.outcomes} - {*send.failed_outcomes}) == 1
            and not send.members
            and send.site is None,
            has_binding=step.binding is not None,
            ignores_rejection=send.ignores_rejection,
            storage_kind=Storage[(send.storage or "nothing").upper()],
            is_lookup=send.is_lookup,
            is_generator=step.target == GENERATOR,
            is_oracle=step.target == ORACLE,
            is_stateful=not step.calls_operation and step.target in context.checks.stateful_targets,
            receives_copies=not step.calls_operation
            and step.target in context.checks.copies.targets,
            is_retained=get_provider(context.slice, step).retention is not None,
            is_read_only=send.is_read_only,
            has_shared_values=send.has_shared_values,
            calls_operation=step.calls_operation,
            can_resend=step.retry,
            reconciles=step.reconciles,
            **self._lower_source(send),
        )

    def _get_point(self, index: int | None) -> int:
        return NONE if index is None else self._first_point + index

    def _get_observed_entry(self, send: Send, outcome: str) -> int:
        is_observed = send.is_read_only or send.step.bookkeeping or outcome in send.failed_outcomes
        return self.get_outcome_entry(send.step, outcome) if is_observed else NONE

    def _add_fallback(self, send: Send) -> None:
        """Every observation of the call that is none of its `outcomes` is a fault."""
        context = self._context
        is_checked = self._operation is context.slice.operation
        if is_checked and send.step.index in context.checks.fallback_outcomes:
            observed = (TIMEOUT_OUTCOME, *send.transient_points, *send.answered_points)
            faults = (each for each in observed if each not in send.outcomes)
            entries = [self.get_outcome_entry(send.step, fault) for fault in faults]
            context.fallbacks += (len(context.calls), context.lists.add_list(entries))

    def _lower_result_fields(self, step: syntax.Call) -> int:
        members = self._context.result_members[self._operation.name]
        items: list[int] = []
        for position, (reference, member) in enumerate(members):
            if reference == StepReference(self._operation.name, step.index):
                self._expressions.read_fields.add(len(self._operation.input.fields) + position)
                items += (self.get_member_number(member), len(members) - position)
        return self._context.lists.add_list(items)

    def _lower_key_relations(self, send: Send) -> int:
        context, items = self._context, list[int]()
        is_checked = self._operation is context.slice.operation
        for pair, relation in context.checks.key_relations.items():
            if is_checked and pair.step_index == send.step.index:
                flags = relation.is_unrelated * KeyRelation.UNRELATED
                flags |= relation.is_other_iteration * KeyRelation.OTHER_ITERATION
                is_same_source = self._find_source_cell(pair.stored_by) == send.source_cell
                flags |= is_same_source * KeyRelation.SAME_SOURCE
                items += (context.step_rows[pair.stored_by], flags)
        return context.lists.add_list(items)

    def _find_source_cell(self, reference: StepReference) -> SourceCell | None:
        points = self._context.programs[reference.operation].points
        sends = (point for point in points if isinstance(point, Send))
        return next(send.source_cell for send in sends if send.step.index == reference.index)

    def _lower_source(self, send: Send) -> Members:
        if (cell := send.source_cell) is None:
            return {"source_table": NONE}
        return {
            "source_position": cell.position,
            "source_table": self._context.table_indexes[cell.table],
            "source_column": list(self._context.slice.tables[cell.table].columns).index(
                cell.column
            ),
            "source_key": self._expressions.lower_list(send.source_row, send.step),
        }
