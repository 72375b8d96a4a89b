"""The paths through an operation, as a tree of points that share their events.

After a *join*, one trail has the events of both branches of an `if`. Such an event is *optional*:
it has taken place only if `before.guard` holds. What `before` says is true if it has. An analysis
may treat an optional event as one that can have happened, but must ask `Point.has_run` before it
relies on it. It is a statement, a send without a fault, or the commit of a single statement.
"""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.expressions import Expression, Fresh
from retrycheck.model.steps import (
    Call,
    Isolation,
    Lock,
    Publish,
    Read,
    Return,
    TableStatement,
    Transaction,
)
from retrycheck.rules.terms import (
    Column,
    Condition,
    Conditions,
    PathTerm,
    PathTerms,
    Reply,
    decide_conditions,
)

CallFault = Literal["transient", "timeout"]
SNAPSHOT_LEVELS = ("snapshot", "serializable")


@dataclass(slots=True, eq=False)
class Point:
    """A prefix of a path. `trail` holds its events in order, and `locks` the locks it holds.

    `branches` holds the index of each `if` that it may have passed, with the value of the
    condition. `guard` holds the conditions of the enclosing branches that a join can follow, and
    `guard_index` is the index of the outermost of them.
    """

    bindings: dict[str, BoundValue]
    conditions: Conditions
    trail: tuple[Event, ...]
    locks: tuple[Acquire, ...]
    transaction: Transaction | None
    branches: tuple[tuple[int, bool], ...] = ()
    guard: tuple[Condition, ...] = ()
    guard_index: int = 0

    def copy(self) -> Point:
        return Point(
            self.bindings,
            self.conditions,
            self.trail,
            self.locks,
            self.transaction,
            self.branches,
            self.guard,
            self.guard_index,
        )

    def add_event(self, event: Event) -> Point:
        point = self.copy()
        point.trail = (*self.trail, event)
        return point

    def add_conditions(self, *conditions: Condition) -> Point:
        point = self.copy()
        point.conditions = self.conditions | dict(conditions)
        return point

    def add_condition(self, atom: PathTerm, value: bool) -> Point:
        return self.add_conditions((atom, value))

    def add_binding(self, name: str | None, value: BoundValue) -> Point:
        if name is None:
            return self
        point = self.copy()
        point.bindings = {**self.bindings, name: value}
        return point

    def includes_event(self, event: Event) -> bool:
        return event.position < len(self.trail) and self.trail[event.position] is event

    def has_run(self, event: Event) -> bool | None:
        """Return whether `event` of the trail has taken place, or `None` if a join hides that."""
        guard = event.before.guard
        return decide_conditions(guard, self.conditions) if guard else True


class JoinedBinding(NamedTuple):
    """A binding after a join: `first` if `condition` is true, and otherwise `second`."""

    condition: PathTerm
    first: BoundValue | None
    second: BoundValue | None


@dataclass(slots=True, eq=False)
class Event:
    """One step on a path. `index` is that of the step, and `before` is the point before it.

    A *unit* is a transaction, or a step outside a transaction; `unit` is its index.
    """

    index: int
    unit: int
    before: Point

    @property
    def position(self) -> int:
        return len(self.before.trail)


@dataclass(slots=True, eq=False)
class Statement(Event):
    """A table statement. `values` is for a new row, and `assignments` for an existing one.

    `previous_read` is the last read of the same row, if no write to the table follows it.
    """

    operation: str
    step: TableStatement
    table: str
    key: PathTerms
    isolation: Isolation
    previous_read: Statement | None
    values: dict[str, PathTerm] = field(default_factory=dict)
    assignments: dict[str, PathTerm] = field(default_factory=dict)
    where: PathTerm | None = None

    @property
    def is_write(self) -> bool:
        return not isinstance(self.step, Read)

    @property
    def is_locking_read(self) -> bool:
        return isinstance(self.step, Read) and self.step.for_update

    @property
    def can_wait(self) -> bool:
        return self.is_write or self.is_locking_read

    @property
    def has_fresh_key(self) -> bool:
        return any(isinstance(expression, Fresh) for expression in self.step.key)

    def get_column(self, name: str) -> Column:
        return Column(self.index, self.table, self.key, name, self.is_lagging)

    @property
    def is_lagging(self) -> bool:
        return isinstance(self.step, Read) and self.step.lagging

    @property
    def reads_snapshot(self) -> bool:
        if self.is_lagging:
            return False
        if self.isolation == "mysql_repeatable_read":
            return isinstance(self.step, Read) and not self.step.for_update
        return self.isolation in SNAPSHOT_LEVELS


