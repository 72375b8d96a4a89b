# Questions that `once_per` cannot ask

## The problem

`once_per` asks only about externals, and only whether two effects at one of them are one. Of the faulty designs that only intent
separates from a correct one, some have no external. For others the true answer is proven: a card after a wallet is charged once at each.
They need a question of their own.

## One general question, or several

The aim was one or two questions that ask for a flow. Two things prevented that.

- No engine decided a flow when they were written, so a correct design that answered with one could never be proven. Each question needs an existing mark.
- The general forms ask too much. The table has each form that was tried.

The result is two themes, "are both effects intended?" and "is this work owed, or ordered?", with nine conditions. None reads a name or
has a threshold, but each is still a shape of steps, and a variant outside it is proven. A flow that covers the steps should replace them.

The measure is the number of model-labelled correct models of the tests that are asked (949, later 959), and of operations of the generated
company (2,600, seed 1). The conditions were narrowed on this very set, so expect more on new designs.

| Question | Form | Correct models | Company |
|---|---|---|---|
| Other work after a timeout | any call or increment that only a timeout leads to | 2 | 0 |
| | **not on the first call's own external or table**, which the lint of resends compares | 0 | 0 |
| One amount twice | two subscribers, through any sends or directly | 1 | 245 |
| | **only in callees** | 0 | 0 |
| A second winner | an untested status under any key but the identity, beside a send | 11 | 30 |
| | under a part of the identity | 1 | 0 |
| | **and the send has each condition of the update** | 0 | 0 |
| An absent row | an untested update beside any send | 2 | 0 |
| | **a publish or a later call, with each condition of the update** | 0 | 0 |
| A late input | an untested write after a call, to a row that a timer without any send changes | 1 | 0 |
| | unless a `where` admits the timer's value. A log call in the timer then hid the fault | 0 | 0 |
| | any timer | 1 | 0 |
| | **any timer whose sends lead to no effect** | 0 | 0 |
| Two blind writes | **one a literal, with senders that share a table** | 0 | 2 |
| An overtaken job | any request that changes the row and calls an external | 0 | 103 |
| | **a request whose identity is the row's key** | 0 | 3 |
| A job of an ordered consumer | **in the same service** | 0 | 0 |
| A key without a name of `once_per` | **as declared** | 0 | 0 |

A tangled company of 650 operations has 4 that are asked. Four further model-labelled systems of several services have none. The
questions added 8% to planning from nothing (65.7 against 60.7 CPU-seconds, one run each), and 1% to the mean of 60 edits.

The 245 are real: the generator lets two routes add one amount to one column. That form stays a known issue.

Wrong guess: the first versions looked at direct senders only, and the rewrite that adds a forwarding service hid three faults. They now pass
through operations that do no work of their own.

A tenth condition asked about two `required` calls with one key. It was removed, as the lint of shared keys now disproves
`deferred_retry_dropped`.

`required` answers only for a step that every input executes. A conditional second posting needs `bookkeeping` or `accept`.

## The cases that are closed by intent

`tests/intent/closed_cases.yaml` has for each the question, an edit that adds the fault, the declared copy and the answer of the correct design.
All labels are model-labelled. Of the 26 declared copies, the search of several services disproves 15. It does not cover nine, which are
unknown by `unsupported_feature`, and two are unknown by the question about their key.

| Case | A correct design with the same steps | Asked by |
|---|---|---|
| `fallback_to_other_kind_of_work` (four), `dead_letter_refund`, pair 66 | The second step voids the first, or alerts an operator. | other work after a timeout |
| `second_poster` | Two fees of equal amount, each booked by its own service. | one amount twice |
| `second_winner`, pair 52 | Each carrier that answers gets an acknowledgement, and the status only says that someone has. | a second winner |
| `message_for_absent_row` | Senders name only users that exist. | an absent row |
| `paid_after_expiry`, pairs 12 and 68 | The first call is a free notice, so nothing is owed after the hold has lapsed. | a late input |
| `flag_from_two_topics`, pair 46 | The sender cannot resume an account before the stop is handled. | two blind writes |
| `session_after_password_change` | The column is a hint for a display, and the last write may win. | two blind writes |
| `ordered_consumer_with_job` | The job refreshes a cache that may hold any recent price. | a job of an ordered consumer |
| `cancellation_overtakes_own_job`, pair 80 | The two calls are notices whose order does not matter. | an overtaken job |
| `resend_with_other_literal` (two) | The second debit is a late fee, or a second installment. | `once_per` |
| `two_subscribers_pay/publish_beside_other_work` | A deposit and a balance of equal amount. | `once_per` |
| `charge_before_tested_status` | Each request pays a fee of its own, and the first also marks the order. | `once_per` |
| `provider_check_with_amount` | Each request pays a part of the invoice. | `once_per` |
| `renewal_without_values`, `payment_under_status` | The call ensures an account, once for the subscription or the loan. | `once_per`, and then the key without a name |

