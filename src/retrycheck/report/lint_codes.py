"""Explains the code with which the reason of a hazard ends, for `explain` and the reference."""

from typing import NamedTuple


class LintText(NamedTuple):
    """`requirements` are those that the lint makes unknown, and is empty if that can be any.

    `exemptions` has the main cases in which the lint does not report the pattern of `summary`.
    """

    requirements: tuple[str, ...]
    summary: str
    example: str
    fix: str
    exemptions: str = ""


LINT_TEXTS = {
    "aborted-record": LintText(
        (),
        "A `transactional` subscriber publishes to a topic whose subscriber may read uncommitted "
        "records, as Kafka's Java consumer does by default.",
        "An attempt publishes a charge under a new identifier and aborts. The consumer gets that "
        "record and the one of the retry, and charges twice.",
        "Set `isolation.level` of the consumer, and declare `isolation_level: read_committed`.",
    ),
    "affected-rows": LintText(
        (),
        "A service uses the `as` of a write that MySQL reports differently with and without "
        "`CLIENT_FOUND_ROWS`: one that can match and change nothing, or an upsert with `where`.",
        "The retry of a booking claims the load that it holds already. MySQL reports no affected "
        "row, so the booking is rejected and keeps the load.",
        "Declare the service's `affected_rows`. Or exclude the unchanged row in the `where`, and "
        "write the upsert as an `insert` and an `update`.",
        "The service has neither that fact nor a `mysql_repeatable_read` transaction.",
    ),
    "late-signal": LintText(
        ("recoverability",),
        "A `signal` can arrive after the `timeout` of its `wait`, and no step handles that case.",
        "A deposit is charged, and its event is delayed. The hold lapses, and the signal then "
        "changes nothing.",
        "Test the `as` of the `signal`. If that is false, undo the earlier work, or return "
        "`rejected` or `abandoned`.",
        "A request from outside only sends the signal, and the signal only stops work.",
    ),
    "null-argument": LintText(
        (),
        "An argument of `derive` can be `null`, and the identifier is stored, sent or names a row.",
        "The key of an account is derived from an optional campaign. Without one, the check sees "
        "an update that matches no row, while the code credits the account.",
        "Test the argument for `null` first, and pass a literal in that branch.",
    ),
    "signal-before-write": LintText(
        ("recoverability",),
        "An operation signals a workflow before a write whose target the steps after the `wait` "
        "use.",
        "The signal of a result precedes its insert. The workflow finds no result, and ends.",
        "Send the signal after the write.",
        "The write runs only if the signal came too late.",
    ),
    "aliased-row": LintText(
        ("race_freedom",),
        "An attempt reads a row and later stores a value that it computed from that read. In "
        "between, it writes the same column under another key that can be equal.",
        "A transfer reads two accounts and stores both new balances. If source and target are one "
        "account, the credit overwrites the debit.",
        "Reject equal keys first, or compute the value from `row`, as in `row.balance + "
        "input.amount`.",
        "One of the keys is a literal, or a condition excludes equal keys.",
    ),
    "aliased-table": LintText(
        (),
        "Operations that do work use one table under two unique keys. The other lints follow only "
        "one key, so they could miss a fault.",
        "A payment finds a clearance by its primary key, and customs finds it by a unique index. "
        "Each misses the other's write, and nothing is released.",
        "Let all of them use one `index`, or the key of a row that they have read by that index.",
    ),
    "blind-compensation": LintText(
        ("recoverability",),
        "A compensation cannot tell whether the call that it undoes was applied. Either it reverts "
        "a cell without testing a record of that call, or it needs a row that is committed only "
        "after the call.",
        "`hold` calls the provider and crashes before its commit. `release` finds no row, so the "
        "hold is never released.",
        "Commit the record before the call, and let the compensation test it. Or undo the call "
        "whatever the row holds, if that is harmless.",
        "The compensation only sets a value in a row whose key has the caller's whole identity.",
    ),
    "blind-status": LintText(
        ("race_freedom",),
        "The fields of a message choose which of two statuses is stored, and each status can "
        "overwrite the other.",
        "An older `cancelled` arrives after `paid`, and overwrites it.",
        "Compare a version, or admit only the earlier statuses in the `where`.",
        "The subscriber has `early_inputs: excluded`, or gets the inputs of one row in order.",
    ),
    "call-cycle": LintText(
        ("recoverability",),
        "A call can lead to a call of the same operation. The lint ignores conditions, so it also "
        "reports recursion that ends.",
        "Two operations each call the other before they return, so no request finishes.",
        "Give the inner call an operation of its own, or replace one call of the cycle with a "
        "publish.",
    ),
    "coarse-effect-key": LintText(
        ("recoverability",),
        "The key of a call lacks a name of the external's `once_per`, and lacks the identity of "
        "the input. The provider then takes a later effect for a repeat. A sum with overlapping "
        "ranges, a comparison, and a result outside `unique_results` do not hold their fields.",
        "The provider charges once for each subscription and period, but the key has only the "
        "subscription.",
        "Put the missing name into the key. If it does not tell effects apart, remove it from "
        "`once_per`.",
    ),
    "crossed-copies": LintText(
        ("race_freedom",),
        "Two operations maintain one copy, and one can overwrite what the other has just stored. "
        "It stores an older answer of an external, a recounted total, or a literal that it also "
        "sends to a callee.",
        "A backfill asks a legacy system for a name. An event stores a newer name, and the "
        "backfill then overwrites it.",
        "Let one operation set a version or a flag that the other's write tests. For a total, "
        "increment it in the transaction that writes the counted row. If the event does not "
        "outdate the answer, mark the call `bookkeeping`.",
    ),
    "crossed-decisions": LintText(
        ("race_freedom",),
        "Operations of two services each decide on their own copy of a status or an amount, which "
        "the other's message changes.",
        "The shop cancels an order while the depot ships it. The two messages cross, so the order "
        "is both refunded and shipped.",
        "Let one service own the decision or the amount, or let a subscriber undo the work if its "
        "write misses.",
    ),
    "crossed-settings": LintText(
        ("race_freedom",),
        "An operation stores a setting in a row and sends it to an external. Two inputs can reach "
        "the row and the external in opposite orders.",
        "A card is frozen and then unfrozen, but the card network gets the two calls in the other "
        "order.",
        "If the external keeps the last value, declare it `overwrite`. Otherwise send a version: a "
        "`sequence` field, or a column that the write increments.",
        "A lock covers both steps, or the call sends an `int` to an external with several "
        "outcomes.",
    ),
    "deferred-write": LintText(
        ("race_freedom",),
        "An operation tests a cell, or sends its value, and leaves the matching write to a "
        "subscriber or a poller. Until that write, another input can pass the same test or change "
        "the cell. A hold in another column does not help if some operation tests the cell without "
        "that column.",
        "Two withdrawals each test the balance and queue a job. Both jobs then debit the account.",
        "Claim the cell in the statement that tests it. Or test it again in the `where` of the "
        "later write, do other work only if that matches, and return any amount if it misses.",
        "The first operation claims the cell whenever it sends, and no other operation can change "
        "the claimed value.",
    ),
    "delegated-status": LintText(
        ("race_freedom",),
        "Subscribers of two topics each store a different status in one cell without a test, "
        "directly or through a callee.",
        "The events `paid` and `refunded` both set the status through one callee, in either order.",
        "Compare a version, or admit only the earlier statuses in the `where`.",
        "The later subscriber has `early_inputs: excluded`.",
    ),
    "double-route": LintText(
        ("idempotency",),
        "One input reaches the same work on two routes that share no key.",
        "A request credits an account and publishes the payment. A subscriber credits it again.",
        "Let both routes use one provider key or one inbox row. If they are different work, give "
        "them different literals in `values`. A `once_per` or a flow that counts the work settles "
        "it too.",
        "The work is an increment by 1 of a column that `==` tests. Or one route is the "
        "operation's own write, and adds no field of the input. Counting twice can then be "
        "intended, so only a flow decides it.",
    ),
    "drawn-number": LintText(
        ("race_freedom",),
        "An input advances a shared counter in one operation, and reads it in another. Two inputs "
        "can then get the same number.",
        "A subscriber sends a gift if the count of orders is exactly 10 when it runs. Two quick "
        "orders skip the gift or double it.",
        "Read the counter in the transaction that advances it, and pass the value on. If the "
        "newest value is meant, mark the `read` `bookkeeping`.",
    ),
    "dropped-retry": LintText(
        ("recoverability",),
        "After a timeout or a transient outcome of a call with `reconciles`, the operation sends a "
        "retry message. A row that the failed attempt leaves makes each receiver skip that "
        "message.",
        "The subscriber of a retry topic shares the inbox of the first handler, so it drops each "
        "retry as a duplicate.",
        "Do not leave the row in this case, or give the receiver an inbox of its own.",
    ),
    "early-call": LintText(
        ("recoverability",),
        "An operation can call a provider before the call that creates the subject, and then "
        "settles its input on the failed outcome.",
        "A cancellation overtakes its booking, gets `not_found` and returns. The booking then "
        "stays.",
        "List the outcome in `transient_outcomes` and `fail` on it, or store a tombstone that the "
        "other call tests.",
        "The operation has `early_inputs: excluded`.",
    ),
    "early-invalidation": LintText(
        ("race_freedom",),
        "An operation clears a cache before it writes the source, and not afterwards. A reader can "
        "fill the cache with the old value in between.",
        "The cached price is deleted, a reader caches the old price again, and only then is the "
        "new price committed.",
        "Clear the cache after the commit.",
        "A lock covers both steps.",
    ),
    "early-job": LintText(
        ("recoverability",),
        "A subscriber stores its input as a job. The poller can end that job without its work, "
        "because another input has not yet written the row that the job needs.",
        "One worker handles the stored events of an order in any order, and drops a payment that "
        "precedes its order.",
        "Let the poller `fail` until the row is written.",
        "The subscriber has `early_inputs: excluded`.",
    ),
    "early-query": LintText(
        ("recoverability",),
        "A subscriber queries a callee for a row that another operation may not have written yet. "
        "It then skips its work, or uses a value that is still unset.",
        "Billing asks the shop for an order's total before the order is priced, and charges 0.",
        "Let the subscriber `fail` until the write shows.",
        "The subscriber has `early_inputs: excluded`, or each of its messages is sent after a "
        "write of that row.",
    ),
    "erased-value": LintText(
        ("recoverability",),
        "An attempt overwrites a value that its retry needs, and a callee does the read or the "
        "write.",
        "A callee empties a wallet and returns the balance. After a crash of the caller, the retry "
        "gets 0 and pays out nothing.",
        "Let the callee store the value under the identity of the request, and return that for a "
        "repeat.",
    ),
    "expiring-tombstone": LintText(
        ("recoverability",),
        "A row with `retention` stops an input that it has overtaken, but can expire before the "
        "last attempt of that input.",
        "A cancellation leaves a tombstone for a day, and the creation is retried for a week.",
        "Raise the `retention` above the `retry_window` of the other operation.",
        "The subscriber or callee that inserts the tombstone has `early_inputs: excluded`.",
    ),
    "external-read": LintText(
        ("race_freedom",),
        "Work at an external rests on the answer of a `read_only` external, and two inputs can act "
        "on one answer. The query and the work can each be in another operation.",
        "Two requests both hear that an invoice is unpaid. One pays it by card, and the other by "
        "bank. Or both book the slot that was reported as free.",
        "Let each such operation hold one `session` lock from the query to the call, which needs "
        "`late_calls` and `connection_loss` excluded. Or declare the outcome with which the "
        "provider refuses it. If no work changes the answer, as for a rate or a fraud check, "
        "declare `dependent_answers: excluded` for the queried external.",
        "The query is `bookkeeping`, or has the whole identity and no other identifier of the "
        "work. Or the call has several outcomes, "
        "and only sends the answer, overwrites, sends an amount, or is the only call on that "
        "answer and `by_key` under the queried fields.",
    ),
    "fallback": LintText(
        ("idempotency",),
        "After the timeout of a call with `reconciles`, other work follows, although the call may "
        "have been applied.",
        "A booking is applied but times out. The order is refunded, and the parcel still ships.",
        "Repeat the call, or look it up first. If both effects are intended, mark the later step "
        "`compensates` or `bookkeeping`. A flow that counts the work settles it too.",
    ),
    "fault-answer": LintText(
        ("recoverability",),
        "A callee turns a timeout, an error, a transient outcome, a busy lock or replica lag into "
        "a status on which its caller returns without its work.",
        "A callee reads a lagging replica and answers `missing`, so the caller never books the "
        "shipment.",
        "Let the callee `fail` in that case, or give the case a status on which the caller fails.",
        "The call has `reconciles`.",
    ),
    "forwarded-null": LintText(
        (),
        "An operation uses a field as a key, and passes it to a receiver that compares it with "
        "`null`. So the field can be `null`, and the key is then absent.",
        "An audit service tests the client's key for `null`, and the call of the bank has no other "
        "key.",
        "Declare the field `{optional: T}` and handle `null`. If only other senders omit it, "
        "declare it optional only in the message to that receiver.",
    ),
    "forwarded-sibling": LintText(
        ("recoverability",),
        "Two handlers get one message, at least one of them as the callee of a subscriber that "
        "forwards it. One changes a row or sends a provider key that decides the work of the "
        "other, or tests a key of the other for `null`, which concerns every requirement. Or such "
        "a callee erases a row that the publisher needs in a retry.",
        "Both callees insert the same inbox row, so only the first does its work.",
        "Give each handler a row or key of its own, as by a literal in the key, or let one send "
        "the input of the other. Publish after the last use of an erased row. If either order is "
        "right, `accept` the finding.",
    ),
    "guarded-amount": LintText(
        ("recoverability",),
        "A version guard stores the newest state and skips a late input, but that input also "
        "carries an amount, which the newer input does not replace.",
        "A late scan rightly leaves a truck's location unchanged, but its toll is never recorded.",
        "Guard that work with an inbox row, or `fail` unless the version is the next one. If the "
        "amount is part of the state, store it in the guarded row. If only the newest input needs "
        "the work, mark it `bookkeeping`.",
        "The guard tests for a gap, a request reports the skip in its status, or the subscriber "
        "gets the inputs of one row in order.",
    ),
    "guarded-input": LintText(
        ("recoverability",),
        "A version guard skips each input that is not newer than the stored version. That loses "
        "work which the newer input does not replace: an increment, work under a further key, or a "
        "column that the newer input does not write.",
        "A count of conversions misses each event that arrives after a newer one.",
        "Guard that work with an inbox row, or `fail` unless the version is the next one. If only "
        "the newest input needs the work, mark it `bookkeeping`.",
        "The guard tests for a gap, a request reports the skip in its status, or the subscriber "
        "gets the inputs of one row in order.",
    ),
    "ignored-decline": LintText(
        ("recoverability",),
        "A step follows a failed outcome or a rejection as it follows a success. It can be in the "
        "operation of the call, in a caller that gets the same status or tests none, or in a "
        "subscriber, callee or poller that gets the outcome in its input. Storing or sending the "
        "outcome excuses only the step that does so.",
        "The billing service records a declined charge and answers `ok`, so the caller ships the "
        "order.",
        "Test the outcome before that step. In a callee, return another status for each failed "
        "outcome.",
        "Either call has `reconciles` or `bookkeeping`.",
    ),
    "ignored-miss": LintText(
        ("race_freedom",),
        "A conditional `update` or a `delete` can miss because another input came first. No step "
        "tests its result, and the work beside it is done anyway.",
        "Two requests redeem one voucher. The second delete finds no row, and both are paid.",
        "Bind the result with `as`, and do the work only if the write matched. If the work does "
        "not need the row, mark the write `bookkeeping`.",
        "The update only records a keyed call that precedes it, or clears a dirty flag that a "
        "poller sets again.",
    ),
    "ignored-row": LintText(
        ("race_freedom", "idempotency"),
        "A send accompanies an `update` that can match no row. Or inputs that share a part of "
        "their identity each set one status without a test, and each send.",
        "A change of address is published although the user has no row.",
        "Test the result of the update. If senders name only rows that exist, declare `initial: "
        "present` on the table. If each input is meant to send, mark the send `required`.",
    ),
    "job-key": LintText(
        ("recoverability",),
        "The pollers of two tables send one external keys that can be equal, with different "
        "literals in `values`.",
        "A job charges under an order's identifier, and another refunds under that of a refund. "
        "If the two are equal, the refund passes for a repeat.",
        "Put a literal into each key, or give each field a `namespace` where it enters the model.",
    ),
    "lagging-read": LintText(
        ("recoverability",),
        "A `lagging` read can miss a write that this input, its callee or its sender has made. The "
        "operation then skips its work, or uses the old value.",
        "A handler writes a row, reads it back from a replica, and sends the old value.",
        "Read the primary, or `fail` until the write shows.",
    ),
    "large-expression": LintText(
        (),
        "With its bindings expanded, an expression has over 256 operands and operators. The other "
        "lints do not follow it, so they could miss a fault.",
        "One `if` joins a hundred comparisons with `and`.",
        "Test its parts in separate `if` steps.",
    ),
    "late-closure": LintText(
        ("race_freedom",),
        "Two inputs can both pass a test and do their work, because the write that makes the test "
        "fail comes only after the work.",
        "Two requests accept one invitation. Each adds a member, and only then deletes the "
        "invitation.",
        "Claim the row first, with a conditional write or a `delete`, and do the work only if that "
        "matched. Or key the work by the row.",
        "A lock covers the test and the write, or the second input rolls its work back or "
        "compensates it.",
    ),
    "late-compensation": LintText(
        ("recoverability",),
        "A compensation can follow the timeout or a transient outcome of the call that it undoes. "
        "That call can then be applied later, and stays.",
        "A charge times out, and its void finds nothing. The charge then arrives, although the "
        "order was rejected.",
        "Let the compensation first insert a row that stops the request. If the external or callee "
        "applies no call after its timeout, declare `late_calls: excluded` for it.",
        "Each path of the compensation commits a row, which the callee tests in the transaction of "
        "all its work. Or the compensation fails until the callee has inserted a row.",
    ),
    "late-copy": LintText(
        ("idempotency",),
        "A sender can repeat an identity at any later time, while the receiver deduplicates only "
        "under a key with `retention`.",
        "Two requests, a month apart, publish the same payout. The bank has forgotten its key, and "
        "pays again.",
        "Guard the work with a row that has no `retention`.",
    ),
    "late-input": LintText(
        ("recoverability",),
        "A timer can let a row expire before the input for that row arrives, and no step handles "
        "that case.",
        "A deposit is charged, but its event is delayed. The hold expires, and the customer gets "
        "neither the space nor a refund.",
        "Test the row, and undo the earlier work if it has expired. If the write is right for an "
        "expired row too, admit that value in its `where`. If nothing is owed then, return "
        "`abandoned`. A flow whose `final_state` needs the work settles it too.",
    ),
    "late-release": LintText(
        ("race_freedom",),
        "An operation claims a row by an insert, and a reply deletes it later without a test. If a "
        "third operation deletes it first, the reply deletes the claim of the next holder.",
        "An operator clears the lock row of a deployment. Its late completion then clears the lock "
        "of the next one.",
        "Store the owner in the row, and compare it in the `where` of the delete.",
    ),
    "late-reset": LintText(
        ("race_freedom",),
        "Work uses a counter, and another operation resets the counter afterwards. That erases "
        "what was added in between.",
        "A digest mails the unread count, and a callee then sets it to 0.",
        "Reset the counter in the transaction that reads it, or subtract the amount that was read.",
    ),
    "late-transition": LintText(
        ("race_freedom",),
        "A status changes only after irreversible work, which is an increment or a call of an "
        "external. While that work runs, another operation can change the status as if the work "
        "were not done.",
        "A reservation expires between its test and the charge, so the customer pays for nothing.",
        "Claim the row first, with a status that the other operation does not accept, or undo the "
        "work if the write misses. A flow whose `final_state` needs the work settles it too.",
        "The work has a compensation, a lock covers the test, the work and the write, or the other "
        "operation only requeues the row.",
    ),
    "lock-cycle": LintText(
        ("recoverability",),
        "Operations make calls while they hold locks, and their callees can wait for each other's "
        "locks. Locks are compared by name and rows by table, not by key.",
        "`orders.cancel` holds the order and calls billing, while `billing.settle` holds the "
        "invoice and calls orders.",
        "Move the call out of the lock or the transaction, or declare `lock_wait: bounded` for a "
        "service on the cycle.",
    ),
    "loop-send": LintText(
        ("recoverability", "idempotency"),
        "A loop sends each element of a list. Either two elements can have one identity, so the "
        "receiver adds only one, or each element repeats a payment of the whole input.",
        "Two lines of an order have the same item, and the callee's identity has only the order "
        "and the item.",
        "Put a member that tells the elements apart into the identity, or declare the sent members "
        "as the `key` of the list. Make a payment for the whole input outside the loop.",
    ),
    "message-cycle": LintText(
        ("recoverability",),
        "Subscribers forward a message in a cycle that no guard ends.",
        "A CRM and an ERP each publish every change that they get from the other.",
        "Publish only if a guarded write matches, or test where the message came from.",
        "The message returns to an inbox under the same key, or with a field that a condition "
        "excludes.",
    ),
    "missed-insert": LintText(
        ("race_freedom",),
        "An insert depends on a read of another table. Another operation changes what was read, "
        "and its own write misses the row that is about to be inserted.",
        "A cancellation finds no shipment to stop, while a shipment is created from the order's "
        "old status.",
        "Let both hold one lock, such as `for_update` on a row that exists, or make both "
        "transactions `serializable`. Or read the row again after the commit.",
    ),
    "outdated-question": LintText(
        ("race_freedom",),
        "A call sends the value of a cell, and its answer decides that only a `bookkeeping` write "
        "follows. Or work uses a column as it was read, and a later write copies that column from "
        "`row`. Another input can change the cell in between.",
        "A payee's old account passes the sanctions check, and the new account is marked as "
        "screened.",
        "Compare the cell in the `where` of that write, or read it with `for_update`.",
    ),
    "outdated-reply": LintText(
        ("race_freedom",),
        "An operation sends the value of a cell, and a reply or a timer writes that row later "
        "without comparing the value. Another input can change the cell in between.",
        "A job geocodes an address and stores the result, after the job of a newer address has "
        "finished.",
        "Pass the value or a version on, and compare it in the `where` of the later write.",
    ),
    "overtaken-job": LintText(
        ("race_freedom",),
        "A queued job calls an external for a row. Meanwhile a request can change that row and "
        "call an external too, and the job tests nothing that the request writes.",
        "The carrier gets the cancellation before the booking.",
        "Let the job test a row that the request writes. If the order is irrelevant, mark one of "
        "the calls `bookkeeping`.",
    ),
    "partial-identity": LintText(
        (),
        "A key has a `sequence` that is only a part of the identity, so two inputs can share the "
        "key.",
        "Each partition numbers its own records, and the provider key has only the offset.",
        "Put the whole identity into the key.",
    ),
    "pending-status": LintText(
        ("race_freedom",),
        "An operation stores a status or a total after a send, without a test. The answer to that "
        "send can be handled first, and is then overwritten.",
        "A request publishes a job and then stores `running`, over the `done` of a fast worker.",
        "Store the value before the send, or admit only the earlier statuses in the `where`.",
    ),
    "provider-reply": LintText(
        ("race_freedom",),
        "An operation tests a row before a call of an external, and only a later message, such as "
        "the provider's webhook, changes that row. Until then, another input passes the same test.",
        "Two payouts both pass the test of the balance, which only the webhook debits.",
        "Claim the row with a conditional write before the call, or key the call by the row. If "
        "the message is no reply to the call, `accept` the finding.",
    ),
    "read-back-field": LintText(
        ("race_freedom",),
        "An operation stores a field in a row that inputs share, and reads it back in another "
        "transaction or through a callee. The row can then hold the value of another input.",
        "A checkout stores its amount in the cart, and charges the amount that it reads back.",
        "Use the field itself, or keep it in a row under the identity of the input.",
    ),
    "read-skew": LintText(
        ("race_freedom",),
        "Work combines two reads, and one transaction of another input can change both cells in "
        "between.",
        "A statement adds checking and savings while a transfer moves money between them, so the "
        "amount counts twice.",
        "Read both in one `snapshot` transaction, or read the first with `for_update`.",
        "A lock covers both reads, or the work depends on an `update` that compares a version with "
        "the first read.",
    ),
    "recorded-miss": LintText(
        ("result_replay", "recoverability"),
        "A result depends on whether a write matched, and only a later step records that. After a "
        "crash in between, the repeated write misses, and every attempt returns that answer.",
        "A workflow deletes a file and crashes. The repeated activity finds nothing to delete, so "
        "the file is never archived.",
        "Store the result, or the identity of the input, in the transaction of that write. Return "
        "what a read of it finds.",
    ),
    "recurring-payment": LintText(
        ("recoverability",),
        "A call with an amount reaches a `by_key` external under a key that lacks the identity of "
        "the input. A later payment then passes for a duplicate.",
        "Each renewal is charged under the key of its subscription, so only the first is paid.",
        "Add the period or the identity to the key. If only the first input is meant to pay, give "
        "`idempotency` that `key`, or give the external a `once_per` with those names.",
        "The operation records under that key that it is done, and writes nothing for a period.",
    ),
    "rejected-job": LintText(
        ("recoverability",),
        "An operation can reject its input after a `bookkeeping` publish that leads to a call of "
        "an external.",
        "A job is published, and the quota check then rejects the request. The subscriber still "
        "starts the machine.",
        "Publish after the last rejection. If a rejected input may cause that call, mark the call "
        "`bookkeeping`.",
        "The rejection sends a message of its own, or the call depends on a callee or on a table "
        "that another operation writes.",
    ),
    "remote-mark": LintText(
        ("recoverability",),
        "A row that marks work as done is written before the work, or is shared with another "
        "handler, and a callee or a route hides that from the search. A retry or the other handler "
        "then skips the work.",
        "A deduplication service claims a message. The handler crashes, and its retry gets the "
        "answer `duplicate`.",
        "Write the mark after the work, or in its transaction. Give each handler a mark of its "
        "own.",
    ),
    "remote-read": LintText(
        ("race_freedom",),
        "A write depends on a cell that was read across a call: by a callee, or before the callee "
        "that writes. Another input can change the cell in between.",
        "Two bookings both ask `is_free`, both hear yes, and both take the slot.",
        "Test the cell again in the `where` of the write, as a compare-and-set if its value is "
        "sent. Do all other work only if that matched.",
        "A lock other than `ttl` covers the read, the write and every change. Or only this "
        "operation changes the cell, and it is routed by the row's key to a pool with "
        "`concurrency: 1` and `handoff: exclusive`.",
    ),
    "reordered-copy": LintText(
        ("race_freedom",),
        "A subscriber, its callee or its job stores a copy of a publisher's value without "
        "comparing a version. The copy keeps an older value if that message arrives last. That "
        "includes two topics that feed one copy, and a relay that sends its own counter as the "
        "version.",
        "Each price event becomes a job, and the workers store the prices in any order.",
        "Send the version of the source row on each topic, and let the write ignore an older one.",
        "The subscriber requires `ordering`, or each subscriber on the way gets the inputs of one "
        "row in order.",
    ),
    "repeated-credit": LintText(
        ("idempotency",),
        "An operation and a subscriber of its service can each get an input for one amount, and "
        "each adds it to one cell.",
        "A top-up credits the wallet after its call, and the webhook of that top-up credits it "
        "again.",
        "Let both use one inbox row. If their identifiers are never equal, give them different "
        "`namespace` types. A flow that counts the work settles it too.",
    ),
    "repeated-job": LintText(
        ("idempotency",),
        "An operation makes a polled row match, sends something, and then ends the match. After a "
        "crash in between, the poller repeats that work under another key.",
        "A request books a pending load, and a sweeper books it again under a key of its own.",
        "Let both send one key or identity, which the polled row holds.",
    ),
    "repeated-transition": LintText(
        ("recoverability",),
        "The work of a change of status is keyed only by the entity and literals. After another "
        "operation has reversed it, the same change passes for a duplicate.",
        "A subscription is paused, resumed and paused. The provider takes the second pause for a "
        "repeat of the first.",
        "Put the identity of the input, or a count of the changes, into each key and identity on "
        "the way to that work.",
    ),
    "replaced-row": LintText(
        ("race_freedom",),
        "On a table with `unique: false`, an operation deletes the rows of a key and inserts a new "
        "one. Its delete can miss the row that another input inserts.",
        "Two requests replace the recipient of an order, and both new recipients remain.",
        "Lock a parent row first, or make the key unique and use `on_conflict: update`.",
        "The transaction is `serializable`.",
    ),
    "reread-amount": LintText(
        ("recoverability",),
        "An operation reads an amount for a call, and a subscriber reads it again to record it. A "
        "third operation can change it in between.",
        "A subscriber records the current total of an order as the charged amount.",
        "Put the amount into the message, and store that.",
    ),
    "resend": LintText(
        ("idempotency",),
        "Work is sent again after a send whose outcome is unknown, under another key or after the "
        "first key has expired. The second send can be a fallback after a timeout, the job of a "
        "timer, or a new request.",
        "Each outcome other than `ok`, which includes a timeout, publishes the payment again under "
        "a new key.",
        "Let both sends use one provider key or one inbox row, whose `retention` exceeds the sum "
        "of the `retry_window` facts on the way. If they are different work, give them different "
        "literals in `values`. A flow that counts the work settles it too. So does a `once_per` by "
        "names, if the two calls can be two effects.",
        "The second send follows a reply that no timeout can cause, as the next step of a saga "
        "does.",
    ),
    "returning-message": LintText(
        ("recoverability",),
        "An operation publishes before it has finished, and relays return that message to a "
        "subscriber of its service that shares a table with the remaining work.",
        "A checkout publishes, a subscriber deletes the cart, and the retry of the checkout finds "
        "no cart.",
        "Publish last, or through an `outbox` in the last transaction.",
    ),
    "reversed-amount": LintText(
        ("race_freedom",),
        "Two operations each read one amount for work that should match, and the amount can change "
        "between them.",
        "The charge and the refund each ask the catalog for the price.",
        "Store the amount in the first operation, and read that row in the second. If each needs "
        "the current amount, mark one read `bookkeeping`.",
    ),
    "second-copy": LintText(
        ("race_freedom",),
        "One field is stored in two tables or services, in separate transactions. Two inputs can "
        "write the copies in opposite orders.",
        "Two changes of plan reach billing and entitlements in opposite orders, so the two "
        "disagree for good.",
        "Write both in one transaction, or send a version and let each write ignore an older one.",
        "A lock covers both writes.",
    ),
    "send-before-commit": LintText(
        ("recoverability",),
        "A subscriber, a poller or a callee needs a row that the sender commits only after the "
        "send. The receiver then skips its work, uses the old value, or fails for ever.",
        "A callee fails until the order exists, and the order is committed only after the callee "
        "returns.",
        "Commit before the send, or send through an `outbox`. Or let a subscriber `fail` until the "
        "row is written, or send it what it needs.",
    ),
    "sent-setting": LintText(
        ("race_freedom",),
        "A subscriber sends an entity and a value of it to an external, under a key that names "
        "only the message. Two messages can arrive in either order, and the external may keep only "
        "the latest value.",
        "Two changes of an address reach a mailing provider in the wrong order.",
        "Declare the external `overwrite`, and compare a version before the call. If each call is "
        "an effect of its own, `accept` the finding.",
        "The messages of one entity run in order, or the subscriber has `early_inputs: excluded`. "
        "Or the call sends an amount or the identity, and no publisher stores a sent value in the "
        "entity's row.",
    ),
    "separate-counters": LintText(
        (),
        "A key or a version guard takes a `sequence` for one counter, and its senders count it in "
        "several columns.",
        "Two services number their changes of an order, and a view drops the one with the lower "
        "number although it is the later.",
        "Count it in one column. Or let each sender send a literal, and put that into the key.",
    ),
    "separated-draw": LintText(
        ("race_freedom",),
        "An operation advances a shared number, or inserts a row that it counts, and reads the "
        "number in another transaction. Two inputs can then get the same number.",
        "Two requests join a waiting list and then count its entries, so both get position 2.",
        "Read the number in the transaction that advances it. For a count, make that transaction "
        "`serializable`, or lock a common row first. If the newest value is meant, mark the `read` "
        "`bookkeeping`.",
    ),
    "shared-amount": LintText(
        ("idempotency",),
        "Two subscribers each add the amount of one message to one column, themselves or through "
        "callees, topics or jobs.",
        "Billing and invoicing both post one event to the ledger, under different keys.",
        "Let only one of them add it. If both are intended, mark the first step of each route "
        "`required`. A flow that counts the work settles it too.",
    ),
    "shared-argument": LintText(
        ("race_freedom",),
        "An operation passes a value to a subscriber or a poller in a row that another input can "
        "overwrite.",
        "A request stores the amount of a payout in the account and queues a job. The job pays the "
        "amount of a later request.",
        "Send the field itself, or keep it in a row under the identity of the input. If the newest "
        "value is meant, mark the `read` `bookkeeping`.",
    ),
    "shared-flag": LintText(
        ("race_freedom",),
        "An operation sets a shared flag before a call and clears it afterwards, without a test. "
        "The first input to finish clears it for all, and other work depends on the flag. Marking "
        "it `bookkeeping` does not help.",
        "Two exports share one busy flag. The first clears it, and a purge runs during the second.",
        "Store the identity of the input with a conditional write, or hold a lock from one write "
        "to the other.",
    ),
    "shared-lookup": LintText(
        ("race_freedom",),
        "A `lookup` guards a call of an external with `idempotency: none`, under a key that two "
        "inputs can share. Both can find nothing, and both then call.",
        "Two sign-ups find no customer with one email address, and each creates one.",
        "Hold a `session` lock on that key from the `lookup` to the call, or make its fields the "
        "`key` of `idempotency`.",
    ),
    "sibling-payment": LintText(
        ("idempotency",),
        "Two subscribers send the values of one message to one external, under different keys.",
        "Two services each charge for one order, with their own prefix in the key.",
        "Let only one of them call. If the calls are different work, give them different literals "
        "in `values`. A `once_per` or a flow that counts the work settles it too.",
        "Conditions on the message's fields never admit both.",
    ),
    "skipped-stage": LintText(
        ("recoverability",),
        "An early input moves a status past the value that this operation sets. This operation "
        "then skips its call or publish.",
        "A pickup arrives after its delivery and is ignored, so its fee is never charged.",
        "Do the work in either state, or return `abandoned` if it is then needless.",
        "The other subscriber has `early_inputs: excluded`.",
    ),
    "split-handlers": LintText(
        ("race_freedom",),
        "Two subscribers of one topic each read a cell to decide which of them handles a message. "
        "If the cell changes in between, both do their work, or neither does.",
        "One handler charges cards and another debits accounts, while the customer changes the "
        "payment method.",
        "Decide once, in one operation or in a row under the identity. If the two are unrelated, "
        "mark one `read` `bookkeeping`.",
    ),
    "stale-decision": LintText(
        ("race_freedom",),
        "A write depends on whether an earlier write matched or missed, and another input can "
        "change that answer in between. A write that misses locks nothing.",
        "A guarded update finds no row, so the handler inserts one and ignores a conflict. A newer "
        "version is dropped.",
        "Make the two one insert with `on_conflict: update`. Or read the row with `for_update` "
        "first, in the same transaction, or test it again.",
        "Both are in one `serializable` transaction.",
    ),
    "stale-projection": LintText(
        ("race_freedom",),
        "A write stores a copy of what was read from another row or from an external, or of a "
        "published value. An older read can be stored last.",
        "Two change events each fetch the customer from a CRM, and the slower one stores the older "
        "name.",
        "Store the version of the source and ignore an older one, or hold a `session` lock from "
        "the read to the write. Publish a value through an `outbox`, in the transaction that "
        "writes it. If an external's answer never changes, mark the call `bookkeeping`.",
    ),
    "stored-key": LintText(
        ("recoverability",),
        "A provider key or a sent identity has a column that no step assigns, or a result that its "
        "call does not generate. That value can equal one that another step sends for other work.",
        "A refund reads the payment's identifier from a row, and sends it as the key. The provider "
        "takes it for a repeat of the capture.",
        "Put a literal into each key. If the values never coincide, give the column and the other "
        "field each its own `{namespace: NAME}`, or list the result in `unique_results`.",
        "Both steps have the same names and literals in `values`, neither is `required`, and each "
        "part of both keys has one namespace.",
    ),
    "stored-value": LintText(
        ("race_freedom",),
        "A value is computed from a cell, and stored or sent. Another operation writes it back "
        "later, over any change in between.",
        "A job computes the balance with interest, and a later job stores that over a deposit.",
        "Store the amount and add it to `row`, or store the version that was read and compare it "
        "in the `where`.",
    ),
    "unclaimed-call": LintText(
        ("race_freedom",),
        "An irreversible call depends only on a read. Another operation changes that row, and "
        "takes the call to be stopped.",
        "A cancellation looks up the booking just before it is sent and finds none, so the truck "
        "stays booked.",
        "Claim the row with a conditional write before the call, or read the primary again after "
        "the call and undo it.",
    ),
    "unjoined-sender": LintText(
        ("serialization",),
        "Another operation of the service sends to the same target, and lacks the fields of the "
        "`serialization` key. The search cannot tell whether the two concern one entity.",
        "`reboot` calls the device `serial`, and `flash` calls it `device_id`. A reboot lands "
        "between the two calls of `flash`.",
        "If a field can hold the key's value, give it the same name. Otherwise list the operations "
        "to compare in `with`, or write `with: []`.",
    ),
    "unordered-job": LintText(
        ("ordering",),
        "An operation that requires `ordering` leaves a write to a subscriber of its service that "
        "does not.",
        "An ordered consumer hands its write to an unordered job queue.",
        "Require `ordering` of that subscriber too. If the order is irrelevant, mark the write "
        "`bookkeeping`.",
    ),
    "unordered-write": LintText(
        ("race_freedom",),
        "Two operations overwrite one cell, at least one with a literal. Their senders share a "
        "table, so their inputs have an order, but they can be handled in the other order.",
        "An account is stopped and then resumed. The two messages arrive in the other order, so it "
        "stays stopped.",
        "Send a version, and compare it. If the last write may win, mark it `bookkeeping`.",
        "The operation has `early_inputs: excluded`.",
    ),
    "unraised-version": LintText(
        ("race_freedom",),
        "A publisher changes a value without raising the version that a subscriber compares.",
        "One writer of a price leaves the version unchanged, so the copy ignores the new price as "
        "a duplicate.",
        "Raise the version in the statement that changes the value.",
    ),
    "unrecorded-work": LintText(
        ("race_freedom",),
        "A cancellation undoes work only if a row records it. The reply to that work inserts the "
        "row later, and does not test for a cancellation.",
        "An order is cancelled while its payment is in progress. There is no payment row yet, so "
        "nothing is refunded.",
        "Let the reply's handler read the cancelled row with `for_update`, and undo the work "
        "itself.",
    ),
    "unwritten-row": LintText(
        ("recoverability", "race_freedom"),
        "An insert can conflict with the row of another input, and the operation continues as if "
        "the row were its own.",
        "A sign-up is announced, although its insert finds that the address is taken.",
        "Publish only if the insert succeeded, or publish what a `read` of the row returns. If the "
        "message does not need the row, mark the insert `bookkeeping`.",
    ),
    "workflow-restart": LintText(
        ("idempotency",),
        "The work of a `durable` operation depends on a generated value, a read, a signal, a "
        "callee or a fault. A second run of the workflow can then do other work.",
        "A caller repeats its request after the workflow has ended. Temporal starts it again, and "
        "it charges under a new key.",
        "Set the reuse policy `REJECT_DUPLICATE`, keep the history while a repeat can arrive, and "
        "declare `restarts: excluded`.",
        "All work follows from the input and from the stored results of `by_key` externals.",
    ),
}
