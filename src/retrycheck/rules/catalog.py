"""The name of each rule, and its explanation for users. This module imports nothing."""

RULE_EXPLANATIONS: dict[str, str] = {
    "no-work": (
        "There is nothing to duplicate or reorder: no write, call or publish of the operation can "
        "do work, or the key of an ordering requirement identifies a single input."
    ),
    "guarded-work": (
        "Idempotency. Each piece of work has a guard that no operation of the service can reset: "
        "an inbox row in its transaction, a status that never returns to its old value, a version "
        "that never decreases, a provider key or a message that is the same in every attempt, or "
        "values that are final. A check that does not lock its row is covered by a lock, by "
        "isolation or by a serial member. A retry cannot take a branch with other work."
    ),
    "single-delivery": (
        "Idempotency. The subscription delivers each message at most once, no publisher can send "
        "it twice, and the handler neither resends a call nor handles a timeout."
    ),
    "stable-result": (
        "Result replay. The status and the values of the result depend only on the request, on "
        "replies that a provider or callee replays, and on columns that never change after their "
        "row was created."
    ),
    "exclusive-windows": (
        "Serialization. From its first access to its last effect, an attempt is protected from the "
        "other attempts for its key: by a lock that does not expire, a row lock, a serial member, "
        "snapshot or serializable isolation, a compare-and-set, or a guard that only one can pass."
    ),
    "current-reads": (
        "Race freedom. What an attempt has read is still current when it acts on it, because of a "
        "row lock, a lock, a serial member, isolation, a compare-and-set, a repeated test or a "
        "status that keeps writers out, or because no other input writes it. Or the attempt then "
        "writes nothing that the input which outdated the read has written or used."
    ),
    "version-guard": (
        "Ordering under any delivery. All work is conditional on a version, or on another guard, "
        "that a later input has already advanced and that no operation of the service can reset."
    ),
    "ordered-transport": (
        "Ordering from runtime facts. The topic keeps the order of each key, one member handles "
        "the key with one attempt at a time, a failed message blocks its successors, and a "
        "message that was acknowledged is either never delivered again or then does no work."
    ),
    "resumed-work": (
        "Recoverability of retried inputs. Wherever an attempt stops, a retry passes every "
        "step that is still to do before it returns. Rows that other inputs use are read and "
        "written in one atomic step, apart from one row whose status keeps those inputs out. Once "
        "faults stop, an attempt cannot keep failing."
    ),
    "single-effect": (
        "Atomic recoverability. All the work of an input is one commit or one call, so a caller "
        "that gives up leaves all of it or none. Once faults stop, an attempt cannot keep failing."
    ),
    "kept-conditions": (
        "Invariants. Whatever a row holds, no commit makes it fail an `invariant` that it met, and "
        "each update keeps a value or follows one of the `transitions`."
    ),
    "determined-field": (
        "A dependency of subscribers and callees: two messages with one identity agree on a field. "
        "The identity is fresh, or it determines the field, or a guard lets only one attempt send."
    ),
}
# The rules that decide the obligation of an external, and no slice.
EFFECT_RULE_EXPLANATIONS = {
    "one-key": (
        "`once_per`. The external is `by_key`, and calls with equal values for the names send it "
        "one key, which is never null and does not expire while one of them can still be sent."
    ),
}
