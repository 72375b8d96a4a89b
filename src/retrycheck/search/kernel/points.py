"""The expression nodes and program points of `tables.Model`, in the conventions of `tables.py`."""

from enum import IntEnum

from retrycheck.search.native.records import Record


class NodeKind(IntEnum):
    """The comment names the operands of a leaf. Other operands are nodes."""

    CONSTANT = 0  # A value.
    INPUT_FIELD = 1  # An index into the input's fields, and for a poller a list as below.
    ROW_COLUMN = 2  # An index into the key and then the columns.
    REGISTER = 3  # A register, and a list of (step, `Source`, operand) for race freedom.
    EXISTS = 4  # The same.
    FRESH = 5  # A site.
    EXPIRED = 6  # The entries that observe false and true.
    NOT = 7
    ERASE = 8  # Maps a value that nothing observes to one of its type (docs/reductions.md).
    AND = 9
    OR = 10
    BINARY = 11


class Source(IntEnum):
    """How a step defines a variable. The comment names the operand."""

    LET = 0  # A node.
    EXISTENCE = 1
    KEY = 2  # A position in the key.
    COLUMN = 3  # The position of a cell.
    NOTHING = 4
    AGGREGATE = 5  # An `Output`.


class BinaryOperator(IntEnum):
    EQUAL = 0
    NOT_EQUAL = 1
    LESS = 2
    LESS_OR_EQUAL = 3
    GREATER = 4
    GREATER_OR_EQUAL = 5
    ADD = 6
    SUBTRACT = 7
    STRING_LESS = 8
    STRING_LESS_OR_EQUAL = 9
    STRING_GREATER = 10
    STRING_GREATER_OR_EQUAL = 11


class Node(Record):
    """A node of an expression. `operator` applies to the kind `BINARY`."""

    kind: NodeKind
    operator: BinaryOperator
    left: int
    right: int


class PointKind(IntEnum):
    ASSIGN = 0
    BRANCH = 1
    READ = 2
    INSERT = 3
    UPDATE = 4
    DELETE = 5
    EMIT = 6
    SEND = 7
    REPLY = 8
    COMMIT = 9
    ACQUIRE = 10
    RELEASE = 11
    FINISH = 12
    ABORT = 13
    AGGREGATE = 14


class Conflict(IntEnum):
    FAIL = 0
    IGNORE = 1
    UPDATE = 2


class Lifetime(IntEnum):
    SESSION = 0
    TTL = 1
    UNLIMITED = 2


class ReplyKind(IntEnum):
    ANSWERED = 0
    REFUSED = 1
    TRANSIENT = 2
    LOST = 3
    AWAITED = 4


class Output(IntEnum):
    """What a statement binds, besides an index into the key and then the columns."""

    EXISTS = -1
    MATCHED = -2
    NOTHING = -3
    COUNT = -4
    SUM = -5


class Point(Record):
    """A program point. The points of all operations share one table.

    | Member | Meaning |
    |---|---|
    | `other_point` | the `else`, `on_busy` or `on_timeout` continuation |
    | `expression` | the node of the assigned value, the condition or `where` |
    | `target` | the register, table, call, lock name or result signature |
    | `key`, `values` | lists of nodes; `values` of an insert has one for each column |
    | `assignments` | a list with a node, or `NONE`, for each column |
    | `outputs` | a list of pairs: a register, and an `Output` or a member of a call's result |
    | `scope_tables` | the list of the tables that the transaction names |
    | `entry` | the observation that a reply counts |
    | `assigns_values` | an upsert that has no `set` |
    | `always_changes` | a write that is work whenever it matches |
    | `dead_changes` | a list of conditions, each of which holds if it changes one dead column |
    | `final_...` | a column, and a list of its values at which an update misses for good |
    | `result_parts` | a list of the positions at which an inserted key is the result of a call |
    | `handler_...` | the start of its `on_error`, and the number of locks around that |
    | `is_pause_point`, `leads_to_abandonment` | it is among `pause_points`, `abandoning_points` |
    | `status`, `member_numbers` | the literal of a `return`, and a list that names its `values` |
    | `is_failure` | a `fail` that settles its input |
    | `skips_unchanged` | a write that keeps no new version of a row that it leaves as it is |
    | `can_replace`, `can_miss` | a statement that can replace a row, or miss the replacement |
    | `follows_reinsert`, `can_add_version` | it is among the `reinserts`, the `unchanged_writes` |
    | `can_wait` | a point that can wait for a lock |
    | `is_decision` | a point from which the attempt can learn something |
    | `is_fallible`, `is_immediate` | it can raise an error; it can do so after its effect |
    | `uses_connection` | it fails once the connection is lost |
    | `shows_disconnection` | the connection can be lost just before it, to some effect |
    | `is_inert`, `is_relaxed_inert` | a write whose row nothing sees, or that only waits for it |
    | `is_plain_lease` | a lock that can always expire, and so excludes nothing |
    | `unmonitored_registers` | `live_registers`, without those that only race freedom reads |
    | `unexposed_registers` | a list of the generated values that no root can know yet |
    | `reads_permanent_rows` | a plain read, outside a transaction, of a table that only grows |
    | `is_mover` | a lock that is observed only by waiting for it (docs/reductions.md) |
    """

    kind: PointKind
    step: int
    live_registers: int
    unmonitored_registers: int
    unexposed_registers: int
    next_point: int
    other_point: int
    expression: int
    target: int
    key: int
    values: int
    assignments: int
    outputs: int
    scope_tables: int
    on_conflict: Conflict
    lifetime: Lifetime
    reply_kind: ReplyKind
    entry: int
    result_parts: int
    status: int
    member_numbers: int
    handler_point: int
    handler_lock_count: int
    is_silent: bool
    is_let: bool
    expired_count: int
    is_deferred: bool
    needs_snapshot: bool
    is_serializable: bool
    is_for_update: bool
    assigns_values: bool
    always_changes: bool
    dead_changes: int
    final_column: int
    final_values: int
    skips_unchanged: bool
    can_replace: bool
    can_miss: bool
    follows_reinsert: bool
    can_add_version: bool
    can_wait: bool
    can_take_snapshot: bool
    is_decision: bool
    is_fallible: bool
    is_immediate: bool
    uses_connection: bool
    shows_disconnection: bool
    is_lagging: bool
    is_pause_point: bool
    leads_to_abandonment: bool
    is_abandoned: bool
    is_failure: bool
    is_rejected: bool
    is_mover: bool
    reads_permanent_rows: bool
    is_plain_lease: bool
    is_inert: bool
    is_relaxed_inert: bool