Where `once_per` asks, a pull request gets the question only if it adds a call or changes a key. One that moves the charge of
`charge_before_tested_status` ahead of its claim, or adds the watchdog of `resend_with_other_literal`, passed while the external was undeclared. A
[comparison of the guards](edits-behind-an-undeclared-external.md) now asks for both.

Pairs 52, 68 and 80, `session_after_password_change` and `cancellation_overtakes_own_job` are asked on another obligation than the one that
their first label named: that of the operation with the step.

## The independent review

A model that wrote none of this read the 26 cases, ran `retrycheck check` on each, and ran each with its answer. Each exits 3 with its question.
The judgements are model-labelled. For 24 it confirmed that only intent separates the designs, but for seven of these not by the correct design above.
Two more have a correct design, and are not closed, since the pull request that would add the fault passes.

| Case | Judgement |
|---|---|
| `card_after_wallet`, `adapters_with_literals`, `dead_letter_refund`, pair 66 | Confirmed, as an alert: the second external is opaque. |
| `second_ledger`, `wallet_after_card` | Confirmed by another design. The second step subtracts the amount whether or not the first was applied, so it voids nothing, and `compensates` is untrue of it. It can hold the amount in a suspense account until someone reconciles it. `bookkeeping` says that, and also gives the proof. |
| `second_poster`, `second_winner`, pair 52, `message_for_absent_row`, `paid_after_expiry`, pair 12 | Confirmed. |
| Pair 68 | Confirmed by another design: the code is reusable, and its hold is advisory. A free notice does not suffice, as the fault is the second use. Without that call the fault remains and nothing is asked: `tests/bugs/races/hold_taken_over` is a known issue. |
| `flag_from_two_topics`, pair 46 | Confirmed by another design: the flag is a hint for a display. The sender in the model does not wait for the stop, so the design above depends on its outside callers. Both subscribers must answer, not one. |
| `session_after_password_change`, `ordered_consumer_with_job`, `cancellation_overtakes_own_job` | Confirmed. |
| Pair 80 | Confirmed by another design. The void is skipped, not reordered, so the first call must be harmless if it stays, as the warming of a cache is. |
| `resend_with_other_literal/retry_topic` | Confirmed by another design. Nobody charges a fee for their own timeout, but the second call can ask the bank to trace the first. |
| `publish_beside_other_work`, `provider_check_with_amount`, `renewal_without_values`, `payment_under_status` | Confirmed. |
| `resend_with_other_literal/watchdog`, `charge_before_tested_status` | **Not closed.** The correct design is real. But the edit in `closed_cases.yaml` changes a key, and the edit that adds the watchdog, or moves the charge ahead of its claim, passes while the external is undeclared. Each is a known issue. |

The review also added `once_per: step` to every undeclared external of 602 faulty models. The labelled obligation of 11 was then proven, and the
last release had caught 8 of those: a second payment under another key or at another external. The declaration is false of them, but the upgrade
step had offered it as the earlier meaning. It no longer does.

## Two questions lose a condition

Both known wrong proofs came from a condition that had been added to spare a model, so both conditions are gone.

| Question | Was | Is | Further correct models asked | Company |
|---|---|---|---|---|
| A late input | its sender has called an external | any input | 0 | 0 |
| One amount twice | only in callees | also directly, or through topics and jobs | 0 | 311 findings in 121 further operations, where the generator does add one amount twice |

The first version of the second walked the routes of each subscriber, so ten times the forwarding handlers took 86 times the work. It is now one walk of summaries for each
topic, which keeps up to eight labels at a node. It no longer compares the keys of the two rows, but it follows the literals of messages and the conditions of both subscribers.

A mark on the sender's call no longer answers the first. `bookkeeping` on the timer's write does: it says that the expiry is advisory.
