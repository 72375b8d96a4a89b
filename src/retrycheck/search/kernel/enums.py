"""The kinds, flags and tuple positions that the mutable records of `machine.py` hold."""

from enum import IntEnum


class ActionKind(IntEnum):
    """The kinds of `semantics.execution.actions`, by the same names."""

    DELIVER = 0
    RETRY = 1
    REDELIVER = 2
    DROP = 3
    REJECT = 4
    LATE = 5
    FORGET_KEYS = 6
    FORGET_ROWS = 7
    FORGET_TABLE = 8  # It names no input.
    STOP_FAULTS = 9  # An input takes the actions before it, and an attempt those after it.
    STEP = 10
    CRASH = 11  # The faults of an attempt are the kinds from here to `LAG`.
    STALE = 12
    EXPIRE = 13
    TRANSIENT = 14
    LOSE = 15
    TIMEOUT = 16
    RESEND = 17
    ERROR = 18
    ERROR_AFTER = 19
    DISCONNECT = 20
    DEADLOCK = 21
    LAG = 22
    REPLAY = 23
    IGNORE_KEY = 24
    SNAPSHOT = 25
    MISS = 26
    COMMIT = 27
    OTHER_ROW = 28
    DELETED_ROW = 29
    NEW_VERSION = 30
    RENAME = 31  # Not an action: the trace violates the goal once a permutation renames its inputs.
    ARISE = 32  # Not an action: the input with its index is the next that arises.


# An action is its `ActionKind`, its choice, and an index or `NONE`.
ACTION_WORD_COUNT = 3


class Presence(IntEnum):
    """The flags of the summary cell of an input."""

    IS_IDLE = 1  # No attempt of any input runs.
    IS_RUNNING = 2
    IS_CURRENT = 4  # It has an attempt that is not stale.
    HAS_ROOM = 8  # A slot is free, and its member has room.
    HAS_WITNESS = 16  # An attempt of any input is a witness.
    ONE_ATTEMPT = 32  # The higher bits count its attempts, if it counts its copies.


class Delivery(IntEnum):
    IS_STARTED = 1
    IS_SETTLED = 2
    IS_DROPPED = 4
    ONE_FAILURE = 8


class Claim(IntEnum):
    """What the open transactions have done to a row."""

    FREE = 0
    LOCKED = 1
    WRITTEN = 2  # Locked and written.


class Application(IntEnum):
    """The elements of what a target stores under a key."""

    VALUES = 0
    OUTCOME = 1
    RESULT = 2
    OWNER = 3
    SENDER = 4  # The input, if the key can expire or the call is eager.
    IS_FORGOTTEN = 5


class Arisen(IntEnum):
    """The elements of an input of a poller or of a continuation."""

    OPERATION = 0
    FIELDS = 1
    PARENT = 2


class LateCall(IntEnum):
    """The elements of a late call. Its request is the pair of a name and values."""

    POINT = 0
    REQUEST = 1
    IS_INTERLEAVED = 2


class EventKind(IntEnum):
    """An event starts with its kind, and the subject that the comment names."""

    OVERWRITE = 0  # A commit replaced a row: an entry of `Attempt.overwrites`.
    EFFECT = 1  # An attempt had effects: the argument of `interrupt_attempt`.
    EXPIRY = 2  # A `ttl` lock expired: the lock.
    INCREMENT = 3  # A commit incremented a version column: the effect that describes it.
    APPEND = 4  # A transaction added a row to a key of a table that is not unique: its name.
    REPLACEMENT = 5  # A commit replaced a locked row: its name.
    DEPENDENCY = 6  # A serializable transaction committed: its writes and its named rows.
    CHANGE = 7  # A commit changed cells: the argument of `apply_commit_event`.
    COPY = 8  # A call stored a key of an external that receives copies: its name.
    REPLY = 9  # A callee of a pooled search has ended: its input and its reply.


class Precision(IntEnum):
    """Which executions the main search of a leaf has. A leaf tries them in this order."""

    POOLED = 0  # A superset of `RELAXED`, whose states do not combine attempts.
    ATOMIC = 1  # `RELAXED`, in which all attempts but a witness start with their first effect.
    RELAXED = 2  # A superset, which can only prove.
    FUSED = 3  # A subset, which can only find a violation.
    EXACT = 4


class Status(IntEnum):
    """What has become of the acting attempt."""

    RUNNING = 0
    FAILED = 1
    DISABLED = 2  # The action waits, or does not apply.
    ENDED = 3
    RAISED = 4  # It fails, unless `on_error` catches that.
