"""The description of each transition of a trace."""

from typing import NamedTuple

from retrycheck.model.steps import Call, Fail, Insert, PrefixRead, Publish, Read, Step
from retrycheck.schema.goals import StepReference
from retrycheck.schema.traces import Event
from retrycheck.semantics.execution import actions
from retrycheck.semantics.execution.notes import (
    AlternativeNote,
    BranchNote,
    CallNote,
    DeadlockNote,
    FailureCause,
    FailureNote,
    InterruptionNote,
    LateClaimNote,
    LockNote,
    Note,
    PrefixNote,
    PublishNote,
    ReplyNote,
    ReturnNote,
    SnapshotNote,
    StatementNote,
)
from retrycheck.semantics.execution.program import Acquire, Commit, Point, Release, Reply
from retrycheck.semantics.execution.state import Attempt, HeldLock, RowId
from retrycheck.semantics.execution.transition import Transition
from retrycheck.semantics.execution.values import convert_sample
from retrycheck.semantics.traces.construct_events import (
    INTERNAL_ROLES,
    describe_internal_statement,
    describe_internal_step,
)
from retrycheck.semantics.traces.phrases import Phrases, format_expression, join_phrases

_INPUT_TEXTS = {
    actions.DELIVER: "input {} is delivered",
    actions.RETRY: "input {} is retried",
    actions.REDELIVER: "input {} is delivered again",
    actions.DROP: "input {} is given up, and will not be retried",
}
_FAILURE_TEXTS: dict[FailureCause, str] = {
    "null_arithmetic": "fails: arithmetic on null",
    "null_key": "fails: the key is null",
    "unique_violation": "fails: {row} already exists",
    "write_conflict": "aborts: {row} was written since the snapshot",
    "read_conflict": "aborts at the commit: {row} was written since the snapshot",
    "refused": "fails: {target} refuses a known key with other values",
    "timeout": "fails: the call to {target} times out",
    "callee": "fails: {target} answers with an error",
    "lock_wait": "fails: lock {target} is still held",
    "fail": "fails: {target}",
    "error": "fails: {step} raises an error",
    "error_after": "fails: {step} takes effect, but raises an error",
    "disconnected": "fails: {step} has no connection",
}
_CALL_SUFFIXES = {
    "applied": "",
    "failed": ", which changes nothing",
    "replayed": ", a known key with other values, which is not applied",
    "varied": ", a repeat that returns another result",
    "repeated": ", a repeat that is not applied again",
    "refused": ", a known key with other values",
    "transient": ", which cannot serve it",
    "lookup": "",
    "sent": "",
    "lost": ", but the request is lost",
}

_READ_SUFFIXES = {
    actions.LAG: "from a replica that lags",
    actions.OTHER_ROW: "where it finds one of several rows of the key",
    actions.DELETED_ROW: "which is the deleted row of its snapshot",
    actions.NEW_VERSION: "which hides the version of its snapshot",
}


class _Action(NamedTuple):
    kind: str
    text: str


def get_target(step: Step) -> str | None:
    """Return the table, topic, external, callee or lock of `step`."""
    names = (getattr(step, member, None) for member in ("table", "topic", "target", "name"))
    return next(filter(None, names), None)


