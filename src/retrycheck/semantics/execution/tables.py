"""Table statements."""

from msgspec.structs import replace

from retrycheck.model.declarations import Table
from retrycheck.model.expressions import Binding, Exists
from retrycheck.model.steps import Delete, Insert, Read, Update, Write, counts_each_match
from retrycheck.semantics.execution import actions
from retrycheck.semantics.execution.commits import (
    commit_transaction,
    find_overwrite,
)
from retrycheck.semantics.execution.contention import find_key_history, store_key_history
from retrycheck.semantics.execution.counts import evaluate_counts
from retrycheck.semantics.execution.evaluation import Evaluator
from retrycheck.semantics.execution.notes import AlternativeNote, FailureNote, StatementNote
from retrycheck.semantics.execution.prefix_reads import select_missed_versions
from retrycheck.semantics.execution.program import Statement
from retrycheck.semantics.execution.state import PendingEffect, Row, RowId
from retrycheck.semantics.execution.transition import (
    AttemptFailedError,
    StepDisabledError,
    StepWaitsError,
    Transition,
)
from retrycheck.semantics.execution.values import Data, Datum, NamedData, Truth, convert_sample
from retrycheck.semantics.properties.monitors import Monitor


def run_statement(transition: Transition, monitor: Monitor, point: Statement) -> None:
    """Run `point`, and commit at once if it is outside a transaction."""
    step = point.step
    evaluator = Evaluator(transition, monitor, step)
    row_id = RowId(step.table, evaluator.evaluate_all(step.key))
    if not transition.context.can_name_row(row_id):
        raise StepDisabledError
    access = _RowAccess(transition, point, evaluator, row_id)
    if isinstance(step, Write) and None not in row_id.key:
        monitor.record_claim(transition, step, row_id)
    match step:
        case Read():
            access.read_row(step)
        case Insert():
            access.insert_row(step)
        case Update() | Delete():
            access.change_row(step)
    if transition.action.kind == actions.NEW_VERSION:
        access.store_unchanged_row()
    note = StatementNote(
        step,
        row_id,
        access.old_row,
        access.new_row,
        access.is_match,
        access.is_new_row,
        access.missed_versions,
    )
    transition.notes.append(note)
    access.bind_outputs()
    if access.key_history is not None:
        store_key_history(transition, access.key_history, [access.new_row] * access.is_match)
    # An insert takes no predicate lock.
    if point.is_serializable and not isinstance(step, Insert) and None not in row_id.key:
        named_rows = transition.attempt.transaction.named_rows
        transition.update_transaction(named_rows=named_rows | {row_id})
    monitor.record_statement(transition, point, note)
    if point.scope is None:
        commit_transaction(transition, monitor, None)


