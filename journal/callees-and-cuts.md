# Callees, cuts and the size of a composed search

[composed-search.md](composed-search.md) describes the first version. All labels are model-labelled. Times are CPU-seconds of one
core on a busy machine, from single runs; counts of states are exact.

## The problem

- A flow with a call of an operation on the way was unknown: 9 of 26 cases that only intent closes.
- The slice had every sender and every writer, so it spanned most of a generated company.
- Once the slice was small, 5 of the 7 sagas of a generated company (scale 0.3, seed 5) still did not end in 20 s.
- Of 107 independent pairs, 88 faults were disproven and 96 repairs proven.

## Callees

| Option | Result |
|---|---|
| Inline the callee | Fails for nested transactions, and for work after the caller's timeout. Not built. |
| One carrier input for each callee, with the request in the attempt | No input would grow, but routing by key, retention and the trace all need the fields of an input. Not built. |
| An input for each request, which may be redelivered | With two attempts of one input, an attempt that began before a send could answer it. |
| An input with one attempt, reused once it has ended, and `resend` at every call | **Chosen.** A resend is what a proxy does, and gives concurrent and late duplicates too. |

A failed callee costs its caller no further fault. With absent pool facts, must puts all operations on one member, so a callee could never
start. Its callers therefore never share its member. Counting only callers that wait was rejected: a second request could then enter an
operation with `concurrency: 1`.

The long random test hung in the kernel's random walks, which ended only at a final state. With free retries there need be none. That
hang was older than callees.

## The cut

The cut is exact: it has the same violations as the whole model, which `test_cut_has_the_violations_of_the_whole_model` compares list by
list (200 seeds passed). A superset for proofs with a whole slice for traces would need less care, but each edit of a removed step would then
change the check.

What looks removable and is not:

- **A step that can fail by itself.** An insert that conflicts on the retry blocks the publish behind it without any fault.
- **A write whose only use is its row lock.** Without it the search finds races that the database excludes. A second statement on a locked row, and an
  append, are no locks. Keeping those had held most branches of each wide handler.
- **A call inside a lease.** Its timeout frees the lease for one fault, and a crash with an expiry needs two.

A platform service that stores its answers observes its own table, which drew in all its callers: 44 operations for a saga of 13. The cut now follows
the literals that senders give a field. It follows the namespaces of roots' fields in the same way, which keeps 120 users of one purpose out.
Callers with neither still join the slice, since their identifiers can be equal. A `fresh()` identifier is no reason to stay out: a root can name it later.

## States

`tests/support/sagas.py` builds the sagas. The rows are in the order of the changes.

| Change | Saga | Before | After |
|---|---|---|---|
| Copies of a message are one input with a count; a send that only adds inputs joins the block before it; dead late calls are removed; faults stop only once all inputs have started | generated, 10 operations | 67,502 states, 1.9 s | 4,795, 0.1 s |
| | generated, 22 operations | over 20 s | 96,363, 16 s |
| No move is computed once the faults are spent; a cell for each returned input; inputs are related only on a miss of the memo | the same | 16 s | 1.1 s, with equal states |
| A fixed position for each root and operation | 3 stages, two orders share a stock row | over 25 s | 244,000 states, 2.4 s |
| | 4 stages | over 25 s | 682,000, 5.5 s |

The changes within one row were not measured apart. The first matters because a duplicate used to stay in the list of inputs for good, so no state
after an absorbed fault was subsumed by the one without it. The last removes the orders in which two roots' messages arrive.

Eight services with a timer, compensations and a handler with 24 branches take 169,000 states and 1.0 s.

## Wide handlers

A count was added to a call in each of 10 generated handlers of 46 to 91 steps. Their cases, and not their states, reached the limit: each way to
meet a condition is a case, and two roots multiply them even if they are independent.

| Version | Proven within 15 s |
|---|---|
| The first cut | 1 |
| Without redundant locks and setup roots; a comparison shows that a row exists | 4 |
| Conditions become stored choices, after the cut | 4: the 2^k stored answers replaced the cases (5.8 million states for one root) |
| Choices before the cut, stored only outside transactions | 5 |
| A column is data even if a branch on data or an insert sets it to a literal; unreached writes need no mark | 6 |

Of the other four, one has over 48 operations, and three have two roots with several keyed calls on one row.
`expired()` cannot serve as the choice: it is always true once faults have stopped, which would hide stuck inputs.

