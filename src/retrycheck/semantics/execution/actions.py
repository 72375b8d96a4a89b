"""The kinds of `Action`. A member that a kind does not list is `None`.

| Kind | Members | Transition |
|---|---|---|
| `deliver`, `retry` | `input_index` | starts an attempt in the first free slot |
| `redeliver` | `input_index`, `index` | the same; see `SAME_RECORD` |
| `drop` | `input_index` | settles the input |
| `step` | `slot`, `choice`, `index` | takes the snapshot that the point needs, or runs the point |
| `crash` | `slot` | ends the attempt; its `ttl` and `unlimited` locks become orphans |
| `stale` | `slot` | the attempt no longer occupies its member |
| `expire` | `slot` | at `Acquire`: the holder's `ttl` lock expires, and this attempt takes it |
| `transient` | `slot`, `choice` | at `Send`: the call yields the transient outcome `choice` |
| `lose` | `slot` | at `Send`: the call is not applied now, and can only time out |
| `timeout` | `slot` | at `Reply`: runs `on_timeout`, or fails the attempt |
| `resend` | `slot` | at `Reply`: times out, spends a retry and returns to the `Send` |
| `late` | `input_index`, `choice`, `index` | applies `Delivery.late_calls[index]`, with `choice` |
| `error` | `slot` | at one of `Program.error_points`: raises an error, with no effect |
| `error_after` | `slot`, `choice` | the same, after the effect of `step` with that `choice` |
| `lag` | `slot`, `index` | at a `lagging` read: misses the commits of `list_lags(...)[index]` |
| `forget_keys` | `input_index`, `choice` | the external `choice` forgets the keys of the input |
| `forget_rows` | `input_index`, `choice` | the table `choice` loses the rows of the input |
| `forget_table` | `choice` | the table `choice` loses its initial rows |
| `disconnect` | `slot` | the attempt loses its connection to the database |
| `deadlock` | `slot` | at `Acquire`: the attempt waits in a cycle, which is a violation |
| `stop_faults` | | only with `Checks.has_recovery` |
| `reject` | `input_index` | the recoverability baseline only, so never in a trace |

Where real systems differ, `Environment.has_alternatives` adds these:

| Kind | Members | Transition |
|---|---|---|
| `replay` | `slot` | at `Send`: a repeat with other values yields the stored result |
| `ignore_key` | `slot` | with `null` in the key: `Acquire` takes no lock, or an insert adds a row |
| `snapshot` | `slot` | at `Acquire`: takes the snapshot of the transaction |
| `miss` | `slot`, `choice` | at `Statement`: misses a row of `Attempt.replaced_rows` |
| `other_row` | `slot`, `choice`, `index` | sees `KeyHistory.rows[index]`, and takes no lock |
| `deleted_row` | `slot` | at a read: sees the snapshot's row in place of its own new one |
| `new_version` | `slot`, `choice` | in MySQL: stores a version of a row that stays as it is |
| `commit` | `slot` | at a serializable `Commit`: commits in spite of a read-write conflict |

The `choice` of a `step` at a `Send` is `None` for a lookup and for a plain repeat, and
otherwise one of `Send.outcomes`. With an outcome, `index` selects one of `Scenario.call_results`,
and `None` generates new values. At a point that contains `expired()`, `choice` is an integer whose
bit n is the value of the nth evaluation; all bits are set once faults have stopped. Otherwise it is
`None`, as it is for a snapshot.

A fault is offered only where it can be observed: `expire` at an `Acquire`, and the others as
`attempt_actions.py` states.
"""

DELIVER = "deliver"
RETRY = "retry"
REDELIVER = "redeliver"
DROP = "drop"
STEP = "step"
CRASH = "crash"
STALE = "stale"
EXPIRE = "expire"
TRANSIENT = "transient"
LOSE = "lose"
TIMEOUT = "timeout"
RESEND = "resend"
LATE = "late"
ERROR = "error"
ERROR_AFTER = "error_after"
DISCONNECT = "disconnect"
DEADLOCK = "deadlock"
LAG = "lag"
FORGET_KEYS = "forget_keys"
FORGET_ROWS = "forget_rows"
FORGET_TABLE = "forget_table"
STOP_FAULTS = "stop_faults"
REJECT = "reject"
REPLAY = "replay"
IGNORE_KEY = "ignore_key"
SNAPSHOT = "snapshot"
MISS = "miss"
OTHER_ROW = "other_row"
DELETED_ROW = "deleted_row"
NEW_VERSION = "new_version"
COMMIT = "commit"

# At `Environment.copy_counters`, a redelivery beside a running attempt adds a copy of the message,
# unless the operation has a retry window.
# With this `index` it adds none, so the return of either attempt settles the record. At
# `Environment.late_acknowledgers`, a redelivery with this `index` leaves a settled input settled.
SAME_RECORD = 0

START_KINDS = frozenset((DELIVER, RETRY, REDELIVER))
CALL_FAULT_KINDS = frozenset((TRANSIENT, LOSE, TIMEOUT, RESEND, LATE))
FAULT_KINDS = CALL_FAULT_KINDS | {
    REDELIVER,
    DROP,
    CRASH,
    STALE,
    EXPIRE,
    ERROR,
    ERROR_AFTER,
    DISCONNECT,
    LAG,
    FORGET_KEYS,
    FORGET_ROWS,
    FORGET_TABLE,
}
