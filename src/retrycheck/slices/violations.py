"""The catalog of violation codes. Reports store the codes, so they never change."""

from typing import Literal

from retrycheck.schema.values import Value

ViolationCode = Literal[
    "duplicate-work",
    "surplus-work",
    "result-differs",
    "out-of-order",
    "interleaved-effects",
    "lost-work",
    "dropped-input",
    "required-step-skipped",
    "never-completes",
    "always-fails",
    "rejected-after-work",
    "key-collision",
    "mixed-values",
    "deadlock",
    "early-input",
    "stale-read",
    "unnoticed-miss",
    "blind-overwrite",
    "interleaved-read-back",
    "outdated-copy",
    "abandoned-but-applied",
    "broken-invariant",
    "illegal-transition",
    "unfinished-row",
    "identity-reused",
    "repeated-message",
]


class ViolationKind(Value, frozen=True):
    """`explanation` says what happened, and `fix` gives the usual remedies."""

    code: ViolationCode
    title: str
    explanation: str
    fix: str


_KINDS = (
    ViolationKind(
        "duplicate-work",
        "A step did its work twice",
        "A write, call or publish that had already been executed for an input, or for another "
        "input with the same idempotency key, did work again.",
        "Insert an inbox row in the same transaction as the work, and skip the work if the row "
        "exists. For an external call, send a key that every attempt derives from the input. For "
        "a publish, derive every field from the input or from stored data.",
    ),
    ViolationKind(
        "surplus-work",
        "A retry did work that one attempt would not do",
        "No step ran twice, but a second attempt or a timeout handler took another path. Together "
        "they did more than is possible with one attempt for each input.",
        "Store the decision with the work, and check for it before choosing a branch. After a "
        "timeout, fail the attempt and let the retry learn the outcome through the provider key.",
    ),
    ViolationKind(
        "result-differs",
        "Two attempts of one request returned different results",
        "A caller that retries gets another status or other values than the first attempt "
        "returned.",
        "Store the result with the work, under the request's key, and return the stored result "
        "from every attempt.",
    ),
    ViolationKind(
        "out-of-order",
        "An earlier input did work after a later one",
        "A later input with the same key had already been handled when an earlier one did work, "
        "so older data can overwrite newer data.",
        "Guard the write with a version, as in `where: row.version < input.version`. Otherwise "
        "order the topic and route by the key, run one attempt per member with exclusive handoff, "
        "block after a failure, and discard redeliveries with an inbox.",
    ),
    ViolationKind(
        "interleaved-effects",
        "Two attempts for one key interleaved",
        "An attempt accessed shared state, another attempt with the same key had an effect, and "
        "then the first had an effect, possibly based on outdated data.",
        "Lock the row with `for_update` at the first access of one transaction, use a "
        "compare-and-set or a `session` lock in every operation that writes the data, or route "
        "by the key to a member that runs one attempt at a time.",
    ),
    ViolationKind(
        "lost-work",
        "An input was settled with its work unfinished",
        "Every input was acknowledged, answered or dropped, but some work of a run without faults "
        "is missing, and nothing will retry it.",
        "Commit the work and the record of it in one transaction, and publish through an outbox. "
        "On a timeout, a conflict or a busy lock, `fail` instead of returning, and deliver at "
        "least once.",
    ),
    ViolationKind(
        "dropped-input",
        "An input was dropped with its work unfinished",
        "The broker or the caller gave up on an input before its work was complete, and nothing "
        "will deliver it again.",
        "Acknowledge after the handler, and retry or redrive failed messages. If a person works "
        "off the dead-letter queue, `accept` this finding.",
    ),
    ViolationKind(
        "required-step-skipped",
        "An input was settled without a required step",
        "An input was acknowledged, answered or dropped without executing a step that is marked "
        "`required`.",
        "Check the condition that skips the step. Give each subscriber its own inbox key, and "
        "commit the inbox row together with the step.",
    ),
    ViolationKind(
        "never-completes",
        "An input fails forever",
        "After all faults had stopped, every retry of an input still failed, or the input waited "
        "behind one that did.",
        "Treat a duplicate as success (`on_conflict: ignore`), let claims and locks expire, send "
        "the same values with the same provider key, and requeue an input that waits for another.",
    ),
    ViolationKind(
        "always-fails",
        "An input can never succeed",
        "Every attempt of an input with these fields fails, without any fault and whatever the "
        "tables hold. It is retried forever, and can block the inputs behind it.",
        "Answer such an input with `return` and `rejected: true`, or narrow the type of the field "
        "if no sender can produce the value.",
    ),
    ViolationKind(
        "rejected-after-work",
        "An input was rejected although it had done work",
        "A `return` with `rejected: true` says that nothing was done, but this attempt or an "
        "earlier one had done work for the input.",
        "Validate before the first piece of work. Look for the input's own row first, and answer "
        "a retry with the stored result. Store a refusal, so that every attempt gives the same.",
    ),
    ViolationKind(
        "key-collision",
        "Two different calls share one provider key",
        "A call used a key that another step or input had used, so the provider did not apply it.",
        "Make the key unique for each call: add a literal for each step, as in "
        "`[refund, input.order_id]`, and derive the rest from the input's identity. If the keys "
        "of two operations never hold one value, give their fields a `namespace`.",
    ),
    ViolationKind(
        "mixed-values",
        "Two steps of one input hold the values of different attempts",
        "Two steps store or send one variable. One did its work in an attempt, and the other in a "
        "retry in which the variable had another value, so they disagree. A row under a `fresh()` "
        "key then never gets its second step.",
        "Store the value under the input's identity first, read that row back, and use what it "
        "holds in each later step. Or commit both steps together, with an outbox for a publish. "
        "After an `on_duplicate` outcome, get the result by a `lookup`.",
    ),
    ViolationKind(
        "deadlock",
        "Attempts wait for each other forever",
        "Each attempt of a cycle holds a lock for which the previous one waits, and nothing ends "
        "the wait.",
        "Take locks in one order everywhere, for example by comparing their keys with `<`, and "
        "take a `lock` before any row lock. If a timeout ends each wait, declare "
        "`lock_wait: bounded`.",
    ),
    ViolationKind(
        "early-input",
        "An input that arrives early is acknowledged and ignored",
        "The input did nothing because the input of a peer had not arrived yet. After that input "
        "it would have done work, but nothing delivers it again.",
        "Store what the input means even without the row, as a tombstone or an upsert, or `fail` "
        "so that it is retried. If it cannot overtake, declare `early_inputs: excluded`.",
    ),
    ViolationKind(
        "stale-read",
        "An attempt acted on an outdated read",
        "Another input changed a row after this attempt had read it. The attempt then did, or "
        "skipped, work as the old row suggested, and wrote data on which that input had worked.",
        "Read with `for_update` in the transaction that writes, repeat the test in the `where` of "
        "the write and check its `as`, or compute the value from `row`. For a decision on several "
        "rows, lock one parent row or use `serializable`.",
    ),
    ViolationKind(
        "unnoticed-miss",
        "A guarded write missed, and the attempt carried on",
        "Another input got there first, so a write of this attempt matched no row. The attempt "
        "did not test that, and its other work rests on the outdated read.",
        "Bind the write with `as`, and do the other work only if it matched. Run the guarded write "
        "before any call, or undo the call when it misses.",
    ),
    ViolationKind(
        "blind-overwrite",
        "An attempt wrote over a change that it never saw",
        "The attempt wrote a row, another input changed it on that basis, and the attempt then "
        "wrote it again without looking.",
        "Guard the second write by the value of the first, as in `where: row.status == running`.",
    ),
    ViolationKind(
        "interleaved-read-back",
        "An attempt read back another input's number",
        "The attempt incremented a counter and committed. Another input changed the counter before "
        "the attempt read it, so both can use the same number.",
        "Increment and read in one transaction, as `UPDATE … RETURNING` does, without `lagging`.",
    ),
    ViolationKind(
        "outdated-copy",
        "An external was left with an outdated copy of a row",
        "Two attempts sent copies of a row to one key of an `overwrite` external, in another order "
        "than that of the row's versions.",
        "Hold a `session` lock on the key from the read or write of the row until the call has "
        "returned, in every operation that sends it. Or mark the row, and let one poller send it. "
        "If a call cannot be applied after its timeout, declare `late_calls: excluded`.",
    ),
    ViolationKind(
        "abandoned-but-applied",
        "An input was abandoned, and its call was applied",
        "A `lookup` found no call, so the attempt gave the input up. The call of another attempt "
        "was applied nevertheless.",
        "Send the call again with its key instead of giving up, or cancel the key at the provider "
        "first. If a call cannot be applied after its timeout, declare `late_calls: excluded`.",
    ),
    ViolationKind(
        "broken-invariant",
        "A step broke the invariant of a table or a flow",
        "A row fails a condition of its table's `invariant`, or the counters of a flow or of a "
        "`once_per` fail theirs.",
        "For a table, put the condition into the `where` of the write, or read the row with "
        "`for_update` in the same transaction. For counters, key the counted step by their key, "
        "or let a guarded write decide whether it runs.",
    ),
    ViolationKind(
        "illegal-transition",
        "A write made a change that `transitions` forbids",
        "An update changed a column to a value that is no successor of the value that it had.",
        "Name the legal predecessors in the `where` of the update, as in `row.status == new`.",
    ),
    ViolationKind(
        "unfinished-row",
        "A row never reaches its final state",
        "Faults have stopped and no input has anything left to do, but a row fails the "
        "`final_state` of its table or flow.",
        "Let a retry or a poller pick up each intermediate state, also after a crash, and record "
        "each outcome of a call.",
    ),
    ViolationKind(
        "identity-reused",
        "Two different messages have one identity",
        "A sender used one identity for messages that differ in a field, so a receiver that "
        "deduplicates can discard or mix them.",
        "Derive every field from the identity or from stored data, or add the field that differs "
        "to the identity.",
    ),
    ViolationKind(
        "repeated-message",
        "A message or request was sent again",
        "The sender repeated a message or a request. That is harmless only if each receiver "
        "absorbs duplicates, and the next segment shows one that does not.",
        "Make the receiver idempotent for the identity of its input.",
    ),
)

VIOLATION_KINDS: dict[str, ViolationKind] = {kind.code: kind for kind in _KINDS}
