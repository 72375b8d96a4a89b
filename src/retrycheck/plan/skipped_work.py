"""Work that an operation can skip in an attempt that returns, and do in a later one.

That is idempotent, but a caller's `ordering` needs a repeated request to do no work at all.
"""

from collections.abc import Mapping

from retrycheck.model.declarations import External
from retrycheck.model.expressions import (
    Binary,
    BindingMember,
    Exists,
    Expression,
    InputField,
    RowColumn,
    Unary,
)
from retrycheck.model.steps import Call, Delete, If, Insert, Read, Return, Step, Update, iter_steps
from retrycheck.plan.data_flows import is_marked_as_work
from retrycheck.plan.divergence import (
    END_INDEX,
    can_bypass_step,
    collect_replayed_bindings,
    is_condition_stable,
)
from retrycheck.plan.footprints import iter_assignments
from retrycheck.plan.profiles import ServiceProfile


def can_do_work(step: Step, externals: Mapping[str, External]) -> bool:
    is_external = isinstance(step, Call) and not step.calls_operation
    return is_marked_as_work(step) and not (
        is_external and externals[getattr(step, "target", "")].idempotency == "read_only"
    )


class SkippedWork:
    def __init__(
        self, profile: ServiceProfile, name: str, externals: Mapping[str, External]
    ) -> None:
        self._profile = profile
        self._operation = operation = profile.service.operations[name]
        self._flow = flow = profile.get_data_flow(name)
        self._work = [step for step in flow.steps if can_do_work(step, externals)]
        inserts = [step for step in flow.steps if isinstance(step, Insert)]
        # The inserts that record an input, as that of an inbox row does.
        self._records = [
            s for s in inserts if flow.collect_fields(s.key) >= set(operation.input.identity)
        ]
        self._stable_bindings = collect_replayed_bindings(flow.steps, externals)
        self._stable_bindings |= self._collect_row_bindings(self._records)
        self._inserted_bindings = self._collect_row_bindings(inserts)
        self._stored_values = {
            assignment
            for step in flow.steps
            if isinstance(step, Insert | Update)
            for assignment in iter_assignments(step, profile.service.tables[step.table])
        }

    def find_deferrable_step(self) -> Step | None:
        """Return work that a repeat can be the first to do, after an attempt has returned."""
        skipped = (s for s in self._work if self._can_be_skipped(s) or self._can_miss(s))
        return next((step for step in skipped if not self._is_recorded(step)), None)

    def _collect_row_bindings(self, inserts: list[Insert]) -> set[str]:
        rows = {(step.table, step.key) for step in inserts}
        return {
            step.binding
            for step in self._flow.steps
            if isinstance(step, Read | Insert | Update)
            and step.binding
            and (step.table, step.key) in rows
        }

    def _is_recorded(self, work: Step) -> bool:
        """Tell whether each attempt that returns leaves a row which stops `work`."""
        tables = {getattr(step, "table", None) for step in self._flow.list_dependencies(work)}
        return any(
            not self._can_be_skipped(record)
            and (
                record.table in tables
                or (record.on_conflict == "fail" and self._flow.share_transaction(record, work))
            )
            for record in self._records
        )

    def _can_be_skipped(self, step: Step) -> bool:
        returns = [s for s in self._flow.steps if isinstance(s, Return) and not s.rejected]
        exits = frozenset((END_INDEX, *(each.index for each in returns)))
        return can_bypass_step(self._operation.steps, step, exits, self._is_stable) or any(
            not self._is_stable(branch.condition)
            for each in returns
            if each.rollback and self._flow.share_transaction(step, each)
            for branch in self._flow.steps
            if isinstance(branch, If) and each in iter_steps((branch,))
        )

    def _can_miss(self, step: Step) -> bool:
        """Tell whether `step` can miss, and match after another input."""
        if not isinstance(step, Insert | Update | Delete):
            return False
        if any((each.table, each.key) == (step.table, step.key) for each in self._records):
            return False
        if step.where is not None and not self._is_stable(step.where):
            return True
        if isinstance(step, Insert) or any(
            isinstance(each, Insert) and (each.table, each.key) == (step.table, step.key)
            for each in self._flow.steps
        ):
            return False
        kinds = {
            type(each)
            for footprint in self._profile.footprints.values()
            for each in footprint.steps
            if getattr(each, "table", None) == step.table
        }
        is_present = self._profile.service.tables[step.table].initial == "present"
        return Insert in kinds and (Delete in kinds or not is_present)

    def _is_stable(self, condition: Expression) -> bool:
        """A version that the operation compares and stores only rises, so its skip is final."""
        match condition:
            case Unary("not", operand):
                return self._is_stable(operand)
            case Binary("and" | "or", left, right):
                return self._is_stable(left) and self._is_stable(right)
            case Binary("<" | "<=" | ">" | ">=", left, right) if self._is_version(
                left, right
            ) or self._is_version(right, left):
                return True
            case Exists(binding):
                return binding in self._inserted_bindings
        return is_condition_stable(self._stable_bindings, condition) or any(
            isinstance(step, Insert | Update)
            and step.binding is not None
            and step.binding == getattr(condition, "name", None)
            and step.where not in (None, condition)
            and not self._can_miss(step)
            for step in self._flow.steps
        )

    def _is_version(self, stored: Expression, sent: Expression) -> bool:
        match stored:
            case RowColumn(column) | BindingMember(_, column):
                return isinstance(sent, InputField) and (column, sent) in self._stored_values
        return False
