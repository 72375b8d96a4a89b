"""An operation as a graph of program points, which the interpreter and the kernel both run.

A transition of an attempt runs the point at which it stands. It then goes on through *silent*
points (an `Assign`, or a `Branch` without `expired()`), as does the start of an attempt. It stops
before a silent point whose evaluation fails; the next `step` of the attempt is then that failure.
Finally it clears the registers that are not live. Members named `next_point` or `..._point` index
`Program.points`.
"""

from typing import Literal

from retrycheck.model.expressions import Binding, BindingMember, Exists, Expression
from retrycheck.model.steps import (
    Call,
    Fail,
    If,
    Isolation,
    Let,
    Lock,
    PrefixRead,
    Publish,
    Read,
    Return,
    Step,
    TableStatement,
    Transaction,
)
from retrycheck.schema.values import Value
from retrycheck.semantics.execution.ambiguous_reads import waits_for_row_lock
from retrycheck.semantics.properties.provider_keys import SourceCell

# What an expression can read of a binding. The register of `Exists` holds true or `None`.
Variable = Binding | BindingMember | Exists
ReplyKind = Literal["answered", "refused", "transient", "lost", "awaited"]
NOT_FOUND = "not found"


class TransactionScope(Value, frozen=True):
    """`tables` holds the tables that the statements of `step` name."""

    step: Transaction
    tables: frozenset[str]

    @property
    def isolation(self) -> Isolation:
        return self.step.isolation


class Assign(Value, frozen=True):
    """Evaluates `expression` into `register`, which is `None` if no expression reads it."""

    step: Let | Call
    register: int | None
    expression: Expression
    next_point: int


class Branch(Value, frozen=True):
    """`expired_count` is the number of occurrences of `expired()` in the condition."""

    step: If
    expired_count: int
    then_point: int
    else_point: int


class Statement(Value, frozen=True):
    """A table statement. `outputs` holds the registers that its `as` defines.

    `result_parts` holds the positions at which the key of an insert is the result of a call.
    """

    step: TableStatement
    scope: TransactionScope | None
    expired_count: int
    outputs: tuple[tuple[int, Variable], ...]
    next_point: int
    result_parts: tuple[int, ...] = ()

    @property
    def can_miss(self) -> bool:
        """Whether the statement, after a wait, can overlook a row that was inserted meanwhile."""
        is_read_committed = self.scope is None or self.scope.isolation == "read_committed"
        return is_read_committed and waits_for_row_lock(self.step)

    @property
    def is_lagging(self) -> bool:
        return isinstance(self.step, Read) and self.step.lagging

    @property
    def is_serializable(self) -> bool:
        return (
            self.scope is not None
            and self.scope.isolation == "serializable"
            and not self.is_lagging
        )

    @property
    def needs_snapshot(self) -> bool:
        """Whether the transaction must have taken its snapshot before this statement runs."""
        if self.scope is None or self.scope.isolation == "read_committed" or self.is_lagging:
            return False
        is_plain_read = isinstance(self.step, Read) and not self.step.for_update
        return is_plain_read or self.scope.isolation != "mysql_repeatable_read"


class Aggregate(Value, frozen=True):
    """A read by prefix. Its members are as in `Statement`."""

    step: PrefixRead
    scope: TransactionScope | None
    expired_count: int
    outputs: tuple[tuple[int, Variable], ...]
    next_point: int

    @property
    def is_lagging(self) -> bool:
        return self.step.lagging

    @property
    def is_serializable(self) -> bool:
        return (
            self.needs_snapshot
            and self.scope is not None
            and self.scope.isolation == "serializable"
        )

    @property
    def needs_snapshot(self) -> bool:
        return (
            self.scope is not None
            and self.scope.isolation != "read_committed"
            and not self.is_lagging
        )


class Emit(Value, frozen=True):
    """A publish. `is_deferred` is set for one with an outbox inside a transaction."""

    step: Publish
    is_deferred: bool
    next_point: int


class Send(Value, frozen=True):
    """The first half of a call, which continues at one of its `Reply` points.

    `key` and `values` replace those of `step`: with `retry`, a preceding `Assign` evaluates each
    `fresh()`, so that a resend evaluates to the same arguments. An application generates a result
    at `site`, which is `None` if no operation of the slice reads an opaque member of a call of this
    target. Each register of `members` receives that member of the applied or stored result; it
    receives `None` from `on_duplicate` and from every reply that is not `answered`.

    `answered_points` covers `outcomes` and `on_duplicate`. `refused_point`, for a repeat with other
    values, is set for a keyed call of an external. `outcomes`, `failed_outcomes` and `on_mismatch`
    are those of `get_provider`. If a part of the key is read from a column, and the target is among
    `Checks.collision_targets`, `source_cell` names it and `source_row` gives the key of that row.

    `storage` tells what the target keeps under the key: the `first` application, the `latest` one
    for `overwrite`, or the latest one `for_lookup` only. A lookup is a `read_only` call with
    `is_lookup`, whose `answered_points` include `NOT_FOUND`. If the target is an operation that
    runs in the slice, the caller waits for it at `awaited_point`.
    """

    step: Call
    key: tuple[Expression, ...]
    values: dict[str, Expression]
    is_read_only: bool
    has_shared_values: bool
    outcomes: tuple[str, ...]
    on_duplicate: str | None
    site: int | None
    members: tuple[tuple[int, str], ...]
    answered_points: dict[str, int]
    transient_points: dict[str, int]
    refused_point: int | None
    lost_point: int
    failed_outcomes: tuple[str, ...]
    on_mismatch: Literal["fail", "replay"] | None
    source_cell: SourceCell | None
    source_row: tuple[Expression, ...]
    storage: Literal["first", "latest", "for_lookup"] | None
    is_lookup: bool
    ignores_rejection: bool
    awaited_point: int | None


