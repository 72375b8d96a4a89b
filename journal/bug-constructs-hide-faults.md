# Message types, indexes and dead letters hid faults

**Found by** independent tests of one service and of workflows. Each faulty model below was proven. The tests are in
`tests/constructs/cases`, and the labels are model-labelled. [Another entry](written-forms.md) has the design.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One handler for `pay` and `cancel` left a cancelled order charged | Lints compare different operations | A handler for each type | `types_in_one_handler_bug` |
| A withdrawal overtook its booking | Two subscribers of a topic were taken to get one message | A topic for each type | `types_early_call_bug` |
| A refund took the ledger row of its capture | The key lacked `message`, so it did not count as the identity | The same | `types_share_ledger_row_bug` |
| Routing by a field of another type counted as exclusion | The lowered topic has the fields of all types | A field knows its types, and such a key guarantees nothing | `types_routed_by_other_field_bug` |
| A second index proved an ignored insert | The plain form kept a generated `as`, which looked like a test | It drops that | `unique_index_ignored_insert_bug` |
| A derived column in an index disabled the lints | The plain form cut the widened key to its tag | It omits literals, prefers the key on which inputs can conflict, and marks the table as aliased if the key still does not fit | `unique_index_derived_value_bug` |
| An index hid a payment before a lost claim | The loser conflicted on the entry, and never reached the row | A form with the row first | `unique_index_late_claim_bug` |
| With `initial: present`, an insert under `fresh()` always conflicted | The rows are stored under the index, so each of its values was present | Such a table starts as `any`, and loses its initial values | `unique_index_present_rows_bug` |
| A consumer of dead letters omitted the shipment | The baseline could choose the consumer | A form in which it needs an earlier attempt | `dead_letters_partial_consumer_bug` |
| A printed order was refunded; a refund was lost | `abandoned` excused all work on its path | Two forms | `dead_letters_after_finished_work_bug`, `dead_letters_lost_refund_bug` |
| An update under `derive` of `null` did nothing | Each argument is a part of the key | The lint `null-argument` | `derived_null_argument_bug` |
| One name in two branches hid an amount, or crashed the run | Analyses follow a name to its one definition | Definitions share a name only if one use sees both. `exists` of two different sources becomes an `or` | `binding_*` |

For `derive`, a flag and a filler would be exact. They need a `let` with two definitions, which hides the key from every
lint, so that would have traded one wrong proof for others.

**Cost.** Of 2,960 labelled test models, these changes cost none its proof. A consumer that gives its work up must now say
`abandoned`. A proof with dead letters is usually one by search now. In a model with `messages`, the lints run twice.

A second independent test found two more wrong proofs:

| The fault | Cause | Fix | Test |
|---|---|---|---|
| The consumer of a dead letter starts after a `retention`, and refunds again | The joined window added both `retry_window`s, and trusted that of the consumer to cover the wait | It adds the consumer's `start_delay`, and is absent without that | `dead_letters_late_start_*` |
| An ignored conflict on an index lets a booking pay without a row | The plain form put the key of the index in place of the primary key, so both inputs seemed to insert one row | The comparison of serial runs gets the primary key as a column, and a stored `fresh()` counts as a field of the identity | `index_conflict_ignored_*` |
