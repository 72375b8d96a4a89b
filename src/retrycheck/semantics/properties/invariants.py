"""The monitor of the conditions on rows: `invariant`, `transitions` and `final_state`."""

from collections.abc import Sequence

from retrycheck.model.declarations import Table
from retrycheck.model.expressions import Expression
from retrycheck.model.steps import Write
from retrycheck.semantics.execution.notes import MonitorViolation, StatementNote
from retrycheck.semantics.execution.program import Statement
from retrycheck.semantics.execution.row_conditions import holds_for_row
from retrycheck.semantics.execution.rows import Row, RowId
from retrycheck.semantics.execution.runtime import InputRuntime
from retrycheck.semantics.execution.scenario_context import ScenarioContext
from retrycheck.semantics.execution.state import OpenTransaction, RowChange, State
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.execution.values import Data, convert_sample
from retrycheck.semantics.properties.completion import is_finished
from retrycheck.semantics.properties.findings import FindingMasks
from retrycheck.semantics.properties.monitors import Monitor


class InvariantMonitor(Monitor):
    """Bookkeeping steps are monitored like all others."""

    def __init__(
        self,
        context: ScenarioContext,
        masks: FindingMasks,
        runtime: Sequence[InputRuntime],
        is_may: bool,
    ) -> None:
        super().__init__(context, masks)
        self._runtime = runtime
        self._is_may = is_may

    def record_statement(
        self, transition: Transition, point: Statement, note: StatementNote
    ) -> None:
        table = self.context.slice.tables[note.row_id.table]
        if note.is_match and (table.invariant or table.transitions or table.final_state):
            old_row = None if note.is_new_row else note.old_row
            is_illegal = bool(
                old_row and note.new_row and find_illegal_column(table, old_row, note.new_row)
            )
            change = RowChange(note.step.index, note.row_id, note.is_new_row, is_illegal)
            transition.update_transaction(changes=(*transition.attempt.transaction.changes, change))

    def record_commit(self, transition: Transition, transaction: OpenTransaction) -> None:
        steps, writes = transition.program.steps, dict(transaction.writes)
        inserted = {change.row_id for change in transaction.changes if change.is_new_row}
        for change in transaction.changes:
            step, row_id = steps[change.step_index], change.row_id
            assert isinstance(step, Write)
            if change.is_illegal:
                self.report_step(transition, "illegal-transition", step)
            if (row := writes.get(row_id)) is None:
                continue
            table = self.context.slice.tables[row_id.table]
            old_row = (
                None
                if row_id in inserted
                else self.context.get_committed_row(transition.state, row_id)
            )
            if any(
                self._is_broken(expression, row_id, old_row, row) for expression in table.invariant
            ):
                self.report_step(transition, "broken-invariant", step)
            is_owed = old_row is None or self.context.slice.operation.poll is not None
            if any(
                is_owed or self._is_broken(expression, row_id, old_row, row)
                for expression in table.final_state
            ):
                transition.update_history(owed_rows=transition.state.history.owed_rows | {row_id})

    def check_state(self, state: State) -> MonitorViolation | None:
        if not state.history.owed_rows or not is_finished(
            self.context, self._runtime, state, self._is_may
        ):
            return None
        for row_id in sorted(state.history.owed_rows, key=repr):
            row = self.context.get_committed_row(state, row_id)
            conditions = self.context.slice.tables[row_id.table].final_state
            is_open = (
                row is not None and row_id.table not in self.masks.closed_targets["unfinished-row"]
            )
            if is_open and not all(holds_for_row(self.context, c, row_id, row) for c in conditions):
                return MonitorViolation("unfinished-row", row_id.table, row_id=row_id)
        return None

    def _is_broken(self, condition: Expression, row_id: RowId, old_row: Row, row: Row) -> bool:
        held = old_row is None or holds_for_row(self.context, condition, row_id, old_row)
        return held and not holds_for_row(self.context, condition, row_id, row)


def find_illegal_column(table: Table, old_row: Data, new_row: Data) -> str | None:
    """Return a column whose change from `old_row` to `new_row` is none of its `transitions`."""
    for name, old, new in zip(table.columns, old_row, new_row, strict=True):
        if name in table.transitions and old != new:
            legal = (t for t in table.transitions[name] if convert_sample(t.source) == old)
            if all(new not in map(convert_sample, transition.targets) for transition in legal):
                return name
    return None