## Shared quantities

With fixed positions, two orders that share a stock row still grew threefold with each stage, and 7 stages had no answer after 116 s.

| Option | Result |
|---|---|
| Partial-order reduction: expand one root while its moves touch no cell of the conflict | Free retries need a proviso for cycles, and the end of faults depends on each move. Not built. |
| An abstraction, in which each test of the row is a choice and its update is optional | **Chosen.** The cut then removes the row, and the roots are independent. 7 stages with a wide handler take 2.5 s, with planning. |

A counted update of the row becomes an update of an added column, so that it still counts at its commit. Counting at a call instead would count again after a rollback.
Without the wide handler, the same saga takes 678,000 states and 5.3 s, since the cases of its one exact rule each repeat the search.

The abstraction proves nothing if the rule is about the quantity, or if a retry tests the row again without a stored decision. The exact search then runs as before.
An abstraction can lose a lock, so none is used if the exact slice can wait for locks without end.

## Verdicts

| Cause | Change |
|---|---|
| May started from later values of stored counters, with no counts | The search starts from the declared rows, and raises the bound until the counter can pass its limit. |
| No root named a generated value | Such a `fresh()` becomes a call, whose result the scenario can supply. |
| Windows did not add up | An expiry ends the inputs of its root whose summed windows are shorter. |
| The rule's dependency failed | The search decides. |
| Missing facts were sought only at roots | They are sought at each operation. |
| A compensated call of a `once_per` was not searched | A proof ignores the compensation, and a finding has none that does work. Subtracting it would hide a double charge behind the refund of a lost call. |

Two wrong proofs appeared on the way, and the pairs caught both. Two roots named two values from the retries of one input, but each input had one
result; now all share them. And a pending copy of a message had to be settled before an expiry, although its own window had not begun.

Afterwards 98 of 107 faults are disproven and 105 of 106 repairs proven; these are tuned figures. Eight of the nine other faults need a fact that
their model omits. One needs two windows that only together exceed a retention, which must cannot confirm without times.

## Cycles of messages

An endless exchange of messages has no stuck state, so the search would find no violation of `final_state`. The first version gave unknown for each
cycle between operations, which includes an orchestrator that hears its own steps' answers on one topic. A cycle now counts only if the literals of
its messages admit it, and none of its sends is behind a write that can succeed only once. Detecting cycles of states in the kernel would be exact, but
subsumption and the partitioned search keep no edges.

## Continuations

A relaxed search did not fuse a continuation whose message can repeat. It now grants a start for each repeat. That decides
`credit_quote.yaml` in about 30 s; `submit_credit.yaml` still reaches 30 million states.

## Not built

- **A reduction for two roots that share a row with a status,** such as a seat. Their product grows threefold with each stage.
- **Confirming the traces of one service.** Its monitors compare with a baseline, which has no running callees.
- **A stub for a platform service.** An answer that can change breaks each saga's retry, and one that cannot needs `result_replay` as a dependency.

## Invariants on wide handlers

`python -m benchmarks.flows --first-seed 100 --count 36` counts the last keyed call of each of 32 generated handlers. Each check had 6 s.

| Version | Not decided | CPU-s of all |
|---|---|---|
| The two abstractions above | 6 | over 42 |
| Each test of a shared row or lock is a choice too | 7 | over 45 |
| The same, and an attempt can fail anywhere without a fault | 0; the slowest takes 0.5 s | 1.6 |

The wrong guess was that the shared rows tie the roots. The cuts showed what kept those rows: a later sum that can meet `null`, or a key that can be
refused. Such a failure gives a retry without a fault, so the cut kept the step, its values and all their writers. A free failure after each
effect stands for all of them. It makes every input stuck, so it proves no `final_state`, and those flows keep the cost of the first row.

Free retries can raise a stored counter without end, so this search has 40,000 states. In 25% of the random models it had no answer after a second, and so it is
limited to cuts of four operations. Of 197 proofs on random models, the exact search repeated 176, did not end for 21, and contradicted none.
A review by a model found a wrong proof: a holder whose lock was abstracted never made an exact `on_busy` run. Such a name now stays exact in its whole service.
Failures at the start of a lock's body and of an `on_timeout` were added by reasoning: a holder that fails makes another attempt run `on_busy`.
