# Lowerings disproved correct designs

**Found by** independent tests of one service and of workflows. The labels are model-labelled, and the tests are in
`tests/constructs/cases`.

| The design | What was wrong | Now | Test |
|---|---|---|---|
| A workflow whose caller gives up | The drop ended it between two activities | Proven. A drop before the start counts only where an input that never ran is a violation | `workflow_outlives_caller_fix` |
| A consumer that repeats the call of its source | Two steps with one key were a collision | No disproof. Calls with equal expressions count as one step | `dead_letters_repeat_call_fix` |
| `on_error: {fail: ...}` | Any handler ended a fixed path, and hid faults from lints too | Proven. The normal form removes a handler that only fails | `handler_that_only_fails_fix` |
| A factor above 128, or a product of a product | Analyses expanded the doublings: a limit, or no end | Proven. They get a short form if the real one is too large | `multiplication_large_factor_fix`, `multiplication_of_product_fix` |
| A consumer that gives up without `abandoned` | A retry of the source settled the dead letter | Unknown, and proven with the mark | `dead_letters_retried_consumer_fix` |
| Dead letters under `at_most_once` | The source was retried | Unknown | `dead_letters_single_delivery_fix` |
| A workflow that reads its provider key from a row | Two initial rows had one generated key | Unknown | `workflow_stored_key_fix` |
| Chained Kafka transactions | The second got a record twice | Unknown | `kafka_chained_transactions_fix` |
| A delete and an insert of one row | The commit changed nothing, but counted as work | Unknown | `row_replaced_in_transaction_fix` |
| A signal during a `wait`, or one that is retried until the workflow has its row | No baseline pauses at a `wait`, and only a return restarts a stuck input | Unknown | `workflow_signal_during_wait_fix`, `workflow_signal_retried_fix` |

The last six need a change of each engine to be proven. They are doubts about a trace, as in
[wrong disproofs](wrong-disproofs.md), and each reason names a design that can be proven.

The short form was first used for every product. A lint reads the factors of a key such as `10 * dock + bay`, and lost a
proof, so small products stay exact.

## A writer that switches its type of message

The gate disproved the second step of the documented rollout of a new type: a retry on the new release sends the other type. It
compared the work behind two sends only if their targets differed. Now it also does for two types of one topic, and follows only
the branches of each type. The sends count as one if both releases of the subscribers do the same keyed work for both types.
`tests/bugs/gate/writer_switches_type` has that edit, and three that stay disproven: another key, and a release that skips a type.
