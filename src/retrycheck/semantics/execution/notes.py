"""What a transition records about itself. Notes are no part of the state; descriptions use them."""

from typing import Literal, NamedTuple

from retrycheck.model.expressions import Expression
from retrycheck.model.steps import Call, If, Lock, PrefixRead, Publish, Return, Step, TableStatement
from retrycheck.schema.goals import StepReference
from retrycheck.semantics.execution.state import HeldLock, Row, RowId, Version
from retrycheck.semantics.execution.values import Data, NamedData
from retrycheck.semantics.properties.labels import Label
from retrycheck.slices.violations import ViolationCode

FailureCause = Literal[
    "fail",
    "null_arithmetic",
    "null_key",
    "unique_violation",
    "write_conflict",
    "read_conflict",
    "refused",
    "timeout",
    "callee",
    "lock_wait",
    "error",
    "error_after",
    "disconnected",
]
CallStatus = Literal[
    "applied",
    "failed",
    "repeated",
    "replayed",
    "varied",
    "refused",
    "transient",
    "lost",
    "lookup",
    "sent",
]
Alternative = Literal[
    "mismatch",
    "null_key",
    "null_insert",
    "lock_snapshot",
    "replaced_row",
    "other_row",
    "deleted_row",
    "new_version",
    "read_conflict",
    "varying_callee",
]


class BranchNote(NamedTuple):
    step: If
    is_taken: bool


class SnapshotNote(NamedTuple):
    step: TableStatement | PrefixRead | Lock


class AlternativeNote(NamedTuple):
    """The transition takes a behavior that only some real systems have."""

    alternative: Alternative
    step: Step


class InterruptionNote(NamedTuple):
    """The effect of the transition can come between two events of the attempt in `slot`."""

    slot: int


class DeadlockNote(NamedTuple):
    """The slot of each attempt of the cycle, and the lock or row for which it waits."""

    waits: tuple[tuple[int, HeldLock | RowId], ...]


class StatementNote(NamedTuple):
    """`new_row` is meaningful only if `is_match`."""

    step: TableStatement
    row_id: RowId
    old_row: Row
    new_row: Row
    is_match: bool
    is_new_row: bool = False
    missed_versions: tuple[Version, ...] = ()


class PrefixNote(NamedTuple):
    """`rows` omits `Scenario.other_rows`."""

    step: PrefixRead
    prefix: RowId
    rows: frozenset[tuple[RowId, Row]]
    row_count: int
    total: int
    missed_versions: tuple[Version, ...]


class PublishNote(NamedTuple):
    """`values` is `None` at the commit of a message that the state does not keep."""

    step: Publish
    values: Data | None
    status: Literal["deferred", "published", "repeated"]


class CallNote(NamedTuple):
    step: Call
    key: Data
    values: NamedData
    status: CallStatus


class ReplyNote(NamedTuple):
    """The reply of a callee that runs. An error has no `status`."""

    step: Call
    status: str | None
    values: NamedData


class LockNote(NamedTuple):
    step: Lock
    lock: HeldLock | None
    status: Literal["acquired", "busy", "skipped", "released"]


class ReturnNote(NamedTuple):
    step: Return
    values: NamedData


class FailureNote(NamedTuple):
    """With `is_caught`, `on_error` runs and the attempt continues."""

    cause: FailureCause
    row_id: RowId | None = None
    is_caught: bool = False


class LateClaimNote(NamedTuple):
    """The attempt reached `step` after it and another input had done work on `targets`."""

    step: TableStatement
    row_id: RowId
    targets: tuple[str, ...]


Note = (
    BranchNote
    | SnapshotNote
    | AlternativeNote
    | DeadlockNote
    | InterruptionNote
    | StatementNote
    | PrefixNote
    | PublishNote
    | CallNote
    | ReplyNote
    | LockNote
    | ReturnNote
    | FailureNote
    | LateClaimNote
)


class MonitorViolation(NamedTuple):
    """A violation as a monitor finds it.

    `target` is that of the finding. `other_input_index` is the later input of `out-of-order`.
    `labels` holds the surplus or the missing labels. `values` holds the two results or messages
    that differ. `condition` is the one that a row of counters fails.
    """

    code: ViolationCode
    target: str
    input_index: int | None = None
    step: StepReference | None = None
    other_input_index: int | None = None
    labels: tuple[Label, ...] = ()
    values: tuple[NamedData, ...] = ()
    row_id: RowId | None = None
    condition: Expression | None = None
