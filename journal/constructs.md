# Ten constructs, each as a lowering

All labels are model-labelled.

## The problem

Three open-source systems were modelled as a new user would, and needed 15 departures from their code. One
`optional` field, the workaround for a topic with two types of message, made 32 of 52 obligations unknown. A
Temporal workflow and a Kafka transaction were wrongly disproven, and one inbox was written out nine times.
A construct that an engine has to learn costs thousands of lines in four engines. So each is lowered to
existing steps, in `model/constructs`. [Another entry](constructs-hide-patterns.md) has the wrong proofs of the first
version, and [a third](derived-identifiers.md) has `derive`.

## Where to lower

| Option | Result |
|---|---|
| Rewrite the YAML nodes, then compile | Not built. Bindings would be renamed in text, and each error would describe the rewritten model. |
| While compiling | Chosen for what needs names and types: procedures, messages, loops, products, `wait`. |
| On the compiled steps, then renumber | Chosen for what needs the whole operation or service: histories, Kafka commits, indexes. |
| On the linked model | Chosen for facts and `derive`, which span files and services. A model without them is returned as the same objects. |

A cold load of the generated company, which uses none, makes 3% more calls (9.65 to 9.95 million, with other
changes of that hour); the first version made 6% more. Its hash is unchanged. CPU times varied by more than that.

## Each construct

**Message types.** One topic with the field `message` and all fields. With `optional` foreign fields, a key could be `null`, and
most verdicts were unknown, so a publish fills them with literals. A foreign `unique` field gets the identity. A partial
evaluation for each type reports a read of a field that the type lacks. Two things were not foreseen:

- A type that nothing in the model publishes must come from outside. The topic would count as closed, and `once_per` was provable
  without it. Such a topic is now open.
- Since names no longer separate fields, two senders of different types collide in the identity. That is harmless if no
  service handles both. Adding `message` to the identity would change it whenever a subscriber is added, and alarm the rollout.
  Only the comparison of senders gets the longer identity.

**Procedures** are inlined in a frame of their own. A stable argument is substituted, and any other is bound once. Reports
identify a step by its position, so two uses of a faulty procedure would have been one step to the gate: a `Location` has its
`uses`. A list argument is spliced into keys, because an inbox often has two columns. The library is printed and copied, not built
in: its lines are then in the user's model, a release cannot change a hash, and a repository checks alone. Equal copies are allowed.

**Dead letters.** As a plain publish, the dead letter is searched as if it were unrelated to its source, which disproves correct
designs. As a `bookkeeping` publish with `abandoned`, a consumer that does nothing is proven. So the consumer is inlined under
`expired()`. The prototype kept the facts of the source, which proves a lost update: routing by key does not cover the consumer.
Those facts now count as absent, and the deliveries are joined. The report then says that the construct ignores that `routing`.
With `required`, inlining disproved 9 sampled correct models, as each input executes only one of the two steps; that is now an error.
For a consumer elsewhere, the marked publish is used only if a flow's `final_state` judges what is owed.

**Kafka transaction.** Publishes move to one transaction before the `return`. An inbox by identity hides a second offset of one
message, which is a wrong proof, so it needs `duplicate_records: excluded` and no publisher. Copying the commit to each `return` would
make one publish several steps. Flags alone disproved a publish before `abandoned`, so a block that owns its publishes commits in place.

**Batch listener.** `until_acknowledged` becomes `at_least_once`. A `list_of` proves a key that is made for the batch, although a
redelivered message is in another batch.

**Durable workflow.** One history table for each activity, named by its target, so that an edit of other steps keeps it. The prototype
read the record back. Here the attempt that runs an activity uses the live result, and fails if another has recorded it, which
saves a statement. A signal is work: as `bookkeeping`, losing it is no finding of its sender.

**Loop over rows.** A hidden list of keys can omit a row, which gave false disproofs. So the rest of the key needs a list type, and
an insert outside that list is an error.

**Multiplication.** Doubling in `let` fails on `null` where a short-circuit would not have, so a value that can be `null` is doubled
under a test, and the last addition stays in place. `row` cannot be bound, so its products are written out.

## The three systems again

`tests/constructs/systems` has them with their faults corrected. No obligation ends at a limit.

| System | Before | Now | CPU-seconds |
|---|---|---|---|
| workflow | 1 proven, 2 disproven; or 57 lines with a history table | 6 of 6 proven, in 28 lines | 2 |
| mall | 43 of 52 proven, with a field that the code does not send | 52 of 52, without it | 5 |
| food | 6 of 25, and a deadline of 200 s (uncorrected) | 19 of 19 | 9 |

The workflow showed a real fault: an activity that has timed out sets `processing` after `completed`.

The first versions (commit a08ba34c) had 49 and 14 proofs. Each unknown needed what a saga can have sent before, which no slice knows. All eight were
settled in the models, and none in the checker, so the first versions are still unknown:

| Unknown | Cause | Change |
|---|---|---|
| mall: `depot.on_command`, `ordering.on_shopping_completed` | Shopping starts before the approval. A list can be completed for an order that is then canceled, and its event waits for the approval. | The saga approves first, and cancels only a pending list. `early_inputs: excluded` is then true. |
| mall: `cosec.on_reply` | A reply does not name its step. That is right only because one command is open at a time. | Commands and replies carry the step. |
| food: three of `order`, and `payment.on_request` | Two sagas can name one order, and one request can get `completed` and `failed`. | One identifier stands for both. The identity of a response is that of its request, as in the outbox's index. |
| food: `order.on_payment/recoverability` | A cancellation that nobody has requested fails forever. | Two such branches return with the trusted `abandoned`. |

A relaxation of `deferred-write` was considered and dropped. The later write names the changed status in its `where`, but so does a consumer
that a user's cancellation and a late sweeper share, and declared `transitions` allow both.

| Departure that remains | Why |
|---|---|
| mall: an event stream is one row with a version | no append to a stream |
| mall: items and stops are left out, and a basket has one price | a list cannot be stored; a factor must be a literal |
| mall: the table of saga steps is unrolled | no data-driven control flow |
| mall: a consumer gives up after five deliveries, and the model says never | `delivery: best_effort` says it, and disproves recoverability, rightly |
| food: the original outbox has the relay's status in its unique index | no step can change an indexed column. The correction drops it from the index |
| food: payments are found by a column without a unique index | no lookup by such a column. The correction adds the index |
| food: the outbox tables of the order service are also its saga's state | they are the built-in outbox and two tables |
| mall: the order of two saga steps, and the step in each reply | corrections, above. No declaration says that one command is open at a time |
| food: the saga has the identifier of its order | no declaration says that two fields determine each other |
| food: two impossible states are `abandoned`, where the code throws | no declaration says which replies a saga can get |
| food: the endpoint has no idempotency key, but an `identity` is required | the correction adds one |