class EventWriter:
    """Describes the transitions of one trace, in order."""

    def __init__(self, phrases: Phrases) -> None:
        self._phrases = phrases
        self._attempt_number: int | None = None
        self._buffered_messages: dict[tuple[int | None, int], str] = {}
        self._appended_rows: dict[int | None, set[RowId]] = {}

    def describe_transition(self, transition: Transition, attempt_number: int | None) -> Event:
        for value in transition.generated_values:
            self._phrases.forget_value(value)
        self._attempt_number = attempt_number
        action, input_index = transition.action, transition.action.input_index
        step: Step | None = None
        if action.slot is not None:
            attempt = transition.source.slots[action.slot]
            assert attempt is not None
            point = transition.program.points[attempt.point]
            kind, text = self._describe_attempt_action(transition, attempt, point)
            input_index, step = attempt.input_index, point.step
        elif action.kind == actions.LATE:
            note = next(note for note in transition.notes if isinstance(note, CallNote))
            kind, step = action.kind, note.step
            text = f"{step.target} applies the lost call of input {(input_index or 0) + 1}"
            text = join_phrases(text, "with", self._format_arguments(note))
        elif action.kind in (actions.FORGET_KEYS, actions.FORGET_ROWS):
            entries = "keys" if action.kind == actions.FORGET_KEYS else "rows"
            kind, owner = "forget", (input_index or 0) + 1
            text = f"{action.choice} loses the {entries} of input {owner}, after its retention"
        elif action.kind == actions.FORGET_TABLE:
            kind, text = "forget", f"{action.choice} loses its initial rows, after its retention"
        elif input_index is not None:
            kind, text = action.kind, _INPUT_TEXTS[action.kind].format(input_index + 1)
            if (
                action.index == actions.SAME_RECORD
                and transition.state.deliveries[input_index].is_settled
            ):
                text += ", before the acknowledgement of its earlier attempt arrives"
        else:
            kind, text = action.kind, "faults stop: leases expire, and nothing crashes any more"
        branches = [_describe_branch(n) for n in transition.notes if isinstance(n, BranchNote)]
        has_step = step is not None and step.index >= 0
        return Event(
            kind=kind,
            text="; ".join(filter(None, (text, *branches))) or "continues",
            input_index=input_index,
            attempt=attempt_number,
            step=StepReference(transition.program.operation, step.index)
            if step and has_step
            else None,
            target=get_target(step)
            if step and kind not in (actions.CRASH, actions.STALE, actions.DISCONNECT)
            else None,
            changes=self._list_changes(transition),
            is_fault=action.kind in actions.FAULT_KINDS,
        )

    def _describe_attempt_action(
        self, transition: Transition, attempt: Attempt, point: Point
    ) -> _Action:
        kind = transition.action.kind
        rollback = ", and its transaction rolls back" * bool(
            attempt.transaction.writes or attempt.transaction.effects
        )
        if kind == actions.CRASH:
            return _Action(
                kind, f"crashes before {_describe_next_step(point, self._phrases)}{rollback}"
            )
        if kind == actions.STALE:
            return _Action(kind, "keeps running while its member is handed to a new owner")
        if kind == actions.DISCONNECT:
            return _Action(kind, f"loses its database connection and its locks{rollback}")
        notes = [
            note
            for note in transition.notes
            if not isinstance(note, AlternativeNote | InterruptionNote | LateClaimNote)
        ]
        if failure := next((note for note in notes if isinstance(note, FailureNote)), None):
            target = point.step.reason if isinstance(point.step, Fail) else get_target(point.step)
            row = failure.row_id and self._phrases.format_row_id(failure.row_id)
            text = _FAILURE_TEXTS[failure.cause].format(
                row=row, target=target, step=_describe_next_step(point, self._phrases)
            )
            is_recorded = (
                failure.row_id and self._phrases.get_table(failure.row_id.table).role == "history"
            )
            if is_recorded and failure.cause == "unique_violation":
                text = "ends: another attempt has recorded this activity"
            rollback *= failure.cause != "error_after"
            if failure.is_caught:
                return _Action("error", f"{text.partition(': ')[2]}{rollback}; `on_error` runs")
            return _Action(actions.TIMEOUT if kind == actions.TIMEOUT else "fail", text + rollback)
        if isinstance(point, Commit):
            conflict = ", although a row that it read has changed" * (kind == actions.COMMIT)
            return _Action("commit", f"commits{conflict}")
        if notes and isinstance(notes[0], ReplyNote):
            call, status, values = notes[0]
            if status is None:
                text = f"receives an error from {call.target}, and `on_timeout` runs"
            else:
                text = f"receives {status} from {call.target}"
            return _Action("reply", join_phrases(text, "with", self._phrases.format_pairs(values)))
        if isinstance(point, Reply):
            return _describe_reply(kind, point)
        if notes and isinstance(notes[0], ReturnNote):
            step, values = notes[0]
            text = join_phrases(
                f"returns {step.status}", "with", self._phrases.format_pairs(values)
            )
            return _Action(
                "return",
                text + " (rejected)" * step.rejected + " (abandoned)" * step.abandoned + rollback,
            )
        action = self._describe_note(notes[0], kind)
        if kind in _READ_SUFFIXES:
            return action._replace(text=f"{action.text}, {_READ_SUFFIXES[kind]}")
        if kind == actions.MISS:
            return action._replace(
                text=f"waits, misses the row that replaced it, and {action.text}"
            )
        return action._replace(text=action.text + self._describe_result(transition))

    def _describe_result(self, transition: Transition) -> str:
        if (index := transition.action.index) is None or transition.action.kind != actions.STEP:
            return ""
        members = transition.context.scenario.call_results[index].members
        pairs = ((name, convert_sample(members[name])) for name in sorted(members))
        return f"; the result has {self._phrases.format_pairs(pairs)}"

    def _format_arguments(self, note: CallNote) -> str:
        key_text = note.key and f"key {self._phrases.format_values(note.key)}"
        return ", ".join(filter(None, (key_text or "", self._phrases.format_written(note.values))))

    def _format_resource(self, resource: HeldLock | RowId) -> str:
        if isinstance(resource, HeldLock):
            return self._phrases.format_lock(resource)
        return self._phrases.format_row_id(resource)

    def _describe_note(self, note: Note, action_kind: str) -> _Action:
        phrases = self._phrases
        match note:
            case SnapshotNote():
                return _Action("snapshot", "takes the snapshot of its transaction")
            case StatementNote():
                return _Action(type(note.step).__name__.lower(), self._describe_statement(note))
            case PrefixNote(step, prefix, _, row_count, total):
                text = f"reads the rows under {phrases.format_row_id(prefix)}: count {row_count}"
                return _Action("read", text + f", sum {total}" * (step.summand is not None))
            case PublishNote(step, _, status):
                message = self._format_message(note)
                if status == "deferred":
                    return _Action("outbox", f"adds {message} to outbox {step.outbox}")
                return _Action(
                    "publish", f"publishes {message}" + " again" * (status == "repeated")
                )
            case DeadlockNote(waits):
                first, *others = (self._format_resource(resource) for _, resource in waits)
                holders = "".join(f", whose holder waits for {name}" for name in others)
                return _Action("deadlock", f"waits for {first}{holders}, which it holds itself")
            case CallNote(step, _, _, status):
                text = join_phrases(
                    f"{'looks up the call to' if status == 'lookup' else 'calls'} {step.target}",
                    "with",
                    self._format_arguments(note),
                )
                return _Action("call", text + _CALL_SUFFIXES[status])
            case LockNote(step, None, _):
                return _Action("unlock", f"leaves lock {step.name}, which it no longer holds")
            case LockNote(_, lock, status) if lock is not None:
                name = phrases.format_lock(lock)
                if status == "released":
                    return _Action("unlock", f"releases {name}")
                if status == "skipped":
                    return _Action("lock", f"does not take {name}, because its key is null")
                if status == "busy":
                    return _Action("lock", f"finds {name} busy")
                expiry = " after its lease expires" * (action_kind == actions.EXPIRE)
                return _Action("lock", f"takes {name}{expiry}")
        return _Action("branch", "")

    def _describe_statement(self, note: StatementNote) -> str:
        step, row_id, old_row, new_row, is_match, *_ = note
        table = self._phrases.get_table(step.table)
        if (text := describe_internal_statement(note, table, self._phrases)) is not None:
            return text
        row = self._phrases.format_row_id(row_id)
        if isinstance(step, Read):
            found = (
                "no row" if old_row is None else self._phrases.format_columns(step.table, old_row)
            )
            return f"reads {row}{' for update' * step.for_update}: {found or 'the row exists'}"
        verb = f"{type(step).__name__.lower()}s"
        if not is_match:
            if old_row is None:
                return f"{verb} nothing: {row} does not exist"
            is_ignored = isinstance(step, Insert) and step.on_conflict == "ignore"
            reason = "already exists" if is_ignored else "does not satisfy `where`"
            columns = "" if is_ignored else self._phrases.format_columns(step.table, old_row)
            return f"{verb} nothing: {row} {reason}" + f" ({columns})" * bool(columns)
        if new_row is None:
            return f"deletes {row}"
        if isinstance(step, Insert) and (
            old_row is None or not self._phrases.is_unique(step.table)
        ):
            inserted = f"inserts {'' if old_row is None else 'a second '}{row}"
            return join_phrases(inserted, "with", self._phrases.format_columns(step.table, new_row))
        return f"updates {self._phrases.format_row_change(row_id, old_row, new_row)}"

    def _format_message(self, note: PublishNote) -> str:
        name = (self._attempt_number, note.step.index)
        if note.values is not None:
            fields = self._phrases.format_written(zip(note.step.values, note.values, strict=True))
            self._buffered_messages[name] = f"{note.step.topic}({fields})"
        return self._buffered_messages[name]

    def _list_changes(self, transition: Transition) -> tuple[str, ...]:
        states = transition.source, transition.state
        changes = []
        appended_rows = self._take_appended_rows(transition)
        row_ids = {row_id for state in states for row_id, _ in (*state.rows, *state.retained_rows)}
        for row_id in sorted({*row_ids, *appended_rows}, key=_get_row_order):
            if self._phrases.get_table(row_id.table).role in INTERNAL_ROLES:
                continue
            old_row, new_row = (transition.context.get_committed_row(s, row_id) for s in states)
            if row_id in appended_rows and old_row is not None and new_row is not None:
                changes.append(f"{self._phrases.format_row_change(row_id, None, new_row)}, again")
            elif old_row != new_row:
                changes.append(self._phrases.format_row_change(row_id, old_row, new_row))
        for note in transition.notes:
            if isinstance(note, PublishNote) and note.status != "deferred":
                again = " again" * (note.status == "repeated")
                changes.append(f"{self._format_message(note)} published{again}")
            elif isinstance(note, CallNote) and note.status == "applied":
                external = transition.context.slice.externals.get(note.step.target)
                if external is None or external.idempotency != "read_only":
                    changes.append(f"{note.step.target}: call applied ({transition.action.choice})")
            elif isinstance(note, CallNote) and note.status == "sent":
                index = transition.attempt.awaited_input or 0
                if index < len(transition.source.deliveries):
                    changes.append(f"{note.step.target} gets input {index + 1} again")
        first_number = len(transition.source.deliveries) + 1
        arisen = transition.state.arisen[len(transition.source.arisen) :]
        changes += [f"{a.operation} gets input {n}" for n, a in enumerate(arisen, first_number)]
        orphans = transition.state.orphaned_locks - transition.source.orphaned_locks
        changes += [f"{self._phrases.format_lock(k)} stays held" for k in sorted(orphans, key=repr)]
        return tuple(changes)

    def _take_appended_rows(self, transition: Transition) -> set[RowId]:
        """Return the rows that `transition` commits to tables without a unique constraint.

        The state keeps only the newest row of a key, so a second, equal row does not change it.
        """
        rows = self._appended_rows.setdefault(self._attempt_number, set())
        for note in transition.notes:
            if isinstance(note, StatementNote) and isinstance(note.step, Insert):
                rows.update(() if self._phrases.is_unique(note.step.table) else [note.row_id])
        attempt = transition.state.slots[transition.slot] if rows else None
        if attempt is None or attempt.transaction.writes:
            return set()
        return self._appended_rows.pop(self._attempt_number)


