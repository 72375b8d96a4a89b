"""Lower what the monitors know of the steps of one operation."""

from msgspec.structs import replace

from retrycheck.model import steps as syntax
from retrycheck.schema.goals import StepReference
from retrycheck.search.kernel.tables import NONE
from retrycheck.search.lowering.builders import Members
from retrycheck.search.lowering.context import LoweringContext
from retrycheck.search.lowering.counts import MARK_FLAGS, lower_counts
from retrycheck.search.lowering.expressions import ExpressionLowering
from retrycheck.semantics.bounds.counters import Column, get_updates
from retrycheck.semantics.continuations.relations import list_included_labels
from retrycheck.semantics.execution.providers import get_provider, list_working_steps
from retrycheck.semantics.properties.compensation import Compensation
from retrycheck.semantics.properties.findings import Executable, get_step_target
from retrycheck.semantics.properties.labels import create_work_label
from retrycheck.semantics.properties.needed_marks import Mark


class StepLowering:
    """Appends to the tables of `context` the steps of the operation of `expressions`."""

    def __init__(self, context: LoweringContext, expressions: ExpressionLowering) -> None:
        self._context = context
        self._expressions = expressions
        self._operation = expressions.operation
        self._is_checked = self._operation is context.slice.operation
        consumer = context.checks.consumers.get(self._operation.name)
        is_member = self._operation.name in context.checks.monitored_operations
        self._is_monitored = is_member or bool(consumer and consumer.is_covered)
        self.required_steps: list[int] = []

    def add_rows(self) -> None:
        for step in self._context.list_steps(self._operation):
            members: Members = {"is_bookkeeping": getattr(step, "bookkeeping", False)}
            members["needed_marks"] = sum(
                flag
                for kind, flag in MARK_FLAGS.items()
                if Mark(self._operation.name, step.index, kind) in self._context.needed_marks
            )
            if isinstance(step, Executable):
                members |= self._lower_executable(step) | self._lower_compensation(step)
                members |= self._lower_entries(step)
            elif isinstance(step, syntax.Lookup):
                members["target"] = self._context.names.get_number(step.target)
            elif isinstance(step, syntax.PrefixRead):
                members |= self._lower_prefix_read(step)
            self._context.steps.add_row(**members)

    def _lower_prefix_read(self, step: syntax.PrefixRead) -> Members:
        groups, parameters, addends = self._context.other_rows[step.table].describe_read(step)
        return {
            "condition": self._expressions.lower_node(step.where, step),
            "summand": self._expressions.lower_node(step.summand, step),
            "parameters": self._expressions.lower_list(parameters, step),
            "first_group": groups.start,
            "group_count": len(groups),
            "minimum_addend": self._context.codec.encode_value(addends.minimum),
            "maximum_addend": self._context.codec.encode_value(addends.maximum),
        }

    def _lower_executable(self, step: Executable) -> Members:
        context, target = self._context, get_step_target(step)
        members = {
            "closed_violations": context.lower_closed_violations(step),
            "counts": lower_counts(context, self._expressions, step.counts),
            "counts_each_match": isinstance(step, syntax.Write) and syntax.counts_each_match(step),
            "is_goal_repeat": self._get_reference(step) == context.slice.goal.repeat_step,
        }
        if isinstance(step, syntax.Write):
            return members | {"is_write": True, "version_columns": self._lower_versions(step)}
        is_unrepeatable = self._get_reference(step) in context.relevance.inert_steps
        is_read = context.checks.monitor == "keeps_identity" or bool(context.checks.consumers)
        return members | {
            "target": context.names.get_number(target),
            "identity": self._lower_identity(step, target),
            "is_publish": isinstance(step, syntax.Publish),
            "is_tracked": target in context.checks.tracked_topics
            and (is_read or not is_unrepeatable),
            "is_unrepeatable": is_unrepeatable,
            "has_counted_topic": target in context.counted_topics,
        }

    def _get_reference(self, step: Executable) -> StepReference:
        return StepReference(self._operation.name, step.index)

    def _lower_entries(self, step: Executable) -> Members:
        context, checks, reference = self._context, self._context.checks, self._get_reference(step)
        members = {"executed_entry": NONE}
        if step.bookkeeping or not checks.compares_totals:
            return members
        is_shared = not self._is_checked and create_work_label(step) in checks.shared_labels
        can_share_row = bool(checks.consumers) and checks.monitor == "recoverability"
        if not (self._is_monitored or is_shared or can_share_row):
            return members
        outcomes: tuple[str | None, ...] = (None,)
        if isinstance(step, syntax.Call):
            outcomes = get_provider(context.slice, step).outcomes
        labels = tuple(create_work_label(step, outcome) for outcome in outcomes)
        if can_share_row and not self._is_checked and isinstance(step, syntax.Update):
            labels += tuple(list_included_labels(context.slice, step))
        constant_key = context.relevance.constant_keys.get(reference)
        is_denied = (
            self._is_checked
            and step.index in checks.denied_steps
            and not context.masks.is_step_closed("rejected-after-work", step)
        )
        members["work_entry"] = context.entries.get_entries(
            constant_key or reference, labels, is_denied
        )
        members["work_entry_count"] = len(labels)
        members["is_abandoning"] = step.index in checks.abandoning_steps[self._operation.name]
        compensations = checks.compensations[self._operation.name].values()
        if any(step.index in compensation.undone_steps for compensation in compensations):
            undone_labels = tuple(replace(label, is_undone=True) for label in labels)
            members["undone_entry"] = context.entries.get_entries(reference, undone_labels)
        if any(step.index in compensation.cancelled_steps for compensation in compensations):
            members["cancelled_entry"] = context.entries.get_mark((reference, "cancelled"))
        members["is_shared"], members["is_required"] = is_shared, step.required
        if checks.monitor == "recoverability":
            return members | self._lower_requirement(step)
        if constant_key is None:
            members["executed_entry"] = context.entries.get_mark(reference)
        return members

    def _lower_requirement(self, step: Executable) -> Members:
        context, reference, label = (
            self._context,
            self._get_reference(step),
            create_work_label(step),
        )
        members: Members = {}
        if step.required and context.slice.goal.level != "atomic" and self._is_monitored:
            self.required_steps.append(context.step_rows[reference])
            members["executed_entry"] = context.entries.get_mark(reference)
            members["iterations"] = self._lower_iterations(step)
        if label in context.checks.required_labels:
            members["executed_entry"] = context.entries.get_mark(reference)
            members["equivalent_entries"] = context.lists.add_list(
                context.entries.get_mark(StepReference(operation.name, other.index))
                for operation in context.operations
                for other in list_working_steps(context.slice, operation)
                if create_work_label(other) == label
            )
        return members

    def _lower_compensation(self, step: Executable) -> Members:
        context, name = self._context, self._operation.name
        compensation = context.checks.compensations[name].get(step.index, Compensation())
        return {
            member: context.lists.add_list(
                context.step_rows[StepReference(name, index)] for index in sorted(indexes)
            )
            for member, indexes in compensation._asdict().items()
        }

    def _lower_iterations(self, step: Executable) -> int:
        message, items = self._operation.input, list[int]()
        for iteration in syntax.map_iterations(self._operation.steps).get(step.index, ()):
            length_field = message.lists[iteration.field].length_field
            items += (self._expressions.read_field(length_field), iteration.position)
        return self._context.lists.add_list(items)

    def _lower_versions(self, step: syntax.Write) -> int:
        return self._context.lists.add_list(
            self._expressions.find_row_member(step, name)
            for name in get_updates(step)
            if Column(step.table, name) in self._context.relevance.version_columns
        )

    def _lower_identity(self, step: syntax.Publish | syntax.Call, target: str) -> int:
        slice_ = self._context.slice
        is_compared = self._context.checks.monitor == "keeps_identity"
        if not is_compared or not slice_.goal.is_sent_to_target(step):
            return NONE
        if isinstance(step, syntax.Publish):
            identity = slice_.topics[target].identity
        else:
            identity = slice_.callees[target].input.identity
        indexes = {name: index for index, name in enumerate(step.values)}
        names = (*identity, slice_.goal.field or "")
        return self._context.lists.add_list(indexes.get(name, NONE) for name in names)