@dataclass(slots=True, eq=False)
class Send(Event):
    """A publish or a call. A send with an earlier `key` is a repeat; without one it never is.

    `declared_key` is the `key` of a call, also if the receiver ignores it.
    `is_deferred` marks an outbox publish in a transaction, which takes effect at the commit.
    `duplicate_outcome` is the `on_duplicate` of the external. With `can_reply_vary`, a repeat need
    not yield the stored reply. The rejection of a callee is one of `stored_rejections`, or else a
    transient fault with `is_rejected`. A lookup is a `read_only` call that can yield anything.
    """

    operation: str
    step: Publish | Call
    target: str
    key: PathTerms | None
    values: dict[str, PathTerm]
    declared_key: PathTerms = ()
    is_deferred: bool = False
    is_read_only: bool = False
    is_lookup: bool = False
    overwrites: bool = False
    outcomes: PathTerms = ()
    failed_outcomes: PathTerms = ()
    stored_rejections: PathTerms = ()
    duplicate_outcome: str | None = None
    can_reply_vary: bool = False
    is_rejected: bool = False
    ignores_rejection: bool = False
    fault: CallFault | None = None
    fault_outcome: str | None = None

    def get_reply(self, member: str) -> Reply:
        return Reply(
            self.index,
            self.target,
            None if self.can_reply_vary else self.key,
            member,
            self.outcomes if member == "outcome" and not self.is_lookup else (),
            self.duplicate_outcome is not None,
            self.can_reply_vary,
            self.is_lookup,
        )

    @property
    def can_be_resent(self) -> bool:
        return isinstance(self.step, Call) and self.step.retry

    @property
    def can_decline(self) -> bool:
        """Whether the call can have an outcome that is an observation, and no work."""
        return bool(self.failed_outcomes or self.stored_rejections)

    @property
    def calls_external(self) -> bool:
        return isinstance(self.step, Call) and not self.step.calls_operation

    @property
    def uses_connection(self) -> bool:
        """Whether the send raises an error once the attempt has lost its database connection."""
        return isinstance(self.step, Publish) and self.step.outbox is not None

    @property
    def reconciles(self) -> bool:
        """Whether the baseline of recoverability has the fault of this call."""
        step = self.step
        return isinstance(step, Call) and (
            step.reconciles or (self.is_rejected and not self.ignores_rejection)
        )

    @property
    def is_unnoticed(self) -> bool:
        """Whether this is a timeout after which the attempt goes on as it does after a reply."""
        step = self.step
        is_ignored = isinstance(step, Call) and step.on_timeout == () and step.binding is None
        return self.fault == "timeout" and is_ignored

    @property
    def does_work(self) -> bool:
        return not (self.is_read_only or self.step.bookkeeping)


BoundValue = PathTerm | Statement | Send | JoinedBinding


@dataclass(slots=True, eq=False)
class Acquire(Event):
    """A `lock` step, which took the lock unless `is_busy`."""

    step: Lock
    key: PathTerms
    is_busy: bool


@dataclass(slots=True, eq=False)
class Begin(Event):
    """The start of a transaction."""


@dataclass(slots=True, eq=False)
class Commit(Event):
    """The end of a unit, whose last step has `index`. `changes` are its writes and publishes."""

    changes: tuple[Statement | Send, ...]


@dataclass(slots=True, eq=False)
class Ending:
    """A `return`. `step` is `None` at the end of the operation."""

    point: Point
    step: Return | None
    values: dict[str, PathTerm]

    @property
    def status(self) -> str:
        return "ok" if self.step is None else self.step.status

    @property
    def is_rejection(self) -> bool:
        return self.step is not None and self.step.rejected


@dataclass(slots=True, eq=False)
class Paths:
    """Every path through `operation`. A step has one event for each path that reaches it.

    `actions` holds the point after each commit of a change and each immediate send. `failures`
    holds the points of each `fail` and each unique violation. `operands` holds each term that fails
    its step if it is null, and `missing_rows` the points at which one is null for lack of a row.
    `deduplicating_keys` holds each part of the key of an insert, a lock or a keyed call.
    `references` holds each use of an input field or a binding, with the index of its step.
    `joined_conditions` holds the condition of each `if` whose branches were joined.
    `comparisons` holds, for each table, its compared columns and what they are compared with.
    """

    operation: Operation
    nullable_fields: frozenset[str]
    statements: list[Statement] = field(default_factory=list)
    sends: list[Send] = field(default_factory=list)
    acquires: list[Acquire] = field(default_factory=list)
    actions: list[Point] = field(default_factory=list)
    endings: list[Ending] = field(default_factory=list)
    failures: list[Point] = field(default_factory=list)
    operands: list[tuple[Point, PathTerm]] = field(default_factory=list)
    missing_rows: list[Point] = field(default_factory=list)
    deduplicating_keys: list[tuple[Point, PathTerm]] = field(default_factory=list)
    references: dict[tuple[int, Expression], None] = field(default_factory=dict)
    joined_conditions: dict[PathTerm, None] = field(default_factory=dict)
    comparisons: dict[str, dict[tuple[str, PathTerm], None]] = field(default_factory=dict)