def _describe_branch(note: BranchNote) -> str:
    if note.step.note is not None:
        return note.step.note if note.is_taken else ""
    return f"`{format_expression(note.step.condition)}` is {str(note.is_taken).lower()}"


def _get_row_order(row_id: RowId) -> tuple[str, str]:
    return row_id.table, repr(row_id.key)


def _describe_reply(action_kind: str, point: Reply) -> _Action:
    target = point.step.target
    if action_kind == actions.RESEND:
        return _Action(actions.TIMEOUT, f"the call to {target} times out, and will be sent again")
    if action_kind == actions.TIMEOUT:
        return _Action(actions.TIMEOUT, f"the call to {target} times out, and `on_timeout` runs")
    return _Action("reply", f"receives {point.outcome} from {target}")


def _describe_next_step(point: Point, phrases: Phrases) -> str:
    step = point.step
    if isinstance(step, Read | Insert) and (
        text := describe_internal_step(step.table, phrases.get_table(step.table))
    ):
        return text
    if isinstance(point, Reply):
        return f"the reply of {point.step.target}"
    if isinstance(point, Commit):
        return "the commit"
    if isinstance(point, Acquire | Release):
        return f"{'taking' if isinstance(point, Acquire) else 'releasing'} lock {point.step.name}"
    if isinstance(step, PrefixRead):
        return f"the read on {step.table}"
    preposition = "to" if isinstance(step, Call | Publish) else "on"
    return join_phrases(f"the {type(step).__name__.lower()}", preposition, get_target(step) or "")