class Reply(Value, frozen=True):
    """The second half of a call.

    `step` goes to `next_point` if the kind is `answered` or `transient`, fails the attempt if it is
    `refused`, and is disabled if it is `lost`. Every kind but `transient` can time out, to
    `timeout_point` or into a failure, and with `retry` can resend, to `send_point`. `Assign` points
    at `next_point` and `timeout_point` bind the outcome. At the kind `awaited`, `step` waits for
    the callee, and then continues as one of `answered_points` does.
    """

    step: Call
    kind: ReplyKind
    outcome: str | None
    is_read_only: bool
    next_point: int | None
    timeout_point: int | None
    send_point: int
    answered_points: tuple[int, ...] = ()


class Commit(Value, frozen=True):
    scope: TransactionScope
    next_point: int

    @property
    def step(self) -> Transaction:
        return self.scope.step


class Acquire(Value, frozen=True):
    """`busy_point` is `None` if the step waits."""

    step: Lock
    next_point: int
    busy_point: int | None
    scope: TransactionScope | None

    @property
    def can_take_snapshot(self) -> bool:
        return self.scope is not None and self.scope.isolation in ("snapshot", "serializable")


class Release(Value, frozen=True):
    """Removes the last entry of `Attempt.locks`."""

    step: Lock
    next_point: int


class Finish(Value, frozen=True):
    """A `return`, which follows its own `Commit` (unless `rollback`) and `Release` points.

    The implicit `return: ok` has the step index `IMPLICIT_RETURN_INDEX`. A `fail` with `abandoned`
    also settles its input, and is a `return` with `rollback` here.
    """

    step: Return


class Abort(Value, frozen=True):
    step: Fail


Point = (
    Assign
    | Branch
    | Statement
    | Aggregate
    | Emit
    | Send
    | Reply
    | Commit
    | Acquire
    | Release
    | Finish
    | Abort
)

IMPLICIT_RETURN_INDEX = -1


class Handler(Value, frozen=True):
    """An `on_error` that starts at `point`, within `lock_count` locks."""

    point: int
    lock_count: int


class Program(Value, frozen=True):
    """`registers` numbers the variables that some expression reads.

    `live_registers` gives, for each point, those that can be read from there before they are
    defined, and those that the monitor of race freedom retains.
    `steps` lists the steps of the operation by index. `error_points` holds the points
    that can raise an error which no crash subsumes. `replaceable_tables` holds the tables in which
    it can replace a row for which a statement of the slice waits. `handlers` has the points whose
    errors are caught. From `abandoning_points`, each path without a fault is abandoned before
    another write. `pause_points` precede a compensation or its transaction. `unexposed_registers`
    has, for some points, the generated values that no root can know before the point has run.
    """

    operation: str
    points: tuple[Point, ...]
    entry_point: int
    registers: dict[Variable, int]
    live_registers: tuple[frozenset[int], ...]
    steps: tuple[Step, ...]
    error_points: frozenset[int]
    replaceable_tables: frozenset[str]
    handlers: dict[int, Handler]
    abandoning_points: frozenset[int]
    pause_points: frozenset[int]
    unexposed_registers: dict[int, tuple[int, ...]]


def is_silent(point: Point) -> bool:
    return isinstance(point, Assign) or (isinstance(point, Branch) and not point.expired_count)


def uses_connection(point: Point) -> bool:
    """Return whether `point` raises an error once the connection to the database is lost."""
    return (
        isinstance(point, Commit)
        or (isinstance(point, Statement | Aggregate) and not point.is_lagging)
        or (isinstance(point, Emit) and point.step.outbox is not None)
        or (isinstance(point, Acquire) and point.step.lifetime == "session")
    )


def list_successor_points(point: Point) -> list[int]:
    """Return the points to which some action can move an attempt from `point`, handlers aside."""
    targets: tuple[int | None, ...]
    match point:
        case Branch():
            targets = (point.then_point, point.else_point)
        case Send():
            replies = (*point.answered_points.values(), *point.transient_points.values())
            targets = (*replies, point.refused_point, point.lost_point, point.awaited_point)
        case Reply(kind="transient"):
            targets = (point.next_point,)
        case Reply():
            resend_point = point.send_point if point.step.retry else None
            targets = (point.next_point, point.timeout_point, resend_point, *point.answered_points)
        case Acquire():
            targets = (point.next_point, point.busy_point)
        case Finish() | Abort():
            targets = ()
        case _:
            targets = (point.next_point,)
    return [target for target in targets if target is not None]