class _RowAccess:
    """One statement on one row. `old_row` is the row as the statement sees it.

    A write to a *hidden* row matches and can be work, but no later statement sees it. That is a row
    with `null` in its key, or another than the newest of its key.
    """

    def __init__(
        self, transition: Transition, point: Statement, evaluator: Evaluator, row_id: RowId
    ) -> None:
        self._transition = transition
        self._point = point
        self._evaluator = evaluator
        self._row_id = row_id
        self.table: Table = transition.context.slice.tables[row_id.table]
        transaction, kind = transition.attempt.transaction, transition.action.kind
        if kind == actions.IGNORE_KEY and None not in row_id.key:
            raise StepDisabledError
        self._is_hidden = None in row_id.key or kind in (actions.MISS, actions.OTHER_ROW)
        self.key_history = find_key_history(transition, point.step, row_id)
        self._is_owned = row_id in transaction.row_locks or row_id in dict(transaction.writes)
        self._is_owned |= kind == actions.OTHER_ROW
        self._overwrite = find_overwrite(transaction, row_id) if point.needs_snapshot else None
        self.missed_versions = select_missed_versions(transition, row_id)
        self.old_row = self._find_visible_row()
        if self._overwrite is not None and self._overwrite.is_append:
            is_appended = isinstance(point.step, Insert) or row_id in dict(transaction.writes)
            self._is_hidden, self._overwrite = self._is_hidden or not is_appended, None
        self.new_row: Row = None
        self.is_match = self.is_new_row = False
        evaluator.set_row(row_id, self.old_row)

    def _find_visible_row(self) -> Row:
        transition, row_id = self._transition, self._row_id
        own_writes = dict(transition.attempt.transaction.writes)
        history, overwrite, step = self.key_history, self._overwrite, self._point.step
        match transition.action.kind, transition.action.index:
            case actions.MISS, _ if row_id in transition.attempt.replaced_rows:
                transition.notes.append(AlternativeNote("replaced_row", step))
                return None
            case actions.OTHER_ROW, int(index) if history and history.is_contended:
                transition.notes.append(AlternativeNote("other_row", step))
                return history.rows[index]
            case actions.DELETED_ROW, _ if overwrite and row_id in own_writes:
                transition.notes.append(AlternativeNote("deleted_row", step))
                return overwrite.snapshot_row
            case actions.MISS | actions.OTHER_ROW | actions.DELETED_ROW, _:
                raise StepDisabledError
        if self.missed_versions:
            return self.missed_versions[0].old_row
        if row_id in own_writes and not self._point.is_lagging:
            return own_writes[row_id]
        committed_row = transition.context.get_committed_row(transition.state, row_id)
        if isinstance(self._point.step, Insert) and committed_row is None:
            # A unique index knows nothing of snapshots.
            self._overwrite = None
        return committed_row if self._overwrite is None else self._overwrite.snapshot_row

    def read_row(self, step: Read) -> None:
        if step.for_update and self.old_row is not None:
            self._lock_row()

    def change_row(self, step: Update | Delete) -> None:
        if self.old_row is None or not self._evaluator.evaluate_condition(step.where):
            return
        self._lock_row()
        if isinstance(step, Delete):
            self._write_row(step, None)
        else:
            assignments = self._evaluator.evaluate_named(step.assignments)
            self._write_row(step, self._assign_columns(self.old_row, assignments))

    def insert_row(self, step: Insert) -> None:
        values = self._evaluator.evaluate_named(step.values)
        inserted_row = self._assign_columns((None,) * len(self.table.columns), values)
        self._check_inserted_key(step)
        if None in self._row_id.key or not self.table.unique:
            self._write_row(step, inserted_row, is_append=True)
            return
        for slot, other in self._transition.list_other_attempts():
            if self._row_id in dict(other.transaction.writes):
                raise StepWaitsError(slot, self._row_id)
        if not self._is_owned:
            self._abort_if_overwritten()
        if self.old_row is None:
            self._lock_row()
            self._write_row(step, inserted_row)
        elif step.on_conflict == "fail":
            raise AttemptFailedError(FailureNote("unique_violation", self._row_id))
        elif step.on_conflict == "update":
            self._lock_row()
            if self._evaluator.evaluate_condition(step.where):
                if step.assignments is not None:
                    values = self._evaluator.evaluate_named(step.assignments)
                self._write_row(step, self._assign_columns(self.old_row, values))

    def _check_inserted_key(self, step: Insert) -> None:
        transition, key = self._transition, self._row_id.key
        if None in key:
            if not transition.environment.has_alternatives:
                raise StepDisabledError
            transition.notes.append(AlternativeNote("null_insert", step))
            if transition.action.kind != actions.IGNORE_KEY:
                raise AttemptFailedError(FailureNote("null_key"))
        elif (
            any(
                key[index] in transition.state.returned_values for index in self._point.result_parts
            )
            and transition.context.get_initial_row(self._row_id) is not None
        ):
            # By assumption, no initial row has a call's result as the key that is inserted.
            raise StepDisabledError

    def store_unchanged_row(self) -> None:
        """Make the latest commit of a row that the statement has locked visible to later reads."""
        transition, row_id = self._transition, self._row_id
        transaction = transition.attempt.transaction
        is_outdated = find_overwrite(transaction, row_id) is not None
        is_unwritten = row_id in transaction.row_locks and row_id not in dict(transaction.writes)
        if not is_outdated or not is_unwritten:
            raise StepDisabledError
        transition.notes.append(AlternativeNote("new_version", self._point.step))
        transition.update_transaction(writes=transaction.writes | {(row_id, self.old_row)})

    def bind_outputs(self) -> None:
        is_read = isinstance(self._point.step, Read)
        for register, variable in self._point.outputs:
            value: Datum = None
            if isinstance(variable, Binding):
                value = None if is_read else convert_sample(self.is_match)
            elif is_read and self.old_row is not None:
                row = self._evaluator.row
                value = Truth.TRUE if isinstance(variable, Exists) else row.get(variable.member)
            self._transition.set_register(register, value)

    def _assign_columns(self, row: Data, assignments: NamedData) -> Data:
        values = dict(assignments)
        return tuple(values.get(n, old) for n, old in zip(self.table.columns, row, strict=True))

    def _lock_row(self) -> None:
        if self._is_owned:
            return
        for slot, other in self._transition.list_other_attempts():
            if self._row_id in other.transaction.row_locks:
                raise StepWaitsError(slot, self._row_id)
        self._abort_if_overwritten()
        row_locks = self._transition.attempt.transaction.row_locks
        self._transition.update_transaction(row_locks=row_locks | {self._row_id})

    def _abort_if_overwritten(self) -> None:
        if self._overwrite is not None:
            raise AttemptFailedError(FailureNote("write_conflict", self._row_id))

    def _write_row(self, step: Write, row: Row, is_append: bool = False) -> None:
        transition, scope = self._transition, self._point.scope
        self.new_row, self.is_match = row, True
        self.is_new_row = is_append or self.old_row is None
        transition.mark_reached(step)
        is_change = is_append or row != self.old_row
        # InnoDB keeps no new version of a row that a write leaves as it is.
        is_versioned = is_change or scope is None or scope.isolation != "mysql_repeatable_read"
        transaction = transition.attempt.transaction
        if is_versioned and not self._is_hidden:
            writes = frozenset((dict(transaction.writes) | {self._row_id: row}).items())
            transition.update_transaction(writes=writes)
            if self.is_new_row and self.table.retention is not None:
                transition.update_transaction(
                    inserted_rows=transaction.inserted_rows | {self._row_id}
                )
            if is_append:
                self._rank_append(is_first_write=self._row_id not in dict(transaction.writes))
            if row is None:
                self._remember_deleted_row()
        if step.counts and (is_change or counts_each_match(step)):
            increments = evaluate_counts(self._evaluator, step.counts)
            effects = (*transaction.effects, PendingEffect(step.index, increments=increments))
            transition.update_transaction(effects=effects)
        if transition.is_counted(step):
            if transition.context.checks.monitor == "serialization":
                effect = PendingEffect(step.index, row_id=self._row_id)
            else:
                effect = PendingEffect(step.index, is_change)
            transition.update_transaction(effects=(*transaction.effects, effect))

    def _rank_append(self, is_first_write: bool) -> None:
        """The order of the inserts, and not that of their commits, decides which row is newest."""
        transition, row_ids = self._transition, {self._row_id}
        own = transition.attempt.transaction
        transition.update_transaction(
            appended_rows=own.appended_rows | row_ids if is_first_write else own.appended_rows,
            newest_appends=own.newest_appends | row_ids,
        )
        for slot, other in transition.list_other_attempts():
            newest_appends = other.transaction.newest_appends - row_ids
            transaction = replace(other.transaction, newest_appends=newest_appends)
            transition.set_slot(slot, replace(other, transaction=transaction))

    def _remember_deleted_row(self) -> None:
        transition = self._transition
        replaced_rows = transition.attempt.transaction.replaced_rows
        if (
            transition.environment.has_alternatives
            and self._row_id.table in transition.program.replaceable_tables
        ):
            transition.update_transaction(replaced_rows=replaced_rows | {self._row_id})
